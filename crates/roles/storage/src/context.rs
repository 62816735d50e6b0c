//! What all shards of a node share.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use crossbeam_channel::{Receiver, Sender};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, StorageSettings};
use lakeshared_lake::{CoverageWatcher, LakeError, LayoutLimits, ReadMode, Retention};
use lakeshared_log_client::LogRecord;
use lakeshared_types::{Lsn, Oid, ShardId, ShardMap, StripeId};
use parking_lot::{Mutex, RwLock};

use crate::base_backup::BaseBackups;
use crate::cache::Caches;
use crate::history::HistoryCache;
use crate::shared_state::SharedState;
use crate::spill::SpillDirectory;

/// The number of concurrent object store requests of one operation.
pub(crate) const IO_CONCURRENCY: usize = 16;
const PREFETCH_QUEUE_LENGTH: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Prefetch {
    Stripe(StripeId, Lsn),
    Catalogs {
        shard: ShardId,
        lsn: Lsn,
        database: Oid,
    },
}

pub(crate) struct Context {
    pub(crate) cluster_id: String,
    /// A simulation has no log.
    pub(crate) log_id: Option<u64>,
    pub(crate) node_name: String,
    pub(crate) directory: PathBuf,
    pub(crate) shard_map: ShardMap,
    /// The shards that the placement gives this node.
    pub(crate) followed_shards: RwLock<Vec<ShardId>>,
    /// Watches the shards that garbage collection waits for. A simulation has one.
    pub(crate) coverage: Mutex<CoverageWatcher>,
    pub(crate) shared_state: SharedState,
    pub(crate) base_backups: BaseBackups,
    pub(crate) settings: StorageSettings,
    pub(crate) retention: Retention,
    pub(crate) layout_limits: LayoutLimits,
    pub(crate) history: HistoryCache,
    pub(crate) caches: Caches,
    pub(crate) spill_directory: SpillDirectory,
    /// What clients are about to read.
    pub(crate) prefetch_queue: (Sender<Prefetch>, Receiver<Prefetch>),
    /// The number of clients' reads that have waited for the object store.
    pub(crate) remote_read_count: AtomicU64,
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
            cluster_id: config.cluster_id.clone(),
            log_id: config.get_credentials().log_id,
            node_name: node_name.to_owned(),
            directory: directory.to_owned(),
            shard_map: config.shard_map,
            followed_shards: RwLock::default(),
            coverage: CoverageWatcher::new(bucket.clone(), config.shard_map.list_initial_shards())
                .into(),
            shared_state: SharedState::default(),
            base_backups: BaseBackups::default(),
            settings: config.storage.clone(),
            retention: Retention::from_config(config),
            layout_limits: LayoutLimits::default(),
            history: HistoryCache::new(bucket.clone()),
            spill_directory: SpillDirectory::open(bucket.clone(), directory, &config.storage)?,
            caches: Caches::open(bucket, directory, &config.storage)?,
            prefetch_queue: crossbeam_channel::bounded(PREFETCH_QUEUE_LENGTH),
            remote_read_count: AtomicU64::new(0),
            io_concurrency: IO_CONCURRENCY,
        })
    }

    /// Fails if the bucket's prefix was emptied. Otherwise, each earlier read has seen this cluster.
    pub(crate) fn check_cluster(&self) -> Result<(), LakeError> {
        match self.log_id {
            Some(id) if id != LogRecord::read(&self.caches.bucket)?.log_id => {
                Err(LakeError::ReplacedCluster)
            }
            _ => Ok(()),
        }
    }

    /// Returns the limit of each shard's unpublished changes.
    pub(crate) fn get_shard_memory_bytes(&self) -> u64 {
        let shard_count = self.followed_shards.read().len().max(1) as u64;
        let share_mib = self.settings.unpublished_memory_mib / shard_count;
        share_mib.max(2 * self.settings.flush_size_mib).max(1) << 20
    }

    pub(crate) fn get_download_mode(&self) -> ReadMode {
        ReadMode::Download {
            concurrency: self.io_concurrency,
        }
    }

    /// A full queue drops the request, and reads then download what they need.
    pub(crate) fn request_prefetch(&self, prefetch: Prefetch) {
        let _ = self.prefetch_queue.0.try_send(prefetch);
    }
}
