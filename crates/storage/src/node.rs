//! The storage node's threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeContext, Role};
use lakeshared_lake::ManifestWatcher;
use lakeshared_net::{bind_listener, serve_connections};
use lakeshared_storage_client::{STORAGE_SERVICE, StorageClient, StorageError};
use lakeshared_types::{Lsn, PageId, ShardId};
use parking_lot::RwLock;

use crate::context::Context;
use crate::ingest::follow_log;
use crate::maintenance::{Environment, Maintainer};
use crate::server::serve_client;
use crate::shard::Shard;
use crate::threads::{Job, WorkerPool, spawn_thread};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Reports beyond this are dropped. A page that stays hot is reported again.
const HOT_PAGE_QUEUE_LENGTH: usize = 1024;

pub(crate) struct Node {
    pub(crate) config: ClusterConfig,
    /// The limit of each shard's unpublished changes.
    pub(crate) shard_memory_bytes: u64,
    context: Arc<Context>,
    /// A followed shard is `None` until it is loaded.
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
    let shard_ids = node_context.list_followed_shards();
    let settings = &config.storage;
    let shard_memory_mib = settings.unpublished_memory_mib / shard_ids.len().max(1) as u64;
    let (hot_pages, hot_page_receiver) = crossbeam_channel::bounded(HOT_PAGE_QUEUE_LENGTH);
    let node = Arc::new(Node {
        config: config.clone(),
        shard_memory_bytes: shard_memory_mib.max(2 * settings.flush_size_mib).max(1) << 20,
        context: Arc::new(context),
        shards: shard_ids
            .iter()
            .map(|&id| (id, RwLock::default()))
            .collect(),
        workers: WorkerPool::start("storage-worker", settings.background_threads),
        hot_pages,
    });

    let (error_sender, errors) = crossbeam_channel::bounded(shard_ids.len());
    for id in shard_ids {
        let (node, error_sender) = (node.clone(), error_sender.clone());
        spawn_thread(format!("ingest-{id}"), move || {
            // The receiver is gone only if another shard has already failed.
            let _ = error_sender.send(node.run_shard(id));
        });
    }
    let materializer = node.clone();
    spawn_thread("hot-pages".to_owned(), move || {
        materializer.materialize_hot_pages(&hot_page_receiver)
    });
    let secret = config.cluster_secret.0.clone();
    spawn_thread("storage-accept".to_owned(), move || {
        serve_connections(listener, STORAGE_SERVICE, &secret, move |connection| {
            serve_client(&node, connection)
        })
    });
    Err(errors.recv()?)
}

impl Node {
    pub(crate) fn get_shard(&self, id: ShardId) -> Result<Arc<Shard>, StorageError> {
        let Some(slot) = self.shards.get(&id) else {
            let message = format!("{} does not follow shard {id}", self.context.node_name);
            return Err(StorageError::InvalidRequest(message));
        };
        let shard = slot.read().clone();
        shard.ok_or_else(|| StorageError::NotReady(format!("shard {id} is loading its manifest")))
    }

    pub(crate) fn report_hot_page(&self, page: PageId) {
        let _ = self.hot_pages.try_send(page);
    }

    /// Keeps recent versions of hot pages in the page cache, so that a read applies few changes.
    fn materialize_hot_pages(&self, pages: &Receiver<PageId>) {
        let shard_map = self.config.shard_map;
        for page in pages {
            let stripe = shard_map.get_stripe(page);
            if let Ok(shard) = self.get_shard(shard_map.get_shard(stripe))
                && shard.is_stripe_warm(stripe)
                && let Err(error) = shard.read_pages(stripe, page.block..page.block + 1, Lsn::MAX)
            {
                tracing::warn!("cannot materialize {page}: {error:#}");
            }
        }
    }

    /// Returns only the error that stopped ingest.
    fn run_shard(self: &Arc<Self>, id: ShardId) -> anyhow::Error {
        let followers = self.config.list_shard_followers(Role::Storage, id);
        let is_preferred = followers[0].name == self.context.node_name;
        loop {
            match self.load_shard(id) {
                Ok((shard, watcher)) => {
                    tracing::info!(shard = %id, lsn = %shard.load_lsn, "loaded the shard");
                    *self.shards[&id].write() = Some(shard.clone());
                    let maintainer = Maintainer::new(shard.clone(), watcher, is_preferred);
                    let (node, maintained_shard) = (self.clone(), shard.clone());
                    spawn_thread(format!("publish-{id}"), move || {
                        node.run_maintenance(&maintained_shard, maintainer);
                    });
                    let result = follow_log(self, &shard);
                    *self.shards[&id].write() = None;
                    shard.close();
                    if let Err(error) = result {
                        return error;
                    }
                }
                Err(error) => tracing::warn!(shard = %id, "cannot load the shard: {error:#}"),
            }
            std::thread::sleep(RETRY_DELAY);
        }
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
        while !shard.is_closed() {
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
