//! Decides after a miss which state to compute, and whether the query or a background run does that.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use lakeshared_plan::Plan;

use super::definition::Definition;
use super::history::{History, Record};
use super::layout::Layout;
use super::lifting::{estimate_scanned_rows, estimate_value_count};
use super::lookup::{Lookup, QUERY_MEMORY_DIVISOR, Target};
use super::{CachePurpose, create_refusal};
use crate::Result;
use crate::coordinator::lowering::Coordinator;
use crate::coordinator::stage::Relation;

/// `CachePolicy::lifting_time_per_row` covers this many aggregates.
const AGGREGATES_PER_ROW_TIME: usize = 6;
/// Reading a row of a state takes about this long.
pub const TIME_PER_STATE_ROW: Duration = Duration::from_nanos(60);
/// A scan takes at least this many times as long as reading the state of its own groups.
const MIN_EXACT_SPEEDUP: u32 = 8;
/// No query waits for a background run, and its estimate is a lower bound, so its budget is larger.
const BACKGROUND_BUDGET_FACTOR: u32 = 4;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A query waits for another one's scan for as long as that takes on one core, and at least this long.
const MIN_SHARED_SCAN_TIMEOUT: Duration = Duration::from_secs(1);

pub const TOO_MANY_GROUPS: &str = "the state would be too large";
const IN_BACKGROUND: &str = "its state is being computed in the background";

/// A state whose computation would delay the query that has admitted it.
pub struct StateRequest {
    /// The aggregation of the state's definition.
    pub plan: Plan,
    pub expected_cpu_time: Duration,
    /// The run must be abandoned after this time.
    pub max_cpu_time: Duration,
    /// The argument of `QueryCache::with_hidden_rows`.
    pub has_hidden_rows: bool,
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
    /// Returns how many rows a state can have to be much faster than a scan that takes `scan_time`.
    pub fn get_max_row_count(&self, scan_time: Duration) -> u64 {
        let policy = &self.access.cache.policy;
        let time_limit = (scan_time / MIN_EXACT_SPEEDUP).max(policy.min_time_limit);
        (time_limit.div_duration_f64(TIME_PER_STATE_ROW) as u64)
            .min(policy.max_state_row_count as u64)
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
        let Some(_guard) = (template.has_repeats && is_long)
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
        let result = self.compute_within_budget(coordinator, Duration::ZERO, |coordinator| {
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
                            max_cpu_time: self.compute_time_budget(min_time)
                                * BACKGROUND_BUDGET_FACTOR,
                            has_hidden_rows: self.access.has_hidden_rows,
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
            let result = self.compute_within_budget(coordinator, min_time, |coordinator| {
                self.compute_result(coordinator, target, layout)
            });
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
    /// expensive layout until the input of one of the template's results changes.
    fn choose_layout(
        &self,
        coordinator: &Coordinator<'_>,
        target: &Target,
        record: Record,
    ) -> Result<Option<Layout>> {
        let is_lifted = target.lifted_group_count.is_some();
        let has_changing_input =
            record.has_changing_input || self.template.record.lock().has_changing_input;
        let prefers_result = !is_lifted && !has_changing_input;
        let group_count = record.last_scan.map_or(0, |(_, group_count)| group_count);
        if record.last_result_bytes > self.get_max_state_bytes(coordinator)
            || group_count > self.access.cache.policy.max_state_row_count
        {
            return Err(create_refusal(TOO_MANY_GROUPS));
        } else if record.has_cacheable_input {
            return Err(create_refusal("its input is a smaller aggregation"));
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

    pub fn get_max_state_bytes(&self, coordinator: &Coordinator<'_>) -> usize {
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
}

/// The other query can have a lower priority, so the wait has a timeout.
pub fn wait_for_computation(coordinator: &Coordinator<'_>, history: &History) -> Result<()> {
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
