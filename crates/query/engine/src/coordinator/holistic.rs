//! Aggregates without a small partial result: percentiles, modes and distinct counts by bitmaps.
//!
//! Each kind has a plan of its own, and a last aggregation joins their rows by the group keys.

use lakeshared_expression::representation::has_representations;
use lakeshared_plan::AggregateFunction::{
    AnyValue, Count, DenseDistinctCount, Mode, Percentile, Sum,
};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ComparisonOperator, DataType, Plan, RankKind, RankLimit, RowFunction,
    ScalarFunction, SortKey, Window, WindowFunction,
};
use std::rc::Rc;

use super::inspection::{get_expression_type, list_columns};
use super::lowering::{Coordinator, list_plan_types, mark_columns};
use super::stage::Relation;
use crate::Result;
use crate::integer_set::{IntegerSetPlan, OVERFLOW_GROUPING_INDEX};

/// A plan that outputs the group keys, and then the aggregates at the listed indexes.
type PartialPlan = (Plan, Vec<usize>);

pub fn is_holistic(aggregate: &Aggregate) -> bool {
    matches!(
        aggregate.function,
        Percentile { .. } | Mode { .. } | DenseDistinctCount
    ) || find_counted_fields(aggregate).is_some()
}

/// Returns the fields, if `aggregate` counts distinct rows. Grouping by them is faster than encoding them.
fn find_counted_fields(aggregate: &Aggregate) -> Option<&[Expression]> {
    match &aggregate.argument {
        Some(Expression::Call {
            function: ScalarFunction::Row(RowFunction::EncodeKey),
            arguments,
        }) if aggregate.function == Count && aggregate.is_distinct && !arguments.is_empty() => {
            Some(arguments)
        }
        _ => None,
    }
}

/// Returns a window that keeps the first row of each group of its first `key_count` columns.
pub fn build_group_window(
    key_count: usize,
    sort_keys: Vec<SortKey>,
    functions: Vec<WindowFunction>,
) -> Window {
    Window {
        partition_columns: (0..key_count).collect(),
        sort_keys,
        functions,
        limit: Some(RankLimit {
            kind: RankKind::RowNumber,
            max_rank: 1,
        }),
        estimated_row_count: 0,
        estimated_partition_count: usize::MAX,
    }
}

/// Returns the rows of `input` that contribute to `aggregate`.
fn filter_input(input: &Plan, aggregate: &Aggregate) -> Plan {
    match &aggregate.filter {
        Some(filter) => input.clone().add_filter(vec![filter.clone()]),
        None => input.clone(),
    }
}

/// Of equally frequent values, the first in the sort order is the mode.
fn build_mode(input: Plan, keys: &[Expression], value: &Expression, is_descending: bool) -> Plan {
    let key_count = keys.len();
    let pair_keys = keys.iter().chain([value]).cloned().collect();
    let sort_keys = vec![
        SortKey::new(key_count + 1, true),
        SortKey::new(key_count, is_descending),
    ];
    input
        .add_aggregation(pair_keys, vec![Aggregate::new(Count, None)])
        .add_filter(vec![Column(key_count).test_not_null()])
        .add_window(build_group_window(key_count, sort_keys, Vec::new()))
}

