//! Declarations from `access/reader_hooks.h`, `access/surgery_hooks.h` and
//! `access/temp_table_hooks.h`, and others that pgrx does not generate.

#![allow(non_snake_case)]

use std::ffi::{c_char, c_int};

use lakeshared_extension_ffi::assert_layout;
use lakeshared_extension_ffi::headers::PrivateXidStatus;
use pgrx::pg_guard;
// `#[pg_guard]` on an `extern` block expands to calls of `crate::ffi::pg_guard_ffi_boundary`.
pub(crate) use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{
    self, HeapTuple, ItemPointer, Relation, ScanKey, Snapshot, TransactionId, XLogRecPtr,
};

#[repr(C)]
pub(crate) struct ReaderHooks {
    pub(crate) follow_log: extern "C-unwind" fn(),
    pub(crate) begin_session: extern "C-unwind" fn(),
    pub(crate) begin_statement: unsafe extern "C-unwind" fn(*mut pg_sys::Node),
    pub(crate) begin_procedure_transaction: extern "C-unwind" fn(),
    pub(crate) record_bound_portal: unsafe extern "C-unwind" fn(*const c_char),
    pub(crate) resume_portal: unsafe extern "C-unwind" fn(*const c_char),
    pub(crate) check_nested_fetch: unsafe extern "C-unwind" fn(pg_sys::Portal),
    pub(crate) enter_idle_state: extern "C-unwind" fn(),
    pub(crate) get_snapshot_lsn: extern "C-unwind" fn() -> XLogRecPtr,
    pub(crate) extend_snapshot_path: unsafe extern "C-unwind" fn(*mut c_char, XLogRecPtr),
    pub(crate) import_remote_snapshot: unsafe extern "C-unwind" fn(*const c_char) -> bool,
    pub(crate) import_snapshot: unsafe extern "C-unwind" fn(*const c_char),
    pub(crate) get_catalog_version: extern "C" fn() -> u64,
    pub(crate) get_rewind_count: extern "C" fn() -> u64,
    pub(crate) check_catalog_scan: unsafe extern "C-unwind" fn(Relation, XLogRecPtr),
    pub(crate) push_evaluation_snapshot: extern "C-unwind" fn() -> bool,
    pub(crate) check_toast_table: extern "C-unwind" fn(pg_sys::Oid),
    pub(crate) push_toast_snapshot:
        unsafe extern "C-unwind" fn(Relation, Relation, pg_sys::Oid) -> bool,
    pub(crate) is_running_at: extern "C" fn(TransactionId, XLogRecPtr) -> bool,
    pub(crate) set_buffer_version: unsafe extern "C-unwind" fn(*mut pg_sys::BufferTag),
    pub(crate) locate_relation_map: unsafe extern "C-unwind" fn(*mut c_char),
    pub(crate) set_planning: extern "C" fn(bool) -> bool,
    pub(crate) record_scan: unsafe extern "C" fn(Relation, Snapshot),
    pub(crate) check_file_growth: extern "C-unwind" fn(u64),
    pub(crate) skip_index_entry: unsafe extern "C-unwind" fn(pg_sys::IndexScanDesc),
}

assert_layout!(
    ReaderHooks = ReaderHooks {
        follow_log,
        begin_session,
        begin_statement,
        begin_procedure_transaction,
        record_bound_portal,
        resume_portal,
        check_nested_fetch,
        enter_idle_state,
        get_snapshot_lsn,
        extend_snapshot_path,
        import_remote_snapshot,
        import_snapshot,
        get_catalog_version,
        get_rewind_count,
        check_catalog_scan,
        push_evaluation_snapshot,
        check_toast_table,
        push_toast_snapshot,
        is_running_at,
        set_buffer_version,
        locate_relation_map,
        set_planning,
        record_scan,
        check_file_growth,
        skip_index_entry,
    }
);

#[repr(C)]
pub(crate) struct SurgeryHooks {
    pub(crate) record_change: extern "C" fn(pg_sys::Oid, XLogRecPtr),
    pub(crate) check_read: unsafe extern "C-unwind" fn(*mut pg_sys::List, XLogRecPtr, bool),
}

assert_layout!(
    SurgeryHooks = SurgeryHooks {
        record_change,
        check_read
    }
);

