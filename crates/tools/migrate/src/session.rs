//! A connection that stays open between scripts. It ends with this process, also after a kill.

use std::io::{BufRead, BufReader, Write};
use std::process::{ChildStdin, ChildStdout, Stdio};

use anyhow::{Context, bail};

use crate::process::Process;
use crate::server::{SOURCE_APPLICATION_NAME, Server, quote_literal};

const END_MARKER: &str = "end of the script";

pub(crate) struct Session {
    process: Process,
    /// Closing it ends psql.
    input: Option<ChildStdin>,
    output: BufReader<ChildStdout>,
}

/// The condition on `pg_stat_activity` for the sessions of the source's clients.
pub(crate) fn build_client_condition() -> String {
    format!(
        "datname = current_database() AND application_name <> '{SOURCE_APPLICATION_NAME}'
        AND backend_type NOT IN ('walsender', 'autovacuum worker')"
    )
}

impl Session {
    pub(crate) fn open(server: &Server) -> anyhow::Result<Session> {
        let mut command = server.create_psql_command()?;
        command.stdin(Stdio::piped());
        let mut process = Process::spawn(server, command)?;
        let mut session = Session {
            input: Some(process.take_input()),
            output: BufReader::new(process.take_output()),
            process,
        };
        session.run_script(&server.prologue)?;
        Ok(session)
    }

    /// Returns one line for each row. An error ends the session.
    pub(crate) fn run_script(&mut self, script: &str) -> anyhow::Result<Vec<String>> {
        let input = self.input.as_mut().expect("only drop closes the input");
        // If psql has exited, its own message is more useful.
        let _ = writeln!(input, "{script};\n\\echo {END_MARKER}");
        let mut lines = Vec::new();
        while let Some(line) = (&mut self.output).lines().next() {
            match line? {
                line if line == END_MARKER => return Ok(lines),
                line => lines.push(line),
            }
        }
        self.process.wait_for_exit()?;
        bail!("psql has exited before the end of its script")
    }

    /// `block` is PL/pgSQL.
    pub(crate) fn run_block(&mut self, block: &str) -> anyhow::Result<()> {
        let script = format!("DO {}", quote_literal(block));
        self.run_script(&script).map(drop)
    }

    /// Returns the last row.
    pub(crate) fn query_row(&mut self, script: &str) -> anyhow::Result<String> {
        let row = self.run_script(script)?.pop();
        row.with_context(|| format!("the script {script:?} returned no row"))
    }

    /// The session holds the advisory lock until it ends. `key` needs no quoting.
    pub(crate) fn acquire_command_lock(&mut self, key: &str) -> anyhow::Result<()> {
        self.run_block(&format!(
            "BEGIN
                SET LOCAL lock_timeout = '30s';
                PERFORM pg_advisory_lock(hashtextextended('{key}', 0));
            EXCEPTION WHEN lock_not_available THEN
                RAISE 'another `lakeshared migrate` command is still running for this database';
            END"
        ))
    }

    /// Locks the tables whose OIDs `oid_query` returns, until the open transaction ends. It waits in no
    /// lock queue, so it neither delays a client nor joins a deadlock.
    pub(crate) fn lock_tables(&mut self, oid_query: &str, mode: &str) -> anyhow::Result<()> {
        self.run_block(&format!(
            "DECLARE
                table_oids oid[] := ARRAY({oid_query});
                table_oid oid;
                deadline timestamptz := clock_timestamp() + interval '30 s';
            BEGIN LOOP
                BEGIN
                    FOREACH table_oid IN ARRAY table_oids LOOP
                        EXECUTE format('LOCK ONLY %s IN {mode} MODE NOWAIT', table_oid::regclass);
                    END LOOP;
                    RETURN;
                EXCEPTION WHEN lock_not_available THEN
                    IF clock_timestamp() > deadline THEN RAISE; END IF;
                END;
                PERFORM pg_stat_clear_snapshot();
                PERFORM pg_cancel_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE backend_type = 'autovacuum worker' AND datname = current_database()
                    AND relation = ANY (table_oids);
                PERFORM pg_sleep(0.02);
            END LOOP; END"
        ))
    }
}

impl Drop for Session {
    /// An orderly close keeps the server from logging a lost connection.
    fn drop(&mut self) {
        self.input = None;
        let _ = self.process.wait_for_exit();
    }
}
