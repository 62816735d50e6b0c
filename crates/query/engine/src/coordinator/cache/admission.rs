//! Decides after a miss which state to compute, and whether the query or a background run does that.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use lakeshared_plan::{CacheOutcome, Plan};

use super::definition::Definition;
use super::delta::DeltaBuilder;
use super::history::{History, Record, ScanSummary};
use super::layout::Layout;
use super::lifting::{LiftedDefinition, estimate_scanned_rows, estimate_value_count};
use super::lookup::{Lookup, QUERY_MEMORY_DIVISOR, Target};
use super::matching::Signature;
use super::reading::build_result_plan;
use super::state::State;
use super::store::{CachedState, ScanCost};
use super::variations::Miss;
use super::{CachePurpose, create_refusal};
use crate::Result;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;

/// A decoded plan and its layout take about this many times its encoded size.
const PLAN_EXPANSION_FACTOR: usize = 32;
/// A state with lifted parameters has at least this many input rows for each possible group.
const MIN_ROWS_PER_LIFTED_GROUP: u64 = 8;
/// The same for one that merges several queries, which has more aggregates.
const MIN_ROWS_PER_MERGED_GROUP: u64 = 32;
/// `CachePolicy::lifting_time_per_row` covers this many aggregates.
const AGGREGATES_PER_ROW_TIME: usize = 6;
/// A query that is over this many times faster than a state's scan is selective, and is not merged.
const MAX_VARIATION_SPEEDUP: u32 = 8;
/// Bounds the memory of the recent misses.
const MAX_VARIATION_PLAN_BYTES: usize = 16 << 10;
/// Reading a row of a state takes about this long.
const TIME_PER_STATE_ROW: Duration = Duration::from_nanos(60);
/// A scan takes at least this many times as long as reading the state of its own groups.
const MIN_EXACT_SPEEDUP: u32 = 8;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A query waits for another one's scan for as long as that takes on one core, and at least this long.
const MIN_SHARED_SCAN_TIMEOUT: Duration = Duration::from_secs(1);

const TOO_MANY_GROUPS: &str = "the state would be too large";
const IN_BACKGROUND: &str = "its state is being computed in the background";

/// A state whose computation would delay the query that has admitted it.
pub struct StateRequest {
    /// The aggregation of the state's definition.
    pub plan: Plan,
    pub expected_cpu_time: Duration,
    pub(super) target: Target,
    pub(super) layout: Option<Arc<Layout>>,
}

impl Drop for StateRequest {
    fn drop(&mut self) {
        self.target
            .history
            .has_request
            .store(false, Ordering::Release);
    }
}

