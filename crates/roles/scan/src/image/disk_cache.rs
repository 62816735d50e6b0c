//! Parts of images on the local disk, one file each, kept across restarts.
//!
//! Files are not synced, because each read is verified against a checksum.
//!
//! A part is on *probation* until it is read again, and then *protected*. Only parts on probation are
//! evicted, so one pass over other data displaces no protected one. The victim is a random one, so a
//! repeated scan of more than the capacity still finds some of its parts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use lakeshared_disk::{measure_disk_space, write_with_writeback};
use lakeshared_parquet_image::ImagePart;
use parking_lot::Mutex;

const BLOCK_BYTES: u64 = 4096;
const MAX_PROTECTED_PERCENT: u64 = 75;
const DOWNLOAD_TIMES_PER_ENTRY: usize = 4;

/// A hash of an object's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ImageKey(u64);

impl ImageKey {
    pub fn new(object_name: &str) -> ImageKey {
        ImageKey(finish_hash(&hash_object_name(object_name)))
    }
}

fn hash_object_name(object_name: &str) -> blake3::Hasher {
    // A branch reads its parent's objects under another directory.
    let file_name = object_name.rsplit('/').next().unwrap_or_default();
    let mut hasher = blake3::Hasher::new();
    hasher.update(file_name.as_bytes());
    hasher
}

