//! Ownership of a shard, and fenced publication of its manifest.

use std::collections::HashSet;
use std::sync::Arc;

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_types::ShardId;
use parking_lot::Mutex;

use crate::files::get_manifest_name;
use crate::manifest::DroppedFile;
use crate::{FileUploader, GcState, HoldCache, LakeError, Manifest, ManifestWatcher};

/// Publishes a shard's first manifest. It fails with a conflict if the shard has one.
pub fn create_manifest(bucket: &Bucket, manifest: &Manifest) -> Result<(), LakeError> {
    bucket.create_record(&get_manifest_name(manifest.shard), manifest)?;
    Ok(())
}

/// The right to publish and delete a shard's files, until another node takes a higher generation.
pub struct ShardOwner {
    /// Always at a manifest of this owner's generation.
    pub(crate) published: ManifestWatcher,
    pub(crate) holds: Arc<Mutex<HoldCache>>,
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
        let manifest = Manifest {
            owner: name.to_owned(),
            generation: watcher.manifest.generation.next(),
            ..Manifest::clone(&watcher.manifest)
        };
        Ok(
            swap_manifest(watcher, manifest)?.map(|published| ShardOwner {
                published,
                holds: Arc::default(),
            }),
        )
    }

    /// Returns the last manifest that is known to be published.
    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.published.manifest
    }

    /// See [`ManifestWatcher::get_sequence_number`].
    pub fn get_sequence_number(&self) -> u64 {
        self.published.get_sequence_number()
    }

    pub fn create_uploader(&self) -> FileUploader {
        let (bucket, manifest) = (&self.published.bucket, self.get_manifest());
        FileUploader::new(bucket.clone(), manifest.shard, manifest.generation)
    }

    /// Replaces the manifest. The `owner`, `generation` and `gc` of `manifest` are ignored. Files
    /// that it no longer names are queued for a [`crate::Collector`], and must not be
    /// named again after a successful call.
    ///
    /// After [`LakeError::Bucket`] the manifest may have been published. The caller can try again
    /// with the same or a later one.
    pub fn publish(&mut self, manifest: &Manifest) -> Result<(), LakeError> {
        self.update_manifest(|published| {
            if manifest.covered_lsn < published.covered_lsn {
                return Err(LakeError::CoveredLsnRegression {
                    shard: published.shard,
                    published: published.covered_lsn,
                    proposed: manifest.covered_lsn,
                });
            }
            Ok(Manifest {
                shard: published.shard,
                owner: published.owner.clone(),
                generation: published.generation,
                gc: record_dropped_files(published, manifest),
                ..manifest.clone()
            })
        })
    }

    /// Publishes what `derive_manifest` makes of the current manifest.
    pub(crate) fn update_manifest(
        &mut self,
        derive_manifest: impl Fn(&Manifest) -> Result<Manifest, LakeError>,
    ) -> Result<(), LakeError> {
        loop {
            let manifest = derive_manifest(self.get_manifest())?;
            let (shard, generation) = (manifest.shard, manifest.generation);
            if let Some(published) = swap_manifest(&self.published, manifest)? {
                self.published = published;
                return Ok(());
            }
            let current = ManifestWatcher::open(&self.published.bucket, shard)?;
            if current.manifest.generation != generation {
                return Err(LakeError::Fenced {
                    shard,
                    owner: current.manifest.owner.clone(),
                    generation: current.manifest.generation,
                });
            }
            // Only this owner writes its generation: an earlier call that failed has landed.
            self.published = current;
        }
    }
}

/// Returns `None` if the stored manifest is no longer `expected`.
fn swap_manifest(
    expected: &ManifestWatcher,
    manifest: Manifest,
) -> Result<Option<ManifestWatcher>, BucketError> {
    let (bucket, name) = (&expected.bucket, get_manifest_name(manifest.shard));
    match bucket.swap_record(&name, &expected.version, &manifest) {
        Ok(version) => Ok(Some(ManifestWatcher {
            bucket: bucket.clone(),
            manifest: Arc::new(manifest),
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
            let dropped_file = DroppedFile {
                last_covered_lsn: published.covered_lsn,
                drop_time: None,
            };
            gc.dropped_files.insert(file.name.clone(), dropped_file);
        }
    }
    gc
}
