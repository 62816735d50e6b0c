//! A node's bounded caches. Each entry is a pure function of the WAL, so none becomes invalid.

mod extent_file;
mod hydrated_image;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_config::StorageSettings;
use lakeshared_lake::{FileCache, ImageEntry, ImageKind, decode_page_image};
use lakeshared_parquet_image::ImageReader;
use lakeshared_types::{Lsn, PAGE_SIZE, Page, PageId, StripeId};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::threads::Semaphore;
use extent_file::ExtentFile;
use hydrated_image::HydratedImage;

/// Each hydration holds a whole stripe in memory.
const MAX_CONCURRENT_HYDRATIONS: usize = 8;
/// New images are evicted first. This share of the capacity is left for older ones.
const HOT_IMAGE_FRACTION: f64 = 0.75;

type ImageKey = (StripeId, Lsn);

#[derive(Clone)]
struct ImageWeighter;

impl Weighter<ImageKey, Arc<HydratedImage>> for ImageWeighter {
    fn weight(&self, _: &ImageKey, image: &Arc<HydratedImage>) -> u64 {
        image.get_weight()
    }
}

/// A page with exactly the changes at or below `lsn`.
pub(crate) struct PageVersion {
    pub(crate) lsn: Lsn,
    pub(crate) page: Page,
}

pub(crate) struct Caches {
    pub(crate) bucket: Bucket,
    /// Log files and files of page images, as stored.
    pub(crate) files: FileCache,
    /// Pages that took many changes to rebuild.
    pub(crate) pages: Cache<PageId, Arc<PageVersion>>,
    images: Cache<ImageKey, Arc<HydratedImage>, ImageWeighter>,
    disk: Arc<ExtentFile>,
    hydration_permits: Semaphore,
}

impl Caches {
    pub(crate) fn open(
        bucket: Bucket,
        directory: &Path,
        settings: &StorageSettings,
    ) -> anyhow::Result<Caches> {
        let disk_bytes = settings.disk_cache_mib << 20;
        let file_bytes = disk_bytes / 4;
        let files = FileCache::open(bucket.clone(), &directory.join("files"), file_bytes)?;
        let path = directory.join("hydrated-images");
        let image_options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4096)
            .weight_capacity(disk_bytes - file_bytes)
            .hot_allocation(HOT_IMAGE_FRACTION)
            .build()?;
        Ok(Caches {
            bucket,
            files,
            pages: Cache::new((settings.page_cache_mib << 20) as usize / PAGE_SIZE),
            images: Cache::with_options(
                image_options,
                ImageWeighter,
                DefaultHashBuilder::default(),
                DefaultLifecycle::default(),
            ),
            disk: ExtentFile::create(&path)
                .with_context(|| format!("cannot create {}", path.display()))?,
            hydration_permits: Semaphore::new(MAX_CONCURRENT_HYDRATIONS),
        })
    }

    pub(crate) fn insert_image(&self, stripe: StripeId, lsn: Lsn, pages: &[Page]) {
        let image = HydratedImage::create(&self.disk, pages);
        self.images.insert((stripe, lsn), Arc::new(image));
    }

    pub(crate) fn remove_image(&self, stripe: StripeId, lsn: Lsn) {
        self.images.remove(&(stripe, lsn));
    }

    /// Fills `pages` from page `first_index` of the image on, and hydrates the image if it is not
    /// on local disk or is corrupt there. Pages beyond the end of the image are unchanged.
    pub(crate) fn read_image_pages(
        &self,
        stripe: StripeId,
        entry: &ImageEntry,
        first_index: usize,
        pages: &mut [Page],
    ) -> anyhow::Result<()> {
        if first_index >= entry.block_count as usize {
            return Ok(());
        }
        let hydrate_image = || {
            let _permit = self.hydration_permits.acquire_permit();
            let pages = self.download_pages(entry)?;
            anyhow::Ok(Arc::new(HydratedImage::create(&self.disk, &pages)))
        };
        let image = (self.images).get_or_insert_with(&(stripe, entry.lsn), hydrate_image)?;
        let Err(error) = image.read_pages(first_index, pages) else {
            return Ok(());
        };
        let path = self.disk.path.display();
        tracing::warn!(%path, %stripe, %error, "the cache file is corrupt; fetching the image again");
        // `image` still owns its extents, so the new copy goes to other ones.
        let _permit = self.hydration_permits.acquire_permit();
        let downloaded_pages = self.download_pages(entry)?;
        self.insert_image(stripe, entry.lsn, &downloaded_pages);
        for (page, source) in pages.iter_mut().zip(&downloaded_pages[first_index..]) {
            *page = *source;
        }
        Ok(())
    }

    fn download_pages(&self, entry: &ImageEntry) -> anyhow::Result<Vec<Page>> {
        let name = &entry.file.name;
        let pages = match entry.kind {
            ImageKind::Pages { extent } => {
                decode_page_image(name, &self.files.read_extent(&entry.file, extent)?)?
            }
            ImageKind::Parquet { .. } => {
                let content = entry.file.download_content(&self.bucket)?;
                let pages = ImageReader::open(content).and_then(|reader| reader.decode_pages());
                pages.with_context(|| format!("cannot decode {name}"))?
            }
        };
        let (actual_count, expected_count) = (pages.len(), entry.block_count as usize);
        ensure!(
            actual_count == expected_count,
            "an image in {name} has {actual_count} pages, but the manifest says {expected_count}"
        );
        Ok(pages)
    }
}
