//! Functions that report how a value is stored. Scan nodes return equal values, but rebuild them.

use std::ffi::c_void;

use pgrx::prelude::*;

use super::find_queried_table;
use crate::nodes::Expr;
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
        // SAFETY: `parse` is the query of a level, and the context is what the walker expects.
        let is_found = list_enclosing_levels(root)
            .any(|level| unsafe { contains_call(level.read().parse.cast(), root.as_ptr().cast()) });
        update_state(table, |state| {
            *state.may_inspect_representation.insert(is_found)
        })
    })
}

/// A tree walker that also enters subqueries. `root` is any query level of the statement.
#[pg_guard]
unsafe extern "C-unwind" fn contains_call(node: *mut pg_sys::Node, root: *mut c_void) -> bool {
    if node.is_null() {
        return false;
    }
    // SAFETY: `node` is part of a query, and its tag identifies its type.
    unsafe {
        let expression = Expr::new(node);
        if expression.get_tag() == pg_sys::NodeTag::T_Query {
            return pg_sys::query_tree_walker_impl(node.cast(), Some(contains_call), root, 0);
        }
        let is_listed =
            |call: pg_sys::FuncExpr| REPRESENTATION_FUNCTIONS.contains(&call.funcid.to_u32());
        let has_call = |plan: pg_sys::SubPlan| {
            let level = super::subplan::get_subplan_root(Root::new(root.cast()), plan.plan_id);
            contains_call(level.read().parse.cast(), root)
        };
        expression.downcast().is_some_and(is_listed)
            || expression.downcast().is_some_and(has_call)
            || pg_sys::expression_tree_walker_impl(node, Some(contains_call), root)
    }
}
