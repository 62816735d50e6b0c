//! Vector passes for the common cases of cheap functions.
//!
//! A kernel returns `None` if any row has a special value or raises an error. The general
//! implementation of the function then evaluates the batch.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, DatumList};
use lakeshared_plan::DataType::{self, Date, Float8, OpaqueBytes};
use lakeshared_plan::{NumberFunction, TimeFunction};

use super::create_datum_vector;
use super::time::{END_DAY, Interval, SECONDS_PER_YEAR, UNIX_EPOCH_DAY_COUNT, subtract_timestamps};
use crate::kernels::{
    build_zipped_mask, fill_masked, intersect_validity, map_values, subtract_rows, zip_values,
};
use crate::scalar::ZoneRules;
use crate::scalar::calendar::SECONDS_PER_DAY;
use crate::scalar::datetime::{MICROS_PER_DAY, MIN_DAY, create_timestamp, get_second, is_finite};
use crate::value::{decode_float, encode_float, get_type_bounds, is_float, is_integer};
use crate::vector::{Vector, combine_validity};

/// Applies `function` to the first and the last of `arguments`. It returns the result and whether
/// that is valid. The rows other than `rows` get the result of one of those.
pub fn map_words(
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
    function: impl Fn(i64, i64) -> (i64, bool) + Copy,
) -> Option<Vector> {
    let (left, right) = (&arguments.first()?.values, &arguments.last()?.values);
    if subtract_rows(
        rows,
        &build_zipped_mask(left, right, move |left, right| function(left, right).1),
    )
    .has_ones()
    {
        return None;
    }
    let mut values = zip_values(left, right, move |left, right| function(left, right).0);
    if rows.has_zeros() {
        let placeholder = values[rows.iter_ones().next()?];
        fill_masked(&mut values, rows, false, placeholder);
    }
    Some(Vector::from_words(values, None))
}

/// Like `map_words` for `Float8` values. Only finite results are valid.
pub fn map_floats(
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
    function: impl Fn(f64, f64) -> f64,
) -> Option<Vector> {
    let words = zip_values(
        &arguments.first()?.values,
        &arguments.last()?.values,
        move |left, right| {
            encode_float(
                Float8,
                function(decode_float(Float8, left), decode_float(Float8, right)),
            )
        },
    );
    let finite_rows = build_zipped_mask(&words, &words, |word, _| {
        decode_float(Float8, word).is_finite()
    });
    (!subtract_rows(rows, &finite_rows).has_ones()).then(|| Vector::from_words(words, None))
}

/// Applies `function` to each interval, all of which must be finite.
pub fn map_intervals(
    intervals: &Vector,
    rows: &Bitmap,
    function: impl Fn(Interval) -> i128,
) -> Option<Vector> {
    let compute_row = |row| {
        let interval = Interval::from_value(intervals.get_value(row))
            .ok()
            .filter(|interval| interval.is_finite())?;
        i64::try_from(function(interval)).ok()
    };
    let mut values = vec![compute_row(rows.iter_ones().next()?)?; rows.len()];
    for row in rows.iter_ones() {
        values[row] = compute_row(row)?;
    }
    Some(Vector::from_words(values, None))
}

