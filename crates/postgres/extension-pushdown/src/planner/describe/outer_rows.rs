//! Subqueries over a set-returning function of the outer row, such as
//! `EXISTS (SELECT FROM jsonb_array_elements(t.items) item WHERE ...)`.
//!
//! The subquery reads the outer table itself, and is then correlated by that table's unique key.

use pgrx::pg_sys::{self, SubPlan};

use super::condition::{add_predicate, get_clause, get_selectivity, list_sorted_conditions};
use super::correlation::bind_parameters;
use super::outer_values::build_default_equality;
use super::query::find_top_relation;
use super::subplan::SubplanScope;
use super::unnest::{describe_elements, find_function_expansion};
use super::{allocate_range_index, build_condition, build_subquery_source};
use crate::fragment::Fragment;
use crate::node_builders::{build_expression_list, build_parameter, build_var};
use crate::nodes::{Expr, read_expressions, read_integers};
use crate::planner::Root;
use crate::planner::join_order::optimize_fragment;
use crate::source::{Condition, Input, Source, SubquerySource, build_column_names};
use crate::translate::check_fragment;

/// The parameter for the outer row's key. PostgreSQL never allocates it.
const KEY_PARAMETER_ID: i32 = i32::MAX;

/// Returns the unique key of the table `range_index`, and the part of `outer` with its permitted rows.
fn find_keyed_rows(outer: &Source, range_index: i32) -> Option<(Expr, &Source)> {
    let (mut table_source, mut has_other_policy) = (None, false);
    outer.walk(&mut |source| match &source.input {
        Input::Table(table) if table.range_index == range_index => {
            table_source = Some((table, source))
        }
        Input::Join(_) => {
            has_other_policy |=
                source.has_policy() && source.list_range_indexes().contains(&range_index)
        }
        _ => {}
    });
    let (table, source) = table_source.filter(|_| !has_other_policy)?;
    let number = table.unique_indexes.iter().find_map(|index| {
        index
            .attribute_number
            .filter(|&number| index.not_null_attribute_numbers == [number])
    })?;
    let (mut type_oid, mut modifier, mut collation) = Default::default();
    // SAFETY: The table has this column.
    let key = unsafe {
        pg_sys::get_atttypetypmodcoll(
            table.relation_oid,
            number,
            &mut type_oid,
            &mut modifier,
            &mut collation,
        );
        Expr::new(pg_sys::makeVar(
            range_index,
            number,
            type_oid,
            modifier,
            collation,
            0,
        ))
    };
    Some((key, source))
}

/// Describes the `FROM` and `WHERE` clauses of `subroot`, which runs for each row of `outer`. Also
/// returns their correlated condition, whose parameter is added to `plan`.
pub fn describe_outer_rows(
    subroot: Root,
    plan: &mut SubPlan,
    outer: &Source,
) -> Option<(Source, Vec<Condition>)> {
    let rel = find_top_relation(subroot)?;
    // SAFETY: The lists hold parameter IDs and their values, and `rel` is a planner structure.
    let (parameter_ids, mut values, filters) = unsafe {
        if (*subroot.read().parse).hasTargetSRFs || pg_sys::is_dummy_rel(rel.as_ptr()) {
            return None;
        }
        (
            read_integers(plan.parParam),
            read_expressions(plan.args),
            list_sorted_conditions(subroot, rel.read().baserestrictinfo),
        )
    };
    // A row that an outer join has added has no key.
    let get_range_index = |value: &Expr| {
        Some(
            value
                .downcast::<pg_sys::Var>()
                .filter(|var| var.varnullingrels.is_null())?
                .varno,
        )
    };
    let table_index = get_range_index(values.first()?).filter(|&index| {
        values
            .iter()
            .all(|value| get_range_index(value) == Some(index))
    })?;
    let (key, rows) = find_keyed_rows(outer, table_index)?;
    values.push(key);
    let range_index = allocate_range_index();
    let columns: Vec<_> = (values.iter().enumerate())
        .map(|(index, &value)| build_var(range_index, index, value))
        .collect();
    let bind_columns =
        |node: Expr| node.substitute(&bind_parameters(node, &parameter_ids, &columns));
    let expansion = find_function_expansion(subroot, rel, bind_columns)?;

    let subquery = SubquerySource {
        range_index,
        alias: "outer_rows".to_owned(),
        column_names: build_column_names("value", values.len()),
        branches: vec![
            check_fragment(optimize_fragment(Fragment::new(
                rows.clone(),
                values.clone(),
            )))
            .ok()?,
        ],
    };
    let probe = build_subquery_source(subquery, rows.row_count);
    let mut source = expansion
        .join_to(
            probe,
            describe_elements(subroot, rel, false),
            rel.read().tuples,
        )
        .ok()?;
    for filter in filters {
        let (clause, selectivity) = (
            bind_columns(get_clause(filter)),
            get_selectivity(subroot, filter),
        );
        (source, _) = add_predicate(
            subroot,
            &source,
            clause,
            selectivity,
            false,
            SubplanScope::None,
        )
        .ok()?;
    }
    let operands = [
        *columns.last()?,
        build_parameter(KEY_PARAMETER_ID as usize, key.get_base_type()),
    ];
    let condition =
        build_condition(build_default_equality(operands), 1.0, |_| rows.row_count).ok()?;
    // SAFETY: The list holds integers. PostgreSQL's own subplan keeps the original.
    plan.parParam =
        unsafe { pg_sys::lappend_int(pg_sys::list_copy(plan.parParam), KEY_PARAMETER_ID) };
    plan.args = build_expression_list(&values);
    Some((source, vec![condition]))
}
