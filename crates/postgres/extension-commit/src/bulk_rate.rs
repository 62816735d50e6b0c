//! Limits the rate at which a bulk transaction writes WAL while other transactions commit often.
//!
//! A commit waits for all earlier WAL, so it queues behind whatever a bulk transaction writes faster
//! than the log syncs. See journal/commit-isolation.md.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};

use crate::shared::{Shared, get_shared};

/// Commits are frequent while each `COUNT_INTERVAL` has at least this many.
const MIN_FREQUENT_COMMIT_COUNT: usize = 20;
const COUNT_INTERVAL: Duration = Duration::from_millis(200);
/// A transaction is delayed each time it has written this much.
const DELAY_INTERVAL_BYTES: u64 = 32 << 10;
/// Unused time beyond this allows no later burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(5);
/// Short transactions that wait for each other's locks stay below this.
const LONG_LOCK_WAIT_MICROSECONDS: i64 = 50_000;

static RATE_KIB: GucSetting<i32> = GucSetting::<i32>::new(16 << 10);

thread_local! {
    /// The process's WAL volume at its last delay, and the end of that delay.
    static LAST_DELAY: Cell<(u64, Instant)> = Cell::new((0, Instant::now()));
}

pub(crate) fn define_setting() {
    GucRegistry::define_int_guc(
        c"lakeshared.bulk_wal_rate",
        c"Sets the WAL that a bulk transaction writes per second while others commit often.",
        c"0 means no limit.",
        &RATE_KIB,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_KB,
    );
}

/// Returns the bytes of `total_bytes`, this process's WAL volume, that are due for a delay. The
/// first `exempt_bytes` never are.
pub(crate) fn count_due_bytes(total_bytes: u64, exempt_bytes: u64) -> Option<u64> {
    (total_bytes > exempt_bytes)
        .then(|| total_bytes - exempt_bytes.max(LAST_DELAY.get().0))
        .filter(|&byte_count| byte_count >= DELAY_INTERVAL_BYTES)
}

/// Returns when the process may continue. The parameters are those of [`count_due_bytes`].
pub(crate) fn schedule_delay(total_bytes: u64, exempt_bytes: u64) -> Option<Instant> {
    let byte_count = count_due_bytes(total_bytes, exempt_bytes)?;
    let is_limited = get_shared().positions.are_commits_frequent.load(Relaxed);
    let duration = match RATE_KIB.get() {
        rate @ 1.. if is_limited => Duration::from_secs(byte_count >> 10) / rate.cast_unsigned(),
        _ => Duration::ZERO,
    };
    // An interrupt can have ended the last delay early.
    let now = Instant::now();
    let end_time = LAST_DELAY.get().1.clamp(now - MAX_BURST_DURATION, now) + duration;
    LAST_DELAY.set((total_bytes, end_time));
    Some(end_time)
}

/// Returns whether any process has waited long for a lock. The bulk transaction may hold that lock,
/// and a delay would then extend the wait.
pub(crate) fn has_long_lock_wait() -> bool {
    // SAFETY: `allProcs` has `allProcCount` entries in shared memory. `waitStart` is an atomic
    // timestamp, which is 0 unless its process waits for a lock.
    unsafe {
        let max_start_time = pg_sys::GetCurrentTimestamp() - LONG_LOCK_WAIT_MICROSECONDS;
        (0..(*pg_sys::ProcGlobal).allProcCount as usize).any(|index| {
            let process = (*pg_sys::ProcGlobal).allProcs.add(index);
            let start_time = AtomicU64::from_ptr(&raw mut (*process).waitStart.value);
            (1..max_start_time).contains(&start_time.load(Relaxed).cast_signed())
        })
    }
}

/// The streamer's count of recent commits.
pub(crate) struct CommitCounter {
    count: usize,
    start_time: Instant,
}

impl CommitCounter {
    pub(crate) fn new() -> CommitCounter {
        CommitCounter {
            count: 0,
            start_time: Instant::now(),
        }
    }

    pub(crate) fn add_commits(&mut self, count: usize) {
        self.count += count;
    }

    pub(crate) fn publish_frequency(&mut self, shared: &Shared) {
        if self.start_time.elapsed() >= COUNT_INTERVAL {
            let is_frequent = self.count >= MIN_FREQUENT_COMMIT_COUNT;
            (shared.positions.are_commits_frequent).store(is_frequent, Relaxed);
            *self = CommitCounter::new();
        }
    }
}
