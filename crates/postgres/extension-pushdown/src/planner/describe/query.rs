//! Whole query levels, which become subqueries of a fragment.

use std::rc::Rc;

use pgrx::pg_sys::{self, List, NodeTag, SortGroupClause, SubPlan, TargetEntry};

use super::condition::{add_predicate, list_having_conditions};
use super::set_operation::describe_set_operations;
use super::subplan::{SubplanScope, is_synthetic_range_index, lower_subplans};
use super::unnest::lower_set_call;
use super::window::{add_distinct_window, add_limit_window, add_window_functions};
use super::{describe_grouping, describe_input};
use crate::fragment::{Fragment, SortClause, TopN};
use crate::nodes::{Expr, Pointer, read_integers, read_list};
use crate::planner::init_plans::can_adopt_init_plans;
use crate::planner::join_order::optimize_level_fragment;
use crate::planner::volatility::reject_volatile_functions;
use crate::planner::{Rel, Root};
use crate::source::{Input, Source, is_subset};
use crate::translate::{Unsupported, check_fragment};
use crate::window::Window;

pub fn get_sort_expression(root: Root, clause: Pointer<SortGroupClause>) -> Expr {
    // SAFETY: A clause of the query refers to an expression of its target list.
    unsafe {
        Expr::new(pg_sys::get_sortgroupclause_expr(
            clause.as_ptr(),
            root.read().processed_tlist,
        ))
    }
}

/// # Safety
/// `clauses` must be a list of `SortGroupClause` nodes of `root`.
pub unsafe fn describe_sort_clauses(root: Root, clauses: *mut List) -> Vec<SortClause> {
    let describe_key = |clause: Pointer<SortGroupClause>| SortClause {
        key: get_sort_expression(root, clause),
        operator_oid: clause.read().sortop,
        has_nulls_first: clause.read().nulls_first,
    };
    // SAFETY: The caller guarantees the element type.
    unsafe { read_list(clauses) }
        .into_iter()
        .map(describe_key)
        .collect()
}

/// The query must have a `LIMIT`.
pub fn describe_top_n(root: Root) -> Result<TopN, Unsupported> {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.read().parse };
    if query.limitOption == pg_sys::LimitOption::LIMIT_OPTION_WITH_TIES {
        return Err(Unsupported::new("WITH TIES"));
    } else if query.hasTargetSRFs {
        return Err(Unsupported::new("set-returning functions"));
    }
    // SAFETY: The limit and the offset are expressions.
    unsafe {
        Ok(TopN {
            clauses: describe_sort_clauses(root, query.sortClause),
            limit: Expr::new(query.limitCount),
            offset: (!query.limitOffset.is_null()).then(|| Expr::new(query.limitOffset)),
        })
    }
}

/// Returns the join of all relations in the `FROM` clause of a planned query level.
pub fn find_top_relation(root: Root) -> Option<Rel> {
    let mut range_index = 0;
    // SAFETY: The arguments are planner structures.
    unsafe {
        Pointer::from_nullable(
            match pg_sys::bms_get_singleton_member(root.read().all_baserels, &mut range_index) {
                true => pg_sys::find_base_rel(root.as_ptr(), range_index),
                false => pg_sys::find_join_rel(root.as_ptr(), root.read().all_query_rels),
            },
        )
    }
}

/// Returns the parameters that the uncorrelated subqueries of `root` set.
pub fn list_init_plan_parameters(root: Root) -> Vec<i32> {
    // SAFETY: The list holds subplans, each with a list of parameter IDs.
    unsafe {
        (read_list::<SubPlan>(root.read().init_plans).iter())
            .flat_map(|plan| read_integers(plan.read().setParam))
            .collect()
    }
}

/// Like [`describe_from_clause`], for a level whose select list does not change the number of rows.
pub fn describe_query_source(root: Root) -> Result<Source, Unsupported> {
    // SAFETY: `parse` is the query.
    match unsafe { (*root.read().parse).hasTargetSRFs } {
        true => Err(Unsupported::new("set-returning functions")),
        false => describe_from_clause(root),
    }
}

