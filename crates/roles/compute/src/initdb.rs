//! The data directory from which a new cluster is imported.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use lakeshared_config::ClusterConfig;
use lakeshared_pgstate::add_descriptor_file;

use crate::source_directory::{check_source, copy_source};
use lakeshared_installation::{Installation, recreate_directory, run_to_completion};

const INITDB_OPTIONS: [&str; 8] = [
    "--username=postgres",
    "--encoding=UTF8",
    "--locale=C",
    "--locale-provider=builtin",
    "--builtin-locale=C.UTF-8",
    "--auth=reject",
    "--no-sync",
    "--no-instructions",
];

/// Single-user mode can modify `template0`, and ignores event triggers and databases' settings.
const SINGLE_USER_OPTIONS: [&str; 8] = [
    "--single",
    "-F",
    "-j",
    "--search_path=pg_catalog",
    // Each replication origin of a source needs a slot, and their IDs have 16 bits.
    "--max_replication_slots=65535",
    "--exit_on_error=on",
    "--log_min_error_statement=panic",
    "--",
];

const OUTPUT_FILE_NAME: &str = "lakeshared_output";
/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted.
const LIST_DATABASES: &str = "COPY (
    SELECT encode(convert_to(datname, 'SQL_ASCII'), 'hex') FROM pg_database WHERE datconnlimit <> -2
) TO '/proc/self/cwd/lakeshared_output'";
/// Installs the extension, and writes the descriptors of the database's tables.
const PREPARE_DATABASE: &str = include_str!("prepare_database.sql");

/// Creates a cleanly shut down PostgreSQL data directory, ready for import, below
/// `work_directory`, and returns its path.
pub fn create_initial_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
) -> anyhow::Result<PathBuf> {
    prepare_data_directory(config, work_directory, run_initdb)
}

pub(crate) fn run_initdb(installation: &Installation, path: &Path) -> anyhow::Result<()> {
    installation.transfer_ownership(path)?;
    let mut initdb = installation.build_command("initdb", path);
    run_to_completion(initdb.args(INITDB_OPTIONS), "").context("initdb failed")
}

/// Like [`create_initial_data_directory`], but starts from a copy of `source`, which it does not
/// modify. `report_progress` receives the copied and the total bytes.
pub fn copy_initial_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
    source: &Path,
    report_progress: &dyn Fn(u64, u64),
) -> anyhow::Result<PathBuf> {
    check_source(source).with_context(|| format!("cannot import {}", source.display()))?;
    prepare_data_directory(config, work_directory, |installation, path| {
        copy_source(source, path, report_progress)?;
        Ok(installation.transfer_ownership(path)?)
    })
}

/// Adds the superuser, the extension and the table descriptors to the files that `create_files`
/// puts in a new directory.
fn prepare_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
    create_files: impl FnOnce(&Installation, &Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let password = config.writer.superuser_password.as_ref();
    let password = &password.context("writer.superuser_password is not set")?.0;
    ensure!(
        (1..=1024).contains(&password.len()) && !password.contains(char::is_control),
        "writer.superuser_password must have 1 to 1024 bytes and no control character"
    );
    let path = std::path::absolute(work_directory)?.join("initdb");
    let installation = Installation::locate(&path)?;
    std::fs::create_dir_all(work_directory)
        .and_then(|()| recreate_directory(&path, 0o700))
        .with_context(|| format!("cannot create {}", path.display()))?;
    create_files(&installation, &path)?;
    let literal = password.replace('\'', "''");
    let statements = format!(
        "DO $$BEGIN IF to_regrole('postgres') IS NULL THEN CREATE ROLE postgres; END IF;
        IF (SELECT rolvaliduntil FROM pg_authid WHERE rolname = 'postgres') IS NOT NULL THEN
            ALTER ROLE postgres VALID UNTIL 'infinity';
        END IF; END$$;
        ALTER ROLE postgres SUPERUSER LOGIN PASSWORD '{literal}'; {LIST_DATABASES}"
    );
    for database in run_statements(&installation, &path, b"postgres", &statements)? {
        let descriptors = run_statements(&installation, &path, &database, PREPARE_DATABASE)?;
        for descriptor in descriptors.iter().filter(|data| !data.is_empty()) {
            add_descriptor_file(&path, descriptor)?;
        }
    }
    Ok(path)
}

/// Returns the byte strings that `statements` write to [`OUTPUT_FILE_NAME`] as hexadecimal lines.
fn run_statements(
    installation: &Installation,
    data_directory: &Path,
    database: &[u8],
    statements: &str,
) -> anyhow::Result<Vec<Vec<u8>>> {
    let database = OsStr::from_bytes(database);
    let mut server = installation.build_command("postgres", data_directory);
    run_to_completion(server.args(SINGLE_USER_OPTIONS).arg(database), statements)
        .with_context(|| format!("cannot prepare the database {}", database.display()))?;
    let output = std::fs::read_to_string(data_directory.join(OUTPUT_FILE_NAME))?;
    Ok(output.lines().map(hex::decode).collect::<Result<_, _>>()?)
}
