//! Streams committed WAL to one subscriber.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_log_client::protocol::{Delivery, KEEPALIVE_INTERVAL};
use lakeshared_net::{NetError, Sender};
use lakeshared_types::Lsn;

use crate::disk::{LogReader, ReadError};
use crate::node::Node;

/// A node that misses this many heartbeats sends its subscribers to other nodes.
const MAX_MISSED_HEARTBEATS: u32 = 3;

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
            let delivery = read_delivery(&mut reader, &mut sent, available)?;
            sender.send(&delivery)?;
            if matches!(delivery, Delivery::Trimmed { .. }) {
                return Ok(());
            }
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

/// Returns the next batch, and advances `sent` past it.
fn read_delivery(
    reader: &mut LogReader<'_>,
    sent: &mut Progress,
    available: Progress,
) -> io::Result<Delivery> {
    let start_lsn = sent.end_lsn;
    let bytes = match read_bytes(reader, start_lsn..available.end_lsn) {
        Err(ReadError::Trimmed { log_start_lsn }) => {
            return Ok(Delivery::Trimmed { log_start_lsn });
        }
        result => result.map_err(io::Error::other)?,
    };
    sent.end_lsn = start_lsn + bytes.len() as u64;
    sent.oldest_snapshot_lsn = available.oldest_snapshot_lsn.min(sent.end_lsn);
    Ok(Delivery::Batch {
        start_lsn,
        bytes,
        oldest_snapshot_lsn: sent.oldest_snapshot_lsn,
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

/// Returns a prefix of `range` that ends at `range.end` or on an entry boundary.
fn read_bytes(reader: &mut LogReader<'_>, range: Range<Lsn>) -> Result<Bytes, ReadError> {
    if range.is_empty() {
        return Ok(Bytes::new());
    }
    let entries = reader.read_entries(range.clone())?.entries;
    let parts = entries.iter().map(|(lsn, entry)| {
        let end_offset = entry.len().min(range.end.bytes_since(*lsn) as usize);
        &entry[range.start.bytes_since(*lsn) as usize..end_offset]
    });
    Ok(parts.collect::<Vec<_>>().concat().into())
}
