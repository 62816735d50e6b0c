//! The launcher's side of a term: the election, the renewals and the release.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError, RetryPolicy};
use lakeshared_config::ClusterConfig;
use lakeshared_consensus::{Proposer, Reply, Request, TermHandover, WriterId};
use lakeshared_lease::StreamerReport;
use lakeshared_net::NetError;
use lakeshared_types::{Lsn, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::background::{Background, spawn_without_signals};
use crate::discovery::get_discovered_members;
use crate::event_loop::{EventLoop, build_settings};
use crate::lease_renewer::LeaseRenewer;
use crate::protocol::{Purpose, open_session};
use crate::stop_order::StopDelay;
use crate::streamer_link::{MessageStream, StreamerMessage};
use crate::{LogNode, LogRecord, ProposerError, read_boot_clock};

const DIAGNOSIS_INTERVAL: Duration = Duration::from_secs(5);
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MIN_LEASE_REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LEASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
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

    /// Returns the ID that all terms of this writer have.
    pub fn get_writer_id(&self) -> u64 {
        self.term.ballot.writer.0
    }

    /// Returns the ID of the writer that appended the last byte of the log.
    pub fn find_last_writer_id(&self) -> Option<u64> {
        let last_lsn = Lsn(self.term.log_end.0.checked_sub(1)?);
        Some(self.term.history.find_term_at(last_lsn)?.writer.0)
    }

    /// Returns whether the byte at `lsn` lies before the first term, so that the log never had it.
    pub fn precedes_first_term(&self, lsn: Lsn) -> bool {
        self.term.history.find_term_at(lsn).is_none()
    }
}

/// A won election. Until a [`crate::Proposer`] resumes the term, a thread sends empty appends, which
/// announce the log end and renew the lease. Other renewals need [`Leadership::renew_lease_until`].
pub struct Leadership {
    handover: Handover,
    config: ClusterConfig,
    /// The threads stop when this is dropped.
    shared: Arc<Shared>,
    heartbeat_thread: JoinHandle<()>,
    /// The launcher's end of the socket to the process that appends.
    link: Mutex<Option<UnixStream>>,
}

struct Shared {
    is_deposed: AtomicBool,
    is_abandoned: AtomicBool,
    renewer: LeaseRenewer,
    streamer_report: Mutex<Option<(StreamerReport, Duration)>>,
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
        let shared = Arc::new(Shared {
            is_deposed: false.into(),
            is_abandoned: false.into(),
            renewer: LeaseRenewer::new(Background::new(config, nodes.clone())?),
            streamer_report: Mutex::default(),
        });
        shared
            .renewer
            .follow_term(term.create_lease_grants(&build_settings(&config.log)))?;
        let weak_shared = Arc::downgrade(&shared);
        let heartbeat_thread = spawn_without_signals("log-heartbeat", move || {
            send_heartbeats(event_loop, &weak_shared)
        })?;
        Ok(Some(Leadership {
            handover: Handover { term, nodes },
            config: config.clone(),
            shared,
            heartbeat_thread,
            link: Mutex::default(),
        }))
    }

    pub fn get_handover(&self) -> Handover {
        self.handover.clone()
    }

    /// Sends renewals until `deadline` on the boot clock. A later call replaces it.
    pub fn renew_lease_until(&self, deadline: Duration) {
        self.shared.renewer.set_deadline(deadline);
    }

    /// Returns whether a majority has accepted a renewal within half of `log.lease`.
    pub fn has_recent_renewal(&self) -> bool {
        let min_expiry = read_boot_clock() + self.config.log.lease / 2;
        (self.shared.renewer.get_grants())
            .is_some_and(|grants| grants.compute_lease_expiry() > min_expiry)
    }

    /// Returns the socket for [`crate::Proposer::connect_launcher`].
    pub fn open_link(&self) -> io::Result<UnixStream> {
        let (own_end, other_end) = UnixStream::pair()?;
        *self.link.lock() = Some(own_end.try_clone()?);
        let (shared, interval) = (
            Arc::downgrade(&self.shared),
            self.config.log.get_heartbeat_interval(),
        );
        spawn_without_signals("streamer-link", move || {
            let mut stream = MessageStream::new(own_end);
            while exchange_with_streamer(&mut stream, &shared).is_some() {
                std::thread::sleep(interval);
            }
        })?;
        Ok(other_end)
    }

    /// Returns the last report from the process that appends, and its arrival time.
    pub fn get_streamer_report(&self) -> Option<(StreamerReport, Duration)> {
        *self.shared.streamer_report.lock()
    }

    /// Returns whether the term was lost or abandoned before it was resumed.
    pub fn is_deposed(&self) -> bool {
        self.shared.is_deposed.load(Ordering::Relaxed)
    }

    /// Stops all renewals without blocking, and disconnects the process that appends. The lease then
    /// expires, even if a hung disk keeps some process from exiting.
    pub fn abandon_term(&self) {
        self.shared.is_abandoned.store(true, Ordering::Relaxed);
        self.renew_lease_until(Duration::ZERO);
        if let Some(link) = &*self.link.lock() {
            // The only failure is that the socket is already disconnected.
            let _ = link.shutdown(Shutdown::Both);
        }
    }

    /// Keeps log nodes that receive a stop signal running until the result is dropped.
    pub fn delay_log_node_stops(&self) -> StopDelay {
        StopDelay::start(
            &self.config,
            list_all_nodes(&self.config, &self.shared.renewer.list_known_nodes()),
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
        self.abandon_term();
        // A heartbeat after the release would renew the lease.
        while !self.heartbeat_thread.is_finished() {
            std::thread::sleep(THREAD_POLL_INTERVAL);
        }
        let (term, nodes) = (&self.handover.term, self.shared.renewer.list_known_nodes());
        release_lease(&self.config, &nodes, term.ballot.writer, term.takeover_term);
    }
}

/// Returns `None` once the other process or the [`Leadership`] is gone.
fn exchange_with_streamer(stream: &mut MessageStream, shared: &Weak<Shared>) -> Option<()> {
    let grants = shared.upgrade()?.renewer.get_grants();
    stream.send_message(&grants).ok()?;
    let (report, term): StreamerMessage = stream.receive_message().ok()?;
    let shared = shared.upgrade()?;
    *shared.streamer_report.lock() = Some((report, read_boot_clock()));
    if let Some(Err(error)) = term.map(|term| shared.renewer.follow_term(term)) {
        tracing::error!(%error, "cannot renew the lease on every log node");
    }
    Some(())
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

fn send_heartbeats(mut event_loop: EventLoop, shared: &Weak<Shared>) {
    while let Some(shared) = shared.upgrade()
        && !shared.is_abandoned.load(Ordering::Relaxed)
        && !event_loop.proposer.is_finished()
    {
        if let Err(error) = event_loop.poll(None, Duration::MAX) {
            tracing::error!(%error, "cannot send heartbeats");
            break;
        }
    }
    let was_resumed = event_loop.proposer.is_finished() && !event_loop.proposer.is_deposed();
    if let Some(shared) = shared.upgrade() {
        shared.is_deposed.store(!was_resumed, Ordering::Relaxed);
    }
}
