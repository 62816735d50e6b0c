//! The scan node.
//!
//! For each shard that it follows, the node loads user tables from Parquet images and log files,
//! and keeps them current from the committed WAL. It needs no storage node.

mod pin;
mod query;
mod shard;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeContext;
use lakeshared_lake::FileCache;

use crate::query::QueryServer;
use crate::shard::{Shard, ShardResources};

/// Loading waits for the object store as much as it computes.
const LOAD_THREAD_COUNT: usize = 16;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    let listener = lakeshared_net::bind_listener(&node.address)?;
    let settings = &node.config.scan;
    let bucket = Bucket::connect(&node.config.object_store)?;
    let cache_directory = node.data_directory.join("files");
    let load_pool = rayon::ThreadPoolBuilder::new()
        .num_threads(LOAD_THREAD_COUNT)
        .thread_name(|index| format!("scan-load-{index}"));
    let table_memory_bytes = match settings.table_memory_mib {
        0 => nix::sys::sysinfo::sysinfo()?.ram_total() as usize / 4,
        megabytes => megabytes << 20,
    };
    let shard_ids = node.list_followed_shards();
    let resources = Arc::new(ShardResources {
        config: node.config.clone(),
        cache: FileCache::open(
            bucket.clone(),
            &cache_directory,
            settings.file_cache_mib << 20,
        )?,
        bucket: bucket.clone(),
        holds: Arc::default(),
        load_pool: load_pool.build()?,
        memory_limit_bytes: table_memory_bytes / shard_ids.len().max(1),
    });
    let mut shards = BTreeMap::new();
    for shard_id in shard_ids {
        shards.insert(shard_id, Shard::start(shard_id, resources.clone())?);
    }
    pin::start_pin_renewal(node, bucket, shards.values().cloned().collect())?;
    QueryServer::new(node, shards, resources.holds.clone())?.serve(listener)
}