/// `data_type` is that of the first argument.
pub fn apply_to_numbers(
    function: NumberFunction,
    data_type: DataType,
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Option<Vector> {
    use NumberFunction::*;
    match (function, data_type) {
        (Abs, Float8) => map_floats(arguments, rows, |value, _| value.abs()),
        (Floor, Float8) => map_floats(arguments, rows, |value, _| value.floor()),
        (Ceil, Float8) => map_floats(arguments, rows, |value, _| value.ceil()),
        (Truncate { .. }, Float8) => map_floats(arguments, rows, |value, _| value.trunc()),
        (RoundToEven, Float8) => map_floats(arguments, rows, |value, _| value.round_ties_even()),
        (SquareRoot, Float8) => map_floats(arguments, rows, |value, _| value.sqrt()),
        (Abs, _) if is_integer(data_type) => {
            let min = get_type_bounds(data_type).min;
            map_words(arguments, rows, move |value, _| {
                (value.wrapping_abs(), value != min)
            })
        }
        (Convert(target), _) if is_float(data_type) && is_integer(target) => {
            let limit = get_type_bounds(target).max as f64;
            map_words(arguments, rows, move |word, _| {
                let rounded = decode_float(data_type, word).round_ties_even();
                (rounded as i64, rounded.abs() < limit)
            })
        }
        _ => None,
    }
}

/// `data_type` is that of the first argument.
pub fn apply_to_times(
    function: TimeFunction,
    data_type: DataType,
    arguments: &[Rc<Vector>],
    rows: &Bitmap,
) -> Option<Vector> {
    use TimeFunction::*;
    Some(match (function, data_type) {
        (AddDays | SubtractDays, _) => {
            let sign = if function == AddDays { 1 } else { -1 };
            map_words(arguments, rows, move |date, day_count| {
                let result = date.wrapping_add(day_count.wrapping_mul(sign));
                (
                    result,
                    is_finite(Date, date) & (MIN_DAY..END_DAY).contains(&result),
                )
            })?
        }
        (Subtract, Date) => map_words(arguments, rows, |left, right| {
            (
                left.wrapping_sub(right),
                is_finite(Date, left) & is_finite(Date, right),
            )
        })?,
        (Subtract, _) => build_intervals(arguments, rows, subtract_timestamps)?,
        (IntervalSortKey, _) => {
            map_intervals(&arguments[0], rows, Interval::get_sort_key)?.into_scaled(0, None)
        }
        (Epoch, OpaqueBytes) => map_intervals(&arguments[0], rows, |interval| {
            interval.count_micros(SECONDS_PER_YEAR)
        })?
        .into_scaled(6, None),
        (Epoch, Date) => map_words(arguments, rows, |date, _| {
            (
                date.wrapping_add(UNIX_EPOCH_DAY_COUNT)
                    .wrapping_mul(SECONDS_PER_DAY),
                is_finite(Date, date),
            )
        })?
        .into_scaled(0, None),
        (Epoch, _) => {
            const OFFSET: i64 = UNIX_EPOCH_DAY_COUNT * MICROS_PER_DAY;
            map_words(arguments, rows, |time, _| {
                (
                    time.wrapping_add(OFFSET),
                    (i64::MIN + 1..i64::MAX - OFFSET).contains(&time),
                )
            })?
            .into_scaled(6, None)
        }
        _ => return None,
    })
}

/// Applies `subtract` to two `times`.
pub fn build_intervals(
    times: &[Rc<Vector>],
    rows: &Bitmap,
    subtract: impl Fn(i64, i64) -> crate::Result<Interval>,
) -> Option<Vector> {
    let mut intervals = DatumList::default();
    for row in rows.iter_ones() {
        intervals.push(
            &subtract(times[0].values[row], times[1].values[row])
                .ok()?
                .to_bytes(),
        );
    }
    Some(create_datum_vector(intervals, rows))
}

/// Returns the epoch of the difference of two `times`, without building intervals.
pub fn count_elapsed_seconds(times: &[Rc<Vector>], active: &Bitmap) -> Option<Vector> {
    const MAX_MICROS: u64 = 1 << 61;
    let validity = combine_validity(&times[0], &times[1]);
    let micros = map_words(
        times,
        &intersect_validity(active, validity.as_ref()),
        |end, start| {
            (
                end.wrapping_sub(start),
                end.unsigned_abs().max(start.unsigned_abs()) < MAX_MICROS,
            )
        },
    )?;
    Some(Vector {
        validity,
        ..micros.into_scaled(6, None)
    })
}

/// Adds or subtracts a constant interval without months, if no change of the UTC offset is near.
pub fn shift_times(
    function: TimeFunction,
    time_zone: &ZoneRules,
    arguments: &[Rc<Vector>],
) -> Option<Vector> {
    let interval = Interval::from_value(arguments[1].get_value(0))
        .ok()
        .filter(|interval| interval.months == 0)?;
    let sign = if function == TimeFunction::AddInterval {
        1
    } else {
        -1
    };
    let day_shift = i64::from(interval.days).checked_mul(sign * MICROS_PER_DAY)?;
    let shift = day_shift.checked_add(interval.micros.checked_mul(sign)?)?;
    let Bounds { min, max } = Bounds::from_values(&arguments[0].values);
    let shifts = Bounds::from_values(&[0, day_shift, shift]);
    let [first, last] = [min.checked_add(shifts.min)?, max.checked_add(shifts.max)?]
        .map(|time| get_second(DataType::Timestamp, time));
    create_timestamp(first, 0)
        .and(create_timestamp(last, 0))
        .ok()?;
    let has_one_offset = time_zone
        .find_offset(first - ZoneRules::MARGIN_SECONDS)
        .1
        .contains(&(last + ZoneRules::MARGIN_SECONDS));
    (day_shift == 0 || has_one_offset).then(|| {
        let values = map_values(&arguments[0].values, move |time| time + shift);
        Vector::from_bounded_words(values, Bounds::new(min + shift, max + shift), None)
    })
}
