//! The health, positions and lags of a cluster's nodes.

use std::fmt;

use lakeshared_config::{ClusterConfig, NodeConfig, Role};
use lakeshared_types::{Lsn, Term};
use serde::Serialize;

use crate::state::{NodeState, fetch_node_state};

/// One object store outage can cause fewer failures of a storage node's job.
const DEGRADED_JOB_FAILURE_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    Standby,
    /// The node answers, but cannot do all of its work.
    Degraded,
    Unavailable,
}

impl Health {
    pub fn is_ready(self) -> bool {
        matches!(self, Health::Healthy | Health::Standby)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Health::Healthy => "healthy",
            Health::Standby => "standby",
            Health::Degraded => "degraded",
            Health::Unavailable => "unavailable",
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub name: String,
    pub role: Role,
    pub health: Health,
    /// Why the node is degraded or unavailable.
    pub problem: Option<String>,
    pub term: Option<Term>,
    /// The highest LSN that any log node knows to be committed. It is the same for all nodes.
    pub committed_lsn: Option<Lsn>,
    /// What a log node has synced, a server shows, or all of a node's shards have applied.
    pub applied_lsn: Option<Lsn>,
    pub applied_lag_bytes: Option<u64>,
    /// What the object store holds for all of a storage node's shards.
    pub published_lsn: Option<Lsn>,
    pub published_lag_bytes: Option<u64>,
    #[serde(flatten)]
    pub state: NodeState,
}

impl NodeReport {
    /// The lags are measured from `committed_lsn`.
    pub(crate) fn new(node: &NodeConfig, state: NodeState, committed_lsn: Option<Lsn>) -> Self {
        let (health, problem) = assess_health(&state);
        let (term, applied_lsn, published_lsn) = match &state {
            NodeState::Log(log) => (Some(log.term), Some(log.flush_lsn), None),
            NodeState::Shards(shards) => (
                None,
                shards.iter().map(|shard| shard.applied_lsn).min(),
                shards.iter().map(|shard| shard.covered_lsn).min(),
            ),
            NodeState::Scan(scan) => {
                let applied_lsns = scan.shards.iter().map(|shard| shard.applied_lsn);
                (None, applied_lsns.min(), None)
            }
            NodeState::Server(server) => (None, Some(server.visible_lsn), None),
            NodeState::Standby | NodeState::Store | NodeState::Proxy | NodeState::Error(_) => {
                (None, None, None)
            }
        };
        let compute_lag = |lsn: Option<Lsn>| Some(committed_lsn?.bytes_since(lsn?));
        NodeReport {
            name: node.name.clone(),
            role: node.role,
            health,
            problem,
            term,
            committed_lsn,
            applied_lsn,
            applied_lag_bytes: compute_lag(applied_lsn),
            published_lsn,
            published_lag_bytes: compute_lag(published_lsn),
            state,
        }
    }
}

fn assess_health(state: &NodeState) -> (Health, Option<String>) {
    let problem = match state {
        NodeState::Error(message) => return (Health::Unavailable, Some(message.clone())),
        NodeState::Log(log) if log.is_spare && !log.is_disk_full => return (Health::Standby, None),
        NodeState::Standby => return (Health::Standby, None),
        NodeState::Shards(shards)
            if let Some(status) = shards.iter().find(|shard| shard.is_publication_stalled) =>
        {
            Some(format!(
                "shard {} cannot publish to the object store",
                status.shard
            ))
        }
        NodeState::Shards(shards)
            if let Some(status) = shards.iter().find(|shard| shard.is_ingest_stalled) =>
        {
            Some(format!("shard {} does not follow the log", status.shard))
        }
        NodeState::Scan(scan) if scan.has_disk_failed => {
            Some("writes to the data disk fail or hang".to_owned())
        }
        _ if is_disk_full(state) => Some("the data disk is full".to_owned()),
        NodeState::Shards(shards) => (shards.iter())
            .find(|status| status.job_failure_count >= DEGRADED_JOB_FAILURE_COUNT)
            .map(|status| {
                format!(
                    "shard {} cannot write an image or merge log files",
                    status.shard
                )
            }),
        NodeState::Server(server) => server.problem.clone(),
        NodeState::Log(log) if log.corrupt_segment_count > 0 => Some(format!(
            "{} WAL segments are corrupt and wait for repair",
            log.corrupt_segment_count
        )),
        NodeState::Log(log) if !log.is_verified => {
            Some("no writer has brought the node to the end of the log yet".to_owned())
        }
        NodeState::Scan(scan) => (scan.shards.iter())
            .find_map(|shard| Some(format!("shard {} {}", shard.shard, shard.problem.as_ref()?)))
            .or_else(|| scan.connectivity_problem.clone()),
        _ => None,
    };
    match problem {
        Some(_) => (Health::Degraded, problem),
        None => (Health::Healthy, None),
    }
}

fn is_disk_full(state: &NodeState) -> bool {
    match state {
        NodeState::Log(log) => log.is_disk_full,
        NodeState::Shards(shards) => shards.iter().any(|shard| shard.is_disk_full),
        NodeState::Scan(scan) => scan.is_disk_full,
        _ => false,
    }
}

/// Asks all nodes at the same time. An unresponsive node delays the result by a few seconds.
pub fn fetch_cluster_report(config: &ClusterConfig) -> Vec<NodeReport> {
    fetch_node_reports(config, &config.list_current_nodes())
}

pub fn fetch_node_reports(config: &ClusterConfig, nodes: &[NodeConfig]) -> Vec<NodeReport> {
    let states: Vec<NodeState> = std::thread::scope(|scope| {
        let spawn_request = |node| scope.spawn(move || fetch_node_state(config, node));
        let threads: Vec<_> = nodes.iter().map(spawn_request).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a status request panicked"))
            .collect()
    });
    let get_commit_lsn = |state: &NodeState| match state {
        NodeState::Log(log) => Some(log.commit_lsn),
        _ => None,
    };
    let committed_lsn = states.iter().filter_map(get_commit_lsn).max();
    let has_writer =
        (states.iter()).any(|state| matches!(state, NodeState::Log(log) if log.has_writer));
    let build_report = |(node, state)| {
        let mut report = NodeReport::new(node, state, committed_lsn);
        if has_writer
            && report.health == Health::Healthy
            && matches!(&report.state, NodeState::Log(log) if !log.has_writer)
        {
            report.health = Health::Degraded;
            report.problem = Some("the writer does not reach the node".to_owned());
        }
        report
    };
    nodes.iter().zip(states).map(build_report).collect()
}
