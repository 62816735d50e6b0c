//! The work of a shard's owner, within one generation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use lakeshared_lake::{Collection, LakeError, Manifest, ShardOwner};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{Lsn, ShardId, StripeId};

use super::flush::flush_layers;
use super::history::remove_expired_history;
use super::jobs::{Job, JobOutput, Task};
use super::policy::Policy;
use super::{Environment, Timer, adopt_manifest};
use crate::catalog::Catalog;
use crate::doubling::DoublingWork;
use crate::head::FrozenLayer;
use crate::images::split_into_batches;
use crate::shard::Shard;
use crate::shared_state::load_state;

/// One publication adds at most this many log files.
const MAX_FLUSHED_LAYER_COUNT: usize = 4;
const GC_STEPS_PER_WINDOW: u32 = 8;
const MIN_GC_INTERVAL: Duration = Duration::from_millis(200);
const MAX_GC_INTERVAL: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// A sweep lists all of the history's files, so with archives its interval doubles up to this.
const MAX_SWEEP_INTERVAL: Duration = Duration::from_mins(32);
const JOB_RETRY_DELAY: Duration = Duration::from_secs(5);

type JobResult = (Task, anyhow::Result<JobOutput>);

enum StripeStatus {
    Imaging,
    /// The next attempt has its own job, so that a stripe that always fails blocks no other.
    Failed {
        retry_time: SystemTime,
    },
}

pub(super) struct Owner {
    ownership: ShardOwner,
    /// The state at the covered LSN.
    state: SystemState,
    /// Holds at most `job_count` results.
    results: (Sender<JobResult>, Receiver<JobResult>),
    job_count: usize,
    stripe_statuses: BTreeMap<StripeId, StripeStatus>,
    is_merging: bool,
    merge_retry_time: SystemTime,
    requested_image_lsn: Lsn,
    installed_manifest: Option<Arc<Manifest>>,
    /// A manifest that needs no removal and no job, however much time passes.
    settled_manifest: Option<Arc<Manifest>>,
    /// Every shard has covered this LSN.
    min_covered_lsn: Lsn,
    /// Receives the result of the running collection.
    collection: Option<Receiver<Result<Collection, LakeError>>>,
    /// When a job of this generation first failed.
    job_failure_time: Option<SystemTime>,
    gc_timer: Timer,
    sweep_timer: Timer,
    doubling: DoublingWork,
}

impl Owner {
    pub(super) fn new(shard: &Shard, mut ownership: ShardOwner) -> anyhow::Result<Owner> {
        ownership.limits = shard.context.layout_limits;
        let gc_interval = shard.context.retention.window / GC_STEPS_PER_WINDOW;
        Ok(Owner {
            state: load_state(&shard.context, ownership.get_manifest())?,
            ownership,
            results: crossbeam_channel::unbounded(),
            job_count: 0,
            stripe_statuses: BTreeMap::new(),
            is_merging: false,
            merge_retry_time: SystemTime::UNIX_EPOCH,
            requested_image_lsn: Lsn::INVALID,
            installed_manifest: None,
            settled_manifest: None,
            min_covered_lsn: Lsn::INVALID,
            collection: None,
            job_failure_time: None,
            gc_timer: Timer::new(gc_interval.clamp(MIN_GC_INTERVAL, MAX_GC_INTERVAL)),
            sweep_timer: Timer::new(SWEEP_INTERVAL),
            doubling: DoublingWork::default(),
        })
    }

    pub(super) fn get_manifest(&self) -> &Manifest {
        self.ownership.get_manifest()
    }

    pub(super) fn get_sequence_number(&self) -> u64 {
        self.ownership.get_sequence_number()
    }

    pub(super) fn has_work(&self, shard: &Shard, now: SystemTime) -> bool {
        self.gc_timer.is_due(now)
            || !self.results.1.is_empty()
            || self.collection.iter().any(|receiver| !receiver.is_empty())
            || shard.flush_targets.lock().imaged_lsn != self.requested_image_lsn
            || !shard.view.read().frozen_layers.is_empty()
    }

