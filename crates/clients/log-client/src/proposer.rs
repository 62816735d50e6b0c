//! The event loop of the process that appends to the log.

use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytes::Bytes;
use lakeshared_bucket::BucketError;
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{self as consensus, Announcement};
use lakeshared_types::Lsn;

use crate::event_loop::{EventLoop, build_settings};
use crate::streamer_link::{LauncherHandler, LauncherLink};
use crate::{Handover, read_boot_clock};

/// Limits the bytes that wait for the quorum.
const MAX_UNCOMMITTED_BYTES: u64 = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ProposerError {
    #[error("another writer won an election")]
    Deposed,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Bucket(#[from] BucketError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposerState {
    /// The lease is live.
    Leading,
    /// The lease has expired. The proposer keeps its entries and keeps trying.
    NoMajority,
    /// Final: another writer won, and the flushed LSN and the lease never advance again.
    Deposed,
}

/// Replicates entries to the log nodes. Only [`Proposer::poll`] waits. Connections and object store
/// requests are made on threads that block all signals.
pub struct Proposer {
    event_loop: EventLoop,
}

impl Proposer {
    /// Continues the term of `handover`, including its lease, without waiting for the network. A
    /// handover must be resumed at most once: a restarted writer must campaign again.
    pub fn resume(config: &ClusterConfig, handover: Handover) -> Result<Proposer, ProposerError> {
        let proposer = consensus::Proposer::resume(build_settings(&config.log), handover.term);
        let event_loop = EventLoop::new(config, handover.nodes, proposer)?;
        Ok(Proposer { event_loop })
    }

    /// Starts a thread that exchanges progress and lease renewals with the launcher, also while an
    /// entry or the caller delays [`Proposer::poll`]. `stream` is from [`crate::Leadership::open_link`].
    pub fn connect_launcher(
        &mut self,
        stream: UnixStream,
        handler: impl LauncherHandler,
    ) -> std::io::Result<()> {
        self.event_loop.launcher = Some(LauncherLink::start(stream, handler)?);
        Ok(())
    }

    /// Returns the LSN at which the next entry starts.
    pub fn get_end_lsn(&self) -> Lsn {
        self.event_loop.proposer.get_end_lsn()
    }

    /// Returns false while too many bytes wait for the quorum. The caller must then not append.
    pub fn can_append(&self) -> bool {
        self.get_end_lsn().bytes_since(self.get_flushed_lsn()) < MAX_UNCOMMITTED_BYTES
    }

    /// Queues `entry`, which starts at [`Proposer::get_end_lsn`] and ends on a record boundary.
    /// Entries are never split, so keep them below about 1 MiB unless one record is larger.
    pub fn append(&mut self, entry: Bytes) {
        self.event_loop.proposer.append(entry);
    }

    /// Queues the positions for subscribers. `visible_lsn` is a record boundary at or below
    /// [`Proposer::get_flushed_lsn`]. Repeating the same values costs nothing.
    pub fn announce(&mut self, visible_lsn: Lsn, oldest_snapshot_lsn: Lsn) {
        self.event_loop.proposer.announce(Announcement {
            visible_lsn,
            oldest_snapshot_lsn,
        });
    }

    /// Sends what is queued (one write for each node), then waits until a log node replies,
    /// `wake_fd` is readable, a signal handler runs, or at most `timeout`, and handles the replies.
    /// Returns whether `wake_fd` is readable; the caller drains it. The lease needs regular calls, or
    /// the launcher's renewals.
    pub fn poll(
        &mut self,
        wake_fd: Option<BorrowedFd<'_>>,
        timeout: Duration,
    ) -> Result<bool, ProposerError> {
        Ok(self.event_loop.poll(wake_fd, timeout)?)
    }

    /// Returns the entry boundary through which a majority has synced the log. It never decreases.
    pub fn get_flushed_lsn(&self) -> Lsn {
        self.event_loop.proposer.get_commit_lsn()
    }

    /// Returns the value of [`crate::read_boot_clock`] before which no other writer can be elected.
    pub fn get_lease_expiry(&self) -> Duration {
        self.event_loop.get_lease_expiry()
    }

    /// Returns whether the lease would be live without the launcher's renewals.
    pub fn has_recent_acknowledgements(&self) -> bool {
        read_boot_clock() < self.event_loop.proposer.get_lease_expiry()
    }

    /// Returns how much more a majority of the log nodes can store, as of about 0.2 s ago. It is
    /// `u64::MAX` for a moment after each election.
    pub fn get_free_bytes(&self) -> u64 {
        self.event_loop.proposer.get_free_bytes()
    }

    pub fn get_state(&self) -> ProposerState {
        if self.event_loop.proposer.is_deposed() {
            ProposerState::Deposed
        } else if read_boot_clock() < self.get_lease_expiry() {
            ProposerState::Leading
        } else {
            ProposerState::NoMajority
        }
    }
}
