//! Rebuilding of pages from an image and later changes.

use std::ops::Range;

use bytes::Bytes;
use lakeshared_lake::{LakeError, LogChunk, LogFile, ReadMode, Truncation, join_thread};
use lakeshared_pgformat::{BlockChange, redo};
use lakeshared_types::{BlockNumber, Lsn, PAGE_SIZE, Page, StripeId};

use crate::cache::{PageVersion, ReadCost};
use crate::context::Context;
use crate::head::FrozenLayer;
use crate::version::Version;

/// Bounds the memory for compressed changes.
const CHUNKS_PER_READ: usize = 2048;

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
        mode: ReadMode,
    ) -> anyhow::Result<ReadCost> {
        let (caches, stripe, target_lsn) = (&context.caches, self.stripe, self.target_lsn);
        let image = version.catalog.find_image(stripe, target_lsn);
        let image_lsn = image.map_or(Lsn::INVALID, |image| image.lsn);
        self.advance_progress(image_lsn);
        let newer_pages: Vec<(usize, &PageVersion)> = (cached_pages.iter().enumerate())
            .filter_map(|(index, page)| Some((index, page.filter(|page| page.lsn >= image_lsn)?)))
            .collect();
        for &(index, cached) in &newer_pages {
            self.progress[index].lsn = cached.lsn;
        }
        let (blocks, after_lsn) = (self.blocks.start..=self.blocks.end - 1, self.get_min_lsn());

        let fetch_chunks = |chunks: &[LogChunk<'_>]| -> Result<Vec<Bytes>, LakeError> {
            let extents = chunks
                .iter()
                .take(CHUNKS_PER_READ)
                .map(|chunk| chunk.get_extent());
            caches
                .files
                .fetch_extents(&extents.collect::<Vec<_>>(), mode)
        };
        let read_log = || {
            let indexes = version.find_log_files(stripe, after_lsn, target_lsn);
            let files: Vec<&LogFile> = version.open_log_files(caches, &indexes, mode)?;
            let chunks: Vec<_> = (files.iter())
                .flat_map(|file| {
                    file.list_block_chunks(stripe, blocks.clone(), after_lsn, target_lsn)
                })
                .collect();
            Ok::<_, LakeError>((fetch_chunks(&chunks)?, chunks, files))
        };
        let first_index = (self.blocks.start % context.shard_map.blocks_per_stripe) as usize;
        let mut read_image = || match image.filter(|_| newer_pages.len() < self.pages.len()) {
            Some(image) => {
                caches.read_image_pages(stripe, image, first_index, &mut self.pages, mode)
            }
            None => Ok(ReadCost::Low),
        };
        let (cost, (mut contents, chunks, files)) = match mode {
            ReadMode::Download { concurrency: 2.. } => std::thread::scope(|scope| {
                let log_thread = std::thread::Builder::new().spawn_scoped(scope, read_log);
                anyhow::Ok((
                    read_image()?,
                    log_thread.map_or_else(|_| read_log(), join_thread)?,
                ))
            })?,
            _ => (read_image()?, read_log()?),
        };

        for (index, cached) in newer_pages {
            self.pages[index] = cached.page;
        }
        for summary in files
            .iter()
            .filter_map(|file| file.get_stripe_summary(stripe))
        {
            self.apply_truncations(&summary.truncations);
        }
        for chunks in chunks.chunks(CHUNKS_PER_READ) {
            if contents.is_empty() {
                contents = fetch_chunks(chunks)?;
            }
            for (chunk, content) in chunks.iter().zip(contents.drain(..)) {
                lakeshared_types::yield_expired_slice();
                for change in chunk.decode_changes(&content, &blocks, after_lsn, target_lsn)? {
                    self.apply_change(change.block, change.lsn, &change.payload)?;
                }
            }
        }
        self.advance_progress(version.get_manifest().covered_lsn);
        Ok(cost)
    }

    pub(crate) fn apply_layer(&mut self, frozen: &FrozenLayer) -> anyhow::Result<()> {
        if let Some(file) = &frozen.spill_file {
            self.apply_truncations(file.get_truncations(self.stripe));
            let (blocks, after_lsn) = (self.blocks.start..=self.blocks.end - 1, self.get_min_lsn());
            for change in file.read_changes(self.stripe, blocks, after_lsn, self.target_lsn)? {
                self.apply_change(change.block, change.lsn, &change.payload)?;
            }
            return Ok(());
        }
        let layer = &frozen.layer;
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
