//! Reads and writes of cached pages. Nothing here calls PostgreSQL, and every failure is a miss.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Instant;

use lakeshared_disk::write_with_writeback;
use lakeshared_extension_ffi::shared_memory::share_value;
use lakeshared_types::{BlockNumber, ForkId, PAGE_SIZE, Page, PageId};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::index::{
    ABSENT_TAG, CacheIndex, EXTENT_PAGE_COUNT, PagePosition, RESERVED_TAG, compute_tag,
};

pub(super) const EXTENT_BYTES: u64 = EXTENT_PAGE_COUNT as u64 * PAGE_SIZE as u64;
/// The kernel serializes the writes to one file.
const FILE_COUNT: usize = 8;
/// A truncation blocks the writes to its file, so it proceeds in steps.
const TRUNCATION_STEP_BYTES: u64 = 16 << 20;

/// Totals since the server started.
#[derive(Default)]
pub(super) struct Counters {
    pub(super) hit_count: AtomicU64,
    pub(super) miss_count: AtomicU64,
    pub(super) write_count: AtomicU64,
    pub(super) filled_page_count: AtomicU64,
    /// The time that hits and writes have taken.
    pub(super) io_nanoseconds: AtomicU64,
}

pub(super) struct CacheFiles {
    pub(super) index: CacheIndex,
    pub(super) counters: &'static Counters,
    files: Vec<Arc<File>>,
}

/// Consecutive pages of one extent, of which the absent ones have the reserved tag.
pub(super) struct Reservation<'a> {
    cache: &'a CacheFiles,
    fork: ForkId,
    pub(super) blocks: Range<BlockNumber>,
    positions: Range<PagePosition>,
}

impl CacheFiles {
    pub(super) fn create(directory: &Path, slot_count: usize) -> io::Result<CacheFiles> {
        std::fs::create_dir_all(directory)?;
        let create_file = |index: usize| {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(true);
            let file = options.open(directory.join(index.to_string()))?;
            // All processes share this descriptor, so the kernel cannot detect a sequential read.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
            Ok(Arc::new(file))
        };
        Ok(CacheFiles {
            index: CacheIndex::create(slot_count)?,
            counters: share_value(Counters::default())?,
            files: (0..FILE_COUNT)
                .map(create_file)
                .collect::<io::Result<_>>()?,
        })
    }

    /// Each file holds its buckets' slots way by way, so a truncation frees the last ways.
    fn get_way_offset(&self, way: usize) -> u64 {
        (way * self.index.bucket_count.div_ceil(FILE_COUNT)) as u64 * EXTENT_BYTES
    }

    fn locate_page(&self, position: PagePosition) -> (&Arc<File>, u64) {
        let slot = position / EXTENT_PAGE_COUNT as usize;
        let (bucket, way) = (slot / self.index.way_count, slot % self.index.way_count);
        let offset = self.get_way_offset(way)
            + (bucket / FILE_COUNT) as u64 * EXTENT_BYTES
            + (position * PAGE_SIZE) as u64 % EXTENT_BYTES;
        (&self.files[bucket % FILE_COUNT], offset)
    }

    /// Returns the position and the tag of a cached page.
    fn find_page(&self, id: PageId) -> Option<(PagePosition, u32)> {
        let position = self.index.find_position(id)?;
        let tag = self.index.get_tag(position).load(SeqCst);
        (tag > RESERVED_TAG).then_some((position, tag))
    }

    pub(super) fn contains_page(&self, id: PageId) -> bool {
        self.find_page(id).is_some()
    }

    fn measure_io(&self, transfer: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let start_time = Instant::now();
        let result = transfer();
        (self.counters.io_nanoseconds).fetch_add(start_time.elapsed().as_nanos() as u64, Relaxed);
        result
    }

