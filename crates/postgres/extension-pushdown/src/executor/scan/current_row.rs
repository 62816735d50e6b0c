//! The row of a scan that `WHERE CURRENT OF` changes.
//!
//! A prepared statement has one plan for all of its portals, so the planner cannot tell that one will
//! be used as a cursor. The scans of such a portal request the `ctid` and `tableoid` of their rows.

use std::ptr;

use pgrx::pg_sys::{self, NodeTag, Oid, PlanState, QueryDesc, ScanState, TupleTableSlot};
use pgrx::prelude::*;

use super::{ColumnarScan, Phase};
use crate::executor::rows::OutputLayout;
use crate::executor::{get_scan, is_columnar_scan, raise_error};
use crate::nodes::{Expr, Pointer, get_relation_name};
use crate::source::Input;
use crate::translate::{TABLE_OID_ATTRIBUTE, TUPLE_ID_ATTRIBUTE};

/// PostgreSQL's search of a plan for the scan of a table.
type ScanSearch = unsafe extern "C-unwind" fn(*mut PlanState, Oid, *mut bool) -> *mut ScanState;
type CursorScanHook =
    unsafe extern "C-unwind" fn(*mut PlanState, Oid, *mut bool, ScanSearch) -> *mut ScanState;

unsafe extern "C" {
    /// Patch 0507 defines it.
    static mut cursor_scan_hook: Option<CursorScanHook>;
}

pub fn install_cursor_hook() {
    // SAFETY: The postmaster has one thread.
    unsafe { cursor_scan_hook = Some(find_table_scan) };
}

/// Returns whether a first run for `row_count` rows, or all if it is 0, can leave a portal that a
/// client can name positioned on a row of `execution`.
pub fn may_position_cursor(execution: Pointer<QueryDesc>, row_count: u64) -> bool {
    // SAFETY: Only this thread sets the variable, and a portal has a name.
    unsafe {
        row_count > 0
            && !execution.read().already_executed
            && pg_sys::ActivePortal.as_ref().is_some_and(|portal| {
                // The portal of a PL/pgSQL loop over a query is pinned.
                portal.queryDesc == execution.as_ptr() && *portal.name != 0 && !portal.portalPinned
            })
    }
}

