//! Encoding and upload of images.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Context as _;
use bytes::Bytes;
use lakeshared_lake::{
    Extent, FileCache, FileKind, FileRef, FileUploader, ImageEntry, ImageKind, PageImageWriter,
    map_concurrently,
};
use lakeshared_parquet_image::{ImageSource, TransactionResolver, TransactionStatus, encode_image};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{BlockNumber, Fork, Page, ShardMap, StripeId, TableDescriptor, Xid};

/// One batch has at most this many stripes, and at most one full stripe's worth of pages.
const MAX_BATCH_STRIPE_COUNT: usize = 256;

/// Returns the blocks of `stripe` that exist in `state`.
pub(crate) fn get_live_blocks(
    shard_map: ShardMap,
    state: &SystemState,
    stripe: StripeId,
) -> Range<BlockNumber> {
    let blocks = shard_map.get_block_range(stripe);
    let fork_size = state
        .get_fork(stripe.fork)
        .map_or(0, |fork| fork.block_count);
    blocks.start..fork_size.clamp(blocks.start, blocks.end)
}

/// Groups `stripes` in order, so that small ones share a file and a round of uploads.
pub(crate) fn split_into_batches(
    shard_map: ShardMap,
    state: &SystemState,
    stripes: impl IntoIterator<Item = StripeId>,
) -> Vec<Vec<StripeId>> {
    let mut batches: Vec<Vec<StripeId>> = Vec::new();
    let mut free_page_count = 0;
    for stripe in stripes {
        let page_count = get_live_blocks(shard_map, state, stripe).len();
        match batches.last_mut() {
            Some(batch)
                if page_count <= free_page_count && batch.len() < MAX_BATCH_STRIPE_COUNT =>
            {
                batch.push(stripe);
            }
            _ => {
                batches.push(vec![stripe]);
                free_page_count = shard_map.blocks_per_stripe as usize;
            }
        }
        free_page_count -= page_count;
    }
    batches
}

pub(crate) struct ImageWriter<'a> {
    pub(crate) uploader: &'a FileUploader,
    pub(crate) shard_map: ShardMap,
    /// The state at the LSN of the pages.
    pub(crate) state: &'a SystemState,
    pub(crate) concurrency: usize,
    /// Receives a copy of each file.
    pub(crate) cache: Option<&'a FileCache>,
}

impl ImageWriter<'_> {
    /// Uploads a Parquet file for each stripe of a user table, and one file for all others.
    pub(crate) fn upload_images(
        &self,
        stripes: &[(StripeId, Vec<Page>)],
    ) -> anyhow::Result<Vec<(StripeId, ImageEntry)>> {
        let lsn = self.state.get_lsn();
        let mut page_writer = PageImageWriter::default();
        let (mut tables, mut extents) = (Vec::new(), Vec::new());
        for (stripe, pages) in stripes {
            let descriptor = self.state.get_descriptor(stripe.fork.relation);
            match descriptor.filter(|_| stripe.fork.fork == Fork::Main) {
                Some(descriptor) => tables.push((*stripe, descriptor, pages)),
                None => extents.push((*stripe, pages.len() as u32, page_writer.add_image(pages))),
            }
        }
        let mut images =
            map_concurrently(&tables, self.concurrency, |&(stripe, descriptor, pages)| {
                anyhow::Ok((
                    stripe,
                    self.upload_parquet_image(stripe, descriptor, pages)?,
                ))
            })?;
        if !extents.is_empty() {
            let file = self.upload_file(FileKind::PageImages { lsn }, page_writer.finish_file())?;
            images.extend(
                extents
                    .into_iter()
                    .map(|(stripe, block_count, (extent, index))| {
                        let image = ImageEntry {
                            summary: Bytes::new(),
                            lsn,
                            block_count,
                            file: file.clone(),
                            kind: ImageKind::Pages { extent },
                            page_index: Some(index),
                        };
                        (stripe, image)
                    }),
            );
        }
        Ok(images)
    }

    fn upload_file(&self, kind: FileKind<'_>, content: Bytes) -> anyhow::Result<FileRef> {
        let file = self.uploader.upload_file(kind, content.clone())?;
        if let Some(cache) = self.cache {
            cache.insert_file(&file, &content);
        }
        Ok(file)
    }

    fn upload_parquet_image(
        &self,
        stripe: StripeId,
        descriptor: &TableDescriptor,
        pages: &[Page],
    ) -> anyhow::Result<ImageEntry> {
        let lsn = self.state.get_lsn();
        let source = ImageSource {
            descriptor,
            lsn,
            first_block: self.shard_map.get_block_range(stripe).start,
            pages,
        };
        let resolver = StateResolver {
            state: self.state,
            has_truncated_id: Cell::new(false),
        };
        let image = encode_image(&source, &resolver)
            .with_context(|| format!("cannot encode {stripe} at {lsn}"))?;
        if resolver.has_truncated_id.get() {
            tracing::warn!(%stripe, table = descriptor.table_name, "imaged tuples whose transaction status is truncated; the table must be left from a crashed transaction");
        }
        let kind = FileKind::ParquetImage { stripe, lsn };
        Ok(ImageEntry {
            summary: image.summary,
            lsn,
            block_count: pages.len() as u32,
            page_index: Some(Extent {
                offset: image.index_range.start as u64,
                byte_count: image.index_range.len() as u64,
                checksum: crc32c::crc32c(&image.content[image.index_range]),
            }),
            file: self.upload_file(kind, image.content)?,
            kind: ImageKind::Parquet {
                pending_xids: image.pending_xids,
            },
        })
    }
}

/// Vacuum freezes every table that a catalog refers to before PostgreSQL truncates the CLOG or the
/// multixacts. So only the table of a crashed transaction has older IDs, and nothing reads its
/// rows. It must still be imaged, or it would keep its log files forever.
struct StateResolver<'a> {
    state: &'a SystemState,
    has_truncated_id: Cell<bool>,
}

impl TransactionResolver for StateResolver<'_> {
    fn get_status(&self, xid: Xid) -> Option<TransactionStatus> {
        use lakeshared_pgstate::TransactionStatus as ClogStatus;
        Some(match self.state.get_transaction_status(xid) {
            ClogStatus::InProgress => TransactionStatus::InProgress,
            ClogStatus::Committed => TransactionStatus::Committed,
            ClogStatus::Aborted => TransactionStatus::Aborted,
            ClogStatus::Truncated => {
                self.has_truncated_id.set(true);
                TransactionStatus::Aborted
            }
        })
    }

    fn get_multixact_updater(&self, multixact_id: u32) -> Option<Xid> {
        let oldest_multixact = self.state.get_counters().oldest_multixact;
        if (multixact_id.wrapping_sub(oldest_multixact) as i32) < 0 {
            self.has_truncated_id.set(true);
            return Some(Xid::INVALID);
        }
        let updater = self.state.get_multixact_updater(multixact_id).ok()?;
        Some(updater.unwrap_or(Xid::INVALID))
    }
}
