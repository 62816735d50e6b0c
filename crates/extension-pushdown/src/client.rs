//! A backend's connections to scan nodes.

use std::cell::RefCell;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_net::{Connection, NetError, Service};
use lakeshared_plan::{
    Query, ResultBatch, SCAN_PROTOCOL_NAME, SCAN_PROTOCOL_VERSION, ScanError, ScanRequest,
    ScanResponse, ScanStatistics,
};
use pgrx::prelude::*;
use rand::seq::SliceRandom;

const SERVICE: Service = Service {
    name: SCAN_PROTOCOL_NAME,
    version: SCAN_PROTOCOL_VERSION,
};
/// Bounds each step of connecting, during which the backend cannot be cancelled.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Scan nodes send a heartbeat every 100 ms.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces both timeouts for the first node that gets a query, until its first result, if there is
/// another node. A node that has hung or lost power then delays its sessions only briefly.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(400);
/// Bounds the delay of a cancel request whose signal arrives just before the backend blocks.
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a failure, a node is tried only after all others.
const FAILURE_PENALTY_DURATION: Duration = Duration::from_secs(10);
const MAX_IDLE_CONNECTION_COUNT: usize = 2;

static CLUSTER: OnceLock<&'static ClusterConfig> = OnceLock::new();

thread_local! {
    static POOL: RefCell<ConnectionPool> = RefCell::default();
}

#[derive(Default)]
struct ConnectionPool {
    idle_connections: Vec<NodeConnection>,
    /// The time of each node's latest failure.
    failures: Vec<(NodeConfig, Instant)>,
}

struct NodeConnection {
    node: NodeConfig,
    connection: Connection,
}

pub enum ScanEvent {
    Batch(ResultBatch),
    Done(ScanStatistics),
}

/// A query on a scan node. Dropping it before its end closes the connection, which cancels it.
pub struct RemoteScan {
    connection: Option<NodeConnection>,
}

pub fn configure_client(config: &'static ClusterConfig) {
    CLUSTER.get_or_init(|| config);
}

fn get_cluster() -> &'static ClusterConfig {
    CLUSTER.get().expect("the client is configured")
}

impl ConnectionPool {
    /// Returns the scan nodes in random order, which spreads sessions over them, with recently
    /// failed nodes last.
    fn list_nodes_to_try(&mut self) -> Vec<NodeConfig> {
        self.failures
            .retain(|(_, time)| time.elapsed() < FAILURE_PENALTY_DURATION);
        let placement = get_cluster().get_placement();
        let nodes = placement.list_serving_nodes(Role::Scan);
        let mut nodes: Vec<NodeConfig> = nodes.into_iter().cloned().collect();
        // A generator that the postmaster has used would repeat in every backend.
        // SAFETY: The functions read the clock and a global variable.
        let seed = unsafe { pg_sys::GetCurrentTimestamp() ^ i64::from(pg_sys::MyProcPid) };
        nodes.shuffle(&mut <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(seed as u64));
        nodes.sort_by_key(|node| {
            self.failures
                .iter()
                .any(|(failed_node, _)| failed_node == node)
        });
        nodes
    }

    fn record_failure(&mut self, node: &NodeConfig) {
        self.idle_connections.retain(|idle| idle.node != *node);
        self.failures.retain(|(failed_node, _)| failed_node != node);
        self.failures.push((node.clone(), Instant::now()));
    }

    /// Closes the connections to nodes that have left the placement.
    fn take_idle_connection(&mut self) -> Option<NodeConnection> {
        let placement = get_cluster().get_placement();
        let nodes = placement.list_serving_nodes(Role::Scan);
        self.idle_connections
            .retain(|idle| nodes.contains(&&idle.node));
        self.idle_connections.pop()
    }

    fn release_connection(&mut self, connection: NodeConnection) {
        if self.idle_connections.len() < MAX_IDLE_CONNECTION_COUNT {
            self.idle_connections.push(connection);
        }
    }
}

impl NodeConnection {
    fn connect(node: &NodeConfig, timeout: Duration) -> Result<NodeConnection, NetError> {
        let secret = &get_cluster().cluster_secret.0;
        let connection =
            Connection::connect(&node.address, SERVICE, secret, timeout.min(CONNECT_TIMEOUT))?;
        connection.sender.set_write_timeout(HEARTBEAT_TIMEOUT)?;
        let node = node.clone();
        Ok(NodeConnection { node, connection })
    }

