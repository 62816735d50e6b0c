//! Equality of `char(n)` values.
//!
//! It ignores trailing spaces. But all values with one type modifier have the same number of
//! characters, so two of them are equal exactly if their bytes are.

use lakeshared_plan::Expression;
use lakeshared_types::Datum;
use pgrx::pg_sys;

use super::Unsupported;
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

/// Makes the translated `operands` of an equality comparable as bytes, by padding a constant.
pub fn pad_operands(nodes: &[Expr], operands: [&mut Expression; 2]) -> Result<(), Unsupported> {
    let is_constant = |operand: &Expression| matches!(operand, Expression::Constant { .. });
    let Some(length) = get_padded_length(nodes[usize::from(is_constant(operands[0]))])? else {
        return Ok(());
    };
    for (&node, operand) in nodes.iter().zip(operands) {
        match operand {
            Expression::Constant { value, .. } => pad_value(value, length),
            _ if get_padded_length(node)? == Some(length) => {}
            _ => return Err(build_length_error()),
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
