//! Garbage collection.
//!
//! The collector publishes its horizon and then reads the pins. A pinner writes its pin and then
//! reads the horizon. At least one of them sees the other's write, so either the collector keeps
//! the pinned history or the pin is refused.
//!
//! A dropped file that an archive names passes to the archives. It is dropped again when the last of
//! them expires.
//!
//! A file that a shard has inherited in a split is tracked in the same way, but only forgotten at the end.
//! [`crate::sweep_retired_shards`] then deletes it.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_types::Lsn;
use parking_lot::Mutex;

use crate::files::{
    get_shard_directory, is_foreign_file, is_owned_by, parse_archive_number, parse_generation,
};
use crate::manifest::DroppedFile;
use crate::pins::read_min_pinned_lsns;
use crate::{ArchiveReader, GcState, HoldCache, LakeError, Manifest, ShardOwner};

/// At most about this many LSN samples span one window.
const SAMPLES_PER_WINDOW: u32 = 32;
const MAX_EXPIRED_ARCHIVES_PER_STEP: usize = 8;
/// A sweep can miss an upload that lands later than this after its job began.
const MAX_UPLOAD_DELAY: Duration = Duration::from_hours(1);

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// How much history a manifest lists, and how long a dropped file stays.
    pub window: Duration,
    /// How much history is readable.
    pub history: Duration,
}

impl Retention {
    pub fn from_config(config: &ClusterConfig) -> Retention {
        Retention {
            window: config.get_manifest_window(),
            history: config.retention,
        }
    }

    pub fn needs_archives(self) -> bool {
        self.window < self.history
    }
}

/// What the collections of one owner share.
pub(crate) struct CollectorCache {
    holds: HoldCache,
    archives: ArchiveReader,
    /// The last result of [`Self::get_archived_names`], and its argument.
    archived_names: Option<(u64, HashSet<String>)>,
}

impl CollectorCache {
    pub(crate) fn new(bucket: Bucket) -> CollectorCache {
        CollectorCache {
            holds: HoldCache::default(),
            archives: ArchiveReader::new(bucket),
            archived_names: None,
        }
    }

    /// Returns the names that the archive `number` needs. It must not have expired.
    fn get_archived_names(
        &mut self,
        manifest: &Manifest,
        number: u64,
    ) -> Result<&HashSet<String>, LakeError> {
        let entry = match self.archived_names.take().filter(|entry| entry.0 == number) {
            Some(entry) => entry,
            None => {
                let archive = self
                    .archives
                    .find_archive(&manifest.gc, |entry| number <= entry.number)?;
                let archive = archive.ok_or_else(|| {
                    let name = crate::get_manifest_name(manifest.shard);
                    LakeError::report_corruption(&name, format!("it lacks archive {number}"))
                })?;
                (number, self.archives.list_needed_names(&archive)?)
            }
        };
        Ok(&self.archived_names.insert(entry).1)
    }
}

/// Deletes files on the evidence of one published manifest, on any thread. It can do so at any
/// later time, even if its owner is fenced: no later manifest names a file that this one dropped.
pub struct Collector {
    bucket: Bucket,
    manifest: Arc<Manifest>,
    cache: Arc<Mutex<CollectorCache>>,
}

/// What [`ShardOwner::finish_collection`] publishes. The default changes nothing.
#[derive(Default)]
pub struct Collection {
    pub deleted_names: Vec<String>,
    /// The dropped files that an archive names.
    archived_names: Vec<String>,
    /// The files that only expired archives named, each with the last one's covered LSN.
    released_files: Vec<(String, Lsn)>,
    first_archive_number: u64,
    swept_archive_number: u64,
    history_floor: Lsn,
    retention_horizon: Lsn,
}

