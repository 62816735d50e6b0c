//! Calls to other scan nodes.
//!
//! Each pooled connection has a thread that connects, sends, receives and decodes. So a query
//! starts no thread, talks to all nodes at once, and never blocks on one that does not respond.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_config::{NodeConfig, Secret};
use lakeshared_engine::{Chunk, ChunkAddress, Fragment, FragmentOutput, KeySummaries};
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::{ScanError, ScanRequest, ScanStatistics};
use lakeshared_types::{Lsn, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::SCAN_SERVICE;
use super::exchange::CANCELLATION_CHECK_INTERVAL;
use super::local::FragmentError;

/// A peer that sends nothing, not even a heartbeat, for this long has failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a connection failure, other followers are preferred for this long.
const FAILURE_SUSPICION_TIME: Duration = Duration::from_secs(5);
/// The same after a hedge has overtaken the peer in `MAX_OVERTAKEN_COUNT` consecutive calls.
const DELAY_SUSPICION_TIME: Duration = Duration::from_secs(1);
const MAX_OVERTAKEN_COUNT: usize = 3;
/// At most one in this many calls is a hedge, apart from a burst of `MAX_HEDGE_BURST`. Under
/// overload all calls are slow, and more hedges would only add to the load.
const CALLS_PER_HEDGE: isize = 20;
const MAX_HEDGE_BURST: isize = 100;
const MAX_IDLE_LINKS: usize = 64;
/// A smaller result arrives as one event, so another node can take over until it is complete.
const MAX_EVENT_BYTES: usize = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerRequest {
    pub lsn: Lsn,
    /// Empty for a fragment that scans no table.
    pub shards: Vec<ShardId>,
    /// How long the node may wait for the log and for tables to load.
    pub max_wait: Duration,
    pub uses_aggregate_cache: bool,
    pub fragment: Fragment,
}

/// Each message frees the stored output of the previous one on its connection, as does closing it.
#[derive(Serialize, Deserialize)]
pub enum PeerMessage {
    Run(PeerRequest),
    /// Chunks with the indexes of their inputs, which the summaries refer to.
    Fetch(Vec<(usize, ChunkAddress)>, KeySummaries),
    Release,
}

#[derive(Serialize, Deserialize)]
pub enum PeerResponse {
    Output(FragmentOutput),
    Chunk(Chunk),
    Heartbeat,
    Finished(CallResult),
}

pub type CallResult = Result<ScanStatistics, CallError>;

#[derive(Debug, Serialize, Deserialize)]
pub enum CallError {
    Fragment(FragmentError),
    /// The node `holder_name` did not deliver a stored input.
    LostInput {
        holder_name: String,
        error: ScanError,
    },
}

impl<E: Into<FragmentError>> From<E> for CallError {
    fn from(error: E) -> CallError {
        CallError::Fragment(error.into())
    }
}

/// The responses to one call since its previous event.
#[derive(Default)]
pub struct CallEvent {
    pub call_id: usize,
    pub outputs: Vec<FragmentOutput>,
    pub chunks: Vec<Chunk>,
    /// Set in the last event, together with the duration of the call.
    pub result: Option<(CallResult, Duration)>,
}

/// The other scan nodes that this one has called, by address.
pub struct PeerPool {
    secret: Secret,
    peers: Mutex<HashMap<String, Arc<Peer>>>,
    hedge_credit: AtomicIsize,
}

pub struct Peer {
    endpoint: Arc<Endpoint>,
    idle_links: Mutex<Vec<Sender<Job>>>,
}

struct Endpoint {
    node: NodeConfig,
    secret: Secret,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    suspected_until: Option<Instant>,
    overtaken_count: usize,
}

struct Job {
    message: PeerMessage,
    call_id: usize,
    events: Sender<CallEvent>,
    state: Arc<CallState>,
}

#[derive(Default)]
struct CallState {
    is_cancelled: AtomicBool,
    /// When the last response or heartbeat arrived.
    response_time: Mutex<Option<Instant>>,
}

/// Dropping a call cancels it if it is running, and frees its stored output.
pub struct PeerCall {
    peer: Arc<Peer>,
    link: Sender<Job>,
    state: Arc<CallState>,
    is_finished: bool,
    has_stored_output: bool,
}

impl PeerPool {
    pub fn new(secret: Secret) -> PeerPool {
        PeerPool {
            secret,
            peers: Mutex::default(),
            hedge_credit: AtomicIsize::new(MAX_HEDGE_BURST * CALLS_PER_HEDGE),
        }
    }

    pub fn get_peer(&self, node: &NodeConfig) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers
            .get(&node.address)
            .filter(|peer| peer.endpoint.node == *node)
        {
            return peer.clone();
        }
        let peer = Arc::new(Peer {
            endpoint: Arc::new(Endpoint {
                node: node.clone(),
                secret: self.secret.clone(),
                health: Mutex::default(),
            }),
            idle_links: Mutex::default(),
        });
        peers.insert(node.address.clone(), peer.clone());
        peer
    }

    /// Closes the idle connections to nodes that have left the cluster.
    pub fn retain_peers(&self, nodes: &[&NodeConfig]) {
        let mut peers = self.peers.lock();
        if peers.len() > nodes.len() {
            peers.retain(|_, peer| nodes.contains(&&peer.endpoint.node));
        }
    }

    pub fn add_hedge_credit(&self, call_count: usize) {
        self.update_hedge_credit(call_count as isize);
    }

    /// Tells whether one more hedge is within the limit, and counts it if so.
    pub fn take_hedge_credit(&self) -> bool {
        self.update_hedge_credit(-CALLS_PER_HEDGE)
    }

    fn update_hedge_credit(&self, change: isize) -> bool {
        let update = |credit: isize| {
            (credit + change >= 0)
                .then_some((credit + change).min(MAX_HEDGE_BURST * CALLS_PER_HEDGE))
        };
        (self
            .hedge_credit
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, update))
        .is_ok()
    }
}

