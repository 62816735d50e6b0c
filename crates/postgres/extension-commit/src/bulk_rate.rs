//! Limits the rate at which bulk transactions write WAL while clients commit often.
//!
//! A commit waits for all earlier WAL, so it queues behind whatever a bulk transaction writes faster
//! than the log syncs. See journal/bulk-pacing.md.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use lakeshared_log_client::read_boot_clock;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};

use crate::rate_controller::{CONTROL_INTERVAL, IntervalSample, RateController};
use crate::scan_pacing::{self, ScanPacingState};
use crate::shared::{Shared, get_shared};

/// Commits are frequent while the last `HISTORY_LENGTH` intervals have at least this many. Storage
/// lags while it has not applied the WAL that was visible before those intervals.
const MIN_FREQUENT_COMMIT_COUNT: u64 = 25;
const HISTORY_LENGTH: usize = 5;
/// A transaction that has written more WAL than this is a batch, and all of its WAL uses the rate.
pub(crate) const BATCH_WAL_BYTES: u64 = 128 << 10;
/// Above this it is also a bulk transaction, which can be delayed while it holds its locks. The
/// delay for this many bytes always comes after the commit.
pub(crate) const BULK_WAL_BYTES: u64 = 1 << 20;
/// A batch takes its WAL from the rate each time it has written this much.
pub(crate) const RESERVATION_BYTES: u64 = 32 << 10;
/// Unused time beyond this allows no later burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(5);
/// Bounds the delay that one large record causes for other transactions, and the delay after a commit.
pub(crate) const MAX_SHARED_DELAY: Duration = Duration::from_secs(1);
/// Short transactions that wait for each other's locks stay below this.
const LONG_LOCK_WAIT_MICROSECONDS: i64 = 50_000;

static RATE_KIB: GucSetting<i32> = GucSetting::<i32>::new(-1);
static TOLERANCE_MILLISECONDS: GucSetting<i32> = GucSetting::<i32>::new(3);

thread_local! {
    /// The transaction's WAL volume at its last reservation, and that reservation's `end_time`.
    static LAST_RESERVATION: Cell<(u64, Duration)> = const { Cell::new((0, Duration::ZERO)) };
}

/// The streamer sets the first three fields, and takes the values of the counters.
pub(crate) struct PacingState {
    pub(crate) are_commits_frequent: AtomicBool,
    bytes_per_second: AtomicU64,
    slow_wait_nanoseconds: AtomicU64,
    commit_count: AtomicU64,
    slow_commit_count: AtomicU64,
    bulk_byte_count: AtomicU64,
    schedule: RateSchedule,
    pub(crate) scans: ScanPacingState,
}

impl PacingState {
    /// Records how long a client's short transaction has waited for the log.
    pub(crate) fn record_commit(&self, wait: Duration) {
        self.commit_count.fetch_add(1, Relaxed);
        if wait > Duration::from_nanos(self.slow_wait_nanoseconds.load(Relaxed)) {
            self.slow_commit_count.fetch_add(1, Relaxed);
        }
    }
}

/// The use of a rate that processes share.
pub(crate) struct RateSchedule {
    /// Nanoseconds on the boot-time clock, until which the rate is used up.
    delay_end_time: AtomicU64,
}

impl RateSchedule {
    pub(crate) fn reset_delay(&self) {
        self.delay_end_time.store(0, Relaxed);
    }

    /// Takes `duration` from the rate, and returns until when it is used up.
    pub(crate) fn reserve_duration(
        &self,
        duration: Duration,
        now: Duration,
        max_delay: Duration,
    ) -> Duration {
        let extend_delay = |end_time| {
            let start_time =
                Duration::from_nanos(end_time).max(now.saturating_sub(MAX_BURST_DURATION));
            (start_time + duration).min(now + max_delay)
        };
        let (Ok(end_time) | Err(end_time)) =
            (self.delay_end_time).fetch_update(Relaxed, Relaxed, |time| {
                Some(extend_delay(time).as_nanos() as u64)
            });
        extend_delay(end_time)
    }
}

