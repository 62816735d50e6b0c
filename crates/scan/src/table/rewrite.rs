//! Drops dead versions and merges small segments.
//!
//! Planning and installing need the table. Encoding, the expensive step, does not, so ingest and
//! scans continue meanwhile. That is safe because a dead row never becomes readable again.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::{Bitmap, ColumnBuilder, MAX_SEGMENT_ROW_COUNT};

use super::segment::{SealedRows, Segment, SegmentId};
use super::visibility::{Visibility, set_range};
use super::{RowId, RowRun, Table};

/// A segment is rewritten once one in this many of its rows is dead.
const DEAD_ROW_DIVISOR: usize = 4;
/// Fewer small segments than this cost a scan less than merging them would.
const MIN_MERGED_SEGMENT_COUNT: usize = 4;
/// Segments up to this size merge with smaller ones regardless of the size ratio.
const TINY_SEGMENT_ROW_COUNT: usize = 512;

struct RewriteSource {
    id: SegmentId,
    rows: Arc<SealedRows>,
    kept_rows: Bitmap,
}

/// Replaces its sources, which share an origin and a descriptor, with one segment.
pub struct Rewrite {
    sources: Vec<RewriteSource>,
}

pub struct EncodedRewrite {
    sources: Vec<RewriteSource>,
    /// For each source row and for the end of the source, the number of result rows before it.
    positions: Vec<Vec<u32>>,
    rows: SealedRows,
}

struct Candidate<'a> {
    id: SegmentId,
    rows: &'a Arc<SealedRows>,
    live_count: usize,
}

impl Table {
    /// Returns rewrites of disjoint sets of segments.
    pub fn plan_rewrites(&self) -> Vec<Rewrite> {
        let mut pending_inserts: HashMap<SegmentId, Vec<&Range<u32>>> = HashMap::default();
        for run in self.pending.values().flat_map(|changes| &changes.inserts.0) {
            pending_inserts
                .entry(run.segment)
                .or_default()
                .push(&run.rows);
        }
        let list_pending_rows = |id| pending_inserts.get(&id).into_iter().flatten();

        let mut groups: HashMap<_, Vec<Candidate<'_>>> = HashMap::default();
        for (&id, segment) in &self.segments {
            let Some(rows) = segment.get_sealed_rows() else {
                continue;
            };
            let pending_count: usize = list_pending_rows(id).map(|rows| rows.len()).sum();
            let live_count = segment.visibility.count_readable_rows() + pending_count;
            let group = groups
                .entry((rows.origin, Arc::as_ptr(&rows.descriptor)))
                .or_default();
            group.push(Candidate {
                id,
                rows,
                live_count,
            });
        }
        let create_source = |candidate: Candidate<'_>| {
            let mut kept_rows = self.segments[&candidate.id].visibility.find_readable_rows();
            for rows in list_pending_rows(candidate.id) {
                set_range(&mut kept_rows, rows, true);
            }
            RewriteSource {
                id: candidate.id,
                rows: candidate.rows.clone(),
                kept_rows,
            }
        };
        let selections = groups.into_values().flat_map(select_candidates);
        selections
            .map(|selection| Rewrite {
                sources: selection.into_iter().map(create_source).collect(),
            })
            .collect()
    }

    /// Does nothing if a source is gone, because the table was reloaded meanwhile.
    pub fn install_rewrite(&mut self, rewrite: EncodedRewrite) {
        let EncodedRewrite {
            sources,
            positions,
            rows,
        } = rewrite;
        let parts = sources.iter().map(|source| {
            Some((
                &self.segments.get(&source.id)?.visibility,
                &source.kept_rows,
            ))
        });
        let Some(parts) = parts.collect::<Option<Vec<_>>>() else {
            return;
        };
        let map_rows = |source_index: usize, rows: &Range<u32>| {
            let positions = &positions[source_index];
            positions[rows.start as usize]..positions[rows.end as usize]
        };
        let visibility = Visibility::concatenate(&parts, map_rows);

        let new_id = SegmentId::allocate();
        for (source, positions) in sources.iter().zip(&positions) {
            for row in source.kept_rows.iter_ones() {
                let header = source.rows.headers[row];
                let row_ids = self.row_index.get_mut(&header.block);
                let entry = row_ids.and_then(|row_ids| row_ids.get_mut(usize::from(header.offset)));
                if let Some(entry) = entry.filter(|entry| **entry == RowId::new(source.id, row)) {
                    *entry = RowId::new(new_id, positions[row] as usize);
                }
            }
            self.segments.remove(&source.id);
        }
        for changes in self.pending.values_mut() {
            for run in changes.inserts.0.iter_mut().chain(&mut changes.deletes.0) {
                if let Some(index) = sources.iter().position(|source| source.id == run.segment) {
                    *run = RowRun {
                        segment: new_id,
                        rows: map_rows(index, &run.rows),
                    };
                }
            }
        }
        if !rows.headers.is_empty() {
            self.segments
                .insert(new_id, Segment::from_sealed_rows(rows, visibility));
        }
    }
}

