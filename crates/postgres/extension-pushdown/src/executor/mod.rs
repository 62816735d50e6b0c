//! The executor callbacks of ColumnarScan.

mod activity;
mod catalog;
mod choices;
mod constants;
mod deparse;
mod duplicate_keys;
mod explain;
mod hidden_rows;
mod join_guards;
mod leader_writes;
mod local_input;
mod packed_values;
mod partial_reads;
mod replay;
mod row_order;
mod row_stream;
pub mod rows;
mod saved_settings;
mod scan;
mod snapshot;
mod spool;
mod switch;
mod target_pages;
mod upcoming_rows;

use std::ffi::{CStr, c_int};
use std::fmt::Display;
use std::ptr;

use lakeshared_plan::ScanError;
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{CustomScanState, Oid, ScanState, TupleTableSlot};
use pgrx::prelude::*;

pub use self::catalog::register_invalidation_callback;
pub use self::local_input::MAX_LOCAL_BYTE_COUNT;
pub use self::packed_values::is_packed_column;
use self::scan::ColumnarScan;
pub use self::switch::{
    get_invalidation_count, hash_parser_settings, install_executor_hooks,
    record_planning_invalidations,
};
pub use self::upcoming_rows::predict_lookup_keys;
use crate::nodes::{Pointer, SyncWrapper, get_relation_name, read_list};
use crate::unguarded::{self, run_guarded};

pub const SCAN_NAME: &CStr = c"ColumnarScan";

pub static SCAN_METHODS: SyncWrapper<pg_sys::CustomScanMethods> =
    SyncWrapper(pg_sys::CustomScanMethods {
        CustomName: SCAN_NAME.as_ptr(),
        CreateCustomScanState: Some(create_state),
    });

static EXECUTION_METHODS: SyncWrapper<pg_sys::CustomExecMethods> =
    SyncWrapper(pg_sys::CustomExecMethods {
        CustomName: SCAN_NAME.as_ptr(),
        BeginCustomScan: Some(begin_scan),
        ExecCustomScan: Some(fetch_row),
        EndCustomScan: Some(end_scan),
        ReScanCustomScan: Some(restart_scan),
        ExplainCustomScan: Some(explain_scan),
        MarkPosCustomScan: None,
        RestrPosCustomScan: None,
        EstimateDSMCustomScan: None,
        InitializeDSMCustomScan: None,
        ReInitializeDSMCustomScan: None,
        InitializeWorkerCustomScan: None,
        ShutdownCustomScan: None,
    });

#[repr(C)]
struct ColumnarScanState {
    base: CustomScanState,
    /// The query's memory context drops it, so an error also closes its connection.
    scan: *mut ColumnarScan,
}

/// A detail and a hint can follow in `message`, each after `ScanError::FIELD_SEPARATOR`.
pub fn raise_error(code: PgSqlErrorCode, message: String) -> ! {
    let mut fields = message.split(ScanError::FIELD_SEPARATOR).map(str::to_owned);
    let mut report = ErrorReport::new(code, fields.next().unwrap_or_default(), "ColumnarScan");
    if let Some(detail) = fields.next().filter(|detail| !detail.is_empty()) {
        report = report.set_detail(detail);
    }
    if let Some(hint) = fields.next() {
        report = report.set_hint(hint);
    }
    report.report(PgLogLevel::ERROR);
    unreachable!("an error report does not return")
}

pub fn raise_required_error(relation_oid: Oid, reason: &dyn Display) -> ! {
    let name = get_relation_name(relation_oid);
    raise_error(
        PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
        format!(
            "lakeshared.columnar is \"require\", but \"{name}\" would be scanned from pages: {reason}"
        ),
    )
}