impl Peer {
    pub fn is_suspected(&self) -> bool {
        let suspected_until = self.endpoint.health.lock().suspected_until;
        suspected_until.is_some_and(|time| Instant::now() < time)
    }

    pub fn record_failure(&self) {
        self.endpoint.record_failure();
    }

    /// Sends the events of the call to `events`, waiting while that channel is full.
    pub fn start_call(
        self: Arc<Peer>,
        message: PeerMessage,
        call_id: usize,
        events: &Sender<CallEvent>,
    ) -> Result<PeerCall, ScanError> {
        let idle_link = self.idle_links.lock().pop();
        let link = idle_link.map_or_else(|| self.create_link(), Ok)?;
        let state = Arc::<CallState>::default();
        let job = Job {
            message,
            call_id,
            events: events.clone(),
            state: state.clone(),
        };
        (link.send(job)).map_err(|_| ScanError::Internal("a peer link's thread ended".into()))?;
        Ok(PeerCall {
            peer: self,
            link,
            state,
            is_finished: false,
            has_stored_output: false,
        })
    }

    /// The link's thread ends when the returned sender is dropped.
    fn create_link(&self) -> Result<Sender<Job>, ScanError> {
        // At most a release and the next call are waiting.
        let (link, jobs) = crossbeam_channel::bounded(2);
        let endpoint = self.endpoint.clone();
        std::thread::Builder::new()
            .name("scan-peer".to_owned())
            .spawn(move || endpoint.run_jobs(&jobs))
            .map_err(|error| ScanError::Overloaded(format!("cannot start a thread: {error}")))?;
        Ok(link)
    }
}

impl PeerCall {
    /// Must be called with each event of this call.
    pub fn record_event(&mut self, event: &CallEvent) {
        self.has_stored_output |= event.outputs.iter().any(FragmentOutput::is_stored);
        if let Some((result, _)) = &event.result {
            self.is_finished = true;
            if result.is_ok() {
                self.peer.endpoint.health.lock().overtaken_count = 0;
            }
        }
    }

    pub fn get_response_time(&self) -> Option<Instant> {
        *self.state.response_time.lock()
    }

    pub fn has_stored_output(&self) -> bool {
        self.has_stored_output
    }

    /// Notes that a call which started later has delivered the same result first.
    pub fn record_overtaking(&self) {
        let mut health = self.peer.endpoint.health.lock();
        health.overtaken_count += 1;
        if health.overtaken_count >= MAX_OVERTAKEN_COUNT {
            let end_time = Some(Instant::now() + DELAY_SUSPICION_TIME);
            health.suspected_until = health.suspected_until.max(end_time);
        }
    }
}

