//! Gives the engine's coordinator the placement, and calls to the scan nodes.

use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::{NodeConfig, Role, ScanPlacement};
use lakeshared_engine::{
    CachePurpose, CallEvent, CallResult, Cluster, OutputStore, PoolLoad, QueryCache, StateRequest,
    Strategy, Topology, Work,
};
use lakeshared_plan::{Plan, Query};
use lakeshared_types::failover::{HedgeBudget, NodeHealth};

use super::QueryServer;
use super::calls::{CallSet, PeerMessage, PeerRequest};
use super::local::{OutputSink, QueryControl};
use super::peer::Peer;
use super::residency::{ALL_COPIES, rank_followers};

/// Dropping it cancels the query's calls, and frees its stored outputs on all nodes.
pub struct QueryCluster<'a> {
    server: &'a Arc<QueryServer>,
    control: QueryControl<'a>,
    query: &'a Query,
    /// What runs. Unlike the plan of `query`, it reads the tuple addresses that break ties.
    plan: &'a Plan,
    /// `None` stands for this node.
    peers: Vec<Option<Arc<Peer>>>,
    calls: CallSet,
    local_outputs: Vec<OutputStore>,
    /// Set if the query runs in the background, only to compute this state.
    pub state_request: Option<Arc<StateRequest>>,
}

impl<'a> QueryCluster<'a> {
    pub fn new(
        server: &'a Arc<QueryServer>,
        query: &'a Query,
        plan: &'a Plan,
        control: QueryControl<'a>,
    ) -> Self {
        QueryCluster {
            server,
            control,
            query,
            plan,
            peers: Vec::new(),
            calls: CallSet::new(server.peers.get_runtime()),
            local_outputs: Vec::new(),
            state_request: None,
        }
    }

    fn create_request(&self, work: Work) -> PeerRequest {
        PeerRequest {
            ticket: self.control.context.get_ticket(),
            lsn: self.query.lsn,
            work,
        }
    }
}

impl Cluster for QueryCluster<'_> {
    fn start_run(&mut self) -> Topology {
        if !self.peers.is_empty() {
            tracing::warn!(
                "restarting a query, because a scan node lost its intermediate rows or lacked memory"
            );
            let state_request = self.state_request.take();
            *self = QueryCluster::new(self.server, self.query, self.plan, self.control);
            self.state_request = state_request;
        }
        let (name, config) = (&self.server.node.name, &self.server.node.config);
        let placement = config.get_placement();
        let peers = self.server.peers.list_peers(&placement);
        let peer_names = peers.iter().map(|peer| peer.node.name.clone());
        let node_names: Vec<String> = std::iter::once(name.clone()).chain(peer_names).collect();
        self.peers = std::iter::once(None)
            .chain(peers.into_iter().map(Some))
            .collect();
        let list_indexes = |nodes: Vec<&NodeConfig>| {
            let find_index =
                |node: &NodeConfig| node_names.iter().position(|name| *name == node.name);
            nodes.into_iter().filter_map(find_index).collect()
        };
        let copy_count = self.server.count_plan_copies(self.plan);
        let list_followers = |shard| match copy_count {
            ALL_COPIES => placement.list_shard_followers(Role::Scan, shard),
            _ => rank_followers(&placement, shard),
        };
        Topology {
            copy_count,
            local_node: 0,
            group_nodes: list_indexes(match config.scan.placement {
                ScanPlacement::Groups if copy_count == ALL_COPIES => {
                    placement.list_scan_group(name)
                }
                _ => placement.list_serving_nodes(Role::Scan),
            }),
            doubling_count: placement.get_layout(config.shard_map).doubling_count,
            shard_followers: (placement.list_shards())
                .map(|shard| list_indexes(list_followers(shard)))
                .collect(),
            strategy: match config.scan.placement {
                ScanPlacement::Adaptive => Strategy::Adaptive,
                ScanPlacement::FanOut | ScanPlacement::Groups => Strategy::FanOut,
                ScanPlacement::LargestTable => Strategy::LocalBuilds,
            },
            freshness_timeout: config.scan.freshness_timeout,
            node_names,
        }
    }

    fn get_load(&self, node: usize) -> PoolLoad {
        (self.peers[node].as_deref()).map_or_else(|| self.server.get_load(), Peer::get_load)
    }

    fn get_health(&self, node: usize) -> &NodeHealth {
        (self.peers[node].as_ref()).map_or(&self.server.health, |peer| &peer.health)
    }

    fn is_silent(&self, node: usize) -> bool {
        self.peers[node].as_deref().is_some_and(Peer::is_silent)
    }

    fn get_hedge_budget(&self) -> &HedgeBudget {
        &self.server.hedge_budget
    }

    fn has_cursor_memory(&self) -> bool {
        !self.server.is_cursor_limit_exceeded(&self.query.origin.id)
    }

    fn open_cache(&self) -> Option<QueryCache> {
        let choose_purpose = || match self.state_request.clone() {
            Some(request) => CachePurpose::Computation(request),
            None => {
                let (server, origin, text, lsn) = (
                    self.server.clone(),
                    self.query.origin.clone(),
                    self.query.text.clone(),
                    self.query.lsn,
                );
                CachePurpose::Query(Box::new(move |request| {
                    server.start_state_computation(&origin, &text, lsn, request)
                }))
            }
        };
        (self.control.context.uses_aggregate_cache()
            && self.server.node.config.scan.aggregate_cache_mib > 0)
            .then(|| {
                QueryCache::new(
                    self.server.aggregate_cache.clone(),
                    self.query.lsn,
                    choose_purpose(),
                )
                .with_hidden_rows(self.query.cache_use.has_hidden_rows())
            })
    }

    fn run_locally(&mut self, work: Work, sink: &mut OutputSink<'_>) -> CallResult {
        let request = self.create_request(work);
        let (statistics, store) = self.server.run_request(&request, self.control, sink)?;
        self.local_outputs.extend(store);
        Ok(statistics)
    }

    fn start_call(&mut self, call_id: usize, node: usize, work: Work) {
        let message = PeerMessage::Run(Box::new(self.create_request(work)));
        match &self.peers[node] {
            Some(peer) => {
                (self.calls).start_remote_call(call_id, peer.clone(), message, self.control.context)
            }
            None => self
                .calls
                .start_local_call(call_id, self.server.clone(), message),
        }
    }

    fn cancel_call(&mut self, call_id: usize) {
        self.calls.cancel_call(call_id);
    }

    fn receive_event(&mut self, timeout: Duration) -> Option<CallEvent> {
        self.calls.receive_event(timeout)
    }
}
