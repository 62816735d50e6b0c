//! Answers one aggregation from a state, by computing a state, or by a plain scan.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeshared_plan::{Aggregate, CacheOutcome, Expression, Plan, ScanError};

use super::definition::Definition;
use super::delta::{DeltaBuilder, has_delta_rule};
use super::history::{History, Record};
use super::layout::Layout;
use super::lifting::{estimate_scanned_rows, estimate_value_count};
use super::matching::{Signature, View};
use super::reading::build_result_plan;
use super::state::{LOST_EXTREME, State};
use super::store::{CachedState, ScanCost};
use super::{QueryCache, create_refusal};
use crate::Result;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;

/// A definition holds its plan, and gives each partition a copy of the predicates.
const MAX_PLAN_BYTES: usize = 256 << 10;
const MAX_COPIED_PREDICATE_BYTES: usize = 1 << 20;
/// A decoded plan and its layout take about this many times its encoded size.
const PLAN_EXPANSION_FACTOR: usize = 32;
/// A changed row takes about this long, so more changes than fit in the time of a scan are refused.
const TIME_PER_CHANGE: Duration = Duration::from_nanos(50);
/// A state with lifted parameters has at least this many input rows for each possible group.
const MIN_ROWS_PER_LIFTED_GROUP: u64 = 8;
/// A state cannot spill, so a query uses one only within this fraction of its memory limit.
const QUERY_MEMORY_DIVISOR: usize = 8;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A query waits for another one's scan for as long as that takes on one core, and at least this long.
const MIN_SHARED_SCAN_TIMEOUT: Duration = Duration::from_secs(1);

const TOO_MANY_GROUPS: &str = "the state would be too large";

/// A definition for which a state can be computed.
struct Target {
    definition: Definition,
    fingerprint: u64,
    history: Arc<History>,
}

