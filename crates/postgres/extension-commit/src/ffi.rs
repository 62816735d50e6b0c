//! Declarations from `access/commit_hooks.h`, and others that pgrx does not generate.

use std::ffi::{c_char, c_int, c_long};

use lakeshared_extension_ffi::assert_layout;
pub(crate) use lakeshared_extension_ffi::headers::{
    TimeoutId, TimeoutId_USER_TIMEOUT as USER_TIMEOUT,
};
use pgrx::pg_sys::{self, PGPROC, TransactionId, XLogRecPtr};

const PROC_ARRAY_LOCK_INDEX: usize = 4;
pub(crate) const BGWORKER_FLUSHES_WAL: c_int = 0x4000;

/// Members that cannot raise an error use the `C` ABI, so that a panic in them aborts the process.
#[repr(C)]
pub(crate) struct CommitHooks {
    pub(crate) get_flushed_lsn: extern "C" fn() -> XLogRecPtr,
    pub(crate) wait_for_flush: extern "C" fn(XLogRecPtr),
    pub(crate) begin_commit: extern "C" fn(),
    pub(crate) finish_commit: extern "C" fn(*mut PGPROC, TransactionId, XLogRecPtr),
    pub(crate) get_snapshot_lsn: extern "C" fn() -> XLogRecPtr,
    pub(crate) check_freshness: extern "C-unwind" fn(),
    pub(crate) import_snapshot: extern "C" fn(XLogRecPtr),
    pub(crate) wal_inserted: extern "C" fn(XLogRecPtr),
    pub(crate) process_interrupts: extern "C-unwind" fn(),
    pub(crate) shut_down: unsafe extern "C-unwind" fn(),
    pub(crate) store_settings: unsafe extern "C-unwind" fn(*const c_char),
    pub(crate) begin_autovacuum: unsafe extern "C-unwind" fn(),
    pub(crate) check_commit: extern "C-unwind" fn(),
    pub(crate) check_wait: extern "C" fn(u32, bool),
    pub(crate) check_write: extern "C-unwind" fn(usize),
    pub(crate) reserve_xid: extern "C" fn(u64),
    pub(crate) check_prepared_locks: extern "C-unwind" fn(c_long, c_long),
    pub(crate) begin_shutdown: extern "C" fn(),
    pub(crate) has_log_space: extern "C" fn(usize) -> bool,
    pub(crate) remove_dropped_tablespace: unsafe extern "C-unwind" fn(*const c_char),
    pub(crate) mark_tablespace: unsafe extern "C" fn(*const c_char, pg_sys::Oid),
}

assert_layout!(
    CommitHooks = CommitHooks {
        get_flushed_lsn,
        wait_for_flush,
        begin_commit,
        finish_commit,
        get_snapshot_lsn,
        check_freshness,
        import_snapshot,
        wal_inserted,
        process_interrupts,
        shut_down,
        store_settings,
        begin_autovacuum,
        check_commit,
        check_wait,
        check_write,
        reserve_xid,
        check_prepared_locks,
        begin_shutdown,
        has_log_space,
        remove_dropped_tablespace,
        mark_tablespace,
    }
);

/// `PQcommMethods` from `libpq/libpq.h`.
#[repr(C)]
pub(crate) struct ClientMethods {
    _reset: unsafe extern "C" fn(),
    _flush: unsafe extern "C" fn() -> c_int,
    pub(crate) flush_if_writable: unsafe extern "C" fn() -> c_int,
    pub(crate) is_send_pending: unsafe extern "C" fn() -> bool,
    pub(crate) put_message: unsafe extern "C" fn(c_char, *const c_char, usize) -> c_int,
    _put_message_without_blocking: unsafe extern "C" fn(c_char, *const c_char, usize),
}

assert_layout!(ClientMethods = PQcommMethods {
    _reset = comm_reset, _flush = flush, flush_if_writable, is_send_pending,
    put_message = putmessage, _put_message_without_blocking = putmessage_noblock,
});

// None of these functions raises an error.
unsafe extern "C" {
    pub(crate) static mut commit_hooks: *const CommitHooks;
    pub(crate) static mut CommitReportPending: bool;
    pub(crate) static mut lwlock_spin_count: c_int;
    pub(crate) static PqCommMethods: *const ClientMethods;

    pub(crate) fn XLogWaitForInsertions(end_lsn: XLogRecPtr);
    pub(crate) fn ProcArrayEndTransactionLocked(process: *mut PGPROC, latest_xid: TransactionId);
    pub(crate) fn RegisterTimeout(id: TimeoutId, handler: extern "C" fn()) -> TimeoutId;
    pub(crate) fn enable_timeout_after(id: TimeoutId, delay_ms: c_int);
    pub(crate) fn get_timeout_indicator(id: TimeoutId, reset_indicator: bool) -> bool;
    fn PostmasterIsAliveInternal() -> bool;
}

unsafe extern "C-unwind" {
    pub(crate) fn die(signal: c_int);
    /// Can raise an error.
    pub(crate) fn RelidByRelfilenumber(
        tablespace: pg_sys::Oid,
        relfilenumber: pg_sys::Oid,
    ) -> pg_sys::Oid;
}

/// Runs `action` with `ProcArrayLock` held exclusively, so that no snapshot is being taken.
pub(crate) fn with_proc_array_lock<T>(action: impl FnOnce() -> T) -> T {
    // SAFETY: the main lock array exists in every process that has shared memory, and the lock is
    // released before returning. If `action` panics, the streamer's exit ends the server.
    unsafe {
        let lock = &raw mut (*pg_sys::MainLWLockArray.add(PROC_ARRAY_LOCK_INDEX)).lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
        let result = action();
        pg_sys::LWLockRelease(lock);
        result
    }
}

/// Returns false in a critical section, under a lightweight lock, and during a commit or an abort.
pub(crate) fn can_process_interrupts() -> bool {
    // SAFETY: both counters belong to this thread.
    unsafe { pg_sys::InterruptHoldoffCount == 0 && pg_sys::CritSectionCount == 0 }
}

pub(crate) fn has_xid() -> bool {
    // SAFETY: the function only reads a variable of this process.
    unsafe { pg_sys::GetTopTransactionIdIfAny() != TransactionId::INVALID }
}

pub(crate) fn exit_if_postmaster_died() {
    // SAFETY: the function only reads a pipe that every child of the postmaster inherits.
    if !unsafe { PostmasterIsAliveInternal() } {
        exit_as_crash();
    }
}

/// Exits without cleanup. The postmaster then ends all other processes and itself.
pub(crate) fn exit_as_crash() -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(2) }
}

pub(crate) fn is_client_backend() -> bool {
    // SAFETY: PostgreSQL sets the variable when the process starts.
    unsafe { pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND }
}

/// Only the streamer's main thread may call this. It does not wait for the checkpoint.
pub(crate) fn request_immediate_checkpoint() {
    unsafe extern "C" {
        /// Raises no error without `CHECKPOINT_WAIT`.
        fn RequestCheckpoint(flags: u32);
    }
    // While writes are refused, PostgreSQL would skip the checkpoint as idle without `CHECKPOINT_FORCE`.
    // SAFETY: the streamer has a `PGPROC` and holds no lock.
    unsafe { RequestCheckpoint(pg_sys::CHECKPOINT_IMMEDIATE | pg_sys::CHECKPOINT_FORCE) };
}
