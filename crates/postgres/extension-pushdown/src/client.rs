//! A backend's connections to scan nodes.

use std::borrow::Cow;
use std::cell::RefCell;
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig};
use lakeshared_net::{Connection, Connector, NetError};
use lakeshared_plan::{
    CacheUse, Plan, Query, ResultBatch, SCAN_SERVICE, ScanError, ScanRequest, ScanResponse,
    ScanStatistics,
};
use lakeshared_types::failover::{MAX_SILENCE, RESPONSE_TIMEOUT};
use nix::poll::{PollFd, PollFlags, poll};
use pgrx::prelude::*;

use crate::routing::{self, Affinity, ScanNode};

/// A node that has delivered rows, or that has no alternative, may be silent for this long.
const LAST_RESORT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the delay of a cancel request whose signal arrives just before the backend blocks.
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_OFFER_COUNT: usize = 3;
const MAX_IDLE_CONNECTION_COUNT: usize = 8;

static CLUSTER: OnceLock<&'static ClusterConfig> = OnceLock::new();

thread_local! {
    /// The most recently used one is last.
    static IDLE_CONNECTIONS: RefCell<Vec<NodeConnection>> = RefCell::default();
}

struct NodeConnection {
    node: ScanNode,
    connection: Connection,
    /// A response that was received ahead of its use.
    next_response: Option<ScanResponse>,
}

pub enum ScanEvent {
    Batch(ResultBatch),
    Done(ScanStatistics),
}

/// A query on a scan node. Dropping it before its end closes the connection, which cancels it.
pub struct RemoteScan {
    connection: Option<NodeConnection>,
    affinity: Option<Affinity>,
}

pub fn configure_client(config: &'static ClusterConfig) {
    CLUSTER.get_or_init(|| config);
    routing::create_table();
}

fn get_cluster() -> &'static ClusterConfig {
    CLUSTER.get().expect("the client is configured")
}

/// Also closes the connections to nodes that have left the placement.
fn list_nodes_to_try(affinity: Option<Affinity>) -> Vec<ScanNode> {
    IDLE_CONNECTIONS.with_borrow_mut(|connections| {
        let is_connected =
            |node: &NodeConfig| connections.iter().any(|idle| idle.node.config == *node);
        let nodes = routing::rank_nodes(get_cluster(), affinity, is_connected);
        connections.retain(|idle| nodes.iter().any(|node| node.config == idle.node.config));
        nodes
    })
}

fn take_idle_connection(node: &ScanNode) -> Option<Connection> {
    IDLE_CONNECTIONS.with_borrow_mut(|connections| {
        connections.retain(|idle| !idle.connection.has_outdated_terms());
        let index = connections
            .iter()
            .rposition(|idle| idle.node.config == node.config)?;
        Some(connections.remove(index).connection)
    })
}

/// Tells whether `plan` reads all of its input before it returns a row.
fn is_blocking_plan(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { input, .. } | Plan::Project { input, .. } => is_blocking_plan(input),
        Plan::Aggregate { .. } | Plan::TopN { .. } => true,
        _ => false,
    }
}

/// Returns `request` in a form that a node with the protocol `version` can decode.
fn convert_request(request: &ScanRequest, version: u32) -> Cow<'_, ScanRequest> {
    let mut request = Cow::Borrowed(request);
    if version < CacheUse::MIN_PROTOCOL_VERSION
        && let ScanRequest::Execute(query) | ScanRequest::Offer(query) = request.to_mut()
    {
        query.cache_use = CacheUse::Off;
    }
    request
}

