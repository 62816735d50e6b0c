//! What the coordinator needs from the node that it runs on: the other nodes, and calls to them.

use std::time::Duration;

use lakeshared_plan::{ScanError, ScanStatistics};
use lakeshared_scheduler::PoolLoad;
use lakeshared_types::ShardId;
use lakeshared_types::failover::{HedgeBudget, NodeHealth};
use serde::{Deserialize, Serialize};

use crate::coordinator::stage::OutputSink;
use crate::{Fragment, FragmentOutput, QueryCache};

/// The transport of one query. It takes no decision. A node is an index into the [`Topology`].
pub trait Cluster {
    /// Cancels the calls and frees the stored outputs of any previous run of the query.
    fn start_run(&mut self) -> Topology;

    fn get_load(&self, node: usize) -> PoolLoad;

    fn get_health(&self, node: usize) -> &NodeHealth;

    /// Tells whether the node has left a call without any sign of life for `MAX_SILENCE`.
    fn is_silent(&self, node: usize) -> bool;

    fn get_hedge_budget(&self) -> &HedgeBudget;

    /// Tells whether the nodes have memory for more row streams, which an idle cursor can stall.
    fn has_cursor_memory(&self) -> bool {
        true
    }

    /// Returns `None` if the query must not use the aggregate cache.
    fn open_cache(&self) -> Option<QueryCache> {
        None
    }

    /// Runs `work` on this node and thread.
    fn run_locally(&mut self, work: Work, sink: &mut OutputSink<'_>) -> CallResult;

    /// `node` can be this one. The call's stored outputs live until the run ends or it is cancelled.
    fn start_call(&mut self, call_id: usize, node: usize, work: Work);

    fn cancel_call(&mut self, call_id: usize);

    /// Returns `None` after `timeout`. The event can belong to a cancelled call.
    fn receive_event(&mut self, timeout: Duration) -> Option<CallEvent>;
}

pub struct Topology {
    pub node_names: Vec<String>,
    pub local_node: usize,
    /// The nodes that share this node's queries. The others serve only for failover.
    pub group_nodes: Vec<usize>,
    /// The nodes that can scan each shard, the preferred one first.
    pub shard_followers: Vec<Vec<usize>>,
    /// That of the layout whose shards `shard_followers` lists.
    pub doubling_count: u8,
    /// Only this many of each shard's first followers keep the query's columns in memory.
    pub copy_count: usize,
    pub strategy: Strategy,
    /// How long a scan may wait in total for the log and for tables to load.
    pub freshness_timeout: Duration,
}

/// How a coordinator with a copy of all shards uses the other nodes. Any other one uses `FanOut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// Every stage runs on all nodes of the group.
    FanOut,
    /// A stage runs on as many nodes as shorten it, judged by a first run on one shard.
    Adaptive,
    /// Like `FanOut`, but each node computes mid-sized build sides from its own copy.
    LocalBuilds,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Work {
    pub fragment: Fragment,
    /// Empty for a fragment that scans no table.
    pub shards: Vec<ShardId>,
    /// The indexes of inputs that the node computes itself, by running a fragment on all shards.
    pub local_inputs: Vec<(usize, Fragment)>,
    /// How long the node may wait for the log and for tables to load.
    pub max_wait: Duration,
    /// Whether the node should fail instead of loading much data, because another one may have it.
    pub is_speculative: bool,
}

pub type CallResult = Result<ScanStatistics, CallError>;

#[derive(Debug, Serialize, Deserialize)]
pub enum CallError {
    /// The query would fail on any node.
    Query(ScanError),
    /// This node cannot serve the call now, but another follower of its shards may.
    Node(ScanError),
    /// Another node did not deliver a stored input.
    LostInput(ScanError),
}

impl From<ScanError> for CallError {
    fn from(error: ScanError) -> CallError {
        CallError::Query(error)
    }
}

/// The outputs of one call since its previous event.
pub struct CallEvent {
    pub call_id: usize,
    pub outputs: Vec<FragmentOutput>,
    /// Set in the last event.
    pub result: Option<CallResult>,
}
