//! Semi-join reduction: an aggregated subquery skips the groups that no row will be joined to. The
//! build side of a mark join, which cannot become the probe side, likewise skips rows.
//!
//! Part of the join's other input is evaluated once more, and its keys filter the subquery's rows
//! below the aggregation.

use std::rc::Rc;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys;

use super::cost::{Estimate, Matching, estimate_join};
use crate::fragment::Fragment;
use crate::node_builders::{build_comparison, build_var};
use crate::nodes::Expr;
use crate::planner::describe::{allocate_range_index, build_condition, build_subquery_source};
use crate::source::{Condition, Input, Source, SubquerySource, build_column_names, is_subset};

/// Bounds the growth of the plan.
const MAX_REDUCER_RELATION_COUNT: usize = 4;

/// A join key that compares a group key of the subquery with a column of the other input.
struct Key<'a> {
    condition: &'a Condition,
    /// In the subquery's own columns.
    group_key: Expr,
    other_column: Expr,
    distinct_count: f64,
}

fn list_keys<'a>(
    subquery: &SubquerySource,
    conditions: &'a [Condition],
    other: &Source,
    is_mark_input: bool,
) -> Vec<Key<'a>> {
    let [branch] = &subquery.branches[..] else {
        return Vec::new();
    };
    // Removing the rows with some values of such a key does not change the other results.
    let is_group_key = |key: &Expr| {
        (branch.grouping.iter())
            .all(|grouping| grouping.sets.is_empty() && grouping.keys.contains(key))
            && branch
                .windows
                .iter()
                .all(|window| window.partition_keys.contains(key))
            && (is_mark_input || branch.grouping.is_some() || !branch.windows.is_empty())
            && branch.top_n.is_none()
            // The other references to a CTE need all of its rows.
            && branch.shared_cte.is_none()
    };
    let other_indexes = other.list_range_indexes();
    let describe_key = |condition: &'a Condition| {
        let index = condition.find_probe_operand(&[subquery.range_index], &other_indexes)?;
        let operands = condition.clause.get_operands()?;
        let group_key = *branch
            .outputs
            .get(operands[index].downcast::<pg_sys::Var>()?.varattno as usize - 1)?;
        // Only plain columns are evaluated without an error, and stay NULL after an outer join.
        let is_plain = |node: Expr| node.downcast::<pg_sys::Var>().is_some();
        (is_group_key(&group_key) && is_plain(group_key) && is_plain(operands[1 - index])).then(
            || Key {
                condition,
                group_key,
                other_column: operands[1 - index],
                distinct_count: condition
                    .key_operands
                    .as_ref()
                    .map_or(1.0, |operands| operands[index].distinct_count),
            },
        )
    };
    conditions.iter().filter_map(describe_key).collect()
}

/// Returns `input` without groups that match no row of `other`, if it is an aggregated subquery
/// and that is cheaper. The join must discard the rows of `input` that have no match.
pub fn reduce_subquery(
    input: &Source,
    other: &Source,
    conditions: &[Condition],
    kind: JoinKind,
) -> Option<Source> {
    let Input::Subquery(subquery) = &input.input else {
        return None;
    };
    let keys = list_keys(subquery, conditions, other, kind == JoinKind::Mark);
    let row_cost = if kind == JoinKind::Mark {
        super::cost::BUILD_ROW_COST
    } else {
        0.0
    };
    let get_cost = |source: &Source| source.cost + source.row_count * row_cost;
    (list_reducers(other).into_iter())
        // Without its join, such a subquery lacks the keys that its default outputs supply.
        .filter(|reducer| !reducer.has_default_outputs())
        .filter_map(|reducer| apply_reducer(input, subquery, reducer, &keys))
        .filter(|reduced| get_cost(reduced) < get_cost(input))
        .min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))
}

/// Returns `source` and the inputs of its joins, except those with rows that a policy hides: their
/// keys would decide which groups can raise an error.
fn list_reducers(source: &Source) -> Vec<&Source> {
    let mut reducers = vec![source];
    if let (Input::Join(join), false) = (&source.input, source.has_policy()) {
        reducers.extend(list_reducers(&join.probe));
        reducers.extend(list_reducers(&join.build));
    }
    reducers
}

