//! The user tables of one shard, and the threads that keep them readable.

mod catalog;
mod history;
mod image_file;
mod ingest;
mod loader;
mod maintenance;
mod set;
mod status;
mod stripe;
mod table_load;
mod wal_cursor;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_lake::FileCache;
use lakeshared_log_client::LsnRequester;
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, RelationId, ShardId};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::catalog::{Catalog, LoadState, Relation};
use self::history::HistoryDemand;
pub use self::history::SnapshotHolds;
use self::image_file::ImageFile;
pub use self::set::ShardSet;
pub use self::table_load::ImageSlots;
use crate::store::ColumnStore;
use crate::table::{SealedRows, SegmentSnapshot};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What the shards of a node share.
pub struct ShardResources {
    pub node_name: String,
    pub config: ClusterConfig,
    pub bucket: Bucket,
    pub cache: FileCache,
    pub holds: SnapshotHolds,
    pub image_slots: ImageSlots,
    pub store: Arc<ColumnStore>,
}

struct ShardState {
    catalog: Catalog,
    /// `catalog` reflects exactly the records through this LSN. It is invalid until the manifest is
    /// read.
    applied_lsn: Lsn,
    /// The writer's oldest snapshot, or invalid while that is unknown.
    oldest_snapshot_lsn: Lsn,
    history_demands: HashMap<RelationId, HistoryDemand>,
}

pub struct Shard {
    id: ShardId,
    resources: Arc<ShardResources>,
    state: Mutex<ShardState>,
    /// Signalled when `applied_lsn` advances or a load ends.
    state_changed: Condvar,
    load_requested: Condvar,
    loaded_stripe_count: AtomicU64,
    requester: Mutex<LsnRequester>,
    /// The size of the images that the shard may load before any scan asks for them.
    preload_limit_bytes: u64,
    image_files: Mutex<Vec<Weak<ImageFile>>>,
    is_stopped: Mutex<bool>,
    stopped: Condvar,
}

#[derive(Clone, Copy)]
pub struct WaitLimit<'a> {
    start_time: Instant,
    timeout: Duration,
    is_cancelled: &'a AtomicBool,
}

impl<'a> WaitLimit<'a> {
    pub fn new(timeout: Duration, is_cancelled: &'a AtomicBool) -> WaitLimit<'a> {
        WaitLimit {
            start_time: Instant::now(),
            timeout,
            is_cancelled,
        }
    }

    /// Returns a limit whose timeout starts now.
    pub fn restart(self) -> WaitLimit<'a> {
        WaitLimit::new(self.timeout, self.is_cancelled)
    }

    /// Returns the remaining time, or an error if there is none.
    pub fn check(self, describe_wait: impl FnOnce() -> String) -> Result<Duration, ScanError> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(ScanError::Cancelled);
        }
        let remaining_time = self.timeout.checked_sub(self.start_time.elapsed());
        remaining_time.ok_or_else(|| ScanError::Unavailable(describe_wait()))
    }
}

impl Shard {
    /// `shard_count` is the number of shards that share `resources`.
    fn start(
        id: ShardId,
        resources: Arc<ShardResources>,
        shard_count: usize,
    ) -> std::io::Result<Arc<Shard>> {
        let state = ShardState {
            catalog: Catalog::new(&resources, id),
            applied_lsn: Lsn::INVALID,
            oldest_snapshot_lsn: Lsn::INVALID,
            history_demands: HashMap::default(),
        };
        let shard = Arc::new(Shard {
            id,
            preload_limit_bytes: (resources.config.scan.file_cache_mib << 20) / shard_count as u64,
            resources,
            state: Mutex::new(state),
            state_changed: Condvar::new(),
            load_requested: Condvar::new(),
            loaded_stripe_count: AtomicU64::new(0),
            requester: Mutex::default(),
            image_files: Mutex::default(),
            is_stopped: Mutex::new(false),
            stopped: Condvar::new(),
        });
        shard.spawn_thread("ingest", ingest::run_ingest)?;
        shard.spawn_thread("loader", loader::run_loader)?;
        shard.spawn_thread("rewrite", maintenance::run_compaction)?;
        shard.spawn_thread("memory", maintenance::run_accounting)?;
        shard.spawn_thread("images", image_file::run_image_watcher)?;
        Ok(shard)
    }

