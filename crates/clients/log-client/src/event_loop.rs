//! Runs the proposer state machine on non-blocking sockets.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, LogSettings};
use lakeshared_consensus::{NodeId, Proposer, ProposerSettings, RegistryChange, Reply, Request};
use lakeshared_net::{Connection, NetError};
use lakeshared_types::{Lsn, Term};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};

use crate::background::{Background, Completion};
use crate::streamer_link::LauncherLink;
use crate::{LogNode, read_boot_clock};

/// The interval of retries and of timer checks.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A connection that is silent for this long is replaced, because TCP's own retransmission can take
/// minutes to notice that a partition has healed.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A request also gets the time to be written at this rate. Otherwise, one that holds a very large
/// record would be sent again while the node is still writing it.
const MIN_WRITE_BYTES_PER_SECOND: f64 = 20e6;
/// Replaces that rate for a node that grants lease renewals, and so is not partitioned.
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 1e6;
/// PostgreSQL's largest record takes 54 s at `MIN_WRITE_BYTES_PER_SECOND`.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(60);

/// Returns how long a reachable log node can take to receive and store `byte_count` bytes.
pub fn compute_max_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
        .min(MAX_TRANSFER_TIME)
}

pub(crate) fn build_settings(settings: &LogSettings) -> ProposerSettings {
    ProposerSettings {
        // Holds while a log node's clock runs at most 11% faster than the writer's.
        lease_duration: settings.lease * 9 / 10,
        heartbeat_interval: settings.get_heartbeat_interval(),
        retry_interval: RETRY_INTERVAL,
        election_timeout: Duration::from_secs(2),
        max_in_flight_bytes: 16 << 20,
        max_retained_bytes: settings.tail_bytes,
        trust_unverified_nodes: settings.trust_unverified_nodes,
    }
}

#[derive(Default)]
struct ReplyTimer {
    /// When the node last made progress, if a request was sent after its last reply.
    wait_start: Option<Duration>,
    /// Until this time, the node may be silent because it is writing a request.
    write_deadline: Duration,
    /// The same for a node that is known to be reachable.
    transfer_deadline: Duration,
    /// The end of the request that set `transfer_deadline`.
    transfer_end_lsn: Lsn,
}

impl ReplyTimer {
    fn record_request(&mut self, byte_count: usize, end_lsn: Lsn, now: Duration) {
        self.wait_start.get_or_insert(now);
        let write_time = Duration::from_secs_f64(byte_count as f64 / MIN_WRITE_BYTES_PER_SECOND);
        self.write_deadline = self.write_deadline.max(now + write_time);
        let transfer_time = compute_max_transfer_time(byte_count);
        if now + transfer_time > self.transfer_deadline {
            (self.transfer_deadline, self.transfer_end_lsn) = (now + transfer_time, end_lsn);
        }
    }

    fn record_acknowledgement(&mut self, flush_lsn: Lsn) {
        if flush_lsn >= self.transfer_end_lsn {
            self.transfer_deadline = Duration::ZERO;
        }
    }

    fn is_expired(&self, now: Duration, is_reachable: impl FnOnce() -> bool) -> bool {
        (self.wait_start).is_some_and(|start| now > self.write_deadline.max(start + REPLY_TIMEOUT))
            && (now > self.transfer_deadline || !is_reachable())
    }
}

struct Link {
    connection: Connection,
    timer: ReplyTimer,
}

impl Link {
    fn has_unsent_bytes(&self) -> bool {
        self.connection.sender.get_unsent_byte_count() > 0
    }

    fn send_requests(
        &mut self,
        proposer: &mut Proposer,
        node: NodeId,
        now: Duration,
    ) -> Result<(), NetError> {
        let sender = &mut self.connection.sender;
        let unsent_byte_count = sender.get_unsent_byte_count();
        if unsent_byte_count > 0 {
            sender.try_flush()?;
            if sender.get_unsent_byte_count() < unsent_byte_count {
                self.timer.wait_start = Some(now);
            }
        }
        if sender.get_unsent_byte_count() == 0
            && let Some(request) = proposer.take_request(node, now)
        {
            sender.enqueue(&request)?;
            let end_lsn = match &request {
                Request::Append(append) => (append.entries.iter())
                    .fold(append.start_lsn, |lsn, entry| lsn + entry.len() as u64),
                _ => Lsn::INVALID,
            };
            (self.timer).record_request(sender.get_unsent_byte_count(), end_lsn, now);
            sender.try_flush()?;
        }
        Ok(())
    }

