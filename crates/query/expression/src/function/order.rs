//! Values of type `OrderKey`, which hold a value together with the rule that orders it.
//!
//! The payload starts with a kind byte. For an enum or an interval, a 16-byte big-endian rank and
//! the value follow. For text, the locale's name and the compared text follow, each ending with a
//! zero byte, and then the trailing spaces that the comparison ignores.

use std::cmp::Ordering;
use std::ffi::CStr;

use lakeshared_collation::compare_text;
use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::DataType::{self, Int4, OpaqueBytes, OrderKey, Text};
use lakeshared_plan::OrderFunction::{self, *};
use lakeshared_plan::{LocaleProvider, ScanError, SortOrder};

use super::time::Interval;
use super::{get_word, push_varlena};
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::value::get_payload;

const KIND_RANK: u8 = 0;
const KIND_C_TEXT: u8 = 1;
const KIND_LIBC_TEXT: u8 = 2;
const KIND_ICU_TEXT: u8 = 3;

enum Key<'a> {
    Ranked {
        rank: &'a [u8; 16],
        value: &'a [u8],
    },
    Text {
        kind: u8,
        locale_name: &'a CStr,
        text: &'a CStr,
        padding: &'a [u8],
    },
}

pub fn get_result_type(
    function: OrderFunction,
    order: &SortOrder,
    types: &[DataType],
) -> Option<DataType> {
    let value_type = match order {
        SortOrder::Text { .. } => Text,
        SortOrder::Enum(_) => Int4,
        SortOrder::Interval => OpaqueBytes,
    };
    match function {
        Encode => (types == [value_type]).then_some(OrderKey),
        Decode => (types == [OrderKey]).then_some(value_type),
        Compare => (types == [value_type; 2]).then_some(Int4),
    }
}

pub fn apply(
    function: OrderFunction,
    order: &SortOrder,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    match function {
        Encode => push_varlena(&encode_key(order, values[0])?, output),
        Compare => {
            let (left, right) = (encode_key(order, values[0])?, encode_key(order, values[1])?);
            output.push_word(compare_order_keys(&left, &right)? as i64);
        }
        Decode => match (order, parse_key(&get_payload(values[0])?)?) {
            (SortOrder::Text { .. }, Key::Text { text, padding, .. }) => {
                push_varlena(&[text.to_bytes(), padding].concat(), output);
            }
            (SortOrder::Interval, Key::Ranked { value, .. }) => output.push_datum_bytes(value),
            (SortOrder::Enum(_), Key::Ranked { value, .. }) => {
                let bytes = value.try_into().map_err(|_| create_format_error())?;
                output.push_word(i64::from_le_bytes(bytes));
            }
            _ => return Err(create_format_error()),
        },
    }
    Ok(())
}

/// Returns the part of a key's `payload` that is compared as bytes, or `None` if a locale orders it.
pub fn get_order_key_bytes(payload: &[u8]) -> Result<Option<&[u8]>> {
    Ok(match parse_key(payload)? {
        Key::Ranked { rank, .. } => Some(rank),
        Key::Text { kind, text, .. } => (kind == KIND_C_TEXT).then(|| text.to_bytes()),
    })
}

/// Compares the payloads of two keys of one `SortOrder`.
pub fn compare_order_keys(left: &[u8], right: &[u8]) -> Result<Ordering> {
    match (parse_key(left)?, parse_key(right)?) {
        (Key::Ranked { rank, .. }, Key::Ranked { rank: other, .. }) => Ok(rank.cmp(other)),
        (
            Key::Text {
                kind,
                locale_name,
                text,
                ..
            },
            Key::Text { text: other, .. },
        ) => {
            let provider = match kind {
                KIND_LIBC_TEXT => LocaleProvider::Libc,
                KIND_ICU_TEXT => LocaleProvider::Icu,
                _ => return Ok(text.cmp(other)),
            };
            compare_text(provider, locale_name, text, other).ok_or_else(|| {
                ScanError::Refused(format!("a comparison in locale {locale_name:?} failed"))
            })
        }
        _ => Err(create_format_error()),
    }
}

