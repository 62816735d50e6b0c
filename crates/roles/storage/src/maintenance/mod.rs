//! Publication and ownership of one shard on one node.
//!
//! A [`Maintainer`] has no thread and no clock: the node, or a simulation, calls it step by step.
//! Safety rests on the manifest's generation alone. Timeouts only choose who does the work.

mod flush;
mod history;
mod jobs;
mod owner;
mod policy;
mod scheduler;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use lakeshared_lake::{Manifest, ManifestWatcher, ShardOwner};
use lakeshared_types::{Generation, Lsn};

use crate::cache::prefetch_new_files;
use crate::shard::Shard;
use crate::threads::Job;
use crate::version::Version;
pub(crate) use flush::build_tables;
use owner::Owner;
pub(crate) use policy::is_imaged_through;
pub(crate) use scheduler::{MaintenanceTask, PeerManifests, run_maintenance, watch_peers};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The manifest is read this often even if no other node reports a newer one.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(60);
/// An owner that answers requests is replaced after `flush_interval` and this many takeover delays.
const STALL_DELAY_FACTOR: u32 = 10;
const MAX_DELAY_DOUBLING_COUNT: u64 = 5;

/// What a maintainer needs from its node, besides the object store.
pub(crate) trait Environment {
    fn get_time(&self) -> SystemTime;
    fn submit_job(&self, job: Job);
    fn is_node_reachable(&self, node_name: &str) -> bool;
    /// Returns false if a manifest after `sequence_number` may exist: another node reports one, or
    /// `owner` does not report at all.
    fn is_manifest_confirmed(&self, owner: &str, sequence_number: u64) -> bool;
}

struct Timer {
    interval: Duration,
    last_time: Option<SystemTime>,
}

impl Timer {
    fn new(interval: Duration) -> Timer {
        Timer {
            interval,
            last_time: None,
        }
    }

    /// Returns true at first, after each interval, and when the clock moves back.
    fn is_due(&self, now: SystemTime) -> bool {
        self.is_overdue(now, Duration::ZERO)
    }

    /// Returns whether the timer has been due for `delay`.
    fn is_overdue(&self, now: SystemTime, delay: Duration) -> bool {
        let elapsed = self
            .last_time
            .and_then(|time| now.duration_since(time).ok());
        elapsed.is_none_or(|elapsed| elapsed >= self.interval + delay)
    }

    /// Like `is_due`, but a result of true starts the next interval.
    fn check_due(&mut self, now: SystemTime) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            self.last_time = Some(now);
        }
        is_due
    }
}

/// What a follower has seen of the owner's progress.
struct Progress {
    covered_lsn: Lsn,
    generation: Generation,
    /// The generation in which `covered_lsn` was first seen.
    first_generation: Generation,
    /// When the covered LSN or the generation last changed.
    change_time: SystemTime,
    /// Since when work has been waiting, without such a change.
    wait_start_time: Option<SystemTime>,
}

pub(crate) struct Maintainer {
    shard: Arc<Shard>,
    watcher: ManifestWatcher,
    poll_timer: Timer,
    read_timer: Timer,
    owner: Option<Owner>,
    /// The shard's preferred follower takes the shard once after it starts, to spread the work.
    should_claim: bool,
    progress: Option<Progress>,
}

impl Maintainer {
    pub(crate) fn new(
        shard: Arc<Shard>,
        watcher: ManifestWatcher,
        is_preferred: bool,
    ) -> Maintainer {
        Maintainer {
            shard,
            watcher,
            poll_timer: Timer::new(POLL_INTERVAL),
            read_timer: Timer::new(MAX_READ_INTERVAL),
            owner: None,
            should_claim: is_preferred,
            progress: None,
        }
    }

    /// A preferred follower claims the shard once.
    pub(crate) fn set_preferred(&mut self, is_preferred: bool) {
        self.should_claim = is_preferred && self.owner.is_none();
    }

    /// Returns whether `run_step` can have anything to do. It is cheap.
    pub(crate) fn is_step_due(&self, now: SystemTime) -> bool {
        self.poll_timer.is_due(now)
            || self
                .owner
                .as_ref()
                .is_some_and(|owner| owner.has_work(&self.shard, now))
    }

    /// Does the work that is due. After an error, the caller waits and calls it again.
    pub(crate) fn run_step(&mut self, environment: &dyn Environment) -> anyhow::Result<()> {
        let result = self.poll_and_publish(environment);
        if result.is_err() {
            self.read_timer.last_time = None;
        }
        self.shard
            .manifest_sequence
            .store(self.get_known_version().1, Ordering::Relaxed);
        result
    }

    /// Returns the owner and the sequence number of the newest known manifest.
    fn get_known_version(&self) -> (&str, u64) {
        match &self.owner {
            Some(owner) => (&owner.get_manifest().owner, owner.get_sequence_number()),
            None => (
                &self.watcher.get_manifest().owner,
                self.watcher.get_sequence_number(),
            ),
        }
    }

