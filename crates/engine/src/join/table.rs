//! A join's build side, sorted and indexed by its keys.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use lakeshared_columnar::{Bitmap, Codes, Column};
use lakeshared_plan::{DataType, ScanError};
use lakeshared_types::Datum;

use super::index::KeyIndex;
use super::key_encoding::{KeyEncoding, list_runs};
use super::payload::RowOrder;
use super::sort::build_index;
use crate::batch::is_sparse;
use crate::chunk::Chunk;
use crate::context::Reservation;
use crate::expression::Scalar;
use crate::kernels::collect_indexes;
use crate::value::get_storage_class;
use crate::vector::{Rows, Vector};
use crate::{ExecutionContext, Result};

/// Rows and slots have 32-bit indexes, and two slots fit in one packed key.
const MAX_ROW_COUNT: usize = 1 << 31;

/// The peak memory for one row while it is sorted, without its keys.
const SORT_BYTES_PER_ROW: usize = 40;

/// After a key filter has kept over three quarters of a morsel, this many morsels run without it.
const FILTER_SKIP_COUNT: u32 = 15;

/// How a join indexes its build input.
pub struct BuildSide {
    /// The index of the `Intermediate` that holds the rows.
    pub input_index: Option<usize>,
    pub types: Vec<DataType>,
    pub keys: Vec<Scalar>,
    /// Whether the join needs build rows, or only tests for the presence of a key.
    pub needs_rows: bool,
    /// Whether a row of NULLs follows the indexed rows.
    pub has_null_row: bool,
    pub tracks_matches: bool,
}

pub struct JoinTable {
    /// The rows without a NULL key, in the order of their slots.
    pub columns: Vec<Arc<Column>>,
    /// The row that an outer join outputs when nothing matches. It follows the indexed rows.
    pub null_row: u32,
    /// The first row of each slot, and then `null_row`. It is `None` if each slot is its only row.
    pub slot_starts: Option<Vec<u32>>,
    /// For `RightSemi`, whether each row has been output.
    pub match_flags: Vec<AtomicBool>,
    encoding: KeyEncoding,
    /// The number of morsels that skip `filter_column`, because it recently removed few rows.
    filter_skip_count: AtomicU32,
    index: KeyIndex,
    _reservation: Reservation,
}

/// Returns the peak memory of a table over chunks that occupy `chunk_bytes`, including those.
pub fn estimate_table_bytes(row_count: usize, key_count: usize, chunk_bytes: usize) -> usize {
    row_count * (SORT_BYTES_PER_ROW + key_count * size_of::<i64>()) + 2 * chunk_bytes
}

