//! Checks and copying of the data directory that an import reads.

use std::path::Path;

use anyhow::{Context, ensure};
use lakeshared_pgstate::{TABLESPACE_LOCATION_DIRECTORY, read_data_directory};
use walkdir::{DirEntry, WalkDir};

use lakeshared_installation::recreate_directory;

use crate::saved_files::TABLESPACE_DIRECTORY_PREFIX;

const MAJOR_VERSION: &str = "17";
const PID_FILE_NAME: &str = "postmaster.pid";
/// The cluster's configuration replaces these files of an imported directory.
const SETTINGS_FILES: [&str; 2] = ["postgresql.conf", "postgresql.auto.conf"];

/// Single-user mode would recover a copy of a running server, and hide that it is inconsistent.
pub(crate) fn check_source(source: &Path) -> anyhow::Result<()> {
    let version = std::fs::read_to_string(source.join("PG_VERSION"))
        .context("cannot read PG_VERSION, which every PostgreSQL data directory has")?;
    ensure!(
        version.trim() == MAJOR_VERSION,
        "it is from PostgreSQL {}; upgrade it to {MAJOR_VERSION} with pg_upgrade, or use logical replication",
        version.trim()
    );
    ensure!(
        !source.join(PID_FILE_NAME).exists(),
        "it has a {PID_FILE_NAME}, so its server is running or has crashed; start the server if it is not running, and stop it with `pg_ctl stop -m fast`"
    );
    for entry in std::fs::read_dir(source.join("pg_tblspc"))? {
        let path = entry?.path();
        ensure!(
            path.exists(),
            "the tablespace {} links to {}, which does not exist",
            path.display(),
            path.read_link()?.display()
        );
    }
    read_data_directory(source)?;
    Ok(())
}

/// Returns whether `path` is in a tablespace's location of `source`, but outside its `PG_17_*` directory.
fn is_foreign_tablespace_entry(source: &Path, path: &Path) -> bool {
    (path.strip_prefix(source.join("pg_tblspc")).ok())
        .and_then(|relative_path| relative_path.iter().nth(1))
        .is_some_and(|name| !(name.to_string_lossy()).starts_with(TABLESPACE_DIRECTORY_PREFIX))
}

/// Omits the foreign entries of a tablespace's location, such as `lost+found`, which can be unreadable.
fn list_source_entries(source: &Path) -> impl Iterator<Item = walkdir::Result<DirEntry>> {
    (WalkDir::new(source).min_depth(1).follow_links(true))
        .into_iter()
        .filter_entry(|entry| !is_foreign_tablespace_entry(source, entry.path()))
        // The error for a dangling link bypasses `filter_entry`.
        .filter(|result| {
            let error_path = result.as_ref().err().and_then(walkdir::Error::path);
            !error_path.is_some_and(|path| is_foreign_tablespace_entry(source, path))
        })
}

/// Copies `source` into the empty directory `destination`. It follows links, so it copies the
/// tablespaces and the WAL too. `report_progress` receives the copied and the total bytes.
pub(crate) fn copy_source(
    source: &Path,
    destination: &Path,
    report_progress: &dyn Fn(u64, u64),
) -> anyhow::Result<()> {
    let control_path = source.join("global/pg_control");
    let control_file = std::fs::read(&control_path)?;
    let mut total_bytes = 0;
    for entry in list_source_entries(source) {
        let metadata = entry?.metadata()?;
        total_bytes += u64::from(metadata.is_file()) * metadata.len();
    }
    let mut copied_bytes = 0;
    for entry in list_source_entries(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        let build_context = || format!("cannot copy to {}", path.display());
        if entry.file_type().is_dir() {
            recreate_directory(&path, 0o700).with_context(build_context)?;
        } else if entry.file_type().is_file() {
            copied_bytes += std::fs::copy(entry.path(), &path).with_context(build_context)?;
            report_progress(copied_bytes, total_bytes);
        }
    }
    ensure!(
        std::fs::read(&control_path)? == control_file,
        "the source's server was started during the copy"
    );
    let location_directory = destination.join(TABLESPACE_LOCATION_DIRECTORY);
    recreate_directory(&location_directory, 0o700)?;
    for entry in std::fs::read_dir(source.join("pg_tblspc"))? {
        let entry = entry?;
        if entry.file_type()?.is_symlink() {
            let location = entry.path().read_link()?.into_os_string();
            std::fs::write(
                location_directory.join(entry.file_name()),
                location.as_encoded_bytes(),
            )?;
        }
    }
    for name in SETTINGS_FILES {
        std::fs::write(destination.join(name), "")?;
    }
    Ok(recreate_directory(&destination.join("pg_replslot"), 0o700)?)
}
