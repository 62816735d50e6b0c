//! The user tables of one shard. It has threads of its own only while it starts or loads tables.

mod batch_index;
mod catalog;
mod history;
mod image_file;
mod ingest;
mod load_registry;
mod loader;
mod maintenance;
mod set;
mod stall;
mod status;
mod stripe;
mod table_load;
mod wal_backlog;
mod wal_cursor;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{FileCache, ManifestWatcher};
use lakeshared_log_client::LsnRequester;
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, RelationId, ShardId, abort_on_panic};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub use self::catalog::create_awaiting_image_error;
use self::catalog::{Catalog, LoadState, Relation};
use self::history::HistoryDemand;
pub use self::history::SnapshotHolds;
use self::image_file::ImageFile;
pub use self::ingest::IngestThreads;
use self::load_registry::LoadRegistry;
pub use self::set::ShardSet;
pub use self::table_load::ImageSlots;
use crate::store::{ColumnGroup, ColumnStore, MemoryCharge};
use crate::table::{SealedRows, SegmentSnapshot};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What the shards of a node share.
pub struct ShardResources {
    pub config: ClusterConfig,
    pub bucket: Bucket,
    pub cache: FileCache,
    pub holds: SnapshotHolds,
    pub image_slots: ImageSlots,
    pub ingest_threads: IngestThreads,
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
    /// Why the shard has stopped following the log, until it has restarted.
    ingest_error: Option<String>,
    ingest_check: stall::IngestCheck,
}

pub struct Shard {
    pub id: ShardId,
    resources: Arc<ShardResources>,
    state: Mutex<ShardState>,
    /// Signalled when `applied_lsn` advances or a load ends.
    state_changed: Condvar,
    load_requested: Condvar,
    has_loader_thread: AtomicBool,
    /// No other lock is taken while this one is held.
    loads: Mutex<LoadRegistry>,
    requester: Mutex<LsnRequester>,
    /// The size of the images that the shard may load before any scan asks for them.
    preload_limit_bytes: u64,
    image_files: Mutex<Vec<Weak<ImageFile>>>,
    manifest_watcher: Mutex<Option<ManifestWatcher>>,
    /// The memory of the tables that eviction cannot free.
    overhead_charge: Mutex<[MemoryCharge; 2]>,
    is_stopped: Mutex<bool>,
    stopped: Condvar,
}

#[derive(Clone, Copy)]
pub struct WaitLimit<'a> {
    start_time: Instant,
    timeout: Duration,
    is_cancelled: &'a AtomicBool,
    /// Whether another follower was asked first, so that this one should not start a large load.
    pub is_speculative: bool,
}

impl<'a> WaitLimit<'a> {
    pub fn new(timeout: Duration, is_cancelled: &'a AtomicBool) -> WaitLimit<'a> {
        WaitLimit {
            start_time: Instant::now(),
            timeout,
            is_cancelled,
            is_speculative: false,
        }
    }

    pub fn with_speculation(self, is_speculative: bool) -> WaitLimit<'a> {
        WaitLimit {
            is_speculative,
            ..self
        }
    }

