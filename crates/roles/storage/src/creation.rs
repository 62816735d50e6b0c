//! Creation of a cluster's first manifests, from imported or restored pages.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    FileKind, FileUploader, ImageEntry, Manifest, generate_unique_id, get_creation_time,
    map_concurrently,
};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{
    BlockNumber, Generation, Lsn, PAGE_SIZE, Page, ShardId, ShardMap, StripeId,
};

use crate::catalog::Catalog;
use crate::context::IO_CONCURRENCY;
use crate::head::list_shard_stripes;
use crate::images::{ImageWriter, get_live_blocks, split_into_batches};
use crate::maintenance::build_tables;
use crate::state_files::add_state_files;
use crate::subscriptions::{DetachedSubscription, detach_subscriptions, is_subscription_catalog};

/// From the Unix epoch to PostgreSQL's, 2000-01-01.
const POSTGRES_EPOCH_OFFSET: Duration = Duration::from_secs(946_684_800);

/// Receives the completed and the total number of bytes, from any thread.
pub type ProgressCallback<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// Returns microseconds since PostgreSQL's epoch. An earlier `time` becomes 0.
pub(crate) fn encode_timestamp(time: SystemTime) -> i64 {
    let duration = time.duration_since(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH_OFFSET);
    i64::try_from(duration.unwrap_or_default().as_micros()).unwrap_or(i64::MAX)
}

pub(crate) fn decode_timestamp(timestamp: i64) -> SystemTime {
    SystemTime::UNIX_EPOCH + POSTGRES_EPOCH_OFFSET + Duration::from_micros(timestamp.max(0) as u64)
}

/// As in `initdb`, the high half is the Unix time.
pub(crate) fn generate_system_identifier() -> anyhow::Result<u64> {
    let age = get_creation_time().duration_since(SystemTime::UNIX_EPOCH)?;
    Ok(age.as_secs() << 32 | generate_unique_id() >> 32)
}

type UploadedBatch = (Vec<(StripeId, ImageEntry)>, Vec<DetachedSubscription>);

pub(crate) enum StripeContent {
    Pages(Vec<Page>),
    /// An existing Parquet image that is still current, with its bytes.
    Image(ImageEntry, Bytes),
}

pub(crate) trait StripeSource: Sync {
    /// `blocks` are all blocks of `stripe` that exist.
    fn read_stripe(
        &self,
        stripe: StripeId,
        blocks: Range<BlockNumber>,
    ) -> anyhow::Result<StripeContent>;
}

/// A new cluster's shards. Their files are uploaded under unique names, but their manifests are not.
pub struct InitialShards {
    pub start_lsn: Lsn,
    pub manifests: Vec<Manifest>,
    pub subscriptions: Vec<DetachedSubscription>,
}

pub(crate) struct ClusterBuilder<'a> {
    pub(crate) bucket: &'a Bucket,
    pub(crate) shard_map: ShardMap,
    pub(crate) state: &'a SystemState,
    pub(crate) last_commit_time: i64,
    pub(crate) source: &'a dyn StripeSource,
    pub(crate) report_progress: ProgressCallback<'a>,
}

