//! Defers a cancellation that arrived too late to prevent a commit.
//!
//! If the statement ends soon afterwards, it must succeed, or the client would repeat it. But a
//! procedure that commits in a loop spends most of its time where cancellation is too late. So the
//! request applies at the statement's next write, lock wait or commit, or else after a delay.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::pg_sys::{self, TimestampTz};

use crate::ffi::{
    RegisterTimeout, TimeoutId, USER_TIMEOUT, enable_timeout_after, get_timeout_indicator,
};

/// The delay consists of several intervals, so that a stall of the process uses up only one.
const INTERVAL_COUNT: u32 = 4;
const INTERVAL_MS: c_int = 250;

#[derive(Clone, Copy)]
struct Cancellation {
    statement_start_time: TimestampTz,
    remaining_interval_count: u32,
}

thread_local! {
    static DEFERRED_CANCELLATION: Cell<Option<Cancellation>> = const { Cell::new(None) };
    // SAFETY: only a client's backend uses this, after it has initialized its timeouts.
    static TIMEOUT_ID: TimeoutId = unsafe { RegisterTimeout(USER_TIMEOUT, request_interrupt) };
}

/// Also runs in the handler of `SIGALRM`.
extern "C" fn request_interrupt() {
    // SAFETY: the flag and the latch belong to this thread and its signal handlers.
    unsafe {
        pg_sys::InterruptPending = 1;
        pg_sys::SetLatch(pg_sys::MyLatch);
    }
}

fn get_statement_start_time() -> TimestampTz {
    // SAFETY: the function only reads a variable of this thread.
    unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
}

fn schedule_cancellation(remaining_interval_count: u32) {
    if remaining_interval_count == 0 {
        DEFERRED_CANCELLATION.set(None);
        // SAFETY: the flag belongs to this thread and its signal handlers.
        unsafe { pg_sys::QueryCancelPending = 1 };
        return request_interrupt();
    }
    DEFERRED_CANCELLATION.set(Some(Cancellation {
        statement_start_time: get_statement_start_time(),
        remaining_interval_count,
    }));
    // SAFETY: the timeout is registered.
    unsafe { enable_timeout_after(TIMEOUT_ID.with(|id| *id), INTERVAL_MS) };
}

fn get_current_cancellation() -> Option<Cancellation> {
    (DEFERRED_CANCELLATION.get())
        .filter(|cancellation| cancellation.statement_start_time == get_statement_start_time())
}

/// Defers the pending cancellation, if any.
pub(crate) fn defer_cancellation() {
    // SAFETY: the flag belongs to this thread and its signal handlers.
    unsafe {
        if pg_sys::QueryCancelPending != 0 {
            pg_sys::QueryCancelPending = 0;
            schedule_cancellation(INTERVAL_COUNT);
        }
    }
}

/// Makes the current statement's deferred cancellation, if any, pending again.
pub(crate) fn restore_cancellation() {
    if get_current_cancellation().is_some() {
        schedule_cancellation(0);
    }
}

/// Counts an interval of the delay, if one has ended.
pub(crate) fn check_cancellation_timeout() {
    if let Some(cancellation) = get_current_cancellation()
        // SAFETY: the timeout is registered.
        && unsafe { get_timeout_indicator(TIMEOUT_ID.with(|id| *id), true) }
    {
        schedule_cancellation(cancellation.remaining_interval_count - 1);
    }
}

/// A wait for storage under a buffer lock processes no interrupts, so it counts the intervals here.
pub(crate) fn check_storage_wait() {
    // SAFETY: the function only reads a variable of this thread.
    if unsafe { pg_sys::IsTransactionState() } {
        check_cancellation_timeout();
    }
}
