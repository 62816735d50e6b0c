//! The lease check, which keeps a deposed writer from serving stale reads.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_log_client::read_boot_clock;
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::outcome::refuse_statement;
use crate::shared::get_shared;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// After the whole machine was paused, the streamer gets this long to renew the lease.
const MIN_WAIT: Duration = Duration::from_millis(250);
/// How long processes wait for the streamer to start.
const START_TIMEOUT: Duration = Duration::from_secs(10);

fn get_lease_expiry() -> Duration {
    Duration::from_nanos(get_shared().positions.lease_expiry.load(SeqCst))
}

/// Returns whether writes are refused because the log accepts no WAL, although it renews the lease.
pub fn is_log_stalled() -> bool {
    get_shared().positions.is_log_stalled.load(SeqCst)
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
            return is_log_stalled();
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
/// then committed anything, so a later snapshot has every commit acknowledged before the call.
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

/// Raises an error unless the log can be expected to accept new WAL.
pub(crate) fn wait_for_writable_log() {
    wait_for_lease();
    if is_log_stalled() {
        raise_majority_error();
    }
}

/// Raises an error unless the lease is live, or is renewed within `writer.majority_timeout`.
pub fn wait_for_lease() {
    let mut majority_wait = MajorityWait::default();
    while !is_lease_live() {
        if majority_wait.has_timed_out() {
            raise_majority_error();
        }
        crate::ffi::exit_if_postmaster_died();
        check_for_interrupts!();
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cold]
pub(crate) fn raise_majority_error() -> ! {
    refuse_statement(match is_log_stalled() {
        true => "no majority of log nodes accepts new WAL, or an earlier commit is stalled",
        false => "the writer's lease has expired because no majority of log nodes is reachable",
    })
}
