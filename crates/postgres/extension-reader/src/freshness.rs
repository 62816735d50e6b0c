//! The wait until replay covers every commit that was acknowledged before a statement arrived.

use std::cell::Cell;
use std::time::{Duration, Instant};

use lakeshared_config::{NodeConfig, Role};
use lakeshared_net::{Connection, NetError};
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::shared::{Shared, get_shared};
use crate::writer_endpoint::{FRESHNESS_SERVICE, PREAMBLE};
use crate::{ffi, settings};

/// Bounds the time that a paused writer delays the search for its successor.
const WRITER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

thread_local! {
    static LAST_FRESH_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
}

/// Returns the last result of a wait in this module. No query of the session has used a later LSN.
pub(crate) fn get_last_fresh_lsn() -> Lsn {
    LAST_FRESH_LSN.get()
}

fn record_fresh_lsn() -> Lsn {
    LAST_FRESH_LSN.set(get_shared().positions.replay_lsn.get_lsn());
    LAST_FRESH_LSN.get()
}

/// Returns a replay LSN that covers every commit acknowledged before the call, or raises an error.
pub(crate) fn wait_for_fresh_lsn() -> Lsn {
    let start_time = Instant::now();
    let is_answered = get_shared().positions.freshness_requests.send_request();
    wait_for_progress(start_time, is_answered, || {
        "no writer with a valid lease is reachable".to_owned()
    });
    wait_for_replay(start_time, get_shared().positions.writer_lsn.get_lsn())
}

/// Like [`wait_for_fresh_lsn`], but returns the replay LSN if no writer answers in `WRITER_TIMEOUT`.
/// It asks again while replay lags, because a writer answers in a log outage until its lease expires.
pub(crate) fn wait_for_newest_known_lsn() -> Lsn {
    let (positions, start_time) = (get_shared().positions, Instant::now());
    let mut first_writer_lsn = None;
    while wait_with_writer_timeout(positions.freshness_requests.send_request()) {
        let writer_lsn = *first_writer_lsn.get_or_insert(positions.writer_lsn.get_lsn());
        if start_time.elapsed() >= settings::get_freshness_timeout()
            || wait_with_writer_timeout(|| positions.replay_lsn.get_lsn() >= writer_lsn)
        {
            return wait_for_replay(start_time, writer_lsn);
        }
    }
    record_fresh_lsn()
}

/// Returns whether `is_ready` returned true within `WRITER_TIMEOUT`.
fn wait_with_writer_timeout(is_ready: impl Fn() -> bool) -> bool {
    let (notifier, start_time) = (&get_shared().positions.progress_notifier, Instant::now());
    while !notifier.check_or_wait(&is_ready, INTERRUPT_CHECK_INTERVAL) {
        check_for_interrupts!();
        if start_time.elapsed() >= WRITER_TIMEOUT {
            return false;
        }
    }
    true
}

fn wait_for_replay(start_time: Instant, writer_lsn: Lsn) -> Lsn {
    let positions = get_shared().positions;
    let get_replay_lsn = || positions.replay_lsn.get_lsn();
    wait_for_progress(
        start_time,
        || get_replay_lsn() >= writer_lsn,
        || {
            format!(
                "replay is at {}, but the writer is at {writer_lsn}",
                get_replay_lsn()
            )
        },
    );
    record_fresh_lsn()
}

/// Waits until the reader has replayed the log through `lsn`, which is committed, or raises an error.
pub(crate) fn wait_for_lsn(lsn: Lsn) {
    let positions = get_shared().positions;
    let get_replay_lsn = || positions.replay_lsn.get_lsn();
    wait_for_progress(
        Instant::now(),
        || get_replay_lsn() >= lsn,
        || {
            format!(
                "replay is at {}, but the snapshot is at {lsn}",
                get_replay_lsn()
            )
        },
    );
}

/// Processes interrupts while it waits.
pub(crate) fn wait_for_progress(
    start_time: Instant,
    is_ready: impl Fn() -> bool,
    describe_obstacle: impl Fn() -> String,
) {
    let notifier = &get_shared().positions.progress_notifier;
    while !notifier.check_or_wait(&is_ready, INTERRUPT_CHECK_INTERVAL) {
        check_for_interrupts!();
        let timeout = settings::get_freshness_timeout();
        if start_time.elapsed() >= timeout && !is_ready() {
            let reason = describe_obstacle();
            // With this code, libpq tries the next host of a connection string.
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_CANNOT_CONNECT_NOW,
                format!("the reader could not establish freshness within {timeout:?}: {reason}")
            );
        }
        // SAFETY: the first function only reads a pipe, and the second has no preconditions.
        unsafe {
            if start_time.elapsed() >= INTERRUPT_CHECK_INTERVAL && !ffi::PostmasterIsAliveInternal()
            {
                libc::_exit(2);
            }
        }
    }
}

/// Sends one request to the writer for all backends that asked before it is sent.
pub(crate) fn answer_requests(shared: &Shared) -> ! {
    lakeshared_log_client::watch_writer_terms();
    loop {
        for writer in &shared.node.config.list_known_nodes(Role::Writer) {
            if let Err(error) = answer_requests_from(shared, writer) {
                tracing::debug!(writer.name, %error, "cannot get the visible LSN");
            }
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

/// Returns when `writer` has no valid lease.
fn answer_requests_from(shared: &Shared, writer: &NodeConfig) -> Result<(), NetError> {
    let positions = shared.positions;
    let requests = &positions.freshness_requests;
    let wait_for_request = || while !requests.wait_for_request(WRITER_TIMEOUT) {};
    wait_for_request();
    let mut connection = Connection::connect_with_preamble(
        &writer.address,
        &PREAMBLE,
        FRESHNESS_SERVICE,
        &shared.node.config.get_credentials(),
        WRITER_TIMEOUT,
    )?;
    loop {
        let request_count = requests.get_request_count();
        connection.sender.send(&())?;
        let Some(lsn) = connection.receiver.receive_within(WRITER_TIMEOUT)? else {
            return Ok(());
        };
        positions.writer_lsn.set_lsn(lsn);
        requests.answer_requests(request_count);
        positions.progress_notifier.notify_all();
        wait_for_request();
    }
}
