//! Percentiles of an array of fractions.

use lakeshared_plan::{ArrayShape, DataType, Expression, ScalarFunction};
use lakeshared_types::ColumnLayout;
use pgrx::pg_sys::{self, Oid};
use pgrx::{Array, FromDatum};

use super::Unsupported;
use super::table::copy_constant;

pub fn check_fraction(fraction: f64) -> Result<u64, Unsupported> {
    match fraction {
        0.0..=1.0 => Ok(fraction.to_bits()),
        _ => Err(Unsupported::new("a percentile that is not from 0 to 1")),
    }
}

pub fn get_layout(type_oid: Oid) -> ColumnLayout {
    let (mut length, mut is_by_value, mut alignment) = (0, false, 0);
    // SAFETY: The function looks the type up in the system cache.
    unsafe {
        pg_sys::get_typlenbyvalalign(type_oid, &mut length, &mut is_by_value, &mut alignment)
    };
    let exponent = b"csid".iter().position(|&code| code == alignment as u8);
    ColumnLayout {
        length,
        alignment: 1 << exponent.unwrap_or(0),
        is_by_value,
    }
}

/// Returns the array of `array_type_oid` with `add_percentile` of each of `fractions`.
///
/// # Safety
/// `fractions` must be a `float8[]` datum.
pub unsafe fn build_percentile_array(
    fractions: pg_sys::Datum,
    array_type_oid: Oid,
    mut add_percentile: impl FnMut(u64) -> Expression,
) -> Result<Expression, Unsupported> {
    // SAFETY: The lengths and the lower bounds of the dimensions follow the header of an array.
    let (element_type_oid, dimensions, fractions) = unsafe {
        let array = pg_sys::pg_detoast_datum(fractions.cast_mut_ptr()).cast::<pg_sys::ArrayType>();
        let count = (*array).ndim as usize;
        let (lengths, lower_bounds) =
            std::slice::from_raw_parts(array.add(1).cast::<i32>(), 2 * count).split_at(count);
        let values = Array::<f64>::from_datum(array.into(), false).expect("the array is not NULL");
        (
            pg_sys::get_element_type(array_type_oid),
            lengths
                .iter()
                .copied()
                .zip(lower_bounds.iter().copied())
                .collect(),
            values.iter().collect::<Vec<_>>(),
        )
    };
    let null = Expression::from_null(DataType::OpaqueBytes);
    let (mut elements, mut any_element) = (Vec::new(), None);
    for fraction in fractions {
        let element = fraction
            .map(check_fraction)
            .transpose()?
            .map(&mut add_percentile);
        any_element = any_element.or(element.clone());
        elements.push(element.unwrap_or(null.clone()));
    }
    let shape = ArrayShape {
        element_type_oid: element_type_oid.to_u32(),
        element_layout: get_layout(element_type_oid),
        dimensions,
    };
    let array = match elements.is_empty() {
        false => Expression::from_call(ScalarFunction::BuildArray(shape), elements),
        true => Expression::Constant {
            data_type: DataType::OpaqueBytes,
            // SAFETY: The datum is an array of this type.
            value: unsafe {
                copy_constant(
                    Some(pg_sys::construct_empty_array(element_type_oid).into()),
                    array_type_oid,
                )
            },
        },
    };
    // A group without values gives NULL, and not an array of NULL.
    Ok(array.guard_with(
        any_element
            .unwrap_or_else(|| add_percentile(0))
            .test_not_null(),
        null,
    ))
}
