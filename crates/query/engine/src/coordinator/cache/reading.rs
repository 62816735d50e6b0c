//! The plan that computes a query's groups from the components of a state.

use lakeshared_expression::representation::has_representations;
use lakeshared_plan::AggregateFunction::{Count, DenseDistinctCount, Sum};
use lakeshared_plan::Expression::{self, Coalesce, Column};
use lakeshared_plan::{Aggregate, DataType, Plan};

use super::layout::{Layout, Storage, build_representation, find_or_append, test_positive};
use super::matching::View;
use crate::coordinator::inspection::list_columns;

/// One aggregate of the query, as an aggregate of `value` in the rows of a branch.
struct Measure {
    branch_index: usize,
    value: Expression,
    data_type: DataType,
}

/// `component_rows` has the rows of each component of `layout`. The query has `aggregates`, and
/// outputs `result_types`.
pub fn build_result_plan(
    layout: &Layout,
    component_rows: &[Plan],
    view: &View,
    aggregates: &[Aggregate],
    result_types: &[DataType],
) -> Plan {
    let (first, key_count) = (&layout.components[0], view.keys.len());
    let mut group_keys = view.keys.clone();
    for (key, &data_type) in view.keys.iter().zip(result_types) {
        group_keys
            .extend(has_representations(data_type).then(|| build_representation(key.clone())));
    }
    // A branch adds up the rows of one component, so that the removed input rows cancel.
    let build_branch = |index: usize, filter: &Option<Expression>, totals: &[_]| {
        let component = &layout.components[index];
        let mut keys = group_keys.clone();
        keys.extend(list_columns(component.group_width..component.keys.len()));
        let predicates = view.predicates.iter().chain(filter).cloned().collect();
        component.add_up_rows(
            component_rows[index].clone().add_filter(predicates),
            keys,
            totals,
        )
    };
    let first_total_index = group_keys.len() + first.keys.len() - first.group_width;
    let (mut totals, mut branches) = (vec![(0, None)], Vec::new());
    let (mut measures, mut calls, mut outputs) =
        (Vec::new(), Vec::new(), list_columns(0..key_count));
    for ((state_index, filter), aggregate) in view.aggregates.iter().zip(aggregates) {
        let (column, result_type) = (Column(outputs.len()), result_types[outputs.len()]);
        let mut call = Aggregate {
            argument: Some(column.clone()),
            filter: None,
            ..*aggregate
        };
        let mut read_total = |index| {
            Column(first_total_index + find_or_append(&mut totals, (index, filter.clone())))
        };
        let mut read_key = |component_index: usize, key_index: usize| {
            branches.push(build_branch(component_index, filter, &[(0, None)]));
            Measure {
                branch_index: branches.len(),
                value: Column(group_keys.len() + key_index - first.group_width),
                data_type: layout.components[component_index].types[key_index],
            }
        };
        let measure_total = |value| Measure {
            branch_index: 0,
            value,
            data_type: result_type,
        };
        let (measure, output) = match layout.storages[*state_index] {
            Storage::Count(index) => {
                call.function = Sum;
                let zero = Expression::from_word(result_type, 0);
                (
                    measure_total(read_total(index)),
                    Coalesce(vec![column.cast_to(result_type), zero]),
                )
            }
            Storage::Sum {
                sum_index,
                count_index,
            } => {
                let has_input = test_positive(read_total(count_index));
                let sum =
                    read_total(sum_index).guard_with(has_input, Expression::from_null(result_type));
                match result_type {
                    DataType::Int8 => (measure_total(sum), column.cast_to(result_type)),
                    _ => (measure_total(sum), column),
                }
            }
            Storage::Key(index) => (read_key(0, index), column),
            Storage::Values(index) => {
                if let Some(order) = &layout.components[index].order {
                    call.argument = Some(order.build_sort_key(column.clone()));
                } else if call.function == DenseDistinctCount {
                    (call.function, call.is_distinct) = (Count, true);
                }
                (read_key(index, first.group_width), column)
            }
        };
        measures.push(measure);
        calls.push(call);
        outputs.push(output);
    }
    branches.insert(0, build_branch(0, &None, &totals));
    let select_measures = |(index, branch): (usize, Plan)| {
        let values = measures
            .iter()
            .map(|measure| match measure.branch_index == index {
                true => measure.value.clone(),
                false => Expression::from_null(measure.data_type),
            });
        branch.add_projection((0..key_count).map(Column).chain(values))
    };
    Plan::Append(
        branches
            .into_iter()
            .enumerate()
            .map(select_measures)
            .collect(),
    )
    .add_aggregation(list_columns(0..key_count), calls)
    .add_projection(outputs)
}
