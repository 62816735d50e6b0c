//! The connection to one storage node, with its health.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use lakeshared_net::{Connection, NetError};

use crate::{RequestFrame, ResponseFrame, STORAGE_SERVICE};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A node that failed is used only as a last resort for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// A connection attempt that times out blocks the caller, so it is repeated less often.
const TIMEOUT_PENALTY: Duration = Duration::from_secs(20);
/// A connection that owes a response and is silent for this long is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Link {
    pub(crate) name: String,
    pub(crate) address: String,
    connection: Option<Connection>,
    /// Counts closed connections. A request sent in an earlier epoch is lost.
    pub(crate) epoch: u64,
    unanswered_count: usize,
    progress_time: Instant,
    reconnect_time: Instant,
    penalty_end_time: Instant,
}

impl Link {
    pub(crate) fn new(name: &str, address: &str) -> Link {
        let now = Instant::now();
        Link {
            name: name.to_owned(),
            address: address.to_owned(),
            connection: None,
            epoch: 0,
            unanswered_count: 0,
            progress_time: now,
            reconnect_time: now,
            penalty_end_time: now,
        }
    }

    /// Returns whether the node failed recently, or has owed a response for `hedge_delay`.
    pub(crate) fn is_suspect(&self, now: Instant, hedge_delay: Duration) -> bool {
        now < self.penalty_end_time
            || (self.unanswered_count > 0 && now >= self.progress_time + hedge_delay)
    }

    pub(crate) fn is_usable(&self, now: Instant) -> bool {
        self.connection.is_some() || now >= self.reconnect_time
    }

    pub(crate) fn penalize(&mut self) {
        self.penalty_end_time = Instant::now() + FAILURE_PENALTY;
    }

    /// Returns the socket if the node owes a response, and whether unsent bytes remain.
    pub(crate) fn get_awaited_socket(&self) -> Option<(BorrowedFd<'_>, bool)> {
        let connection = self.connection.as_ref()?;
        let has_unsent_bytes = connection.sender.get_unsent_byte_count() > 0;
        (self.unanswered_count > 0).then(|| (connection.as_fd(), has_unsent_bytes))
    }

    pub(crate) fn enqueue(&mut self, frame: &RequestFrame, secret: &str) -> Result<(), NetError> {
        let result = self.connect_and_enqueue(frame, secret);
        result.inspect_err(|error| self.disconnect(error))
    }

    /// Sends what the socket accepts without blocking.
    pub(crate) fn flush(&mut self) -> Result<(), NetError> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        let result = connection.sender.try_flush();
        result.map(drop).inspect_err(|error| self.disconnect(error))
    }

    fn connect_and_enqueue(&mut self, frame: &RequestFrame, secret: &str) -> Result<(), NetError> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            empty => {
                let connection =
                    Connection::connect(&self.address, STORAGE_SERVICE, secret, CONNECT_TIMEOUT)?;
                connection.set_nonblocking()?;
                empty.insert(connection)
            }
        };
        connection.sender.enqueue(frame)?;
        if self.unanswered_count == 0 {
            self.progress_time = Instant::now();
        }
        self.unanswered_count += 1;
        Ok(())
    }

    /// Returns the next response that has arrived, without blocking.
    pub(crate) fn try_receive(&mut self) -> Result<Option<ResponseFrame>, NetError> {
        let Some(connection) = self.connection.as_mut() else {
            return Ok(None);
        };
        if self.unanswered_count == 0 {
            return Ok(None);
        }
        let flush_result = connection.sender.try_flush();
        match flush_result.and_then(|_| connection.receiver.try_receive()) {
            Ok(Some(frame)) => {
                self.unanswered_count -= 1;
                self.progress_time = Instant::now();
                Ok(Some(frame))
            }
            Ok(None) if self.progress_time.elapsed() < SILENCE_TIMEOUT => Ok(None),
            result => {
                let error = result.err().unwrap_or(NetError::Timeout);
                self.disconnect(&error);
                Err(error)
            }
        }
    }

    pub(crate) fn close(&mut self) {
        self.connection = None;
        self.epoch += 1;
        self.unanswered_count = 0;
    }

    fn disconnect(&mut self, error: &NetError) {
        let is_timeout = match error {
            NetError::Io(error) => error.kind() == std::io::ErrorKind::TimedOut,
            error => matches!(error, NetError::Timeout),
        };
        let now = Instant::now();
        self.close();
        self.reconnect_time = now + RECONNECT_DELAY;
        self.penalty_end_time = now + [FAILURE_PENALTY, TIMEOUT_PENALTY][usize::from(is_timeout)];
    }
}
