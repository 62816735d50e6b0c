//! Turns the columns that a query compares with parameters into group keys, so that one state
//! answers all values of the parameters.

use lakeshared_expression::value::is_comparable;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{DateUnit, Plan};

use super::definition::{Definition, find_column_origins, find_type_modifier};
use super::matching::rewrite_over_keys;
use super::numeric_bounds::NumericBound;
use super::time_bounds::TimeBound;

/// The assumed limit on the number of values of a computed group key, such as a month.
const COMPUTED_KEY_VALUE_COUNT: u64 = 64;
const YEAR_COUNT: u64 = 16;
/// A numeric column with more values becomes a key only after rounding.
const MAX_UNROUNDED_VALUE_COUNT: u64 = 1024;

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
    if let Some(key) =
        NumericBound::from_predicate(predicate).and_then(|bound| choose_bucket_key(source, &bound))
    {
        return Some(vec![key]);
    }
    let describe_key = |index| Some((Column(index), estimate_value_count(source, &Column(index))?));
    list_column_indexes(predicate)
        .into_iter()
        .map(describe_key)
        .collect()
}

/// Returns the coarsest key that decides `bound`, if it has fewer values than the column.
fn choose_bucket_key(source: &Plan, bound: &NumericBound) -> Option<(Expression, u64)> {
    let value_count = estimate_value_count(source, &Column(bound.column_index))
        .filter(|&count| count > MAX_UNROUNDED_VALUE_COUNT)?;
    // The low 11 bits of a type modifier, less its header, are the scale.
    let modifier = find_type_modifier(source, bound.column_index)?;
    let column_scale = u16::try_from((modifier - 4) << 21 >> 21).ok()?;
    let (key, scale) = bound.list_bucket_keys().next()?;
    let digit_count = column_scale.checked_sub(scale).filter(|&count| count > 0)?;
    let bucket_count = value_count / 10_u64.saturating_pow(digit_count.into());
    Some((key, bucket_count.max(COMPUTED_KEY_VALUE_COUNT)))
}

fn estimate_key_values(source: &Plan, key: &Expression) -> u64 {
    let count = estimate_value_count(source, key);
    match (key, count) {
        (Column(_), Some(count)) => count,
        (
            Expression::Extract {
                unit: DateUnit::Year,
                ..
            }
            | Expression::DateTrunc {
                unit: DateUnit::Year,
                ..
            },
            _,
        ) => YEAR_COUNT,
        _ => count.unwrap_or(u64::MAX).min(COMPUTED_KEY_VALUE_COUNT),
    }
}

fn multiply_value_counts(keys: &[(Expression, u64)]) -> u64 {
    keys.iter().map(|key| key.1).fold(1, u64::saturating_mul)
}

/// A definition in which the columns that a query compares with parameters are keys.
pub struct LiftedDefinition {
    pub definition: Definition,
    /// The expected number of values of each key.
    pub value_counts: Vec<u64>,
}

impl LiftedDefinition {
    pub fn estimate_group_count(&self) -> u64 {
        self.value_counts
            .iter()
            .copied()
            .fold(1, u64::saturating_mul)
    }
}

impl Definition {
    /// Returns a definition that answers this one, with as few predicates and filters as
    /// `max_group_count` allows.
    pub fn lift_parameters(&self, max_group_count: u64) -> LiftedDefinition {
        let filters = (self.aggregates.iter()).filter_map(|aggregate| aggregate.filter.as_ref());
        let mut candidates: Vec<_> = (self.predicates.iter().chain(filters))
            .filter_map(|predicate| list_required_keys(&self.source, predicate))
            .collect();
        candidates.sort_by_key(|keys| multiply_value_counts(keys));
        let mut lifted = LiftedDefinition {
            definition: self.clone(),
            value_counts: (self
                .keys
                .iter()
                .map(|key| estimate_key_values(&self.source, key)))
            .collect(),
        };
        for mut keys in candidates {
            keys.retain(|(key, _)| !lifted.definition.keys.contains(key));
            if (lifted.estimate_group_count()).saturating_mul(multiply_value_counts(&keys))
                <= max_group_count
            {
                for (key, value_count) in keys {
                    lifted.definition.keys.push(key);
                    lifted.value_counts.push(value_count);
                }
            }
        }
        let Definition {
            predicates,
            keys,
            aggregates,
            ..
        } = &mut lifted.definition;
        let is_lifted = |predicate: &Expression| rewrite_over_keys(predicate, keys).is_some();
        predicates.retain(|predicate| !is_lifted(predicate));
        for aggregate in aggregates {
            aggregate.filter.take_if(|filter| is_lifted(filter));
        }
        lifted
    }
}
