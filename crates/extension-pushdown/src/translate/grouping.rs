//! `GROUP BY`, grouping sets and `HAVING`.

use std::mem::take;

use lakeshared_plan::{Aggregate, AggregateFunction, DataType, Expression, Plan, ScalarFunction};
use pgrx::pg_sys;

use super::expression::{build_boolean, build_null, build_word, get_expression_type};
use super::source::{build_append, build_filter};
use super::{Translator, Unsupported};
use crate::fragment::Grouping;

/// Returns the aggregate that combines results of `aggregate`, which are in `column_index`.
fn build_combining_aggregate(aggregate: &Aggregate, column_index: usize) -> Option<Aggregate> {
    let function = match aggregate.function {
        _ if aggregate.is_distinct => return None,
        AggregateFunction::Count | AggregateFunction::Sum => AggregateFunction::Sum,
        function @ (AggregateFunction::Min | AggregateFunction::Max) => function,
        _ => return None,
    };
    Some(Aggregate {
        function,
        argument: Some(Expression::Column(column_index)),
        is_distinct: false,
        filter: None,
    })
}

fn cast_to_int8(operand: Expression) -> Expression {
    Expression::Cast {
        operand: Box::new(operand),
        target_type: DataType::Int8,
    }
}

/// Returns a true condition that evaluates `output`, if that is a sum or an average of intervals.
/// PostgreSQL raises its overflow also for a group that `HAVING` or a limit then discards.
fn build_overflow_check(output: &Expression) -> Option<Expression> {
    let Expression::Call {
        function: ScalarFunction::IntervalTotal(_),
        ..
    } = output
    else {
        return None;
    };
    let is_null = Expression::IsNull(Box::new(output.clone()));
    Some(Expression::Or(vec![is_null, build_boolean(true)]))
}

/// What each grouping set aggregates.
struct SetInput {
    plan: Plan,
    keys: Vec<Expression>,
    aggregates: Vec<Aggregate>,
    /// For each aggregate, whether it is a sum of counts.
    sums_counts: Vec<bool>,
}

impl SetInput {
    /// Uses the result of `aggregation`, which has all keys, unless an aggregate needs the rows.
    fn new(aggregation: Plan, grouping: &Grouping) -> SetInput {
        let Plan::Aggregate {
            input,
            keys,
            aggregates,
        } = aggregation.clone()
        else {
            unreachable!("translate_aggregation returns an aggregation")
        };
        let combining_aggregates = (aggregates.iter().zip(keys.len()..))
            .map(|(aggregate, index)| build_combining_aggregate(aggregate, index))
            .collect::<Option<_>>();
        let is_count = |aggregate: &Aggregate| aggregate.function == AggregateFunction::Count;
        // The final function of intervals needs sums of the original types.
        let has_intervals =
            (grouping.aggregates.iter()).any(|node| node.get_base_type() == pg_sys::INTERVALOID);
        match combining_aggregates.filter(|_| !has_intervals) {
            Some(combining_aggregates) => SetInput {
                plan: aggregation,
                keys: (0..keys.len()).map(Expression::Column).collect(),
                aggregates: combining_aggregates,
                sums_counts: aggregates.iter().map(is_count).collect(),
            },
            None => SetInput {
                plan: *input,
                keys,
                sums_counts: vec![false; aggregates.len()],
                aggregates,
            },
        }
    }

    /// Outputs all keys, with NULL for those outside `set`, the aggregates and the `GROUPING` calls.
    fn build_set_plan(&self, grouping: &Grouping, set: &[usize]) -> Plan {
        let keys = grouping.keys.iter().enumerate().map(|(index, &key)| {
            match set.iter().position(|&other| other == index) {
                Some(column_index) => Expression::Column(column_index),
                None => build_null(get_expression_type(key)),
            }
        });
        let aggregates = (self.sums_counts.iter().zip(set.len()..)).map(|(&sums_counts, index)| {
            let column = Expression::Column(index);
            match sums_counts {
                true => {
                    Expression::Coalesce(vec![cast_to_int8(column), build_word(DataType::Int8, 0)])
                }
                false => column,
            }
        });
        let calls = grouping.calls.iter().map(|call| {
            let add_bit = |bits, index| bits << 1 | i64::from(!set.contains(index));
            build_word(DataType::Int4, call.key_indexes.iter().fold(0, add_bit))
        });
        Plan::Project {
            input: Box::new(Plan::Aggregate {
                input: Box::new(self.plan.clone()),
                keys: set.iter().map(|&index| self.keys[index].clone()).collect(),
                aggregates: self.aggregates.clone(),
            }),
            expressions: keys.chain(aggregates).chain(calls).collect(),
        }
    }
}

impl Translator {
    /// Sets `group_outputs` to the outputs of `grouping`.
    pub(super) fn translate_grouping(
        &mut self,
        input: Plan,
        grouping: &Grouping,
    ) -> Result<Plan, Unsupported> {
        let nodes = [&grouping.keys[..], &grouping.aggregates].concat();
        let mut plan = self.translate_aggregation(input, &nodes)?;
        if !grouping.sets.is_empty() {
            plan = self.translate_grouping_sets(plan, grouping)?;
        }
        let outputs = self.group_outputs.iter().map(|(_, output)| output);
        let mut conditions: Vec<_> = outputs.filter_map(build_overflow_check).collect();
        conditions.extend(self.translate_expressions(&grouping.conditions)?);
        Ok(build_filter(plan, conditions))
    }

    fn translate_grouping_sets(
        &mut self,
        aggregation: Plan,
        grouping: &Grouping,
    ) -> Result<Plan, Unsupported> {
        let key_count = grouping.keys.len();
        let mut outputs = take(&mut self.group_outputs);
        if (0..key_count).any(|index| outputs[index].1 != Expression::Column(index)) {
            return Err(Unsupported::new("grouping sets with a key of this type"));
        }
        // A sum of `int8` sums is a `numeric`.
        for (node, output) in &mut outputs[key_count..] {
            if get_expression_type(*node) == DataType::Int8 {
                *output = cast_to_int8(output.clone());
            }
        }
        let input = SetInput::new(aggregation, grouping);
        let call_columns = (key_count + input.aggregates.len()..).map(Expression::Column);
        outputs.extend(
            grouping
                .calls
                .iter()
                .map(|call| call.call)
                .zip(call_columns),
        );
        self.group_outputs = outputs;
        let set_plans = (grouping.sets.iter()).map(|set| input.build_set_plan(grouping, set));
        Ok(build_append(set_plans.collect()))
    }
}
