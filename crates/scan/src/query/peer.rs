//! Runs a fragment on another scan node.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig, Secret};
use lakeshared_engine::{Fragment, FragmentOutput};
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::{ScanError, ScanRequest, ScanStatistics};
use lakeshared_types::{Lsn, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::SCAN_SERVICE;
use super::local::{FragmentError, OutputSink};

/// A peer that sends nothing, not even a heartbeat, for this long has failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// After a connection failure, other followers are preferred for this long.
const SUSPICION_TIME: Duration = Duration::from_secs(5);
const MAX_IDLE_CONNECTIONS: usize = 64;
/// A result with up to this many outputs is used only once it is complete, so another node can
/// take over if the peer fails while sending it.
const MAX_BUFFERED_OUTPUTS: usize = 128;

#[derive(Serialize, Deserialize)]
pub struct PeerRequest {
    pub lsn: Lsn,
    pub shards: Vec<ShardId>,
    /// How long the node may wait for the log and for tables to load.
    pub max_wait: Duration,
    pub fragment: Fragment,
}

#[derive(Serialize, Deserialize)]
pub enum PeerResponse {
    Output(FragmentOutput),
    Heartbeat,
    Finished(Result<ScanStatistics, FragmentError>),
}

pub struct Peer {
    node: NodeConfig,
    secret: Secret,
    idle_connections: Mutex<Vec<Connection>>,
    failure_time: Mutex<Option<Instant>>,
}

impl Peer {
    pub fn new(node: &NodeConfig, config: &ClusterConfig) -> Peer {
        Peer {
            node: node.clone(),
            secret: config.cluster_secret.clone(),
            idle_connections: Mutex::default(),
            failure_time: Mutex::default(),
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.failure_time
            .lock()
            .is_some_and(|time| time.elapsed() < SUSPICION_TIME)
    }

    /// Sends the request. A failure is reported by the returned call.
    pub fn start_call(&self, request: &PeerRequest) -> PeerCall<'_> {
        let send_request = || -> Result<Connection, NetError> {
            let mut connection = self.take_connection()?;
            connection
                .sender
                .send(&ScanRequest::Peer(postcard::to_stdvec(request)?))?;
            Ok(connection)
        };
        let state = match send_request() {
            Ok(connection) => CallState::Running(connection),
            Err(error) => CallState::Finished(Err(self.record_failure(&error))),
        };
        PeerCall {
            peer: self,
            state,
            outputs: VecDeque::new(),
        }
    }

    fn take_connection(&self) -> Result<Connection, NetError> {
        if let Some(connection) = self.idle_connections.lock().pop() {
            return Ok(connection);
        }
        let connection = Connection::connect(
            &self.node.address,
            SCAN_SERVICE,
            &self.secret.0,
            RESPONSE_TIMEOUT,
        )?;
        connection.sender.set_write_timeout(RESPONSE_TIMEOUT)?;
        Ok(connection)
    }

    fn return_connection(&self, connection: Connection) {
        let mut idle_connections = self.idle_connections.lock();
        if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
    }

    fn record_failure(&self, error: &NetError) -> FragmentError {
        let message = format!("scan node {}: {error}", self.node.name);
        if let NetError::TooLarge { .. } = error {
            return FragmentError::Query(ScanError::Refused(message));
        }
        *self.failure_time.lock() = Some(Instant::now());
        self.idle_connections.lock().clear();
        FragmentError::Node(ScanError::Unavailable(message))
    }
}

enum CallState {
    Running(Connection),
    Finished(Result<ScanStatistics, FragmentError>),
}

/// Dropping a running call closes its connection, which cancels it.
pub struct PeerCall<'a> {
    peer: &'a Peer,
    state: CallState,
    outputs: VecDeque<FragmentOutput>,
}

impl PeerCall<'_> {
    /// Reads until the call is finished or the buffer is full, and returns the call's error, if any.
    pub fn fill_buffer(&mut self, is_cancelled: &AtomicBool) -> Option<&FragmentError> {
        let mut last_response_time = Instant::now();
        while self.outputs.len() < MAX_BUFFERED_OUTPUTS {
            let CallState::Running(connection) = &mut self.state else {
                break;
            };
            let result = match connection
                .receiver
                .poll_message(CANCELLATION_CHECK_INTERVAL)
            {
                _ if is_cancelled.load(Ordering::Relaxed) => Err(ScanError::Cancelled.into()),
                Ok(Some(PeerResponse::Finished(result))) => {
                    if let CallState::Running(connection) =
                        std::mem::replace(&mut self.state, CallState::Finished(result))
                    {
                        self.peer.return_connection(connection);
                    }
                    break;
                }
                Ok(Some(response)) => {
                    last_response_time = Instant::now();
                    if let PeerResponse::Output(output) = response {
                        self.outputs.push_back(output);
                    }
                    continue;
                }
                Ok(None) if last_response_time.elapsed() < RESPONSE_TIMEOUT => continue,
                Ok(None) => Err(self.peer.record_failure(&NetError::Timeout)),
                Err(error) => Err(self.peer.record_failure(&error)),
            };
            self.state = CallState::Finished(result);
        }
        match &self.state {
            CallState::Finished(Err(error)) => Some(error),
            _ => None,
        }
    }

    /// Passes all outputs to `sink`. After [`FragmentError::Node`], `sink` has received none.
    pub fn finish(
        mut self,
        is_cancelled: &AtomicBool,
        sink: &mut OutputSink<'_>,
    ) -> Result<ScanStatistics, FragmentError> {
        let mut has_delivered = false;
        loop {
            if self.fill_buffer(is_cancelled).is_none() {
                has_delivered = true;
                self.outputs.drain(..).try_for_each(&mut *sink)?;
            }
            match self.state {
                CallState::Running(_) => {}
                CallState::Finished(Err(FragmentError::Node(error))) if has_delivered => {
                    return Err(error.into());
                }
                CallState::Finished(result) => return result,
            }
        }
    }
}
