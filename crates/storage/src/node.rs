//! The storage node's threads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeContext, Role};
use lakeshared_lake::ManifestWatcher;
use lakeshared_net::{bind_listener, serve_connections};
use lakeshared_storage_client::{STORAGE_SERVICE, StorageClient, StorageError};
use lakeshared_types::{Lsn, PageId, ShardId, StripeId};
use parking_lot::RwLock;

use crate::context::Context;
use crate::ingest::follow_log;
use crate::maintenance::{Environment, Maintainer};
use crate::server::serve_client;
use crate::shard::Shard;
use crate::threads::{Job, WorkerPool, spawn_thread};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Reports beyond this are dropped. A page that stays hot is reported again.
const HOT_PAGE_QUEUE_LENGTH: usize = 1024;
/// Half of the concurrent hydrations, so that the others stay free for reads that are waiting.
const PREFETCH_THREAD_COUNT: usize = 4;

pub(crate) struct Node {
    pub(crate) config: ClusterConfig,
    /// The shards that the placement gives this node.
    followed_shards: RwLock<Vec<ShardId>>,
    context: Arc<Context>,
    /// A shard is `None` unless it is followed and loaded.
    shards: BTreeMap<ShardId, RwLock<Option<Arc<Shard>>>>,
    workers: WorkerPool,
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
        followed_shards: RwLock::default(),
        context: Arc::new(context),
        shards: (config.shard_map.list_shards())
            .map(|id| (id, RwLock::default()))
            .collect(),
        workers: WorkerPool::start("storage-worker", settings.background_threads),
        hot_pages,
    });

    let materializer = node.clone();
    spawn_thread("hot-pages".to_owned(), move || {
        materializer.materialize_pages(&hot_page_receiver, Shard::is_stripe_warm)
    });
    for _ in 0..PREFETCH_THREAD_COUNT {
        let node = node.clone();
        spawn_thread("prefetch".to_owned(), move || {
            node.materialize_pages(&node.context.prefetch_queue.1, |_, _| true)
        });
    }
    let server = node.clone();
    let secret = config.cluster_secret.0.clone();
    spawn_thread("storage-accept".to_owned(), move || {
        serve_connections(listener, STORAGE_SERVICE, &secret, move |connection| {
            serve_client(&server, connection)
        })
    });
    Err(node.follow_placement())
}

impl Node {
    pub(crate) fn get_shard(&self, id: ShardId) -> Result<Arc<Shard>, StorageError> {
        let Some(slot) = self.shards.get(&id) else {
            let message = format!("the cluster has no shard {id}");
            return Err(StorageError::InvalidRequest(message));
        };
        let shard = slot.read().clone();
        // The placement of this node or of the client can be outdated, so the client retries.
        shard.ok_or_else(|| {
            StorageError::NotReady(match self.is_shard_followed(id) {
                true => format!("shard {id} is loading its manifest"),
                false => format!("{} does not follow shard {id}", self.context.node_name),
            })
        })
    }

    pub(crate) fn is_shard_followed(&self, id: ShardId) -> bool {
        self.followed_shards.read().contains(&id)
    }

    /// Returns the limit of each shard's unpublished changes.
    pub(crate) fn get_shard_memory_bytes(&self) -> u64 {
        let settings = &self.config.storage;
        let shard_count = self.followed_shards.read().len().max(1) as u64;
        let share_mib = settings.unpublished_memory_mib / shard_count;
        share_mib.max(2 * settings.flush_size_mib).max(1) << 20
    }

    /// Runs a thread for each followed shard. Returns only the error that stopped one's ingest.
    fn follow_placement(self: &Arc<Self>) -> anyhow::Error {
        let (exit_sender, exits) = crossbeam_channel::bounded(self.shards.len());
        let mut running_shards = BTreeSet::new();
        loop {
            let placement = self.config.get_placement();
            let shard_ids = placement.list_followed_shards(&self.context.node_name);
            self.followed_shards.write().clone_from(&shard_ids);
            for id in shard_ids
                .into_iter()
                .filter(|&id| running_shards.insert(id))
            {
                let (node, exit_sender) = (self.clone(), exit_sender.clone());
                spawn_thread(format!("ingest-{id}"), move || {
                    // The receiver is gone only if another shard has already failed.
                    let _ = exit_sender.send((id, node.run_shard(id)));
                });
            }
            match exits.recv_timeout(PLACEMENT_CHECK_INTERVAL) {
                Ok((_, Err(error))) => return error,
                Ok((id, Ok(()))) => drop(running_shards.remove(&id)),
                Err(_) => {}
            }
        }
    }

