//! The data directory from which a new cluster is imported.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use lakeshared_config::ClusterConfig;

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

/// Creates a cleanly shut down PostgreSQL data directory, ready for import, below
/// `work_directory`, and returns its path.
pub fn create_initial_data_directory(
    config: &ClusterConfig,
    work_directory: &Path,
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
        .and_then(|()| installation.transfer_ownership(&path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    let mut initdb = installation.build_command("initdb", &path);
    run_to_completion(initdb.args(INITDB_OPTIONS), "").context("initdb failed")?;
    let run_statement = |database: &str, statement: &str| {
        let mut server = installation.build_command("postgres", &path);
        run_to_completion(server.args(SINGLE_USER_OPTIONS).arg(database), statement)
            .with_context(|| format!("cannot prepare the database {database}"))
    };
    let literal = password.replace('\'', "''");
    run_statement(
        "postgres",
        &format!("ALTER ROLE postgres PASSWORD '{literal}'"),
    )?;
    for database in ["template0", "template1", "postgres"] {
        run_statement(database, "CREATE EXTENSION lakeshared")?;
    }
    Ok(path)
}
