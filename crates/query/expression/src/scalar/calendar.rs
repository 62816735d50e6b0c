//! The proleptic Gregorian calendar over PostgreSQL's whole date range, which exceeds that of
//! the common calendar libraries. Day 0 is 2000-01-01.

use std::ops::Range;

use lakeshared_plan::DateUnit;

pub const SECONDS_PER_DAY: i64 = 86_400;
pub const DAYS_PER_400_YEARS: i64 = 146_097;
/// 2000-03-01. The formulas start each year in March, so that a leap day is its last day.
const CYCLE_START_DAY: i64 = 60;
/// 2000-01-03.
const FIRST_MONDAY: i64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CivilDate {
    /// Year 0 is 1 BC.
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl CivilDate {
    pub fn count_days_of_month(self) -> i64 {
        get_month_start(self.year, self.month + 1) - get_month_start(self.year, self.month)
    }

    pub fn from_day(day: i64) -> CivilDate {
        // In quarter days, centuries and years have constant lengths.
        let quarter_days = 4 * (day - CYCLE_START_DAY) + 3;
        let century = quarter_days.div_euclid(DAYS_PER_400_YEARS);
        let quarter_days_of_century = quarter_days.rem_euclid(DAYS_PER_400_YEARS) | 3;
        let day_of_year = quarter_days_of_century % 1461 / 4;
        let months_since_march = (5 * day_of_year + 2) / 153;
        CivilDate {
            year: 2000
                + 100 * century
                + quarter_days_of_century / 1461
                + (months_since_march + 2) / 12,
            month: (months_since_march + 2) % 12 + 1,
            day: day_of_year - count_days_since_march(months_since_march) + 1,
        }
    }
}

/// Returns the days of the `unit` that contains `day`. A unit below `Day` acts as `Day`.
pub fn truncate_day(unit: DateUnit, day: i64) -> Range<i64> {
    let month_count = match unit {
        DateUnit::Second | DateUnit::Minute | DateUnit::Hour | DateUnit::Day => {
            return day..day + 1;
        }
        DateUnit::Week => {
            let monday = day - (day - FIRST_MONDAY).rem_euclid(7);
            return monday..monday + 7;
        }
        DateUnit::Month => 1,
        DateUnit::Quarter => 3,
        DateUnit::Year => 12,
    };
    let CivilDate { year, month, .. } = CivilDate::from_day(day);
    let first_month = month - (month - 1) % month_count;
    get_month_start(year, first_month)..get_month_start(year, first_month + month_count)
}

/// A day that the resulting month lacks becomes its last day.
pub fn add_months(day: i64, month_count: i64) -> i64 {
    let date = CivilDate::from_day(day);
    let get_start = |offset| get_month_start(date.year, date.month + month_count + offset);
    (get_start(0) + date.day).min(get_start(1)) - 1
}

/// `month` can be outside 1 to 12.
fn get_month_start(year: i64, month: i64) -> i64 {
    let month_count = (year - 2000) * 12 + month - 3;
    let year_count = month_count.div_euclid(12);
    let leap_day_count =
        year_count.div_euclid(4) - year_count.div_euclid(100) + year_count.div_euclid(400);
    CYCLE_START_DAY
        + 365 * year_count
        + leap_day_count
        + count_days_since_march(month_count.rem_euclid(12))
}

fn count_days_since_march(month_count: i64) -> i64 {
    (153 * month_count + 2) / 5
}
