//! Tells from a stopped writer's disk whether its unlogged relations are in the object store.

use std::io;
use std::path::Path;

use lakeshared_config::UploadOwner;

use crate::clean_stop::check_unlogged_relations;
use crate::data_directory::{DATA_DIRECTORY_NAME, POSTMASTER_OPTIONS_NAME};
use crate::file_watchdog::ACCESS_TIMEOUT;
use crate::pending_upload::RECORD_FILE_NAME;

/// Exists in a writer's data directory from its creation until its files are saved.
const UNSAVED_FILE_NAME: &str = "lakeshared_unsaved";

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum UnsavedRelations {
    #[error(
        "the unlogged relations are only on this node's disk; no other writer starts until this node \
         has started again and uploaded them"
    )]
    Awaited,
    #[error(
        "the unlogged relations are only on this node's disk; start this node before any other \
         writer, which would empty them"
    )]
    Pending,
    #[error("the unlogged relations are not saved, so the next writer can start with empty ones")]
    Lost,
}

pub(crate) fn mark_files_unsaved(data_directory: &Path) -> io::Result<()> {
    std::fs::write(data_directory.join(UNSAVED_FILE_NAME), "")
}

pub(crate) fn mark_files_saved(data_directory: &Path) {
    // The data directory of an earlier release lacks the file. Any other failure only reports a loss.
    let _ = std::fs::remove_file(data_directory.join(UNSAVED_FILE_NAME));
}

/// `node_directory` is the `--data-dir` of a node whose PostgreSQL server has exited.
pub fn check_stop_result(node_directory: &Path) -> Result<(), UnsavedRelations> {
    let path = node_directory.join(DATA_DIRECTORY_NAME);
    if node_directory.join(RECORD_FILE_NAME).exists() {
        return Err(match path.join(UploadOwner::LOGGED_FILE_NAME).exists() {
            true => UnsavedRelations::Awaited,
            false => UnsavedRelations::Pending,
        });
    }
    // One log node's copy of the server's first record can outdate the files of the previous stop.
    let is_lost = path.join(UNSAVED_FILE_NAME).exists()
        && path.join(POSTMASTER_OPTIONS_NAME).exists()
        && check_unlogged_relations(&path, ACCESS_TIMEOUT).unwrap_or(true);
    match is_lost {
        true => Err(UnsavedRelations::Lost),
        false => Ok(()),
    }
}
