//! The launcher's side of a term: the election, and the lease while PostgreSQL starts.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError, RetryPolicy};
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{Proposer, Reply, Request, TermHandover, WriterId};
use lakeshared_net::NetError;
use lakeshared_types::{Lsn, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::background::spawn_without_signals;
use crate::discovery::{get_discovered_members, refresh_members, wait_for_members};
use crate::event_loop::{EventLoop, RETRY_INTERVAL, build_settings};
use crate::protocol::{Purpose, open_session};
use crate::stop_order::StopDelay;
use crate::{LogNode, LogRecord, ProposerError};

const DIAGNOSIS_INTERVAL: Duration = Duration::from_secs(5);
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MIN_LEASE_REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LEASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a standby has to register a term and collect votes, after a lease has expired.
const ELECTION_DURATION: Duration = Duration::from_secs(5);
/// A release waits this long for the object store, so only that of a longer lease is recorded there.
const RELEASE_RECORD_TIMEOUT: Duration = Duration::from_secs(10);

/// What [`crate::Proposer::resume`] needs to continue a term. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    pub(crate) term: TermHandover,
    pub(crate) nodes: Vec<LogNode>,
}

impl Handover {
    pub fn get_term(&self) -> Term {
        self.term.ballot.term
    }

    /// Returns the LSN at which the first appended entry starts.
    pub fn get_log_end(&self) -> Lsn {
        self.term.log_end
    }
}

/// A won election. A thread renews the lease until a [`crate::Proposer`] resumes the term, another
/// writer wins, or this value is released or dropped.
pub struct Leadership {
    handover: Handover,
    config: ClusterConfig,
    /// The thread stops when this is dropped.
    renewal: Arc<Renewal>,
    lease_thread: JoinHandle<()>,
}

/// What the launcher shares with the thread that renews its lease.
struct Renewal {
    is_deposed: AtomicBool,
    is_released: AtomicBool,
    election_time: Instant,
    /// See [`Leadership::limit_lease`].
    timeout: Mutex<Duration>,
    suspension_duration: Duration,
}

impl Renewal {
    fn is_suspended(&self) -> bool {
        let overdue_time = self
            .election_time
            .elapsed()
            .checked_sub(*self.timeout.lock());
        overdue_time.is_some_and(|time| time.div_duration_f64(self.suspension_duration) % 2.0 < 1.0)
    }
}

impl Leadership {
    /// Blocks until this process has won an election and the log end is committed and announced to
    /// subscribers. While another writer holds the lease, or no majority is reachable, it retries.
    pub fn campaign(config: &ClusterConfig) -> Result<Leadership, ProposerError> {
        let leadership = Leadership::campaign_until_cancelled(config, || Ok(false))?;
        Ok(leadership.expect("the campaign is never cancelled"))
    }

    /// Like [`Leadership::campaign`], but polls `is_cancelled`. Once that returns true, it releases
    /// any lease that log nodes have granted to the candidate, and returns `None`.
    pub fn campaign_until_cancelled(
        config: &ClusterConfig,
        is_cancelled: impl Fn() -> io::Result<bool>,
    ) -> Result<Option<Leadership>, ProposerError> {
        let (mut event_loop, term) = loop {
            let (settings, writer) = (build_settings(&config.log), WriterId(rand::random()));
            let Some(record) = wait_for_record(config, &is_cancelled)? else {
                return Ok(None);
            };
            let proposer = Proposer::new(settings, writer, record.registry.membership);
            let mut event_loop = EventLoop::new(config, record.nodes, proposer)?;
            if let Some(term) = win_term(&mut event_loop, &is_cancelled)? {
                break (event_loop, term);
            }
            // The next candidate, also one of this process, has another ID.
            if event_loop.has_started_registration {
                let nodes = event_loop.list_known_nodes();
                release_lease(config, &nodes, writer, event_loop.attempted_takeover_term);
            }
            if is_cancelled()? {
                return Ok(None);
            }
        };
        event_loop.send_requests();
        tracing::info!(term = %term.ballot.term, log_end = %term.log_end, "won an election");

        let nodes = event_loop.list_known_nodes();
        let renewal = Arc::new(Renewal {
            is_deposed: false.into(),
            is_released: false.into(),
            election_time: Instant::now(),
            timeout: Duration::MAX.into(),
            suspension_duration: config.log.lease + ELECTION_DURATION,
        });
        let weak_renewal = Arc::downgrade(&renewal);
        let lease_thread =
            spawn_without_signals("log-lease", move || renew_lease(event_loop, &weak_renewal))?;
        Ok(Some(Leadership {
            handover: Handover { term, nodes },
            config: config.clone(),
            renewal,
            lease_thread,
        }))
    }

