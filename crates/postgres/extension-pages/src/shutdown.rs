//! Keeps waits for storage from delaying a writer's shutdown.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pgrx::{PgSqlErrorCode, ereport, pg_sys};

use crate::shared_state::get_shared_state;

/// During a shutdown, storage counts as unavailable once a response is this late.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The values of `SharedState::shutdown_phase`, which starts at 0 and only grows.
const SHUTDOWN_BEGUN: u64 = 1;
const STORAGE_UNAVAILABLE: u64 = 2;

pub extern "C" fn begin_shutdown() {
    (get_shared_state().shutdown_phase).fetch_max(SHUTDOWN_BEGUN, Relaxed);
}

/// Raises an error if a response to any process has timed out during the shutdown. Processes that
/// need the same page request it one after another, so separate timeouts would add up.
pub fn check_storage_wait(wait_duration: Duration) {
    let phase = get_shared_state().shutdown_phase;
    if wait_duration >= RESPONSE_TIMEOUT && phase.load(Relaxed) == SHUTDOWN_BEGUN {
        phase.store(STORAGE_UNAVAILABLE, Relaxed);
    }
    // SAFETY: the counter and the transaction state belong to this thread.
    let can_abort = || unsafe { pg_sys::CritSectionCount == 0 && pg_sys::IsTransactionState() };
    if phase.load(Relaxed) == STORAGE_UNAVAILABLE && can_abort() {
        let message = "canceling a wait for storage because the server is shutting down";
        ereport!(ERROR, PgSqlErrorCode::ERRCODE_ADMIN_SHUTDOWN, message);
    }
}
