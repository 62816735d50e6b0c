//! Equality of `char(n)` values.
//!
//! It ignores trailing spaces. But all values with one type modifier have the same number of
//! characters, so two of them are equal exactly if their bytes are. Others are trimmed first.

use lakeshared_plan::{Expression, ScalarFunction, TextFunction};
use lakeshared_types::Datum;
use pgrx::pg_sys;

use super::Unsupported;
use super::allowlist::check_utf8_encoding;
use super::call::build_call;
use crate::nodes::Expr;

const LONG_HEADER_LENGTH: usize = 4;

pub fn build_length_error() -> Unsupported {
    Unsupported::new("comparing char values of different or unknown lengths")
}

/// Returns the `n` of a `char(n)` expression, or `None` for another type.
pub fn get_padded_length(node: Expr) -> Result<Option<usize>, Unsupported> {
    if node.get_base_type() != pg_sys::BPCHAROID {
        return Ok(None);
    }
    // SAFETY: The node is an expression.
    let type_modifier = unsafe { pg_sys::exprTypmod(node.as_ptr()) };
    let length = usize::try_from(type_modifier - LONG_HEADER_LENGTH as i32);
    length.map(Some).map_err(|_| build_length_error())
}

pub fn trim_padding(value: Expression) -> Result<Expression, Unsupported> {
    check_utf8_encoding()?;
    let function = TextFunction::Trim {
        trims_start: false,
        trims_end: true,
    };
    Ok(build_call(ScalarFunction::Text(function), vec![value]))
}

/// Makes the translated `operands` of an equality comparable as bytes.
pub fn pad_operands(nodes: &[Expr], operands: [&mut Expression; 2]) -> Result<(), Unsupported> {
    let is_constant = |operand: &Expression| matches!(operand, Expression::Constant { .. });
    let mut lengths = (nodes.iter().zip(&operands))
        .filter(|(_, operand)| !is_constant(operand))
        .map(|(&node, _)| get_padded_length(node).ok().flatten());
    let first_length = lengths.next().flatten();
    let common_length = first_length.filter(|_| lengths.all(|length| length == first_length));
    for operand in operands {
        match operand {
            Expression::Constant { value, .. } => pad_value(value, common_length.unwrap_or(0)),
            _ if common_length.is_none() => *operand = trim_padding(operand.clone())?,
            _ => {}
        }
    }
    Ok(())
}

/// Gives a detoasted value `length` characters, unless it has more before its trailing spaces.
pub fn pad_value(value: &mut Datum, length: usize) {
    let Datum::Bytes(bytes) = value else {
        return;
    };
    let header_length = if bytes[0] & 1 == 1 {
        1
    } else {
        LONG_HEADER_LENGTH
    };
    let mut text = bytes.split_off(header_length);
    while text.pop_if(|byte| *byte == b' ').is_some() {}
    // SAFETY: The function reads `text.len()` bytes, which are in the database encoding.
    let character_count =
        unsafe { pg_sys::pg_mbstrlen_with_len(text.as_ptr().cast(), text.len() as i32) };
    text.resize(
        text.len() + length.saturating_sub(character_count as usize),
        b' ',
    );
    let header = ((LONG_HEADER_LENGTH + text.len()) as u32) << 2;
    *bytes = [&header.to_le_bytes()[..], &text].concat();
}
