//! Locks that keep every session from writing to the source. A read-only default does not, because a
//! client can override it.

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
    session: Session,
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
        Ok(WriteBarrier { session })
    }

    /// It also blocks `lo_open`, and so `pg_dump`.
    pub(crate) fn lock_large_objects(&mut self) -> anyhow::Result<()> {
        let query = "VALUES ('pg_largeobject'::regclass), ('pg_largeobject_metadata')";
        self.session.lock_tables(query, "SHARE")
    }

    pub(crate) fn check_no_clients(&mut self) -> anyhow::Result<()> {
        check_no_clients(&mut self.session)
    }

    /// Otherwise they would write once the locks are released. Fails if the locks were lost.
    pub(crate) fn terminate_waiting_clients(&mut self) -> anyhow::Result<()> {
        self.session.run_block(&format!(
            "BEGIN
                PERFORM pg_stat_clear_snapshot();
                PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE {} AND pg_backend_pid() = ANY (pg_blocking_pids(pid));
            END",
            build_client_condition()
        ))
    }
}
