//! Locks that keep every session from writing to the source. A read-only default does not, because a
//! client can override it.

use std::sync::{Mutex, MutexGuard};

use crate::Migration;
use crate::session::{Session, build_client_condition};

/// All tables, and the catalogs that DDL changes. Excluded are those that `ANALYZE` and
/// `DROP PUBLICATION` open for writing.
const SELECT_LOCKED_TABLES: &str = "
    SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND NOT relisshared AND (oid >= 16384
        OR relnamespace = 'pg_catalog'::regnamespace
            AND relname !~ '^pg_(publication|depend|description|seclabel|init_privs|statistic|largeobject)')";

/// The source accepts no write until it is dropped, or this process ends.
pub struct WriteBarrier {
    session: Mutex<Session>,
}

/// Fails if a client stays connected to the source, or a transaction is prepared.
pub(crate) fn check_no_clients(session: &mut Session) -> anyhow::Result<()> {
    session.run_block(&format!(
        "DECLARE sessions text; deadline timestamptz := clock_timestamp() + interval '3 s';
        BEGIN
            LOOP
                PERFORM pg_stat_clear_snapshot();
                SELECT string_agg(format('%s (%s)', pid, usename), ', ') INTO sessions
                FROM pg_stat_activity WHERE {};
                EXIT WHEN sessions IS NULL;
                IF clock_timestamp() > deadline THEN
                    RAISE 'stop the application first; these sessions can still write: %', sessions;
                END IF;
                PERFORM pg_sleep(0.02);
            END LOOP;
            IF EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN
                RAISE 'commit or roll back the prepared transactions first';
            END IF;
        END",
        build_client_condition()
    ))
}

impl WriteBarrier {
    pub(crate) fn acquire(migration: &Migration) -> anyhow::Result<WriteBarrier> {
        let mut session = Session::open(&migration.source)?;
        session.run_script("BEGIN")?;
        session.lock_tables(SELECT_LOCKED_TABLES, "SHARE")?;
        // A table can have been created before its catalog was locked.
        session.lock_tables(SELECT_LOCKED_TABLES, "SHARE")?;
        Ok(WriteBarrier {
            session: session.into(),
        })
    }

    fn lock_session(&self) -> MutexGuard<'_, Session> {
        self.session.lock().expect("no script panics")
    }

    /// Returns the last row of `script`, whose planning calls no function in the table's indexes or
    /// statistics. The change that hides them is rolled back, so no other session sees it.
    pub(crate) fn query_without_expressions(
        &self,
        table_oid: u32,
        script: &str,
    ) -> anyhow::Result<String> {
        self.lock_session().query_row(&format!(
            "SAVEPOINT hidden_expressions;
            DELETE FROM pg_statistic_ext WHERE stxrelid = {table_oid};
            UPDATE pg_class SET relhasindex = false WHERE oid = {table_oid};
            {script};
            ROLLBACK TO hidden_expressions; RELEASE hidden_expressions"
        ))
    }

    /// It also blocks `lo_open`, and so `pg_dump`.
    pub(crate) fn lock_large_objects(&self) -> anyhow::Result<()> {
        let query = "VALUES ('pg_largeobject'::regclass), ('pg_largeobject_metadata')";
        self.lock_session().lock_tables(query, "SHARE")
    }

    pub(crate) fn check_no_clients(&self) -> anyhow::Result<()> {
        check_no_clients(&mut self.lock_session())
    }

    /// Otherwise they would write once the locks are released. Fails if the locks were lost.
    pub(crate) fn terminate_waiting_clients(&self) -> anyhow::Result<()> {
        self.lock_session().run_block(&format!(
            "BEGIN
                PERFORM pg_stat_clear_snapshot();
                PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE {} AND pg_backend_pid() = ANY (pg_blocking_pids(pid));
            END",
            build_client_condition()
        ))
    }
}
