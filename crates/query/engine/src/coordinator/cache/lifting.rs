//! Turns the columns that a query compares with parameters into group keys, so that one state
//! answers all values of the parameters.

use lakeshared_expression::value::is_comparable;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::Plan;

use super::definition::{Definition, find_column_origins};
use super::matching::rewrite_over_keys;
use super::time_bounds::TimeBound;

/// The assumed limit on the number of values of a computed group key, such as a month.
const COMPUTED_KEY_VALUE_COUNT: u64 = 64;

/// Returns the number of rows in the tables of `plan`, if all have statistics.
pub fn estimate_scanned_rows(plan: &Plan) -> Option<u64> {
    // An empty partition has no statistics either.
    match plan {
        Plan::Scan(scan) => Some(scan.estimates.row_count).filter(|&count| count > 0),
        Plan::Append(inputs) => {
            (inputs.iter().filter_map(estimate_scanned_rows)).reduce(u64::saturating_add)
        }
        _ => (plan.list_inputs().into_iter()).try_fold(0, |sum: u64, input| {
            Some(sum.saturating_add(estimate_scanned_rows(input)?))
        }),
    }
}

/// Returns the number of distinct values of `expression` in `source`, if its columns have statistics.
pub fn estimate_value_count(source: &Plan, expression: &Expression) -> Option<u64> {
    if let Expression::Case {
        branches,
        otherwise,
    } = expression
    {
        let mut results = branches
            .iter()
            .map(|(_, result)| result)
            .chain([&**otherwise]);
        return results.try_fold(0, |sum: u64, result| {
            Some(sum.saturating_add(estimate_value_count(source, result)?))
        });
    }
    (list_column_indexes(expression).into_iter()).try_fold(1, |product: u64, index| {
        let origins = find_column_origins(source, index)?.into_iter();
        let counts = origins
            .filter(|&(scan, index)| is_comparable(scan.columns[index].data_type))
            .filter_map(|(scan, index)| scan.estimates.distinct_counts.get(index).copied());
        Some(product.saturating_mul(counts.max().filter(|&count| count > 0)?))
    })
}

fn list_column_indexes(expression: &Expression) -> Vec<usize> {
    let mut indexes = Vec::new();
    expression.visit_columns(&mut |index| indexes.push(index));
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}

/// Returns the keys that determine `predicate`, each with its number of values.
fn list_required_keys(source: &Plan, predicate: &Expression) -> Option<Vec<(Expression, u64)>> {
    if let Some(bound) = TimeBound::from_predicate(predicate) {
        return Some(vec![bound.list_period_keys().next()?]);
    }
    let describe_key = |index| Some((Column(index), estimate_value_count(source, &Column(index))?));
    list_column_indexes(predicate)
        .into_iter()
        .map(describe_key)
        .collect()
}

fn multiply_value_counts(keys: &[(Expression, u64)]) -> u64 {
    keys.iter().map(|key| key.1).fold(1, u64::saturating_mul)
}

impl Definition {
    /// Returns a definition with fewer predicates and filters that answers this one, and that is
    /// expected to have at most `max_group_count` groups, with their expected number.
    pub fn lift_parameters(&self, max_group_count: u64) -> Option<(Definition, u64)> {
        let filters = (self.aggregates.iter()).filter_map(|aggregate| aggregate.filter.as_ref());
        let mut candidates: Vec<_> = (self.predicates.iter().chain(filters))
            .filter_map(|predicate| list_required_keys(&self.source, predicate))
            .collect();
        if candidates.is_empty() {
            return None;
        }
        candidates.sort_by_key(|keys| multiply_value_counts(keys));
        let estimate_key = |key: &Expression| match (key, estimate_value_count(&self.source, key)) {
            (Column(_), Some(count)) => count,
            (_, count) => count.unwrap_or(u64::MAX).min(COMPUTED_KEY_VALUE_COUNT),
        };
        let mut group_count = self
            .keys
            .iter()
            .map(estimate_key)
            .fold(1, u64::saturating_mul);
        let mut lifted = self.clone();
        for mut keys in candidates {
            keys.retain(|(key, _)| !lifted.keys.contains(key));
            let new_count = group_count.saturating_mul(multiply_value_counts(&keys));
            if new_count <= max_group_count {
                group_count = new_count;
                lifted.keys.extend(keys.into_iter().map(|(key, _)| key));
            }
        }
        let is_lifted =
            |predicate: &Expression| rewrite_over_keys(predicate, &lifted.keys).is_some();
        lifted.predicates.retain(|predicate| !is_lifted(predicate));
        for aggregate in &mut lifted.aggregates {
            aggregate.filter.take_if(|filter| is_lifted(filter));
        }
        (lifted != *self).then_some((lifted, group_count))
    }
}
