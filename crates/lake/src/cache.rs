//! A size-bounded cache of whole files on local disk.
//!
//! Files are not synced and survive restarts. That is safe because each read is verified against
//! a checksum that the manifest vouches for.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lakeshared_bucket::Bucket;
use parking_lot::{Mutex, MutexGuard};

use crate::{Extent, FileRef, LakeError};

const MAX_OPEN_FILES: usize = 256;

/// Replaces `/` in local file names. Object names never contain it.
const LOCAL_SEPARATOR: &str = "+";

/// Clones share one cache. It evicts the least recently read file.
#[derive(Clone)]
pub struct FileCache(Arc<CacheState>);

struct CacheState {
    bucket: Bucket,
    directory: PathBuf,
    capacity_bytes: u64,
    index: Mutex<CacheIndex>,
    open_files: quick_cache::sync::Cache<String, Arc<File>>,
    /// One lock for each download in progress, so that concurrent readers share it.
    download_locks: Mutex<HashMap<String, Arc<Mutex<()>>>>,
}

#[derive(Default)]
struct CacheIndex {
    entries: HashMap<String, CacheEntry>,
    byte_count: u64,
    access_count: u64,
}

struct CacheEntry {
    byte_count: u64,
    last_access: u64,
}

impl CacheIndex {
    fn insert_entry(&mut self, name: String, byte_count: u64) {
        self.access_count += 1;
        self.byte_count += byte_count;
        let entry = CacheEntry {
            byte_count,
            last_access: self.access_count,
        };
        if let Some(replaced) = self.entries.insert(name, entry) {
            self.byte_count -= replaced.byte_count;
        }
    }

    /// Returns whether the file is cached.
    fn record_access(&mut self, name: &str) -> bool {
        self.access_count += 1;
        let entry = self.entries.get_mut(name);
        entry
            .map(|entry| entry.last_access = self.access_count)
            .is_some()
    }

    fn find_least_recent_name(&self) -> Option<String> {
        let entries = self.entries.iter();
        let (name, _) = entries.min_by_key(|(_, entry)| entry.last_access)?;
        Some(name.clone())
    }
}

impl FileCache {
    /// Creates `directory` if needed, and adopts the files in it. Nothing else may use it.
    pub fn open(
        bucket: Bucket,
        directory: &Path,
        capacity_bytes: u64,
    ) -> Result<FileCache, LakeError> {
        let index = load_index(directory).map_err(|cause| LakeError::Cache {
            path: directory.to_owned(),
            cause,
        })?;
        let cache = FileCache(Arc::new(CacheState {
            bucket,
            directory: directory.to_owned(),
            capacity_bytes,
            index: Mutex::new(index),
            open_files: quick_cache::sync::Cache::new(MAX_OPEN_FILES),
            download_locks: Mutex::default(),
        }));
        cache.evict_excess_files();
        Ok(cache)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.index.lock().byte_count
    }

    pub fn read_file(&self, file: &FileRef) -> Result<Bytes, LakeError> {
        self.read_extent(file, file.get_whole_extent())
    }

    /// Returns verified bytes. It downloads the whole file if the local copy is absent or corrupt.
    pub fn read_extent(&self, file: &FileRef, extent: Extent) -> Result<Bytes, LakeError> {
        let end = extent.offset.saturating_add(extent.byte_count);
        if end > file.byte_count {
            let message = format!("an extent ends at {end}, after the file");
            return Err(LakeError::report_corruption(&file.name, message));
        }
        if let Some(content) = self.read_local_extent(file, extent) {
            return Ok(content);
        }
        let download_lock = {
            let mut locks = self.0.download_locks.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(file.name.clone()).or_default().clone()
        };
        let _download_guard = download_lock.lock();
        if let Some(content) = self.read_local_extent(file, extent) {
            return Ok(content);
        }
        let whole_content = file.download_content(&self.0.bucket)?;
        self.insert_file(file, &whole_content);
        let content = whole_content.slice(extent.offset as usize..end as usize);
        if !extent.matches_content(&content) {
            let message = format!("the checksum at offset {} does not match", extent.offset);
            return Err(LakeError::report_corruption(&file.name, message));
        }
        Ok(content)
    }

