//! Checks the types of plan expressions and chooses how to evaluate them.

use std::cell::Cell;

use lakeshared_columnar::{StorageClass, Value};
use lakeshared_pgformat::varlena::append_packed;
use lakeshared_plan::{
    ArithmeticOperator, ComparisonOperator, DataType, DateUnit, ErrorFunction, Expression,
    MISSING_VALUE_SQLSTATE, NumberFunction, ScalarFunction, TimeFunction, TimeZone,
};
use lakeshared_types::Datum;
use serde::{Deserialize, Serialize};

use super::conditional::{Conditional, share_constant_dictionary};
use super::datetime::DateFunction;
use super::decimal_call::DecimalFunction;
use super::decimal_table::{DecimalTable, is_costly_decimal};
use super::like::LikePattern;
use super::rounding::Rounding;
use super::time_zone::ZoneRules;
use super::value_test::ValueTest;
use super::{Predicate, Scalar, ScalarKind, cast, list_types};
use crate::Result;
use crate::error::{check_depth, create_invalid_plan_error};
use crate::function::{Call, Memo, find_format_unit};
use crate::numeric::Direction;
use crate::value::{
    get_payload, get_storage_class, is_comparable, is_float, is_integer, is_varlena,
};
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
    /// The number of compiled operations that cost much more than a table lookup.
    expensive_count: Cell<usize>,
    /// A memo would hide rows from these calls, which report all rows that have an error.
    raise_count: Cell<usize>,
    /// Whether an enclosing expression gets a table, which covers its parts.
    is_inside_table: Cell<bool>,
}

