//! Answers one aggregation from a state, by computing a state, or by a plain scan.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_plan::{Aggregate, CacheOutcome, Expression, Plan, ScanError};

use super::definition::Definition;
use super::delta::{DeltaBuilder, has_delta_rule};
use super::history::{History, ScanSummary};
use super::lifting::estimate_scanned_rows;
use super::matching::{Signature, View};
use super::state::LOST_EXTREME;
use super::store::{CachedState, ScanCost};
use super::time_bounds::TimeBound;
use super::{CachePurpose, QueryCache, create_refusal};
use crate::Result;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;

/// A definition holds its plan, and gives each partition a copy of the predicates.
const MAX_PLAN_BYTES: usize = 256 << 10;
const MAX_COPIED_PREDICATE_BYTES: usize = 1 << 20;
/// An added or a removed row takes at least this long.
const MIN_TIME_PER_CHANGE: Duration = Duration::from_nanos(25);
/// Changes are in no order, so each takes this many times as long as a row of the state's scan.
const CHANGE_COST_FACTOR: f64 = 2.0;
/// A query spends up to this many times its scan on the changes of a state that costs more than that.
const SHARED_STATE_TIME_FACTOR: u32 = 2;
/// The cache abandons work that has taken this many times as long as expected.
const TIME_BUDGET_FACTOR: u32 = 8;
/// A state cannot spill, so a query uses one only within this fraction of its memory limit.
pub const QUERY_MEMORY_DIVISOR: usize = 8;

/// A definition for which a state can be computed.
#[derive(Clone)]
pub struct Target {
    pub definition: Definition,
    pub fingerprint: u64,
    pub history: Arc<History>,
    /// The expected number of groups, if the definition has lifted parameters.
    pub lifted_group_count: Option<u64>,
}

pub struct Lookup<'q> {
    pub access: &'q QueryCache,
    pub plan: &'q Plan,
    pub plan_bytes: usize,
    pub query: Target,
    pub template: Arc<History>,
    /// Why no state has answered the query.
    pub miss_reason: Option<String>,
    /// Why the query has computed no state.
    pub rejection_reason: Option<String>,
    /// Whether a state exists that serves other queries, such as those with later snapshots.
    keeps_existing_state: bool,
}

