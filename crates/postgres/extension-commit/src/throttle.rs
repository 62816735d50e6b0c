//! Delays transactions that write WAL faster than the log or storage absorbs it.

use std::cell::Cell;
use std::ffi::c_void;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use lakeshared_extension_pages::storage::is_waiting_for_response;
use lakeshared_extension_pages::wal::get_insert_lsn;
use lakeshared_log_client::read_boot_clock;
use pgrx::pg_sys::XLogRecPtr;
use pgrx::prelude::*;

use crate::bulk_rate::{
    self, BATCH_WAL_BYTES, BULK_WAL_BYTES, MAX_SHARED_DELAY, RESERVATION_BYTES,
};
use crate::cancellation::restore_cancellation;
use crate::ffi::{can_process_interrupts, exit_if_postmaster_died, has_xid, is_client_backend};
use crate::lease::{MajorityWait, raise_majority_error, wait_for_writable_log};
use crate::limits::{admit_record, release_admitted_bytes};
use crate::outcome::is_committing;
use crate::scan_pacing::{
    self, are_scan_nodes_lagging, reserve_short_transaction, take_delay_end_time,
};
use crate::shared::get_shared;

/// How far a bulk transaction can be ahead of the log majority. Other commits queue behind this.
const BULK_UNACKNOWLEDGED_BYTES: u64 = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// This process's total WAL volume when its previous transaction ended.
static EARLIER_WAL_BYTES: AtomicU64 = AtomicU64::new(0);
static WAIT_EVENT: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// The end of the delay for a batch that has committed, on the boot-time clock.
    static COMMIT_DELAY_END_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// The postmaster calls this once shared memory exists, because a delay after a commit must not fail.
pub(crate) fn register_wait_event() {
    // SAFETY: the name is a C string, which PostgreSQL copies.
    let event = unsafe { pg_sys::WaitEventExtensionNew(c"WalThrottle".as_ptr()) };
    WAIT_EVENT.store(event, Relaxed);
}

fn get_total_wal_bytes() -> u64 {
    // SAFETY: the variable belongs to this thread.
    unsafe { pg_sys::pgWalUsage.wal_bytes }
}

fn count_transaction_wal_bytes() -> u64 {
    get_total_wal_bytes().saturating_sub(EARLIER_WAL_BYTES.load(Relaxed))
}

pub(crate) fn is_batch() -> bool {
    count_transaction_wal_bytes() > BATCH_WAL_BYTES
}

fn is_bulk_transaction() -> bool {
    count_transaction_wal_bytes() > BULK_WAL_BYTES
}

