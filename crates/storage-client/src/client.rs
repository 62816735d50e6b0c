//! Request routing, pipelining, hedging and retries.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, Role};
use lakeshared_types::{ShardId, ShardMap};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::link::Link;
use crate::{Request, RequestFrame, Response, ResponseFrame, StorageError};

/// The longest sleep between two calls of an interrupt callback. It also bounds timer precision.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(20);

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
}

/// Identifies a request until its response is collected or it is cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

enum Attempt {
    Idle { retry_time: Instant },
    Sent { epoch: u64, send_time: Instant },
    Refused(StorageError),
}

struct PendingRequest {
    frame: RequestFrame,
    /// One entry for each candidate node, the preferred one first, with the index of its link.
    attempts: Vec<(usize, Attempt)>,
    /// Set by the first poll, so that the timeout excludes the time that a prefetch stays unused.
    deadline: Option<Instant>,
    last_error: String,
    response: Option<Response>,
}

/// Connects lazily. Interrupt callbacks run only while the client is consistent, so they can unwind.
pub struct StorageClient {
    pub(crate) shard_map: ShardMap,
    secret: String,
    links: Vec<Link>,
    follower_indexes: Vec<Vec<usize>>,
    hedge_delay: Duration,
    timeout: Duration,
    next_id: u64,
    pending_requests: HashMap<Ticket, PendingRequest>,
    /// Requests of the blocking call in progress. The next call cancels any that remain.
    pub(crate) call_tickets: Vec<Ticket>,
}

impl StorageClient {
    pub fn new(config: &ClusterConfig) -> StorageClient {
        StorageClient::with_node_filter(config, |_| true)
    }

    /// Returns a client that sends requests to the node named `node_name` only.
    pub fn for_node(config: &ClusterConfig, node_name: &str) -> StorageClient {
        StorageClient::with_node_filter(config, |name| name == node_name)
    }

    fn with_node_filter(config: &ClusterConfig, is_used: impl Fn(&str) -> bool) -> StorageClient {
        let nodes = config.list_nodes(Role::Storage).into_iter();
        let links: Vec<Link> = nodes
            .filter(|node| is_used(&node.name))
            .map(|node| Link::new(&node.name, &node.address))
            .collect();
        let list_follower_indexes = |shard| {
            let followers = config.list_shard_followers(Role::Storage, shard);
            followers
                .iter()
                .filter_map(|node| links.iter().position(|link| link.name == node.name))
                .collect()
        };
        let shards = config.shard_map.list_shards();
        StorageClient {
            shard_map: config.shard_map,
            secret: config.cluster_secret.0.clone(),
            follower_indexes: shards.map(list_follower_indexes).collect(),
            links,
            hedge_delay: config.storage.hedge_delay,
            timeout: config.storage.request_timeout,
            next_id: 0,
            pending_requests: HashMap::new(),
            call_tickets: Vec::new(),
        }
    }

    pub fn get_shard_map(&self) -> ShardMap {
        self.shard_map
    }

    /// Replaces `storage.request_timeout`, the time after which a wait for a response fails.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Sends `request` without waiting for the response. The client keeps the response until the
    /// caller collects it or cancels the ticket, so the caller bounds the number of tickets.
    pub fn send_request(&mut self, shard: ShardId, request: Request) -> Ticket {
        self.next_id += 1;
        let ticket = Ticket(self.next_id);
        let now = Instant::now();
        let followers = self.follower_indexes.get(usize::from(shard.0));
        let attempts = followers.into_iter().flatten();
        let pending = PendingRequest {
            frame: RequestFrame {
                id: ticket.0,
                shard,
                request,
            },
            attempts: attempts
                .map(|&index| (index, Attempt::Idle { retry_time: now }))
                .collect(),
            deadline: None,
            last_error: String::new(),
            response: None,
        };
        self.pending_requests.insert(ticket, pending);
        // A suspect node can have answered since the last wait.
        if (self.links.iter()).any(|link| link.is_suspect(now, self.hedge_delay)) {
            self.receive_responses();
        }
        self.start_attempt(ticket);
        ticket
    }

