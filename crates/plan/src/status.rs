//! What a scan node reports in response to [`crate::ScanRequest::GetStatus`].

use std::time::Duration;

use lakeshared_types::{Lsn, RelationId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanNodeStatus {
    pub shards: Vec<ScanShardStatus>,
    /// The queries that this node coordinates, oldest first.
    pub queries: Vec<ScanQueryStatus>,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanShardStatus {
    pub shard: ShardId,
    /// It is invalid until the node has read the shard's manifest.
    pub applied_lsn: Lsn,
    pub memory_bytes: u64,
    pub tables: Vec<ScanTableStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanTableState {
    Loaded,
    Loading,
    /// The next scan loads it.
    Unloaded,
    /// It waits for a Parquet image, or its last load failed.
    Blocked,
}

/// One shard's part of a table. The counts are 0 unless it is loaded.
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
    /// On this node.
    pub memory_bytes: u64,
}

/// Totals over the finished queries that the node has coordinated since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCounters {
    pub query_count: u64,
    /// Queries that were left to the row path.
    pub refusal_count: u64,
    /// Queries that were rejected because the node was overloaded.
    pub overload_count: u64,
    /// Other failures, except cancellations.
    pub error_count: u64,
    pub scanned_row_count: u64,
    /// Includes `queue_time` and `freshness_wait_time`.
    pub total_time: Duration,
    pub queue_time: Duration,
    pub freshness_wait_time: Duration,
}
