//! Chooses how many nodes run a scan, and which node tries each shard first.

use std::time::Duration;

use lakeshared_scheduler::PoolLoad;

use super::cluster::{Cluster, Topology};
use super::schedule::Attempt;

/// Each follower first gets this long to be ready, so a node that is starting or lagging delays
/// no query that another follower can answer.
const FIRST_ATTEMPT_WAIT: Duration = Duration::from_millis(250);
/// At most this many followers then share the freshness timeout.
const MAX_WAITING_FOLLOWER_COUNT: usize = 3;

/// The rate at which one node is assumed to encode and send, or to receive and decode.
const EXCHANGE_BYTES_PER_SECOND: f64 = 100e6;
/// The price of one more node: its round trip, its partial result, and the risk that it is slow.
const SECONDS_PER_NODE: f64 = 0.004;
/// A stage that one node finishes in this time is not worth a round trip.
const MIN_SPREAD_SECONDS: f64 = 0.03;
/// New work takes this much longer for each query that uses all cores or waits for them.
const CONTENTION_FACTOR: f32 = 1.5;

/// The predicted size of a scan stage.
pub struct StageEstimate {
    /// On one idle node.
    pub duration: Duration,
    /// Each other node needs all of them.
    pub input_bytes: usize,
    pub output_bytes: usize,
}

impl StageEstimate {
    /// Returns the number of nodes, including this one, that finish the stage soonest.
    pub fn choose_node_count(&self, max_node_count: usize) -> usize {
        let seconds = self.duration.as_secs_f64();
        let predict_seconds = |&node_count: &usize| {
            let (count, other_count) = (node_count as f64, (node_count - 1) as f64);
            let bytes_per_node = self.input_bytes as f64 + self.output_bytes as f64 / count;
            seconds / count
                + other_count * (SECONDS_PER_NODE + bytes_per_node / EXCHANGE_BYTES_PER_SECOND)
        };
        let counts = (1..=max_node_count).filter(|_| seconds >= MIN_SPREAD_SECONDS);
        (counts.min_by(|left, right| predict_seconds(left).total_cmp(&predict_seconds(right))))
            .unwrap_or(1)
    }
}

/// Without the queue's length, all busy nodes would get equal shares, and the queue of the slowest
/// would grow without bound.
fn compute_cost(load: PoolLoad) -> u64 {
    let query_count = load.utilization + load.waiting_query_count as f32;
    // Coarse steps keep noise from moving shards away from their preferred followers.
    (load.slowdown * (1.0 + CONTENTION_FACTOR * query_count) * 2.0).round() as u64
}

/// The state of the nodes at the start of a stage.
pub struct Router<'a> {
    topology: &'a Topology,
    /// For each node, whether it is avoided, and the relative time that it needs for new work.
    costs: Vec<(bool, u64)>,
}

