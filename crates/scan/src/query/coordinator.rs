//! Assigns the stages of a query to scan nodes, and restarts it if a node loses intermediate rows.

use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::{NodeConfig, Placement};
use lakeshared_engine::{
    Fragment, FragmentRunner, OutputStore, StageLimits, Task, TaskNode, execute_query,
};
use lakeshared_plan::{Query, ResultBatch, ScanError, ScanStatistics};
use lakeshared_types::ShardId;

use super::QueryServer;
use super::local::{OutputSink, QueryControl};
use super::peer::{Peer, PeerCall, PeerRequest};
use super::schedule::{Attempt, Call, Schedule};
use super::stage::{Stage, StageKind};

/// Each follower first gets this long to be ready, so a node that is starting or lagging delays
/// no query that another follower can answer.
const FIRST_ATTEMPT_WAIT: Duration = Duration::from_millis(250);

const MAX_RESTART_COUNT: usize = 2;

/// One run of a query. Dropping it frees the query's stored outputs on all nodes.
pub struct Coordinator<'a> {
    pub server: &'a QueryServer,
    pub control: QueryControl<'a>,
    query: &'a Query,
    placement: &'a Placement,
    nodes: Vec<&'a NodeConfig>,
    statistics: ScanStatistics,
    pub local_outputs: Vec<OutputStore>,
    pub remote_outputs: Vec<PeerCall>,
    /// Whether the run failed because of one node, in a way that a new run can avoid.
    pub has_lost_rows: bool,
}

impl QueryServer {
    pub(super) fn coordinate_query(
        &self,
        query: &Query,
        control: QueryControl<'_>,
        sink: &mut dyn FnMut(ResultBatch) -> Result<(), ScanError>,
    ) -> Result<ScanStatistics, ScanError> {
        let mut restart_count = 0;
        loop {
            let placement = &self.node.config.get_placement();
            let mut coordinator = Coordinator {
                server: self,
                control,
                query,
                placement,
                nodes: placement.list_all_nodes(),
                statistics: ScanStatistics::default(),
                local_outputs: Vec::new(),
                remote_outputs: Vec::new(),
                has_lost_rows: false,
            };
            self.peers.retain_peers(&coordinator.nodes);
            let mut has_sent_rows = false;
            let result = execute_query(
                &query.plan,
                &mut coordinator,
                control.context,
                &mut |batch| {
                    has_sent_rows = true;
                    sink(batch)
                },
            );
            let can_restart =
                coordinator.has_lost_rows && !has_sent_rows && restart_count < MAX_RESTART_COUNT;
            match result {
                Err(error) if can_restart => tracing::warn!("restarting a query: {error}"),
                result => return result.map(|()| coordinator.statistics),
            }
            restart_count += 1;
        }
    }
}

impl FragmentRunner for Coordinator<'_> {
    fn get_limits(&self) -> StageLimits {
        let node = &self.server.node;
        let node_count = self.placement.list_serving_nodes(node.role).len();
        StageLimits::new(node_count, node.config.scan.query_memory_mib << 20)
    }

    fn run_fragment(
        &mut self,
        fragment: &Fragment,
        sink: &mut OutputSink<'_>,
    ) -> Result<(), ScanError> {
        let shards: Vec<ShardId> = self.server.node.config.shard_map.list_shards().collect();
        let attempts = shards.iter().map(|&shard| self.list_attempts(shard));
        let schedule = Schedule::new(attempts.collect(), true);
        let kind = match fragment.streams_rows() {
            true => StageKind::RowStream,
            false => StageKind::Scan,
        };
        let query = self.query;
        let create_request = |call: &Call<'_>| {
            let shards = call.units.iter().map(|&index| shards[index]);
            create_request(query, call, shards.collect(), fragment)
        };
        Stage::new(self, kind, schedule, &create_request).run_calls(sink)
    }

    fn run_tasks(&mut self, tasks: &[Task], sink: &mut OutputSink<'_>) -> Result<(), ScanError> {
        let (query, node) = (self.query, &self.server.node);
        let mut nodes = Vec::new();
        if tasks.iter().any(|task| task.node == TaskNode::Any) {
            nodes = self.placement.list_serving_nodes(node.role);
            nodes.retain(|node| !self.is_suspected(node));
        }
        let mut node_names = nodes.into_iter().map(|node| node.name.as_str()).cycle();
        let list_attempts = |task: &Task| {
            let node_name = match &task.node {
                TaskNode::Coordinator => None,
                TaskNode::Holder(name) => self.find_node(name).map(|node| node.name.as_str()),
                TaskNode::Any => node_names.next(),
            };
            vec![Attempt {
                node_name: node_name.unwrap_or(&node.name),
                max_wait: Duration::ZERO,
            }]
        };
        let schedule = Schedule::new(tasks.iter().map(list_attempts).collect(), false);
        let create_request = |call: &Call<'_>| {
            create_request(query, call, Vec::new(), &tasks[call.units[0]].fragment)
        };
        Stage::new(self, StageKind::Tasks, schedule, &create_request).run_calls(sink)
    }
}

impl<'a> Coordinator<'a> {
    pub fn find_peer(&self, node_name: &str) -> Result<Arc<Peer>, ScanError> {
        let create_error = || ScanError::Unavailable(format!("unknown scan node {node_name}"));
        let node = self.find_node(node_name).ok_or_else(create_error)?;
        Ok(self.server.peers.get_peer(node))
    }

    fn find_node(&self, node_name: &str) -> Option<&'a NodeConfig> {
        self.nodes
            .iter()
            .copied()
            .find(|node| node.name == node_name)
    }

    fn is_suspected(&self, node: &NodeConfig) -> bool {
        node.name != self.server.node.name && self.server.peers.get_peer(node).is_suspected()
    }

    fn list_attempts(&self, shard: ShardId) -> Vec<Attempt<'a>> {
        let node = &self.server.node;
        let mut followers = self.placement.list_shard_followers(node.role, shard);
        followers.sort_by_cached_key(|follower| self.is_suspected(follower));
        let long_wait = node.config.scan.freshness_timeout / followers.len().max(1) as u32;
        let list_round = |max_wait| {
            followers.iter().map(move |&follower| Attempt {
                node_name: &follower.name,
                max_wait,
            })
        };
        [FIRST_ATTEMPT_WAIT, long_wait]
            .into_iter()
            .flat_map(list_round)
            .collect()
    }

    pub fn add_statistics(&mut self, statistics: &ScanStatistics) {
        let total = &mut self.statistics;
        total.freshness_wait_micros = total
            .freshness_wait_micros
            .max(statistics.freshness_wait_micros);
        total.image_row_count += statistics.image_row_count;
        total.tail_row_count += statistics.tail_row_count;
        total.cached_row_count += statistics.cached_row_count;
    }
}

fn create_request(
    query: &Query,
    call: &Call<'_>,
    shards: Vec<ShardId>,
    fragment: &Fragment,
) -> PeerRequest {
    PeerRequest {
        lsn: query.lsn,
        shards,
        max_wait: call.attempt.max_wait,
        uses_aggregate_cache: query.uses_aggregate_cache,
        fragment: fragment.clone(),
    }
}
