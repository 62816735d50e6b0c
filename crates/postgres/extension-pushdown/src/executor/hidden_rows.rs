//! Keeps the rows that row security or a security barrier hides from affecting a scan's outcome.

use pgrx::pg_sys;

use crate::source::Source;
use crate::translate::has_toast_blocks;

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
