//! Answers a range of whole periods from one state for each partition, so that all ranges share them.
//!
//! A partition's state has the period as a key instead of the range's predicates. The query applies
//! those to the keys, so nothing depends on the bounds of the partitions. It scans the partitions
//! without a state together, which takes about as long as the same part of its plain scan.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_plan::{CacheOutcome, DataType, Expression, Plan, ScanError};

use super::admission::{TIME_PER_STATE_ROW, wait_for_computation};
use super::computation::PLAN_EXPANSION_FACTOR;
use super::create_refusal;
use super::definition::{Definition, count_side_outputs, list_linear_sides};
use super::history::History;
use super::layout::{Layout, find_or_append};
use super::lifting::estimate_scanned_rows;
use super::lookup::Lookup;
use super::reading::build_result_plan;
use super::signs::{join_signed_rows, split_by_column};
use super::state::State;
use super::store::{CachedState, ScanCost};
use super::time_bounds::TimeBound;
use crate::Result;
use crate::chunk::count_rows;
use crate::coordinator::inspection::list_columns;
use crate::coordinator::joins::Join;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;

/// The groups that the partitions add take at most this fraction of the template's mean scan.
const ADDED_TIME_DIVISOR: u32 = 2;

/// A definition without a range, whose groups are the sums of those of its partitions.
struct PartitionedDefinition {
    definition: Definition,
    /// The side of each join above the partitions.
    path: Vec<usize>,
    partitions: Vec<Plan>,
    /// Whether no key of the query depends on the time, so that a group is likely in all partitions.
    repeats_groups: bool,
}

/// Returns the scans of partitions that supply the column of `source` at `index`, and the path to
/// them, if each row of `source` comes from exactly one of their rows.
fn find_partitions(mut source: &Plan, mut index: usize) -> Option<(Vec<usize>, &[Plan])> {
    let mut path = Vec::new();
    while let Plan::HashJoin {
        kind, probe, build, ..
    } = source
    {
        let widths = count_side_outputs(*kind, [probe.count_columns(), build.count_columns()]);
        let side = usize::from(index >= widths[0]);
        (index < widths[0] + widths[1] && list_linear_sides(*kind)[side]).then_some(())?;
        (source, index) = ([probe, build][side], index - side * widths[0]);
        path.push(side);
    }
    match source {
        Plan::Append(inputs) if inputs.iter().all(|input| matches!(input, Plan::Scan(_))) => {
            Some((path, inputs))
        }
        _ => None,
    }
}

/// Appends the index of each row's partition. `rows` can have filters above the joins of `path`.
fn add_partition_index(rows: &Plan, path: &[usize]) -> Plan {
    match *rows {
        Plan::Filter {
            ref input,
            ref predicates,
        } => add_partition_index(input, path).add_filter(predicates.clone()),
        Plan::HashJoin {
            kind,
            ref probe,
            ref build,
            ref keys,
            ref conditions,
        } => {
            let join = Join {
                kind,
                probe,
                build,
                keys,
                conditions,
            };
            let (mut inputs, side) = ([join.probe, join.build], path[0]);
            let indexed_rows = add_partition_index(inputs[side], &path[1..]);
            inputs[side] = &indexed_rows;
            join_signed_rows(join, inputs, [side == 0, side == 1])
        }
        _ => {
            let add_index = |(partition, index): (&Plan, i64)| {
                let columns = list_columns(0..partition.count_columns()).into_iter();
                partition
                    .clone()
                    .add_projection(columns.chain([Expression::from_word(DataType::Int4, index)]))
            };
            Plan::Append(
                rows.list_inputs()
                    .into_iter()
                    .zip(0..)
                    .map(add_index)
                    .collect(),
            )
        }
    }
}

