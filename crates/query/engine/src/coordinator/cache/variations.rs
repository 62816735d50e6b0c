//! Derives one definition that answers many different queries of the same tables.
//!
//! It has the aggregates that recur in different queries, and the keys that would have saved the
//! most time. Only [`Definition::find_view`] decides what it answers, so no result depends on this.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lakeshared_plan::{Aggregate, Expression, Plan};

use super::definition::{Definition, MappedJoin, find_column_origins, map_aggregate};
use super::layout::find_or_append;
use super::lifting::LiftedDefinition;
use super::matching::{Signature, hash_value, map_source_columns};

const MAX_MISS_COUNT: usize = 512;
const MAX_AGGREGATE_COUNT: usize = 24;

/// A query that scanned, in a form without predicates.
pub struct Miss {
    relation_hash: u64,
    source: Plan,
    /// These and `aggregates` refer to columns by [`list_column_ids`]. Each has its number of values.
    keys: Vec<(Expression, u64)>,
    aggregates: Vec<Aggregate>,
    /// Equal for queries that differ only in their predicates.
    output_hash: u64,
    /// Zero once a state has been computed for it.
    cpu_time: Duration,
}

pub struct MergedDefinition {
    pub definition: Definition,
    pub group_count: u64,
    /// The misses that it would have answered, and their total time.
    pub miss_count: u32,
    pub miss_cpu_time: Duration,
}

/// A node's latest misses.
#[derive(Default)]
pub struct RecentMisses(VecDeque<Miss>);

/// Returns a number for each column of `source` that does not depend on its other columns.
fn list_column_ids(source: &Plan) -> Option<Vec<usize>> {
    let compute_id = |index| {
        let &(scan, index) = find_column_origins(source, index)?.first()?;
        Some(hash_value((scan.relation, scan.columns[index].attribute_index)) as usize)
    };
    (0..source.count_columns()).map(compute_id).collect()
}

/// Returns `source` with the further columns of `other`, if both scan the same tables in the same way.
fn add_source_columns(source: &Plan, other: &Plan) -> Option<Plan> {
    let mut result = source.clone();
    match (&mut result, other) {
        (Plan::Scan(scan), Plan::Scan(other)) => {
            for column in &other.columns {
                find_or_append(&mut scan.columns, column.clone());
            }
        }
        (Plan::Append(inputs), Plan::Append(others)) => {
            for (input, other) in inputs.iter_mut().zip(others) {
                *input = add_source_columns(input, other)?;
            }
        }
        (
            Plan::HashJoin {
                kind,
                probe,
                build,
                keys,
                conditions,
            },
            Plan::HashJoin {
                probe: other_probe,
                build: other_build,
                ..
            },
        ) => {
            let old_inputs = [(**probe).clone(), (**build).clone()];
            **probe = add_source_columns(probe, other_probe)?;
            **build = add_source_columns(build, other_build)?;
            let probe_columns = map_source_columns(&old_inputs[0], probe)?;
            let build_columns = map_source_columns(&old_inputs[1], build)?;
            let columns = [&probe_columns[..], &build_columns];
            let join = MappedJoin::new(*kind, keys, conditions, columns, [probe, build]);
            (*keys, *conditions) = (join.keys, join.conditions);
        }
        _ => {}
    }
    map_source_columns(other, &result).map(|_| result)
}

impl Miss {
    /// `lifted` comes from a query with `query_key_count` keys. Returns `None` if it has a predicate.
    pub fn new(lifted: &LiftedDefinition, query_key_count: usize) -> Option<Miss> {
        let definition = &lifted.definition;
        let ids =
            (definition.predicates.is_empty()).then(|| list_column_ids(&definition.source))??;
        let keys = (definition.keys.iter()).map(|key| key.map_columns(|index| ids[index]));
        let keys = Vec::from_iter(keys.zip(lifted.value_counts.iter().copied()));
        let aggregates = Vec::from_iter(
            definition
                .aggregates
                .iter()
                .map(|call| map_aggregate(call, &ids)),
        );
        let query_keys = Vec::from_iter(keys[..query_key_count].iter().map(|(key, _)| key));
        Some(Miss {
            relation_hash: Signature::new(definition).relation_hash,
            source: definition.source.clone(),
            output_hash: hash_value((query_keys, &aggregates)),
            keys,
            aggregates,
            cpu_time: Duration::ZERO,
        })
    }