/// Returns the key datum of the interval at `fraction` of the way between two keys of intervals.
pub fn interpolate_interval_keys(
    low: Value<'_>,
    high: Value<'_>,
    fraction: f64,
) -> Result<Vec<u8>> {
    let decode_interval = |key| match parse_key(&get_payload(key)?)? {
        Key::Ranked { value, .. } => Interval::from_value(Value::Bytes(value)),
        Key::Text { .. } => Err(create_format_error()),
    };
    let interval = (decode_interval(low)?.interpolate(decode_interval(high)?, fraction))
        .ok_or_else(|| {
            ScanError::Refused("a percentile of intervals is infinite or can overflow".into())
        })?;
    let key = encode_key(&SortOrder::Interval, Value::Bytes(&interval.to_bytes()))?;
    let mut datum = Vec::new();
    append_packed(&mut datum, &key);
    Ok(datum)
}

/// `entries` ascend by the OID of their label.
pub fn find_enum_entry<T>(entries: &[(u32, T)], word: i64) -> Result<&T> {
    let index = (entries.binary_search_by_key(&(word as u32), |entry| entry.0))
        .map_err(|_| ScanError::Refused(format!("enum label {word} is not in the plan")))?;
    Ok(&entries[index].1)
}

fn create_format_error() -> ScanError {
    create_invalid_data_error("an order key is malformed")
}

fn encode_key(order: &SortOrder, value: Value<'_>) -> Result<Vec<u8>> {
    let encode_ranked = |rank: u128, bytes| [&[KIND_RANK][..], &rank.to_be_bytes(), bytes].concat();
    match order {
        SortOrder::Text {
            locale,
            ignores_trailing_spaces,
        } => {
            let (kind, name) = match locale
                .as_ref()
                .map(|locale| (locale.provider, &*locale.name))
            {
                None => (KIND_C_TEXT, c""),
                Some((LocaleProvider::Libc, name)) => (KIND_LIBC_TEXT, name),
                Some((LocaleProvider::Icu, name)) => (KIND_ICU_TEXT, name),
            };
            let payload = get_payload(value)?;
            let last_index = payload
                .iter()
                .rposition(|&byte| byte != b' ' || !ignores_trailing_spaces);
            let (text, padding) = payload.split_at(last_index.map_or(0, |index| index + 1));
            Ok([&[kind], name.to_bytes_with_nul(), text, &[0], padding].concat())
        }
        SortOrder::Enum(ranks) => {
            let word = get_word(value)?;
            Ok(encode_ranked(
                (*find_enum_entry(ranks, word)?).into(),
                &word.to_le_bytes(),
            ))
        }
        SortOrder::Interval => {
            let interval = Interval::from_value(value)?;
            let rank = interval.get_sort_key().abs_diff(i128::MIN);
            Ok(encode_ranked(rank, &interval.to_bytes()))
        }
    }
}

fn parse_key(payload: &[u8]) -> Result<Key<'_>> {
    fn split_string(bytes: &[u8]) -> Option<(&CStr, &[u8])> {
        let string = CStr::from_bytes_until_nul(bytes).ok()?;
        Some((string, &bytes[string.count_bytes() + 1..]))
    }
    let parse = || match payload.split_first()? {
        (&KIND_RANK, rest) => rest
            .split_first_chunk()
            .map(|(rank, value)| Key::Ranked { rank, value }),
        (&kind, rest) => {
            let (locale_name, rest) = split_string(rest)?;
            let (text, padding) = split_string(rest)?;
            Some(Key::Text {
                kind,
                locale_name,
                text,
                padding,
            })
        }
    };
    parse().ok_or_else(create_format_error)
}
