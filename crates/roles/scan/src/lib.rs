//! The scan node.
//!
//! For each shard that it follows, the node keeps the recent changes of user tables from the committed
//! WAL, and reads the rest from Parquet images and log files when a scan needs it. It needs storage
//! nodes only for TOAST values.

mod change_log;
mod functions;
mod image;
mod pin;
mod query;
mod resident_memory;
mod shard;
mod storage_probe;
mod store;
mod table;
mod toast;

use std::sync::Arc;

use lakeshared_bucket::{Bucket, DownloadLimiter};
use lakeshared_config::NodeContext;
use lakeshared_expression::services::{FUNCTION_SERVICE, TOAST_SERVICE};
use lakeshared_lake::{ArchiveReader, FileCache};
use lakeshared_scheduler::{ThreadClass, set_thread_class};
use nix::sys::resource::{Resource, getrlimit};

use crate::functions::FunctionPool;
use crate::image::{ImageResources, PartReader};
use crate::query::QueryServer;
use crate::resident_memory::{PurgeFunction, start_purging};
use crate::shard::{
    IngestThreads, LoadSlots, LogIndexes, OpenImages, ShardResources, ShardSet, SnapshotHolds,
};
use crate::storage_probe::StorageProbe;
use crate::store::{ColumnStore, StoreLimits};

/// Log files take this much of `file_cache_mib`, or a quarter. Images take the rest.
const MAX_LOG_CACHE_MIB: u64 = 8192;
/// Each download has its own connection, so they also get at most a quarter of the descriptors.
const MAX_DOWNLOAD_COUNT: u64 = 1024;

/// Runs the node until it fails or the process is terminated.
pub fn run_node(node: &NodeContext, purge_free_memory: PurgeFunction) -> anyhow::Result<()> {
    set_thread_class(ThreadClass::LatencySensitive);
    let listener = lakeshared_net::bind_listener(&node.address)?;
    // A start at the first scan is not repeated if it meets the thread limit.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let settings = &node.config.scan;
    let bucket = Bucket::connect(&node.config.object_store)?;
    let cache_directory = node.data_directory.join("files");
    let limits = StoreLimits {
        memory_bytes: get_memory_limit(settings.table_memory_mib)?,
        disk_bytes: settings.column_cache_mib << 20,
        thread_count: settings.worker_threads,
    };
    let query_limit_bytes = get_memory_limit(settings.total_query_memory_mib)?;
    start_purging(limits.memory_bytes + query_limit_bytes, purge_free_memory)?;
    let thread_count = match settings.worker_threads {
        0 => std::thread::available_parallelism()?.get(),
        thread_count => thread_count,
    };
    FUNCTION_SERVICE.get_or_init(|| {
        Box::new(FunctionPool::new(
            node.data_directory.join("functions"),
            thread_count,
        ))
    });
    let storage_probe = StorageProbe::start(&node.config)?;
    TOAST_SERVICE
        .get_or_init(|| Box::new(toast::ToastReader::new(&node.config, storage_probe.clone())));
    let store = ColumnStore::open(&node.data_directory.join("columns"), limits)?;
    store.start_eviction()?;
    let log_cache_mib = MAX_LOG_CACHE_MIB.min(settings.file_cache_mib / 4);
    // Images have a limiter of their own, so that neither kind of read queues behind the other.
    let log_downloads = Arc::new(create_download_limiter()?);
    let log_bucket = bucket.with_download_limiter(log_downloads.clone());
    let cache = FileCache::open(log_bucket, &cache_directory, log_cache_mib << 20)?;
    let parts = Arc::new(PartReader::start(
        Bucket::connect(&node.config.object_store)?,
        store.clone(),
        &node.data_directory.join("images"),
        (settings.file_cache_mib - log_cache_mib) << 20,
    )?);
    let shard_count = node.config.get_shard_layout().list_shards().count();
    let resources = ShardResources {
        config: node.config.clone(),
        archives: ArchiveReader::new(bucket.clone()),
        log_downloads,
        log_indexes: LogIndexes::new(cache.clone(), store.get_limits().memory_bytes),
        images: OpenImages::new(ImageResources {
            store: store.clone(),
            parts: parts.clone(),
        }),
        parts,
        cache,
        bucket: bucket.clone(),
        holds: SnapshotHolds::default(),
        load_slots: LoadSlots::default(),
        ingest_threads: IngestThreads::start(
            settings.log_subscriptions.get(),
            thread_count.min(shard_count),
        )?,
        store,
    };
    let shards = ShardSet::start(node, resources)?;
    pin::start_pin_renewal(node, bucket, shards.clone())?;
    QueryServer::new(node, shards, storage_probe)?.serve(listener)
}

fn create_download_limiter() -> nix::Result<DownloadLimiter> {
    let download_count = MAX_DOWNLOAD_COUNT.min(getrlimit(Resource::RLIMIT_NOFILE)?.0 / 4);
    Ok(DownloadLimiter::new(download_count as usize))
}

/// Returns the bytes of a setting for which 0 means a quarter of the machine's memory.
fn get_memory_limit(setting_mib: usize) -> nix::Result<usize> {
    match setting_mib {
        0 => Ok(nix::sys::sysinfo::sysinfo()?.ram_total() as usize / 4),
        _ => Ok(setting_mib << 20),
    }
}
