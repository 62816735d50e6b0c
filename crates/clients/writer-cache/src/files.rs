//! Reads and writes of cached pages. Nothing here calls PostgreSQL, and every failure is a miss.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Instant;

use lakeshared_disk::{measure_disk_space, write_with_writeback};
use lakeshared_storage_client::{ClientError, ReadPosition, StorageClient};
use lakeshared_types::{BlockNumber, ForkId, PAGE_SIZE, Page, PageId};
use nix::fcntl::{FcntlArg, FdFlag, PosixFadviseAdvice, fcntl, posix_fadvise};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::index::{
    ABSENT_TAG, CacheIndex, EXTENT_PAGE_COUNT, PagePosition, RESERVED_TAG, Region, compute_tag,
    split_into_extents,
};
use crate::memory::SharedWords;

/// In PostgreSQL's data directory.
pub const DIRECTORY_NAME: &str = "disk_cache";
/// As JSON: the descriptor of an inherited index, its [`CacheSize`], and its usable way count.
const INHERITANCE_VARIABLE: &str = "LAKESHARED_DISK_CACHE";
const EXTENT_BYTES: u64 = EXTENT_PAGE_COUNT as u64 * PAGE_SIZE as u64;
/// The kernel serializes the writes to one file.
const FILE_COUNT: usize = 8;
/// A truncation blocks the writes to its file, so it proceeds in steps.
const TRUNCATION_STEP_BYTES: u64 = 16 << 20;

/// Totals since the server started.
#[derive(Default)]
#[repr(C)]
pub struct Counters {
    pub hit_count: AtomicU64,
    pub miss_count: AtomicU64,
    pub write_count: AtomicU64,
    pub filled_page_count: AtomicU64,
    /// The time that hits and writes have taken.
    pub io_nanoseconds: AtomicU64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CacheSize {
    /// The value of `lakeshared.disk_cache_size`: MiB, or negative for half of the free space.
    pub(crate) setting: i32,
    pub(crate) slot_count: usize,
    /// The cache shrinks while its disk has less free space.
    pub(crate) reserve_bytes: u64,
}

impl CacheSize {
    /// Empties `directory` first. Returns `None` if no extent fits.
    pub fn compute(directory: &Path, setting: i32) -> io::Result<Option<CacheSize>> {
        for entry in std::fs::read_dir(directory).into_iter().flatten() {
            // A thread of an abandoned cache can still have the file open.
            let path = entry?.path();
            File::create(&path).and_then(|_| std::fs::remove_file(&path))?;
        }
        std::fs::create_dir_all(directory)?;
        let free_bytes = measure_disk_space(directory)?.free_bytes;
        let size_bytes = match u64::try_from(setting) {
            Ok(size_mib) => (size_mib << 20).min(free_bytes / 10 * 9),
            Err(_) => free_bytes / 2,
        };
        Ok((size_bytes >= EXTENT_BYTES).then_some(CacheSize {
            setting,
            slot_count: (size_bytes / EXTENT_BYTES) as usize,
            reserve_bytes: (free_bytes - size_bytes) / 4,
        }))
    }
}

pub struct CacheFiles {
    pub index: CacheIndex,
    pub(crate) size: CacheSize,
    pub(crate) directory: PathBuf,
    /// Only the process that fills the cache uses it. Its lock serializes the changes of slots.
    pub(crate) usable_way_count: Mutex<usize>,
    counters: SharedWords,
    files: Vec<Arc<File>>,
    /// The memory of `index`, if another program can inherit it.
    memory_file: Option<File>,
}

/// Consecutive pages of one extent, of which the absent ones have the reserved tag.
pub(crate) struct Reservation<'a> {
    cache: &'a CacheFiles,
    fork: ForkId,
    pub(crate) blocks: Range<BlockNumber>,
    positions: Range<PagePosition>,
}

/// Reservations of consecutive blocks.
pub struct ReservedRun<'a>(Vec<Reservation<'a>>);

