//! Delays transactions that write WAL faster than the log or storage absorbs it.

use std::ffi::c_void;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{TransactionId, XLogRecPtr, XactEvent};
use pgrx::prelude::*;

use crate::ffi::exit_if_postmaster_died;
use crate::lease::wait_for_lease;
use crate::shared::get_shared;
use crate::{bulk_rate, busy_backend};

/// A transaction that has written more WAL than this is a bulk transaction.
const BULK_WAL_BYTES: u64 = 1 << 20;
/// How far a bulk transaction can be ahead of the log majority. Other commits queue behind this.
const BULK_UNACKNOWLEDGED_BYTES: u64 = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// This process's total WAL volume when its previous transaction ended.
static EARLIER_WAL_BYTES: AtomicU64 = AtomicU64::new(0);

fn get_total_wal_bytes() -> u64 {
    // SAFETY: the variable belongs to this thread.
    unsafe { pg_sys::pgWalUsage.wal_bytes }
}

/// Returns the total WAL volume above which the current transaction is a bulk transaction.
fn get_bulk_start_bytes() -> u64 {
    EARLIER_WAL_BYTES.load(Relaxed) + BULK_WAL_BYTES
}

fn is_bulk_transaction() -> bool {
    get_total_wal_bytes() > get_bulk_start_bytes()
}

fn get_limit_lsn() -> XLogRecPtr {
    let shared = get_shared();
    if is_bulk_transaction() {
        let log_limit = shared.get_visible_lsn() + BULK_UNACKNOWLEDGED_BYTES;
        shared.positions.bulk_limit_lsn.load(Relaxed).min(log_limit)
    } else {
        shared.positions.write_limit_lsn.load(Relaxed)
    }
}

pub(crate) extern "C" fn observe_insertion(lsn: XLogRecPtr) {
    if lsn > get_limit_lsn()
        || bulk_rate::count_due_bytes(get_total_wal_bytes(), get_bulk_start_bytes()).is_some()
    {
        // SAFETY: the flag belongs to this thread and its signal handlers.
        unsafe { pg_sys::InterruptPending = 1 };
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn process_interrupts() {
    // A query that only prunes pages is not delayed.
    if has_xid() || is_bulk_transaction() {
        wait_for_bulk_rate();
        wait_for_limit();
    }
}

#[pg_guard]
pub(crate) extern "C-unwind" fn handle_transaction_event(
    event: XactEvent::Type,
    _argument: *mut c_void,
) {
    match event {
        // An error here is a certain abort. After the commit record, the outcome would be unknown.
        XactEvent::XACT_EVENT_PRE_COMMIT | XactEvent::XACT_EVENT_PRE_PREPARE if has_xid() => {
            busy_backend::count_commit();
            wait_for_lease();
            check_for_interrupts!();
        }
        XactEvent::XACT_EVENT_COMMIT
        | XactEvent::XACT_EVENT_ABORT
        | XactEvent::XACT_EVENT_PREPARE => {
            EARLIER_WAL_BYTES.store(get_total_wal_bytes(), Relaxed);
        }
        _ => {}
    }
}

fn has_xid() -> bool {
    // SAFETY: the function only reads a variable of this process.
    unsafe { pg_sys::GetTopTransactionIdIfAny() != TransactionId::INVALID }
}

fn is_interrupted() -> bool {
    // SAFETY: signal handlers set the flag, so the read is volatile.
    unsafe { (&raw const pg_sys::InterruptPending).read_volatile() != 0 }
}

fn wait_for_bulk_rate() {
    let end_time = bulk_rate::schedule_delay(get_total_wal_bytes(), get_bulk_start_bytes());
    while let Some(delay) = end_time.and_then(|time| time.checked_duration_since(Instant::now()))
        && !is_interrupted()
        && get_shared().positions.are_commits_frequent.load(Relaxed)
        && !bulk_rate::has_long_lock_wait()
    {
        exit_if_postmaster_died();
        sleep_in_wait_event(delay.min(POLL_INTERVAL));
    }
}

fn sleep_in_wait_event(duration: Duration) {
    // SAFETY: PostgreSQL keeps the pointer valid, and only this process writes through it. Interrupts
    // can be processed within another wait.
    unsafe {
        let event = pg_sys::WaitEventExtensionNew(c"WalThrottle".as_ptr());
        let previous_event = pg_sys::my_wait_event_info.read_volatile();
        pg_sys::my_wait_event_info.write_volatile(event);
        std::thread::sleep(duration);
        pg_sys::my_wait_event_info.write_volatile(previous_event);
    }
}

/// Waits until the transaction's newest record is within its limit, or an interrupt is pending.
fn wait_for_limit() {
    // SAFETY: the variable belongs to this thread.
    let lsn = unsafe { pg_sys::XactLastRecEnd };
    let shared = get_shared();
    let mut refusal_time = None;
    while lsn > get_limit_lsn() && !is_interrupted() {
        wait_for_lease();
        exit_if_postmaster_died();
        let timeout = shared.config.writer.backpressure_timeout;
        if lsn <= shared.positions.write_limit_lsn.load(Relaxed) {
            refusal_time = None;
        } else if Instant::now() >= *refusal_time.get_or_insert(Instant::now() + timeout) {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_INSUFFICIENT_RESOURCES,
                "writes are refused because storage is too far behind or the log's disks are full",
                "One of writer.max_ingest_lag_mib, writer.max_publication_lag_mib, \
                 storage.unpublished_memory_mib and writer.min_log_reserve_mib has been reached."
            );
        }
        sleep_in_wait_event(POLL_INTERVAL);
    }
}
