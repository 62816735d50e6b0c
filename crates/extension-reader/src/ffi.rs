//! Declarations from `access/reader_hooks.h`, and others that pgrx does not generate.

#![allow(non_snake_case)]

use std::ffi::{c_char, c_int};

use pgrx::pg_guard;
// `#[pg_guard]` on an `extern` block expands to calls of `crate::ffi::pg_guard_ffi_boundary`.
pub(crate) use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, TransactionId, XLogRecPtr};

#[repr(C)]
pub(crate) struct ReaderHooks {
    pub(crate) follow_log: extern "C-unwind" fn(),
    pub(crate) begin_session: extern "C-unwind" fn(),
    pub(crate) begin_statement: unsafe extern "C-unwind" fn(*mut pg_sys::Node),
    pub(crate) enter_idle_state: extern "C-unwind" fn(),
    pub(crate) get_snapshot_lsn: extern "C-unwind" fn() -> XLogRecPtr,
    pub(crate) import_snapshot: extern "C-unwind" fn(XLogRecPtr),
    pub(crate) is_running_at: extern "C" fn(TransactionId, XLogRecPtr) -> bool,
    pub(crate) set_buffer_version: unsafe extern "C-unwind" fn(*mut pg_sys::BufferTag),
    pub(crate) locate_relation_map: unsafe extern "C-unwind" fn(*mut c_char),
}

unsafe extern "C" {
    pub(crate) static mut reader_hooks: *const ReaderHooks;
    pub(crate) static mut library_request_hook: Option<extern "C" fn(c_int)>;

    pub(crate) fn PostmasterIsAliveInternal() -> bool;
}

#[pg_guard]
unsafe extern "C-unwind" {
    pub(crate) fn SetReplayPosition(
        lsn: XLogRecPtr,
        next_xid: pg_sys::FullTransactionId,
        commit_time: pg_sys::TimestampTz,
    );
    pub(crate) fn RelationCacheListOpen() -> *mut pg_sys::List;
    pub(crate) fn HandleStartupProcInterrupts();
}