fn raise_scan_error(error: ScanError) -> ! {
    let code = match &error {
        ScanError::Sql { sqlstate, message } => {
            raise_error(parse_sqlstate(sqlstate).into(), message.clone())
        }
        ScanError::Refused(_) => PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED,
        ScanError::Unavailable(_) => PgSqlErrorCode::ERRCODE_SYSTEM_ERROR,
        ScanError::Overloaded(_) => PgSqlErrorCode::ERRCODE_INSUFFICIENT_RESOURCES,
        ScanError::Cancelled => PgSqlErrorCode::ERRCODE_QUERY_CANCELED,
        ScanError::Internal(_) => PgSqlErrorCode::ERRCODE_INTERNAL_ERROR,
    };
    raise_error(code, format!("columnar scan failed: {error}"))
}

/// `ExecProcNode`. Returns `None` after the last row.
///
/// # Safety
/// `plan` must be initialized, and the caller must follow the rules of [`crate::unguarded`].
unsafe fn fetch_next_row(plan: Pointer<pg_sys::PlanState>) -> Option<Pointer<TupleTableSlot>> {
    // SAFETY: The caller guarantees the plan and the absence of destructors.
    let slot = unsafe {
        if !plan.read().chgParam.is_null() {
            unguarded::ExecReScan(plan.as_ptr());
        }
        Pointer::from_nullable(plan.read().ExecProcNode?(plan.as_ptr()))
    };
    slot.filter(|slot| u32::from(slot.read().tts_flags) & pg_sys::TTS_FLAG_EMPTY == 0)
}

pub fn is_columnar_scan(node: Pointer<pg_sys::PlanState>) -> bool {
    // SAFETY: The tag identifies the type of the node.
    let get_methods = || unsafe { (*node.as_ptr().cast::<CustomScanState>()).methods };
    node.read().type_ == pg_sys::NodeTag::T_CustomScanState
        && ptr::eq(get_methods(), &EXECUTION_METHODS.0)
}

/// Returns the inputs and subplans of `node`, without the row path of a ColumnarScan.
pub fn list_plan_inputs(node: Pointer<pg_sys::PlanState>) -> Vec<Pointer<pg_sys::PlanState>> {
    unsafe extern "C-unwind" fn collect(
        node: *mut pg_sys::PlanState,
        output: *mut std::ffi::c_void,
    ) -> bool {
        // SAFETY: `output` is the vector below, and `node` is part of the tree.
        unsafe {
            (*output.cast::<Vec<Pointer<pg_sys::PlanState>>>()).extend(Pointer::from_nullable(node))
        };
        false
    }
    let mut inputs = Vec::new();
    // SAFETY: The walker calls `collect` with `inputs` before it returns. No node is running.
    unsafe {
        pg_sys::planstate_tree_walker_impl(node.as_ptr(), Some(collect), (&raw mut inputs).cast());
        if is_columnar_scan(node) {
            let row_plan = get_scan(node.as_ptr().cast()).row_plan.as_ptr();
            inputs.retain(|input: &Pointer<_>| input.as_ptr() != row_plan);
        }
    }
    inputs
}

fn get_statement_time() -> pg_sys::TimestampTz {
    // SAFETY: The function reads a global variable.
    unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
}

/// Packs five characters as `MAKE_SQLSTATE` does.
fn parse_sqlstate(sqlstate: &str) -> i32 {
    let digits = sqlstate.bytes().take(5).rev();
    digits.fold(0, |code, digit| {
        code << 6 | i32::from(digit.wrapping_sub(b'0') & 0x3F)
    })
}

/// # Safety
/// `node` must come from `create_state`, and `begin_scan` must have returned.
unsafe fn get_scan<'a>(node: *mut CustomScanState) -> &'a mut ColumnarScan {
    // SAFETY: The executor never enters one node twice at the same time.
    unsafe { &mut *(*node.cast::<ColumnarScanState>()).scan }
}

