//! The subset of `to_char` formats that scan nodes evaluate.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeField {
    Year,
    YearOfCentury,
    IsoYear,
    Quarter,
    Month,
    MonthName,
    ShortMonthName,
    Week,
    IsoWeek,
    DayOfYear,
    DayOfMonth,
    DayOfWeek,
    IsoDayOfWeek,
    DayName,
    ShortDayName,
    Hour24,
    Hour12,
    Meridiem,
    Minute,
    Second,
    Millisecond,
    Microsecond,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormatItem<'a> {
    Literal(&'a [u8]),
    Field {
        field: TimeField,
        /// As written. Its letter case is that of a name in the result.
        keyword: &'a [u8],
        /// False after `FM`.
        is_padded: bool,
    },
}

/// PostgreSQL reads the longest keyword, so each one precedes its prefixes. `None` marks an
/// unsupported keyword that would otherwise be read as two supported ones.
const KEYWORDS: [(&str, Option<TimeField>); 26] = {
    use TimeField::*;
    [
        ("YYYY", Some(Year)),
        ("YY", Some(YearOfCentury)),
        ("MM", Some(Month)),
        ("DDD", Some(DayOfYear)),
        ("DD", Some(DayOfMonth)),
        ("HH24", Some(Hour24)),
        ("HH12", Some(Hour12)),
        ("HH", Some(Hour12)),
        ("MI", Some(Minute)),
        ("SSSS", None),
        ("SS", Some(Second)),
        ("MS", Some(Millisecond)),
        ("US", Some(Microsecond)),
        ("Q", Some(Quarter)),
        ("MONTH", Some(MonthName)),
        ("MON", Some(ShortMonthName)),
        ("DAY", Some(DayName)),
        ("DY", Some(ShortDayName)),
        ("D", Some(DayOfWeek)),
        ("IYYY", Some(IsoYear)),
        ("IW", Some(IsoWeek)),
        ("IDDD", None),
        ("ID", Some(IsoDayOfWeek)),
        ("WW", Some(Week)),
        ("AM", Some(Meridiem)),
        ("PM", Some(Meridiem)),
    ]
};

/// Returns the first item of `format` and the rest, or `None` if it is absent or unsupported.
pub fn split_format_item(format: &[u8]) -> Option<(FormatItem<'_>, &[u8])> {
    match format {
        [b'"', rest @ ..] => {
            let (text, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'"')?);
            (!text.contains(&b'\\')).then_some((FormatItem::Literal(text), &rest[1..]))
        }
        [b'\\', ..] => None,
        [byte, rest @ ..] if byte.is_ascii_punctuation() || *byte == b' ' => {
            Some((FormatItem::Literal(&format[..1]), rest))
        }
        [b'F', b'M', rest @ ..] => split_field(rest, false),
        _ => split_field(format, true),
    }
}

fn split_field(format: &[u8], is_padded: bool) -> Option<(FormatItem<'_>, &[u8])> {
    use TimeField::{DayName, MonthName, ShortDayName, ShortMonthName};

    let (keyword, rest, field) = KEYWORDS.iter().find_map(|&(name, field)| {
        let (keyword, rest) = format.split_at_checked(name.len())?;
        (keyword.eq_ignore_ascii_case(name.as_bytes())).then_some((keyword, rest, field))
    })?;
    let field = field?;
    let is_name = matches!(field, MonthName | ShortMonthName | DayName | ShortDayName);
    let is_valid_case = !keyword.iter().any(u8::is_ascii_lowercase)
        || !keyword[usize::from(is_name)..]
            .iter()
            .any(u8::is_ascii_uppercase);
    let item = FormatItem::Field {
        field,
        keyword,
        is_padded,
    };
    is_valid_case.then_some((item, rest))
}
