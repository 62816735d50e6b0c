//! The functions that scan nodes evaluate row by row.

use lakeshared_plan::{
    DataType, Expression, JsonbFunction, NumberFunction, ScalarFunction, TextFunction, TimeFunction,
};
use pgrx::pg_sys::{self, Oid};

use super::allowlist::{check_deterministic_collation, check_utf8_encoding};
use super::comparison::Operand;
use super::expression::get_expression_type;
use super::ordering::ValueOrder;
use super::time_zone::get_session_time_zone;
use super::{Translator, Unsupported};
use crate::nodes::{Expr, read_expressions};

pub fn build_call(function: ScalarFunction, arguments: Vec<Expression>) -> Expression {
    Expression::Call {
        function,
        arguments,
    }
}

/// Returns the function that has the same arguments as `function_oid`, without a time zone.
pub fn get_scalar_function(function_oid: Oid, result_type: DataType) -> Option<ScalarFunction> {
    use ScalarFunction::{Jsonb, Number, Text, Time};
    use pg_sys::*;

    let trim = |trims_start, trims_end| {
        Text(TextFunction::Trim {
            trims_start,
            trims_end,
        })
    };
    Some(match function_oid.to_u32() {
        F_ABS_INT2 | F_ABS_INT4 | F_ABS_INT8 | F_ABS_FLOAT4 | F_ABS_FLOAT8 | F_ABS_NUMERIC => {
            Number(NumberFunction::Abs)
        }
        F_FLOOR_NUMERIC | F_FLOOR_FLOAT8 => Number(NumberFunction::Floor),
        F_CEIL_NUMERIC | F_CEILING_NUMERIC | F_CEIL_FLOAT8 | F_CEILING_FLOAT8 => {
            Number(NumberFunction::Ceil)
        }
        F_TRUNC_FLOAT8 => Number(NumberFunction::Truncate { scale: 0 }),
        F_ROUND_FLOAT8 => Number(NumberFunction::RoundToEven),
        F_SQRT_FLOAT8 => Number(NumberFunction::SquareRoot),
        F_INT2_FLOAT4 | F_INT2_FLOAT8 | F_INT4_FLOAT4 | F_INT4_FLOAT8 | F_INT8_FLOAT4
        | F_INT8_FLOAT8 | F_FLOAT4_INT2 | F_FLOAT4_INT4 | F_FLOAT4_INT8 | F_FLOAT4_FLOAT8
        | F_FLOAT4_NUMERIC | F_FLOAT8_NUMERIC | F_NUMERIC_FLOAT4 | F_NUMERIC_FLOAT8 => {
            Number(NumberFunction::Convert(result_type))
        }
        F_LENGTH_TEXT | F_CHAR_LENGTH_TEXT | F_CHARACTER_LENGTH_TEXT => Text(TextFunction::Length),
        F_TEXTCAT => Text(TextFunction::Concatenate),
        F_SUBSTR_TEXT_INT4
        | F_SUBSTR_TEXT_INT4_INT4
        | F_SUBSTRING_TEXT_INT4
        | F_SUBSTRING_TEXT_INT4_INT4 => Text(TextFunction::Substring),
        F_MD5_TEXT => Text(TextFunction::Md5),
        F_LEFT => Text(TextFunction::Left),
        F_RIGHT => Text(TextFunction::Right),
        F_STRPOS | F_POSITION_TEXT_TEXT => Text(TextFunction::Position),
        F_STARTS_WITH => Text(TextFunction::StartsWith),
        F_REPLACE => Text(TextFunction::Replace),
        F_SPLIT_PART => Text(TextFunction::SplitPart),
        F_BTRIM_TEXT | F_BTRIM_TEXT_TEXT => trim(true, true),
        F_LTRIM_TEXT | F_LTRIM_TEXT_TEXT => trim(true, false),
        F_RTRIM_TEXT | F_RTRIM_TEXT_TEXT | F_TEXT_BPCHAR => trim(false, true),
        F_AGE_TIMESTAMP_TIMESTAMP | F_AGE_TIMESTAMPTZ_TIMESTAMPTZ => Time(TimeFunction::Age, None),
        F_DATE_PLI => Time(TimeFunction::AddDays, None),
        F_DATE_MII => Time(TimeFunction::SubtractDays, None),
        F_DATE_MI | F_TIMESTAMP_MI | F_TIMESTAMPTZ_MI => Time(TimeFunction::Subtract, None),
        F_DATE_PL_INTERVAL | F_TIMESTAMP_PL_INTERVAL | F_TIMESTAMPTZ_PL_INTERVAL => {
            Time(TimeFunction::AddInterval, None)
        }
        F_DATE_MI_INTERVAL | F_TIMESTAMP_MI_INTERVAL | F_TIMESTAMPTZ_MI_INTERVAL => {
            Time(TimeFunction::SubtractInterval, None)
        }
        F_JSONB_OBJECT_FIELD | F_JSONB_ARRAY_ELEMENT => Jsonb(JsonbFunction::Get),
        F_JSONB_OBJECT_FIELD_TEXT | F_JSONB_ARRAY_ELEMENT_TEXT => Jsonb(JsonbFunction::GetText),
        // These occur only as results of `build_array_call`.
        F_GENERATE_SERIES_INT4_INT4
        | F_GENERATE_SERIES_INT4_INT4_INT4
        | F_GENERATE_SERIES_INT8_INT8
        | F_GENERATE_SERIES_INT8_INT8_INT8
        | F_GENERATE_SERIES_TIMESTAMP_TIMESTAMP_INTERVAL
        | F_GENERATE_SERIES_TIMESTAMPTZ_TIMESTAMPTZ_INTERVAL => ScalarFunction::Series(None),
        F_JSONB_ARRAY_ELEMENTS => Jsonb(JsonbFunction::ListElements),
        F_JSONB_ARRAY_ELEMENTS_TEXT => Jsonb(JsonbFunction::ListTexts),
        F_JSONB_OBJECT_KEYS => Jsonb(JsonbFunction::ListKeys),
        oid @ (F_JSONB_EACH | F_JSONB_EACH_TEXT) => Jsonb(JsonbFunction::ListMembers {
            is_text_variant: oid == F_JSONB_EACH_TEXT,
        }),
        F_JSONB_EXISTS => Jsonb(JsonbFunction::HasKey),
        F_JSONB_CONTAINS => Jsonb(JsonbFunction::Contains),
        _ => return None,
    })
}

