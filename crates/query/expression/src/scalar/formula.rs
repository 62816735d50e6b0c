//! A floating-point filter for `numeric` arithmetic with divisions.
//!
//! Rounding and comparing rarely need all digits of a quotient. They decide a row from an estimate
//! with a known error bound, and compute only the undecided rows exactly.

use lakeshared_columnar::Bitmap;
use lakeshared_plan::ArithmeticOperator::{self, Add, Divide, Modulo, Multiply, Subtract};
use lakeshared_plan::ComparisonOperator;

use super::decimal::{apply_to_decimals, compare_decimals};
use super::predicate::{Truth, list_outcomes};
use super::{Scalar, ScalarKind};
use crate::Result;
use crate::batch::Batch;
use crate::decimal::Decimals;
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, build_zipped_mask, collect_indexes, intersect_optional,
    intersect_validity, map_values, subtract_rows, zip_values,
};

/// Bounds the relative error of one conversion or operation: up to three float roundings of 2^-53
/// each, or one of them and PostgreSQL's rounding of a quotient to 16 significant digits.
const OPERATION_ERROR: f64 = 1.0 / (1_u64 << 50) as f64;

/// With this many operands between 1e-19 and 1e19, no estimate overflows or underflows.
const MAX_OPERAND_COUNT: usize = 12;
const MAX_OPERAND_MAGNITUDE: f64 = 1e19;

/// A sum has no estimate if it is smaller than the sum of its terms' magnitudes by this factor.
const MAX_CANCELLATION: f64 = 1024.0;

/// Error bounds are added, which neglects their product. Up to this, `OPERATION_ERROR` covers that.
const MAX_RELATIVE_ERROR: f64 = 1e-8;

/// An expression whose operands are evaluated, but whose operations are deferred.
pub enum Formula {
    Operand(Decimals),
    Operation(ArithmeticOperator, Box<[Formula; 2]>),
}

pub struct Estimate {
    /// NaN for a row that has no estimate or raises an error.
    pub values: Vec<f64>,
    pub relative_error: f64,
    pub validity: Option<Bitmap>,
}

impl Formula {
    pub fn new(scalar: &Scalar, batch: &Batch<'_>, active: &Bitmap) -> Result<Formula> {
        Formula::build(scalar, batch, active, &mut 1)
    }

    fn build(
        scalar: &Scalar,
        batch: &Batch<'_>,
        active: &Bitmap,
        operand_count: &mut usize,
    ) -> Result<Formula> {
        match &scalar.kind {
            ScalarKind::Arithmetic {
                operator,
                left,
                right,
            } if *operator != Modulo
                && *operand_count < MAX_OPERAND_COUNT
                && scalar.is_likely_wide() =>
            {
                *operand_count += 1;
                let left = Formula::build(left, batch, active, operand_count)?;
                let right = Formula::build(right, batch, active, operand_count)?;
                Ok(Formula::Operation(*operator, Box::new([left, right])))
            }
            _ => scalar
                .evaluate_decimals(batch, active)
                .map(Formula::Operand),
        }
    }

    /// Returns the exact value of each of `rows`, which are active.
    pub fn compute_rows(&self, rows: &[u32]) -> Result<Decimals> {
        match self {
            Formula::Operand(values) => Ok(values.gather(rows)),
            Formula::Operation(operator, operands) => {
                let (left, right) = (
                    operands[0].compute_rows(rows)?,
                    operands[1].compute_rows(rows)?,
                );
                apply_to_decimals(*operator, left, right, &Bitmap::new(rows.len(), true))
            }
        }
    }

    /// Like `compute_rows`, without changing the indexes of the rows.
    pub fn compute_all_rows(self, active: &Bitmap) -> Result<Decimals> {
        match self {
            Formula::Operand(values) => Ok(values),
            Formula::Operation(operator, operands) => {
                let [left, right] = operands.map(|operand| operand.compute_all_rows(active));
                apply_to_decimals(operator, left?, right?, active)
            }
        }
    }

