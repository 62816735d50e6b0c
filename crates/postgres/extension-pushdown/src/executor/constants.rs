//! The values of a scan's run-time constants.

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{ExprContext, ExprState, NodeTag};
use pgrx::prelude::*;

use crate::nodes::{Expr, Pointer};
use crate::translate::{ConstantValue, is_pure_expression};
use crate::unguarded::{self, run_guarded};

pub struct RuntimeConstant {
    state: Pointer<ExprState>,
    context: Pointer<ExprContext>,
    /// Whether only a subquery can make it raise an error.
    is_infallible: bool,
    /// See [`is_pure_expression`].
    is_pure: bool,
    /// The results of subqueries and the outer references in it, unless they are harmless.
    parameter_ids: Vec<i32>,
    harmless_parameter_ids: Vec<i32>,
    /// The value for the current scan.
    pub value: ConstantValue,
}

impl RuntimeConstant {
    /// # Safety
    /// `state` must be initialized for the plan node of `context`.
    pub unsafe fn new(
        state: Pointer<ExprState>,
        context: Pointer<ExprContext>,
        harmless_parameter_ids: &[i32],
    ) -> RuntimeConstant {
        // SAFETY: An expression state refers to its expression.
        let node = unsafe { Expr::new(state.read().expr) };
        let parameters = node.find_all(Expr::is_executor_parameter).into_iter();
        let (harmless_parameter_ids, parameter_ids) = (parameters
            .filter_map(Expr::get_executor_parameter_id))
        .partition(|id| harmless_parameter_ids.contains(id));
        RuntimeConstant {
            state,
            context,
            is_infallible: matches!(
                node.get_tag(),
                NodeTag::T_Param | NodeTag::T_SQLValueFunction
            ),
            is_pure: is_pure_expression(node),
            parameter_ids,
            harmless_parameter_ids,
            value: ConstantValue::Missing,
        }
    }

    /// Returns whether the evaluation waits for a row that needs the value.
    pub fn is_missing(&self) -> bool {
        matches!(self.value, ConstantValue::Missing)
    }

    /// Returns whether an evaluation can start a subquery.
    fn has_pending_subquery(&self) -> bool {
        let parameters = self.context.read().ecxt_param_exec_vals;
        // SAFETY: The executor has an element for each parameter ID.
        (self.parameter_ids.iter())
            .any(|&id| unsafe { !(*parameters.add(id as usize)).execPlan.is_null() })
    }

    /// Sets `value` before any row needs it, if that can have no visible effect. So it starts only
    /// harmless subqueries, and runs no user code.
    ///
    /// # Safety
    /// The caller must follow the rules of [`crate::unguarded`].
    pub unsafe fn evaluate_speculatively(&mut self) {
        self.value = ConstantValue::Missing;
        if self.has_pending_subquery() {
            return;
        }
        // SAFETY: The caller guarantees the absence of destructors.
        unsafe {
            if self.is_infallible {
                return self.evaluate();
            }
            // Any check for interrupts can raise a parallel worker's error, which must not be caught.
            if !self.is_pure || run_guarded(|| pg_sys::ParallelContextActive()) {
                return;
            }
            // An error inside a subquery must not be caught, because it leaves more than memory.
            for &id in &self.harmless_parameter_ids {
                let plan = (*self.context.read().ecxt_param_exec_vals.add(id as usize)).execPlan;
                if !plan.is_null() {
                    unguarded::ExecSetParamPlan(plan.cast(), self.context.as_ptr());
                }
            }
            self.value =
                run_guarded(|| evaluate_pure_expression(self.state, self.context.as_ptr()));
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

/// Returns whether built-in functions reject an argument with `code`. No interrupt, lock wait or
/// page read raises one of these.
fn is_argument_error(code: PgSqlErrorCode) -> bool {
    use PgSqlErrorCode::*;
    /// `ERRCODE_TO_CATEGORY`.
    const CLASS_MASK: isize = (1 << 12) - 1;
    code as isize & CLASS_MASK == ERRCODE_DATA_EXCEPTION as isize
        || matches!(
            code,
            ERRCODE_FEATURE_NOT_SUPPORTED
                | ERRCODE_PROGRAM_LIMIT_EXCEEDED
                | ERRCODE_SYNTAX_ERROR
                | ERRCODE_UNDEFINED_OBJECT
        )
}

/// The value is `Failed` if a function rejects its arguments. Any other error is raised.
///
/// An executor node must not start a subtransaction, because committing one fails in parallel mode.
/// None is needed here: an argument error leaves only memory, which belongs to `context`.
///
/// # Safety
/// `state` must be initialized for the plan node of `context`, and satisfy [`is_pure_expression`].
unsafe fn evaluate_pure_expression(
    state: Pointer<ExprState>,
    context: *mut ExprContext,
) -> ConstantValue {
    // SAFETY: The caller guarantees the arguments.
    let evaluate = || unsafe {
        ConstantValue::Known(pg_sys::ffi::pg_guard_ffi_boundary(|| {
            evaluate_expression(state, context)
        }))
    };
    PgTryBuilder::new(evaluate)
        .catch_others(|error| match error {
            CaughtError::PostgresError(report) if is_argument_error(report.sql_error_code()) => {
                ConstantValue::Failed
            }
            error => error.rethrow(),
        })
        .execute()
}
