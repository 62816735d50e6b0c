//! The values of a scan's run-time constants.

use std::ptr;

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{ExprContext, ExprState, NodeTag};
use pgrx::prelude::*;

use super::raise_error;
use crate::nodes::{Expr, Pointer};
use crate::unguarded::run_guarded;

pub struct RuntimeConstant {
    state: Pointer<ExprState>,
    /// PostgreSQL evaluates an expression only when a row reaches it, so an error in advance must
    /// select the row path instead of ending the query. That needs a subtransaction, in which a
    /// subquery cannot run, since its executor state would outlive the resources that it holds.
    is_speculative: bool,
    /// The value for the current scan, or `None` for NULL.
    pub value: Option<pg_sys::Datum>,
}

impl RuntimeConstant {
    pub fn new(node: Expr, state: Pointer<ExprState>) -> RuntimeConstant {
        let is_infallible = matches!(
            node.get_tag(),
            NodeTag::T_Param | NodeTag::T_SQLValueFunction
        );
        RuntimeConstant {
            state,
            is_speculative: !is_infallible && !node.contains(Expr::is_executor_parameter),
            value: None,
        }
    }

    /// Sets `value`, or returns the message of an error that the row path may not raise.
    ///
    /// # Safety
    /// `context` must be that of the scan node, and the caller must follow the rules of
    /// [`crate::unguarded`].
    pub unsafe fn evaluate(&mut self, context: *mut ExprContext) -> Result<(), String> {
        // SAFETY: The caller guarantees the context and the absence of destructors.
        unsafe {
            self.value = match self.is_speculative {
                true => run_guarded(|| evaluate_in_subtransaction(self.state, context))?,
                false => evaluate_expression(self.state, context),
            };
        }
        Ok(())
    }
}

/// `ExecEvalExprSwitchContext`.
///
/// # Safety
/// `state` must be initialized for the plan node of `context`. An error jumps over the caller.
unsafe fn evaluate_expression(
    state: Pointer<ExprState>,
    context: *mut ExprContext,
) -> Option<pg_sys::Datum> {
    let mut is_null = false;
    // SAFETY: The caller guarantees the arguments.
    unsafe {
        let row_memory = (*context).ecxt_per_tuple_memory;
        let outer_memory = (&raw mut pg_sys::CurrentMemoryContext).replace(row_memory);
        let datum =
            (state.evalfunc).map(|evaluate| evaluate(state.as_ptr(), context, &mut is_null));
        pg_sys::CurrentMemoryContext = outer_memory;
        datum.filter(|_| !is_null)
    }
}

/// # Safety
/// `state` must be initialized for the plan node of `context`.
unsafe fn evaluate_in_subtransaction(
    state: Pointer<ExprState>,
    context: *mut ExprContext,
) -> Result<Option<pg_sys::Datum>, String> {
    // SAFETY: This is the sequence of a PL/pgSQL exception block. The value is in the memory of
    // `context`, which outlives the subtransaction.
    let result = unsafe {
        let (memory, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
        pg_sys::BeginInternalSubTransaction(ptr::null());
        pg_sys::CurrentMemoryContext = memory;
        let evaluate = || {
            Ok(pg_sys::ffi::pg_guard_ffi_boundary(|| {
                evaluate_expression(state, context)
            }))
        };
        let result = PgTryBuilder::new(evaluate)
            .catch_others(|error| match error {
                CaughtError::PostgresError(report) | CaughtError::ErrorReport(report) => {
                    Err((report.sql_error_code(), report.message().to_owned()))
                }
                panic => panic.rethrow(),
            })
            .execute();
        match result {
            Ok(_) => pg_sys::ReleaseCurrentSubTransaction(),
            Err(_) => pg_sys::RollbackAndReleaseCurrentSubTransaction(),
        }
        (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner) = (memory, owner);
        result
    };
    // Evaluating the expression again would not repeat these errors.
    result.map_err(|(code, message)| match code {
        PgSqlErrorCode::ERRCODE_QUERY_CANCELED
        | PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE
        | PgSqlErrorCode::ERRCODE_T_R_DEADLOCK_DETECTED
        | PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE => raise_error(code, message),
        _ => format!("an expression without columns raised an error: {message}"),
    })
}
