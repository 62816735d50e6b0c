//! The state that a log node's threads share.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use crossbeam_channel::Sender;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{Acceptor, AcceptorError, LogStorage, SharedLease};
use lakeshared_log_client::{Heartbeat, LogNode, LogRecord, NodeStatus, Relay, WriterStatus};
use lakeshared_types::Lsn;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::disk::{DiskError, DiskLog, LogView};
use crate::record_index::RecordIndex;
use crate::stop_order::StopState;
use crate::subscription_limit::SubscriptionLimit;
use crate::unfair_mutex::UnfairMutex;

pub(crate) type NodeError = AcceptorError<DiskError>;
pub(crate) type AcceptorGuard<'a> = MutexGuard<'a, Acceptor<DiskLog, SharedLease>>;

/// Clients reconnect while a hung disk blocks the acceptor, and each session has a thread and buffers.
const ACCEPTOR_TIMEOUT: Duration = Duration::from_secs(10);

/// Lock order: `status_lock`, `acceptor`, then `view`.
pub(crate) struct Node {
    pub(crate) name: String,
    pub(crate) directory: PathBuf,
    pub(crate) config: ClusterConfig,
    pub(crate) bucket: Bucket,
    /// Held across disk writes.
    pub(crate) acceptor: Mutex<Acceptor<DiskLog, SharedLease>>,
    /// The acceptor's lease. Renewals take no other lock.
    pub(crate) lease: SharedLease,
    pub(crate) status_relay: Relay<WriterStatus>,
    pub(crate) heartbeat_relay: Relay<Heartbeat>,
    /// Signalled when the acceptor needs to catch up.
    pub(crate) gap_detected: Condvar,
    pub(crate) view: Arc<LogView>,
    /// Only the threads of subscribers use it.
    pub(crate) record_index: UnfairMutex<RecordIndex>,
    pub(crate) subscription_limit: SubscriptionLimit,
    /// Lets one status request at a time compete with the commit path for `acceptor`.
    pub(crate) status_lock: UnfairMutex<()>,
    pub(crate) members: UnfairMutex<Vec<LogNode>>,
    /// Every shard's manifest covers the WAL through this LSN.
    pub(crate) covered_lsn: Mutex<Lsn>,
    /// Shards or replication slots need the WAL from this LSN on. The repair thread takes each value.
    pub(crate) needed_lsn: Mutex<Option<Lsn>>,
    /// Storage has the WAL through this LSN. The commit path passes it to the acceptor.
    pub(crate) required_lsn: AtomicU64,
    pub(crate) stop_state: Mutex<StopState>,
    /// Ends `run_node`.
    pub(crate) fatal_errors: Sender<NodeError>,
}

impl Node {
    /// Locks the acceptor for a client's request that arrived at `request_time`.
    pub(crate) fn lock_acceptor(&self, request_time: Instant) -> io::Result<AcceptorGuard<'_>> {
        let guard = self
            .acceptor
            .try_lock_until(request_time + ACCEPTOR_TIMEOUT);
        guard.ok_or_else(|| {
            let message = format!("a write to the disk has taken over {ACCEPTOR_TIMEOUT:?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })
    }

    /// Passes the acceptor's commit LSN and announcement to subscribers.
    pub(crate) fn publish_progress(
        &self,
        acceptor: &Acceptor<DiskLog, SharedLease>,
        is_from_writer: bool,
    ) {
        let progress = (acceptor.get_commit_lsn(), acceptor.get_announcement());
        let mut state = self.view.state.lock();
        let has_advanced = progress != (state.commit_lsn, state.announcement);
        (state.commit_lsn, state.announcement) = progress;
        if is_from_writer {
            state.writer_contact_time = Some(Instant::now());
        }
        drop(state);
        if has_advanced {
            self.view.progress.notify_waiters();
        }
    }

    pub(crate) fn get_required_lsn(&self) -> Lsn {
        Lsn(self.required_lsn.load(Ordering::Relaxed))
    }

    pub(crate) fn raise_required_lsn(&self, lsn: Lsn) {
        self.required_lsn.fetch_max(lsn.0, Ordering::Relaxed);
    }

    /// Stops the node, unless its disk is only full: then it keeps serving reads and trimming.
    pub(crate) fn report_error(&self, error: NodeError) {
        match error {
            AcceptorError::Storage(DiskError::Full) => {
                tracing::error!("the disk is full; no entry is acknowledged until there is space");
            }
            // The channel is full only if an earlier error is stopping the node.
            error => drop(self.fatal_errors.try_send(error)),
        }
    }

    pub(crate) fn get_status(&self) -> io::Result<NodeStatus> {
        let request_time = Instant::now();
        // Waiting for `view` while holding `acceptor` would delay commits.
        let state = self.view.state.lock();
        let corrupt_segment_count = state.corrupt_segments.len();
        let contact_time = state.writer_contact_time;
        drop(state);
        let is_disk_full = lakeshared_disk::is_disk_full(&self.directory);
        let reserve_bytes = u64::from(self.config.writer.min_log_reserve_mib) << 20;
        let is_spare = self
            .members
            .lock()
            .iter()
            .all(|member| member.name != self.name);
        let _status_guard = self.status_lock.lock();
        let acceptor = self.lock_acceptor(request_time)?;
        let available_bytes =
            (acceptor.get_storage().get_free_bytes()).saturating_sub(reserve_bytes);
        Ok(NodeStatus {
            term: acceptor.get_ballot().term,
            generation: acceptor.get_membership().generation,
            start_lsn: acceptor.get_storage().get_start_lsn(),
            flush_lsn: acceptor.get_storage().get_flush_lsn(),
            commit_lsn: acceptor.get_commit_lsn(),
            required_lsn: self.get_required_lsn(),
            is_verified: acceptor.is_verified(),
            is_spare,
            has_writer: contact_time.is_some_and(|time| time.elapsed() < self.config.log.lease),
            corrupt_segment_count,
            is_disk_full: is_disk_full || available_bytes == 0,
            available_bytes,
        })
    }

    pub(crate) fn reload_registry(&self) -> anyhow::Result<()> {
        let record = LogRecord::read(&self.bucket)?;
        let members = record.list_members();
        let mut acceptor = self.lock_acceptor(Instant::now())?;
        if record.registry.membership.generation >= acceptor.get_membership().generation {
            *self.members.lock() = members;
            acceptor.observe_registry(record.registry);
        }
        Ok(())
    }

    pub(crate) fn start_thread(
        self: &Arc<Node>,
        name: &str,
        run_thread: impl FnOnce(Arc<Node>) + Send + 'static,
    ) -> anyhow::Result<()> {
        let (node, builder) = (self.clone(), std::thread::Builder::new());
        let thread = builder.name(name.to_owned()).spawn(|| run_thread(node));
        thread.with_context(|| format!("cannot start thread {name}"))?;
        Ok(())
    }
}
