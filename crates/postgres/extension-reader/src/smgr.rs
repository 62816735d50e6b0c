//! The storage manager of a reader, which only reads. Temporary relations use `md.c` instead.

use std::ffi::{c_int, c_void};

use lakeshared_config::NodeContext;
use lakeshared_extension_pages::ffi::{ExternalStorageRoutine, ForkNumber, StorageManagerRoutine};
use lakeshared_extension_pages::{build_storage_routine, read, register_storage_routine, storage};
use pgrx::pg_sys::{Oid, SMgrRelation};
use pgrx::prelude::*;

use crate::versions::SnapshotPages;

type Locator = *const pg_sys::RelFileLocator;

/// Defines a callback with the given parameter types that raises an error.
macro_rules! refuse {
    ($($parameter:ty),*) => {{
        unsafe extern "C-unwind" fn callback($(_: $parameter),*) {
            refuse_write();
        }
        callback
    }};
}

#[pg_guard]
extern "C-unwind" fn refuse_write() {
    report_write();
}

/// Raises an error unless `relation` is a temporary relation of this session.
///
/// # Safety
/// `relation` must be open.
pub(crate) unsafe fn check_heap_write(relation: pg_sys::Relation) {
    // SAFETY: the caller's guarantee.
    if unsafe { !(*relation).rd_islocaltemp } {
        report_write();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_heap_write(relation: pg_sys::Relation, _locator: Locator) {
    // SAFETY: PostgreSQL passes an open relation.
    unsafe { check_heap_write(relation) };
}

fn report_write() {
    let code = PgSqlErrorCode::ERRCODE_READ_ONLY_SQL_TRANSACTION;
    ereport!(ERROR, code, "a reader cannot modify a relation");
}

pub(crate) fn install_hooks(node: &'static NodeContext) {
    storage::configure_client(&node.config, &SnapshotPages);
    read::install_hooks();
    let shared_routine = build_storage_routine();
    let routine = ExternalStorageRoutine {
        smgr: StorageManagerRoutine {
            create: refuse!(SMgrRelation, ForkNumber, bool),
            unlink: refuse!(pg_sys::RelFileLocatorBackend, ForkNumber, bool),
            extend: refuse!(SMgrRelation, ForkNumber, u32, *mut c_void, bool),
            zeroextend: refuse!(SMgrRelation, ForkNumber, u32, c_int, bool),
            writev: refuse!(SMgrRelation, ForkNumber, u32, *mut *mut c_void, u32, bool),
            writeback: refuse!(SMgrRelation, ForkNumber, u32, u32),
            truncate: refuse!(SMgrRelation, ForkNumber, u32, u32),
            immedsync: refuse!(SMgrRelation, ForkNumber),
            registersync: refuse!(SMgrRelation, ForkNumber),
            ..shared_routine.smgr
        },
        create_relation: refuse!(SMgrRelation, std::ffi::c_char),
        prepare_heap_write,
        finish_relation_copy: refuse!(Oid, Locator, Locator),
        needs_page_images: [false; _],
        ..shared_routine
    };
    register_storage_routine(routine);
}