    pub fn estimate_rows(&self, active: &Bitmap) -> Estimate {
        let (operator, [left, right]) = match self {
            Formula::Operand(values) => return estimate_operand(values, active),
            Formula::Operation(operator, operands) => (
                *operator,
                operands
                    .each_ref()
                    .map(|operand| operand.estimate_rows(active)),
            ),
        };
        let (mut values, amplification) = match operator {
            Add => add_estimates(&left.values, &right.values, 1.0),
            Subtract => add_estimates(&left.values, &right.values, -1.0),
            Multiply => (
                zip_values(&left.values, &right.values, |left, right| left * right),
                1.0,
            ),
            Divide | Modulo => {
                let divide = |left, right| if right == 0.0 { f64::NAN } else { left / right };
                (zip_values(&left.values, &right.values, divide), 1.0)
            }
        };
        let relative_error =
            (left.relative_error + right.relative_error) * amplification + OPERATION_ERROR;
        if relative_error > MAX_RELATIVE_ERROR {
            values.fill(f64::NAN);
        }
        Estimate {
            values,
            relative_error,
            validity: intersect_optional(left.validity.as_ref(), right.validity.as_ref()),
        }
    }
}

fn estimate_operand(operand: &Decimals, active: &Bitmap) -> Estimate {
    let validity = operand.get_validity().cloned();
    let values = match operand {
        Decimals::Narrow(vector) => {
            let factor = 1.0 / FLOAT_POWERS_OF_TEN[usize::from(vector.get_scale().unwrap_or(0))];
            map_values(&vector.values, move |value| value as f64 * factor)
        }
        Decimals::Wide(wide) => {
            let floats = wide.list_nearest_floats(active.len());
            map_values(&floats, |float| {
                let is_in_range =
                    (1.0 / MAX_OPERAND_MAGNITUDE..MAX_OPERAND_MAGNITUDE).contains(&float.abs());
                if is_in_range | (float == 0.0) {
                    float
                } else {
                    f64::NAN
                }
            })
        }
    };
    Estimate {
        values,
        relative_error: OPERATION_ERROR,
        validity,
    }
}

/// Returns `left + sign * right`, and the factor by which that can raise a relative error.
fn add_estimates(left: &[f64], right: &[f64], sign: f64) -> (Vec<f64>, f64) {
    let exceeds = move |factor: f64, left: f64, right: f64| {
        (left + sign * right).abs() * factor < left.abs() + right.abs()
    };
    let is_sufficient = |&factor: &f64| {
        !build_zipped_mask(left, right, move |left, right| exceeds(factor, left, right)).has_ones()
    };
    let amplification = Some(4.0).filter(is_sufficient).unwrap_or(MAX_CANCELLATION);
    let add = move |left, right| {
        if exceeds(amplification, left, right) {
            f64::NAN
        } else {
            left + sign * right
        }
    };
    (zip_values(left, right, add), amplification)
}

pub fn compare_formulas(
    operator: ComparisonOperator,
    formulas: [Formula; 2],
    active: &Bitmap,
) -> Result<Truth> {
    let [left, right] = formulas
        .each_ref()
        .map(|formula| formula.estimate_rows(active));
    let validity = intersect_optional(left.validity.as_ref(), right.validity.as_ref());
    let error = left.relative_error.max(right.relative_error) * 2.0;
    let decided_rows = build_zipped_mask(&left.values, &right.values, move |left, right| {
        (left - right).abs() >= (left.abs() + right.abs()) * error
    });
    let [if_less, if_equal, if_greater] = list_outcomes(operator);
    let mut true_rows = intersect_validity(active, validity.as_ref());
    true_rows.intersect(&build_zipped_mask(
        &left.values,
        &right.values,
        move |left, right| {
            (if_less & (left < right))
                | (if_equal & (left == right))
                | (if_greater & (left > right))
        },
    ));
    let rows = collect_indexes(&subtract_rows(active, &decided_rows));
    if !rows.is_empty() {
        let (left, right) = (
            formulas[0].compute_rows(&rows)?,
            formulas[1].compute_rows(&rows)?,
        );
        let results = compare_decimals(operator, left, right, &Bitmap::new(rows.len(), true));
        for (index, &row) in rows.iter().enumerate() {
            true_rows.set(row as usize, results.get(index));
        }
    }
    Ok(Truth {
        true_rows,
        null_rows: validity.map(|validity| subtract_rows(active, &validity)),
    })
}
