//! What one query has used on this node, and what it is projected to use.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use lakeshared_plan::{QueryOrigin, QueryTicket, ScanError};
use lakeshared_types::Oid;
use parking_lot::Mutex;

use crate::Result;

/// A job is projected to take this long for each of its rows until its first time slice ends.
const INITIAL_NANOS_PER_ROW: u64 = 1;
/// The part of a running item that is assumed to be done.
const RUNNING_ITEM_PROGRESS: f64 = 0.125;
/// The expected time counts up to this multiple of the measured and projected time, because a query
/// can be far more selective than the earlier ones of its shape.
const MAX_EXPECTATION_FACTOR: u64 = 64;
/// Failed optional work raises a CPU limit by at most this multiple of it.
const MAX_REFUND_FACTOR: u32 = 2;
/// The node logs the memory shortage of a query that has taken this long.
const SLOW_QUERY_DURATION: Duration = Duration::from_secs(1);

/// What a lack of memory has cost a query.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct MemoryShortage {
    pub wait_time: Duration,
    pub restart_count: usize,
    pub spilled_bytes: usize,
}

#[derive(Debug)]
pub struct QueryUsage {
    pub origin: QueryOrigin,
    /// When the coordinator received the query.
    pub arrival_time: Instant,
    pub is_cancelled: Arc<AtomicBool>,
    /// False for a call that has its own context, also on the coordinating node.
    pub is_coordinator: AtomicBool,
    /// The fragments that must unwind because their memory grant was revoked.
    pub revoked_count: AtomicUsize,
    pub has_used_general_pool: AtomicBool,
    /// The fragments that have a grant, without those that a client can stall.
    pub running_fragment_count: AtomicUsize,
    pub memory_bytes: AtomicUsize,
    /// The part of `memory_bytes` that is outside grants.
    pub retained_bytes: AtomicUsize,
    pub cursor_bytes: AtomicUsize,
    pub spilled_bytes: AtomicUsize,
    pub shortage: Mutex<MemoryShortage>,
    local_nanos: AtomicU64,
    remote_nanos: AtomicU64,
    /// Projected for the running job.
    remaining_nanos: AtomicU64,
    expected_nanos: AtomicU64,
    /// The CPU time at which the optional work that is in progress must end, or `u64::MAX`.
    budget_end_nanos: AtomicU64,
    /// The CPU time of failed optional work, by which the role's limit is raised.
    refunded_nanos: AtomicU64,
    /// Set from the start of the query's first slice on the pool.
    pub has_started: AtomicBool,
    /// Set from the end of that slice.
    has_projection: AtomicBool,
}

impl QueryUsage {
    pub fn new(ticket: QueryTicket, is_cancelled: Arc<AtomicBool>) -> Arc<QueryUsage> {
        let now = Instant::now();
        Arc::new(QueryUsage {
            origin: ticket.origin,
            arrival_time: now.checked_sub(ticket.age).unwrap_or(now),
            is_cancelled,
            is_coordinator: AtomicBool::new(false),
            revoked_count: AtomicUsize::new(0),
            has_used_general_pool: AtomicBool::new(false),
            running_fragment_count: AtomicUsize::new(0),
            memory_bytes: AtomicUsize::new(0),
            retained_bytes: AtomicUsize::new(0),
            cursor_bytes: AtomicUsize::new(0),
            spilled_bytes: AtomicUsize::new(0),
            shortage: Mutex::default(),
            local_nanos: AtomicU64::new(0),
            remote_nanos: AtomicU64::new(ticket.cpu_time.as_nanos() as u64),
            remaining_nanos: AtomicU64::new(0),
            expected_nanos: AtomicU64::new(ticket.expected_cpu_time.as_nanos() as u64),
            budget_end_nanos: AtomicU64::new(u64::MAX),
            refunded_nanos: AtomicU64::new(0),
            has_started: AtomicBool::new(false),
            has_projection: AtomicBool::new(false),
        })
    }

    /// Queries with equal keys have one share together.
    pub fn get_share_key(&self) -> (bool, Oid) {
        (self.origin.is_writer, self.origin.role)
    }

    pub fn add_local_time(&self, cpu_time: Duration) {
        self.local_nanos
            .fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }

    pub fn add_remote_time(&self, cpu_time: Duration) {
        self.remote_nanos
            .fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }

    pub fn get_local_time(&self) -> Duration {
        Duration::from_nanos(self.local_nanos.load(Relaxed))
    }

    /// Returns the CPU time on all nodes, without that of unfinished fragments on other nodes.
    pub fn get_cpu_time(&self) -> Duration {
        self.get_local_time() + Duration::from_nanos(self.remote_nanos.load(Relaxed))
    }

    pub fn get_remaining_time(&self) -> Duration {
        Duration::from_nanos(self.remaining_nanos.load(Relaxed))
    }

    pub fn set_remaining_time(&self, cpu_time: Duration) {
        self.remaining_nanos
            .store(cpu_time.as_nanos() as u64, Relaxed);
    }

    pub fn record_projection(&self, remaining_time: Duration) {
        self.set_remaining_time(remaining_time);
        self.has_projection.store(true, Relaxed);
    }

    pub fn get_expected_time(&self) -> Duration {
        Duration::from_nanos(self.expected_nanos.load(Relaxed))
    }

    pub fn set_expected_time(&self, cpu_time: Duration) {
        self.expected_nanos
            .store(cpu_time.as_nanos() as u64, Relaxed);
    }

