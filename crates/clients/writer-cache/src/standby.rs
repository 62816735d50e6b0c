//! Fills a standby's cache with the regions that the writer caches, and applies the log to it.
//!
//! **Invariant:** while `Replica::state` is unlocked, each cached page is the version at its LSN.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::ClusterConfig;
use lakeshared_lake::map_concurrently;
use lakeshared_log_client::{Handover, Subscription, SubscriptionOptions, import_received_terms};
use lakeshared_pgstate::SystemState;
use lakeshared_storage_client::{ReadPosition, StorageClient};
use lakeshared_types::Lsn;
use parking_lot::{Mutex, RwLock};

use crate::region_list::{OBJECT_NAME, RegionList};
use crate::{CacheFiles, CacheSize, DIRECTORY_NAME, Region, adjust_capacity, replay};

const LIST_INTERVAL: Duration = Duration::from_secs(5);
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Half as many as the writer has, because no client waits for them.
const FILL_THREAD_COUNT: usize = 4;
/// Added to each listed region in each round. A region that is no longer listed loses its heat.
const LISTED_READ_COUNT: u32 = 16;
/// A new writer starts with an empty cache if replay makes no progress for this long.
const CATCH_UP_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The same holds if it needs more than this in all. A start must take under 30 s.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The delay after a lost cache doubles up to this, because a slow disk would load storage forever.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(3600);

/// Its threads end once it is dropped. They create no file until a writer has published a list.
pub struct StandbyCache(Arc<Mutex<Ownership>>);

#[derive(Default)]
enum Ownership {
    #[default]
    Empty,
    Owned(ReplicaOwner),
    /// The directory belongs to PostgreSQL.
    Finished,
}

/// Stops the replica's threads when it is dropped.
struct ReplicaOwner(Arc<Replica>);

impl Drop for ReplicaOwner {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, SeqCst);
    }
}

struct Replica {
    config: ClusterConfig,
    cache: Arc<CacheFiles>,
    /// Held during replay, and while pages are reserved.
    state: Mutex<SystemState>,
    /// Shared while fetched pages are stored.
    store_lock: RwLock<()>,
    /// No thread changes the cache after it has seen this under either lock.
    is_stopped: AtomicBool,
}

impl StandbyCache {
    pub fn start(config: &ClusterConfig, data_directory: &Path) -> std::io::Result<StandbyCache> {
        let standby = StandbyCache(Arc::default());
        let (config, owner) = (config.clone(), Arc::downgrade(&standby.0));
        let directory = data_directory.join(DIRECTORY_NAME);
        spawn_thread("standby-cache", move || {
            follow_lists(&config, directory, &owner)
        })?;
        Ok(standby)
    }

