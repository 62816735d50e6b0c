//! `sum` and `avg` of intervals, from the sums of their fields.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::DataType::{self, Float8, Int8, OpaqueBytes};
use lakeshared_plan::IntervalTotalFunction::{self, *};
use lakeshared_plan::ScanError;

use super::get_word;
use super::time::{DAYS_PER_MONTH, Interval};
use crate::Result;
use crate::numeric::Numeric;
use crate::scalar::calendar::SECONDS_PER_DAY;
use crate::value::{decode_float, encode_float};

/// Below 1, no partial sum overflows in any order of the rows. The margin covers rounding.
const MAX_MAGNITUDE_SUM: f64 = 0.99;

pub fn get_result_type(function: IntervalTotalFunction, types: &[DataType]) -> Option<DataType> {
    const NUMERIC: DataType = DataType::Numeric;
    match (function, types) {
        (Months | Days | Microseconds, [OpaqueBytes]) => Some(Int8),
        (Magnitude, [OpaqueBytes]) => Some(Float8),
        (Finish, [NUMERIC, NUMERIC, NUMERIC, Float8])
        | (Finish, [NUMERIC, NUMERIC, NUMERIC, Float8, Int8]) => Some(OpaqueBytes),
        _ => None,
    }
}

pub fn apply(
    function: IntervalTotalFunction,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    if function == Finish {
        finish_total(values)?.append_to(output);
        return Ok(());
    }
    let Interval {
        micros,
        days,
        months,
    } = Interval::from_value(values[0])?;
    output.push_word(match function {
        Months => months.into(),
        Days => days.into(),
        Microseconds => micros,
        _ => {
            let calendar_count = f64::from(months.unsigned_abs().max(days.unsigned_abs()));
            let time_fraction = (micros as f64 / i64::MAX as f64).abs();
            encode_float(
                Float8,
                time_fraction.max(calendar_count / f64::from(i32::MAX)),
            )
        }
    });
    Ok(())
}

fn finish_total(values: &[Value<'_>]) -> Result<Interval> {
    if decode_float(Float8, get_word(values[3])?) > MAX_MAGNITUDE_SUM {
        return Err(ScanError::Refused(
            "a sum of intervals is infinite or can overflow".into(),
        ));
    }
    let get_sum = |index: usize| Numeric::from_value(values[index])?.to_integer(Int8);
    let sum = Interval {
        months: get_sum(0)? as i32,
        days: get_sum(1)? as i32,
        micros: get_sum(2)?,
    };
    match values.get(4) {
        Some(&count) => Ok(divide_interval(sum, get_word(count)? as f64)),
        None => Ok(sum),
    }
}

/// Carries fractions of months into days, and of days into the time, with the floating-point
/// operations of `interval_div`. `count` is at least 1.
fn divide_interval(interval: Interval, count: f64) -> Interval {
    const DAY: f64 = SECONDS_PER_DAY as f64;
    let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let months = f64::from(interval.months) / count;
    let days = f64::from(interval.days) / count;
    let carried_days = round_to_millionths(months.fract() * DAYS_PER_MONTH as f64);
    let seconds = round_to_millionths((days.fract() + carried_days - carried_days.trunc()) * DAY);
    let whole_days = (seconds / DAY).trunc();
    let micros = interval.micros as f64 / count + (seconds - whole_days * DAY) * 1e6;
    Interval {
        months: months as i32,
        days: days as i32 + whole_days as i32 + carried_days as i32,
        micros: micros.round_ties_even() as i64,
    }
}
