//! Sparse local files, their total size and their eviction.
//!
//! The file system's record of holes is the only index that survives a restart. It can be wrong
//! after a crash, so every reader verifies what it gets.

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, iter};

use foldhash::HashMap;
use lakeshared_disk::{measure_disk_space, write_with_writeback};
use nix::fcntl::{FallocateFlags, PosixFadviseAdvice, fallocate, posix_fadvise};
use nix::libc;
use nix::sys::resource::{Resource, getrlimit};
use nix::unistd::{Whence, lseek};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

/// Replaces `/` in local file names. Object names never contain it.
const LOCAL_SEPARATOR: &str = "+";
/// Ranges start and end on these boundaries or at the end of the file, as holes do.
const BLOCK_BYTES: u64 = 4096;
/// A smaller gap between two needed ranges is cached too, which saves a request.
const MIN_HOLE_BYTES: u64 = 32 << 10;
/// The cache leaves a twentieth of its disk free, but within these bounds.
const MIN_RESERVE_BYTES: u64 = 64 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// Space is freed in steps of this size, because a log node's sync waits behind the device's discard.
const MAX_FREED_BYTES: u64 = 2 << 20;
const MAX_OPEN_FILE_COUNT: u64 = 1 << 15;

/// The least recently used file of the lowest priority is evicted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CachePriority {
    /// Takes only space that nothing else needs.
    Low,
    /// Can be computed from other local files. It evicts only `Low` files.
    Derived,
    Normal,
    /// Is never evicted.
    Pinned,
}

impl CachePriority {
    fn can_evict(self, victim: CachePriority) -> bool {
        victim < self || (victim == self && matches!(self, Self::Low | Self::Normal))
    }
}

pub(super) enum LocalMiss {
    /// The file lacks the bytes, or was corrupt.
    Absent,
    /// The kernel's page cache lacks the bytes, or the file system cannot tell.
    WouldBlock,
}

struct LocalFile {
    /// A reader holds the lock during its I/O, so no range is freed under it.
    ranges: RwLock<RangeSet<u64>>,
    priority: Mutex<CachePriority>,
    creation_time: Instant,
    /// Nanoseconds from `CacheDirectory::open_time`.
    access_time: AtomicU64,
}

impl LocalFile {
    fn new(ranges: RangeSet<u64>, priority: CachePriority) -> Arc<LocalFile> {
        Arc::new(LocalFile {
            ranges: RwLock::new(ranges),
            priority: Mutex::new(priority),
            creation_time: Instant::now(),
            access_time: AtomicU64::new(0),
        })
    }
}

pub struct CacheDirectory {
    path: PathBuf,
    max_bytes: u64,
    open_time: Instant,
    files: RwLock<HashMap<String, Arc<LocalFile>>>,
    handles: quick_cache::sync::Cache<String, Arc<File>>,
    byte_count: AtomicU64,
    /// Held for each change of the disk. Reads of intact files never take it.
    change_lock: Mutex<()>,
}

impl CacheDirectory {
    pub(super) fn open(path: &Path, max_bytes: u64) -> io::Result<CacheDirectory> {
        fs::create_dir_all(path)?;
        let (mut files, mut byte_count) = (HashMap::default(), 0);
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let name = entry
                .file_name()
                .to_string_lossy()
                .replace(LOCAL_SEPARATOR, "/");
            let ranges = File::open(entry.path()).map(|file| list_data_ranges(&file));
            let ranges = ranges.unwrap_or_default();
            byte_count += count_bytes(ranges.iter().cloned());
            files.insert(name, LocalFile::new(ranges, CachePriority::Normal));
        }
        let (descriptor_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
        let handle_count = MAX_OPEN_FILE_COUNT.min(descriptor_limit / 4);
        let directory = CacheDirectory {
            path: path.to_owned(),
            max_bytes,
            open_time: Instant::now(),
            files: RwLock::new(files),
            handles: quick_cache::sync::Cache::new(handle_count as usize),
            byte_count: AtomicU64::new(byte_count),
            change_lock: Mutex::new(()),
        };
        directory.update_priorities(|name, _| {
            (name.ends_with(Self::DERIVED_SUFFIX)).then_some(CachePriority::Derived)
        });
        Ok(directory)
    }