pub(crate) fn define_settings() {
    GucRegistry::define_int_guc(
        c"lakeshared.bulk_wal_rate",
        c"Sets the WAL that a bulk transaction writes per second while others commit often.",
        c"-1 means a rate that follows the latency of commits and the lag of storage. 0 means no limit.",
        &RATE_KIB,
        -1,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_int_guc(
        c"lakeshared.bulk_latency_tolerance",
        c"Sets how much bulk transactions may add to the p99 of a commit's wait for the log.",
        c"",
        &TOLERANCE_MILLISECONDS,
        0,
        i32::MAX,
        GucContext::Sighup,
        GucFlags::UNIT_MS,
    );
}

/// Both times are on the boot-time clock.
pub(crate) struct Reservation {
    /// The transaction may write more WAL from then on.
    pub(crate) write_time: Duration,
    /// Its commit may be reported from then on.
    pub(crate) end_time: Duration,
}

/// Returns the part of `wal_bytes`, the transaction's WAL volume, that it must still take from the rate.
pub(crate) fn count_unreserved_bytes(wal_bytes: u64) -> u64 {
    match wal_bytes > BATCH_WAL_BYTES {
        true => wal_bytes - LAST_RESERVATION.get().0,
        false => 0,
    }
}

/// Takes the result of [`count_unreserved_bytes`] from the rate. Returns `None` if no rate applies.
pub(crate) fn reserve_rate(wal_bytes: u64) -> Option<Reservation> {
    let (pacing, now) = (&get_shared().positions.pacing, read_boot_clock());
    let byte_count = count_unreserved_bytes(wal_bytes);
    pacing.bulk_byte_count.fetch_add(byte_count, Relaxed);
    scan_pacing::reserve_batch_bytes(byte_count, now);
    let (_, last_end_time) = LAST_RESERVATION.replace((wal_bytes, now));
    let bytes_per_second = match RATE_KIB.get() {
        _ if !pacing.are_commits_frequent.load(Relaxed) => return None,
        0 => return None,
        ..0 => pacing.bytes_per_second.load(Relaxed).max(1),
        rate_kib => u64::from(rate_kib.cast_unsigned()) << 10,
    };
    let [duration, deferred_duration] = [byte_count, BULK_WAL_BYTES]
        .map(|bytes| Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64));
    let end_time = match RATE_KIB.get() {
        ..0 => pacing
            .schedule
            .reserve_duration(duration, now, MAX_SHARED_DELAY),
        // An interrupt can have ended the last delay early.
        _ => {
            let min_start_time = now.saturating_sub(MAX_BURST_DURATION);
            last_end_time.clamp(min_start_time, now + deferred_duration) + duration
        }
    };
    LAST_RESERVATION.set((wal_bytes, end_time));
    Some(Reservation {
        write_time: end_time.saturating_sub(deferred_duration),
        end_time,
    })
}

pub(crate) fn end_transaction() {
    LAST_RESERVATION.take();
}

/// Returns whether any process has waited long for a lock that this backend holds. A delay
/// would then extend the wait.
pub(crate) fn has_long_lock_wait() -> bool {
    // SAFETY: `allProcs` has `allProcCount` entries in shared memory. `waitStart` is an atomic
    // timestamp, which is 0 unless its process waits for a lock. `waitLock` is null or points into
    // the shared lock table, and an outdated tag or mode only misjudges one delay.
    unsafe {
        let max_start_time = pg_sys::GetCurrentTimestamp() - LONG_LOCK_WAIT_MICROSECONDS;
        (0..(*pg_sys::ProcGlobal).allProcCount as usize).any(|index| {
            let process = (*pg_sys::ProcGlobal).allProcs.add(index);
            let start_time = AtomicU64::from_ptr(&raw mut (*process).waitStart.value);
            let lock = (&raw const (*process).waitLock).read_volatile();
            (1..max_start_time).contains(&start_time.load(Relaxed).cast_signed())
                && !lock.is_null()
                && holds_conflicting_lock(
                    (&raw const (*lock).tag).read_volatile(),
                    (&raw const (*process).waitLockMode).read_volatile(),
                )
        })
    }
}