    fn spawn_thread(self: &Arc<Shard>, name: &str, run: fn(&Shard)) -> std::io::Result<()> {
        let shard = self.clone();
        let builder = std::thread::Builder::new().name(format!("scan-{name}-{}", self.id));
        let result = builder.spawn(move || run(&shard));
        result.map(drop).inspect_err(|_| self.stop())
    }

    /// Makes the shard's threads exit.
    fn stop(&self) {
        *self.is_stopped.lock() = true;
        self.stopped.notify_all();
    }

    fn is_stopped(&self) -> bool {
        *self.is_stopped.lock()
    }

    /// Returns false, without waiting further, once the shard is stopped.
    fn sleep_unless_stopped(&self, duration: Duration) -> bool {
        let mut is_stopped = self.is_stopped.lock();
        (self.stopped).wait_while_for(&mut is_stopped, |is_stopped| !*is_stopped, duration);
        !*is_stopped
    }

    /// Frees a loaded table. The next scan loads it from the newest images.
    pub fn unload_table(&self, id: RelationId) {
        let mut state = self.state.lock();
        if state.catalog.get_table(id).is_some() {
            let table = (state.catalog).insert_relation(id, Relation::Unloaded(LoadState::Evicted));
            drop(state);
            drop(table);
        }
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        Some(self.state.lock().oldest_snapshot_lsn).filter(|&lsn| lsn != Lsn::INVALID)
    }

    /// Makes the log deliver the WAL through `lsn` at once.
    pub fn request_lsn(&self, lsn: Lsn) {
        self.requester.lock().request_lsn(lsn);
    }

    pub fn wait_for_lsn(&self, lsn: Lsn, limit: WaitLimit<'_>) -> Result<(), ScanError> {
        self.lock_at_lsn(lsn, limit).map(drop)
    }

    /// Returns the shard's rows of `relation` that are visible at `lsn`, in the segments that pass
    /// `is_needed`. If the table must be loaded first, it starts the load and returns `None`.
    pub fn try_snapshot(
        &self,
        relation: RelationId,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
        limit: WaitLimit<'_>,
    ) -> Result<Option<Vec<SegmentSnapshot>>, ScanError> {
        let mut state = self.lock_at_lsn(lsn, limit)?;
        if let Some(snapshots) = state.take_snapshot(relation, lsn, is_needed)? {
            return Ok(Some(snapshots));
        }
        // A load on both followers would halve the bandwidth of the one that answers.
        if self.is_speculative(limit) {
            let message = format!("shard {}: relation {relation} is not loaded", self.id);
            return Err(ScanError::Unavailable(message));
        }
        state.request_load(relation, lsn)?;
        self.load_requested.notify_one();
        Ok(None)
    }

    /// Like `try_snapshot`, but waits for the load.
    pub fn wait_for_snapshot(
        &self,
        relation: RelationId,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
        mut limit: WaitLimit<'_>,
    ) -> Result<Vec<SegmentSnapshot>, ScanError> {
        let mut known_stripe_count = None;
        loop {
            if let Some(snapshots) = self.try_snapshot(relation, lsn, is_needed, limit)? {
                return Ok(snapshots);
            }
            // A load that makes progress is faster than the row path, however long it takes.
            let stripe_count = Some(self.loaded_stripe_count.load(Ordering::Relaxed));
            if self.is_last_resort(limit) && stripe_count != known_stripe_count {
                (limit, known_stripe_count) = (limit.restart(), stripe_count);
            }
            self.wait_for_change(&mut self.state.lock(), limit, |_| {
                format!("relation {relation} is still loading")
            })?;
        }
    }