    pub(crate) fn report_hot_page(&self, page: PageId) {
        let _ = self.hot_pages.try_send(page);
    }

    /// Reads `pages` for the effect on the caches: their stripes' files are fetched, and a page with
    /// many changes is kept in memory.
    fn materialize_pages(&self, pages: &Receiver<PageId>, is_needed: fn(&Shard, StripeId) -> bool) {
        let shard_map = self.config.shard_map;
        for page in pages {
            let stripe = shard_map.get_stripe(page);
            if let Ok(shard) = self.get_shard(shard_map.get_shard(stripe))
                && is_needed(&shard, stripe)
                && let Err(error) =
                    shard.read_pages(stripe, page.block..page.block.saturating_add(1), Lsn::MAX)
            {
                tracing::warn!("cannot materialize {page}: {error:#}");
            }
        }
    }

    /// Runs until the node no longer follows the shard, or ingest fails.
    fn run_shard(self: &Arc<Self>, id: ShardId) -> anyhow::Result<()> {
        while self.is_shard_followed(id) {
            match self.load_shard(id) {
                Ok((shard, watcher)) => {
                    tracing::info!(shard = %id, lsn = %shard.load_lsn, "loaded the shard");
                    *self.shards[&id].write() = Some(shard.clone());
                    let maintainer = Maintainer::new(shard.clone(), watcher, false);
                    let (node, maintained_shard) = (self.clone(), shard.clone());
                    spawn_thread(format!("publish-{id}"), move || {
                        node.run_maintenance(&maintained_shard, maintainer);
                    });
                    let result = follow_log(self, &shard);
                    *self.shards[&id].write() = None;
                    shard.close();
                    result?;
                }
                Err(error) => tracing::warn!(shard = %id, "cannot load the shard: {error:#}"),
            }
            std::thread::sleep(RETRY_DELAY);
        }
        tracing::info!(shard = %id, "stopped following the shard");
        Ok(())
    }

    fn load_shard(&self, id: ShardId) -> anyhow::Result<(Arc<Shard>, ManifestWatcher)> {
        let watcher = ManifestWatcher::open(&self.context.caches.bucket, id)?;
        let shard = Shard::load(&self.context, watcher.get_manifest())?;
        Ok((Arc::new(shard), watcher))
    }

    fn run_maintenance(&self, shard: &Shard, mut maintainer: Maintainer) {
        let environment = NodeEnvironment {
            node: self,
            shard: shard.id,
        };
        let mut known_followers = Vec::new();
        while !shard.is_closed() {
            // The preferred node claims the shard at start, and when the owner may have left.
            let placement = self.config.get_placement();
            let followers = placement.list_shard_followers(Role::Storage, shard.id);
            if !followers.iter().copied().eq(&known_followers) {
                known_followers = followers.into_iter().cloned().collect();
                maintainer.set_preferred(known_followers[0].name == self.context.node_name);
            }
            if let Err(error) = maintainer.run_step(&environment) {
                tracing::warn!(shard = %shard.id, "maintenance failed: {error:#}");
                std::thread::sleep(RETRY_DELAY);
            }
            std::thread::sleep(MAINTENANCE_INTERVAL);
        }
    }
}

struct NodeEnvironment<'a> {
    node: &'a Node,
    shard: ShardId,
}

impl Environment for NodeEnvironment<'_> {
    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn submit_job(&self, job: Job) {
        self.node.workers.submit_job(job);
    }

    fn is_node_reachable(&self, node_name: &str) -> bool {
        let mut client = StorageClient::for_node(&self.node.config, node_name);
        client.set_timeout(PROBE_TIMEOUT);
        client.get_shard_status(self.shard).is_ok()
    }
}
