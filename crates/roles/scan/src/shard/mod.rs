//! The user tables of one shard. It has threads of its own only while it starts or opens stripes.

mod archives;
mod cache_cleanup;
mod catalog;
mod change_logs;
mod decoded_batch;
mod eviction;
mod files;
mod ingest;
mod loader;
mod log_indexes;
mod maintenance;
mod open_images;
mod rebase;
mod set;
mod snapshot;
mod stall;
mod status;
mod stripe_reader;
mod versions;
mod wal;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_bucket::{Bucket, DownloadLimiter};
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{ArchiveReader, FileCache, Manifest};
use lakeshared_log_client::{AppliedLsn, LsnRequester};
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, RelationId, ShardId};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::archives::ArchiveReads;
use self::catalog::Catalog;
pub use self::files::LsnPin;
use self::files::{FileWatcher, LsnPins};
pub use self::ingest::IngestThreads;
use self::loader::LoadQueue;
pub use self::loader::LoadSlots;
pub use self::log_indexes::LogIndexes;
pub use self::open_images::OpenImages;
pub use self::set::ShardSet;
pub use self::snapshot::{PendingSnapshot, SnapshotRequest, create_awaiting_image_error};
use self::versions::LsnSamples;
pub use self::versions::SnapshotHolds;
use crate::image::PartReader;
use crate::store::{ColumnGroup, ColumnStore, MemoryCharge};
use crate::table::{RecentOutcomes, SealedRows, StripeDirectory};

/// Rows stay ready for scans for this long after their last one.
pub const USE_LIFETIME: Duration = Duration::from_mins(30);
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What the shards of a node share.
pub struct ShardResources {
    pub config: ClusterConfig,
    pub archives: ArchiveReader,
    pub bucket: Bucket,
    pub cache: FileCache,
    pub holds: SnapshotHolds,
    pub images: OpenImages,
    pub parts: Arc<PartReader>,
    pub ingest_threads: IngestThreads,
    pub load_slots: LoadSlots,
    /// That of `cache`.
    pub log_downloads: Arc<DownloadLimiter>,
    pub log_indexes: LogIndexes,
    pub store: Arc<ColumnStore>,
}

struct ShardState {
    catalog: Catalog,
    /// `catalog` reflects exactly the records through this LSN. It is invalid until the manifest is
    /// read.
    applied_lsn: Lsn,
    /// The writer's oldest snapshot, or invalid while that is unknown.
    oldest_snapshot_lsn: Lsn,
    lsn_samples: LsnSamples,
    /// Like a snapshot, the end of a table's change log holds back its floor for a limited time.
    change_log_ends: HashMap<RelationId, Lsn>,
    /// Its manifest covers at most `applied_lsn`.
    directory: Arc<StripeDirectory>,
    archive_reads: ArchiveReads,
    /// Has those above the covered LSN of `directory` and above each of `load_pins`, while they fit.
    outcomes: RecentOutcomes,
    /// The covered LSNs of the manifests that running loads and scans use.
    load_pins: LsnPins,
    scan_pins: LsnPins,
    /// Why the shard has stopped following the log, until it has restarted.
    ingest_error: Option<String>,
    ingest_check: stall::IngestCheck,
}

pub struct Shard {
    pub id: ShardId,
    resources: Arc<ShardResources>,
    state: Mutex<ShardState>,
    /// Follows that of `state`, so that scans wait for the log without its lock.
    applied_lsn: AppliedLsn,
    /// Signalled when a load or a rebase ends.
    state_changed: Condvar,
    /// `state` is not locked while this one is held.
    loads: Mutex<LoadQueue>,
    requester: Mutex<LsnRequester>,
    /// These two are locked before `state`.
    file_watcher: Mutex<Option<FileWatcher>>,
    /// Held from the planning of a rewrite or a cut of a tail until its installation.
    rewrite_lock: Mutex<()>,
    /// The memory of the tables that eviction cannot free.
    overhead_charge: Mutex<[MemoryCharge; 2]>,
    change_logs: change_logs::ChangeLogs,
    /// The segments of the images that were open at a restart from the manifest, until the given
    /// time. Stripes that open meanwhile share their columns, which stay evictable.
    retained_images: Mutex<Vec<(Instant, Vec<Arc<SealedRows>>)>>,
    is_stopped: Mutex<bool>,
    stopped: Condvar,
}

