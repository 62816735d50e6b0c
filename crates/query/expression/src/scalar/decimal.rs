//! Evaluates `numeric` expressions to [`Decimals`].

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_plan::ArithmeticOperator::{self, Divide};
use lakeshared_plan::{ComparisonOperator, DataType};

use super::arithmetic::apply_to_scaled;
use super::decimal_call::DecimalFunction;
use super::predicate::{compare_integers, list_outcomes};
use super::{Scalar, ScalarKind, conditional, linear};
use crate::Result;
use crate::batch::{Batch, BatchColumn};
use crate::decimal::{Decimals, WideDecimals, divide_narrow};
use crate::function::convert_numeric_to_float;
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, MAX_FLOAT_INTEGER, build_mask, convert_to_float, intersect_validity,
    map_values,
};
use crate::value::{decode_float, encode_float};
use crate::vector::{Vector, align_scales};

impl Scalar {
    /// Tells whether the result is likely to need more than 64 bits.
    pub fn is_likely_wide(&self) -> bool {
        self.data_type == DataType::Numeric
            && match &self.kind {
                ScalarKind::Arithmetic {
                    operator,
                    left,
                    right,
                } => *operator == Divide || left.is_likely_wide() || right.is_likely_wide(),
                ScalarKind::Abs(operand) => operand.is_likely_wide(),
                ScalarKind::Tabulated(table) => table.operand.is_likely_wide(),
                ScalarKind::Conditional(conditional) => {
                    conditional.list_results().any(Scalar::is_likely_wide)
                }
                ScalarKind::DecimalCall { function, .. } => {
                    matches!(function, DecimalFunction::Elementary(_))
                }
                ScalarKind::FloatToDecimal(_) => true,
                _ => false,
            }
    }

    /// Returns the dividend of a `Numeric` expression's last divisions by constants, and the mantissas
    /// and scales of those constants.
    pub fn split_constant_divisors(&self) -> (&Scalar, Vec<(i64, u16)>) {
        if let ScalarKind::Tabulated(table) = &self.kind {
            let parts = Some(table.operand.split_constant_divisors());
            return parts
                .filter(|(_, divisors)| !divisors.is_empty())
                .unwrap_or((self, Vec::new()));
        }
        if let ScalarKind::Arithmetic {
            operator: Divide,
            left,
            right,
        } = &self.kind
            && let Some(divisor) = right
                .as_constant()
                .and_then(|constant| constant.get_value(0).to_scaled())
        {
            let (dividend, mut divisors) = left.split_constant_divisors();
            divisors.push(divisor);
            return (dividend, divisors);
        }
        (self, Vec::new())
    }

    /// Returns the values of a reference to a `BatchColumn::Wide`.
    pub(super) fn find_wide_column<'b>(&self, batch: &'b Batch<'_>) -> Option<&'b WideDecimals> {
        batch.columns[self.as_column()?].as_wide()
    }