    pub fn get_handover(&self) -> Handover {
        self.handover.clone()
    }

    /// From `timeout` after the election until the term is resumed, lets the lease expire periodically
    /// so that a standby can win. Without one, the term stays valid. The lowest `timeout` applies.
    pub fn limit_lease(&self, timeout: Duration) {
        let mut current_timeout = self.renewal.timeout.lock();
        *current_timeout = timeout.min(*current_timeout);
    }

    /// Returns whether the term was lost or released before it was resumed.
    pub fn is_deposed(&self) -> bool {
        self.renewal.is_deposed.load(Ordering::Relaxed)
    }

    /// Returns whether a [`crate::Proposer`] is known to have resumed the term.
    pub fn is_resumed(&self) -> bool {
        self.lease_thread.is_finished() && !self.is_deposed()
    }

    /// Learns the members that have joined since the election, for [`Leadership::release`] and
    /// [`Leadership::hold_lease_during`]. It waits at most `timeout` for the object store.
    pub fn discover_members(&self, timeout: Duration) {
        wait_for_members(&self.config, timeout);
    }

    /// Keeps log nodes that receive a stop signal running until the result is dropped.
    pub fn delay_log_node_stops(&self) -> StopDelay {
        StopDelay::start(
            &self.config,
            list_all_nodes(&self.config, &self.handover.nodes),
        )
    }

    /// Returns whether another writer has taken the log over.
    pub fn has_successor(&self, bucket: &Bucket) -> Result<bool, BucketError> {
        let (registry, ballot) = (LogRecord::read(bucket)?.registry, self.handover.term.ballot);
        Ok(registry.takeover_term > ballot.term && registry.ballot.writer != ballot.writer)
    }

    /// Lets another writer win at once, instead of after the lease. No process that trusts the
    /// lease, such as a PostgreSQL backend, may still be running. A log node that does not answer
    /// within a tenth of `log.lease` (0.2 s to 10 s) keeps its lease until it expires.
    pub fn release(&self) {
        self.renewal.is_released.store(true, Ordering::Relaxed);
        // A heartbeat after the release would renew the lease.
        while !self.lease_thread.is_finished() {
            std::thread::sleep(THREAD_POLL_INTERVAL);
        }
        let Handover { term, nodes } = &self.handover;
        release_lease(&self.config, nodes, term.ballot.writer, term.takeover_term);
    }

    /// Keeps other writers from winning while `action` runs, after the proposer has stopped.
    pub fn hold_lease_during<T>(&self, action: impl FnOnce() -> T) -> T {
        let (_completion_sender, completion_receiver) = mpsc::channel::<()>();
        let (config, Handover { term, nodes }) = (self.config.clone(), self.get_handover());
        let interval = config.log.get_heartbeat_interval();
        // The thread is not joined, because it can be waiting for a paused log node. A node ignores
        // a hold that arrives after the release.
        std::thread::spawn(move || {
            while completion_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                refresh_members(&config);
                send_to_all_nodes(&config, &nodes, &Request::Hold(term.ballot.writer));
            }
        });
        action()
    }
}

/// Reads the registry on a thread, which is detached if `is_cancelled` returns true first.
fn wait_for_record(
    config: &ClusterConfig,
    is_cancelled: impl Fn() -> io::Result<bool>,
) -> Result<Option<LogRecord>, ProposerError> {
    let store_config = config.object_store.clone();
    let thread = spawn_without_signals("log-registry", move || {
        LogRecord::wait_until_readable(&Bucket::connect(&store_config)?)
    })?;
    while !thread.is_finished() {
        if is_cancelled()? {
            return Ok(None);
        }
        std::thread::sleep(THREAD_POLL_INTERVAL);
    }
    Ok(Some(thread.join().expect("a panic aborts the process")?))
}

