//! The control file's counter for the page LSNs of unlogged relations.

use std::io;
use std::path::Path;

use lakeshared_types::Lsn;

use crate::control::CRC_OFFSET;
use crate::error::read_u64;
use crate::layout::CONTROL_FILE_PATH;

const UNLOGGED_LSN_OFFSET: usize = 128;

/// Reads the counter of the data directory `root`.
pub fn read_unlogged_lsn(root: &Path) -> io::Result<Lsn> {
    let data = std::fs::read(root.join(CONTROL_FILE_PATH))?;
    (read_u64(&data, UNLOGGED_LSN_OFFSET).map(Lsn)).map_err(io::Error::other)
}

/// Sets the counter in a directory from [`crate::SystemState::write_start_files`].
pub fn write_unlogged_lsn(root: &Path, lsn: Lsn) -> io::Result<()> {
    let path = root.join(CONTROL_FILE_PATH);
    let mut data = std::fs::read(&path)?;
    data[UNLOGGED_LSN_OFFSET..][..8].copy_from_slice(&lsn.0.to_le_bytes());
    let checksum = crc32c::crc32c(&data[..CRC_OFFSET]);
    data[CRC_OFFSET..][..4].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(path, data)
}
