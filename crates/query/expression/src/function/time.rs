//! Arithmetic and fields of dates, timestamps and intervals.

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_plan::DataType::{self, Date, Int4, OpaqueBytes, Timestamp, TimestampTz};
use lakeshared_plan::TimeFunction::{self, *};
use lakeshared_plan::{ArithmeticOperator, DateUnit, ScanError};

use super::time_format::format_time;
use super::{get_word, push_varlena};
use crate::Result;
use crate::error::{create_datetime_overflow_error, create_invalid_data_error};
use crate::numeric::Numeric;
use crate::scalar::ZoneRules;
use crate::scalar::calendar::{CivilDate, SECONDS_PER_DAY, add_months, truncate_day};
use crate::scalar::datetime::{
    MICROS_PER_DAY, MICROS_PER_SECOND, MIN_DAY, create_timestamp, get_second, is_finite,
};
use crate::value::get_payload;

/// 5874898-01-01, the first day that is not a valid date.
pub const END_DAY: i64 = 2_145_031_949;
/// The days from 1970-01-01 to 2000-01-01.
pub const UNIX_EPOCH_DAY_COUNT: i64 = 10_957;
/// 365.25 days.
pub const SECONDS_PER_YEAR: i64 = 31_557_600;
pub const DAYS_PER_MONTH: i64 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    pub micros: i64,
    pub days: i32,
    pub months: i32,
}

impl Interval {
    const INFINITY: Interval = Interval {
        micros: i64::MAX,
        days: i32::MAX,
        months: i32::MAX,
    };
    const NEGATIVE_INFINITY: Interval = Interval {
        micros: i64::MIN,
        days: i32::MIN,
        months: i32::MIN,
    };

    #[inline]
    pub fn from_value(value: Value<'_>) -> Result<Interval> {
        let bytes = match value {
            Value::Bytes(bytes) => bytes.try_into().ok(),
            _ => None,
        };
        let bytes = bytes.ok_or_else(|| create_invalid_data_error("an interval needs 16 bytes"))?;
        let bits = u128::from_le_bytes(bytes);
        Ok(Interval {
            micros: bits as i64,
            days: (bits >> 64) as i32,
            months: (bits >> 96) as i32,
        })
    }

    pub fn to_bytes(self) -> [u8; 16] {
        let (days, months) = (u128::from(self.days as u32), u128::from(self.months as u32));
        (u128::from(self.micros as u64) | days << 64 | months << 96).to_le_bytes()
    }

    pub fn append_to(self, output: &mut ColumnBuilder) {
        output.push_datum_bytes(&self.to_bytes());
    }

    /// Intervals are compared by their length, with 30 days to a month.
    pub fn get_sort_key(self) -> i128 {
        self.count_micros(12 * DAYS_PER_MONTH * SECONDS_PER_DAY)
    }

    fn negate(self) -> Result<Interval> {
        let negate_fields = || {
            Some(Interval {
                micros: self.micros.checked_neg()?,
                days: self.days.checked_neg()?,
                months: self.months.checked_neg()?,
            })
        };
        match self {
            Interval::INFINITY => Ok(Interval::NEGATIVE_INFINITY),
            Interval::NEGATIVE_INFINITY => Ok(Interval::INFINITY),
            _ => (negate_fields().filter(|&negated| negated != Interval::INFINITY))
                .ok_or_else(create_interval_error),
        }
    }

    /// Carries fractions of months into days, and of days into the time, with the floating-point
    /// operations of `interval_mul` and `interval_div`. `scale` does not increase a magnitude.
    pub fn scale_fields(self, scale: impl Fn(f64) -> f64) -> Interval {
        const DAY: f64 = SECONDS_PER_DAY as f64;
        let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let carried_days = round_to_millionths(months.fract() * DAYS_PER_MONTH as f64);
        let seconds =
            round_to_millionths((days.fract() + carried_days - carried_days.trunc()) * DAY);
        let whole_days = (seconds / DAY).trunc();
        let micros = scale(self.micros as f64) + (seconds - whole_days * DAY) * 1e6;
        Interval {
            months: months as i32,
            days: days as i32 + whole_days as i32 + carried_days as i32,
            micros: micros.round_ties_even() as i64,
        }
    }

    /// Returns `self + (end - self) * fraction`, for a `fraction` from 0 to 1. Returns `None` if a field
    /// uses over a quarter of its range, as those of an infinite interval do.
    pub fn interpolate(self, end: Interval, fraction: f64) -> Option<Interval> {
        let is_small = |interval: Interval| {
            interval.micros.unsigned_abs() < 1 << 61
                && (interval.days.unsigned_abs()).max(interval.months.unsigned_abs()) < 1 << 29
        };
        let add_multiple = |left: Interval, right: Interval, sign: i32| Interval {
            micros: left.micros + right.micros * i64::from(sign),
            days: left.days + right.days * sign,
            months: left.months + right.months * sign,
        };
        (is_small(self) && is_small(end)).then(|| {
            let offset = add_multiple(end, self, -1).scale_fields(|field| field * fraction);
            add_multiple(self, offset, 1)
        })
    }

