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
use crate::shard::{ShardResources, ShardSet, SnapshotHolds};
use crate::store::{ColumnStore, StoreLimits};

/// The number of stripes that are downloaded and indexed at once. With 7 MB images and 65 ms for
/// each request, that allows about 3 GB a second.
const LOAD_THREAD_COUNT: usize = 32;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext) -> anyhow::Result<()> {
    let listener = lakeshared_net::bind_listener(&node.address)?;
    let settings = &node.config.scan;
    let bucket = Bucket::connect(&node.config.object_store)?;
    let cache_directory = node.data_directory.join("files");
    let load_pool = rayon::ThreadPoolBuilder::new()
        .num_threads(LOAD_THREAD_COUNT)
        .thread_name(|index| format!("scan-load-{index}"));
    let limits = StoreLimits {
        memory_bytes: get_memory_limit(settings.table_memory_mib)?,
        disk_bytes: settings.column_cache_mib << 20,
    };
    let store = ColumnStore::open(&node.data_directory.join("columns"), limits)?;
    store.start_eviction()?;
    let resources = ShardResources {
        config: node.config.clone(),
        cache: FileCache::open(
            bucket.clone(),
            &cache_directory,
            settings.file_cache_mib << 20,
        )?,
        bucket: bucket.clone(),
        holds: SnapshotHolds::default(),
        load_pool: load_pool.build()?,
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
