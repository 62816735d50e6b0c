//! Whether a log position can stand in for the executor's snapshot.

use std::cell::RefCell;
use std::collections::BTreeMap;

use lakeshared_types::Lsn;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, SnapshotData};

use super::choices::find_writes_handle;
use super::leader_writes::import_leader_writes;
use crate::nodes::Pointer;
use crate::own_writes::{estimate_sent_rows, has_new_storage};
use crate::settings::{ColumnarMode, MAX_LOCAL_INPUT_ROW_COUNT, MODE};

use crate::translate::open_locked_relation;

/// Reading, sending and joining a row that the transaction has changed, as a multiple of `cpu_tuple_cost`.
const CHANGED_ROW_COST_FACTOR: f64 = 5.0;

/// The first estimate of the sent rows, by the snapshot's command ID and the table's OID.
pub type SentRowCounts = BTreeMap<(pg_sys::CommandId, u32), f64>;

thread_local! {
    static SENT_ROW_COUNTS: RefCell<(pg_sys::LocalTransactionId, SentRowCounts)> = RefCell::default();
}

fn update_sent_row_counts<T>(update: impl FnOnce(&mut SentRowCounts) -> T) -> T {
    // SAFETY: A backend that runs a query has a process entry.
    let current_id = unsafe { (*pg_sys::MyProc).vxid.lxid };
    SENT_ROW_COUNTS.with_borrow_mut(|(transaction_id, counts)| {
        if std::mem::replace(transaction_id, current_id) != current_id {
            counts.clear();
        }
        update(counts)
    })
}

pub fn export_sent_row_counts(command_id: pg_sys::CommandId) -> SentRowCounts {
    update_sent_row_counts(|counts| {
        let entries = counts.range((command_id, 0)..=(command_id, u32::MAX));
        entries.map(|(&key, &row_count)| (key, row_count)).collect()
    })
}

pub fn import_sent_row_counts(leader_counts: SentRowCounts) {
    update_sent_row_counts(|counts| *counts = leader_counts);
}

/// A statement's writes grow between its calls of a stable function, which sees none of them. All calls
/// must use the same path, since pages can choose other rows than scan nodes.
fn estimate_sent_rows_once(relation: &PgRelation, snapshot: Pointer<SnapshotData>) -> f64 {
    let (key, row_count) = (
        (snapshot.read().curcid, relation.oid().to_u32()),
        estimate_sent_rows(relation),
    );
    update_sent_row_counts(|counts| *counts.entry(key).or_insert(row_count))
}

/// Returns the LSN at which scan nodes see exactly the rows of the tables that `snapshot` sees, except
/// for the transaction's own writes, or the reason why there is none.
pub fn get_scan_lsn(
    relation_oids: impl IntoIterator<Item = pg_sys::Oid>,
    snapshot: Pointer<SnapshotData>,
    is_caller_snapshot: bool,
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
    // Only the leader of a query shares its writes, not that of an index build.
    // SAFETY: Both read only the state of the process.
    if unsafe {
        pg_sys::ParallelWorkerNumber >= 0
            && pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
    } && !find_writes_handle(Lsn(snapshot.read().lsn)).is_some_and(import_leader_writes)
    {
        return Err("a parallel worker does not know this transaction's writes".to_owned());
    }
    let (mut changed_row_count, mut has_committed_table) = (0.0, false);
    for leaf_oid in relation_oids {
        let relation = open_locked_relation(leaf_oid);
        has_committed_table |= !has_new_storage(&relation);
        changed_row_count += match is_caller_snapshot {
            true => estimate_sent_rows_once(&relation, snapshot),
            false => estimate_sent_rows(&relation),
        };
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
