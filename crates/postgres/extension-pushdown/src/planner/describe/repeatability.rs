//! Whether a fragment's result is independent of the order in which scan nodes read the rows.

use pgrx::pg_sys;

use super::query::list_target_expressions;
use super::subplan::is_count;
use crate::fragment::Fragment;
use crate::nodes::{Expr, read_c_string, read_expressions};
use crate::source::Input;
use crate::window::Window;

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
    let branches = fragment.source.list_branches().into_iter();
    let dependence = classify_grouping_and_windows(fragment).max(classify_top_n(fragment));
    branches.map(classify_fragment).fold(dependence, Ord::max)
}

fn classify_sort(has_visible_ties: bool) -> OrderDependence {
    match has_visible_ties {
        true => OrderDependence::Choice,
        false => OrderDependence::Representation,
    }
}

/// Returns whether `window` treats rows differently that have equal keys, but differ in the result.
fn has_visible_ties(fragment: &Fragment, window: &Window) -> bool {
    let mut keys = window.partition_keys.clone();
    keys.extend(window.clauses.iter().map(|clause| clause.key));
    let depends_only_on_keys = |output: Expr| {
        keys.contains(&output)
            || (output.downcast::<pg_sys::WindowFunc>())
                .is_some_and(|call| call.args.is_null() && call.aggfilter.is_null())
    };
    let mut outputs = (fragment.outputs.iter().copied()).chain(fragment.list_sort_keys());
    window.breaks_ties()
        && !is_unique_key(fragment, &keys)
        && !(fragment.windows.len() == 1 && outputs.all(depends_only_on_keys))
}

pub fn classify_top_n(fragment: &Fragment) -> OrderDependence {
    match fragment.top_n {
        Some(_) => classify_sort(!has_unique_order(fragment)),
        None => OrderDependence::None,
    }
}

/// Omits the subqueries of `fragment`.
pub fn classify_grouping_and_windows(fragment: &Fragment) -> OrderDependence {
    let mut dependences = Vec::new();
    if let Some(grouping) = &fragment.grouping {
        dependences.push(classify_values(&grouping.keys));
        dependences.extend(grouping.aggregates.iter().copied().map(classify_aggregate));
    }
    for window in &fragment.windows {
        dependences.push(classify_sort(has_visible_ties(fragment, window)));
    }
    dependences.into_iter().max().unwrap_or_default()
}

/// Returns whether all result rows of `fragment` that have equal sort keys are equal.
pub fn has_unique_order(fragment: &Fragment) -> bool {
    is_unique_order(fragment, &Vec::from_iter(fragment.list_sort_keys()))
}

/// Returns whether all result rows of `fragment` that have equal `keys` are equal.
pub fn is_unique_order(fragment: &Fragment, keys: &[Expr]) -> bool {
    is_unique_key(fragment, keys) || fragment.outputs.iter().all(|output| keys.contains(output))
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