impl JoinTable {
    /// Of the columns of `chunks`, the table keeps only those that `used_columns` marks.
    pub fn build(
        build_side: &BuildSide,
        chunks: &[Chunk],
        used_columns: &[bool],
        context: &ExecutionContext,
    ) -> Result<JoinTable> {
        let row_count: usize = chunks.iter().map(|chunk| chunk.row_count).sum();
        if row_count >= MAX_ROW_COUNT {
            return Err(ScanError::Refused(format!(
                "a join has {row_count} build rows on one scan node, the limit is {MAX_ROW_COUNT}"
            )));
        }
        let mut sort_reservation = context.create_reservation();
        sort_reservation.grow(estimate_table_bytes(row_count, build_side.keys.len(), 0))?;
        let (encoding, chunk_keys) = KeyEncoding::build(&build_side.keys, chunks, context)?;
        let runs = list_runs(&chunk_keys, 0);
        let (index, sorted) = build_index(&runs, build_side.needs_rows, context)?;
        drop((chunk_keys, sort_reservation));

        let mut reservation = context.create_reservation();
        reservation.grow(
            index.get_byte_size()
                + sorted.slot_starts.as_deref().map_or(0, size_of_val)
                + encoding.get_byte_size(),
        )?;
        let order = RowOrder {
            rows: &sorted.rows,
            has_null_row: build_side.has_null_row,
            context,
        };
        let mut columns = Vec::new();
        for (column_index, &data_type) in build_side.types.iter().enumerate() {
            let class = get_storage_class(data_type);
            let column = if build_side.needs_rows && used_columns.get(column_index) != Some(&false)
            {
                let parts = chunks.iter().map(|chunk| &*chunk.columns[column_index]);
                order.reorder_column(class, &parts.collect::<Vec<_>>())?
            } else {
                Column::from_constant(class, &Datum::Null, order.count_rows())
            };
            reservation.grow(column.get_byte_size())?;
            columns.push(Arc::new(column));
        }
        let flag_count = if build_side.tracks_matches {
            sorted.rows.len()
        } else {
            0
        };
        reservation.grow(flag_count)?;
        Ok(JoinTable {
            match_flags: (0..flag_count).map(|_| AtomicBool::new(false)).collect(),
            columns,
            null_row: sorted.rows.len() as u32,
            slot_starts: sorted.slot_starts,
            encoding,
            filter_skip_count: AtomicU32::new(0),
            index,
            _reservation: reservation,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.index.key_count == 0
    }

    /// Removes the rows without a match from `rows`.
    pub fn retain_matches(&self, keys: &[Rc<Vector>], rows: &mut Bitmap) -> Result<()> {
        (self.encoding).look_up(keys, rows, |words, rows| {
            self.index.retain_matches(words, rows)
        })
    }

    /// Like `retain_matches`, and returns the slot of each remaining row. Other rows get zero.
    pub fn find_slots(&self, keys: &[Rc<Vector>], rows: &mut Bitmap) -> Result<Vec<u32>> {
        (self.encoding).look_up(keys, rows, |words, rows| self.index.find_slots(words, rows))
    }

    /// Estimates the fraction of the rows of `column` that have a match, from its zone map. It is
    /// zero only if none has. The table's only key and `column` must be integers or times.
    pub fn estimate_selectivity(&self, column: &Column) -> f64 {
        self.index.compute_density(column.get_bounds())
    }

    /// Removes rows without a match from `rows`, unless that has not paid on recent morsels. The
    /// estimate is too low if the probe has only those of the values in its range that are keys.
    pub fn filter_column(&self, column: &Column, rows: &mut Bitmap) {
        let decrement = |count: u32| count.checked_sub(1);
        if (self
            .filter_skip_count
            .fetch_update(Relaxed, Relaxed, decrement))
        .is_ok()
        {
            return;
        }
        let row_count = rows.count_ones();
        self.test_column(column, rows);
        if rows.count_ones() * 4 > row_count * 3 {
            self.filter_skip_count.store(FILTER_SKIP_COUNT, Relaxed);
        }
    }

    /// Removes most rows without a match from `rows`, reading the codes of `column` directly.
    fn test_column(&self, column: &Column, rows: &mut Bitmap) {
        if is_sparse(rows) {
            let positions = Rc::new(collect_indexes(rows));
            let keys = Vector::from_column(column, &Rows::Indexes(positions.clone())).values;
            let matches = self.index.test_keys(&keys, |key| key);
            *rows = Bitmap::new(rows.len(), false);
            return (matches.iter_ones())
                .for_each(|index| rows.set(positions[index] as usize, true));
        }
        let (index, base) = (&self.index, column.get_bounds().min);
        let decode = move |code: u32| base.wrapping_add(code.into());
        rows.intersect(&match column.get_codes() {
            Codes::U8(codes) => index.test_keys(codes, move |code| decode(code.into())),
            Codes::U16(codes) => index.test_keys(codes, move |code| decode(code.into())),
            Codes::U32(codes) => index.test_keys(codes, decode),
            _ => {
                let all_rows = Rows::Range {
                    start: 0,
                    len: rows.len(),
                };
                index.test_keys(&Vector::from_column(column, &all_rows).values, |key| key)
            }
        });
    }
}