impl Collector {
    /// Deletes the files that were dropped a window ago and that no pin, hold or archive needs, and
    /// finds the expired archives. It sends no request when there is nothing to do.
    pub fn delete_expired_files(
        &self,
        retention: Retention,
        now: SystemTime,
    ) -> Result<Collection, LakeError> {
        let (gc, cache) = (&self.manifest.gc, &mut *self.cache.lock());
        let mut collection = Collection {
            retention_horizon: self.find_retention_horizon(cache, retention, now)?,
            ..Collection::default()
        };
        let mut expired_files: Vec<_> = gc.dropped_files.iter().collect();
        expired_files.retain(|(_, file)| {
            file.drop_time
                .is_some_and(|time| has_elapsed(retention.window, time, now))
        });
        let oldest_archive = cache.archives.find_archive(gc, |_| true)?;
        if expired_files.is_empty()
            && gc.history_floor == gc.horizon
            && oldest_archive.is_none_or(|archive| gc.retention_horizon < archive.entry.end_lsn)
        {
            return Ok(collection);
        }

        let (pinned_lsn, archive_lsn) = read_min_pinned_lsns(&self.bucket, now)?;
        let (pinned_lsn, max_floor) = match retention.needs_archives() {
            true => (pinned_lsn, gc.get_archived_lsn()),
            false => (archive_lsn, Lsn::MAX),
        };
        collection.history_floor = gc.horizon.min(pinned_lsn).min(max_floor);
        expired_files.retain(|(_, file)| file.last_covered_lsn <= pinned_lsn);
        if !expired_files.is_empty() {
            cache
                .holds
                .refresh_holds(&self.bucket, self.manifest.shard)?;
            cache.holds.delete_released_holds(&self.bucket, now)?;
            let held_names = cache.holds.list_file_names(now);
            expired_files.retain(|(name, _)| !held_names.contains(name));
        }
        expired_files.sort_by_key(|(_, file)| file.archive_number);
        for (name, file) in expired_files {
            match file
                .archive_number
                .filter(|&number| gc.archives.first_number <= number)
            {
                Some(number)
                    if cache
                        .get_archived_names(&self.manifest, number)?
                        .contains(name) =>
                {
                    collection.archived_names.push(name.clone())
                }
                _ => collection.deleted_names.push(name.clone()),
            }
        }
        let exclusive_names = (collection.deleted_names.iter())
            .filter(|name| gc.split.is_none() && is_owned_by(name, self.manifest.shard));
        self.bucket
            .delete_objects(&Vec::from_iter(exclusive_names))?;
        self.expire_archives(
            cache,
            gc.retention_horizon.min(archive_lsn),
            &mut collection,
        )?;
        Ok(collection)
    }

    /// Returns the end of the last archive that is `retention.history` old.
    fn find_retention_horizon(
        &self,
        cache: &CollectorCache,
        retention: Retention,
        now: SystemTime,
    ) -> Result<Lsn, LakeError> {
        let gc = &self.manifest.gc;
        let recent_archive = (cache.archives).find_archive(gc, |entry| {
            !has_elapsed(retention.history, entry.archive_time, now)
        })?;
        let lsn = recent_archive.map_or(gc.get_archived_lsn(), |archive| archive.entry.start_lsn);
        Ok(lsn.min(gc.horizon))
    }

    fn expire_archives(
        &self,
        cache: &CollectorCache,
        max_lsn: Lsn,
        collection: &mut Collection,
    ) -> Result<(), LakeError> {
        let mut archives = cache.archives.iterate_archives(&self.manifest.gc, 0);
        let (mut next_archive, mut next_names) = (archives.next().transpose()?, None);
        for _ in 0..MAX_EXPIRED_ARCHIVES_PER_STEP {
            let Some(archive) = next_archive.filter(|archive| archive.entry.end_lsn <= max_lsn)
            else {
                break;
            };
            let mut names =
                next_names.map_or_else(|| cache.archives.list_needed_names(&archive), Ok)?;
            next_archive = archives.next().transpose()?;
            let kept_names = match &next_archive {
                Some(next_archive) => cache.archives.list_needed_names(next_archive)?,
                None => self.list_current_names().cloned().collect(),
            };
            names.retain(|name| !kept_names.contains(name) && !is_foreign_file(name));
            (collection.released_files)
                .extend(names.into_iter().map(|name| (name, archive.entry.end_lsn)));
            collection.first_archive_number = archive.entry.number + 1;
            next_names = Some(kept_names);
        }
        Ok(())
    }

    fn list_current_names(&self) -> impl Iterator<Item = &String> {
        let files = self.manifest.list_files().chain(&self.manifest.gc.segments);
        files.map(|file| &file.name)
    }

    /// Deletes files that earlier generations uploaded and never published. Returns their number.
    /// A fenced owner's upload can land late, so call this from time to time.
    ///
    /// `check_cluster` runs after the listing, and must fail if the bucket has another cluster by then.
    pub fn sweep_orphans(
        &self,
        check_cluster: impl FnOnce() -> Result<(), LakeError>,
    ) -> Result<usize, LakeError> {
        let (manifest, gc) = (&self.manifest, &self.manifest.gc);
        if gc.takeover_archive_number < gc.swept_archive_number || gc.split.is_some() {
            return Ok(0);
        }
        let is_candidate = |name: &str| {
            parse_generation(name).is_some_and(|other| other < manifest.generation)
                && gc.swept_archive_number <= parse_archive_number(name)
        };
        let objects = self
            .bucket
            .list_matching_objects(&get_shard_directory(manifest.shard), is_candidate)?;
        let mut orphan_names = BTreeSet::from_iter(objects.into_iter().map(|object| object.name));
        for name in self.list_current_names().chain(gc.dropped_files.keys()) {
            orphan_names.remove(name);
        }
        let archives = &self.cache.lock().archives;
        for archive in archives.iterate_archives(gc, gc.swept_archive_number) {
            if orphan_names.is_empty() {
                break;
            }
            let archived_names = archives.list_needed_names(&archive?)?;
            orphan_names.retain(|name| !archived_names.contains(name));
        }
        if !orphan_names.is_empty() {
            check_cluster()?;
        }
        self.bucket.delete_objects(&Vec::from_iter(&orphan_names))?;
        Ok(orphan_names.len())
    }

