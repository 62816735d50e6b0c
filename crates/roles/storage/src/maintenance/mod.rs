//! Publication and ownership of one shard on one node.
//!
//! A [`Maintainer`] has no thread and no clock: the node, or a simulation, calls it step by step.
//! Safety rests on the manifest's generation alone. Timeouts only choose who does the work.

mod failures;
mod flush;
mod history;
mod jobs;
mod owner;
mod policy;
mod scheduler;
mod stall;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use lakeshared_lake::{Manifest, ManifestWatcher, ShardOwner};
use lakeshared_types::{Generation, Lsn};

use crate::cache::prefetch_new_files;
use crate::shard::Shard;
use crate::threads::Job;
use crate::version::Version;
pub(crate) use failures::JobFailures;
pub(crate) use flush::build_tables;
pub(crate) use history::remove_expired_history;
use owner::Owner;
pub use policy::count_unimaged_stripes;
pub(crate) use policy::is_imaged_through;
pub(crate) use scheduler::{MaintenanceTask, PeerManifests, run_maintenance, watch_peers};
use stall::StallTimer;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The manifest is read this often even if no other node reports a newer one.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(60);
/// An owner that answers requests is replaced after `flush_interval` and this many takeover delays.
const STALL_DELAY_FACTOR: u32 = 10;

/// What a maintainer needs from its node, besides the object store.
pub(crate) trait Environment {
    fn get_time(&self) -> SystemTime;
    fn submit_job(&self, job: Job);
    /// Runs `job`, which mostly waits for the object store, without delaying other jobs.
    fn submit_collection(&self, job: Job);
    fn is_node_reachable(&self, node_name: &str) -> bool;
    /// Returns whether `node_name` reports due work of the shard whose last job failed.
    fn has_failed_job(&self, node_name: &str) -> bool;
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

pub(crate) struct Maintainer {
    shard: Arc<Shard>,
    watcher: ManifestWatcher,
    poll_timer: Timer,
    read_timer: Timer,
    owner: Option<Owner>,
    /// Unlike `owner`, this outlasts a failed step, until a manifest names another node.
    was_owner: bool,
    /// The shard's preferred follower takes the shard once after it starts, to spread the work.
    should_claim: bool,
    /// A later generation with this node's name belongs to another process.
    max_own_generation: Generation,
    flush_stall: StallTimer,
    image_stall: StallTimer,
    job_stall: StallTimer,
    /// The covered LSN and the generation, and when they were first seen.
    last_change: Option<((Lsn, Generation), SystemTime)>,
}

impl Maintainer {
    pub(crate) fn new(
        shard: Arc<Shard>,
        watcher: ManifestWatcher,
        is_preferred: bool,
    ) -> Maintainer {
        Maintainer {
            max_own_generation: watcher.get_manifest().generation,
            shard,
            watcher,
            poll_timer: Timer::new(POLL_INTERVAL),
            read_timer: Timer::new(MAX_READ_INTERVAL),
            owner: None,
            was_owner: false,
            should_claim: is_preferred,
            flush_stall: StallTimer::default(),
            image_stall: StallTimer::default(),
            job_stall: StallTimer::default(),
            last_change: None,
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
        if owner.has_finished_all_jobs() {
            self.job_stall = StallTimer::default();
        }
        if result.is_err() || owner.needs_new_generation(environment.get_time()) {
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
            || (self.owner.is_none() && owner_name == self.shard.context.node_name)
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
            self.owner = None;
        }
        if manifest.owner != *node_name {
            if std::mem::take(&mut self.was_owner) {
                tracing::info!(%shard, owner = manifest.owner, "another node took the shard");
            }
            *self.shard.job_failures.lock() = JobFailures::default();
        }
        if *self.shard.get_version().get_manifest() != *manifest {
            adopt_manifest(&self.shard, &manifest)?;
        }
        let should_take_over = self.should_claim
            || (manifest.owner == *node_name && manifest.generation <= self.max_own_generation)
            || self.has_owner_failed(&manifest, environment);
        if should_take_over {
            self.shard.context.check_cluster()?;
            // The write can land even if it fails.
            self.max_own_generation = manifest.generation.next();
            let Some(ownership) = ShardOwner::take_over(&self.watcher, node_name)? else {
                self.read_timer.last_time = None;
                return Ok(());
            };
            let generation = ownership.get_manifest().generation;
            tracing::info!(%shard, %generation, previous_owner = manifest.owner, "took the shard");
            self.should_claim = false;
            self.was_owner = true;
            self.flush_stall.record_takeover();
            self.image_stall.record_takeover();
            self.job_stall.record_takeover();
            self.owner = Some(Owner::new(&self.shard, ownership)?);
        }
        Ok(())
    }

    /// An idle shard needs no owner, so only undone work counts against one. This keeps two nodes
    /// that cannot reach each other from taking the shard back and forth without need.
    fn has_owner_failed(&mut self, manifest: &Manifest, environment: &dyn Environment) -> bool {
        let now = environment.get_time();
        let has_frozen_layers = !self.shard.view.read().frozen_layers.is_empty();
        let has_image_work = self.has_image_work();
        let (owner, covered_lsn) = (&manifest.owner, manifest.covered_lsn);
        let has_work = has_frozen_layers || has_image_work;
        let flush_wait = (self.flush_stall).measure_wait(covered_lsn.0, owner, has_work, now);
        let newest_images = manifest.images.values().filter_map(|images| images.last());
        let image_marker = newest_images.fold(0, |sum, image| image.lsn.0.wrapping_add(sum));
        let image_wait = (self.image_stall).measure_wait(image_marker, owner, has_image_work, now);
        // The success of other jobs is no progress, so the marker is constant.
        let job_wait =
            (self.job_stall).measure_wait(0, owner, environment.has_failed_job(owner), now);
        let version = (covered_lsn, manifest.generation);
        self.last_change.take_if(|change| change.0 != version);
        let change_time = self.last_change.get_or_insert((version, now)).1;

        let (context, settings) = (&self.shard.context, &self.shard.context.settings);
        let delay = self.flush_stall.scale_delay(settings.takeover_delay);
        let get_stall_delay = |timer: &StallTimer| {
            let delay = timer.scale_delay(settings.takeover_delay) * STALL_DELAY_FACTOR;
            Some(settings.flush_interval + delay)
        };
        let gc = &manifest.gc;
        let has_garbage = gc.history_floor < covered_lsn || gc.get_dropped_file_count() > 0;
        let idle_duration = now.duration_since(change_time).unwrap_or_default();
        let is_work_overdue = flush_wait >= Some(delay)
            || (has_garbage && idle_duration >= context.retention.window + delay)
            || (gc.get_archive_count() > 0
                && idle_duration >= context.retention.history.saturating_add(delay));
        (has_frozen_layers && flush_wait >= get_stall_delay(&self.flush_stall))
            || image_wait >= get_stall_delay(&self.image_stall)
            || job_wait >= get_stall_delay(&self.job_stall)
            || (is_work_overdue && !self.is_owner_reachable(owner, environment))
    }

    /// Another process with this node's name sends no reports to this one.
    fn is_owner_reachable(&self, owner: &str, environment: &dyn Environment) -> bool {
        owner != self.shard.context.node_name && environment.is_node_reachable(owner)
    }

    fn has_image_work(&self) -> bool {
        let requested_lsn = self.shard.flush_targets.lock().imaged_lsn;
        !is_imaged_through(&self.shard.get_version().catalog, requested_lsn)
    }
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
