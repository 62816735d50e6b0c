//! The recent row changes of one table in one shard, for the aggregate cache.
//!
//! A log holds copies of the values, so it outlives the segments and stripes that they came from,
//! and all states of a table share the cache misses of finding its deleted rows. For a row that is not
//! in memory it holds a reference instead, so only a query that needs the row reads its segment.

mod gathering;
mod pairing;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder};
use lakeshared_engine::{Chunk, Morsel, concatenate_chunks};
use lakeshared_expression::kernels::build_mask;
use lakeshared_expression::vector::Rows;
use lakeshared_plan::ScanColumn;
use lakeshared_types::Lsn;

use self::gathering::GatheredChanges;
pub use self::gathering::gather_changes;
use self::pairing::{UNPAIRED_BIT, get_column_bit};
use crate::table::{SealedRows, SegmentChanges};

/// Smaller blocks are concatenated.
const FULL_BLOCK_ROW_COUNT: usize = 8192;

/// Some inserted rows, or some deleted ones, in any order.
pub struct ChangeBlock {
    columns: Arc<[ScanColumn]>,
    /// The values of `columns`, the commit LSN, and the [difference mask](pairing). It has at least one row.
    rows: Chunk,
    /// The bits that any of the masks has.
    mask_union: i64,
    creation_time: Instant,
}

