//! Garbage collection.
//!
//! The collector publishes its horizon and then reads the pins. A pinner writes its pin and then
//! reads the horizon. At least one of them sees the other's write, so either the collector keeps
//! the pinned history or the pin is refused.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

use crate::files::{get_shard_directory, parse_generation};
use crate::pins::read_min_pinned_lsn;
use crate::{GcState, HoldCache, LakeError, Manifest, ShardOwner};

/// At most about this many LSN samples span one retention period.
const SAMPLES_PER_RETENTION: u32 = 32;

/// Deletes files on the evidence of one published manifest, on any thread. It can do so at any
/// later time, even if its owner is fenced: no later manifest names a file that this one dropped.
pub struct Collector {
    bucket: Bucket,
    manifest: Arc<Manifest>,
    holds: Arc<Mutex<HoldCache>>,
}

/// What [`ShardOwner::finish_collection`] publishes.
pub struct Collection {
    pub deleted_names: Vec<String>,
    history_floor: Lsn,
}

impl Collector {
    /// Deletes the files that were dropped `retention` ago and that no pin or hold needs. It sends no
    /// request when there is nothing to do.
    pub fn delete_expired_files(
        &self,
        retention: Duration,
        now: SystemTime,
    ) -> Result<Collection, LakeError> {
        let (bucket, manifest) = (&self.bucket, &self.manifest);
        let mut expired_files: Vec<_> = manifest.gc.dropped_files.iter().collect();
        expired_files.retain(|(_, file)| {
            file.drop_time
                .is_some_and(|time| has_elapsed(retention, time, now))
        });
        if expired_files.is_empty() && manifest.gc.history_floor == manifest.gc.horizon {
            return Ok(Collection {
                deleted_names: Vec::new(),
                history_floor: manifest.gc.history_floor,
            });
        }

        let pinned_lsn = read_min_pinned_lsn(bucket, now)?;
        expired_files.retain(|(_, file)| file.last_covered_lsn <= pinned_lsn);
        if !expired_files.is_empty() {
            let mut holds = self.holds.lock();
            holds.refresh_holds(bucket, manifest.shard)?;
            holds.delete_released_holds(bucket, now)?;
            let held_names = holds.list_file_names();
            expired_files.retain(|(name, _)| !held_names.contains(name));
        }
        let deleted_names = Vec::from_iter(expired_files.iter().map(|&(name, _)| name.clone()));
        bucket.delete_objects(&deleted_names)?;
        Ok(Collection {
            deleted_names,
            history_floor: manifest.gc.horizon.min(pinned_lsn),
        })
    }

    /// Deletes files that earlier generations uploaded and never published. Returns their number.
    /// A fenced owner's upload can land late, so call this from time to time.
    pub fn sweep_orphans(&self) -> Result<usize, LakeError> {
        let (bucket, manifest) = (&self.bucket, &self.manifest);
        let live_names = manifest.list_files().map(|file| &file.name);
        let known_names: HashSet<_> = live_names.chain(manifest.gc.dropped_files.keys()).collect();
        let objects = bucket.list_objects(&get_shard_directory(manifest.shard))?;
        let orphan_names: Vec<&String> = objects
            .iter()
            .map(|object| &object.name)
            .filter(|name| parse_generation(name).is_some_and(|other| other < manifest.generation))
            .filter(|name| !known_names.contains(name))
            .collect();
        bucket.delete_objects(&orphan_names)?;
        Ok(orphan_names.len())
    }
}

impl ShardOwner {
    /// Advances `gc.horizon` to what was covered `retention` ago.
    ///
    /// The horizon does not pass `max_horizon`, an LSN that every shard has covered. So the object
    /// store always has an LSN at which all shards can be restored.
    ///
    /// Ages count from the first call that saw a state, so call this several times per `retention`.
    pub fn publish_horizon(
        &mut self,
        retention: Duration,
        now: SystemTime,
        max_horizon: Lsn,
    ) -> Result<(), LakeError> {
        self.update_gc_state(|gc, covered_lsn| {
            record_times(gc, covered_lsn, retention, now);
            advance_horizon(gc, retention, now, max_horizon);
        })
    }

    pub fn create_collector(&self) -> Collector {
        Collector {
            bucket: self.published.bucket.clone(),
            manifest: self.get_manifest().clone(),
            holds: self.holds.clone(),
        }
    }

    /// Advances `gc.history_floor` as far as the pins allowed, and forgets the deleted files.
    pub fn finish_collection(&mut self, collection: &Collection) -> Result<(), LakeError> {
        self.update_gc_state(|gc, _| {
            gc.history_floor = gc.history_floor.max(collection.history_floor);
            for name in &collection.deleted_names {
                gc.dropped_files.remove(name);
            }
        })
    }

    /// Publishes the effect of `change`, which also receives the covered LSN, if it has any.
    fn update_gc_state(&mut self, change: impl Fn(&mut GcState, Lsn)) -> Result<(), LakeError> {
        let mut gc = self.get_manifest().gc.clone();
        change(&mut gc, self.get_manifest().covered_lsn);
        if gc == self.get_manifest().gc {
            return Ok(());
        }
        self.update_manifest(|published| {
            let mut manifest = Manifest::clone(published);
            change(&mut manifest.gc, published.covered_lsn);
            Ok(manifest)
        })
    }
}

impl GcState {
    /// Returns the horizon that `retention` alone allows at `now`.
    pub fn compute_due_horizon(&self, retention: Duration, now: SystemTime) -> Lsn {
        let samples = self.lsn_samples.iter();
        let expired_samples = samples.take_while(|(time, _)| has_elapsed(retention, *time, now));
        expired_samples.last().map_or(self.horizon, |&(_, lsn)| lsn)
    }
}

fn advance_horizon(gc: &mut GcState, retention: Duration, now: SystemTime, max_horizon: Lsn) {
    let due_horizon = gc.compute_due_horizon(retention, now);
    gc.horizon = gc.horizon.max(due_horizon.min(max_horizon));
    // The sample of a horizon that has to wait stays.
    (gc.lsn_samples).retain(|&(_, lsn)| due_horizon <= lsn && gc.horizon < lsn);
}

fn record_times(gc: &mut GcState, covered_lsn: Lsn, retention: Duration, now: SystemTime) {
    let is_sample_due = match gc.lsn_samples.back() {
        Some(&(time, lsn)) => {
            lsn < covered_lsn && has_elapsed(retention / SAMPLES_PER_RETENTION, time, now)
        }
        None => gc.horizon < covered_lsn,
    };
    if is_sample_due {
        gc.lsn_samples.push_back((now, covered_lsn));
    }
    for file in gc.dropped_files.values_mut() {
        file.drop_time.get_or_insert(now);
    }
}

pub(crate) fn has_elapsed(duration: Duration, start_time: SystemTime, now: SystemTime) -> bool {
    now.duration_since(start_time)
        .is_ok_and(|elapsed| elapsed >= duration)
}
