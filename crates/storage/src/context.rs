//! What all shards of a node share.

use std::path::Path;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, StorageSettings};
use lakeshared_lake::CoverageWatcher;
use lakeshared_types::{PageId, ShardMap};
use parking_lot::Mutex;

use crate::cache::Caches;
use crate::shared_state::SharedState;

/// The number of concurrent object store requests of one operation.
pub(crate) const IO_CONCURRENCY: usize = 16;
const PREFETCH_QUEUE_LENGTH: usize = 64;

pub(crate) struct Context {
    pub(crate) node_name: String,
    pub(crate) shard_map: ShardMap,
    /// Watches the shards that garbage collection waits for. A simulation has one.
    pub(crate) coverage: Mutex<CoverageWatcher>,
    pub(crate) shared_state: SharedState,
    pub(crate) settings: StorageSettings,
    pub(crate) retention: Duration,
    pub(crate) caches: Caches,
    /// One page of each stripe that a client is about to read.
    pub(crate) prefetch_queue: (Sender<PageId>, Receiver<PageId>),
    /// A simulation sets this to 1, which makes the order of requests deterministic.
    pub(crate) io_concurrency: usize,
}

impl Context {
    pub(crate) fn new(
        config: &ClusterConfig,
        node_name: &str,
        bucket: Bucket,
        directory: &Path,
    ) -> anyhow::Result<Context> {
        Ok(Context {
            node_name: node_name.to_owned(),
            shard_map: config.shard_map,
            coverage: CoverageWatcher::new(bucket.clone(), config.shard_map.list_shards()).into(),
            shared_state: SharedState::default(),
            settings: config.storage.clone(),
            retention: config.retention,
            caches: Caches::open(bucket, directory, &config.storage)?,
            prefetch_queue: crossbeam_channel::bounded(PREFETCH_QUEUE_LENGTH),
            io_concurrency: IO_CONCURRENCY,
        })
    }

    /// A full queue drops the request, and the stripe's first read then fetches its files.
    pub(crate) fn request_prefetch(&self, page: PageId) {
        let _ = self.prefetch_queue.0.try_send(page);
    }
}