    /// Raises the number of values of a computed key, if the query's `row_count` groups exceed the estimate.
    pub fn correct_estimate(&mut self, query_key_count: usize, row_count: u64) {
        let keys = &mut self.keys[..query_key_count];
        let group_count = keys.iter().map(|key| key.1).fold(1, u64::saturating_mul);
        let mut computed_keys =
            (keys.iter_mut()).filter(|(key, _)| !matches!(key, Expression::Column(_)));
        if let Some((_, value_count)) = computed_keys.next_back() {
            *value_count *= row_count.div_ceil(group_count.max(1)).max(1);
        }
    }
}

/// `keys` and `aggregates` refer to column IDs. Those with a column that `source` lacks are omitted.
fn build_definition(
    source: Plan,
    keys: &[&Expression],
    aggregates: &[&Aggregate],
) -> Option<Definition> {
    let ids = list_column_ids(&source)?;
    let convert_expression = |expression: &Expression| {
        let mut is_complete = true;
        let result = expression.map_columns(|id| {
            let index = ids.iter().position(|&other| other == id);
            is_complete &= index.is_some();
            index.unwrap_or(0)
        });
        is_complete.then_some(result)
    };
    let convert_operand = |operand: &Option<Expression>| match operand {
        Some(expression) => convert_expression(expression).map(Some),
        None => Some(None),
    };
    let convert_aggregate = |call: &&Aggregate| {
        Some(Aggregate {
            argument: convert_operand(&call.argument)?,
            filter: convert_operand(&call.filter)?,
            ..**call
        })
    };
    Some(Definition {
        predicates: Vec::new(),
        keys: keys
            .iter()
            .filter_map(|key| convert_expression(key))
            .collect(),
        aggregates: aggregates.iter().filter_map(convert_aggregate).collect(),
        source,
    })
}

/// The keys of some misses. A *key set* has a bit for each.
#[derive(Default)]
struct KeyTable<'m> {
    keys: Vec<&'m Expression>,
    value_counts: Vec<u64>,
}

impl<'m> KeyTable<'m> {
    fn add_keys(&mut self, miss: &'m Miss) -> Option<u64> {
        miss.keys.iter().try_fold(0, |key_set, (key, value_count)| {
            let index = find_or_append(&mut self.keys, key);
            self.value_counts.resize(self.keys.len(), 0);
            self.value_counts[index] = self.value_counts[index].max(*value_count);
            Some(key_set | 1_u64.checked_shl(index as u32)?)
        })
    }

    fn list_indexes(&self, key_set: u64) -> impl Iterator<Item = usize> {
        (0..self.keys.len().min(u64::BITS as usize)).filter(move |index| key_set >> index & 1 == 1)
    }

    fn estimate_group_count(&self, key_set: u64) -> u64 {
        (self
            .list_indexes(key_set)
            .map(|index| self.value_counts[index]))
        .fold(1, u64::saturating_mul)
    }
}

/// Returns the most frequent aggregates that occur in queries with different outputs.
fn list_recurring_aggregates<'m>(misses: &[&'m Miss]) -> Vec<(&'m Aggregate, &'m Miss)> {
    let (mut aggregates, mut uses) = (Vec::new(), Vec::<(&Miss, usize)>::new());
    for &miss in misses {
        for aggregate in &miss.aggregates {
            let index = find_or_append(&mut aggregates, aggregate);
            uses.resize(aggregates.len(), (miss, 0));
            uses[index].1 += usize::from(uses[index].0.output_hash != miss.output_hash);
        }
    }
    let mut recurring = Vec::from_iter(aggregates.into_iter().zip(uses));
    recurring.sort_by_key(|&(_, (_, count))| std::cmp::Reverse(count));
    (recurring.into_iter().take(MAX_AGGREGATE_COUNT))
        .filter_map(|(aggregate, (miss, count))| (count > 0).then_some((aggregate, miss)))
        .collect()
}