fn release_lease(
    config: &ClusterConfig,
    known_nodes: &[LogNode],
    writer: WriterId,
    takeover_term: Option<Term>,
) {
    // This comes first, so that it does not conflict with a standby's registration.
    if config.log.lease > RELEASE_RECORD_TIMEOUT
        && let Some(takeover_term) = takeover_term
        && let Err(error) = record_release(config, takeover_term)
    {
        tracing::warn!(%error, "cannot record the release; restarted log nodes wait for log.lease");
    }
    send_to_all_nodes(config, known_nodes, &Request::Release(writer));
}

fn record_release(config: &ClusterConfig, takeover_term: Term) -> Result<(), BucketError> {
    let deadline = Instant::now() + RELEASE_RECORD_TIMEOUT;
    let bucket = Bucket::connect(&config.object_store)?.with_retry_policy(RetryPolicy {
        deadline: Some(deadline),
        ..RetryPolicy::default()
    });
    loop {
        match LogRecord::update(&bucket, |record| {
            record.registry.record_release(takeover_term)
        }) {
            Err(BucketError::Conflict { .. }) if Instant::now() < deadline => {}
            result => return result.map(drop),
        }
    }
}

fn list_all_nodes(config: &ClusterConfig, known_nodes: &[LogNode]) -> Vec<LogNode> {
    let mut nodes = LogNode::list_configured(config);
    let members = get_discovered_members(config).unwrap_or_default();
    for node in members.iter().chain(known_nodes) {
        if !nodes.iter().any(|known| known.name == node.name) {
            nodes.push(node.clone());
        }
    }
    nodes
}

fn send_to_all_nodes(config: &ClusterConfig, known_nodes: &[LogNode], request: &Request) {
    let nodes = list_all_nodes(config, known_nodes);
    std::thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(move || {
                if let Err(error) = send_lease_request(config, node, request) {
                    tracing::debug!(node.name, %error, ?request, "cannot change the lease");
                }
            });
        }
    });
}

fn send_lease_request(
    config: &ClusterConfig,
    node: &LogNode,
    request: &Request,
) -> Result<(), NetError> {
    let timeout =
        (config.log.lease / 10).clamp(MIN_LEASE_REQUEST_TIMEOUT, MAX_LEASE_REQUEST_TIMEOUT);
    let mut connection = open_session(config, node, Purpose::Propose, timeout)?;
    connection.sender.send(request)?;
    let reply = connection.receiver.receive_within::<Reply>(timeout);
    reply.map(drop)
}

/// Returns `None` if another writer deposed the candidate before its handover, or if no known member
/// is reachable, because all of them may have been replaced, or if `is_cancelled` returns true.
fn win_term(
    event_loop: &mut EventLoop,
    is_cancelled: impl Fn() -> io::Result<bool>,
) -> Result<Option<TermHandover>, ProposerError> {
    let mut diagnosis_time = Instant::now();
    while !is_cancelled()? {
        event_loop.poll(None, Duration::MAX)?;
        if let Some(term) = event_loop.proposer.hand_over() {
            return Ok(Some(term));
        }
        if event_loop.proposer.is_deposed() {
            return Ok(None);
        }
        if diagnosis_time.elapsed() < DIAGNOSIS_INTERVAL {
            continue;
        }
        if !event_loop.has_connection() {
            tracing::warn!("cannot elect a writer: no log node is reachable");
            return Ok(None);
        }
        if let Some(obstacle) = event_loop.proposer.diagnose_election() {
            diagnosis_time = Instant::now();
            tracing::warn!("cannot elect a writer: {obstacle}");
        }
    }
    Ok(None)
}

fn renew_lease(mut event_loop: EventLoop, renewal: &Weak<Renewal>) {
    while let Some(renewal) = renewal.upgrade()
        && !renewal.is_released.load(Ordering::Relaxed)
        && !event_loop.proposer.is_finished()
    {
        if renewal.is_suspended() {
            std::thread::sleep(RETRY_INTERVAL);
        } else if let Err(error) = event_loop.poll(None, Duration::MAX) {
            tracing::error!(%error, "cannot renew the lease");
            break;
        }
    }
    let was_resumed = event_loop.proposer.is_finished() && !event_loop.proposer.is_deposed();
    if let Some(renewal) = renewal.upgrade() {
        renewal.is_deposed.store(!was_resumed, Ordering::Relaxed);
    }
}
