//! The user tables of one shard, and the three threads that keep them readable.

mod catalog;
mod history;
mod ingest;
mod loader;
mod maintenance;
mod stripe;
mod table_load;
mod wal_cursor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::FileCache;
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, RelationId, ShardId};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::catalog::{Catalog, LoadState, Relation};
use self::history::HistoryDemand;
pub use self::history::SnapshotHolds;
use crate::table::SegmentSnapshot;

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A table that exceeded the memory limit is tried again after this long.
const OVERSIZE_RETRY_DELAY: Duration = Duration::from_secs(600);

/// What the shards of a node share.
pub struct ShardResources {
    pub config: ClusterConfig,
    pub bucket: Bucket,
    pub cache: FileCache,
    pub holds: Arc<SnapshotHolds>,
    pub load_pool: rayon::ThreadPool,
    /// The limit for each shard's tables.
    pub memory_limit_bytes: usize,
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
}

#[derive(Clone, Copy)]
pub struct WaitLimit<'a> {
    pub deadline: Instant,
    pub is_cancelled: &'a AtomicBool,
}

impl Shard {
    pub fn start(id: ShardId, resources: Arc<ShardResources>) -> std::io::Result<Arc<Shard>> {
        let state = ShardState {
            catalog: Catalog::new(resources.config.shard_map, id),
            applied_lsn: Lsn::INVALID,
            oldest_snapshot_lsn: Lsn::INVALID,
            history_demands: HashMap::default(),
        };
        let shard = Arc::new(Shard {
            id,
            resources,
            state: Mutex::new(state),
            state_changed: Condvar::new(),
        });
        shard.spawn_thread("ingest", ingest::run_ingest)?;
        shard.spawn_thread("loader", loader::run_loader)?;
        shard.spawn_thread("rewrite", maintenance::run_maintenance)?;
        Ok(shard)
    }

    fn spawn_thread(self: &Arc<Shard>, name: &str, run: fn(&Shard) -> !) -> std::io::Result<()> {
        let shard = self.clone();
        let builder = std::thread::Builder::new().name(format!("scan-{name}-{}", self.id));
        builder.spawn(move || run(&shard)).map(drop)
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        Some(self.state.lock().oldest_snapshot_lsn).filter(|&lsn| lsn != Lsn::INVALID)
    }

    pub fn wait_for_lsn(&self, lsn: Lsn, limit: WaitLimit<'_>) -> Result<(), ScanError> {
        self.lock_at_lsn(lsn, limit).map(drop)
    }

    /// Returns the shard's rows of `relation` that are visible at `lsn`.
    pub fn take_snapshot(
        &self,
        relation: RelationId,
        lsn: Lsn,
        limit: WaitLimit<'_>,
    ) -> Result<Vec<SegmentSnapshot>, ScanError> {
        let mut state = self.lock_at_lsn(lsn, limit)?;
        loop {
            if let Some(snapshots) = state.take_or_request_snapshot(relation, lsn)? {
                return Ok(snapshots);
            }
            self.wait_for_change(&mut state, limit, |_| {
                format!("relation {relation} is still loading")
            })?;
        }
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
        let now = Instant::now();
        if limit.is_cancelled.load(Ordering::Relaxed) {
            return Err(ScanError::Cancelled);
        }
        if now >= limit.deadline {
            return Err(ScanError::Unavailable(format!(
                "shard {}: {}",
                self.id,
                describe_wait(state)
            )));
        }
        self.state_changed
            .wait_until(state, limit.deadline.min(now + CANCELLATION_CHECK_INTERVAL));
        Ok(())
    }
}

impl ShardState {
    /// Returns `None` if the caller must wait for the loader.
    fn take_or_request_snapshot(
        &mut self,
        id: RelationId,
        lsn: Lsn,
    ) -> Result<Option<Vec<SegmentSnapshot>>, ScanError> {
        let refuse = |reason: String| Err(ScanError::Refused(reason));
        let refuse_below = |floor: Lsn| {
            refuse(format!(
                "the snapshot at {lsn} is older than the table's columnar data, which starts at {floor}"
            ))
        };
        match self.catalog.get_relation(id) {
            None => return refuse(format!("relation {id} has no table descriptor in the log")),
            Some(Relation::Empty { creation_lsn }) if lsn < *creation_lsn => {
                return refuse_below(*creation_lsn);
            }
            Some(Relation::Empty { .. }) => return Ok(Some(Vec::new())),
            Some(Relation::Loaded { table, last_use }) if lsn >= table.get_floor() => {
                *last_use = Instant::now();
                if lsn < self.oldest_snapshot_lsn
                    && let Some(demand) = self.history_demands.get_mut(&id)
                {
                    demand.last_use = *last_use;
                }
                return Ok(Some(table.take_snapshot(lsn)));
            }
            Some(Relation::Loaded { .. }) => {}
            Some(Relation::Unloaded(LoadState::Blocked { error, .. })) => return Err(error.clone()),
            Some(Relation::Unloaded(LoadState::Oversize { since }))
                if since.elapsed() < OVERSIZE_RETRY_DELAY =>
            {
                return refuse("the table exceeds scan.table_memory_mib".to_owned());
            }
            Some(Relation::Unloaded(load_state)) => *load_state = LoadState::Requested,
        }
        let demand = self.history_demands.entry(id).or_default();
        if lsn < demand.unavailable_below {
            return refuse_below(demand.unavailable_below);
        }
        demand.request_lsn(lsn);
        Ok(None)
    }
}