    fn receive_replies(
        &mut self,
        proposer: &mut Proposer,
        node: NodeId,
        now: Duration,
    ) -> Result<(), NetError> {
        // One read. If more bytes are left, the next poll returns at once.
        let mut next_reply = self.connection.receiver.try_receive()?;
        while let Some(reply) = next_reply {
            self.timer.wait_start = None;
            if let Reply::Acknowledgement(acknowledgement) = &reply {
                self.timer.record_acknowledgement(acknowledgement.flush_lsn);
            }
            proposer.handle_reply(node, reply, now);
            next_reply = self.connection.receiver.take_buffered()?;
        }
        Ok(())
    }
}

pub(crate) struct EventLoop {
    pub(crate) proposer: Proposer,
    /// Until this is set, a candidate has sent only probes, which grant no lease.
    pub(crate) has_started_registration: bool,
    /// The last term whose takeover this loop has tried to record.
    pub(crate) attempted_takeover_term: Option<Term>,
    background: Arc<Background>,
    /// `None` while a thread connects.
    links: BTreeMap<NodeId, Option<Link>>,
    next_check_time: Duration,
    pub(crate) launcher: Option<LauncherLink>,
}

impl EventLoop {
    pub(crate) fn new(
        config: &ClusterConfig,
        nodes: Vec<LogNode>,
        proposer: Proposer,
    ) -> io::Result<EventLoop> {
        let mut event_loop = EventLoop {
            proposer,
            has_started_registration: false,
            attempted_takeover_term: None,
            background: Background::new(config, nodes)?,
            links: BTreeMap::new(),
            next_check_time: Duration::ZERO,
            launcher: None,
        };
        event_loop.update_links()?;
        Ok(event_loop)
    }

    pub(crate) fn get_lease_expiry(&self) -> Duration {
        let renewed_expiry = self.launcher.as_ref().map(LauncherLink::get_lease_expiry);
        (self.proposer.get_lease_expiry()).max(renewed_expiry.unwrap_or_default())
    }

    pub(crate) fn list_known_nodes(&self) -> Vec<LogNode> {
        self.background.nodes.lock().clone()
    }

    pub(crate) fn has_connection(&self) -> bool {
        self.links.values().any(Option::is_some)
    }

    /// See [`crate::Proposer::poll`].
    pub(crate) fn poll(
        &mut self,
        wake_fd: Option<BorrowedFd<'_>>,
        timeout: Duration,
    ) -> io::Result<bool> {
        self.send_requests();
        let readable = self.wait_for_events(wake_fd, timeout.min(RETRY_INTERVAL))?;
        let now = read_boot_clock();
        let mut is_readable = readable.into_iter();
        let has_completions = is_readable.next() == Some(true);
        let launcher = self.launcher.as_ref();
        let is_reachable =
            |node| launcher.is_some_and(|launcher| launcher.is_node_reachable(node, now));
        retain_links(&mut self.links, |link, node| match is_readable.next() {
            Some(true) => link.receive_replies(&mut self.proposer, node, now),
            _ if link.timer.is_expired(now, || is_reachable(node)) => Err(NetError::Timeout),
            _ => Ok(()),
        });
        if has_completions {
            self.handle_completions(now);
        }
        if let Some(launcher) = &mut self.launcher {
            launcher.follow_proposer(&self.proposer);
        }
        if let Some(registration) = self.proposer.take_registration() {
            self.has_started_registration = true;
            if let RegistryChange::RecordTakeover(ballot, _) = registration {
                self.attempted_takeover_term = Some(ballot.term);
            }
            self.background.start_registration(registration)?;
        }
        if now >= self.next_check_time {
            self.next_check_time = now + RETRY_INTERVAL;
            self.proposer.check_timeout(now);
            self.update_links()?;
        }
        Ok(is_readable.next() == Some(true))
    }

