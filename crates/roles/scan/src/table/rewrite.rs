//! Replaces segments with others that hold their readable rows.
//!
//! Planning and installing need the table. Encoding, the expensive step, does not, so ingest and
//! scans continue meanwhile. That is safe because a dead row never becomes readable again.

use std::sync::Arc;

use foldhash::HashMap;
use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, MAX_SEGMENT_ROW_COUNT};
use lakeshared_types::BlockNumber;

use super::Table;
use super::address_map::Address;
use super::row_set::RowId;
use super::segment::{HiddenColumn, SealedRows, Segment, SegmentId};
use super::visibility::Visibility;
use crate::store::LoadError;

/// The target of a row that is dropped.
const NO_TARGET: u32 = u32::MAX;

pub(super) struct RewriteSource {
    pub id: SegmentId,
    pub rows: Arc<SealedRows>,
    pub kept_rows: Bitmap,
}

pub struct Rewrite {
    /// In scan order. They share a descriptor.
    pub(super) sources: Vec<RewriteSource>,
    /// Whether each result gets one range of blocks. Otherwise there is at most one result.
    pub(super) partitions_rows: bool,
}

pub struct EncodedRewrite {
    /// Keeps the sources, so that they are not freed while the table is locked.
    rewrite: Rewrite,
    results: Vec<SealedRows>,
    moves: Option<RowMoves>,
}

/// For each source, the rows that one result takes from it, in ascending order.
type ResultRows = Vec<Vec<u16>>;

/// Where a rewrite has put each row.
pub(super) struct RowMoves {
    source_indexes: HashMap<SegmentId, usize>,
    /// By source and row: the result's index in the high half, and its row in the low half.
    targets: Vec<Vec<u32>>,
    result_ids: Vec<SegmentId>,
    /// The blocks whose index entries can still refer to a source.
    stale_blocks: Vec<BlockNumber>,
}

impl RowMoves {
    /// Returns `None` for a dropped row. A row of another segment stays as it is.
    pub fn map_row(&self, row_id: RowId) -> Option<RowId> {
        let (segment, row) = row_id.split();
        let Some(&source_index) = self.source_indexes.get(&segment) else {
            return Some(row_id);
        };
        let (index, row) = self.find_target(source_index, row)?;
        Some(RowId::new(self.result_ids[index], row))
    }

    fn find_target(&self, source_index: usize, row: usize) -> Option<(usize, usize)> {
        let target = self.targets[source_index][row];
        (target != NO_TARGET).then_some((target as usize >> 16, target as usize & 0xFFFF))
    }
}

impl Rewrite {
    pub fn encode(self) -> Result<EncodedRewrite, LoadError> {
        let blocks = self.read_blocks()?;
        let result_rows = match self.partitions_rows {
            true => self.partition_rows(&blocks),
            false => self.concatenate_rows(),
        };
        let results = self.encode_results(&result_rows)?;

        let create_targets = |source: &RewriteSource| vec![NO_TARGET; source.rows.row_count];
        let mut targets: Vec<_> = self.sources.iter().map(create_targets).collect();
        for (result_index, rows_by_source) in result_rows.iter().enumerate() {
            let mut next_target = (result_index as u32) << 16;
            for (targets, rows) in targets.iter_mut().zip(rows_by_source) {
                for &row in rows {
                    targets[usize::from(row)] = next_target;
                    next_target += 1;
                }
            }
        }
        let mut stale_blocks = blocks.concat();
        stale_blocks.dedup();
        stale_blocks.sort_unstable();
        stale_blocks.dedup();
        let moves = RowMoves {
            source_indexes: self
                .sources
                .iter()
                .map(|source| source.id)
                .zip(0..)
                .collect(),
            targets,
            result_ids: results.iter().map(|_| SegmentId::allocate()).collect(),
            stale_blocks,
        };
        Ok(EncodedRewrite {
            rewrite: self,
            results,
            moves: Some(moves),
        })
    }

    /// Returns the block of each row of each source.
    fn read_blocks(&self) -> Result<Vec<Vec<BlockNumber>>, LoadError> {
        let read_source_blocks = |source: &RewriteSource| {
            let words = source.rows.read_hidden_words(HiddenColumn::Address)?;
            Ok(Vec::from_iter(
                words.into_iter().map(|word| Address::from_word(word).block),
            ))
        };
        self.sources.iter().map(read_source_blocks).collect()
    }

    fn concatenate_rows(&self) -> Vec<ResultRows> {
        let list_kept_rows =
            |source: &RewriteSource| source.kept_rows.iter_ones().map(|row| row as u16).collect();
        let rows: ResultRows = self.sources.iter().map(list_kept_rows).collect();
        let has_rows = rows.iter().any(|rows| !rows.is_empty());
        has_rows.then_some(rows).into_iter().collect()
    }

