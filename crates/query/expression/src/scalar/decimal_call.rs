//! Functions of PostgreSQL whose ordinary rows are computed from [`Decimals`], without datums.

use std::rc::Rc;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::{DataType, FastPath, ScalarFunction};

use super::Scalar;
use crate::Result;
use crate::batch::Batch;
use crate::decimal::{Decimals, ElementaryFunction, WideDecimals};
use crate::function::Call;
use crate::kernels::{build_mask, convert_from_float, intersect_validity, map_values};
use crate::vector::Vector;

#[derive(Clone, Copy, Debug)]
pub enum DecimalFunction {
    Elementary(ElementaryFunction),
    TruncatedQuotient,
    Sign,
    /// With constant bounds and count. The result has the type `Numeric`.
    WidthBucket,
}

impl DecimalFunction {
    pub fn from_call(function: &ScalarFunction, arguments: &[Scalar]) -> Option<DecimalFunction> {
        use DecimalFunction::Elementary;
        let ScalarFunction::Postgres(function) = function else {
            return None;
        };
        let is_numeric = |argument: &&Scalar| argument.data_type == DataType::Numeric;
        let numeric_count = arguments.iter().take_while(is_numeric).count();
        Some(
            match (
                function.fast_path?,
                numeric_count,
                &arguments[numeric_count..],
            ) {
                (FastPath::Power, 2, []) => Elementary(ElementaryFunction::Power),
                (FastPath::Logarithm, 2, []) => Elementary(ElementaryFunction::Logarithm),
                (FastPath::Exponential, 1, []) => Elementary(ElementaryFunction::Exponential),
                (FastPath::NaturalLogarithm, 1, []) => {
                    Elementary(ElementaryFunction::NaturalLogarithm)
                }
                (FastPath::SquareRoot, 1, []) => Elementary(ElementaryFunction::SquareRoot),
                (FastPath::TruncatedQuotient, 2, []) => DecimalFunction::TruncatedQuotient,
                (FastPath::Sign, 1, []) => DecimalFunction::Sign,
                (FastPath::WidthBucket, 3, [count])
                    if arguments[0].is_likely_wide()
                        && count.data_type == DataType::Int4
                        && (arguments[1..].iter())
                            .all(|argument| argument.as_constant().is_some()) =>
                {
                    DecimalFunction::WidthBucket
                }
                _ => return None,
            },
        )
    }

    /// `call` computes the rows that the kernel leaves undecided, and raises the errors.
    pub fn evaluate(
        self,
        call: &Call,
        arguments: &[Scalar],
        batch: &Batch<'_>,
        active: &Bitmap,
    ) -> Result<Decimals> {
        let (mut values, mut integers, mut rows) = (Vec::new(), Vec::new(), active.clone());
        for argument in arguments {
            if argument.data_type == DataType::Numeric {
                let wide = argument.evaluate_decimals(batch, active)?.into_wide();
                rows = intersect_validity(&rows, wide.validity.as_ref());
                values.push(wide);
            } else {
                let vector = argument.evaluate(batch, active)?;
                rows = vector.get_valid_rows(&rows);
                integers.push(vector);
            }
        }
        let (mut results, undecided_rows) = match self {
            _ if !rows.has_ones() => convert_integers(&vec![0.0; rows.len()], &rows),
            DecimalFunction::Elementary(function) => function.evaluate(&values, &rows),
            DecimalFunction::TruncatedQuotient => {
                values[0].divide_to_integers(&values[1], &rows)?
            }
            DecimalFunction::Sign => {
                let get_sign = |value: f64| if value == 0.0 { 0.0 } else { value.signum() };
                convert_integers(
                    &map_values(&values[0].estimate_rows(rows.len()), get_sign),
                    &rows,
                )
            }
            DecimalFunction::WidthBucket => convert_integers(
                &find_buckets(&values, integers[0].values[0] as f64, &rows),
                &rows,
            ),
        };
        if undecided_rows.has_ones() {
            let vectors = (values.iter()).map(|wide| wide.to_vector(&undecided_rows).map(Rc::new));
            let vectors =
                (vectors.chain(integers.into_iter().map(Ok))).collect::<Result<Vec<_>>>()?;
            let mut vector = call.evaluate(&vectors, &undecided_rows)?;
            if call.result_type != DataType::Numeric {
                vector = Rc::new(Rc::unwrap_or_clone(vector).into_scaled(0, None));
            }
            let exact_results = Decimals::from_vector(vector, &undecided_rows)?.into_wide();
            results.copy_rows(exact_results, &undecided_rows);
        }
        results.validity = Some(rows).filter(|rows| rows != active);
        Ok(match self {
            DecimalFunction::Elementary(_) => Decimals::Wide(results),
            _ => results.into_narrowest(active),
        })
    }
}

/// Also returns those of `rows` in which `integers` has NaN.
fn convert_integers(integers: &[f64], rows: &Bitmap) -> (WideDecimals, Bitmap) {
    let words = map_values(integers, |value| {
        if value.is_nan() {
            0
        } else {
            convert_from_float(value)
        }
    });
    (
        WideDecimals::from_scaled(&Vector::from_words(words, None).into_scaled(0, None)),
        intersect_validity(rows, Some(&build_mask(integers, f64::is_nan))),
    )
}

/// `arguments` are the operand and the bounds. Returns NaN for a row near the limit of a bucket.
fn find_buckets(arguments: &[WideDecimals], count: f64, rows: &Bitmap) -> Vec<f64> {
    const MAX_RELATIVE_ERROR: f64 = 1e-12;
    let first_row = rows.iter_ones().next().unwrap_or(0) as u32;
    let [low, high] = [1, 2].map(|index| arguments[index].gather(&[first_row]).estimate_rows(1)[0]);
    let factor = if count > 0.0 {
        count / (high - low)
    } else {
        f64::NAN
    };
    let margin = MAX_RELATIVE_ERROR * (low.abs() + high.abs()) * factor.abs();
    map_values(&arguments[0].estimate_rows(rows.len()), move |value| {
        let position = ((value - low) * factor).clamp(-0.5, count.abs() + 0.5);
        let is_decided = (position - position.round_ties_even()).abs() > margin;
        if is_decided {
            position.floor() + 1.0
        } else {
            f64::NAN
        }
    })
}
