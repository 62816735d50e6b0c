//! Creates the roles, the database and its schema, and starts the replication.

use anyhow::ensure;
use serde::Deserialize;

use crate::range_copy::Attempt;
use crate::server::{create_command, quote_literal, run_command};
use crate::{Migration, Phase};

#[derive(Deserialize)]
struct RoleStatement {
    role_name: String,
    sql: String,
}

/// Omits the lines that differ between two dumps of one schema.
pub(crate) fn hash_schema(dump: &str) -> String {
    const PREFIXES: [&str; 3] = ["-- Dumped ", "\\restrict ", "\\unrestrict "];
    let lines = dump.split_inclusive('\n');
    let text: String = lines
        .filter(|line| !PREFIXES.iter().any(|prefix| line.starts_with(prefix)))
        .collect();
    blake3::hash(text.as_bytes()).to_string()
}

impl Migration {
    /// Returns once the cluster copies by itself. A later call also subscribes to new tables.
    /// Before that, `job_count` sessions copy the large tables; 0 leaves those to the cluster too.
    pub fn start(
        &self,
        job_count: usize,
        report_bytes: impl Fn(u64, u64) + Sync,
    ) -> anyhow::Result<()> {
        let (problems, name) = (self.list_problems()?, &self.name);
        ensure!(problems.is_empty(), "{}", problems.join("\n"));
        match self.get_phase()? {
            Phase::NotStarted => {
                self.create_roles()?;
                self.create_database()?;
                self.create_schema()?;
            }
            phase => ensure!(phase != Phase::CutOver, "the database is already cut over"),
        }
        let attempt = Attempt::begin(self)?;
        // A new slot would skip the changes since the tables were copied.
        let status = self.get_status()?;
        status.check_phase()?;
        status.check_slot()?;
        self.source.run_script(&format!(
            "SELECT 'CREATE PUBLICATION {name} FOR ALL TABLES'
            WHERE NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '{name}') \\gexec
            SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')
            WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{name}')"
        ))?;
        if !status.is_enabled {
            attempt.copy_large_tables(job_count, report_bytes)?;
        }
        let script = format!(
            "ALTER SUBSCRIPTION {name} CONNECTION {}; ALTER SUBSCRIPTION {name} ENABLE;
            ALTER SUBSCRIPTION {name} REFRESH PUBLICATION",
            quote_literal(&self.source.dsn)
        );
        attempt.run_script(&script)
    }

    /// Roles that the cluster already has keep their attributes and passwords.
    fn create_roles(&self) -> anyhow::Result<()> {
        let existing_names = self.cluster.query_strings("SELECT rolname FROM pg_roles")?;
        let mut statements: Vec<RoleStatement> = self
            .source
            .query_rows(include_str!("role_statements.sql"))?;
        statements.retain(|statement| !existing_names.contains(&statement.role_name));
        let script: String = statements
            .into_iter()
            .map(|item| item.sql + ";\n")
            .collect();
        self.cluster
            .run_script(&format!("BEGIN; {script} COMMIT"))
            .map(drop)
    }

    /// With the source's owner, privileges and settings.
    fn create_database(&self) -> anyhow::Result<()> {
        let archive = tempfile::NamedTempFile::new()?;
        let file_option = format!("--file={}", archive.path().display());
        (self.source).run_pg_dump(&[
            "--format=custom",
            "--schema-only",
            "--exclude-schema=*",
            &file_option,
        ])?;
        // No object matches the schema, and `--create` selects those of the database regardless.
        let options = [
            "--create",
            "--schema=pg_toast",
            "--no-tablespaces",
            "--file=-",
        ];
        let mut script = run_command(
            create_command("pg_restore")?
                .args(options)
                .arg(archive.path()),
        )?;
        if self.has_target_database()? {
            script = script.replacen("\nCREATE DATABASE ", "\n-- ", 1);
        }
        self.cluster.run_script(&script).map(drop)
    }

    /// The subscription exists exactly if the whole schema does.
    fn create_schema(&self) -> anyhow::Result<()> {
        let (schema, name) = (self.source.run_pg_dump(&["--schema-only"])?, &self.name);
        let script = format!(
            "BEGIN;\n{schema}
            SET standard_conforming_strings = on;
            CREATE SUBSCRIPTION {name} CONNECTION {} PUBLICATION {name} WITH (connect = false);
            COMMENT ON SUBSCRIPTION {name} IS '{}';
            COMMIT",
            quote_literal(&self.source.dsn),
            hash_schema(&schema)
        );
        self.target.run_script(&script).map(drop)
    }
}