fn finish_hash(hasher: &blake3::Hasher) -> u64 {
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

/// An [`ImageKey`], followed by a hash of a part's object name and position. Objects never change, so
/// it identifies the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartKey(u128);

impl PartKey {
    pub fn new(object_name: &str, part: &ImagePart) -> PartKey {
        PartKey::for_variant(object_name, part, &[])
    }

    /// Identifies content that is a function of `part` and `variant`.
    pub fn for_variant(object_name: &str, part: &ImagePart, variant: &[u8]) -> PartKey {
        let mut hasher = hash_object_name(object_name);
        let image_hash = finish_hash(&hasher);
        for number in [part.offset, part.byte_count.into(), part.checksum.into()] {
            hasher.update(&number.to_le_bytes());
        }
        hasher.update(variant);
        PartKey(u128::from(image_hash) << u64::BITS | u128::from(finish_hash(&hasher)))
    }

    fn get_image_key(self) -> ImageKey {
        ImageKey((self.0 >> u64::BITS) as u64)
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }
}

struct Entry {
    byte_count: u64,
    is_protected: bool,
    /// The key in `Index::protected_keys`, or the index in `Index::probation_keys`.
    position: usize,
}

#[derive(Default)]
struct Index {
    entries: HashMap<PartKey, Entry>,
    probation_keys: Vec<PartKey>,
    /// In the order of their last reads.
    protected_keys: BTreeMap<usize, PartKey>,
    read_count: usize,
    /// `read_count` at the last download of recent parts, evicted ones included.
    download_times: HashMap<PartKey, usize>,
    eviction_count: u64,
    total_bytes: u64,
    protected_bytes: u64,
}

impl Index {
    /// Protects a part that was downloaded twice while a protected one went unread. So a new working
    /// set replaces an old one, even if it exceeds the space for probation.
    fn add_download(&mut self, key: PartKey, byte_count: u64) {
        if self.download_times.len() > DOWNLOAD_TIMES_PER_ENTRY * self.entries.len() {
            self.download_times.clear();
        }
        let previous_time = self.download_times.insert(key, self.read_count);
        let times = self.protected_keys.keys().next().zip(previous_time);
        let is_protected = times.is_some_and(|(&oldest_read_time, time)| oldest_read_time < time);
        self.insert_entry(key, byte_count, is_protected);
    }

    fn insert_entry(&mut self, key: PartKey, byte_count: u64, is_protected: bool) {
        self.remove_entry(key);
        let position = if is_protected {
            self.read_count
        } else {
            self.probation_keys.len()
        };
        if is_protected {
            self.protected_keys.insert(self.read_count, key);
            self.protected_bytes += byte_count;
            self.read_count += 1;
        } else {
            self.probation_keys.push(key);
        }
        self.total_bytes += byte_count;
        self.entries.insert(
            key,
            Entry {
                byte_count,
                is_protected,
                position,
            },
        );
    }

    fn remove_entry(&mut self, key: PartKey) {
        let Some(entry) = self.entries.remove(&key) else {
            return;
        };
        self.total_bytes -= entry.byte_count;
        if entry.is_protected {
            self.protected_keys.remove(&entry.position);
            self.protected_bytes -= entry.byte_count;
        } else {
            self.probation_keys.swap_remove(entry.position);
            if let Some(&moved_key) = self.probation_keys.get(entry.position) {
                (self.entries.entry(moved_key)).and_modify(|moved| moved.position = entry.position);
            }
        }
    }

    fn set_protection(&mut self, key: PartKey, is_protected: bool) {
        if let Some(entry) = self.entries.get(&key) {
            self.insert_entry(key, entry.byte_count, is_protected);
        }
    }

    /// Removes entries until at most `max_bytes` remain, and returns their keys.
    fn evict_entries(&mut self, max_bytes: u64) -> Vec<PartKey> {
        let mut victims = Vec::new();
        while self.total_bytes > max_bytes {
            while self.protected_bytes * 100 > max_bytes * MAX_PROTECTED_PERCENT
                && let Some((_, &key)) = self.protected_keys.first_key_value()
            {
                self.set_protection(key, false);
            }
            self.eviction_count += 1;
            let random_number = FixedState::default().hash_one(self.eviction_count) as usize;
            let key = self.probation_keys[random_number % self.probation_keys.len()];
            self.remove_entry(key);
            victims.push(key);
        }
        victims
    }
}

pub struct DiskCache {
    path: PathBuf,
    max_bytes: u64,
    index: Mutex<Index>,
}

impl DiskCache {
    /// Adopts the files in `path`. Nothing else may use that directory.
    pub fn open(path: &Path, max_bytes: u64) -> io::Result<DiskCache> {
        fs::create_dir_all(path)?;
        let mut index = Index::default();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if let Ok(key) = u128::from_str_radix(&entry.file_name().to_string_lossy(), 16) {
                let byte_count = entry.metadata().map_or(0, |metadata| metadata.len());
                index.insert_entry(PartKey(key), count_disk_bytes(byte_count), false);
            }
        }
        let cache = DiskCache {
            path: path.to_owned(),
            max_bytes,
            index: Mutex::new(index),
        };
        cache.evict_parts(cache.measure_capacity());
        Ok(cache)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.index.lock().total_bytes
    }

    /// The cache leaves half of the available space to spills and evicted tails.
    pub fn measure_capacity(&self) -> u64 {
        let free_bytes = measure_disk_space(&self.path).map_or(0, |space| space.free_bytes);
        self.max_bytes.min((self.get_byte_count() + free_bytes) / 2)
    }

    /// Returns the disk space of a cached part.
    pub fn get_part_size(&self, key: PartKey) -> Option<usize> {
        Some(self.index.lock().entries.get(&key)?.byte_count as usize)
    }

    fn contains_part(&self, key: PartKey) -> bool {
        self.get_part_size(key).is_some()
    }

    /// Returns bytes that pass `is_valid`. A missing or damaged file is forgotten.
    pub fn read_part(&self, key: PartKey, is_valid: impl Fn(&[u8]) -> bool) -> Option<Bytes> {
        let path = self.get_path(key);
        let content = fs::read(&path).ok().filter(|content| is_valid(content));
        if content.is_some() {
            self.index.lock().set_protection(key, true);
        } else if self.contains_part(key) {
            tracing::warn!(path = %path.display(), "the cache file is corrupt; fetching it again");
            self.remove_part(key);
        }
        content.map(Bytes::from)
    }

    pub fn remove_part(&self, key: PartKey) {
        self.index.lock().remove_entry(key);
        self.delete_file(key);
    }

    /// Deletes the parts of all images except those that `list_images` returns, or none if it returns
    /// `None`. A part that is added during the call stays.
    pub fn retain_images(&self, list_images: impl FnOnce() -> Option<HashSet<ImageKey>>) {
        let mut keys = Vec::from_iter(self.index.lock().entries.keys().copied());
        if !keys.is_empty()
            && let Some(images) = list_images()
        {
            keys.retain(|key| !images.contains(&key.get_image_key()));
            keys.into_iter().for_each(|key| self.remove_part(key));
        }
    }

    /// Only one thread at a time may call it.
    pub fn write_part(&self, key: PartKey, content: &[u8]) -> io::Result<()> {
        // The directory is a cache too, and can have been deleted.
        fs::create_dir_all(&self.path)?;
        let byte_count = count_disk_bytes(content.len() as u64);
        let max_bytes = self.measure_capacity().checked_sub(byte_count);
        let Some(max_bytes) = max_bytes.filter(|_| !self.contains_part(key)) else {
            return Ok(());
        };
        self.evict_parts(max_bytes);
        File::create(self.get_path(key))
            .and_then(|file| write_with_writeback(&Arc::new(file), 0, content))
            .inspect_err(|_| self.delete_file(key))?;
        self.index.lock().add_download(key, byte_count);
        Ok(())
    }

    fn evict_parts(&self, max_bytes: u64) {
        let victims = self.index.lock().evict_entries(max_bytes);
        victims.into_iter().for_each(|key| self.delete_file(key));
    }

    fn delete_file(&self, key: PartKey) {
        // A file that remains is adopted at the next start.
        let _ = fs::remove_file(self.get_path(key));
    }

    fn get_path(&self, key: PartKey) -> PathBuf {
        self.path.join(format!("{:032x}", key.0))
    }
}

