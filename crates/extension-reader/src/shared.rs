//! The state that the startup process shares with the backends.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use lakeshared_config::NodeContext;
use lakeshared_extension_pages::written_lsn::WrittenLsnTable;
use lakeshared_types::Lsn;
use pgrx::pg_sys;

use crate::commit_times::CommitTimes;
use crate::end_lsns::EndLsnTable;
use crate::invalidations::InvalidationLog;
use crate::memory::{Notifier, map_words, share_value};

/// A change to one page makes the cached copies of the pages that share its slot obsolete.
const WRITTEN_LSN_SLOT_COUNT: usize = 1 << 23;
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

#[derive(Default)]
pub(crate) struct Positions {
    /// The LSN of the base backup.
    pub(crate) start_lsn: AtomicLsn,
    /// All shared tables reflect the log through this LSN.
    pub(crate) replay_lsn: AtomicLsn,
    /// The next full XID at `replay_lsn` or later.
    pub(crate) next_xid: AtomicU64,
    /// No new view may be below this LSN.
    pub(crate) history_floor: AtomicLsn,
    /// Set once the floor has been lowered to cover the retained log before `start_lsn`.
    pub(crate) is_history_loaded: AtomicBool,
    /// Counts the backends' requests for the writer's visible LSN.
    pub(crate) request_count: AtomicU64,
    /// `writer_lsn` was asked for after this many requests had been made.
    pub(crate) answered_count: AtomicU64,
    pub(crate) writer_lsn: AtomicLsn,
    pub(crate) request_notifier: Notifier,
    /// Follows each change of `replay_lsn`, `answered_count` and `is_history_loaded`.
    pub(crate) progress_notifier: Notifier,
}

pub(crate) struct Shared {
    pub(crate) node: &'static NodeContext,
    pub(crate) positions: &'static Positions,
    pub(crate) written_lsns: WrittenLsnTable<'static>,
    pub(crate) end_lsns: EndLsnTable,
    pub(crate) invalidations: InvalidationLog,
    /// The commits through `start_lsn`, and those after it.
    pub(crate) earlier_commits: CommitTimes,
    pub(crate) later_commits: CommitTimes,
    /// By process number: the LSN of the backend's view, and the lowest LSN that it reads at, or 0.
    backend_lsns: &'static [[AtomicU64; 2]],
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
        let shared = Shared {
            node,
            positions: share_value(Positions::default())?,
            written_lsns: WrittenLsnTable::new(map_words(WRITTEN_LSN_SLOT_COUNT, None)?),
            end_lsns: EndLsnTable::create(&node.data_directory)?,
            invalidations: InvalidationLog::create()?,
            earlier_commits: CommitTimes::create(&node.data_directory)?,
            later_commits: CommitTimes::create(&node.data_directory)?,
            backend_lsns: map_words(2 * MAX_BACKEND_COUNT, None)?.as_chunks().0,
        };
        SHARED.get_or_init(|| shared);
        Ok(())
    }

    pub(crate) fn get_view_slot(&self, process_number: pg_sys::ProcNumber) -> &AtomicU64 {
        &self.backend_lsns[process_number as usize][0]
    }

    pub(crate) fn get_hold_slot(&self, process_number: pg_sys::ProcNumber) -> &AtomicU64 {
        &self.backend_lsns[process_number as usize][1]
    }

    /// Returns the lowest LSN that a backend holds, or else the replay LSN.
    pub(crate) fn find_oldest_lsn(&self) -> Lsn {
        let replay_lsn = self.positions.replay_lsn.get_lsn();
        // SAFETY: the postmaster sets this once, before it forks.
        let process_numbers = 0..unsafe { pg_sys::MaxBackends };
        (process_numbers.map(|number| Lsn(self.get_hold_slot(number).load(SeqCst))))
            .filter(|&lsn| lsn != Lsn::INVALID)
            .fold(replay_lsn, Lsn::min)
    }
}