    /// Like `read_extent`, but requests only `extent` if the file is not cached.
    pub fn fetch_extent(&self, file: &FileRef, extent: Extent) -> Result<Bytes, LakeError> {
        if let Some(content) = self.read_local_extent(file, extent) {
            return Ok(content);
        }
        let range = extent.offset..extent.offset.saturating_add(extent.byte_count);
        let content = self.0.bucket.get_range(&file.name, range)?;
        if extent.matches_content(&content) {
            return Ok(content);
        }
        self.read_extent(file, extent)
    }

    /// Stores a file that the caller has, such as one that it just uploaded. If the file exceeds
    /// the capacity or the disk fails, reads go to the object store.
    pub fn insert_file(&self, file: &FileRef, content: &[u8]) {
        if content.len() as u64 > self.0.capacity_bytes {
            return;
        }
        let temporary_path = self.get_local_path(&format!("{:x}.tmp", rand::random::<u64>()));
        let result = fs::write(&temporary_path, content).and_then(|()| {
            let mut index = self.0.index.lock();
            self.0.open_files.remove(&file.name);
            fs::rename(&temporary_path, self.get_local_path(&file.name))?;
            index.insert_entry(file.name.clone(), content.len() as u64);
            Ok(())
        });
        if let Err(error) = result {
            tracing::warn!(name = file.name, %error, "cannot write a cache file");
            delete_local_file(&temporary_path);
        }
        self.evict_excess_files();
    }

    /// Frees the space of a file that is no longer needed.
    pub fn remove_file(&self, name: &str) {
        self.delete_entry(self.0.index.lock(), name);
    }

    /// Returns `None`, and forgets the local copy, unless it yields the expected bytes.
    pub fn read_local_extent(&self, file: &FileRef, extent: Extent) -> Option<Bytes> {
        let handle = self.open_local_file(&file.name)?;
        let mut content = vec![0; extent.byte_count as usize];
        match handle.and_then(|handle| handle.read_exact_at(&mut content, extent.offset)) {
            Ok(()) if extent.matches_content(&content) => return Some(content.into()),
            Ok(()) => tracing::warn!(name = file.name, "a cache file is corrupt; refetching it"),
            Err(error) => tracing::warn!(name = file.name, %error, "cannot read a cache file"),
        }
        self.remove_file(&file.name);
        None
    }

    fn open_local_file(&self, name: &str) -> Option<io::Result<Arc<File>>> {
        // The lock keeps a handle from being cached after its file was evicted.
        let mut index = self.0.index.lock();
        let open_file = || File::open(self.get_local_path(name)).map(Arc::new);
        index
            .record_access(name)
            .then(|| self.0.open_files.get_or_insert_with(name, open_file))
    }

    fn evict_excess_files(&self) {
        loop {
            let index = self.0.index.lock();
            let is_full = index.byte_count > self.0.capacity_bytes;
            let Some(name) = is_full.then(|| index.find_least_recent_name()).flatten() else {
                return;
            };
            self.delete_entry(index, &name);
        }
    }

    /// Freeing a large file's blocks is slow. It happens when `handle` closes, without the lock.
    fn delete_entry(&self, mut index: MutexGuard<'_, CacheIndex>, name: &str) {
        let Some(entry) = index.entries.remove(name) else {
            return;
        };
        index.byte_count -= entry.byte_count;
        let path = self.get_local_path(name);
        let handle = File::open(&path);
        self.0.open_files.remove(name);
        delete_local_file(&path);
        drop(index);
        drop(handle);
    }

    fn get_local_path(&self, name: &str) -> PathBuf {
        self.0.directory.join(name.replace('/', LOCAL_SEPARATOR))
    }
}

/// Leftover temporary files are adopted too. Nothing reads them, so they are evicted first.
fn load_index(directory: &Path) -> io::Result<CacheIndex> {
    fs::create_dir_all(directory)?;
    let mut index = CacheIndex::default();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let local_name = entry.file_name();
        let name = local_name.to_string_lossy().replace(LOCAL_SEPARATOR, "/");
        index.insert_entry(name, entry.metadata()?.len());
    }
    Ok(index)
}

fn delete_local_file(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot delete a cache file");
    }
}
