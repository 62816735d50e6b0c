//! Sends the rows of a [`PostgresFunction`] to PostgreSQL, unless a fast path computes them.

use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lakeshared_columnar::{Bitmap, ColumnBuilder, DatumList, Interpretation, Value};
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::DataType::{self, Float8};
use lakeshared_plan::{
    DatumColumn, FastPath, FunctionRequest, PostgresFunction, ResultBatch, ScanError,
};

use super::time::Interval;
use super::vectorized::{map_floats, map_intervals, map_words};
use super::{MAX_BATCH_RESULT_BYTES, check_result_size, create_datum_vector};
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::kernels::{
    MAX_FLOAT_INTEGER, collect_indexes, convert_from_float, convert_to_float, map_values,
};
use crate::scalar::datetime::MICROS_PER_DAY;
use crate::services::get_function_service;
use crate::value::{
    append_inline_datum, decode_float, encode_float, get_payload, get_storage_class,
};
use crate::vector::{Rows, Vector};

/// A request ends with the row that reaches this size.
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The results of one batch can have this size, plus `MAX_GROWTH_FACTOR` times that of its inputs.
const MAX_RESULT_BYTES: usize = 8 << 20;
const MAX_GROWTH_FACTOR: usize = 4;

/// `max_row_count` follows how many rows PostgreSQL answers in its time slice. For `returns_errors`,
/// see [`FunctionRequest`].
pub fn evaluate_rows(
    function: &PostgresFunction,
    max_row_count: &AtomicUsize,
    varying_indexes: &[usize],
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
    returns_errors: bool,
) -> Result<Vector> {
    let result_type = match returns_errors {
        true => DataType::Text,
        false => function.result_type,
    };
    let mut results = ColumnBuilder::new_temporary(get_storage_class(result_type));
    let row_indexes = collect_indexes(rows);
    let mut remaining_rows = row_indexes.as_slice();
    let (mut byte_count, mut max_byte_count) = (0, MAX_RESULT_BYTES);
    while !remaining_rows.is_empty() {
        let limit = max_row_count
            .load(Ordering::Relaxed)
            .min(remaining_rows.len());
        let request = build_request(
            function,
            varying_indexes,
            arguments,
            &remaining_rows[..limit],
            returns_errors,
        )?;
        let response = get_function_service()?.send_request(&function.locale, &request)?;
        let (row_count, column) = response.map_err(ScanError::Refused)?;
        let inputs = varying_indexes
            .iter()
            .map(|&index| request.arguments[index].columns[0].data.len());
        max_byte_count += MAX_GROWTH_FACTOR * inputs.sum::<usize>() * row_count / request.row_count;
        byte_count += column.data.len();
        check_result_size(byte_count, max_byte_count.min(MAX_BATCH_RESULT_BYTES))?;
        let create_error = || create_invalid_data_error("a function's response is malformed");
        let answered_rows = remaining_rows
            .split_off(..row_count)
            .filter(|rows| !rows.is_empty());
        for (index, &row) in answered_rows.ok_or_else(create_error)?.iter().enumerate() {
            (results.get_row_count()..row as usize).for_each(|_| results.push_null());
            results.push_value(read_value(&column, result_type, index).ok_or_else(create_error)?);
        }
        if !remaining_rows.is_empty() {
            max_row_count.store(2 * row_count, Ordering::Relaxed);
        }
    }
    (results.get_row_count()..rows.len()).for_each(|_| results.push_null());
    Ok(Vector::from_column(
        &results.finish(),
        &Rows::Range {
            start: 0,
            len: rows.len(),
        },
    ))
}

/// `send_rows` has PostgreSQL convert the rows that are no plain decimal numbers.
pub fn parse_numbers(
    texts: &Vector,
    target: DataType,
    rows: &Bitmap,
    send_rows: impl FnOnce(&Bitmap) -> Result<Vector>,
) -> Result<Vector> {
    let numbers = Vector::try_from_rows(target, rows, |row, builder| {
        super::number::parse_plain_number(texts.get_value(row), target, builder)
    })?;
    let other_rows = crate::kernels::subtract_rows(rows, &numbers.get_valid_rows(rows));
    if !other_rows.has_ones() {
        return Ok(numbers);
    }
    let other_numbers = send_rows(&other_rows)?;
    Vector::try_from_rows(target, rows, |row, builder| {
        let source = if other_rows.get(row) {
            &other_numbers
        } else {
            &numbers
        };
        builder.push_value(source.get_value(row));
        Ok(())
    })
}

