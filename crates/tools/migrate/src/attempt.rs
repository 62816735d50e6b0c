//! The lock that lets one command at a time change the cluster's side of a migration.

use std::sync::Mutex;

use crate::Migration;
use crate::server::{VERBATIM_OPTIONS, quote_literal};
use crate::session::Session;

pub(crate) struct Attempt {
    /// Its sessions on `target` fail once another attempt can have begun, and that one ends those
    /// that are open.
    pub(crate) migration: Migration,
    /// The `application_name` of `lock_session`, which holds an advisory lock on the writer.
    pub(crate) name: String,
    lock_session: Mutex<Session>,
}

impl Attempt {
    /// Waits for the end of any other attempt, and of all its sessions.
    pub(crate) fn begin(migration: &Migration) -> anyhow::Result<Attempt> {
        let mut session = Session::open(&migration.target)?;
        session.acquire_command_lock(&migration.name)?;
        // The attempt's other sessions share the advisory lock (`key`, 1).
        let key = format!("hashtext('{}')", migration.name);
        let name = session.query_row(&format!(
            "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_database ON pg_database.oid = database
            WHERE datname = current_database() AND locktype = 'advisory' AND (classid, objid, objsubid) = ({key}::oid, 1, 2);
            SELECT pg_advisory_xact_lock({key}, 1);
            SELECT set_config('application_name', 'lakeshared_' || replace(gen_random_uuid()::text, '-', ''), false)"
        ))?;
        let mut migration = migration.clone();
        migration.target.prologue += &format!(
            "DO $$ BEGIN
                PERFORM pg_advisory_lock_shared({key}, 1);
                PERFORM FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND application_name = '{name}';
                IF NOT FOUND THEN RAISE 'the command has lost its lock'; END IF;
            END $$;\n"
        );
        Ok(Attempt {
            migration,
            name,
            lock_session: session.into(),
        })
    }

    /// Fails once another attempt can have begun, and so after a restart of the writer.
    pub(crate) fn run_script(&self, script: &str) -> anyhow::Result<()> {
        let mut session = self.lock_session.lock().expect("no script panics");
        session.run_script(script).map(drop)
    }

    /// Each of `blocks` is PL/pgSQL, and a transaction that can truncate a referenced table.
    pub(crate) fn run_verbatim_blocks(
        &self,
        blocks: impl Iterator<Item = String>,
    ) -> anyhow::Result<()> {
        let statements = blocks.map(|block| format!("DO {};\n", quote_literal(&block)));
        let target = self.migration.target.with_options(VERBATIM_OPTIONS);
        target.run_script(&String::from_iter(statements)).map(drop)
    }
}
