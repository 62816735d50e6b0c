//! Functions that report how a value is stored. Scan nodes return equal values, but rebuild them.

use pgrx::pg_sys;

use crate::nodes::read_list;
use crate::planner::state::search_level_once;
use crate::planner::{Root, list_enclosing_levels, list_level_nodes};

const REPRESENTATION_FUNCTIONS: [u32; 3] = [
    pg_sys::F_PG_COLUMN_COMPRESSION,
    pg_sys::F_PG_COLUMN_SIZE,
    pg_sys::F_PG_COLUMN_TOAST_CHUNK_ID,
];

/// Returns whether such a function can get a value of a table of `root`. It searches `root`, the levels
/// that contain it, their subqueries and all planned subplans.
pub fn may_inspect_representation(root: Root) -> bool {
    // SAFETY: The list has the planner state of each subplan.
    let subplans = unsafe { read_list((*root.read().glob).subroots) };
    list_enclosing_levels(root).chain(subplans).any(|level| {
        search_level_once(
            level,
            |state| &mut state.inspects_representation,
            || contains_call(level),
        )
    })
}

fn contains_call(level: Root) -> bool {
    let is_listed =
        |call: pg_sys::FuncExpr| REPRESENTATION_FUNCTIONS.contains(&call.funcid.to_u32());
    let mut stack = list_level_nodes(level);
    while let Some(node) = stack.pop() {
        if node.downcast().is_some_and(is_listed) {
            return true;
        }
        stack.extend(node.list_query_children());
    }
    false
}
