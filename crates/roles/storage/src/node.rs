//! The storage node's threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeContext, Role};
use lakeshared_lake::{LakeError, ManifestWatcher, ReadMode, map_concurrently};
use lakeshared_net::{bind_listener, serve_connections};
use lakeshared_storage_client::{STORAGE_SERVICE, StorageError};
use lakeshared_types::{Lsn, PageId, ShardId};
use parking_lot::RwLock;

use crate::cache::{Warmer, prefetch_catalogs, prefetch_stripe};
use crate::connection::serve_client;
use crate::context::{Context, Prefetch};
use crate::ingest::follow_log;
use crate::maintenance::{
    Maintainer, MaintenanceTask, PeerManifests, run_maintenance, watch_peers,
};
use crate::read_pool::ReadPool;
use crate::shard::Shard;
use crate::spill::run_spill_round;
use crate::threads::{spawn_thread, start_worker_pool};

const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_LOAD_COUNT: usize = 64;
/// Reports beyond this are dropped. A page that stays hot is reported again.
const HOT_PAGE_QUEUE_LENGTH: usize = 1024;
const PREFETCH_THREAD_COUNT: usize = 4;

pub(crate) struct Node {
    pub(crate) config: ClusterConfig,
    pub(crate) context: Arc<Context>,
    /// The shards that are followed and loaded.
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    pub(crate) peer_manifests: RwLock<PeerManifests>,
    pub(crate) workers: rayon::ThreadPool,
    /// The writer's and the readers'.
    pub(crate) read_pools: [Arc<ReadPool>; 2],
    hot_pages: Sender<PageId>,
}

/// Runs the node until a shard cannot apply the log, or the process is terminated.
pub fn run_node(node_context: &NodeContext) -> anyhow::Result<()> {
    let config = &node_context.config;
    let listener = bind_listener(&node_context.address)?;
    let bucket = Bucket::connect(&config.object_store)?;
    let context = Context::new(
        config,
        &node_context.name,
        bucket,
        &node_context.data_directory,
    )?;
    let settings = &config.storage;
    let (hot_pages, hot_page_receiver) = crossbeam_channel::bounded(HOT_PAGE_QUEUE_LENGTH);
    let node = Arc::new(Node {
        config: config.clone(),
        context: Arc::new(context),
        shards: RwLock::default(),
        peer_manifests: RwLock::default(),
        workers: start_worker_pool(settings.background_threads)?,
        read_pools: [ReadPool::start(false)?, ReadPool::start(true)?],
        hot_pages,
    });

    let materializer = node.clone();
    spawn_thread("hot-pages".to_owned(), move || {
        materializer.materialize_pages(&hot_page_receiver)
    });
    let warmed_node = node.clone();
    spawn_thread("cache-warmer".to_owned(), move || warmed_node.warm_cache());
    for _ in 0..PREFETCH_THREAD_COUNT {
        let node = node.clone();
        spawn_thread("prefetch".to_owned(), move || node.prefetch_stripes());
    }
    let spilling_node = node.clone();
    spawn_thread("spill".to_owned(), move || {
        loop {
            let delay = run_spill_round(&spilling_node.list_shards());
            std::thread::sleep(delay);
        }
    });
    let watcher = node.clone();
    spawn_thread("peer-watcher".to_owned(), move || watch_peers(&watcher));
    let server = node.clone();
    let credentials = config.get_credentials();
    spawn_thread("storage-accept".to_owned(), move || {
        serve_connections(listener, STORAGE_SERVICE, &credentials, move |connection| {
            serve_client(&server, connection)
        })
    });
    Err(node.follow_placement())
}

impl Node {
    pub(crate) fn get_shard(&self, id: ShardId) -> Result<Arc<Shard>, StorageError> {
        if id.get_doubling_count() == 0 && id.get_index() >= self.config.shard_map.shard_count {
            let message = format!("the cluster has no shard {id}");
            return Err(StorageError::InvalidRequest(message));
        }
        let shard = self.shards.read().get(&id).cloned();
        // The placement of this node or of the client can be outdated, so the client retries.
        shard.ok_or_else(|| {
            StorageError::NotReady(match self.is_shard_followed(id) {
                true => format!("shard {id} is loading its manifest"),
                false => format!("{} does not follow shard {id}", self.context.node_name),
            })
        })
    }

    pub(crate) fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    pub(crate) fn is_shard_followed(&self, id: ShardId) -> bool {
        self.context.followed_shards.read().contains(&id)
    }

