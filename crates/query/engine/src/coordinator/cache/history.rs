//! The admission policy: what a node remembers of the earlier runs of a definition.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;

/// Bounds the exponential backoff after states that did not pay for themselves.
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// A state for all parameter values costs at most this many misses. More selective queries are
/// faster without it.
const MAX_LIFTING_COST_FACTOR: u32 = 64;

/// That of a *template* covers all definitions that differ only in their parameters.
#[derive(Default)]
pub struct History {
    pub record: Mutex<Record>,
    /// Held while a query computes the state, so that concurrent misses share that scan.
    pub computation_lock: Mutex<()>,
    /// Set while a `StateRequest` for the definition exists.
    pub has_request: AtomicBool,
}

#[derive(Clone, Copy, Default)]
pub struct Record {
    /// The queries that have scanned since the state was last computed.
    pub miss_count: u32,
    pub miss_cpu_time: Duration,
    /// The CPU time and the number of groups of the last query that scanned.
    pub last_scan: Option<(Duration, usize)>,
    pub last_result_bytes: usize,
    /// Whether the input has an aggregation that is small enough for a state of its own.
    pub has_cacheable_input: bool,
    /// Whether a state has lost the extreme of a group.
    pub needs_spare_extremes: bool,
    /// Whether a change has invalidated a stored result.
    pub has_changing_input: bool,
    /// Whether a computed state has exceeded the size limit.
    pub has_oversized_state: bool,
    /// Whether a query of the template has used the state of its own definition.
    pub has_repeats: bool,
    /// Whether a query of the template has used the state of another definition.
    pub has_shared_state: bool,
    /// How many states in a row have saved no time.
    failure_count: u32,
    has_saved_time: bool,
}

/// What a query took that used no state.
#[derive(Clone, Copy)]
pub struct ScanSummary {
    pub cpu_time: Duration,
    pub group_count: usize,
    pub byte_count: usize,
    pub has_cacheable_input: bool,
}

impl Record {
    /// `cpu_time` replaces that of `scan`, which it can average with earlier ones.
    pub fn record_scan(&mut self, scan: ScanSummary, cpu_time: Duration) {
        self.last_scan = Some((cpu_time, scan.group_count));
        self.last_result_bytes = scan.byte_count;
        self.has_cacheable_input = scan.has_cacheable_input;
    }

    pub fn get_scan_time(&self) -> Option<Duration> {
        self.last_scan.map(|(cpu_time, _)| cpu_time)
    }

    /// Tells whether the definition is repeated often enough for a state.
    pub fn admits_exact_state(&self) -> bool {
        self.has_saved_time || self.miss_count >> self.failure_count > 0
    }

    /// Tells whether the queries with different parameters have together taken as long as the
    /// computation of their common state will.
    pub fn admits_lifted_state(&self, computation_time: Duration) -> bool {
        self.miss_count >> self.failure_count > 1
            && self.miss_cpu_time >= computation_time.saturating_mul(1 << self.failure_count)
            && self.miss_cpu_time / self.miss_count >= computation_time / MAX_LIFTING_COST_FACTOR
    }

    /// A state counts as a failure until `record_saving`, so a cancelled computation does too.
    pub fn record_computation(&mut self) {
        self.failure_count = (self.failure_count + 1).min(MAX_BACKOFF_EXPONENT);
        (self.miss_count, self.miss_cpu_time) = (0, Duration::ZERO);
        self.has_saved_time = false;
    }

    pub fn record_saving(&mut self) {
        (self.failure_count, self.has_saved_time) = (0, true);
    }
}
