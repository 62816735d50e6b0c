//! Reading of manifests.

use std::sync::Arc;

use lakeshared_bucket::{Bucket, BucketError, RecordUpdate, RecordVersion, Versioned};
use lakeshared_types::ShardId;

use crate::files::get_manifest_name;
use crate::manifest_format::StoredManifest;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{LakeError, Manifest, ManifestRoot};

/// Follows one shard's manifest. It downloads each segment once.
#[derive(Clone)]
pub struct ManifestWatcher {
    pub(crate) bucket: Bucket,
    pub(crate) stored: StoredManifest,
    pub(crate) version: RecordVersion,
}

impl ManifestWatcher {
    pub fn open(bucket: &Bucket, shard: ShardId) -> Result<ManifestWatcher, LakeError> {
        ManifestWatcher::load_root(bucket, read_root(bucket, shard)?, None)
    }

    fn load_root(
        bucket: &Bucket,
        mut root: Versioned<ManifestRoot>,
        known: Option<&StoredManifest>,
    ) -> Result<ManifestWatcher, LakeError> {
        loop {
            let (shard, version) = (root.value.shard, root.version);
            if root.value.is_retired() {
                return Err(LakeError::RetiredShard(shard));
            }
            match root.value.load_segments(bucket, known) {
                Ok(stored) => {
                    return Ok(ManifestWatcher {
                        bucket: bucket.clone(),
                        stored,
                        version,
                    });
                }
                // A later root can have replaced the segment.
                Err(error @ LakeError::Bucket(BucketError::NotFound { .. })) => {
                    root = read_root(bucket, shard)?;
                    if root.version == version {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.stored.manifest
    }

    /// Returns a number that each publication increments.
    pub fn get_sequence_number(&self) -> u64 {
        self.version.get_sequence_number()
    }

    /// Returns whether the manifest was published again. If not, the response has no body.
    pub fn poll_manifest(&mut self) -> Result<bool, LakeError> {
        let name = get_manifest_name(self.get_manifest().shard);
        let RecordUpdate::Changed(record) = self.bucket.poll_record(&name, &self.version)? else {
            return Ok(false);
        };
        let has_changed = record.version != self.version;
        *self = ManifestWatcher::load_root(&self.bucket, record, Some(&self.stored))?;
        Ok(has_changed)
    }
}

pub(crate) fn read_root(
    bucket: &Bucket,
    shard: ShardId,
) -> Result<Versioned<ManifestRoot>, LakeError> {
    let record = bucket.read_record(&get_manifest_name(shard))?;
    record.ok_or(LakeError::MissingManifest(shard))
}

/// Reads the roots of `shards` concurrently, and no segment.
pub fn read_roots(bucket: &Bucket, shards: &[ShardId]) -> Result<Vec<ManifestRoot>, LakeError> {
    map_concurrently(shards, READ_THREAD_COUNT, |&shard| {
        Ok(read_root(bucket, shard)?.value)
    })
}

pub fn read_manifest(bucket: &Bucket, shard: ShardId) -> Result<Arc<Manifest>, LakeError> {
    Ok(ManifestWatcher::open(bucket, shard)?.stored.manifest)
}

/// Reads the manifests of `shards` concurrently.
pub fn read_manifests(
    bucket: &Bucket,
    shards: &[ShardId],
) -> Result<Vec<Arc<Manifest>>, LakeError> {
    map_concurrently(shards, READ_THREAD_COUNT, |&shard| {
        read_manifest(bucket, shard)
    })
}
