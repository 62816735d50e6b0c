//! Type-checked expressions and their evaluation on batches.
//!
//! Evaluation takes the set of *active* rows. No other row can raise an error, and the result for
//! any other row is unspecified.

mod arithmetic;
pub mod calendar;
mod cast;
mod compile;
mod conditional;
pub mod datetime;
mod decimal;
mod decimal_call;
mod decimal_table;
mod formula;
mod like;
mod linear;
mod operand;
mod predicate;
mod rounding;
mod row_errors;
mod time_zone;
mod value_test;

use std::rc::Rc;

use lakeshared_columnar::Bitmap;
use lakeshared_plan::{ArithmeticOperator, DataType, ErrorFunction};

pub use arithmetic::apply_to_floats;
pub use compile::{ExpressionCompiler, RefusalRisk, check_compatible};
pub use operand::{CodeSlice, Operand};
pub use predicate::{Predicate, apply_predicates};
pub use time_zone::ZoneRules;

use crate::Result;
use crate::batch::Batch;
use crate::function::{Call, Memo, count_elapsed_seconds};
use crate::vector::Vector;
use conditional::Conditional;
use datetime::DateFunction;
use decimal_call::DecimalFunction;
use decimal_table::DecimalTable;
use rounding::Rounding;

/// An expression that yields a vector.
#[derive(Debug)]
pub struct Scalar {
    pub data_type: DataType,
    kind: ScalarKind,
}

#[derive(Debug)]
enum ScalarKind {
    Column(usize),
    /// A single row.
    Constant(Vector),
    Predicate(Box<Predicate>),
    Arithmetic {
        operator: ArithmeticOperator,
        left: Box<Scalar>,
        right: Box<Scalar>,
    },
    /// Of an integer or a float.
    Negate(Box<Scalar>),
    /// Of a numeric.
    Abs(Box<Scalar>),
    Conditional(Conditional),
    DecimalToFloat(Box<Scalar>),
    FloatToDecimal(Box<Scalar>),
    Cast(Box<Scalar>),
    ConvertTimeZone {
        operand: Box<Scalar>,
        time_zone: ZoneRules,
    },
    Round {
        operand: Box<Scalar>,
        rounding: Rounding,
    },
    DateTrunc {
        operand: Box<Scalar>,
        function: DateFunction,
    },
    Extract {
        operand: Box<Scalar>,
        function: DateFunction,
    },
    /// The local start of a timestamp's period, for a function that has one result for each period.
    LocalStart {
        operand: Box<Scalar>,
        function: DateFunction,
    },
    /// An expensive expression of one column, which is evaluated once for each value of that column.
    Memoized {
        column_index: usize,
        operand: Box<Scalar>,
        memo: Memo,
    },
    Call {
        call: Box<Call>,
        arguments: Vec<Scalar>,
    },
    Tabulated(DecimalTable),
    ErrorCall {
        function: ErrorFunction,
        arguments: Vec<Scalar>,
    },
    DecimalCall {
        function: DecimalFunction,
        call: Box<Call>,
        arguments: Vec<Scalar>,
    },
}

impl Scalar {
    pub fn as_column(&self) -> Option<usize> {
        match self.kind {
            ScalarKind::Column(index) => Some(index),
            _ => None,
        }
    }

    fn as_constant(&self) -> Option<&Vector> {
        match &self.kind {
            ScalarKind::Constant(constant) => Some(constant),
            _ => None,
        }
    }

    /// For a function with few results that are far apart, returns indexes and the words that they
    /// stand for.
    pub fn evaluate_to_dictionary(
        &self,
        batch: &Batch<'_>,
        active: &Bitmap,
    ) -> Result<Option<(Vector, Vec<i64>)>> {
        let ScalarKind::DateTrunc { operand, function } = &self.kind else {
            return Ok(None);
        };
        Ok(function.truncate_to_dictionary(&Operand::new(operand, batch, active)?, active.len()))
    }

