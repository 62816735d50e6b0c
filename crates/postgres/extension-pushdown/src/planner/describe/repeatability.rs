//! Whether a fragment's result is independent of the order in which scan nodes read the rows.

use pgrx::pg_sys;

use super::query::list_target_expressions;
use super::subplan::is_count;
use crate::fragment::{Fragment, Grouping};
use crate::nodes::{Expr, read_c_string, read_expressions};

/// Returns whether two evaluations of `fragment` return identical rows, given the same local inputs.
/// A limit or a window chooses among ties, and a group takes its key from any of its rows.
pub fn is_repeatable(fragment: &Fragment) -> bool {
    let is_repeatable_grouping = |grouping: &Grouping| {
        grouping.keys.iter().copied().all(has_unique_representation)
            && (grouping.aggregates.iter().copied()).all(is_repeatable_aggregate)
    };
    fragment.top_n.is_none()
        && fragment.windows.is_empty()
        && fragment.grouping.iter().all(is_repeatable_grouping)
        && (fragment.source.list_branches().into_iter()).all(is_repeatable)
}

/// Returns whether equal values of `node` are identical, unlike `1.0` and `1.00`, or `0` and `-0`.
fn has_unique_representation(node: Expr) -> bool {
    use pg_sys::*;
    // SAFETY: The node is an expression, and the functions read the system cache.
    unsafe {
        let mut modifier = exprTypmod(node.as_ptr());
        match getBaseTypeAndTypmod(exprType(node.as_ptr()), &mut modifier) {
            BOOLOID | INT2OID | INT4OID | INT8OID | DATEOID | TIMEOID | TIMESTAMPOID
            | TIMESTAMPTZOID | UUIDOID | TEXTOID | VARCHAROID => true,
            NUMERICOID | BPCHAROID => modifier >= 0,
            type_oid => type_is_enum(type_oid),
        }
    }
}

fn is_repeatable_aggregate(node: Expr) -> bool {
    let call: pg_sys::Aggref = node.downcast().expect("the node is an aggregate");
    // SAFETY: The arguments of an aggregate are a target list, and its function has a name.
    let (name, arguments) = unsafe {
        (
            read_c_string(pg_sys::get_func_name(call.aggfnoid)),
            list_target_expressions(call.args, false),
        )
    };
    let is_sorted = !call.aggorder.is_null() || !call.aggdistinct.is_null();
    match name.as_str() {
        _ if is_count(node) => true,
        "any_value" => false,
        "min" | "max" => arguments.into_iter().all(has_unique_representation),
        // Rows that tie in the sort must have identical arguments.
        _ if is_sorted => {
            let clauses = if call.aggdistinct.is_null() {
                call.aggorder
            } else {
                call.aggdistinct
            };
            // SAFETY: The clauses refer to the arguments.
            let keys =
                unsafe { read_expressions(pg_sys::get_sortgrouplist_exprs(clauses, call.args)) };
            arguments.into_iter().all(|argument| {
                argument.is_runtime_constant()
                    || (keys.contains(&argument) && has_unique_representation(argument))
            })
        }
        // Floating-point addition is not associative.
        _ => ![pg_sys::FLOAT4OID, pg_sys::FLOAT8OID].contains(&node.get_base_type()),
    }
}
