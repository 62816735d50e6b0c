//! Lets a ColumnarScan read the uncorrelated subqueries of the query levels that it contains.
//!
//! PostgreSQL allows a node to read only the InitPlans of its own and of enclosing levels. So the
//! scan's level *adopts* those of an inner level: both list the same subplan, which still runs once.

use std::collections::HashSet;

use pgrx::pg_sys::{self, PlannerInfo};

use super::describe::{list_init_plan_parameters, list_local_origins};
use super::local_plan::get_subquery_root;
use super::{Root, list_base_relations, list_enclosing_levels};
use crate::fragment::Fragment;
use crate::nodes::{Expr, read_integers, read_list};

/// Returns whether no InitPlan of the planned level `root` can depend on an outer row.
pub fn can_adopt_init_plans(root: Root) -> bool {
    let outer_ids: HashSet<_> = list_enclosing_levels(root)
        .skip(1)
        .flat_map(list_init_plan_parameters)
        .collect();
    let outer_parameters = root.read().outer_params;
    // SAFETY: The field is a set of parameter IDs.
    unsafe {
        let result_count = outer_ids
            .into_iter()
            .filter(|&id| pg_sys::bms_is_member(id, outer_parameters))
            .count();
        result_count == pg_sys::bms_num_members(outer_parameters) as usize
    }
}

/// Only the top node of a level can have InitPlans. If `root` reads one `min` or `max` for its parent,
/// PostgreSQL later puts a `Limit` above that node, so this moves the InitPlans to the parent.
pub fn lift_min_max_init_plans(root: Root) {
    let (level, parent) = (root.read(), root.read().parent_root);
    // Every other level has a final relation.
    if !level.upper_rels[pg_sys::UpperRelationKind::UPPERREL_FINAL as usize].is_null()
        || parent.is_null()
    {
        return;
    }
    // SAFETY: The fields are planner structures. The parent's plan is not finished yet.
    unsafe {
        let mut outer_parameters = pg_sys::bms_copy(level.outer_params);
        for init_plan in read_list::<pg_sys::SubPlan>(level.init_plans) {
            for id in read_integers(init_plan.read().setParam) {
                outer_parameters = pg_sys::bms_add_member(outer_parameters, id);
            }
        }
        (*parent).init_plans = pg_sys::list_union_ptr((*parent).init_plans, level.init_plans);
        (*root.as_ptr()).outer_params = outer_parameters;
        (*root.as_ptr()).init_plans = std::ptr::null_mut();
    }
}

/// Adds to `owner` the InitPlans of each inner level on which `fragment` can depend.
pub fn adopt_init_plans(owner: Root, fragment: &Fragment) {
    let origins = list_local_origins(&fragment.source).filter(|origin| origin.may_read_parameters);
    let mut levels: Vec<_> = origins.map(|origin| origin.root).collect();
    if fragment
        .runtime_constants
        .iter()
        .any(|node| node.contains(Expr::is_executor_parameter))
    {
        // SAFETY: The list has the planner state of each subplan.
        let mut stack = unsafe { read_list::<PlannerInfo>((*owner.read().glob).subroots) };
        stack.push(owner);
        while let Some(level) = stack.pop() {
            stack.extend(
                list_base_relations(level)
                    .into_iter()
                    .filter_map(get_subquery_root),
            );
            let ids = list_init_plan_parameters(level);
            levels.extend(
                fragment
                    .runtime_constants
                    .iter()
                    .any(|node| node.contains_parameter(&ids))
                    .then_some(level),
            );
        }
    }
    // A local input is planned with a copy of its level.
    let is_inner = |level: &Root| {
        list_enclosing_levels(owner).all(|outer| outer.read().parse != level.read().parse)
    };
    let inner_levels = levels
        .into_iter()
        .flat_map(|level| list_enclosing_levels(level).take_while(is_inner));
    for level in inner_levels.filter(|&level| can_adopt_init_plans(level)) {
        // SAFETY: Both fields are lists of subplans.
        unsafe {
            (*owner.as_ptr()).init_plans =
                pg_sys::list_concat_unique_ptr(owner.read().init_plans, level.read().init_plans)
        };
    }
}
