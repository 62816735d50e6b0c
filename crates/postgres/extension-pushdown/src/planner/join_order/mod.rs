//! Chooses the order and the build sides of a fragment's joins, by the costs of scan nodes.

mod aggregation;
mod cost;
mod graph;
mod reduction;
mod search;
mod trailing_joins;

use lakeshared_plan::JoinKind;
use pgrx::pg_sys;

use self::aggregation::{add_partial_aggregation, list_dependent_keys};
use self::cost::{Estimate, Matching, estimate_join, get_mirror_kind};
pub use self::cost::{estimate_fragment_cost, estimate_scan_cost};
use self::graph::{JoinGraph, NodeSet};
use self::reduction::reduce_subquery;
use self::trailing_joins::detach_trailing_joins;
use super::{Root, list_enclosing_levels};
use crate::fragment::Fragment;
use crate::nodes::insert_unique;
use crate::source::{Condition, Input, Source, is_subset};

/// A text value counts as this many columns.
const TEXT_COLUMN_WIDTH: f64 = 3.0;

struct Optimizer {
    /// The range index and the width of each column that is read above the joins.
    output_columns: Vec<(i32, f64)>,
}

/// The fragment's own joins must not be optimized yet.
pub fn optimize_fragment(mut fragment: Fragment) -> Fragment {
    if matches!(fragment.source.input, Input::Join(_)) {
        fragment.source = create_optimizer(&fragment).optimize_source(&fragment.source);
    }
    if let Some(grouping) = (fragment.grouping.as_mut()).filter(|grouping| grouping.sets.is_empty())
    {
        grouping.dependent_keys = list_dependent_keys(&fragment.source, &grouping.keys);
        add_partial_aggregation(&mut fragment.source, grouping);
    }
    fragment
}

/// Like [`optimize_fragment`], for a part of the query level `root`. The join order breaks ties, so
/// in a subquery that can choose among rows, it does not depend on the columns that are read.
pub fn optimize_level_fragment(root: Root, fragment: Fragment) -> Fragment {
    let can_choose_rows = |level: Root| {
        // SAFETY: `parse` is the query.
        let query = unsafe { &*level.read().parse };
        level.read().query_level > 1
            && (query.hasWindowFuncs
                || query.hasDistinctOn
                || !(query.limitCount.is_null() && query.limitOffset.is_null()))
    };
    match fragment.grouping.is_none() && list_enclosing_levels(root).any(can_choose_rows) {
        true => Fragment {
            source: optimize_for_any_outputs(fragment.source),
            ..fragment
        },
        false => optimize_fragment(fragment),
    }
}

/// Assumes that one column of each relation is read, and puts last the joins that only add outputs.
fn optimize_for_any_outputs(mut source: Source) -> Source {
    let range_indexes = source.list_range_indexes().into_iter();
    let optimizer = Optimizer {
        output_columns: range_indexes.map(|index| (index, 1.0)).collect(),
    };
    let joins = detach_trailing_joins(&mut source);
    joins
        .into_iter()
        .fold(optimizer.optimize_source(&source), |probe, join| {
            let build = optimizer.optimize_source(&join.build);
            optimizer.build_join(join.kind, [probe, build], join.conditions)
        })
}

fn create_optimizer(fragment: &Fragment) -> Optimizer {
    let mut vars = Vec::new();
    for var in
        (fragment.list_row_expressions(&fragment.outputs).iter()).flat_map(|node| node.list_vars())
    {
        insert_unique(&mut vars, var);
    }
    let text_types = [pg_sys::TEXTOID, pg_sys::VARCHAROID, pg_sys::BPCHAROID];
    let output_columns = (vars.iter().filter_map(|var| var.downcast::<pg_sys::Var>()))
        .map(|var| {
            (
                var.varno,
                if text_types.contains(&var.vartype) {
                    TEXT_COLUMN_WIDTH
                } else {
                    1.0
                },
            )
        })
        .collect();
    Optimizer { output_columns }
}

