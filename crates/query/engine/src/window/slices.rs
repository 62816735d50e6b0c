//! Spreads large partitions over all cores if each function reads only nearby rows, as `lag` and
//! moving sums do.
//!
//! The pool sorts the task's rows together. Each *slice* of that order is then a morsel, with
//! invisible *margins* that hold the neighbors of its first and last rows.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder};
use lakeshared_expression::value::get_storage_class;
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::{DataType, Frame, FrameBound, SortKey, Window, WindowFunction};
use lakeshared_scheduler::{ExecutionContext, map_items};

use super::frames::sort_peers;
use super::sort::{normalize_column, sort_rows};
use super::{BUCKET_ROW_COUNT, BucketRows, WORK_BYTES_PER_ROW, WORK_BYTES_PER_VALUE, count_bytes};
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, count_rows};

/// A slice has at least this many rows for each row of one margin.
const MIN_ROWS_PER_MARGIN_ROW: usize = 4;

/// Returns the greatest distance between a row and a row that its results depend on, if it has a bound.
fn measure_margin(window: &Window) -> Option<usize> {
    use FrameBound::Rows;
    use WindowFunction::{Aggregate, Value};
    let measure_function = |function: &WindowFunction| {
        let (Value { frame, .. } | Aggregate { frame, .. }) = *function else {
            return None;
        };
        let Frame {
            start: Rows(start),
            end: Rows(end),
        } = frame
        else {
            return None;
        };
        Some(start.unsigned_abs().max(end.unsigned_abs()) as usize)
    };
    let margins: Option<Vec<_>> = window.functions.iter().map(measure_function).collect();
    margins?
        .into_iter()
        .max()
        .filter(|_| window.limit.is_none())
}

/// Returns slices of at least `min_row_count` rows, or `None` if the frames are too wide or the
/// memory does not suffice.
pub(super) fn split_into_slices(
    window: &Window,
    types: &[DataType],
    chunks: &[Chunk],
    min_row_count: usize,
    context: &ExecutionContext,
) -> Result<Option<Vec<BucketRows>>> {
    let row_count = count_rows(chunks);
    let byte_count = count_bytes(chunks);
    let key_count = window.partition_columns.len() + window.sort_keys.len();
    let value_count = key_count.max(types.len().min(context.get_thread_count()));
    let sort_bytes = row_count * (WORK_BYTES_PER_ROW + value_count * WORK_BYTES_PER_VALUE);
    let Some(margin) = measure_margin(window).filter(|&margin| {
        margin < row_count / MIN_ROWS_PER_MARGIN_ROW
            && byte_count + sort_bytes <= context.get_available_bytes()
    }) else {
        return Ok(None);
    };
    let mut reservation = context.create_reservation();
    reservation.grow(byte_count + sort_bytes)?;
    let columns = concatenate_chunks(chunks, types, context)?;
    let order = sort_on_pool(window, types, &columns, row_count, context)?;
    reservation.shrink(sort_bytes - size_of_val(&order[..]));
    let shared_rows = Arc::new((columns, order, reservation));
    let slice_row_count = min_row_count.max(margin * MIN_ROWS_PER_MARGIN_ROW);
    let create_slice = |start: usize| {
        let end = row_count.min(start + slice_row_count);
        let positions = start.saturating_sub(margin)..row_count.min(end + margin);
        let mut visibility = Bitmap::new(positions.len(), true);
        for position in (positions.start..start).chain(end..positions.end) {
            visibility.set(position - positions.start, false);
        }
        let shared_rows = shared_rows.clone();
        BucketRows {
            row_count: positions.len(),
            // The bucket's sort gives the same order.
            visibility: Some(Arc::new(visibility)),
            load_rows: Box::new(move |types| {
                let mut builder = ChunkBuilder::new(types);
                let (columns, order, _) = &*shared_rows;
                let rows = Rows::Indexes(Rc::new(order[positions.clone()].to_vec()));
                let selection = Bitmap::new(positions.len(), true);
                for (builder, column) in builder.columns.iter_mut().zip(columns) {
                    Vector::from_column(column, &rows).append_selection_to(builder, &selection);
                }
                builder.row_count = positions.len();
                Ok(builder.take_chunk())
            }),
        }
    };
    let starts = (0..row_count).step_by(slice_row_count);
    Ok(Some(starts.map(create_slice).collect()))
}

fn concatenate_chunks(
    chunks: &[Chunk],
    types: &[DataType],
    context: &ExecutionContext,
) -> Result<Vec<Column>> {
    map_items(context, types.len(), count_rows(chunks), |index| {
        let mut builder = ColumnBuilder::new_temporary(get_storage_class(types[index]));
        for chunk in chunks {
            context.check_cancellation()?;
            builder.append_range(&chunk.columns[index], 0..chunk.row_count);
        }
        Ok(builder.finish())
    })
}

fn sort_on_pool(
    window: &Window,
    types: &[DataType],
    columns: &[Column],
    row_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<u32>> {
    let partition_keys = (window.partition_columns.iter()).map(|&index| SortKey::new(index, false));
    let keys = Vec::from_iter(partition_keys.chain(window.sort_keys.iter().copied()));
    let keys = map_items(context, keys.len(), row_count, |index| {
        let column_index = keys[index].column_index;
        normalize_column(
            &columns[column_index],
            types[column_index],
            keys[index],
            context,
        )
    })?;
    let range_count = u8::try_from(row_count / BUCKET_ROW_COUNT).unwrap_or(u8::MAX);
    let keys = Vec::from_iter(keys.into_iter().flatten());
    let mut order = sort_rows(keys.iter(), row_count, range_count, context)?;
    sort_peers(window, types, columns, &keys, &mut order, context)?;
    Ok(order.rows)
}
