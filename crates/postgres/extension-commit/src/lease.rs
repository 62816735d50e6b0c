//! The lease check, which keeps a deposed writer from serving stale reads.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_log_client::read_boot_clock;
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::shared::get_shared;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// After the whole machine was paused, the streamer gets this long to renew the lease.
const MIN_WAIT: Duration = Duration::from_millis(250);
/// How long processes wait for the streamer to start.
const START_TIMEOUT: Duration = Duration::from_secs(10);

fn get_lease_expiry() -> Duration {
    Duration::from_nanos(get_shared().positions.lease_expiry.load(SeqCst))
}

/// Decides when one wait for the log majority has lasted too long.
#[derive(Default)]
pub(crate) struct MajorityWait {
    start_time: Option<Duration>,
}

impl MajorityWait {
    pub(crate) fn has_timed_out(&mut self) -> bool {
        let (now, lease_expiry) = (read_boot_clock(), get_lease_expiry());
        if now < lease_expiry {
            self.start_time = None;
            return false;
        }
        let start_time = *self.start_time.get_or_insert(now);
        if lease_expiry.is_zero() {
            return now > start_time + START_TIMEOUT;
        }
        now > (start_time + MIN_WAIT)
            .max(lease_expiry + get_shared().config.writer.majority_timeout)
    }
}

/// Raises an error unless the lease is live at some moment during the call. No other writer has
/// then committed anything, so a snapshot taken before the call is current.
pub(crate) extern "C-unwind" fn check_lease() {
    if !is_lease_live() {
        // SAFETY: the guard turns the error into a PostgreSQL error; this frame has no destructor.
        unsafe { pgrx::pgrx_extern_c_guard(wait_for_lease) };
    }
}

/// Returns an LSN that covers every commit that any writer acknowledged before the call, or `None`
/// if the lease has expired.
pub fn read_leased_visible_lsn() -> Option<Lsn> {
    let lsn = Lsn(get_shared().get_visible_lsn());
    is_lease_live().then_some(lsn)
}

fn is_lease_live() -> bool {
    read_boot_clock() < get_lease_expiry()
}

#[cold]
pub(crate) fn wait_for_lease() {
    let mut majority_wait = MajorityWait::default();
    while !is_lease_live() {
        if majority_wait.has_timed_out() {
            // With this code, libpq tries the next host of a connection string.
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW,
                "the writer's lease has expired because no majority of log nodes is reachable"
            );
        }
        crate::ffi::exit_if_postmaster_died();
        std::thread::sleep(POLL_INTERVAL);
    }
}
