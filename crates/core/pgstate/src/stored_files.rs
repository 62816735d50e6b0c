//! Small files of the data directory that a writer stores through the WAL.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use lakeshared_pgformat::custom::{FileChange, validate_file_path};
use lakeshared_types::Lsn;
use serde_bytes::ByteBuf;

use crate::versioned::Versioned;
use crate::{StateError, SystemState};

/// An empty stored file. Without it, `template0` can have a version of the extension below 3.
pub const UPDATED_TEMPLATE_PATH: &str = "lakeshared_updated_template";

/// Contents by path, which is relative to the data directory.
pub(crate) type StoredFiles = BTreeMap<String, Versioned<ByteBuf>>;

impl SystemState {
    pub fn get_file(&self, path: &str) -> Option<&[u8]> {
        self.files.get(path).map(|contents| contents.as_slice())
    }

    /// Returns the path and contents of each stored file.
    pub fn list_files(&self) -> impl Iterator<Item = (&str, &[u8])> {
        (self.files.iter()).map(|(path, contents)| (path.as_str(), contents.as_slice()))
    }

    /// Adds a file without a WAL record. It is only for the first state of a new cluster.
    pub fn put_file(&mut self, path: &str, contents: &[u8]) -> Result<(), StateError> {
        validate_file_path(path)?;
        self.change_file(FileChange::Write { path, contents }, self.header.lsn);
        Ok(())
    }

    /// Writes the stored files into the data directory `root`, replacing existing ones.
    pub fn write_stored_files(&self, root: &Path) -> io::Result<()> {
        (self.list_files()).try_for_each(|(path, contents)| write_file(&root.join(path), contents))
    }

    pub(crate) fn change_file(&mut self, change: FileChange<'_>, lsn: Lsn) {
        match change {
            FileChange::Write { path, contents } => {
                let contents = Versioned::new(lsn, contents.to_vec().into());
                self.files.insert(path.to_owned(), contents);
            }
            FileChange::Remove { path } => {
                (self.files).retain(|stored_path, _| !Path::new(stored_path).starts_with(path));
            }
        }
    }
}

/// Also creates the parent directories of `path`.
pub(crate) fn write_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    std::fs::write(path, contents)
}
