//! One shard on one node: the newest manifest, and the changes after it in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use lakeshared_lake::Manifest;
use lakeshared_log_client::{LsnRequester, ShardBatch};
use lakeshared_types::{Lsn, PageId, ShardId, StripeId};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use crate::context::Context;
use crate::head::{FrozenLayer, Head};
use crate::shared_state::load_state;
use crate::version::Version;

/// Ingest releases the lock after this much WAL, which bounds the delay of a page read.
const INGEST_SLICE_BYTES: u64 = 16 << 10;
/// A stripe that a client read within this time is kept on local disk across manifests.
const WARM_DURATION: Duration = Duration::from_secs(600);

/// The layers hold every change above the version's covered LSN, and can hold earlier ones.
pub(crate) struct ShardView {
    pub(crate) head: Head,
    /// Oldest first.
    pub(crate) frozen_layers: Arc<Vec<Arc<FrozenLayer>>>,
    pub(crate) version: Arc<Version>,
}

impl ShardView {
    pub(crate) fn get_memory_bytes(&self) -> u64 {
        let layers = self.frozen_layers.iter().map(|frozen| &frozen.layer);
        let layers = layers.chain([&self.head.open_layer]);
        layers.map(|layer| layer.get_byte_count()).sum()
    }
}

/// The highest LSNs that clients asked to have published, and to have imaged.
#[derive(Clone, Copy, Default)]
pub(crate) struct FlushTargets {
    pub(crate) covered_lsn: Lsn,
    pub(crate) imaged_lsn: Lsn,
}

pub(crate) struct Shard {
    pub(crate) id: ShardId,
    pub(crate) context: Arc<Context>,
    /// The covered LSN of the manifest from which the shard was loaded.
    pub(crate) load_lsn: Lsn,
    /// No I/O happens under this lock.
    pub(crate) view: RwLock<ShardView>,
    pub(crate) flush_targets: Mutex<FlushTargets>,
    applied_lsn: Mutex<Lsn>,
    applied_signal: Condvar,
    /// The ingest thread sets it when it subscribes.
    pub(crate) lsn_requester: Mutex<LsnRequester>,
    read_times: Mutex<HashMap<StripeId, Instant>>,
    is_closed: AtomicBool,
}

impl Shard {
    pub(crate) fn load(context: &Arc<Context>, manifest: &Manifest) -> anyhow::Result<Shard> {
        let version = Version::new(manifest, None)?;
        let state = load_state(context, manifest)?;
        let open_xids = &version.catalog.storage_state.open_xids;
        Ok(Shard {
            id: manifest.shard,
            context: context.clone(),
            load_lsn: manifest.covered_lsn,
            view: RwLock::new(ShardView {
                head: Head::new(context.shard_map, manifest.shard, state, open_xids),
                frozen_layers: Arc::default(),
                version: Arc::new(version),
            }),
            flush_targets: Mutex::default(),
            applied_lsn: Mutex::new(manifest.covered_lsn),
            applied_signal: Condvar::new(),
            lsn_requester: Mutex::default(),
            read_times: Mutex::default(),
            is_closed: AtomicBool::new(false),
        })
    }

    /// Tells the maintenance thread that a newly loaded shard replaces this one.
    pub(crate) fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    pub(crate) fn get_version(&self) -> Arc<Version> {
        self.view.read().version.clone()
    }

    pub(crate) fn get_applied_lsn(&self) -> Lsn {
        *self.applied_lsn.lock()
    }

    /// Returns whether the shard has applied the log through `lsn` within `timeout`.
    pub(crate) fn wait_for_lsn(&self, lsn: Lsn, timeout: Duration) -> bool {
        let mut applied_lsn = self.applied_lsn.lock();
        if *applied_lsn < lsn {
            MutexGuard::unlocked(&mut applied_lsn, || {
                self.lsn_requester.lock().request_lsn(lsn);
            });
        }
        let is_behind = |applied_lsn: &mut Lsn| *applied_lsn < lsn;
        (self.applied_signal).wait_while_for(&mut applied_lsn, is_behind, timeout);
        *applied_lsn >= lsn
    }

    /// Applies `batch`, and freezes the open layer whenever it is full. After an error, the shard
    /// must be discarded.
    pub(crate) fn apply_batch(
        &self,
        mut batch: ShardBatch,
        mut report_hot_page: impl FnMut(PageId),
    ) -> anyhow::Result<()> {
        while batch.has_records() {
            let slice_end = batch.get_lsn() + INGEST_SLICE_BYTES;
            let mut view = self.view.write();
            while batch.get_lsn() < slice_end
                && let Some(record) = batch.decode_next()?
            {
                view.head.apply_record(&record)?;
            }
            view.head.hot_pages.drain(..).for_each(&mut report_hot_page);
            let layer_bytes = view.head.open_layer.get_byte_count();
            drop(view);
            *self.applied_lsn.lock() = batch.get_lsn();
            self.applied_signal.notify_all();
            if layer_bytes >= self.context.settings.flush_size_mib << 20 {
                self.freeze_open_layer();
            }
        }
        Ok(())
    }

    /// Does nothing if no record was applied since the last freeze.
    pub(crate) fn freeze_open_layer(&self) {
        let mut view = self.view.write();
        let lsn = view.head.state.get_lsn();
        if view.head.open_layer.start_lsn < lsn {
            self.context
                .shared_state
                .share_segments(&mut view.head.state);
            let frozen = Arc::new(view.head.freeze_layer());
            if view.version.get_manifest().covered_lsn < lsn {
                Arc::make_mut(&mut view.frozen_layers).push(frozen);
            }
        }
    }

    /// Switches reads to a newer manifest, and releases the memory and disk that it replaces.
    pub(crate) fn install_version(&self, version: Arc<Version>) {
        let manifest = version.get_manifest();
        let mut view = self.view.write();
        let old_version = std::mem::replace(&mut view.version, version.clone());
        let old_layers = view.frozen_layers.clone();
        Arc::make_mut(&mut view.frozen_layers)
            .retain(|frozen| manifest.covered_lsn < frozen.state.get_lsn());
        let old_manifest = old_version.get_manifest();
        if old_manifest.gc.history_floor < manifest.gc.history_floor {
            (view.head.size_history).remove_changes_through(manifest.gc.history_floor);
        }
        drop(view);
        drop(old_layers);

        let caches = &self.context.caches;
        for &stripe in old_manifest.images.keys() {
            let old_lsn = old_version.catalog.get_image_lsn(stripe, Lsn::MAX);
            if old_lsn != version.catalog.get_image_lsn(stripe, Lsn::MAX) {
                caches.remove_image(stripe, old_lsn);
            }
        }
        let names: HashSet<&String> = manifest.list_files().map(|file| &file.name).collect();
        for file in old_manifest.list_files() {
            if !names.contains(&file.name) {
                caches.files.remove_file(&file.name);
            }
        }
    }

    pub(crate) fn record_client_read(&self, stripe: StripeId) {
        self.read_times.lock().insert(stripe, Instant::now());
    }

    pub(crate) fn is_stripe_warm(&self, stripe: StripeId) -> bool {
        self.read_times.lock().contains_key(&stripe)
    }

    /// Returns the stripes that clients read recently, in order.
    pub(crate) fn list_warm_stripes(&self) -> Vec<StripeId> {
        let mut read_times = self.read_times.lock();
        read_times.retain(|_, read_time| read_time.elapsed() < WARM_DURATION);
        let mut stripes: Vec<StripeId> = read_times.keys().copied().collect();
        drop(read_times);
        stripes.sort_unstable();
        stripes
    }
}
