//! The connection to one storage node, with its health. Nothing here blocks.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig};
use lakeshared_net::{Connection, Connector, NetError, NodeCredentials};
use lakeshared_types::failover::{Backoff, NodeHealth, RESPONSE_TIMEOUT};

use crate::{RequestFrame, ResponseFrame, STORAGE_SERVICE};

/// A connection that owes a response and is silent for this long is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

enum State {
    Closed,
    /// With the requests to send once the connection is open.
    Connecting(Box<Connector>, Vec<RequestFrame>),
    Open(Box<Connection>),
}

pub(crate) struct Link {
    pub(crate) name: String,
    pub(crate) address: String,
    credentials: NodeCredentials,
    pub(crate) hedge_delay: Duration,
    state: State,
    /// Counts closed connections. A request sent in an earlier epoch is lost.
    pub(crate) epoch: u64,
    /// The ID of each unanswered request, and the time at which it is overdue.
    unanswered_requests: VecDeque<(u64, Instant)>,
    progress_time: Instant,
    /// The start of the current connection, or the earliest start of the next.
    connect_time: Instant,
    /// Why the previous connection failed, until a new one is open.
    pub(crate) failure: Option<NetError>,
    backoff: Backoff,
    pub(crate) health: NodeHealth,
}

impl Link {
    pub(crate) fn new(node: &NodeConfig, config: &ClusterConfig) -> Link {
        let now = Instant::now();
        Link {
            name: node.name.clone(),
            address: node.address.clone(),
            credentials: config.get_credentials(),
            hedge_delay: config.storage.hedge_delay,
            state: State::Closed,
            epoch: 0,
            unanswered_requests: VecDeque::new(),
            progress_time: now,
            connect_time: now,
            failure: None,
            backoff: Backoff::default(),
            health: NodeHealth::default(),
        }
    }

    /// Returns whether no request should depend on the node alone. A node that has failed, or is
    /// silent while a response is overdue, stays suspect until it responds, so no request pays a
    /// timeout to find out whether it is back.
    pub(crate) fn is_suspect(&self, now: Instant) -> bool {
        let mut due_times = self.unanswered_requests.iter().map(|request| request.1);
        self.failure.is_some()
            || (now >= self.progress_time + self.hedge_delay && due_times.any(|time| now >= time))
            || self.health.is_avoided()
    }

    pub(crate) fn is_connecting(&self) -> bool {
        matches!(self.state, State::Connecting(..))
    }

    /// Starts a connection attempt if one is due. Returns whether the link can take requests.
    pub(crate) fn ensure_connection(&mut self, now: Instant) -> bool {
        if matches!(&self.state, State::Open(connection) if connection.has_outdated_terms()) {
            self.close_connection();
        }
        if matches!(self.state, State::Closed) && now >= self.connect_time {
            self.connect_time = now;
            let credentials = &self.credentials;
            match Connector::start(
                &self.address,
                STORAGE_SERVICE,
                credentials,
                RESPONSE_TIMEOUT,
            ) {
                Ok(connector) => self.state = State::Connecting(Box::new(connector), Vec::new()),
                Err(error) => self.record_failure(error),
            }
        }
        !matches!(self.state, State::Closed)
    }

    /// Returns the socket if the node owes a message, and whether unsent bytes remain.
    pub(crate) fn get_awaited_socket(&self) -> Option<(BorrowedFd<'_>, bool)> {
        match &self.state {
            State::Connecting(connector, _) => Some((connector.as_fd(), false)),
            State::Open(connection) if !self.unanswered_requests.is_empty() => {
                let has_unsent_bytes = connection.sender.get_unsent_byte_count() > 0;
                Some((connection.as_fd(), has_unsent_bytes))
            }
            _ => None,
        }
    }

    /// [`Self::ensure_connection`] must have returned true. The response is overdue at `due_time`.
    pub(crate) fn enqueue_request(&mut self, frame: &RequestFrame, due_time: Instant) {
        if self.unanswered_requests.is_empty() {
            self.progress_time = Instant::now();
        }
        self.unanswered_requests.push_back((frame.id, due_time));
        match &mut self.state {
            State::Closed => unreachable!("the caller has ensured a connection"),
            State::Connecting(_, frames) => frames.push(frame.clone()),
            State::Open(connection) => {
                if let Err(error) = connection.sender.enqueue(frame) {
                    self.record_failure(error);
                }
            }
        }
    }

    /// Sends what the socket accepts. Returns false if the connection fails.
    pub(crate) fn flush_requests(&mut self) -> bool {
        if let State::Open(connection) = &mut self.state
            && let Err(error) = connection.sender.try_flush()
        {
            self.record_failure(error);
            return false;
        }
        true
    }

    /// Advances a connection attempt, and returns the next response that has arrived.
    pub(crate) fn receive_response(&mut self) -> Option<ResponseFrame> {
        let frame = self.poll_socket().unwrap_or_else(|error| {
            self.record_failure(error);
            None
        })?;
        let mut ids = self.unanswered_requests.iter().map(|request| request.0);
        if let Some(index) = ids.position(|id| id == frame.id) {
            self.unanswered_requests.remove(index);
        }
        self.progress_time = Instant::now();
        (self.backoff).record_progress(self.progress_time - self.connect_time);
        Some(frame)
    }

    fn poll_socket(&mut self) -> Result<Option<ResponseFrame>, NetError> {
        if let State::Connecting(connector, frames) = &mut self.state
            && let Some(mut connection) = connector.poll_connection()?
        {
            for frame in frames {
                connection.sender.enqueue(frame)?;
            }
            self.state = State::Open(Box::new(connection));
            (self.failure, self.progress_time) = (None, Instant::now());
        }
        let State::Open(connection) = &mut self.state else {
            return Ok(None);
        };
        if self.unanswered_requests.is_empty() {
            return Ok(None);
        }
        connection.sender.try_flush()?;
        match connection.receiver.try_receive()? {
            None if self.progress_time.elapsed() >= SILENCE_TIMEOUT => Err(NetError::Timeout),
            frame => Ok(frame),
        }
    }

    pub(crate) fn close_connection(&mut self) {
        self.state = State::Closed;
        self.epoch += 1;
        self.unanswered_requests.clear();
    }

    fn record_failure(&mut self, error: NetError) {
        self.close_connection();
        self.connect_time = Instant::now() + self.backoff.get_retry_delay(1);
        self.backoff.record_failure();
        self.failure = Some(error);
    }
}
