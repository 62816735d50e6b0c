//! A size-bounded cache of objects, or of byte ranges of them, on local disk.
//!
//! Files are not synced and survive restarts. That is safe because each read is verified against
//! a checksum that the manifest vouches for.

mod directory;
mod spans;

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lakeshared_bucket::Bucket;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, GuardResult};

use crate::{Extent, FileRef, LakeError};
use directory::LocalMiss;
pub use directory::{CacheDirectory, CachePriority};
use spans::{Span, list_download_spans, list_spans, split_spans};

/// One system call reads extents that are at most this far apart.
const MAX_LOCAL_GAP_BYTES: u64 = 2048;
const RECENT_DOWNLOAD_BYTES: u64 = 32 << 20;
const ESTIMATED_DOWNLOAD_COUNT: usize = 1024;
/// Bounds the memory of one request that fills the cache.
const MAX_FILL_REQUEST_BYTES: usize = 16 << 20;

/// Where a read may get its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// The read fails with [`LakeError::NotCached`] instead of waiting for the object store.
    CacheOnly,
    /// What the disk lacks is downloaded by ranges, with this many concurrent requests.
    Download { concurrency: usize },
}

#[derive(Clone)]
struct ByteWeighter;

impl<K> Weighter<K, Bytes> for ByteWeighter {
    fn weight(&self, _: &K, content: &Bytes) -> u64 {
        content.len() as u64 + 256
    }
}

/// Clones share one cache.
#[derive(Clone)]
pub struct FileCache(Arc<CacheState>);

struct CacheState {
    bucket: Bucket,
    directory: CacheDirectory,
    /// One lock for each file that is being filled, so that concurrent callers share the download.
    fill_locks: Mutex<HashMap<String, Arc<Mutex<()>>>>,
    /// Lets concurrent and repeated reads of one range share a request.
    recent_downloads: Cache<(String, Range<u64>), Bytes, ByteWeighter>,
    downloaded_bytes: AtomicU64,
}

impl FileCache {
    /// Creates `directory` if needed, and adopts the files in it. Nothing else may use it.
    pub fn open(
        bucket: Bucket,
        directory: &Path,
        capacity_bytes: u64,
    ) -> Result<FileCache, LakeError> {
        let path = directory.to_owned();
        let directory = CacheDirectory::open(directory, capacity_bytes)
            .map_err(|cause| LakeError::Cache { path, cause })?;
        Ok(FileCache(Arc::new(CacheState {
            bucket,
            directory,
            fill_locks: Mutex::default(),
            recent_downloads: Cache::with_weighter(
                ESTIMATED_DOWNLOAD_COUNT,
                RECENT_DOWNLOAD_BYTES,
                ByteWeighter,
            ),
            downloaded_bytes: AtomicU64::new(0),
        })))
    }

    /// Returns the local files, which have the names of their objects.
    pub fn get_local_files(&self) -> &CacheDirectory {
        &self.0.directory
    }

    pub fn get_directory(&self) -> &Path {
        self.0.directory.get_path()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.directory.get_byte_count()
    }

    /// Returns the total since the cache was opened.
    pub fn get_downloaded_bytes(&self) -> u64 {
        self.0.downloaded_bytes.load(Ordering::Relaxed)
    }

    pub fn read_file(&self, file: &FileRef) -> Result<Bytes, LakeError> {
        self.read_extent(file, file.get_whole_extent())
    }

    /// Returns verified bytes. It downloads the whole file if the local copy is absent or corrupt.
    pub fn read_extent(&self, file: &FileRef, extent: Extent) -> Result<Bytes, LakeError> {
        check_bounds(file, extent)?;
        if let Some(content) = self.read_local_extent(file, extent) {
            return Ok(content);
        }
        let fill_lock = self.get_fill_lock(&file.name);
        let _fill_guard = fill_lock.lock();
        if let Some(content) = self.read_local_extent(file, extent) {
            return Ok(content);
        }
        let content = file.download_content(&self.0.bucket)?;
        (self.0.downloaded_bytes).fetch_add(file.byte_count, Ordering::Relaxed);
        self.insert_file(file, &content);
        let span = Span {
            file,
            range: 0..file.byte_count,
            extents: &[(file, extent)],
        };
        Ok(split_spans(&[span], content)?.remove(0))
    }

