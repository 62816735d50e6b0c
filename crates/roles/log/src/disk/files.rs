//! File system operations that must be durable.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// The caller syncs the directory if the removal must be durable.
pub(crate) fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(crate) fn write_synced_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    file.sync_all()
}

/// Replaces `target` atomically. Both paths are in `directory`.
pub(crate) fn rename_durably(directory: &Path, source: &Path, target: &Path) -> io::Result<()> {
    std::fs::rename(source, target)?;
    sync_directory(directory)
}
