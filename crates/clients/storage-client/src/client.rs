//! Request routing and pipelining.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig, Placement, Role};
use lakeshared_types::failover::HedgeBudget;
use lakeshared_types::{ShardId, ShardLayout};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::attempts::{Delivery, PendingRequest};
use crate::link::Link;
use crate::{Request, RequestFrame, Response, ResponseFrame, StorageError};

/// The longest sleep between two calls of an interrupt callback. It also bounds timer precision.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("no storage node answered for shard {shard} within {timeout:?}: {last_error}")]
    Timeout {
        shard: ShardId,
        timeout: Duration,
        last_error: String,
    },
    #[error("the request was cancelled, or its response was already collected")]
    UnknownTicket,
    #[error("a storage node sent a response of the wrong type or size")]
    UnexpectedResponse,
    #[error("invalid base backup: {0}")]
    InvalidBackup(String),
}

/// Identifies a request until its response is collected or it is cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

/// Connects lazily. Interrupt callbacks run only while the client is consistent, so they can unwind.
pub struct StorageClient {
    pub(crate) layout: ShardLayout,
    pub(crate) config: ClusterConfig,
    /// Set if all requests go to this node.
    only_node_name: Option<String>,
    /// A link stays after its node has left, so that indexes remain valid.
    links: Vec<Link>,
    follower_indexes: Vec<Vec<usize>>,
    routed_node_count: usize,
    placement_generation: Option<u64>,
    placement_check_time: Instant,
    hedge_budget: HedgeBudget,
    is_low_priority: bool,
    timeout: Duration,
    next_id: u64,
    pending_requests: HashMap<Ticket, PendingRequest>,
    /// Requests of the blocking call in progress. The next call cancels any that remain.
    pub(crate) call_tickets: Vec<Ticket>,
}

impl StorageClient {
    pub fn new(config: &ClusterConfig) -> StorageClient {
        StorageClient {
            layout: config.get_shard_layout(),
            config: config.clone(),
            only_node_name: None,
            links: Vec::new(),
            follower_indexes: Vec::new(),
            routed_node_count: 0,
            placement_generation: None,
            placement_check_time: Instant::now(),
            hedge_budget: HedgeBudget::default(),
            is_low_priority: false,
            timeout: config.storage.request_timeout,
            next_id: 0,
            pending_requests: HashMap::new(),
            call_tickets: Vec::new(),
        }
    }

    /// Returns a client that sends requests to the node named `node_name` only.
    pub fn for_node(config: &ClusterConfig, node_name: &str) -> StorageClient {
        StorageClient {
            only_node_name: Some(node_name.to_owned()),
            ..StorageClient::new(config)
        }
    }

    /// Routes new and pending requests by the newest placement.
    fn update_routes(&mut self, now: Instant) {
        if now < self.placement_check_time {
            return;
        }
        self.placement_check_time = now + PLACEMENT_CHECK_INTERVAL;
        let placement = self.config.get_placement();
        let generation = Some(placement.get_generation());
        if std::mem::replace(&mut self.placement_generation, generation) == generation {
            return;
        }
        self.follower_indexes.clear();
        self.layout = placement.get_layout(self.config.shard_map);
        for shard in self.layout.list_shards() {
            let nodes = list_candidates(&placement, shard, self.only_node_name.as_deref());
            let indexes = nodes
                .into_iter()
                .map(|node| find_link(&mut self.links, node, &self.config));
            self.follower_indexes.push(indexes.collect());
        }
        for pending in self.pending_requests.values_mut() {
            pending.set_followers(self.layout, &self.follower_indexes);
        }
        let routed_indexes: HashSet<&usize> = self.follower_indexes.iter().flatten().collect();
        self.routed_node_count = routed_indexes.len();
        for (index, link) in self.links.iter_mut().enumerate() {
            if !routed_indexes.contains(&index) {
                link.close_connection();
            }
        }
    }

    /// After a doubling, a request for an earlier shard goes to the shard with its page, or else to
    /// the one with the same index.
    pub fn get_shard_layout(&self) -> ShardLayout {
        self.layout
    }

    /// Returns the greatest number of sockets that the client can have open with its current routes.
    pub fn get_node_count(&self) -> usize {
        self.routed_node_count
    }

    /// Replaces `storage.request_timeout`, the time after which a wait for a response fails.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// See [`RequestFrame::is_low_priority`].
    pub fn set_low_priority(&mut self, is_low_priority: bool) {
        self.is_low_priority = is_low_priority;
    }

    /// Sends `request` without waiting for the response. The client keeps the response until the
    /// caller collects it or cancels the ticket, so the caller bounds the number of tickets.
    pub fn send_request(&mut self, shard: ShardId, request: Request) -> Ticket {
        self.add_request(shard, request, Delivery::Immediate)
    }

    /// Like [`Self::send_request`], but the request leaves with the next flush or poll.
    pub fn enqueue_request(&mut self, shard: ShardId, request: Request) -> Ticket {
        self.add_request(shard, request, Delivery::Deferred)
    }

    /// Sends the enqueued requests, with one system call for each node.
    pub fn flush_requests(&mut self) {
        let mut has_failed = false;
        for link in &mut self.links {
            has_failed |= !link.flush_requests();
        }
        if has_failed {
            let mut tickets: Vec<Ticket> = self.pending_requests.keys().copied().collect();
            tickets.sort_unstable_by_key(|ticket| ticket.0);
            for ticket in tickets {
                self.start_attempt(ticket, Delivery::Immediate);
            }
        }
    }