impl Coordinator<'_> {
    /// Returns a plan with the rows of the aggregation, and without holistic aggregates.
    pub fn rewrite_holistic(
        &mut self,
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<Plan> {
        let types = list_plan_types(
            &input
                .clone()
                .add_aggregation(keys.to_vec(), aggregates.to_vec()),
        )?;
        let mut used_columns = vec![false; list_plan_types(input)?.len()];
        let operands = aggregates
            .iter()
            .flat_map(|call| call.argument.iter().chain(&call.filter));
        mark_columns(&mut used_columns, keys.iter().chain(operands));
        let (dense_indexes, mut indexes): (Vec<usize>, Vec<usize>) = (0..aggregates.len())
            .partition(|&index| aggregates[index].function == DenseDistinctCount);
        let input = &match indexes.is_empty() {
            true => input.clone(),
            false => self.share_input(input, &used_columns)?,
        };
        let mut parts: Vec<PartialPlan> = Vec::new();
        let mut plain_indexes: Vec<_> = indexes
            .extract_if(.., |index| !is_holistic(&aggregates[*index]))
            .collect();
        let dense_calls: Vec<_> = dense_indexes
            .iter()
            .map(|&index| &aggregates[index])
            .collect();
        match self.count_by_bitmaps(input, &used_columns, keys, &dense_calls)? {
            Some(plan) => parts.push((plan, dense_indexes)),
            None => plain_indexes.extend(dense_indexes),
        }
        let convert_call = |&index: &usize| match aggregates[index].clone() {
            call if call.function == DenseDistinctCount => Aggregate {
                function: Count,
                is_distinct: true,
                ..call
            },
            call => call,
        };
        let plain_calls = plain_indexes
            .iter()
            .map(convert_call)
            .chain([Aggregate::new(Count, None)]);
        let groups = input
            .clone()
            .add_aggregation(keys.to_vec(), plain_calls.collect());
        // The window over bitmaps does not find the least representation of a key.
        let needs_keys = types[..keys.len()].iter().copied().any(has_representations);
        if parts.is_empty() || !plain_indexes.is_empty() || needs_keys {
            parts.push((groups.clone(), plain_indexes));
        }
        while let Some(&first_index) = indexes.first() {
            let first = &aggregates[first_index];
            let (rows, value) = (
                filter_input(input, first),
                first.argument.as_ref().expect("the plan was compiled"),
            );
            if let Some(fields) = find_counted_fields(first) {
                let counts = rows
                    .add_aggregation([keys, fields].concat(), Vec::new())
                    .add_aggregation(
                        list_columns(0..keys.len()),
                        vec![Aggregate::new(Count, None)],
                    );
                parts.push((counts, vec![indexes.remove(0)]));
                continue;
            } else if let Mode { is_descending } = first.function {
                parts.push((
                    build_mode(rows, keys, value, is_descending),
                    vec![indexes.remove(0)],
                ));
                continue;
            }
            let shares_values = |index: &mut usize| {
                let other = &aggregates[*index];
                matches!(other.function, Percentile { .. })
                    && (&other.argument, &other.filter) == (&first.argument, &first.filter)
            };
            let shared_indexes: Vec<_> = indexes.extract_if(.., shares_values).collect();
            let functions: Vec<_> = shared_indexes
                .iter()
                .map(|&index| aggregates[index].function)
                .collect();
            parts.push((
                self.plan_percentiles(rows, keys, value, &functions, &groups)?,
                shared_indexes,
            ));
        }
        Ok(join_results(parts, &types, aggregates))
    }

    /// Returns `None` without `calls`, or if their values are too sparse.
    fn count_by_bitmaps(
        &mut self,
        input: &Plan,
        used_columns: &[bool],
        keys: &[Expression],
        calls: &[&Aggregate],
    ) -> Result<Option<Plan>> {
        if calls.is_empty() {
            return Ok(None);
        }
        let mut arguments = Vec::new();
        for call in calls {
            let argument = call.argument.clone().expect("the plan was compiled");
            let null = Expression::from_null(get_expression_type(input, &argument)?);
            arguments.push(match call.filter.clone() {
                Some(filter) => argument.guard_with(filter, null),
                None => argument,
            });
        }
        let types = IntegerSetPlan::compile(&list_plan_types(input)?, keys, &arguments)?
            .list_output_types();
        let mode = crate::fragment::Mode::CollectSets {
            keys: keys.to_vec(),
            arguments,
        };
        let branches = self.lower_plan(input, used_columns)?;
        let mut relations = [Relation::new(&types), Relation::new(&[])];
        let max_inline_bytes = self.limits.inline_bytes / self.limits.node_count;
        self.collect_groupings(&mut relations, |coordinator, sink| {
            (branches.iter()).try_for_each(|branch| {
                coordinator.run_branch(branch, mode.clone(), max_inline_bytes, sink)
            })
        })?;
        if relations[OVERFLOW_GROUPING_INDEX].count_rows() > 0 {
            return Ok(None);
        }
        let ([sets, _], key_count) = (relations, keys.len());
        let union_size = WindowFunction::UnionSize {
            column: key_count + 2,
        };
        let sum_sizes = |index: usize| Aggregate {
            filter: Some(Column(key_count).compare_with(
                ComparisonOperator::Equal,
                Expression::from_word(DataType::Int4, index as i64),
            )),
            ..Aggregate::new(Sum, Some(Column(types.len()).cast_to(DataType::Int4)))
        };
        let sizes = self
            .read_relation(Rc::new(sets))
            .plan
            .add_window(build_group_window(
                key_count + 2,
                Vec::new(),
                vec![union_size],
            ));
        Ok(Some(sizes.add_aggregation(
            list_columns(0..key_count),
            (0..calls.len()).map(sum_sizes).collect(),
        )))
    }
}

/// `types` are those of the keys and of `aggregates`. One of `parts` has a row for every group.
fn join_results(mut parts: Vec<PartialPlan>, types: &[DataType], aggregates: &[Aggregate]) -> Plan {
    let key_count = types.len() - aggregates.len();
    let widen_part = |(plan, indexes): PartialPlan| {
        let read_result = |index| match indexes.iter().position(|&other| other == index) {
            Some(position) => Column(key_count + position),
            None => Expression::from_null(types[key_count + index]),
        };
        plan.add_projection(
            (0..key_count)
                .map(Column)
                .chain((0..aggregates.len()).map(read_result)),
        )
    };
    let results = match parts.len() {
        1 => widen_part(parts.remove(0)),
        _ => {
            let calls =
                (key_count..types.len()).map(|index| Aggregate::new(AnyValue, Some(Column(index))));
            Plan::Append(parts.into_iter().map(widen_part).collect())
                .add_aggregation(list_columns(0..key_count), calls.collect())
        }
    };
    let read_output = |index: usize| match index
        .checked_sub(key_count)
        .map(|index| aggregates[index].function)
    {
        Some(Count | DenseDistinctCount) => Expression::Coalesce(vec![
            Column(index),
            Expression::from_word(DataType::Int8, 0),
        ]),
        _ => Column(index),
    };
    results.add_projection((0..types.len()).map(read_output))
}
