//! The queries that this node coordinates: their limits by count, their status and their statistics.
//!
//! By default every query starts at once, and the scheduler divides cores and memory among them.
//! Fragments from other nodes never queue here, because two nodes could then deadlock.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lakeshared_engine::{ExecutionContext, NodeResources};
use lakeshared_plan::{
    LOCAL_INPUT_LIMIT_REASON, Plan, Query, QueryId, QueryOrigin, ScanCounters, ScanError,
    ScanQueryState, ScanQueryStatus, ScanStatistics, count_row_bytes,
};
use lakeshared_scheduler::run_blocking;
use lakeshared_types::{Lsn, Oid, RelationId, catch_panic};
use parking_lot::{Condvar, Mutex};

use super::cost_history::{CostHistory, QueryShape};

/// A queued query checks this often for cancellation, and for queries that have become idle.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The coordinator has about this many copies of a plan, which no operator reserves.
const PLAN_COPY_COUNT: usize = 4;
/// A plan whose copies need less is never refused.
const MIN_LIMITED_PLAN_BYTES: usize = 4 << 20;

pub struct AdmissionLimits {
    pub max_running_count: usize,
    /// For each role.
    pub max_queued_count: usize,
    pub queue_timeout: Duration,
    pub memory_limit_bytes: usize,
}

struct QueryEntry {
    arrival_time: Instant,
    lsn: Lsn,
    origin: QueryOrigin,
    text: String,
    relations: Vec<RelationId>,
    context: ExecutionContext,
    is_sending: AtomicBool,
    admitted: Condvar,
}

/// Both maps are keyed by arrival number.
#[derive(Default)]
struct QueryList {
    queued: BTreeMap<u64, Arc<QueryEntry>>,
    admitted: BTreeMap<u64, Arc<QueryEntry>>,
    next_number: u64,
    counters: ScanCounters,
}

impl QueryList {
    /// Admits the oldest query of the role that runs the fewest for its share, while limits allow.
    fn admit_queries(&mut self, max_running_count: usize) {
        if self.queued.is_empty() {
            return;
        }
        let mut running_counts = HashMap::<Oid, u64>::new();
        for entry in self.admitted.values() {
            *running_counts.entry(entry.origin.role).or_default() +=
                u64::from(!entry.is_sending.load(Ordering::Relaxed));
        }
        while running_counts.values().sum::<u64>() < max_running_count as u64 {
            let rank_query = |(&number, entry): (&u64, &Arc<QueryEntry>)| {
                let QueryOrigin { role, limits, .. } = &entry.origin;
                let count = running_counts.get(role).copied().unwrap_or(0);
                let is_allowed = limits
                    .max_running_count
                    .is_none_or(|limit| count < limit.into());
                is_allowed.then(|| ((count << 32) / u64::from(limits.share.max(1)), number))
            };
            let Some((_, number)) = self.queued.iter().filter_map(rank_query).min() else {
                return;
            };
            let entry = self.queued.remove(&number).expect("the query is queued");
            *running_counts.entry(entry.origin.role).or_default() += 1;
            entry.admitted.notify_one();
            self.admitted.insert(number, entry);
        }
    }
}

pub struct Admission {
    limits: AdmissionLimits,
    resources: Arc<NodeResources>,
    queries: Mutex<QueryList>,
    costs: CostHistory,
    /// The memory of the rows in the plans of all queries. It has the same limit as their operators.
    plan_bytes: AtomicUsize,
}

/// The handle of an admitted query. Dropping it admits the next one.
pub struct Permit<'a> {
    admission: &'a Admission,
    number: u64,
    entry: Arc<QueryEntry>,
}

impl Admission {
    pub fn new(limits: AdmissionLimits, resources: Arc<NodeResources>) -> Admission {
        Admission {
            limits,
            resources,
            queries: Mutex::default(),
            costs: CostHistory::default(),
            plan_bytes: AtomicUsize::new(0),
        }
    }

    /// Calls `execute` once the limits by count allow it, and counts the outcome.
    pub fn run_query(
        &self,
        query: &Query,
        context: &ExecutionContext,
        execute: impl FnOnce(&Permit<'_>) -> Result<ScanStatistics, ScanError>,
    ) -> Result<ScanStatistics, ScanError> {
        let arrival_time = Instant::now();
        let _plan_reservation = self.reserve_plan_memory(&query.plan)?;
        let permit = self.acquire_permit(Arc::new(QueryEntry {
            arrival_time,
            lsn: query.lsn,
            origin: query.origin.clone(),
            text: query.text.clone(),
            relations: list_relations(&query.plan),
            context: context.clone(),
            is_sending: AtomicBool::new(false),
            admitted: Condvar::new(),
        }));
        let queue_time = arrival_time.elapsed();
        let shape = QueryShape::new(query.origin.role, &query.plan);
        context.start_coordination(self.costs.predict_cpu_time(shape));
        let result = permit.and_then(|permit| catch_panic(|| execute(&permit))?);
        self.costs
            .record_query(shape, context.get_ticket().cpu_time, result.is_ok());

        let counters = &mut self.queries.lock().counters;
        counters.query_count += 1;
        counters.queue_time += queue_time;
        counters.total_time += arrival_time.elapsed();
        match &result {
            Ok(statistics) => {
                counters.scanned_row_count +=
                    statistics.image_row_count + statistics.tail_row_count;
                counters.freshness_wait_time +=
                    Duration::from_micros(statistics.freshness_wait_micros);
            }
            Err(ScanError::Cancelled) => {}
            Err(ScanError::Refused(_)) => counters.refusal_count += 1,
            Err(ScanError::Overloaded(_)) => counters.overload_count += 1,
            Err(_) => counters.error_count += 1,
        }
        result
    }

    /// A plan that waited for memory would keep its own, so it is refused: transiently, unless it can never fit.
    fn reserve_plan_memory(&self, plan: &Plan) -> Result<impl Sized, ScanError> {
        let byte_count = count_value_bytes(plan) * PLAN_COPY_COUNT;
        let limit_bytes = self.limits.memory_limit_bytes;
        let add_plan = |total_bytes: usize| {
            Some(total_bytes + byte_count).filter(|&total_bytes| {
                total_bytes <= limit_bytes || byte_count < MIN_LIMITED_PLAN_BYTES
            })
        };
        if (self
            .plan_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_plan))
        .is_err()
        {
            self.queries.lock().counters.refusal_count += 1;
            let rows = match byte_count <= limit_bytes {
                true => LOCAL_INPUT_LIMIT_REASON,
                false => "the rows that PostgreSQL has sent to a scan node",
            };
            return Err(ScanError::Refused(format!(
                "{rows} need more than {limit_bytes} bytes"
            )));
        }
        Ok(scopeguard::guard(&self.plan_bytes, move |total_bytes| {
            total_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        }))
    }

