//! The scan node.
//!
//! For each shard that it follows, the node loads user tables from Parquet images and log files,
//! and keeps them current from the committed WAL. It needs no storage node.

mod pin;
mod query;
mod shard;
mod store;
mod table;

use lakeshared_bucket::Bucket;
use lakeshared_config::NodeContext;
use lakeshared_lake::FileCache;

use crate::query::QueryServer;
use crate::shard::{ImageSlots, ShardResources, ShardSet, SnapshotHolds};
use crate::store::{ColumnStore, StoreLimits};

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    let listener = lakeshared_net::bind_listener(&node.address)?;
    let settings = &node.config.scan;
    let bucket = Bucket::connect(&node.config.object_store)?;
    let cache_directory = node.data_directory.join("files");
    let limits = StoreLimits {
        memory_bytes: get_memory_limit(settings.table_memory_mib)?,
        disk_bytes: settings.column_cache_mib << 20,
        thread_count: settings.worker_threads,
    };
    let store = ColumnStore::open(&node.data_directory.join("columns"), limits)?;
    store.start_eviction()?;
    let resources = ShardResources {
        node_name: node.name.clone(),
        config: node.config.clone(),
        cache: FileCache::open(
            bucket.clone(),
            &cache_directory,
            settings.file_cache_mib << 20,
        )?,
        bucket: bucket.clone(),
        holds: SnapshotHolds::default(),
        image_slots: ImageSlots::default(),
        store,
    };
    let shards = ShardSet::start(node, resources)?;
    pin::start_pin_renewal(node, bucket, shards.clone())?;
    QueryServer::new(node, shards)?.serve(listener)
}

/// Returns the bytes of a setting for which 0 means a quarter of the machine's memory.
fn get_memory_limit(setting_mib: usize) -> nix::Result<usize> {
    match setting_mib {
        0 => Ok(nix::sys::sysinfo::sysinfo()?.ram_total() as usize / 4),
        _ => Ok(setting_mib << 20),
    }
}
