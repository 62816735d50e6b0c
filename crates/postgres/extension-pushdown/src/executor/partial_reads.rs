//! Finds the scans whose last rows the statement may never read.
//!
//! Such a scan raises the error of a row only when that row is read, and is not spooled.

use std::collections::HashMap;

use pgrx::pg_sys::{self, AggStrategy, JoinType, NodeTag, PlanState, QueryDesc, SubLinkType};

use super::local_input::get_subplan_state;
use super::{get_scan, is_columnar_scan, list_plan_inputs};
use crate::nodes::{Pointer, read_list};

/// How many rows of a plan node are read. A node with several consumers has the greatest of their values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadExtent {
    Complete,
    /// As many as the statement's client fetches.
    ClientControlled,
    /// An operator can stop after any row.
    Partial,
}

/// Sets `read_extent` of each ColumnarScan. No node of `execution` may have run.
pub fn assign_read_extents(execution: Pointer<QueryDesc>) {
    // SAFETY: The executor has started.
    let root = unsafe { Pointer::new(execution.read().planstate) };
    let (mut stack, mut visited_nodes) =
        (vec![(root, ReadExtent::ClientControlled)], HashMap::new());
    while let Some((node, extent)) = stack.pop() {
        // A subplan can have several references.
        if visited_nodes.get(&node.as_ptr()) >= Some(&extent) {
            continue;
        }
        visited_nodes.insert(node.as_ptr(), extent);
        let subplans = classify_subplans(node);
        let mut inputs = list_plan_inputs(node);
        inputs.retain(|input| (subplans.iter()).all(|(root, _)| root.as_ptr() != input.as_ptr()));
        stack.extend(subplans);
        stack
            .extend((inputs.into_iter()).map(|input| (input, classify_input(node, input, extent))));
        // SAFETY: The tag identifies the type of the node, which is initialized and not running.
        unsafe {
            if node.read().type_ == NodeTag::T_CteScanState {
                let query = (*node.as_ptr().cast::<pg_sys::CteScanState>()).cteplanstate;
                stack.push((Pointer::new(query), extent));
            } else if is_columnar_scan(node) {
                let scan = get_scan(node.as_ptr().cast());
                scan.read_extent = extent;
                stack.push((scan.row_plan, extent));
                for input in scan.fragment.source.list_local_inputs() {
                    let executor = Pointer::new(node.read().state);
                    let subplan = get_subplan_state(executor, input.plan_id.get());
                    stack.push((subplan, ReadExtent::Complete));
                }
            }
        }
    }
}

/// `extent` is that of `node`.
fn classify_input(
    node: Pointer<PlanState>,
    input: Pointer<PlanState>,
    extent: ReadExtent,
) -> ReadExtent {
    use NodeTag::*;
    let state = node.as_ptr();
    // SAFETY: The tag identifies the type of the node.
    unsafe {
        match node.read().type_ {
            T_SortState | T_HashState | T_ModifyTableState => ReadExtent::Complete,
            T_AggState => match (*state.cast::<pg_sys::AggState>()).aggstrategy {
                AggStrategy::AGG_PLAIN | AggStrategy::AGG_HASHED => ReadExtent::Complete,
                _ => extent,
            },
            T_LimitState if !(*state.cast::<pg_sys::LimitState>()).limitCount.is_null() => {
                ReadExtent::Partial
            }
            // A condition such as `row_number() <= n` ends a window without partitions.
            T_WindowAggState => {
                let window = &*state.cast::<pg_sys::WindowAggState>();
                match window.runcondition.is_null() || window.use_pass_through {
                    true => extent,
                    false => ReadExtent::Partial,
                }
            }
            T_NestLoopState if input.as_ptr() == node.read().righttree => {
                match (*state.cast::<pg_sys::JoinState>()).jointype {
                    JoinType::JOIN_SEMI | JoinType::JOIN_ANTI => ReadExtent::Partial,
                    _ => extent,
                }
            }
            _ => extent,
        }
    }
}

fn classify_subplans(node: Pointer<PlanState>) -> Vec<(Pointer<PlanState>, ReadExtent)> {
    use SubLinkType::{ALL_SUBLINK, ANY_SUBLINK, EXISTS_SUBLINK};
    // SAFETY: Both lists hold the states of subplans, each with its node and its plan.
    unsafe {
        let classify_subplan = |state: Pointer<pg_sys::SubPlanState>| {
            let subplan = &*state.read().subplan;
            let extent = match subplan.subLinkType {
                ALL_SUBLINK | ANY_SUBLINK | EXISTS_SUBLINK if !subplan.useHashTable => {
                    ReadExtent::Partial
                }
                _ => ReadExtent::Complete,
            };
            (Pointer::new(state.read().planstate), extent)
        };
        let lists = [node.read().initPlan, node.read().subPlan].into_iter();
        (lists.flat_map(|list| read_list(list)).map(classify_subplan)).collect()
    }
}
