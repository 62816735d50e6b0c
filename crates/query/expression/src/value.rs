//! SQL semantics of single values.

use std::borrow::Cow;
use std::cmp::Ordering;

use lakeshared_columnar::{Bounds, StorageClass, Value};
use lakeshared_pgformat::varlena::{Varlena, append_long};
use lakeshared_plan::{DataType, SortKey};

use crate::Result;
use crate::error::create_invalid_data_error;
use crate::function::compare_order_keys;
use crate::numeric::compare_numerics;
use crate::services::read_toast_payload;

pub fn get_storage_class(data_type: DataType) -> StorageClass {
    match data_type {
        DataType::Numeric => StorageClass::Numeric,
        DataType::Text | DataType::OrderKey => StorageClass::Varlena,
        DataType::Uuid | DataType::OpaqueBytes => StorageClass::FixedBytes,
        _ => StorageClass::Word,
    }
}

pub fn is_integer(data_type: DataType) -> bool {
    matches!(data_type, DataType::Int2 | DataType::Int4 | DataType::Int8)
}

pub fn is_float(data_type: DataType) -> bool {
    matches!(data_type, DataType::Float4 | DataType::Float8)
}

pub fn is_varlena(data_type: DataType) -> bool {
    matches!(
        data_type,
        DataType::Text | DataType::Numeric | DataType::OrderKey
    )
}

pub fn is_comparable(data_type: DataType) -> bool {
    !matches!(data_type, DataType::OpaqueWord | DataType::OpaqueBytes)
}

/// Returns the range of an integer type.
pub fn get_type_bounds(data_type: DataType) -> Bounds {
    match data_type {
        DataType::Int2 => Bounds::new(i16::MIN.into(), i16::MAX.into()),
        DataType::Int4 => Bounds::new(i32::MIN.into(), i32::MAX.into()),
        _ => Bounds::new(i64::MIN, i64::MAX),
    }
}

/// `exponent` is at most `MAX_SCALE`.
#[inline]
pub fn get_power_of_ten(exponent: u16) -> i64 {
    10i64.pow(exponent.into())
}

#[inline]
pub fn decode_float(data_type: DataType, word: i64) -> f64 {
    match data_type {
        DataType::Float4 => f32::from_bits(word as u32).into(),
        _ => f64::from_bits(word as u64),
    }
}

/// Rounds `value` to the precision of `data_type`.
#[inline]
pub fn encode_float(data_type: DataType, value: f64) -> i64 {
    match data_type {
        DataType::Float4 => ((value as f32).to_bits() as i32).into(),
        _ => value.to_bits() as i64,
    }
}

/// Maps a pass-by-value datum to an integer with the same order and equality. For floats, -0 equals
/// 0, and NaN equals NaN and exceeds all other values.
#[inline]
pub fn get_sort_key(data_type: DataType, word: i64) -> i64 {
    if !is_float(data_type) {
        return word;
    }
    let value = decode_float(data_type, word);
    let magnitude = value.abs().to_bits() as i64;
    match value {
        _ if value.is_nan() => i64::MAX,
        ..0.0 => -magnitude,
        _ => magnitude,
    }
}

/// Returns the content of a varlena. For a TOAST pointer, it blocks.
#[inline(always)]
pub fn get_payload(value: Value<'_>) -> Result<Cow<'_, [u8]>> {
    match value {
        // A one-byte header, other than that of a TOAST pointer.
        Value::Bytes([header @ 3..=u8::MAX, content @ ..]) if header & 1 == 1 => {
            Ok(Cow::Borrowed(content))
        }
        _ => parse_payload(value),
    }
}

#[inline(never)]
fn parse_payload(value: Value<'_>) -> Result<Cow<'_, [u8]>> {
    let Value::Bytes(datum) = value else {
        return Err(create_invalid_data_error(format!(
            "{value:?} is not a varlena"
        )));
    };
    Varlena::parse(datum)
        .and_then(|varlena| varlena.get_payload())
        .map_err(create_invalid_data_error)?
        .map_or_else(|| read_toast_payload(datum).map(Cow::Owned), Ok)
}

/// Like `Value::append_datum`, but fetches and decompresses a varlena.
#[inline]
pub fn append_inline_datum(value: Value<'_>, is_varlena: bool, output: &mut Vec<u8>) -> Result<()> {
    match value {
        Value::Bytes(datum)
            if is_varlena
                && !matches!(
                    Varlena::parse(datum),
                    Ok(Varlena::Short(_) | Varlena::Long(_))
                ) =>
        {
            append_long(output, &get_payload(value)?)
        }
        _ => value.append_datum(output),
    }
    Ok(())
}

/// Returns the bytes by which a `Text` or `Uuid` value is compared.
#[inline(always)]
pub fn get_content(data_type: DataType, value: Value<'_>) -> Result<Cow<'_, [u8]>> {
    match (data_type, value) {
        (DataType::Uuid, Value::Bytes(bytes)) => Ok(Cow::Borrowed(bytes)),
        _ => get_payload(value),
    }
}

/// Compares two values of `data_type` in the direction of `key`. They can be NULL.
pub fn compare_by_key(
    key: SortKey,
    data_type: DataType,
    left: Value<'_>,
    right: Value<'_>,
) -> Result<Ordering> {
    let (ordering, is_reversed) = match (left == Value::Null, right == Value::Null) {
        (false, false) => (compare_values(data_type, left, right)?, key.is_descending),
        (is_left_null, is_right_null) => (is_left_null.cmp(&is_right_null), key.has_nulls_first),
    };
    Ok(if is_reversed {
        ordering.reverse()
    } else {
        ordering
    })
}

/// Compares two values of `data_type` that are not NULL.
pub fn compare_values(data_type: DataType, left: Value<'_>, right: Value<'_>) -> Result<Ordering> {
    if let (Value::Word(left), Value::Word(right)) = (left, right) {
        return Ok(get_sort_key(data_type, left).cmp(&get_sort_key(data_type, right)));
    }
    if data_type == DataType::OrderKey {
        return compare_order_keys(&get_payload(left)?, &get_payload(right)?);
    }
    if data_type != DataType::Numeric {
        return Ok(get_content(data_type, left)?.cmp(&get_content(data_type, right)?));
    }
    if let (Some((left, left_scale)), Some((right, right_scale))) =
        (left.to_scaled(), right.to_scaled())
    {
        let left = i128::from(left) * i128::from(get_power_of_ten(right_scale));
        let right = i128::from(right) * i128::from(get_power_of_ten(left_scale));
        return Ok(left.cmp(&right));
    }
    compare_numerics(left, right)
}
