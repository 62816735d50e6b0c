//! Arithmetic operators.
//!
//! If the operands' bounds prove that no row overflows, an operator is one vectorized pass.
//! Otherwise it checks each active row.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, MAX_SCALE};
use lakeshared_plan::ArithmeticOperator::{self, Add, Divide, Modulo, Multiply, Subtract};
use lakeshared_plan::DataType;

use crate::Result;
use crate::error::{
    create_division_by_zero_error, create_integer_overflow_error, create_out_of_range_error,
};
use crate::kernels::{
    MAX_FLOAT_INTEGER, build_zipped_mask, convert_from_float, convert_to_float, intersect_validity,
    map_values, zip_values,
};
use crate::value::{decode_float, encode_float, get_type_bounds, is_float};
use crate::vector::{Vector, align_scales, combine_validity};

/// `data_type` is an integer or float type.
pub fn apply_operator(
    operator: ArithmeticOperator,
    data_type: DataType,
    left: &Vector,
    right: &Vector,
    active: &Bitmap,
) -> Result<Vector> {
    let validity = combine_validity(left, right);
    let mut rows = intersect_validity(active, validity.as_ref());
    if !is_float(data_type) {
        return apply_to_integers(operator, data_type, left, right, &rows);
    }
    let values = match operator {
        Add => zip_floats(data_type, left, right, |left, right| left + right),
        Subtract => zip_floats(data_type, left, right, |left, right| left - right),
        Multiply => zip_floats(data_type, left, right, |left, right| left * right),
        Divide | Modulo => zip_floats(data_type, left, right, |left, right| left / right),
    };
    // Only these results can be errors.
    rows.intersect(&build_zipped_mask(
        &values,
        &left.values,
        move |result, left| {
            let result = decode_float(data_type, result);
            !result.is_finite() | ((result == 0.0) & (left != 0))
        },
    ));
    for row in rows.iter_ones() {
        let [left, right] = [left, right].map(|side| decode_float(data_type, side.values[row]));
        apply_to_floats(operator, data_type, left, right)?;
    }
    Ok(Vector::from_words(values, validity))
}

fn zip_floats(
    data_type: DataType,
    left: &Vector,
    right: &Vector,
    function: impl Fn(f64, f64) -> f64,
) -> Vec<i64> {
    zip_values(&left.values, &right.values, move |left, right| {
        encode_float(
            data_type,
            function(
                decode_float(data_type, left),
                decode_float(data_type, right),
            ),
        )
    })
}

pub fn negate_vector(data_type: DataType, operand: &Rc<Vector>, active: &Bitmap) -> Result<Vector> {
    if is_float(data_type) {
        let negate = move |word| encode_float(data_type, -decode_float(data_type, word));
        return Ok(Vector::from_words(
            map_values(&operand.values, negate),
            operand.validity.clone(),
        ));
    }
    let zero = Vector::from_bounded_words(vec![0; active.len()], Bounds::default(), None);
    apply_operator(Subtract, data_type, &zero, operand, active)
}

/// The operands and the result have the precision of `data_type`. For `Float4`, rounding the `f64`
/// result gives the same value as `f32` arithmetic, because `f64` has over twice the precision.
#[inline]
pub fn apply_to_floats(
    operator: ArithmeticOperator,
    data_type: DataType,
    left: f64,
    right: f64,
) -> Result<f64> {
    let exact = match operator {
        Add => left + right,
        Subtract => left - right,
        Multiply => left * right,
        Divide | Modulo if right == 0.0 && !left.is_nan() => {
            return Err(create_division_by_zero_error());
        }
        Divide => left / right,
        Modulo => left % right,
    };
    let result = decode_float(data_type, encode_float(data_type, exact));
    if result.is_infinite() && !left.is_infinite() && !right.is_infinite() {
        return Err(create_out_of_range_error("value out of range: overflow"));
    }
    let can_underflow = matches!(operator, Multiply | Divide);
    if can_underflow && result == 0.0 && left != 0.0 && right != 0.0 && !right.is_infinite() {
        return Err(create_out_of_range_error("value out of range: underflow"));
    }
    Ok(result)
}

