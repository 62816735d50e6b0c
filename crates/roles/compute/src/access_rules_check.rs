//! Has PostgreSQL parse access rules before they are stored, because no server starts with invalid ones.

use std::path::Path;

use anyhow::Context;
use lakeshared_installation::{Installation, recreate_directory, run_to_completion};

use crate::access_rules::{ImportedAccessRules, format_hba_file};
use crate::initdb::run_initdb;

const SERVER_OPTIONS: [&str; 7] = [
    "--single",
    "-j",
    "--ssl=on",
    "--exit_on_error=on",
    "--log_min_error_statement=panic",
    "--log_error_verbosity=terse",
    "postgres",
];
const CHECK_STATEMENT: &str = r"DO $$ DECLARE problem text := (
    SELECT string_agg(format('`%s`: %s', split_part(pg_read_file(file_name), E'\n', line_number), error), '; ')
    FROM (SELECT rule_number, file_name, line_number, error FROM pg_hba_file_rules
        UNION ALL SELECT map_number, file_name, line_number, error FROM pg_ident_file_mappings) rules
    WHERE error IS NOT NULL
        OR (file_name, line_number) IN (SELECT file_name, line_number FROM pg_hba_file_rules WHERE type IS NULL));
    BEGIN IF problem IS NOT NULL THEN RAISE '%', problem; END IF; END $$";

/// It creates a data directory below `work_directory`.
pub fn check_access_rules(
    rules: &ImportedAccessRules,
    work_directory: &Path,
) -> anyhow::Result<()> {
    let path = std::path::absolute(work_directory)?.join("initdb");
    let installation = Installation::locate(&path)?;
    recreate_directory(&path, 0o700)?;
    run_initdb(&installation, &path)?;
    std::fs::write(path.join("pg_hba.conf"), format_hba_file(Some(rules), true))?;
    std::fs::write(path.join("pg_ident.conf"), rules.format_ident_file())?;
    let mut server = installation.build_command("postgres", &path);
    run_to_completion(server.args(SERVER_OPTIONS), CHECK_STATEMENT).context("invalid access rule")
}
