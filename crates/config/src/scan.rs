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
    /// Local disk space for files from the object store.
    pub file_cache_mib: u64,
}

impl Default for ScanSettings {
    fn default() -> ScanSettings {
        ScanSettings {
            freshness_timeout: Duration::from_secs(30),
            worker_threads: 0,
            table_memory_mib: 0,
            query_memory_mib: 4096,
            file_cache_mib: 8192,
        }
    }
}
