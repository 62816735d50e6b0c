//! A join's build side, sorted and indexed by its keys.

use std::convert::identity;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakeshared_columnar::{Bitmap, Codes, Column};
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch, BatchColumn};
use lakeshared_expression::kernels::{collect_indexes, map_values};
use lakeshared_expression::scalar::{Scalar, evaluate_scalars};
use lakeshared_expression::value::{get_storage_class, is_float};
use lakeshared_expression::vector::Rows;
use lakeshared_plan::{DataType, ScanError};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use lakeshared_types::Datum;

use super::clustered::ClusteredKeys;
use super::index::KeyIndex;
use super::key_encoding::{KeyEncoding, list_runs};
use super::key_filter::{ColumnFilter, create_decoder};
use super::key_set::index_key_set;
use super::payload::{IndexedRows, RowOrder};
use super::probe::PendingPairs;
use super::ranges::{RangeIndex, RangeOperands};
use super::sort::{SortedRows, build_index, index_ranked_keys};
use crate::Result;
use crate::chunk::Chunk;

/// Rows and slots have 32-bit indexes, and two slots fit in one packed key.
const MAX_ROW_COUNT: usize = 1 << 31;

/// The peak memory for one row while it is sorted, without its keys.
const SORT_BYTES_PER_ROW: usize = 40;

/// The columns of a composite key get filters if there are this many probe rows for each build row.
const MIN_FILTERED_ROWS_PER_BUILD_ROW: usize = 2;

/// With fewer probe rows for each slot, testing each pair costs less than a `RangeIndex`.
const MIN_RANGE_PROBE_ROW_COUNT: usize = 16;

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
    pub range_operands: Option<Arc<RangeOperands>>,
}

pub struct JoinTable {
    /// The rows without a NULL key, in the order of their slots.
    pub columns: Vec<Arc<Column>>,
    /// The row that an outer join outputs when nothing matches. It follows the indexed rows.
    pub null_row: u32,
    /// The first row of each slot, and then `null_row`. It is `None` if each slot is its only row.
    slot_starts: Option<Vec<u32>>,
    /// For `RightSemi`, whether each row has been output.
    pub match_flags: Vec<AtomicBool>,
    /// For an outer join, a batch of NULLs for each column.
    pub null_columns: Vec<Column>,
    /// For each column, whether an indexed row is NULL.
    pub null_flags: Vec<bool>,
    /// One for each key.
    pub filters: Vec<Option<ColumnFilter>>,
    encoding: KeyEncoding,
    index: Arc<KeyIndex>,
    ranges: Option<(Arc<RangeOperands>, RangeIndex)>,
    pub(super) byte_count: usize,
    pub(super) reservation: Reservation,
}

/// Returns the peak memory for indexing keys of any type.
pub fn estimate_sort_bytes(row_count: usize, key_count: usize) -> usize {
    row_count * (SORT_BYTES_PER_ROW + key_count * size_of::<i64>())
}

/// Returns the index of the column that `key` is, if that holds integers or times.
pub fn get_integer_column(key: &Scalar) -> Option<usize> {
    (key.as_column()).filter(|_| key.data_type.is_by_value() && !is_float(key.data_type))
}

/// Returns `None` unless `key` is a column of integers or times that are dense enough for ranks.
fn index_integer_column<'a>(
    key: &Scalar,
    chunks: &'a [Chunk],
    needs_rows: bool,
    context: &ExecutionContext,
) -> Result<Option<(Arc<KeyIndex>, IndexedRows<'a>)>> {
    let Some(column_index) = get_integer_column(key) else {
        return Ok(None);
    };
    let keys = Vec::from_iter(chunks.iter().map(|chunk| &*chunk.columns[column_index]));
    if needs_rows && let Some(keys) = ClusteredKeys::build(&keys, context)? {
        return Ok(Some((
            keys.get_index().clone(),
            IndexedRows::Clustered(keys),
        )));
    } else if !needs_rows && let Some(index) = index_key_set(&keys, context)? {
        return Ok(Some((
            index.into(),
            IndexedRows::Sorted(SortedRows::default()),
        )));
    }
    let index = index_ranked_keys(&keys, needs_rows, context)?;
    Ok(index.map(|(index, sorted)| (index.into(), IndexedRows::Sorted(sorted))))
}

fn index_keys<'a>(
    build_side: &BuildSide,
    chunks: &'a [Chunk],
    row_count: usize,
    context: &ExecutionContext,
) -> Result<(KeyEncoding, Arc<KeyIndex>, IndexedRows<'a>)> {
    if let [key] = build_side.keys.as_slice()
        && let Some((index, rows)) =
            index_integer_column(key, chunks, build_side.needs_rows, context)?
    {
        return Ok((KeyEncoding::from_integer_type(key.data_type), index, rows));
    }
    let mut reservation = context.create_reservation();
    reservation.grow(estimate_sort_bytes(row_count, build_side.keys.len()))?;
    let (encoding, chunk_keys) = KeyEncoding::build(&build_side.keys, chunks, context)?;
    let (index, sorted) = build_index(&list_runs(&chunk_keys, 0), build_side.needs_rows, context)?;
    Ok((encoding, index.into(), IndexedRows::Sorted(sorted)))
}