#[pg_guard]
unsafe extern "C-unwind" fn create_state(_plan: *mut pg_sys::CustomScan) -> *mut pg_sys::Node {
    let mut base = CustomScanState {
        methods: &EXECUTION_METHODS.0,
        ..CustomScanState::default()
    };
    base.ss.ps.type_ = pg_sys::NodeTag::T_CustomScanState;
    Pointer::allocate(ColumnarScanState {
        base,
        scan: ptr::null_mut(),
    })
    .as_ptr()
    .cast()
}

/// This follows the rules of [`crate::unguarded`], since partition pruning runs user code.
unsafe extern "C-unwind" fn begin_scan(
    node: *mut CustomScanState,
    executor: *mut pg_sys::EState,
    flags: c_int,
) {
    // SAFETY: The node comes from `create_state`, and lives in the query's memory context.
    // `create_scan_plan` made its plan, which has one child.
    unsafe {
        let children = (*(*node).ss.ps.plan.cast::<pg_sys::CustomScan>()).custom_plans;
        let row_plan = run_guarded(|| read_list(children)[0].as_ptr());
        let row_plan = unguarded::ExecInitNode(row_plan, executor, flags);
        run_guarded(|| {
            let scan = ColumnarScan::new(Pointer::new(node), Pointer::new(row_plan));
            row_order::SCAN_COUNT.set(row_order::SCAN_COUNT.get() + 1);
            let mut query_memory = PgMemoryContexts::For((*executor).es_query_cxt);
            (*node.cast::<ColumnarScanState>()).scan = query_memory.leak_and_drop_on_delete(scan);
        });
    }
}

/// This follows the rules of [`crate::unguarded`].
unsafe extern "C-unwind" fn fetch_row(node: *mut CustomScanState) -> *mut TupleTableSlot {
    // SAFETY: The executor has begun the node, which starts with a scan state.
    unsafe {
        let scan = get_scan(node);
        if !scan.is_started() {
            switch::observe_scan_start(scan.start_count > 0, || scan.start());
        }
        while get_scan(node).get_row_path_reason().is_none() {
            let row =
                unguarded::ExecScan(node.cast(), Some(fetch_scan_row), Some(recheck_scan_row));
            if !get_scan(node).resume_after_error() {
                return row;
            }
        }
        get_scan(node).fetch_from_row_path()
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn fetch_scan_row(node: *mut ScanState) -> *mut TupleTableSlot {
    // SAFETY: `fetch_row` passed the node.
    unsafe {
        get_scan(node.cast()).store_next_row();
        (*node).ss_ScanTupleSlot
    }
}

/// A ColumnarScan never reads a table with row marks, so in EvalPlanQual it scans as usual.
#[pg_guard]
unsafe extern "C-unwind" fn recheck_scan_row(
    node: *mut ScanState,
    _slot: *mut TupleTableSlot,
) -> bool {
    // SAFETY: `fetch_row` passed the node.
    unsafe { get_scan(node.cast()) }.store_next_row()
}

/// This follows the rules of [`crate::unguarded`].
unsafe extern "C-unwind" fn restart_scan(node: *mut CustomScanState) {
    // SAFETY: The executor has begun the node.
    unsafe { get_scan(node).restart() };
}

#[pg_guard]
unsafe extern "C-unwind" fn end_scan(node: *mut CustomScanState) {
    // SAFETY: The executor has begun the node.
    unsafe { get_scan(node) }.end();
}

#[pg_guard]
unsafe extern "C-unwind" fn explain_scan(
    node: *mut CustomScanState,
    ancestors: *mut pg_sys::List,
    state: *mut pg_sys::ExplainState,
) {
    // SAFETY: The executor has begun the node, whose plan is a custom scan.
    unsafe {
        let plan = Pointer::new((*node).ss.ps.plan.cast());
        let scan = get_scan(node);
        explain::explain_scan(scan, plan, ancestors, Pointer::new(state));
        // EXPLAIN prints the children next. An unused row path would look like a page read.
        if scan.get_last_row_path_reason().is_none() && !(*state).verbose {
            (*node).custom_ps = ptr::null_mut();
        }
    }
}
