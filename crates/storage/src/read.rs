//! Reads of pages and fork sizes at an LSN.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_storage_client::StorageError;
use lakeshared_types::{BlockNumber, ForkId, Lsn, Page, StripeId};

use crate::cache::PageVersion;
use crate::layer::Layer;
use crate::rebuild::PageBuilder;
use crate::shard::{Shard, ShardView};
use crate::state_files::find_published_size;

/// A rebuilt page is cached if it took at least this many changes.
const MIN_CACHED_REDO_COUNT: u32 = 16;

pub(crate) struct PageRead {
    pub(crate) lsn: Lsn,
    pub(crate) pages: Vec<Page>,
    /// The fork's size at the applied LSN, if the read was at that LSN.
    pub(crate) fork_size: Option<Option<BlockNumber>>,
}

impl ShardView {
    /// Returns the highest applied LSN that is at most `max_lsn`.
    fn choose_read_lsn(&self, max_lsn: Lsn) -> Result<Lsn, StorageError> {
        let lsn = max_lsn.min(self.head.state.get_lsn());
        let horizon = self.version.get_manifest().gc.history_floor;
        if max_lsn < horizon {
            return Err(StorageError::BelowHorizon { lsn, horizon });
        } else if lsn < horizon {
            let message = format!("the applied LSN {lsn} is below the retained history");
            return Err(StorageError::NotReady(message));
        }
        Ok(lsn)
    }

    fn get_fork_size(&self, fork: ForkId) -> Option<BlockNumber> {
        self.head.state.get_fork(fork).map(|fork| fork.block_count)
    }
}

impl Shard {
    /// Reads `blocks` of `stripe` at the highest applied LSN that is at most `max_lsn`. A block
    /// that does not exist is zero.
    pub(crate) fn read_pages(
        &self,
        stripe: StripeId,
        blocks: Range<BlockNumber>,
        max_lsn: Lsn,
    ) -> anyhow::Result<PageRead> {
        let page_cache = &self.context.caches.pages;
        let page_ids = blocks.clone().map(|block| stripe.fork.with_block(block));
        let cached_pages: Vec<_> = page_ids.clone().map(|id| page_cache.get(&id)).collect();

        let view = self.view.read();
        let lsn = view.choose_read_lsn(max_lsn)?;
        let (version, frozen_layers) = (view.version.clone(), view.frozen_layers.clone());
        // The changes after an older cached page may have been dropped.
        let usable_lsns = version.get_manifest().gc.history_floor..=lsn;
        let usable_pages: Vec<Option<&PageVersion>> = (cached_pages.iter())
            .map(|cached| {
                cached
                    .as_deref()
                    .filter(|page| usable_lsns.contains(&page.lsn))
            })
            .collect();
        let open_layer = &view.head.open_layer;
        let truncations = open_layer.get_truncations(stripe).to_vec();
        let open_changes = CopiedChanges::new(open_layer, stripe, blocks.start, &usable_pages);
        let fork_size = (lsn == view.head.state.get_lsn()).then(|| view.get_fork_size(stripe.fork));
        drop(view);

        let mut builder = PageBuilder::new(stripe, blocks, lsn);
        builder.apply_version(&self.context, &version, &usable_pages)?;
        for frozen in frozen_layers.iter() {
            builder.apply_layer(&frozen.layer)?;
        }
        builder.apply_truncations(&truncations);
        for (block, lsn, range) in open_changes.changes {
            builder.apply_change(block, lsn, &open_changes.payloads[range])?;
        }

        for (index, page_id) in page_ids.enumerate() {
            let is_newest = cached_pages[index].as_ref().is_none_or(|old| old.lsn < lsn);
            if is_newest && builder.get_redo_count(index) >= MIN_CACHED_REDO_COUNT {
                let page = builder.pages[index];
                page_cache.insert(page_id, Arc::new(PageVersion { lsn, page }));
            }
        }
        Ok(PageRead {
            lsn,
            pages: builder.pages,
            fork_size,
        })
    }

    /// Returns the size at the highest applied LSN that is at most `max_lsn`. Block 0 of `fork`
    /// must be in this shard.
    pub(crate) fn read_fork_size(
        &self,
        fork: ForkId,
        max_lsn: Lsn,
    ) -> anyhow::Result<Option<BlockNumber>> {
        let view = self.view.read();
        let lsn = view.choose_read_lsn(max_lsn)?;
        let earlier_size = view.head.size_history.find_size(fork, lsn);
        let size = earlier_size.unwrap_or_else(|| view.get_fork_size(fork));
        if lsn >= self.load_lsn {
            return Ok(size);
        }
        let version = view.version.clone();
        drop(view);
        let bucket = &self.context.caches.bucket;
        Ok(find_published_size(bucket, version.get_manifest(), fork, lsn)?.unwrap_or(size))
    }
}

/// Changes of the open layer, copied so that redo runs without the shard's lock.
#[derive(Default)]
struct CopiedChanges {
    changes: Vec<(BlockNumber, Lsn, Range<usize>)>,
    payloads: Vec<u8>,
}

impl CopiedChanges {
    fn new(
        layer: &Layer,
        stripe: StripeId,
        first_block: BlockNumber,
        cached_pages: &[Option<&PageVersion>],
    ) -> CopiedChanges {
        let mut copy = CopiedChanges::default();
        for (cached, block) in cached_pages.iter().zip(first_block..) {
            let after_lsn = cached.map_or(Lsn::INVALID, |page| page.lsn);
            for (lsn, payload) in layer.list_changes(stripe, block, after_lsn) {
                let offset = copy.payloads.len();
                copy.payloads.extend_from_slice(payload);
                copy.changes.push((block, lsn, offset..copy.payloads.len()));
            }
        }
        copy
    }
}
