//! The recent row changes of one table in one shard, for the aggregate cache.
//!
//! A log holds copies of the values, so it outlives the segments and stripes that they came from,
//! and all states of a table share the cache misses of finding its deleted rows.

mod gathering;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder};
use lakeshared_engine::{Chunk, Morsel, concatenate_chunks};
use lakeshared_expression::kernels::build_mask;
use lakeshared_expression::vector::Rows;
use lakeshared_plan::ScanColumn;
use lakeshared_types::Lsn;

pub use self::gathering::gather_changes;

/// Smaller blocks are concatenated.
const FULL_BLOCK_ROW_COUNT: usize = 8192;

/// Some inserted rows, or some deleted ones, in any order.
pub struct ChangeBlock {
    columns: Arc<[ScanColumn]>,
    /// The values of `columns`, and then the commit LSN. It has at least one row.
    rows: Chunk,
    creation_time: Instant,
}

impl ChangeBlock {
    fn new(columns: &Arc<[ScanColumn]>, rows: Chunk) -> Option<ChangeBlock> {
        (rows.row_count > 0).then(|| ChangeBlock {
            columns: columns.clone(),
            rows,
            creation_time: Instant::now(),
        })
    }

    fn get_lsn_range(&self) -> [Lsn; 2] {
        let bounds = self.rows.columns[self.columns.len()].get_bounds();
        [bounds.min, bounds.max].map(|lsn| Lsn(lsn as u64))
    }

    /// Returns the rows that committed above `after_lsn`, up to and including `max_lsn`.
    fn select_rows(&self, after_lsn: Lsn, max_lsn: Lsn) -> Bitmap {
        let ([first_lsn, last_lsn], len) = (self.get_lsn_range(), self.rows.row_count);
        if after_lsn < first_lsn && last_lsn <= max_lsn {
            return Bitmap::new(len, true);
        }
        let (lsns, _) =
            Rows::Range { start: 0, len }.decode_integers(&self.rows.columns[self.columns.len()]);
        build_mask(&lsns, move |lsn| {
            (after_lsn.0 < lsn as u64) & (lsn as u64 <= max_lsn.0)
        })
    }
}

/// It has every change that committed above `start_lsn`, up to and including `end_lsn`.
pub struct ChangeLog {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// The blocks of the inserted and of the deleted rows, each in the order of their LSNs.
    sides: [VecDeque<ChangeBlock>; 2],
}

impl ChangeLog {
    pub fn new(lsn: Lsn) -> ChangeLog {
        ChangeLog {
            start_lsn: lsn,
            end_lsn: lsn,
            sides: Default::default(),
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn count_bytes(&self) -> usize {
        self.sides
            .iter()
            .flatten()
            .map(|block| block.rows.get_byte_size())
            .sum()
    }

    /// Appends the inserted and the deleted rows from the log's end through `end_lsn`.
    pub fn append_blocks(&mut self, end_lsn: Lsn, blocks: [Option<ChangeBlock>; 2]) {
        self.end_lsn = end_lsn;
        for (side, block) in self.sides.iter_mut().zip(blocks) {
            let Some(mut block) = block else { continue };
            // Only blocks of similar sizes are concatenated, so a row is copied a few times.
            while let Some(previous) = side.pop_back_if(|previous| {
                previous.rows.row_count < FULL_BLOCK_ROW_COUNT.min(2 * block.rows.row_count)
                    && previous.columns == block.columns
            }) {
                block.rows = concatenate_chunks(&[previous.rows, block.rows]);
            }
            side.push_back(block);
        }
    }

    /// Removes the changes above `lsn`, so that they can be appended again with other columns.
    pub fn truncate_to(&mut self, lsn: Lsn) {
        (self.start_lsn, self.end_lsn) = (self.start_lsn.min(lsn), self.end_lsn.min(lsn));
        for side in &mut self.sides {
            while let Some(block) = side.pop_back_if(|block| block.get_lsn_range()[1] > lsn) {
                let selection = block.select_rows(Lsn::INVALID, lsn);
                let filter_column = |column: &Arc<Column>| {
                    let mut builder = ColumnBuilder::new(column.get_class());
                    builder.append_rows(column, selection.iter_ones());
                    Arc::new(builder.finish())
                };
                let rows = Chunk {
                    row_count: selection.count_ones(),
                    columns: block.rows.columns.iter().map(filter_column).collect(),
                };
                side.extend(ChangeBlock::new(&block.columns, rows));
            }
        }
    }

    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.sides
            .iter()
            .filter_map(|side| Some(side.front()?.creation_time))
            .min()
    }

    /// Removes the blocks that were created at or before `time`.
    pub fn trim_through(&mut self, time: Instant) {
        for side in &mut self.sides {
            while let Some(block) = side.pop_front_if(|block| block.creation_time <= time) {
                self.start_lsn = self.start_lsn.max(block.get_lsn_range()[1]);
            }
        }
    }

    /// Returns `columns` of the rows that were inserted, and of those that were deleted, above
    /// `after_lsn` and up to and including `max_lsn`. Returns `None` if the log lacks any of that.
    pub fn read_changes(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
        columns: &[ScanColumn],
    ) -> Option<[Vec<Morsel>; 2]> {
        if after_lsn < self.start_lsn || self.end_lsn < max_lsn {
            return None;
        }
        let read_side = |side: &VecDeque<ChangeBlock>| {
            let first_index = side.partition_point(|block| block.get_lsn_range()[1] <= after_lsn);
            let blocks = side
                .range(first_index..)
                .take_while(|block| block.get_lsn_range()[0] <= max_lsn);
            let selections = blocks.map(|block| (block, block.select_rows(after_lsn, max_lsn)));
            let create_morsel = |(block, selection): (&ChangeBlock, Bitmap)| {
                let find_column = |column| {
                    let index = block.columns.iter().position(|other| other == column)?;
                    Some(block.rows.columns[index].clone())
                };
                Some(Morsel {
                    row_count: block.rows.row_count,
                    columns: columns.iter().map(find_column).collect::<Option<_>>()?,
                    visibility: selection.has_zeros().then(|| Arc::new(selection)),
                    deferred: None,
                })
            };
            (selections.filter(|(_, selection)| selection.has_ones()))
                .map(create_morsel)
                .collect::<Option<_>>()
        };
        Some([read_side(&self.sides[0])?, read_side(&self.sides[1])?])
    }
}
