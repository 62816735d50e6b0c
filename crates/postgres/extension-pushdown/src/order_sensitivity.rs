//! The operations whose result in PostgreSQL depends on the order of their input rows.

use pgrx::pg_sys;

use crate::fragment::{Fragment, Grouping};
use crate::nodes::{Expr, read_c_string, read_list};

/// Returns whether pages can give another valid result for `fragment` than scan nodes.
pub fn is_fragment_order_sensitive(fragment: &Fragment) -> bool {
    fragment.top_n.is_some()
        || !fragment.windows.is_empty()
        || (fragment.grouping.as_ref()).is_some_and(is_grouping_order_sensitive)
        || (fragment.source.list_branches().into_iter()).any(is_fragment_order_sensitive)
}

pub fn is_grouping_order_sensitive(grouping: &Grouping) -> bool {
    grouping.keys.iter().copied().any(can_equal_values_differ)
        || (grouping.aggregates.iter().copied()).any(is_aggregate_order_sensitive)
}

/// `1.0` and `1.00`, or `0` and `-0`, are such values.
pub fn can_equal_values_differ(node: Expr) -> bool {
    use pg_sys::*;
    // SAFETY: The node is an expression, and the functions read the system cache.
    unsafe {
        let mut modifier = exprTypmod(node.as_ptr());
        match getBaseTypeAndTypmod(exprType(node.as_ptr()), &mut modifier) {
            BOOLOID | INT2OID | INT4OID | INT8OID | DATEOID | TIMEOID | TIMESTAMPOID
            | TIMESTAMPTZOID | UUIDOID | BYTEAOID => false,
            NUMERICOID => modifier < 0,
            BPCHAROID if modifier < 0 => true,
            TEXTOID | VARCHAROID | BPCHAROID => {
                node.get_collation() != InvalidOid
                    && !get_collation_isdeterministic(node.get_collation())
            }
            type_oid => !type_is_enum(type_oid),
        }
    }
}

/// Returns whether `node` is a call of the built-in `min` or `max`.
pub fn is_extreme(node: Expr) -> bool {
    node.downcast::<pg_sys::Aggref>().is_some_and(|call| {
        // SAFETY: The function has a name.
        let name = unsafe { read_c_string(pg_sys::get_func_name(call.aggfnoid)) };
        call.aggfnoid.to_u32() < pg_sys::FirstNormalObjectId && ["min", "max"].contains(&&*name)
    })
}

pub fn is_aggregate_order_sensitive(node: Expr) -> bool {
    let call: pg_sys::Aggref = node.downcast().expect("the node is an aggregate");
    // SAFETY: The arguments of an aggregate are a target list, and its function has a name.
    let (name, can_arguments_differ) = unsafe {
        let mut entries = read_list::<pg_sys::TargetEntry>(call.args).into_iter();
        (
            read_c_string(pg_sys::get_func_name(call.aggfnoid)),
            entries.any(|entry| can_equal_values_differ(Expr::new(entry.read().expr))),
        )
    };
    match name.as_str() {
        _ if call.aggfnoid.to_u32() >= pg_sys::FirstNormalObjectId => true,
        "count" => false,
        "min" | "max" | "mode" | "percentile_disc" => can_arguments_differ,
        // `array_agg`, `string_agg`, `xmlagg` and the JSON aggregates list their inputs.
        name if name == "any_value" || name.contains("agg") => true,
        _ if !call.aggdistinct.is_null() || !call.aggorder.is_null() => can_arguments_differ,
        // Floating-point addition is not associative.
        _ => [pg_sys::FLOAT4OID, pg_sys::FLOAT8OID].contains(&node.get_base_type()),
    }
}
