//! Streams committed WAL to one subscriber.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::MutexGuard;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_consensus::TermStart;
use lakeshared_log_client::protocol::{
    Delivery, FilterScope, KEEPALIVE_INTERVAL, SkippedRun, WalFilter,
};
use lakeshared_net::{Connection, NetError, Sender};
use lakeshared_types::Lsn;
use nix::poll::{PollFd, PollFlags, ppoll};

use crate::disk::{LogReader, ReadError};
use crate::node::Node;
use crate::record_index::{RecordIndex, filter_records};
use crate::subscription_limit::SubscriptionPermit;

/// A node that misses this many heartbeats sends its subscribers to other nodes.
const MAX_MISSED_HEARTBEATS: u32 = 3;
/// An ordinary batch fits, since a read returns about 1 MiB.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// After this long, the disk counts as hung, and silence sends the subscriber to another node.
const MAX_FILE_READ_TIME: Duration = Duration::from_secs(30);
/// A request does not shorten the batch interval below this.
const MIN_REQUESTED_INTERVAL: Duration = Duration::from_micros(250);
/// The first delay between attempts to lock the node's index. It doubles up to the keepalive interval.
const MIN_LOCK_RETRY_DELAY: Duration = Duration::from_micros(20);

/// What a subscriber has been sent, or could be sent.
#[derive(Clone, Copy)]
struct Progress {
    end_lsn: Lsn,
    oldest_snapshot_lsn: Lsn,
}

struct Subscriber<'a> {
    node: &'a Node,
    connection: Connection,
    filter: Option<WalFilter>,
    /// For WAL that is older than the node's index.
    own_index: RecordIndex,
    sent: Progress,
    sent_term: Option<TermStart>,
    requested_lsn: Lsn,
}

pub(crate) fn serve_subscription(
    node: &Node,
    mut connection: Connection,
    start_lsn: Lsn,
    min_interval: Duration,
    filter: Option<WalFilter>,
) -> Result<(), NetError> {
    // A storage node publishes what it has received, so an election must not discard that.
    if filter.is_some_and(|filter| matches!(filter.scope, FilterScope::Pages)) {
        node.raise_required_lsn(start_lsn);
    }
    let Some(permit) = node
        .subscription_limit
        .acquire_permit(node.config.get_shard_layout())
    else {
        tracing::debug!("closed a subscription because the node is at its limit");
        return Ok(());
    };
    let members = node.members.lock().clone();
    connection.sender.send(&Delivery::Members(members))?;
    let subscriber = Subscriber {
        node,
        connection,
        filter,
        own_index: RecordIndex::new(node.config.shard_map, 0),
        sent: Progress {
            end_lsn: start_lsn,
            oldest_snapshot_lsn: Lsn::INVALID,
        },
        sent_term: None,
        requested_lsn: Lsn::INVALID,
    };
    subscriber.stream_batches(min_interval, permit)
}

impl<'a> Subscriber<'a> {
    fn stream_batches(
        mut self,
        min_interval: Duration,
        mut permit: SubscriptionPermit<'_>,
    ) -> Result<(), NetError> {
        let node = self.node;
        let mut reader = LogReader::new(&node.view);
        let mut last_current_time = Instant::now();
        loop {
            permit.adjust_thread_priority();
            let available = wait_for_progress(node, self.sent);
            self.send_changed_history()?;
            let send_time = Instant::now();
            if !is_lagging(node) {
                last_current_time = send_time;
            }
            if let Some(available) = available {
                self.check_connection()?;
                let range = self.sent.end_lsn..available.end_lsn;
                let sender = &mut self.connection.sender;
                let parts = match read_parts_with_keepalives(node, sender, &mut reader, range) {
                    Err(ReadError::Trimmed { log_start_lsn }) => {
                        return sender.send(&Delivery::Trimmed { log_start_lsn });
                    }
                    result => result.map_err(io::Error::other)?,
                };
                self.check_connection()?;
                self.send_batch(&parts, available)?;
                if self.sent.end_lsn < available.end_lsn {
                    continue;
                }
            }
            // The subscriber has all that this node has.
            if send_time - last_current_time >= KEEPALIVE_INTERVAL {
                return self.connection.sender.send(&Delivery::Lagging);
            }
            match available {
                // Under load there is new WAL when the wait ends. This thread then never waits on
                // the condition variable, and the commit path has nobody to wake.
                Some(_) => {
                    self.wait_for_request(send_time + min_interval)?;
                    let interval = min_interval.min(MIN_REQUESTED_INTERVAL);
                    std::thread::sleep(interval.saturating_sub(send_time.elapsed()));
                }
                None => self.connection.sender.send(&Delivery::Keepalive)?,
            }
        }
    }

