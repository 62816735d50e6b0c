//! The space on a node's data disk.

use std::io;
use std::path::Path;

#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// Excludes the blocks that the file system reserves for root.
    pub free_bytes: u64,
    pub size_bytes: u64,
}

/// A disk with less free space than this counts as full.
pub const MIN_FREE_DISK_BYTES: u64 = 32 << 20;

/// Measures the file system that holds `path`.
pub fn measure_disk_space(path: &Path) -> io::Result<DiskSpace> {
    let statistics = nix::sys::statvfs::statvfs(path)?;
    Ok(DiskSpace {
        free_bytes: statistics.blocks_available() * statistics.fragment_size(),
        size_bytes: statistics.blocks() * statistics.fragment_size(),
    })
}

/// Returns true also if the file system that holds `path` cannot be measured.
pub fn is_disk_full(path: &Path) -> bool {
    !measure_disk_space(path).is_ok_and(|space| space.free_bytes >= MIN_FREE_DISK_BYTES)
}