impl ExpressionCompiler<'_> {
    pub fn new(input_types: &[DataType]) -> ExpressionCompiler<'_> {
        ExpressionCompiler {
            input_types,
            refusal_risk: Cell::default(),
            depth: Cell::new(0),
            expensive_count: Cell::new(0),
            raise_count: Cell::new(0),
            is_inside_table: Cell::new(false),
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
        let (expensive_count, raise_count) = (self.expensive_count.get(), self.raise_count.get());
        let column_index = find_only_column(expression);
        let is_table_candidate =
            column_index.is_some() && !self.is_inside_table.get() && is_costly_decimal(expression);
        self.is_inside_table
            .update(|is_inside| is_inside ^ is_table_candidate);
        let scalar = self.descend(|| self.compile_scalar_node(expression));
        self.is_inside_table
            .update(|is_inside| is_inside ^ is_table_candidate);
        let scalar = scalar?;
        let has_special_consumers =
            scalar.is_likely_wide() || matches!(scalar.kind, ScalarKind::DateTrunc { .. });
        let is_memoized = self.expensive_count.get() > expensive_count && !has_special_consumers;
        let Some(column_index) = column_index.filter(|_| {
            (is_memoized || is_table_candidate) && self.raise_count.get() == raise_count
        }) else {
            return Ok(scalar);
        };
        Ok(Scalar {
            data_type: scalar.data_type,
            kind: match is_memoized {
                true => ScalarKind::Memoized {
                    column_index,
                    operand: Box::new(scalar),
                    memo: Memo::default(),
                },
                false => ScalarKind::Tabulated(DecimalTable::new(scalar, column_index)),
            },
        })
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
                (operand.data_type, build_negation(operand))
            }
            Expression::Case {
                branches,
                otherwise,
            } => return self.compile_case(branches, otherwise),
            Expression::Coalesce(operands) => {
                let operands = self.compile_scalars(operands)?;
                (
                    get_common_type(operands.iter())?,
                    ScalarKind::Conditional(Conditional::Coalesce(operands)),
                )
            }
            Expression::Cast {
                operand,
                target_type: DataType::Date,
            } if matches!(**operand, Expression::ConvertTimeZone { .. }) => {
                self.compile_local_date(operand)?
            }
            &Expression::Cast {
                ref operand,
                target_type,
            } => {
                let is_valid = |source_type| cast::is_supported(source_type, target_type);
                let mut operand = self.compile_operand(operand, is_valid)?;
                if operand.data_type == target_type {
                    return Ok(*operand);
                } else if operand.data_type == DataType::Numeric {
                    let kind = ScalarKind::Round {
                        operand,
                        rounding: Rounding::new(Direction::Nearest, 0),
                    };
                    operand = Box::new(Scalar {
                        data_type: DataType::Numeric,
                        kind,
                    });
                }
                (target_type, ScalarKind::Cast(operand))
            }
            &Expression::Round { ref operand, scale } => {
                let operand = self.compile_operand(operand, |found| found == DataType::Numeric)?;
                (
                    DataType::Numeric,
                    ScalarKind::Round {
                        operand,
                        rounding: Rounding::new(Direction::Nearest, scale),
                    },
                )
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
                    // An empty list gives false even for NULL.
                    return Ok(Predicate::Or(Vec::new()));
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
        if left.is_likely_wide() || right.is_likely_wide() {
            return Ok(Predicate::CompareFormulas {
                operator,
                left,
                right,
            });
        }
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
            kind: ScalarKind::Conditional(Conditional::Case {
                branches,
                otherwise,
            }),
        })
    }

    fn compile_call(
        &self,
        function: &ScalarFunction,
        arguments: &[Expression],
    ) -> Result<(DataType, ScalarKind)> {
        if let &ScalarFunction::MissingValue { index, data_type } = function {
            let mut error = Vec::new();
            append_packed(
                &mut error,
                format!("{MISSING_VALUE_SQLSTATE}{index}").as_bytes(),
            );
            let error = Expression::Constant {
                data_type: DataType::Text,
                value: Datum::Bytes(error),
            };
            let function = ScalarFunction::Error(ErrorFunction::Raise);
            return self.compile_call(&function, &[Expression::from_null(data_type), error]);
        }
        let mut arguments = self.compile_scalars(arguments)?;
        let mut call = Box::new(Call::new(function, list_types(&arguments))?);
        if let &ScalarFunction::Error(function) = function {
            (self.raise_count)
                .update(|count| count + usize::from(function == ErrorFunction::Raise));
            return Ok((
                call.result_type,
                ScalarKind::ErrorCall {
                    function,
                    arguments,
                },
            ));
        }
        if let Some(function) = coarsen_time_argument(function, &mut arguments) {
            *call = Call::new(&function, list_types(&arguments))?;
        }
        let decimal_function = DecimalFunction::from_call(function, &arguments);
        let is_expensive = decimal_function.is_none()
            && matches!(
                function,
                ScalarFunction::Postgres(_)
                    | ScalarFunction::Time(
                        TimeFunction::AddInterval | TimeFunction::SubtractInterval,
                        _
                    )
            );
        self.expensive_count
            .update(|count| count + usize::from(is_expensive));
        call.set_constant_arguments(|index| arguments[index].as_constant().is_some());
        self.add_refusal_risk(call.reads_varlena(), RefusalRisk::ToastPointers);
        self.add_refusal_risk(call.can_refuse_inline_value(), RefusalRisk::AnyValue);
        let result_type = call.result_type;
        let Some(function) = decimal_function else {
            return Ok((result_type, specialize_call(function, call, arguments)));
        };
        let (data_type, kind) = (
            DataType::Numeric,
            ScalarKind::DecimalCall {
                function,
                call,
                arguments,
            },
        );
        Ok(match function {
            DecimalFunction::WidthBucket => (
                DataType::Int4,
                ScalarKind::Cast(Box::new(Scalar { data_type, kind })),
            ),
            _ => (data_type, kind),
        })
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
        self.expensive_count.update(|count| count + 1);
        let time_zone = ZoneRules::new(time_zone.clone());
        Ok((
            data_type,
            ScalarKind::ConvertTimeZone { operand, time_zone },
        ))
    }

    /// The local `Timestamp`, which `conversion` would return, can be out of range.
    fn compile_local_date(&self, conversion: &Expression) -> Result<(DataType, ScalarKind)> {
        let Expression::ConvertTimeZone { operand, time_zone } = conversion else {
            unreachable!("the caller passes a conversion")
        };
        let time_zone = Some(time_zone.clone());
        let (operand, function) = self.compile_date_function(DateUnit::Day, operand, &time_zone)?;
        let midnight = Scalar {
            data_type: DataType::Timestamp,
            kind: ScalarKind::LocalStart { operand, function },
        };
        Ok((DataType::Date, ScalarKind::Cast(Box::new(midnight))))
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

fn find_only_column(expression: &Expression) -> Option<usize> {
    let mut column_indexes = Vec::new();
    expression.visit_columns(&mut |index| column_indexes.push(index));
    column_indexes.dedup();
    column_indexes.pop().filter(|_| column_indexes.is_empty())
}

fn build_negation(operand: Box<Scalar>) -> ScalarKind {
    if operand.data_type != DataType::Numeric {
        return ScalarKind::Negate(operand);
    }
    let zero = Vector::from_value(
        StorageClass::Numeric,
        Value::Scaled {
            mantissa: 0,
            scale: 0,
        },
    );
    ScalarKind::Arithmetic {
        operator: ArithmeticOperator::Subtract,
        left: Box::new(Scalar {
            data_type: DataType::Numeric,
            kind: ScalarKind::Constant(zero),
        }),
        right: operand,
    }
}

/// If `function` has one result for each period of local time, replaces its timestamp by the start of
/// that period, which repeats. Returns the function of the new arguments.
fn coarsen_time_argument(
    function: &ScalarFunction,
    arguments: &mut Vec<Scalar>,
) -> Option<ScalarFunction> {
    use TimeFunction::{DayOfWeek, DayOfYear, Format, IsoDayOfWeek, IsoWeek};
    let ScalarFunction::Time(function, time_zone) = function else {
        return None;
    };
    let unit = match function {
        _ if arguments[0].data_type == DataType::Date => return None,
        DayOfWeek | DayOfYear | IsoDayOfWeek | IsoWeek => DateUnit::Day,
        Format => find_format_unit(&get_payload(arguments[1].as_constant()?.get_value(0)).ok()?)?,
        _ => return None,
    };
    let data_type = match unit {
        DateUnit::Hour | DateUnit::Minute => DataType::Timestamp,
        _ => DataType::Date,
    };
    let kind = ScalarKind::LocalStart {
        operand: Box::new(arguments.remove(0)),
        function: DateFunction::new(unit, time_zone.clone()),
    };
    arguments.insert(0, Scalar { data_type, kind });
    Some(ScalarFunction::Time(*function, None))
}

/// Replaces `call`, which has checked the types of `arguments`, by a dedicated operator if any.
fn specialize_call(
    function: &ScalarFunction,
    call: Box<Call>,
    mut arguments: Vec<Scalar>,
) -> ScalarKind {
    use NumberFunction::{Abs, Ceil, Constrain, Convert, Floor, Truncate};
    use ScalarFunction::{Greatest, Least, Number};
    const NUMERIC: Option<DataType> = Some(DataType::Numeric);

    let first_type = arguments.first().map(|argument| argument.data_type);
    let mut take_operand = || Box::new(arguments.remove(0));
    let rounding = match (function, first_type) {
        (Greatest | Least, _) => {
            let operator = match function {
                Greatest => ComparisonOperator::GreaterOrEqual,
                _ => ComparisonOperator::LessOrEqual,
            };
            return ScalarKind::Conditional(Conditional::Extremum {
                operator,
                operands: arguments,
            });
        }
        (Number(Abs), NUMERIC) => return ScalarKind::Abs(take_operand()),
        (Number(Convert(DataType::Float4 | DataType::Float8)), NUMERIC) => {
            return ScalarKind::DecimalToFloat(take_operand());
        }
        (Number(Convert(DataType::Numeric)), Some(DataType::Float4 | DataType::Float8)) => {
            return ScalarKind::FloatToDecimal(take_operand());
        }
        (Number(Floor), NUMERIC) => Rounding::new(Direction::Down, 0),
        (Number(Ceil), NUMERIC) => Rounding::new(Direction::Up, 0),
        (&Number(Truncate { scale }), NUMERIC) => Rounding::new(Direction::Zero, scale),
        (&Number(Constrain { precision, scale }), _) => Rounding {
            precision: Some(precision),
            ..Rounding::new(Direction::Nearest, scale.into())
        },
        _ => return ScalarKind::Call { call, arguments },
    };
    ScalarKind::Round {
        operand: take_operand(),
        rounding,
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
