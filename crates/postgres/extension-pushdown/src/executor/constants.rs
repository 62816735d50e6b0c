//! The values of a scan's run-time constants.

use std::ptr;

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{ExprContext, ExprState, NodeTag};
use pgrx::prelude::*;

use super::raise_error;
use crate::nodes::{Expr, Pointer};
use crate::translate::ConstantValue;
use crate::unguarded::run_guarded;

pub struct RuntimeConstant {
    state: Pointer<ExprState>,
    context: Pointer<ExprContext>,
    /// Whether only a subquery can make it raise an error.
    is_infallible: bool,
    /// The results of subqueries and the outer references in it.
    parameter_ids: Vec<i32>,
    /// The value for the current scan.
    pub value: ConstantValue,
    /// It is set if the value is missing because of an error.
    pub error_message: Option<String>,
}

impl RuntimeConstant {
    /// # Safety
    /// `state` must be initialized for the plan node of `context`.
    pub unsafe fn new(state: Pointer<ExprState>, context: Pointer<ExprContext>) -> RuntimeConstant {
        // SAFETY: An expression state refers to its expression.
        let node = unsafe { Expr::new(state.read().expr) };
        let parameters = node.find_all(Expr::is_executor_parameter).into_iter();
        RuntimeConstant {
            state,
            context,
            is_infallible: matches!(
                node.get_tag(),
                NodeTag::T_Param | NodeTag::T_SQLValueFunction
            ),
            parameter_ids: parameters
                .filter_map(Expr::get_executor_parameter_id)
                .collect(),
            value: ConstantValue::Missing,
            error_message: None,
        }
    }

    /// Returns whether an evaluation can start a subquery.
    pub fn has_pending_subquery(&self) -> bool {
        let parameters = self.context.read().ecxt_param_exec_vals;
        // SAFETY: The executor has an element for each parameter ID.
        (self.parameter_ids.iter())
            .any(|&id| unsafe { !(*parameters.add(id as usize)).execPlan.is_null() })
    }

    /// Sets `value`, unless that can raise an error before a row needs it. Catching an error takes
    /// a subtransaction, in which a subquery cannot run, since its executor state would outlive the
    /// resources that it holds.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn evaluate_speculatively(&mut self) {
        (self.value, self.error_message) = (ConstantValue::Missing, None);
        if self.has_pending_subquery() {
            return;
        }
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe {
            if self.is_infallible {
                return self.evaluate();
            }
            match run_guarded(|| evaluate_in_subtransaction(self.state, self.context.as_ptr())) {
                Ok(value) => self.value = ConstantValue::Known(value),
                Err(message) => self.error_message = Some(message),
            }
        }
    }

    /// Sets `value`, or raises the error of the expression.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn evaluate(&mut self) {
        // SAFETY: The caller guarantees the absence of destructors.
        let value = unsafe { evaluate_expression(self.state, self.context.as_ptr()) };
        self.value = ConstantValue::Known(value);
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
            (state.read().evalfunc).map(|evaluate| evaluate(state.as_ptr(), context, &mut is_null));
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