impl Lookup<'_> {
    /// Returns `None` if the query's tables have no statistics.
    pub fn lift_parameters(&self) -> Option<LiftedDefinition> {
        let max_group_count = self.get_max_group_count(MIN_ROWS_PER_LIFTED_GROUP)?;
        Some(self.query.definition.lift_parameters(max_group_count))
    }

    fn get_max_group_count(&self, rows_per_group: u64) -> Option<u64> {
        let row_count = estimate_scanned_rows(&self.query.definition.source)?;
        Some((row_count / rows_per_group).min(self.access.cache.policy.max_state_row_count as u64))
    }

    /// Returns how many rows a state can have to be much faster than a scan that takes `scan_time`.
    pub fn get_max_row_count(&self, scan_time: Duration) -> u64 {
        let policy = &self.access.cache.policy;
        let time_limit = (scan_time / MIN_EXACT_SPEEDUP).max(policy.min_time_limit);
        (time_limit.div_duration_f64(TIME_PER_STATE_ROW) as u64)
            .min(policy.max_state_row_count as u64)
    }

    pub fn find_lifted_target(&self, lifted: &LiftedDefinition) -> Option<Target> {
        (lifted.definition != self.query.definition).then(|| {
            Target::new(
                self.access,
                lifted.definition.clone(),
                Some(lifted.estimate_group_count()),
            )
        })
    }

    pub fn describe_variation(&self, lifted: &LiftedDefinition) -> Option<Miss> {
        (self.plan_bytes <= MAX_VARIATION_PLAN_BYTES)
            .then(|| Miss::new(lifted, self.query.definition.keys.len()))?
    }

    /// Remembers `miss` if it read much of its tables, and a state for `lifted` needs only totals.
    pub fn record_variation(&self, mut miss: Miss, lifted: &Definition, scan: ScanSummary) {
        let cache = &self.access.cache;
        let row_count = estimate_scanned_rows(&lifted.source).unwrap_or(0);
        let has_only_totals =
            |layout: Layout| layout.components.len() == 1 && !layout.has_hidden_keys();
        if scan.cpu_time * MAX_VARIATION_SPEEDUP
            >= cache.policy.lifting_time_per_row.mul_f64(row_count as f64)
            && Layout::new(lifted).is_ok_and(has_only_totals)
        {
            miss.correct_estimate(self.query.definition.keys.len(), scan.group_count as u64);
            cache.recent_misses.lock().add_miss(miss, scan.cpu_time);
        }
    }

    /// All merged definitions of the same tables share a history, so that their failures back off.
    pub fn find_merged_target(&self, miss: &Miss) -> Option<Target> {
        let (cache, query) = (&self.access.cache, &self.query.definition);
        let max_group_count = self.get_max_group_count(MIN_ROWS_PER_MERGED_GROUP)?;
        let merged = (cache.recent_misses.lock()).merge_misses(
            miss,
            max_group_count,
            cache.policy.lifting_time_per_group,
        )?;
        merged.definition.find_view(query)?;
        let history = cache.get_history(Signature::new(query).relation_hash);
        let mut record = history.record.lock();
        (record.miss_count, record.miss_cpu_time) = (merged.miss_count, merged.miss_cpu_time);
        record.last_scan = Some((merged.miss_cpu_time / merged.miss_count, 0));
        record.has_oversized_state = false;
        drop(record);
        Some(Target {
            fingerprint: merged.definition.compute_fingerprint(),
            definition: merged.definition,
            history,
            lifted_group_count: Some(merged.group_count),
        })
    }

    /// Stores a state if other queries of the template have been repeated, and it adds little to a
    /// long scan. Returns the query's result in that case.
    pub fn admit_first_execution(
        &mut self,
        coordinator: &mut Coordinator<'_>,
    ) -> Result<Option<Rc<Relation>>> {
        let (template, history) = (*self.template.record.lock(), self.query.history.clone());
        let is_long =
            template.get_scan_time() >= Some(self.access.cache.policy.max_foreground_time);
        let may_store = template.has_repeats && is_long && !template.has_cacheable_input;
        let Some(_guard) = may_store
            .then(|| history.computation_lock.try_lock())
            .flatten()
        else {
            return Ok(None);
        };
        let layout = match self.choose_layout(coordinator, &self.query, template) {
            Ok(None) if !template.has_changing_input => None,
            Ok(Some(layout)) if !self.delays_query(&self.query, &layout, template) => {
                Some(Arc::new(layout))
            }
            _ => return Ok(None),
        };
        let result = coordinator.compute_separately(|coordinator| {
            self.compute_result(coordinator, &self.query, layout)
        });
        self.tolerate_error(result)
    }

    /// Computes a state if the query has been repeated, or if enough queries have missed for one of
    /// `finer_targets`. Returns the query's result if that has produced it.
    pub fn admit_state(
        &mut self,
        coordinator: &mut Coordinator<'_>,
        finer_targets: [Option<&Target>; 2],
    ) -> Result<Option<Rc<Relation>>> {
        // A role with a CPU limit must not cause more work than its query.
        let has_cpu_limit = (coordinator.context.get_ticket().origin.limits.max_cpu_time).is_some();
        let finer_targets = (finer_targets.into_iter().flatten()).filter(|_| !has_cpu_limit);
        for lifted in finer_targets.map(Some).chain([None]) {
            let target = lifted.unwrap_or(&self.query);
            let history = target.history.clone();
            let Some(_guard) = history.computation_lock.try_lock() else {
                wait_for_computation(coordinator, &history)?;
                return self.reuse_state(coordinator);
            };
            if history.has_request.load(Ordering::Acquire) {
                self.rejection_reason = Some(IN_BACKGROUND.to_owned());
                continue;
            }
            let record = *history.record.lock();
            let min_time = self.estimate_min_time(target, record);
            if !lifted.map_or(record.admits_exact_state(), |_| {
                record.admits_lifted_state(min_time)
            }) {
                continue;
            }
            let layout = match self.choose_layout(coordinator, target, record) {
                Ok(layout) => layout.map(Arc::new),
                Err(_) if lifted.is_some() => continue,
                Err(error) => {
                    self.rejection_reason = Some(error.to_string());
                    continue;
                }
            };
            if layout
                .as_ref()
                .is_some_and(|layout| self.delays_query(target, layout, record))
            {
                let Definition {
                    keys, aggregates, ..
                } = &target.definition;
                let plan = (target.definition.build_input())
                    .add_aggregation(keys.clone(), aggregates.clone());
                let target = target.clone();
                let reason = match &self.access.purpose {
                    _ if has_cpu_limit => "the role has a CPU limit",
                    CachePurpose::Query(start_computation) => {
                        history.has_request.store(true, Ordering::Release);
                        match start_computation(StateRequest {
                            plan,
                            expected_cpu_time: min_time,
                            target,
                            layout,
                        }) {
                            true => IN_BACKGROUND,
                            false => "the node is computing other states",
                        }
                    }
                    CachePurpose::Computation(_) => continue,
                };
                self.rejection_reason = Some(reason.to_owned());
                continue;
            }
            let result = coordinator
                .compute_separately(|coordinator| self.compute_result(coordinator, target, layout));
            if let Some(rows) = self.tolerate_error(result)? {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// Returns a lower estimate of the CPU time of computing a state.
    fn estimate_min_time(&self, target: &Target, record: Record) -> Duration {
        let policy = &self.access.cache.policy;
        let scan_time = record.get_scan_time().unwrap_or_default();
        let Some(group_count) = target.lifted_group_count else {
            return scan_time;
        };
        let row_count = estimate_scanned_rows(&target.definition.source).unwrap_or(0);
        let width_factor = target
            .definition
            .aggregates
            .len()
            .div_ceil(AGGREGATES_PER_ROW_TIME)
            .max(1);
        scan_time.max(
            policy
                .lifting_time_per_row
                .mul_f64(row_count as f64 * width_factor as f64),
        ) + policy
            .lifting_time_per_group
            .mul_f64(group_count.min(row_count) as f64)
    }

    /// Tells whether computing a state with `layout` takes noticeably longer than the query's scan.
    fn delays_query(&self, target: &Target, layout: &Layout, record: Record) -> bool {
        let has_more_groups = target.lifted_group_count.is_some()
            || layout.has_hidden_keys()
            || (layout.components[1..].iter())
                .any(|component| component.order.is_none() || record.needs_spare_extremes);
        has_more_groups
            && self.estimate_min_time(target, record)
                >= self.access.cache.policy.max_foreground_time
    }

    /// Returns `None` to store only the result. That adds nothing to the scan, so it precedes an
    /// expensive layout until the input changes.
    fn choose_layout(
        &self,
        coordinator: &Coordinator<'_>,
        target: &Target,
        record: Record,
    ) -> Result<Option<Layout>> {
        let is_lifted = target.lifted_group_count.is_some();
        let prefers_result = !is_lifted && !record.has_changing_input;
        let group_count = record.last_scan.map_or(0, |(_, group_count)| group_count);
        if record.last_result_bytes > self.get_max_state_bytes(coordinator)
            || group_count > self.access.cache.policy.max_state_row_count
        {
            return Err(create_refusal(TOO_MANY_GROUPS));
        } else if record.has_cacheable_input {
            return match prefers_result {
                true => Ok(None),
                false => Err(create_refusal("its input is a smaller aggregation")),
            };
        }
        let layout = Layout::new(&target.definition).and_then(|layout| {
            self.check_state_size(target, &layout, record)
                .map(|()| layout)
        });
        match layout {
            Ok(layout) if prefers_result && self.delays_query(target, &layout, record) => Ok(None),
            Err(_) if !is_lifted => Ok(None),
            layout => layout.map(Some),
        }
    }

    fn get_max_state_bytes(&self, coordinator: &Coordinator<'_>) -> usize {
        (self.access.cache.get_max_state_bytes())
            .min(coordinator.context.get_memory_limit_bytes() / QUERY_MEMORY_DIVISOR)
    }

    fn check_state_size(&self, target: &Target, layout: &Layout, record: Record) -> Result<()> {
        let source = &target.definition.source;
        let value_counts = (layout.components[1..].iter())
            .filter(|component| component.order.is_none())
            .filter_map(|component| {
                estimate_value_count(source, &component.keys[component.group_width])
            });
        let result_row_count = record
            .last_scan
            .map_or(1, |(_, group_count)| group_count as u64);
        let group_count = target.lifted_group_count.unwrap_or(0).max(result_row_count);
        let row_count = (group_count.saturating_mul(value_counts.fold(1, u64::saturating_add)))
            .min(
                estimate_scanned_rows(source)
                    .unwrap_or(u64::MAX)
                    .max(result_row_count),
            );
        // A query changes and reads only a part of a state with lifted parameters.
        let scan_time = record.get_scan_time().unwrap_or_default()
            * target.lifted_group_count.map_or(1, |_| MIN_EXACT_SPEEDUP);
        match record.has_oversized_state || row_count > self.get_max_row_count(scan_time) {
            true => Err(create_refusal(TOO_MANY_GROUPS)),
            false => Ok(()),
        }
    }

    /// Stores a state of `target`, and returns the query's result.
    fn compute_result(
        &self,
        coordinator: &mut Coordinator<'_>,
        target: &Target,
        layout: Option<Arc<Layout>>,
    ) -> Result<Rc<Relation>> {
        let query = &self.query.definition;
        let view = (target
            .definition
            .find_view(query)
            .filter(|view| view.moved_bounds.is_empty()))
        .ok_or_else(|| create_refusal("the query has no table rows"))?;
        let (components, outcome) = self.compute_state(coordinator, target, layout.clone())?;
        let mut rows = components[0].clone();
        if let Some(layout) = layout {
            let plans = components
                .into_iter()
                .map(|rows| coordinator.read_relation(rows).plan);
            let (plans, types) = (Vec::from_iter(plans), list_plan_types(self.plan)?);
            let plan = build_result_plan(&layout, &plans, &view, &query.aggregates, &types);
            rows = coordinator.materialize_all_columns(&plan)?;
        }
        self.report_outcome(outcome);
        Ok(rows)
    }

    /// Stores a state of `target` if it fits. Returns the rows of each component.
    pub fn compute_state(
        &self,
        coordinator: &mut Coordinator<'_>,
        target: &Target,
        layout: Option<Arc<Layout>>,
    ) -> Result<(Vec<Rc<Relation>>, CacheOutcome)> {
        let (cache, definition) = (&self.access.cache, &target.definition);
        if target.lifted_group_count.is_some() {
            cache.recent_misses.lock().settle_misses(definition);
        }
        let record = *target.history.record.lock();
        target.history.record.lock().record_computation();
        self.request_change_retention(coordinator, &definition.source)?;
        let start_time = coordinator.get_cpu_time();
        let components = match &layout {
            Some(layout) => State::compute_components(
                coordinator,
                definition,
                layout,
                record.needs_spare_extremes,
            )?,
            None => vec![coordinator.materialize_all_columns(self.plan)?],
        };
        let state_time = coordinator.get_cpu_time().saturating_sub(start_time);
        let row_count: usize = components.iter().map(|rows| rows.count_rows()).sum();
        let byte_count: usize = components.iter().map(|rows| rows.count_bytes()).sum();
        let mut outcome = CacheOutcome::Scanned {
            reason: TOO_MANY_GROUPS.to_owned(),
        };
        if row_count > cache.policy.max_state_row_count || byte_count > cache.get_max_state_bytes()
        {
            target.history.record.lock().has_oversized_state = true;
        } else if byte_count <= self.get_max_state_bytes(coordinator) {
            let chunks = components.iter().map(|rows| coordinator.fetch_chunks(rows));
            let chunks = chunks.collect::<Result<_>>()?;
            let state = State::new(definition.clone(), layout, self.access.lsn, chunks);
            let query_time =
                (record.last_scan).map_or(state_time, |(cpu_time, _)| cpu_time.min(state_time));
            cache.store_state(CachedState {
                state: Arc::new(state),
                fingerprint: target.fingerprint,
                history: target.history.clone(),
                cost: ScanCost {
                    query_time,
                    state_time,
                    hit_time: TIME_PER_STATE_ROW.mul_f64(row_count as f64),
                },
                definition_bytes: self.plan_bytes * PLAN_EXPANSION_FACTOR,
            });
            outcome = CacheOutcome::Stored {
                reason: self.miss_reason.clone(),
            };
        }
        Ok((components, outcome))
    }

    /// Scans no changes of each table, which makes the nodes retain the later ones.
    fn request_change_retention(
        &self,
        coordinator: &mut Coordinator<'_>,
        source: &Plan,
    ) -> Result<()> {
        let builder = DeltaBuilder {
            coordinator,
            base_lsn: self.access.lsn,
            max_row_count: 0,
            policy: self.access.cache.policy,
        };
        let scans = source.list_scans().map(|scan| builder.scan_changes(scan));
        let no_rows = Plan::Append(scans.map(|scan| scan.add_projection([])).collect());
        coordinator.materialize_all_columns(&no_rows).map(drop)
    }
}

/// The other query can have a lower priority, so the wait has a timeout.
fn wait_for_computation(coordinator: &Coordinator<'_>, history: &History) -> Result<()> {
    let scan_time = history.record.lock().get_scan_time().unwrap_or_default();
    let deadline = Instant::now() + scan_time.max(MIN_SHARED_SCAN_TIMEOUT);
    while history
        .computation_lock
        .try_lock_for(LOCK_POLL_INTERVAL)
        .is_none()
        && Instant::now() < deadline
    {
        coordinator.context.check_cancellation()?;
    }
    Ok(())
}
