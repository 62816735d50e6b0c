//! Whether a log position can stand in for the executor's snapshot.

use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, SnapshotData};

use crate::nodes::Pointer;
use crate::own_writes::{estimate_sent_rows, has_new_storage};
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
    // A function in a parallel worker can run a query, but does not know the leader's changed blocks.
    // SAFETY: Both read only the state of the process.
    if unsafe {
        pg_sys::ParallelWorkerNumber >= 0
            && pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
    } {
        return Err("a parallel worker does not know this transaction's writes".to_owned());
    }
    let (mut changed_row_count, mut has_committed_table) = (0.0, false);
    for leaf_oid in relation_oids {
        let relation = open_locked_relation(leaf_oid);
        has_committed_table |= !has_new_storage(&relation);
        changed_row_count += estimate_sent_rows(&relation);
    }
    if !has_committed_table {
        return Err("this transaction has created or rewritten each scanned table".to_owned());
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
