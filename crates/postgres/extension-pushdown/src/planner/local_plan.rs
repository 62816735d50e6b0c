//! The subplans of local inputs.
//!
//! The row path contains the same relation, possibly with parameters or below a `Gather`, so the
//! relation's cheapest path becomes a second plan. It is an InitPlan of the ColumnarScan's query
//! level, which makes PostgreSQL finish, initialize, reset and explain it. Its parameter is unused:
//! the scan reads its rows directly.

use std::cell::Cell;
use std::ptr::null_mut;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Cost, Oid, Param, Path, Plan, PlannerInfo, RelOptInfo, SubPlan};

use super::modification::is_modification;
use super::path::list_paths;
use super::{Rel, Root, list_base_relations, list_enclosing_levels};
use crate::nodes::{Pointer, read_cells, read_integers, read_list};
use crate::source::Source;

/// Copying, encoding, sending and decoding one value, as a multiple of `cpu_tuple_cost`.
const VALUE_COST_FACTOR: f64 = 2.0;

unsafe extern "C-unwind" {
    fn SS_make_initplan_output_param(
        root: *mut PlannerInfo,
        type_oid: Oid,
        modifier: i32,
        collation: Oid,
    ) -> *mut Param;
    fn SS_make_initplan_from_plan(
        root: *mut PlannerInfo,
        subroot: *mut PlannerInfo,
        plan: *mut Plan,
        output: *mut Param,
    );
}

/// The relation whose rows are a local input.
pub struct LocalOrigin {
    pub root: Root,
    pub rel: Rel,
    /// Whether it can depend on an outer row or on the result of a subquery.
    pub may_read_parameters: bool,
    pub can_raise_error: bool,
    /// Whether its rows come in an order that the query names.
    pub is_ordered: bool,
    /// Whether two evaluations are known to return identical rows.
    pub is_repeatable: bool,
    /// The query level of the newest subplan for the input.
    pub owner: Cell<Option<*mut PlannerInfo>>,
}

impl LocalOrigin {
    pub fn get_path(&self) -> Option<Pointer<Path>> {
        // SAFETY: The field is null or a path.
        unsafe { Pointer::from_nullable(self.rel.read().cheapest_total_path) }
    }

    pub fn is_join(&self) -> bool {
        self.rel.read().reloptkind == pg_sys::RelOptKind::RELOPT_JOINREL
    }
}

/// Returns the cost of computing and sending the local inputs of `source`.
pub fn estimate_local_cost(source: &Source) -> Cost {
    // SAFETY: Only this thread sets the variable.
    let value_cost = unsafe { pg_sys::cpu_tuple_cost } * VALUE_COST_FACTOR;
    (source.list_local_inputs().iter())
        .filter_map(|input| {
            let path = input.origin.as_ref()?.get_path()?.read();
            Some(path.total_cost + path.rows * input.columns.len() as f64 * value_cost)
        })
        .sum()
}

pub fn get_subquery_root(rel: Rel) -> Option<Root> {
    // SAFETY: The field is null or a query level.
    unsafe { Pointer::from_nullable(rel.read().subroot) }
}

/// Returns whether `root`, or a planned subquery in its `FROM` clause at any depth, satisfies `predicate`.
pub fn contains_level(root: Root, predicate: impl Fn(Root) -> bool + Copy) -> bool {
    let mut subqueries = list_base_relations(root)
        .into_iter()
        .filter_map(get_subquery_root);
    predicate(root) || subqueries.any(|level| contains_level(level, predicate))
}

pub fn has_row_marks(root: Root) -> bool {
    !root.read().rowMarks.is_null()
}

/// Returns whether `root` can read a minimum or a maximum from an index, in a query level of its own.
fn has_min_max_path(root: Root) -> bool {
    let rels = root.read().upper_rels[pg_sys::UpperRelationKind::UPPERREL_GROUP_AGG as usize];
    // SAFETY: The list holds relations.
    (unsafe { read_list::<RelOptInfo>(rels) }.into_iter())
        .flat_map(|rel| list_paths(rel.read().pathlist))
        .any(|path| path.read().type_ == pg_sys::NodeTag::T_MinMaxAggPath)
}

