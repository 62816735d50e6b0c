//! The functions that scan nodes evaluate row by row.

use std::sync::LazyLock;

use lakeshared_plan::{
    ComparisonOperator, DataType, Expression, JsonbFunction, NumberFunction, ScalarFunction,
    TextFunction, TimeFunction,
};
use pgrx::pg_sys::{self, Oid};

use super::aggregate::check_ordering;
use super::allowlist::{check_collation, check_utf8_encoding};
use super::comparison::Operand;
use super::expression::{build_type_error, get_expression_type};
use super::time_zone::get_session_time_zone;
use super::{Translator, Unsupported};
use crate::nodes::{Expr, Pointer, read_expressions};

type CharacterPairs = Vec<(char, char)>;

/// The start of `pg_locale_struct`.
#[repr(C)]
struct Locale {
    provider: u8,
}

unsafe extern "C-unwind" {
    static default_locale: Locale;
    fn lc_ctype_is_c(collation: Oid) -> bool;
    fn pg_newlocale_from_collation(collation: Oid) -> *const Locale;
    safe fn unicode_lowercase_simple(code: u32) -> u32;
    safe fn unicode_uppercase_simple(code: u32) -> u32;
}

#[derive(Clone, Copy)]
pub enum LetterCase {
    Lower,
    Upper,
}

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
        F_LEFT => Text(TextFunction::Left),
        F_RIGHT => Text(TextFunction::Right),
        F_STRPOS | F_POSITION_TEXT_TEXT => Text(TextFunction::Position),
        F_STARTS_WITH => Text(TextFunction::StartsWith),
        F_REPLACE => Text(TextFunction::Replace),
        F_SPLIT_PART => Text(TextFunction::SplitPart),
        F_BTRIM_TEXT | F_BTRIM_TEXT_TEXT => trim(true, true),
        F_LTRIM_TEXT | F_LTRIM_TEXT_TEXT => trim(true, false),
        F_RTRIM_TEXT | F_RTRIM_TEXT_TEXT | F_TEXT_BPCHAR => trim(false, true),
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
        F_JSONB_EXISTS => Jsonb(JsonbFunction::HasKey),
        F_JSONB_CONTAINS => Jsonb(JsonbFunction::Contains),
        _ => return None,
    })
}

/// Returns the characters that `lower` or `upper` changes in `collation`, with their replacements.
/// The ICU and libc providers have rules that depend on the context or on the operating system.
pub fn list_case_changes(case: LetterCase, collation: Oid) -> Result<CharacterPairs, Unsupported> {
    static UNICODE_CHANGES: LazyLock<[CharacterPairs; 2]> = LazyLock::new(|| {
        [unicode_lowercase_simple, unicode_uppercase_simple].map(|convert| {
            let convert = |old: char| Some((old, char::from_u32(convert(old.into()))?));
            let pairs = ('\0'..=char::MAX).filter_map(convert);
            pairs.filter(|(old, new)| old != new).collect()
        })
    });
    check_utf8_encoding()?;
    check_collation(DataType::Text, ComparisonOperator::Equal, collation)?;
    // SAFETY: The collation is valid, and the closure holds no value with a destructor.
    let (is_ascii_only, provider) = unsafe {
        pg_sys::ffi::pg_guard_ffi_boundary(|| {
            if lc_ctype_is_c(collation) {
                return (true, 0);
            }
            let locale = match collation {
                pg_sys::DEFAULT_COLLATION_OID => &raw const default_locale,
                _ => pg_newlocale_from_collation(collation),
            };
            (false, (*locale).provider)
        })
    };
    if !is_ascii_only && provider != pg_sys::COLLPROVIDER_BUILTIN {
        return Err(Unsupported::new(
            "case conversion in an ICU or libc collation",
        ));
    }
    let pairs = UNICODE_CHANGES[case as usize].iter().copied();
    Ok(pairs
        .take_while(|(old, _)| !is_ascii_only || old.is_ascii())
        .collect())
}

pub fn build_case_conversion(changes: CharacterPairs, operand: Expression) -> Expression {
    build_call(
        ScalarFunction::Text(TextFunction::MapCharacters(changes)),
        vec![operand],
    )
}

impl Translator {
    pub(super) fn translate_call(
        &mut self,
        mut function: ScalarFunction,
        nodes: &[Expr],
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        use TextFunction::{Position, Replace, SplitPart, StartsWith, Substring};

        let mut arguments = self.translate_expressions(nodes)?;
        let data_type = get_expression_type(nodes[0]);
        self.can_raise_error |= matches!(
            function,
            ScalarFunction::Number(_)
                | ScalarFunction::Time(..)
                | ScalarFunction::Text(SplitPart | Substring)
        );
        match &mut function {
            ScalarFunction::Text(function) => {
                check_utf8_encoding()?;
                if matches!(function, Position | Replace | SplitPart | StartsWith) {
                    check_collation(DataType::Text, ComparisonOperator::Equal, collation)?;
                }
            }
            ScalarFunction::Time(TimeFunction::Subtract | TimeFunction::Epoch, _) => {}
            ScalarFunction::Time(_, time_zone) if data_type == DataType::TimestampTz => {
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
        extremum: Pointer<pg_sys::MinMaxExpr>,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        check_ordering(node, extremum.inputcollid)?;
        let function = match extremum.op {
            pg_sys::MinMaxOp::IS_GREATEST => ScalarFunction::Greatest,
            _ => ScalarFunction::Least,
        };
        // SAFETY: The arguments are expressions.
        self.translate_call(
            function,
            &unsafe { read_expressions(extremum.args) },
            Oid::INVALID,
        )
    }

    /// Translates a cast that prints its operand and parses the text.
    pub(super) fn translate_text_cast(
        &mut self,
        cast: Pointer<pg_sys::CoerceViaIO>,
        node: Expr,
    ) -> Result<Expression, Unsupported> {
        use pg_sys::{INT2OID, INT4OID, INT8OID, NUMERICOID, TEXTOID, VARCHAROID};

        // SAFETY: The argument is an expression.
        let operand = unsafe { Expr::new(cast.arg) };
        match (operand.get_base_type(), cast.resulttype) {
            (TEXTOID | VARCHAROID, INT2OID | INT4OID | INT8OID | NUMERICOID)
            | (INT2OID | INT4OID | INT8OID | NUMERICOID, TEXTOID | VARCHAROID) => {
                let function = NumberFunction::Convert(get_expression_type(node));
                self.translate_call(ScalarFunction::Number(function), &[operand], Oid::INVALID)
            }
            (TEXTOID | VARCHAROID, other) | (other, _) => {
                Err(build_type_error("a cast with", other))
            }
        }
    }
}