impl Translator {
    pub(super) fn translate_call(
        &mut self,
        mut function: ScalarFunction,
        nodes: &[Expr],
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        use TextFunction::{Position, Replace, SplitPart, StartsWith};

        let mut arguments = self.translate_expressions(nodes)?;
        let data_type = get_expression_type(nodes[0]);
        self.can_raise_error |= matches!(
            function,
            ScalarFunction::Number(_)
                | ScalarFunction::Time(..)
                | ScalarFunction::Series(_)
                | ScalarFunction::Jsonb(
                    JsonbFunction::ListElements
                        | JsonbFunction::ListTexts
                        | JsonbFunction::ListKeys
                        | JsonbFunction::ListMembers { .. }
                )
        ) || matches!(&function, ScalarFunction::Text(function) if function.can_fail());
        match &mut function {
            ScalarFunction::Text(function) => {
                check_utf8_encoding()?;
                if matches!(function, Position | Replace | SplitPart | StartsWith) {
                    check_deterministic_collation(collation)?;
                } else if *function == TextFunction::Concatenate {
                    arguments = arguments
                        .into_iter()
                        .flat_map(list_concatenated_parts)
                        .collect();
                }
            }
            ScalarFunction::Time(TimeFunction::Subtract | TimeFunction::Epoch, _) => {}
            ScalarFunction::Time(_, time_zone) | ScalarFunction::Series(time_zone)
                if data_type == DataType::TimestampTz =>
            {
                *time_zone = Some(get_session_time_zone()?);
            }
            ScalarFunction::Time(TimeFunction::AddInterval | TimeFunction::SubtractInterval, _) => {
                let expression = arguments.remove(0);
                arguments.insert(
                    0,
                    Operand {
                        expression,
                        data_type,
                    }
                    .cast_to(DataType::Timestamp),
                );
            }
            _ => {}
        }
        Ok(build_call(function, arguments))
    }

    /// Translates `GREATEST` and `LEAST`.
    pub(super) fn translate_extremum(
        &mut self,
        extremum: pg_sys::MinMaxExpr,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        let order = ValueOrder::new(node, extremum.inputcollid)?;
        let function = match extremum.op {
            pg_sys::MinMaxOp::IS_GREATEST => ScalarFunction::Greatest,
            _ => ScalarFunction::Least,
        };
        // SAFETY: The arguments are expressions.
        let arguments = self.translate_expressions(&unsafe { read_expressions(extremum.args) })?;
        let keys = arguments.into_iter().map(|value| order.encode_key(value));
        Ok(order.decode_key(build_call(function, keys.collect())))
    }
}

fn list_concatenated_parts(text: Expression) -> Vec<Expression> {
    match text {
        Expression::Call {
            function: ScalarFunction::Text(TextFunction::Concatenate),
            arguments,
        } => arguments,
        _ => vec![text],
    }
}
