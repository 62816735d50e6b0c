//! Functions that report how a value is stored. Scan nodes return equal values, but rebuild them.

use pgrx::pg_sys;

use super::function_source::may_reach_function;
use crate::executor::is_packed_column;
use crate::fragment::Fragment;
use crate::nodes::{Expr, read_expressions, read_list};
use crate::planner::state::{LevelState, search_level_once};
use crate::planner::{Root, list_enclosing_levels, list_level_nodes};
use crate::translate::Unsupported;

const REPRESENTATION_FUNCTIONS: [u32; 3] = [
    pg_sys::F_PG_COLUMN_COMPRESSION,
    pg_sys::F_PG_COLUMN_SIZE,
    pg_sys::F_PG_COLUMN_TOAST_CHUNK_ID,
];

/// Returns whether such a function can get a value of a table of `root`.
pub fn may_inspect_representation(root: Root) -> bool {
    let is_listed =
        |call: pg_sys::FuncExpr| REPRESENTATION_FUNCTIONS.contains(&call.funcid.to_u32());
    contains_node(
        root,
        |state| &mut state.inspects_representation,
        |node| node.downcast().is_some_and(is_listed),
    )
}

/// Fails if a user-defined function could see the header of a `numeric` that `fragment` returns. Only
/// a packed column is known to have the header that PostgreSQL would give it.
pub fn check_numeric_headers(root: Root, fragment: &Fragment) -> Result<(), Unsupported> {
    let has_unknown_header =
        |&output: &Expr| is_numeric(output) && !is_packed_column(fragment, output);
    match fragment.outputs.iter().any(has_unknown_header)
        && contains_node(
            root,
            |state| &mut state.inspects_numeric_header,
            is_size_function_call,
        ) {
        true => Err(Unsupported::new(
            "a numeric for a function that calls pg_column_size",
        )),
        false => Ok(()),
    }
}

fn is_numeric(node: Expr) -> bool {
    node.get_base_type() == pg_sys::NUMERICOID
}

fn is_numeric_argument(node: Expr) -> bool {
    match node.get_tag() {
        pg_sys::NodeTag::T_TargetEntry => node.list_children().into_iter().any(is_numeric),
        _ => is_numeric(node),
    }
}

fn is_size_function_call(node: Expr) -> bool {
    let call = (node.downcast::<pg_sys::FuncExpr>()).map(|call| (call.funcid, call.args));
    let operation = (node.downcast::<pg_sys::OpExpr>()).map(|call| (call.opfuncid, call.args));
    let aggregate = (node.downcast::<pg_sys::Aggref>()).map(|call| (call.aggfnoid, call.args));
    let window = (node.downcast::<pg_sys::WindowFunc>()).map(|call| (call.winfnoid, call.args));
    (call.or(operation).or(aggregate).or(window)).is_some_and(|(function_oid, arguments)| {
        function_oid.to_u32() >= pg_sys::FirstNormalObjectId
            // SAFETY: The list holds expressions, or target entries for an aggregate.
&& unsafe { read_expressions(arguments) }.into_iter().any(is_numeric_argument)
            && may_reach_function(function_oid, pg_sys::F_PG_COLUMN_SIZE.into())
    })
}

/// Searches `root`, the levels that contain it, their subqueries and all planned subplans.
/// `get_field` selects the cached result of a level.
fn contains_node(
    root: Root,
    get_field: fn(&mut LevelState) -> &mut Option<bool>,
    predicate: impl Fn(Expr) -> bool,
) -> bool {
    let search_level = |level| {
        let mut stack = list_level_nodes(level);
        while let Some(node) = stack.pop() {
            if predicate(node) {
                return true;
            }
            stack.extend(node.list_query_children());
        }
        false
    };
    // SAFETY: The list has the planner state of each subplan.
    let subplans = unsafe { read_list((*root.read().glob).subroots) };
    (list_enclosing_levels(root).chain(subplans))
        .any(|level| search_level_once(level, get_field, || search_level(level)))
}
