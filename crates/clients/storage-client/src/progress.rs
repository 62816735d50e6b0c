//! Polling of every storage node's progress.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, Role};
use lakeshared_types::ShardId;

use crate::{Request, Response, ShardProgress, StorageClient, Ticket};

/// The last report of a node that has not answered for this long is discarded.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// A handshake has several round trips, which should not take one poll each.
const CONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const CONNECT_CHECK_COUNT: usize = 20;

struct NodePoller {
    client: StorageClient,
    ticket: Option<Ticket>,
    report: Option<Vec<ShardProgress>>,
}

/// Keeps one request to each storage node in flight, so that a silent node delays no other's report.
pub struct ProgressMonitor {
    config: ClusterConfig,
    nodes: BTreeMap<String, NodePoller>,
}

impl ProgressMonitor {
    pub fn new(config: &ClusterConfig) -> ProgressMonitor {
        ProgressMonitor {
            config: config.clone(),
            nodes: BTreeMap::new(),
        }
    }

    /// Collects the responses that have arrived and sends the next requests. It waits only for
    /// connection attempts, and for at most about 20 ms.
    pub fn poll_nodes(&mut self) {
        let placement = self.config.get_placement();
        let mut nodes = placement.list_all_nodes();
        nodes.retain(|node| node.role == Role::Storage);
        (self.nodes).retain(|name, _| nodes.iter().any(|node| node.name == *name));
        for node in nodes {
            let create_poller = || NodePoller::new(&self.config, &node.name);
            let entry = self.nodes.entry(node.name.clone());
            entry.or_insert_with(create_poller).poll_report();
        }
        for _ in 0..CONNECT_CHECK_COUNT {
            let clients = self.nodes.values_mut().map(|node| &mut node.client);
            if clients.map(StorageClient::poll_connections).max() != Some(true) {
                break;
            }
            std::thread::sleep(CONNECT_CHECK_INTERVAL);
        }
    }

    /// Returns the name and the latest report of each node that answers.
    pub fn list_reports(&self) -> impl Iterator<Item = (&str, &[ShardProgress])> {
        (self.nodes.iter())
            .filter_map(|(name, node)| Some((name.as_str(), node.report.as_deref()?)))
    }

    /// Returns the progress of each reported shard's most advanced follower. After a doubling, each
    /// initial shard stands for its slowest descendant, and counts as reported if all of them are.
    pub fn list_best_progress(&self) -> impl Iterator<Item = ShardProgress> {
        let mut shards = BTreeMap::new();
        for report in self.list_reports().flat_map(|(_, reports)| reports) {
            let best = shards.entry(report.shard).or_insert(*report);
            best.applied_lsn = best.applied_lsn.max(report.applied_lsn);
            best.covered_lsn = best.covered_lsn.max(report.covered_lsn);
            best.is_backlogged &= report.is_backlogged;
        }
        let layout = self.config.get_shard_layout();
        layout
            .shard_map
            .list_initial_shards()
            .filter_map(move |shard| {
                let mut reports = (layout.list_shards().skip(shard.get_index().into()))
                    .step_by(layout.shard_map.shard_count.into())
                    .map(|descendant| shards.get(&descendant));
                let mut slowest = ShardProgress {
                    shard,
                    ..*reports.next()??
                };
                for report in reports {
                    slowest.applied_lsn = slowest.applied_lsn.min(report?.applied_lsn);
                    slowest.covered_lsn = slowest.covered_lsn.min(report?.covered_lsn);
                    slowest.is_backlogged |= report?.is_backlogged;
                }
                Some(slowest)
            })
    }
}

impl NodePoller {
    fn new(config: &ClusterConfig, node_name: &str) -> NodePoller {
        let mut client = StorageClient::for_node(config, node_name);
        client.set_timeout(REPORT_TIMEOUT);
        NodePoller {
            client,
            ticket: None,
            report: None,
        }
    }

    fn poll_report(&mut self) {
        if let Some(ticket) = self.ticket {
            self.report = match self.client.poll_response(ticket, Duration::ZERO) {
                None => return,
                Some(Ok(Response::Progress(shards))) => Some(shards),
                Some(_) => None,
            };
        }
        self.ticket = Some(self.client.send_request(ShardId(0), Request::Progress));
    }
}
