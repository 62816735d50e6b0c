//! Private OIDs. The writer skips their range, but an imported object can be in it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_extension_ffi::headers::{FirstPrivateObjectId, LastPrivateObjectId};
use pgrx::prelude::*;

use super::row_store;
use crate::shared::get_shared;

/// Each writable catalog whose first column is `oid`, with the index on that column.
const OID_INDEXES: [(u32, u32); 7] = [
    (1247, 2703), // pg_type
    (1259, 2662), // pg_class
    (2604, 2657), // pg_attrdef
    (2606, 2667), // pg_constraint
    (2615, 2685), // pg_namespace
    (2620, 2702), // pg_trigger
    (3381, 3380), // pg_statistic_ext
];

/// The sessions of a reader share one counter, because locks and statistics are keyed by OID.
pub(super) extern "C" fn assign_oid() -> pg_sys::Oid {
    let oid_count = get_shared().private_oid_count.fetch_add(1, Relaxed);
    (FirstPrivateObjectId + oid_count % (LastPrivateObjectId - FirstPrivateObjectId + 1)).into()
}

/// PostgreSQL avoids only the OIDs of the view in which it creates an object. An earlier view can
/// have an imported object that was dropped since, and a lookup by OID would return that one.
pub(crate) fn check_oids_are_unique() {
    for (catalog, index) in OID_INDEXES {
        if row_store::has_rows(catalog.into())
            && let Some(oid) = find_duplicate_oid(catalog.into(), index.into())
        {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("a temporary object has OID {oid}, which another object had at this LSN"),
                "Create the temporary tables again in a new session."
            );
        }
    }
}

fn find_duplicate_oid(catalog: pg_sys::Oid, index: pg_sys::Oid) -> Option<u32> {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    let bounds = [
        (
            pg_sys::BTGreaterEqualStrategyNumber,
            pg_sys::F_OIDGE,
            FirstPrivateObjectId,
        ),
        (
            pg_sys::BTLessEqualStrategyNumber,
            pg_sys::F_OIDLE,
            LastPrivateObjectId,
        ),
    ];
    let mut oids = BTreeSet::new();
    // SAFETY: this is a catalog scan in a transaction, and each row starts with its OID.
    unsafe {
        let mut keys = bounds.map(|(strategy, function, oid)| {
            let mut key = pg_sys::ScanKeyData::default();
            pg_sys::ScanKeyInit(&mut key, 1, strategy as u16, function.into(), oid.into());
            key
        });
        let (table, snapshot) = (pg_sys::table_open(catalog, lock_mode), std::ptr::null_mut());
        let scan = pg_sys::systable_beginscan(table, index, true, snapshot, 2, keys.as_mut_ptr());
        let duplicate = std::iter::from_fn(|| pg_sys::systable_getnext(scan).as_mut())
            .map(|row| *pg_sys::heap_tuple_get_struct::<u32>(row))
            .find(|&oid| !oids.insert(oid));
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(table, lock_mode);
        duplicate
    }
}
