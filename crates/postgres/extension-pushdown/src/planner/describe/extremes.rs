//! Existence tests with an inequality, against each key's minimum and maximum instead of all rows.
//!
//! Some value `b` satisfies `a < b`, `a > b` or `a <> b` exactly if the smallest or the largest one
//! does. So a semi, anti or mark join needs one build row for each key, however often the key repeats.

use lakeshared_plan::ComparisonOperator;
use pgrx::pg_sys::{self, BoolExprType};

use super::condition::is_converted_by_time_zone;
use super::{allocate_range_index, build_condition, build_subquery_source};
use crate::fragment::{Fragment, Grouping};
use crate::node_builders::{build_extreme, build_logical_operator, build_null_test, build_var};
use crate::nodes::{Expr, insert_unique};
use crate::planner::Root;
use crate::planner::join_order::optimize_fragment;
use crate::planner::table_cost::read_statistics;
use crate::source::{
    Condition, EXTREMES_ALIAS, Source, SubquerySource, build_column_names, is_subset,
};
use crate::translate::{check_fragment, get_comparison_operator};

/// Grouping pays if a row of each side is expected to meet this many rows of the other.
const MIN_MATCH_COUNT: f64 = 32.0;
/// A lower frequency in the statistics can be an accident of sampling.
const MIN_COMMON_FREQUENCY: f64 = 0.0005;

/// The replacement for the build side and the conditions of a join.
pub struct Extremes {
    pub build: Source,
    pub conditions: Vec<Condition>,
    pub range_index: i32,
    pub columns: Vec<Expr>,
}

/// Returns the probability that two rows share one of the most common values of `node`.
pub fn estimate_collision_rate(root: Root, node: Expr) -> f64 {
    let frequencies = read_statistics(root, node, pg_sys::STATISTIC_KIND_MCV).into_iter();
    frequencies
        .filter(|&frequency| frequency >= MIN_COMMON_FREQUENCY)
        .map(|frequency| frequency * frequency)
        .sum()
}

/// If `clause` compares an expression of the build side with one of the probe side, or tests such a
/// comparison for NULL, returns the former, and whether `clause` is a null test.
fn find_compared_value(clause: Expr, build_indexes: &[i32]) -> Option<(Expr, bool)> {
    let is_null_test = clause.get_tag() == pg_sys::NodeTag::T_NullTest;
    let comparison = if is_null_test {
        clause.list_children()[0]
    } else {
        clause
    };
    let operation = comparison.downcast::<pg_sys::OpExpr>()?;
    let is_inequality = get_comparison_operator(operation.opno)? != ComparisonOperator::Equal;
    let reads_build_side = |node: &Expr| {
        node.list_range_indexes()
            .iter()
            .any(|index| build_indexes.contains(index))
    };
    let mut operands = comparison.get_operands()?;
    operands.sort_by_key(reads_build_side);
    let [other, value] = operands;
    let is_valid = (is_inequality || is_null_test)
        && reads_build_side(&value)
        && !reads_build_side(&other)
        && !is_converted_by_time_zone(value, other)
        && is_subset(&value.list_range_indexes(), build_indexes)
        && value.get_collation() == operation.inputcollid;
    is_valid.then_some((value, is_null_test))
}

/// The join must output no column of `build`. `estimate_rate` is [`estimate_collision_rate`] for the
/// operands of its keys.
pub fn reduce_to_extremes(
    probe: &Source,
    build: &Source,
    conditions: &[Condition],
    estimate_rate: impl Fn(Expr) -> f64,
) -> Option<Extremes> {
    let (probe_indexes, build_indexes) = (probe.list_range_indexes(), build.list_range_indexes());
    let find_key =
        |condition: &Condition| condition.find_probe_operand(&probe_indexes, &build_indexes);
    let tests: Vec<_> = (conditions.iter())
        .filter(|condition| {
            find_key(condition).is_none() && !is_subset(&condition.range_indexes, &probe_indexes)
        })
        .collect();
    let [test] = tests[..] else {
        return None;
    };
    let (value, is_null_test) = find_compared_value(test.clause, &build_indexes)?;
    let (mut keys, mut key_counts, mut collision_rate) = (Vec::new(), Vec::new(), 1.0);
    for condition in conditions {
        if let Some(probe_index) = find_key(condition) {
            let operands = condition.clause.get_operands()?;
            collision_rate *= (estimate_rate(operands[0]) * estimate_rate(operands[1])).sqrt();
            insert_unique(&mut keys, operands[1 - probe_index]);
            key_counts.push(condition.key_operands.as_ref()?[1 - probe_index].distinct_count);
        }
    }
    let [probe_row_count, build_row_count] = [probe, build].map(Source::get_largest_row_count);
    if probe_row_count.min(build_row_count) * collision_rate < MIN_MATCH_COUNT {
        return None;
    }
    keys.extend(is_null_test.then(|| build_null_test(value)));
    let aggregates = vec![build_extreme(value, false)?, build_extreme(value, true)?];
    let outputs = [&keys[..], &aggregates].concat();
    let range_index = allocate_range_index();
    let columns: Vec<_> = (outputs.iter().enumerate())
        .map(|(index, &output)| build_var(range_index, index, output))
        .collect();
    let key_columns: Vec<_> = keys.iter().copied().zip(columns.iter().copied()).collect();
    let group_count = key_counts.iter().product::<f64>().min(build_row_count);
    let rewrite_condition = |condition: &Condition| {
        let test_extreme = |&column| test.clause.substitute(&[(value, column)]);
        let clause = match std::ptr::eq(condition, test) {
            true => build_logical_operator(
                BoolExprType::OR_EXPR,
                &columns[keys.len()..]
                    .iter()
                    .map(test_extreme)
                    .collect::<Vec<_>>(),
            ),
            false => condition.clause.substitute(&key_columns),
        };
        build_condition(clause, condition.selectivity, |_| group_count).ok()
    };
    let conditions = conditions
        .iter()
        .map(rewrite_condition)
        .collect::<Option<_>>()?;
    let key_names = build_column_names("key", keys.len()).into_iter();
    let fragment = Fragment {
        grouping: Some(Grouping {
            keys,
            aggregates,
            ..Grouping::default()
        }),
        ..Fragment::new(build.clone(), outputs)
    };
    let subquery = SubquerySource {
        range_index,
        alias: EXTREMES_ALIAS.to_owned(),
        column_names: key_names
            .chain([c"min", c"max", c"mark"].map(Into::into))
            .collect(),
        branches: vec![check_fragment(optimize_fragment(fragment)).ok()?],
    };
    Some(Extremes {
        build: build_subquery_source(subquery, group_count),
        conditions,
        range_index,
        columns,
    })
}