#[derive(Clone, Copy)]
pub struct WaitLimit<'a> {
    start_time: Instant,
    pub timeout: Duration,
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
    fn start(id: ShardId, resources: Arc<ShardResources>) -> std::io::Result<Arc<Shard>> {
        let state = ShardState {
            catalog: Catalog::new(&resources),
            applied_lsn: Lsn::INVALID,
            oldest_snapshot_lsn: Lsn::INVALID,
            change_log_ends: HashMap::default(),
            lsn_samples: LsnSamples::default(),
            directory: StripeDirectory::new(Manifest::new(id, Lsn::INVALID).into()).into(),
            archive_reads: ArchiveReads::default(),
            outcomes: RecentOutcomes::default(),
            load_pins: LsnPins::default(),
            scan_pins: LsnPins::default(),
            ingest_error: None,
            ingest_check: stall::IngestCheck::default(),
        };
        let shard = Arc::new(Shard {
            id,
            overhead_charge: Mutex::new(resources.store.charge_overhead(0)),
            resources,
            state: Mutex::new(state),
            applied_lsn: AppliedLsn::default(),
            state_changed: Condvar::new(),
            loads: Mutex::default(),
            requester: Mutex::default(),
            file_watcher: Mutex::default(),
            rewrite_lock: Mutex::default(),
            change_logs: Default::default(),
            retained_images: Mutex::default(),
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

    /// Tells whether the shard has applied the log through `lsn`, and has no table `id` by now.
    pub fn is_table_dropped(&self, id: RelationId, lsn: Lsn) -> bool {
        let state = &mut *self.state.lock();
        state.applied_lsn >= lsn && !state.catalog.has_relation(id)
    }

    /// Returns the columns of a table's tail and open stripes.
    pub fn list_column_groups(&self, id: RelationId) -> Vec<Arc<ColumnGroup>> {
        let state = &mut *self.state.lock();
        (state.catalog.get_table(id)).map_or_else(Vec::new, |table| table.list_column_groups())
    }

    /// Returns the index and the base of each open stripe of a table, in order.
    pub fn list_open_stripes(&self, id: RelationId) -> Vec<(u32, Vec<Arc<SealedRows>>)> {
        let state = &mut *self.state.lock();
        (state.catalog.get_table(id)).map_or_else(Vec::new, |table| table.list_open_stripes())
    }

    /// Returns `None` until the shard has read its manifest.
    pub fn get_applied_lsn(&self) -> Option<Lsn> {
        Some(self.applied_lsn.get_lsn()).filter(|&lsn| lsn != Lsn::INVALID)
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        Some(self.state.lock().oldest_snapshot_lsn).filter(|&lsn| lsn != Lsn::INVALID)
    }

    /// Makes the log deliver the WAL through `lsn` at once.
    pub fn request_lsn(&self, lsn: Lsn) {
        if self.applied_lsn.get_lsn() < lsn {
            self.requester.lock().request_lsn(lsn);
        }
    }

    pub fn wait_for_lsn(&self, lsn: Lsn, limit: WaitLimit<'_>) -> Result<(), ScanError> {
        while self.applied_lsn.get_lsn() < lsn {
            let timeout = self.check_wait(limit, || {
                let applied_lsn = self.applied_lsn.get_lsn();
                format!("the log has reached {applied_lsn}, but the snapshot is at {lsn}")
            })?;
            self.applied_lsn.wait_for_lsn(lsn, timeout);
        }
        Ok(())
    }

    fn lock_at_lsn(
        &self,
        lsn: Lsn,
        limit: WaitLimit<'_>,
    ) -> Result<MutexGuard<'_, ShardState>, ScanError> {
        self.wait_for_lsn(lsn, limit)?;
        Ok(self.state.lock())
    }

    fn wait_for_change(
        &self,
        state: &mut MutexGuard<'_, ShardState>,
        limit: WaitLimit<'_>,
        describe_wait: impl FnOnce(&ShardState) -> String,
    ) -> Result<(), ScanError> {
        let timeout = self.check_wait(limit, || describe_wait(state))?;
        self.state_changed.wait_for(state, timeout);
        Ok(())
    }

    /// Fails unless a wait may continue, and returns the time until the next check.
    fn check_wait(
        &self,
        limit: WaitLimit<'_>,
        describe_wait: impl FnOnce() -> String,
    ) -> Result<Duration, ScanError> {
        if self.is_stopped() {
            let message = format!("the node no longer follows shard {}", self.id);
            return Err(ScanError::Unavailable(message));
        }
        let remaining_time = limit.check(|| format!("shard {}: {}", self.id, describe_wait()))?;
        Ok(remaining_time.min(CANCELLATION_CHECK_INTERVAL))
    }
}
