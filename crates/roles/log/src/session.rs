//! The server side of each connection.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_consensus::{LeaseCell, LogExcerpt, Reply, Request};
use lakeshared_log_client::protocol::{Hello, Purpose};
use lakeshared_log_client::{BusyPoll, get_cpu_count, read_boot_clock};
use lakeshared_net::{Connection, NetError};
use lakeshared_types::Lsn;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::disk::{LogReader, ReadError};
use crate::node::{AcceptorGuard, Node, NodeError};
use crate::stop_order::{count_writer_node, get_stop_status, serve_stop_delay};
use crate::subscription::serve_subscription;

/// A client that neither sends nor receives for this long is disconnected, which frees its thread.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// These bound the requests that share one sync.
const MAX_GROUP_LENGTH: usize = 1024;
const MAX_GROUP_BYTES: usize = 4 << 20;
/// Slows the retries of a proposer while the disk is full.
const ERROR_DELAY: Duration = Duration::from_millis(500);

pub(crate) fn serve_session(node: &Node, mut connection: Connection) -> Result<(), NetError> {
    connection.sender.set_write_timeout(CLIENT_TIMEOUT)?;
    let hello: Hello = connection.receiver.receive_within(CLIENT_TIMEOUT)?;
    if hello.node_name != node.name {
        return Err(NetError::Handshake(format!(
            "the client expected log node {}, but this is {}",
            hello.node_name, node.name
        )));
    }
    match hello.purpose {
        Purpose::Propose => serve_proposer(node, connection),
        Purpose::Subscribe {
            start_lsn,
            min_interval,
            filter,
        } => serve_subscription(node, connection, start_lsn, min_interval, filter),
        Purpose::RenewLease => serve_renewals(node, connection),
        Purpose::ExchangeStatuses => count_writer_node(node, || {
            (node.status_relay).serve_connection(connection, CLIENT_TIMEOUT)
        }),
        Purpose::ExchangeHeartbeats => node
            .heartbeat_relay
            .serve_connection(connection, CLIENT_TIMEOUT),
        Purpose::Fetch => serve_fetches(node, connection),
        Purpose::Status => connection.sender.send(&node.get_status()?),
        Purpose::StopStatus => connection.sender.send(&get_stop_status(node)),
        Purpose::DelayStop => {
            serve_stop_delay(node, connection);
            Ok(())
        }
        Purpose::ReloadRegistry => {
            node.reload_registry().map_err(io::Error::other)?;
            connection.sender.send(&node.get_status()?)
        }
    }
}

/// The commit path. One thread reads, writes, syncs and replies, so a commit wakes one thread.
/// Requests that arrive during a sync share the next one.
fn serve_proposer(node: &Node, mut connection: Connection) -> Result<(), NetError> {
    // The name lets an operator give this thread its own CPU.
    let _ = nix::sys::prctl::set_name(c"log-commit");
    let mut busy_poll = BusyPoll::new(node.config.log.busy_poll, get_cpu_count());
    loop {
        let requests = receive_group(&mut connection, &mut busy_poll)?;
        let acceptor = node.lock_acceptor(Instant::now())?;
        match apply_requests(node, acceptor, requests) {
            Ok(replies) => {
                for reply in &replies {
                    connection.sender.enqueue(reply)?;
                }
                connection.sender.flush()?;
            }
            Err(error) => {
                node.report_error(error);
                std::thread::sleep(ERROR_DELAY);
                return Ok(());
            }
        }
    }
}

fn receive_group(
    connection: &mut Connection,
    busy_poll: &mut BusyPoll,
) -> Result<Vec<Request>, NetError> {
    let (mut requests, mut byte_count) = (Vec::new(), 0);
    while requests.len() < MAX_GROUP_LENGTH && byte_count < MAX_GROUP_BYTES {
        let request = match connection.receiver.take_buffered()? {
            Some(request) => request,
            None if requests.is_empty() => {
                while busy_poll.should_poll(Instant::now()) && !is_readable(connection) {
                    std::thread::yield_now();
                }
                connection.receiver.receive_within(CLIENT_TIMEOUT)?
            }
            None if is_readable(connection) => {
                match connection.receiver.receive_within(CLIENT_TIMEOUT) {
                    // `requests` can hold the last announcement of a writer that has stopped. The
                    // next call reports the closed connection.
                    Err(NetError::Closed) => break,
                    Err(NetError::Io(error)) if error.kind() == io::ErrorKind::ConnectionReset => {
                        break;
                    }
                    result => result?,
                }
            }
            None => break,
        };
        if let Request::Append(append) = &request {
            byte_count += append.entries.iter().map(Bytes::len).sum::<usize>();
        }
        requests.push(request);
    }
    if byte_count > 0 {
        busy_poll.record_event(Instant::now());
    }
    Ok(requests)
}

