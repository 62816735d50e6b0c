//! Tablespaces. In a new data directory each is a plain directory, so its location is a stored file,
//! which `pg_tablespace_location()` reads.

use std::io;
use std::path::Path;

use lakeshared_pgformat::custom::FileChange;
use lakeshared_types::{Lsn, Oid};

use crate::SystemState;
use crate::stored_files::write_file;

/// It has a file for each tablespace with a location, named by its OID.
pub const TABLESPACE_LOCATION_DIRECTORY: &str = "pg_tblspc_locations";

pub(crate) fn get_location_path(tablespace: Oid) -> String {
    format!("{TABLESPACE_LOCATION_DIRECTORY}/{tablespace}")
}

impl SystemState {
    /// `location` is empty for an in-place tablespace.
    pub(crate) fn create_tablespace(&mut self, tablespace: Oid, location: &[u8], lsn: Lsn) {
        self.directories.modify(lsn).tablespaces.insert(tablespace);
        if !location.is_empty() {
            let (path, contents) = (&get_location_path(tablespace), location);
            self.change_file(FileChange::Write { path, contents }, lsn);
        }
    }

    pub(crate) fn drop_tablespace(&mut self, tablespace: Oid, lsn: Lsn) {
        self.directories.modify(lsn).tablespaces.remove(&tablespace);
        let path = &get_location_path(tablespace);
        self.change_file(FileChange::Remove { path }, lsn);
    }

    /// It leaves existing files alone, because a running reader's sessions can be reading them.
    pub(crate) fn write_tablespace_locations(&self, root: &Path) -> io::Result<()> {
        for path in self
            .directories
            .tablespaces
            .iter()
            .copied()
            .map(get_location_path)
        {
            if let Some(location) = self.get_file(&path)
                && !root.join(&path).try_exists()?
            {
                write_file(&root.join(&path), location)?;
            }
        }
        Ok(())
    }
}
