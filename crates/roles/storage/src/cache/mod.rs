//! A node's bounded caches. Each entry is a pure function of the WAL, so none becomes invalid.

mod hydrated_image;
mod plan;
mod warmer;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use async_lock::Semaphore;
use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_config::StorageSettings;
use lakeshared_disk::measure_disk_space;
use lakeshared_lake::{
    Extent, FileCache, ImageEntry, ImageKind, LakeError, ReadMode, decode_page_image,
    decompress_page_frames, locate_page_frames,
};
use lakeshared_parquet_image::{
    ImageError, ImagePart, ImageReader, PageIndex, decode_indexed_image,
};
use lakeshared_types::{Lsn, PAGE_SIZE, Page, PageId, StripeId};
use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use hydrated_image::HydratedImage;
use plan::CachePlan;
pub(crate) use warmer::{Warmer, prefetch_catalogs, prefetch_new_files, prefetch_stripe};

/// Each hydration holds a whole stripe in memory.
const MAX_CONCURRENT_HYDRATIONS: usize = 4;
/// A read that decodes more values than this needs a permit, because it takes several megabytes.
const MAX_SMALL_DECODE_VALUE_COUNT: usize = 1 << 17;
const MAX_CONCURRENT_LARGE_DECODES: usize = 8;
/// A read keeps its index while it downloads, so it needs a permit if the stored index is larger.
const MAX_SMALL_INDEX_BYTES: u64 = 512 << 10;
const MAX_LARGE_INDEX_DOWNLOADS: usize = 16;
/// A read of more pages than this decodes the whole image.
const MAX_INDEXED_PAGE_COUNT: usize = 256;
/// Parsed page indexes get `disk_cache_mib` divided by this in memory, within the bounds below.
const INDEX_MEMORY_DIVISOR: u64 = 32;
const MIN_INDEX_MEMORY_MIB: u64 = 32;
const MAX_INDEX_MEMORY_MIB: u64 = 2048;
const ESTIMATED_INDEX_BYTES: u64 = 256 << 10;

enum ImageIndex {
    Parquet(Box<PageIndex>),
    Pages(Bytes),
}

#[derive(Clone)]
struct IndexWeighter;

impl<K> Weighter<K, Arc<ImageIndex>> for IndexWeighter {
    fn weight(&self, _: &K, index: &Arc<ImageIndex>) -> u64 {
        match &**index {
            ImageIndex::Parquet(index) => index.get_byte_count() as u64,
            ImageIndex::Pages(index) => index.len() as u64 + 128,
        }
    }
}

/// A page with exactly the changes at or below `lsn`.
pub(crate) struct PageVersion {
    pub(crate) lsn: Lsn,
    pub(crate) page: Page,
}

/// Whether a read of an image took much longer than a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadCost {
    Low,
    High,
}

pub(crate) struct Caches {
    pub(crate) bucket: Bucket,
    /// Images and log files as stored, and hydrated images.
    pub(crate) files: FileCache,
    /// Pages that were expensive to rebuild.
    pub(crate) pages: Cache<PageId, Arc<PageVersion>>,
    /// By the image's stripe and LSN, and the index's checksum.
    indexes: Cache<(StripeId, Lsn, u32), Arc<ImageIndex>, IndexWeighter>,
    plan: RwLock<Arc<CachePlan>>,
    hydration_permits: Semaphore,
    large_decode_permits: Semaphore,
    large_index_permits: Semaphore,
}

impl Caches {
    pub(crate) fn open(
        bucket: Bucket,
        directory: &Path,
        settings: &StorageSettings,
    ) -> anyhow::Result<Caches> {
        // Release 0.1 kept three quarters of the cache in this file.
        let _ = std::fs::remove_file(directory.join("hydrated-images"));
        let files_directory = directory.join("files");
        let disk_mib =
            (settings.disk_cache_mib).map_or_else(|| measure_default_mib(&files_directory), Ok)?;
        let index_bytes = (disk_mib / INDEX_MEMORY_DIVISOR)
            .clamp(MIN_INDEX_MEMORY_MIB, MAX_INDEX_MEMORY_MIB)
            << 20;
        let index_count = (index_bytes / ESTIMATED_INDEX_BYTES) as usize;
        Ok(Caches {
            files: FileCache::open(bucket.clone(), &files_directory, disk_mib << 20)?,
            bucket,
            pages: Cache::new((settings.page_cache_mib << 20) as usize / PAGE_SIZE),
            indexes: Cache::with_weighter(index_count, index_bytes, IndexWeighter),
            plan: RwLock::default(),
            hydration_permits: Semaphore::new(MAX_CONCURRENT_HYDRATIONS),
            large_decode_permits: Semaphore::new(MAX_CONCURRENT_LARGE_DECODES),
            large_index_permits: Semaphore::new(MAX_LARGE_INDEX_DOWNLOADS),
        })
    }

