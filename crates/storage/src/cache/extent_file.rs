//! One local file that is divided into fixed-size extents.
//!
//! The file is emptied at start and its layout exists only in memory. So it needs no fsync, no
//! recovery and one file descriptor.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

pub(crate) const EXTENT_BYTES: usize = 32 << 10;

pub(crate) struct ExtentFile {
    pub(crate) path: PathBuf,
    file: File,
    allocator: Mutex<Allocator>,
}

#[derive(Default)]
struct Allocator {
    free_extents: BTreeSet<u32>,
    extent_count: u32,
}

impl Allocator {
    /// Takes the lowest free extent, which keeps the file short and most writes sequential.
    fn allocate_extent(&mut self) -> u32 {
        self.free_extents.pop_first().unwrap_or_else(|| {
            self.extent_count += 1;
            self.extent_count - 1
        })
    }
}

impl ExtentFile {
    pub(crate) fn create(path: &Path) -> io::Result<Arc<ExtentFile>> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(true);
        Ok(Arc::new(ExtentFile {
            path: path.to_owned(),
            file: options.open(path)?,
            allocator: Mutex::default(),
        }))
    }

    pub(crate) fn store_bytes(self: &Arc<Self>, bytes: &[u8]) -> io::Result<StoredBytes> {
        let mut allocator = self.allocator.lock();
        let extents = bytes.chunks(EXTENT_BYTES);
        let stored = StoredBytes {
            extents: extents.map(|_| allocator.allocate_extent()).collect(),
            file: self.clone(),
        };
        drop(allocator);
        let mut remainder = bytes;
        for run in stored.extents.chunk_by(|left, right| left + 1 == *right) {
            let (part, rest) = remainder.split_at(remainder.len().min(run.len() * EXTENT_BYTES));
            self.file.write_all_at(part, get_file_offset(run[0]))?;
            remainder = rest;
        }
        Ok(stored)
    }
}

fn get_file_offset(extent: u32) -> u64 {
    u64::from(extent) * EXTENT_BYTES as u64
}

/// Owns extents until it is dropped, so a reader never sees them reused.
pub(crate) struct StoredBytes {
    file: Arc<ExtentFile>,
    extents: Box<[u32]>,
}

impl StoredBytes {
    /// Fills `output` from `offset`. The range must lie within the stored bytes.
    pub(crate) fn read_at(&self, mut offset: usize, mut output: &mut [u8]) -> io::Result<()> {
        let extent_range = offset / EXTENT_BYTES..(offset + output.len()).div_ceil(EXTENT_BYTES);
        offset %= EXTENT_BYTES;
        for run in self.extents[extent_range].chunk_by(|left, right| left + 1 == *right) {
            let byte_count = output.len().min(run.len() * EXTENT_BYTES - offset);
            let (part, rest) = output.split_at_mut(byte_count);
            let file_offset = get_file_offset(run[0]) + offset as u64;
            self.file.file.read_exact_at(part, file_offset)?;
            (offset, output) = (0, rest);
        }
        Ok(())
    }
}

impl Drop for StoredBytes {
    fn drop(&mut self) {
        let mut allocator = self.file.allocator.lock();
        allocator.free_extents.extend(self.extents.iter());
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn stored_bytes_survive_fragmentation_and_extents_are_reused() {
        let directory = tempfile::tempdir().unwrap();
        let file = ExtentFile::create(&directory.path().join("cache")).unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let mut entries: Vec<(Vec<u8>, StoredBytes)> = Vec::new();
        for _ in 0..300 {
            let mut bytes = vec![0; random.random_range(1..5 * EXTENT_BYTES)];
            random.fill(&mut bytes[..]);
            let stored = file.store_bytes(&bytes).unwrap();
            entries.push((bytes, stored));
            if entries.len() > 8 {
                entries.swap_remove(random.random_range(0..entries.len()));
            }
            for (expected, stored) in &entries {
                let start = random.random_range(0..expected.len());
                let mut actual = vec![0; random.random_range(0..=expected.len() - start)];
                stored.read_at(start, &mut actual).unwrap();
                assert_eq!(actual, expected[start..start + actual.len()]);
            }
        }
        assert!(file.allocator.lock().extent_count <= 9 * 5);
    }
}