impl PartitionedDefinition {
    /// Returns `None` unless `query` has as many periods as partitions. Otherwise a partition is likely
    /// to have many rows outside of the range.
    fn from_query(query: &Definition) -> Option<PartitionedDefinition> {
        let bounds = || {
            query
                .predicates
                .iter()
                .filter_map(TimeBound::from_predicate)
        };
        bounds().find_map(|start| {
            let (path, partitions) = find_partitions(&query.source, start.column_index)?;
            let (end, key) = bounds()
                .find_map(|end| Some((end, start.find_range_key(end, partitions.len())?)))?;
            let mut repeats_groups = true;
            for key in &query.keys {
                key.visit_columns(&mut |index| repeats_groups &= index != start.column_index);
            }
            let mut definition = query.clone();
            (definition.predicates).retain(|predicate| {
                ![Some(start), Some(end)].contains(&TimeBound::from_predicate(predicate))
            });
            find_or_append(&mut definition.keys, key);
            let partitions = partitions.to_vec();
            Some(PartitionedDefinition {
                definition,
                path,
                partitions,
                repeats_groups,
            })
        })
    }

    fn replace_partitions(&self, replacement: Plan) -> Definition {
        let mut definition = self.definition.clone();
        let mut source = &mut definition.source;
        for &side in &self.path {
            source = source.list_inputs_mut().swap_remove(side);
        }
        *source = replacement;
        definition
    }
}

