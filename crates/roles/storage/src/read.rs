//! Reads of pages and fork sizes at an LSN.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_lake::{ReadMode, Truncation};
use lakeshared_storage_client::StorageError;
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, Page, StripeId};

use crate::cache::{PageVersion, ReadCost};
use crate::context::Context;
use crate::head::FrozenLayer;
use crate::history::{load_state_at, read_earlier_version, resolve_visibility};
use crate::layer::Layer;
use crate::rebuild::PageBuilder;
use crate::shard::{Shard, ShardView};
use crate::state_files::find_published_size;
use crate::version::Version;

/// A rebuilt page is cached if it took at least this many changes. So is a page that was
/// decoded or downloaded for itself alone.
const MIN_CACHED_REDO_COUNT: u32 = 16;

/// What a read needs from the shard's memory. Finishing it takes none of the shard's locks.
pub(crate) struct PageRead {
    pub(crate) lsn: Lsn,
    /// The fork's size at the applied LSN, if the read is at that LSN.
    pub(crate) fork_size: Option<Option<BlockNumber>>,
    pub(crate) stripe: StripeId,
    pub(crate) blocks: Range<BlockNumber>,
    /// See [`lakeshared_storage_client::ReadPosition::resolves_visibility`].
    pub(crate) resolves_visibility: bool,
    version: Arc<Version>,
    frozen_layers: Arc<Vec<Arc<FrozenLayer>>>,
    cached_pages: Vec<Option<Arc<PageVersion>>>,
    truncations: Vec<Truncation>,
    open_changes: CopiedChanges,
}

impl PageRead {
    fn list_usable_pages(&self) -> Vec<Option<&PageVersion>> {
        // The changes after an older cached page may have been dropped.
        let usable_lsns = self.version.get_manifest().gc.history_floor..=self.lsn;
        (self.cached_pages.iter())
            .map(|cached| {
                cached
                    .as_deref()
                    .filter(|page| usable_lsns.contains(&page.lsn))
            })
            .collect()
    }

    /// A block that does not exist is zero.
    pub(crate) fn build_pages(
        &self,
        context: &Context,
        mode: ReadMode,
    ) -> anyhow::Result<Vec<Page>> {
        let mut pages = if self.is_archived() {
            read_earlier_version(
                context,
                self.version.get_manifest(),
                self.lsn,
                mode,
                |version| {
                    let mut builder = PageBuilder::new(self.stripe, self.blocks.clone(), self.lsn);
                    builder.apply_version(context, version, &[], mode)?;
                    Ok(builder.pages)
                },
            )?
        } else {
            self.build_recent_pages(context, mode)?
        };
        if self.resolves_visibility && self.stripe.fork.fork == Fork::Main {
            let state = load_state_at(context, self.version.get_manifest().shard, self.lsn, mode)?;
            pages
                .iter_mut()
                .try_for_each(|page| resolve_visibility(&state, page))?;
        }
        Ok(pages)
    }

    /// Returns whether the read needs an archive or a snapshot instead of the current manifest.
    pub(crate) fn is_archived(&self) -> bool {
        self.lsn < self.version.get_manifest().gc.history_floor
    }

    fn build_recent_pages(&self, context: &Context, mode: ReadMode) -> anyhow::Result<Vec<Page>> {
        let lsn = self.lsn;
        let mut builder = PageBuilder::new(self.stripe, self.blocks.clone(), lsn);
        let cost =
            builder.apply_version(context, &self.version, &self.list_usable_pages(), mode)?;
        for frozen in self.frozen_layers.iter() {
            builder.apply_layer(frozen)?;
        }
        builder.apply_truncations(&self.truncations);
        for (block, lsn, range) in self.open_changes.changes.iter().cloned() {
            builder.apply_change(block, lsn, &self.open_changes.payloads[range])?;
        }

        let is_expensive = cost == ReadCost::High && self.blocks.len() == 1;
        for (index, block) in self.blocks.clone().enumerate() {
            let is_newest = self.cached_pages[index]
                .as_ref()
                .is_none_or(|old| old.lsn < lsn);
            if is_newest && (is_expensive || builder.get_redo_count(index) >= MIN_CACHED_REDO_COUNT)
            {
                let (page_id, page) = (self.stripe.fork.with_block(block), builder.pages[index]);
                context
                    .caches
                    .pages
                    .insert(page_id, Arc::new(PageVersion { lsn, page }));
            }
        }
        Ok(builder.pages)
    }
}