    fn poll_and_publish(&mut self, environment: &dyn Environment) -> anyhow::Result<()> {
        // After a pause, the other nodes' reports are stale, and one of them may own the shard.
        let takeover_delay = self.shard.context.settings.takeover_delay;
        if self
            .poll_timer
            .is_overdue(environment.get_time(), takeover_delay)
        {
            self.read_timer.last_time = None;
        }
        if self.poll_timer.check_due(environment.get_time()) {
            self.poll_manifest(environment)?;
        }
        let Some(owner) = &mut self.owner else {
            return Ok(());
        };
        let result = owner.run_step(&self.shard, environment);
        if result.is_err() {
            // Unless another node took the shard, the next poll starts a new generation, which
            // fences this one's delayed requests and lets its unpublished files be swept.
            self.owner = None;
        }
        result
    }

    fn poll_manifest(&mut self, environment: &dyn Environment) -> anyhow::Result<()> {
        let is_read_due = self.read_timer.check_due(environment.get_time());
        let (owner_name, sequence_number) = self.get_known_version();
        if is_read_due
            || self.should_claim
            || !environment.is_manifest_confirmed(owner_name, sequence_number)
        {
            self.watcher.poll_manifest()?;
        } else if self.owner.is_some() {
            return Ok(());
        }
        let manifest = self.watcher.get_manifest().clone();
        let (shard, node_name) = (self.shard.id, &self.shard.context.node_name.clone());
        if let Some(owner) = &self.owner {
            if manifest.generation == owner.get_manifest().generation {
                return Ok(());
            }
            tracing::info!(%shard, owner = manifest.owner, "another node took the shard");
            self.owner = None;
        }
        if *self.shard.get_version().get_manifest() != *manifest {
            adopt_manifest(&self.shard, &manifest)?;
        }
        let should_take_over = self.should_claim
            || manifest.owner == *node_name
            || self.has_owner_failed(&manifest, environment);
        if should_take_over {
            let Some(ownership) = ShardOwner::take_over(&self.watcher, node_name)? else {
                self.read_timer.last_time = None;
                return Ok(());
            };
            let generation = ownership.get_manifest().generation;
            tracing::info!(%shard, %generation, previous_owner = manifest.owner, "took the shard");
            self.should_claim = false;
            self.owner = Some(Owner::new(&self.shard, ownership)?);
        }
        Ok(())
    }

    /// An idle shard needs no owner, so only undone work counts against one. This keeps two nodes
    /// that cannot reach each other from taking the shard back and forth without need.
    fn has_owner_failed(&mut self, manifest: &Manifest, environment: &dyn Environment) -> bool {
        let now = environment.get_time();
        let has_frozen_layers = !self.shard.view.read().frozen_layers.is_empty();
        let has_work = has_frozen_layers || self.has_image_work();
        let progress = update_progress(&mut self.progress, manifest, now);
        progress.wait_start_time = has_work.then(|| progress.wait_start_time.unwrap_or(now));
        let measure_since = |time| now.duration_since(time).unwrap_or_default();
        let wait_duration = progress.wait_start_time.map(measure_since);

        // The delay doubles with each takeover that covered nothing, so that slow uploads finish.
        let context = &self.shard.context;
        let takeover_count = manifest.generation.0 - progress.first_generation.0;
        let doubling_count = takeover_count
            .saturating_sub(1)
            .min(MAX_DELAY_DOUBLING_COUNT);
        let delay = context.settings.takeover_delay * (1 << doubling_count);
        let stall_delay = context.settings.flush_interval + delay * STALL_DELAY_FACTOR;
        let gc = &manifest.gc;
        let has_garbage =
            gc.history_floor < manifest.covered_lsn || gc.get_dropped_file_count() > 0;
        let is_work_overdue = wait_duration >= Some(delay)
            || (has_garbage && measure_since(progress.change_time) >= context.retention + delay);
        (has_frozen_layers && wait_duration >= Some(stall_delay))
            || (is_work_overdue && !environment.is_node_reachable(&manifest.owner))
    }

    fn has_image_work(&self) -> bool {
        let requested_lsn = self.shard.flush_targets.lock().imaged_lsn;
        !is_imaged_through(&self.shard.get_version().catalog, requested_lsn)
    }
}

fn update_progress<'a>(
    progress: &'a mut Option<Progress>,
    manifest: &Manifest,
    now: SystemTime,
) -> &'a mut Progress {
    let previous = progress
        .take()
        .filter(|old| old.covered_lsn == manifest.covered_lsn);
    progress.insert(match previous {
        Some(previous) if previous.generation == manifest.generation => previous,
        _ => Progress {
            covered_lsn: manifest.covered_lsn,
            generation: manifest.generation,
            first_generation: previous.map_or(manifest.generation, |old| old.first_generation),
            change_time: now,
            wait_start_time: None,
        },
    })
}

/// Caches the new files of `manifest`, and then switches reads to it. So a stripe that is on the
/// node's disk never makes a client wait for the object store.
fn adopt_manifest(shard: &Shard, manifest: &Manifest) -> anyhow::Result<()> {
    let old_version = shard.get_version();
    // The changes up to `served_lsn` have left memory, so reads would silently miss some.
    let served_lsn = old_version.get_manifest().covered_lsn;
    anyhow::ensure!(
        manifest.covered_lsn >= served_lsn,
        "the object store returned an outdated manifest: it covers {}, but {served_lsn} was published",
        manifest.covered_lsn
    );
    let version = Version::new(manifest, Some(&old_version))?;
    prefetch_new_files(&shard.context, &old_version, &version);
    shard.install_version(Arc::new(version));
    Ok(())
}
