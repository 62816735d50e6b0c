//! Settings of scan nodes.

use std::num::NonZeroUsize;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Which scan nodes follow a shard, and which of them run a query. `journal/scan-placement.md`
/// compares the choices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScanPlacement {
    /// Up to `max_copies` nodes follow each shard. A node with a whole copy runs a stage alone
    /// unless the stage gains more from other nodes than it has to exchange with them.
    #[default]
    Adaptive,
    /// Two nodes follow each shard, and every query uses all nodes. It needs the least memory, but
    /// joins send their rows to every node. Use it if the scanned columns exceed a node's memory.
    FanOut,
    /// Each `group_size` nodes hold one copy and run their own queries. It isolates the groups, but
    /// a query cannot use the idle cores of another. Use it if a copy needs a few nodes of many.
    Groups,
    /// Like `Adaptive`, but every query uses all nodes, and each reads mid-sized build sides from
    /// its own copy. It sends few bytes, but repeats each build on every node. Use it if single
    /// joins matter more than throughput.
    LargestTable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScanSettings {
    pub placement: ScanPlacement,
    /// The most followers of a shard under `adaptive` and `largest_table`.
    pub max_copies: NonZeroUsize,
    /// The nodes that share one copy under `groups`.
    pub group_size: NonZeroUsize,
    /// How long a scan waits for the log to reach its snapshot, and for its tables to load.
    #[serde(with = "humantime_serde")]
    pub freshness_timeout: Duration,
    /// Threads that execute queries at once. 0 means one for each core.
    pub worker_threads: usize,
    /// Each has one connection to a log node, and one thread that divides its records by shard.
    pub log_subscriptions: NonZeroUsize,
    /// The writer's weight on busy cores, where all readers together have 100.
    pub writer_share: u32,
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
    /// 0 means no limit.
    pub max_running_queries: usize,
    /// A query that finds this many of its role in the queue is rejected.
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
            placement: ScanPlacement::default(),
            max_copies: const { NonZeroUsize::new(16).unwrap() },
            group_size: NonZeroUsize::MIN,
            freshness_timeout: Duration::from_secs(30),
            worker_threads: 0,
            log_subscriptions: NonZeroUsize::MIN,
            writer_share: 100,
            table_memory_mib: 0,
            query_memory_mib: 4096,
            total_query_memory_mib: 0,
            aggregate_cache_mib: 256,
            file_cache_mib: 1 << 20,
            column_cache_mib: 32_768,
            spill_mib: 32_768,
            max_running_queries: 0,
            max_queued_queries: 1024,
            queue_timeout: Duration::from_secs(30),
            compaction_interval: Duration::from_millis(200),
        }
    }
}
