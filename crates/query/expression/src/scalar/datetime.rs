//! Dates and timestamps. Days, seconds and microseconds count from 2000-01-01 00:00.

use std::ops::Range;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_plan::{DataType, DateUnit, ScanError, TimeZone};

use super::calendar::{CivilDate, SECONDS_PER_DAY, truncate_day};
use super::operand::Operand;
use super::time_zone::ZoneRules;
use crate::Result;
use crate::error::{create_datetime_overflow_error, create_invalid_plan_error};
use crate::kernels::{build_mask, convert_from_float, find_ranks, map_values};
use crate::numeric::Numeric;
use crate::vector::Vector;

pub const MICROS_PER_SECOND: i64 = 1_000_000;

pub const MICROS_PER_DAY: i64 = SECONDS_PER_DAY * MICROS_PER_SECOND;
/// 4714-11-24 BC, the first valid date and timestamp.
pub const MIN_DAY: i64 = -2_451_545;
/// 294277-01-01, the first day that has no valid timestamp.
pub const END_TIMESTAMP_DAY: i64 = 106_751_983;
const NEGATIVE_INFINITE_DATE: i64 = i32::MIN as i64;
const INFINITE_DATE: i64 = i32::MAX as i64;

/// With at least this many rows for each period within the bounds, the periods are listed once and
/// each row searches the list.
const MIN_ROWS_PER_PERIOD: usize = 8;

pub fn convert_date_to_timestamp(date: i64) -> Result<i64> {
    match date {
        NEGATIVE_INFINITE_DATE => Ok(i64::MIN),
        INFINITE_DATE => Ok(i64::MAX),
        MIN_DAY..END_TIMESTAMP_DAY => Ok(date * MICROS_PER_DAY),
        _ => Err(create_datetime_overflow_error(
            "date out of range for timestamp",
        )),
    }
}

#[inline]
pub fn convert_timestamp_to_date(timestamp: i64) -> i64 {
    // Unlike an integer division, this is vectorized.
    let nearest_day = convert_from_float(timestamp as f64 / MICROS_PER_DAY as f64);
    let day =
        nearest_day + (timestamp.wrapping_sub(nearest_day.wrapping_mul(MICROS_PER_DAY)) >> 63);
    let infinity = if timestamp < 0 {
        NEGATIVE_INFINITE_DATE
    } else {
        INFINITE_DATE
    };
    if is_finite(DataType::Timestamp, timestamp) {
        day
    } else {
        infinity
    }
}

/// Converts from `TimestampTz` to local `Timestamp` or the reverse, depending on `source_type`.
pub fn convert_time_zone(
    source_type: DataType,
    time_zone: &ZoneRules,
    operand: &Vector,
    active: &Bitmap,
) -> Result<Vector> {
    if let Some(times) = shift_by_common_offset(source_type, time_zone, operand) {
        return Ok(times);
    }
    // Adjacent rows often have the same offset.
    let (mut offset, mut seconds) = (0, 0..0);
    operand.try_map_words(active, |_, timestamp| {
        if !is_finite(source_type, timestamp) {
            return Ok(timestamp);
        }
        let second = get_second(source_type, timestamp);
        if !seconds.contains(&second) {
            (offset, seconds) = time_zone.find_offset(second);
        }
        let shift = match source_type {
            DataType::TimestampTz => offset,
            _ => -time_zone.resolve_offset(second),
        };
        create_timestamp(second + shift, timestamp.rem_euclid(MICROS_PER_SECOND))
    })
}

/// Returns `None` unless all `times` have one UTC offset and a valid result.
fn shift_by_common_offset(
    source_type: DataType,
    time_zone: &ZoneRules,
    times: &Vector,
) -> Option<Vector> {
    let Bounds { min, max } = Bounds::from_values(&times.values);
    let [min_second, max_second] = [min, max].map(|time| get_second(DataType::TimestampTz, time));
    let (sign, margin) = match source_type {
        DataType::TimestampTz => (1, 0),
        _ if is_finite(source_type, min) && is_finite(source_type, max) => {
            (-1, ZoneRules::MARGIN_SECONDS)
        }
        _ => return None,
    };
    let (offset, seconds) = time_zone.find_offset(min_second - margin);
    let offset = sign * offset;
    let is_valid = |second| create_timestamp(second + offset, 0).is_ok();
    let shift = offset * MICROS_PER_SECOND;
    (seconds.contains(&(max_second + margin)) && is_valid(min_second) && is_valid(max_second)).then(
        || {
            let values = map_values(&times.values, move |time| time + shift);
            Vector::from_bounded_words(
                values,
                Bounds::new(min + shift, max + shift),
                times.validity.clone(),
            )
        },
    )
}

#[inline]
pub fn create_timestamp(second: i64, micros: i64) -> Result<i64> {
    if !(MIN_DAY * SECONDS_PER_DAY..END_TIMESTAMP_DAY * SECONDS_PER_DAY).contains(&second) {
        return Err(create_datetime_overflow_error("timestamp out of range"));
    }
    Ok(second * MICROS_PER_SECOND + micros)
}

