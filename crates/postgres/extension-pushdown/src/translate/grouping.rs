//! `GROUP BY`, grouping sets and `HAVING`.

use std::mem::take;

use lakeshared_plan::{
    Aggregate, AggregateFunction, DataType, Expression, Plan, RowFunction, ScalarFunction,
};

use super::expression::{build_boolean, build_null, build_word, get_expression_type};
use super::partial_aggregation::{
    build_combining_aggregate, is_combinable, read_combined_result, restore_int8_outputs,
};
use super::source::{build_append, build_filter};
use super::{Translator, Unsupported, list_columns};
use crate::executor::MAX_LOCAL_BYTE_COUNT;
use crate::fragment::Grouping;
use crate::nodes::Expr;
use crate::source::Source;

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

/// Each grouping set copies `plan`, with its local inputs, own writes and `IN` lists.
fn check_copy_size(plan: &Plan, set_count: usize) -> Result<(), Unsupported> {
    /// An integer takes about this many times its encoded size in memory.
    const DECODED_SIZE_FACTOR: usize = 8;
    let byte_count = postcard::experimental::serialized_size(plan).expect("a plan is serializable");
    match byte_count * DECODED_SIZE_FACTOR * (set_count - 1) <= MAX_LOCAL_BYTE_COUNT {
        true => Ok(()),
        false => Err(Unsupported::new(
            "grouping sets whose copies of their input exceed 128 MiB",
        )),
    }
}

/// What each grouping set aggregates.
struct SetInput {
    plan: Plan,
    keys: Vec<Expression>,
    aggregates: Vec<Aggregate>,
    /// If `aggregates` combine the results of a finer aggregation, its aggregates.
    partial_aggregates: Vec<Aggregate>,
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
        match combining_aggregates.filter(|_| is_combinable(grouping)) {
            Some(combining_aggregates) => SetInput {
                plan: aggregation,
                keys: (0..keys.len()).map(Expression::Column).collect(),
                aggregates: combining_aggregates,
                partial_aggregates: aggregates,
            },
            None => SetInput {
                plan: *input,
                keys,
                aggregates,
                partial_aggregates: Vec::new(),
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
        let aggregates =
            (0..self.aggregates.len()).map(|index| match self.partial_aggregates.get(index) {
                Some(aggregate) => read_combined_result(aggregate, set.len() + index),
                None => Expression::Column(set.len() + index),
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
        source: &Source,
        grouping: &Grouping,
    ) -> Result<Plan, Unsupported> {
        let mut has_partial_aggregation = false;
        source.walk(&mut |input| has_partial_aggregation |= input.partial_group_key.is_some());
        let mut plan = if has_partial_aggregation {
            self.partial_aggregation.calls = grouping.aggregates.clone();
            let input = self.translate_source(source, &list_columns(&grouping.keys))?;
            self.translate_combination(input, grouping)?
        } else {
            let input = self.translate_source(source, &list_columns(&grouping.list_outputs()))?;
            self.translate_keys(input, grouping, &grouping.aggregates)?
        };
        if !grouping.sets.is_empty() {
            plan = self.translate_grouping_sets(plan, grouping)?;
        }
        let outputs = self.group_outputs.iter().map(|(_, output)| output);
        let mut conditions: Vec<_> = outputs.filter_map(build_overflow_check).collect();
        conditions.extend(self.translate_expressions(&grouping.conditions)?);
        // Any input row gives a group that needs this value, so the first one can already report that.
        if let ([Expression::Compare { right, .. }], Plan::Aggregate { input, .. }) =
            (&conditions[..], &mut plan)
            && let Expression::Call {
                function: ScalarFunction::MissingValue { .. },
                ..
            } = **right
        {
            **input = Plan::clone(input).add_filter(vec![Expression::IsNull(right.clone())]);
        }
        Ok(build_filter(plan, conditions))
    }

    /// Returns an aggregation by the keys of `grouping` that computes the `Aggref` nodes `calls`.
    pub(super) fn translate_keys(
        &mut self,
        input: Plan,
        grouping: &Grouping,
        calls: &[Expr],
    ) -> Result<Plan, Unsupported> {
        let dependent_values = self.translate_expressions(&grouping.dependent_keys)?;
        let independent_keys =
            (grouping.keys.iter()).filter(|key| !grouping.dependent_keys.contains(key));
        let nodes: Vec<_> = independent_keys.chain(calls).copied().collect();
        self.counts_by_bitmaps = grouping.counts_by_bitmaps;
        let mut plan = self.translate_aggregation(input, &nodes)?;
        let Plan::Aggregate {
            keys, aggregates, ..
        } = &mut plan
        else {
            unreachable!("translate_aggregation returns an aggregation")
        };
        // Different UUIDs have different texts, so only one for each group is formatted.
        for (key, (_, output)) in keys.iter_mut().zip(&mut self.group_outputs) {
            if let Expression::Call {
                function: function @ ScalarFunction::Row(RowFunction::FormatUuid),
                arguments,
            } = key
                && grouping.sets.is_empty()
            {
                *output = Expression::from_call(function.clone(), vec![output.clone()]);
                *key = arguments.remove(0);
            }
        }
        for (&key, value) in grouping.dependent_keys.iter().zip(dependent_values) {
            self.group_outputs
                .push((key, Expression::Column(keys.len() + aggregates.len())));
            aggregates.push(Aggregate {
                function: AggregateFunction::AnyValue,
                argument: Some(value),
                is_distinct: false,
                filter: None,
            });
        }
        Ok(plan)
    }

    fn translate_grouping_sets(
        &mut self,
        aggregation: Plan,
        grouping: &Grouping,
    ) -> Result<Plan, Unsupported> {
        let key_count = grouping.keys.len();
        if !self.has_plain_keys(key_count) {
            return Err(Unsupported::new("grouping sets with a key of this type"));
        }
        let mut outputs = take(&mut self.group_outputs);
        restore_int8_outputs(&mut outputs[key_count..]);
        let input = SetInput::new(aggregation, grouping);
        check_copy_size(&input.plan, grouping.sets.len())?;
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
