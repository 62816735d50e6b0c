//! Casts and rounding.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, Interpretation, MAX_SCALE};
use lakeshared_plan::DataType::{self, Date, Float4, Float8, Timestamp};

use super::datetime::{convert_date_to_timestamp, convert_timestamp_to_date};
use crate::Result;
use crate::error::create_integer_overflow_error;
use crate::kernels::map_values;
use crate::numeric::Numeric;
use crate::value::{decode_float, encode_float, get_power_of_ten, get_type_bounds, is_integer};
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
        (Timestamp, _) => create_words(map_values(words, convert_timestamp_to_date)),
        (Date, _) => operand.try_map_words(active, |_, date| convert_date_to_timestamp(date))?,
        (_, DataType::Numeric) => Rc::unwrap_or_clone(operand).into_scaled(0, None),
        (DataType::Numeric, _) => match round_scaled(&operand, 0, active) {
            Some(rounded) => {
                let integers = Vector {
                    interpretation: Interpretation::Word,
                    ..rounded
                };
                return check_integer_range(Rc::new(integers), target, active);
            }
            None => operand.try_map_words(active, |row, _| {
                Numeric::from_value(operand.get_value(row))?.to_integer(target)
            })?,
        },
        _ => return check_integer_range(operand, target, active),
    }))
}

pub fn round_vector(operand: &Rc<Vector>, scale: i32, active: &Bitmap) -> Result<Vector> {
    let scaled_result = u16::try_from(scale)
        .ok()
        .and_then(|scale| round_scaled(operand, scale, active));
    if let Some(result) = scaled_result {
        return Ok(result);
    }
    Vector::try_from_rows(
        DataType::Numeric,
        &operand.get_valid_rows(active),
        |row, builder| {
            Numeric::from_value(operand.get_value(row))?
                .round(scale)
                .append_to(builder)
        },
    )
}

fn round_scaled(operand: &Rc<Vector>, scale: u16, active: &Bitmap) -> Option<Vector> {
    let operand = operand.to_scaled(active).filter(|_| scale <= MAX_SCALE)?;
    let removed_digits = operand.get_scale()?.saturating_sub(scale);
    if removed_digits == 0 {
        return Some(Rc::unwrap_or_clone(operand.rescale(scale)?).into_scaled(scale, None));
    }
    let divisor = get_power_of_ten(removed_digits);
    // Twice the remainder reaches the divisor exactly if it is at least half of it.
    let round = move |value: i64| value / divisor + value % divisor * 2 / divisor;
    let bounds = Bounds::new(round(operand.bounds.min), round(operand.bounds.max));
    let values = map_values(&operand.values, round);
    Some(
        Vector::from_bounded_words(values, bounds, operand.validity.clone())
            .into_scaled(scale, None),
    )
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
