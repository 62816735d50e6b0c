//! Answers the client of a backend that waits for another process while the log has no majority.
//!
//! That process may be waiting for a WAL flush, and then releases nothing until a majority returns.

use std::cell::{Cell, RefCell};

use pgrx::pg_sys::WaitEventIPC::{WAIT_EVENT_BUFFER_IO, WAIT_EVENT_SYNC_REP};
use pgrx::pg_sys::{self, PG_WAIT_BUFFERPIN, PG_WAIT_IPC, PG_WAIT_LOCK, PG_WAIT_LWLOCK};

use crate::cancellation::restore_cancellation;
use crate::ffi::can_process_interrupts;
use crate::lease::{MajorityWait, raise_majority_error};
use crate::unconfirmed_stop::wait_at_stop_barrier;
use crate::wait::disconnect_client;

const WAIT_CLASS_MASK: u32 = 0xFF00_0000;

thread_local! {
    static MAJORITY_WAIT: RefCell<MajorityWait> = RefCell::default();
    static IS_ERROR_PENDING: Cell<bool> = const { Cell::new(false) };
}

fn has_timed_out() -> bool {
    MAJORITY_WAIT.with_borrow_mut(MajorityWait::has_timed_out)
}

pub(crate) extern "C" fn check_wait(wait_event: u32, is_first_call: bool) {
    // SAFETY: the variable belongs to this thread.
    if unsafe { pg_sys::MyProcPort.is_null() } {
        if is_lock_or_flush_wait(wait_event) {
            wait_at_stop_barrier();
        }
        return;
    }
    if is_first_call {
        MAJORITY_WAIT.set(MajorityWait::default());
    }
    if wait_event & WAIT_CLASS_MASK == PG_WAIT_LOCK {
        restore_cancellation();
    }
    if is_lock_or_flush_wait(wait_event) {
        wait_at_stop_barrier();
    }
    if !has_timed_out() {
        return;
    }
    let worker_events = list_worker_wait_events();
    let is_blocked = is_lock_or_flush_wait(wait_event)
        || (wait_event & WAIT_CLASS_MASK == PG_WAIT_IPC && worker_events.is_empty());
    let has_blocked_worker = worker_events.into_iter().any(is_lock_or_flush_wait);
    if has_blocked_worker || (is_blocked && !can_process_interrupts()) {
        disconnect_client();
        wait_at_stop_barrier();
    } else if is_blocked {
        IS_ERROR_PENDING.set(true);
        // SAFETY: the flag and the latch belong to this process.
        unsafe {
            pg_sys::InterruptPending = 1;
            pg_sys::SetLatch(pg_sys::MyLatch);
        }
    }
}

fn is_lock_or_flush_wait(wait_event: u32) -> bool {
    matches!(wait_event, WAIT_EVENT_BUFFER_IO | WAIT_EVENT_SYNC_REP)
        || matches!(
            wait_event & WAIT_CLASS_MASK,
            PG_WAIT_LWLOCK | PG_WAIT_LOCK | PG_WAIT_BUFFERPIN
        )
}

/// Returns the wait event, or zero, of each parallel worker of this backend.
fn list_worker_wait_events() -> Vec<u32> {
    // SAFETY: `allProcs` has `allProcCount` entries in shared memory, which their owners can change.
    unsafe {
        (0..(*pg_sys::ProcGlobal).allProcCount as usize)
            .map(|index| (*pg_sys::ProcGlobal).allProcs.add(index))
            .filter(|&process| {
                let leader = (&raw const (*process).lockGroupLeader).read_volatile();
                leader == pg_sys::MyProc && process != leader
            })
            .map(|process| (&raw const (*process).wait_event_info).read_volatile())
            .collect()
    }
}

pub(crate) fn raise_pending_error() {
    if IS_ERROR_PENDING.take() && has_timed_out() {
        // The next wait with the same event counts as a continuation, and has no first call.
        MAJORITY_WAIT.take();
        // A WAL sender waits for locks outside a transaction, so no abort would leave the queue.
        // SAFETY: `ProcessInterrupts` makes the same call before its own errors.
        unsafe { pg_sys::LockErrorCleanup() };
        raise_majority_error();
    }
}

pub(crate) fn end_transaction() {
    IS_ERROR_PENDING.set(false);
}