    /// A file whose name ends with this has the priority `Derived` after a restart.
    pub const DERIVED_SUFFIX: &str = ".hydrated";

    pub(super) fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    /// Returns the configured capacity, or less if the disk is nearly full.
    pub fn measure_capacity(&self) -> u64 {
        let available_bytes = measure_disk_space(&self.path).map_or(0, |space| {
            let reserve_bytes = (space.size_bytes / 20).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
            (self.get_byte_count() + space.free_bytes).saturating_sub(reserve_bytes)
        });
        self.max_bytes.min(available_bytes)
    }

    pub fn contains_range(&self, name: &str, range: &Range<u64>) -> bool {
        range.is_empty()
            || (self.find_file(name)).is_some_and(|file| covers_range(&file.ranges.read(), range))
    }

    /// Returns what `parse_content` makes of the bytes in `range`, or `None` if they are absent.
    /// If `parse_content` rejects them, the file is removed.
    pub fn read_range<T>(
        &self,
        name: &str,
        range: Range<u64>,
        parse_content: impl FnOnce(Vec<u8>) -> Option<T>,
    ) -> Option<T> {
        self.read_ranges(name, iter::once(range), true, parse_content)
            .ok()
    }

    /// Like [`Self::read_range`], for the concatenation of `ranges`.
    pub(super) fn read_ranges<T>(
        &self,
        name: &str,
        ranges: impl Iterator<Item = Range<u64>> + Clone,
        may_block: bool,
        parse_content: impl FnOnce(Vec<u8>) -> Option<T>,
    ) -> Result<T, LocalMiss> {
        let result = self.access_ranges(name, ranges.clone(), |handle| {
            let (mut content, mut position) = (vec![0; count_bytes(ranges.clone()) as usize], 0);
            for range in ranges {
                let part = &mut content[position..][..(range.end - range.start) as usize];
                position += part.len();
                if may_block {
                    handle.read_exact_at(part, range.start)?;
                } else if !read_from_page_cache(handle, part, range.start) {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
            }
            Ok(content)
        });
        match result.ok_or(LocalMiss::Absent)?.map(parse_content) {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => tracing::warn!(name, "the cache file is corrupt; fetching it again"),
            Err(_) if !may_block => return Err(LocalMiss::WouldBlock),
            Err(error) => tracing::warn!(name, %error, "cannot read a cache file"),
        }
        self.remove_file(name);
        Err(LocalMiss::Absent)
    }

    /// Makes the kernel read `range` in the background.
    pub(super) fn start_read_ahead(&self, name: &str, range: Range<u64>) {
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        let advice = PosixFadviseAdvice::POSIX_FADV_WILLNEED;
        self.access_ranges(name, iter::once(range), |handle| {
            Ok(posix_fadvise(handle, offset, length, advice)?)
        });
    }

    fn access_ranges<T>(
        &self,
        name: &str,
        mut ranges: impl Iterator<Item = Range<u64>>,
        operation: impl FnOnce(&File) -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        let file = self.find_file(name)?;
        let stored_ranges = file.ranges.read();
        ranges
            .all(|range| covers_range(&stored_ranges, &range))
            .then(|| {
                self.record_access(&file);
                operation(&*self.open_handle(name)?)
            })
    }

    /// Returns the aligned parts of `ranges` that the file of `file_bytes` bytes lacks.
    pub(super) fn list_missing_ranges(
        &self,
        name: &str,
        file_bytes: u64,
        ranges: &[Range<u64>],
    ) -> RangeSet<u64> {
        let mut missing_ranges = align_ranges(ranges);
        missing_ranges.remove(file_bytes..u64::MAX);
        if let Some(file) = self.find_file(name) {
            (file.ranges.read().iter()).for_each(|range| missing_ranges.remove(range.clone()));
        }
        missing_ranges
    }

    /// Evicts files other than `name` until `byte_count` more bytes fit. Returns whether they do.
    pub fn free_space(&self, name: &str, byte_count: u64, priority: CachePriority) -> bool {
        let _change_guard = self.change_lock.lock();
        self.evict_files(name, byte_count, priority)
    }

    /// Stores `content` at `offset`, which must be block-aligned. Returns false if there is no space
    /// or the disk fails.
    pub fn write_range(
        &self,
        name: &str,
        offset: u64,
        content: &[u8],
        priority: CachePriority,
    ) -> bool {
        let range = offset..offset + content.len() as u64;
        let _change_guard = self.change_lock.lock();
        if self.contains_range(name, &range) {
            return true;
        } else if !self.evict_files(name, content.len() as u64, priority) {
            return false;
        }
        let file = (self.files.write().entry(name.to_owned()))
            .or_insert_with(|| LocalFile::new(RangeSet::new(), priority))
            .clone();
        self.record_access(&file);
        let result = (self.open_handle(name))
            .and_then(|handle| write_with_writeback(&handle, offset, content));
        if let Err(error) = result {
            tracing::warn!(name, %error, "cannot write a cache file");
            self.delete_file(name);
            return false;
        }
        let mut ranges = file.ranges.write();
        self.byte_count
            .fetch_add(count_bytes(ranges.gaps(&range)), Relaxed);
        ranges.insert(range);
        true
    }

    /// Frees the parts of the file that are not in `needed_ranges`.
    pub fn retain_ranges(&self, name: &str, needed_ranges: &[Range<u64>]) {
        let _change_guard = self.change_lock.lock();
        let Some(file) = self.find_file(name) else {
            return;
        };
        let mut holes = file.ranges.read().clone();
        align_ranges(needed_ranges)
            .into_iter()
            .for_each(|range| holes.remove(range));
        for hole in holes {
            let byte_count = hole.end - hole.start;
            file.ranges.write().remove(hole.clone());
            self.byte_count.fetch_sub(byte_count, Relaxed);
            if let Err(error) = self.punch_hole(name, hole) {
                tracing::warn!(name, %error, "cannot free a part of a cache file");
                return self.delete_file(name);
            }
        }
    }

    /// Sets each file's priority to what `get_priority` returns for its name and age, if anything.
    /// Then it evicts what exceeds the capacity.
    pub fn update_priorities(
        &self,
        get_priority: impl Fn(&str, Duration) -> Option<CachePriority>,
    ) {
        let _change_guard = self.change_lock.lock();
        for (name, file) in self.files.read().iter() {
            if let Some(priority) = get_priority(name, file.creation_time.elapsed()) {
                *file.priority.lock() = priority;
            }
        }
        self.evict_files("", 0, CachePriority::Pinned);
    }

    pub fn remove_file(&self, name: &str) {
        if self.find_file(name).is_some() {
            let _change_guard = self.change_lock.lock();
            self.delete_file(name);
        }
    }

    /// See [`Self::free_space`]. The caller holds `change_lock`.
    fn evict_files(&self, kept_name: &str, byte_count: u64, priority: CachePriority) -> bool {
        let Some(max_bytes) = self.measure_capacity().checked_sub(byte_count) else {
            return false;
        };
        if self.get_byte_count() <= max_bytes {
            return true;
        }
        let mut victims: Vec<_> = (self.files.read().iter())
            .map(|(name, file)| (*file.priority.lock(), file.access_time.load(Relaxed), name))
            .filter(|&(victim, _, name)| priority.can_evict(victim) && name != kept_name)
            .map(|(victim, access_time, name)| (victim, access_time, name.clone()))
            .collect();
        victims.sort_unstable();
        victims.iter().any(|(_, _, name)| {
            self.delete_file(name);
            self.get_byte_count() <= max_bytes
        })
    }

    /// The caller holds `change_lock`.
    fn delete_file(&self, name: &str) {
        let Some(file) = self.files.write().remove(name) else {
            return;
        };
        let ranges = std::mem::take(&mut *file.ranges.write());
        self.byte_count
            .fetch_sub(count_bytes(ranges.iter().cloned()), Relaxed);
        let end = ranges.last().map_or(0, |range| range.end);
        // After a failure, the removal frees the rest at once.
        let _ = self.punch_hole(name, MAX_FREED_BYTES..end);
        self.handles.remove(name);
        if let Err(error) = fs::remove_file(self.get_local_path(name))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(name, %error, "cannot delete a cache file");
        }
    }

