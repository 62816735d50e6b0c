//! The points at which a trial can end: before a row of a scan, an inner loop or a subplan.

use pgrx::pg_sys::{
    self, ExprContext, ExprState, NodeTag, PlanState, SubPlanState, TupleTableSlot,
};

use super::pass_checkpoint;
use crate::executor::{is_columnar_scan, list_plan_inputs};
use crate::nodes::{Pointer, read_list};

// These raise an error only for a timer in the wrong state, and run for each row.
unsafe extern "C-unwind" {
    fn InstrStartNode(timer: *mut pg_sys::Instrumentation);
    fn InstrStopNode(timer: *mut pg_sys::Instrumentation, row_count: f64);
}

/// Returns whether the plan got a checkpoint. It gets none if another library runs a part of it.
pub fn add_checkpoints(root: Pointer<PlanState>) -> bool {
    use NodeTag::*;
    let (mut stack, mut nodes, mut columnar_scans) = (vec![root], Vec::new(), Vec::new());
    while let Some(node) = stack.pop() {
        let state = node.read();
        // SAFETY: A nested loop has an inner input, and the list holds subplans.
        unsafe {
            match state.type_ {
                T_SeqScanState
                | T_IndexScanState
                | T_IndexOnlyScanState
                | T_BitmapHeapScanState => nodes.push(node),
                T_NestLoopState => nodes.push(Pointer::new(state.righttree)),
                T_CustomScanState if is_columnar_scan(node) => columnar_scans.push(node),
                T_ForeignScanState | T_CustomScanState => return false,
                _ => {}
            }
            let subplans = read_list::<SubPlanState>(state.subPlan).into_iter();
            nodes.extend(subplans.map(|subplan| Pointer::new(subplan.read().planstate)));
        }
        stack.extend(list_plan_inputs(node));
    }
    // The time for their rows must count too, or the first checkpoint can come far too late.
    if !nodes.is_empty() || columnar_scans.len() > 1 {
        nodes.extend(columnar_scans);
    }
    nodes.iter().copied().for_each(add_checkpoint);
    !nodes.is_empty()
}

fn add_checkpoint(node: Pointer<PlanState>) {
    // SAFETY: The node is initialized, and reads both fields anew for each row.
    unsafe {
        (*node.as_ptr()).ExecProcNode = Some(fetch_row);
        // A scan does not return while its filter rejects rows.
        if let Some(filter) = Pointer::from_nullable(node.read().qual) {
            let wrapper = Pointer::allocate(ExprState {
                evalfunc: Some(evaluate_filter),
                evalfunc_private: filter.as_ptr().cast(),
                ..filter.read()
            });
            (*node.as_ptr()).qual = wrapper.as_ptr();
        }
    }
}

/// `ExecProcNodeInstr`, after a checkpoint.
unsafe extern "C-unwind" fn fetch_row(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: The executor calls this between two rows of an initialized node.
    unsafe {
        pass_checkpoint((*node).state);
        let fetch = || {
            (*node)
                .ExecProcNodeReal
                .map_or(std::ptr::null_mut(), |fetch| fetch(node))
        };
        let timer = (*node).instrument;
        if timer.is_null() {
            return fetch();
        }
        InstrStartNode(timer);
        let slot = fetch();
        let has_row = !slot.is_null() && u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_EMPTY == 0;
        InstrStopNode(timer, has_row.into());
        slot
    }
}

unsafe extern "C-unwind" fn evaluate_filter(
    wrapper: *mut ExprState,
    context: *mut ExprContext,
    is_null: *mut bool,
) -> pg_sys::Datum {
    // SAFETY: `add_checkpoint` made the wrapper. A filter can run user code, so no buffer is locked.
    unsafe {
        pass_checkpoint((*context).ecxt_estate);
        let filter = (*wrapper).evalfunc_private.cast::<ExprState>();
        (*filter)
            .evalfunc
            .map_or(pg_sys::Datum::null(), |evaluate| {
                evaluate(filter, context, is_null)
            })
    }
}