/// Describes a planned query level in `FROM`, in `WITH` or in a set operation.
pub fn describe_query(root: Root) -> Result<Fragment, Unsupported> {
    // SAFETY: `parse` is the query.
    let query = unsafe { &*root.read().parse };
    let has_limit = !(query.limitCount.is_null() && query.limitOffset.is_null());
    if query.hasTargetSRFs
        && (query.hasWindowFuncs || query.hasDistinctOn || has_limit || !query.sortClause.is_null())
    {
        return Err(Unsupported::new("set-returning functions"));
    }
    let mut fragment = describe_query_clauses(root, describe_from_clause(root)?, false)?;
    // The check of the fragment rejects any other set-returning call.
    if fragment.grouping.is_none()
        && let Some(pair) = lower_set_call(root, &mut fragment.source, &fragment.outputs)?
    {
        (fragment.outputs.iter_mut()).for_each(|output| *output = output.substitute(&[pair]));
    }
    finish_query(root, fragment, &[])
}

/// Describes the `FROM` and `WHERE` clauses of a planned query level.
fn describe_from_clause(root: Root) -> Result<Source, Unsupported> {
    // SAFETY: `parse` is the query, and `processed_tlist` is its target list.
    let (query, outputs) = unsafe {
        (
            &*root.read().parse,
            list_target_expressions(root.read().processed_tlist, true),
        )
    };
    if query.commandType != pg_sys::CmdType::CMD_SELECT {
        return Err(Unsupported::new("a data-modifying CTE"));
    }
    reject_volatile_functions(root, outputs)?;
    if !query.setOperations.is_null() {
        return describe_set_operations(root);
    }
    let rel = find_top_relation(root).ok_or_else(|| Unsupported::new("this kind of subquery"))?;
    describe_input(root, rel)
}

/// PostgreSQL passes the rows of a sorted view or subquery on in their order, to the client, an aggregate
/// or a sort by fewer keys. Fails if a scan of `source`, the `FROM` clause of `root`, would lose it.
pub fn check_input_order(root: Root, source: &Source) -> Result<(), Unsupported> {
    // A lateral subquery and the inner side of a semi join are sorted only to select their rows.
    let mut range_indexes = source.list_range_indexes();
    // SAFETY: Each other range index is that of a base relation.
    range_indexes.retain(|&index| unsafe {
        !is_synthetic_range_index(index)
            && (*pg_sys::find_base_rel(root.as_ptr(), index))
                .lateral_relids
                .is_null()
    });
    let mut has_sorted_input = false;
    source.walk(&mut |source| {
        let is_ordered = match &source.input {
            Input::Subquery(subquery) => subquery.branches.iter().any(|branch| branch.is_ordered),
            Input::Local(input) => input.is_ordered(),
            _ => false,
        };
        has_sorted_input |= is_ordered && is_subset(&source.list_range_indexes(), &range_indexes);
    });
    match has_sorted_input {
        true => Err(Unsupported::new("keeping the order of a sorted subquery")),
        false => Ok(()),
    }
}

/// An enclosing level cannot read the parameters of this level's uncorrelated subqueries, so they
/// become joins at the same positions.
fn lower_init_plans(
    root: Root,
    mut source: Source,
    parameter_ids: &[i32],
) -> Result<Source, Unsupported> {
    if let Input::Join(join) = &mut source.input {
        let join = Rc::make_mut(join);
        join.probe = lower_init_plans(root, join.probe.clone(), parameter_ids)?;
        join.build = lower_init_plans(root, join.build.clone(), parameter_ids)?;
    }
    let first_index = (source.predicates.iter())
        .position(|predicate| predicate.clause.contains_parameter(parameter_ids));
    let predicates = source
        .predicates
        .split_off(first_index.unwrap_or(source.predicates.len()));
    for predicate in predicates {
        (source, _) = add_predicate(
            root,
            &source,
            predicate.clause,
            predicate.selectivity,
            predicate.is_policy,
            SubplanScope::InitPlans,
        )?;
    }
    Ok(source)
}

/// # Safety
/// `entries` must be a target list.
pub unsafe fn list_target_expressions(entries: *mut List, includes_junk: bool) -> Vec<Expr> {
    // SAFETY: Target entries hold expressions.
    unsafe {
        (read_list::<TargetEntry>(entries).iter())
            .filter(|entry| includes_junk || !entry.read().resjunk)
            .map(|entry| Expr::new(entry.read().expr))
            .collect()
    }
}