fn apply_reducer(
    input: &Source,
    subquery: &SubquerySource,
    reducer: &Source,
    keys: &[Key],
) -> Option<Source> {
    let range_indexes = reducer.list_range_indexes();
    let keys: Vec<_> = (keys.iter())
        .filter(|key| is_subset(&key.other_column.list_range_indexes(), &range_indexes))
        .collect();
    let value_count: f64 = keys.iter().map(|key| key.distinct_count).product();
    let fraction = reducer.row_count / value_count.min(input.row_count);
    if keys.is_empty() || fraction >= 1.0 || reducer.count_relations() > MAX_REDUCER_RELATION_COUNT
    {
        return None;
    }
    let (build, conditions) = build_reducer(reducer, &keys)?;
    let mut branch = subquery.branches[0].clone();
    // Every table is still scanned and filtered, but the work above that shrinks.
    let mut scan_cost = 0.0;
    branch.source.walk(&mut |source| {
        if !matches!(source.input, Input::Join(_)) {
            scan_cost += source.cost;
        }
    });
    let filter_cost = insert_semi_join(&mut branch.source, build, conditions);
    let subquery = SubquerySource {
        branches: vec![branch],
        ..subquery.clone()
    };
    Some(Source {
        input: Input::Subquery(Rc::new(subquery)),

        row_count: (input.row_count * fraction).max(1.0),
        cost: scan_cost + filter_cost + (input.cost - scan_cost) * fraction,
        ..input.clone()
    })
}

/// Returns a subquery with the key columns of `reducer`, and its equalities with the group keys.
fn build_reducer(reducer: &Source, keys: &[&Key]) -> Option<(Source, Vec<Condition>)> {
    let mut source = reducer.clone();
    pass_failing_rows(&mut source);
    let fragment = Fragment::new(source, keys.iter().map(|key| key.other_column).collect());
    let range_index = allocate_range_index();
    let build_equality = |(index, key): (usize, &&Key)| {
        let model = key.condition.clause.downcast::<pg_sys::OpExpr>()?;
        let operands = [
            key.group_key,
            build_var(range_index, index, key.other_column),
        ];
        build_condition(
            build_comparison(model.opno, operands, model.inputcollid),
            1.0,
            |_| key.distinct_count,
        )
        .ok()
    };
    let conditions = keys
        .iter()
        .enumerate()
        .map(build_equality)
        .collect::<Option<_>>()?;
    let subquery = SubquerySource {
        range_index,
        alias: "keys".to_owned(),
        column_names: build_column_names("key", keys.len()),
        branches: vec![fragment],
    };
    Some((
        build_subquery_source(subquery, reducer.row_count),
        conditions,
    ))
}

/// A reducer lacks the conditions of the joins above its original, which can exclude a row that fails.
/// So that row only adds its key.
fn pass_failing_rows(source: &mut Source) {
    for predicate in &mut source.predicates {
        predicate.passes_on_error = predicate.can_raise_error && !predicate.is_policy;
    }
    if let Input::Join(join) = &mut source.input {
        use JoinKind::*;
        let join = Rc::make_mut(join);
        // More rows of any other input can remove a row of the join, or change its values.
        if matches!(
            join.kind,
            Inner | Semi | RightSemi | Left | Anti | Mark | NullAwareMark
        ) {
            pass_failing_rows(&mut join.probe);
        }
        if matches!(join.kind, Inner | Semi | RightSemi | Right | RightAnti) {
            pass_failing_rows(&mut join.build);
        }
    }
}

/// Adds the semi join below as many inner joins as possible, and returns its cost.
fn insert_semi_join(source: &mut Source, build: Source, conditions: Vec<Condition>) -> f64 {
    if let Input::Join(join) = &mut source.input
        && join.kind == JoinKind::Inner
    {
        let join = Rc::make_mut(join);
        for input in [&mut join.probe, &mut join.build] {
            let range_indexes = [input.list_range_indexes(), build.list_range_indexes()].concat();
            if (conditions.iter())
                .all(|condition| is_subset(&condition.range_indexes, &range_indexes))
            {
                return insert_semi_join(input, build, conditions);
            }
        }
    }
    let get_estimate = |source: &Source, cost| Estimate {
        row_count: source.row_count,
        width: 0.0,
        cost,
    };
    let matching = Matching {
        key_count: conditions.len(),
        key_selectivity: 0.0,
        ..Matching::ALL_PAIRS
    };
    let (estimate, _) = estimate_join(
        JoinKind::Mark,
        &get_estimate(source, 0.0),
        &get_estimate(&build, build.cost),
        &matching,
    );
    *source = Source::join(JoinKind::Semi, source.clone(), build, conditions);
    estimate.cost
}
