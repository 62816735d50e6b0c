//! One shard on one node: the newest manifest, and the changes after it in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use lakeshared_lake::Manifest;
use lakeshared_log_client::LsnRequester;
use lakeshared_pgstate::SystemState;
use lakeshared_types::{BlockNumber, ForkId, Lsn, ShardId, StripeId};
use parking_lot::{Mutex, RwLock};

use crate::context::Context;
use crate::head::{FrozenLayer, Head};
use crate::layer::Layer;
use crate::maintenance::JobFailures;
use crate::shard_group::LogPosition;
use crate::shared_state::load_state;
use crate::size_history::SizeHistory;
use crate::spill::SpillFile;
use crate::version::Version;

/// A wait for an LSN checks this often whether the shard has joined another group.
const POSITION_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A stripe whose heat has decayed below this is forgotten.
const MIN_HEAT: f64 = 0.1;
/// Publication counts as stalled once a frozen layer has waited this long without any progress.
const STALL_DURATION: Duration = Duration::from_secs(10);

/// The layers hold every change above the version's covered LSN, and can hold earlier ones.
pub(crate) struct ShardView {
    pub(crate) open_layer: Layer,
    /// The changes since the shard was loaded, of the forks whose block 0 is in this shard.
    pub(crate) size_history: SizeHistory,
    /// Oldest first.
    pub(crate) frozen_layers: Arc<Vec<Arc<FrozenLayer>>>,
    pub(crate) version: Arc<Version>,
    /// When the covered LSN last advanced, or `frozen_layers` was last empty.
    progress_time: Instant,
}

impl ShardView {
    pub(crate) fn has_waited_for_publication(&self, duration: Duration, now: Instant) -> bool {
        !self.frozen_layers.is_empty() && now - self.progress_time >= duration
    }

