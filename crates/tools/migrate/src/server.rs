//! One database, reached through the release's `psql` and `pg_dump`. A connection string then means
//! the same here as in the subscription, because both use libpq.

use std::io::{Seek, Write};
use std::process::{ChildStdout, Command};
use std::time::Instant;

use lakeshared_config::ClusterConfig;
use lakeshared_net::{ANY_DATABASE_SUFFIX, TOOL_APPLICATION_NAME, derive_tool_password};
use lakeshared_sql_client::{SESSION_OPTIONS, build_writer_dsn};
use serde::de::DeserializeOwned;

use crate::connection_string::{append_options, set_parameter};
use crate::process::{Process, create_command};

/// Of this tool's sessions on the source.
pub(crate) const SOURCE_APPLICATION_NAME: &str = "lakeshared-migrate";

/// Options override the defaults of the server, the database and the role, already for the login.
/// The keepalives release the locks of a command whose host is lost.
const COMMON_OPTIONS: &str = "\
    --search_path=pg_catalog,pg_temp --client_min_messages=error --row_security=off \
    --synchronous_commit=on --quote_all_identifiers=off --constraint_exclusion=off \
    --tcp_keepalives_idle=30 --tcp_keepalives_interval=10 --tcp_keepalives_count=6";
/// The part of [`SESSION_OPTIONS`] that each version of PostgreSQL accepts from each role.
const SOURCE_OPTIONS: &str = "\
    --role=none --local_preload_libraries= --exit_on_error=off --standard_conforming_strings=on \
    --default_transaction_isolation=read\\ committed --default_transaction_read_only=off \
    --statement_timeout=0 --lock_timeout=0 --idle_in_transaction_session_timeout=0";
/// They fix the text form of values.
const FORMAT_OPTIONS: &str = "\
    --DateStyle=ISO --IntervalStyle=postgres --lc_monetary=C --extra_float_digits=3 \
    --bytea_output=hex --array_nulls=on --xmloption=content";
/// A session that stores the source's rows needs them.
pub(crate) const VERBATIM_OPTIONS: &str =
    "--session_replication_role=replica --lakeshared.copy_verbatim=on";

#[derive(Clone)]
pub(crate) struct Server {
    /// For error messages.
    pub(crate) label: &'static str,
    dsn: String,
    application_name: String,
    options: String,
    has_fixed_formats: bool,
    /// Each session of `psql` runs it first. It prints nothing.
    pub(crate) prologue: String,
    /// It is passed in the environment, which other users cannot read.
    password: Option<String>,
}