    fn partition_rows(&self, blocks: &[Vec<BlockNumber>]) -> Vec<ResultRows> {
        let mut rows: Vec<(BlockNumber, u16, u16)> = Vec::new();
        for (index, source) in self.sources.iter().enumerate() {
            let kept_rows = source.kept_rows.iter_ones();
            rows.extend(kept_rows.map(|row| (blocks[index][row], index as u16, row as u16)));
        }
        rows.sort_unstable_by_key(|(block, ..)| *block);
        let result_count = rows.len().div_ceil(MAX_SEGMENT_ROW_COUNT);
        let partitions = rows.chunks(rows.len().div_ceil(result_count)).map(|rows| {
            let mut rows_by_source = vec![Vec::new(); self.sources.len()];
            for &(_, index, row) in rows {
                rows_by_source[usize::from(index)].push(row);
            }
            rows_by_source
                .iter_mut()
                .for_each(|rows| rows.sort_unstable());
            rows_by_source
        });
        partitions.collect()
    }

    /// Reads one column of the sources at a time.
    fn encode_results(&self, result_rows: &[ResultRows]) -> Result<Vec<SealedRows>, LoadError> {
        let first = &self.sources[0].rows;
        let mut results: Vec<Vec<_>> = result_rows.iter().map(|_| Vec::new()).collect();
        for index in 0..first.columns.get_column_count() {
            let read_column = |source: &RewriteSource| {
                let is_needed = source.kept_rows.has_ones();
                is_needed
                    .then(|| source.rows.columns.read_column(index))
                    .transpose()
            };
            let columns = self
                .sources
                .iter()
                .map(read_column)
                .collect::<Result<Vec<_>, _>>()?;
            let groups = self.sources.iter().map(|source| &source.rows.columns);
            let last_use = groups.filter_map(|group| group.get_last_use(index)).max();
            for (result, rows) in results.iter_mut().zip(result_rows) {
                result.push((gather_rows(&columns, rows), last_use));
            }
        }
        let store = first.columns.get_store();
        let seal_rows =
            |columns| SealedRows::from_columns(store, first.descriptor.clone(), columns);
        Ok(results.into_iter().map(seal_rows).collect())
    }
}

/// A source without a column has no rows in `rows_by_source`, and at least one source has some.
fn gather_rows(columns: &[Option<Arc<Column>>], rows_by_source: &ResultRows) -> Column {
    let row_count = rows_by_source.iter().map(Vec::len).sum();
    let mut builder = None;
    for (column, rows) in columns.iter().zip(rows_by_source) {
        if let Some(column) = column {
            builder
                .get_or_insert_with(|| ColumnBuilder::with_capacity(column.get_class(), row_count))
                .append_rows(column, rows.iter().map(|&row| usize::from(row)));
        }
    }
    builder.expect("a result has rows").finish()
}

impl Table {
    /// Does nothing if a source is gone, because the tail was discarded meanwhile. The caller should
    /// then call [`Table::update_index`] until it returns true.
    pub fn install_rewrite(&mut self, encoded: &mut EncodedRewrite) {
        let sources = &encoded.rewrite.sources;
        if !sources
            .iter()
            .all(|source| self.segments.contains_key(&source.id))
        {
            return;
        }
        let Some(moves) = encoded.moves.take() else {
            return;
        };
        self.update_index(usize::MAX);
        let segments: Vec<Segment> = (sources.iter())
            .filter_map(|source| self.segments.remove(&source.id))
            .collect();
        let visibilities = Visibility::redistribute(
            &segments
                .iter()
                .map(|segment| &segment.visibility)
                .collect::<Vec<_>>(),
            encoded.results.iter().map(|rows| rows.row_count),
            |index, row| {
                moves
                    .find_target(index, row)
                    .expect("a readable row is kept")
            },
        );
        let is_partitioned = encoded.rewrite.partitions_rows
            || segments.iter().all(|segment| segment.is_partitioned);
        for (index, (rows, visibility)) in encoded.results.drain(..).zip(visibilities).enumerate() {
            let position = segments[index].position;
            let segment =
                Segment::from_sealed_rows(Arc::new(rows), visibility, position, is_partitioned);
            self.segments.insert(moves.result_ids[index], segment);
        }
        for changes in self.pending.values_mut() {
            for row_set in [&mut changes.inserts, &mut changes.deletes] {
                for source in sources {
                    let words = row_set.take_segment(source.id).into_iter();
                    (words.flat_map(|word| word.list_rows()))
                        .filter_map(|row| moves.map_row(RowId::new(source.id, row)))
                        .for_each(|row_id| row_set.insert(row_id));
                }
            }
        }
        self.row_moves = Some(moves);
    }

    /// Applies the last rewrite to up to `max_block_count` blocks of the address index. Returns
    /// whether the index is up to date.
    pub fn update_index(&mut self, max_block_count: usize) -> bool {
        let Some(moves) = &mut self.row_moves else {
            return true;
        };
        let remaining_count = moves.stale_blocks.len().saturating_sub(max_block_count);
        for block in moves.stale_blocks.split_off(remaining_count) {
            self.index.move_rows(
                block,
                |segment| moves.source_indexes.contains_key(&segment),
                |row_id| moves.map_row(row_id),
            );
        }
        if remaining_count == 0 {
            self.row_moves = None;
        }
        remaining_count == 0
    }
}