fn count_disk_bytes(content_bytes: u64) -> u64 {
    content_bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CAPACITY: u64 = 1000;

    /// Returns the number of hits. Each part takes one byte.
    fn scan_parts(index: &mut Index, offsets: Range<u64>) -> usize {
        let read_part = |&offset: &u64| {
            let (byte_count, checksum) = (1, 0);
            let key = PartKey::new(
                "image",
                &ImagePart {
                    offset,
                    byte_count,
                    checksum,
                },
            );
            let is_hit = index.entries.contains_key(&key);
            if is_hit {
                index.set_protection(key, true);
            } else {
                index.evict_entries(CAPACITY - 1);
                index.add_download(key, 1);
            }
            assert!(index.total_bytes <= CAPACITY);
            is_hit
        };
        offsets.filter(read_part).count()
    }

    #[test]
    fn only_parts_of_unlisted_images_are_deleted_also_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let open_cache = || DiskCache::open(directory.path(), u64::MAX).unwrap();
        let part = &ImagePart {
            offset: 0,
            byte_count: 1,
            checksum: 0,
        };
        let keys = [
            PartKey::new("shard/current", part),
            PartKey::for_variant("shard/current", part, b"packed"),
            PartKey::new("shard/replaced", part),
            PartKey::for_variant("shard/replaced", part, b"packed"),
            PartKey::new("shard/new", part),
        ];
        for &key in &keys[..4] {
            open_cache().write_part(key, &[1]).unwrap();
        }
        let cache = open_cache();
        cache.retain_images(|| None);
        assert_eq!(cache.get_byte_count(), 4 * BLOCK_BYTES);
        cache.retain_images(|| {
            cache.write_part(keys[4], &[1]).unwrap();
            Some(HashSet::from_iter([ImageKey::new("branch/current")]))
        });
        for cache in [cache, open_cache()] {
            let actual = keys.map(|key| cache.contains_part(key));
            assert_eq!(actual, [true, true, false, false, true]);
            assert_eq!(cache.get_byte_count(), 3 * BLOCK_BYTES);
        }
    }

    #[test]
    fn one_pass_over_other_data_keeps_the_working_set() {
        let index = &mut Index::default();
        let scans = [0..700, 0..700, 1000..50_000, 0..700];
        assert_eq!(
            scans.map(|offsets| scan_parts(index, offsets)),
            [0, 700, 0, 700]
        );
    }

    #[test]
    fn repeated_scans_of_too_much_or_of_new_data_get_hits() {
        let index = &mut Index::default();
        let hit_counts = [(); 8].map(|()| scan_parts(index, 0..2000));
        assert!(hit_counts[7] > 700, "{hit_counts:?}");
        let hit_counts = [(); 8].map(|()| scan_parts(index, 5000..5700));
        assert!(hit_counts[7] > 650, "{hit_counts:?}");
    }
}
