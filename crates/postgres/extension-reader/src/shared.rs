//! The state that the startup process shares with the backends.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use lakeshared_config::NodeContext;
use lakeshared_extension_ffi::shared_memory::{Notifier, map_words, share_value};
use lakeshared_extension_pages::written_lsn::WrittenLsnTable;
use lakeshared_net::{RecentTerms, share_recent_terms};
use lakeshared_types::Lsn;
use pgrx::pg_sys;

use crate::commit_times::CommitTimes;
use crate::end_lsns::EndLsnTable;
use crate::fork_sizes::ForkSizes;
use crate::invalidations::InvalidationLog;

/// A change to one page makes the cached copies of the pages that share its slot obsolete.
const WRITTEN_LSN_SLOT_COUNT: usize = 1 << 23;
/// Of the forks that share a slot, all but the last changed one get their sizes from storage.
const FORK_SIZE_SLOT_COUNT: usize = 1 << 18;
/// `MAX_BACKENDS`. The actual number is not known yet when libraries are loaded.
const MAX_BACKEND_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct AtomicLsn(AtomicU64);

impl AtomicLsn {
    pub(crate) fn get_lsn(&self) -> Lsn {
        Lsn(self.0.load(SeqCst))
    }

    pub(crate) fn set_lsn(&self, lsn: Lsn) {
        self.0.store(lsn.0, SeqCst);
    }
}

/// Requests from backends to a thread of the startup process, which answers many at once.
#[derive(Default)]
pub(crate) struct RequestCounter {
    request_count: AtomicU64,
    answered_count: AtomicU64,
    notifier: Notifier,
}

impl RequestCounter {
    /// Returns a function that tells whether work that began after the call has finished.
    pub(crate) fn send_request(&self) -> impl Fn() -> bool {
        let request_number = self.request_count.fetch_add(1, SeqCst) + 1;
        self.notifier.notify_all();
        move || self.answered_count.load(SeqCst) >= request_number
    }

    /// Returns true if a request is open. Otherwise it sleeps for at most `timeout`.
    pub(crate) fn wait_for_request(&self, timeout: Duration) -> bool {
        let has_request = || self.get_request_count() > self.answered_count.load(SeqCst);
        self.notifier.check_or_wait(has_request, timeout)
    }

    pub(crate) fn get_request_count(&self) -> u64 {
        self.request_count.load(SeqCst)
    }

    /// `request_count` must have been read before the work began.
    pub(crate) fn answer_requests(&self, request_count: u64) {
        self.answered_count.store(request_count, SeqCst);
    }
}

#[derive(Default)]
pub(crate) struct Positions {
    /// The LSN of the base backup.
    pub(crate) start_lsn: AtomicLsn,
    /// All shared tables reflect the log through this LSN.
    pub(crate) replay_lsn: AtomicLsn,
    /// The next full XID at `replay_lsn` or later.
    pub(crate) next_xid: AtomicU64,
    /// The end of the last record that changed a page in the original file of a system catalog.
    pub(crate) catalog_write_lsn: AtomicLsn,
    /// An LSN that each shard has applied. It is polled, so it can be older than any shard.
    pub(crate) storage_lsn: AtomicLsn,
    /// A new view below this LSN uses the archive.
    pub(crate) history_floor: AtomicLsn,
    /// See `SystemState::get_min_client_lsn`.
    pub(crate) min_client_lsn: AtomicLsn,
    pub(crate) freshness_requests: RequestCounter,
    /// The writer's visible LSN, which answers `freshness_requests`.
    pub(crate) writer_lsn: AtomicLsn,
    pub(crate) pin_requests: RequestCounter,
    /// Garbage collection keeps the history of each hold from this LSN on. It answers `pin_requests`.
    pub(crate) protected_lsn: AtomicLsn,
    /// Follows each answer, and each change of `replay_lsn`.
    pub(crate) progress_notifier: Notifier,
}

pub(crate) struct Shared {
    pub(crate) node: &'static NodeContext,
    /// Distinguishes this postmaster from other readers and from its predecessors.
    pub(crate) instance_id: u64,
    pub(crate) positions: &'static Positions,
    pub(crate) written_lsns: WrittenLsnTable<'static>,
    pub(crate) fork_sizes: ForkSizes,
    pub(crate) end_lsns: EndLsnTable,
    pub(crate) invalidations: InvalidationLog,
    pub(crate) commit_times: CommitTimes,
    /// The number of OIDs that the sessions have assigned to temporary objects.
    pub(crate) private_oid_count: &'static AtomicU32,
    /// By process number: the LSN of the backend's view, then the lowest LSN that it reads at with the
    /// reader's own history, and with the archive, or 0.
    backend_lsns: &'static [[AtomicU64; 3]],
    /// By process number: 1 if the backend's statement needs a writer, or else 0.
    pub(crate) freshness_flags: &'static [AtomicU64],
}