    /// Returns a limit whose timeout starts now.
    pub fn restart(self) -> WaitLimit<'a> {
        WaitLimit {
            start_time: Instant::now(),
            ..self
        }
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
            ingest_error: None,
            ingest_check: stall::IngestCheck::default(),
        };
        let shard = Arc::new(Shard {
            id,
            preload_limit_bytes: (resources.config.scan.file_cache_mib << 20) / shard_count as u64,
            overhead_charge: Mutex::new(resources.store.charge_overhead(0)),
            resources,
            state: Mutex::new(state),
            state_changed: Condvar::new(),
            load_requested: Condvar::new(),
            has_loader_thread: AtomicBool::new(false),
            loads: Mutex::default(),
            requester: Mutex::default(),
            image_files: Mutex::default(),
            manifest_watcher: Mutex::default(),
            is_stopped: Mutex::new(false),
            stopped: Condvar::new(),
        });
        ingest::start_ingest(shard.clone())?;
        Ok(shard)
    }

    /// Ends the shard's ingest and loads.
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

    /// Unloads the table that has lost a column of `group`, unless it has been loaded again since.
    pub fn unload_damaged_table(&self, id: RelationId, group: &Arc<ColumnGroup>) {
        let groups = self.list_column_groups(id).unwrap_or_default();
        if groups.iter().any(|other| Arc::ptr_eq(other, group)) {
            tracing::warn!(shard = %self.id, relation = %id, "loading a table again");
            self.unload_table(id);
        }
    }

    /// Returns the columns of the sealed segments of a table, or `None` while it is being loaded.
    pub fn list_column_groups(&self, id: RelationId) -> Option<Vec<Arc<ColumnGroup>>> {
        let state = &mut *self.state.lock();
        match state.catalog.get_relation(id) {
            Some(Relation::Loaded { table, .. }) => Some(table.list_column_groups()),
            Some(Relation::Unloaded(
                LoadState::Requested
                | LoadState::Scheduled { .. }
                | LoadState::Blocked {
                    error: ScanError::Unavailable(_),
                    ..
                },
            )) => None,
            _ => (state.applied_lsn != Lsn::INVALID).then(Vec::new),
        }
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        Some(self.state.lock().oldest_snapshot_lsn).filter(|&lsn| lsn != Lsn::INVALID)
    }

    /// Returns the covered LSN of the oldest manifest whose files a load needs.
    pub fn get_load_pin_lsn(&self) -> Option<Lsn> {
        self.loads.lock().get_pinned_lsn()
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
        self: &Arc<Shard>,
        relation: RelationId,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
        limit: WaitLimit<'_>,
    ) -> Result<Option<Vec<SegmentSnapshot>>, ScanError> {
        let mut state = self.lock_at_lsn(lsn, limit)?;
        let _policy = abort_on_panic();
        if let Some(snapshots) = state.take_snapshot(relation, lsn, is_needed)? {
            return Ok(Some(snapshots));
        }
        // A load on both followers would halve the bandwidth of the one that answers.
        if limit.is_speculative {
            let message = format!("shard {}: relation {relation} is not loaded", self.id);
            return Err(ScanError::Unavailable(message));
        }
        state.request_load(relation, lsn)?;
        loader::wake_loader(self);
        Ok(None)
    }

    /// Like `try_snapshot`, but waits for the load.
    pub fn wait_for_snapshot(
        self: &Arc<Shard>,
        relation: RelationId,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
        mut limit: WaitLimit<'_>,
    ) -> Result<Vec<SegmentSnapshot>, ScanError> {
        let mut known_progress_count = None;
        loop {
            if let Some(snapshots) = self.try_snapshot(relation, lsn, is_needed, limit)? {
                return Ok(snapshots);
            }
            // A load that makes progress is faster than the row path, however long it takes.
            let progress_count = Some(self.loads.lock().get_progress_count());
            if self.is_last_resort(limit) && progress_count != known_progress_count {
                (limit, known_progress_count) = (limit.restart(), progress_count);
            }
            self.wait_for_change(&mut self.state.lock(), limit, |_| {
                format!("relation {relation} is still loading")
            })?;
        }
    }

    /// A coordinator first gives each follower a short time, and then a share of the whole timeout.
    fn is_last_resort(&self, limit: WaitLimit<'_>) -> bool {
        limit.timeout * 4 >= self.resources.config.scan.freshness_timeout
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
                if let Some(demand) = self.history_demands.get_mut(&id) {
                    demand.record_scan(lsn);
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
        demand.request_lsn(lsn, self.applied_lsn);
        Ok(())
    }
}

fn refuse_old_snapshot(lsn: Lsn, floor: Lsn) -> ScanError {
    ScanError::Refused(format!(
        "the snapshot at {lsn} is older than the table's columnar data, which starts at {floor}"
    ))
}
