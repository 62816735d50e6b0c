//! One database, reached through the release's `psql` and `pg_dump`. A connection string then means
//! the same here as in the subscription, because both use libpq.

use std::io::{Seek, Write};
use std::process::{Command, Output, Stdio};

use anyhow::{Context, ensure};
use lakeshared_config::ClusterConfig;
use lakeshared_sql_client::{build_writer_dsn, quote_dsn_value};
use serde::de::DeserializeOwned;

/// They override the defaults of the role and the database, and fix the text form of values.
pub(crate) const SESSION_SETTINGS: &str = "
    SET search_path = pg_catalog, pg_temp; SET standard_conforming_strings = on;
    SET client_encoding = UTF8; SET client_min_messages = error; SET row_security = off;
    SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
    SET statement_timeout = 0; SET lock_timeout = 0; SET synchronous_commit = on;
    SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET lc_monetary = 'C';
    SET extra_float_digits = 3; SET bytea_output = hex; SET quote_all_identifiers = off;
    SET idle_in_transaction_session_timeout = 0;
    DO $$ BEGIN PERFORM set_config(name, '0', false) FROM unnest('{idle_session_timeout,transaction_timeout}'::text[]) name
        WHERE current_setting(name, true) <> '0'; END $$;\n";

pub(crate) struct Server {
    /// For error messages.
    pub(crate) label: &'static str,
    pub(crate) dsn: String,
    /// It is passed in the environment, which other users cannot read.
    password: Option<String>,
}

pub(crate) fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn create_command(program: &str) -> anyhow::Result<Command> {
    Ok(Command::new(
        std::env::current_exe()?.with_file_name(program),
    ))
}

/// Returns the standard output.
pub(crate) fn run_command(command: &mut Command) -> anyhow::Result<String> {
    let output =
        (command.output()).with_context(|| format!("cannot run {:?}", command.get_program()))?;
    check_output(output)
}

fn check_output(output: Output) -> anyhow::Result<String> {
    let messages = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} ({})",
        messages.trim(),
        output.status
    );
    Ok(String::from_utf8(output.stdout)?)
}

impl Server {
    pub(crate) fn for_source(dsn: &str) -> Server {
        Server {
            label: "the source",
            dsn: dsn.to_owned(),
            password: None,
        }
    }

    pub(crate) fn for_writer(config: &ClusterConfig, database_name: &str) -> Server {
        let mut config = config.clone();
        let password = config.writer.superuser_password.take();
        Server {
            label: "the writer",
            dsn: format!(
                "{} dbname={}",
                build_writer_dsn(&config),
                quote_dsn_value(database_name)
            ),
            password: password.map(|password| password.0),
        }
    }

    fn create_client_command(&self, program: &str) -> anyhow::Result<Command> {
        let mut command = create_command(program)?;
        command.args(["--no-password", "--dbname", &self.dsn]);
        command.envs(
            self.password
                .iter()
                .map(|password| ("PGPASSWORD", password)),
        );
        Ok(command)
    }

    pub(crate) fn create_psql_command(&self) -> anyhow::Result<Command> {
        let mut command = self.create_client_command("psql")?;
        command.args([
            "--no-psqlrc",
            "--quiet",
            "--tuples-only",
            "--no-align",
            "--set=ON_ERROR_STOP=1",
        ]);
        Ok(command)
    }

    /// Stops at the first error. Returns the rows of all statements, one on each line.
    pub(crate) fn run_script(&self, script: &str) -> anyhow::Result<String> {
        let mut file = tempfile::tempfile()?;
        write!(file, "{SESSION_SETTINGS}{script}")?;
        file.rewind()?;
        run_command(self.create_psql_command()?.stdin(file))
            .with_context(|| format!("on {}", self.label))
    }

    /// Passes the output of `script` to the `COPY FROM STDIN` in `target_script`. After an error,
    /// `target` can have committed a part of it.
    pub(crate) fn pipe_rows(
        &self,
        script: &str,
        target: &Server,
        target_script: &str,
    ) -> anyhow::Result<()> {
        let create_command = |server: &Server, script| {
            let mut command = server.create_psql_command()?;
            command.args(["--command", SESSION_SETTINGS, "--command", script]);
            anyhow::Ok(command)
        };
        let mut sender = (create_command(self, script)?.stdout(Stdio::piped()))
            .stderr(Stdio::piped())
            .spawn()?;
        let rows = sender.stdout.take().expect("the output is piped");
        let target_result = create_command(target, target_script)
            .and_then(|mut command| run_command(command.stdin(rows)));
        let result = check_output(sender.wait_with_output()?);
        target_result.with_context(|| format!("on {}", target.label))?;
        (result.map(drop)).with_context(|| format!("on {}", self.label))
    }

    pub(crate) fn query_rows<T: DeserializeOwned>(&self, query: &str) -> anyhow::Result<Vec<T>> {
        let script = format!("SELECT coalesce(json_agg(result), '[]') FROM ({query}) result");
        Ok(serde_json::from_str(&self.run_script(&script)?)?)
    }

    pub(crate) fn query_value<T: DeserializeOwned>(&self, expression: &str) -> anyhow::Result<T> {
        let script = format!("SELECT coalesce(to_json(({expression})), 'null')");
        Ok(serde_json::from_str(&self.run_script(&script)?)?)
    }

    pub(crate) fn query_strings(&self, query: &str) -> anyhow::Result<Vec<String>> {
        self.query_value(&format!("ARRAY({query})"))
    }

    pub(crate) fn run_pg_dump(&self, arguments: &[&str]) -> anyhow::Result<String> {
        let mut command = self.create_client_command("pg_dump")?;
        command.args([
            "--encoding=UTF8",
            "--no-publications",
            "--no-subscriptions",
            "--no-tablespaces",
        ]);
        run_command(command.args(arguments)).with_context(|| format!("on {}", self.label))
    }
}
