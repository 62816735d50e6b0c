//! Keeps the rows that row security or a security barrier hides from affecting a scan's outcome.

use pgrx::pg_sys::{self, Oid};

use crate::source::Source;
use crate::translate::open_locked_relation;

pub fn has_row_security(source: &Source) -> bool {
    (source.list_tables().iter()).any(|table| table.has_row_security)
}

/// Returns whether scan nodes could refuse a condition of `source` because of a TOAST pointer. The
/// planner mixes a user's leakproof conditions with those of a barrier view, so that refusal would
/// show that a hidden row satisfies them. The size of a TOAST table is no secret.
pub fn may_test_toasted_value(source: &Source) -> bool {
    has_varlena_condition(source)
        && (source.list_tables().iter())
            .flat_map(|table| &table.leaf_oids)
            .any(|&leaf_oid| has_toast_blocks(leaf_oid))
}

fn has_varlena_condition(source: &Source) -> bool {
    let conditions = source.list_conditions();
    let mut vars = (conditions.iter()).flat_map(|condition| condition.clause.list_vars());
    // SAFETY: The function looks the type up in the system cache.
    vars.any(|var| unsafe { pg_sys::get_typlen(var.get_base_type()) } == -1)
}

fn has_toast_blocks(leaf_oid: Oid) -> bool {
    let relation = open_locked_relation(leaf_oid);
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: An open relation has a `pg_class` row, and its lock keeps the TOAST table in existence.
    unsafe {
        let toast_oid = (*relation.rd_rel).reltoastrelid;
        toast_oid != pg_sys::InvalidOid && {
            let toast_table = pgrx::PgRelation::with_lock(toast_oid, lock_mode);
            let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
            pg_sys::RelationGetNumberOfBlocksInFork(toast_table.as_ptr(), fork) > 0
        }
    }
}
