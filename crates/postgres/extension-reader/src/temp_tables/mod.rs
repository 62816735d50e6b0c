//! Temporary tables, which change no state that another session or node reads.
//!
//! Their pages are in PostgreSQL's local buffers and files, as on the writer. Their catalog rows
//! ([`catalog`]) and their XIDs ([`xids`]) are *private*: they exist only in this backend's memory.
//! Neither depends on the view, so a temporary table is the same at every LSN.

mod catalog;
mod commands;
mod oids;
mod planning;
mod row_store;
mod xids;

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::null_mut;

use pgrx::PgList;
use pgrx::pg_sys::{Oid, SubTransactionId, SubXactEvent, XactEvent};
use pgrx::prelude::*;

pub(crate) use self::oids::check_oids_are_unique;
use crate::ffi::{self, TempTableHooks};

static HOOKS: TempTableHooks = TempTableHooks {
    is_private_command: commands::is_private_command,
    assign_oid: oids::assign_oid,
    assign_attribute_version,
    assign_xid: xids::assign_xid,
    get_xid_status: xids::get_xid_status,
    get_xid_horizon: xids::get_xid_horizon,
    get_next_xid: xids::get_next_xid,
    write_catalog_row: catalog::write_row,
    overwrite_catalog_row: catalog::overwrite_row,
    fetch_catalog_row: catalog::fetch_row,
    is_catalog_row_visible: catalog::is_row_visible,
    check_backward_scan: catalog::check_backward_scan,
    drop_index_storage,
    end_session,
};

thread_local! {
    static ATTRIBUTE_VERSION: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn install_hooks() {
    planning::install_hook();
    // SAFETY: the postmaster has one thread, and has not forked yet.
    unsafe {
        ffi::temp_table_hooks = &HOOKS;
        pg_sys::RegisterXactCallback(Some(observe_transaction), null_mut());
        pg_sys::RegisterSubXactCallback(Some(observe_subtransaction), null_mut());
    }
}

/// A parallel worker cannot read this backend's private catalog rows.
pub(crate) fn can_use_parallel_workers() -> bool {
    !has_temp_schema()
}

pub(crate) fn has_temp_schema() -> bool {
    row_store::has_rows(pg_sys::NamespaceRelationId)
}

extern "C" fn assign_attribute_version() -> u64 {
    ATTRIBUTE_VERSION.set(ATTRIBUTE_VERSION.get() + 1);
    ATTRIBUTE_VERSION.get()
}

extern "C-unwind" fn observe_transaction(event: XactEvent::Type, _argument: *mut c_void) {
    if event == XactEvent::XACT_EVENT_ABORT {
        xids::abort_subtransactions(0);
    }
    if event == XactEvent::XACT_EVENT_ABORT || event == XactEvent::XACT_EVENT_COMMIT {
        xids::end_transaction();
        row_store::remove_dead_rows();
    }
}

extern "C-unwind" fn observe_subtransaction(
    event: SubXactEvent::Type,
    id: SubTransactionId,
    _parent_id: SubTransactionId,
    _argument: *mut c_void,
) {
    if event == SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        xids::abort_subtransactions(id);
    }
}

fn get_locator(class: &pg_sys::FormData_pg_class) -> pg_sys::RelFileLocator {
    // SAFETY: PostgreSQL sets both variables once, when the session starts.
    unsafe {
        pg_sys::RelFileLocator {
            spcOid: match class.reltablespace {
                Oid::INVALID => pg_sys::MyDatabaseTableSpace,
                tablespace => tablespace,
            },
            dbOid: pg_sys::MyDatabaseId,
            relNumber: class.relfilenode,
        }
    }
}

/// Opening the index needs its operator classes and access method, which the writer can have dropped.
#[pg_guard]
extern "C-unwind" fn drop_index_storage(index: Oid) -> bool {
    // SAFETY: the list holds open relations. `entry` has the fields that the two functions read.
    unsafe {
        let open_entries = PgList::<pg_sys::RelationData>::from_pg(ffi::RelationCacheListOpen());
        if open_entries.iter_ptr().any(|entry| (*entry).rd_id == index) {
            return false;
        }
        let row = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::RELOID as i32, index.into());
        assert!(!row.is_null(), "index {index:?} has no pg_class row");
        let class = pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_class>(row);
        let mut entry = pg_sys::RelationData {
            rd_id: index,
            rd_rel: class,
            rd_locator: get_locator(&*class),
            rd_backend: pg_sys::MyProcNumber,
            ..Default::default()
        };
        if entry.rd_locator.relNumber != Oid::INVALID {
            pg_sys::RelationDropStorage(&mut entry);
        }
        pg_sys::pgstat_drop_relation(&mut entry);
        pg_sys::ReleaseSysCache(row);
    }
    true
}

/// Removes the files and the statistics of each temporary relation. Unlike `DROP`, it reads no
/// shared catalog, so it works after the view has left retention and while storage is unreachable.
#[pg_guard]
extern "C-unwind" fn end_session() {
    let mut row_id = 0;
    while let Some(mut row) =
        row_store::find_next_row(pg_sys::RelationRelationId, None, &mut row_id)
    {
        // SAFETY: no transaction is open, so each `pg_class` row describes an existing relation.
        unsafe {
            let class = &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_class>(&mut row);
            let locator = get_locator(class);
            if locator.relNumber != Oid::INVALID {
                let mut storage = pg_sys::smgropen(locator, pg_sys::MyProcNumber);
                pg_sys::smgrdounlinkall(&mut storage, 1, false);
            }
            let mut statistics = pg_sys::xl_xact_stats_item {
                kind: pg_sys::PgStat_Kind::PGSTAT_KIND_RELATION as i32,
                dboid: pg_sys::MyDatabaseId,
                objoid: class.oid,
            };
            pg_sys::pgstat_execute_transactional_drops(1, &mut statistics, false);
        }
    }
}
