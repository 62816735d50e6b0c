//! Admission control for the queries that this node coordinates, and their statistics.
//!
//! Fragments from other nodes are not queued: their coordinator has admitted them, and two nodes
//! that queued each other's fragments could deadlock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_engine::{ExecutionContext, NodeResources};
use lakeshared_plan::{
    Plan, Query, ScanCounters, ScanError, ScanQueryState, ScanQueryStatus, ScanStatistics,
};
use lakeshared_types::{Lsn, RelationId};
use parking_lot::{Condvar, Mutex, MutexGuard};

/// Charged for each admitted query. It covers the output that is on its way to the client.
const RESULT_BUFFER_BYTES: usize = 16 << 20;
/// A queued query checks this often for cancellation, freed memory and blocked queries.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

pub struct AdmissionLimits {
    pub max_running_count: usize,
    pub max_queued_count: usize,
    pub queue_timeout: Duration,
    pub memory_limit_bytes: usize,
}

struct QueryEntry {
    arrival_time: Instant,
    lsn: Lsn,
    relations: Vec<RelationId>,
    context: ExecutionContext,
    is_sending: AtomicBool,
    /// Signalled when the query is first in the queue and may be admissible.
    wakeup: Condvar,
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
    fn wake_first_queued(&self) {
        if let Some((_, entry)) = self.queued.first_key_value() {
            entry.wakeup.notify_one();
        }
    }
}

pub struct Admission {
    limits: AdmissionLimits,
    resources: Arc<NodeResources>,
    queries: Mutex<QueryList>,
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
        }
    }

    /// Calls `execute` once the node has capacity, in arrival order, and counts the outcome.
    pub fn run_query(
        &self,
        query: &Query,
        context: &ExecutionContext,
        is_cancelled: &AtomicBool,
        execute: impl FnOnce(&Permit<'_>) -> Result<ScanStatistics, ScanError>,
    ) -> Result<ScanStatistics, ScanError> {
        let arrival_time = Instant::now();
        let entry = Arc::new(QueryEntry {
            arrival_time,
            lsn: query.lsn,
            relations: list_relations(&query.plan),
            context: context.clone(),
            is_sending: AtomicBool::new(false),
            wakeup: Condvar::new(),
        });
        let permit = self.acquire_permit(entry, is_cancelled);
        let queue_time = arrival_time.elapsed();
        let result = permit.and_then(|permit| execute(&permit));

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

    pub fn get_counters(&self) -> ScanCounters {
        self.queries.lock().counters.clone()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.count_memory_bytes(&self.queries.lock())
    }

    pub fn get_memory_limit_bytes(&self) -> usize {
        self.limits.memory_limit_bytes
    }

    pub fn list_queries(&self) -> Vec<ScanQueryStatus> {
        let describe_query = |entry: &QueryEntry, state| ScanQueryStatus {
            state,
            age: entry.arrival_time.elapsed(),
            lsn: entry.lsn,
            relations: entry.relations.clone(),
            memory_bytes: (entry.context.get_reserved_bytes() + RESULT_BUFFER_BYTES) as u64,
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

    fn acquire_permit(
        &self,
        entry: Arc<QueryEntry>,
        is_cancelled: &AtomicBool,
    ) -> Result<Permit<'_>, ScanError> {
        let mut queries = self.queries.lock();
        let number = queries.next_number;
        queries.next_number += 1;
        queries.queued.insert(number, entry.clone());
        let result = self.wait_for_capacity(&mut queries, number, &entry, is_cancelled);
        queries.queued.remove(&number);
        queries.wake_first_queued();
        result?;
        queries.admitted.insert(number, entry.clone());
        Ok(Permit {
            admission: self,
            number,
            entry,
        })
    }

    fn wait_for_capacity(
        &self,
        queries: &mut MutexGuard<'_, QueryList>,
        number: u64,
        entry: &QueryEntry,
        is_cancelled: &AtomicBool,
    ) -> Result<(), ScanError> {
        let limits = &self.limits;
        let is_queue_full = queries.queued.len() > limits.max_queued_count;
        loop {
            let is_first = queries.queued.keys().next() == Some(&number);
            if is_first && self.find_exhausted_limit(queries).is_none() {
                return Ok(());
            }
            if is_cancelled.load(Ordering::Relaxed) {
                return Err(ScanError::Cancelled);
            }
            if is_queue_full || entry.arrival_time.elapsed() >= limits.queue_timeout {
                return Err(self.report_overload(queries, is_queue_full));
            }
            entry.wakeup.wait_for(queries, RECHECK_INTERVAL);
        }
    }

    fn report_overload(&self, queries: &QueryList, is_queue_full: bool) -> ScanError {
        let limit_name = self.find_exhausted_limit(queries).unwrap_or("capacity");
        let queue_limit = match is_queue_full {
            true => "the queue is at scan.max_queued_queries",
            false => "the query has waited for scan.queue_timeout",
        };
        ScanError::Overloaded(format!(
            "the scan node is overloaded: {} queries and cursors have reached its {limit_name}, \
             and {queue_limit}",
            queries.admitted.len()
        ))
    }

    /// Returns the name of a limit that allows no further query. A quarter of the memory is left
    /// for the growth of the admitted queries.
    fn find_exhausted_limit(&self, queries: &QueryList) -> Option<&'static str> {
        let is_running = |entry: &&Arc<QueryEntry>| !entry.is_sending.load(Ordering::Relaxed);
        if queries.admitted.values().filter(is_running).count() >= self.limits.max_running_count {
            return Some("scan.max_running_queries");
        }
        let needed_bytes = self.count_memory_bytes(queries) + RESULT_BUFFER_BYTES;
        (!queries.admitted.is_empty() && needed_bytes > self.limits.memory_limit_bytes / 4 * 3)
            .then_some("scan.total_query_memory_mib")
    }

    fn count_memory_bytes(&self, queries: &QueryList) -> usize {
        self.resources.get_reserved_bytes() + queries.admitted.len() * RESULT_BUFFER_BYTES
    }
}

impl Permit<'_> {
    /// Calls `send`, during which the query does not count as running.
    pub fn send_output<T>(&self, send: impl FnOnce() -> T) -> T {
        self.entry.is_sending.store(true, Ordering::Relaxed);
        let result = send();
        self.entry.is_sending.store(false, Ordering::Relaxed);
        result
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut queries = self.admission.queries.lock();
        queries.admitted.remove(&self.number);
        queries.wake_first_queued();
    }
}

fn list_relations(plan: &Plan) -> Vec<RelationId> {
    let mut relations = Vec::new();
    let mut unvisited_plans = vec![plan];
    while let Some(plan) = unvisited_plans.pop() {
        match plan {
            Plan::Scan(scan) => relations.push(scan.relation),
            Plan::Values { .. } | Plan::Intermediate { .. } => {}
            Plan::Append(inputs) => unvisited_plans.extend(inputs),
            Plan::HashJoin { probe, build, .. } => unvisited_plans.extend([&**probe, &**build]),
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::TopN { input, .. } => unvisited_plans.push(input),
        }
    }
    relations.sort_unstable();
    relations.dedup();
    relations
}
