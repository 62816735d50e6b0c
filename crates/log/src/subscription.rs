//! Streams committed WAL to one subscriber.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_log_client::protocol::{Delivery, KEEPALIVE_INTERVAL};
use lakeshared_net::{NetError, Sender};
use lakeshared_types::Lsn;

use crate::disk::{LogReader, ReadError};
use crate::node::Node;

/// A node that misses this many heartbeats sends its subscribers to other nodes.
const MAX_MISSED_HEARTBEATS: u32 = 3;
/// An ordinary batch fits, since a read returns about 1 MiB.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// After this long, the disk counts as hung, and silence sends the subscriber to another node.
const MAX_FILE_READ_TIME: Duration = Duration::from_secs(30);

/// What a subscriber has been sent, or could be sent.
#[derive(Clone, Copy)]
struct Progress {
    end_lsn: Lsn,
    oldest_snapshot_lsn: Lsn,
}

pub(crate) fn serve_subscription(
    node: &Node,
    mut sender: Sender,
    start_lsn: Lsn,
    min_interval: Duration,
) -> Result<(), NetError> {
    let members = node.members.lock().clone();
    sender.send(&Delivery::Members(members))?;
    let mut reader = LogReader::new(&node.view);
    let mut sent = Progress {
        end_lsn: start_lsn,
        oldest_snapshot_lsn: Lsn::INVALID,
    };
    let mut last_current_time = Instant::now();
    loop {
        let available = wait_for_progress(node, sent);
        let send_time = Instant::now();
        if !is_lagging(node) {
            last_current_time = send_time;
        }
        if let Some(available) = available {
            let range = sent.end_lsn..available.end_lsn;
            let parts = match read_parts_with_keepalives(node, &mut sender, &mut reader, range) {
                Err(ReadError::Trimmed { log_start_lsn }) => {
                    return sender.send(&Delivery::Trimmed { log_start_lsn });
                }
                result => result.map_err(io::Error::other)?,
            };
            send_batch(&mut sender, &parts, &mut sent, available)?;
            if sent.end_lsn < available.end_lsn {
                continue;
            }
        }
        // The subscriber has all that this node has.
        if send_time - last_current_time >= KEEPALIVE_INTERVAL {
            return sender.send(&Delivery::Lagging);
        }
        match available {
            // Under load there is new WAL when the sleep ends. This thread then never waits on the
            // condition variable, and the commit path has nobody to wake.
            Some(_) => std::thread::sleep(min_interval.saturating_sub(send_time.elapsed())),
            None => sender.send(&Delivery::Keepalive)?,
        }
    }
}

/// Sends `parts`, which start at `sent.end_lsn`, as one batch, and advances `sent` past them.
///
/// A large batch goes out in fragments. Copying it whole would take longer than the subscriber
/// waits, and each of its retries would start another copy.
fn send_batch(
    sender: &mut Sender,
    parts: &[Bytes],
    sent: &mut Progress,
    available: Progress,
) -> Result<(), NetError> {
    let mut bytes = Vec::new();
    for chunk in parts.iter().flat_map(|part| part.chunks(MAX_MESSAGE_BYTES)) {
        if bytes.len() + chunk.len() > MAX_MESSAGE_BYTES {
            let (start_lsn, bytes) = (sent.end_lsn, Bytes::from(std::mem::take(&mut bytes)));
            sent.end_lsn = start_lsn + bytes.len() as u64;
            sender.send(&Delivery::Fragment { start_lsn, bytes })?;
        }
        bytes.extend_from_slice(chunk);
    }
    let start_lsn = sent.end_lsn;
    sent.end_lsn = start_lsn + bytes.len() as u64;
    sent.oldest_snapshot_lsn = available.oldest_snapshot_lsn.min(sent.end_lsn);
    sender.send(&Delivery::Batch {
        start_lsn,
        bytes: bytes.into(),
        oldest_snapshot_lsn: sent.oldest_snapshot_lsn,
    })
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
    let mut state = node.view.state.lock();
    loop {
        let available = Progress {
            end_lsn: state.commit_lsn,
            oldest_snapshot_lsn: state.announcement.oldest_snapshot_lsn.min(state.commit_lsn),
        };
        if available.end_lsn > sent.end_lsn
            || available.oldest_snapshot_lsn > sent.oldest_snapshot_lsn
        {
            return Some(available);
        }
        let wait = node.view.progress.wait_until(&mut state, deadline);
        if wait.timed_out() {
            return None;
        }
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
