//! Checks the types of plan expressions and chooses how to evaluate them.

use std::cell::Cell;

use lakeshared_columnar::Value;
use lakeshared_plan::{
    ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Expression, ScalarFunction,
    TimeZone,
};
use lakeshared_types::Datum;
use serde::{Deserialize, Serialize};

use super::conditional::share_constant_dictionary;
use super::datetime::DateFunction;
use super::like::LikePattern;
use super::time_zone::ZoneRules;
use super::value_test::ValueTest;
use super::{Predicate, Scalar, ScalarKind, cast, list_types};
use crate::Result;
use crate::error::{check_depth, create_invalid_plan_error};
use crate::function::Call;
use crate::value::{get_storage_class, is_comparable, is_float, is_integer, is_varlena};
use crate::vector::Vector;

/// The values for which an expression can refuse the query, from fewest to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RefusalRisk {
    #[default]
    None,
    ToastPointers,
    AnyValue,
}

/// Compiles expressions over the columns of one operator's input.
pub struct ExpressionCompiler<'a> {
    input_types: &'a [DataType],
    refusal_risk: Cell<RefusalRisk>,
    depth: Cell<usize>,
}

impl ExpressionCompiler<'_> {
    pub fn new(input_types: &[DataType]) -> ExpressionCompiler<'_> {
        ExpressionCompiler {
            input_types,
            refusal_risk: Cell::default(),
            depth: Cell::new(0),
        }
    }

    /// Returns the highest risk among the expressions compiled so far.
    pub fn get_refusal_risk(&self) -> RefusalRisk {
        self.refusal_risk.get()
    }

    fn add_refusal_risk(&self, is_present: bool, risk: RefusalRisk) {
        if is_present {
            self.refusal_risk.set(self.get_refusal_risk().max(risk));
        }
    }

    pub fn compile_scalars(&self, expressions: &[Expression]) -> Result<Vec<Scalar>> {
        expressions
            .iter()
            .map(|expression| self.compile_scalar(expression))
            .collect()
    }

    pub fn compile_predicates(&self, expressions: &[Expression]) -> Result<Vec<Predicate>> {
        expressions
            .iter()
            .map(|expression| self.compile_predicate(expression))
            .collect()
    }

    /// Compiles an expression whose values are compared or hashed.
    pub fn compile_comparable(&self, expression: &Expression) -> Result<Scalar> {
        Ok(*self.compile_operand(expression, is_comparable)?)
    }

    pub fn compile_scalar(&self, expression: &Expression) -> Result<Scalar> {
        self.descend(|| self.compile_scalar_node(expression))
    }

    pub fn compile_predicate(&self, expression: &Expression) -> Result<Predicate> {
        self.descend(|| self.compile_predicate_node(expression))
    }

    fn descend<T>(&self, compile: impl FnOnce() -> Result<T>) -> Result<T> {
        let depth = self.depth.get();
        check_depth(depth)?;
        self.depth.set(depth + 1);
        let result = compile();
        self.depth.set(depth);
        result
    }

    fn compile_scalar_node(&self, expression: &Expression) -> Result<Scalar> {
        let (data_type, kind) = match expression {
            &Expression::Column(index) => {
                let data_type = self.input_types.get(index);
                let create_error = || create_invalid_plan_error(format!("no input column {index}"));
                (
                    *data_type.ok_or_else(create_error)?,
                    ScalarKind::Column(index),
                )
            }
            Expression::Constant { data_type, value } => {
                check_datum(*data_type, value)?;
                let constant = Vector::from_value(get_storage_class(*data_type), value.into());
                (*data_type, ScalarKind::Constant(constant))
            }
            Expression::Arithmetic {
                operator,
                result_type,
                left,
                right,
            } => (
                *result_type,
                self.compile_arithmetic(*operator, *result_type, left, right)?,
            ),
            Expression::Negate(operand) => {
                let operand = self.compile_operand(operand, is_number)?;
                (operand.data_type, ScalarKind::Negate(operand))
            }
            Expression::Case {
                branches,
                otherwise,
            } => return self.compile_case(branches, otherwise),
            Expression::Coalesce(operands) => {
                let operands = self.compile_scalars(operands)?;
                (
                    get_common_type(operands.iter())?,
                    ScalarKind::Coalesce(operands),
                )
            }
            &Expression::Cast {
                ref operand,
                target_type,
            } => {
                let is_valid = |source_type| cast::is_supported(source_type, target_type);
                (
                    target_type,
                    ScalarKind::Cast(self.compile_operand(operand, is_valid)?),
                )
            }
            &Expression::Round { ref operand, scale } => {
                let operand = self.compile_operand(operand, |found| found == DataType::Numeric)?;
                (DataType::Numeric, ScalarKind::Round { operand, scale })
            }
            Expression::DateTrunc {
                unit,
                operand,
                time_zone,
            } => {
                let (operand, function) = self.compile_date_function(*unit, operand, time_zone)?;
                check_plan(operand.data_type != DataType::Date, "date_trunc of a Date")?;
                (
                    operand.data_type,
                    ScalarKind::DateTrunc { operand, function },
                )
            }
            Expression::Extract {
                unit,
                operand,
                time_zone,
            } => {
                let (operand, function) = self.compile_date_function(*unit, operand, time_zone)?;
                function.check_extractable(operand.data_type)?;
                (DataType::Numeric, ScalarKind::Extract { operand, function })
            }
            Expression::ConvertTimeZone { operand, time_zone } => {
                self.compile_zone_conversion(operand, time_zone)?
            }
            Expression::Call {
                function,
                arguments,
            } => self.compile_call(function, arguments)?,
            Expression::Compare { .. }
            | Expression::And(_)
            | Expression::Or(_)
            | Expression::Not(_)
            | Expression::IsNull(_)
            | Expression::InList { .. }
            | Expression::Like { .. } => (
                DataType::Bool,
                ScalarKind::Predicate(Box::new(self.compile_predicate(expression)?)),
            ),
        };
        Ok(Scalar { data_type, kind })
    }

    fn compile_predicate_node(&self, expression: &Expression) -> Result<Predicate> {
        Ok(match expression {
            Expression::Compare {
                operator,
                left,
                right,
            } => self.compile_comparison(*operator, left, right)?,
            Expression::And(operands) => Predicate::And(self.compile_predicates(operands)?),
            Expression::Or(operands) => Predicate::Or(self.compile_predicates(operands)?),
            Expression::Not(operand) => Predicate::Not(Box::new(self.compile_predicate(operand)?)),
            Expression::IsNull(operand) => Predicate::IsNull(self.compile_scalar(operand)?),
            Expression::InList { operand, values } => {
                let operand = self.compile_comparable(operand)?;
                values
                    .iter()
                    .try_for_each(|value| check_datum(operand.data_type, value))?;
                if values.is_empty() {
                    // An empty list gives false even for NULL, after evaluating the operand.
                    let constant_false = Predicate::Or(Vec::new());
                    return Ok(Predicate::And(vec![
                        Predicate::IsNull(operand),
                        constant_false,
                    ]));
                }
                let test = ValueTest::from_list(operand.data_type, values)?;
                Predicate::Test { operand, test }
            }
            Expression::Like { operand, pattern } => {
                let operand = self.compile_comparable(operand)?;
                check_plan(operand.data_type == DataType::Text, "LIKE needs Text")?;
                Predicate::Test {
                    operand,
                    test: ValueTest::Like(LikePattern::parse(pattern)?),
                }
            }
            _ => Predicate::Test {
                operand: *self.compile_operand(expression, |found| found == DataType::Bool)?,
                test: ValueTest::Compare {
                    operator: ComparisonOperator::NotEqual,
                    constant: Datum::Word(0),
                },
            },
        })
    }

    fn compile_operand(
        &self,
        expression: &Expression,
        is_valid: impl Fn(DataType) -> bool,
    ) -> Result<Box<Scalar>> {
        let scalar = self.compile_scalar(expression)?;
        if !is_valid(scalar.data_type) {
            let reason = format!("{:?} is not a valid operand type here", scalar.data_type);
            return Err(create_invalid_plan_error(reason));
        }
        self.add_refusal_risk(is_varlena(scalar.data_type), RefusalRisk::ToastPointers);
        Ok(Box::new(scalar))
    }

    fn compile_arithmetic(
        &self,
        operator: ArithmeticOperator,
        result_type: DataType,
        left: &Expression,
        right: &Expression,
    ) -> Result<ScalarKind> {
        let is_float_modulo = is_float(result_type) && operator == ArithmeticOperator::Modulo;
        let is_valid =
            |found| is_number(found) && are_compatible(found, result_type) && !is_float_modulo;
        Ok(ScalarKind::Arithmetic {
            operator,
            left: self.compile_operand(left, is_valid)?,
            right: self.compile_operand(right, is_valid)?,
        })
    }

    fn compile_comparison(
        &self,
        operator: ComparisonOperator,
        left: &Expression,
        right: &Expression,
    ) -> Result<Predicate> {
        let (left, right) = (
            self.compile_comparable(left)?,
            self.compile_comparable(right)?,
        );
        check_compatible(left.data_type, right.data_type)?;
        let get_constant = |scalar: &Scalar| {
            let value = scalar.as_constant()?.get_value(0);
            (value != Value::Null).then(|| value.to_datum())
        };
        let (operand, operator, constant) = match (get_constant(&left), get_constant(&right)) {
            (_, Some(constant)) => (left, operator, constant),
            (Some(constant), None) => (right, swap_operands(operator), constant),
            (None, None) => {
                return Ok(Predicate::Compare {
                    operator,
                    left,
                    right,
                });
            }
        };
        Ok(Predicate::Test {
            operand,
            test: ValueTest::Compare { operator, constant },
        })
    }

    fn compile_case(
        &self,
        branches: &[(Expression, Expression)],
        otherwise: &Expression,
    ) -> Result<Scalar> {
        let compile_branch = |(condition, result): &(Expression, Expression)| {
            Ok((
                self.compile_predicate(condition)?,
                self.compile_scalar(result)?,
            ))
        };
        let mut branches = branches
            .iter()
            .map(compile_branch)
            .collect::<Result<Vec<_>>>()?;
        let mut otherwise = Box::new(self.compile_scalar(otherwise)?);
        let mut results: Vec<&mut Scalar> = branches.iter_mut().map(|(_, result)| result).collect();
        results.push(&mut otherwise);
        let data_type = get_common_type(results.iter().map(|result| &**result))?;
        if data_type == DataType::Text {
            share_constant_dictionary(results);
        }
        Ok(Scalar {
            data_type,
            kind: ScalarKind::Case {
                branches,
                otherwise,
            },
        })
    }

    fn compile_call(
        &self,
        function: &ScalarFunction,
        arguments: &[Expression],
    ) -> Result<(DataType, ScalarKind)> {
        let arguments = self.compile_scalars(arguments)?;
        let call = Box::new(Call::new(function, list_types(&arguments))?);
        self.add_refusal_risk(call.reads_varlena(), RefusalRisk::ToastPointers);
        self.add_refusal_risk(call.can_refuse_inline_value(), RefusalRisk::AnyValue);
        Ok((call.result_type, ScalarKind::Call { call, arguments }))
    }

    fn compile_zone_conversion(
        &self,
        operand: &Expression,
        time_zone: &TimeZone,
    ) -> Result<(DataType, ScalarKind)> {
        let is_valid = |found| matches!(found, DataType::Timestamp | DataType::TimestampTz);
        let operand = self.compile_operand(operand, is_valid)?;
        let data_type = match operand.data_type {
            DataType::Timestamp => DataType::TimestampTz,
            _ => DataType::Timestamp,
        };
        let time_zone = ZoneRules::new(time_zone.clone());
        Ok((
            data_type,
            ScalarKind::ConvertTimeZone { operand, time_zone },
        ))
    }

    fn compile_date_function(
        &self,
        unit: DateUnit,
        operand: &Expression,
        time_zone: &Option<TimeZone>,
    ) -> Result<(Box<Scalar>, DateFunction)> {
        let is_valid = |found| match time_zone {
            Some(_) => found == DataType::TimestampTz,
            None => matches!(found, DataType::Date | DataType::Timestamp),
        };
        Ok((
            self.compile_operand(operand, is_valid)?,
            DateFunction::new(unit, time_zone.clone()),
        ))
    }
}

