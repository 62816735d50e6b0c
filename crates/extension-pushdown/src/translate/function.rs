//! Functions, casts and arithmetic operators.

use lakeshared_plan::{ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Expression};
use pgrx::FromDatum;
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{Function, check_collation, get_function};
use super::comparison::{Operand, build_operator_error, unify_operand_types};
use super::expression::{build_null, get_expression_type, negate_if};
use super::time_zone::{get_named_time_zone, get_session_time_zone};
use super::{Translator, Unsupported};
use crate::nodes::{Expr, read_c_string};

/// The largest absolute scale that scan nodes round to, which is that of a `numeric` type modifier.
const MAX_ROUND_SCALE: u32 = 1000;

pub(super) fn build_function_error(function_oid: Oid) -> Unsupported {
    // SAFETY: The function returns a C string.
    let name = unsafe { read_c_string(pg_sys::format_procedure(function_oid)) };
    Unsupported::new(format!("function {name}"))
}

/// Returns whether `node` is allowed arithmetic or an allowed explicit cast.
pub(super) fn is_fallible_call(node: Expr) -> bool {
    if let Some(operation) = node.downcast::<pg_sys::OpExpr>() {
        // SAFETY: The function looks the operator up in the system cache.
        let function = get_function(unsafe { pg_sys::get_opcode(operation.opno) });
        return matches!(function, Some(Function::Arithmetic(_) | Function::Negate));
    }
    node.downcast::<pg_sys::FuncExpr>().is_some_and(|call| {
        call.funcformat != pg_sys::CoercionForm::COERCE_IMPLICIT_CAST
            && matches!(
                get_function(call.funcid),
                Some(Function::Arithmetic(_) | Function::Cast)
            )
    })
}

fn parse_date_unit(name: &[u8]) -> Result<DateUnit, Unsupported> {
    let name = String::from_utf8_lossy(name).to_ascii_lowercase();
    Ok(match name.as_str() {
        "second" | "seconds" => DateUnit::Second,
        "minute" | "minutes" => DateUnit::Minute,
        "hour" | "hours" => DateUnit::Hour,
        "day" | "days" => DateUnit::Day,
        "week" | "weeks" => DateUnit::Week,
        "month" | "months" => DateUnit::Month,
        "quarter" => DateUnit::Quarter,
        "year" | "years" => DateUnit::Year,
        _ => return Err(Unsupported::new(format!("the unit {name:?}"))),
    })
}

impl Translator {
    /// Translates `call`, an operator or function expression that calls `function_oid`.
    pub(super) fn translate_function(
        &mut self,
        function_oid: Oid,
        arguments: &[Expr],
        collation: Oid,
        call: Expr,
    ) -> Result<Expression, Unsupported> {
        let Some(function) = get_function(function_oid) else {
            return Err(match call.downcast::<pg_sys::OpExpr>() {
                Some(operation) => build_operator_error(operation.opno),
                None => build_function_error(function_oid),
            });
        };
        let result_type = get_expression_type(call);
        self.can_raise_error |= !matches!(function, Function::Like | Function::NotLike);
        match function {
            Function::Arithmetic(operator) => {
                self.translate_arithmetic(operator, arguments, result_type)
            }
            Function::Negate => Ok(Expression::Negate(Box::new(
                self.translate_expression(arguments[0])?,
            ))),
            Function::Cast => Ok(self.translate_operand(arguments[0])?.cast_to(result_type)),
            Function::ConvertTimeZone => {
                self.translate_time_zone_conversion(arguments, result_type)
            }
            Function::Round => self.translate_round(arguments),
            Function::Like => self.translate_like(arguments, collation),
            Function::NotLike => Ok(negate_if(true, self.translate_like(arguments, collation)?)),
            Function::DateTrunc | Function::Extract => {
                self.translate_date_function(function, arguments, result_type)
            }
        }
    }

    fn translate_arithmetic(
        &mut self,
        operator: ArithmeticOperator,
        operands: &[Expr],
        result_type: DataType,
    ) -> Result<Expression, Unsupported> {
        let left = self.translate_operand(operands[0])?;
        let right = self.translate_operand(operands[1])?;
        let (left, right) = unify_operand_types(left, right)?;
        Ok(Expression::Arithmetic {
            operator,
            result_type,
            left: Box::new(left),
            right: Box::new(right),
        })
    }