/// `rows` are the active rows in which neither operand is NULL.
fn apply_to_integers(
    operator: ArithmeticOperator,
    data_type: DataType,
    left: &Vector,
    right: &Vector,
    rows: &Bitmap,
) -> Result<Vector> {
    let validity = combine_validity(left, right);
    let type_bounds = get_type_bounds(data_type);
    let bounds = compute_result_bounds(operator, left.bounds, right.bounds);
    if let Some(bounds) = bounds.filter(|&bounds| type_bounds.contains(bounds)) {
        let fits_floats = left.bounds.union(right.bounds).get_magnitude() <= MAX_FLOAT_INTEGER;
        let divide = |left, right| {
            convert_from_float((convert_to_float(left) / convert_to_float(right)).trunc())
        };
        let values = match operator {
            Divide if fits_floats => zip_values(&left.values, &right.values, divide),
            Modulo if fits_floats => zip_values(&left.values, &right.values, move |left, right| {
                left - divide(left, right) * right
            }),
            Add => zip_values(&left.values, &right.values, i64::wrapping_add),
            Subtract => zip_values(&left.values, &right.values, i64::wrapping_sub),
            Multiply => zip_values(&left.values, &right.values, i64::wrapping_mul),
            Divide => zip_values(&left.values, &right.values, i64::wrapping_div),
            Modulo => zip_values(&left.values, &right.values, i64::wrapping_rem),
        };
        return Ok(Vector::from_bounded_words(values, bounds, validity));
    }
    let result = left.try_map_words(rows, |row, left| {
        if right.values[row] == 0 && matches!(operator, Divide | Modulo) {
            return Err(create_division_by_zero_error());
        }
        apply_checked(operator, left, right.values[row])
            .filter(|result| (type_bounds.min..=type_bounds.max).contains(result))
            .ok_or_else(|| create_integer_overflow_error(data_type))
    })?;
    Ok(Vector { validity, ..result })
}

#[inline]
fn apply_checked(operator: ArithmeticOperator, left: i64, right: i64) -> Option<i64> {
    match operator {
        Add => left.checked_add(right),
        Subtract => left.checked_sub(right),
        Multiply => left.checked_mul(right),
        Divide => left.checked_div(right),
        Modulo => (right != 0).then(|| left.wrapping_rem(right)),
    }
}

/// Returns `None` if some operands within the bounds overflow an `i64` or divide by zero.
pub fn compute_result_bounds(
    operator: ArithmeticOperator,
    left: Bounds,
    right: Bounds,
) -> Option<Bounds> {
    if matches!(operator, Divide | Modulo) && right.contains(Bounds::new(0, 0)) {
        return None;
    }
    if operator == Modulo {
        let limit = (right.get_magnitude() - 1) as i64;
        return Some(Bounds::new(
            left.min.clamp(-limit, 0),
            left.max.clamp(0, limit),
        ));
    }
    // The other operators are monotonic in each operand, so the extremes are at the corners.
    Some(Bounds::from_values(&[
        apply_checked(operator, left.min, right.min)?,
        apply_checked(operator, left.min, right.max)?,
        apply_checked(operator, left.max, right.min)?,
        apply_checked(operator, left.max, right.max)?,
    ]))
}

/// Returns `None` for a division, and if any of `rows` overflows or raises an error.
pub fn apply_to_scaled(
    operator: ArithmeticOperator,
    left: &Rc<Vector>,
    right: &Rc<Vector>,
    rows: &Bitmap,
) -> Option<Vector> {
    if operator == Divide {
        return None;
    }
    let combine_scales = move |left: i64, right: i64| {
        if operator == Multiply {
            left + right
        } else {
            left.max(right)
        }
    };
    let (left, right) = (left.to_scaled(rows)?, right.to_scaled(rows)?);
    let scale = combine_scales(left.get_scale()?.into(), right.get_scale()?.into()) as u16;
    if scale > MAX_SCALE {
        return None;
    }
    let display_scales =
        (left.display_scales.is_some() || right.display_scales.is_some()).then(|| {
            zip_values(
                &left.get_display_scales(),
                &right.get_display_scales(),
                combine_scales,
            )
        });
    let (left, right) = match operator {
        Multiply => (left, right),
        _ => align_scales(&left, &right, rows)?,
    };
    let result = apply_to_integers(operator, DataType::Int8, &left, &right, rows).ok()?;
    Some(result.into_scaled(scale, display_scales))
}
