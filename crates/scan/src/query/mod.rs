//! Serves queries: the client connection, the distribution over nodes, and local execution.

mod coordinator;
mod local;
mod peer;
mod session;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;

use lakeshared_config::NodeContext;
use lakeshared_net::Service;
use lakeshared_plan::{SCAN_PROTOCOL_NAME, SCAN_PROTOCOL_VERSION};
use lakeshared_types::ShardId;
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::peer::Peer;
use crate::shard::{Shard, SnapshotHolds};

const SCAN_SERVICE: Service = Service {
    name: SCAN_PROTOCOL_NAME,
    version: SCAN_PROTOCOL_VERSION,
};

pub struct QueryServer {
    node: NodeContext,
    shards: BTreeMap<ShardId, Arc<Shard>>,
    /// The other scan nodes, by name.
    peers: BTreeMap<String, Peer>,
    holds: Arc<SnapshotHolds>,
    pool: Arc<ThreadPool>,
}

impl QueryServer {
    pub fn new(
        node: &NodeContext,
        shards: BTreeMap<ShardId, Arc<Shard>>,
        holds: Arc<SnapshotHolds>,
    ) -> anyhow::Result<Self> {
        let other_nodes = node
            .config
            .list_nodes(node.role)
            .into_iter()
            .filter(|other| other.name != node.name);
        let pool = ThreadPoolBuilder::new()
            .num_threads(node.config.scan.worker_threads)
            .thread_name(|index| format!("scan-worker-{index}"))
            .build()?;
        Ok(QueryServer {
            peers: other_nodes
                .map(|other| (other.name.clone(), Peer::new(other, &node.config)))
                .collect(),
            node: node.clone(),
            shards,
            holds,
            pool: Arc::new(pool),
        })
    }

    pub fn serve(self, listener: TcpListener) -> ! {
        let secret = self.node.config.cluster_secret.clone();
        lakeshared_net::serve_connections(listener, SCAN_SERVICE, &secret.0, move |connection| {
            session::serve_connection(&self, connection)
        })
    }
}
