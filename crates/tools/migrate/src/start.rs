//! Creates the roles, the database and its schema, and starts the replication.

use anyhow::ensure;
use regex::Regex;
use serde::Deserialize;

use crate::attempt::Attempt;
use crate::definitions::hash_schema;
use crate::freeze::{MARKER_PREFIX, SourceLock, build_read_only_statement};
use crate::process::create_command;
use crate::server::quote_literal;
use crate::session::Session;
use crate::subscription::Record;
use crate::{Migration, Phase};

#[derive(Deserialize)]
struct RoleStatement {
    role_name: String,
    sql: String,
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
        let properties_hash = self.hash_properties()?;
        if self.get_phase()? == Phase::NotStarted {
            self.create_roles()?;
            self.create_database()?;
        }
        let attempt = Attempt::begin(self)?;
        match self.get_phase()? {
            Phase::NotStarted => {
                attempt.migration.create_schema(properties_hash)?;
                attempt.set_has_exact_constants(self.list_changed_constants()?.is_empty())?;
            }
            phase => ensure!(phase != Phase::CutOver, "the database is already cut over"),
        }
        // A new slot would skip the changes since the tables were copied.
        let status = self.get_status()?;
        status.check_slot()?;
        if status.lag_bytes.is_none() {
            self.drop_source_objects(None, &mut SourceLock::acquire(self)?)?;
            self.source.run_script(&format!(
                "CREATE PUBLICATION {name} FOR ALL TABLES;
                SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"
            ))?;
        }
        attempt.configure_subscription()?;
        let new_tables = attempt.empty_unsubscribed_tables()?;
        if !status.is_enabled {
            attempt.copy_large_tables(new_tables, job_count, report_bytes)?;
        }
        attempt.restart_stuck_tables()?;
        attempt.run_script(&format!(
            "ALTER SUBSCRIPTION {name} ENABLE; ALTER SUBSCRIPTION {name} REFRESH PUBLICATION"
        ))
    }

    /// Roles that the cluster already has keep their attributes and passwords.
    fn create_roles(&self) -> anyhow::Result<()> {
        let source = self.source.with_options("--quote_all_identifiers=on");
        let statements: Vec<RoleStatement> =
            source.query_rows(include_str!("role_statements.sql"))?;
        // The lock excludes the migration of another database with the same roles.
        let mut session = Session::open(&self.cluster)?;
        let existing_names: Vec<String> = serde_json::from_str(&session.query_row(
            "BEGIN; LOCK pg_authid IN SHARE ROW EXCLUSIVE MODE; SELECT jsonb_agg(rolname) FROM pg_authid",
        )?)?;
        let script: String = (statements.into_iter())
            .filter(|statement| !existing_names.contains(&statement.role_name))
            .map(|statement| statement.sql + ";\n")
            .collect();
        session.run_script(&(script + "COMMIT")).map(drop)
    }

    /// With the source's owner, privileges and settings.
    fn create_database(&self) -> anyhow::Result<()> {
        let archive = tempfile::NamedTempFile::new()?;
        let file_option = format!("--file={}", archive.path().display());
        (self.source).run_pg_dump(&[
            "--format=custom",
            "--schema-only",
            "--exclude-schema=*",
            "--quote-all-identifiers",
            &file_option,
        ])?;
        // No object matches the schema, and `--create` selects those of the database regardless.
        let options = [
            "--create",
            "--schema=pg_toast",
            "--no-tablespaces",
            "--file=-",
        ];
        let mut command = create_command("pg_restore")?;
        let output = command.args(options).arg(archive.path()).output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        let mut script = String::from_utf8(output.stdout)?;
        if self.has_target_database()? {
            let statement = Regex::new(r#"\nCREATE DATABASE (?:[^'";]|'[^']*'|"[^"]*")*;"#)?;
            script = statement.replace(&script, "").into_owned();
        }
        self.cluster.run_script(&script).map(drop)
    }

    /// The subscription exists exactly if the whole schema does.
    fn create_schema(&self, properties_hash: String) -> anyhow::Result<()> {
        let mut source_lock = SourceLock::acquire(self)?;
        if source_lock.find_completion()?.is_some() {
            // It describes a copy that the cluster no longer has.
            source_lock.mark_moved(None)?;
        }
        let read_only = source_lock.read_state()?.get_original_read_only();
        drop(source_lock);
        let (schema, name) = (self.dump_schema()?, &self.name);
        let tables = self.list_logged_tables()?;
        let record = Record {
            file_nodes: Some(
                tables
                    .iter()
                    .map(|table| (table.oid, table.file_node))
                    .collect(),
            ),
            source_system_id: Some(self.source_system_id),
            source_start_time: Some(self.read_source_start_time()?),
            schema_hash: hash_schema(&schema),
            properties_hash: Some(properties_hash),
            has_exact_constants: None,
            has_copied_read_only: read_only == Some(true),
            completion: None,
        };
        // The database has also received the settings that a cut-over has made on the source.
        let script = format!(
            "BEGIN;
            {}
            SELECT format('ALTER DATABASE %I RESET %I', datname, option_name)
            FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, pg_options_to_table(setconfig)
            WHERE datname = current_database() AND starts_with(option_name, '{MARKER_PREFIX}') \\gexec
            {schema}
            SET standard_conforming_strings = on;
            CREATE SUBSCRIPTION {name} CONNECTION {} PUBLICATION {name} WITH (connect = false);
            {};
            COMMIT",
            build_read_only_statement(&self.database_name, read_only),
            quote_literal(&self.subscription_dsn),
            record.build_comment_statement(name)
        );
        self.target.run_script(&script).map(drop)
    }
}
