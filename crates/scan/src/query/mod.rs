//! Serves queries: the client connection, the distribution over nodes, and local execution.

mod admission;
mod coordinator;
mod exchange;
mod local;
mod peer;
mod pruning;
mod schedule;
mod session;
mod source;
mod stage;
mod stream;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakeshared_config::NodeContext;
use lakeshared_engine::{ChunkExchange, ExecutionContext, NodeLimits, NodeResources, WorkerPool};
use lakeshared_net::Service;
use lakeshared_plan::{SCAN_PROTOCOL_NAME, SCAN_PROTOCOL_VERSION, ScanNodeStatus};

use self::admission::{Admission, AdmissionLimits};
use self::peer::PeerPool;
use crate::get_memory_limit;
use crate::shard::ShardSet;

const DEFAULT_RUNNING_QUERIES_PER_THREAD: usize = 8;

/// The stored intermediate rows of all queries spill beyond this share of one query's memory.
const EXCHANGE_MEMORY_DIVISOR: usize = 4;

const SCAN_SERVICE: Service = Service {
    name: SCAN_PROTOCOL_NAME,
    version: SCAN_PROTOCOL_VERSION,
};

pub struct QueryServer {
    node: NodeContext,
    shards: Arc<ShardSet>,
    peers: PeerPool,
    exchange: Arc<ChunkExchange>,
    pool: Arc<WorkerPool>,
    query_resources: Arc<NodeResources>,
    admission: Admission,
}

impl QueryServer {
    pub fn new(node: &NodeContext, shards: Arc<ShardSet>) -> anyhow::Result<Self> {
        let pool = WorkerPool::start(node.config.scan.worker_threads)?;
        let settings = &node.config.scan;
        let memory_limit_bytes = get_memory_limit(settings.total_query_memory_mib)?;
        let spill_directory = node.data_directory.join("spill");
        std::fs::create_dir_all(&spill_directory)?;
        let query_resources = Arc::new(NodeResources::new(NodeLimits {
            memory_limit_bytes,
            spill_directory: Some(spill_directory),
            spill_limit_bytes: settings.spill_mib << 20,
            aggregate_cache_bytes: settings.aggregate_cache_mib << 20,
        }));
        let admission_limits = AdmissionLimits {
            max_running_count: match settings.max_running_queries {
                0 => pool.get_thread_count() * DEFAULT_RUNNING_QUERIES_PER_THREAD,
                count => count,
            },
            max_queued_count: settings.max_queued_queries,
            queue_timeout: settings.queue_timeout,
            memory_limit_bytes,
        };
        let exchange_bytes =
            (settings.query_memory_mib << 20).min(memory_limit_bytes) / EXCHANGE_MEMORY_DIVISOR;
        Ok(QueryServer {
            peers: PeerPool::new(node.config.cluster_secret.clone()),
            exchange: ChunkExchange::new(&node.name, exchange_bytes),
            node: node.clone(),
            shards,
            pool: Arc::new(pool),
            admission: Admission::new(admission_limits, query_resources.clone()),
            query_resources,
        })
    }

    fn create_context(&self, is_cancelled: Arc<AtomicBool>) -> ExecutionContext {
        let memory_limit_bytes = self.node.config.scan.query_memory_mib << 20;
        ExecutionContext::new(self.pool.clone(), is_cancelled, memory_limit_bytes)
            .with_node_resources(self.query_resources.clone())
    }

    fn get_status(&self) -> ScanNodeStatus {
        let resources = &self.shards.resources;
        let store = &resources.store;
        let temporary_bytes = store.get_disk_bytes() + self.query_resources.get_spilled_bytes();
        ScanNodeStatus {
            shards: self
                .shards
                .list_shards()
                .iter()
                .map(|shard| shard.get_status())
                .collect(),
            queries: self.admission.list_queries(),
            counters: self.admission.get_counters(),
            table_memory_bytes: store.get_memory_bytes() as u64,
            table_memory_limit_bytes: store.get_limits().memory_bytes as u64,
            query_memory_bytes: self.admission.get_memory_bytes() as u64,
            query_memory_limit_bytes: self.admission.get_memory_limit_bytes() as u64,
            aggregate_cache_bytes: self.query_resources.get_aggregate_cache_bytes() as u64,
            cached_row_count: self.query_resources.get_cached_row_count(),
            disk_bytes: resources.cache.get_byte_count() + temporary_bytes as u64,
        }
    }

    pub fn serve(self, listener: TcpListener) -> ! {
        let secret = self.node.config.cluster_secret.clone();
        lakeshared_net::serve_connections(listener, SCAN_SERVICE, &secret.0, move |connection| {
            session::serve_connection(&self, connection)
        })
    }
}
