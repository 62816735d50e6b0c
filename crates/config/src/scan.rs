//! Settings of scan nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScanSettings {
    /// How long a scan waits for the log to reach its snapshot, and for its tables to load.
    #[serde(with = "humantime_serde")]
    pub freshness_timeout: Duration,
    /// Threads that execute queries. 0 means one for each core.
    pub worker_threads: usize,
    /// Memory for table data. 0 means a quarter of the machine's memory.
    pub table_memory_mib: usize,
    /// Memory for one query's hash tables and intermediate results.
    pub query_memory_mib: usize,
    /// Memory for all queries and their result buffers. 0 means a quarter of the machine's memory.
    pub total_query_memory_mib: usize,
    /// Memory for cached partial aggregates.
    pub aggregate_cache_mib: usize,
    /// Local disk space for files from the object store.
    pub file_cache_mib: u64,
    /// Local disk space for columns that were evicted from memory.
    pub column_cache_mib: usize,
    /// Local disk space for queries that exceed their memory.
    pub spill_mib: usize,
    /// The queries that a node coordinates at once, not counting those that wait for their client.
    /// 0 means eight for each worker thread.
    pub max_running_queries: usize,
    /// A query that finds this many in the queue is rejected.
    pub max_queued_queries: usize,
    /// A query that has been in the queue for this long is rejected.
    #[serde(with = "humantime_serde")]
    pub queue_timeout: Duration,
    /// How often dead row versions are dropped and small segments are merged.
    #[serde(with = "humantime_serde")]
    pub compaction_interval: Duration,
}

impl Default for ScanSettings {
    fn default() -> ScanSettings {
        ScanSettings {
            freshness_timeout: Duration::from_secs(30),
            worker_threads: 0,
            table_memory_mib: 0,
            query_memory_mib: 4096,
            total_query_memory_mib: 0,
            aggregate_cache_mib: 256,
            file_cache_mib: 8192,
            column_cache_mib: 32_768,
            spill_mib: 32_768,
            max_running_queries: 0,
            max_queued_queries: 1024,
            queue_timeout: Duration::from_secs(30),
            compaction_interval: Duration::from_millis(200),
        }
    }
}