impl ShardView {
    /// Returns the lower of `applied_lsn` and `max_lsn`.
    fn choose_read_lsn(&self, applied_lsn: Lsn, max_lsn: Lsn) -> Result<Lsn, StorageError> {
        let lsn = max_lsn.min(applied_lsn);
        let horizon = self.version.get_manifest().gc.history_floor;
        if lsn < horizon.min(max_lsn) {
            let message = format!("the applied LSN {lsn} is below the retained history");
            return Err(StorageError::NotReady(message));
        }
        Ok(lsn)
    }
}

impl Shard {
    /// Begins a read of `blocks` of `stripe` at the highest applied LSN that is at most `max_lsn`.
    pub(crate) fn begin_read(
        &self,
        stripe: StripeId,
        blocks: Range<BlockNumber>,
        max_lsn: Lsn,
    ) -> Result<PageRead, StorageError> {
        let get_cached_page = |block| {
            self.context
                .caches
                .pages
                .get(&stripe.fork.with_block(block))
        };
        let cached_pages = blocks.clone().map(get_cached_page).collect();
        let (applied_lsn, fork_size) = self.get_fork_size(stripe.fork);
        let view = self.view.read();
        let (lsn, open_layer) = (
            view.choose_read_lsn(applied_lsn, max_lsn)?,
            &view.open_layer,
        );
        let mut read = PageRead {
            lsn,
            fork_size: (lsn == applied_lsn).then_some(fork_size),
            stripe,
            blocks,
            resolves_visibility: false,
            version: view.version.clone(),
            frozen_layers: view.frozen_layers.clone(),
            cached_pages,
            truncations: open_layer.get_truncations(stripe).to_vec(),
            open_changes: CopiedChanges::default(),
        };
        read.open_changes = CopiedChanges::new(
            open_layer,
            stripe,
            read.blocks.start,
            &read.list_usable_pages(),
        );
        Ok(read)
    }

    /// The history shard must have published `lsn`.
    pub(crate) fn read_archived_fork_size(
        &self,
        fork: ForkId,
        lsn: Lsn,
    ) -> anyhow::Result<Option<BlockNumber>> {
        let state = load_state_at(
            &self.context,
            self.id,
            lsn,
            self.context.get_download_mode(),
        )?;
        Ok(state.get_fork(fork).map(|fork| fork.block_count))
    }

    /// Returns the size at the highest applied LSN that is at most `max_lsn`. Block 0 of `fork`
    /// must be in this shard.
    pub(crate) fn read_fork_size(
        &self,
        fork: ForkId,
        max_lsn: Lsn,
    ) -> anyhow::Result<Option<BlockNumber>> {
        let (applied_lsn, applied_size) = self.get_fork_size(fork);
        let view = self.view.read();
        let lsn = view.choose_read_lsn(applied_lsn, max_lsn)?;
        if lsn < view.version.get_manifest().gc.history_floor {
            drop(view);
            return self.read_archived_fork_size(fork, lsn);
        }
        let earlier_size = view.size_history.find_size(fork, lsn);
        let size = earlier_size.unwrap_or(applied_size);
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
        let mut changes = Vec::new();
        for (cached, block) in cached_pages.iter().zip(first_block..) {
            let after_lsn = cached.map_or(Lsn::INVALID, |page| page.lsn);
            let block_changes = layer.list_changes(stripe, block, after_lsn).into_iter();
            changes.extend(block_changes.map(|(lsn, payload)| (block, lsn, payload)));
        }
        let mut payloads =
            Vec::with_capacity(changes.iter().map(|(.., payload)| payload.len()).sum());
        let copy_payload = |(block, lsn, payload)| {
            let offset = payloads.len();
            payloads.extend_from_slice(payload);
            (block, lsn, offset..payloads.len())
        };
        CopiedChanges {
            changes: changes.into_iter().map(copy_payload).collect(),
            payloads,
        }
    }
}
