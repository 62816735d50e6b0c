//! Tries a streaming row plan first below a small `LIMIT`.
//!
//! Whether such a plan ends after a few rows or reads everything depends on the least reliable
//! estimates. A trial finds out, for at most the time of the columnar plan.

use pgrx::pg_sys::{self, LimitPath, NodeTag, Path};

use super::local_plan::get_subquery_root;
use super::path::{get_cheapest_path, list_paths};
use super::path_tree::contains_custom_path;
use super::replan::{has_second_plan, request_row_plan};
use super::{Rel, Root, list_base_relations, list_enclosing_levels};
use crate::nodes::{Expr, Pointer, build_list, read_integers};
use crate::settings::STARTUP_COST;

const MAX_LIMIT: usize = 100;
/// A columnar plan below this multiple of its start-up cost has too little to lose.
const MIN_COST_FACTOR: f64 = 1.01;
/// A streaming plan starts within this fraction of a columnar scan's start-up cost.
const MAX_STARTUP_FRACTION: f64 = 0.2;

/// PostgreSQL discards the streaming paths of a subquery below `ORDER BY ... LIMIT`, although they can
/// have that order. Keeps those of the base relation `rel` and of later relations of `root`.
pub fn keep_streaming_paths(root: Root, rel: Rel) {
    let has_small_limit =
        |level: Root| (1.0..=MAX_LIMIT as f64).contains(&level.read().limit_tuples);
    if list_enclosing_levels(root).skip(1).any(has_small_limit) && has_second_plan(root) {
        // SAFETY: Both are planner structures. A fraction above 1 is a row count.
        unsafe {
            (*rel.as_ptr()).consider_startup = true;
            if root.read().tuple_fraction <= 0.0 {
                (*root.as_ptr()).tuple_fraction = f64::from(f32::MAX);
            }
        }
    }
}

/// `rel` is the final relation of `root`.
pub fn prefer_streaming_path(root: Root, input_rel: Rel, rel: Rel) {
    let Some(columnar_path) = get_cheapest_path(rel).filter(|&path| {
        path.read().type_ == NodeTag::T_LimitPath
            && path.read().total_cost >= STARTUP_COST.get() * MIN_COST_FACTOR
            && contains_custom_path(path)
    }) else {
        return;
    };
    // SAFETY: The tag identifies the type of the path, whose count is null or an expression.
    let (limit, count) = unsafe {
        let limit = columnar_path.as_ptr().cast::<LimitPath>().read();
        (
            limit,
            (!limit.limitCount.is_null()).then(|| Expr::new(limit.limitCount)),
        )
    };
    let is_small = (count.and_then(Expr::downcast::<pg_sys::Const>))
        .is_some_and(|count| !count.constisnull && count.constvalue.value() <= MAX_LIMIT);
    let streaming_path = list_paths(input_rel.read().pathlist)
        .into_iter()
        .find(|&path| {
            path.read().startup_cost < STARTUP_COST.get() * MAX_STARTUP_FRACTION
                && !contains_custom_path(path)
        });
    if !is_small
        || !limit.limitOffset.is_null()
        || !has_second_plan(root)
        || has_materialized_cte(root)
    {
        return;
    }
    if let Some(input) = streaming_path {
        let path = Pointer::allocate(LimitPath {
            path: Path {
                startup_cost: input.read().startup_cost,
                total_cost: limit.path.total_cost / 2.0,
                pathtarget: input.read().pathtarget,
                pathkeys: input.read().pathkeys,
                ..limit.path
            },
            subpath: input.as_ptr(),
            ..limit
        });
        // SAFETY: Both are planner structures.
        unsafe {
            (*rel.as_ptr()).pathlist = build_list([path.as_ptr()]);
            // A statement with a parallel plan has no second plan.
            (*root.read().glob).parallelModeOK = false;
        }
    } else if may_have_streaming_join(root) {
        request_row_plan();
    }
}

/// A nested loop takes the inner path with the lowest total cost. If that is a columnar scan, the
/// planner never builds the loop over pages that would start at once.
fn may_have_streaming_join(root: Root) -> bool {
    let mut rels = list_base_relations(root);
    rels.retain(|rel| rel.read().reloptkind == pg_sys::RelOptKind::RELOPT_BASEREL);
    let is_ordered = |path: Pointer<Path>| {
        // SAFETY: Both are lists of path keys.
        unsafe { pg_sys::pathkeys_contained_in(root.read().sort_pathkeys, path.read().pathkeys) }
    };
    let mut paths = rels.iter().flat_map(|rel| list_paths(rel.read().pathlist));
    // `limit_tuples` is negative above an aggregation.
    root.read().limit_tuples > 0.0 && rels.len() > 1 && paths.any(is_ordered)
}

/// The start-up cost of a CTE scan omits the CTE itself, which the second plan would compute again.
fn has_materialized_cte(root: Root) -> bool {
    let is_owner = |level: Root| {
        // SAFETY: The list has a subplan ID for each CTE, or -1 for one that is inlined.
        let plan_ids = unsafe { read_integers(level.read().cte_plan_ids) };
        plan_ids.iter().any(|&id| id > 0)
    };
    let mut subqueries = list_base_relations(root)
        .into_iter()
        .filter_map(get_subquery_root);
    list_enclosing_levels(root).any(is_owner) || subqueries.any(has_materialized_cte)
}
