//! Failed catalog lookups of a query whose snapshot precedes the view's catalogs.
//!
//! PostgreSQL reports them as internal errors, because its locks delay a `DROP` that cascades to a
//! query's relations. On a reader they are conflicts, which a client can retry.

use std::ffi::c_void;

use lakeshared_extension_pages::text::read_c_string;
use pgrx::prelude::*;

use crate::ffi;

/// Runs `operation`, in which a failed catalog cache lookup raises a serialization failure.
///
/// # Safety
/// An error leaves this function through `longjmp`, so `operation` must own nothing to drop.
pub(crate) unsafe fn convert_lookup_errors(operation: impl FnOnce()) {
    // SAFETY: `entry` outlives its use, because the handler of an error restores the stack.
    unsafe {
        let mut entry = pg_sys::ErrorContextCallback {
            previous: pg_sys::error_context_stack,
            callback: Some(set_conflict_code),
            arg: pg_sys::CurrentMemoryContext.cast(),
        };
        pg_sys::error_context_stack = &raw mut entry;
        operation();
        pg_sys::error_context_stack = entry.previous;
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn set_conflict_code(memory_context: *mut c_void) {
    // SAFETY: PostgreSQL is building an error, whose copy must not be in `ErrorContext`.
    unsafe {
        if ffi::geterrcode() != PgSqlErrorCode::ERRCODE_INTERNAL_ERROR as i32 {
            return;
        }
        let error_context = pg_sys::MemoryContextSwitchTo(memory_context.cast());
        let error = pg_sys::CopyErrorData();
        pg_sys::MemoryContextSwitchTo(error_context);
        if !(*error).message.is_null()
            && read_c_string((*error).message).starts_with("cache lookup failed for ")
        {
            ffi::errcode(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as i32);
        }
        pg_sys::FreeErrorData(error);
    }
}
