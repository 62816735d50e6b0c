//! Keeps the Parquet images that segments decode their columns from readable.
//!
//! An image is read from the file cache, or else by ranges from the object store. Once the manifest
//! drops it, garbage collection deletes it a retention period later, so the node keeps a copy.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use lakeshared_bucket::BucketError;
use lakeshared_lake::{Extent, FileCache, FileRef, LakeError, Manifest, ManifestWatcher};
use lakeshared_parquet_image::{ChunkSource, ImageError};

use super::Shard;
use crate::store::LocalFile;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

pub struct ImageFile {
    file: FileRef,
    cache: FileCache,
    local_copy: OnceLock<LocalFile>,
}

impl ChunkSource for ImageFile {
    fn read_chunk(&self, range: Range<u64>, checksum: u32) -> Result<Bytes, ImageError> {
        if let Some(copy) = self.local_copy.get() {
            let content = copy.read_range(range, checksum).map(Bytes::from);
            return content.map_err(|error| ImageError::Invalid(error.to_string()));
        }
        let extent = Extent {
            offset: range.start,
            byte_count: range.end - range.start,
            checksum,
        };
        self.cache
            .fetch_extent(&self.file, extent)
            .map_err(|error| match error {
                LakeError::Bucket(BucketError::NotFound { .. }) | LakeError::Corrupt { .. } => {
                    ImageError::Invalid(error.to_string())
                }
                _ => ImageError::Unavailable(error.to_string()),
            })
    }

    fn is_remote(&self) -> bool {
        let empty_extent = Extent {
            offset: 0,
            byte_count: 0,
            checksum: crc32c::crc32c(&[]),
        };
        self.local_copy.get().is_none()
            && self
                .cache
                .read_local_extent(&self.file, empty_extent)
                .is_none()
    }
}

impl Shard {
    pub(super) fn open_image_file(&self, file: &FileRef) -> Arc<ImageFile> {
        let image = Arc::new(ImageFile {
            file: file.clone(),
            cache: self.resources.cache.clone(),
            local_copy: OnceLock::new(),
        });
        self.image_files.lock().push(Arc::downgrade(&image));
        image
    }

    pub(super) fn poll_manifest(&self) -> Result<Arc<Manifest>, LakeError> {
        let mut slot = self.manifest_watcher.lock();
        let watcher = match &mut *slot {
            Some(watcher) => watcher.poll_manifest().map(|_| watcher)?,
            None => slot.insert(ManifestWatcher::open(&self.resources.bucket, self.id)?),
        };
        Ok(watcher.get_manifest().clone())
    }

    /// Returns the images that a table or a running scan uses, and that have no local copy.
    fn list_remote_images(&self) -> Vec<Arc<ImageFile>> {
        let mut images = self.image_files.lock();
        images.retain(|image| {
            image
                .upgrade()
                .is_some_and(|image| image.local_copy.get().is_none())
        });
        images.iter().filter_map(Weak::upgrade).collect()
    }
}

pub fn get_image_poll_interval(retention: Duration) -> Duration {
    (retention / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
}

/// If an image is deleted before it is copied, the next scan that needs it loads its table again.
pub fn poll_images(shard: &Shard) {
    if let Err(error) = copy_dropped_images(shard) {
        tracing::warn!(shard = %shard.id, "cannot copy dropped images: {error:#}");
    }
}

fn copy_dropped_images(shard: &Shard) -> anyhow::Result<()> {
    let images = shard.list_remote_images();
    if images.is_empty() {
        return Ok(());
    }
    let manifest = shard.poll_manifest()?;
    let files = manifest.list_files();
    let names: HashSet<&str> = files.map(|file| file.name.as_str()).collect();
    let mut result = Ok(());
    for image in images {
        if !names.contains(image.file.name.as_str()) && Arc::strong_count(&image) > 1 {
            result = result.and(copy_image(shard, &image));
        }
    }
    result
}

fn copy_image(shard: &Shard, image: &Arc<ImageFile>) -> anyhow::Result<()> {
    let content = image.cache.read_file(&image.file).inspect_err(|error| {
        if let LakeError::Bucket(BucketError::NotFound { .. }) = error {
            (shard.image_files.lock()).retain(|other| other.as_ptr() != Arc::as_ptr(image));
        }
    })?;
    let copy = shard.resources.store.write_file(&content)?;
    image.local_copy.get_or_init(|| copy);
    image.cache.remove_file(&image.file.name);
    Ok(())
}
