//! `to_char` of a timestamp.

use lakeshared_plan::TimeField::{self, *};
use lakeshared_plan::{DateUnit, FormatItem, TimeFunction, split_format_item};

use super::time::extract_day_field;
use crate::Result;
use crate::error::create_invalid_plan_error;
use crate::scalar::calendar::{CivilDate, SECONDS_PER_DAY};

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const DAY_NAMES: [&str; 7] = [
    "sunday",
    "monday",
    "tuesday",
    "wednesday",
    "thursday",
    "friday",
    "saturday",
];
const PADDED_NAME_WIDTH: usize = 9;

enum FieldValue {
    /// With its minimum width.
    Number(i64, usize),
    /// A number that keeps its width after `FM`.
    Fraction(i64, usize),
    /// With its minimum width.
    Name(&'static str, usize),
}

struct LocalTime {
    day: i64,
    date: CivilDate,
    second_of_day: i64,
    microsecond: i64,
}

pub fn format_time(local_second: i64, microsecond: i64, mut format: &[u8]) -> Result<Vec<u8>> {
    let day = local_second.div_euclid(SECONDS_PER_DAY);
    let time = LocalTime {
        day,
        date: CivilDate::from_day(day),
        second_of_day: local_second.rem_euclid(SECONDS_PER_DAY),
        microsecond,
    };
    let mut text = Vec::with_capacity(format.len());
    while !format.is_empty() {
        let item;
        (item, format) = split_format_item(format)
            .ok_or_else(|| create_invalid_plan_error("this format of to_char"))?;
        match item {
            FormatItem::Literal(literal) => text.extend(literal),
            FormatItem::Field {
                field,
                keyword,
                is_padded,
            } => {
                time.get_field(field)
                    .append_to(&mut text, keyword, is_padded);
            }
        }
    }
    Ok(text)
}

impl LocalTime {
    fn get_field(&self, field: TimeField) -> FieldValue {
        use FieldValue::{Fraction, Name, Number};

        // Year 0 is 1 BC.
        let get_year_of_era = |year: i64| year.max(1 - year);
        let extract = |function| extract_day_field(function, self.day);
        let get_day_name = || DAY_NAMES[extract(TimeFunction::DayOfWeek) as usize];
        let month_name = MONTH_NAMES[self.date.month as usize - 1];
        let hour = self.second_of_day / 3600;
        match field {
            Year => Number(get_year_of_era(self.date.year), 4),
            YearOfCentury => Number(get_year_of_era(self.date.year) % 100, 2),
            IsoYear => {
                let thursday = self.day + 4 - extract(TimeFunction::IsoDayOfWeek);
                Number(get_year_of_era(CivilDate::from_day(thursday).year), 4)
            }
            Quarter => Number((self.date.month + 2) / 3, 1),
            Month => Number(self.date.month, 2),
            MonthName => Name(month_name, PADDED_NAME_WIDTH),
            ShortMonthName => Name(&month_name[..3], 0),
            Week => Number((extract(TimeFunction::DayOfYear) - 1) / 7 + 1, 2),
            IsoWeek => Number(extract(TimeFunction::IsoWeek), 2),
            DayOfYear => Number(extract(TimeFunction::DayOfYear), 3),
            DayOfMonth => Number(self.date.day, 2),
            DayOfWeek => Number(extract(TimeFunction::DayOfWeek) + 1, 1),
            IsoDayOfWeek => Number(extract(TimeFunction::IsoDayOfWeek), 1),
            DayName => Name(get_day_name(), PADDED_NAME_WIDTH),
            ShortDayName => Name(&get_day_name()[..3], 0),
            Hour24 => Number(hour, 2),
            Hour12 => Number((hour + 11) % 12 + 1, 2),
            Meridiem => Name(if hour < 12 { "am" } else { "pm" }, 0),
            Minute => Number(self.second_of_day / 60 % 60, 2),
            Second => Number(self.second_of_day % 60, 2),
            Millisecond => Fraction(self.microsecond / 1000, 3),
            Microsecond => Fraction(self.microsecond, 6),
        }
    }
}

impl FieldValue {
    fn append_to(self, text: &mut Vec<u8>, keyword: &[u8], is_padded: bool) {
        let start = text.len();
        match self {
            FieldValue::Number(value, _) if !is_padded => append_digits(value, 1, text),
            FieldValue::Number(value, width) | FieldValue::Fraction(value, width) => {
                append_digits(value, width, text);
            }
            FieldValue::Name(name, width) => {
                text.extend(name.bytes());
                if keyword[1].is_ascii_uppercase() {
                    text[start..].make_ascii_uppercase();
                } else if keyword[0].is_ascii_uppercase() {
                    text[start].make_ascii_uppercase();
                }
                if is_padded {
                    text.resize(start + width.max(name.len()), b' ');
                }
            }
        }
    }
}

/// `value` is not negative.
fn append_digits(mut value: i64, min_width: usize, text: &mut Vec<u8>) {
    let start = text.len();
    while value > 0 || text.len() < start + min_width {
        text.push(b'0' + (value % 10) as u8);
        value /= 10;
    }
    text[start..].reverse();
}

/// Returns the longest unit of local time within which `format` gives one result.
pub fn find_format_unit(mut format: &[u8]) -> Option<DateUnit> {
    use TimeField::*;
    const UNITS: [DateUnit; 4] = [
        DateUnit::Month,
        DateUnit::Day,
        DateUnit::Hour,
        DateUnit::Minute,
    ];
    let mut unit_index = 0;
    while !format.is_empty() {
        let item;
        (item, format) = split_format_item(format)?;
        if let FormatItem::Field { field, .. } = item {
            unit_index = unit_index.max(match field {
                Year | YearOfCentury | Quarter | Month | MonthName | ShortMonthName => 0,
                IsoYear | Week | IsoWeek | DayOfYear | DayOfMonth | DayOfWeek | IsoDayOfWeek
                | DayName | ShortDayName => 1,
                Hour24 | Hour12 | Meridiem => 2,
                Minute => 3,
                Second | Millisecond | Microsecond => return None,
            });
        }
    }
    Some(UNITS[unit_index])
}
