//! What a cursor can do only because of the shape of its plan.

use std::ptr;

use pgrx::pg_sys::{self, NodeTag, Plan, PlannedStmt, TargetEntry};

use super::{CURSOR_QUERY, Root, is_columnar_required, is_reader};
use crate::executor::SCAN_METHODS;
use crate::nodes::{Pointer, build_list, read_list};

/// Returns whether the query level must keep a row plan, because a later statement may name its
/// cursor in WHERE CURRENT OF. That also finds a table below `UNION ALL` or a subquery in `FROM`.
pub fn is_updatable_cursor(root: Root) -> bool {
    if CURSOR_QUERY.get().is_null() || is_columnar_required() || is_reader() {
        return false;
    }
    let level = root.read();
    // SAFETY: The fields are planner structures.
    let (query, relation_count, parent) = unsafe {
        (
            *level.parse,
            pg_sys::bms_num_members(level.all_baserels),
            Pointer::from_nullable(level.parent_root),
        )
    };
    // A subquery in an expression is planned before the relations of its parent exist.
    let from_parent = parent.filter(|parent| !parent.read().simple_rel_array.is_null());
    relation_count <= 1
        && !query.hasAggs
        && !query.hasWindowFuncs
        && query.groupClause.is_null()
        && (CURSOR_QUERY.get() == level.parse || from_parent.is_some_and(is_updatable_cursor))
}

/// A cursor without `SCROLL` or `NO SCROLL` can move backward if its plan can. Adds a `Material`
/// node to `statement` if only a ColumnarScan prevents that.
pub fn restore_backward_scan(statement: Pointer<PlannedStmt>) {
    let plan = statement.read().planTree;
    // SAFETY: The plan is finished, so the new node's target list must refer to its input by position.
    unsafe {
        if pg_sys::ExecSupportsBackwardScan(plan) || !can_row_path_scan_backward(Pointer::new(plan))
        {
            return;
        }
        let refer_to_input = |entry: Pointer<TargetEntry>| {
            let expr = pg_sys::makeVarFromTargetEntry(pg_sys::OUTER_VAR, entry.as_ptr()).cast();
            Pointer::allocate(TargetEntry {
                expr,
                ..entry.read()
            })
            .as_ptr()
        };
        let material = pg_sys::materialize_finished_plan(plan);
        (*material).targetlist = build_list(
            read_list((*plan).targetlist)
                .into_iter()
                .map(refer_to_input),
        );
        (*statement.as_ptr()).planTree = material;
    }
}

/// `ExecSupportsBackwardScan`, with each ColumnarScan replaced by its row path.
fn can_row_path_scan_backward(plan: Pointer<Plan>) -> bool {
    let node = plan.as_ptr();
    // SAFETY: The tag identifies the type of the node, and each listed field holds plans.
    let inputs = unsafe {
        match plan.read().type_ {
            NodeTag::T_CustomScan
                if ptr::eq(
                    (*node.cast::<pg_sys::CustomScan>()).methods,
                    &SCAN_METHODS.0,
                ) =>
            {
                vec![read_list((*node.cast::<pg_sys::CustomScan>()).custom_plans)[0]]
            }
            NodeTag::T_Append => read_list((*node.cast::<pg_sys::Append>()).appendplans),
            NodeTag::T_SubqueryScan => {
                vec![Pointer::new((*node.cast::<pg_sys::SubqueryScan>()).subplan)]
            }
            NodeTag::T_Result | NodeTag::T_Limit if !plan.read().lefttree.is_null() => {
                vec![Pointer::new(plan.read().lefttree)]
            }
            _ => return pg_sys::ExecSupportsBackwardScan(node),
        }
    };
    inputs.into_iter().all(can_row_path_scan_backward)
}
