//! Rebuilding of pages from an image and later changes.

use std::ops::Range;

use lakeshared_lake::{LogFile, Truncation};
use lakeshared_pgformat::{BlockChange, redo};
use lakeshared_types::{BlockNumber, Lsn, PAGE_SIZE, Page, StripeId};

use crate::cache::PageVersion;
use crate::context::Context;
use crate::layer::Layer;
use crate::version::Version;

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The page has every change at or below this LSN.
    lsn: Lsn,
    redo_count: u32,
}

/// Consecutive pages of one stripe on their way to `target_lsn`. Sources must be applied oldest
/// first. They can overlap, because each page skips what it already has.
pub(crate) struct PageBuilder {
    stripe: StripeId,
    blocks: Range<BlockNumber>,
    target_lsn: Lsn,
    progress: Vec<Progress>,
    pub(crate) pages: Vec<Page>,
}

impl PageBuilder {
    pub(crate) fn new(
        stripe: StripeId,
        blocks: Range<BlockNumber>,
        target_lsn: Lsn,
    ) -> PageBuilder {
        PageBuilder {
            stripe,
            target_lsn,
            progress: vec![Progress::default(); blocks.len()],
            pages: vec![[0; PAGE_SIZE]; blocks.len()],
            blocks,
        }
    }

    pub(crate) fn get_redo_count(&self, index: usize) -> u32 {
        self.progress[index].redo_count
    }

    /// Brings the pages to the manifest's covered LSN, or to the target if that is lower.
    /// `cached_pages` is empty, or has for each page a version in the manifest's history.
    pub(crate) fn apply_version(
        &mut self,
        context: &Context,
        version: &Version,
        cached_pages: &[Option<&PageVersion>],
    ) -> anyhow::Result<()> {
        if let Some(image) = version.catalog.find_image(self.stripe, self.target_lsn) {
            let is_newer =
                |page: &Option<&PageVersion>| page.is_some_and(|page| page.lsn >= image.lsn);
            if cached_pages.is_empty() || !cached_pages.iter().all(is_newer) {
                let first_index =
                    (self.blocks.start % context.shard_map.blocks_per_stripe) as usize;
                let caches = &context.caches;
                caches.read_image_pages(self.stripe, image, first_index, &mut self.pages)?;
            }
            self.advance_progress(image.lsn);
        }
        for (index, cached) in cached_pages.iter().enumerate() {
            if let Some(cached) = cached.filter(|cached| cached.lsn >= self.progress[index].lsn) {
                self.pages[index] = cached.page;
                self.progress[index].lsn = cached.lsn;
            }
        }
        let indexes = version.find_log_files(self.stripe, self.get_min_lsn(), self.target_lsn);
        for file in version.open_log_files(&context.caches, &indexes, context.io_concurrency)? {
            self.apply_log_file(file)?;
        }
        self.advance_progress(version.get_manifest().covered_lsn);
        Ok(())
    }

    fn apply_log_file(&mut self, file: &LogFile) -> anyhow::Result<()> {
        let (stripe, target_lsn) = (self.stripe, self.target_lsn);
        if let Some(summary) = file.get_stripe_summary(stripe) {
            self.apply_truncations(&summary.truncations);
        }
        let blocks = self.blocks.start..=self.blocks.end - 1;
        for change in file.iterate_block_changes(stripe, blocks, self.get_min_lsn(), target_lsn) {
            let change = change?;
            self.apply_change(change.block, change.lsn, &change.payload)?;
        }
        Ok(())
    }

    pub(crate) fn apply_layer(&mut self, layer: &Layer) -> anyhow::Result<()> {
        self.apply_truncations(layer.get_truncations(self.stripe));
        for (index, block) in self.blocks.clone().enumerate() {
            for (lsn, payload) in layer.list_changes(self.stripe, block, self.progress[index].lsn) {
                self.apply_change(block, lsn, payload)?;
            }
        }
        Ok(())
    }

    /// A source's truncations come before its changes: a truncated page skips the earlier ones.
    pub(crate) fn apply_truncations(&mut self, truncations: &[Truncation]) {
        for truncation in truncations
            .iter()
            .filter(|item| item.lsn <= self.target_lsn)
        {
            let kept_count = truncation.block_count.saturating_sub(self.blocks.start) as usize;
            let pages = self.pages.iter_mut().zip(&mut self.progress);
            for (page, progress) in pages.skip(kept_count) {
                if progress.lsn < truncation.lsn {
                    page.fill(0);
                    progress.lsn = truncation.lsn;
                }
            }
        }
    }

    pub(crate) fn apply_change(
        &mut self,
        block: BlockNumber,
        lsn: Lsn,
        payload: &[u8],
    ) -> anyhow::Result<()> {
        if !self.blocks.contains(&block) || lsn > self.target_lsn {
            return Ok(());
        }
        let index = (block - self.blocks.start) as usize;
        let progress = &mut self.progress[index];
        if lsn > progress.lsn {
            let change = BlockChange::decode(self.stripe.fork.with_block(block), lsn, payload)?;
            redo(&mut self.pages[index], &change)?;
            progress.lsn = lsn;
            progress.redo_count += 1;
        }
        Ok(())
    }

    fn get_min_lsn(&self) -> Lsn {
        let lsns = self.progress.iter().map(|progress| progress.lsn);
        lsns.min().unwrap_or(Lsn::MAX)
    }

    fn advance_progress(&mut self, lsn: Lsn) {
        for progress in &mut self.progress {
            progress.lsn = progress.lsn.max(lsn);
        }
    }
}
