//! Serves queries: the client connection, the distribution over nodes, and local execution.

mod admission;
mod background_states;
mod calls;
mod changes;
mod cluster;
mod cost_history;
mod exchange;
mod health;
mod indexed_rows;
mod local;
mod lost_columns;
mod peer;
mod pruning;
mod report_file;
mod residency;
mod result_sender;
mod row_selection;
mod scanned_tables;
mod session;
mod source;
mod stall_meter;
mod stream;
mod time_conversions;
mod warming;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use lakeshared_config::NodeContext;
use lakeshared_disk::DiskProbe;
use lakeshared_engine::{
    AggregateCache, CachePolicy, ChunkExchange, ExecutionContext, NodeLimits, NodeResources,
    WorkerPool,
};
use lakeshared_plan::{QueryTicket, SCAN_SERVICE, ScanNodeStatus};
use lakeshared_types::failover::{HedgeBudget, NodeHealth};

use self::admission::{Admission, AdmissionLimits};
use self::background_states::BackgroundRuns;
use self::peer::PeerPool;
use self::stall_meter::StallMeter;
use self::warming::ScanHistory;
use crate::get_memory_limit;
use crate::shard::ShardSet;
use crate::storage_probe::StorageProbe;

pub struct QueryServer {
    node: NodeContext,
    shards: Arc<ShardSet>,
    peers: PeerPool,
    session_runtime: tokio::runtime::Runtime,
    /// What this node's coordinators have observed of the node itself.
    health: NodeHealth,
    hedge_budget: HedgeBudget,
    scan_history: ScanHistory,
    stall_meter: Arc<StallMeter>,
    disk_probe: Arc<DiskProbe>,
    storage_probe: Arc<StorageProbe>,
    exchange: Arc<ChunkExchange>,
    pool: Arc<WorkerPool>,
    aggregate_cache: Arc<AggregateCache>,
    background_runs: BackgroundRuns,
    query_resources: Arc<NodeResources>,
    admission: Admission,
    /// The calls on this node that have a `StreamBuffers` reservation.
    stream_count: AtomicUsize,
}

impl QueryServer {
    pub fn new(
        node: &NodeContext,
        shards: Arc<ShardSet>,
        storage_probe: Arc<StorageProbe>,
    ) -> anyhow::Result<Self> {
        let settings = &node.config.scan;
        let pool =
            WorkerPool::start_with_writer_share(settings.worker_threads, settings.writer_share)?;
        let memory_limit_bytes = get_memory_limit(settings.total_query_memory_mib)?;
        let spill_directory = node.data_directory.join("spill");
        std::fs::create_dir_all(&spill_directory)?;
        let query_resources = Arc::new(NodeResources::new(NodeLimits {
            memory_limit_bytes,
            query_memory_limit_bytes: settings.query_memory_mib << 20,
            spill_directory: Some(spill_directory),
            spill_limit_bytes: settings.spill_mib << 20,
        }));
        let admission_limits = AdmissionLimits {
            max_running_count: match settings.max_running_queries {
                0 => usize::MAX,
                count => count,
            },
            max_queued_count: settings.max_queued_queries,
            queue_timeout: settings.queue_timeout,
            memory_limit_bytes,
        };
        Ok(QueryServer {
            aggregate_cache: Arc::new(AggregateCache::new(
                settings.aggregate_cache_mib << 20,
                CachePolicy::default(),
            )),
            background_runs: BackgroundRuns::default(),
            peers: PeerPool::start(node)?,
            session_runtime: session::start_runtime()?,
            health: NodeHealth::default(),
            hedge_budget: HedgeBudget::default(),
            scan_history: ScanHistory::default(),
            stall_meter: StallMeter::start()?,
            disk_probe: DiskProbe::start(&node.data_directory)?,
            storage_probe,
            exchange: ChunkExchange::new(&node.name, memory_limit_bytes),
            node: node.clone(),
            shards,
            pool: Arc::new(pool),
            admission: Admission::new(admission_limits, query_resources.clone()),
            query_resources,
            stream_count: AtomicUsize::new(0),
        })
    }

    fn create_context(
        &self,
        ticket: QueryTicket,
        is_cancelled: Arc<AtomicBool>,
    ) -> ExecutionContext {
        ExecutionContext::new(self.pool.clone(), is_cancelled, usize::MAX)
            .with_node_resources(self.query_resources.clone())
            .with_ticket(ticket)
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
            queries: [
                self.admission.list_queries(),
                self.background_runs.list_runs(),
            ]
            .concat(),
            fragments: self.query_resources.list_fragments(),
            counters: self.admission.get_counters(),
            table_memory_bytes: store.get_memory_bytes() as u64,
            table_memory_limit_bytes: store.get_limits().memory_bytes as u64,
            query_memory_bytes: self.admission.get_memory_bytes() as u64,
            query_memory_limit_bytes: self.admission.get_memory_limit_bytes() as u64,
            aggregate_cache_bytes: self.aggregate_cache.count_bytes() as u64,
            is_disk_full: lakeshared_disk::is_disk_full(resources.cache.get_directory()),
            has_disk_failed: self.disk_probe.has_disk_failed(),
            connectivity_problem: self.find_connectivity_problem(),
            disk_bytes: resources.cache.get_byte_count()
                + resources.parts.get_disk_bytes()
                + temporary_bytes as u64,
            cached_row_count: self.aggregate_cache.get_reused_row_count(),
        }
    }

    pub fn serve(self, listener: TcpListener) -> anyhow::Result<()> {
        let credentials = self.node.config.get_credentials();
        let server = Arc::new(self);
        let warmed_server = server.clone();
        let builder = std::thread::Builder::new().name("scan-warming".to_owned());
        builder.spawn(move || warmed_server.run_warming())?;
        lakeshared_net::serve_connections(listener, SCAN_SERVICE, &credentials, move |connection| {
            session::serve_connection(&server, connection)
        })
    }
}
