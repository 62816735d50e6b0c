//! What a scan node reports in response to [`crate::ScanRequest::GetStatus`].

use std::time::Duration;

use lakeshared_types::{Lsn, RelationId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{QueryId, QueryOrigin};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanNodeStatus {
    pub shards: Vec<ScanShardStatus>,
    /// The queries that this node coordinates, oldest first, and then its background runs.
    pub queries: Vec<ScanQueryStatus>,
    /// The fragments that run on this node, for any coordinator.
    pub fragments: Vec<ScanFragmentStatus>,
    pub counters: ScanCounters,
    pub table_memory_bytes: u64,
    pub table_memory_limit_bytes: u64,
    pub query_memory_bytes: u64,
    pub query_memory_limit_bytes: u64,
    pub aggregate_cache_bytes: u64,
    /// The rows that this node has not scanned because of its aggregate cache.
    pub cached_row_count: u64,
    /// Local disk space of cached files, evicted columns and spilled queries.
    pub disk_bytes: u64,
    pub is_disk_full: bool,
    /// Writes to the data disk fail or hang, so the node runs no query.
    pub has_disk_failed: bool,
    /// Which nodes it needs and cannot reach.
    pub connectivity_problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanShardStatus {
    pub shard: ShardId,
    /// It is invalid until the node has read the shard's manifest.
    pub applied_lsn: Lsn,
    pub memory_bytes: u64,
    pub tables: Vec<ScanTableStatus>,
    /// Why the node cannot answer some scans of the shard.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanTableState {
    /// All of its stripes are open.
    Loaded,
    Loading,
    /// It has stripes that only a scan that needs them opens.
    Unloaded,
    /// It waits for a Parquet image.
    Blocked,
}

/// One shard's part of a table. The counts leave out what closed stripes have in files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanTableStatus {
    pub relation: RelationId,
    pub state: ScanTableState,
    /// Visible rows that were loaded from Parquet images.
    pub image_row_count: u64,
    /// Visible rows that were ingested from WAL.
    pub tail_row_count: u64,
    /// Stored versions that are deleted, aborted or not yet committed.
    pub dead_row_count: u64,
    pub memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanQueryState {
    Queued,
    Running,
    /// It waits for PostgreSQL to read its result, as an open cursor does.
    Sending,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanQueryStatus {
    pub state: ScanQueryState,
    pub age: Duration,
    pub lsn: Lsn,
    pub relations: Vec<RelationId>,
    pub origin: QueryOrigin,
    pub text: String,
    /// Includes the finished fragments of other nodes.
    pub cpu_time: Duration,
    /// On this node.
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanFragmentStatus {
    pub query: QueryId,
    /// Whether the [`ScanQueryStatus`] includes its CPU time and memory.
    pub is_in_query_totals: bool,
    pub is_waiting_for_memory: bool,
    /// Includes revoked runs and, with `is_in_query_totals`, the query's other fragments.
    pub cpu_time: Duration,
    /// Projected for the fragment's running job.
    pub remaining_cpu_time: Duration,
    /// The size of its memory grant.
    pub memory_bytes: u64,
}

/// Totals over the finished queries that the node has coordinated since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCounters {
    pub query_count: u64,
    /// Queries that were left to the row path.
    pub refusal_count: u64,
    /// Queries that failed at a limit of the node or of their role.
    pub overload_count: u64,
    /// Other failures, except cancellations.
    pub error_count: u64,
    /// Fragments, of any coordinator, that started again because their memory grant was revoked.
    pub restart_count: u64,
    pub scanned_row_count: u64,
    /// Includes `queue_time` and `freshness_wait_time`.
    pub total_time: Duration,
    pub queue_time: Duration,
    pub freshness_wait_time: Duration,
}
