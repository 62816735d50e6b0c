//! Casts and functions that call the input or output function of a type.

use std::ffi::{CStr, CString};

use lakeshared_plan::{
    DataType, Expression, JsonbFunction, NumberFunction, RowFunction, ScalarFunction, TextFunction,
};
use pgrx::pg_sys::{self, INT2OID, INT4OID, INT8OID, NUMERICOID, Oid, TEXTOID, VARCHAROID};

use super::call::build_call;
use super::expression::{build_null, build_type_error};
use super::{Translator, Unsupported, read_enum_ranks};
use crate::node_builders::{build_literal, build_output_cast};
use crate::nodes::{Expr, read_c_string, read_expressions};

pub(super) fn is_enum(type_oid: Oid) -> bool {
    // SAFETY: The function accepts any OID.
    unsafe { pg_sys::type_is_enum(type_oid) }
}

fn list_enum_labels(type_oid: Oid) -> Vec<(u32, CString)> {
    let read_label = |(oid, _): (u32, u32)| {
        // SAFETY: `oid` is an enum value, for which the function returns a C string.
        let label = unsafe {
            CStr::from_ptr(pg_sys::OidOutputFunctionCall(
                pg_sys::F_ENUM_OUT.into(),
                oid.into(),
            ))
        };
        (oid, label.to_owned())
    };
    read_enum_ranks(type_oid)
        .into_iter()
        .map(read_label)
        .collect()
}

/// JSON constructors use such a cast instead of the output function.
fn has_json_cast(type_oid: Oid) -> bool {
    let (cache, no_key) = (
        pg_sys::SysCacheIdentifier::CASTSOURCETARGET as i32,
        pg_sys::Datum::null(),
    );
    // SAFETY: The keys of the cache are two type OIDs.
    unsafe {
        pg_sys::SearchSysCacheExists(
            cache,
            type_oid.into(),
            pg_sys::JSONOID.into(),
            no_key,
            no_key,
        )
    }
}

/// If `node` is a call that only prints its arguments, returns it with labels in place of enum values,
/// which function processes do not know.
pub(super) fn replace_printed_enums(node: Expr) -> Option<Expr> {
    let call = node.downcast::<pg_sys::FuncExpr>()?;
    let builds_json = match call.funcid.to_u32() {
        pg_sys::F_CONCAT | pg_sys::F_CONCAT_WS | pg_sys::F_FORMAT_TEXT_ANY => false,
        pg_sys::F_JSON_BUILD_ARRAY_ANY
        | pg_sys::F_JSON_BUILD_OBJECT_ANY
        | pg_sys::F_TO_JSON
        | pg_sys::F_JSONB_BUILD_ARRAY_ANY
        | pg_sys::F_JSONB_BUILD_OBJECT_ANY
        | pg_sys::F_TO_JSONB => true,
        _ => return None,
    };
    // An argument that replaces itself keeps the enum values inside it.
    let replace_argument = |argument: Expr| {
        let type_oid = argument.get_base_type();
        match is_enum(type_oid) && !(builds_json && has_json_cast(type_oid)) {
            true => (argument, build_output_cast(argument)),
            false => (argument, argument),
        }
    };
    // SAFETY: The arguments are expressions.
    let arguments = unsafe { read_expressions(call.args) };
    Some(node.substitute(&Vec::from_iter(arguments.into_iter().map(replace_argument))))
}

/// Returns the text that `concat` appends for `argument`.
fn build_printed_argument(argument: Expr) -> Option<Expr> {
    match (
        argument.get_base_type(),
        argument.downcast::<pg_sys::Const>(),
    ) {
        (_, Some(constant)) if constant.constisnull => None,
        (TEXTOID | VARCHAROID | pg_sys::BPCHAROID, _) => Some(argument),
        _ => Some(build_output_cast(argument)),
    }
}

impl Translator {
    /// Translates a cast that prints its operand and parses the text.
    pub(super) fn translate_text_cast(
        &mut self,
        cast: pg_sys::CoerceViaIO,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The operand is an expression.
        let operand = unsafe { Expr::new(cast.arg) };
        let function = match (operand.get_base_type(), cast.resulttype) {
            (pg_sys::UUIDOID, TEXTOID | VARCHAROID) => ScalarFunction::Row(RowFunction::FormatUuid),
            (pg_sys::JSONBOID, TEXTOID | VARCHAROID) => {
                ScalarFunction::Jsonb(JsonbFunction::Format)
            }
            (INT2OID | INT4OID | INT8OID | NUMERICOID, TEXTOID | VARCHAROID) => {
                let function = ScalarFunction::Number(NumberFunction::Convert(DataType::Text));
                return self.translate_call(function, &[operand], Oid::INVALID);
            }
            (type_oid, TEXTOID | VARCHAROID) if is_enum(type_oid) => {
                ScalarFunction::EnumLabel(list_enum_labels(type_oid))
            }
            (TEXTOID | VARCHAROID, type_oid) if is_enum(type_oid) => {
                // Its error quotes the text, which scan nodes read as UTF-8.
                super::check_utf8_encoding()?;
                self.can_raise_error = true;
                ScalarFunction::EnumValue {
                    labels: list_enum_labels(type_oid),
                    // SAFETY: The type exists, and the function returns a C string.
                    type_name: unsafe { read_c_string(pg_sys::format_type_be(type_oid)) },
                }
            }
            (TEXTOID | VARCHAROID, other) | (other, _) => {
                return Err(build_type_error("a cast with", other));
            }
        };
        Ok(build_call(
            function,
            vec![self.translate_expression(operand)?],
        ))
    }

    /// Translates `concat` and `concat_ws` without `VARIADIC`.
    pub(super) fn translate_concatenation(
        &mut self,
        call: pg_sys::FuncExpr,
    ) -> Result<Expression, Unsupported> {
        // SAFETY: The arguments are expressions.
        let mut arguments = unsafe { read_expressions(call.args) };
        let separator = match call.funcid.to_u32() {
            pg_sys::F_CONCAT_WS => arguments.remove(0),
            _ => build_literal(""),
        };
        let is_null = self.get_constant_value(separator)?.is_none();
        let parts = arguments.into_iter().filter_map(build_printed_argument);
        let nodes = Vec::from_iter([separator].into_iter().chain(parts));
        // The planner takes a run-time constant as NULL, and must still find those of `nodes`.
        let text = self.translate_call(
            ScalarFunction::Text(TextFunction::Join),
            &nodes,
            Oid::INVALID,
        )?;
        Ok(if is_null {
            build_null(DataType::Text)
        } else {
            text
        })
    }
}