/// Adds the row's identity to the outputs of each scan that `WHERE CURRENT OF` can find in `execution`.
pub fn request_row_identities(execution: Pointer<QueryDesc>) {
    // SAFETY: The executor has started, and no node is running. A tag identifies the type of a node.
    unsafe {
        if pg_sys::RecoveryInProgress() {
            return;
        }
        let mut stack = vec![execution.read().planstate];
        while let Some(node) = stack.pop() {
            let Some(state) = Pointer::from_nullable(node) else {
                continue;
            };
            match state.read().type_ {
                NodeTag::T_ResultState | NodeTag::T_LimitState => stack.push(state.read().lefttree),
                NodeTag::T_SubqueryScanState => {
                    stack.push((*node.cast::<pg_sys::SubqueryScanState>()).subplan)
                }
                NodeTag::T_AppendState => {
                    let append = &*node.cast::<pg_sys::AppendState>();
                    let indexes = 0..append.as_nplans as usize;
                    stack.extend(indexes.map(|index| *append.appendplans.add(index)));
                }
                _ if is_columnar_scan(state) => {
                    let scan = get_scan(node.cast());
                    scan.add_identity_outputs();
                    stack.push(scan.row_plan.as_ptr());
                }
                _ => {}
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn find_table_scan(
    node: *mut PlanState,
    table_oid: Oid,
    has_pending_rescan: *mut bool,
    search: ScanSearch,
) -> *mut ScanState {
    // SAFETY: The arguments are those of the hook, and the node is initialized.
    unsafe {
        if !is_columnar_scan(Pointer::new(node)) {
            return ptr::null_mut();
        }
        let scan = get_scan(node.cast());
        match &scan.fragment.source.input {
            _ if scan.get_row_path_reason().is_some() => {
                let row_plan = scan.row_plan.as_ptr();
                pg_sys::ffi::pg_guard_ffi_boundary(|| {
                    search(row_plan, table_oid, has_pending_rescan)
                })
            }
            Input::Table(table)
                if scan.has_identity_outputs() && table.leaf_oids.contains(&table_oid) =>
            {
                let row = (scan.read_current_row()).filter(|row| row.tts_tableOid == table_oid);
                let slot = row.map_or(ptr::null_mut(), |row| Pointer::allocate(row).as_ptr());
                let state = ScanState {
                    ss_ScanTupleSlot: slot,
                    ..ScanState::default()
                };
                Pointer::allocate(state).as_ptr()
            }
            // A scan of the table in another branch of `UNION ALL` would report that it has no row.
            _ if scan.may_return_row_of(table_oid) => raise_error(
                PgSqlErrorCode::ERRCODE_INVALID_CURSOR_STATE,
                format!(
                    "the cursor is not a simply updatable scan of table \"{}\"",
                    get_relation_name(table_oid)
                ),
            ),
            _ => ptr::null_mut(),
        }
    }
}

impl ColumnarScan {
    fn may_return_row_of(&self, table_oid: Oid) -> bool {
        matches!(self.phase, Phase::Streaming(_))
            && (self.fragment.source.list_tables().iter())
                .any(|table| table.leaf_oids.contains(&table_oid))
    }

    fn has_identity_outputs(&self) -> bool {
        // SAFETY: The scan slot has a descriptor.
        let descriptor = unsafe { &*(*self.node.read().ss.ss_ScanTupleSlot).tts_tupleDescriptor };
        self.output_layouts.len() > descriptor.natts as usize
    }

    /// Does nothing unless each row of the scan is one row of a table.
    fn add_identity_outputs(&mut self) {
        let fragment = &self.fragment;
        let Input::Table(table) = &fragment.source.input else {
            return;
        };
        if fragment.grouping.is_some()
            || !fragment.windows.is_empty()
            || fragment.top_n.is_some()
            || self.start_count > 0
            || self.has_identity_outputs()
        {
            return;
        }
        let range_index = table.range_index;
        for (number, type_oid) in [
            (TUPLE_ID_ATTRIBUTE, pg_sys::TIDOID),
            (TABLE_OID_ATTRIBUTE, pg_sys::OIDOID),
        ] {
            // SAFETY: The node has an executor state, whose memory outlives the fragment's uses.
            unsafe {
                let memory = (*self.node.read().ss.ps.state).es_query_cxt;
                let column = pgrx::PgMemoryContexts::For(memory).switch_to(|_| {
                    pg_sys::makeVar(range_index, number, type_oid, -1, Oid::INVALID, 0)
                });
                self.fragment.outputs.push(Expr::new(column));
                self.output_layouts.push(OutputLayout {
                    is_by_value: pg_sys::get_typbyval(type_oid),
                    length: pg_sys::get_typlen(type_oid),
                });
            }
        }
    }

    /// Returns a slot with only the identity of the last returned row. The scan must have those outputs.
    fn read_current_row(&self) -> Option<TupleTableSlot> {
        let Phase::Streaming(stream) = &self.phase else {
            return None;
        };
        // SAFETY: The slot belongs to the node.
        let flags = unsafe { (*self.node.read().ss.ss_ScanTupleSlot).tts_flags };
        (u32::from(flags) & pg_sys::TTS_FLAG_EMPTY == 0).then_some(())?;
        let values = stream.list_current_values(self.output_layouts.len())?;
        let &[tuple_id, table_oid] = values.last_chunk()?;
        Some(TupleTableSlot {
            // SAFETY: The column has the type `tid`, and is not NULL.
            tts_tid: unsafe { *tuple_id.cast_mut_ptr() },
            tts_tableOid: Oid::from(table_oid.value() as u32),
            ..TupleTableSlot::default()
        })
    }
}
