//! Types and results of window functions.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Interpretation, Value};
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::function::interpolate_interval_keys;
use lakeshared_expression::kernels::{build_mask, gather_values, map_values, zip_values};
use lakeshared_expression::value::{get_storage_class, is_comparable, is_float};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::AggregateFunction::{Count, Max, Min, Sum};
use lakeshared_plan::DataType::{self, Float4, Float8, Int2, Int4, Int8, Numeric, OpaqueBytes};
use lakeshared_plan::{Frame, FrameBound, PercentileMethod, Window, WindowFunction};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_types::Datum;

use super::aggregates::{count_values, find_extremes, sum_unordered_floats, sum_values};
use super::compile_keys;
use super::frames::SortedRows;
use crate::Result;
use crate::chunk::Chunk;
use crate::integer_set::count_union;

/// Stands for NULL in a list of positions.
pub const NO_POSITION: u32 = u32::MAX;

/// Checks `window`, and returns its output types.
pub fn list_window_types(window: &Window, types: &[DataType]) -> Result<Vec<DataType>> {
    let sort_columns: Vec<_> = window
        .sort_keys
        .iter()
        .map(|key| key.column_index)
        .collect();
    compile_keys(
        types,
        &[&window.partition_columns[..], &sort_columns].concat(),
    )?;
    let get_type = |column: usize| types.get(column).copied();
    let is_valid_frame = |frame: Frame| {
        [frame.start, frame.end]
            .into_iter()
            .all(|bound| match bound {
                FrameBound::Value(column) => sort_columns
                    .first()
                    .is_some_and(|&key| get_type(key) == get_type(column)),
                _ => true,
            })
    };
    let get_result_type = |function: WindowFunction| match function {
        WindowFunction::Rank(_) => Some(Int8),
        WindowFunction::Value { frame, .. } | WindowFunction::Aggregate { frame, .. }
            if !is_valid_frame(frame) =>
        {
            None
        }
        WindowFunction::Value { column, .. } => get_type(column),
        WindowFunction::Aggregate {
            function: Count,
            column: None,
            ..
        } => Some(Int8),
        WindowFunction::Aggregate {
            function, column, ..
        } => match (function, get_type(column?)?) {
            (Count, _) | (Sum, Int2 | Int4) => Some(Int8),
            (Sum, Int8 | Numeric) => Some(Numeric),
            (Sum, data_type @ (Float4 | Float8)) => Some(data_type),
            (Min | Max, data_type) => is_comparable(data_type).then_some(data_type),
            _ => None,
        },
        WindowFunction::Percentile {
            column,
            weight_column,
            method,
            ..
        } => get_type(column)
            .filter(|&data_type| {
                matches!(data_type, Float8 | DataType::OrderKey)
                    || method != PercentileMethod::Continuous
            })
            .filter(|_| weight_column.is_none_or(|column| get_type(column) == Some(Int8))),
        WindowFunction::UnionSize { column } => (get_type(column)? == OpaqueBytes).then_some(Int8),
    };
    let result_types = window.functions.iter().copied().map(get_result_type);
    (types
        .iter()
        .copied()
        .map(Some)
        .chain(result_types)
        .collect::<Option<Vec<_>>>())
    .filter(|types| !types.is_empty())
    .ok_or_else(|| create_invalid_plan_error(format!("{window:?} of {types:?}")))
}

/// `chunk` holds whole partitions.
pub fn evaluate_window(
    window: &Window,
    types: &[DataType],
    chunk: &Chunk,
    context: &ExecutionContext,
) -> Result<Vec<Arc<Column>>> {
    let rows = SortedRows::new(window, types, chunk, context)?;
    let kept_rows = (rows.positions.len() < chunk.row_count)
        .then(|| gather_values(&rows.order, &rows.positions));
    let inputs = chunk.columns.iter().enumerate().map(|(index, column)| {
        Ok(match (&kept_rows, column.get_interpretation()) {
            (None, _) => column.permute(&rows.order),
            (Some(kept_rows), Interpretation::Word | Interpretation::Scaled { .. })
                if !kept_rows.is_empty() =>
            {
                column.select_rows(kept_rows)
            }
            _ => gather_column(&rows, index, &rows.positions),
        })
    });
    let results = window
        .functions
        .iter()
        .map(|&function| evaluate_function(&rows, window, function));
    inputs
        .chain(results)
        .map(|column| column.map(Arc::new))
        .collect()
}

