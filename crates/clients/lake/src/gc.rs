//! Garbage collection.
//!
//! The collector publishes its horizon and then reads the pins. A pinner writes its pin and then
//! reads the horizon. At least one of them sees the other's write, so either the collector keeps
//! the pinned history or the pin is refused.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use lakeshared_types::Lsn;

use crate::files::{get_shard_directory, parse_generation};
use crate::pins::read_min_pinned_lsn;
use crate::{GcState, LakeError, Manifest, ShardOwner};

/// At most about this many LSN samples span one retention period.
const SAMPLES_PER_RETENTION: u32 = 32;

impl ShardOwner {
    /// Advances `gc.horizon` to what was covered `retention` ago, advances `gc.history_floor` as
    /// far as pins allow, and deletes files that were dropped `retention` ago and that no pin
    /// or hold needs. Returns the number of deleted files.
    ///
    /// The horizon does not pass `max_horizon`, an LSN that every shard has covered. So the object
    /// store always has an LSN at which all shards can be restored.
    ///
    /// Ages count from the first call that saw a state, so call this several times per `retention`.
    /// It sends no request when there is nothing to do.
    pub fn collect_garbage(
        &mut self,
        retention: Duration,
        now: SystemTime,
        max_horizon: Lsn,
    ) -> Result<usize, LakeError> {
        self.update_gc_state(|gc, covered_lsn| {
            record_times(gc, covered_lsn, retention, now);
            advance_horizon(gc, retention, now, max_horizon);
        })?;

        let manifest = self.get_manifest().clone();
        let mut expired_files: Vec<_> = manifest.gc.dropped_files.iter().collect();
        expired_files.retain(|(_, file)| {
            file.drop_time
                .is_some_and(|time| has_elapsed(retention, time, now))
        });
        if expired_files.is_empty() && manifest.gc.history_floor == manifest.gc.horizon {
            return Ok(0);
        }

        // A fenced owner may do this too: no later manifest names a file that this one dropped.
        let bucket = &self.published.bucket;
        let pinned_lsn = read_min_pinned_lsn(bucket, now)?;
        expired_files.retain(|(_, file)| file.last_covered_lsn < pinned_lsn);
        if !expired_files.is_empty() {
            self.holds.refresh_holds(bucket, manifest.shard)?;
            let held_names = self.holds.list_file_names();
            expired_files.retain(|(name, _)| !held_names.contains(name));
        }
        let deleted_names: Vec<&String> = expired_files.iter().map(|(name, _)| *name).collect();
        bucket.delete_objects(&deleted_names)?;

        let history_floor = manifest.gc.horizon.min(pinned_lsn);
        self.update_gc_state(|gc, _| {
            gc.history_floor = gc.history_floor.max(history_floor);
            for name in &deleted_names {
                gc.dropped_files.remove(*name);
            }
        })?;
        Ok(deleted_names.len())
    }

    /// Deletes files that earlier generations uploaded and never published. Returns their number.
    /// A fenced owner's upload can land late, so call this from time to time.
    pub fn sweep_orphans(&self) -> Result<usize, LakeError> {
        let (bucket, manifest) = (&self.published.bucket, self.get_manifest());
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
