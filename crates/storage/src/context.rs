//! What all shards of a node share.

use std::path::Path;
use std::time::Duration;

use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, StorageSettings};
use lakeshared_types::{ShardId, ShardMap};

use crate::cache::Caches;

/// The number of concurrent object store requests of one operation.
pub(crate) const IO_CONCURRENCY: usize = 16;

pub(crate) struct Context {
    pub(crate) node_name: String,
    pub(crate) shard_map: ShardMap,
    /// The shards that have an owner, and that garbage collection waits for. A simulation has one.
    pub(crate) active_shards: Vec<ShardId>,
    pub(crate) settings: StorageSettings,
    pub(crate) retention: Duration,
    pub(crate) caches: Caches,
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
            active_shards: config.shard_map.list_shards().collect(),
            settings: config.storage.clone(),
            retention: config.retention,
            caches: Caches::open(bucket, directory, &config.storage)?,
            io_concurrency: IO_CONCURRENCY,
        })
    }
}
