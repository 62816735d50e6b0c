//! Functions, casts and arithmetic operators.

use lakeshared_plan::{
    ArithmeticOperator, DataType, DateUnit, Expression, JsonbFunction, NumberFunction,
    ScalarFunction, TimeFunction, split_format_item,
};
use lakeshared_types::Datum;
use pgrx::FromDatum;
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{Function, check_utf8_encoding, get_function, is_opaque};
use super::call::{build_call, get_scalar_function};
use super::comparison::{Operand, build_operator_error, copy_array_elements, unify_operand_types};
use super::expression::{build_null, get_expression_type, negate_if};
use super::locale::get_character_rules;
use super::time_zone::{get_named_time_zone, get_session_time_zone};
use super::{Translator, Unsupported};
use crate::nodes::{Expr, read_c_string};

/// The largest absolute scale that scan nodes round to, which is that of a `numeric` type modifier.
const MAX_ROUND_SCALE: u32 = 1000;
const TYPE_MODIFIER_OFFSET: i32 = pg_sys::VARHDRSZ as i32;

pub(super) fn build_function_error(function_oid: Oid) -> Unsupported {
    // SAFETY: The function returns a C string.
    let name = unsafe { read_c_string(pg_sys::format_procedure(function_oid)) };
    Unsupported::new(format!("function {name}"))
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

/// Returns the function for a field of `extract` that has no `DateUnit`.
fn parse_derived_field(name: &[u8]) -> Option<TimeFunction> {
    Some(match name.to_ascii_lowercase().as_slice() {
        b"epoch" => TimeFunction::Epoch,
        b"dow" => TimeFunction::DayOfWeek,
        b"isodow" => TimeFunction::IsoDayOfWeek,
        b"doy" => TimeFunction::DayOfYear,
        b"week" => TimeFunction::IsoWeek,
        _ => return None,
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
        let result_type = get_expression_type(call);
        if let Some(function) = get_scalar_function(function_oid, result_type) {
            return self.translate_call(function, arguments, collation);
        } else if matches!(
            function_oid.to_u32(),
            pg_sys::F_SUBSTRING_TEXT_TEXT
                | pg_sys::F_REGEXP_REPLACE_TEXT_TEXT_TEXT
                | pg_sys::F_REGEXP_REPLACE_TEXT_TEXT_TEXT_TEXT
        ) {
            return self.translate_regex_function(arguments, collation);
        }
        let Some(function) = get_function(function_oid) else {
            return Err(match call.downcast::<pg_sys::OpExpr>() {
                Some(operation) => build_operator_error(operation.opno),
                None => build_function_error(function_oid),
            });
        };
        self.can_raise_error |= !matches!(
            function,
            Function::Match { .. } | Function::ConvertCase(_) | Function::JsonbPath(_)
        );
        match function {
            Function::Arithmetic(operator) => {
                self.translate_arithmetic(operator, arguments, result_type)
            }
            Function::Negate => Ok(Expression::Negate(Box::new(
                self.translate_expression(arguments[0])?,
            ))),
            Function::Cast => {
                let mut operand = self.translate_operand(arguments[0])?;
                // Without this cast, scan nodes would skip the range check of the `timestamp`.
                if let Expression::ConvertTimeZone { .. } = operand.expression {
                    operand.expression = operand.expression.cast_to(operand.data_type);
                }
                Ok(operand.cast_to(result_type))
            }
            Function::ConvertTimeZone => {
                self.translate_time_zone_conversion(arguments, result_type)
            }
            Function::Round | Function::Truncate | Function::Constrain => {
                self.translate_rounding(function, arguments)
            }
            Function::FormatTime => self.translate_time_format(arguments),
            Function::ConvertCase(case) => {
                let function = get_character_rules(collation)?.get_case_conversion(case)?;
                self.translate_call(ScalarFunction::Text(function), arguments, collation)
            }
            Function::Match {
                is_regex,
                is_negated,
                ignores_case,
            } => {
                let translate = if is_regex {
                    Self::translate_regex_match
                } else {
                    Self::translate_like
                };
                Ok(negate_if(
                    is_negated,
                    translate(self, arguments, ignores_case, collation)?,
                ))
            }
            Function::JsonbPath(function) => self.translate_jsonb_path(function, arguments),
            Function::Extract if result_type == DataType::Float8 => {
                let field = self.translate_date_function(function, arguments, result_type)?;
                Ok(match field {
                    Expression::Constant { .. } => field,
                    _ => build_call(
                        ScalarFunction::Number(NumberFunction::Convert(result_type)),
                        vec![field],
                    ),
                })
            }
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

    /// Translates `round`, `trunc` and the cast to a `numeric` type modifier.
    fn translate_rounding(
        &mut self,
        function: Function,
        arguments: &[Expr],
    ) -> Result<Expression, Unsupported> {
        let operand = self.translate_expression(arguments[0])?;
        let modifier = match arguments.get(1) {
            Some(&node) => self
                .get_constant_value(node)?
                .map(|value| value.value() as i32),
            None => Some(0),
        };
        let function = match (function, modifier) {
            (_, None) => return Ok(build_null(DataType::Numeric)),
            (Function::Constrain, Some(modifier @ TYPE_MODIFIER_OFFSET..)) => {
                let bits = modifier - TYPE_MODIFIER_OFFSET;
                // The scale is the low 11 bits, with a sign.
                NumberFunction::Constrain {
                    precision: (bits >> 16) as u16,
                    scale: (bits as i16) << 5 >> 5,
                }
            }
            (Function::Constrain, _) => return Ok(operand),
            (_, Some(scale)) if scale.unsigned_abs() > MAX_ROUND_SCALE => {
                return Err(Unsupported::new(format!("rounding to scale {scale}")));
            }
            (Function::Truncate, Some(scale)) => NumberFunction::Truncate { scale },
            (_, Some(scale)) => {
                return Ok(Expression::Round {
                    operand: Box::new(operand),
                    scale,
                });
            }
        };
        Ok(build_call(ScalarFunction::Number(function), vec![operand]))
    }

    fn translate_time_format(&mut self, arguments: &[Expr]) -> Result<Expression, Unsupported> {
        if let Some(format) = self.get_constant_text(arguments[1])? {
            if !format.is_ascii() {
                check_utf8_encoding()?;
            }
            let mut rest = format.as_slice();
            // An empty format, for which the result is NULL, has no first item.
            loop {
                (_, rest) = split_format_item(rest)
                    .ok_or_else(|| Unsupported::new("this format of to_char"))?;
                if rest.is_empty() {
                    break;
                }
            }
        }
        self.translate_call(
            ScalarFunction::Time(TimeFunction::Format, None),
            arguments,
            Oid::INVALID,
        )
    }

    pub(super) fn get_constant_text(&mut self, node: Expr) -> Result<Option<Vec<u8>>, Unsupported> {
        let value = self.get_constant_value(node)?;
        // SAFETY: The callers pass `text` arguments, which have the layout of `bytea`.
        Ok(value.and_then(|value| unsafe { Vec::<u8>::from_datum(value, false) }))
    }

    fn translate_jsonb_path(
        &mut self,
        function: JsonbFunction,
        operands: &[Expr],
    ) -> Result<Expression, Unsupported> {
        let mut arguments = vec![self.translate_expression(operands[0])?];
        let steps = match self.get_constant_value(operands[1])? {
            // SAFETY: The path has type `text[]`.
            Some(path) => unsafe { copy_array_elements(path, pg_sys::TEXTOID) },
            None => vec![Datum::Null],
        };
        if steps.is_empty() {
            return Err(Unsupported::new("an empty jsonb path"));
        }
        let build_step = |value| Expression::Constant {
            data_type: DataType::Text,
            value,
        };
        arguments.extend(steps.into_iter().map(build_step));
        Ok(build_call(ScalarFunction::Jsonb(function), arguments))
    }

    fn translate_date_function(
        &mut self,
        function: Function,
        arguments: &[Expr],
        result_type: DataType,
    ) -> Result<Expression, Unsupported> {
        let operand_type = get_expression_type(arguments[1]);
        let unit_name = self.get_constant_text(arguments[0])?;
        if let (Function::Extract, Some(field)) =
            (function, unit_name.as_deref().and_then(parse_derived_field))
        {
            // The `float8` epoch of `date_part` is rounded differently from the `numeric` one.
            let is_supported = match field {
                TimeFunction::Epoch => result_type == DataType::Numeric,
                _ => !is_opaque(operand_type),
            };
            if is_supported {
                return self.translate_call(
                    ScalarFunction::Time(field, None),
                    &arguments[1..],
                    Oid::INVALID,
                );
            }
        }
        let operand = Box::new(self.translate_expression(arguments[1])?);
        let Some(unit_name) = unit_name else {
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
            | (_, _, DataType::OpaqueBytes)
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
