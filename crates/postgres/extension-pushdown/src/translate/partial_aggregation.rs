//! Aggregation in two steps: a partial one below a join or the grouping sets, and a combining one.

use std::mem::take;

use lakeshared_plan::{Aggregate, AggregateFunction, DataType, Expression, Plan};
use pgrx::pg_sys::{self, AttrNumber};

use super::expression::{build_word, get_expression_type};
use super::{ColumnId, Translator, Unsupported, list_columns};
use crate::fragment::Grouping;
use crate::nodes::Expr;
use crate::source::Source;

/// The range index of the results of a partial aggregation. No relation has it.
pub(super) const PARTIAL_RANGE_INDEX: i32 = 0;

/// The aggregates of a query level that has a partially aggregated source.
#[derive(Default)]
pub(super) struct PartialAggregation {
    /// `Aggref` nodes.
    pub calls: Vec<Expr>,
    aggregates: Vec<Aggregate>,
    /// The value of each call, in a row of the partial aggregation.
    outputs: Vec<(Expr, Expression)>,
}

/// Returns the aggregate that combines results of `aggregate`, which are in `column_index`.
pub(super) fn build_combining_aggregate(
    aggregate: &Aggregate,
    column_index: usize,
) -> Option<Aggregate> {
    let function = match aggregate.function {
        _ if aggregate.is_distinct => return None,
        AggregateFunction::Count | AggregateFunction::Sum => AggregateFunction::Sum,
        function @ (AggregateFunction::Min
        | AggregateFunction::Max
        | AggregateFunction::FloatSum
        | AggregateFunction::FloatMoments) => function,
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

/// Returns the result of `aggregate`, from that of its combining aggregate in `column_index`.
pub(super) fn read_combined_result(aggregate: &Aggregate, column_index: usize) -> Expression {
    let column = Expression::Column(column_index);
    match aggregate.function {
        AggregateFunction::Count => {
            Expression::Coalesce(vec![cast_to_int8(column), build_word(DataType::Int8, 0)])
        }
        _ => column,
    }
}

/// A sum of `int8` sums is a `numeric`, so this converts the outputs that must be `int8`.
pub(super) fn restore_int8_outputs(outputs: &mut [(Expr, Expression)]) {
    for (node, output) in outputs {
        if get_expression_type(*node) == DataType::Int8 {
            *output = cast_to_int8(output.clone());
        }
    }
}

/// Returns whether the results of `grouping` can be computed from those of finer groups.
pub fn is_combinable(grouping: &Grouping) -> bool {
    let nodes = [&grouping.keys[..], &grouping.aggregates].concat();
    let mut translator = Translator {
        input_columns: list_columns(&nodes),
        ..Translator::default()
    };
    let Ok(Plan::Aggregate { aggregates, .. }) =
        translator.translate_aggregation(Plan::Append(Vec::new()), &nodes)
    else {
        return false;
    };
    // The final function of intervals needs sums of the original types.
    translator.has_plain_keys(grouping.keys.len())
        && nodes
            .iter()
            .all(|node| node.get_base_type() != pg_sys::INTERVALOID)
        && (aggregates.iter()).all(|aggregate| build_combining_aggregate(aggregate, 0).is_some())
}

impl Translator {
    /// Returns whether the first `key_count` group outputs are the key columns themselves.
    pub(super) fn has_plain_keys(&self, key_count: usize) -> bool {
        (0..key_count).all(|index| self.group_outputs[index].1 == Expression::Column(index))
    }

    /// Groups `source` by `key`, which is its only column that is read above, other than by the
    /// aggregates.
    pub(super) fn translate_partial_aggregation(
        &mut self,
        source: &Source,
        key: Expr,
    ) -> Result<Plan, Unsupported> {
        let calls = take(&mut self.partial_aggregation.calls);
        let nodes = [&[key], &calls[..]].concat();
        let input = self.translate_filtered_input(source, &list_columns(&nodes))?;
        let plan = self.translate_aggregation(input, &nodes)?;
        let Plan::Aggregate { aggregates, .. } = &plan else {
            unreachable!("translate_aggregation returns an aggregation")
        };
        self.input_columns = list_columns([&key]);
        self.input_columns
            .extend((0..aggregates.len()).map(get_partial_column));
        self.partial_aggregation = PartialAggregation {
            calls,
            aggregates: aggregates.clone(),
            outputs: take(&mut self.group_outputs).split_off(1),
        };
        Ok(plan)
    }

    /// Combines the partial aggregates in the rows of `input`, and sets `group_outputs`.
    pub(super) fn translate_combination(
        &mut self,
        input: Plan,
        grouping: &Grouping,
    ) -> Result<Plan, Unsupported> {
        let PartialAggregation {
            aggregates,
            mut outputs,
            ..
        } = take(&mut self.partial_aggregation);
        let combine = |(index, aggregate)| {
            let column = get_partial_column(index);
            build_combining_aggregate(
                aggregate,
                self.input_columns
                    .iter()
                    .position(|&other| other == column)?,
            )
        };
        let combining_aggregates = (aggregates
            .iter()
            .enumerate()
            .map(combine)
            .collect::<Option<Vec<_>>>())
        .ok_or_else(|| Unsupported::new("these aggregates below a join"))?;
        let mut plan = self.translate_keys(input, grouping, &[])?;
        let Plan::Aggregate {
            keys,
            aggregates: all_aggregates,
            ..
        } = &mut plan
        else {
            unreachable!("translate_keys returns an aggregation")
        };
        let first_index = keys.len() + all_aggregates.len();
        all_aggregates.extend(combining_aggregates);
        // `outputs` expect the columns of the partial aggregation: one key, and then the aggregates.
        let mut expressions = vec![build_word(DataType::Int4, 0)];
        expressions.extend(
            (aggregates.iter().zip(first_index..))
                .map(|(aggregate, index)| read_combined_result(aggregate, index)),
        );
        restore_int8_outputs(&mut outputs);
        for (key, output) in take(&mut self.group_outputs) {
            outputs.push((key, Expression::Column(expressions.len())));
            expressions.push(output);
        }
        self.group_outputs = outputs;
        Ok(Plan::Project {
            input: Box::new(plan),
            expressions,
        })
    }
}

fn get_partial_column(aggregate_index: usize) -> ColumnId {
    ColumnId {
        range_index: PARTIAL_RANGE_INDEX,
        attribute_number: aggregate_index as AttrNumber,
    }
}
