//! Orders values that SQL treats as equal, such as `1.0` and `1.00`, so that no result depends on
//! which of them an operator reads first.
//!
//! The *representation* of a numeric is its display scale. That of a floating-point zero or NaN is
//! its bits, and that of any other float is 0. Of equal values, the least representation is first.

use std::cmp::Ordering;

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_pgformat::varlena::Varlena;
use lakeshared_plan::DataType;

use crate::Result;
use crate::batch::{Batch, BatchColumn};
use crate::decimal::Decimals;
use crate::kernels::{build_mask, fill_masked, map_values};
use crate::numeric::Numeric;
use crate::scalar::Scalar;
use crate::value::{compare_values, decode_float, get_payload, is_float};
use crate::vector::Vector;

/// The representations of some rows. Those of NULL rows are unspecified.
pub enum Representations {
    Uniform(u64),
    PerRow(Vec<u64>),
}

/// Tells whether equal group keys of `data_type` can differ.
pub fn has_representations(data_type: DataType) -> bool {
    data_type == DataType::Numeric || is_float(data_type)
}

/// `data_type` passes [`has_representations`].
pub fn list_representations(
    data_type: DataType,
    column: &BatchColumn<'_>,
    rows: &Bitmap,
) -> Result<Representations> {
    let convert_scales = |scales: &[i64]| map_values(scales, |scale| scale as u64);
    if let Some(values) = column.as_wide() {
        let scales = values.list_display_scales(rows.len());
        return Ok(Representations::PerRow(convert_scales(&scales)));
    }
    let vector = column.get_vector();
    Ok(match (vector.get_scale(), &vector.display_scales) {
        (Some(scale), None) => Representations::Uniform(scale.into()),
        (_, Some(scales)) => Representations::PerRow(convert_scales(scales)),
        _ if is_float(data_type) => {
            let convert_word = move |word| get_float_representation(data_type, word);
            match build_mask(&vector.values, move |word| convert_word(word) != 0).has_ones() {
                true => Representations::PerRow(map_values(&vector.values, convert_word)),
                false => Representations::Uniform(0),
            }
        }
        _ => {
            let scales = vector.try_map_words(rows, |row, _| {
                Ok(get_representation(data_type, vector.get_value(row))? as i64)
            })?;
            Representations::PerRow(convert_scales(&scales.values))
        }
    })
}

/// Evaluates `NumberFunction::Representation` of `operand`.
pub(crate) fn evaluate_representations(
    operand: &Scalar,
    batch: &Batch<'_>,
    active: &Bitmap,
) -> Result<Vector> {
    let vector = match operand
        .is_likely_wide()
        .then(|| operand.evaluate_decimals(batch, active))
        .transpose()?
    {
        Some(Decimals::Wide(values)) if values.list_overflowed_rows(active).count() == 0 => {
            let mut scales = values.list_display_scales(active.len());
            fill_masked(&mut scales, active, false, 0);
            return Ok(Vector::from_words(scales, values.validity));
        }
        Some(values) => values.into_vector(active)?,
        None => operand.evaluate(batch, active)?,
    };
    let (validity, column) = (vector.validity.clone(), BatchColumn::Computed(vector));
    let values = match list_representations(operand.data_type, &column, active)? {
        Representations::Uniform(value) => vec![value as i64; active.len()],
        Representations::PerRow(values) => map_values(&values, |value| value as i64),
    };
    Ok(Vector::from_words(values, validity))
}

/// Appends the value that equals `value` and has `representation`, which must exist.
pub fn append_with_representation(
    data_type: DataType,
    value: Value<'_>,
    representation: u64,
    builder: &mut ColumnBuilder,
) -> Result<()> {
    if value == Value::Null || get_representation(data_type, value)? == representation {
        builder.push_value(value);
    } else if is_float(data_type) {
        builder.push_word(representation as i64);
    } else {
        (Numeric::from_value(value)?.round(representation as i32)).append_to(builder)?;
    }
    Ok(())
}

/// Orders two values for which [`compare_values`] returns `Equal`.
pub fn compare_representations(
    data_type: DataType,
    left: Value<'_>,
    right: Value<'_>,
) -> Result<Ordering> {
    Ok(match data_type {
        _ if left == right => Ordering::Equal,
        // The payload ends with an interval's fields, or with the padding of a `char(n)`.
        DataType::OrderKey => get_payload(left)?.cmp(&get_payload(right)?),
        _ if has_representations(data_type) => {
            get_representation(data_type, left)?.cmp(&get_representation(data_type, right)?)
        }
        _ => Ordering::Equal,
    })
}

/// A total order of any type, in which only indistinguishable values are equal and NULL is last.
/// It refines [`compare_values`], except that it orders TOAST pointers to text without reading them.
pub fn compare_totally(data_type: DataType, left: Value<'_>, right: Value<'_>) -> Result<Ordering> {
    let is_external = |datum| matches!(Varlena::parse(datum), Ok(Varlena::External(_)));
    Ok(match (data_type, left, right) {
        _ if left == right => Ordering::Equal,
        (_, Value::Null, _) => Ordering::Greater,
        (_, _, Value::Null) => Ordering::Less,
        (DataType::Text, Value::Bytes(left), Value::Bytes(right))
            if is_external(left) || is_external(right) =>
        {
            (is_external(left), left).cmp(&(is_external(right), right))
        }
        (DataType::OpaqueBytes, Value::Bytes(left), Value::Bytes(right)) => left.cmp(right),
        // Only a numeric can be stored as a scaled integer.
        (DataType::OpaqueBytes, ..) => compare_totally(DataType::Numeric, left, right)?,
        _ => match compare_values(data_type, left, right)? {
            Ordering::Equal => compare_representations(data_type, left, right)?,
            ordering => ordering,
        },
    })
}

/// `value` is a float or a numeric.
#[inline]
pub(crate) fn get_representation(data_type: DataType, value: Value<'_>) -> Result<u64> {
    Ok(match (value, value.to_scaled()) {
        (Value::Word(word), _) => get_float_representation(data_type, word),
        (_, Some((_, scale))) => scale.into(),
        _ => Numeric::from_value(value)?.get_scale().map_or(0, u64::from),
    })
}

#[inline(always)]
fn get_float_representation(data_type: DataType, word: i64) -> u64 {
    match decode_float(data_type, word).abs() > 0.0 {
        true => 0,
        false => word as u64,
    }
}
