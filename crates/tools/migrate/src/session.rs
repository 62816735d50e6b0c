//! A connection that stays open between scripts. It ends with this process, also after a kill.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::process::{Child, ChildStdout, Stdio};

use anyhow::{Context, bail};

use crate::server::{SESSION_SETTINGS, Server};

const END_MARKER: &str = "end of the script";

pub(crate) struct Session {
    label: &'static str,
    process: Child,
    output: BufReader<ChildStdout>,
    error_file: File,
}

impl Session {
    /// `connection_options` are added to the server's connection string.
    pub(crate) fn open(server: &Server, connection_options: &str) -> anyhow::Result<Session> {
        let error_file = tempfile::tempfile()?;
        let mut command = server.create_psql_command()?;
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.stderr(error_file.try_clone()?).spawn()?;
        let mut session = Session {
            label: server.label,
            output: BufReader::new(process.stdout.take().expect("the output is piped")),
            process,
            error_file,
        };
        session.run_script(&format!(
            "\\connect -reuse-previous=on \"{connection_options}\"\n{SESSION_SETTINGS}"
        ))?;
        Ok(session)
    }

    /// Returns one line for each row. An error ends the session.
    pub(crate) fn run_script(&mut self, script: &str) -> anyhow::Result<Vec<String>> {
        let input = self.process.stdin.as_mut().expect("the input is piped");
        // If psql has exited, its own message is more useful.
        let _ = writeln!(input, "{script};\n\\echo {END_MARKER}");
        let mut lines = Vec::new();
        for line in self.output.by_ref().lines() {
            match line? {
                line if line == END_MARKER => return Ok(lines),
                line => lines.push(line),
            }
        }
        let mut messages = String::new();
        self.error_file.rewind()?;
        self.error_file.read_to_string(&mut messages)?;
        bail!("on {}: {}", self.label, messages.trim())
    }

    /// Returns the last row.
    pub(crate) fn query_row(&mut self, script: &str) -> anyhow::Result<String> {
        let row = self.run_script(script)?.pop();
        row.with_context(|| format!("the script {script:?} returned no row"))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // It closes the input first, which ends psql.
        let _ = self.process.wait();
    }
}
