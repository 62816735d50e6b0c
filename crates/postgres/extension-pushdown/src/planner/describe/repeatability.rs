//! Whether a fragment's result is independent of the order in which scan nodes read the rows.

use pgrx::pg_sys;

use super::query::list_target_expressions;
use super::subplan::is_count;
use crate::fragment::Fragment;
use crate::nodes::{Expr, read_c_string, read_expressions};
use crate::source::Input;

/// What the order of its input rows can change in a result.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OrderDependence {
    #[default]
    None,
    /// At most which of two equal values is returned, and the rounding of a floating-point total.
    Representation,
    /// Which rows or values are returned.
    Choice,
}

/// Returns whether two evaluations of `fragment` return identical rows, given the same local inputs.
pub fn is_repeatable(fragment: &Fragment) -> bool {
    classify_fragment(fragment) == OrderDependence::None
}

/// A limit or a window chooses among ties, and a group takes its key from any of its rows.
pub fn classify_fragment(fragment: &Fragment) -> OrderDependence {
    let classify_sort = |has_visible_ties| match has_visible_ties {
        true => OrderDependence::Choice,
        false => OrderDependence::Representation,
    };
    let branches = fragment.source.list_branches().into_iter();
    let mut dependences: Vec<_> = branches.map(classify_fragment).collect();
    if let Some(grouping) = &fragment.grouping {
        dependences.push(classify_values(&grouping.keys));
        dependences.extend(grouping.aggregates.iter().copied().map(classify_aggregate));
    }
    for window in &fragment.windows {
        let mut keys = window.partition_keys.clone();
        keys.extend(window.clauses.iter().map(|clause| clause.key));
        let has_visible_ties = window.distinguishes_peers() && !is_unique_key(fragment, &keys);
        dependences.push(classify_sort(has_visible_ties));
    }
    if fragment.top_n.is_some() {
        dependences.push(classify_sort(!has_unique_order(fragment)));
    }
    dependences.into_iter().max().unwrap_or_default()
}

/// Returns whether all result rows of `fragment` that have equal sort keys are equal.
pub fn has_unique_order(fragment: &Fragment) -> bool {
    let keys: Vec<_> = fragment.list_sort_keys().collect();
    is_unique_key(fragment, &keys) || fragment.outputs.iter().all(|output| keys.contains(output))
}

/// Returns whether `keys` are known to identify a group of `fragment`, or a row if it has no grouping.
fn is_unique_key(fragment: &Fragment, keys: &[Expr]) -> bool {
    match (&fragment.grouping, &fragment.source.input) {
        (Some(grouping), _) => {
            grouping.sets.is_empty() && grouping.keys.iter().all(|key| keys.contains(key))
        }
        (None, Input::Table(table)) => (keys.iter())
            .filter_map(|key| key.downcast::<pg_sys::Var>())
            .any(|var| {
                (table.find_unique_index(var.varattno))
                    .is_some_and(|index| index.not_null_attribute_numbers.contains(&var.varattno))
            }),
        _ => false,
    }
}

/// Classifies a step that returns any one of several equal `values`.
fn classify_values(values: &[Expr]) -> OrderDependence {
    match values.iter().copied().all(has_unique_representation) {
        true => OrderDependence::None,
        false => OrderDependence::Representation,
    }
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

/// `node` can also be an aggregate that only PostgreSQL evaluates.
pub fn classify_aggregate(node: Expr) -> OrderDependence {
    let call: pg_sys::Aggref = node.downcast().expect("the node is an aggregate");
    // SAFETY: The arguments of an aggregate are a target list, and its function has a name.
    let (name, mut arguments) = unsafe {
        (
            read_c_string(pg_sys::get_func_name(call.aggfnoid)),
            list_target_expressions(call.args, false),
        )
    };
    let is_user_defined = call.aggfnoid.to_u32() >= pg_sys::FirstNormalObjectId;
    let clauses = match call.aggdistinct.is_null() {
        true => call.aggorder,
        false => call.aggdistinct,
    };
    match name.as_str() {
        _ if is_count(node) => OrderDependence::None,
        "any_value" => OrderDependence::Choice,
        // `array_agg`, `string_agg`, `xmlagg` and the JSON aggregates list their inputs.
        _ if clauses.is_null() && (is_user_defined || name.contains("agg")) => {
            OrderDependence::Choice
        }
        "min" | "max" => classify_values(&arguments),
        // Rows that tie in the sort must have equal arguments.
        _ if !clauses.is_null() => {
            // SAFETY: The clauses refer to the arguments.
            let keys =
                unsafe { read_expressions(pg_sys::get_sortgrouplist_exprs(clauses, call.args)) };
            arguments.retain(|argument| !argument.is_runtime_constant());
            match arguments.iter().all(|argument| keys.contains(argument)) {
                true => classify_values(&arguments),
                false => OrderDependence::Choice,
            }
        }
        // Floating-point addition is not associative.
        _ if [pg_sys::FLOAT4OID, pg_sys::FLOAT8OID].contains(&node.get_base_type()) => {
            OrderDependence::Representation
        }
        _ => OrderDependence::None,
    }
}