    /// Returns the cache once its pages are those at the start of the term of `handover`.
    pub fn finish_replay(self, handover: &Handover) -> Option<Arc<CacheFiles>> {
        let mut ownership = self.0.try_lock_for(CATCH_UP_STALL_TIMEOUT)?;
        let Ownership::Owned(owner) = std::mem::replace(&mut *ownership, Ownership::Finished)
        else {
            return None;
        };
        handover.check_received_wal(&owner.0.config.cluster_id);
        if owner.0.stop_at_lsn(handover.get_log_end()).is_none() {
            tracing::warn!(
                "the disk cache is behind the end of the log; starting with an empty one"
            );
            return None;
        }
        Some(owner.0.cache.clone())
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .map(drop)
}

fn follow_lists(config: &ClusterConfig, directory: PathBuf, owner: &Weak<Mutex<Ownership>>) {
    let (mut replica, mut restart_delay) = (None::<Arc<Replica>>, LIST_INTERVAL);
    let mut bucket = None;
    let mut run_round = || {
        if replica.take_if(|replica| replica.is_stopped()).is_some() {
            std::thread::sleep(restart_delay);
            restart_delay = MAX_RESTART_DELAY.min(restart_delay * 2);
            return Ok(());
        }
        let bucket = match &bucket {
            Some(bucket) => bucket,
            None => bucket.insert(Bucket::connect(&config.object_store)?),
        };
        let list = match bucket.get_object(OBJECT_NAME) {
            Err(BucketError::NotFound { .. } | BucketError::Unavailable { .. }) => return Ok(()),
            result => RegionList::decode_object(&result?)?,
        };
        if list.size_setting == 0 {
            if let Some(replica) = replica.take() {
                replica.is_stopped.store(true, SeqCst);
                // It only deletes the files.
                Replica::start(config, &directory, 0, owner)?;
            }
            return Ok(());
        } else if replica.is_none() {
            replica = Replica::start(config, &directory, list.size_setting, owner)?;
        }
        replica
            .iter()
            .for_each(|replica| replica.fill_regions(&list.regions));
        anyhow::Ok(())
    };
    while owner.strong_count() > 0 {
        if let Err(error) = run_round() {
            tracing::warn!("cannot fill the disk cache: {error:#}");
        }
        std::thread::sleep(LIST_INTERVAL);
    }
}

impl Replica {
    /// Returns `None` if the disk has no space for a cache, or the node is no longer a standby.
    fn start(
        config: &ClusterConfig,
        directory: &Path,
        size_setting: i32,
        owner: &Weak<Mutex<Ownership>>,
    ) -> anyhow::Result<Option<Arc<Replica>>> {
        let (mut state, encoded_terms) = StorageClient::new(config).fetch_latest_base_backup()?;
        state.discard_multixacts();
        let Some(owner) = owner.upgrade() else {
            return Ok(None);
        };
        let mut owner = owner.lock();
        if matches!(*owner, Ownership::Finished) {
            return Ok(None);
        }
        let Some(size) = CacheSize::compute(directory, size_setting)? else {
            return Ok(None);
        };
        import_received_terms(&config.cluster_id, &encoded_terms)?;
        let replica = Arc::new(Replica {
            config: config.clone(),
            cache: Arc::new(CacheFiles::create_inheritable(directory, size)?),
            state: Mutex::new(state),
            store_lock: RwLock::default(),
            is_stopped: AtomicBool::new(false),
        });
        let (new_owner, follower, monitor) = (
            ReplicaOwner(replica.clone()),
            replica.clone(),
            replica.clone(),
        );
        spawn_thread("cache-replay", move || follower.follow_log())?;
        spawn_thread("cache-capacity", move || {
            adjust_capacity(&monitor.cache, || monitor.is_stopped())
        })?;
        *owner = Ownership::Owned(new_owner);
        Ok(Some(replica))
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    fn follow_log(&self) {
        let options = SubscriptionOptions {
            min_interval: BATCH_INTERVAL,
        };
        let mut subscription =
            Subscription::new(&self.config, self.state.lock().get_lsn(), options);
        loop {
            let result = subscription.receive_batch(BATCH_INTERVAL);
            let mut state = self.state.lock();
            let result = match result {
                _ if self.is_stopped() => return,
                Ok(None) => continue,
                Ok(Some(batch)) => replay::apply_wal(&self.cache, &mut state, &batch),
                Err(error) => Err(error.into()),
            };
            state.discard_multixacts();
            if let Err(error) = result {
                self.is_stopped.store(true, SeqCst);
                return tracing::warn!("discarding the disk cache: {error:#}");
            }
        }
    }

    /// Returns `None` unless all threads have stopped with the cache exactly at `end_lsn`.
    fn stop_at_lsn(&self, end_lsn: Lsn) -> Option<()> {
        let (final_deadline, mut progress) = (
            Instant::now() + CATCH_UP_TIMEOUT,
            (Lsn::INVALID, Instant::now()),
        );
        loop {
            let deadline = final_deadline.min(progress.1 + CATCH_UP_STALL_TIMEOUT);
            let state = self.state.try_lock_until(deadline)?;
            let lsn = state.get_lsn();
            if lsn == end_lsn && !self.is_stopped.swap(true, SeqCst) {
                return self
                    .store_lock
                    .try_write_for(CATCH_UP_STALL_TIMEOUT)
                    .map(drop);
            } else if lsn > end_lsn || self.is_stopped() || Instant::now() >= deadline {
                return None;
            } else if lsn > progress.0 {
                progress = (lsn, Instant::now());
            }
            drop(state);
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// A region that fails is tried again in the next round.
    fn fill_regions(&self, regions: &[Region]) {
        let filled_count = &self.cache.get_counters().filled_page_count;
        let old_count = filled_count.load(Relaxed);
        let parts =
            Vec::from_iter(regions.chunks(regions.len().div_ceil(FILL_THREAD_COUNT).max(1)));
        let Ok(_) = map_concurrently(&parts, FILL_THREAD_COUNT, |regions| {
            let mut client = StorageClient::new(&self.config);
            client.set_low_priority(true);
            for &region in regions.iter().take_while(|_| !self.is_stopped()) {
                if let Err(error) = self.fill_region(&mut client, region) {
                    tracing::debug!(fork = %region.fork, "cannot fill a region: {error:#}");
                }
            }
            Ok::<_, Infallible>(())
        });
        if let page_count @ 1.. = filled_count.load(Relaxed) - old_count {
            tracing::debug!(page_count, "filled the disk cache");
            if old_count == 0 {
                tracing::info!(
                    page_count,
                    "the disk cache has the writer's regions, and follows the log"
                );
            }
        }
    }

    fn fill_region(&self, client: &mut StorageClient, region: Region) -> anyhow::Result<()> {
        self.cache.index.add_reads(region, LISTED_READ_COUNT);
        for part in region.list_fill_parts() {
            let state = self.state.lock();
            let block_count = state
                .get_fork(region.fork)
                .map_or(0, |fork| fork.block_count);
            if self.is_stopped() || block_count <= part.start {
                break;
            }
            let reservations = self.cache.reserve_part(region, part, block_count);
            let position = ReadPosition::exactly_at(state.get_lsn());
            drop(state);
            for reservation in reservations {
                let pages = reservation.fetch_pages(client, position)?;
                let _guard = self.store_lock.read();
                if !self.is_stopped() {
                    reservation.store_pages(&pages)?;
                }
            }
        }
        Ok(())
    }
}