    /// Keeps the pages of a new image, if its stripe is among the hydrated ones.
    pub(crate) fn insert_image(&self, stripe: StripeId, image: &ImageEntry, pages: &[Page]) {
        let is_hydrated = self.plan.read().hydrated_stripes.contains(&stripe);
        if is_hydrated {
            HydratedImage::new(image).write_pages(self.files.get_local_files(), pages);
        }
    }

    pub(crate) fn remove_hydrated_image(&self, image: &ImageEntry) {
        self.files.remove_file(&HydratedImage::new(image).name);
    }

    /// Fills `pages` from page `first_index` of the image on. Pages beyond its end are unchanged.
    pub(crate) fn read_image_pages(
        &self,
        stripe: StripeId,
        image: &ImageEntry,
        first_index: usize,
        pages: &mut [Page],
        mode: ReadMode,
    ) -> anyhow::Result<ReadCost> {
        let page_count = pages
            .len()
            .min((image.block_count as usize).saturating_sub(first_index));
        let pages = &mut pages[..page_count];
        let read_hydrated_pages = |pages: &mut [Page]| {
            HydratedImage::new(image).read_pages(self.files.get_local_files(), first_index, pages)
        };
        if pages.is_empty() || (can_hydrate(image) && read_hydrated_pages(pages)) {
            return Ok(ReadCost::Low);
        } else if page_count > MAX_INDEXED_PAGE_COUNT {
            pages.copy_from_slice(&self.decode_image(image, mode)?[first_index..][..page_count]);
            return Ok(ReadCost::High);
        } else if let Some(extent) = image.page_index {
            let is_large_download =
                mode != ReadMode::CacheOnly && extent.byte_count > MAX_SMALL_INDEX_BYTES;
            let _permit = is_large_download.then(|| self.large_index_permits.acquire_blocking());
            let result = (self.load_index(stripe, image, extent, mode))
                .and_then(|index| self.read_indexed_pages(image, &index, first_index, pages, mode));
            match result {
                // The encoder has verified only that the whole image decodes.
                Err(error) if error.is::<ImageError>() => {
                    tracing::error!(name = image.file.name, %error, "cannot use the page index");
                }
                result => return result,
            }
        }
        let fill_lock = self.files.get_fill_lock(&HydratedImage::new(image).name);
        let _fill_guard = match mode {
            ReadMode::CacheOnly => fill_lock.try_lock().ok_or(LakeError::NotCached)?,
            ReadMode::Download { .. } => fill_lock.lock(),
        };
        if !read_hydrated_pages(pages) {
            pages.copy_from_slice(&self.hydrate_image(image, mode)?[first_index..][..page_count]);
        }
        Ok(ReadCost::High)
    }

    fn load_index(
        &self,
        stripe: StripeId,
        image: &ImageEntry,
        extent: Extent,
        mode: ReadMode,
    ) -> anyhow::Result<Arc<ImageIndex>> {
        let key = (stripe, image.lsn, extent.checksum);
        let fetch_content = |mode| self.files.fetch_extents(&[(&image.file, extent)], mode);
        let parse_index = |content: Bytes| {
            anyhow::Ok(Arc::new(match image.kind {
                ImageKind::Parquet { .. } => {
                    ImageIndex::Parquet(PageIndex::parse(&content)?.into())
                }
                ImageKind::Pages { .. } => ImageIndex::Pages(content),
            }))
        };
        // Concurrent reads share one load, because a wide table's index takes many megabytes.
        let load_locally = || parse_index(fetch_content(ReadMode::CacheOnly)?.remove(0));
        match self.indexes.get_or_insert_with(&key, load_locally) {
            Err(_) if mode != ReadMode::CacheOnly => {
                // A placeholder in the cache would make a `CacheOnly` read wait for this download.
                let content = fetch_content(mode)?.remove(0);
                (self.indexes).get_or_insert_with(&key, || parse_index(content))
            }
            result => result,
        }
    }

