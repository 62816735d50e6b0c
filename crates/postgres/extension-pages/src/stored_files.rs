//! Stores small files through the WAL, so that the next writer's data directory has them.
//!
//! Paths are relative to the data directory. The local file is not changed. A change is durable
//! after [`flush_through`] of the returned LSN.

use lakeshared_pgformat::custom::{FileChange, INFO_FILE};
use lakeshared_types::Lsn;
use pgrx::error;

pub use crate::wal::flush_through;
use crate::wal::log_main_data;

/// Replaces the stored file at `path` atomically.
pub fn store_file(path: &str, contents: &[u8]) -> Lsn {
    log_change(FileChange::Write { path, contents })
}

/// Removes the stored file at `path`, or all stored files in that directory.
pub fn remove_file(path: &str) -> Lsn {
    log_change(FileChange::Remove { path })
}

fn log_change(change: FileChange<'_>) -> Lsn {
    match change.encode() {
        Ok(main_data) => log_main_data(INFO_FILE, &main_data),
        Err(error) => error!("{error}"),
    }
}