fn holds_conflicting_lock(tag: pg_sys::LOCKTAG, requested_mode: pg_sys::LOCKMODE) -> bool {
    // SAFETY: all of these read constants or the backend's own state, and it has a transaction.
    unsafe {
        match tag.locktag_type.into() {
            // The holder of a tuple lock is itself waiting for a transaction.
            pg_sys::LockTagType::LOCKTAG_TUPLE => false,
            // The backend's lock table has neither this lock nor that of a released savepoint's XID.
            pg_sys::LockTagType::LOCKTAG_VIRTUALTRANSACTION => {
                tag.locktag_field1.cast_signed() == pg_sys::MyProcNumber
            }
            pg_sys::LockTagType::LOCKTAG_TRANSACTION => {
                pg_sys::TransactionIdIsCurrentTransactionId(tag.locktag_field1.into())
            }
            _ => (1..=pg_sys::MaxLockMode.cast_signed()).any(|mode| {
                pg_sys::DoLockModesConflict(mode, requested_mode)
                    && pg_sys::LockHeldByMe(&tag, mode, false)
            }),
        }
    }
}

/// The streamer's side, which passes the counters to the controller and publishes its decisions.
pub(crate) struct Pacer {
    controller: RateController,
    interval_start_time: Instant,
    /// Newest first.
    history: VecDeque<PastInterval>,
}

struct PastInterval {
    commit_count: u64,
    bulk_bytes_per_second: f64,
    /// The visible LSN at its end.
    end_lsn: u64,
}

impl Pacer {
    pub(crate) fn new() -> Pacer {
        Pacer {
            controller: RateController::new(),
            interval_start_time: Instant::now(),
            history: VecDeque::new(),
        }
    }

    /// Every shard has applied the log through `applied_lsn`.
    pub(crate) fn update_rate(&mut self, shared: &Shared, applied_lsn: u64) {
        let (pacing, duration) = (&shared.positions.pacing, self.interval_start_time.elapsed());
        if duration < CONTROL_INTERVAL {
            return;
        }
        self.interval_start_time += duration;
        let commit_count = pacing.commit_count.swap(0, Relaxed);
        self.history.push_front(PastInterval {
            commit_count,
            bulk_bytes_per_second: pacing.bulk_byte_count.swap(0, Relaxed) as f64
                / duration.as_secs_f64(),
            end_lsn: shared.get_visible_lsn(),
        });
        let expired_interval = self.history.remove(HISTORY_LENGTH);
        // The delay after a batch's commit can span several intervals.
        let bulk_rates = self.history.iter().map(|past| past.bulk_bytes_per_second);
        self.controller.add_sample(IntervalSample {
            commit_count,
            slow_commit_count: pacing.slow_commit_count.swap(0, Relaxed),
            bulk_bytes_per_second: bulk_rates.sum::<f64>() / self.history.len() as f64,
            is_storage_lagging: expired_interval.is_some_and(|past| applied_lsn < past.end_lsn),
        });
        let tolerance = Duration::from_millis(TOLERANCE_MILLISECONDS.get() as u64);
        let slow_wait = self.controller.get_slow_wait(tolerance);
        pacing
            .slow_wait_nanoseconds
            .store(slow_wait.as_nanos() as u64, Relaxed);
        pacing
            .bytes_per_second
            .store(self.controller.get_bytes_per_second(), Relaxed);
        let recent_count: u64 = self.history.iter().map(|past| past.commit_count).sum();
        pacing
            .are_commits_frequent
            .store(recent_count >= MIN_FREQUENT_COMMIT_COUNT, Relaxed);
    }
}