impl<'a> Router<'a> {
    pub fn new(
        topology: &'a Topology,
        cluster: &dyn Cluster,
        failed_node_names: &[String],
    ) -> Router<'a> {
        let rate_node = |node| {
            let is_avoided = cluster.get_health(node).is_avoided()
                || cluster.is_silent(node)
                || failed_node_names.contains(&topology.node_names[node]);
            (is_avoided, compute_cost(cluster.get_load(node)))
        };
        let costs = (0..topology.node_names.len()).map(rate_node).collect();
        Router { topology, costs }
    }

    /// Makes each shard go to its first usable follower.
    pub fn ignore_loads(mut self) -> Router<'a> {
        self.costs.iter_mut().for_each(|(_, cost)| *cost = 0);
        self
    }

    fn is_avoided(&self, node: usize) -> bool {
        self.costs[node].0
    }

    /// Sorts by cost. Ties go to the nodes after this one, so coordinators choose differently.
    fn sort_nodes(&self, nodes: &[usize]) -> Vec<usize> {
        let (mut nodes, local_node) = (nodes.to_vec(), self.topology.local_node);
        nodes.sort_by_key(|&node| (self.costs[node], node.wrapping_sub(local_node)));
        nodes
    }

    /// Returns this node and the cheapest usable others of its group, `node_count` at most.
    pub fn choose_nodes(&self, node_count: usize) -> Vec<usize> {
        let local_node = self.topology.local_node;
        let mut nodes = self.sort_nodes(&self.topology.group_nodes);
        nodes.retain(|&node| node != local_node && !self.is_avoided(node));
        nodes.insert(0, local_node);
        nodes.truncate(node_count);
        nodes
    }

    /// Returns the attempts of each of `shards`. The first ones spread them over `nodes` so that
    /// all finish at about the same time.
    pub fn assign_shards(&self, shards: &[usize], nodes: &[usize]) -> Vec<Vec<Attempt>> {
        let mut shard_counts = vec![0; self.costs.len()];
        let assign_shard = |&shard: &usize| {
            let followers = &self.topology.shard_followers[shard];
            // Without a usable copy, all coordinators make the same follower load the columns.
            let get_load_rank = |node| {
                let earlier_count = followers.iter().take_while(|&&other| other != node).count();
                (earlier_count + 1).saturating_sub(self.topology.copy_count)
            };
            let first_node = followers.iter().copied().min_by_key(|&node| {
                let (is_avoided, cost) = self.costs[node];
                (
                    is_avoided,
                    get_load_rank(node),
                    !nodes.contains(&node),
                    cost * (shard_counts[node] + 1),
                )
            });
            first_node.inspect(|&node| shard_counts[node] += 1);
            let mut followers = self.sort_nodes(followers);
            followers.sort_by_key(|&node| {
                (
                    Some(node) != first_node,
                    self.is_avoided(node),
                    get_load_rank(node),
                )
            });
            self.list_attempts(&followers)
        };
        shards.iter().map(assign_shard).collect()
    }

    fn list_attempts(&self, followers: &[usize]) -> Vec<Attempt> {
        let waiting_count = followers.len().min(MAX_WAITING_FOLLOWER_COUNT);
        let short_attempts = followers.iter().enumerate().map(|(index, &node)| Attempt {
            node,
            max_wait: FIRST_ATTEMPT_WAIT,
            is_speculative: index > 0,
        });
        let long_attempts = followers[..waiting_count].iter().map(|&node| Attempt {
            node,
            max_wait: self.topology.freshness_timeout / waiting_count as u32,
            is_speculative: false,
        });
        short_attempts.chain(long_attempts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Strategy;

    #[test]
    fn only_long_stages_with_little_exchange_are_spread() {
        let choose_node_count = |millis, input_bytes, output_bytes| {
            let duration = Duration::from_millis(millis);
            StageEstimate {
                duration,
                input_bytes,
                output_bytes,
            }
            .choose_node_count(8)
        };
        assert_eq!(choose_node_count(10, 0, 0), 1);
        assert_eq!(choose_node_count(500, 50_000, 1 << 20), 8);
        assert_eq!(choose_node_count(500, 50 << 20, 0), 1);
        assert_eq!(choose_node_count(500, 0, 200 << 20), 1);
    }

    #[test]
    fn shards_go_to_usable_nodes_in_proportion_to_their_speed() {
        let nodes = vec![0, 1, 2, 3];
        let topology = Topology {
            copy_count: usize::MAX,
            node_names: nodes.iter().map(usize::to_string).collect(),
            local_node: 1,
            group_nodes: nodes.clone(),
            doubling_count: 0,
            shard_followers: vec![nodes; 12],
            strategy: Strategy::Adaptive,
            freshness_timeout: Duration::from_secs(30),
        };
        let backlogged_load = PoolLoad {
            utilization: 1.0,
            waiting_query_count: 5,
            slowdown: 1.0,
        };
        let router = Router {
            topology: &topology,
            costs: vec![
                (true, 2),
                (false, 2),
                (false, 4),
                (false, compute_cost(backlogged_load)),
            ],
        };
        assert_eq!(router.choose_nodes(2), [1, 2]);
        let attempts = router.assign_shards(&Vec::from_iter(0..12), &router.choose_nodes(4));
        let count_shards = |node| attempts.iter().filter(|list| list[0].node == node).count();
        assert_eq!([0, 1, 2, 3].map(count_shards), [0, 8, 4, 0]);
    }
}