impl Lookup<'_> {
    /// Returns the query's result, unless it is the first one that has its other predicates.
    pub fn combine_partition_states(
        &mut self,
        coordinator: &mut Coordinator<'_>,
    ) -> Result<Option<Rc<Relation>>> {
        let (cache, query) = (&self.access.cache, &self.query.definition);
        let is_large = estimate_scanned_rows(&query.source) > Some(cache.policy.small_row_count);
        let Some(split) = is_large
            .then(|| PartitionedDefinition::from_query(query))
            .flatten()
        else {
            return Ok(None);
        };
        let history = cache.get_history(
            split
                .replace_partitions(Plan::Append(Vec::new()))
                .compute_fingerprint(),
        );
        let mut record = history.record.lock();
        let is_admitted = record.admits_exact_state();
        record.miss_count += 1;
        drop(record);
        let (template, partition_count) = (*self.template.record.lock(), split.partitions.len());
        let is_small = template.last_scan.is_some_and(|(scan_time, group_count)| {
            let added_count =
                group_count * partition_count.saturating_sub(1) * usize::from(split.repeats_groups);
            let added_time = cache
                .policy
                .lifting_time_per_group
                .mul_f64(added_count as f64);
            added_time <= (scan_time / ADDED_TIME_DIVISOR).max(cache.policy.min_time_limit)
                && (group_count * partition_count) as u64 <= self.get_max_row_count(scan_time)
                && template.last_result_bytes * partition_count
                    <= self.get_max_state_bytes(coordinator)
        });
        let layout = (is_admitted && is_small).then(|| Layout::new(&split.definition).ok());
        let Some(layout) = layout.flatten().filter(Layout::has_only_totals) else {
            return Ok(None);
        };
        let own_history = self.query.history.clone();
        let guard = own_history.computation_lock.try_lock();
        if guard.is_none() {
            wait_for_computation(coordinator, &own_history)?;
        }
        let result = self.compute_within_budget(coordinator, Duration::ZERO, |coordinator| {
            self.read_partitions(coordinator, &split, Arc::new(layout), &history)
        });
        if result.is_err() {
            history.record.lock().record_computation();
        }
        self.tolerate_error(result)
    }

    fn read_partitions(
        &self,
        coordinator: &mut Coordinator<'_>,
        split: &PartitionedDefinition,
        layout: Arc<Layout>,
        history: &Arc<History>,
    ) -> Result<Rc<Relation>> {
        let (cache, query) = (&self.access.cache, &self.query.definition);
        let view = (split
            .definition
            .find_view(query)
            .filter(|view| view.moved_bounds.is_empty()))
        .ok_or_else(|| create_refusal("the partitions' states do not answer the query"))?;
        let (mut states, mut missing_partitions, mut has_failed) = (Vec::new(), Vec::new(), false);
        let (mut base_lsn, start_change_count) =
            (self.access.lsn, coordinator.runner.count_changes());
        let mut input_row_count = 0;
        for partition in &split.partitions {
            let (definition, start_time) = (
                split.replace_partitions(partition.clone()),
                coordinator.get_cpu_time(),
            );
            let cached = (cache.get_state(definition.compute_fingerprint())).filter(|cached| {
                *cached.state.definition == definition && cached.state.has_layout(&layout)
            });
            let Some(cached) = cached else {
                missing_partitions.push(partition.clone());
                continue;
            };
            base_lsn = base_lsn.min(cached.state.lsn);
            let fingerprint = cached.fingerprint;
            match self.advance_state(coordinator, cached, &[]) {
                Ok(cached) => {
                    let row_count = cached.state.count_input_rows().unwrap_or(0);
                    let cpu_time = coordinator.get_cpu_time().saturating_sub(start_time);
                    has_failed |=
                        cpu_time > cached.cost.query_time.max(cache.policy.min_time_limit);
                    cache.record_hit(cached.fingerprint, row_count, cpu_time, false);
                    input_row_count += row_count;
                    states.push(cached.state);
                }
                Err(ScanError::Refused(_) | ScanError::Sql { .. }) => {
                    has_failed = true;
                    missing_partitions.push(partition.clone());
                }
                Err(error) => {
                    if let ScanError::Overloaded(_) = error {
                        cache.remove_entry(fingerprint);
                    }
                    return Err(error);
                }
            }
        }
        if has_failed {
            history.record.lock().record_computation();
        } else if !states.is_empty() {
            history.record.lock().record_saving();
        }
        let outcome = match (states.len(), missing_partitions.len()) {
            (0, _) => CacheOutcome::Stored { reason: None },
            (_, 0) => CacheOutcome::Reused {
                base_lsn,
                is_finer: true,
                has_moved_bounds: false,
                input_row_count,
                change_count: coordinator.runner.count_changes() - start_change_count,
            },
            (reused_count, missing_count) => CacheOutcome::Stored {
                reason: Some(format!(
                    "{reused_count} partitions had a state, and {missing_count} had none"
                )),
            },
        };
        if !missing_partitions.is_empty() {
            states.extend(self.compute_partition_states(
                coordinator,
                split,
                missing_partitions,
                &layout,
                history,
            )?);
        }
        let rows = coordinator.read_chunks(
            &layout.components[0].types,
            states.iter().flat_map(|state| state.list_chunks()),
        );
        let types = list_plan_types(self.plan)?;
        let rows = coordinator.materialize_all_columns(&build_result_plan(
            &layout,
            &[rows],
            &view,
            &query.aggregates,
            &types,
        ))?;
        self.report_outcome(outcome);
        Ok(rows)
    }

    /// Stores and returns a state for each of `partitions`, from one scan.
    fn compute_partition_states(
        &self,
        coordinator: &mut Coordinator<'_>,
        split: &PartitionedDefinition,
        partitions: Vec<Plan>,
        layout: &Arc<Layout>,
        history: &Arc<History>,
    ) -> Result<Vec<Arc<State>>> {
        let (definition, component) = (
            split.replace_partitions(Plan::Append(partitions.clone())),
            &layout.components[0],
        );
        self.request_change_retention(coordinator, &definition.source)?;
        let start_time = coordinator.get_cpu_time();
        let input = add_partition_index(&definition.build_input(), &split.path);
        let chunks = coordinator
            .fetch_plan_chunks(&component.add_last_column_key(&input).aggregate_input(input))?;
        let scan_time =
            coordinator.get_cpu_time().saturating_sub(start_time) / partitions.len() as u32;
        let parts = split_by_column(chunks, component.keys.len(), partitions.len());
        let store_state = |(partition, chunks): (Plan, Vec<_>)| {
            let definition = split.replace_partitions(partition);
            let (fingerprint, hit_time) = (
                definition.compute_fingerprint(),
                TIME_PER_STATE_ROW.mul_f64(count_rows(&chunks) as f64),
            );
            let state = Arc::new(State::new(
                definition,
                Some(layout.clone()),
                self.access.lsn,
                vec![chunks],
            ));
            self.access.cache.store_state(CachedState {
                state: state.clone(),
                fingerprint,
                history: history.clone(),
                cost: ScanCost {
                    query_time: scan_time,
                    state_time: scan_time,
                    hit_time,
                },
                definition_bytes: self.plan_bytes * PLAN_EXPANSION_FACTOR / split.partitions.len(),
            });
            state
        };
        Ok(partitions.into_iter().zip(parts).map(store_state).collect())
    }
}
