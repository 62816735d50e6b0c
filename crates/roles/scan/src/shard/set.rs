//! The shards that the node follows, which change when nodes are added or removed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::{ClusterConfig, NodeContext};
use lakeshared_types::{Lsn, ShardId};
use parking_lot::RwLock;

use super::cache_cleanup::start_cache_cleanup;
use super::change_logs::{CAPTURE_INTERVAL, maintain_change_logs};
use super::eviction::{ACCOUNTING_INTERVAL, account_for_memory};
use super::files::MIN_POLL_INTERVAL;
use super::maintenance::compact_tables;
use super::rebase::rebase_stripes;
use super::stall::get_stall_check_interval;
use super::{Shard, ShardResources};

const PLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The most threads for a periodic task that computes, or that waits for the object store.
const MAX_TASK_THREAD_COUNT: usize = 16;

/// Work that the node's threads do for each shard.
#[derive(Clone, Copy)]
struct PeriodicTask {
    name: &'static str,
    thread_count: usize,
    interval: Duration,
    /// Returns true to run again without waiting for `interval`.
    run: fn(&Arc<Shard>) -> bool,
}

fn list_periodic_tasks(config: &ClusterConfig) -> [PeriodicTask; 5] {
    let thread_count = MAX_TASK_THREAD_COUNT.min(config.get_shard_layout().list_shards().count());
    [
        PeriodicTask {
            name: "rewrite",
            thread_count,
            interval: config.scan.compaction_interval,
            run: |shard| compact_tables(shard),
        },
        PeriodicTask {
            name: "rebase",
            thread_count,
            interval: MIN_POLL_INTERVAL,
            run: |shard| {
                shard.refresh_files_if_due();
                shard.prefetch_log_indexes();
                rebase_stripes(shard)
            },
        },
        PeriodicTask {
            name: "stall",
            thread_count: 1,
            interval: get_stall_check_interval(config.get_manifest_window()),
            run: |shard| {
                shard.check_ingest_progress();
                false
            },
        },
        PeriodicTask {
            name: "changes",
            thread_count: 1,
            interval: CAPTURE_INTERVAL,
            run: |shard| {
                maintain_change_logs(shard);
                false
            },
        },
        PeriodicTask {
            name: "memory",
            thread_count: 1,
            interval: ACCOUNTING_INTERVAL,
            run: |shard| {
                account_for_memory(shard);
                false
            },
        },
    ]
}

pub struct ShardSet {
    pub resources: Arc<ShardResources>,
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
}

impl ShardSet {
    /// Starts the node's shards, their periodic tasks, and a thread that follows the placement.
    pub fn start(node: &NodeContext, resources: ShardResources) -> std::io::Result<Arc<ShardSet>> {
        let set = Arc::new(ShardSet {
            resources: Arc::new(resources),
            shards: RwLock::default(),
        });
        set.follow_shards(&node.list_followed_shards())?;
        for task in list_periodic_tasks(&node.config) {
            (0..task.thread_count).try_for_each(|index| set.start_task_thread(task, index))?;
        }
        start_cache_cleanup(set.clone())?;
        let (node, shared_set) = (node.clone(), set.clone());
        let follow_placement = move || {
            loop {
                std::thread::sleep(PLACEMENT_POLL_INTERVAL);
                if let Err(error) = shared_set.follow_shards(&node.list_followed_shards()) {
                    tracing::warn!(%error, "cannot start following a shard");
                }
            }
        };
        let builder = std::thread::Builder::new().name("scan-placement".to_owned());
        builder.spawn(follow_placement)?;
        Ok(set)
    }

    fn start_task_thread(
        self: &Arc<Self>,
        task: PeriodicTask,
        index: usize,
    ) -> std::io::Result<()> {
        let set = self.clone();
        let run_forever = move || {
            loop {
                let mut has_backlog = false;
                for shard in set.list_shards() {
                    if usize::from(shard.id.0) % task.thread_count == index {
                        has_backlog |= (task.run)(&shard);
                    }
                }
                if !has_backlog {
                    std::thread::sleep(task.interval);
                }
            }
        };
        let builder = std::thread::Builder::new().name(format!("scan-{}-{index}", task.name));
        builder.spawn(run_forever).map(drop)
    }

    pub fn get_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().get(&id).cloned()
    }

    pub fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    pub fn list_applied_lsns(&self) -> BTreeMap<ShardId, Lsn> {
        let shards = self.list_shards().into_iter();
        (shards.filter_map(|shard| Some((shard.id, shard.get_applied_lsn()?)))).collect()
    }

    /// A stopped shard's memory is freed once its running fragments end.
    fn follow_shards(&self, ids: &[ShardId]) -> std::io::Result<()> {
        for shard in self.list_shards() {
            if !ids.contains(&shard.id) {
                tracing::info!(shard = %shard.id, "no longer following the shard");
                self.shards.write().remove(&shard.id);
                shard.stop();
            }
        }
        for &id in ids {
            if self.get_shard(id).is_none() {
                let shard = Shard::start(id, self.resources.clone())?;
                self.shards.write().insert(id, shard);
            }
        }
        Ok(())
    }
}