    fn send_request(
        mut self,
        request: &ScanRequest,
        timeout: Duration,
    ) -> Result<(Self, ScanResult), NetError> {
        self.connection.sender.send(request)?;
        let result = self.receive_result(timeout)?;
        Ok((self, result))
    }

    /// Waits for the next batch or the end of the query. It raises an error on an interrupt.
    fn receive_result(&mut self, timeout: Duration) -> Result<ScanResult, NetError> {
        let mut silent_time = Duration::ZERO;
        while silent_time < timeout {
            check_for_interrupts!();
            let start_time = Instant::now();
            match self
                .connection
                .receiver
                .poll_message(INTERRUPT_CHECK_INTERVAL)?
            {
                Some(ScanResponse::Batch(batch)) => return Ok(Ok(ScanEvent::Batch(batch))),
                Some(ScanResponse::Done(statistics)) => return Ok(Ok(ScanEvent::Done(statistics))),
                Some(ScanResponse::Failed(error)) => return Ok(Err(error)),
                Some(ScanResponse::Heartbeat) => silent_time = Duration::ZERO,
                // A stall of this process or machine is no evidence against the node.
                None => silent_time += start_time.elapsed().min(INTERRUPT_CHECK_INTERVAL),
            }
        }
        Err(NetError::Timeout)
    }
}

pub type ScanResult = Result<ScanEvent, ScanError>;

fn describe_failure(node: &NodeConfig, error: &NetError) -> String {
    format!("scan node {} at {}: {error}", node.name, node.address)
}

impl RemoteScan {
    /// Sends `query` to one scan node after another until one responds, and returns its first event.
    pub fn start(query: Query) -> Result<(RemoteScan, ScanEvent), ScanError> {
        let request = ScanRequest::Execute(query);
        let node_count = get_cluster()
            .get_placement()
            .list_serving_nodes(Role::Scan)
            .len();
        let timeout = if node_count > 1 {
            FIRST_ATTEMPT_TIMEOUT
        } else {
            HEARTBEAT_TIMEOUT
        };
        let (node, connection) = match POOL.with_borrow_mut(ConnectionPool::take_idle_connection) {
            Some(idle) => (idle.node.clone(), Ok(idle)),
            None => {
                let nodes = POOL.with_borrow_mut(ConnectionPool::list_nodes_to_try);
                let no_node = || ScanError::Unavailable("the cluster has no scan node".into());
                let node = nodes.into_iter().next().ok_or_else(no_node)?;
                let connection = NodeConnection::connect(&node, timeout);
                (node, connection)
            }
        };
        match connection.and_then(|connection| connection.send_request(&request, timeout)) {
            Ok(response) => return RemoteScan::accept_first_result(response),
            Err(_) => POOL.with_borrow_mut(|pool| pool.record_failure(&node)),
        }
        // This includes the first node, which may only have restarted or been slow.
        let mut failures = Vec::new();
        for node in &POOL.with_borrow_mut(ConnectionPool::list_nodes_to_try) {
            check_for_interrupts!();
            match NodeConnection::connect(node, CONNECT_TIMEOUT)
                .and_then(|connection| connection.send_request(&request, HEARTBEAT_TIMEOUT))
            {
                Ok(response) => return RemoteScan::accept_first_result(response),
                Err(error) => failures.push(describe_failure(node, &error)),
            }
            POOL.with_borrow_mut(|pool| pool.record_failure(node));
        }
        Err(ScanError::Unavailable(failures.join("; ")))
    }

    fn accept_first_result(
        (connection, result): (NodeConnection, ScanResult),
    ) -> Result<(RemoteScan, ScanEvent), ScanError> {
        let mut scan = RemoteScan { connection: None };
        let event = scan.accept_result(connection, result)?;
        Ok((scan, event))
    }

    fn accept_result(&mut self, connection: NodeConnection, result: ScanResult) -> ScanResult {
        match result {
            Ok(ScanEvent::Batch(_)) => self.connection = Some(connection),
            _ => POOL.with_borrow_mut(|pool| pool.release_connection(connection)),
        }
        result
    }

    /// The previous event must have been a batch.
    pub fn receive_event(&mut self) -> ScanResult {
        let mut connection = self.connection.take().expect("the query has not ended");
        match connection.receive_result(HEARTBEAT_TIMEOUT) {
            Ok(result) => self.accept_result(connection, result),
            Err(error) => {
                POOL.with_borrow_mut(|pool| pool.record_failure(&connection.node));
                Err(ScanError::Unavailable(describe_failure(
                    &connection.node,
                    &error,
                )))
            }
        }
    }
}
