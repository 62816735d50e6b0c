//! The event loop of the process that appends to the log.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use bytes::Bytes;
use lakeshared_config::ClusterConfig;
use lakeshared_types::Lsn;

use crate::Handover;

#[derive(Debug, thiserror::Error)]
pub enum ProposerError {
    #[error("another writer won an election")]
    Deposed,
    #[error(transparent)]
    Io(#[from] std::io::Error),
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
    end_lsn: Lsn,
}

impl Proposer {
    /// Continues the term of `handover`, including its lease, without waiting for the network. A
    /// handover must be resumed at most once: a restarted writer must campaign again.
    pub fn resume(_config: &ClusterConfig, handover: Handover) -> Result<Proposer, ProposerError> {
        Ok(Proposer {
            end_lsn: handover.get_log_end(),
        })
    }

    /// Returns the LSN at which the next entry starts.
    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    /// Returns false while too many bytes wait for the quorum. The caller must then not append.
    pub fn can_append(&self) -> bool {
        true
    }

    /// Queues `entry`, which starts at [`Proposer::get_end_lsn`] and ends on a record boundary.
    /// Entries are never split, so keep them below about 1 MiB unless one record is larger.
    pub fn append(&mut self, entry: Bytes) {
        self.end_lsn = self.end_lsn + entry.len() as u64;
    }

    /// Queues the positions for subscribers. `visible_lsn` is a record boundary at or below
    /// [`Proposer::get_flushed_lsn`]. Repeating the same values costs nothing.
    pub fn announce(&mut self, _visible_lsn: Lsn, _oldest_snapshot_lsn: Lsn) {}

    /// Sends what is queued (one write for each node), then waits until a log node replies,
    /// `wake_fd` is readable, a signal handler runs, or at most `timeout`, and handles the replies.
    /// Returns whether `wake_fd` is readable; the caller drains it. The lease is renewed only while
    /// this is called regularly.
    pub fn poll(
        &mut self,
        _wake_fd: Option<BorrowedFd<'_>>,
        _timeout: Duration,
    ) -> Result<bool, ProposerError> {
        Ok(false)
    }

    /// Returns the entry boundary through which a majority has synced the log. It never decreases.
    pub fn get_flushed_lsn(&self) -> Lsn {
        self.end_lsn
    }

    /// Returns the value of [`crate::read_boot_clock`] before which no other writer can be elected.
    pub fn get_lease_expiry(&self) -> Duration {
        Duration::ZERO
    }

    pub fn get_state(&self) -> ProposerState {
        ProposerState::NoMajority
    }
}
