//! The wait until storage has the WAL of a snapshot that outlasts its statement.
//!
//! Storage follows the log in larger batches than a reader. Without this wait, a log outage right
//! after a snapshot would leave its transaction or cursor without pages.

use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lakeshared_extension_pages::storage::use_client;
use lakeshared_storage_client::{ReadPosition, Request, Ticket};
use lakeshared_types::{Lsn, RelationId};
use pgrx::prelude::*;

use crate::shared::get_shared;
use crate::{freshness, settings};

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter wait for storage, such as a read from the object store, must not depend on the writer.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(3);

thread_local! {
    static AWAITED_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// The highest LSN for which [`require_storage_or_writer`] has reached storage or a writer.
    static CHECKED_LSN: Cell<Lsn> = const { Cell::new(Lsn::INVALID) };
    /// The unanswered requests. A cancellation leaves them to the next call.
    static TICKETS: RefCell<Vec<Ticket>> = const { RefCell::new(Vec::new()) };
}

/// Returns `None` unless this is a parallel worker.
pub(crate) fn find_leader_number() -> Option<pg_sys::ProcNumber> {
    // SAFETY: the backend has a `PGPROC`, and a parallel worker has joined its leader's lock group.
    unsafe {
        let leader = (*pg_sys::MyProc).lockGroupLeader;
        (!leader.is_null() && leader != pg_sys::MyProc)
            .then(|| leader.offset_from((*pg_sys::ProcGlobal).allProcs) as pg_sys::ProcNumber)
    }
}

/// A parallel worker gets the flag of its leader.
fn get_freshness_flag() -> &'static AtomicU64 {
    // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
    let process_number = find_leader_number().unwrap_or(unsafe { pg_sys::MyProcNumber });
    &get_shared().freshness_flags[process_number as usize]
}

/// Records whether the current statement needs a writer. A cursor or an open transaction does not.
pub(crate) fn set_needs_freshness(needs_freshness: bool) {
    get_freshness_flag().store(needs_freshness.into(), SeqCst);
}

/// It ends without an error after `lakeshared.freshness_timeout`, because the snapshot may never
/// need a page of the shard that lags.
pub(crate) fn wait_for_storage(lsn: Lsn) {
    if lsn > AWAITED_LSN.get() {
        wait_for_shards(lsn, settings::get_freshness_timeout());
        AWAITED_LSN.set(lsn);
    }
}

/// Like [`wait_for_storage`], but raises an error after the timeout unless a writer has a valid lease.
/// It does nothing in a statement that needs no writer, whose privilege check can use cached rows.
pub(crate) fn require_storage_or_writer(lsn: Lsn) {
    if get_freshness_flag().load(SeqCst) != 0 && lsn > CHECKED_LSN.get() {
        if !wait_for_shards(lsn, get_freshness_check_delay()) {
            freshness::wait_for_fresh_lsn();
        }
        CHECKED_LSN.set(lsn);
    }
}

/// Returns whether each shard has `lsn` within `lakeshared.freshness_timeout`.
pub(crate) fn has_reached_storage(lsn: Lsn) -> bool {
    wait_for_shards(lsn, get_freshness_check_delay())
}

fn get_freshness_check_delay() -> Duration {
    settings::get_freshness_timeout().max(MIN_WAIT_DURATION)
}

/// Returns whether each shard answered within `timeout`.
fn wait_for_shards(lsn: Lsn, timeout: Duration) -> bool {
    cancel_requests();
    // A shard answers this from memory, once it has applied `lsn`.
    let request = Request::Descriptor {
        relation: RelationId {
            tablespace: 0,
            database: 0,
            relfilenumber: 0,
        },
        position: ReadPosition::at_or_after(lsn),
    };
    TICKETS.set(use_client(|client| {
        let shards = client.get_shard_layout().list_shards();
        shards
            .map(|shard| client.enqueue_request(shard, request.clone()))
            .collect()
    }));
    let deadline = Instant::now() + timeout;
    while let Some(ticket) = TICKETS.with_borrow(|tickets| tickets.last().copied())
        && Instant::now() < deadline
    {
        if use_client(|client| client.poll_response(ticket, INTERRUPT_CHECK_INTERVAL)).is_some() {
            TICKETS.with_borrow_mut(Vec::pop);
        }
        check_for_interrupts!();
    }
    let is_answered = TICKETS.with_borrow(Vec::is_empty);
    cancel_requests();
    is_answered
}

/// A statement can get its LSN between the start of a log outage and the end of the writer's lease.
/// If it then waits for WAL that storage lacks, it fails like the statements that arrive later.
pub(crate) fn check_page_wait(wait_duration: Duration) {
    if wait_duration >= get_freshness_check_delay()
        // SAFETY: this reads the backend's own state.
        && unsafe { pg_sys::IsTransactionState() }
        && get_freshness_flag().load(SeqCst) != 0
    {
        freshness::wait_for_fresh_lsn();
    }
}

fn cancel_requests() {
    for ticket in TICKETS.take() {
        use_client(|client| client.cancel_request(ticket));
    }
}
