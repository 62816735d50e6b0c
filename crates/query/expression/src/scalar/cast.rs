//! Casts.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation};
use lakeshared_plan::DataType::{self, Date, Float4, Float8, Timestamp};

use super::datetime::{
    END_TIMESTAMP_DAY, MICROS_PER_DAY, MIN_DAY, convert_date_to_timestamp,
    convert_timestamp_to_date,
};
use crate::Result;
use crate::error::create_integer_overflow_error;
use crate::kernels::map_values;
use crate::numeric::Numeric;
use crate::value::{decode_float, encode_float, get_type_bounds, is_integer};
use crate::vector::Vector;

pub fn is_supported(source: DataType, target: DataType) -> bool {
    match (source, target) {
        (Float4, Float8)
        | (DataType::Bool, DataType::Int4)
        | (Date, Timestamp)
        | (Timestamp, Date) => true,
        (DataType::Numeric, other) | (other, DataType::Numeric | Float8) if is_integer(other) => {
            true
        }
        _ => source == target || (is_integer(source) && is_integer(target)),
    }
}

pub fn cast_vector(
    source: DataType,
    target: DataType,
    operand: Rc<Vector>,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    let create_words = |values| Vector::from_words(values, operand.validity.clone());
    let words = &operand.values;
    Ok(Rc::new(match (source, target) {
        _ if source == target => return Ok(operand),
        (Float4, _) => create_words(map_values(words, |word| {
            encode_float(Float8, decode_float(Float4, word))
        })),
        (_, Float8) => create_words(map_values(words, |word| encode_float(Float8, word as f64))),
        (Timestamp, _) => {
            let [min, max] =
                [operand.bounds.min, operand.bounds.max].map(convert_timestamp_to_date);
            match min == max {
                true => Vector::from_bounded_words(
                    vec![min; words.len()],
                    Bounds::new(min, max),
                    operand.validity.clone(),
                ),
                false => create_words(map_values(words, convert_timestamp_to_date)),
            }
        }
        (Date, _) if Bounds::new(MIN_DAY, END_TIMESTAMP_DAY - 1).contains(operand.bounds) => {
            create_words(map_values(words, |date| date * MICROS_PER_DAY))
        }
        (Date, _) => operand.try_map_words(active, |_, date| convert_date_to_timestamp(date))?,
        (_, DataType::Numeric) => Rc::unwrap_or_clone(operand).into_scaled(0, None),
        (DataType::Numeric, _) if operand.get_scale() == Some(0) => {
            let integers = Vector {
                interpretation: Interpretation::Word,
                display_scales: None,
                ..Rc::unwrap_or_clone(operand)
            };
            return check_integer_range(Rc::new(integers), target, active);
        }
        (DataType::Numeric, _) => operand.try_map_words(active, |row, _| {
            Numeric::from_value(operand.get_value(row))?.to_integer(target)
        })?,
        _ => return check_integer_range(operand, target, active),
    }))
}

fn check_integer_range(
    operand: Rc<Vector>,
    data_type: DataType,
    active: &Bitmap,
) -> Result<Rc<Vector>> {
    let bounds = get_type_bounds(data_type);
    if bounds.contains(operand.bounds) {
        return Ok(operand);
    }
    let check_value = |_, value| {
        if (bounds.min..=bounds.max).contains(&value) {
            Ok(value)
        } else {
            Err(create_integer_overflow_error(data_type))
        }
    };
    operand.try_map_words(active, check_value).map(Rc::new)
}
