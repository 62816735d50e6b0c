//! The data directory from which a new cluster is imported.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use lakeshared_config::ClusterConfig;
use lakeshared_pgstate::read_data_directory;

use crate::installation::{Installation, recreate_directory, run_to_completion};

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

/// Single-user mode can modify `template0`, and assigns OIDs below those of user objects.
const SINGLE_USER_OPTIONS: [&str; 5] = [
    "--single",
    "-F",
    "-j",
    "--exit_on_error=on",
    "--log_min_error_statement=panic",
];

/// The cluster's configuration replaces these files of an imported directory.
const SETTINGS_FILES: [&str; 2] = ["postgresql.conf", "postgresql.auto.conf"];

/// Creates a cleanly shut down PostgreSQL data directory, ready for import, below
/// `work_directory`, and returns its path.
pub fn create_initial_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
) -> anyhow::Result<PathBuf> {
    prepare_data_directory(config, work_directory, |installation, path| {
        installation.transfer_ownership(path)?;
        let mut initdb = installation.build_command("initdb", path);
        run_to_completion(initdb.args(INITDB_OPTIONS), "").context("initdb failed")
    })
}

/// Like [`create_initial_data_directory`], but starts from a copy of `source`, which it does not
/// modify.
pub fn copy_initial_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
    source: &Path,
) -> anyhow::Result<PathBuf> {
    // Single-user mode would recover a copy of a running server, and hide that it is inconsistent.
    read_data_directory(source).with_context(|| format!("cannot import {}", source.display()))?;
    prepare_data_directory(config, work_directory, |installation, path| {
        // Following links copies the tablespaces and the WAL too.
        let mut copy = Command::new("cp");
        run_to_completion(copy.args(["-RL", "--"]).arg(source.join(".")).arg(path), "")?;
        for name in SETTINGS_FILES {
            std::fs::write(path.join(name), "")?;
        }
        recreate_directory(&path.join("pg_replslot"), 0o700)?;
        Ok(installation.transfer_ownership(path)?)
    })
}

/// Adds the superuser and the extension to the files that `create_files` puts in a new directory.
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
    let run_statement = |database: &str, statement: &str| {
        let mut server = installation.build_command("postgres", &path);
        run_to_completion(server.args(SINGLE_USER_OPTIONS).arg(database), statement)
            .with_context(|| format!("cannot prepare the database {database}"))
    };
    let literal = password.replace('\'', "''");
    run_statement(
        "postgres",
        &format!(
            "DO $$BEGIN IF to_regrole('postgres') IS NULL THEN CREATE ROLE postgres; END IF; END$$;
            ALTER ROLE postgres SUPERUSER LOGIN PASSWORD '{literal}'"
        ),
    )?;
    for database in ["template0", "template1", "postgres"] {
        run_statement(database, "CREATE EXTENSION IF NOT EXISTS lakeshared")?;
    }
    Ok(path)
}
