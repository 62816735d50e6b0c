//! Functions that report how a value is stored. Scan nodes return equal values, but rebuild them.

use pgrx::pg_sys;

use super::find_queried_table;
use crate::nodes::{Expr, read_list};
use crate::planner::state::{read_state, update_state};
use crate::planner::{Rel, Root, list_enclosing_levels};

const REPRESENTATION_FUNCTIONS: [u32; 3] = [
    pg_sys::F_PG_COLUMN_COMPRESSION,
    pg_sys::F_PG_COLUMN_SIZE,
    pg_sys::F_PG_COLUMN_TOAST_CHUNK_ID,
];

/// Returns whether such a function can get a value of the table `rel`.
pub fn may_inspect_representation(root: Root, rel: Rel) -> bool {
    // The search visits the range table, so it is not repeated for each partition.
    let table = find_queried_table(rel);
    let cached_result = read_state(table, |state| state.may_inspect_representation);
    cached_result.flatten().unwrap_or_else(|| {
        let is_found = contains_call(root);
        update_state(table, |state| {
            *state.may_inspect_representation.insert(is_found)
        })
    })
}

/// Searches `root`, the levels that contain it, their subqueries and all planned subplans.
fn contains_call(root: Root) -> bool {
    // SAFETY: `parse` is the query of a level.
    let get_query = |level: Root| unsafe { Expr::new(level.read().parse) };
    let is_listed =
        |call: pg_sys::FuncExpr| REPRESENTATION_FUNCTIONS.contains(&call.funcid.to_u32());
    // SAFETY: The list has the planner state of each subplan.
    let subplans = unsafe { read_list((*root.read().glob).subroots) };
    let mut stack: Vec<_> = list_enclosing_levels(root)
        .chain(subplans)
        .map(get_query)
        .collect();
    while let Some(node) = stack.pop() {
        if node.downcast().is_some_and(is_listed) {
            return true;
        }
        stack.extend(node.list_query_children());
    }
    false
}