impl ChangeBlock {
    fn new(columns: &Arc<[ScanColumn]>, rows: Chunk) -> Option<ChangeBlock> {
        let len = Some(rows.row_count).filter(|&count| count > 0)?;
        let (masks, _) =
            Rows::Range { start: 0, len }.decode_integers(&rows.columns[columns.len() + 1]);
        Some(ChangeBlock {
            columns: columns.clone(),
            rows,
            mask_union: masks.iter().fold(0, |union, mask| union | mask),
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

    /// Returns the index of each of `columns`, and the bits of the masks whose rows a scan of them
    /// reads. Returns `None` if the block lacks one.
    fn locate_columns(&self, columns: &[ScanColumn]) -> Option<(Vec<usize>, i64)> {
        let find_index = |column| self.columns.iter().position(|other| other == column);
        let indexes: Vec<_> = columns.iter().map(find_index).collect::<Option<_>>()?;
        let bits = (indexes.iter()).fold(UNPAIRED_BIT, |bits, &index| bits | get_column_bit(index));
        Some((indexes, bits))
    }

    /// Returns the columns at `indexes` of the rows of `selection` whose masks have one of `bits`.
    fn read_rows(&self, mut selection: Bitmap, indexes: &[usize], bits: i64) -> Option<Morsel> {
        let (masks, len) = (
            &self.rows.columns[self.columns.len() + 1],
            self.rows.row_count,
        );
        if masks.get_bounds() != Bounds::new(UNPAIRED_BIT, UNPAIRED_BIT) {
            let (masks, _) = Rows::Range { start: 0, len }.decode_integers(masks);
            selection.intersect(&build_mask(&masks, move |mask| mask & bits != 0));
        }
        selection.has_ones().then(|| Morsel {
            row_count: len,
            columns: (indexes
                .iter()
                .map(|&index| self.rows.columns[index].clone()))
            .collect(),
            visibility: selection.has_zeros().then(|| Arc::new(selection)),
            deferred: None,
        })
    }
}

/// The changes of one capture whose values were not copied.
struct ReferenceBlock {
    segments: Vec<SegmentChanges>,
    /// No change of the block has a higher LSN.
    end_lsn: Lsn,
    byte_count: usize,
    creation_time: Instant,
}

/// The inserted or the deleted rows of an LSN range.
#[derive(Default)]
pub struct ChangedRows {
    pub copies: Vec<Morsel>,
    /// The other rows, as selections from distinct segments.
    pub references: Vec<(Arc<SealedRows>, Bitmap)>,
}

/// It has every change that committed above `start_lsn`, up to and including `end_lsn`.
pub struct ChangeLog {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// The blocks of the inserted and of the deleted rows, each in the order of their LSNs.
    sides: [VecDeque<ChangeBlock>; 2],
    references: VecDeque<ReferenceBlock>,
}

impl ChangeLog {
    pub fn new(lsn: Lsn) -> ChangeLog {
        ChangeLog {
            start_lsn: lsn,
            end_lsn: lsn,
            sides: Default::default(),
            references: VecDeque::new(),
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn count_bytes(&self) -> usize {
        let copies = self
            .sides
            .iter()
            .flatten()
            .map(|block| block.rows.get_byte_size());
        copies
            .chain(self.references.iter().map(|block| block.byte_count))
            .sum()
    }

    /// Appends the inserted and the deleted rows from the log's end through `end_lsn`.
    pub fn append_changes(&mut self, end_lsn: Lsn, changes: GatheredChanges) {
        let GatheredChanges { blocks, references } = changes;
        if !references.is_empty() {
            let lists = references.iter().flat_map(|segment| &segment.changed_rows);
            let row_bytes = lists.map(Vec::capacity).sum::<usize>() * size_of::<(u32, Lsn)>();
            self.references.push_back(ReferenceBlock {
                byte_count: size_of_val(&references[..]) + row_bytes,
                segments: references,
                end_lsn,
                creation_time: Instant::now(),
            });
        }
        self.end_lsn = end_lsn;
        for (side, block) in self.sides.iter_mut().zip(blocks) {
            let Some(mut block) = block else { continue };
            // Only blocks of similar sizes are concatenated, so a row is copied a few times.
            while let Some(previous) = side.pop_back_if(|previous| {
                previous.rows.row_count < FULL_BLOCK_ROW_COUNT.min(2 * block.rows.row_count)
                    && previous.columns == block.columns
            }) {
                block.mask_union |= previous.mask_union;
                block.rows = concatenate_chunks(&[previous.rows, block.rows]);
            }
            side.push_back(block);
        }
    }

    /// Removes the changes above `lsn`, so that they can be appended again with other columns.
    pub fn truncate_to(&mut self, lsn: Lsn) {
        (self.start_lsn, self.end_lsn) = (self.start_lsn.min(lsn), self.end_lsn.min(lsn));
        for block in (self.references.iter_mut().rev()).take_while(|block| block.end_lsn > lsn) {
            block.end_lsn = lsn;
            (block
                .segments
                .iter_mut()
                .flat_map(|segment| &mut segment.changed_rows))
            .for_each(|rows| rows.retain(|&(_, commit_lsn)| commit_lsn <= lsn));
        }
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
            .chain(self.references.front().map(|block| block.creation_time))
            .min()
    }

    /// Removes the blocks that were created at or before `time`.
    pub fn trim_through(&mut self, time: Instant) {
        while let Some(block) = self
            .references
            .pop_front_if(|block| block.creation_time <= time)
        {
            self.start_lsn = self.start_lsn.max(block.end_lsn);
        }
        for side in &mut self.sides {
            while let Some(block) = side.pop_front_if(|block| block.creation_time <= time) {
                self.start_lsn = self.start_lsn.max(block.get_lsn_range()[1]);
            }
        }
    }

    /// Returns `columns` of the rows that were inserted, and of those that were deleted, above
    /// `after_lsn`, up to and including `max_lsn`. It omits most updates that changed none of `columns`.
    /// Returns `None` if the log lacks any of that.
    pub fn read_changes(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
        columns: &[ScanColumn],
    ) -> Option<[ChangedRows; 2]> {
        if after_lsn < self.start_lsn || self.end_lsn < max_lsn {
            return None;
        }
        let read_side = |side: usize| {
            let blocks = &self.sides[side];
            let first_index = blocks.partition_point(|block| block.get_lsn_range()[1] <= after_lsn);
            let mut copies = Vec::new();
            for block in (blocks.range(first_index..))
                .take_while(|block| block.get_lsn_range()[0] <= max_lsn)
            {
                let select_rows = || block.select_rows(after_lsn, max_lsn);
                match block.locate_columns(columns) {
                    Some((indexes, bits)) if block.mask_union & bits != 0 => {
                        copies.extend(block.read_rows(select_rows(), &indexes, bits))
                    }
                    None if select_rows().has_ones() => return None,
                    _ => {}
                }
            }
            let references = self.list_references(after_lsn, max_lsn, side);
            Some(ChangedRows { copies, references })
        };
        Some([read_side(0)?, read_side(1)?])
    }

    /// A row is inserted once and deleted once, so one bitmap holds all changes of a segment.
    fn list_references(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
        side: usize,
    ) -> Vec<(Arc<SealedRows>, Bitmap)> {
        let (mut references, mut indexes) = (Vec::new(), HashMap::default());
        let first_index = self
            .references
            .partition_point(|block| block.end_lsn <= after_lsn);
        for segment in (self.references.range(first_index..)).flat_map(|block| &block.segments) {
            let rows = segment.changed_rows[side].iter();
            for &(row, _) in rows.filter(|&&(_, lsn)| after_lsn < lsn && lsn <= max_lsn) {
                let index = *indexes
                    .entry(Arc::as_ptr(&segment.rows))
                    .or_insert_with(|| {
                        references.push((
                            segment.rows.clone(),
                            Bitmap::new(segment.rows.row_count, false),
                        ));
                        references.len() - 1
                    });
                references[index].1.set(row as usize, true);
            }
        }
        references
    }
}
