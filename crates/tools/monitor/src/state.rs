//! Fetches the state of one node.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, ensure};
use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_log_client::{LogNode, NodeStatus, fetch_node_status};
use lakeshared_net::{Connection, NetError};
use lakeshared_plan::{SCAN_SERVICE, ScanNodeStatus, ScanRequest};
use lakeshared_storage_client::{ShardStatus, StorageClient};
use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};

/// Bounds each step of a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Answers as long as the node's process runs.
pub(crate) const LIVENESS_PATH: &str = "/live";

/// The first packet of a PostgreSQL client that asks for TLS.
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

const SERVER_STATUS_QUERY: &str = "
    SELECT json_build_object(
        'visible_lsn', current_setting('lakeshared.snapshot_lsn')::pg_lsn - '0/0',
        'problem', nullif(current_setting('lakeshared.health_problem'), ''),
        'placement_generation', current_setting('lakeshared.placement_generation', true)::bigint,
        'connection_count', sum(numbackends),
        'max_connection_count', current_setting('max_connections')::int,
        'commit_count', sum(xact_commit),
        'rollback_count', sum(xact_rollback),
        'buffer_hit_count', sum(blks_hit),
        'page_read_count', sum(blks_read),
        'oldest_xid_age', (SELECT max(age(datfrozenxid)) FROM pg_catalog.pg_database)
    )::text FROM pg_catalog.pg_stat_database";

/// The state of a writer's or reader's PostgreSQL server. Totals count from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    pub visible_lsn: Lsn,
    /// Why the server cannot do all of its work.
    pub problem: Option<String>,
    /// An earlier release does not report it.
    pub placement_generation: Option<u64>,
    pub connection_count: u64,
    pub max_connection_count: u64,
    pub commit_count: u64,
    pub rollback_count: u64,
    pub buffer_hit_count: u64,
    pub page_read_count: u64,
    pub oldest_xid_age: i64,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Log(NodeStatus),
    Shards(Vec<ShardStatus>),
    Scan(ScanNodeStatus),
    Server(ServerStatus),
    /// A writer candidate that runs no PostgreSQL server.
    Standby,
    Store,
    Proxy,
    Error(String),
}

pub(crate) fn fetch_node_state(config: &ClusterConfig, node: &NodeConfig) -> NodeState {
    let state = match node.role {
        Role::Log => fetch_node_status(config, &LogNode::from(node))
            .map(NodeState::Log)
            .map_err(Into::into),
        Role::Storage => fetch_shard_statuses(config, node).map(NodeState::Shards),
        Role::Scan => fetch_scan_status(config, node).map(NodeState::Scan),
        Role::Writer | Role::Reader => fetch_server_state(config, node),
        Role::Proxy => {
            check_response(&node.address, &TLS_REQUEST, b"S", "a proxy").map(|()| NodeState::Proxy)
        }
        Role::Store => check_http_response(&node.address, "/").map(|()| NodeState::Store),
    };
    state.unwrap_or_else(|error| NodeState::Error(format!("{error:#}")))
}

fn fetch_shard_statuses(
    config: &ClusterConfig,
    node: &NodeConfig,
) -> anyhow::Result<Vec<ShardStatus>> {
    let mut client = StorageClient::for_node(config, &node.name);
    client.set_timeout(REQUEST_TIMEOUT);
    let mut shards = config.get_placement().list_followed_shards(&node.name);
    shards.retain(|shard| shard.get_doubling_count() >= client.get_shard_layout().doubling_count);
    shards
        .into_iter()
        .map(|shard| Ok(client.get_shard_status(shard)?))
        .collect()
}

fn connect_to_scan_node(config: &ClusterConfig, node: &NodeConfig) -> Result<Connection, NetError> {
    Connection::connect(
        &node.address,
        SCAN_SERVICE,
        &config.get_credentials(),
        REQUEST_TIMEOUT,
    )
}

/// Returns how many background runs of the aggregate cache the scan node `node` has cancelled.
pub fn cancel_background_runs(config: &ClusterConfig, node: &NodeConfig) -> anyhow::Result<u64> {
    let mut connection = connect_to_scan_node(config, node)?;
    ensure!(
        connection.get_protocol_version() >= ScanRequest::MIN_CONTROL_PROTOCOL_VERSION,
        "the node runs an earlier release"
    );
    connection.sender.send(&ScanRequest::CancelBackgroundRuns)?;
    Ok(connection.receiver.receive_within(REQUEST_TIMEOUT)?)
}

fn fetch_scan_status(config: &ClusterConfig, node: &NodeConfig) -> anyhow::Result<ScanNodeStatus> {
    let mut connection = connect_to_scan_node(config, node)?;
    connection.sender.send(&ScanRequest::GetStatus)?;
    let status = connection.receiver.poll_message(REQUEST_TIMEOUT)?;
    status.with_context(|| format!("the node did not answer within {REQUEST_TIMEOUT:?}"))
}

fn fetch_server_state(config: &ClusterConfig, node: &NodeConfig) -> anyhow::Result<NodeState> {
    match lakeshared_sql_client::query_node(config, node, SERVER_STATUS_QUERY, REQUEST_TIMEOUT) {
        Ok(row) => Ok(NodeState::Server(serde_json::from_str(row.try_get(0)?)?)),
        Err(error) if error.is_connection_refused() && node.role == Role::Writer => {
            let address = node.metrics_address.as_deref().context(
                "the node is a standby or is stopped; it needs a metrics_address to report which",
            )?;
            check_http_response(address, LIVENESS_PATH)?;
            Ok(NodeState::Standby)
        }
        Err(error) => Err(error.into()),
    }
}

/// Succeeds on a response with any status code. A paused process also accepts connections.
fn check_http_response(address: &str, path: &str) -> anyhow::Result<()> {
    let request = format!("HEAD {path} HTTP/1.0\r\n\r\n");
    check_response(address, request.as_bytes(), b"HTTP/", "an HTTP server")
}

fn check_response(
    address: &str,
    request: &[u8],
    expected_prefix: &[u8],
    description: &str,
) -> anyhow::Result<()> {
    let request_prefix = || {
        let socket_address = address.to_socket_addrs()?.next();
        let socket_address = socket_address.context("the host has no address")?;
        let mut stream = TcpStream::connect_timeout(&socket_address, REQUEST_TIMEOUT)?;
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        stream.write_all(request)?;
        let mut prefix = vec![0; expected_prefix.len()];
        stream.read_exact(&mut prefix)?;
        anyhow::Ok(prefix)
    };
    let prefix = request_prefix().with_context(|| format!("no response from {address}"))?;
    ensure!(prefix == expected_prefix, "{address} is not {description}");
    Ok(())
}