impl ClusterBuilder<'_> {
    /// Holds at most [`IO_CONCURRENCY`] stripes in memory.
    pub(crate) fn upload_shards(&self) -> anyhow::Result<InitialShards> {
        let mut state = self.state.clone();
        state.set_system_identifier(generate_system_identifier()?);
        let shards: Vec<ShardId> = self.shard_map.list_initial_shards().collect();
        let mut manifests = map_concurrently(&shards, IO_CONCURRENCY, |&shard| {
            self.upload_empty_shard(shard, &state)
        })?;
        let batches: Vec<_> = (shards.iter().flat_map(|&shard| self.list_batches(shard))).collect();
        let total_bytes = batches.iter().map(|batch| self.count_bytes(batch)).sum();
        let completed_bytes = AtomicU64::new(0);
        (self.report_progress)(0, total_bytes);
        let results = map_concurrently(&batches, IO_CONCURRENCY, |batch| {
            let result = self.upload_batch(batch)?;
            let byte_count = self.count_bytes(batch);
            let earlier_bytes = completed_bytes.fetch_add(byte_count, Ordering::Relaxed);
            (self.report_progress)(earlier_bytes + byte_count, total_bytes);
            anyhow::Ok(result)
        })?;
        let (images, subscriptions): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        for (stripe, image) in images.into_iter().flatten() {
            manifests[usize::from(self.shard_map.get_initial_layout().get_shard(stripe).0)]
                .add_image(stripe, image);
        }
        Ok(InitialShards {
            start_lsn: self.state.get_lsn(),
            manifests,
            subscriptions: subscriptions.into_iter().flatten().collect(),
        })
    }

    fn create_uploader(&self, shard: ShardId) -> FileUploader {
        FileUploader::new(self.bucket.clone(), shard, Generation(0))
    }

    /// Returns a manifest that lacks only the images.
    fn upload_empty_shard(&self, shard: ShardId, state: &SystemState) -> anyhow::Result<Manifest> {
        let mut catalog = Catalog::new(Manifest::new(shard, self.state.get_lsn()));
        catalog.storage_state.last_commit_time = self.last_commit_time;
        catalog.manifest.tables = build_tables(&catalog, &[], self.state);
        let (uploader, no_chunks) = (self.create_uploader(shard), &catalog.manifest.state_chunks);
        let mut batch = uploader.start_batch();
        catalog.manifest.state_chunks = add_state_files(&mut batch, no_chunks, state, Vec::new());
        batch.upload_files(IO_CONCURRENCY)?;
        Ok(catalog.into_manifest())
    }

    fn list_batches(&self, shard: ShardId) -> Vec<Vec<StripeId>> {
        let mut stripes: Vec<_> = (self.state.list_forks())
            .flat_map(|(fork, size)| {
                list_shard_stripes(self.shard_map, shard, fork, 0..size.block_count)
            })
            .collect();
        stripes.sort_unstable();
        split_into_batches(self.shard_map, self.state, stripes)
    }

    fn count_bytes(&self, batch: &[StripeId]) -> u64 {
        let count_pages = |&stripe| get_live_blocks(self.shard_map, self.state, stripe).len();
        (batch.iter().map(count_pages).sum::<usize>() * PAGE_SIZE) as u64
    }

    /// All stripes of `batch` belong to one shard.
    fn upload_batch(&self, batch: &[StripeId]) -> anyhow::Result<UploadedBatch> {
        let uploader =
            self.create_uploader(self.shard_map.get_initial_layout().get_shard(batch[0]));
        let (mut images, mut stripes, mut subscriptions) = (Vec::new(), Vec::new(), Vec::new());
        for &stripe in batch {
            let blocks = get_live_blocks(self.shard_map, self.state, stripe);
            match self.source.read_stripe(stripe, blocks)? {
                StripeContent::Pages(mut pages) => {
                    if is_subscription_catalog(self.state, stripe.fork) {
                        for page in &mut pages {
                            subscriptions.extend(detach_subscriptions(self.state, page)?);
                        }
                    }
                    stripes.push((stripe, pages));
                }
                StripeContent::Image(image, content) => {
                    let lsn = image.lsn;
                    let file =
                        uploader.upload_file(FileKind::ParquetImage { stripe, lsn }, content)?;
                    images.push((stripe, ImageEntry { file, ..image }));
                }
            }
        }
        let writer = ImageWriter {
            uploader: &uploader,
            shard_map: self.shard_map,
            state: self.state,
            concurrency: stripes.len().div_ceil(IO_CONCURRENCY),
            cache: None,
        };
        images.extend(writer.upload_images(&stripes)?);
        Ok((images, subscriptions))
    }
}