fn evaluate_function(
    rows: &SortedRows<'_>,
    window: &Window,
    function: WindowFunction,
) -> Result<Column> {
    rows.context.check_cancellation()?;
    match function {
        WindowFunction::Rank(kind) => Ok(Column::from_integers(&rows.list_ranks(kind), None, None)),
        WindowFunction::Value {
            column,
            row_index,
            frame,
        } => {
            let (starts, ends) = (
                rows.list_bounds(frame.start, false)?,
                rows.list_bounds(frame.end, true)?,
            );
            let offset = row_index.min(u32::MAX.into());
            let positions = zip_values(&starts, &ends, move |start, end| {
                let (start, end) = (i64::from(start), i64::from(end));
                let position = offset + if offset < 0 { end } else { start };
                if (start <= position) & (position < end) {
                    position as u32
                } else {
                    NO_POSITION
                }
            });
            Ok(gather_column(rows, column, &positions))
        }
        WindowFunction::Aggregate {
            function,
            column,
            frame,
        } => {
            let frames = rows.list_frames(frame)?;
            let Some(column) = column else {
                return Ok(Column::from_integers(
                    &count_values(None, &frames),
                    None,
                    None,
                ));
            };
            let (values, data_type) = (rows.decode_column(column), rows.types[column]);
            match function {
                Count => Ok(Column::from_integers(
                    &count_values(values.validity.as_ref(), &frames),
                    None,
                    None,
                )),
                Sum if is_float(data_type) && is_unordered_partition(window, frame) => {
                    sum_unordered_floats(&values, data_type, &frames, rows.context)
                }
                Sum => sum_values(&values, data_type, &frames, rows.context),
                _ => find_extremes(&values, data_type, function == Max, &frames, rows.context)
                    .map(|positions| gather_column(rows, column, &positions)),
            }
        }
        WindowFunction::Percentile {
            column,
            weight_column,
            fraction_bits,
            method,
            is_reversed,
        } => {
            let (values, fraction) = (rows.decode_column(column), f64::from_bits(fraction_bits));
            let weights = weight_column.map(|column| rows.decode_column(column).values);
            evaluate_for_partitions(rows, rows.types[column], |partition| {
                let weights = weights.as_ref().map(|weights| &weights[partition.clone()]);
                let row_count =
                    weights.map_or(partition.len() as i64, |weights| weights.iter().sum());
                compute_percentile(method, fraction, row_count, |index| {
                    let index = if is_reversed {
                        row_count - 1 - index
                    } else {
                        index
                    };
                    let offset =
                        weights.map_or(index as usize, |weights| find_weighted_row(weights, index));
                    let position = partition.start + offset.min(partition.len() - 1);
                    // The first of equal values also represents them when they are counted.
                    values.get_value(rows.find_first_peer(&partition, position))
                })
            })
        }
        WindowFunction::UnionSize { column } => {
            let sets = rows.decode_column(column);
            evaluate_for_partitions(rows, Int8, |partition| {
                Ok(Datum::Word(count_union(
                    partition.map(|position| sets.get_value(position)),
                )))
            })
        }
    }
}

fn is_unordered_partition(window: &Window, frame: Frame) -> bool {
    window.sort_keys.is_empty()
        && [Frame::PARTITION, Frame::end_at(FrameBound::Groups(0))].contains(&frame)
}

fn gather_column(rows: &SortedRows<'_>, column: usize, positions: &[u32]) -> Column {
    let order = rows.order.as_slice();
    let indexes = map_values(positions, |position| {
        order[(position as usize).min(order.len() - 1)]
    });
    let mut vector = Vector::from_column(
        &rows.chunk.columns[column],
        &Rows::Indexes(Rc::new(indexes)),
    );
    let valid_rows =
        vector.get_valid_rows(&build_mask(positions, |position| position != NO_POSITION));
    vector.validity = Some(valid_rows).filter(Bitmap::has_zeros);
    if vector.interpretation == Interpretation::Word
        || (rows.types[column] == Numeric
            && vector.get_scale().is_some()
            && vector.display_scales.is_none())
    {
        return Column::from_integers(&vector.values, vector.get_scale(), vector.validity);
    }
    let mut builder = ColumnBuilder::new_temporary(get_storage_class(rows.types[column]));
    vector.append_selection_to(&mut builder, &Bitmap::new(positions.len(), true));
    builder.finish()
}

/// Gives each row the value that `evaluate` returns for the positions of its partition.
fn evaluate_for_partitions(
    rows: &SortedRows<'_>,
    data_type: DataType,
    evaluate: impl Fn(Range<usize>) -> Result<Datum>,
) -> Result<Column> {
    let mut builder = ColumnBuilder::new_temporary(get_storage_class(data_type));
    for frames in rows.list_frames(Frame::PARTITION)?.chunk_by(PartialEq::eq) {
        let value = evaluate(frames[0].start as usize..frames[0].end as usize)?;
        frames.iter().for_each(|_| builder.push_datum(&value));
    }
    Ok(builder.finish())
}

/// Returns the row that holds `index` if each row is repeated as often as its weight says.
fn find_weighted_row(weights: &[i64], mut index: i64) -> usize {
    let is_before = |&&weight: &&i64| {
        index -= weight;
        index >= 0
    };
    weights.iter().take_while(is_before).count()
}

fn compute_percentile<'a>(
    method: PercentileMethod,
    fraction: f64,
    row_count: i64,
    get_value: impl Fn(i64) -> Value<'a>,
) -> Result<Datum> {
    let index = fraction * (row_count - 1) as f64;
    let (lower_index, upper_index) = (index.floor() as i64, index.ceil() as i64);
    let value = match method {
        PercentileMethod::Discrete => {
            get_value(((fraction * row_count as f64).ceil() as i64).max(1) - 1)
        }
        PercentileMethod::Upper => get_value(upper_index),
        PercentileMethod::Continuous if lower_index != upper_index => {
            match (get_value(lower_index), get_value(upper_index)) {
                (Value::Word(low), Value::Word(high)) => {
                    let [low, high] = [low, high].map(|word| f64::from_bits(word as u64));
                    Value::Word((low + index.fract() * (high - low)).to_bits() as i64)
                }
                (low @ Value::Bytes(_), high @ Value::Bytes(_)) => {
                    return interpolate_interval_keys(low, high, index.fract()).map(Datum::Bytes);
                }
                (value, _) => value,
            }
        }
        PercentileMethod::Lower | PercentileMethod::Continuous => get_value(lower_index),
    };
    Ok(value.to_datum())
}
