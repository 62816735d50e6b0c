//! Chooses the segments of the tail to rewrite.

use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;

use super::Table;
use super::rewrite::{Rewrite, RewriteSource};
use super::row_set::RowWord;
use super::segment::{SealedRows, Segment, SegmentId};

/// A segment is rewritten once one in this many of its rows is dead.
const DEAD_ROW_DIVISOR: usize = 4;
/// Fewer small segments than this cost a scan less than merging them would.
const MIN_MERGED_SEGMENT_COUNT: usize = 4;
/// Bounds the memory of a rewrite whose sources are mostly dead.
const MAX_MERGED_SEGMENT_COUNT: usize = 64;
/// Segments up to this size merge with smaller ones regardless of the size ratio.
const TINY_SEGMENT_ROW_COUNT: usize = 512;
/// The per-segment cost of a scan is negligible above this size.
const LARGE_SEGMENT_ROW_COUNT: usize = MAX_SEGMENT_ROW_COUNT / 2;
/// This many large tail segments with scattered blocks are partitioned into block ranges. Their zone
/// maps then narrow by the same factor for each column that correlates with the block number.
const PARTITIONED_SEGMENT_COUNT: usize = 16;
/// Rows are scattered if their block range has fewer than this many for each block.
const MIN_DENSE_ROWS_PER_BLOCK: u64 = 4;
/// A partitioning rewrite takes fewer segments once they have this size.
const MAX_PARTITIONED_BYTES: usize = 128 << 20;
/// Bounds the time that planning holds the table.
const MAX_REWRITE_COUNT: usize = 32;

#[derive(Clone, Copy)]
struct Candidate<'a> {
    id: SegmentId,
    segment: &'a Segment,
    rows: &'a Arc<SealedRows>,
    live_count: usize,
}

impl Candidate<'_> {
    fn has_many_dead_rows(&self) -> bool {
        let row_count = self.rows.row_count;
        row_count.saturating_sub(self.live_count) * DEAD_ROW_DIVISOR >= row_count
    }

    fn is_compatible(&self, other: &Candidate<'_>) -> bool {
        Arc::ptr_eq(&self.rows.descriptor, &other.rows.descriptor)
    }

    fn needs_partitioning(&self) -> bool {
        let blocks = self.rows.get_block_range();
        let block_count = u64::from(blocks.end() - blocks.start());
        !self.segment.is_partitioned
            && self.live_count > LARGE_SEGMENT_ROW_COUNT
            && block_count * MIN_DENSE_ROWS_PER_BLOCK > self.live_count as u64
    }

    fn get_byte_size(&self) -> usize {
        let columns = &self.rows.columns;
        let indexes = 0..columns.get_column_count();
        indexes
            .map(|index| columns.get_summary(index).byte_count)
            .sum()
    }
}

impl Table {
    /// Returns rewrites of disjoint sets of segments.
    pub fn plan_rewrites(&self) -> Vec<Rewrite> {
        let mut pending_inserts: HashMap<SegmentId, Vec<RowWord>> = HashMap::default();
        for (id, rows) in (self.pending.values()).flat_map(|changes| changes.inserts.list_words()) {
            pending_inserts.entry(id).or_default().push(rows);
        }
        let list_pending_rows = |id| pending_inserts.get(&id).into_iter().flatten();

        let create_candidate = |(&id, segment): (&SegmentId, _)| {
            let pending_counts = list_pending_rows(id).map(|rows| rows.mask.count_ones() as usize);
            Some(Candidate {
                id,
                segment,
                rows: Segment::get_sealed_rows(segment)?,
                live_count: segment.visibility.count_readable_rows()
                    + pending_counts.sum::<usize>(),
            })
        };
        let mut candidates: Vec<_> = self.segments.iter().filter_map(create_candidate).collect();
        candidates.sort_unstable_by_key(|candidate| (candidate.segment.position, candidate.id));

        let create_source = |candidate: &Candidate<'_>| {
            let mut kept_rows = candidate.segment.visibility.find_readable_rows();
            for rows in list_pending_rows(candidate.id) {
                kept_rows.as_words_mut()[usize::from(rows.index)] |= rows.mask;
            }
            RewriteSource {
                id: candidate.id,
                rows: candidate.rows.clone(),
                kept_rows,
            }
        };
        let create_rewrite = |sources: &[Candidate<'_>], partitions_rows| Rewrite {
            sources: sources.iter().map(create_source).collect(),
            partitions_rows,
        };
        let mut rewrites = Vec::new();
        if let Some(sources) = select_partitioning(&candidates) {
            candidates.retain(|candidate| sources.iter().all(|source| source.id != candidate.id));
            rewrites.push(create_rewrite(&sources, true));
        }
        let merges = select_merges(&candidates)
            .into_iter()
            .take(MAX_REWRITE_COUNT);
        rewrites.extend(merges.map(|sources| create_rewrite(sources, false)));
        rewrites
    }
}

fn select_partitioning<'a>(candidates: &[Candidate<'a>]) -> Option<Vec<Candidate<'a>>> {
    let mut sources: Vec<Candidate<'a>> = Vec::new();
    let mut byte_count = 0;
    for candidate in candidates
        .iter()
        .filter(|candidate| candidate.needs_partitioning())
    {
        if sources
            .last()
            .is_some_and(|last| !last.is_compatible(candidate))
        {
            (sources, byte_count) = (Vec::new(), 0);
        }
        sources.push(*candidate);
        byte_count += candidate.get_byte_size();
        if sources.len() == PARTITIONED_SEGMENT_COUNT
            || (sources.len() > 1 && byte_count >= MAX_PARTITIONED_BYTES)
        {
            return Some(sources);
        }
    }
    None
}

/// Merges runs of neighbors, newest first, in which each is at most twice the size of those after
/// it, so a row is copied a logarithmic number of times and keeps its scan order. Any other segment
/// is rewritten only for its dead rows.
fn select_merges<'a, 'b>(mut candidates: &'a [Candidate<'b>]) -> Vec<&'a [Candidate<'b>]> {
    let mut selections = Vec::new();
    while let Some(last) = candidates.last() {
        let (mut run_length, mut row_count) = (1, last.live_count);
        for candidate in candidates.iter().rev().skip(1) {
            let is_merged = candidate.is_compatible(last)
                && candidate.live_count <= (2 * row_count).max(TINY_SEGMENT_ROW_COUNT)
                && candidate.live_count + row_count <= MAX_SEGMENT_ROW_COUNT
                && run_length < MAX_MERGED_SEGMENT_COUNT;
            if !is_merged {
                break;
            }
            run_length += 1;
            row_count += candidate.live_count;
        }
        let run;
        (candidates, run) = candidates.split_at(candidates.len() - run_length);
        if run_length >= MIN_MERGED_SEGMENT_COUNT
            || (run_length > 1 && row_count > LARGE_SEGMENT_ROW_COUNT)
        {
            selections.push(run);
        } else {
            selections.extend(
                run.chunks(1)
                    .filter(|single| single[0].has_many_dead_rows()),
            );
        }
    }
    selections
}