    /// Like `read_extent`, but requests only `extent` if it is not cached.
    pub fn fetch_extent(&self, file: &FileRef, extent: Extent) -> Result<Bytes, LakeError> {
        let mode = ReadMode::Download { concurrency: 1 };
        Ok(self.fetch_extents(&[(file, extent)], mode)?.remove(0))
    }

    /// Returns `None` unless the local copy yields the expected bytes.
    pub fn read_local_extent(&self, file: &FileRef, extent: Extent) -> Option<Bytes> {
        let result = self.fetch_extents(&[(file, extent)], ReadMode::CacheOnly);
        result.ok()?.pop()
    }

    /// Returns the verified bytes of each of `extents`, and stores nothing on disk. Neighbors in
    /// `extents` that are close to each other in a file share a read or a request.
    pub fn fetch_extents(
        &self,
        extents: &[(&FileRef, Extent)],
        mode: ReadMode,
    ) -> Result<Vec<Bytes>, LakeError> {
        (extents.iter()).try_for_each(|&(file, extent)| check_bounds(file, extent))?;
        let spans = list_spans(extents, MAX_LOCAL_GAP_BYTES);
        let (mut contents, mut missing_extents) = (Vec::with_capacity(extents.len()), Vec::new());
        // Reads that would wait for the device are first announced to the kernel, so that they overlap.
        let mut may_block = spans.len() == 1;
        let (directory, mut remaining_spans) = (&self.0.directory, &spans[..]);
        let mut max_span_count = usize::MAX;
        while let Some(file_spans) =
            (remaining_spans.chunk_by(|left, right| std::ptr::eq(left.file, right.file))).next()
        {
            let file_spans = &file_spans[..file_spans.len().min(max_span_count)];
            let ranges = file_spans.iter().map(|span| span.range.clone());
            let parse = |content: Vec<u8>| split_spans(file_spans, content.into()).ok();
            match directory.read_ranges(&file_spans[0].file.name, ranges, may_block, parse) {
                Ok(parts) => contents.extend(parts.into_iter().map(Some)),
                Err(LocalMiss::WouldBlock) => {
                    for span in remaining_spans {
                        directory.start_read_ahead(&span.file.name, span.range.clone());
                    }
                    may_block = true;
                    continue;
                }
                Err(LocalMiss::Absent) if mode == ReadMode::CacheOnly => {
                    return Err(LakeError::NotCached);
                }
                Err(LocalMiss::Absent) if file_spans.len() > 1 => {
                    // The disk can have some of the spans.
                    max_span_count = 1;
                    continue;
                }
                Err(LocalMiss::Absent) => {
                    contents.extend(file_spans[0].extents.iter().map(|_| None));
                    missing_extents.extend_from_slice(file_spans[0].extents);
                }
            }
            remaining_spans = &remaining_spans[file_spans.len()..];
        }
        let mut downloads = Vec::new();
        if let ReadMode::Download { concurrency } = mode
            && !missing_extents.is_empty()
        {
            downloads = self.download_spans(&list_download_spans(&missing_extents), concurrency)?;
        }
        let mut downloads = downloads.into_iter();
        let fill_content = |content: Option<Bytes>| content.or_else(|| downloads.next());
        Ok(contents.into_iter().filter_map(fill_content).collect())
    }