    fn punch_hole(&self, name: &str, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        for start in range.clone().step_by(MAX_FREED_BYTES as usize) {
            let length = (range.end - start)
                .next_multiple_of(BLOCK_BYTES)
                .min(MAX_FREED_BYTES);
            fallocate(self.open_handle(name)?, flags, start as i64, length as i64)?;
        }
        Ok(())
    }

    fn find_file(&self, name: &str) -> Option<Arc<LocalFile>> {
        self.files.read().get(name).cloned()
    }

    fn record_access(&self, file: &LocalFile) {
        let access_time = self.open_time.elapsed().as_nanos() as u64;
        file.access_time.store(access_time, Relaxed);
    }

    fn open_handle(&self, name: &str) -> io::Result<Arc<File>> {
        self.handles.get_or_insert_with(name, || {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false);
            let handle = options.open(self.get_local_path(name))?;
            // Reads are small and scattered, so the kernel's read-ahead would waste bandwidth.
            posix_fadvise(&handle, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
            Ok(Arc::new(handle))
        })
    }

    fn get_local_path(&self, name: &str) -> PathBuf {
        self.path.join(name.replace('/', LOCAL_SEPARATOR))
    }
}

/// Returns whether it filled `buffer` without waiting for the device.
fn read_from_page_cache(file: &File, buffer: &mut [u8], offset: u64) -> bool {
    let vector = libc::iovec {
        iov_base: buffer.as_mut_ptr().cast(),
        iov_len: buffer.len(),
    };
    // SAFETY: `vector` describes `buffer`, and both outlive the call.
    let byte_count = unsafe {
        libc::preadv2(
            file.as_raw_fd(),
            &vector,
            1,
            offset as i64,
            libc::RWF_NOWAIT,
        )
    };
    byte_count == buffer.len() as isize
}