impl Coordinator<'_> {
    /// Like `run_aggregation`. `plan` consists of the other arguments.
    pub fn run_cached_aggregation(
        &mut self,
        plan: &Plan,
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<Rc<Relation>> {
        let Some(access) = self.cache.filter(|_| input.list_scans().next().is_some()) else {
            return self.run_aggregation(input, keys, aggregates);
        };
        let define = || match access.has_hidden_rows {
            true => Definition::with_fixed_input(input, keys, aggregates),
            false => Definition::new(input, keys, aggregates),
        };
        let mut lookup = match Lookup::new(access, plan, define) {
            Ok(lookup) => lookup,
            Err(error) => {
                let reason = error.to_string();
                access
                    .outcomes
                    .borrow_mut()
                    .push(CacheOutcome::Scanned { reason });
                return self.run_aggregation(input, keys, aggregates);
            }
        };
        if let CachePurpose::Computation(request) = &access.purpose
            && request.plan == *plan
        {
            return self.compute_separately(|coordinator| {
                lookup.compute_state(coordinator, &request.target, request.layout.clone())?;
                Ok(Rc::new(Relation::new(&list_plan_types(plan)?)))
            });
        }
        if let Some(rows) = lookup.reuse_state(self)? {
            return Ok(rows);
        }
        if !lookup.keeps_existing_state
            && let Some(rows) = lookup.combine_partition_states(self)?
        {
            return Ok(rows);
        }
        let lifted = lookup.lift_parameters();
        let lifted_target = lifted
            .as_ref()
            .and_then(|lifted| lookup.find_lifted_target(lifted));
        let is_first_run = lookup.query.history.record.lock().last_scan.is_none();
        let variation = (lifted.as_ref().filter(|_| is_first_run))
            .and_then(|lifted| lookup.describe_variation(lifted));
        if !lookup.keeps_existing_state {
            let merged_target = variation
                .as_ref()
                .and_then(|miss| lookup.find_merged_target(miss));
            if let Some(rows) =
                lookup.admit_state(self, [lifted_target.as_ref(), merged_target.as_ref()])?
            {
                return Ok(rows);
            }
        }
        let start_time = self.get_cpu_time();
        let stored_rows = match is_first_run && !lookup.keeps_existing_state {
            true => lookup.admit_first_execution(self)?,
            false => None,
        };
        let rows = match stored_rows {
            Some(rows) => rows,
            None => {
                lookup.query.history.record.lock().miss_count += 1;
                let rows = self.run_missed_aggregation(input, keys, aggregates)?;
                lookup.report_scan(is_first_run);
                rows
            }
        };
        let cpu_time = self.get_cpu_time().saturating_sub(start_time);
        let is_cacheable = |plan: &Plan| {
            matches!(plan, Plan::Aggregate { .. })
                && (self.count_result_rows(plan))
                    .is_some_and(|count| count as u64 <= lookup.get_max_row_count(cpu_time))
        };
        let scan = ScanSummary {
            cpu_time,
            group_count: rows.count_rows(),
            byte_count: rows.count_bytes(),
            has_cacheable_input: input.list_operators().any(is_cacheable),
        };
        lookup
            .query
            .history
            .record
            .lock()
            .record_scan(scan, cpu_time);
        let mut record = lookup.template.record.lock();
        let mean_time = (record.get_scan_time()).map_or(cpu_time, |time| (time * 3 + cpu_time) / 4);
        record.record_scan(scan, mean_time);
        drop(record);
        // Only new parameter values count, because an exact state serves the repeated ones.
        if let Some(target) = lifted_target.filter(|_| is_first_run) {
            let mut record = target.history.record.lock();
            record.miss_count += 1;
            record.miss_cpu_time += cpu_time;
            let mean_time = record.miss_cpu_time / record.miss_count;
            record.record_scan(scan, mean_time);
        }
        if let Some((miss, lifted)) = variation.zip(lifted) {
            lookup.record_variation(miss, &lifted.definition, scan);
        }
        Ok(rows)
    }

    /// The aggregations from which the engine computes a percentile or a distinct count do not use the
    /// cache, unless `input` has one of the query's own.
    fn run_missed_aggregation(
        &mut self,
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<Rc<Relation>> {
        let cache = self.cache;
        self.cache = cache.filter(|_| {
            input
                .list_operators()
                .any(|plan| matches!(plan, Plan::Aggregate { .. }))
        });
        let result = self.run_aggregation(input, keys, aggregates);
        self.cache = cache;
        result
    }

    pub(super) fn get_cpu_time(&self) -> Duration {
        self.context.get_ticket().cpu_time
    }

    /// Calls `compute` with a coordinator that uses no cache, and frees its other relations.
    pub(super) fn compute_separately(
        &mut self,
        compute: impl FnOnce(&mut Coordinator<'_>) -> Result<Rc<Relation>>,
    ) -> Result<Rc<Relation>> {
        let mut coordinator = Coordinator::new(self.runner, self.context, None);
        let rows = compute(&mut coordinator)?;
        self.reservations.extend(coordinator.reservations.pop());
        Ok(rows)
    }
}

fn count_encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).unwrap_or(usize::MAX)
}

impl Target {
    pub fn new(
        access: &QueryCache,
        definition: Definition,
        lifted_group_count: Option<u64>,
    ) -> Target {
        let fingerprint = definition.compute_fingerprint();
        Target {
            definition,
            fingerprint,
            history: access.cache.get_history(fingerprint),
            lifted_group_count,
        }
    }
}