/// `date_trunc` or `extract` with its unit and time zone.
#[derive(Debug)]
pub struct DateFunction {
    unit: DateUnit,
    time_zone: ZoneRules,
}

/// A maximal range of seconds within one unit of local time and with one UTC offset. A function has
/// the same result throughout it.
struct Period {
    seconds: Range<i64>,
    /// The local time at which the unit starts.
    local_start: i64,
    offset: i64,
}

impl DateFunction {
    pub fn new(unit: DateUnit, time_zone: Option<TimeZone>) -> DateFunction {
        DateFunction {
            unit,
            time_zone: ZoneRules::new_or_utc(time_zone),
        }
    }

    pub fn check_extractable(&self, data_type: DataType) -> Result<()> {
        match self.unit {
            DateUnit::Second | DateUnit::Week => Err(create_invalid_plan_error(format!(
                "extract of {:?}",
                self.unit
            ))),
            DateUnit::Minute | DateUnit::Hour if data_type == DataType::Date => Err(
                ScanError::Refused("a date has no time of day to extract".into()),
            ),
            _ => Ok(()),
        }
    }

    pub fn truncate_vector(&self, operand: &Operand<'_>, active: &Bitmap) -> Result<Vector> {
        let data_type = DataType::Timestamp;
        self.map_periods(data_type, operand, active, |period| {
            self.truncate_period(period)
        })
    }

    /// Returns the local time at which each value's unit starts, as a `Date` or a `Timestamp`. It can
    /// lie just outside the range of that type.
    pub fn find_local_starts(
        &self,
        result_type: DataType,
        operand: &Operand<'_>,
        active: &Bitmap,
    ) -> Result<Vector> {
        self.map_periods(DataType::Timestamp, operand, active, |period| {
            Ok(match result_type {
                DataType::Date => period.local_start / SECONDS_PER_DAY,
                _ => period.local_start * MICROS_PER_SECOND,
            })
        })
    }

    /// Like `truncate_vector`, as indexes into a list of results. Returns `None` if the list would be
    /// long or cannot be computed.
    pub fn truncate_to_dictionary(
        &self,
        operand: &Operand<'_>,
        row_count: usize,
    ) -> Option<(Vector, Vec<i64>)> {
        let data_type = DataType::Timestamp;
        index_periods(data_type, operand, row_count, |value| {
            self.evaluate_period(data_type, value, |period| self.truncate_period(period))
        })
    }

    pub fn extract_vector(
        &self,
        data_type: DataType,
        operand: &Operand<'_>,
        active: &Bitmap,
    ) -> Result<Vector> {
        let extract = |period: &Period| Ok(self.extract_field(period));
        let fields = self.map_periods(data_type, operand, active, extract)?;
        let is_finite = move |value| is_finite(data_type, value);
        let (bounds, _) = operand.get_encoding();
        if is_finite(bounds.min) && is_finite(bounds.max) {
            return Ok(fields.into_scaled(0, None));
        }
        let operand = operand.decode();
        let finite_rows = build_mask(&operand.values, is_finite);
        Vector::try_from_rows(
            DataType::Numeric,
            &operand.get_valid_rows(active),
            |row, builder| {
                match (finite_rows.get(row), self.unit) {
                    (true, _) => builder.push_scaled_numeric(fields.values[row], 0),
                    (false, DateUnit::Year) if operand.values[row] < 0 => {
                        Numeric::NegativeInfinity.append_to(builder)?
                    }
                    (false, DateUnit::Year) => Numeric::PositiveInfinity.append_to(builder)?,
                    (false, _) => builder.push_null(),
                }
                Ok(())
            },
        )
    }

    /// Applies `function` to the period of each finite value. Infinite values stay as they are.
    fn map_periods(
        &self,
        data_type: DataType,
        operand: &Operand<'_>,
        active: &Bitmap,
        function: impl Fn(&Period) -> Result<i64>,
    ) -> Result<Vector> {
        let evaluate = |value: i64| self.evaluate_period(data_type, value, &function);
        if let Some((indexes, results)) = index_periods(data_type, operand, active.len(), evaluate)
        {
            let values = match *results {
                [result] => vec![result; active.len()],
                _ => map_values(&indexes.values, |index| results[index as usize]),
            };
            return Ok(Vector::from_bounded_words(
                values,
                Bounds::from_values(&results),
                indexes.validity,
            ));
        }
        let vector = operand.decode();
        // Adjacent rows often fall in the same period.
        let (mut result, mut seconds) = (0, 0..0);
        vector.try_map_words(active, |_, value| {
            if !is_finite(data_type, value) {
                return Ok(value);
            }
            if !seconds.contains(&get_second(data_type, value)) {
                (result, seconds) = evaluate(value)?;
            }
            Ok(result)
        })
    }