    /// Tells whether a call with `limit` is a hedge or a short attempt on the second follower.
    pub fn is_speculative(&self, limit: WaitLimit<'_>) -> bool {
        !self.is_last_resort(limit) && !self.is_preferred_follower()
    }

    /// A coordinator first gives each follower a short time, and then a share of the whole timeout.
    fn is_last_resort(&self, limit: WaitLimit<'_>) -> bool {
        limit.timeout * 4 >= self.resources.config.scan.freshness_timeout
    }

    fn is_preferred_follower(&self) -> bool {
        let placement = self.resources.config.get_placement();
        let followers = placement.list_shard_followers(Role::Scan, self.id);
        (followers.first()).is_some_and(|node| node.name == self.resources.node_name)
    }

    fn lock_at_lsn(
        &self,
        lsn: Lsn,
        limit: WaitLimit<'_>,
    ) -> Result<MutexGuard<'_, ShardState>, ScanError> {
        let mut state = self.state.lock();
        while state.applied_lsn < lsn {
            self.wait_for_change(&mut state, limit, |state| {
                format!(
                    "the log has reached {}, but the snapshot is at {lsn}",
                    state.applied_lsn
                )
            })?;
        }
        Ok(state)
    }

    fn wait_for_change(
        &self,
        state: &mut MutexGuard<'_, ShardState>,
        limit: WaitLimit<'_>,
        describe_wait: impl FnOnce(&ShardState) -> String,
    ) -> Result<(), ScanError> {
        if self.is_stopped() {
            let message = format!("the node no longer follows shard {}", self.id);
            return Err(ScanError::Unavailable(message));
        }
        let remaining_time =
            limit.check(|| format!("shard {}: {}", self.id, describe_wait(state)))?;
        self.state_changed
            .wait_for(state, remaining_time.min(CANCELLATION_CHECK_INTERVAL));
        Ok(())
    }
}

impl ShardState {
    /// Returns `None` if the table must be loaded first.
    fn take_snapshot(
        &mut self,
        id: RelationId,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
    ) -> Result<Option<Vec<SegmentSnapshot>>, ScanError> {
        match self.catalog.get_relation(id) {
            None => Err(ScanError::Refused(format!(
                "relation {id} has no table descriptor in the log"
            ))),
            Some(Relation::Empty { creation_lsn }) if lsn < *creation_lsn => {
                Err(refuse_old_snapshot(lsn, *creation_lsn))
            }
            Some(Relation::Empty { .. }) => Ok(Some(Vec::new())),
            Some(Relation::Loaded {
                table, last_use, ..
            }) if lsn >= table.get_floor() => {
                *last_use = Instant::now();
                if lsn < self.oldest_snapshot_lsn
                    && let Some(demand) = self.history_demands.get_mut(&id)
                {
                    demand.last_use = *last_use;
                }
                Ok(Some(table.take_snapshot(lsn, is_needed)))
            }
            Some(Relation::Unloaded(LoadState::Blocked { error, .. })) => Err(error.clone()),
            Some(Relation::Loaded { .. } | Relation::Unloaded(_)) => Ok(None),
        }
    }

    fn request_load(&mut self, id: RelationId, lsn: Lsn) -> Result<(), ScanError> {
        if let Some(Relation::Unloaded(load_state)) = self.catalog.get_relation(id) {
            *load_state = LoadState::Requested;
        }
        let demand = self.history_demands.entry(id).or_default();
        if lsn < demand.unavailable_below {
            return Err(refuse_old_snapshot(lsn, demand.unavailable_below));
        }
        demand.request_lsn(lsn);
        Ok(())
    }
}

fn refuse_old_snapshot(lsn: Lsn, floor: Lsn) -> ScanError {
    ScanError::Refused(format!(
        "the snapshot at {lsn} is older than the table's columnar data, which starts at {floor}"
    ))
}