/// Returns the first response other than a heartbeat. `timeout` bounds the node's silence.
fn send_request(
    node: &ScanNode,
    request: &ScanRequest,
    timeout: Duration,
) -> Result<(NodeConnection, ScanResponse), NetError> {
    let _registration = node.register_wait();
    let send_on = |connection, is_new| {
        let mut connection = NodeConnection::new(node.clone(), connection);
        let version = connection.connection.get_protocol_version();
        (connection.connection.sender).send(&*convert_request(request, version))?;
        if is_new {
            connect_to_other_nodes(&connection);
        }
        let response = connection.receive_response(timeout)?;
        // A failure after the first returned row has no retry, so a result of one batch waits for its end.
        if let (ScanResponse::Batch(_), ScanRequest::Execute(query) | ScanRequest::Offer(query)) =
            (&response, request)
            && is_blocking_plan(&query.plan)
        {
            connection.next_response = Some(connection.receive_response(LAST_RESORT_TIMEOUT)?);
        }
        Ok((connection, response))
    };
    match take_idle_connection(node).map(|connection| send_on(connection, false)) {
        // The node may have restarted since the connection's last use.
        None | Some(Err(NetError::Closed | NetError::Io(_))) => {}
        Some(result) => return result,
    }
    // The backend cannot be cancelled while it connects.
    let (address, credentials) = (&node.config.address, &get_cluster().get_credentials());
    let connection = Connection::connect(
        address,
        SCAN_SERVICE,
        credentials,
        timeout.min(RESPONSE_TIMEOUT),
    )?;
    connection.sender.set_write_timeout(LAST_RESORT_TIMEOUT)?;
    send_on(connection, true)
}

/// Uses the wait for the response on `busy` for the handshakes that later queries would wait for.
/// It abandons those that have not finished by then.
fn connect_to_other_nodes(busy: &NodeConnection) {
    let (mut nodes, start_time) = (list_nodes_to_try(None), Instant::now());
    IDLE_CONNECTIONS.with_borrow(|connections| {
        nodes.retain(|node| {
            let mut connections = connections.iter().chain([busy]);
            !node.get_health().is_avoided()
                && connections.all(|open| open.node.config != node.config)
        });
        nodes.truncate(MAX_IDLE_CONNECTION_COUNT.saturating_sub(connections.len() + 1));
    });
    let start_attempt = |node: ScanNode| {
        let (address, credentials) = (&node.config.address, &get_cluster().get_credentials());
        let connector = Connector::start(address, SCAN_SERVICE, credentials, RESPONSE_TIMEOUT);
        Some((node, connector.ok()?))
    };
    let mut attempts = Vec::from_iter(nodes.into_iter().filter_map(start_attempt));
    while !attempts.is_empty()
        && let Some(timeout) = INTERRUPT_CHECK_INTERVAL.checked_sub(start_time.elapsed())
    {
        let sockets = attempts.iter().map(|(_, connector)| connector.as_fd());
        let sockets = std::iter::once(busy.connection.as_fd()).chain(sockets);
        let mut sockets =
            Vec::from_iter(sockets.map(|socket| PollFd::new(socket, PollFlags::POLLIN)));
        // After a failure, such as EINTR, no socket is ready.
        let _ = poll(&mut sockets, timeout.as_millis() as u16);
        let ready_index = sockets.iter().position(|socket| socket.any() == Some(true));
        let Some(index) = ready_index.and_then(|index| index.checked_sub(1)) else {
            return;
        };
        let Some(result) = attempts[index].1.poll_connection().transpose() else {
            continue;
        };
        let (node, _) = attempts.remove(index);
        if let Ok(connection) = result
            && connection.set_blocking().is_ok()
            && (connection.sender.set_write_timeout(LAST_RESORT_TIMEOUT)).is_ok()
        {
            NodeConnection::new(node, connection).release_connection();
        }
    }
}

impl NodeConnection {
    fn new(node: ScanNode, connection: Connection) -> NodeConnection {
        NodeConnection {
            node,
            connection,
            next_response: None,
        }
    }

    /// Consumes heartbeats and reports of silent peers. It raises an error on an interrupt.
    fn receive_response(&mut self, timeout: Duration) -> Result<ScanResponse, NetError> {
        if let Some(response) = self.next_response.take() {
            return Ok(response);
        }
        let mut silent_time = Duration::ZERO;
        while silent_time < timeout {
            check_for_interrupts!();
            let (start_time, _registration) = (Instant::now(), self.node.register_wait());
            match (self.connection.receiver).poll_message(INTERRUPT_CHECK_INTERVAL)? {
                Some(ScanResponse::Heartbeat) => silent_time = Duration::ZERO,
                Some(ScanResponse::SilentPeers(names)) => {
                    let mut nodes = list_nodes_to_try(None);
                    nodes.retain(|node| names.contains(&node.config.name));
                    nodes
                        .iter()
                        .for_each(|node| node.get_health().record_delay());
                }
                Some(response) => return Ok(response),
                // A stall of this process or machine is no evidence against the node.
                None => silent_time += start_time.elapsed().min(INTERRUPT_CHECK_INTERVAL),
            }
        }
        Err(NetError::Timeout)
    }

