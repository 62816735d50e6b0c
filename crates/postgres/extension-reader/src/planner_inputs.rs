//! The tables from which extensions plan, such as a catalog of a table's parts.
//!
//! A plan, and an extension's cache, can reflect their rows at any view of the session. `cursors.rs`
//! therefore starts a query at another LSN than the view's only if those rows are the same at both.

use std::cell::{Cell, RefCell};

use foldhash::HashSet;
use pgrx::pg_sys::{Oid, SnapshotType};
use pgrx::prelude::*;

thread_local! {
    /// After an error in the planner, it stays set until the next statement.
    static IS_PLANNING: Cell<bool> = const { Cell::new(false) };
    /// The tables that were scanned while planning, and are not known to be outside extensions.
    static SCANNED_TABLES: RefCell<HashSet<Oid>> = RefCell::default();
}

pub(crate) extern "C" fn set_planning(is_planning: bool) -> bool {
    IS_PLANNING.replace(is_planning)
}

/// PostgreSQL's planner scans with `SNAPSHOT_NON_VACUUMABLE` for an estimate, which affects no result.
pub(crate) unsafe extern "C" fn record_scan(table: pg_sys::Relation, snapshot: pg_sys::Snapshot) {
    if !IS_PLANNING.get() {
        return;
    }
    // SAFETY: the table is open, and the snapshot is null or valid.
    let (table, class, snapshot) = unsafe { (&*table, &*(*table).rd_rel, snapshot.as_ref()) };
    if table.rd_id.to_u32() >= pg_sys::FirstNormalObjectId
        && class.relam == pg_sys::HEAP_TABLE_AM_OID
        && !table.rd_islocaltemp
        && snapshot.is_some_and(|item| item.snapshot_type != SnapshotType::SNAPSHOT_NON_VACUUMABLE)
    {
        SCANNED_TABLES.with_borrow_mut(|tables| tables.insert(table.rd_id));
    }
}

pub(crate) fn list_scanned_tables() -> Vec<Oid> {
    SCANNED_TABLES.with_borrow(|tables| tables.iter().copied().collect())
}

/// A user's function can also read a table while the planner evaluates it, but at the query's LSN.
/// Such a table is removed from [`list_scanned_tables`].
pub(crate) fn is_extension_table(table: Oid) -> bool {
    // SAFETY: the caller is in a transaction.
    let extension = unsafe { pg_sys::getExtensionOfObject(pg_sys::RelationRelationId, table) };
    if extension == Oid::INVALID {
        SCANNED_TABLES.with_borrow_mut(|tables| tables.remove(&table));
    }
    extension != Oid::INVALID
}
