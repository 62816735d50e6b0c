//! The hooks in which a process waits for the log majority.
//!
//! They can run in a critical section, so they neither raise errors nor process interrupts. A wait
//! ends only when the publisher releases it or the server crashes.

use std::ffi::{c_char, c_int};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, PGPROC, TransactionId, XLogRecPtr};

use crate::ffi::{PqCommMethods, exit_if_postmaster_died, is_client_backend};
use crate::lease::MajorityWait;
use crate::shared::{get_process_number, get_shared};
use crate::slot::Commit;
use crate::throttle::is_batch;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The fields of an `ErrorResponse`. 08007 is `transaction_resolution_unknown`.
const UNKNOWN_OUTCOME_MESSAGE: &[u8] = b"SFATAL\0VFATAL\0C08007\0\
    Mterminating connection because no majority of log nodes is reachable\0\
    DIf the transaction was committing, its outcome is unknown.\0\0";

pub(crate) extern "C" fn get_flushed_lsn() -> XLogRecPtr {
    get_shared().get_visible_lsn()
}

pub(crate) extern "C" fn wait_for_flush(lsn: XLogRecPtr) {
    // SAFETY: the counters belong to this thread. Each lightweight lock holds interrupts.
    let is_critical = unsafe { pg_sys::CritSectionCount > 0 && pg_sys::InterruptHoldoffCount > 0 };
    let wait_count = &get_shared().positions.critical_wait_count;
    if is_critical {
        wait_count.fetch_add(1, SeqCst);
    }
    wait_until_visible(lsn, None);
    if is_critical {
        wait_count.fetch_sub(1, SeqCst);
    }
}

/// The slot is set before the record is inserted, and the publisher scans the slots after the
/// record is acknowledged. So it cannot pass the record without seeing the slot.
pub(crate) extern "C" fn begin_commit() {
    let shared = get_shared();
    let lower_bound = shared.positions.streamed_lsn.load(SeqCst);
    shared.wait_slots[get_process_number()].set_inserting(lower_bound);
}

pub(crate) extern "C" fn finish_commit(
    process: *mut PGPROC,
    latest_xid: TransactionId,
    lsn: XLogRecPtr,
) {
    let commit = Commit {
        process,
        latest_xid,
    };
    let start_time = Instant::now();
    wait_until_visible(lsn, Some(commit));
    // No client waits for the commit of a background worker, such as a subscription's.
    if is_client_backend() && !is_batch() {
        get_shared()
            .positions
            .pacing
            .record_commit(start_time.elapsed());
    }
}

fn wait_until_visible(lsn: XLogRecPtr, commit: Option<Commit>) {
    let shared = get_shared();
    let slot = &shared.wait_slots[get_process_number()];
    slot.set_waiting(lsn, commit);
    shared.send_request();
    let mut majority_wait = MajorityWait::default();
    while !slot.wait_for_release(CHECK_INTERVAL) {
        exit_if_postmaster_died();
        if majority_wait.has_timed_out() {
            disconnect_client();
        }
    }
    slot.wake_delegated_slots();
}

/// Tells the client that its outcome is unknown, and closes the connection. The backend exits at
/// its first interrupt check after the wait.
pub(crate) fn disconnect_client() {
    // SAFETY: these variables belong to this thread. The socket is non-blocking, and the message is
    // queued only into an empty send buffer, so no call waits for the client or raises an error.
    unsafe {
        if pg_sys::MyProcPort.is_null() || pg_sys::ClientConnectionLost != 0 {
            return;
        }
        let methods = &*PqCommMethods;
        (methods.flush_if_writable)();
        if !(methods.is_send_pending)() {
            let message = UNKNOWN_OUTCOME_MESSAGE;
            (methods.put_message)(b'E' as c_char, message.as_ptr().cast(), message.len());
            (methods.flush_if_writable)();
        }
        // The socket is the first member of `Port`, which pgrx leaves opaque.
        libc::shutdown(*pg_sys::MyProcPort.cast::<c_int>(), libc::SHUT_RDWR);
        pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
        pg_sys::ClientConnectionLost = 1;
        pg_sys::InterruptPending = 1;
    }
}