fn is_readable(connection: &Connection) -> bool {
    let mut descriptors = [PollFd::new(connection.as_fd(), PollFlags::POLLIN)];
    poll(&mut descriptors, PollTimeout::ZERO) == Ok(1)
}

fn apply_requests(
    node: &Node,
    mut acceptor: AcceptorGuard<'_>,
    requests: Vec<Request>,
) -> Result<Vec<Reply>, NodeError> {
    let request_count = requests.len();
    let is_leased =
        |request: &Request| matches!(request, Request::Append(append) if append.has_lease);
    let has_lease = requests.iter().any(is_leased);
    let mut replies = Vec::new();
    acceptor.raise_required_lsn(node.get_required_lsn());
    let now = read_boot_clock();
    for request in requests {
        if let Request::Probe(writer) = request
            && writer != acceptor.get_ballot().writer
            && (acceptor.get_lease_mut()).access_lease(|lease| lease.can_vote(writer, now))
        {
            acceptor.get_storage_mut().release_reserve();
        }
        replies.extend(acceptor.handle_request(request, now)?);
    }
    // A refused request is answered at once. Subscribers need not wait for this node's own sync.
    let has_accepted = replies.len() < request_count;
    node.publish_progress(&acceptor, has_accepted && has_lease);
    if acceptor.needs_catch_up() {
        node.gap_detected.notify_one();
    }
    if has_accepted {
        replies.extend(acceptor.acknowledge()?);
    }
    Ok(replies)
}

fn serve_renewals(node: &Node, mut connection: Connection) -> Result<(), NetError> {
    let mut lease = node.lease.clone();
    loop {
        let (ballot, duration) = connection.receiver.receive_within(CLIENT_TIMEOUT)?;
        let is_granted =
            lease.access_lease(|lease| lease.renew_ballot(ballot, duration, read_boot_clock()));
        connection.sender.send(&is_granted)?;
    }
}

fn serve_fetches(node: &Node, mut connection: Connection) -> Result<(), NetError> {
    let mut reader = LogReader::new(&node.view);
    loop {
        let mut start_lsn: Lsn = connection.receiver.receive_within(CLIENT_TIMEOUT)?;
        let result = loop {
            match reader.read_entries(start_lsn..Lsn::MAX) {
                Err(ReadError::Trimmed { log_start_lsn }) => start_lsn = log_start_lsn,
                result => break result.map_err(io::Error::other)?,
            }
        };
        connection.sender.send(&LogExcerpt {
            history: (*result.history).clone(),
            start_lsn: result.entries.first().map_or(start_lsn, |(lsn, _)| *lsn),
            entries: result.entries.into_iter().map(|(_, entry)| entry).collect(),
        })?;
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_consensus::WriterId;
    use lakeshared_log_client::protocol::LOG_SERVICE;
    use lakeshared_net::{NodeCredentials, bind_listener};

    use super::*;

    const CREDENTIALS: NodeCredentials = NodeCredentials {
        secret: std::borrow::Cow::Borrowed("secret"),
        alternate_secret: None,
        log_id: Some(1),
    };

    #[test]
    fn request_before_the_end_of_the_stream_is_received() {
        let listener = bind_listener("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let client = std::thread::spawn(move || {
            let mut connection =
                Connection::connect(&address, LOG_SERVICE, &CREDENTIALS, CLIENT_TIMEOUT)?;
            connection.sender.send(&Request::Probe(WriterId(1)))
        });
        let stream = listener.accept().unwrap().0;
        let mut connection = Connection::accept(stream, LOG_SERVICE, &CREDENTIALS).unwrap();
        client.join().unwrap().unwrap();
        let mut busy_poll = BusyPoll::new(Default::default(), 1);
        let requests = receive_group(&mut connection, &mut busy_poll).unwrap();
        assert!(matches!(requests[..], [Request::Probe(WriterId(1))]));
        assert!(receive_group(&mut connection, &mut busy_poll).is_err());
    }
}