/// Merges runs of segments, in size order, in which each is at most twice the size of those before
/// it, so a row is copied a logarithmic number of times. Any other segment is rewritten only for
/// its dead rows.
fn select_candidates(mut candidates: Vec<Candidate<'_>>) -> Vec<Vec<Candidate<'_>>> {
    candidates.sort_by_key(|candidate| candidate.live_count);
    let mut runs: Vec<Vec<Candidate<'_>>> = Vec::new();
    let mut run_row_count = 0;
    for candidate in candidates {
        let size_limit = (2 * run_row_count).max(TINY_SEGMENT_ROW_COUNT);
        run_row_count += candidate.live_count;
        match runs.last_mut() {
            Some(run)
                if candidate.live_count <= size_limit && run_row_count <= MAX_SEGMENT_ROW_COUNT =>
            {
                run.push(candidate);
            }
            _ => {
                run_row_count = candidate.live_count;
                runs.push(vec![candidate]);
            }
        }
    }
    let (mut selections, short_runs): (Vec<_>, Vec<_>) = runs
        .into_iter()
        .partition(|run| run.len() >= MIN_MERGED_SEGMENT_COUNT);
    for selection in &mut selections {
        // Block order keeps zone maps narrow for values that grow with insertion time.
        selection.sort_by_key(|candidate| candidate.rows.headers[0].block);
    }
    let mut candidates: Vec<_> = short_runs.into_iter().flatten().collect();
    candidates.retain(|candidate| {
        let row_count = candidate.rows.headers.len();
        row_count.saturating_sub(candidate.live_count) * DEAD_ROW_DIVISOR >= row_count
    });
    selections.extend(candidates.into_iter().map(|candidate| vec![candidate]));
    selections
}

impl Rewrite {
    pub fn encode(self) -> EncodedRewrite {
        let sources = self.sources;
        let mut headers = Vec::new();
        let mut positions = Vec::new();
        for source in &sources {
            let mut source_positions = Vec::with_capacity(source.rows.headers.len() + 1);
            for (row, header) in source.rows.headers.iter().enumerate() {
                source_positions.push(headers.len() as u32);
                if source.kept_rows.get(row) {
                    headers.push(*header);
                }
            }
            source_positions.push(headers.len() as u32);
            positions.push(source_positions);
        }
        let first = &sources[0].rows;
        let row_count = headers.len();
        let builders = first.columns.iter().enumerate().map(|(index, column)| {
            let mut builder = ColumnBuilder::with_capacity(column.get_class(), row_count);
            for source in &sources {
                builder.append_rows(&source.rows.columns[index], source.kept_rows.iter_ones());
            }
            builder
        });
        let rows = SealedRows::new(first.origin, first.descriptor.clone(), headers, builders);
        EncodedRewrite {
            sources,
            positions,
            rows,
        }
    }
}
