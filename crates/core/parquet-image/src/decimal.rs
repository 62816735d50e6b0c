//! The physical types of decimal columns.
//!
//! A [`PlainColumn`](crate::plain::PlainColumn) holds a decimal in 8 or 16 bytes, as files of format
//! version 1 do. Later files use the narrower types that the Iceberg specification requires.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Int32Type, Int64Type};
use arrow_array::{Array, ArrayRef, FixedSizeBinaryArray};
use arrow_schema::DataType;
use parquet::basic::Type as PhysicalType;

use crate::error::Result;

/// Returns the physical type that Iceberg requires for `precision` digits, and its size in bytes.
pub fn select_decimal_type(precision: u8) -> (PhysicalType, i32) {
    match precision {
        ..=9 => (PhysicalType::INT32, 4),
        10..=18 => (PhysicalType::INT64, 8),
        _ => {
            let bit_count = 10_u128.pow(precision.into()).ilog2() + 2;
            (
                PhysicalType::FIXED_LEN_BYTE_ARRAY,
                bit_count.div_ceil(8) as i32,
            )
        }
    }
}

/// Truncates or sign-extends each integer of `array` to `data_type`. Other arrays are unchanged.
pub(crate) fn resize_integers(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    Ok(match (array.data_type(), data_type) {
        (DataType::Int64, DataType::Int32) => {
            let values = array.as_primitive::<Int64Type>();
            Arc::new(values.unary::<_, Int32Type>(|value| value as i32))
        }
        (DataType::Int32, DataType::Int64) => {
            let values = array.as_primitive::<Int32Type>();
            Arc::new(values.unary::<_, Int64Type>(i64::from))
        }
        (&DataType::FixedSizeBinary(old_length), &DataType::FixedSizeBinary(length))
            if old_length != length =>
        {
            let mut bytes = Vec::with_capacity(array.len() * length as usize);
            let kept_length = old_length.min(length) as usize;
            for value in array
                .as_fixed_size_binary()
                .value_data()
                .chunks(old_length as usize)
            {
                let sign_byte = ((value[0] as i8) >> 7) as u8;
                bytes.resize(bytes.len() + length as usize - kept_length, sign_byte);
                bytes.extend_from_slice(&value[value.len() - kept_length..]);
            }
            let nulls = array.nulls().cloned();
            Arc::new(FixedSizeBinaryArray::try_new(length, bytes.into(), nulls)?)
        }
        _ => array,
    })
}