    /// Returns false on a miss, after which `page` has arbitrary content.
    pub(super) fn read_page(&self, id: PageId, page: &mut Page) -> bool {
        if let Some((position, tag)) = self.find_page(id) {
            let (file, offset) = self.locate_page(position);
            if self.measure_io(|| file.read_exact_at(page, offset)).is_ok()
                && compute_tag(id, page) == tag
            {
                self.counters.hit_count.fetch_add(1, Relaxed);
                return true;
            }
            self.index.replace_tag(position, tag, ABSENT_TAG);
        }
        self.counters.miss_count.fetch_add(1, Relaxed);
        false
    }

    /// Makes the kernel read `blocks`, which are in one extent, in the background.
    pub(super) fn start_read_ahead(&self, fork: ForkId, blocks: Range<BlockNumber>) {
        if let Some(position) = self.index.find_position(fork.with_block(blocks.start)) {
            let (file, offset) = self.locate_page(position);
            let (length, advice) = (
                blocks.len() * PAGE_SIZE,
                PosixFadviseAdvice::POSIX_FADV_WILLNEED,
            );
            let _ = posix_fadvise(file, offset as i64, length as i64, advice);
        }
    }

    /// Stores the result of `copy_page` if the extent has a slot. The page's written LSN must have
    /// advanced before the call.
    pub(super) fn write_page(&self, id: PageId, copy_page: impl FnOnce() -> Page) {
        if let Some(position) = self.index.find_position(id) {
            let (page, (file, offset)) = (copy_page(), self.locate_page(position));
            self.index
                .get_tag(position)
                .store(compute_tag(id, &page), SeqCst);
            let _ = self.measure_io(|| file.write_all_at(&page, offset));
            self.counters.write_count.fetch_add(1, Relaxed);
        }
    }

    /// Reserves the absent ones of `blocks`, which are in one extent. The caller must look up their
    /// written LSNs afterwards, and be the only thread that reserves pages of this extent.
    pub(super) fn reserve_pages(
        &self,
        fork: ForkId,
        blocks: Range<BlockNumber>,
    ) -> Option<Reservation<'_>> {
        let start = self.index.find_position(fork.with_block(blocks.start))?;
        let mut positions = (start..start + blocks.len())
            .filter(|&position| self.index.replace_tag(position, ABSENT_TAG, RESERVED_TAG));
        let first_position = positions.next()?;
        let end_position = positions.fold(first_position, usize::max) + 1;
        let get_block = |position: PagePosition| blocks.start + (position - start) as u32;
        Some(Reservation {
            cache: self,
            fork,
            blocks: get_block(first_position)..get_block(end_position),
            positions: first_position..end_position,
        })
    }

    /// Frees the disk space of `way`, which must be the last one in use.
    pub(super) fn remove_way(&self, way: usize) -> io::Result<()> {
        self.index.clear_way(way);
        let end_offset = self.get_way_offset(way);
        for file in &self.files {
            let mut length = file.metadata()?.len();
            while length > end_offset {
                length = length.saturating_sub(TRUNCATION_STEP_BYTES).max(end_offset);
                file.set_len(length)?;
            }
        }
        Ok(())
    }
}

impl Reservation<'_> {
    /// Stores those of `pages` that are still reserved.
    pub(super) fn store_pages(&self, pages: &[Page]) -> io::Result<()> {
        let (cache, start) = (self.cache, self.positions.start);
        let is_reserved =
            |index: &usize| cache.index.get_tag(start + index).load(SeqCst) == RESERVED_TAG;
        let indexes: Vec<usize> = (0..self.positions.len()).filter(is_reserved).collect();
        for run in indexes.chunk_by(|left, right| left + 1 == *right) {
            let (file, offset) = cache.locate_page(start + run[0]);
            write_with_writeback(file, offset, pages[run[0]..][..run.len()].as_flattened())?;
            for &index in run {
                let id = self.fork.with_block(self.blocks.start + index as u32);
                cache.index.replace_tag(
                    start + index,
                    RESERVED_TAG,
                    compute_tag(id, &pages[index]),
                );
            }
            cache
                .counters
                .filled_page_count
                .fetch_add(run.len() as u64, Relaxed);
        }
        Ok(())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        for position in self.positions.clone() {
            self.cache
                .index
                .replace_tag(position, RESERVED_TAG, ABSENT_TAG);
        }
    }
}