    /// Returns the result of `function` for the period of `value`, and the seconds of that period.
    fn evaluate_period(
        &self,
        data_type: DataType,
        value: i64,
        function: impl Fn(&Period) -> Result<i64>,
    ) -> Result<(i64, Range<i64>)> {
        let period = self.find_period(get_second(data_type, value));
        Ok((function(&period)?, period.seconds))
    }

    fn find_period(&self, second: i64) -> Period {
        let (offset, offset_seconds) = self.time_zone.find_offset(second);
        let local_second = second + offset;
        let truncate_to = |length: i64| {
            let start = local_second - local_second.rem_euclid(length);
            start..start + length
        };
        let local = match self.unit {
            DateUnit::Second => truncate_to(1),
            DateUnit::Minute => truncate_to(60),
            DateUnit::Hour => truncate_to(3600),
            unit => {
                let days = truncate_day(unit, local_second.div_euclid(SECONDS_PER_DAY));
                days.start * SECONDS_PER_DAY..days.end * SECONDS_PER_DAY
            }
        };
        let start = (local.start - offset).max(offset_seconds.start);
        let end = (local.end - offset).min(offset_seconds.end);
        Period {
            seconds: start..end,
            local_start: local.start,
            offset,
        }
    }

    fn truncate_period(&self, period: &Period) -> Result<i64> {
        let offset = match self.unit {
            DateUnit::Second | DateUnit::Minute | DateUnit::Hour => period.offset,
            _ => self.time_zone.resolve_offset(period.local_start),
        };
        create_timestamp(period.local_start - offset, 0)
    }

    fn extract_field(&self, period: &Period) -> i64 {
        let second_of_day = period.local_start.rem_euclid(SECONDS_PER_DAY);
        let date = CivilDate::from_day(period.local_start.div_euclid(SECONDS_PER_DAY));
        match self.unit {
            DateUnit::Minute => second_of_day / 60 % 60,
            DateUnit::Hour => second_of_day / 3600,
            DateUnit::Day => date.day,
            DateUnit::Month => date.month,
            DateUnit::Quarter => (date.month + 2) / 3,
            // There is no year 0: 1 BC is -1.
            DateUnit::Year => date.year - i64::from(date.year <= 0),
            DateUnit::Second | DateUnit::Week => unreachable!("check_extractable rejects the unit"),
        }
    }
}

/// Returns the index of each row's period and the result of each period, as `list_periods` allows.
fn index_periods(
    data_type: DataType,
    operand: &Operand<'_>,
    row_count: usize,
    evaluate: impl Fn(i64) -> Result<(i64, Range<i64>)> + Copy,
) -> Option<(Vector, Vec<i64>)> {
    let (indexes, results) = match list_periods(data_type, operand.get_encoding().0, 1, evaluate) {
        Some((_, results)) => (vec![0; row_count], results),
        None => {
            // The batch's own bounds are often much tighter than the zone map of its morsel.
            let values = &operand.decode().values;
            let max_period_count = 1 + row_count / MIN_ROWS_PER_PERIOD;
            let (ends, results) = list_periods(
                data_type,
                Bounds::from_values(values),
                max_period_count,
                evaluate,
            )?;
            (find_ranks(values, &ends[..ends.len() - 1]), results)
        }
    };
    let bounds = Bounds::new(0, results.len() as i64 - 1);
    Some((
        Vector::from_bounded_words(indexes, bounds, operand.get_validity()),
        results,
    ))
}

/// Returns the exclusive end, as a value of `data_type`, and the result of each period that overlaps
/// `bounds`. Returns `None` if there are too many, or on an error, which may concern no active row.
fn list_periods(
    data_type: DataType,
    bounds: Bounds,
    max_period_count: usize,
    evaluate: impl Fn(i64) -> Result<(i64, Range<i64>)>,
) -> Option<(Vec<i64>, Vec<i64>)> {
    if !is_finite(data_type, bounds.min) || !is_finite(data_type, bounds.max) {
        return None;
    }
    let (mut ends, mut results) = (Vec::new(), Vec::new());
    let mut start = bounds.min;
    while start <= bounds.max {
        let (result, seconds) = evaluate(start).ok()?;
        let remaining_count =
            (get_second(data_type, bounds.max) - seconds.start) / (seconds.end - seconds.start);
        if ends.len() + remaining_count as usize >= max_period_count {
            return None;
        }
        // The periods of a date are whole days.
        start = match data_type {
            DataType::Date => seconds.end / SECONDS_PER_DAY,
            _ => seconds.end.checked_mul(MICROS_PER_SECOND)?,
        };
        ends.push(start);
        results.push(result);
    }
    Some((ends, results))
}

#[inline]
pub fn get_second(data_type: DataType, value: i64) -> i64 {
    match data_type {
        DataType::Date => value * SECONDS_PER_DAY,
        _ => value.div_euclid(MICROS_PER_SECOND),
    }
}

#[inline]
pub fn is_finite(data_type: DataType, value: i64) -> bool {
    match data_type {
        DataType::Date => NEGATIVE_INFINITE_DATE < value && value < INFINITE_DATE,
        _ => i64::MIN < value && value < i64::MAX,
    }
}
