//! Subqueries with an aggregation, a window or a limit that are correlated by more than equalities.
//!
//! The subquery is joined with the distinct values of its outer references, and grouped by them. It is
//! then correlated by equalities with those values only.

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, Oid};

use super::correlation::{Subquery, SubqueryJoin};
use super::{
    allocate_range_index, build_condition, build_subquery_source, estimate_distinct_count,
};
use crate::fragment::{Fragment, Grouping};
use crate::node_builders::{build_comparison, build_var};
use crate::nodes::{Expr, insert_unique, read_integers};
use crate::planner::join_order::optimize_fragment;
use crate::source::{Source, SubquerySource, build_column_names};
use crate::translate::{Unsupported, check_fragment, get_comparison_operator};

/// Their equal values are identical, if the collation is deterministic.
const EXACT_TYPES: [Oid; 10] = [
    pg_sys::BOOLOID,
    pg_sys::INT2OID,
    pg_sys::INT4OID,
    pg_sys::INT8OID,
    pg_sys::DATEOID,
    pg_sys::TIMESTAMPOID,
    pg_sys::TIMESTAMPTZOID,
    pg_sys::UUIDOID,
    pg_sys::TEXTOID,
    pg_sys::VARCHAROID,
];

/// Returns the result of `build_join` for `subquery`, which runs for each row of `outer` and is
/// rewritten if its conditions require that. After an error, it must not be used.
pub fn decorrelate_subquery(
    subquery: &mut Subquery,
    outer: &Source,
    build_join: impl Fn(&Subquery) -> Result<SubqueryJoin, Unsupported>,
) -> Result<SubqueryJoin, Unsupported> {
    build_join(subquery).or_else(|reason| {
        if !subquery.combines_rows() || join_outer_values(subquery, outer).is_none() {
            return Err(reason);
        }
        build_join(subquery)
    })
}

/// Returns whether `clause` has one result for all equal values of `parameter`, such as 1.0 and 1.00.
pub fn ignores_representation(clause: Expr, parameter: Expr) -> bool {
    let is_comparison = (clause.downcast::<pg_sys::OpExpr>())
        .is_some_and(|operation| get_comparison_operator(operation.opno).is_some());
    let is_direct_operand = || {
        let mut operands = clause.get_operands().into_iter().flatten();
        operands.all(|operand| operand == parameter || !operand.contains(|node| node == parameter))
    };
    EXACT_TYPES.contains(&parameter.get_base_type()) || (is_comparison && is_direct_operand())
}

fn join_outer_values(subquery: &mut Subquery, outer: &Source) -> Option<()> {
    // SAFETY: The list holds parameter IDs.
    let parameter_ids = unsafe { read_integers(subquery.plan.parParam) };
    let is_outer_reference = |node: Expr| {
        node.get_executor_parameter_id()
            .is_some_and(|id| parameter_ids.contains(&id))
    };
    let mut parameters = Vec::new();
    for condition in &subquery.conditions {
        // An outer row with a NULL matches no group, so it must also match no row.
        if !condition.clause.is_strict() {
            return None;
        }
        for parameter in condition.clause.find_all(is_outer_reference) {
            if !ignores_representation(condition.clause, parameter) {
                return None;
            }
            insert_unique(&mut parameters, parameter);
        }
    }
    let find_value = |&parameter| subquery.move_outside(parameter, Vec::new()).ok();
    let values: Vec<_> = parameters.iter().map(find_value).collect::<Option<_>>()?;
    let range_index = allocate_range_index();
    let distinct_values = build_distinct_values(subquery, outer, &values, range_index)?;
    let columns: Vec<_> = (parameters.iter().enumerate())
        .map(|(index, &parameter)| (parameter, build_var(range_index, index, parameter)))
        .collect();
    let count_distinct = |operand| match columns.iter().position(|&(_, column)| column == operand) {
        Some(index) => estimate_distinct_count(subquery.root, values[index]),
        None => estimate_distinct_count(subquery.subroot, operand),
    };
    let join_conditions: Vec<_> = (subquery.conditions.iter())
        .map(|condition| {
            build_condition(
                condition.clause.substitute(&columns),
                condition.selectivity,
                count_distinct,
            )
            .ok()
        })
        .collect::<Option<_>>()?;
    // Without a key, a scan for each outer row is no slower, and skips rows by their bounds.
    join_conditions
        .iter()
        .find(|condition| condition.key_operands.is_some())?;
    let build_equality = |&(parameter, column): &(Expr, Expr)| {
        build_condition(
            build_default_equality([column, parameter]),
            1.0,
            count_distinct,
        )
        .ok()
    };
    subquery.conditions = columns.iter().map(build_equality).collect::<Option<_>>()?;
    let inner = subquery.fragment.source.clone();
    subquery.fragment.source =
        Source::join(JoinKind::Inner, inner, distinct_values, join_conditions);
    Some(())
}

/// The operands have one type.
pub fn build_default_equality(operands: [Expr; 2]) -> Expr {
    // SAFETY: The function returns an entry with the requested field.
    let operator_oid = unsafe {
        (*pg_sys::lookup_type_cache(operands[0].get_base_type(), pg_sys::TYPECACHE_EQ_OPR as i32))
            .eq_opr
    };
    build_comparison(operator_oid, operands, operands[0].get_collation())
}

/// Returns the subquery `SELECT DISTINCT values FROM outer`.
fn build_distinct_values(
    subquery: &Subquery,
    outer: &Source,
    values: &[Expr],
    range_index: i32,
) -> Option<Source> {
    let mut keys = Vec::new();
    values
        .iter()
        .for_each(|&value| _ = insert_unique(&mut keys, value));
    let value_count: f64 = keys
        .iter()
        .map(|&key| estimate_distinct_count(subquery.root, key))
        .product();
    let fragment = optimize_fragment(Fragment {
        grouping: Some(Grouping {
            keys,
            ..Grouping::default()
        }),
        ..Fragment::new(outer.clone(), values.to_vec())
    });
    let row_count = value_count.min(fragment.source.row_count);
    let subquery = SubquerySource {
        range_index,
        alias: "outer_values".to_owned(),
        column_names: build_column_names("value", values.len()),
        branches: vec![check_fragment(fragment).ok()?],
    };
    Some(build_subquery_source(subquery, row_count))
}
