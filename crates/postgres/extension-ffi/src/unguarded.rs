//! PostgreSQL functions that run user code, declared without pgrx's error guard.
//!
//! The guard converts an error into a panic and raises it again without its cursor position,
//! context and object names. An error in one of these functions instead jumps over the calling
//! Rust frames. So those frames must hold no value with a destructor and must be outside
//! [`run_guarded`], which in turn must enclose every call into `pg_sys` and every possible panic.

use std::ffi::{c_char, c_int};

pub use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{
    EState, ExecScanAccessMtd, ExecScanRecheckMtd, ExplainState, ExprContext, IntoClause, List,
    ParamListInfo, Plan, PlanState, PlannedStmt, PlannerInfo, Query, QueryDesc, QueryEnvironment,
    RelOptInfo, ScanDirection, ScanState, SubPlanState, TupleTableSlot,
};

unsafe extern "C-unwind" {
    pub fn standard_planner(
        query: *mut Query,
        query_text: *const c_char,
        cursor_options: c_int,
        parameters: ParamListInfo,
    ) -> *mut PlannedStmt;
    pub fn planner(
        query: *mut Query,
        query_text: *const c_char,
        cursor_options: c_int,
        parameters: ParamListInfo,
    ) -> *mut PlannedStmt;
    pub fn standard_join_search(
        root: *mut PlannerInfo,
        level_count: c_int,
        rels: *mut List,
    ) -> *mut RelOptInfo;
    pub fn join_search_one_level(root: *mut PlannerInfo, level: c_int);
    pub fn geqo(root: *mut PlannerInfo, level_count: c_int, rels: *mut List) -> *mut RelOptInfo;
    pub fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
    pub fn standard_ExecutorRun(
        query: *mut QueryDesc,
        direction: ScanDirection::Type,
        row_count: u64,
        is_single_run: bool,
    );
    pub fn standard_ExecutorFinish(query: *mut QueryDesc);
    pub fn standard_ExecutorEnd(query: *mut QueryDesc);
    pub fn standard_ExplainOneQuery(
        query: *mut Query,
        cursor_options: c_int,
        target: *mut IntoClause,
        state: *mut ExplainState,
        query_text: *const c_char,
        parameters: ParamListInfo,
        environment: *mut QueryEnvironment,
    );
    pub fn ExecInitNode(plan: *mut Plan, executor: *mut EState, flags: c_int) -> *mut PlanState;
    pub fn ExecScan(
        node: *mut ScanState,
        fetch_row: ExecScanAccessMtd,
        recheck_row: ExecScanRecheckMtd,
    ) -> *mut TupleTableSlot;
    pub fn ExecSetParamPlan(plan: *mut SubPlanState, context: *mut ExprContext);
    pub fn ExecReScan(node: *mut PlanState);
    pub fn pg_re_throw() -> !;
}