/// A query that only prunes pages uses the rate once it is a bulk transaction.
fn is_reservation_due() -> bool {
    bulk_rate::count_unreserved_bytes(count_transaction_wal_bytes()) >= RESERVATION_BYTES
        && (has_xid() || is_bulk_transaction())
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

/// The record of `pg_switch_wal()` is only a header, although it takes the rest of its segment.
fn can_be_switch_record(start_lsn: XLogRecPtr, end_lsn: XLogRecPtr) -> bool {
    const RECORD_HEADER_BYTES: u64 = 24;
    const MAX_PAGE_HEADER_BYTES: u64 = 40;
    let page_bytes = u64::from(pg_sys::XLOG_BLCKSZ);
    let crosses_page = start_lsn / page_bytes != end_lsn / page_bytes;
    end_lsn <= start_lsn + RECORD_HEADER_BYTES + MAX_PAGE_HEADER_BYTES * u64::from(crosses_page)
}

pub(crate) extern "C" fn observe_insertion(lsn: XLogRecPtr) {
    // SAFETY: the variable belongs to this thread.
    let start_lsn = unsafe { pg_sys::ProcLastRecPtr };
    release_admitted_bytes(match can_be_switch_record(start_lsn, lsn) {
        true => u64::MAX,
        false => lsn - start_lsn,
    });
    // An interrupt for the commit record would end the delay after the commit.
    if (lsn > get_limit_lsn() || is_reservation_due()) && !is_committing() {
        // SAFETY: the flag belongs to this thread and its signal handlers.
        unsafe { pg_sys::InterruptPending = 1 };
    }
}

/// Waits before a write that would exceed the limit. Otherwise a client could fill the log with
/// statements that each insert one record and then fail.
#[pg_guard]
pub(crate) extern "C-unwind" fn check_write(message_size: usize) {
    if !can_process_interrupts() || is_committing() {
        return;
    }
    restore_cancellation();
    wait_for_writable_log();
    let positions = get_shared().positions;
    let mut limit_wait = LimitWait::default();
    loop {
        let end_lsn = match message_size as u64 {
            // This avoids the contended lock of the insert position.
            0 => positions.streamed_lsn.load(Relaxed),
            1..=BULK_WAL_BYTES => get_insert_lsn().0,
            // A message can pass the limit by as much as a short transaction can.
            byte_count => admit_record(byte_count) - BULK_WAL_BYTES,
        };
        if end_lsn <= positions.write_limit_lsn.load(Relaxed) {
            return;
        }
        // A record that waits must not count against the others.
        release_admitted_bytes(message_size as u64);
        limit_wait.sleep_or_refuse(end_lsn);
        check_for_interrupts!();
    }
}

/// Waits until the transaction's newest record is within its limit, or an interrupt is pending.
pub(crate) fn delay_transaction() {
    // A query that only prunes pages is not delayed.
    if !can_delay_process() || !(has_xid() || is_bulk_transaction() || is_vacuum()) {
        return;
    }
    // SAFETY: the variable belongs to this thread.
    let lsn = unsafe { pg_sys::XactLastRecEnd };
    if is_waiting_for_response() {
        // Other backends can need the buffer that is being read, so the delay comes afterwards.
        return observe_insertion(lsn);
    }
    if is_reservation_due()
        && let Some(reservation) = bulk_rate::reserve_rate(count_transaction_wal_bytes())
        && is_bulk_transaction()
    {
        wait_for_bulk_rate(reservation.write_time);
    }
    if is_bulk_transaction()
        && let Some(end_time) = take_delay_end_time()
    {
        wait_while(end_time, scan_pacing::must_delay_open_transaction);
    }
    let mut limit_wait = LimitWait::default();
    while lsn > get_limit_lsn() && !is_interrupted() {
        limit_wait.sleep_or_refuse(lsn);
    }
}

/// Excludes processes without a transaction, such as the checkpointer, and a vacuum that blocks
/// readers in order to truncate its table.
fn can_delay_process() -> bool {
    // SAFETY: both belong to this thread.
    unsafe {
        pg_sys::IsTransactionState()
            && !is_committing()
            && (!is_vacuum()
                || pg_sys::MyXactFlags as u32 & pg_sys::XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK == 0)
    }
}

/// The process must have a transaction.
fn is_vacuum() -> bool {
    // SAFETY: a process with a transaction has a `PGPROC`, and only it changes these flags.
    unsafe { u32::from((*pg_sys::MyProc).statusFlags) & pg_sys::PROC_IN_VACUUM != 0 }
}

/// Call this after the commit record of a transaction with an XID. No client repeats the batches of
/// a background worker.
pub(crate) fn schedule_commit_delay() {
    if is_batch() && is_client_backend() {
        let max_end_time = read_boot_clock() + MAX_SHARED_DELAY;
        let reservation = bulk_rate::reserve_rate(count_transaction_wal_bytes());
        COMMIT_DELAY_END_TIME.set(reservation.map(|item| item.end_time.min(max_end_time)));
    } else if is_client_backend() {
        reserve_short_transaction(count_transaction_wal_bytes());
    }
}

/// A resource release callback. The batch is visible and has released its locks, so only its own
/// client waits. Any interrupt ends the delay.
#[pg_guard]
pub(crate) extern "C-unwind" fn delay_committed_batch(
    phase: pg_sys::ResourceReleasePhase::Type,
    is_commit: bool,
    is_top_level: bool,
    _argument: *mut c_void,
) {
    // An error that a savepoint catches can follow the admission of a record.
    release_admitted_bytes(u64::MAX);
    if !is_top_level || phase != pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        return;
    }
    if let Some(end_time) = COMMIT_DELAY_END_TIME.take() {
        wait_for_bulk_rate(end_time);
    }
    if let Some(end_time) = take_delay_end_time()
        && is_commit
        && is_client_backend()
    {
        wait_while(end_time, are_scan_nodes_lagging);
    }
}