    /// After an error, the owner must be dropped: the stored manifest is unknown.
    pub(super) fn run_step(
        &mut self,
        shard: &Shard,
        environment: &dyn Environment,
    ) -> anyhow::Result<()> {
        let now = environment.get_time();
        let is_gc_due = self.gc_timer.check_due(now);
        let covered_lsn = self.get_manifest().covered_lsn;
        let frozen_layers = shard.view.read().frozen_layers.clone();
        let layers = &frozen_layers
            [frozen_layers.partition_point(|frozen| frozen.state.get_lsn() <= covered_lsn)..];
        let layers = &layers[..layers.len().min(MAX_FLUSHED_LAYER_COUNT)];
        let requested_image_lsn = shard.flush_targets.lock().imaged_lsn;
        let has_new_request = requested_image_lsn != self.requested_image_lsn;
        self.requested_image_lsn = requested_image_lsn;
        let is_check_due = is_gc_due && !self.is_current(&self.settled_manifest);
        if is_check_due || has_new_request || !layers.is_empty() || !self.results.1.is_empty() {
            let old_manifest = self.ownership.get_manifest().clone();
            self.publish_changes(shard, layers, now)?;
            drop(frozen_layers);
            self.install_manifest(shard)?;
            self.start_jobs(shard, environment);
            let is_idle = self.job_count == 0
                && self.stripe_statuses.is_empty()
                && self.merge_retry_time < now;
            self.settled_manifest = is_idle.then_some(old_manifest);
        }
        if let Some(receiver) = self.collection.take_if(|receiver| !receiver.is_empty()) {
            let finish = |collection| self.ownership.finish_collection(&collection);
            report_gc_failure(shard.id, receiver.recv()?.and_then(finish));
        }
        if let Err(error) = (self.doubling).split_if_due(shard, &mut self.ownership) {
            tracing::warn!(shard = %shard.id, %error, "cannot split the shard");
        }
        if is_gc_due {
            report_gc_failure(
                shard.id,
                self.doubling.collect_ancestors(shard, environment),
            );
            report_gc_failure(shard.id, self.start_collection(shard, environment));
        }
        self.install_manifest(shard)
    }

    /// Only a later generation sweeps the files that a failed job has uploaded.
    pub(super) fn needs_new_generation(&self, now: SystemTime) -> bool {
        self.job_count == 0
            && (self.job_failure_time).is_some_and(|time| time + SWEEP_INTERVAL <= now)
    }

    /// Returns whether the last check found no due, running or failed job.
    pub(super) fn has_finished_all_jobs(&self) -> bool {
        self.settled_manifest.is_some()
    }

    fn is_current(&self, manifest: &Option<Arc<Manifest>>) -> bool {
        (manifest.as_ref()).is_some_and(|other| Arc::ptr_eq(other, self.ownership.get_manifest()))
    }

    /// Publishes `layers`, the finished jobs and the removal of expired history, if there are any.
    fn publish_changes(
        &mut self,
        shard: &Shard,
        layers: &[Arc<FrozenLayer>],
        now: SystemTime,
    ) -> anyhow::Result<()> {
        let published = Catalog::decode(self.get_manifest())?;
        let mut catalog = published.clone();
        // Removal comes first, because a file is deleted only if a manifest once named it.
        if !self.is_merging {
            remove_expired_history(&mut catalog);
        }
        flush_layers(
            &shard.context,
            &self.ownership.create_uploader(),
            layers,
            &mut catalog,
        )?;
        while let Ok((task, result)) = self.results.1.try_recv() {
            shard
                .job_failures
                .lock()
                .record_result(&task, result.is_ok());
            self.finish_job(task, result, now, &mut catalog);
        }
        if catalog != published {
            self.ownership.publish(&catalog.into_manifest())?;
        }
        if let Some(last) = layers.last() {
            self.state = last.state.clone();
        }
        Ok(())
    }

    fn install_manifest(&mut self, shard: &Shard) -> anyhow::Result<()> {
        let manifest = self.ownership.get_manifest();
        if !self.is_current(&self.installed_manifest) {
            adopt_manifest(shard, manifest)?;
            self.installed_manifest = Some(manifest.clone());
        }
        Ok(())
    }

    /// The listings and deletions run on another thread, so their failures delay no publication.
    fn start_collection(
        &mut self,
        shard: &Shard,
        environment: &dyn Environment,
    ) -> Result<(), LakeError> {
        let (retention, now) = (shard.context.retention, environment.get_time());
        self.refresh_min_covered_lsn(shard, now)?;
        (self.ownership).publish_horizon(retention, now, self.min_covered_lsn)?;
        if self.get_manifest().gc.is_archive_due(retention) {
            // The installed version has the published covered LSN.
            let last_commit_time = shard.get_version().catalog.storage_state.last_commit_time;
            (self.ownership.archive_manifest(now, last_commit_time))
                .inspect_err(|_| _ = self.job_failure_time.get_or_insert(now))?;
        }
        if self.collection.is_some() {
            return Ok(());
        }
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let context = shard.context.clone();
        let (collector, shard) = (self.ownership.create_collector(), shard.id);
        let is_sweep_due = self.sweep_timer.check_due(now);
        if is_sweep_due && self.get_manifest().gc.get_archive_count() > 0 {
            self.sweep_timer.interval = MAX_SWEEP_INTERVAL.min(2 * self.sweep_timer.interval);
        }
        let can_have_own_orphans = self.job_failure_time.is_some();
        self.collection = Some(receiver);
        environment.submit_collection(Box::new(move || {
            let mut result = collector.delete_expired_files(retention, now);
            if is_sweep_due {
                let sweep_result = (collector.sweep_orphans(|| context.check_cluster())).map(drop);
                if let (Ok(collection), Ok(()), false) =
                    (&mut result, &sweep_result, can_have_own_orphans)
                {
                    collector.record_sweep(retention, collection);
                }
                report_gc_failure(shard, sweep_result);
            }
            // If the generation has ended, the next owner repeats the deletions.
            let _ = sender.send(result);
        }));
        Ok(())
    }