    fn send_changed_history(&mut self) -> Result<(), NetError> {
        let state = self.node.view.state.lock();
        let last_term = state.history.get_last();
        if std::mem::replace(&mut self.sent_term, last_term) == last_term {
            return Ok(());
        }
        let (history, commit_lsn) = (state.history.clone(), state.commit_lsn);
        drop(state);
        self.connection.sender.send(&Delivery::History {
            history: (*history).clone(),
            commit_lsn,
        })
    }

    /// Fails if the subscriber has disconnected. A send would report that only one batch later.
    fn check_connection(&mut self) -> Result<(), NetError> {
        self.wait_for_request(Instant::now())
    }

    /// Returns at `deadline`, or once the subscriber has requested WAL that it has not been sent.
    fn wait_for_request(&mut self, deadline: Instant) -> Result<(), NetError> {
        loop {
            let timeout = match self.requested_lsn > self.sent.end_lsn {
                true => Duration::ZERO,
                false => deadline.saturating_duration_since(Instant::now()),
            };
            let mut descriptors = [PollFd::new(self.connection.as_fd(), PollFlags::POLLIN)];
            if ppoll(&mut descriptors, Some(timeout.into()), None) != Ok(1) {
                return Ok(());
            }
            let receiver = &mut self.connection.receiver;
            let mut request = receiver.poll_message(KEEPALIVE_INTERVAL)?;
            while let Some(lsn) = request {
                self.requested_lsn = lsn;
                request = receiver.take_buffered()?;
            }
        }
    }

    /// Sends `parts`, which start at `sent.end_lsn`, as one batch, and advances `sent` past them.
    ///
    /// A large batch goes out in fragments, unfiltered. Copying it whole would take longer than
    /// the subscriber waits, and each of its retries would start another copy.
    fn send_batch(&mut self, parts: &[Bytes], available: Progress) -> Result<(), NetError> {
        let (mut bytes, mut filter) = (Vec::new(), self.filter);
        for chunk in parts.iter().flat_map(|part| part.chunks(MAX_MESSAGE_BYTES)) {
            if bytes.len() + chunk.len() > MAX_MESSAGE_BYTES {
                let (start_lsn, bytes) =
                    (self.sent.end_lsn, Bytes::from(std::mem::take(&mut bytes)));
                self.sent.end_lsn = start_lsn + bytes.len() as u64;
                (self.connection.sender).send(&Delivery::Fragment { start_lsn, bytes })?;
                filter = None;
            }
            bytes.extend_from_slice(chunk);
        }
        let start_lsn = self.sent.end_lsn;
        self.sent.end_lsn = start_lsn + bytes.len() as u64;
        self.sent.oldest_snapshot_lsn = available.oldest_snapshot_lsn.min(self.sent.end_lsn);
        let (bytes, skipped_runs) = match filter {
            Some(filter) if !bytes.is_empty() => self.filter_batch(filter, start_lsn, &bytes)?,
            _ => (bytes, Vec::new()),
        };
        self.connection.sender.send(&Delivery::Batch {
            start_lsn,
            bytes: bytes.into(),
            skipped_runs,
            oldest_snapshot_lsn: self.sent.oldest_snapshot_lsn,
        })
    }