    /// Keeps the followed shards loaded. Returns only the error that stopped ingest or maintenance.
    fn follow_placement(self: &Arc<Self>) -> anyhow::Error {
        let (result_sender, results) = crossbeam_channel::unbounded();
        let start_ingest = |index| {
            let (shard_sender, shards) = crossbeam_channel::unbounded();
            let (node, result_sender) = (self.clone(), result_sender.clone());
            spawn_thread(format!("ingest-{index}"), move || {
                drop(result_sender.send(follow_log(&node, &shards)))
            });
            IngestThread {
                shard_sender,
                shards: Vec::new(),
            }
        };
        let mut threads: Vec<_> = (0..self.config.storage.ingest_threads.max(1))
            .map(start_ingest)
            .collect();
        let (task_sender, tasks) = crossbeam_channel::unbounded();
        let (node, sender) = (self.clone(), task_sender.clone());
        spawn_thread("maintenance".to_owned(), move || {
            drop(result_sender.send(run_maintenance(&node, &sender, &tasks)))
        });
        loop {
            for thread in &mut threads {
                for shard in thread.shards.extract_if(.., |shard| shard.is_closed()) {
                    self.shards.write().remove(&shard.id);
                }
            }
            self.context.base_backups.remove_idle_backups();
            let old_counts: Vec<usize> = threads.iter().map(|thread| thread.shards.len()).collect();
            for (shard, watcher) in self.load_missing_shards() {
                let task = MaintenanceTask::new(Maintainer::new(shard.clone(), watcher, false));
                // A receiver is gone only if its thread has sent an error.
                let _ = task_sender.send(task);
                let thread = threads.iter_mut().min_by_key(|thread| thread.shards.len());
                thread
                    .expect("there is an ingest thread")
                    .shards
                    .push(shard);
            }
            for (thread, old_count) in threads.iter().zip(old_counts) {
                let _ = thread
                    .shard_sender
                    .send(thread.shards[old_count..].to_vec());
            }
            if let Ok(Err(error)) = results.recv_timeout(PLACEMENT_CHECK_INTERVAL) {
                return error;
            }
        }
    }

    /// A shard that fails to load is tried again by the next call.
    fn load_missing_shards(&self) -> Vec<(Arc<Shard>, ManifestWatcher)> {
        let mut ids = self
            .config
            .get_placement()
            .list_followed_shards(&self.context.node_name);
        self.context.followed_shards.write().clone_from(&ids);
        ids.retain(|id| !self.shards.read().contains_key(id));
        let Ok(shards) = map_concurrently(&ids, MAX_CONCURRENT_LOAD_COUNT, |&id| {
            let result = self.load_shard(id).inspect_err(
                |error| tracing::warn!(shard = %id, "cannot load the shard: {error:#}"),
            );
            Ok::<_, std::convert::Infallible>(result.ok())
        });
        shards.into_iter().flatten().collect()
    }

    pub(crate) fn report_hot_page(&self, page: PageId) {
        let _ = self.hot_pages.try_send(page);
    }

    /// Rebuilds the `pages` of stripes that clients read, so that they are kept in memory.
    fn materialize_pages(&self, pages: &Receiver<PageId>) {
        let shard_map = self.config.shard_map;
        for page in pages {
            let (stripe, blocks) = (
                shard_map.get_stripe(page),
                page.block..page.block.saturating_add(1),
            );
            if let Ok(shard) = self.get_shard(self.config.get_shard_layout().get_shard(stripe))
                && shard.has_heat(stripe)
                && let Ok(read) = shard.begin_read(stripe, blocks, Lsn::MAX)
            {
                // A client's read of the page reports any error.
                let _ = read.build_pages(&self.context, ReadMode::CacheOnly);
            }
        }
    }

    fn prefetch_stripes(&self) {
        for prefetch in &self.context.prefetch_queue.1 {
            let result = match prefetch {
                Prefetch::Stripe(stripe, lsn) => (self
                    .get_shard(self.config.get_shard_layout().get_shard(stripe)))
                .map(|shard| prefetch_stripe(&shard, stripe, lsn)),
                Prefetch::Catalogs {
                    shard,
                    lsn,
                    database,
                } => (self.get_shard(shard)).map(|shard| prefetch_catalogs(&shard, database, lsn)),
            };
            if let Ok(Err(error)) = result
                && !matches!(
                    error.downcast_ref(),
                    Some(LakeError::OutsideRetention { .. })
                )
                && !error.is::<StorageError>()
            {
                tracing::warn!(?prefetch, "cannot prefetch: {error:#}");
            }
        }
    }

    fn warm_cache(&self) -> ! {
        let mut warmer = Warmer::new(&self.context);
        loop {
            let placement = self.config.get_placement();
            let is_preferred = |shard| {
                placement.list_shard_followers(Role::Storage, shard)[0].name
                    == self.context.node_name
            };
            // During a doubling, the other layout has the same stripes and mostly the same files.
            let (layout, mut shards) = (
                placement.get_layout(self.config.shard_map),
                self.list_shards(),
            );
            for other in shards.extract_if(.., |shard| {
                shard.id.get_doubling_count() != layout.doubling_count
            }) {
                other.mark_warm();
                for (stripe, heat) in other.take_heats() {
                    if let Ok(shard) = self.get_shard(layout.get_shard(stripe)) {
                        shard.add_heat(stripe, heat);
                    }
                }
            }
            std::thread::sleep(warmer.run_round(&shards, is_preferred));
        }
    }

    fn load_shard(&self, id: ShardId) -> anyhow::Result<(Arc<Shard>, ManifestWatcher)> {
        let watcher = ManifestWatcher::open(&self.context.caches.bucket, id)?;
        let shard = Arc::new(Shard::load(&self.context, watcher.get_manifest())?);
        tracing::info!(shard = %id, lsn = %shard.load_lsn, "loaded the shard");
        self.shards.write().insert(id, shard.clone());
        Ok((shard, watcher))
    }
}

struct IngestThread {
    shard_sender: Sender<Vec<Arc<Shard>>>,
    shards: Vec<Arc<Shard>>,
}