    /// Makes later sweeps skip old files. It must follow a successful [`Self::sweep_orphans`], and
    /// the owner's own generation must have left no orphan.
    pub fn record_sweep(&self, retention: Retention, collection: &mut Collection) {
        let next_number = self.manifest.gc.archives.next_number;
        // Archives are at least a window apart.
        let archive_count = MAX_UPLOAD_DELAY.div_duration_f64(retention.window).ceil() as u64;
        collection.swept_archive_number = next_number.saturating_sub(archive_count);
    }
}

impl ShardOwner {
    /// Advances `gc.horizon` to what was covered a window ago.
    ///
    /// The horizon does not pass `max_horizon`, an LSN that every shard has covered. So the object
    /// store always has an LSN at which all shards can be restored.
    ///
    /// Ages count from the first call that saw a state, so call this several times per window.
    pub fn publish_horizon(
        &mut self,
        retention: Retention,
        now: SystemTime,
        max_horizon: Lsn,
    ) -> Result<(), LakeError> {
        self.update_gc_state(|gc, covered_lsn| {
            record_times(gc, covered_lsn, retention.window, now);
            advance_horizon(gc, retention.window, now, max_horizon);
            if !retention.needs_archives() {
                gc.retention_horizon = gc.horizon;
            }
        })
    }

    pub fn create_collector(&self) -> Collector {
        Collector {
            bucket: self.published.bucket.clone(),
            manifest: self.get_manifest().clone(),
            cache: self.collector_cache.clone(),
        }
    }

    /// Advances `gc.history_floor` as far as the pins allowed, forgets the deleted files, and drops
    /// those of the expired archives.
    pub fn finish_collection(&mut self, collection: &Collection) -> Result<(), LakeError> {
        self.update_gc_state(|gc, _| {
            gc.history_floor = gc.history_floor.max(collection.history_floor);
            gc.retention_horizon = gc.retention_horizon.max(collection.retention_horizon);
            gc.swept_archive_number = gc.swept_archive_number.max(collection.swept_archive_number);
            let first_number = gc
                .archives
                .first_number
                .max(collection.first_archive_number);
            gc.archives.first_number = first_number;
            gc.archives
                .entries
                .retain(|entry| first_number <= entry.number);
            for (name, last_covered_lsn) in collection.released_files.iter().cloned() {
                let file = DroppedFile {
                    last_covered_lsn,
                    drop_time: None,
                    archive_number: None,
                };
                gc.dropped_files.entry(name).or_insert(file);
            }
            for name in &collection.archived_names {
                // Otherwise the archive has expired meanwhile.
                if gc
                    .dropped_files
                    .get(name)
                    .is_some_and(|file| Some(first_number) <= file.archive_number)
                {
                    gc.dropped_files.remove(name);
                }
            }
            for name in &collection.deleted_names {
                gc.dropped_files.remove(name);
            }
        })
    }

    /// Publishes the effect of `change`, which also receives the covered LSN, if it has any.
    pub(crate) fn update_gc_state(
        &mut self,
        change: impl Fn(&mut GcState, Lsn),
    ) -> Result<(), LakeError> {
        let mut gc = self.get_manifest().gc.clone();
        change(&mut gc, self.get_manifest().covered_lsn);
        if gc == self.get_manifest().gc {
            return Ok(());
        }
        self.update_manifest(|stored| {
            let manifest = Arc::make_mut(&mut stored.manifest);
            change(&mut manifest.gc, manifest.covered_lsn);
            Ok(())
        })
    }
}

impl GcState {
    /// Returns the horizon that `window` alone allows at `now`.
    pub fn compute_due_horizon(&self, window: Duration, now: SystemTime) -> Lsn {
        let samples = self.lsn_samples.iter();
        let expired_samples = samples.take_while(|(time, _)| has_elapsed(window, *time, now));
        expired_samples.last().map_or(self.horizon, |&(_, lsn)| lsn)
    }
}

fn advance_horizon(gc: &mut GcState, window: Duration, now: SystemTime, max_horizon: Lsn) {
    let due_horizon = gc.compute_due_horizon(window, now);
    gc.horizon = gc.horizon.max(due_horizon.min(max_horizon));
    // The sample of a horizon that has to wait stays.
    (gc.lsn_samples).retain(|&(_, lsn)| due_horizon <= lsn && gc.horizon < lsn);
}

fn record_times(gc: &mut GcState, covered_lsn: Lsn, window: Duration, now: SystemTime) {
    let is_sample_due = match gc.lsn_samples.back() {
        Some(&(time, lsn)) => {
            lsn < covered_lsn && has_elapsed(window / SAMPLES_PER_WINDOW, time, now)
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
