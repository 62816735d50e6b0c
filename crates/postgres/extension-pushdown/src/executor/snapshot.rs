//! Whether a log position can stand in for the executor's snapshot.

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, SnapshotData};

use crate::nodes::{Pointer, get_relation_name};
use crate::own_writes::count_changed_rows;
use crate::settings::{ColumnarMode, MAX_LOCAL_INPUT_ROW_COUNT, MODE};

use crate::translate::open_locked_relation;

/// Reading, sending and joining a row that the transaction has changed, as a multiple of `cpu_tuple_cost`.
const CHANGED_ROW_COST_FACTOR: f64 = 5.0;

/// Returns the LSN at which scan nodes see exactly the rows of the tables that `snapshot` sees, except
/// for the transaction's own writes, or the reason why there is none.
pub fn get_scan_lsn(
    relation_oids: impl IntoIterator<Item = pg_sys::Oid>,
    snapshot: Pointer<SnapshotData>,
    row_plan_cost: pg_sys::Cost,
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
    let mut changed_row_count = 0.0;
    for leaf_oid in relation_oids {
        if may_have_altered(&open_locked_relation(leaf_oid)) {
            let name = get_relation_name(leaf_oid);
            return Err(format!("this transaction may have altered \"{name}\""));
        }
        changed_row_count += count_changed_rows(leaf_oid) as f64;
    }
    // SAFETY: Only this thread sets the variable.
    let change_cost =
        changed_row_count * CHANGED_ROW_COST_FACTOR * unsafe { pg_sys::cpu_tuple_cost };
    if changed_row_count > MAX_LOCAL_INPUT_ROW_COUNT.get().into() {
        return Err("this transaction's writes exceed lakeshared.max_local_input_rows".to_owned());
    } else if MODE.get() == ColumnarMode::Auto && change_cost > row_plan_cost {
        return Err("sending this transaction's writes costs more than the row path".to_owned());
    }
    Ok(Lsn(snapshot.read().lsn))
}

/// A change of a table's storage, columns or constraints needs a transaction ID and at least
/// `ShareLock`, which is held until the transaction ends or the change is rolled back.
fn may_have_altered(relation: &pgrx::PgRelation) -> bool {
    let lock_mode = pg_sys::ShareLock as pg_sys::LOCKMODE;
    // C code can release its lock early.
    let has_new_storage = relation.rd_createSubid != 0 || relation.rd_firstRelfilelocatorSubid != 0;
    // SAFETY: The functions read the backend's own state, and the relation is open.
    unsafe {
        // A function in a parallel worker can run a query, but knows neither the leader's locks nor
        // its changed blocks.
        let is_parallel_worker = pg_sys::ParallelWorkerNumber >= 0;
        pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
            && (is_parallel_worker
                || has_new_storage
                || pg_sys::CheckRelationLockedByMe(relation.as_ptr(), lock_mode, true))
    }
}