fn build_request<'a>(
    function: &'a PostgresFunction,
    varying_indexes: &[usize],
    arguments: &[Rc<Vector>],
    mut rows: &[u32],
    returns_errors: bool,
) -> Result<FunctionRequest<&'a lakeshared_plan::Program>> {
    let mut batches = Vec::with_capacity(arguments.len());
    for (index, (vector, &is_varlena)) in arguments.iter().zip(&function.varlena_flags).enumerate()
    {
        let is_varying = varying_indexes.contains(&index);
        let own_rows = if is_varying { rows } else { &rows[..1] };
        let (mut column, mut row_count) = (DatumColumn::default(), own_rows.len());
        if vector.validity.is_some() {
            column.null_flags = map_values(own_rows, |row| (!vector.is_valid(row as usize)).into());
        }
        if vector.interpretation == Interpretation::Word {
            column.data = map_values(own_rows, |row| vector.values[row as usize].to_le_bytes())
                .into_flattened();
        } else {
            for &row in own_rows {
                append_inline_datum(vector.get_value(row as usize), is_varlena, &mut column.data)?;
                column.end_offsets.push(column.data.len() as u32);
                if column.data.len() >= MAX_REQUEST_BYTES {
                    break;
                }
            }
            row_count = column.end_offsets.len();
        }
        if is_varying {
            rows = &rows[..row_count];
        }
        batches.push(ResultBatch {
            row_count,
            columns: vec![column],
        });
    }
    Ok(FunctionRequest {
        program: &function.program,
        row_count: rows.len(),
        arguments: batches,
        returns_errors,
    })
}

#[inline]
fn read_value(column: &DatumColumn, data_type: DataType, row: usize) -> Option<Value<'_>> {
    if column.null_flags.get(row) == Some(&1) {
        return Some(Value::Null);
    } else if data_type.is_by_value() {
        return Some(Value::Word(i64::from_le_bytes(
            *column.data.as_chunks().0.get(row)?,
        )));
    }
    let end = *column.end_offsets.get(row)?;
    let start = row
        .checked_sub(1)
        .map_or(0, |previous| column.end_offsets[previous]);
    column
        .data
        .get(start as usize..end as usize)
        .map(Value::Bytes)
}