    /// Discards the request and its response. An unknown ticket is ignored.
    pub fn cancel_request(&mut self, ticket: Ticket) {
        self.pending_requests.remove(&ticket);
    }

    pub fn cancel_all_requests(&mut self) {
        self.pending_requests.clear();
    }

    /// Waits for a response. `check_interrupts` runs after each signal and at least every 20 ms,
    /// except during a connection attempt (at most 3 s). If it unwinds, the ticket stays valid.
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
        if pending.response.is_none() {
            pending
                .deadline
                .get_or_insert_with(|| Instant::now() + self.timeout);
            self.wait_for_sockets(max_wait.min(POLL_INTERVAL));
            self.receive_responses();
            self.start_attempt(ticket);
        }
        let result = self.take_result(ticket)?;
        self.pending_requests.remove(&ticket);
        Some(result)
    }

    fn take_result(&mut self, ticket: Ticket) -> Option<Result<Response, ClientError>> {
        let pending = self.pending_requests.get_mut(&ticket)?;
        if let Some(response) = pending.response.take() {
            return Some(Ok(response));
        }
        let shard = pending.frame.shard;
        if pending.attempts.is_empty() {
            let message = format!("no storage node of this client follows shard {shard}");
            return Some(Err(StorageError::InvalidRequest(message).into()));
        }
        let mut refusal = None;
        for (_, attempt) in &pending.attempts {
            match attempt {
                Attempt::Refused(error) => refusal = Some(error),
                Attempt::Idle { .. } => {}
                Attempt::Sent { .. } => {
                    refusal = None;
                    break;
                }
            }
        }
        if let Some(error) = refusal {
            return Some(Err(error.clone().into()));
        }
        (Instant::now() >= pending.deadline?).then(|| {
            Err(ClientError::Timeout {
                shard,
                timeout: self.timeout,
                last_error: std::mem::take(&mut pending.last_error),
            })
        })
    }

    /// Sends the request to one more node, unless an attempt younger than the hedge delay exists.
    fn start_attempt(&mut self, ticket: Ticket) {
        let Some(pending) = self.pending_requests.get_mut(&ticket) else {
            return;
        };
        if pending.response.is_some() {
            return;
        }
        let now = Instant::now();
        for (index, attempt) in &mut pending.attempts {
            if let Attempt::Sent { epoch, send_time } = *attempt {
                if epoch != self.links[*index].epoch {
                    *attempt = Attempt::Idle { retry_time: now };
                } else if now < send_time + self.hedge_delay {
                    return;
                }
            }
        }
        for is_suspect in [false, true] {
            for (index, attempt) in &mut pending.attempts {
                let link = &mut self.links[*index];
                let is_due = matches!(attempt, Attempt::Idle { retry_time } if *retry_time <= now);
                if !is_due
                    || !link.is_usable(now)
                    || link.is_suspect(now, self.hedge_delay) != is_suspect
                {
                    continue;
                }
                match link.send(&pending.frame, &self.secret) {
                    Ok(()) => {
                        let (epoch, send_time) = (link.epoch, Instant::now());
                        *attempt = Attempt::Sent { epoch, send_time };
                        return;
                    }
                    Err(error) => pending.last_error = format!("{}: {error}", link.name),
                }
            }
        }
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
            while let Ok(Some(frame)) = self.links[index].try_receive() {
                self.record_response(index, frame);
            }
        }
    }

    fn record_response(&mut self, link_index: usize, frame: ResponseFrame) {
        let Some(pending) = self.pending_requests.get_mut(&Ticket(frame.id)) else {
            return;
        };
        let link = &mut self.links[link_index];
        let new_attempt = match frame.result {
            Ok(response) => {
                pending.response = Some(response);
                return;
            }
            Err(StorageError::NotReady(message)) => {
                pending.last_error = format!("{}: {message}", link.name);
                link.penalize();
                let retry_time = Instant::now() + RETRY_DELAY;
                Attempt::Idle { retry_time }
            }
            Err(error) => Attempt::Refused(error),
        };
        let mut attempts = pending.attempts.iter_mut();
        if let Some((_, attempt)) = attempts.find(|(index, _)| *index == link_index) {
            *attempt = new_attempt;
        }
    }
}
