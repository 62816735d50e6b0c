//! Finds the scans whose row order cannot affect the values that a statement computes.
//!
//! By default a scan returns its rows in a deterministic order, so all evaluations of the operators
//! above it agree. That costs a sort, which these scans omit.

use std::cell::Cell;
use std::collections::HashMap;

use pgrx::pg_sys::{self, JoinType, NodeTag, PlanState, QueryDesc, SubLinkType, SubPlanState};

use super::local_input::get_subplan_state;
use super::{get_scan, is_columnar_scan, list_plan_inputs};
use crate::nodes::{Expr, Pointer, read_expressions, read_list};
use crate::order_sensitivity::{can_equal_values_differ, is_aggregate_order_sensitive};

/// Patch 0504 defines it.
pub const EXEC_FLAG_CALLER_SNAPSHOT: i32 = 0x8000;

thread_local! {
    /// How many ColumnarScans this process has initialized. A plan that adds none is not searched.
    pub static SCAN_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns whether the started `execution` is a query of a stable or immutable function.
pub fn has_caller_snapshot(execution: Pointer<QueryDesc>) -> bool {
    // SAFETY: The executor has started.
    unsafe { (*execution.read().estate).es_top_eflags & EXEC_FLAG_CALLER_SNAPSHOT != 0 }
}

/// Returns whether the order of any table's rows is visible. No node of `execution` may have run.
pub fn relax_row_order(execution: Pointer<QueryDesc>) -> bool {
    // SAFETY: The executor has started.
    let root = unsafe { Pointer::new(execution.read().planstate) };
    // The caller of a function can choose among the returned rows.
    let mut stack = vec![(root, has_caller_snapshot(execution))];
    let (mut visited_nodes, mut has_visible_order) = (HashMap::new(), false);
    while let Some((node, is_visible)) = stack.pop() {
        // A subplan can have several references.
        if visited_nodes.get(&node.as_ptr()) >= Some(&is_visible) {
            continue;
        }
        visited_nodes.insert(node.as_ptr(), is_visible);
        let inputs = classify_inputs(node, is_visible);
        has_visible_order |= is_visible && inputs.is_empty();
        stack.extend(inputs);
        if is_columnar_scan(node) {
            // SAFETY: The node is an initialized ColumnarScan with an executor state, and is not running.
            let (scan, executor) = unsafe {
                (
                    get_scan(node.as_ptr().cast()),
                    Pointer::new(node.read().state),
                )
            };
            scan.is_order_visible = is_visible;
            stack.push((scan.row_plan, is_visible));
            // The position of a row in a local input breaks ties.
            for input in scan.fragment.source.list_local_inputs() {
                stack.push((get_subplan_state(executor, input.plan_id.get()), true));
            }
        }
    }
    has_visible_order
}

/// Returns the inputs and subplans of `node`, each with whether its order is visible.
fn classify_inputs(node: Pointer<PlanState>, is_visible: bool) -> Vec<(Pointer<PlanState>, bool)> {
    use NodeTag::*;
    let (state, mut inputs) = (node.read(), list_plan_inputs(node));
    // SAFETY: The tag identifies the type of the node. Both lists hold subplans.
    unsafe {
        if state.type_ == T_CteScanState {
            let query = (*node.as_ptr().cast::<pg_sys::CteScanState>()).cteplanstate;
            return [
                classify_subplans(node),
                vec![(Pointer::new(query), is_visible)],
            ]
            .concat();
        }
        let is_input_visible = |input: Pointer<PlanState>| match state.type_ {
            T_LimitState
            | T_WindowAggState
            | T_UniqueState
            | T_GroupState
            | T_SetOpState
            | T_RecursiveUnionState => true,
            T_AggState => is_aggregation_order_sensitive(&*node.as_ptr().cast(), is_visible),
            T_HashJoinState | T_MergeJoinState | T_NestLoopState
                if input.as_ptr() == state.righttree =>
            {
                let kind = (*node.as_ptr().cast::<pg_sys::JoinState>()).jointype;
                is_visible && !matches!(kind, JoinType::JOIN_SEMI | JoinType::JOIN_ANTI)
            }
            _ => is_visible,
        };
        let mut results = classify_subplans(node);
        inputs.retain(|input| {
            results
                .iter()
                .all(|(root, _)| root.as_ptr() != input.as_ptr())
        });
        results.extend(
            inputs
                .into_iter()
                .map(|input| (input, is_input_visible(input))),
        );
        results
    }
}

pub fn classify_subplans(node: Pointer<PlanState>) -> Vec<(Pointer<PlanState>, bool)> {
    // SAFETY: Both lists hold the states of subplans, each with its node and its plan.
    unsafe {
        let classify_subplan = |subplan: Pointer<SubPlanState>| {
            let is_array = (*subplan.read().subplan).subLinkType == SubLinkType::ARRAY_SUBLINK;
            (Pointer::new(subplan.read().planstate), is_array)
        };
        let lists = [node.read().initPlan, node.read().subPlan].into_iter();
        lists
            .flat_map(|list| read_list(list))
            .map(classify_subplan)
            .collect()
    }
}

/// # Safety
/// `state` must be initialized.
unsafe fn is_aggregation_order_sensitive(state: &pg_sys::AggState, is_visible: bool) -> bool {
    // SAFETY: The plan has an input, in whose target list it has `numCols` keys.
    unsafe {
        let plan = &*state.ss.ps.plan.cast::<pg_sys::Agg>();
        let entries = read_list::<pg_sys::TargetEntry>((*plan.plan.lefttree).targetlist);
        let mut keys = (0..plan.numCols as usize)
            .map(|index| Expr::new(entries[*plan.grpColIdx.add(index) as usize - 1].read().expr));
        !plan.chain.is_null()
            || keys.any(|key| is_visible || can_equal_values_differ(key))
            || (read_expressions(state.aggs).into_iter()).any(is_aggregate_order_sensitive)
    }
}
