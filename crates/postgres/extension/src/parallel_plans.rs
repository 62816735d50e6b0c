//! `lakeshared.forbid_parallel_plans`, with which `migrate` keeps all scans in the counters of one
//! backend. A function's `SET` clause overrides the session's limits on parallel workers.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;

use lakeshared_extension_ffi::unguarded;
use pgrx::guc::{GucContext, GucFlags, GucRegistry, GucSetting};
use pgrx::pg_sys;

static IS_FORBIDDEN: GucSetting<bool> = GucSetting::<bool>::new(false);
static PREVIOUS_HOOK: OnceLock<pg_sys::planner_hook_type> = OnceLock::new();

pub(crate) fn install_hook() {
    GucRegistry::define_bool_guc(
        c"lakeshared.forbid_parallel_plans",
        c"Plans each query without parallel workers, whatever the other settings are.",
        c"",
        &IS_FORBIDDEN,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
    // SAFETY: the postmaster has one thread.
    PREVIOUS_HOOK
        .get_or_init(|| unsafe { (&raw mut pg_sys::planner_hook).replace(Some(plan_query)) });
}

unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    text: *const c_char,
    mut options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    if IS_FORBIDDEN.get() {
        options &= !(pg_sys::CURSOR_OPT_PARALLEL_OK as c_int);
    }
    let hook = PREVIOUS_HOOK.get().copied().flatten();
    // SAFETY: the arguments are those of the hook. An error skips no destructor in this frame.
    unsafe { hook.unwrap_or(unguarded::standard_planner)(query, text, options, parameters) }
}
