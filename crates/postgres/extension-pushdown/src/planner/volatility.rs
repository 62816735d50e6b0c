//! Volatile functions, which must run for the same rows as in PostgreSQL's own plan.

use pgrx::pg_sys::PlannerInfo;

use super::describe::is_subplan;
use super::local_plan::{contains_level, has_row_marks};
use super::state::search_level_once;
use super::{Root, list_level_nodes};
use crate::nodes::{Expr, read_list};
use crate::translate::Unsupported;

/// Returns whether a CTE or a subquery of an expression that has been planned so far, anywhere in the
/// statement, calls a volatile function or locks rows. Subqueries can read each other, so none is
/// singled out.
pub fn has_volatile_subplan(root: Root) -> bool {
    // SAFETY: The list has the planner state of each subplan.
    let subplans = unsafe { read_list::<PlannerInfo>((*root.read().glob).subroots) };
    subplans.into_iter().any(|level| {
        let search = || {
            list_level_nodes(level).into_iter().any(Expr::is_volatile)
                || contains_level(level, has_row_marks)
        };
        search_level_once(level, |state| &mut state.is_volatile, search)
    })
}

/// Returns whether `node` can start a subquery that calls a volatile function. [`Expr::is_volatile`]
/// sees only the `SubPlan` or `Param` node of a planned subquery.
pub fn has_volatile_subquery(root: Root, node: Expr) -> bool {
    // SAFETY: `glob` is the state of the whole statement.
    let has_subplans = unsafe { !(*root.read().glob).subroots.is_null() };
    has_subplans
        && node.contains(|node| is_subplan(node) || node.is_executor_parameter())
        && has_volatile_subplan(root)
}

pub fn is_volatile(root: Root, node: Expr) -> bool {
    node.is_volatile() || has_volatile_subquery(root, node)
}

pub fn reject_volatile_functions(
    root: Root,
    nodes: impl IntoIterator<Item = Expr>,
) -> Result<(), Unsupported> {
    match nodes.into_iter().any(|node| is_volatile(root, node)) {
        true => Err(Unsupported::new("volatile functions")),
        false => Ok(()),
    }
}
