//! Decides whether a query can be computed from a state with another definition.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Aggregate, Plan};

use super::definition::{Definition, MappedJoin, map_aggregate};
use super::numeric_bounds::NumericBound;
use super::time_bounds::TimeBound;

/// A query as an aggregation of a state's groups. The expressions are over the state's keys.
pub struct View {
    pub predicates: Vec<Expression>,
    pub keys: Vec<Expression>,
    /// For each aggregate of the query, the index of the state's aggregate and a further filter.
    pub aggregates: Vec<(usize, Option<Expression>)>,
    /// The index of each predicate of the state that must first move, with its old and new bound.
    pub moved_bounds: Vec<(usize, [TimeBound; 2])>,
}

/// A quick test that excludes most states for which `find_view` fails.
#[derive(Clone, Copy)]
pub struct Signature {
    pub relation_hash: u64,
    /// A Bloom filter of the columns and predicates.
    column_bits: u128,
    predicate_bits: u128,
}

pub fn hash_value(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

fn build_bloom_filter(values: impl Iterator<Item = impl Hash>) -> u128 {
    let select_bits = |hash: u64| 1 << (hash % 128) | 1 << (hash / 128 % 128);
    values.fold(0, |bits, value| bits | select_bits(hash_value(value)))
}

impl Signature {
    pub fn new(definition: &Definition) -> Signature {
        let scans = Vec::from_iter(definition.source.list_scans());
        let columns = scans.iter().flat_map(|scan| &scan.columns);
        let fixed_predicates = (definition.predicates.iter())
            .filter(|predicate| TimeBound::from_predicate(predicate).is_none());
        Signature {
            relation_hash: hash_value(Vec::from_iter(
                scans
                    .iter()
                    .map(|scan| (scan.relation, scan.definition_hash)),
            )),
            column_bits: build_bloom_filter(columns.map(|column| &column.descriptor.name)),
            predicate_bits: build_bloom_filter(
                fixed_predicates.map(|predicate| predicate.map_columns(|_| 0)),
            ),
        }
    }

    pub fn may_answer(self, query: Signature) -> bool {
        self.relation_hash == query.relation_hash
            && query.column_bits & !self.column_bits == 0
            && self.predicate_bits & !query.predicate_bits == 0
    }
}

impl Definition {
    /// Identifies repetitions for the admission policy. No result depends on it.
    pub fn compute_fingerprint(&self) -> u64 {
        let predicates = self.predicates.iter().map(|predicate| {
            (TimeBound::from_predicate(predicate).map(TimeBound::round_time)).ok_or(predicate)
        });
        let predicates = Vec::from_iter(predicates);
        hash_value((&self.source, predicates, &self.keys, &self.aggregates))
    }

    /// Like `compute_fingerprint`, but equal for all parameter values and choices of partitions.
    pub fn compute_template_fingerprint(&self) -> u64 {
        let columns = self.source.list_scans().flat_map(|scan| &scan.columns);
        let names = BTreeSet::from_iter(columns.map(|column| &column.descriptor.name));
        let operands =
            (self.aggregates.iter()).flat_map(|call| call.argument.iter().chain(&call.filter));
        let mut remove_constant = |part: &Expression| match part {
            Expression::Constant { data_type, .. } => Some(Expression::from_null(*data_type)),
            Expression::InList { operand, .. } => Some((**operand).clone()),
            _ => None,
        };
        let expressions = (self.predicates.iter().chain(&self.keys).chain(operands))
            .map(|expression| expression.replace_parts(&mut remove_constant));
        let functions = (self.aggregates.iter()).map(|call| (call.function, call.is_distinct));
        hash_value((
            names,
            Vec::from_iter(expressions),
            Vec::from_iter(functions),
        ))
    }

    /// Returns how a state with this definition answers `query`, if it can.
    pub fn find_view(&self, query: &Definition) -> Option<View> {
        let columns = map_source_columns(&query.source, &self.source)?;
        let map_expression =
            |expression: &Expression| expression.map_columns(|index| columns[index]);
        let mut predicates: Vec<_> = query.predicates.iter().map(map_expression).collect();
        let mut moved_bounds = Vec::new();
        for (index, predicate) in self.predicates.iter().enumerate() {
            let position = predicates.iter().position(|other| other == predicate);
            predicates.remove(position.or_else(|| {
                let bound = TimeBound::from_predicate(predicate)?;
                predicates.iter().position(|other| {
                    let other =
                        TimeBound::from_predicate(other).filter(|&other| bound.can_move_to(other));
                    moved_bounds.extend(other.map(|other| (index, [bound, other])));
                    other.is_some()
                })
            })?);
        }
        Some(View {
            predicates: (predicates.iter())
                .map(|predicate| rewrite_over_keys(predicate, &self.keys))
                .collect::<Option<_>>()?,
            keys: (query.keys.iter())
                .map(|key| rewrite_over_keys(&map_expression(key), &self.keys))
                .collect::<Option<_>>()?,
            aggregates: (query.aggregates.iter())
                .map(|aggregate| self.find_aggregate(map_aggregate(aggregate, &columns)))
                .collect::<Option<_>>()?,
            moved_bounds,
        })
    }

    fn find_aggregate(&self, mut aggregate: Aggregate) -> Option<(usize, Option<Expression>)> {
        let find_index =
            |aggregate: &_| self.aggregates.iter().position(|other| other == aggregate);
        if let Some(index) = find_index(&aggregate) {
            return Some((index, None));
        }
        let filter = rewrite_over_keys(&aggregate.filter.take()?, &self.keys)?;
        Some((find_index(&aggregate)?, Some(filter)))
    }
}

/// Returns an expression over the values of `keys` that equals `expression` in every row.
pub fn rewrite_over_keys(expression: &Expression, keys: &[Expression]) -> Option<Expression> {
    let find_key = |part: &Expression| keys.iter().position(|key| key == part);
    let mut is_complete = true;
    let result = expression.replace_parts(&mut |part| {
        find_key(part).map(Column).or_else(|| {
            is_complete &= !matches!(part, Column(_));
            if let Some(bound) = NumericBound::from_predicate(part) {
                return (bound.list_bucket_keys())
                    .find_map(|(key, scale)| bound.compare_bucket(find_key(&key)?, scale));
            }
            let mut bound = TimeBound::from_predicate(part)?;
            bound.column_index = (bound.list_period_keys()).find_map(|(key, _)| find_key(&key))?;
            Some(bound.to_predicate())
        })
    });
    is_complete.then_some(result)
}

/// If `state` has the rows of `query` with at least its columns, returns the index of each in `state`.
pub fn map_source_columns(query: &Plan, state: &Plan) -> Option<Vec<usize>> {
    match (query, state) {
        (Plan::Scan(query), Plan::Scan(state))
            if (query.relation, query.definition_hash)
                == (state.relation, state.definition_hash) =>
        {
            let find_column = |column| state.columns.iter().position(|other| other == column);
            query.columns.iter().map(find_column).collect()
        }
        (Plan::Append(query), Plan::Append(state)) if query.len() == state.len() => {
            let mut mappings =
                (query.iter().zip(state)).map(|(query, state)| map_source_columns(query, state));
            let first = mappings.next()?;
            mappings.all(|other| other == first).then_some(first)?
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
                kind: state_kind,
                probe: state_probe,
                build: state_build,
                keys: state_keys,
                conditions: state_conditions,
            },
        ) if kind == state_kind => {
            let probe_columns = map_source_columns(probe, state_probe)?;
            let build_columns = map_source_columns(build, state_build)?;
            let (columns, inputs) = (
                [&probe_columns[..], &build_columns],
                [&**state_probe, state_build],
            );
            let join = MappedJoin::new(*kind, keys, conditions, columns, inputs);
            (join.keys == *state_keys && join.conditions == *state_conditions)
                .then_some(join.columns)
        }
        _ if query == state => Some((0..query.count_columns()).collect()),
        _ => None,
    }
}
