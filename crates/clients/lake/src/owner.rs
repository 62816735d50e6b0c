//! Ownership of a shard, and fenced publication of its manifest.

use std::collections::HashSet;
use std::sync::Arc;

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_types::ShardId;
use parking_lot::Mutex;

use crate::files::{get_manifest_name, is_foreign_file};
use crate::gc::CollectorCache;
use crate::manifest::DroppedFile;
use crate::manifest_format::{Delta, StoredManifest, encode_part};
use crate::{
    FileKind, FileRef, FileUploader, GcState, LakeError, LayoutLimits, Manifest, ManifestRoot,
    ManifestWatcher,
};

/// Publishes a shard's first manifest. It fails with a conflict if the shard has one.
pub fn create_manifest(bucket: &Bucket, manifest: &Manifest) -> Result<(), LakeError> {
    bucket.create_record(
        &get_manifest_name(manifest.shard),
        &ManifestRoot::from_manifest(manifest),
    )?;
    Ok(())
}

/// The right to publish and delete a shard's files, until another node takes a higher generation.
pub struct ShardOwner {
    /// Always at a manifest of this owner's generation.
    pub(crate) published: ManifestWatcher,
    pub(crate) collector_cache: Arc<Mutex<CollectorCache>>,
    pub limits: LayoutLimits,
}

impl ShardOwner {
    /// Takes the shard from any current owner. The new owner must continue from the files of
    /// [`ShardOwner::get_manifest`], because files of earlier manifests may be deleted.
    pub fn acquire(bucket: &Bucket, shard: ShardId, name: &str) -> Result<ShardOwner, LakeError> {
        loop {
            let watcher = ManifestWatcher::open(bucket, shard)?;
            if let Some(owner) = ShardOwner::take_over(&watcher, name)? {
                return Ok(owner);
            }
        }
    }

    /// Takes the shard only if nothing was published since `watcher` was last polled.
    pub fn take_over(
        watcher: &ManifestWatcher,
        name: &str,
    ) -> Result<Option<ShardOwner>, LakeError> {
        let mut stored = watcher.stored.clone();
        let manifest = Arc::make_mut(&mut stored.manifest);
        (manifest.owner, manifest.generation) = (name.to_owned(), manifest.generation.next());
        manifest.gc.takeover_archive_number = manifest.gc.archives.next_number;
        Ok(swap_manifest(watcher, stored)?.map(|published| ShardOwner {
            collector_cache: Arc::new(CollectorCache::new(watcher.bucket.clone()).into()),
            published,
            limits: LayoutLimits::default(),
        }))
    }

    /// Returns the last manifest that is known to be published.
    pub fn get_manifest(&self) -> &Arc<Manifest> {
        self.published.get_manifest()
    }

    /// See [`ManifestWatcher::get_sequence_number`].
    pub fn get_sequence_number(&self) -> u64 {
        self.published.get_sequence_number()
    }

    pub fn create_uploader(&self) -> FileUploader {
        let (bucket, manifest) = (&self.published.bucket, self.get_manifest());
        let mut uploader = FileUploader::new(bucket.clone(), manifest.shard, manifest.generation);
        uploader.archive_number = manifest.gc.archives.next_number;
        uploader
    }

    /// Replaces the manifest. The `owner`, `generation` and `gc` of `manifest` are ignored. Files
    /// that it no longer names are queued for a [`crate::Collector`], and must not be
    /// named again after a successful call.
    ///
    /// After [`LakeError::Bucket`] the manifest may have been published. The caller can try again
    /// with the same or a later one.
    pub fn publish(&mut self, manifest: &Manifest) -> Result<(), LakeError> {
        let (uploader, limits) = (self.create_uploader(), self.limits);
        self.update_manifest(|stored| {
            let published = stored.manifest.clone();
            if manifest.covered_lsn < published.covered_lsn {
                return Err(LakeError::CoveredLsnRegression {
                    shard: published.shard,
                    published: published.covered_lsn,
                    proposed: manifest.covered_lsn,
                });
            }
            stored.manifest = Arc::new(Manifest {
                shard: published.shard,
                owner: published.owner.clone(),
                generation: published.generation,
                gc: record_dropped_files(&published, manifest),
                ..manifest.clone()
            });
            add_due_segment(stored, &published, &uploader, limits)
        })
    }

