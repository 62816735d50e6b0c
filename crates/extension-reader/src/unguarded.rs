//! The default implementations of hooks, declared without pgrx's error guard.
//!
//! The guard would drop the position and context of a user's error. Without it, an error jumps over
//! the calling hook, which must hold no value with a destructor and do its own work in [`run_guarded`].

use std::ffi::{c_char, c_int};

pub(crate) use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{ParamListInfo, PlannedStmt, Query, QueryDesc, ScanDirection};

unsafe extern "C-unwind" {
    pub(crate) fn standard_planner(
        query: *mut Query,
        text: *const c_char,
        options: c_int,
        parameters: ParamListInfo,
    ) -> *mut PlannedStmt;
    pub(crate) fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
    pub(crate) fn standard_ExecutorRun(
        query: *mut QueryDesc,
        direction: ScanDirection::Type,
        row_count: u64,
        is_single_run: bool,
    );
}