    pub fn is_finite(self) -> bool {
        self != Interval::INFINITY && self != Interval::NEGATIVE_INFINITY
    }

    pub fn count_micros(self, seconds_per_year: i64) -> i128 {
        let (months, days) = (i64::from(self.months), i64::from(self.days));
        let seconds = months / 12 * seconds_per_year
            + (months % 12 * DAYS_PER_MONTH + days) * SECONDS_PER_DAY;
        i128::from(seconds) * i128::from(MICROS_PER_SECOND) + i128::from(self.micros)
    }
}

pub fn get_result_type(function: TimeFunction, types: &[DataType]) -> Option<DataType> {
    match (function, types) {
        (AddDays | SubtractDays, [Date, Int4]) => Some(Date),
        (Subtract, [Date, Date]) => Some(Int4),
        (Subtract | Age, [Timestamp, Timestamp] | [TimestampTz, TimestampTz]) => Some(OpaqueBytes),
        (AddInterval | SubtractInterval, [Timestamp | TimestampTz, OpaqueBytes]) => Some(types[0]),
        (Format, [Date | Timestamp | TimestampTz, DataType::Text]) => Some(DataType::Text),
        (IntervalSortKey | Epoch, [OpaqueBytes])
        | (
            Epoch | DayOfWeek | IsoDayOfWeek | DayOfYear | IsoWeek,
            [Date | Timestamp | TimestampTz],
        ) => Some(DataType::Numeric),
        _ => None,
    }
}

/// `data_type` is that of the first argument.
pub fn apply(
    function: TimeFunction,
    data_type: DataType,
    time_zone: &ZoneRules,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    if data_type == OpaqueBytes {
        return measure_interval(function, Interval::from_value(values[0])?).append_to(output);
    }
    let time = get_word(values[0])?;
    let get_local_second = || {
        let second = get_second(data_type, time);
        second + time_zone.find_offset(second).0
    };
    match function {
        AddDays => output.push_word(add_days(time, get_word(values[1])?)?),
        SubtractDays => output.push_word(add_days(time, -get_word(values[1])?)?),
        Subtract if data_type == Date => {
            output.push_word(subtract_dates(time, get_word(values[1])?)?)
        }
        Subtract => subtract_timestamps(time, get_word(values[1])?)?.append_to(output),
        Age => compute_age(time, get_word(values[1])?, time_zone)?.append_to(output),
        AddInterval => output.push_word(add_interval(
            time,
            Interval::from_value(values[1])?,
            time_zone,
        )?),
        SubtractInterval => {
            let interval = Interval::from_value(values[1])?.negate()?;
            output.push_word(add_interval(time, interval, time_zone)?);
        }
        Epoch => return compute_epoch(data_type, time)?.append_to(output),
        _ if !is_finite(data_type, time) => output.push_null(),
        Format => push_varlena(
            &format_time(
                get_local_second(),
                time.rem_euclid(MICROS_PER_SECOND),
                &get_payload(values[1])?,
            )?,
            output,
        ),
        _ => {
            let day = get_local_second().div_euclid(SECONDS_PER_DAY);
            output.push_scaled_numeric(extract_day_field(function, day), 0);
        }
    }
    Ok(())
}

fn create_interval_error() -> ScanError {
    create_datetime_overflow_error("interval out of range")
}

fn measure_interval(function: TimeFunction, interval: Interval) -> Numeric {
    match (function, interval) {
        (Epoch, Interval::INFINITY) => Numeric::PositiveInfinity,
        (Epoch, Interval::NEGATIVE_INFINITY) => Numeric::NegativeInfinity,
        (Epoch, _) => Numeric::from_scaled(interval.count_micros(SECONDS_PER_YEAR), 6),
        _ => Numeric::from_scaled(interval.get_sort_key(), 0),
    }
}

fn add_days(date: i64, day_count: i64) -> Result<i64> {
    match date + day_count {
        _ if !is_finite(Date, date) => Ok(date),
        result @ MIN_DAY..END_DAY => Ok(result),
        _ => Err(create_datetime_overflow_error("date out of range")),
    }
}

fn subtract_dates(left: i64, right: i64) -> Result<i64> {
    if !is_finite(Date, left) || !is_finite(Date, right) {
        return Err(create_datetime_overflow_error(
            "cannot subtract infinite dates",
        ));
    }
    Ok(left - right)
}

#[inline]
pub fn subtract_timestamps(left: i64, right: i64) -> Result<Interval> {
    match (left, right) {
        (i64::MIN, i64::MIN) | (i64::MAX, i64::MAX) => Err(create_interval_error()),
        (i64::MIN, _) | (_, i64::MAX) => Ok(Interval::NEGATIVE_INFINITY),
        (i64::MAX, _) | (_, i64::MIN) => Ok(Interval::INFINITY),
        _ => {
            let micros = left.checked_sub(right).ok_or_else(create_interval_error)?;
            Ok(Interval {
                micros: micros % MICROS_PER_DAY,
                days: (micros / MICROS_PER_DAY) as i32,
                months: 0,
            })
        }
    }
}