/// A recursive CTE's work table belongs to one plan. Finishing a plan deletes the alternative subplans
/// that it does not choose, and renumbers row marks and the levels that [`copy_level`] cannot reach.
pub fn can_plan_twice(origin: &LocalOrigin) -> bool {
    let root = origin.root;
    let is_changed_in_place = |level: Root| {
        // An input that reads no parameter has no subplan, so its plan makes no such choice.
        (level.read().hasAlternativeSubPlans && origin.may_read_parameters)
            || (has_row_marks(level) && !is_modification(level))
            || has_min_max_path(level)
    };
    !contains_level(root, is_changed_in_place)
        && !list_enclosing_levels(root).any(|level| level.read().hasRecursion)
}

/// Lets `owner` get more InitPlans. A finished plan of that level shares the list, and must not get
/// them: the executor initializes subplans in order, so none can contain a later one.
pub fn copy_init_plan_list(owner: Root) {
    // SAFETY: The field is a list.
    unsafe { (*owner.as_ptr()).init_plans = pg_sys::list_copy(owner.read().init_plans) };
}

/// Finishing a plan renumbers its level's append relations and row marks in place, and those of each
/// subquery in `FROM`. Returns a copy of `root` with which that changes nothing of the original.
fn copy_level(root: Root) -> PlannerInfo {
    let mut level = root.read();
    (level.append_rel_list, level.rowMarks) = (null_mut(), null_mut());
    // SAFETY: The new array has the size of the old one, in which each relation is at its index.
    unsafe {
        let size = level.simple_rel_array_size as usize * size_of::<*mut RelOptInfo>();
        level.simple_rel_array = pg_sys::palloc0(size).cast();
        for rel in list_base_relations(root) {
            let copy = get_subquery_root(rel).map_or(rel, |subroot| {
                let subroot = Pointer::allocate(copy_level(subroot)).as_ptr();
                Pointer::allocate(RelOptInfo {
                    subroot,
                    ..rel.read()
                })
            });
            *level.simple_rel_array.add(rel.read().relid as usize) = copy.as_ptr();
        }
    }
    level
}

/// Sets the `plan_id` of each local input of `source` to an InitPlan of `owner`.
pub fn create_local_plans(owner: Root, source: &Source) {
    for input in source.list_local_inputs() {
        let origin = input
            .origin
            .as_ref()
            .expect("the planner described the input");
        if origin.owner.get() != Some(owner.as_ptr()) {
            input.plan_id.set(create_init_plan(owner, origin));
            origin.owner.set(Some(owner.as_ptr()));
        }
    }
}

fn create_init_plan(owner: Root, origin: &LocalOrigin) -> i32 {
    let path = origin.get_path().expect("a local input has a path");
    let earlier_init_plans = origin.root.read().init_plans;
    // SAFETY: The arguments are planner structures. `create_plan` gives the plan the path's target.
    unsafe {
        let level = Pointer::allocate(PlannerInfo {
            init_plans: pg_sys::list_copy(earlier_init_plans),
            processed_tlist: null_mut(),
            ..origin.root.read()
        });
        let plan = pg_sys::create_plan(level.as_ptr(), path.as_ptr());
        let earlier_count = read_cells(earlier_init_plans).len() as i32;
        (*plan).initPlan = pg_sys::list_copy_tail((*plan).initPlan, earlier_count);
        let plan = pg_sys::copyObjectImpl(plan.cast()).cast();
        let mut level = copy_level(level);
        // The InitPlans of the original level are now outside of the plan.
        level.outer_params = pg_sys::bms_copy(level.outer_params);
        for init_plan in read_list::<SubPlan>(earlier_init_plans) {
            for id in read_integers(init_plan.read().setParam) {
                level.outer_params = pg_sys::bms_add_member(level.outer_params, id);
            }
        }
        let level = Pointer::allocate(level).as_ptr();
        pg_guard_ffi_boundary(|| {
            let output =
                SS_make_initplan_output_param(owner.as_ptr(), pg_sys::VOIDOID, -1, Oid::INVALID);
            SS_make_initplan_from_plan(owner.as_ptr(), level, plan, output);
        });
        read_cells((*owner.read().glob).subplans).len() as i32
    }
}