impl RecentMisses {
    pub fn add_miss(&mut self, mut miss: Miss, cpu_time: Duration) {
        miss.cpu_time = cpu_time;
        self.0.truncate(MAX_MISS_COUNT - 1);
        self.0.push_front(miss);
    }

    /// Keeps the misses that `definition` answers from paying for another state.
    pub fn settle_misses(&mut self, definition: &Definition) {
        let value_counts = vec![0; definition.keys.len()];
        let definition = definition.clone();
        let Some(state) = Miss::new(
            &LiftedDefinition {
                definition,
                value_counts,
            },
            0,
        ) else {
            return;
        };
        for miss in &mut self.0 {
            if miss.relation_hash == state.relation_hash
                && (miss.keys.iter())
                    .all(|(key, _)| state.keys.iter().any(|(other, _)| other == key))
                && (miss.aggregates.iter()).all(|call| state.aggregates.contains(call))
            {
                miss.cpu_time = Duration::ZERO;
            }
        }
    }

    /// Returns a definition for `query` and for other queries that have missed. It gains a key if that
    /// would have saved more than `time_per_group` for each further group.
    pub fn merge_misses(
        &self,
        query: &Miss,
        max_group_count: u64,
        time_per_group: Duration,
    ) -> Option<MergedDefinition> {
        let mut misses = Vec::from_iter(
            (self.0.iter()).filter(|miss| miss.relation_hash == query.relation_hash),
        );
        // Most queries without a recurring aggregate end here.
        let is_known = |call| misses.iter().any(|miss| miss.aggregates.contains(call));
        query.aggregates.iter().all(is_known).then_some(())?;
        misses.insert(0, query);
        let (aggregates, mut contributors): (Vec<_>, Vec<_>) =
            list_recurring_aggregates(&misses).into_iter().unzip();
        let has_aggregates = |miss: &Miss| {
            miss.aggregates
                .iter()
                .all(|call| aggregates.contains(&call))
        };
        let mut table = KeyTable::default();
        let mut key_set = table.add_keys(query).filter(|_| has_aggregates(query))?;
        let candidates: Vec<(u64, &Miss)> = (misses.into_iter())
            .filter(|miss| !miss.cpu_time.is_zero() && has_aggregates(miss))
            .filter_map(|miss| Some((table.add_keys(miss)?, miss)))
            .collect();
        let list_answered = |key_set: u64| {
            (candidates.iter())
                .filter_map(move |&(keys, miss)| (keys & !key_set == 0).then_some(miss))
        };
        let sum_cpu_time = |key_set| {
            list_answered(key_set)
                .map(|miss| miss.cpu_time)
                .sum::<Duration>()
        };
        let estimate_gain = |key_set| {
            let group_count = table.estimate_group_count(key_set);
            let cost = time_per_group.as_secs_f64() * group_count as f64;
            (group_count <= max_group_count).then(|| sum_cpu_time(key_set).as_secs_f64() - cost)
        };
        let mut gain = estimate_gain(key_set)?;
        let other_sets = BTreeSet::from_iter(candidates.iter().map(|&(keys, _)| keys));
        while let Some(best) = (other_sets.iter())
            .filter_map(|keys| Some((key_set | keys, estimate_gain(key_set | keys)?)))
            .filter(|&(_, new_gain)| new_gain > gain)
            .max_by(|left, right| left.1.total_cmp(&right.1))
        {
            (key_set, gain) = best;
        }
        list_answered(key_set).find(|miss| miss.output_hash != query.output_hash)?;
        contributors.extend(list_answered(key_set));
        let mut source = query.source.clone();
        for miss in contributors {
            if map_source_columns(&miss.source, &source).is_none() {
                source = add_source_columns(&source, &miss.source).unwrap_or(source);
            }
        }
        let keys = Vec::from_iter(table.list_indexes(key_set).map(|index| table.keys[index]));
        Some(MergedDefinition {
            definition: build_definition(source, &keys, &aggregates)?,
            group_count: table.estimate_group_count(key_set),
            miss_count: list_answered(key_set).count() as u32,
            miss_cpu_time: sum_cpu_time(key_set),
        })
    }
}