#[repr(C)]
pub(crate) struct TempTableHooks {
    pub(crate) is_private_command: unsafe extern "C-unwind" fn(*mut pg_sys::Node) -> bool,
    pub(crate) assign_oid: extern "C" fn() -> pg_sys::Oid,
    pub(crate) assign_attribute_version: extern "C" fn() -> u64,
    pub(crate) assign_xid: unsafe extern "C-unwind" fn(Relation) -> TransactionId,
    pub(crate) get_xid_status: extern "C" fn(TransactionId) -> PrivateXidStatus,
    pub(crate) get_xid_horizon: extern "C" fn() -> TransactionId,
    pub(crate) get_next_xid: extern "C" fn() -> TransactionId,
    pub(crate) write_catalog_row: unsafe extern "C-unwind" fn(Relation, ItemPointer, HeapTuple),
    pub(crate) overwrite_catalog_row: unsafe extern "C-unwind" fn(Relation, ItemPointer, HeapTuple),
    pub(crate) fetch_catalog_row:
        unsafe extern "C-unwind" fn(Relation, Relation, Snapshot, c_int, ScanKey, HeapTuple),
    pub(crate) is_catalog_row_visible:
        unsafe extern "C-unwind" fn(Relation, ItemPointer, Snapshot) -> bool,
    pub(crate) check_backward_scan: unsafe extern "C-unwind" fn(Relation),
    pub(crate) drop_index_storage: extern "C-unwind" fn(pg_sys::Oid) -> bool,
    pub(crate) end_session: extern "C-unwind" fn(),
}

assert_layout!(
    TempTableHooks = TempTableHooks {
        is_private_command,
        assign_oid,
        assign_attribute_version,
        assign_xid,
        get_xid_status,
        get_xid_horizon,
        get_next_xid,
        write_catalog_row,
        overwrite_catalog_row,
        fetch_catalog_row,
        is_catalog_row_visible,
        check_backward_scan,
        drop_index_storage,
        end_session,
    }
);

/// `_bt_mkscankey` allocates `scankeys` only for the index's columns.
#[repr(C)]
pub(crate) struct BTScanInsertData {
    flags: [bool; 5],
    scantid: pg_sys::ItemPointer,
    pub(crate) keysz: c_int,
    pub(crate) scankeys: [pg_sys::ScanKeyData; pg_sys::INDEX_MAX_KEYS as usize],
}

assert_layout!(BTScanInsertData = BTScanInsertData { flags = heapkeyspace, scantid, keysz, scankeys });

unsafe extern "C" {
    pub(crate) static mut temp_table_hooks: *const TempTableHooks;
    pub(crate) static mut reader_hooks: *const ReaderHooks;
    pub(crate) static mut surgery_hooks: *const SurgeryHooks;
    pub(crate) static mut read_access_hook:
        Option<extern "C" fn(pg_sys::Oid, pg_sys::Oid, pg_sys::Oid) -> bool>;
    pub(crate) static mut absent_role_hook: Option<extern "C" fn(pg_sys::Oid) -> bool>;
    pub(crate) static mut library_request_hook: Option<extern "C" fn(c_int)>;

    pub(crate) fn PostmasterIsAliveInternal() -> bool;
}

unsafe extern "C-unwind" {
    pub(crate) fn timestamptz_in(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum;
}

#[pg_guard]
unsafe extern "C-unwind" {
    pub(crate) fn JsonEncodeDateTime(
        buffer: *mut c_char,
        value: pg_sys::Datum,
        type_oid: pg_sys::Oid,
        utc_offset: *const c_int,
    ) -> *mut c_char;
    pub(crate) fn SetReplayPosition(
        lsn: XLogRecPtr,
        next_xid: pg_sys::FullTransactionId,
        commit_time: pg_sys::TimestampTz,
    );
    pub(crate) fn _bt_mkscankey(
        index: pg_sys::Relation,
        tuple: pg_sys::IndexTuple,
    ) -> *mut BTScanInsertData;
    pub(crate) fn _bt_compare(
        index: pg_sys::Relation,
        key: *mut BTScanInsertData,
        page: *const u8,
        offset: pg_sys::OffsetNumber,
    ) -> i32;
    pub(crate) fn ExecIndexEvalRuntimeKeys(
        context: *mut pg_sys::ExprContext,
        keys: *mut pg_sys::IndexRuntimeKeyInfo,
        key_count: c_int,
    );
    pub(crate) fn RelationCacheListOpen() -> *mut pg_sys::List;
    pub(crate) fn RelationMapOidToFilenumberForDatabase(
        directory: *const c_char,
        relation: pg_sys::Oid,
    ) -> pg_sys::RelFileNumber;
    pub(crate) fn toast_flatten_tuple(row: HeapTuple, descriptor: pg_sys::TupleDesc) -> HeapTuple;
    pub(crate) fn HandleStartupProcInterrupts();
    pub(crate) fn has_superclass(relation: pg_sys::Oid) -> bool;
    pub(crate) fn geterrcode() -> c_int;
    pub(crate) fn errcode(code: c_int) -> c_int;
}
