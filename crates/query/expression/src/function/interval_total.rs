//! `sum` and `avg` of intervals, from the sums of their fields.

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_plan::DataType::{self, Int8, OpaqueBytes};
use lakeshared_plan::IntervalTotalFunction::{self, *};
use lakeshared_plan::ScanError;

use super::get_word;
use super::time::Interval;
use crate::Result;
use crate::numeric::Numeric;
use crate::vector::Vector;

/// The magnitude of an interval with a field at its limit. Integers let a moving window frame reuse
/// partial sums.
const FULL_MAGNITUDE: i64 = 1 << 40;

pub fn get_result_type(function: IntervalTotalFunction, types: &[DataType]) -> Option<DataType> {
    const NUMERIC: DataType = DataType::Numeric;
    match (function, types) {
        (Months | Days | Microseconds | Magnitude, [OpaqueBytes]) => Some(Int8),
        (Finish, [NUMERIC, NUMERIC, NUMERIC, NUMERIC])
        | (Finish, [NUMERIC, NUMERIC, NUMERIC, NUMERIC, Int8]) => Some(OpaqueBytes),
        _ => None,
    }
}

/// Returns `None` for `Finish`.
pub fn apply_to_rows(
    function: IntervalTotalFunction,
    intervals: &Vector,
    rows: &Bitmap,
) -> Result<Option<Vector>> {
    let extract_part = |row, _| {
        let Interval {
            micros,
            days,
            months,
        } = Interval::from_value(intervals.get_value(row))?;
        Ok(match function {
            Months => months.into(),
            Days => days.into(),
            Microseconds => micros,
            _ => {
                let calendar_count = i64::from(months.unsigned_abs().max(days.unsigned_abs()));
                let time_magnitude = micros
                    .unsigned_abs()
                    .div_ceil((1 << 63) / FULL_MAGNITUDE as u64);
                (calendar_count * (FULL_MAGNITUDE >> 31)).max(time_magnitude as i64)
            }
        })
    };
    (function != Finish)
        .then(|| intervals.try_map_words(rows, extract_part))
        .transpose()
}

pub fn finish_total(values: &[Value<'_>]) -> Result<Interval> {
    let get_sum = |index: usize| match values[index].to_scaled() {
        Some((sum, 0)) => Ok(sum),
        _ => Numeric::from_value(values[index])?.to_integer(Int8),
    };
    // Below this, no input is infinite, and no partial sum overflows in any order of the rows.
    if !get_sum(3).is_ok_and(|magnitude| magnitude < FULL_MAGNITUDE / 100 * 99) {
        return Err(ScanError::Refused(
            "a sum of intervals is infinite or can overflow".into(),
        ));
    }
    let sum = Interval {
        months: get_sum(0)? as i32,
        days: get_sum(1)? as i32,
        micros: get_sum(2)?,
    };
    match values.get(4) {
        Some(&count) => {
            let count = get_word(count)? as f64;
            Ok(sum.scale_fields(|field| field / count))
        }
        None => Ok(sum),
    }
}