struct Lookup<'q> {
    access: &'q QueryCache,
    plan: &'q Plan,
    plan_bytes: usize,
    query: Target,
    /// Why no state has answered the query.
    miss_reason: Option<String>,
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
        let mut lookup =
            match Lookup::new(access, plan, || Definition::new(input, keys, aggregates)) {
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
        if let Some(rows) = lookup.reuse_state(self)? {
            return Ok(rows);
        }
        let lifted = lookup.find_lifted_target();
        if !lookup.keeps_existing_state
            && let Some(rows) = lookup.admit_state(self, lifted.as_ref())?
        {
            return Ok(rows);
        }
        let is_first_run = lookup.query.history.record.lock().last_scan.is_none();
        lookup.query.history.record.lock().miss_count += 1;
        let start_time = self.get_cpu_time();
        let rows = self.run_aggregation(input, keys, aggregates)?;
        let cpu_time = self.get_cpu_time().saturating_sub(start_time);
        let is_cacheable = |plan: &Plan| {
            matches!(plan, Plan::Aggregate { .. })
                && (self.count_result_rows(plan))
                    .is_some_and(|count| count <= access.cache.policy.max_state_row_count)
        };
        let mut record = lookup.query.history.record.lock();
        record.last_scan = Some((cpu_time, rows.count_rows()));
        record.last_result_bytes = rows.count_bytes();
        record.has_cacheable_input = input.list_operators().any(is_cacheable);
        drop(record);
        // Only new parameter values count, because an exact state serves the repeated ones.
        if let Some(lifted) = lifted.filter(|_| is_first_run) {
            let mut record = lifted.history.record.lock();
            record.miss_count += 1;
            record.miss_cpu_time += cpu_time;
            record.last_result_bytes = rows.count_bytes();
            record.last_scan = Some((record.miss_cpu_time / record.miss_count, rows.count_rows()));
            record.has_cacheable_input = input.list_operators().any(is_cacheable);
        }
        let reason = lookup
            .miss_reason
            .take()
            .unwrap_or_else(|| match is_first_run {
                true => "this is the first execution".to_owned(),
                false => "an earlier state saved no time".to_owned(),
            });
        lookup.report_outcome(CacheOutcome::Scanned { reason });
        Ok(rows)
    }

    fn get_cpu_time(&self) -> Duration {
        self.context.get_ticket().cpu_time
    }

    /// Calls `compute` with a coordinator that uses no cache, and frees its other relations.
    fn compute_separately(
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
    fn new(access: &QueryCache, definition: Definition) -> Target {
        let fingerprint = definition.compute_fingerprint();
        Target {
            definition,
            fingerprint,
            history: access.cache.get_history(fingerprint),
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
            query: Target::new(access, definition),
            miss_reason: None,
            keeps_existing_state: false,
        })
    }

    fn report_outcome(&self, outcome: CacheOutcome) {
        self.access.outcomes.borrow_mut().push(outcome);
    }

    /// Turns the errors that a plain scan may not have into a miss. The cache evaluates expressions
    /// for rows that the query excludes, and for pairs of rows that no snapshot has.
    fn tolerate_error(&mut self, result: Result<Rc<Relation>>) -> Result<Option<Rc<Relation>>> {
        self.access.has_run_plans.set(true);
        self.miss_reason = Some(match result {
            Ok(_)
            | Err(ScanError::Cancelled | ScanError::Unavailable(_) | ScanError::Internal(_)) => {
                return result.map(Some);
            }
            // The message can contain a value that the user must not see.
            Err(ScanError::Sql { .. }) => "an expression failed for a row of the state".to_owned(),
            Err(error) => error.to_string(),
        });
        Ok(None)
    }

    fn reuse_state(&mut self, coordinator: &mut Coordinator<'_>) -> Result<Option<Rc<Relation>>> {
        let query = &self.query.definition;
        let candidates = self
            .access
            .cache
            .list_candidates(Signature::new(query), self.access.lsn);
        let add_view =
            |cached: CachedState| Some((cached.state.definition.find_view(query)?, cached));
        let Some((view, cached)) = candidates.into_iter().find_map(add_view) else {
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
        let result = coordinator
            .compute_separately(|coordinator| self.advance_and_read(coordinator, cached, &view));
        self.tolerate_error(result)
    }

    fn advance_and_read(
        &self,
        coordinator: &mut Coordinator<'_>,
        mut cached: CachedState,
        view: &View,
    ) -> Result<Rc<Relation>> {
        let (cache, lsn, base_lsn) = (&self.access.cache, self.access.lsn, cached.state.lsn);
        let (start_time, start_change_count) = (
            coordinator.get_cpu_time(),
            coordinator.runner.count_changes(),
        );
        let time_limit = cached.cost.state_time.max(cache.policy.min_time_limit);
        let mut builder = DeltaBuilder {
            coordinator,
            base_lsn,
            max_row_count: time_limit.div_duration_f64(TIME_PER_CHANGE) as usize,
            small_row_count: cache.policy.small_row_count,
        };
        let state = (cached.state.advance_to(lsn, view, &mut builder))
            .inspect_err(|error| self.discard_state(&cached, error))?;
        cached.state = Arc::new(state);
        cache.store_state(cached.clone());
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
        let input_row_count = cached.state.count_input_rows();
        cache.record_hit(cached.fingerprint, input_row_count, is_slow);
        self.report_outcome(CacheOutcome::Reused {
            base_lsn,
            is_finer: view.keys.len() < cached.state.definition.keys.len()
                || !view.predicates.is_empty(),
            has_moved_bounds: !view.moved_bounds.is_empty(),
            input_row_count,
            change_count: coordinator.runner.count_changes() - start_change_count,
        });
        Ok(rows)
    }

    /// Removes a state that `error` keeps from advancing to any later snapshot.
    fn discard_state(&self, cached: &CachedState, error: &ScanError) {
        if self.access.lsn < cached.state.lsn
            || !matches!(error, ScanError::Refused(_) | ScanError::Sql { .. })
        {
            return;
        }
        self.access.cache.remove_entry(cached.fingerprint);
        let mut record = cached.history.record.lock();
        if *error == create_refusal(LOST_EXTREME) && !record.needs_spare_extremes {
            record.needs_spare_extremes = true;
            record.record_saving();
        }
    }

    fn find_lifted_target(&self) -> Option<Target> {
        let query = &self.query.definition;
        let max_group_count = (estimate_scanned_rows(&query.source)? / MIN_ROWS_PER_LIFTED_GROUP)
            .min(self.access.cache.policy.max_state_row_count as u64);
        Some(Target::new(
            self.access,
            query.lift_parameters(max_group_count)?,
        ))
    }

    /// Computes a state if the query or its template has been repeated, and answers from that.
    fn admit_state(
        &mut self,
        coordinator: &mut Coordinator<'_>,
        lifted: Option<&Target>,
    ) -> Result<Option<Rc<Relation>>> {
        // The additional work must not make a query exceed its limit.
        let has_cpu_limit = coordinator
            .context
            .get_ticket()
            .origin
            .limits
            .max_cpu_time
            .is_some();
        let row_count = estimate_scanned_rows(&self.query.definition.source).unwrap_or(0);
        let lifting_time =
            (self.access.cache.policy.lifting_time_per_row).mul_f64(row_count as f64);
        for lifted in lifted
            .filter(|_| !has_cpu_limit)
            .map(Some)
            .into_iter()
            .chain([None])
        {
            let history = lifted.unwrap_or(&self.query).history.clone();
            let Some(_guard) = history.computation_lock.try_lock() else {
                wait_for_computation(coordinator, &history)?;
                return self.reuse_state(coordinator);
            };
            let record = *history.record.lock();
            if lifted.map_or(record.admits_exact_state(), |_| {
                record.admits_lifted_state(lifting_time)
            }) {
                let target = lifted.unwrap_or(&self.query);
                let result = coordinator.compute_separately(|coordinator| {
                    self.compute_state(coordinator, target, record)
                });
                if let Some(rows) = self.tolerate_error(result)? {
                    return Ok(Some(rows));
                }
            }
        }
        Ok(None)
    }

    fn check_state_size(
        &self,
        definition: &Definition,
        layout: &Layout,
        record: Record,
    ) -> Result<()> {
        let has_aggregation = definition
            .source
            .list_operators()
            .any(|plan| matches!(plan, Plan::Aggregate { .. }));
        if record.has_cacheable_input || (has_aggregation && record.last_scan.is_none()) {
            return Err(create_refusal("its input is a smaller aggregation"));
        }
        let value_counts = (layout.components[1..].iter())
            .filter(|component| component.order.is_none())
            .filter_map(|component| {
                estimate_value_count(&definition.source, &component.keys[component.group_width])
            });
        let group_count = record
            .last_scan
            .map_or(1, |(_, group_count)| group_count as u64);
        let row_count = (group_count.saturating_mul(value_counts.fold(1, u64::saturating_add)))
            .min(
                estimate_scanned_rows(&definition.source)
                    .unwrap_or(u64::MAX)
                    .max(group_count),
            );
        match row_count <= self.access.cache.policy.max_state_row_count as u64 {
            true => Ok(()),
            false => Err(create_refusal(TOO_MANY_GROUPS)),
        }
    }

    fn compute_state(
        &self,
        coordinator: &mut Coordinator<'_>,
        target: &Target,
        record: Record,
    ) -> Result<Rc<Relation>> {
        let (cache, definition, query) = (
            &self.access.cache,
            &target.definition,
            &self.query.definition,
        );
        let max_bytes = (cache.get_max_state_bytes())
            .min(coordinator.context.get_memory_limit_bytes() / QUERY_MEMORY_DIVISOR);
        if record.last_result_bytes > max_bytes {
            return Err(create_refusal(TOO_MANY_GROUPS));
        }
        let layout = Arc::new(Layout::new(definition)?);
        self.check_state_size(definition, &layout, record)?;
        let view = (definition
            .find_view(query)
            .filter(|view| view.moved_bounds.is_empty()))
        .ok_or_else(|| create_refusal("the query has no table rows"))?;
        target.history.record.lock().record_computation();
        self.request_change_retention(coordinator)?;
        let start_time = coordinator.get_cpu_time();
        let components = State::compute_components(
            coordinator,
            definition,
            &layout,
            record.needs_spare_extremes,
        )?;
        let state_time = coordinator.get_cpu_time().saturating_sub(start_time);
        let row_count: usize = components.iter().map(|rows| rows.count_rows()).sum();
        let byte_count: usize = components.iter().map(|rows| rows.count_bytes()).sum();
        let mut outcome = CacheOutcome::Scanned {
            reason: TOO_MANY_GROUPS.to_owned(),
        };
        if row_count <= cache.policy.max_state_row_count && byte_count <= max_bytes {
            let chunks = components.iter().map(|rows| coordinator.fetch_chunks(rows));
            let state = State::new(
                definition.clone(),
                layout.clone(),
                self.access.lsn,
                chunks.collect::<Result<_>>()?,
            );
            let query_time = record
                .last_scan
                .map_or(state_time, |(cpu_time, _)| cpu_time.min(state_time));
            cache.store_state(CachedState {
                state: Arc::new(state),
                fingerprint: target.fingerprint,
                history: target.history.clone(),
                cost: ScanCost {
                    query_time,
                    state_time,
                },
                definition_bytes: self.plan_bytes * PLAN_EXPANSION_FACTOR,
            });
            outcome = CacheOutcome::Stored {
                reason: self.miss_reason.clone(),
            };
        }
        let plans: Vec<_> = components
            .into_iter()
            .map(|rows| coordinator.read_relation(rows).plan)
            .collect();
        let plan = build_result_plan(
            &layout,
            &plans,
            &view,
            &query.aggregates,
            &list_plan_types(self.plan)?,
        );
        (coordinator.materialize_all_columns(&plan)).inspect(|_| self.report_outcome(outcome))
    }

    /// Scans no changes of each table, which makes the nodes retain the later ones.
    fn request_change_retention(&self, coordinator: &mut Coordinator<'_>) -> Result<()> {
        let builder = DeltaBuilder {
            coordinator,
            base_lsn: self.access.lsn,
            max_row_count: 0,
            small_row_count: 0,
        };
        let scans = self
            .plan
            .list_scans()
            .flat_map(|scan| builder.scan_changes(scan).added);
        let no_rows = Plan::Append(scans.map(|scan| scan.add_projection([])).collect());
        coordinator.materialize_all_columns(&no_rows).map(drop)
    }
}

/// The other query can have a lower priority, so the wait has a timeout.
fn wait_for_computation(coordinator: &Coordinator<'_>, history: &History) -> Result<()> {
    let scan_time = history
        .record
        .lock()
        .last_scan
        .map_or(Duration::ZERO, |(cpu_time, _)| cpu_time);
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
