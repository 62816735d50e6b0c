//! Delays a load while scan nodes apply its WAL more slowly than it is written.
//!
//! Unlike the limits for storage, it never stops or fails a write. See journal/bug-wide-load.md.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakeshared_log_client::read_boot_clock;
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::ScanRequest;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

use crate::bulk_rate::{RateSchedule, has_long_lock_wait};
use crate::ffi::has_xid;
use crate::scan_lag::{MIN_BYTES_PER_SECOND, REPORT_TIMEOUT, Report, ScanLag};
use crate::shared::get_shared;
use crate::snapshot_holds::SCAN_NODE_TIMEOUT;

/// Batches are delayed while a shard needs longer than this to catch up.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(1);
/// Shorter transactions are delayed while it also needs this part of `scan.freshness_timeout`,
const FRESHNESS_TIMEOUT_DIVISOR: u32 = 6;
/// and only in a backend that has exceeded `MIN_BYTES_PER_SECOND` by this much time's worth.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// The lag is critical while a shard needs this part of `scan.freshness_timeout` to catch up.
const CRITICAL_LAG_DIVISOR: u32 = 3;
/// Bounds each delay, between rows or after a commit.
const MAX_DELAY: Duration = Duration::from_secs(5);

static SCAN_LAG: LazyLock<Mutex<ScanLag>> = LazyLock::new(Mutex::default);

thread_local! {
    /// The end of the delay that the transaction has not yet served, on the boot-time clock.
    static DELAY_END_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
    /// Until when the backend's short transactions have used up `MIN_BYTES_PER_SECOND`.
    static ALLOWANCE_END_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// When the transaction first skipped a delay because it blocked another process.
    static BLOCKING_START_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

pub(crate) struct ScanPacingState {
    bytes_per_second: AtomicU64,
    /// Nanoseconds on the boot-time clock until which the rate applies to batches, or 0.
    batch_expiration_time: AtomicU64,
    /// The same for shorter transactions.
    short_expiration_time: AtomicU64,
    /// The same for a critical lag.
    critical_expiration_time: AtomicU64,
    schedule: RateSchedule,
}

impl ScanPacingState {
    /// Takes `byte_count` from the shared rate, and returns until when it is used up.
    fn reserve_bytes(&self, byte_count: u64, now: Duration) -> Duration {
        let bytes_per_second = (self.bytes_per_second.load(Relaxed)).max(MIN_BYTES_PER_SECOND);
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        self.schedule.reserve_duration(duration, now, MAX_DELAY)
    }
}

fn get_state() -> &'static ScanPacingState {
    &get_shared().positions.pacing.scans
}

fn is_unexpired(expiration_time: &AtomicU64) -> bool {
    let nanoseconds = expiration_time.load(Relaxed);
    nanoseconds > 0 && read_boot_clock() < Duration::from_nanos(nanoseconds)
}

/// Asks one scan node for its applied LSNs, and publishes the resulting rate. It runs on a thread of
/// the streamer, and never calls PostgreSQL.
pub(crate) fn poll_scan_node(node_name: &str, connection: &mut Connection) -> Result<(), NetError> {
    if connection.get_protocol_version() < ScanRequest::MIN_CONTROL_PROTOCOL_VERSION {
        return Ok(());
    }
    let visible_lsn = Lsn(get_shared().get_visible_lsn());
    connection.sender.send(&ScanRequest::GetAppliedLsns)?;
    let applied_lsns = connection.receiver.receive_within(SCAN_NODE_TIMEOUT)?;
    let (mut scan_lag, state) = (SCAN_LAG.lock(), get_state());
    let time = read_boot_clock();
    let report = Report {
        time,
        visible_lsn,
        applied_lsns,
    };
    scan_lag.add_report(node_name, report);
    let critical_lag = get_shared().config.scan.freshness_timeout / CRITICAL_LAG_DIVISOR;
    let [batch_rate, short_rate, critical_rate] = [MAX_CATCH_UP_TIME, get_long_lag(), critical_lag]
        .map(|catch_up_time| scan_lag.compute_rate(time, catch_up_time.max(MAX_CATCH_UP_TIME)));
    match batch_rate {
        Some(bytes_per_second) => state.bytes_per_second.store(bytes_per_second, Relaxed),
        None => state.schedule.reset_delay(),
    }
    let [batch_time, short_time, critical_time] = [batch_rate, short_rate, critical_rate]
        .map(|rate| rate.map_or(0, |_| (time + REPORT_TIMEOUT).as_nanos() as u64));
    state.batch_expiration_time.store(batch_time, Relaxed);
    state.short_expiration_time.store(short_time, Relaxed);
    state.critical_expiration_time.store(critical_time, Relaxed);
    Ok(())
}

pub(crate) fn are_scan_nodes_lagging() -> bool {
    is_unexpired(&get_state().batch_expiration_time)
}

fn is_lag_critical() -> bool {
    is_unexpired(&get_state().critical_expiration_time)
}

fn get_long_lag() -> Duration {
    get_shared().config.scan.freshness_timeout / FRESHNESS_TIMEOUT_DIVISOR
}

/// Returns whether a transaction that keeps its locks must wait. One that blocks another process
/// does so only once it has been exempt for [`get_long_lag`], and while the lag is critical.
pub(crate) fn must_delay_open_transaction() -> bool {
    if !are_scan_nodes_lagging() {
        return false;
    }
    if !has_long_lock_wait() {
        return true;
    }
    let now = read_boot_clock();
    let start_time = BLOCKING_START_TIME.get().unwrap_or(now);
    BLOCKING_START_TIME.set(Some(start_time));
    now > start_time + get_long_lag() && is_lag_critical()
}

pub(crate) fn end_transaction() {
    BLOCKING_START_TIME.take();
}

/// Takes `byte_count` of a batch's WAL from the rate. Vacuum and pruning have no XID, and add no rows.
pub(crate) fn reserve_batch_bytes(byte_count: u64, now: Duration) {
    if are_scan_nodes_lagging() && has_xid() {
        DELAY_END_TIME.set(Some(get_state().reserve_bytes(byte_count, now)));
    }
}

/// Takes the WAL of a committed transaction that is no batch from the rate, unless the backend is
/// within `MIN_BYTES_PER_SECOND`. The delay never holds it below that.
pub(crate) fn reserve_short_transaction(byte_count: u64) {
    if !is_unexpired(&get_state().short_expiration_time) {
        return;
    }
    let now = read_boot_clock();
    let start_time = (ALLOWANCE_END_TIME.get()).clamp(now.saturating_sub(MAX_BURST_DURATION), now);
    let end_time =
        start_time + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND as f64);
    ALLOWANCE_END_TIME.set(end_time);
    if end_time > now {
        DELAY_END_TIME.set(Some(
            get_state().reserve_bytes(byte_count, now).min(end_time),
        ));
    }
}

pub(crate) fn take_delay_end_time() -> Option<Duration> {
    DELAY_END_TIME.take()
}
