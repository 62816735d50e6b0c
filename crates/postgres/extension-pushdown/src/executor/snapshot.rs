//! Whether a log position can stand in for the executor's snapshot.

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, SnapshotData};

use crate::nodes::{Pointer, get_relation_name};
use crate::settings::{ColumnarMode, MODE};

use crate::translate::open_locked_relation;

/// Returns the LSN at which scan nodes see exactly the rows of the tables that `snapshot` sees, or
/// the reason why there is none.
pub fn get_scan_lsn(
    relation_oids: impl IntoIterator<Item = pg_sys::Oid>,
    snapshot: Pointer<SnapshotData>,
) -> Result<Lsn, String> {
    if MODE.get() == ColumnarMode::Off {
        return Err("lakeshared.columnar is off".to_owned());
    }
    // SAFETY: Only this thread sets the variable.
    if unsafe { pg_sys::XactIsoLevel } == pg_sys::XACT_SERIALIZABLE as i32 {
        return Err("a SERIALIZABLE transaction needs predicate locks".to_owned());
    }
    if snapshot.read().snapshot_type != pg_sys::SnapshotType::SNAPSHOT_MVCC
        || snapshot.read().lsn == 0
    {
        return Err("the snapshot has no log position".to_owned());
    }
    for leaf_oid in relation_oids {
        let relation = open_locked_relation(leaf_oid);
        if may_have_written(&relation) {
            let name = get_relation_name(leaf_oid);
            return Err(format!("this transaction may have written to \"{name}\""));
        }
    }
    Ok(Lsn(snapshot.read().lsn))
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
