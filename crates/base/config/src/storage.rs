//! Settings of storage nodes and their clients.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    /// A shard publishes its unpublished WAL at least this often.
    #[serde(with = "humantime_serde")]
    pub flush_interval: Duration,
    /// A shard also publishes once its changes take this much memory.
    pub flush_size_mib: u64,
    /// Ingest pauses while unpublished changes take this much memory, divided evenly among the
    /// node's shards. Each shard gets at least twice `flush_size_mib`.
    pub unpublished_memory_mib: u64,
    /// Local disk for the unpublished changes that exceed that memory.
    pub spill_mib: u64,
    /// Memory for pages that are expensive to rebuild.
    pub page_cache_mib: u64,
    /// Local disk for images and log files as stored. Uncompressed hot stripes take the rest.
    /// `None` means half of the space that the node finds at its start.
    pub disk_cache_mib: Option<u64>,
    /// Threads that apply the log. Each has one subscription for its share of the shards.
    pub ingest_threads: usize,
    /// Low-priority threads that write images and merge log files.
    pub background_threads: usize,
    /// A stripe is imaged again once its changes reach this percentage of its size, on average.
    pub reimage_percent: u64,
    /// A shard with more log files than this merges small ones.
    pub target_log_file_count: usize,
    /// A manifest lists this much history. Archived manifests have the rest of `retention`.
    #[serde(with = "humantime_serde")]
    pub manifest_window: Duration,
    /// How long the pin of a killed command, such as `backup`, delays garbage collection.
    #[serde(with = "humantime_serde")]
    pub command_pin_lifetime: Duration,
    /// A follower takes over a shard whose owner is unreachable and has left work undone this long.
    #[serde(with = "humantime_serde")]
    pub takeover_delay: Duration,
    /// A client repeats a request on the shard's other follower after this time without a response.
    #[serde(with = "humantime_serde")]
    pub hedge_delay: Duration,
    /// A client fails a request that no follower answers within this time.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
}

impl Default for StorageSettings {
    fn default() -> StorageSettings {
        StorageSettings {
            flush_interval: Duration::from_secs(30),
            flush_size_mib: 64,
            unpublished_memory_mib: 2048,
            spill_mib: 65536,
            page_cache_mib: 256,
            disk_cache_mib: None,
            ingest_threads: 2,
            background_threads: 4,
            reimage_percent: 25,
            target_log_file_count: 32,
            manifest_window: Duration::from_secs(300),
            command_pin_lifetime: Duration::from_secs(600),
            takeover_delay: Duration::from_secs(3),
            hedge_delay: Duration::from_millis(20),
            request_timeout: Duration::from_secs(180),
        }
    }
}