impl JoinTable {
    /// Of the columns of `chunks`, the table keeps only those that `used_columns` marks.
    pub fn build(
        build_side: &BuildSide,
        chunks: &[Chunk],
        used_columns: &[bool],
        probe_row_count: usize,
        context: &ExecutionContext,
    ) -> Result<JoinTable> {
        let row_count: usize = chunks.iter().map(|chunk| chunk.row_count).sum();
        if row_count >= MAX_ROW_COUNT {
            return Err(ScanError::Refused(format!(
                "a join has {row_count} build rows on one scan node, the limit is {MAX_ROW_COUNT}"
            )));
        }
        let (encoding, index, mut rows) = index_keys(build_side, chunks, row_count, context)?;

        let (mut reservation, mut byte_count) = (context.create_reservation(), 0);
        let mut reserve_bytes = |added_bytes| {
            byte_count += added_bytes;
            reservation.grow(added_bytes)
        };
        let mut ranges = None;
        if let Some(operands) = &build_side.range_operands
            && probe_row_count >= MIN_RANGE_PROBE_ROW_COUNT * index.key_count
            && let IndexedRows::Sorted(sorted) = &mut rows
            && let Some(index) = RangeIndex::build(operands, chunks, sorted, context)?
        {
            reserve_bytes(index.get_byte_size())?;
            ranges = Some((operands.clone(), index));
        }
        let slot_starts = match &mut rows {
            IndexedRows::Sorted(sorted) => sorted.slot_starts.take(),
            IndexedRows::Clustered(_) => None,
        };
        reserve_bytes(
            index.get_byte_size()
                + slot_starts.as_deref().map_or(0, size_of_val)
                + encoding.get_byte_size(),
        )?;
        let order = RowOrder {
            rows: &rows,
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
            reserve_bytes(column.get_byte_size())?;
            columns.push(Arc::new(column));
        }
        let flag_count = if build_side.tracks_matches {
            rows.count_rows()
        } else {
            0
        };
        reserve_bytes(flag_count)?;
        let mut filters = Vec::new();
        for key in &build_side.keys {
            let key_index = if build_side.keys.len() == 1 {
                Some(index.clone())
            } else if probe_row_count >= row_count * MIN_FILTERED_ROWS_PER_BUILD_ROW
                && let Some((index, _)) = index_integer_column(key, chunks, false, context)?
            {
                reserve_bytes(index.get_byte_size())?;
                Some(index)
            } else {
                None
            };
            filters.push(key_index.map(ColumnFilter::new));
        }
        let null_columns = (columns.iter().filter(|_| build_side.has_null_row))
            .map(|column| Column::from_constant(column.get_class(), &Datum::Null, BATCH_ROW_COUNT));
        let has_nulls = |column: &Arc<Column>| {
            (column.get_validity()).is_some_and(|valid| valid.count_ones() < rows.count_rows())
        };
        Ok(JoinTable {
            null_flags: columns.iter().map(has_nulls).collect(),
            null_columns: null_columns.collect(),
            filters,
            match_flags: (0..flag_count).map(|_| AtomicBool::new(false)).collect(),
            columns,
            null_row: rows.count_rows() as u32,
            slot_starts,
            encoding,
            index,
            ranges,
            byte_count,
            reservation,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.index.key_count == 0
    }

    /// Returns the build rows that can match each of `probe_rows`, which have the given `slots`. It is
    /// `None` if each slot is its only row.
    pub(super) fn list_pending_pairs(
        &self,
        batch: &Batch<'_>,
        probe_rows: &Bitmap,
        slots: &[u32],
    ) -> Result<Option<Vec<PendingPairs>>> {
        let Some(slot_starts) = &self.slot_starts else {
            return Ok(None);
        };
        if let Some((operands, index)) = &self.ranges
            && let Some(pending) = index.list_pending_pairs(operands, batch, (probe_rows, slots))?
        {
            return Ok(Some(pending));
        }
        Ok(Some(map_values(
            &collect_indexes(probe_rows),
            |probe_row| {
                let slot = slots[probe_row as usize] as usize;
                PendingPairs {
                    probe_row,
                    next_row: slot_starts[slot],
                    end_row: slot_starts[slot + 1],
                }
            },
        )))
    }

    /// Returns the selected rows of `batch` whose `keys` have a match. With `finds_slots`, it also
    /// returns the slot of each of those rows, and zero for the others.
    pub fn find_matches(
        &self,
        keys: &[Scalar],
        batch: &Batch<'_>,
        finds_slots: bool,
    ) -> Result<(Bitmap, Vec<u32>)> {
        let mut rows = batch.selection.clone();
        if let [key] = keys
            && let Some(index) = get_integer_column(key)
            && let Some(slots) = self.match_codes(&batch.columns[index], finds_slots, &mut rows)
        {
            return Ok((rows, slots));
        }
        let keys = evaluate_scalars(keys, batch)?;
        let slots = self.encoding.look_up(&keys, &mut rows, |words, rows| {
            (self.index).find_matches((words, identity), finds_slots, rows)
        })?;
        Ok((rows, slots))
    }

    /// Returns `None` unless the keys are adjacent stored codes, which need no decoding.
    fn match_codes(
        &self,
        keys: &BatchColumn<'_>,
        finds_slots: bool,
        matches: &mut Bitmap,
    ) -> Option<Vec<u32>> {
        let BatchColumn::Stored {
            column,
            rows: rows @ Rows::Range { start, len },
            ..
        } = keys
        else {
            return None;
        };
        let (index, range) = (&self.index, *start..start + len);
        if index.compute_density(column.get_bounds()) == 0.0 {
            *matches = Bitmap::new(*len, false);
            return Some(vec![0; *len]);
        } else if let Some(validity) = column.get_validity() {
            matches.intersect(&rows.select_bits(validity));
        }
        Some(match column.get_codes() {
            Codes::U16(codes) => index.find_matches(
                (&codes[range], create_decoder(column)),
                finds_slots,
                matches,
            ),
            Codes::U32(codes) => index.find_matches(
                (&codes[range], create_decoder(column)),
                finds_slots,
                matches,
            ),
            _ => return None,
        })
    }
}
