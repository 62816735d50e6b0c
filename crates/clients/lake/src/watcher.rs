//! Reading of manifests.

use std::sync::Arc;

use lakeshared_bucket::{Bucket, RecordUpdate, RecordVersion, Versioned};
use lakeshared_types::ShardId;

use crate::files::get_manifest_name;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{LakeError, Manifest};

/// Follows one shard's manifest.
#[derive(Clone)]
pub struct ManifestWatcher {
    pub(crate) bucket: Bucket,
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) version: RecordVersion,
}

impl ManifestWatcher {
    pub fn open(bucket: &Bucket, shard: ShardId) -> Result<ManifestWatcher, LakeError> {
        let record = bucket.read_record(&get_manifest_name(shard))?;
        let Versioned { value, version } = record.ok_or(LakeError::MissingManifest(shard))?;
        Ok(ManifestWatcher {
            bucket: bucket.clone(),
            manifest: Arc::new(value),
            version,
        })
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// Returns a number that each publication increments.
    pub fn get_sequence_number(&self) -> u64 {
        self.version.get_sequence_number()
    }

    /// Returns whether the manifest was published again. If not, the response has no body.
    pub fn poll_manifest(&mut self) -> Result<bool, LakeError> {
        let name = get_manifest_name(self.manifest.shard);
        let RecordUpdate::Changed(record) = self.bucket.poll_record(&name, &self.version)? else {
            return Ok(false);
        };
        let has_changed = record.version != self.version;
        self.manifest = Arc::new(record.value);
        self.version = record.version;
        Ok(has_changed)
    }
}

pub fn read_manifest(bucket: &Bucket, shard: ShardId) -> Result<Arc<Manifest>, LakeError> {
    Ok(ManifestWatcher::open(bucket, shard)?.manifest)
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