static SHARED: OnceLock<Shared> = OnceLock::new();

/// Returns `None` on a writer.
pub(crate) fn find_shared() -> Option<&'static Shared> {
    SHARED.get()
}

pub(crate) fn get_shared() -> &'static Shared {
    find_shared().expect("this node is a reader")
}

impl Shared {
    pub(crate) fn create(node: &'static NodeContext) -> io::Result<()> {
        share_recent_terms(share_value(RecentTerms::default())?);
        let shared = Shared {
            node,
            instance_id: rand::random(),
            positions: share_value(Positions::default())?,
            written_lsns: WrittenLsnTable::new(map_words(WRITTEN_LSN_SLOT_COUNT, None)?),
            fork_sizes: ForkSizes::create(FORK_SIZE_SLOT_COUNT)?,
            end_lsns: EndLsnTable::create(&node.data_directory)?,
            invalidations: InvalidationLog::create()?,
            commit_times: CommitTimes::create(&node.data_directory)?,
            private_oid_count: share_value(AtomicU32::new(0))?,
            backend_lsns: map_words(3 * MAX_BACKEND_COUNT, None)?.as_chunks().0,
            freshness_flags: map_words(MAX_BACKEND_COUNT, None)?,
        };
        SHARED.get_or_init(|| shared);
        Ok(())
    }

    pub(crate) fn get_view_slot(&self, process_number: pg_sys::ProcNumber) -> &'static AtomicU64 {
        &self.backend_lsns[process_number as usize][0]
    }

    pub(crate) fn get_hold_slot(&self, process_number: pg_sys::ProcNumber) -> &'static AtomicU64 {
        &self.backend_lsns[process_number as usize][1]
    }

    pub(crate) fn get_archive_slot(
        &self,
        process_number: pg_sys::ProcNumber,
    ) -> &'static AtomicU64 {
        &self.backend_lsns[process_number as usize][2]
    }

    /// Returns the lowest LSN that a backend holds, or else the replay LSN.
    pub(crate) fn find_oldest_lsn(&self) -> Lsn {
        let replay_lsn = self.positions.replay_lsn.get_lsn();
        replay_lsn.min(self.find_oldest_hold().unwrap_or(Lsn::MAX))
    }

    pub(crate) fn find_oldest_hold(&self) -> Option<Lsn> {
        self.list_holds().min()
    }

    pub(crate) fn list_holds(&self) -> impl Iterator<Item = Lsn> {
        list_slot_lsns(|number| self.get_hold_slot(number))
    }

    /// Returns the process IDs of the backends whose hold is below `lsn`.
    pub(crate) fn list_holders_below(&self, lsn: Lsn) -> impl Iterator<Item = libc::pid_t> {
        list_process_numbers().filter_map(move |number| {
            let process_id = get_process_id(number)?;
            let held_lsn = Lsn(self.get_hold_slot(number).load(SeqCst));
            (held_lsn != Lsn::INVALID && held_lsn < lsn).then_some(process_id)
        })
    }

    pub(crate) fn find_oldest_archive_hold(&self) -> Option<Lsn> {
        list_slot_lsns(|number| self.get_archive_slot(number)).min()
    }
}

fn list_slot_lsns(
    get_slot: impl Fn(pg_sys::ProcNumber) -> &'static AtomicU64,
) -> impl Iterator<Item = Lsn> {
    let lsns = list_process_numbers().map(move |number| Lsn(get_slot(number).load(SeqCst)));
    lsns.filter(|&lsn| lsn != Lsn::INVALID)
}

fn list_process_numbers() -> std::ops::Range<pg_sys::ProcNumber> {
    // SAFETY: the postmaster sets this once, before it forks.
    0..unsafe { pg_sys::MaxBackends }
}

/// Returns `None` unless a backend has `process_number`.
pub(crate) fn get_process_id(process_number: pg_sys::ProcNumber) -> Option<libc::pid_t> {
    // SAFETY: `allProcs` has an entry for each process number. Its owner can change `pid` at any time.
    let read_process_id = || unsafe {
        let process = (*pg_sys::ProcGlobal).allProcs.add(process_number as usize);
        (&raw const (*process).pid).read_volatile()
    };
    let is_valid = list_process_numbers().contains(&process_number);
    (is_valid.then(read_process_id)).filter(|&process_id| process_id > 0)
}

/// Like `pg_terminate_backend`, but any thread can call it. It ignores a process that is no backend.
pub(crate) fn terminate_backend(process_id: libc::pid_t, reason: &str) {
    if list_process_numbers().any(|number| get_process_id(number) == Some(process_id)) {
        tracing::warn!(process_id, "terminating a session because {reason}");
        // SAFETY: the call only sends a signal.
        unsafe { libc::kill(process_id, libc::SIGTERM) };
    }
}