    /// Returns the verified bytes of each extent. Concurrent callers share the request of a span.
    fn download_spans(
        &self,
        spans: &[Span<'_>],
        concurrency: usize,
    ) -> Result<Vec<Bytes>, LakeError> {
        let recent_downloads = &self.0.recent_downloads;
        let keys: Vec<_> = spans
            .iter()
            .map(|span| (span.file.name.clone(), span.range.clone()))
            .collect();
        // Waiting for another caller while holding a guard could deadlock, so that is left until later.
        let (mut contents, mut guards) = (vec![None; spans.len()], Vec::new());
        for (index, key) in keys.iter().enumerate() {
            match recent_downloads.get_value_or_guard(key, Some(Duration::ZERO)) {
                GuardResult::Value(content) => contents[index] = Some(content),
                GuardResult::Guard(guard) => guards.push((index, guard)),
                GuardResult::Timeout => {}
            }
        }
        let ranges = guards
            .iter()
            .map(|&(index, _)| (&*keys[index].0, keys[index].1.clone()));
        let downloads = self.0.bucket.get_ranges(ranges, concurrency)?;
        for ((index, guard), content) in guards.into_iter().zip(downloads) {
            (self.0.downloaded_bytes).fetch_add(content.len() as u64, Ordering::Relaxed);
            // It fails only if the entry was removed meanwhile.
            let _ = guard.insert(content.clone());
            contents[index] = Some(content);
        }
        let mut parts = Vec::new();
        for ((span, key), content) in spans.chunks(1).zip(&keys).zip(contents) {
            let download = || self.download_range(span[0].file, key.1.clone());
            let fetch_parts = |content: Option<Bytes>| {
                let content = content
                    .map_or_else(|| recent_downloads.get_or_insert_with(key, download), Ok)?;
                split_spans(span, content).inspect_err(|_| drop(recent_downloads.remove(key)))
            };
            parts.extend(match fetch_parts(content) {
                // The second attempt covers corruption in transit.
                Err(LakeError::Corrupt { .. }) => fetch_parts(None)?,
                result => result?,
            });
        }
        Ok(parts)
    }

    fn download_range(&self, file: &FileRef, range: Range<u64>) -> Result<Bytes, LakeError> {
        let content = self.0.bucket.get_range(&file.name, range)?;
        (self.0.downloaded_bytes).fetch_add(content.len() as u64, Ordering::Relaxed);
        Ok(content)
    }

    /// Stores the parts of `ranges` that the disk lacks, unverified. Returns false if there is no
    /// space for them.
    pub fn fill_ranges(
        &self,
        file: &FileRef,
        ranges: &[Range<u64>],
        priority: CachePriority,
    ) -> Result<bool, LakeError> {
        let (directory, fill_lock) = (&self.0.directory, self.get_fill_lock(&file.name));
        let _fill_guard = fill_lock.lock();
        for gap in directory.list_missing_ranges(&file.name, file.byte_count, ranges) {
            for start in gap.clone().step_by(MAX_FILL_REQUEST_BYTES) {
                let end = gap.end.min(start + MAX_FILL_REQUEST_BYTES as u64);
                if !directory.free_space(&file.name, end - start, priority) {
                    return Ok(false);
                }
                let content = self.download_range(file, start..end)?;
                if !directory.write_range(&file.name, start, &content, priority) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Stores a file that the caller has, such as one that it just uploaded. If there is no space
    /// or the disk fails, reads go to the object store.
    pub fn insert_file(&self, file: &FileRef, content: &[u8]) {
        (self.0.directory).write_range(&file.name, 0, content, CachePriority::Normal);
    }

    /// Frees the space of a file that is no longer needed.
    pub fn remove_file(&self, name: &str) {
        self.0.directory.remove_file(name);
    }

    /// Returns the lock that is held while the local file `name` is produced.
    pub fn get_fill_lock(&self, name: &str) -> Arc<Mutex<()>> {
        let mut locks = self.0.fill_locks.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(name.to_owned()).or_default().clone()
    }
}

fn check_bounds(file: &FileRef, extent: Extent) -> Result<(), LakeError> {
    let end = extent.get_range().end;
    if end > file.byte_count {
        let message = format!("an extent ends at {end}, after the file");
        return Err(LakeError::report_corruption(&file.name, message));
    }
    Ok(())
}