pub fn check_compatible(left: DataType, right: DataType) -> Result<()> {
    if are_compatible(left, right) {
        return Ok(());
    }
    Err(create_invalid_plan_error(format!(
        "{left:?} and {right:?} cannot be compared"
    )))
}

fn are_compatible(left: DataType, right: DataType) -> bool {
    left == right || (is_integer(left) && is_integer(right))
}

fn is_number(data_type: DataType) -> bool {
    is_integer(data_type) || is_float(data_type) || data_type == DataType::Numeric
}

fn check_plan(is_valid: bool, reason: &str) -> Result<()> {
    if is_valid {
        Ok(())
    } else {
        Err(create_invalid_plan_error(reason))
    }
}

fn check_datum(data_type: DataType, datum: &Datum) -> Result<()> {
    let is_valid =
        *datum == Datum::Null || matches!(datum, Datum::Word(_)) == data_type.is_by_value();
    check_plan(
        is_valid,
        "a constant does not have the representation of its type",
    )
}

fn get_common_type<'a>(scalars: impl Iterator<Item = &'a Scalar>) -> Result<DataType> {
    let mut types = scalars.map(|scalar| scalar.data_type);
    let common_type = types
        .next()
        .filter(|&first| types.all(|other| other == first));
    common_type.ok_or_else(|| create_invalid_plan_error("alternatives need one common type"))
}

fn swap_operands(operator: ComparisonOperator) -> ComparisonOperator {
    match operator {
        ComparisonOperator::Less => ComparisonOperator::Greater,
        ComparisonOperator::LessOrEqual => ComparisonOperator::GreaterOrEqual,
        ComparisonOperator::Greater => ComparisonOperator::Less,
        ComparisonOperator::GreaterOrEqual => ComparisonOperator::LessOrEqual,
        ComparisonOperator::Equal | ComparisonOperator::NotEqual => operator,
    }
}