    /// Estimates the CPU nanoseconds that the query still needs: the rest of its running job plus
    /// half of its attained service for later stages, or the rest of its expected time if that is
    /// more. A query that only has to unwind needs none.
    pub fn estimate_cost(&self) -> u64 {
        if self.is_cancelled.load(Relaxed) || self.revoked_count.load(Relaxed) > 0 {
            return 0;
        }
        let attained_nanos = self.local_nanos.load(Relaxed) + self.remote_nanos.load(Relaxed);
        let remaining_nanos = self.remaining_nanos.load(Relaxed);
        let mut expected_nanos = self
            .expected_nanos
            .load(Relaxed)
            .saturating_sub(attained_nanos);
        // Every query gets one slice at once, and that decides whether it gets more.
        if !self.has_started.load(Relaxed) || self.has_projection.load(Relaxed) {
            let max_nanos =
                (attained_nanos + remaining_nanos).saturating_mul(MAX_EXPECTATION_FACTOR);
            expected_nanos = expected_nanos.min(max_nanos);
        }
        expected_nanos.max(remaining_nanos + attained_nanos / 2)
    }

    pub fn check_interrupts(&self) -> Result<()> {
        if self.is_cancelled.load(Relaxed) {
            return Err(ScanError::Cancelled);
        }
        if self
            .get_max_cpu_time()
            .is_none_or(|limit| self.get_cpu_time() <= limit)
        {
            return Ok(());
        }
        Err(ScanError::Overloaded(
            match self.origin.limits.max_cpu_time {
                Some(limit) => {
                    format!("the query has exceeded lakeshared.scan_cpu_limit, which is {limit:?}")
                }
                None => "the work has exceeded its CPU budget".to_owned(),
            },
        ))
    }

    /// Returns the CPU time beyond which the current work fails.
    pub fn get_max_cpu_time(&self) -> Option<Duration> {
        let budget_end = Some(self.budget_end_nanos.load(Relaxed)).filter(|&end| end < u64::MAX);
        let refund = Duration::from_nanos(self.refunded_nanos.load(Relaxed));
        let role_limit = (self.origin.limits.max_cpu_time)
            .map(|limit| limit + refund.min(limit * MAX_REFUND_FACTOR));
        (budget_end
            .map(Duration::from_nanos)
            .into_iter()
            .chain(role_limit))
        .min()
    }

    /// See [`crate::ExecutionContext::run_with_cpu_budget`].
    pub fn run_with_cpu_budget<T>(
        &self,
        budget: Duration,
        run: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let start_time = self.get_cpu_time();
        let end_nanos = u64::try_from(start_time.saturating_add(budget).as_nanos());
        let outer_end_nanos =
            (self.budget_end_nanos).fetch_min(end_nanos.unwrap_or(u64::MAX), Relaxed);
        let result = run();
        self.budget_end_nanos.store(outer_end_nanos, Relaxed);
        if result.is_err() {
            let cpu_time = self.get_cpu_time().saturating_sub(start_time);
            (self.refunded_nanos).fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        }
        result
    }
}

impl Drop for QueryUsage {
    fn drop(&mut self) {
        let (age, cpu_time) = (self.arrival_time.elapsed(), self.get_local_time());
        let shortage = self.shortage.get_mut();
        if age >= SLOW_QUERY_DURATION && *shortage != MemoryShortage::default() {
            tracing::info!(query = ?self.origin.id, ?age, ?cpu_time, ?shortage, "a slow query lacked memory");
        }
    }
}

/// Extrapolates the CPU time of one parallel job from the items that it has started.
#[derive(Debug)]
pub struct JobProgress {
    item_count: usize,
    next_index: AtomicUsize,
    finished_count: AtomicUsize,
    used_nanos: AtomicU64,
}

impl JobProgress {
    pub fn start(usage: &QueryUsage, item_count: usize, row_count: usize) -> Arc<JobProgress> {
        let nanos = (row_count as u64).min(u64::from(u32::MAX)) * INITIAL_NANOS_PER_ROW;
        usage.set_remaining_time(Duration::from_nanos(nanos));
        Arc::new(JobProgress {
            item_count,
            next_index: AtomicUsize::new(0),
            finished_count: AtomicUsize::new(0),
            used_nanos: AtomicU64::new(0),
        })
    }

    /// Returns the index of an item that no other call has returned.
    pub fn start_item(&self) -> Option<usize> {
        Some(self.next_index.fetch_add(1, Relaxed)).filter(|&index| index < self.item_count)
    }

    pub fn finish_item(&self) {
        self.finished_count.fetch_add(1, Relaxed);
    }

    pub fn skip_remaining_items(&self) {
        self.next_index.store(self.item_count, Relaxed);
    }

    /// Returns the projected CPU time of the unfinished items.
    pub fn add_time(&self, cpu_time: Duration) -> Duration {
        let nanos = cpu_time.as_nanos() as u64;
        let used_nanos = self.used_nanos.fetch_add(nanos, Relaxed) + nanos;
        let finished_count = self.finished_count.load(Relaxed);
        let started_count = self.next_index.load(Relaxed).min(self.item_count).max(1);
        let running_count = started_count.saturating_sub(finished_count);
        let done_count = finished_count as f64 + running_count as f64 * RUNNING_ITEM_PROGRESS;
        let remaining_ratio = (self.item_count as f64 - done_count).max(0.0) / done_count;
        Duration::from_nanos((used_nanos as f64 * remaining_ratio) as u64)
    }
}
