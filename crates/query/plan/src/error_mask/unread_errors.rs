//! Finds the joins whose mask can raise the error of a row that the query excludes.

use crate::JoinKind::*;
use crate::{Expression, Plan};

/// Returns whether `plan` has one of these joins:
///
/// - An `EXISTS` without a unique key. It repeats a probe row for each failing pair, which makes that
///   a row error, also if no expression reads the result.
/// - One with a key that can fail, and a condition or a second such key. Its mask tests neither for a
///   row whose key fails.
pub fn may_raise_unread_error(plan: &Plan) -> bool {
    let mut is_affected = false;
    visit_joins(plan, &mut is_affected);
    is_affected
}

/// Returns for each column of `plan` whether it can have a value error.
fn visit_joins(plan: &Plan, is_affected: &mut bool) -> Vec<bool> {
    let inputs = plan.list_inputs().into_iter();
    let mut inputs = Vec::from_iter(inputs.map(|input| visit_joins(input, is_affected)));
    let mut columns = match plan {
        Plan::Project { expressions, .. } => {
            Vec::from_iter((expressions.iter()).map(|node| can_fail(node, &inputs[0])))
        }
        Plan::Aggregate {
            keys, aggregates, ..
        } => {
            let arguments = aggregates.iter().map(|call| call.argument.as_ref());
            (keys.iter().map(Some).chain(arguments))
                .map(|node| node.is_some_and(|node| can_fail(node, &inputs[0])))
                .collect()
        }
        Plan::Append(_) => (0..plan.count_columns())
            .map(|index| inputs.iter().any(|input| input.get(index) == Some(&true)))
            .collect(),
        Plan::HashJoin {
            kind,
            build,
            keys,
            conditions,
            ..
        } => {
            let fallible_key_count = (keys.iter())
                .filter(|(left, right)| can_fail(left, &inputs[0]) || can_fail(right, &inputs[1]))
                .count();
            let repeats_rows =
                || *kind == Mark && !build.is_unique_key(keys.iter().map(|(_, key)| key));
            *is_affected |= fallible_key_count > 1
                || (!conditions.is_empty() && (fallible_key_count > 0 || repeats_rows()));
            match kind {
                Inner | Left | Right | Full | InnerFirstMark => inputs.concat(),
                Semi | Anti | Mark | NullAwareMark => inputs.swap_remove(0),
                RightSemi | RightAnti => inputs.swap_remove(1),
            }
        }
        _ => inputs.pop().unwrap_or_default(),
    };
    columns.resize(plan.count_columns(), false);
    columns
}

fn can_fail(expression: &Expression, fallible_columns: &[bool]) -> bool {
    let mut result = expression.can_fail();
    expression.visit_columns(&mut |index| result |= fallible_columns.get(index) == Some(&true));
    result
}