    pub(crate) fn send_requests(&mut self) {
        let now = read_boot_clock();
        retain_links(&mut self.links, |link, node| {
            link.send_requests(&mut self.proposer, node, now)
        });
    }

    /// Returns which descriptors are readable: the background event, each link, then `wake_fd`.
    fn wait_for_events(
        &self,
        wake_fd: Option<BorrowedFd<'_>>,
        timeout: Duration,
    ) -> io::Result<Vec<bool>> {
        let mut descriptors = Vec::with_capacity(self.links.len() + 2);
        let event_fd = self.background.get_event_fd();
        descriptors.push(PollFd::new(event_fd, PollFlags::POLLIN));
        for link in self.links.values().flatten() {
            let mut flags = PollFlags::POLLIN;
            flags.set(PollFlags::POLLOUT, link.has_unsent_bytes());
            descriptors.push(PollFd::new(link.connection.as_fd(), flags));
        }
        descriptors.extend(wake_fd.map(|fd| PollFd::new(fd, PollFlags::POLLIN)));
        match ppoll(&mut descriptors, Some(timeout.into()), None) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        // An error or a hang-up counts as readable, so that the read reports it.
        let is_readable = |descriptor: &PollFd<'_>| {
            let events = descriptor.revents();
            events.is_none_or(|events| !(events - PollFlags::POLLOUT).is_empty())
        };
        Ok(descriptors.iter().map(is_readable).collect())
    }

    fn handle_completions(&mut self, now: Duration) {
        for completion in self.background.take_completions() {
            match completion {
                Completion::Connect(node, Some(connection)) => {
                    let link = Link {
                        connection,
                        timer: ReplyTimer::default(),
                    };
                    self.links.insert(node, Some(link));
                    self.proposer.handle_reconnection(node);
                }
                Completion::Connect(node, None) => drop(self.links.remove(&node)),
                Completion::Register(registry) => self.proposer.finish_registration(registry, now),
            }
        }
    }

    /// Connects to members, and disconnects from former members.
    fn update_links(&mut self) -> io::Result<()> {
        let (links, proposer) = (&mut self.links, &self.proposer);
        links.retain(|&node, link| link.is_none() || proposer.needs_node(node));
        for node in proposer.list_nodes() {
            if let Entry::Vacant(entry) = links.entry(node) {
                self.background.start_connect(node)?;
                entry.insert(None);
            }
        }
        Ok(())
    }
}

/// Runs `action` on each connected link in order, and closes the links on which it fails.
fn retain_links(
    links: &mut BTreeMap<NodeId, Option<Link>>,
    mut action: impl FnMut(&mut Link, NodeId) -> Result<(), NetError>,
) {
    links.retain(|&node, link| {
        let result = link.as_mut().map_or(Ok(()), |link| action(link, node));
        if let Err(error) = &result {
            tracing::info!(?node, %error, "lost the connection to a log node");
        }
        result.is_ok()
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledged_request_does_not_extend_the_reply_timeout() {
        let mut timer = ReplyTimer::default();
        timer.record_request(60_000_000, Lsn(60_000_000), Duration::ZERO);
        for (flush_lsn, is_expired) in [(Lsn(1), false), (Lsn(60_000_000), true)] {
            timer.record_acknowledgement(flush_lsn);
            assert_eq!(
                timer.is_expired(Duration::from_secs(10), || true),
                is_expired
            );
        }
    }

    #[test]
    fn only_a_large_request_extends_the_reply_timeout() {
        for (byte_count, is_reachable, timeout_seconds) in [
            (100, false, 2),
            (100, true, 2),
            (30_000_000, true, 30),
            (500_000_000, false, 25),
            (500_000_000, true, 60),
        ] {
            let mut timer = ReplyTimer::default();
            timer.record_request(byte_count, Lsn(1), Duration::ZERO);
            let timeout = Duration::from_secs(timeout_seconds);
            timer.record_request(100, Lsn(1), timeout);
            assert!(!timer.is_expired(timeout, || is_reachable));
            assert!(timer.is_expired(timeout + RETRY_INTERVAL, || is_reachable));
        }
    }
}