/// Subtracts the local fields. A negative number of days borrows the month of the earlier time.
#[inline]
pub fn compute_age(end: i64, start: i64, time_zone: &ZoneRules) -> Result<Interval> {
    if !is_finite(Timestamp, end) || !is_finite(Timestamp, start) {
        return subtract_timestamps(end, start);
    }
    let split_time = |time: i64| {
        let local_time =
            time + time_zone.find_offset(get_second(Timestamp, time)).0 * MICROS_PER_SECOND;
        (
            CivilDate::from_day(local_time.div_euclid(MICROS_PER_DAY)),
            local_time.rem_euclid(MICROS_PER_DAY),
        )
    };
    let (later, later_micros) = split_time(end.max(start));
    let (earlier, earlier_micros) = split_time(end.min(start));
    let micros = later_micros - earlier_micros;
    let days = later.day - earlier.day - i64::from(micros < 0);
    let months =
        12 * (later.year - earlier.year) + later.month - earlier.month - i64::from(days < 0);
    let days = if days < 0 {
        days + earlier.count_days_of_month()
    } else {
        days
    };
    let sign = if end < start { -1 } else { 1 };
    Ok(Interval {
        micros: sign * micros.rem_euclid(MICROS_PER_DAY),
        days: (sign * days) as i32,
        months: (sign * months) as i32,
    })
}

/// Adds the months and then the days in local time, and then the microseconds.
pub fn add_interval(timestamp: i64, interval: Interval, time_zone: &ZoneRules) -> Result<i64> {
    let create_error = || create_datetime_overflow_error("timestamp out of range");
    match (timestamp, interval) {
        (i64::MIN, Interval::INFINITY) | (i64::MAX, Interval::NEGATIVE_INFINITY) => {
            return Err(create_error());
        }
        (_, Interval::INFINITY) => return Ok(i64::MAX),
        (_, Interval::NEGATIVE_INFINITY) => return Ok(i64::MIN),
        (i64::MIN | i64::MAX, _) => return Ok(timestamp),
        _ => {}
    }
    let shift_locally = |timestamp: i64, count: i32, shift_day: fn(i64, i64) -> i64| {
        if count == 0 {
            return Ok(timestamp);
        }
        let second = get_second(Timestamp, timestamp);
        let local_second = second + time_zone.find_offset(second).0;
        let day = local_second.div_euclid(SECONDS_PER_DAY);
        let local_second = local_second + (shift_day(day, count.into()) - day) * SECONDS_PER_DAY;
        let second = local_second - time_zone.resolve_offset(local_second);
        create_timestamp(second, timestamp.rem_euclid(MICROS_PER_SECOND))
    };
    let timestamp = shift_locally(timestamp, interval.months, add_months)?;
    let timestamp = shift_locally(timestamp, interval.days, |day, count| day + count)?;
    let timestamp = timestamp
        .checked_add(interval.micros)
        .ok_or_else(create_error)?;
    create_timestamp(
        get_second(Timestamp, timestamp),
        timestamp.rem_euclid(MICROS_PER_SECOND),
    )
}

fn compute_epoch(data_type: DataType, time: i64) -> Result<Numeric> {
    if !is_finite(data_type, time) {
        return Ok(if time < 0 {
            Numeric::NegativeInfinity
        } else {
            Numeric::PositiveInfinity
        });
    }
    if data_type == Date {
        return Ok(Numeric::from_scaled(
            (time + UNIX_EPOCH_DAY_COUNT) * SECONDS_PER_DAY,
            0,
        ));
    }
    let micros = i128::from(time) + i128::from(UNIX_EPOCH_DAY_COUNT * MICROS_PER_DAY);
    if micros < i64::MAX.into() {
        return Ok(Numeric::from_scaled(micros, 6));
    }
    // Here PostgreSQL divides numerics, which loses digits.
    let divisor = Numeric::from_scaled(MICROS_PER_SECOND, 0);
    Ok(Numeric::from_scaled(micros, 0)
        .apply(ArithmeticOperator::Divide, &divisor)?
        .round(6))
}

pub fn extract_day_field(function: TimeFunction, day: i64) -> i64 {
    let monday = truncate_day(DateUnit::Week, day).start;
    let count_earlier_days_of_year = |day| day - truncate_day(DateUnit::Year, day).start;
    match function {
        DayOfWeek => (day - monday + 1) % 7,
        IsoDayOfWeek => day - monday + 1,
        DayOfYear => count_earlier_days_of_year(day) + 1,
        // A week belongs to the year of its Thursday.
        _ => count_earlier_days_of_year(monday + 3) / 7 + 1,
    }
}