    /// Publishes what `change` makes of the current manifest.
    pub(crate) fn update_manifest(
        &mut self,
        change: impl Fn(&mut StoredManifest) -> Result<(), LakeError>,
    ) -> Result<(), LakeError> {
        loop {
            let mut stored = self.published.stored.clone();
            change(&mut stored)?;
            let (shard, generation) = (stored.manifest.shard, stored.manifest.generation);
            if let Some(published) = swap_manifest(&self.published, stored)? {
                self.published = published;
                return Ok(());
            }
            let current = ManifestWatcher::open(&self.published.bucket, shard)?;
            if current.get_manifest().generation != generation {
                return Err(LakeError::Fenced {
                    shard,
                    owner: current.get_manifest().owner.clone(),
                    generation: current.get_manifest().generation,
                });
            }
            // A cluster that is created again in the same prefix repeats the generations.
            if current.get_manifest().generation == generation
                && !current.version.is_recent_successor(&self.published.version)
            {
                return Err(LakeError::ReplacedCluster);
            }
            // Only this owner writes its generation: an earlier call that failed has landed.
            self.published = current;
        }
    }
}

/// Returns `None` if the stored manifest is no longer `expected`.
fn swap_manifest(
    expected: &ManifestWatcher,
    stored: StoredManifest,
) -> Result<Option<ManifestWatcher>, BucketError> {
    let root = ManifestRoot::from_segments(&stored.manifest, &stored.segments);
    let (bucket, name) = (&expected.bucket, get_manifest_name(root.shard));
    match bucket.swap_record(&name, &expected.version, &root) {
        Ok(version) => Ok(Some(ManifestWatcher {
            bucket: bucket.clone(),
            stored,
            version,
        })),
        Err(BucketError::Conflict { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

fn record_dropped_files(published: &Manifest, next: &Manifest) -> GcState {
    let next_names: HashSet<&String> = next.list_files().map(|file| &file.name).collect();
    let mut gc = published.gc.clone();
    // A publication that was reported as failed can have dropped a file that `next` still names.
    gc.dropped_files
        .retain(|name, _| !next_names.contains(name));
    for file in published.list_files() {
        if !next_names.contains(&file.name) {
            drop_file(&mut gc, published, file);
        }
    }
    gc
}

/// `published` is the last manifest that names `file`.
fn drop_file(gc: &mut GcState, published: &Manifest, file: &FileRef) {
    if !is_foreign_file(&file.name) {
        let dropped_file = DroppedFile {
            last_covered_lsn: published.covered_lsn,
            drop_time: None,
            archive_number: gc.archives.next_number.checked_sub(1),
        };
        gc.dropped_files.insert(file.name.clone(), dropped_file);
    }
}

/// Moves a large inline delta of `next` to a segment. Only [`ShardOwner::publish`] does that, because
/// its failure ends the generation, so that the segment is swept.
fn add_due_segment(
    next: &mut StoredManifest,
    published: &Manifest,
    uploader: &FileUploader,
    limits: LayoutLimits,
) -> Result<(), LakeError> {
    let root = ManifestRoot::from_segments(&next.manifest, &next.segments);
    let Some(kept_count) = root.plan_segment(limits) else {
        return Ok(());
    };
    let manifest = Arc::make_mut(&mut next.manifest);
    next.segments.truncate(kept_count);
    for file in manifest.gc.segments.split_off(kept_count) {
        drop_file(&mut manifest.gc, published, &file);
    }
    let delta = Delta::compute_difference(&next.segments, manifest);
    let file = uploader.upload_file(FileKind::Metadata { name: "segment" }, encode_part(&delta))?;
    manifest.gc.segments.push(file);
    next.segments.push(Arc::new(delta));
    Ok(())
}
