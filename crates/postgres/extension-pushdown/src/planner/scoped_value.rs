//! Values that belong to one planner run.
//!
//! Planning can call a function that plans a query of its own, and catches that query's error.

use std::cell::Cell;
use std::thread::LocalKey;

use cee_scape::call_with_sigsetjmp;
use pgrx::pg_sys;

use crate::unguarded;

/// Calls `run` while `variable` has `value`. Like `PG_FINALLY`, it restores the earlier value also
/// after an error.
///
/// # Safety
/// `run` and the caller must follow the rules of [`crate::unguarded`].
pub unsafe fn run_with_value<V: Copy, T: Copy>(
    variable: &'static LocalKey<Cell<V>>,
    value: V,
    run: impl FnOnce() -> T,
) -> T {
    let (outer_value, mut result) = (variable.replace(value), None);
    // SAFETY: The handler is removed before its frame ends, and no frame has a destructor.
    unsafe {
        let outer_handlers = (pg_sys::PG_exception_stack, pg_sys::error_context_stack);
        let has_failed = call_with_sigsetjmp(false, |jump_target| {
            pg_sys::PG_exception_stack = std::ptr::from_ref(jump_target).cast_mut().cast();
            result = Some(run());
            0
        }) != 0;
        (pg_sys::PG_exception_stack, pg_sys::error_context_stack) = outer_handlers;
        variable.set(outer_value);
        match result {
            Some(result) if !has_failed => result,
            _ => unguarded::pg_re_throw(),
        }
    }
}