    pub fn get_counters(&self) -> ScanCounters {
        ScanCounters {
            restart_count: self.resources.get_restart_count(),
            ..self.queries.lock().counters.clone()
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.resources.get_reserved_bytes()
    }

    pub fn get_memory_limit_bytes(&self) -> usize {
        self.limits.memory_limit_bytes
    }

    /// Counts the admitted queries of the backend that runs the query `id`.
    pub fn count_backend_queries(&self, id: &QueryId) -> usize {
        let queries = self.queries.lock();
        let ids = queries.admitted.values().map(|entry| &entry.origin.id);
        ids.filter(|other| other.backend_pid == id.backend_pid && other.server == id.server)
            .count()
    }

    pub fn list_queries(&self) -> Vec<ScanQueryStatus> {
        let describe_query = |entry: &QueryEntry, state| ScanQueryStatus {
            state,
            age: entry.arrival_time.elapsed(),
            lsn: entry.lsn,
            origin: entry.origin.clone(),
            text: entry.text.clone(),
            relations: entry.relations.clone(),
            cpu_time: entry.context.get_ticket().cpu_time,
            memory_bytes: entry.context.get_reserved_bytes() as u64,
        };
        let queries = self.queries.lock();
        let admitted = queries.admitted.values().map(|entry| {
            let state = match entry.is_sending.load(Ordering::Relaxed) {
                true => ScanQueryState::Sending,
                false => ScanQueryState::Running,
            };
            describe_query(entry, state)
        });
        let queued =
            (queries.queued.values()).map(|entry| describe_query(entry, ScanQueryState::Queued));
        admitted.chain(queued).collect()
    }

    fn acquire_permit(&self, entry: Arc<QueryEntry>) -> Result<Permit<'_>, ScanError> {
        let (limits, origin) = (&self.limits, &entry.origin);
        let mut queries = self.queries.lock();
        let number = queries.next_number;
        queries.next_number += 1;
        if limits.max_running_count == usize::MAX && origin.limits.max_running_count.is_none() {
            queries.admitted.insert(number, entry.clone());
        } else {
            queries.queued.insert(number, entry.clone());
            queries.admit_queries(limits.max_running_count);
        }
        while queries.queued.contains_key(&number) {
            if let Err(error) = self.check_queue_limits(&queries, number, &entry) {
                queries.queued.remove(&number);
                return Err(error);
            }
            entry.admitted.wait_for(&mut queries, RECHECK_INTERVAL);
            if queries.queued.keys().next() == Some(&number) {
                queries.admit_queries(limits.max_running_count);
            }
        }
        Ok(Permit {
            admission: self,
            number,
            entry,
        })
    }

    fn check_queue_limits(
        &self,
        queries: &QueryList,
        number: u64,
        entry: &QueryEntry,
    ) -> Result<(), ScanError> {
        entry.context.check_cancellation()?;
        let earlier_entries = queries.queued.range(..number);
        let earlier_count = earlier_entries
            .filter(|(_, other)| other.origin.role == entry.origin.role)
            .count();
        let reason = if earlier_count >= self.limits.max_queued_count {
            "the role's queue is at scan.max_queued_queries"
        } else if entry.arrival_time.elapsed() >= self.limits.queue_timeout {
            "the query has waited for scan.queue_timeout"
        } else {
            return Ok(());
        };
        Err(ScanError::Overloaded(format!(
            "the scan node is at lakeshared.max_running_scans or scan.max_running_queries, and {reason}"
        )))
    }
}

impl Permit<'_> {
    /// Calls `send`, during which the query does not count as running.
    pub fn send_output<T>(&self, send: impl FnOnce() -> T) -> T {
        self.entry.is_sending.store(true, Ordering::Relaxed);
        let result = run_blocking(send);
        self.entry.is_sending.store(false, Ordering::Relaxed);
        result
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut queries = self.admission.queries.lock();
        queries.admitted.remove(&self.number);
        queries.admit_queries(self.admission.limits.max_running_count);
    }
}

fn count_value_bytes(plan: &Plan) -> usize {
    let Plan::Values { rows, .. } = plan else {
        return plan.list_inputs().into_iter().map(count_value_bytes).sum();
    };
    rows.iter().map(|row| count_row_bytes(row)).sum()
}

pub fn list_relations(plan: &Plan) -> Vec<RelationId> {
    let mut relations = Vec::new();
    let mut unvisited_plans = vec![plan];
    while let Some(plan) = unvisited_plans.pop() {
        if let Plan::Scan(scan) = plan {
            relations.push(scan.relation);
        }
        unvisited_plans.extend(plan.list_inputs());
    }
    relations.sort_unstable();
    relations.dedup();
    relations
}