/// See `ScalarFunction::EncodeRow`.
pub fn encode_rows(
    varlena_flags: &[bool],
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Result<Vector> {
    let (mut datums, mut bytes) = (DatumList::default(), Vec::new());
    for row in rows.iter_ones() {
        bytes.clear();
        for (vector, &is_varlena) in arguments.iter().zip(varlena_flags) {
            bytes.extend([0; size_of::<u32>()]);
            let start = bytes.len();
            match vector.get_value(row) {
                // These bytes order tied rows, so a value must always have the same header.
                value @ Value::Bytes(_) if is_varlena => {
                    append_long(&mut bytes, &get_payload(value)?)
                }
                value => value.append_datum(&mut bytes),
            }
            let length = (bytes.len() - start) as u32;
            bytes[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
        }
        datums.push(&bytes);
        check_result_size(datums.get_byte_size(), MAX_BATCH_RESULT_BYTES)?;
    }
    Ok(create_datum_vector(datums, rows))
}

/// See `ScalarFunction::EncodePoint`.
pub fn encode_points(arguments: &[Rc<Vector>], rows: &Bitmap) -> Vector {
    let points =
        crate::kernels::zip_values(&arguments[0].values, &arguments[1].values, |y, x| [y, x]);
    let datums = DatumList::from_fixed_length(
        bytemuck::cast_slice(&points).to_vec(),
        size_of::<[i64; 2]>(),
    );
    Vector {
        interpretation: Interpretation::Datums(datums.into()),
        ..Vector::from_words((0..rows.len() as i64).collect(), None)
    }
}

/// No argument is NULL in `rows`. Returns `None` if any of them needs PostgreSQL.
pub fn apply_fast_path(
    function: &PostgresFunction,
    varying_indexes: &[usize],
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Option<Vector> {
    // An underflow is an error, and NaN sends the batch to PostgreSQL.
    let reject_zero = |result: f64, is_exact: bool| {
        if result == 0.0 && !is_exact {
            f64::NAN
        } else {
            result
        }
    };
    match (function.fast_path?, varying_indexes, arguments) {
        (FastPath::BitAnd, ..) => map_words(arguments, rows, |left, right| (left & right, true)),
        (FastPath::BitOr, ..) => map_words(arguments, rows, |left, right| (left | right, true)),
        // `DecimalFunction` has left these rows undecided.
        (FastPath::Power | FastPath::Exponential | FastPath::NaturalLogarithm, ..)
            if function.result_type != Float8 =>
        {
            None
        }
        (FastPath::Power, ..) => map_floats(arguments, rows, |base, exponent| {
            if base.is_finite() && exponent.is_finite() {
                reject_zero(base.powf(exponent), base == 0.0)
            } else {
                f64::NAN
            }
        }),
        (FastPath::Exponential, ..) => {
            map_floats(arguments, rows, |value, _| reject_zero(value.exp(), false))
        }
        (FastPath::NaturalLogarithm, ..) => map_floats(arguments, rows, |value, _| value.ln()),
        (FastPath::DecimalLogarithm, ..) => map_floats(arguments, rows, |value, _| value.log10()),
        (FastPath::DateBin, [1], [stride, _, origin]) => bin_times(
            Interval::from_value(stride.get_value(0)).ok()?,
            &arguments[1..2],
            origin.values[0],
            rows,
        ),
        (FastPath::WidthBucket, [0], [operand, low, high, count]) => {
            find_buckets([operand, low, high], count.values[0], rows)
        }
        (FastPath::IntervalField, [1], [field, intervals]) => {
            let values = match &get_payload(field.get_value(0)).ok()?.to_ascii_lowercase()[..] {
                b"year" | b"years" => {
                    map_intervals(intervals, rows, |interval| (interval.months / 12).into())
                }
                b"month" | b"months" => {
                    map_intervals(intervals, rows, |interval| (interval.months % 12).into())
                }
                b"day" | b"days" => map_intervals(intervals, rows, |interval| interval.days.into()),
                _ => None,
            }?;
            match function.result_type {
                Float8 => map_words(&[Rc::new(values)], rows, |value, _| {
                    (encode_float(Float8, value as f64), true)
                }),
                _ => Some(values.into_scaled(0, None)),
            }
        }
        _ => None,
    }
}

fn bin_times(stride: Interval, times: &[Rc<Vector>], origin: i64, rows: &Bitmap) -> Option<Vector> {
    /// About 1,100 years. Times and strides up to this give a valid timestamp.
    const MAX_MICROS: i64 = 1 << 55;
    /// With this stride or more, a float quotient is off by far less than 0.5.
    const MIN_STRIDE_MICROS: i64 = 1000;
    let micros = i64::from(stride.days)
        .checked_mul(MICROS_PER_DAY)?
        .checked_add(stride.micros)?;
    if stride.months != 0
        || !(MIN_STRIDE_MICROS..MAX_MICROS).contains(&micros)
        || !(-MAX_MICROS..MAX_MICROS).contains(&origin)
    {
        return None;
    }
    let reciprocal = 1.0 / micros as f64;
    map_words(times, rows, move |time, _| {
        let nearest = convert_from_float(time.wrapping_sub(origin) as f64 * reciprocal)
            .wrapping_mul(micros)
            .wrapping_add(origin);
        (
            nearest.wrapping_sub(if nearest > time { micros } else { 0 }),
            (-MAX_MICROS..MAX_MICROS).contains(&time),
        )
    })
}

/// `vectors` are the operand and the constant bounds of `width_bucket`.
fn find_buckets(vectors: [&Rc<Vector>; 3], count: i64, rows: &Bitmap) -> Option<Vector> {
    let count = Some(count).filter(|count| (1..i32::MAX.into()).contains(count))?;
    let choose_bucket =
        move |is_below: bool, is_above: bool, position: f64| match (is_below, is_above) {
            (true, _) => 0,
            (_, true) => count + 1,
            _ => convert_from_float(position.floor()).min(count - 1) + 1,
        };
    if vectors[0].interpretation == Interpretation::Word {
        let [_, low, high] = vectors.map(|vector| decode_float(Float8, vector.values[0]));
        let width = Some(high - low).filter(|width| width.is_finite() && *width > 0.0)?;
        return map_words(&[vectors[0].clone()], rows, move |word, _| {
            let value = decode_float(Float8, word);
            (
                choose_bucket(
                    value < low,
                    value >= high,
                    count as f64 * ((value - low) / width),
                ),
                !value.is_nan(),
            )
        });
    }
    let scale = vectors
        .iter()
        .filter_map(|vector| vector.get_scale())
        .max()?;
    let (low, high) = (
        vectors[1].rescale(scale)?.values[0],
        vectors[2].rescale(scale)?.values[0],
    );
    // Within this limit, neither a float nor PostgreSQL's 16 digits round a quotient up to an integer.
    let width = high
        .checked_sub(low)
        .filter(|width| (1..=MAX_FLOAT_INTEGER as i64 / count).contains(width))?;
    map_words(&[vectors[0].rescale(scale)?], rows, move |value, _| {
        let position = convert_to_float(value.wrapping_sub(low).wrapping_mul(count)) / width as f64;
        (choose_bucket(value < low, value >= high, position), true)
    })
}