impl Drop for PeerCall {
    fn drop(&mut self) {
        if !self.is_finished {
            return self.state.is_cancelled.store(true, Ordering::Relaxed);
        }
        let create_release = || Job {
            message: PeerMessage::Release,
            call_id: 0,
            events: crossbeam_channel::bounded(0).0,
            state: Arc::default(),
        };
        let is_reusable = !self.has_stored_output || self.link.try_send(create_release()).is_ok();
        let mut idle_links = self.peer.idle_links.lock();
        if is_reusable && idle_links.len() < MAX_IDLE_LINKS {
            idle_links.push(self.link.clone());
        }
    }
}

impl Endpoint {
    fn record_failure(&self) {
        self.health.lock().suspected_until = Some(Instant::now() + FAILURE_SUSPICION_TIME);
    }

    fn run_jobs(&self, jobs: &Receiver<Job>) {
        let mut connection = None;
        for job in jobs {
            let start_time = Instant::now();
            let mut event = CallEvent::default();
            let result = self
                .run_job(&job, &mut connection, &mut event)
                .unwrap_or_else(|error| {
                    connection = None;
                    let message = format!("scan node {}: {error}", self.node.name);
                    if let NetError::TooLarge { .. } = error {
                        return Err(ScanError::Refused(message).into());
                    }
                    self.record_failure();
                    Err(FragmentError::Node(ScanError::Unavailable(message)).into())
                });
            event.result = Some((result, start_time.elapsed()));
            job.send_event(event);
        }
    }

    /// Leaves the responses that it has not sent in `event`.
    fn run_job(
        &self,
        job: &Job,
        idle_connection: &mut Option<Connection>,
        event: &mut CallEvent,
    ) -> Result<CallResult, NetError> {
        let request = ScanRequest::Peer(postcard::to_stdvec(&job.message)?);
        let send_request = |mut connection: Connection| {
            connection.sender.send(&request)?;
            let response = job.receive_response(&mut connection)?;
            Ok((connection, response))
        };
        // The peer may have restarted since the connection's last use.
        let (mut connection, mut response) = match idle_connection.take().map(send_request) {
            None | Some(Err(NetError::Closed | NetError::Io(_))) => send_request(self.connect()?)?,
            Some(result) => result?,
        };
        let mut event_bytes = 0;
        loop {
            match response {
                None => return Ok(Err(ScanError::Cancelled.into())),
                Some(PeerResponse::Finished(result)) => {
                    *idle_connection = Some(connection);
                    return Ok(result);
                }
                Some(PeerResponse::Heartbeat) => {}
                Some(PeerResponse::Chunk(chunk)) => event.chunks.push(chunk),
                Some(PeerResponse::Output(output)) => {
                    event_bytes += output.get_byte_size();
                    event.outputs.push(output);
                }
            }
            if event_bytes >= MAX_EVENT_BYTES {
                event_bytes = 0;
                job.send_event(std::mem::take(event));
            }
            response = job.receive_response(&mut connection)?;
        }
    }

    fn connect(&self) -> Result<Connection, NetError> {
        let (address, secret) = (&self.node.address, &self.secret.0);
        let connection = Connection::connect(address, SCAN_SERVICE, secret, RESPONSE_TIMEOUT)?;
        connection.sender.set_write_timeout(RESPONSE_TIMEOUT)?;
        Ok(connection)
    }
}

impl Job {
    /// Returns `None` if the call is cancelled.
    fn receive_response(
        &self,
        connection: &mut Connection,
    ) -> Result<Option<PeerResponse>, NetError> {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        while !self.state.is_cancelled.load(Ordering::Relaxed) {
            let is_overdue = Instant::now() >= deadline;
            match connection
                .receiver
                .poll_message(CANCELLATION_CHECK_INTERVAL)?
            {
                Some(response) => {
                    *self.state.response_time.lock() = Some(Instant::now());
                    return Ok(Some(response));
                }
                None if is_overdue => return Err(NetError::Timeout),
                None => {}
            }
        }
        Ok(None)
    }

    fn send_event(&self, event: CallEvent) {
        let call_id = self.call_id;
        // Without a receiver the caller has dropped the call, which cancels it.
        let _ = self.events.send(CallEvent { call_id, ..event });
    }
}
