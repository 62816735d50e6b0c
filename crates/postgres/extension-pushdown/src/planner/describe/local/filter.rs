//! Moves the conditions of a local table that can fail to the scan nodes.
//!
//! PostgreSQL computes all rows of a local input, although its own plan can look up only some of them
//! in an index. On scan nodes, such a condition raises its error only for a row that the join needs.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, RelOptInfo};

use super::is_fallible;
use crate::nodes::{Expr, Pointer, build_list, read_expressions};
use crate::planner::describe::condition::{
    get_clause, is_below_security_barrier, list_sorted_conditions,
};
use crate::planner::describe::join::describe_condition;
use crate::planner::describe::{get_range_entry, is_subplan, is_user_table};
use crate::planner::path::list_paths;
use crate::planner::volatility::is_volatile;
use crate::planner::{Rel, Root};
use crate::source::Condition;
use crate::translate::has_toast_blocks;

/// The further rows and columns of a larger table could exceed the size limit of local inputs.
const MAX_BLOCK_COUNT: u32 = 4096;

/// Returns whether PostgreSQL can look up rows of the table `rel` for a join, and all of its rows can be sent.
fn is_small_lookup_table(root: Root, rel: Rel) -> bool {
    is_user_table(root, rel)
        && !get_range_entry(root, rel).read().inh
        && rel.read().pages <= MAX_BLOCK_COUNT
        && rel.read().lateral_relids.is_null()
        && (list_paths(rel.read().pathlist).iter()).any(|path| !path.read().param_info.is_null())
}

/// Returns a copy of the table `rel` without its conditions that can fail, and those. Returns `None`
/// if it has none, if scan nodes cannot evaluate one of them, or if a row can be hidden.
pub fn remove_fallible_filter(root: Root, rel: Rel) -> Option<(Rel, Vec<Condition>)> {
    let may_hide_rows = root.read().qual_security_level > 0 || is_below_security_barrier(root);
    (!may_hide_rows && is_small_lookup_table(root, rel)).then_some(())?;
    // SAFETY: Every relation has a target, which lists expressions.
    let outputs = unsafe { read_expressions((*rel.read().reltarget).exprs) };
    // The local plan would compute a placeholder also for the rows that the conditions exclude.
    (outputs
        .iter()
        .all(|node| node.get_tag() == pg_sys::NodeTag::T_Var))
    .then_some(())?;
    // SAFETY: The list holds `RestrictInfo` nodes.
    let conditions = unsafe { list_sorted_conditions(root, rel.read().baserestrictinfo) };
    let is_plain = |clause: Expr| {
        !is_volatile(root, clause)
            && !clause.contains(|node| {
                node.is_executor_parameter()
                    || is_subplan(node)
                    || (node.downcast::<pg_sys::Var>()).is_some_and(|var| var.varattno <= 0)
            })
    };
    (conditions.iter().copied().map(get_clause).all(is_plain)).then_some(())?;
    let (moved_conditions, kept_conditions): (Vec<_>, Vec<_>) =
        (conditions.into_iter()).partition(|&condition| is_fallible(get_clause(condition)));
    let predicates = moved_conditions
        .into_iter()
        .map(|condition| describe_condition(root, condition).ok());
    let predicates: Vec<_> = predicates.collect::<Option<_>>()?;
    if predicates.is_empty() || has_toast_blocks(get_range_entry(root, rel).read().relid) {
        return None;
    }
    // SAFETY: The arguments are planner structures, and only the copies are changed.
    unsafe {
        let table = Pointer::allocate(RelOptInfo {
            baserestrictinfo: build_list(kept_conditions.into_iter().map(Pointer::as_ptr)),
            reltarget: pg_sys::copy_pathtarget(rel.read().reltarget),
            ..rel.read()
        });
        for column in (predicates.iter()).flat_map(|predicate| predicate.clause.list_vars()) {
            pg_sys::add_new_column_to_pathtarget(table.read().reltarget, column.as_ptr());
        }
        pg_sys::set_baserel_size_estimates(root.as_ptr(), table.as_ptr());
        (*table.as_ptr()).cheapest_total_path =
            pg_sys::create_seqscan_path(root.as_ptr(), table.as_ptr(), null_mut(), 0);
        Some((table, predicates))
    }
}
