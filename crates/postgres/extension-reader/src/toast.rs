//! The LSN at which a TOAST value is read.
//!
//! A cursor and the queries of later statements exchange TOAST pointers through functions. A
//! pointer names no LSN, and its value can be newer than the active snapshot, or vacuumed before it.

use std::cell::RefCell;

use lakeshared_types::Lsn;
use pgrx::pg_sys::{Oid, Relation};
use pgrx::prelude::*;

use crate::{cursors, versions, view};

thread_local! {
    /// The snapshot and the view of each query in which they differed, while their history is held.
    static SOURCE_LSNS: RefCell<Vec<[Lsn; 2]>> = const { RefCell::new(Vec::new()) };
}

pub(crate) fn record_source_lsns(lsns: [Lsn; 2]) {
    SOURCE_LSNS.with_borrow_mut(|sources| {
        let mut view_sources = sources.iter().rev().take_while(|other| other[1] == lsns[1]);
        if !view_sources.any(|other| *other == lsns) {
            sources.push(lsns);
        }
    });
}

/// Returns whether a query at `lsn` can be given a pointer from a cursor of another LSN.
pub(crate) fn has_other_source(lsn: Lsn) -> bool {
    SOURCE_LSNS.with_borrow(|sources| sources.iter().any(|source| source[0] != lsn))
}

pub(crate) fn clear_source_lsns() {
    SOURCE_LSNS.take();
}

/// A cursor can have stored pointers into a table that it no longer has open.
#[pg_guard]
pub(crate) extern "C-unwind" fn check_toast_table(table: Oid) {
    let has_mixed_lsns = SOURCE_LSNS.with_borrow(|sources| !sources.is_empty());
    if has_mixed_lsns && cursors::open_relation(table).is_none() {
        ereport!(
            ERROR,
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            "the table of a large value was dropped or changed after the snapshot of an open cursor"
        );
    }
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn push_toast_snapshot(
    table: Relation,
    index: Relation,
    value_id: Oid,
) -> bool {
    let source_count = SOURCE_LSNS.with_borrow(Vec::len);
    // SAFETY: both relations are open. The caller, or an abort, pops the snapshot.
    unsafe {
        if source_count == 0 || (*table).rd_islocaltemp {
            return false;
        }
        let get_source = |source_index| SOURCE_LSNS.with_borrow(|sources| sources[source_index]);
        let source_lsns = (0..source_count).rev().flat_map(get_source);
        let mut has_changed = false;
        // Caches load their values in the view, and must not start a comparison of catalogs.
        let first_lsn = match pg_sys::IsCatalogRelation(table) {
            true => view::get_view_lsn(),
            false => versions::get_read_lsn(),
        };
        for lsn in std::iter::once(first_lsn).chain(source_lsns) {
            let is_unchanged = |oid| cursors::is_definition_equal(oid, [lsn, view::get_view_lsn()]);
            if lsn == view::get_view_lsn()
                || is_unchanged((*table).rd_id) && is_unchanged((*index).rd_id)
            {
                let (snapshot, mut key) =
                    (view::push_snapshot(lsn), view::build_oid_key(1, value_id));
                let scan = pg_sys::systable_beginscan_ordered(table, index, snapshot, 1, &mut key);
                let chunk = pg_sys::systable_getnext_ordered(
                    scan,
                    pg_sys::ScanDirection::ForwardScanDirection,
                );
                pg_sys::systable_endscan_ordered(scan);
                if !chunk.is_null() {
                    return true;
                }
                pg_sys::PopActiveSnapshot();
            } else {
                has_changed = true;
            }
        }
        if has_changed {
            cursors::report_change(&pgrx::PgRelation::from_pg(table));
        }
    }
    false
}