/// Returns whether the inputs of the join `source` can be reordered with the joins around it. A row
/// security policy with a subquery precedes all other joins. Other predicates above a join must not
/// move behind a join condition that can raise an error.
fn is_reorderable(source: &Source, has_fallible_condition: bool) -> bool {
    matches!(&source.input, Input::Join(join) if join.kind != JoinKind::Full)
        && !source.has_policy()
        && (source.predicates.is_empty() || !has_fallible_condition)
}

impl Optimizer {
    fn optimize_source(&self, source: &Source) -> Source {
        let (mut has_fallible_condition, mut input_count) = (false, 0);
        source.walk(&mut |source| match &source.input {
            Input::Join(join) => {
                has_fallible_condition |= join
                    .conditions
                    .iter()
                    .any(|condition| condition.can_raise_error)
            }
            _ => input_count += 1,
        });
        match is_reorderable(source, has_fallible_condition) && input_count <= NodeSet::BITS {
            true => search::search_join_order(
                &JoinGraph::new(source, self, has_fallible_condition),
                self,
            ),
            false => self.optimize_inputs(source),
        }
    }

    /// Keeps a join at the root of `source` in its position.
    fn optimize_inputs(&self, source: &Source) -> Source {
        let Input::Join(join) = &source.input else {
            return source.clone();
        };
        let inputs = [&join.probe, &join.build].map(|input| self.optimize_source(input));
        let joined = self.build_join(join.kind, inputs, join.conditions.clone());
        apply_predicates(joined, &source.predicates)
    }

    /// Joins two optimized inputs, with the cheaper one as the build side.
    fn build_join(
        &self,
        kind: JoinKind,
        [mut left, mut right]: [Source; 2],
        conditions: Vec<Condition>,
    ) -> Source {
        let estimate = |left: &Source, right: &Source| {
            let matching =
                match_conditions(&conditions, &right.list_range_indexes(), right.row_count);
            estimate_join(
                kind,
                &self.get_estimate(left),
                &self.get_estimate(right),
                &matching,
            )
        };
        let row_count = estimate(&left, &right).0.row_count;
        if !matches!(kind, JoinKind::Full | JoinKind::NullAwareMark)
            && let Some(reduced) = reduce_subquery(&right, &left, &conditions, kind)
        {
            right = reduced;
        } else if matches!(kind, JoinKind::Inner | JoinKind::Semi)
            && let Some(reduced) = reduce_subquery(&left, &right, &conditions, kind)
        {
            left = reduced;
        }
        let (Estimate { cost, .. }, is_mirrored) = estimate(&left, &right);
        let join = match get_mirror_kind(kind).filter(|_| is_mirrored) {
            Some(mirror_kind) => Source::join(mirror_kind, right, left, conditions),
            None => Source::join(kind, left, right, conditions),
        };
        Source {
            row_count,
            cost,
            ..join
        }
    }

    fn get_estimate(&self, source: &Source) -> Estimate {
        let range_indexes = source.list_range_indexes();
        let columns =
            (self.output_columns.iter()).filter(|(index, _)| range_indexes.contains(index));
        Estimate {
            row_count: source.row_count,
            width: columns.map(|(_, width)| width).sum(),
            cost: source.cost,
        }
    }
}

fn match_conditions(
    conditions: &[Condition],
    right_indexes: &[i32],
    right_row_count: f64,
) -> Matching {
    let mut matching = Matching::ALL_PAIRS;
    let is_left = |indexes: &[i32]| !indexes.iter().any(|index| right_indexes.contains(index));
    for condition in conditions {
        let sides = (condition.key_operands.iter())
            .flat_map(|[first, second]| [(first, second), (second, first)])
            .find(|(left, right)| {
                is_left(&left.range_indexes) && is_subset(&right.range_indexes, right_indexes)
            });
        match sides {
            Some((left, right)) => {
                matching.add_key(left.distinct_count, right.distinct_count, right_row_count)
            }
            None => matching.selectivity *= condition.selectivity,
        }
    }
    matching
}

fn apply_predicates<'a>(
    mut source: Source,
    predicates: impl IntoIterator<Item = &'a Condition>,
) -> Source {
    for predicate in predicates {
        source.cost += source.row_count;
        source.row_count = (source.row_count * predicate.selectivity).max(1.0);
        source.predicates.push(predicate.clone());
    }
    source
}