/// An empty `range` is covered if the byte at its start is.
fn covers_range(ranges: &RangeSet<u64>, range: &Range<u64>) -> bool {
    (ranges.get(&range.start)).is_some_and(|stored| range.end <= stored.end)
}

fn count_bytes(ranges: impl Iterator<Item = Range<u64>>) -> u64 {
    ranges.map(|range| range.end - range.start).sum()
}

/// Extends `ranges` to block boundaries, and closes the small gaps between them.
fn align_ranges(ranges: &[Range<u64>]) -> RangeSet<u64> {
    let padded_ranges: RangeSet<u64> = (ranges.iter().filter(|range| !range.is_empty()))
        .map(|range| {
            let end = range.end.next_multiple_of(BLOCK_BYTES);
            range.start - range.start % BLOCK_BYTES..end + MIN_HOLE_BYTES
        })
        .collect();
    let remove_padding = |range: Range<u64>| range.start..range.end - MIN_HOLE_BYTES;
    padded_ranges.into_iter().map(remove_padding).collect()
}

fn list_data_ranges(file: &File) -> RangeSet<u64> {
    let (mut ranges, mut offset) = (RangeSet::new(), 0);
    while let Ok(start) = lseek(file, offset, Whence::SeekData)
        && let Ok(end) = lseek(file, start, Whence::SeekHole)
        && start < end
    {
        ranges.insert(start as u64..end as u64);
        offset = end;
    }
    ranges
}