    /// `arguments` are an optional zone name and the value.
    fn translate_time_zone_conversion(
        &mut self,
        arguments: &[Expr],
        result_type: DataType,
    ) -> Result<Expression, Unsupported> {
        let operand = self.translate_operand(arguments[arguments.len() - 1])?;
        let time_zone = match *arguments {
            [name, _] => match self.get_constant_text(name)? {
                Some(name) => get_named_time_zone(name)?,
                None => return Ok(build_null(result_type)),
            },
            _ => get_session_time_zone()?,
        };
        let (source_type, data_type) = match operand.data_type {
            DataType::TimestampTz => (DataType::TimestampTz, DataType::Timestamp),
            _ => (DataType::Timestamp, DataType::TimestampTz),
        };
        let expression = Expression::ConvertTimeZone {
            operand: Box::new(operand.cast_to(source_type)),
            time_zone,
        };
        Ok(Operand {
            expression,
            data_type,
        }
        .cast_to(result_type))
    }

    fn translate_round(&mut self, arguments: &[Expr]) -> Result<Expression, Unsupported> {
        let operand = Box::new(self.translate_expression(arguments[0])?);
        let scale = match arguments.get(1) {
            Some(&node) => self
                .get_constant_value(node)?
                .map(|scale| scale.value() as i32),
            None => Some(0),
        };
        match scale {
            None => Ok(build_null(DataType::Numeric)),
            Some(scale) if scale.unsigned_abs() <= MAX_ROUND_SCALE => {
                Ok(Expression::Round { operand, scale })
            }
            Some(scale) => Err(Unsupported::new(format!("rounding to scale {scale}"))),
        }
    }

    fn get_constant_text(&mut self, node: Expr) -> Result<Option<Vec<u8>>, Unsupported> {
        let value = self.get_constant_value(node)?;
        // SAFETY: The callers pass `text` arguments, which have the layout of `bytea`.
        Ok(value.and_then(|value| unsafe { Vec::<u8>::from_datum(value, false) }))
    }

    fn translate_like(
        &mut self,
        operands: &[Expr],
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The function reads a global variable.
        if unsafe { pg_sys::GetDatabaseEncoding() } != pg_sys::pg_enc::PG_UTF8 as i32 {
            return Err(Unsupported::new(
                "LIKE in a database encoding other than UTF8",
            ));
        }
        check_collation(DataType::Text, ComparisonOperator::Equal, collation)?;
        let operand = Box::new(self.translate_expression(operands[0])?);
        let Some(pattern) = self.get_constant_text(operands[1])? else {
            return Ok(build_null(DataType::Bool));
        };
        // Whether such a pattern raises an error depends on how far matching gets in each row.
        if pattern
            .iter()
            .rev()
            .take_while(|&&byte| byte == b'\\')
            .count()
            % 2
            == 1
        {
            return Err(Unsupported::new(
                "a LIKE pattern that ends with the escape character",
            ));
        }
        Ok(Expression::Like { operand, pattern })
    }

    fn translate_date_function(
        &mut self,
        function: Function,
        arguments: &[Expr],
        result_type: DataType,
    ) -> Result<Expression, Unsupported> {
        let operand_type = get_expression_type(arguments[1]);
        let operand = Box::new(self.translate_expression(arguments[1])?);
        let Some(unit_name) = self.get_constant_text(arguments[0])? else {
            return Ok(build_null(result_type));
        };
        let unit = parse_date_unit(&unit_name)?;
        let needs_time_zone = operand_type == DataType::TimestampTz;
        let time_zone = needs_time_zone.then(get_session_time_zone).transpose()?;
        match (function, unit, operand_type) {
            (Function::DateTrunc, ..) => Ok(Expression::DateTrunc {
                unit,
                operand,
                time_zone,
            }),
            (_, DateUnit::Second | DateUnit::Week, _)
            | (_, DateUnit::Minute | DateUnit::Hour, DataType::Date) => {
                Err(Unsupported::new(format!("extracting the unit {unit:?}")))
            }
            _ => Ok(Expression::Extract {
                unit,
                operand,
                time_zone,
            }),
        }
    }
}