    /// Like `evaluate` for the selected rows, but defers encoding wide decimals as datums.
    pub fn evaluate_column(&self, batch: &Batch<'_>) -> Result<BatchColumn<'static>> {
        let active = &batch.selection;
        if !self.is_likely_wide() && self.find_wide_column(batch).is_none() {
            return self.evaluate(batch, active).map(BatchColumn::Computed);
        }
        match self.evaluate_decimals(batch, active)? {
            Decimals::Wide(values) if values.list_overflowed_rows(active).count() == 0 => {
                Ok(BatchColumn::from_wide(values, active.clone()))
            }
            values => values.into_vector(active).map(BatchColumn::Computed),
        }
    }

    /// Like `evaluate` for a `Numeric` expression, but does not encode wide values as datums.
    pub fn evaluate_decimals(&self, batch: &Batch<'_>, active: &Bitmap) -> Result<Decimals> {
        if let Some(values) = self.find_wide_column(batch) {
            return Ok(Decimals::Wide(values.clone()));
        }
        match &self.kind {
            ScalarKind::Constant(constant) if constant.get_scale().is_none() => {
                WideDecimals::from_constant(constant, active).map(Decimals::Wide)
            }
            ScalarKind::DecimalCall {
                function,
                call,
                arguments,
            } => function.evaluate(call, arguments, batch, active),
            ScalarKind::Arithmetic { .. } => {
                linear::evaluate_decimal_arithmetic(self, batch, active)
            }
            ScalarKind::Conditional(conditional) => {
                conditional::evaluate_decimals(conditional, batch, active)
            }
            ScalarKind::Tabulated(table) => (table.look_up_rows(batch))
                .map_or_else(|| table.operand.evaluate_decimals(batch, active), Ok),
            ScalarKind::Round { operand, rounding } => rounding.evaluate(operand, batch, active),
            ScalarKind::Abs(operand) => operand
                .evaluate_decimals(batch, active)
                .map(compute_magnitudes),
            ScalarKind::FloatToDecimal(operand) => Ok(convert_floats(
                operand.data_type,
                &*operand.evaluate(batch, active)?,
                active,
            )),
            _ => Decimals::from_vector(self.evaluate(batch, active)?, active),
        }
    }
}

pub fn apply_to_decimals(
    operator: ArithmeticOperator,
    left: Decimals,
    right: Decimals,
    active: &Bitmap,
) -> Result<Decimals> {
    if let (Decimals::Narrow(left), Decimals::Narrow(right)) = (&left, &right)
        && let rows = left.get_valid_rows(&right.get_valid_rows(active))
        && let Some(vector) = apply_to_scaled(operator, left, right, &rows)
    {
        return Ok(Decimals::Narrow(Rc::new(vector)));
    }
    if let (Divide, Decimals::Narrow(left), Decimals::Narrow(right)) = (operator, &left, &right)
        && let Some(quotients) = divide_narrow(left, right, active)
    {
        return Ok(Decimals::Wide(quotients));
    }
    (left.into_wide().apply_operator(operator, &right, active)).map(Decimals::Wide)
}

/// Returns the active rows for which the comparison is true.
pub fn compare_decimals(
    operator: ComparisonOperator,
    left: Decimals,
    right: Decimals,
    active: &Bitmap,
) -> Bitmap {
    let mut rows = intersect_validity(
        &intersect_validity(active, left.get_validity()),
        right.get_validity(),
    );
    if let (Decimals::Narrow(left), Decimals::Narrow(right)) = (&left, &right)
        && let Some((left, right)) = align_scales(left, right, &rows)
    {
        rows.intersect(&compare_integers(operator, &left.values, &right.values));
        return rows;
    }
    compare_wide(operator, &left.into_wide(), &right.into_wide(), rows)
}

/// Returns those of `rows`, which are not NULL, for which the comparison is true.
pub fn compare_wide(
    operator: ComparisonOperator,
    left: &WideDecimals,
    right: &WideDecimals,
    mut rows: Bitmap,
) -> Bitmap {
    let signs = left.compare_rows(right, &rows);
    let [if_less, if_equal, if_greater] = list_outcomes(operator);
    rows.intersect(&build_mask(&signs, move |sign| {
        (if_less & (sign < 0.0)) | (if_equal & (sign == 0.0)) | (if_greater & (sign > 0.0))
    }));
    rows
}

fn compute_magnitudes(values: Decimals) -> Decimals {
    if let Decimals::Narrow(vector) = &values
        && let Ok(max) = i64::try_from(vector.bounds.get_magnitude())
    {
        return Decimals::Narrow(Rc::new(Vector {
            values: map_values(&vector.values, i64::wrapping_abs),
            bounds: Bounds::new(vector.bounds.min.max(0), max),
            validity: vector.validity.clone(),
            interpretation: vector.interpretation.clone(),
            display_scales: vector.display_scales.clone(),
        }));
    }
    Decimals::Wide(values.into_wide().into_magnitudes())
}

fn convert_floats(float_type: DataType, floats: &Vector, active: &Bitmap) -> Decimals {
    let digit_count = if float_type == DataType::Float4 {
        f32::DIGITS
    } else {
        f64::DIGITS
    };
    let values = map_values(&floats.values, move |word| decode_float(float_type, word));
    Decimals::Wide(WideDecimals::from_floats(
        &values,
        digit_count as usize,
        floats.validity.clone(),
        active,
    ))
}

pub fn convert_to_floats(
    values: Decimals,
    float_type: DataType,
    active: &Bitmap,
) -> Result<Vector> {
    let validity = values.get_validity().cloned();
    let mut rows = intersect_validity(active, validity.as_ref());
    let doubles = match &values {
        // Both operands are exact, so the quotient is correctly rounded.
        Decimals::Narrow(vector) if vector.bounds.get_magnitude() <= MAX_FLOAT_INTEGER => {
            let divisor = FLOAT_POWERS_OF_TEN[usize::from(vector.get_scale().unwrap_or(0))];
            map_values(&vector.values, move |value| {
                convert_to_float(value) / divisor
            })
        }
        Decimals::Narrow(vector) => {
            WideDecimals::from_scaled(vector).list_nearest_floats(rows.len())
        }
        Decimals::Wide(wide) => wide.list_nearest_floats(rows.len()),
    };
    // For normal results, a second rounding is wrong only for an `f64` that lies halfway between two `f32` values.
    let is_single = float_type == DataType::Float4;
    rows.intersect(&build_mask(&doubles, move |double| {
        let is_out_of_range = (double != 0.0) & !(1e-37..1e38).contains(&double.abs());
        double.is_nan() | (is_single & (is_out_of_range | (double.to_bits() << 35 == 1 << 63)))
    }));
    let mut words = map_values(&doubles, move |double| encode_float(float_type, double));
    if rows.has_ones() {
        let values = values.into_wide();
        for row in rows.iter_ones() {
            words[row] = convert_numeric_to_float(&values.get_numeric(row), float_type)?;
        }
    }
    Ok(Vector::from_words(words, validity))
}