    fn read_indexed_pages(
        &self,
        image: &ImageEntry,
        index: &ImageIndex,
        first_index: usize,
        pages: &mut [Page],
        mode: ReadMode,
    ) -> anyhow::Result<ReadCost> {
        let file = &image.file;
        let indexes = first_index..first_index + pages.len();
        let mut permit = None;
        match index {
            ImageIndex::Parquet(index) => index.read_pages(first_index, pages, |parts| {
                let convert_part = |&ImagePart {
                                        offset,
                                        byte_count,
                                        checksum,
                                    }| {
                    (
                        file,
                        Extent {
                            offset,
                            byte_count: byte_count.into(),
                            checksum,
                        },
                    )
                };
                let extents: Vec<_> = parts.iter().map(convert_part).collect();
                let contents = self.files.fetch_extents(&extents, mode)?;
                // No permit is held during a download.
                let value_count = index.estimate_value_count(indexes);
                permit = (value_count > MAX_SMALL_DECODE_VALUE_COUNT)
                    .then(|| self.large_decode_permits.acquire_blocking());
                anyhow::Ok(contents)
            })?,
            ImageIndex::Pages(index) => {
                let offset = image.get_extent().offset;
                let frames = locate_page_frames(&file.name, index, offset, indexes)?;
                let extents: Vec<_> = frames.into_iter().map(|frame| (file, frame)).collect();
                for (frame, page) in self.files.fetch_extents(&extents, mode)?.iter().zip(pages) {
                    decompress_page_frames(&file.name, frame, std::slice::from_mut(page))?;
                }
                if mode == ReadMode::CacheOnly {
                    return Ok(ReadCost::Low);
                }
            }
        }
        Ok(ReadCost::High)
    }

    /// Returns all pages of `image`, and stores them uncompressed if there is space.
    fn hydrate_image(&self, image: &ImageEntry, mode: ReadMode) -> anyhow::Result<Vec<Page>> {
        let content = self.fetch_image(image, mode)?;
        let _permit = self.hydration_permits.acquire_blocking();
        let pages = decode_content(image, content)?;
        HydratedImage::new(image).write_pages(self.files.get_local_files(), &pages);
        Ok(pages)
    }

    fn decode_image(&self, image: &ImageEntry, mode: ReadMode) -> anyhow::Result<Vec<Page>> {
        decode_content(image, self.fetch_image(image, mode)?)
    }

    fn fetch_image(&self, image: &ImageEntry, mode: ReadMode) -> Result<Bytes, LakeError> {
        let extents = [(&image.file, image.get_extent())];
        Ok(self.files.fetch_extents(&extents, mode)?.remove(0))
    }
}

/// Returns half of the space that is free or holds the files in `directory`.
fn measure_default_mib(directory: &Path) -> std::io::Result<u64> {
    std::fs::create_dir_all(directory)?;
    let mut byte_count = measure_disk_space(directory)?.free_bytes;
    for entry in std::fs::read_dir(directory)? {
        // The files are sparse, and `st_blocks` counts 512-byte units.
        byte_count += entry?.metadata()?.blocks() * 512;
    }
    Ok((byte_count / 2) >> 20)
}

/// A page of an indexed page image is decompressed almost as fast as it is copied.
fn can_hydrate(image: &ImageEntry) -> bool {
    matches!(image.kind, ImageKind::Parquet { .. }) || image.page_index.is_none()
}

fn decode_parquet_image(image: &ImageEntry, content: Bytes) -> Result<Vec<Page>, ImageError> {
    if let Some(extent) = image.page_index {
        match decode_indexed_image(&content, extent.get_range()) {
            Ok(pages) => return Ok(pages),
            // The encoder has verified only that the row groups decode.
            Err(error) => {
                tracing::error!(name = image.file.name, %error, "cannot use the page index")
            }
        }
    }
    ImageReader::open(content)?.decode_pages()
}

fn decode_content(image: &ImageEntry, content: Bytes) -> anyhow::Result<Vec<Page>> {
    let name = &image.file.name;
    let pages = match image.kind {
        ImageKind::Pages { .. } => decode_page_image(name, &content)?,
        ImageKind::Parquet { .. } => {
            decode_parquet_image(image, content).with_context(|| format!("cannot decode {name}"))?
        }
    };
    let (actual_count, expected_count) = (pages.len(), image.block_count as usize);
    ensure!(
        actual_count == expected_count,
        "an image in {name} has {actual_count} pages, but the manifest says {expected_count}"
    );
    Ok(pages)
}