impl CacheFiles {
    /// Forked processes share the result.
    pub fn create(directory: &Path, size: CacheSize) -> io::Result<CacheFiles> {
        CacheFiles::open_files(directory, size, None)
    }

    pub(crate) fn create_inheritable(directory: &Path, size: CacheSize) -> io::Result<CacheFiles> {
        let flags = nix::sys::memfd::MFdFlags::MFD_CLOEXEC;
        let memory_file = File::from(nix::sys::memfd::memfd_create(DIRECTORY_NAME, flags)?);
        let mut cache = CacheFiles::open_files(directory, size, Some(&memory_file))?;
        cache.memory_file = Some(memory_file);
        Ok(cache)
    }

    /// Lets the program of `command` call [`Self::open_inherited`] for a standby's cache.
    pub fn pass_to_command(&self, command: &mut Command) -> io::Result<()> {
        let file = self
            .memory_file
            .as_ref()
            .expect("the cache is inheritable")
            .try_clone()?;
        let value = (file.as_raw_fd(), self.size, *self.usable_way_count.lock());
        command.env(INHERITANCE_VARIABLE, serde_json::to_string(&value)?);
        let keep_open = move || Ok(fcntl(&file, FcntlArg::F_SETFD(FdFlag::empty())).map(drop)?);
        // SAFETY: the closure only makes a system call.
        unsafe { command.pre_exec(keep_open) };
        Ok(())
    }

    /// Returns `None` unless the parent process has passed a cache that was sized by `size_setting`.
    ///
    /// # Safety
    /// A process may call this only once.
    pub unsafe fn open_inherited(
        directory: &Path,
        size_setting: i32,
    ) -> io::Result<Option<CacheFiles>> {
        let Ok(json) = std::env::var(INHERITANCE_VARIABLE) else {
            return Ok(None);
        };
        let (descriptor, size, way_count): (RawFd, CacheSize, usize) = serde_json::from_str(&json)?;
        // SAFETY: the parent has left the descriptor open, and nothing else in this process owns it.
        let memory_file = unsafe { File::from_raw_fd(descriptor) };
        if size.setting != size_setting {
            return Ok(None);
        }
        let cache = CacheFiles::open_files(directory, size, Some(&memory_file))?;
        *cache.usable_way_count.lock() = way_count;
        Ok(Some(cache))
    }