    pub fn evaluate(&self, batch: &Batch<'_>, active: &Bitmap) -> Result<Rc<Vector>> {
        let evaluate = |operand: &Scalar| operand.evaluate(batch, active);
        let data_type = self.data_type;
        let vector = match &self.kind {
            ScalarKind::Column(index) => return Ok(batch.columns[*index].get_vector()),
            ScalarKind::Constant(constant) => constant.repeat(active.len()),
            ScalarKind::Predicate(predicate) => predicate.evaluate(batch, active)?.into_vector(),
            ScalarKind::Arithmetic { .. } => {
                return linear::evaluate_arithmetic(self, batch, active);
            }
            ScalarKind::Negate(operand) => {
                arithmetic::negate_vector(data_type, &evaluate(operand)?, active)?
            }
            ScalarKind::Conditional(conditional) if data_type != DataType::Numeric => {
                return conditional::evaluate_vector(conditional, data_type, batch, active);
            }
            ScalarKind::Conditional(_)
            | ScalarKind::Round { .. }
            | ScalarKind::Abs(_)
            | ScalarKind::Tabulated(_)
            | ScalarKind::DecimalCall { .. }
            | ScalarKind::FloatToDecimal(_) => {
                return self.evaluate_decimals(batch, active)?.into_vector(active);
            }
            ScalarKind::DecimalToFloat(operand) => decimal::convert_to_floats(
                operand.evaluate_decimals(batch, active)?,
                data_type,
                active,
            )?,
            ScalarKind::Cast(operand) => {
                return cast::cast_vector(operand.data_type, data_type, evaluate(operand)?, active);
            }
            ScalarKind::ConvertTimeZone { operand, time_zone } => datetime::convert_time_zone(
                operand.data_type,
                time_zone,
                &*evaluate(operand)?,
                active,
            )?,
            ScalarKind::DateTrunc { operand, function } => {
                function.truncate_vector(&Operand::new(operand, batch, active)?, active)?
            }
            ScalarKind::Extract { operand, function } => function.extract_vector(
                operand.data_type,
                &Operand::new(operand, batch, active)?,
                active,
            )?,
            ScalarKind::LocalStart { operand, function } => function.find_local_starts(
                data_type,
                &Operand::new(operand, batch, active)?,
                active,
            )?,
            ScalarKind::Memoized {
                column_index,
                operand,
                memo,
            } => {
                let key = batch.columns[*column_index].get_vector();
                let compute_rows = |rows: &[u32]| {
                    let batch = batch.gather(&Rc::new(rows.to_vec()));
                    operand
                        .evaluate(&batch, &batch.selection)
                        .map(Rc::unwrap_or_clone)
                };
                // With a memo, only one of the rows with equal keys would report its error.
                if Memo::is_dense(&key)
                    && !row_errors::is_listing_errors()
                    && active.has_ones()
                    && let Some(results) = memo.evaluate(&[&key], active, compute_rows)?
                {
                    results
                } else {
                    return evaluate(operand);
                }
            }
            ScalarKind::Call { call, arguments } if call.is_representation() => {
                crate::representation::evaluate_representations(&arguments[0], batch, active)?
            }
            ScalarKind::Call { call, arguments }
                if let [difference] = &arguments[..]
                    && let ScalarKind::Call {
                        call: subtraction,
                        arguments: times,
                    } = &difference.kind
                    && call.is_epoch_of(subtraction) =>
            {
                let times: Vec<_> = times.iter().map(evaluate).collect::<Result<_>>()?;
                match count_elapsed_seconds(&times, active) {
                    Some(seconds) => seconds,
                    None => return call.evaluate(&[subtraction.evaluate(&times, active)?], active),
                }
            }
            ScalarKind::ErrorCall {
                function,
                arguments,
            } => return row_errors::evaluate_function(*function, arguments, batch, active),
            ScalarKind::Call { call, arguments } => {
                let arguments: Vec<_> = arguments.iter().map(evaluate).collect::<Result<_>>()?;
                return row_errors::evaluate_call(call, &arguments, batch, active);
            }
        };
        Ok(Rc::new(vector))
    }
}

/// Evaluates each of `scalars` for the selected rows of `batch`.
pub fn evaluate_scalars(scalars: &[Scalar], batch: &Batch<'_>) -> Result<Vec<Rc<Vector>>> {
    scalars
        .iter()
        .map(|scalar| scalar.evaluate(batch, &batch.selection))
        .collect()
}

pub fn list_types(scalars: &[Scalar]) -> Vec<DataType> {
    scalars.iter().map(|scalar| scalar.data_type).collect()
}
