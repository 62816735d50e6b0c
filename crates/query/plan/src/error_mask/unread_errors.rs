//! Finds the joins whose mask can raise the error of a row that the query excludes.

use crate::JoinKind::*;
use crate::{Expression, Plan};

/// Returns whether `plan` has one of these joins:
///
/// - An `EXISTS` without a unique key. It repeats a probe row for each failing pair, which makes that
///   a row error, also if no expression reads the result.
/// - One with a key that can fail, and a condition or a second such key. Its mask tests neither for a
///   row whose key fails.
/// - One below another join, if a key of its searched input can fail. Its mask makes all columns of
///   that input unknown, so they exclude no row.
pub fn may_raise_unread_error(plan: &Plan) -> bool {
    let mut findings = Findings::default();
    visit_joins(plan, &mut findings);
    findings.is_affected
}

#[derive(Default)]
struct Findings {
    is_affected: bool,
    /// The number of visited joins that return the columns of a searched input with a fallible key.
    fallible_search_count: usize,
}

/// Returns for each column of `plan` whether it can have a value error.
fn visit_joins(plan: &Plan, findings: &mut Findings) -> Vec<bool> {
    let earlier_search_count = findings.fallible_search_count;
    let inputs = plan.list_inputs().into_iter();
    let mut inputs = Vec::from_iter(inputs.map(|input| visit_joins(input, findings)));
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
            findings.is_affected |= fallible_key_count > 1
                || findings.fallible_search_count > earlier_search_count
                || (!conditions.is_empty() && (fallible_key_count > 0 || repeats_rows()));
            let is_search_fallible = |(left, right): &(Expression, Expression)| {
                (matches!(kind, Right | Full) && can_fail(left, &inputs[0]))
                    || (matches!(kind, Inner | Left | Full) && can_fail(right, &inputs[1]))
            };
            findings.fallible_search_count += usize::from(keys.iter().any(is_search_fallible));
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