pub(crate) fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Server {
    fn new(label: &'static str, dsn: String, application_name: String, options: &str) -> Server {
        Server {
            label,
            dsn,
            application_name,
            options: format!("{options} {COMMON_OPTIONS}"),
            has_fixed_formats: true,
            prologue: "SET client_encoding = UTF8;\n".to_owned(),
            password: None,
        }
    }

    pub(crate) fn connect_to_source(dsn: &str) -> anyhow::Result<Server> {
        let name = SOURCE_APPLICATION_NAME.to_owned();
        let server = Server::new("the source", dsn.to_owned(), name, SOURCE_OPTIONS);
        let options = server.query_strings(
            "SELECT format('--%s=%s', name, value) FROM pg_settings JOIN (VALUES
                ('idle_session_timeout', '0'), ('transaction_timeout', '0'),
                ('event_triggers', 'off'), ('session_replication_role', 'replica')
            ) options (name, value) USING (name)
            WHERE context = 'user' OR current_setting('is_superuser')::bool ORDER BY name",
        )?;
        Ok(server.with_options(&options.join(" ")))
    }

    /// Returns a database that the writer selects.
    pub(crate) fn connect_to_writer(config: &ClusterConfig) -> anyhow::Result<Server> {
        let mut config = config.clone();
        config.writer.superuser_password = None;
        let name = format!("{TOOL_APPLICATION_NAME}{ANY_DATABASE_SUFFIX}");
        let server = Server::new(
            "the writer",
            build_writer_dsn(&config),
            name,
            SESSION_OPTIONS,
        );
        let mut server = server.with_options("--client_connection_check_interval=1s");
        let mut result = Ok(String::new());
        for secret in config.list_secrets() {
            server.password = Some(derive_tool_password(secret));
            result = server.query_value("current_database()");
            if result.is_ok() {
                break;
            }
        }
        // With the suffix, the writer would also select the database of a script's `\connect`.
        server.application_name = TOOL_APPLICATION_NAME.to_owned();
        Ok(server.with_parameter("dbname", &result?))
    }

    pub(crate) fn with_parameter(&self, name: &str, value: &str) -> Server {
        Server {
            dsn: set_parameter(&self.dsn, name, value),
            ..self.clone()
        }
    }

    pub(crate) fn with_options(&self, options: &str) -> Server {
        Server {
            options: format!("{} {options}", self.options),
            ..self.clone()
        }
    }

    pub(crate) fn without_option(&self, option: &str) -> Server {
        Server {
            options: self.options.replace(option, ""),
            ..self.clone()
        }
    }

    pub(crate) fn with_setting(&self, name: &str, value: &str) -> Server {
        let value = value.replace('\\', "\\\\").replace(' ', "\\ ");
        self.with_options(&format!("--{name}={value}"))
    }

    /// Its sessions print and parse values as the application's do.
    pub(crate) fn with_default_formats(&self) -> Server {
        Server {
            has_fixed_formats: false,
            ..self.clone()
        }
    }

    pub(crate) fn build_dsn(&self) -> String {
        let formats = if self.has_fixed_formats {
            FORMAT_OPTIONS
        } else {
            ""
        };
        append_options(&self.dsn, &format!("{formats} {}", self.options))
    }

    fn create_client_command(&self, program: &str) -> anyhow::Result<Command> {
        let mut command = create_command(program)?;
        let dsn = set_parameter(
            &self.build_dsn(),
            "application_name",
            &self.application_name,
        );
        command.args(["--dbname", &dsn]);
        // They would override the options and the database's defaults.
        command.env_remove("PGDATESTYLE").env_remove("PGTZ");
        command.env("PGCONNECT_TIMEOUT", "30");
        command.envs(self.password.iter().map(|text| ("PGPASSWORD", text)));
        Ok(command)
    }

    pub(crate) fn create_psql_command(&self) -> anyhow::Result<Command> {
        let mut command = self.create_client_command("psql")?;
        command.args([
            "--no-password",
            "--no-psqlrc",
            "--quiet",
            "--tuples-only",
            "--no-align",
            "--set=ON_ERROR_STOP=1",
        ]);
        Ok(command)
    }

    /// Returns `false` if no server answers, or only one that has started after `start_time`: a
    /// standby has then replaced a writer that is paused.
    pub(crate) fn is_responsive_since(&self, start_time: Instant) -> bool {
        const NO_RESPONSE_STATUS: i32 = 2;
        const SELECT_UPTIME: &str = "SELECT extract(epoch FROM now() - pg_postmaster_start_time())";
        let ping_status = (self.create_client_command("pg_isready"))
            .and_then(|mut command| Ok(command.args(["--quiet", "--timeout=15"]).status()?));
        if ping_status.is_ok_and(|status| status.code() == Some(NO_RESPONSE_STATUS)) {
            return false;
        }
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        let uptime_seconds = self.create_psql_command().and_then(|mut command| {
            let output = command.args(["--command", SELECT_UPTIME]).output()?;
            Ok(String::from_utf8(output.stdout)?.trim().parse::<f64>()?)
        });
        !uptime_seconds.is_ok_and(|seconds| seconds < elapsed_seconds)
    }

    /// Stops at the first error. The output has the rows of all statements, one on each line.
    pub(crate) fn spawn_script(&self, script: &str) -> anyhow::Result<Process> {
        let mut file = tempfile::tempfile()?;
        write!(file, "{}{script}", self.prologue)?;
        file.rewind()?;
        let mut command = self.create_psql_command()?;
        command.stdin(file);
        Process::spawn(self, command)
    }

    pub(crate) fn run_script(&self, script: &str) -> anyhow::Result<String> {
        self.spawn_script(script)?.collect_output()
    }

    /// `statement` is a `COPY FROM STDIN`.
    pub(crate) fn load_rows(&self, statement: &str, rows: ChildStdout) -> anyhow::Result<()> {
        let mut command = self.with_options(VERBATIM_OPTIONS).create_psql_command()?;
        command.args(["--command", &self.prologue, "--command", statement]);
        command.stdin(rows);
        Process::spawn(self, command)?.collect_output().map(drop)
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
            "--no-password",
            "--encoding=UTF8",
            "--lock-wait-timeout=60s",
            "--no-publications",
            "--no-subscriptions",
            "--no-tablespaces",
        ]);
        command.args(arguments);
        Process::spawn(self, command)?.collect_output()
    }
}
