//! Derives unique columns from unique indexes, and removes the aggregations that they make redundant.

use lakeshared_expression::value::is_integer;
use lakeshared_plan::AggregateFunction::{AnyValue, Max, Min, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::JoinKind::{Anti, Inner, Left, Semi};
use lakeshared_plan::{Aggregate, DataType, Plan};

use super::lowering::list_plan_types;
use crate::Result;

/// Whether several rows can be NULL in a unique column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nulls {
    Distinct,
    NotDistinct,
}

/// Returns true only if no two rows of `plan` have equal values in the column at `index`.
pub fn is_unique_column(plan: &Plan, index: usize, nulls: Nulls) -> bool {
    match plan {
        Plan::Scan(scan) => {
            let column = &scan.columns[index];
            column.is_unique && (nulls == Nulls::Distinct || column.is_not_null)
        }
        Plan::Project { input, expressions } => {
            matches!(expressions[index], Column(index) if is_unique_column(input, index, nulls))
        }
        Plan::Filter { input, .. }
        | Plan::Shared(input)
        | Plan::HashJoin {
            kind: Semi | Anti,
            probe: input,
            ..
        } => is_unique_column(input, index, nulls),
        Plan::HashJoin {
            kind: Inner | Left,
            probe,
            build,
            keys,
            ..
        } => {
            let [probe_types, build_types] =
                [probe, build].map(|input| list_plan_types(input).unwrap_or_default());
            // The index of a column with another type can use another collation than the join.
            let is_unique_key = |(_, key): &(_, Expression)| {
                matches!(*key, Column(index) if build_types.get(index).is_some_and(|&data_type| is_integer(data_type))
                    && is_unique_column(build, index, Nulls::Distinct))
            };
            index < probe_types.len()
                && keys.iter().any(is_unique_key)
                && is_unique_column(probe, index, nulls)
        }
        Plan::Aggregate { keys, .. } => keys.len() == 1 && index == 0,
        _ => false,
    }
}

/// Tells whether rows of `plan` come from an aggregation that becomes a projection.
pub fn streams_from_aggregation(plan: &Plan) -> Result<bool> {
    match plan {
        Plan::Aggregate { .. } => Ok(remove_redundant_aggregation(plan)?.is_some()),
        Plan::HashJoin { probe, .. } => streams_from_aggregation(probe),
        Plan::TopN { .. } | Plan::Window { .. } => Ok(false),
        _ => (plan.list_inputs().into_iter()).try_fold(false, |is_found, input| {
            Ok(is_found || streams_from_aggregation(input)?)
        }),
    }
}

/// If `plan` is an aggregation in which each group has one row, returns an equivalent projection.
pub fn remove_redundant_aggregation(plan: &Plan) -> Result<Option<Plan>> {
    let Plan::Aggregate {
        input,
        keys,
        aggregates,
    } = plan
    else {
        return Ok(None);
    };
    let is_plain = |call: &Aggregate| {
        matches!(call.function, AnyValue | Min | Max | Sum) && call.filter.is_none()
    };
    let is_unique = |key: &Expression| matches!(*key, Column(index) if is_unique_column(input, index, Nulls::NotDistinct));
    let key_index = (aggregates.iter().all(is_plain)).then(|| keys.iter().position(is_unique));
    let Some(Some(key_index)) = key_index else {
        return Ok(None);
    };
    let (input_types, types) = (list_plan_types(input)?, list_plan_types(plan)?);
    let mut expressions = keys.clone();
    for (call, &result_type) in aggregates.iter().zip(&types[keys.len()..]) {
        expressions.push(match (call.function, &call.argument) {
            (Sum, &Some(Column(index))) if is_integer(input_types[index]) => {
                Column(index).cast_to(result_type)
            }
            (function, &Some(Column(index)))
                if function != Sum || input_types[index] == DataType::Numeric =>
            {
                Column(index)
            }
            _ => return Ok(None),
        });
    }
    Ok(is_integer(types[key_index]).then(|| input.clone().add_projection(expressions)))
}