    fn add_request(&mut self, shard: ShardId, request: Request, delivery: Delivery) -> Ticket {
        self.next_id += 1;
        let ticket = Ticket(self.next_id);
        let now = Instant::now();
        self.update_routes(now);
        let mut pending = PendingRequest::new(RequestFrame {
            id: ticket.0,
            shard,
            may_download: false,
            is_low_priority: self.is_low_priority,
            request,
        });
        pending.set_followers(self.layout, &self.follower_indexes);
        self.pending_requests.insert(ticket, pending);
        self.hedge_budget.record_call();
        // A suspect node can have answered since the last wait.
        if (self.links.iter()).any(|link| link.is_connecting() || link.is_suspect(now)) {
            self.receive_responses();
        }
        self.start_attempt(ticket, delivery);
        ticket
    }

    /// Discards the request and its response. An unknown ticket is ignored.
    pub fn cancel_request(&mut self, ticket: Ticket) {
        self.pending_requests.remove(&ticket);
    }

    pub fn cancel_all_requests(&mut self) {
        self.pending_requests.clear();
    }

    /// Waits for a response. `check_interrupts` runs after each signal and at least every 5 ms.
    /// If it unwinds, the ticket stays valid.
    pub fn wait_for_response(
        &mut self,
        ticket: Ticket,
        check_interrupts: &mut dyn FnMut(),
    ) -> Result<Response, ClientError> {
        loop {
            if let Some(result) = self.poll_response(ticket, POLL_INTERVAL) {
                return result;
            }
            check_interrupts();
        }
    }

    /// Sleeps at most once, for at most `max_wait`, and returns `None` if the request is still in
    /// progress. Any other result ends the ticket. Retries and hedging happen only in this call.
    pub fn poll_response(
        &mut self,
        ticket: Ticket,
        max_wait: Duration,
    ) -> Option<Result<Response, ClientError>> {
        let Some(pending) = self.pending_requests.get_mut(&ticket) else {
            return Some(Err(ClientError::UnknownTicket));
        };
        if !pending.has_response() {
            pending.wait_start_time.get_or_insert_with(Instant::now);
            self.wait_for_sockets(max_wait.min(POLL_INTERVAL));
            self.receive_responses();
            self.update_routes(Instant::now());
            self.start_attempt(ticket, Delivery::Immediate);
        }
        let pending = self.pending_requests.get_mut(&ticket)?;
        let result = pending.take_result(&self.links, self.timeout)?;
        self.pending_requests.remove(&ticket);
        Some(result)
    }

    fn start_attempt(&mut self, ticket: Ticket, delivery: Delivery) {
        if let Some(pending) = self.pending_requests.get_mut(&ticket) {
            pending.start_attempts(&mut self.links, &self.hedge_budget, delivery);
        }
    }

    /// Starts connecting to all nodes. The handshakes advance together while any request is awaited.
    pub fn start_connections(&mut self) {
        self.update_routes(Instant::now());
        for &index in self.follower_indexes.iter().flatten() {
            self.links[index].ensure_connection(Instant::now());
        }
    }

    /// Like [`Self::start_connections`], but waits up to `timeout` for the handshakes.
    pub fn open_connections(&mut self, timeout: Duration) {
        let start_time = Instant::now();
        self.start_connections();
        while self.links.iter().any(Link::is_connecting) && start_time.elapsed() < timeout {
            self.wait_for_sockets(POLL_INTERVAL);
            self.receive_responses();
        }
    }

    /// Advances the connection attempts, and returns whether any is still in progress.
    pub(crate) fn poll_connections(&mut self) -> bool {
        if self.links.iter().any(Link::is_connecting) {
            self.receive_responses();
        }
        self.links.iter().any(Link::is_connecting)
    }

    fn wait_for_sockets(&self, max_wait: Duration) {
        let sockets = self.links.iter().filter_map(Link::get_awaited_socket);
        let mut descriptors: Vec<PollFd<'_>> = sockets
            .map(|(socket, has_unsent_bytes)| {
                let mut flags = PollFlags::POLLIN;
                flags.set(PollFlags::POLLOUT, has_unsent_bytes);
                PollFd::new(socket, flags)
            })
            .collect();
        // After a failure, such as EINTR, the caller reads the sockets and polls again.
        let _ = poll(
            &mut descriptors,
            PollTimeout::from(max_wait.as_millis() as u16),
        );
    }

    /// Empties every receive buffer, so that a later poll of the sockets misses no response.
    fn receive_responses(&mut self) {
        for index in 0..self.links.len() {
            // After an error, the link's epoch makes `start_attempt` repeat the lost requests.
            while let Some(frame) = self.links[index].receive_response() {
                self.record_response(index, frame);
            }
        }
    }

    fn record_response(&mut self, link_index: usize, frame: ResponseFrame) {
        let Some(pending) = self.pending_requests.get_mut(&Ticket(frame.id)) else {
            return;
        };
        let is_cache_miss = matches!(frame.result, Err(StorageError::NotCached));
        pending.record_result(&self.links, link_index, frame.result);
        if is_cache_miss {
            // The download of a prefetched page must not wait until its ticket is polled.
            self.start_attempt(Ticket(frame.id), Delivery::Immediate);
        }
    }
}

fn list_candidates<'a>(
    placement: &'a Placement,
    shard: ShardId,
    only_node_name: Option<&str>,
) -> Vec<&'a NodeConfig> {
    let Some(name) = only_node_name else {
        return placement.list_shard_followers(Role::Storage, shard);
    };
    let mut nodes = placement.list_all_nodes();
    nodes.retain(|node| node.name == name);
    nodes
}

/// Returns the index of the link to `node`, which it adds if there is none.
fn find_link(links: &mut Vec<Link>, node: &NodeConfig, config: &ClusterConfig) -> usize {
    let is_match = |link: &Link| link.name == node.name && link.address == node.address;
    links.iter().position(is_match).unwrap_or_else(|| {
        links.push(Link::new(node, config));
        links.len() - 1
    })
}