    /// Reads the other manifests only when the horizon has to, about once in each window.
    /// It does not wait for another shard's poll, which the next step benefits from.
    fn refresh_min_covered_lsn(&mut self, shard: &Shard, now: SystemTime) -> Result<(), LakeError> {
        let (context, gc) = (&shard.context, &self.ownership.get_manifest().gc);
        let Some(mut coverage) = context.coverage.try_lock() else {
            return Ok(());
        };
        self.min_covered_lsn = coverage.get_known_lsn();
        if self.min_covered_lsn.max(gc.horizon)
            < gc.compute_due_horizon(context.retention.window, now)
        {
            self.min_covered_lsn = coverage.poll_min_covered_lsn()?;
        }
        Ok(())
    }

    fn finish_job(
        &mut self,
        task: Task,
        result: anyhow::Result<JobOutput>,
        now: SystemTime,
        catalog: &mut Catalog,
    ) {
        self.job_count -= 1;
        let retry_time = now + JOB_RETRY_DELAY;
        match task {
            Task::Image(stripes) if result.is_err() => {
                let statuses = stripes
                    .into_iter()
                    .map(|stripe| (stripe, StripeStatus::Failed { retry_time }));
                self.stripe_statuses.extend(statuses);
            }
            Task::Image(stripes) => {
                for stripe in &stripes {
                    self.stripe_statuses.remove(stripe);
                }
            }
            Task::Merge(_) => {
                self.is_merging = false;
                self.merge_retry_time = if result.is_ok() { now } else { retry_time };
            }
        }
        match result {
            Ok(JobOutput::Images(images)) => {
                for (stripe, image) in images {
                    catalog.manifest.add_image(stripe, image);
                }
            }
            Ok(JobOutput::MergedFile(entry, summary)) => catalog.add_log_file(entry, summary),
            Err(error) => {
                self.job_failure_time.get_or_insert(now);
                let shard = catalog.manifest.shard;
                tracing::error!(%shard, "a background job failed: {error:#}");
            }
        }
    }

    fn start_jobs(&mut self, shard: &Shard, environment: &dyn Environment) {
        let (context, version) = (&shard.context, shard.get_version());
        let now = environment.get_time();
        let policy = Policy {
            catalog: &version.catalog,
            state: &self.state,
            shard_map: context.shard_map,
            settings: &context.settings,
        };
        let can_merge = !self.is_merging && self.merge_retry_time <= now;
        let due_stripes = policy.list_due_stripes(self.requested_image_lsn);
        let due_merge = policy.choose_merge();
        (shard.job_failures.lock()).retain_due_work(&due_stripes, due_merge.is_some());
        let merge = due_merge.filter(|_| can_merge).map(Task::Merge);
        let (mut new_stripes, mut retried_batches) = (Vec::new(), Vec::new());
        for stripe in due_stripes {
            match self.stripe_statuses.get(&stripe) {
                None => new_stripes.push(stripe),
                Some(StripeStatus::Failed { retry_time }) if *retry_time <= now => {
                    retried_batches.push(vec![stripe])
                }
                Some(_) => {}
            }
        }
        let batches = split_into_batches(context.shard_map, &self.state, new_stripes);
        let image_tasks = batches.into_iter().chain(retried_batches).map(Task::Image);
        let free_count = context.settings.background_threads.max(1) - self.job_count;
        for task in merge.into_iter().chain(image_tasks).take(free_count) {
            match &task {
                Task::Image(stripes) => {
                    let statuses = stripes
                        .iter()
                        .map(|&stripe| (stripe, StripeStatus::Imaging));
                    self.stripe_statuses.extend(statuses);
                }
                Task::Merge(_) => self.is_merging = true,
            }
            self.job_count += 1;
            let job = Job {
                context: context.clone(),
                uploader: self.ownership.create_uploader(),
                version: version.clone(),
                state: self.state.clone(),
            };
            let results = self.results.0.clone();
            environment.submit_job(Box::new(move || {
                let result = job.run_task(&task);
                // If the generation has ended, a later owner sweeps the job's files.
                let _ = results.send((task, result));
            }));
        }
    }
}

/// A failure, such as a corrupt pin, delays only garbage collection. Any publication that it leaves
/// in doubt changes nothing but the manifest's GC state.
fn report_gc_failure(shard: ShardId, result: Result<(), LakeError>) {
    if let Err(error) = result {
        tracing::warn!(%shard, %error, "garbage collection failed");
    }
}