pub(crate) fn end_transaction() {
    EARLIER_WAL_BYTES.store(get_total_wal_bytes(), Relaxed);
    bulk_rate::end_transaction();
    scan_pacing::end_transaction();
}

fn is_interrupted() -> bool {
    // SAFETY: signal handlers set the flag, so the read is volatile.
    unsafe { (&raw const pg_sys::InterruptPending).read_volatile() != 0 }
}

fn wait_for_bulk_rate(end_time: Duration) {
    let pacing = &get_shared().positions.pacing;
    wait_while(end_time, || {
        pacing.are_commits_frequent.load(Relaxed) && !bulk_rate::has_long_lock_wait()
    });
}

fn wait_while(end_time: Duration, is_delay_needed: impl Fn() -> bool) {
    while let Some(delay) = end_time.checked_sub(read_boot_clock())
        && !is_interrupted()
        && is_delay_needed()
    {
        exit_if_postmaster_died();
        sleep_in_wait_event(delay.min(POLL_INTERVAL));
    }
}

fn sleep_in_wait_event(duration: Duration) {
    // SAFETY: PostgreSQL keeps the pointer valid, and only this process writes through it. Interrupts
    // can be processed within another wait.
    unsafe {
        let previous_event = pg_sys::my_wait_event_info.read_volatile();
        pg_sys::my_wait_event_info.write_volatile(WAIT_EVENT.load(Relaxed));
        std::thread::sleep(duration);
        pg_sys::my_wait_event_info.write_volatile(previous_event);
    }
}

/// Decides when one wait at a limit has lasted too long.
#[derive(Default)]
struct LimitWait {
    majority_wait: MajorityWait,
    /// Set while the limit for all writes is exceeded.
    refusal_time: Option<Instant>,
    /// The highest limit so far, and when it was first seen.
    last_progress: Option<(XLogRecPtr, Instant)>,
}

impl LimitWait {
    /// Sleeps once on behalf of WAL that ends at `lsn`, or raises an error.
    fn sleep_or_refuse(&mut self, lsn: XLogRecPtr) {
        exit_if_postmaster_died();
        if self.majority_wait.has_timed_out() {
            raise_majority_error();
        }
        if self.has_timed_out(lsn) {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_INSUFFICIENT_RESOURCES,
                "writes are refused because storage is too far behind or the log's disks are full",
                "A limit has been reached: writer.*_ingest_lag_mib, writer.*_publication_lag_mib, \
                 writer.*_log_reserve_mib or storage.unpublished_memory_mib. The reserve also applies \
                 to WAL that replication slots retain on the writer's disk."
            );
        }
        sleep_in_wait_event(POLL_INTERVAL);
    }

    fn has_timed_out(&mut self, lsn: XLogRecPtr) -> bool {
        let (shared, now, limit_lsn) = (get_shared(), Instant::now(), get_limit_lsn());
        let timeout = shared.config.writer.backpressure_timeout;
        if lsn > shared.positions.write_limit_lsn.load(Relaxed) {
            return now >= *self.refusal_time.get_or_insert(now + timeout);
        }
        self.refusal_time = None;
        self.last_progress
            .take_if(|(highest_lsn, _)| limit_lsn > *highest_lsn);
        let (_, progress_time) = *self.last_progress.get_or_insert((limit_lsn, now));
        // Healthy storage can leave the limit unchanged until its next flush.
        let storage = &shared.config.storage;
        now >= progress_time + timeout.max(storage.flush_interval + storage.request_timeout)
    }
}
