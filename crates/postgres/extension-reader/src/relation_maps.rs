//! Versions of `pg_filenode.map`, which names the files of the core catalogs.
//!
//! The plain file is the version of the base backup. Each later one has its LSN as a suffix. A backend
//! stores the version of an archived view in a file of its own.

use std::ffi::{CStr, OsStr, c_char};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use lakeshared_pgstate::SystemState;
use lakeshared_types::{Lsn, Oid};
use pgrx::prelude::*;

use crate::shared::Shared;
use crate::{archive, view};

fn format_suffix(lsn: Lsn) -> String {
    format!(".{:016X}", lsn.0)
}

/// Stores the map that the last record of `state` wrote.
pub(crate) fn add_version(shared: &Shared, state: &SystemState, database: Oid) -> io::Result<()> {
    let lsn = state.get_lsn();
    state.write_relation_map(&shared.node.data_directory, database, &format_suffix(lsn))?;
    // A `SharedInvalRelmapMsg`.
    let header = u64::from(database) << 32 | u64::from(pg_sys::SHAREDINVALRELMAP_ID as u8);
    shared.invalidations.add_message(lsn, [header, 0]);
    Ok(())
}

/// Returns the LSN of the newest version of the map at `path` that is at most `max_lsn`.
fn find_version(path: &Path, max_lsn: Lsn) -> io::Result<Option<Lsn>> {
    let mut version = None;
    for entry in std::fs::read_dir(path.parent().unwrap_or(path))? {
        let entry_path = entry?.path();
        let digits = entry_path.extension().and_then(OsStr::to_str);
        if entry_path.file_stem() == path.file_name()
            && let Some(Ok(lsn)) = digits.map(|digits| u64::from_str_radix(digits, 16))
            && Lsn(lsn) <= max_lsn
        {
            version = version.max(Some(Lsn(lsn)));
        }
    }
    Ok(version)
}

/// Stores the map at `path` as of `lsn`, and returns the new file's suffix.
fn store_archived_version(path: &Path, lsn: Lsn) -> io::Result<String> {
    // The directory `global` has the map of database 0.
    let directory_name = path
        .parent()
        .and_then(Path::file_name)
        .and_then(OsStr::to_str);
    let database = directory_name
        .and_then(|name| name.parse().ok())
        .unwrap_or(0);
    // SAFETY: PostgreSQL sets this once, on the only thread of a backend.
    let suffix = format!(".process{}", unsafe { pg_sys::MyProcNumber });
    let mut own_path = path.as_os_str().to_owned();
    own_path.push(&suffix);
    std::fs::write(own_path, archive::fetch_relation_map(database, lsn))?;
    Ok(suffix)
}

#[pg_guard]
pub(crate) unsafe extern "C-unwind" fn locate_relation_map(buffer: *mut c_char) {
    // SAFETY: the buffer holds a C string.
    let path = Path::new(OsStr::from_bytes(
        unsafe { CStr::from_ptr(buffer) }.to_bytes(),
    ));
    let result = match view::get_view_lsn() {
        lsn if view::is_archived(lsn) => store_archived_version(path, lsn).map(Some),
        lsn => find_version(path, lsn).map(|version| version.map(format_suffix)),
    };
    let suffix = result.unwrap_or_else(|error| {
        error!("could not select a version of {}: {error}", path.display())
    });
    if let Some(suffix) = suffix {
        let suffix = suffix + "\0";
        // SAFETY: the path is relative to the data directory, and far shorter than `MAXPGPATH`.
        unsafe { libc::strcat(buffer, suffix.as_ptr().cast()) };
    }
}
