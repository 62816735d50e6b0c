//! The frame clause of a window.

use lakeshared_plan::FrameBound;
use pgrx::pg_sys::{self, Oid, WindowClause};

use super::window::read_integer;
use crate::fragment::SortClause;
use crate::node_builders::build_expression_list;
use crate::nodes::Expr;
use crate::translate::{Unsupported, check_sort_operator};
use crate::window::Bound;

/// Applies the implicit cast to `type_oid`, which must exist.
pub fn coerce_expression(node: Expr, type_oid: Oid) -> Expr {
    // SAFETY: The node is an expression, and a null parser state is allowed.
    unsafe {
        Expr::new(pg_sys::coerce_to_common_type(
            std::ptr::null_mut(),
            node.as_ptr(),
            type_oid,
            c"pushdown".as_ptr(),
        ))
    }
}

/// For a `RANGE` frame with an offset, this converts the sort key to the type of the bounds.
pub fn describe_frame(
    definition: &WindowClause,
    clauses: &mut [SortClause],
) -> Result<[Bound; 2], Unsupported> {
    use pg_sys::*;
    let has_option = |option: u32| definition.frameOptions as u32 & option != 0;
    if has_option(FRAMEOPTION_EXCLUSION) {
        return Err(Unsupported::new("EXCLUDE in a window frame"));
    }
    let describe_bound = |unbounded_option, preceding_option, offset: *mut Node| {
        // SAFETY: An offset is an expression.
        let offset = (!offset.is_null()).then(|| unsafe { crate::nodes::Expr::new(offset) });
        let is_preceding = has_option(preceding_option);
        // The planner can replace the frame of ranking functions, and leave the offsets.
        let is_current_row = has_option(match unbounded_option {
            FRAMEOPTION_START_UNBOUNDED_PRECEDING => FRAMEOPTION_START_CURRENT_ROW,
            _ => FRAMEOPTION_END_CURRENT_ROW,
        });
        let count = match offset.filter(|_| !is_current_row) {
            _ if has_option(unbounded_option) => return Some(Bound::Fixed(FrameBound::Unbounded)),
            None => 0,
            Some(offset) if has_option(FRAMEOPTION_RANGE) => {
                return build_range_bound(clauses.first()?, offset, is_preceding).map(Bound::Value);
            }
            Some(offset) => read_integer(offset).filter(|&count| count >= 0)?,
        };
        let offset = if is_preceding { -count } else { count };
        Some(Bound::Fixed(if has_option(FRAMEOPTION_ROWS) {
            FrameBound::Rows(offset)
        } else {
            FrameBound::Groups(offset)
        }))
    };
    let start = describe_bound(
        FRAMEOPTION_START_UNBOUNDED_PRECEDING,
        FRAMEOPTION_START_OFFSET_PRECEDING,
        definition.startOffset,
    );
    let end = describe_bound(
        FRAMEOPTION_END_UNBOUNDED_FOLLOWING,
        FRAMEOPTION_END_OFFSET_PRECEDING,
        definition.endOffset,
    );
    let (Some(start), Some(end)) = (start, end) else {
        return Err(Unsupported::new(
            "a frame offset that is variable, negative or of this type",
        ));
    };
    if let (Bound::Value(first), Bound::Value(second)) = (start, end)
        && first.get_base_type() != second.get_base_type()
    {
        return Err(Unsupported::new(
            "RANGE offsets of which only one fits in int4",
        ));
    }
    if let (Bound::Value(limit), _) | (_, Bound::Value(limit)) = (start, end) {
        // The translation omits constant sort keys.
        if clauses[0].key.is_runtime_constant() {
            return Err(Unsupported::new("a RANGE offset from a constant sort key"));
        }
        clauses[0].key = coerce_expression(clauses[0].key, limit.get_base_type());
    }
    Ok([start, end])
}

fn build_range_bound(clause: &SortClause, offset: Expr, is_preceding: bool) -> Option<Expr> {
    use pg_sys::*;
    let constant = offset
        .downcast::<Const>()
        .filter(|constant| !constant.constisnull)?;
    let is_valid = match constant.consttype {
        INTERVALOID => {
            // SAFETY: The constant is an interval.
            let interval = unsafe { *constant.constvalue.cast_mut_ptr::<Interval>() };
            (0..i32::MAX).contains(&interval.month) && interval.day >= 0 && interval.time >= 0
        }
        NUMERICOID => {
            // SAFETY: The constant is a numeric.
            let number = unsafe {
                <pgrx::AnyNumeric as pgrx::FromDatum>::from_datum(constant.constvalue, false)
            }?;
            number
                .to_string()
                .starts_with(|character: char| character.is_ascii_digit())
        }
        _ => read_integer(offset)? >= 0,
    };
    // The wider types cannot overflow.
    let (key_type, offset_type, functions) = match clause.key.get_base_type() {
        _ if !is_valid => return None,
        INT2OID | INT4OID if read_integer(offset)? <= i32::MAX.into() => {
            (INT8OID, INT8OID, [F_INT8PL, F_INT8MI])
        }
        INT2OID | INT4OID | INT8OID | NUMERICOID => {
            (NUMERICOID, NUMERICOID, [F_NUMERIC_ADD, F_NUMERIC_SUB])
        }
        DATEOID | TIMESTAMPOID => (
            TIMESTAMPOID,
            INTERVALOID,
            [F_TIMESTAMP_PL_INTERVAL, F_TIMESTAMP_MI_INTERVAL],
        ),
        TIMESTAMPTZOID => (
            TIMESTAMPTZOID,
            INTERVALOID,
            [F_TIMESTAMPTZ_PL_INTERVAL, F_TIMESTAMPTZ_MI_INTERVAL],
        ),
        _ => return None,
    };
    let is_subtraction = is_preceding != check_sort_operator(clause.operator_oid).ok()?;
    let arguments = build_expression_list(&[
        coerce_expression(clause.key, key_type),
        coerce_expression(offset, offset_type),
    ]);
    let (function_oid, form) = (
        functions[usize::from(is_subtraction)].into(),
        CoercionForm::COERCE_EXPLICIT_CALL,
    );
    // SAFETY: The arguments have the types of the function.
    Some(unsafe {
        crate::nodes::Expr::new(makeFuncExpr(
            function_oid,
            key_type,
            arguments,
            InvalidOid,
            InvalidOid,
            form,
        ))
    })
}