/// Adds the aggregation and the window functions of `root`, and with `is_distinct` its `DISTINCT`.
pub fn describe_windows(
    root: Root,
    fragment: &mut Fragment,
    is_distinct: bool,
) -> Result<(), Unsupported> {
    // SAFETY: `parse` is the query, and `processed_tlist` is its target list.
    let (query, mut expressions, having) = unsafe {
        (
            &*root.read().parse,
            list_target_expressions(root.read().processed_tlist, true),
            list_having_conditions(root),
        )
    };
    let is_grouped = query.hasAggs
        || root.read().hasHavingQual
        || !query.groupClause.is_null()
        || !query.groupingSets.is_null();
    let is_distinct_grouping =
        is_distinct && !(is_grouped || query.hasWindowFuncs || query.hasDistinctOn);
    if is_grouped || is_distinct_grouping {
        expressions.extend(&having);
        let mut grouping =
            describe_grouping(root, &fragment.source, is_distinct_grouping, &expressions)?;
        grouping.conditions = having;
        fragment.grouping = Some(grouping);
    }
    add_window_functions(root, fragment, &expressions)?;
    if is_distinct && !is_distinct_grouping {
        add_distinct_window(root, fragment)?;
    }
    // A query such as `row_number() OVER ()` above a sorted subquery relies on the input's order.
    let relies_on_input_order = |window: &Window| {
        window.distinguishes_peers() && (fragment.is_ordered || window.has_no_keys())
    };
    match fragment.windows.iter().any(relies_on_input_order) {
        true => Err(Unsupported::new(
            "a window that depends on the order of its input",
        )),
        false => Ok(()),
    }
}

/// Describes the clauses of the planned query level `root` above `source`. If `is_correlated`, the
/// caller has removed conditions on an outer row, and applies the clauses for each such row.
pub fn describe_query_clauses(
    root: Root,
    source: Source,
    is_correlated: bool,
) -> Result<Fragment, Unsupported> {
    // SAFETY: `parse` is the query.
    let (query, outputs) = unsafe {
        (
            &*root.read().parse,
            list_target_expressions(root.read().processed_tlist, false),
        )
    };
    let parameter_ids = list_init_plan_parameters(root);
    let mut fragment = Fragment::new(lower_init_plans(root, source, &parameter_ids)?, outputs);
    describe_windows(root, &mut fragment, !query.distinctClause.is_null())?;
    fragment.is_ordered |= !query.sortClause.is_null();
    if fragment.grouping.is_none() && fragment.windows.is_empty() {
        for output in &mut fragment.outputs {
            let lowered = lower_subplans(root, fragment.source, *output, SubplanScope::InitPlans)?;
            (fragment.source, *output) = (lowered.source, lowered.expression);
        }
    }
    // SAFETY: `parse` is the query.
    if unsafe { pg_sys::limit_needed(root.read().parse) } {
        let is_top_n = !query.limitCount.is_null() && !query.sortClause.is_null();
        let top_n = is_top_n.then(|| describe_top_n(root).ok()).flatten();
        fragment.top_n = top_n
            .filter(|top_n| top_n.offset.is_none() && top_n.limit.get_tag() == NodeTag::T_Const);
        if fragment.top_n.is_none() {
            add_limit_window(root, &mut fragment, is_correlated)?;
        }
    }
    if let (Some(grouping), []) = (&mut fragment.grouping, &fragment.windows[..]) {
        let replacements = super::lower_grouping(root, &mut fragment.source, grouping)?;
        let sort_clauses = fragment
            .top_n
            .iter_mut()
            .flat_map(|top_n| &mut top_n.clauses);
        let nodes = (fragment.outputs.iter_mut())
            .chain(&mut grouping.conditions)
            .chain(sort_clauses.map(|clause| &mut clause.key));
        nodes.for_each(|node| *node = node.substitute(&replacements));
    }
    Ok(fragment)
}

/// Optimizes and checks the fragment of the query level `root`, for use in an enclosing level,
/// where neither `correlation_ids` nor the subqueries that can depend on an outer row have values.
pub fn finish_query(
    root: Root,
    fragment: Fragment,
    correlation_ids: &[i32],
) -> Result<Fragment, Unsupported> {
    let fragment = check_fragment(optimize_level_fragment(root, fragment))?;
    let init_plan_ids = match can_adopt_init_plans(root) {
        true => Vec::new(),
        false => list_init_plan_parameters(root),
    };
    if !(correlation_ids.is_empty() && init_plan_ids.is_empty())
        && super::list_local_origins(&fragment.source).any(|origin| origin.may_read_parameters)
    {
        return Err(Unsupported::new(
            "an input from PostgreSQL that can depend on a subquery's parameters",
        ));
    }
    for constant in &fragment.runtime_constants {
        if constant.contains_parameter(correlation_ids) {
            return Err(Unsupported::new(
                "this position of an outer reference in a subquery",
            ));
        } else if constant.contains_parameter(&init_plan_ids) {
            return Err(Unsupported::new(
                "this position of a subquery in another subquery",
            ));
        }
    }
    Ok(fragment)
}
