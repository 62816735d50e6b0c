//! `LATERAL` subqueries with a limit or an aggregation, as joins on their correlated equalities.

use std::ptr::null_mut;
use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys::{self, BoolExprType, PlannerParamItem, RTEKind, SubPlan};

use super::condition::{is_policy, list_sorted_conditions};
use super::correlation::{Subquery, describe_inner_rows};
use super::join::{describe_condition, is_where_condition};
use super::outer_values::decorrelate_subquery;
use super::query::describe_query_clauses;
use super::subplan::SubplanScope;
use super::table::get_alias;
use super::{Description, JoinInputs, build_condition};
use crate::fragment::Fragment;
use crate::node_builders::{build_constant, build_logical_operator};
use crate::nodes::{Expr, Pointer, build_list, read_list};
use crate::planner::{Rel, Root};
use crate::source::{Input, Source, is_subset};
use crate::translate::Unsupported;

pub fn is_lateral_subquery(rel: Rel) -> bool {
    let rel = rel.read();
    rel.rtekind == RTEKind::RTE_SUBQUERY
        && !rel.lateral_relids.is_null()
        && !rel.subplan_params.is_null()
}

/// Describes the join `rel` of `probe` with the lateral subquery `inputs.inner_rel`.
pub fn describe_lateral_join(
    root: Root,
    rel: Rel,
    inputs: &JoinInputs,
    probe: Source,
) -> Result<Description, Unsupported> {
    let inner_rel = inputs.inner_rel;
    let mut subquery = describe_lateral_subquery(root, inner_rel, &probe)?;
    let having_index = add_default_outputs(&mut subquery.fragment)?;
    let has_one_row = !subquery.fragment.default_outputs.is_empty();
    let kind = if has_one_row {
        JoinKind::Left
    } else {
        inputs.kind
    };
    let mut join = decorrelate_subquery(&mut subquery, &probe, |subquery| {
        subquery.build_join_at(kind, &[], inner_rel.read().relid as i32)
    })?;
    if let Input::Subquery(source) = &mut join.build.input {
        Rc::make_mut(source).alias = get_alias(root, inner_rel);
    }
    let mut filters = Vec::new();
    for (list, is_join_list) in [
        (inner_rel.read().baserestrictinfo, false),
        (inputs.restrict_list, true),
    ] {
        // SAFETY: Both lists hold `RestrictInfo` nodes.
        for restriction in unsafe { list_sorted_conditions(root, list) } {
            if is_policy(root, restriction) {
                return Err(Unsupported::new("a row security policy on a lateral join"));
            } else if inputs.kind == JoinKind::Inner
                || (is_join_list
                    && inputs.kind != JoinKind::Semi
                    && is_where_condition(rel, restriction))
            {
                filters.push(restriction);
            } else {
                join.conditions.push(describe_condition(root, restriction)?);
            }
        }
    }
    let is_conditional =
        having_index.is_some() || join.conditions.len() > subquery.conditions.len();
    if has_one_row
        && inputs.kind != JoinKind::Inner
        && (is_conditional || inputs.kind != JoinKind::Left)
    {
        return Err(Unsupported::new(
            "an outer join with a condition on a lateral aggregate",
        ));
    }
    let having = having_index
        .map(|index| build_condition(join.columns[index], pg_sys::DEFAULT_INEQ_SEL, |_| 1.0));
    let range_indexes = [probe.list_range_indexes(), join.build.list_range_indexes()].concat();
    if !(join.conditions.iter())
        .all(|condition| is_subset(&condition.range_indexes, &range_indexes))
    {
        return Err(Unsupported::new("this lateral reference"));
    }
    let mut description = Description::new(Source::join(kind, probe, join.build, join.conditions));
    description.source.predicates.extend(having.transpose()?);
    for filter in filters {
        description.add_filter(root, filter, SubplanScope::Subplans);
    }
    match description.residual_conditions.first() {
        Some(residual) => Err(residual.reason.clone()),
        None => Ok(description),
    }
}

fn describe_lateral_subquery(
    root: Root,
    rel: Rel,
    outer: &Source,
) -> Result<Subquery, Unsupported> {
    // SAFETY: The subquery has been planned, and the list has the outer values that it reads.
    let (subroot, parameters) = unsafe {
        (
            Pointer::new(rel.read().subroot),
            read_list::<PlannerParamItem>(rel.read().subplan_params),
        )
    };
    let parameter_ids: Vec<_> = parameters
        .iter()
        .map(|parameter| parameter.read().paramId)
        .collect();
    let mut plan = SubPlan {
        // SAFETY: The list starts empty and holds integers.
        parParam: (parameter_ids.iter()).fold(null_mut(), |list, &id| unsafe {
            pg_sys::lappend_int(list, id)
        }),
        args: build_list(parameters.iter().map(|parameter| parameter.read().item)),
        ..SubPlan::default()
    };
    let (source, conditions) = describe_inner_rows(subroot, &mut plan, outer)?;
    if conditions.is_empty() {
        return Err(Unsupported::new("this lateral reference"));
    }
    let fragment = describe_query_clauses(subroot, source, true)?;
    Ok(Subquery {
        root,
        subroot,
        plan,
        fragment,
        conditions,
    })
}

/// An aggregation without keys has a row even without input. Its `HAVING` becomes one more output,
/// whose index is returned.
fn add_default_outputs(fragment: &mut Fragment) -> Result<Option<usize>, Unsupported> {
    let Some(grouping) = (fragment.grouping.as_mut())
        .filter(|grouping| grouping.keys.is_empty() || !grouping.sets.is_empty())
    else {
        return Ok(None);
    };
    if !grouping.sets.is_empty()
        || !fragment.windows.is_empty()
        || fragment.top_n.is_some()
        || fragment.outputs.is_empty()
    {
        return Err(Unsupported::new("this aggregation in a lateral subquery"));
    }
    let conditions = std::mem::take(&mut grouping.conditions);
    let having_index = (!conditions.is_empty()).then_some(fragment.outputs.len());
    fragment
        .outputs
        .extend(having_index.map(|_| build_logical_operator(BoolExprType::AND_EXPR, &conditions)));
    let replace_aggregate = |&aggregate: &Expr| {
        let is_count = super::subplan::is_count(aggregate);
        // SAFETY: A count is an `int8`, which is passed by value.
        (aggregate, unsafe {
            build_constant(aggregate, is_count.then(|| 0.into()))
        })
    };
    let replacements: Vec<_> = grouping.aggregates.iter().map(replace_aggregate).collect();
    fragment.default_outputs = fragment
        .outputs
        .iter()
        .map(|output| output.substitute(&replacements))
        .collect();
    Ok(having_index)
}