    fn release_connection(self) {
        IDLE_CONNECTIONS.with_borrow_mut(|connections| {
            connections.push(self);
            if connections.len() > MAX_IDLE_CONNECTION_COUNT {
                connections.remove(0);
            }
        });
    }
}

pub type ScanResult = Result<ScanEvent, ScanError>;

/// Makes all backends avoid `node`, and returns the message for the client.
fn report_failure(node: &ScanNode, error: &NetError) -> String {
    node.get_health().record_failure();
    let NodeConfig { name, address, .. } = &node.config;
    format!("scan node {name} at {address}: {error}")
}

impl RemoteScan {
    /// Sends `query` to one scan node after another until one responds, and returns its first event.
    ///
    /// While another usable node remains, a node may decline and may be silent only briefly. So one
    /// that has hung or lost power delays few queries, and those by little.
    pub fn start(query: Query) -> Result<(RemoteScan, ScanEvent), ScanError> {
        let affinity = Affinity::from_query(&query);
        let (nodes, offer) = (list_nodes_to_try(affinity), ScanRequest::Offer(query));
        for [node, next_node] in nodes.array_windows().take(MAX_OFFER_COUNT) {
            if next_node.get_health().is_avoided() {
                break;
            }
            match send_request(node, &offer, MAX_SILENCE) {
                Ok((connection, ScanResponse::Declined | ScanResponse::Isolated(_))) => {
                    node.get_health().record_delay();
                    connection.release_connection();
                }
                Ok((connection, response)) => {
                    return RemoteScan::open(connection, response, affinity);
                }
                Err(_) => node.get_health().record_failure(),
            }
        }
        let ScanRequest::Offer(query) = offer else {
            unreachable!("the request is an offer");
        };
        let (request, mut failures) = (ScanRequest::Execute(query), Vec::new());
        for node in &list_nodes_to_try(None) {
            check_for_interrupts!();
            match send_request(node, &request, LAST_RESORT_TIMEOUT) {
                Ok((connection, ScanResponse::Isolated(error))) => {
                    node.get_health().record_delay();
                    connection.release_connection();
                    failures.push(format!("{}: {error}", node.config.name));
                }
                Ok((connection, response)) => {
                    return RemoteScan::open(connection, response, affinity);
                }
                Err(error) => failures.push(report_failure(node, &error)),
            }
        }
        Err(ScanError::Unavailable(failures.join("; ")))
    }

    fn open(
        connection: NodeConnection,
        response: ScanResponse,
        affinity: Option<Affinity>,
    ) -> Result<(RemoteScan, ScanEvent), ScanError> {
        let mut scan = RemoteScan {
            connection: None,
            affinity,
        };
        let event = scan.accept_response(connection, response)?;
        Ok((scan, event))
    }

    fn accept_response(
        &mut self,
        connection: NodeConnection,
        response: ScanResponse,
    ) -> ScanResult {
        let result = match response {
            ScanResponse::Batch(batch) => {
                self.connection = Some(connection);
                return Ok(ScanEvent::Batch(batch));
            }
            ScanResponse::Done(statistics) => {
                if let Some(affinity) = self.affinity {
                    affinity.record_outcomes(&connection.node, &statistics.cache_outcomes);
                }
                Ok(ScanEvent::Done(statistics))
            }
            ScanResponse::Failed(error) | ScanResponse::Isolated(error) => Err(error),
            other => {
                return Err(ScanError::Internal(format!(
                    "unexpected response {other:?}"
                )));
            }
        };
        connection.release_connection();
        result
    }

    /// The previous event must have been a batch.
    pub fn receive_event(&mut self) -> ScanResult {
        let mut connection = self.connection.take().expect("the query has not ended");
        match connection.receive_response(LAST_RESORT_TIMEOUT) {
            Ok(response) => self.accept_response(connection, response),
            Err(error) => Err(ScanError::Unavailable(report_failure(
                &connection.node,
                &error,
            ))),
        }
    }
}
