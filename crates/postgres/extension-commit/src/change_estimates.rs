//! Replaces the change counters that a crash loses, so that autovacuum still finds its work.
//!
//! Every row that changed since a table's last vacuum is on a page that is not all-visible. The rows
//! of those pages count as modified. If they exceed autovacuum's threshold, it analyzes the table,
//! which estimates the dead rows. A table that has not changed costs only its visibility map.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_config::WriterSettings;
use lakeshared_types::Xid;
use pgrx::pg_sys::{LOCKMODE, Oid, Relation};
use pgrx::prelude::*;

use crate::catalog_scan::list_catalog_oids;
use crate::shared::get_shared;

const SHARE_LOCK: LOCKMODE = pg_sys::AccessShareLock as LOCKMODE;
/// `reltuples` omits dead rows, and can be unknown. With this density, one page stays within
/// autovacuum's default thresholds.
const DEFAULT_ROWS_PER_PAGE: f64 = 50.0;

#[pg_guard]
pub(crate) extern "C-unwind" fn estimate_lost_counters() {
    // SAFETY: the worker is connected to a database, so the path is set.
    let database_path = unsafe { CStr::from_ptr(pg_sys::DatabasePath) };
    let marker_path = Path::new(OsStr::from_bytes(database_path.to_bytes()))
        .join(WriterSettings::COMPLETE_COUNTERS_FILE);
    if marker_path.exists() {
        return;
    }
    let mut is_complete = true;
    // SAFETY: no transaction is open, and each relation is used only while it is open and locked.
    unsafe {
        pg_sys::StartTransactionCommand();
        for table in list_inherited_tables() {
            pg_sys::check_for_interrupts!();
            if !pg_sys::ConditionalLockRelationOid(table, SHARE_LOCK) {
                is_complete = false;
                continue;
            }
            let relation = pg_sys::try_relation_open(table, pg_sys::NoLock as LOCKMODE);
            if !relation.is_null() {
                raise_counter(relation);
                pg_sys::relation_close(relation, pg_sys::NoLock as LOCKMODE);
            }
            pg_sys::UnlockRelationOid(table, SHARE_LOCK);
        }
        pg_sys::CommitTransactionCommand();
        pg_sys::pgstat_report_stat(true);
    }
    if is_complete && let Err(error) = std::fs::write(&marker_path, "") {
        warning!("could not write {}: {error}", marker_path.display());
    }
}

/// Returns the tables that an earlier writer can have changed.
///
/// # Safety
/// A transaction must be open.
unsafe fn list_inherited_tables() -> Vec<Oid> {
    let first_xid = Xid(get_shared().positions.first_xid.load(SeqCst));
    let select_oid = |class: &pg_sys::FormData_pg_class| {
        let frozen_xid = Xid(class.relfrozenxid.into());
        let is_temporary = class.relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP;
        (!is_temporary && frozen_xid.is_normal() && frozen_xid.precedes(first_xid))
            .then_some(class.oid)
    };
    // SAFETY: the caller's guarantee. The row type is that of `pg_class`.
    unsafe { list_catalog_oids(pg_sys::RelationRelationId, select_oid) }
}

/// Raises the count of modified rows to the estimate. For a table that `ANALYZE` skips, it raises
/// the count of dead rows instead.
///
/// # Safety
/// `relation` must be an open table.
unsafe fn raise_counter(relation: Relation) {
    // SAFETY: the caller's guarantee. The pending counts belong to this process.
    unsafe {
        let class = &*(*relation).rd_rel;
        let statistics = pg_sys::pgstat_fetch_stat_tabentry_ext(class.relisshared, class.oid);
        let statistics = statistics.as_ref().copied().unwrap_or_default();
        let can_analyze = class.relkind as u8 != pg_sys::RELKIND_TOASTVALUE
            && class.oid != pg_sys::StatisticRelationId;
        let measurement_count = match can_analyze {
            true => statistics.analyze_count + statistics.autoanalyze_count,
            false => statistics.vacuum_count + statistics.autovacuum_count,
        };
        if measurement_count > 0 || !(*relation).pgstat_enabled {
            return;
        }
        let row_count = estimate_changed_rows(relation);
        if row_count == 0 {
            return;
        }
        if (*relation).pgstat_info.is_null() {
            pg_sys::pgstat_assoc_relation(relation);
        }
        let pending = &mut (*(*relation).pgstat_info).counts;
        match can_analyze {
            true => pending.changed_tuples += (row_count - statistics.mod_since_analyze).max(0),
            false => pending.delta_dead_tuples += (row_count - statistics.dead_tuples).max(0),
        }
    }
}

/// # Safety
/// `relation` must be an open table.
unsafe fn estimate_changed_rows(relation: Relation) -> i64 {
    let mut visible_page_count = 0;
    // SAFETY: the caller's guarantee.
    let (class, page_count) = unsafe {
        pg_sys::visibilitymap_count(relation, &mut visible_page_count, std::ptr::null_mut());
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        let page_count = pg_sys::RelationGetNumberOfBlocksInFork(relation, fork);
        (&*(*relation).rd_rel, page_count)
    };
    let rows_per_page = match class.relpages > 0 && class.reltuples > 0.0 {
        true => (f64::from(class.reltuples) / f64::from(class.relpages)).max(DEFAULT_ROWS_PER_PAGE),
        false => DEFAULT_ROWS_PER_PAGE,
    };
    (f64::from(page_count.saturating_sub(visible_page_count)) * rows_per_page) as i64
}