    fn open_files(
        directory: &Path,
        size: CacheSize,
        memory_file: Option<&File>,
    ) -> io::Result<CacheFiles> {
        let open_file = |index: usize| {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false);
            let file = options.open(directory.join(index.to_string()))?;
            // All processes share this descriptor, so the kernel cannot detect a sequential read.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
            Ok(Arc::new(file))
        };
        let index = CacheIndex::map(size.slot_count, memory_file)?;
        Ok(CacheFiles {
            usable_way_count: Mutex::new(index.way_count),
            index,
            size,
            directory: directory.to_owned(),
            counters: SharedWords::map(size_of::<Counters>() / size_of::<u64>(), None)?,
            files: (0..FILE_COUNT).map(open_file).collect::<io::Result<_>>()?,
            memory_file: None,
        })
    }

    pub fn get_counters(&self) -> &Counters {
        // SAFETY: the structure consists of as many atomic words as the mapping.
        unsafe { &*self.counters.get_words().as_ptr().cast() }
    }

    /// Returns whether the files take no disk space.
    pub(crate) fn is_empty(&self) -> bool {
        (self.files.iter()).all(|file| file.metadata().is_ok_and(|metadata| metadata.len() == 0))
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

    pub fn contains_page(&self, id: PageId) -> bool {
        self.find_page(id).is_some()
    }

    /// Returns whether [`Self::write_page`] would store the page.
    pub fn has_slot(&self, id: PageId) -> bool {
        self.index.find_position(id).is_some()
    }

    fn measure_io(&self, transfer: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let start_time = Instant::now();
        let result = transfer();
        (self.get_counters().io_nanoseconds)
            .fetch_add(start_time.elapsed().as_nanos() as u64, Relaxed);
        result
    }

    /// Returns false on a miss, after which `page` has arbitrary content.
    pub fn read_page(&self, id: PageId, page: &mut Page) -> bool {
        if let Some((position, tag)) = self.find_page(id) {
            let (file, offset) = self.locate_page(position);
            if self.measure_io(|| file.read_exact_at(page, offset)).is_ok()
                && compute_tag(id, page) == tag
            {
                self.get_counters().hit_count.fetch_add(1, Relaxed);
                return true;
            }
            self.index.replace_tag(position, tag, ABSENT_TAG);
        }
        self.get_counters().miss_count.fetch_add(1, Relaxed);
        false
    }

    /// Makes the kernel read `blocks`, which are in one extent, in the background.
    pub fn start_read_ahead(&self, fork: ForkId, blocks: Range<BlockNumber>) {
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
    pub fn write_page(&self, id: PageId, copy_page: impl FnOnce() -> Page) {
        if let Some(position) = self.index.find_position(id) {
            let (page, (file, offset)) = (copy_page(), self.locate_page(position));
            self.index
                .get_tag(position)
                .store(compute_tag(id, &page), SeqCst);
            let _ = self.measure_io(|| file.write_all_at(&page, offset));
            self.get_counters().write_count.fetch_add(1, Relaxed);
        }
    }

    /// Admits the extents of `part`, one of the region's fill parts in a fork of `block_count` blocks,
    /// and reserves their absent pages. See `reserve_pages` for the caller's duties.
    pub fn reserve_part(
        &self,
        region: Region,
        part: Range<BlockNumber>,
        block_count: BlockNumber,
    ) -> Vec<ReservedRun<'_>> {
        let extent_count = region
            .get_blocks(block_count)
            .len()
            .div_ceil(EXTENT_PAGE_COUNT as usize);
        let mut runs: Vec<ReservedRun<'_>> = Vec::new();
        for blocks in split_into_extents(part.start..part.end.min(block_count)) {
            let first_page = region.fork.with_block(blocks.start);
            (self.index).admit_extent(
                first_page,
                extent_count as u64,
                *self.usable_way_count.lock(),
            );
            if let Some(reservation) = self.reserve_pages(region.fork, blocks) {
                match runs.last_mut() {
                    Some(run) if run.get_blocks().end == reservation.blocks.start => {
                        run.0.push(reservation)
                    }
                    _ => runs.push(ReservedRun(vec![reservation])),
                }
            }
        }
        runs
    }

    /// Reserves the absent ones of `blocks`, which are in one extent. The caller must look up their
    /// written LSNs afterwards, and be the only thread that reserves pages of this extent.
    pub(crate) fn reserve_pages(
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
    pub(crate) fn remove_way(&self, way: usize) -> io::Result<()> {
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

impl ReservedRun<'_> {
    pub fn get_blocks(&self) -> Range<BlockNumber> {
        self.0[0].blocks.start..self.0[self.0.len() - 1].blocks.end
    }

    pub fn fetch_pages(
        &self,
        client: &mut StorageClient,
        position: ReadPosition,
    ) -> Result<Vec<Page>, ClientError> {
        let mut pages = vec![[0; PAGE_SIZE]; self.get_blocks().len()];
        let first_page = self.0[0].fork.with_block(self.get_blocks().start);
        client.read_pages(
            first_page,
            &mut Vec::from_iter(&mut pages),
            position,
            &mut || {},
        )?;
        Ok(pages)
    }

    /// Stores those of `pages`, the result of [`Self::fetch_pages`], that are still reserved.
    pub fn store_pages(&self, pages: &[Page]) -> io::Result<()> {
        self.0.iter().try_for_each(|reservation| {
            let offset = reservation.blocks.start - self.get_blocks().start;
            reservation.store_pages(&pages[offset as usize..])
        })
    }
}

impl Reservation<'_> {
    /// Stores those of `pages` that are still reserved.
    pub(crate) fn store_pages(&self, pages: &[Page]) -> io::Result<()> {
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
                .get_counters()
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