    pub(crate) fn get_memory_bytes(&self) -> u64 {
        let layers = self.frozen_layers.iter().map(|frozen| &frozen.layer);
        let layers = layers.chain([&self.open_layer]);
        let files = self
            .frozen_layers
            .iter()
            .flat_map(|frozen| &frozen.spill_file);
        (layers.map(Layer::get_byte_count))
            .chain(files.map(SpillFile::get_memory_bytes))
            .sum()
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
    /// A thread that needs both takes this lock before `view`.
    pub(crate) head: Mutex<Head>,
    /// No I/O happens under this lock.
    pub(crate) view: RwLock<ShardView>,
    pub(crate) flush_targets: Mutex<FlushTargets>,
    pub(crate) job_failures: Mutex<JobFailures>,
    position: RwLock<Arc<LogPosition>>,
    /// See [`lakeshared_storage_client::ShardProgress::manifest_sequence`].
    pub(crate) manifest_sequence: AtomicU64,
    /// The number of recent reads of each stripe, which decays exponentially.
    heats: Mutex<HashMap<StripeId, f64>>,
    /// The highest LSN that another follower has recently reported as applied, or 0.
    peer_lsn: AtomicU64,
    /// The applied LSN has reached `peer_lsn` at least once.
    has_caught_up: AtomicBool,
    /// The applied LSN, and since when it has not advanced although another follower is ahead.
    ingest_stall: Mutex<Option<(Lsn, Instant)>>,
    is_warm: AtomicBool,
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
            head: Mutex::new(Head::new(context.shard_map, manifest.shard, open_xids)),
            view: RwLock::new(ShardView {
                open_layer: Layer::new(state.get_lsn()),
                size_history: SizeHistory::default(),
                frozen_layers: Arc::default(),
                version: Arc::new(version),
                progress_time: Instant::now(),
            }),
            flush_targets: Mutex::default(),
            job_failures: Mutex::default(),
            position: RwLock::new(LogPosition::new(state, LsnRequester::default())),
            manifest_sequence: AtomicU64::new(0),
            heats: Mutex::default(),
            peer_lsn: AtomicU64::new(0),
            has_caught_up: AtomicBool::new(false),
            ingest_stall: Mutex::default(),
            is_warm: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        })
    }

    /// Marks the shard as no longer ingested. The node then drops it, or loads it again.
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
        self.position.read().get_lsn()
    }

    pub(crate) fn set_position(&self, position: Arc<LogPosition>) {
        *self.position.write() = position;
    }

    /// Calls `read` with the system state at the applied LSN. The caller must not hold `view`.
    pub(crate) fn read_state<T>(&self, read: impl FnOnce(&SystemState) -> T) -> T {
        self.read_position(|_, state| read(state))
    }

    /// Returns the applied LSN and the size of `fork` at it. The layers can advance further afterwards.
    pub(crate) fn get_fork_size(&self, fork: ForkId) -> (Lsn, Option<BlockNumber>) {
        // While `position` is locked, the shard cannot leave its group.
        if let Some((lsn, block_count)) = self.position.read().find_tracked_size(fork) {
            return (lsn, Some(block_count));
        }
        self.read_position(|position, state| (state.get_lsn(), position.track_size(state, fork)))
    }

    fn read_position<T>(&self, read: impl FnOnce(&LogPosition, &SystemState) -> T) -> T {
        loop {
            let position = self.position.read().clone();
            let state = position.state.read();
            // A group that the shard has left advances without it.
            if Arc::ptr_eq(&position, &self.position.read()) {
                return read(&position, &state);
            }
        }
    }

    /// Followers freeze at their own LSNs, so a healthy owner can take a whole `flush_interval` to
    /// cover the other one's layer.
    pub(crate) fn is_publication_stalled(&self, now: Instant) -> bool {
        let view = self.view.read();
        let normal_delay = match view.version.get_manifest().owner == self.context.node_name {
            true => Duration::ZERO,
            false => self.context.settings.flush_interval,
        };
        view.has_waited_for_publication(normal_delay.saturating_add(STALL_DURATION), now)
    }

    /// Returns whether publication is stalled with `percent` of the shard's memory limit in use,
    /// which spilling cannot free.
    pub(crate) fn is_backlogged(&self, percent: u64) -> bool {
        let limit_bytes = self.context.get_shard_memory_bytes();
        let view = self.view.read();
        view.has_waited_for_publication(STALL_DURATION, Instant::now())
            && view.get_memory_bytes() >= limit_bytes / 100 * percent
            && (self.context.spill_directory.is_full()
                || (view.frozen_layers.iter()).all(|frozen| frozen.spill_file.is_some()))
    }

    /// Returns whether the shard has applied the log through `lsn` within `timeout`.
    pub(crate) fn wait_for_lsn(&self, lsn: Lsn, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        while self.get_applied_lsn() < lsn {
            if Instant::now() >= deadline {
                return false;
            }
            let position = self.position.read().clone();
            position.wait_for_lsn(lsn, POSITION_CHECK_INTERVAL);
        }
        true
    }

    /// `peer_lsn` is `None` if no other follower reports.
    pub(crate) fn set_peer_lsn(&self, peer_lsn: Option<Lsn>) {
        let applied_lsn = self.get_applied_lsn();
        if peer_lsn.is_some_and(|lsn| lsn <= applied_lsn) {
            self.has_caught_up.store(true, Ordering::Relaxed);
        }
        (self.peer_lsn).store(peer_lsn.unwrap_or_default().0, Ordering::Relaxed);
        let mut stall = self.ingest_stall.lock();
        let current_stall = stall.filter(|&(lsn, _)| lsn == applied_lsn);
        *stall = (peer_lsn > Some(applied_lsn))
            .then(|| current_stall.unwrap_or((applied_lsn, Instant::now())));
    }

    pub(crate) fn is_ingest_stalled(&self, now: Instant) -> bool {
        (self.ingest_stall.lock()).is_some_and(|(_, start_time)| now - start_time >= STALL_DURATION)
    }

    /// Returns whether another follower should serve a read that needs the log through `min_lsn`:
    /// that follower is ahead, and this one would have to wait, or is still replaying after a load.
    pub(crate) fn should_defer_to_peer(&self, min_lsn: Lsn) -> bool {
        let applied_lsn = self.get_applied_lsn();
        applied_lsn.0 < self.peer_lsn.load(Ordering::Relaxed)
            && (applied_lsn < min_lsn || !self.has_caught_up.load(Ordering::Relaxed))
    }

    /// Does nothing if no record was applied since the last freeze. Only the shard's ingest thread
    /// may call it.
    pub(crate) fn freeze_open_layer(&self) {
        let position = self.position.read().clone();
        let mut state = position.state.write();
        let (mut head, mut view, lsn) = (self.head.lock(), self.view.write(), state.get_lsn());
        if view.open_layer.start_lsn < lsn {
            self.context.shared_state.share_segments(&mut state);
            let frozen = Arc::new(head.freeze_layer(&mut view.open_layer, &state));
            if view.version.get_manifest().covered_lsn < lsn {
                if view.frozen_layers.is_empty() {
                    view.progress_time = Instant::now();
                }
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
        if old_manifest.covered_lsn < manifest.covered_lsn {
            view.progress_time = Instant::now();
        }
        if old_manifest.gc.history_floor < manifest.gc.history_floor {
            (view.size_history).remove_changes_through(manifest.gc.history_floor);
        }
        drop(view);
        drop(old_layers);

        let caches = &self.context.caches;
        for (&stripe, images) in &old_manifest.images {
            if let Some(old_image) = images.last()
                && version.catalog.find_image(stripe, Lsn::MAX) != Some(old_image)
            {
                caches.remove_hydrated_image(old_image);
            }
        }
        let names: HashSet<&String> = manifest.list_files().map(|file| &file.name).collect();
        for file in old_manifest.list_files() {
            if !names.contains(&file.name) {
                caches.files.remove_file(&file.name);
            }
        }
    }

    pub(crate) fn add_heat(&self, stripe: StripeId, heat: f64) {
        *self.heats.lock().entry(stripe).or_default() += heat;
    }

    pub(crate) fn take_heats(&self) -> HashMap<StripeId, f64> {
        std::mem::take(&mut self.heats.lock())
    }

    pub(crate) fn has_heat(&self, stripe: StripeId) -> bool {
        self.heats.lock().contains_key(&stripe)
    }

    /// Multiplies each stripe's heat by `factor`, and returns the results.
    pub(crate) fn decay_heat(&self, factor: f64) -> HashMap<StripeId, f64> {
        let mut heats = self.heats.lock();
        heats.retain(|_, heat| {
            *heat *= factor;
            *heat >= MIN_HEAT
        });
        heats.clone()
    }

    pub(crate) fn mark_warm(&self) {
        self.is_warm.store(true, Ordering::Relaxed);
    }

    /// See [`lakeshared_storage_client::ShardStatus::is_warm`].
    pub(crate) fn is_warm(&self) -> bool {
        self.is_warm.load(Ordering::Relaxed)
    }
}
