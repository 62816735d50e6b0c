//! Whether a log position can stand in for the executor's snapshot.

use std::ptr;

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, Oid, SnapshotData};

use crate::fragment::Fragment;
use crate::nodes::{Pointer, get_relation_name};
use crate::settings::{ColumnarMode, MODE};
use crate::source::Input;
use crate::translate::open_locked_relation;

/// Returns the LSN at which scan nodes see exactly the rows of `fragment` that `snapshot` sees, or
/// the reason why there is none.
pub fn get_scan_lsn(fragment: &Fragment, snapshot: Pointer<SnapshotData>) -> Result<Lsn, String> {
    if MODE.get() == ColumnarMode::Off {
        return Err("lakeshared.columnar is off".to_owned());
    }
    // SAFETY: Only this thread sets the variable.
    if unsafe { pg_sys::XactIsoLevel } == pg_sys::XACT_SERIALIZABLE as i32 {
        return Err("a SERIALIZABLE transaction needs predicate locks".to_owned());
    }
    if snapshot.snapshot_type != pg_sys::SnapshotType::SNAPSHOT_MVCC || snapshot.lsn == 0 {
        return Err("the snapshot has no log position".to_owned());
    }
    for &leaf_oid in fragment
        .source
        .list_tables()
        .iter()
        .flat_map(|table| &table.leaf_oids)
    {
        let relation = open_locked_relation(leaf_oid);
        if may_have_written(&relation) {
            let name = get_relation_name(leaf_oid);
            return Err(format!("this transaction may have written to \"{name}\""));
        }
        // SAFETY: An open relation has a `pg_class` row.
        let current_storage = get_storage(unsafe { &*relation.rd_rel });
        if read_storage_in_snapshot(leaf_oid, snapshot) != Some(current_storage) {
            let name = get_relation_name(leaf_oid);
            return Err(format!(
                "\"{name}\" was created or rewritten after the snapshot"
            ));
        }
    }
    check_unique_indexes(fragment, snapshot)?;
    Ok(Lsn(snapshot.lsn))
}

/// Joins and aggregations rely on unique indexes, but an older snapshot can still see duplicates.
fn check_unique_indexes(
    fragment: &Fragment,
    snapshot: Pointer<SnapshotData>,
) -> Result<(), String> {
    if fragment.grouping.is_none() && matches!(fragment.source.input, Input::Table(_)) {
        return Ok(());
    }
    let tables = fragment.source.list_tables();
    let mut indexes = tables.iter().flat_map(|table| &table.unique_indexes);
    match indexes.find(|index| read_storage_in_snapshot(index.oid, snapshot).is_none()) {
        Some(index) => Err(format!(
            "\"{}\" was created after the snapshot",
            get_relation_name(index.oid)
        )),
        None => Ok(()),
    }
}

/// A write needs a transaction ID and at least `RowExclusiveLock`, which is held until the
/// transaction ends or the write is rolled back.
fn may_have_written(relation: &pgrx::PgRelation) -> bool {
    let lock_mode = pg_sys::RowExclusiveLock as pg_sys::LOCKMODE;
    // SAFETY: The functions read the backend's own state, and the relation is open.
    unsafe {
        // A function in a parallel worker can run a query, but does not know the leader's locks.
        let is_parallel_worker = pg_sys::ParallelWorkerNumber >= 0;
        // C code can release its lock early, but the statistics still record its writes.
        let has_counted_writes =
            (relation.pgstat_info.as_ref()).is_some_and(|counts| !counts.trans.is_null());
        pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
            && (is_parallel_worker
                || has_counted_writes
                || pg_sys::CheckRelationLockedByMe(relation.as_ptr(), lock_mode, true))
    }
}

fn get_storage(row: &pg_sys::FormData_pg_class) -> (Oid, Oid) {
    (row.reltablespace, row.relfilenode)
}

/// Reads the version of the relation's `pg_class` row that `snapshot` sees.
fn read_storage_in_snapshot(
    relation_oid: Oid,
    snapshot: Pointer<SnapshotData>,
) -> Option<(Oid, Oid)> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let mut key = pg_sys::ScanKeyData::default();
    // SAFETY: This is a catalog index scan. The tuple is read before the scan ends.
    unsafe {
        pg_sys::ScanKeyInit(
            &mut key,
            pg_sys::Anum_pg_class_oid as pg_sys::AttrNumber,
            pg_sys::BTEqualStrategyNumber as pg_sys::StrategyNumber,
            pg_sys::F_OIDEQ.into(),
            relation_oid.into(),
        );
        let catalog = pg_sys::table_open(pg_sys::RelationRelationId, lock_mode);
        let index_oid = pg_sys::ClassOidIndexId.into();
        let scan =
            pg_sys::systable_beginscan(catalog, index_oid, true, snapshot.as_ptr(), 1, &mut key);
        let storage = ptr::NonNull::new(pg_sys::systable_getnext(scan))
            .map(|tuple| get_storage(&*pg_sys::GETSTRUCT(tuple.as_ptr()).cast()));
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(catalog, lock_mode);
        storage
    }
}
