//! Reads `pg_class` at another LSN than the view's. It can have another file there, so the scan uses
//! no relation cache entry, like PostgreSQL's `ScanSourceDatabasePgClass`.

use foldhash::HashMap;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{FormData_pg_class, Oid};
use pgrx::prelude::*;

use crate::view;

/// Returns the row of each relation at `lsn`, whose history must be held.
pub(crate) fn read_class_rows(lsn: Lsn) -> HashMap<Oid, FormData_pg_class> {
    let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
    let mut rows = HashMap::default();
    // SAFETY: the caller is in a transaction, whose abort releases the snapshot and the buffer.
    unsafe {
        let locator = pg_sys::RelFileLocator {
            spcOid: pg_sys::MyDatabaseTableSpace,
            dbOid: pg_sys::MyDatabaseId,
            relNumber: view::read_mapped_file_number(pg_sys::RelationRelationId, lsn),
        };
        let snapshot = view::push_snapshot(lsn);
        let storage = pg_sys::smgropen(locator, pg_sys::INVALID_PROC_NUMBER);
        for block in 0..pg_sys::smgrnblocks(storage, fork) {
            check_for_interrupts!();
            let (mode, strategy) = (pg_sys::ReadBufferMode::RBM_NORMAL, std::ptr::null_mut());
            let buffer =
                pg_sys::ReadBufferWithoutRelcache(locator, fork, block, mode, strategy, true);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
            rows.extend(list_visible_rows(buffer, snapshot).map(|class| (class.oid, class)));
            pg_sys::UnlockReleaseBuffer(buffer);
        }
        pg_sys::PopActiveSnapshot();
    }
    rows
}

/// # Safety
/// `buffer` must have a page of `pg_class`, and stay locked while the result is used.
unsafe fn list_visible_rows(
    buffer: pg_sys::Buffer,
    snapshot: pg_sys::Snapshot,
) -> impl Iterator<Item = FormData_pg_class> {
    // SAFETY: the caller's guarantee. A normal item is a row with the structure of its catalog.
    unsafe {
        let page = pg_sys::BufferGetPage(buffer);
        (1..=pg_sys::PageGetMaxOffsetNumber(page)).filter_map(move |offset| {
            let item = pg_sys::PageGetItemId(page, offset);
            if (*item).lp_flags() != pg_sys::LP_NORMAL {
                return None;
            }
            let mut row = pg_sys::HeapTupleData {
                t_len: (*item).lp_len(),
                t_tableOid: pg_sys::RelationRelationId,
                t_data: pg_sys::PageGetItem(page, item).cast(),
                ..Default::default()
            };
            let block = pg_sys::BufferGetBlockNumber(buffer);
            pgrx::itemptr::item_pointer_set_all(&mut row.t_self, block, offset);
            pg_sys::HeapTupleSatisfiesVisibility(&mut row, snapshot, buffer)
                .then(|| *pg_sys::heap_tuple_get_struct::<FormData_pg_class>(&mut row))
        })
    }
}