    fn filter_batch(
        &mut self,
        filter: WalFilter,
        start_lsn: Lsn,
        wal: &[u8],
    ) -> Result<(Vec<u8>, Vec<SkippedRun>), NetError> {
        let mut index = self.lock_shared_index()?;
        let summaries = if start_lsn >= index.get_start_lsn() {
            let summaries = index.summarize_records(start_lsn, wal);
            drop(index);
            summaries
        } else {
            drop(index);
            self.own_index.summarize_records(start_lsn, wal)
        };
        Ok(filter_records(filter, start_lsn, wal, &summaries))
    }

    /// The holder decodes WAL, which can take longer than the subscriber's timeout on a saturated
    /// node. So the wait sends keepalives, and ends if the subscriber disconnects.
    fn lock_shared_index(&mut self) -> Result<MutexGuard<'a, RecordIndex>, NetError> {
        let mut delay = MIN_LOCK_RETRY_DELAY;
        loop {
            if let Some(index) = self.node.record_index.try_lock() {
                return Ok(index);
            }
            if delay == KEEPALIVE_INTERVAL {
                self.check_connection()?;
                self.connection.sender.send(&Delivery::Keepalive)?;
            }
            std::thread::sleep(delay);
            delay = KEEPALIVE_INTERVAL.min(delay * 2);
        }
    }
}

/// Like [`read_parts`], but keeps the subscriber waiting while a large entry is read from its file.
fn read_parts_with_keepalives(
    node: &Node,
    sender: &mut Sender,
    reader: &mut LogReader<'_>,
    range: Range<Lsn>,
) -> Result<Vec<Bytes>, ReadError> {
    if range.start >= node.view.state.lock().tail.get_start_lsn() {
        return read_parts(reader, range);
    }
    std::thread::scope(|scope| {
        let (_completion_sender, completion) = mpsc::channel::<()>();
        scope.spawn(move || {
            let deadline = Instant::now() + MAX_FILE_READ_TIME;
            while completion.recv_timeout(KEEPALIVE_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && Instant::now() < deadline
                && sender.send(&Delivery::Keepalive).is_ok()
            {}
        });
        read_parts(reader, range)
    })
}

/// Returns `None` if there is nothing beyond `sent` within the keepalive interval.
fn wait_for_progress(node: &Node, sent: Progress) -> Option<Progress> {
    let deadline = Instant::now() + KEEPALIVE_INTERVAL;
    loop {
        let state = node.view.state.lock();
        let available = Progress {
            end_lsn: state.commit_lsn,
            oldest_snapshot_lsn: state.announcement.oldest_snapshot_lsn.min(state.commit_lsn),
        };
        if available.end_lsn > sent.end_lsn
            || available.oldest_snapshot_lsn > sent.oldest_snapshot_lsn
        {
            return Some(available);
        }
        if Instant::now() >= deadline {
            return None;
        }
        node.view.progress.wait_until(state, deadline);
    }
}

fn is_lagging(node: &Node) -> bool {
    let contact_timeout = node.config.log.get_heartbeat_interval() * MAX_MISSED_HEARTBEATS;
    let state = node.view.state.lock();
    let contact_time = state.writer_contact_time;
    state.commit_lsn < state.announcement.visible_lsn
        || contact_time.is_none_or(|time| time.elapsed() > contact_timeout)
}

/// Returns a prefix of `range` that ends at `range.end` or on an entry boundary, in parts.
fn read_parts(reader: &mut LogReader<'_>, range: Range<Lsn>) -> Result<Vec<Bytes>, ReadError> {
    if range.is_empty() {
        return Ok(Vec::new());
    }
    let entries = reader.read_entries(range.clone())?.entries;
    let parts = entries.iter().map(|(lsn, entry)| {
        let end_offset = entry.len().min(range.end.bytes_since(*lsn) as usize);
        entry.slice(range.start.bytes_since(*lsn) as usize..end_offset)
    });
    Ok(parts.collect())
}