impl<'q> Lookup<'q> {
    fn new(
        access: &'q QueryCache,
        plan: &'q Plan,
        define: impl FnOnce() -> Definition,
    ) -> Result<Lookup<'q>> {
        const TOO_LARGE: &str = "the plan is too large";
        let plan_bytes = count_encoded_bytes(plan);
        if plan_bytes > MAX_PLAN_BYTES {
            return Err(create_refusal(TOO_LARGE));
        } else if !plan.list_operators().all(has_delta_rule) {
            return Err(create_refusal(
                "an operator cannot be maintained incrementally",
            ));
        }
        let definition = define();
        if count_encoded_bytes(&definition.predicates) * plan.list_scans().count()
            > MAX_COPIED_PREDICATE_BYTES
        {
            return Err(create_refusal(TOO_LARGE));
        }
        Ok(Lookup {
            access,
            plan,
            plan_bytes,
            template: (access.cache).get_history(definition.compute_template_fingerprint()),
            query: Target::new(access, definition, None),
            miss_reason: None,
            rejection_reason: None,
            keeps_existing_state: false,
        })
    }

    pub fn report_outcome(&self, outcome: CacheOutcome) {
        self.access.outcomes.borrow_mut().push(outcome);
    }

    fn report_scan(&mut self, is_first_run: bool) {
        let reason =
            (self.miss_reason.take().or(self.rejection_reason.take())).unwrap_or_else(|| {
                match is_first_run {
                    true => "this is the first execution".to_owned(),
                    false => "an earlier state saved no time".to_owned(),
                }
            });
        self.report_outcome(CacheOutcome::Scanned { reason });
    }

    /// Tells whether `cached` is likely to be faster than a scan, which can be very selective. If that
    /// is unknown, the second query of a template scans to measure it.
    fn is_worth_using(&self, cached: &CachedState) -> bool {
        let (template, hit_time) = (*self.template.record.lock(), cached.cost.hit_time);
        cached.fingerprint == self.query.fingerprint
            || hit_time <= self.access.cache.policy.min_time_limit
            || (template.get_scan_time())
                .map_or(!template.has_shared_state, |time| hit_time <= time)
    }

    /// Returns the CPU time after which the cache abandons work that should take `expected_time`, or
    /// as long as the query's scan. No estimate bounds the pairs of a join or the cost of an expression.
    pub fn compute_time_budget(&self, expected_time: Duration) -> Duration {
        let policy = &self.access.cache.policy;
        let own_time = self.query.history.record.lock().get_scan_time();
        let scan_time = own_time.or(self.template.record.lock().get_scan_time());
        let scan_time = scan_time.unwrap_or_else(|| {
            let row_count = estimate_scanned_rows(&self.query.definition.source).unwrap_or(0);
            policy.lifting_time_per_row.mul_f64(row_count as f64)
        });
        (scan_time.max(expected_time) * TIME_BUDGET_FACTOR).max(policy.min_time_budget)
    }

    /// Calls `compute` separately, within the budget for `expected_time`.
    pub fn compute_within_budget(
        &self,
        coordinator: &mut Coordinator<'_>,
        expected_time: Duration,
        compute: impl FnOnce(&mut Coordinator<'_>) -> Result<Rc<Relation>>,
    ) -> Result<Rc<Relation>> {
        let (context, budget) = (coordinator.context, self.compute_time_budget(expected_time));
        context.run_with_cpu_budget(budget, || coordinator.compute_separately(compute))
    }

    /// Turns the errors that a plain scan may not have into a miss. The cache evaluates expressions
    /// for rows that the query excludes, and for pairs of rows that no snapshot has.
    pub fn tolerate_error(&mut self, result: Result<Rc<Relation>>) -> Result<Option<Rc<Relation>>> {
        self.access.has_run_plans.set(true);
        self.miss_reason = Some(match result {
            // A state can read TOAST values that the query does not. Other outages would also fail the scan.
            Err(error) if error.is_storage_outage() => error.to_string(),
            Ok(_) | Err(ScanError::Cancelled | ScanError::Unavailable(_)) => {
                return result.map(Some);
            }
            Err(ScanError::Overloaded(_)) => {
                "the state would take too much time or memory".to_owned()
            }
            Err(ScanError::Internal(_)) => "a row of the state could not be read".to_owned(),
            // The message can contain a value that the user must not see.
            Err(ScanError::Sql { .. }) => "an expression failed for a row of the state".to_owned(),
            Err(error) => error.to_string(),
        });
        Ok(None)
    }

    pub fn reuse_state(
        &mut self,
        coordinator: &mut Coordinator<'_>,
    ) -> Result<Option<Rc<Relation>>> {
        let query = &self.query.definition;
        let candidates = self
            .access
            .cache
            .list_candidates(Signature::new(query), self.access.lsn);
        let add_view = |cached: CachedState| Some((cached.state.find_view(query)?, cached));
        let Some((view, cached)) = (candidates
            .into_iter()
            .filter(|cached| self.is_worth_using(cached)))
        .find_map(add_view) else {
            return Ok(None);
        };
        if cached.state.count_bytes()
            > coordinator.context.get_memory_limit_bytes() / QUERY_MEMORY_DIVISOR
        {
            self.keeps_existing_state = true;
            self.miss_reason =
                Some("the state is too large for the query's memory limit".to_owned());
            return Ok(None);
        }
        self.keeps_existing_state = cached.state.lsn > self.access.lsn;
        let (fingerprint, start_time) = (cached.fingerprint, coordinator.get_cpu_time());
        let result = self.compute_within_budget(coordinator, Duration::ZERO, |coordinator| {
            self.advance_and_read(coordinator, cached, &view)
        });
        if let Err(ScanError::Overloaded(_)) = result {
            let cpu_time = coordinator.get_cpu_time().saturating_sub(start_time);
            // The time on other nodes is unknown after a failure.
            let cpu_time = cpu_time.max(self.compute_time_budget(Duration::ZERO));
            match fingerprint == self.query.fingerprint {
                true => self.access.cache.remove_entry(fingerprint),
                false => self.access.cache.record_hit(fingerprint, 0, cpu_time, true),
            }
        }
        self.tolerate_error(result)
    }

    /// Returns the number of changes that take about as long as the query's scan. A state that other
    /// queries share is worth more.
    fn get_max_change_count(&self, cached: &CachedState) -> usize {
        let ScanCost {
            query_time,
            state_time,
            ..
        } = cached.cost;
        let row_count = (estimate_scanned_rows(&cached.state.definition.source))
            .filter(|&count| count > 0)
            .unwrap_or(u64::MAX);
        let time_per_change =
            MIN_TIME_PER_CHANGE.max(state_time.mul_f64(CHANGE_COST_FACTOR / row_count as f64));
        let time_limit = state_time.min(query_time * SHARED_STATE_TIME_FACTOR);
        let min_time_limit = self.access.cache.policy.min_time_limit;
        (time_limit.div_duration_f64(time_per_change))
            .max(min_time_limit.div_duration_f64(MIN_TIME_PER_CHANGE)) as usize
    }

    /// Returns and stores the successor of `cached` at the query's LSN, or removes its entry.
    pub fn advance_state(
        &self,
        coordinator: &mut Coordinator<'_>,
        mut cached: CachedState,
        moved_bounds: &[(usize, [TimeBound; 2])],
    ) -> Result<CachedState> {
        let mut builder = DeltaBuilder {
            coordinator,
            base_lsn: cached.state.lsn,
            max_row_count: self.get_max_change_count(&cached),
            policy: self.access.cache.policy,
            has_hidden_rows: self.access.has_hidden_rows,
        };
        let state = (cached
            .state
            .advance_to(self.access.lsn, moved_bounds, &mut builder))
        .inspect_err(|error| self.discard_state(&cached, error))?;
        cached.state = Arc::new(state);
        self.access.cache.store_state(cached.clone());
        Ok(cached)
    }

    fn advance_and_read(
        &self,
        coordinator: &mut Coordinator<'_>,
        cached: CachedState,
        view: &View,
    ) -> Result<Rc<Relation>> {
        let (cache, lsn, base_lsn) = (&self.access.cache, self.access.lsn, cached.state.lsn);
        let (start_time, start_change_count) = (
            coordinator.get_cpu_time(),
            coordinator.runner.count_changes(),
        );
        let cached = self.advance_state(coordinator, cached, &view.moved_bounds)?;
        let (aggregates, result_types) = (
            &self.query.definition.aggregates,
            list_plan_types(self.plan)?,
        );
        let plan = cached
            .state
            .read_view(coordinator, view, aggregates, &result_types);
        let rows = coordinator.materialize_all_columns(&plan)?;
        let cpu_time = coordinator.get_cpu_time().saturating_sub(start_time);
        let is_slow = cpu_time > cached.cost.query_time.max(cache.policy.min_time_limit);
        if !is_slow {
            cached.history.record.lock().record_saving();
        }
        let mut template = self.template.record.lock();
        if cached.fingerprint != self.query.fingerprint {
            template.has_shared_state = true;
        } else if !is_slow {
            template.has_repeats = true;
            template.has_changing_input &= !cached.state.is_stored_result() || base_lsn == lsn;
        }
        drop(template);
        let input_row_count = cached.state.count_input_rows();
        cache.record_hit(
            cached.fingerprint,
            input_row_count.unwrap_or(0),
            cpu_time,
            is_slow,
        );
        let change_count = coordinator.runner.count_changes() - start_change_count;
        self.report_outcome(match input_row_count {
            Some(input_row_count) => CacheOutcome::Reused {
                base_lsn,
                is_finer: view.keys.len() < cached.state.definition.keys.len()
                    || !view.predicates.is_empty(),
                has_moved_bounds: !view.moved_bounds.is_empty(),
                input_row_count,
                change_count,
            },
            None => CacheOutcome::Unchanged {
                base_lsn,
                change_count,
            },
        });
        Ok(rows)
    }

    /// Removes a state that `error` keeps from advancing to any later snapshot.
    fn discard_state(&self, cached: &CachedState, error: &ScanError) {
        if self.access.lsn < cached.state.lsn
            || !matches!(
                error,
                ScanError::Refused(_) | ScanError::Sql { .. } | ScanError::Internal(_)
            )
        {
            return;
        }
        self.access.cache.remove_entry(cached.fingerprint);
        self.template.record.lock().has_changing_input |= cached.state.is_stored_result();
        let mut record = cached.history.record.lock();
        if *error == create_refusal(LOST_EXTREME) && !record.needs_spare_extremes {
            record.needs_spare_extremes = true;
            record.record_saving();
        } else if cached.state.is_stored_result() && !record.has_changing_input {
            record.has_changing_input = true;
            record.record_saving();
        }
    }
}
