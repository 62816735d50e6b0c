//! Makes the source read-only, and completes the copy.

use std::path::Path;

use anyhow::{bail, ensure};

use crate::server::quote_literal;
use crate::start::hash_schema;
use crate::{FINISHED_SUFFIX, Migration, Phase};

/// A session that began before the source became read-only can still write.
const WAIT_FOR_SESSIONS: &str = "DO $$ DECLARE sessions text; BEGIN
    LOOP
        PERFORM pg_stat_clear_snapshot();
        SELECT string_agg(format('%s (%s)', pid, usename), ', ') INTO sessions FROM pg_stat_activity
        WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_start <= now()
            AND backend_type NOT IN ('walsender', 'autovacuum worker');
        EXIT WHEN sessions IS NULL;
        IF clock_timestamp() > now() + interval '3 s' THEN
            RAISE 'stop the application first; these sessions can still write: %', sessions;
        END IF;
        PERFORM pg_sleep(0.02);
    END LOOP;
    IF EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN
        RAISE 'commit or roll back the prepared transactions first';
    END IF;
END$$";

/// Each is refreshed after the materialized views that it reads, also through plain views.
const SELECT_REFRESH_STATEMENTS: &str = "
    WITH RECURSIVE inputs (view_oid, input_oid, depth) AS (
        SELECT oid, oid, 0 FROM pg_class WHERE relkind = 'm' AND relispopulated
        UNION
        SELECT view_oid, refobjid, depth + 1 FROM inputs JOIN pg_rewrite ON ev_class = input_oid AND ev_type = '1'
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
        WHERE refclassid = 'pg_class'::regclass AND refobjid <> input_oid AND depth < 1000
    )
    SELECT format('REFRESH MATERIALIZED VIEW %s;', view_oid::regclass) FROM inputs GROUP BY view_oid ORDER BY max(depth)";

/// A dump with `--disable-triggers` ends by enabling all triggers of its tables.
const SELECT_TRIGGER_STATEMENTS: &str = "
    SELECT format('ALTER TABLE %s %s TRIGGER %I;', tgrelid::regclass,
        CASE tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, tgname)
    FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
    WHERE relkind = 'r' AND relpersistence = 'u' AND tgenabled <> 'O'";

/// In the syntax of pg_dump's `--filter`.
const SELECT_REPLICATED_TABLES: &str = r#"
    SELECT 'exclude table_data ' || string_agg('"' || replace(replace(replace(
        part, '\', '\\'), E'\n', '\n'), '"', '""') || '"', '.' ORDER BY position)
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace,
        unnest(ARRAY[nspname, relname]) WITH ORDINALITY parts (part, position)
    WHERE relkind = 'r' AND pg_relation_is_publishable(pg_class.oid) GROUP BY pg_class.oid"#;

pub struct CutOverOptions<'a> {
    /// The number of tables that are compared at once. 0 compares none.
    pub comparison_job_count: usize,
    pub ignores_schema_changes: bool,
    /// It receives the unlogged tables and large objects.
    pub work_directory: &'a Path,
}

impl Migration {
    /// After a failure the source accepts writes again, and the replication continues.
    pub fn cut_over(
        &self,
        options: &CutOverOptions<'_>,
        report_step: impl Fn(&str),
    ) -> anyhow::Result<()> {
        let status = self.get_status()?;
        match status.phase {
            Phase::NotStarted => bail!(
                "database {:?} has no migration in progress",
                self.database_name
            ),
            Phase::CutOver => {}
            Phase::Replicating => {
                status.check_slot()?;
                self.check_definitions(options)?;
                self.alter_source_database("SET default_transaction_read_only = on")?;
                let result = self.complete_database(options, report_step);
                // The last transaction can have committed although its connection failed.
                if let Err(error) = result {
                    match self.get_phase() {
                        Ok(Phase::CutOver) => {}
                        Ok(_) => {
                            self.alter_source_database("RESET default_transaction_read_only")?;
                            return Err(error);
                        }
                        Err(_) => {
                            return Err(error.context(
                                "the source stays read-only until cut-over or cancel succeeds",
                            ));
                        }
                    }
                }
            }
        }
        self.drop_replication(&(self.name.clone() + FINISHED_SUFFIX))
    }

    fn check_definitions(&self, options: &CutOverOptions<'_>) -> anyhow::Result<()> {
        let start_hash: Option<String> = self.target.query_value(&format!(
            "SELECT obj_description(oid, 'pg_subscription') FROM pg_subscription WHERE subname = '{}'",
            self.name
        ))?;
        ensure!(
            options.ignores_schema_changes
                || start_hash == Some(hash_schema(&self.source.run_pg_dump(&["--schema-only"])?)),
            "the source's schema has changed since the start; make the same changes on the cluster, run `lakeshared migrate start` again, and pass --ignore-schema-changes"
        );
        match self.get_status()?.pending_tables.first() {
            Some(name) => {
                bail!("table {name} is not copied yet; `lakeshared migrate start` waits for it")
            }
            None => Ok(()),
        }
    }

    fn complete_database(
        &self,
        options: &CutOverOptions<'_>,
        report_step: impl Fn(&str),
    ) -> anyhow::Result<()> {
        self.source.run_script(WAIT_FOR_SESSIONS)?;
        self.check_definitions(options)?;
        report_step("The source is read-only. Waiting for its last commits");
        self.wait_for_replication()?;
        if options.comparison_job_count > 0 {
            report_step("Comparing the tables");
            self.compare_tables(options.comparison_job_count)?;
        }
        report_step(
            "Copying sequences, unlogged tables and large objects, and refreshing materialized views",
        );
        self.copy_unreplicated_data(options.work_directory)
    }

    fn wait_for_replication(&self) -> anyhow::Result<()> {
        let error_count = self.get_status()?.error_count;
        // Its commit flushes the WAL, including that of asynchronous commits.
        let lsn: String = self
            .source
            .query_value("pg_logical_emit_message(true, 'lakeshared', '')")?;
        let condition = format!(
            "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{}' AND confirmed_flush_lsn >= {})",
            self.name,
            quote_literal(&lsn)
        );
        while !self.source.query_value::<bool>(&condition)? {
            self.get_status()?.check_progress(error_count)?;
        }
        Ok(())
    }

    fn copy_unreplicated_data(&self, work_directory: &Path) -> anyhow::Result<()> {
        let [filter_path, data_path] =
            ["filter", "data.sql"].map(|name| work_directory.join(name).display().to_string());
        std::fs::write(
            &filter_path,
            self.source
                .query_strings(SELECT_REPLICATED_TABLES)?
                .join("\n"),
        )?;
        (self.source).run_pg_dump(&[
            "--data-only",
            "--disable-triggers",
            "--filter",
            &filter_path,
            "--file",
            &data_path,
        ])?;
        let script = format!(
            "BEGIN;
            ALTER SUBSCRIPTION {name} DISABLE;
            ALTER SUBSCRIPTION {name} RENAME TO {name}{FINISHED_SUFFIX};
            \\include {}
            SET row_security = on;
            {}
            {}
            COMMIT",
            quote_literal(&data_path.replace('\\', "\\\\")),
            self.target
                .query_strings(SELECT_TRIGGER_STATEMENTS)?
                .concat(),
            self.source
                .query_strings(SELECT_REFRESH_STATEMENTS)?
                .concat(),
            name = self.name
        );
        self.target.run_script(&script).map(drop)
    }
}
