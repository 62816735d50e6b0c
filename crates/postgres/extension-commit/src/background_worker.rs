//! What this crate's short-lived background workers share.

use std::time::Duration;

use pgrx::bgworkers::{
    BackgroundWorkerBuilder, BackgroundWorkerStatus, BgWorkerStartTime, DynamicBackgroundWorker,
};
use pgrx::prelude::*;

use crate::ffi::{die, exit_if_postmaster_died};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Describes a worker with database access that runs `function` of this library.
pub(crate) fn build_worker(name: &str, function: &str) -> BackgroundWorkerBuilder {
    BackgroundWorkerBuilder::new(name)
        .set_library("lakeshared")
        .set_function(function)
        .enable_spi_access()
        .set_start_time(BgWorkerStartTime::RecoveryFinished)
}

pub(crate) fn has_stopped(worker: &DynamicBackgroundWorker) -> bool {
    matches!(worker.pid(), Err(BackgroundWorkerStatus::Stopped))
}

pub(crate) fn accept_signals() {
    // SAFETY: `die` is PostgreSQL's handler for backends, which defers the exit to an interrupt check.
    unsafe {
        pg_sys::pqsignal(libc::SIGTERM, Some(die));
        pg_sys::BackgroundWorkerUnblockSignals();
    }
}

pub(crate) fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        check_for_interrupts!();
        exit_if_postmaster_died();
        std::thread::sleep(POLL_INTERVAL);
    }
}
