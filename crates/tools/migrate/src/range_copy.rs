//! Copies large tables by concurrent block ranges, while the subscription is disabled.
//!
//! All ranges read the snapshot of a temporary slot. A complete table enters the subscription as its own
//! workers would leave it: synchronized up to that slot's LSN. Any other table can have the rows of an
//! interrupted attempt, so it is emptied before anything copies it again.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use rayon::prelude::*;
use serde::Deserialize;

use crate::Migration;
use crate::server::quote_literal;
use crate::session::Session;

/// A table with less than two ranges is left to the subscription's workers.
const MIN_RANGE_BYTES: u64 = 8 << 20;
const MAX_RANGES_PER_JOB: u64 = 4;
const SELECT_TABLES: &str = "
    SELECT oid::regclass AS name, coalesce(pg_table_size(oid), 0) AS byte_count,
        coalesce(pg_relation_size(oid), 0) / current_setting('block_size')::int AS block_count,
        (SELECT coalesce(string_agg(quote_ident(attname), ', '), '') FROM pg_attribute
            WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') AS column_list
    FROM pg_class WHERE relkind = 'r' AND pg_relation_is_publishable(oid) ORDER BY byte_count DESC";

#[derive(Deserialize)]
struct Table {
    name: String,
    byte_count: u64,
    block_count: u64,
    column_list: String,
}

impl Table {
    /// Returns conditions that divide the rows, also those of blocks that are added later.
    fn list_range_conditions(&self, job_count: u64) -> Vec<String> {
        let range_count = (self.byte_count / MIN_RANGE_BYTES)
            .min(MAX_RANGES_PER_JOB * job_count)
            .min(self.block_count);
        let get_start_block = |index| match index == range_count {
            true => u32::MAX.into(),
            false => self.block_count * index / range_count,
        };
        let format_condition = |index| {
            let (start, end) = (get_start_block(index), get_start_block(index + 1));
            format!("ctid >= '({start},0)' AND ctid < '({end},0)'")
        };
        (0..range_count).map(format_condition).collect()
    }
}

/// The one run of `start` that may change the subscription and its incomplete tables.
pub(crate) struct Attempt<'a> {
    migration: &'a Migration,
    /// The `application_name` of `lock_session`, which holds an advisory lock on the writer.
    name: String,
    lock_session: Mutex<Session>,
}

impl<'a> Attempt<'a> {
    /// Waits for the end of any other attempt.
    pub(crate) fn begin(migration: &'a Migration) -> anyhow::Result<Attempt<'a>> {
        let mut session = Session::open(&migration.target, "application_name=lakeshared")?;
        let name = session.query_row(&format!(
            "SELECT pg_advisory_lock(hashtextextended('{}', 0));
            SELECT set_config('application_name', 'lakeshared_' || replace(gen_random_uuid()::text, '-', ''), false)",
            migration.name
        ))?;
        Ok(Attempt {
            migration,
            name,
            lock_session: session.into(),
        })
    }

    /// Fails once another attempt can have begun.
    pub(crate) fn run_script(&self, script: &str) -> anyhow::Result<()> {
        let mut session = self.lock_session.lock().expect("no script panics");
        session.run_script(script).map(drop)
    }

    /// The subscription must be disabled, so that it cannot pass the snapshot's LSN.
    pub(crate) fn copy_large_tables(
        &self,
        job_count: usize,
        report_bytes: impl Fn(u64, u64) + Sync,
    ) -> anyhow::Result<()> {
        let mut tables = self.list_unsubscribed_tables()?;
        tables
            .iter()
            .try_for_each(|table| self.empty_table(table))?;
        let list_ranges = |table: &Table| table.list_range_conditions(job_count as u64);
        tables.retain(|table| !table.column_list.is_empty() && list_ranges(table).len() > 1);
        if tables.is_empty() {
            return Ok(());
        }
        let snapshot = Snapshot::export(self, &tables)?;
        let total_bytes = tables.iter().map(|table| table.byte_count).sum();
        let copied_bytes = AtomicU64::new(0);
        let copy_table = |table: &Table| {
            let conditions = list_ranges(table);
            let range_bytes = table.byte_count / conditions.len() as u64;
            conditions.par_iter().try_for_each(|condition| {
                self.copy_range(&snapshot, table, condition)
                    .with_context(|| format!("cannot copy the table {}", table.name))?;
                let previous_bytes = copied_bytes.fetch_add(range_bytes, Ordering::Relaxed);
                report_bytes(previous_bytes + range_bytes, total_bytes);
                anyhow::Ok(())
            })?;
            self.run_script(&format!(
                "INSERT INTO pg_subscription_rel (srsubid, srrelid, srsubstate, srsublsn)
                SELECT oid, {}::regclass, 's', '{}' FROM pg_subscription WHERE subname = '{}'",
                quote_literal(&table.name),
                snapshot.lsn,
                self.migration.name
            ))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(job_count);
        (pool.build()?).install(|| tables.iter().par_bridge().try_for_each(copy_table))
    }

    fn list_unsubscribed_tables(&self) -> anyhow::Result<Vec<Table>> {
        let Migration {
            source,
            target,
            name,
            ..
        } = self.migration;
        let names = BTreeSet::from_iter(target.query_strings(&format!(
            "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND oid NOT IN (
                SELECT srrelid FROM pg_subscription_rel JOIN pg_subscription ON pg_subscription.oid = srsubid
                WHERE subname = '{name}')"
        ))?);
        let mut tables: Vec<Table> = source.query_rows(SELECT_TABLES)?;
        tables.retain(|table| names.contains(&table.name));
        Ok(tables)
    }

    /// The lock waits for the ranges that an earlier attempt still copies. `TRUNCATE` refuses a table
    /// that a foreign key references.
    fn empty_table(&self, Table { name, .. }: &Table) -> anyhow::Result<()> {
        let block = format!(
            "BEGIN
                SET LOCAL session_replication_role = replica;
                LOCK ONLY {name} IN SHARE MODE;
                PERFORM FROM pg_subscription WHERE subname = '{}' AND NOT subenabled AND NOT EXISTS (
                    SELECT FROM pg_subscription_rel WHERE srsubid = oid AND srrelid = {literal}::regclass);
                IF NOT FOUND THEN RAISE 'another command has changed the subscription'; END IF;
                IF pg_relation_size({literal}) > 0 THEN
                    BEGIN TRUNCATE ONLY {name};
                    EXCEPTION WHEN feature_not_supported THEN DELETE FROM ONLY {name};
                    END;
                END IF;
            END",
            self.migration.name,
            literal = quote_literal(name)
        );
        self.run_script(&format!("DO {}", quote_literal(&block)))
    }

    fn copy_range(
        &self,
        snapshot: &Snapshot,
        Table {
            name, column_list, ..
        }: &Table,
        condition: &str,
    ) -> anyhow::Result<()> {
        let options = format!("(ENCODING '{}')", snapshot.encoding);
        // A wait behind DDL, which itself waits for the snapshot's session, would never end.
        let source_script = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK ONLY {name} IN ACCESS SHARE MODE NOWAIT;
            SET TRANSACTION SNAPSHOT '{}'; SET enable_seqscan = off;
            COPY (SELECT {column_list} FROM ONLY {name} WHERE {condition}) TO STDOUT {options}; COMMIT",
            snapshot.name
        );
        // This process can outlive a killed attempt. Its check follows the lock, which `empty_table` awaits.
        let target_script = format!(
            "BEGIN; LOCK ONLY {name} IN ROW EXCLUSIVE MODE; SET session_replication_role = replica;
            DO $$ BEGIN
                PERFORM FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND application_name = '{}';
                IF NOT FOUND THEN RAISE 'the command has lost its lock'; END IF;
            END $$;
            COPY {name} ({column_list}) FROM STDIN {options}; COMMIT",
            self.name
        );
        let Migration { source, target, .. } = self.migration;
        source.pipe_rows(&source_script, target, &target_script)
    }
}

/// It has exactly the source's transactions that committed before `lsn`.
struct Snapshot {
    name: String,
    lsn: String,
    encoding: String,
    /// It also locks the tables, because a rewrite would move rows between ranges.
    _session: Session,
}

impl Snapshot {
    fn export(attempt: &Attempt<'_>, tables: &[Table]) -> anyhow::Result<Snapshot> {
        let mut session = Session::open(&attempt.migration.source, "replication=database")?;
        let slot = session.query_row(&format!(
            "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ;
            CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT",
            attempt.name
        ))?;
        let lsn = slot.split('|').nth(1).context("the slot has no LSN")?;
        for Table { name, .. } in tables {
            session.run_script(&format!("LOCK ONLY {name} IN ACCESS SHARE MODE"))?;
        }
        Ok(Snapshot {
            name: session.query_row("SELECT pg_export_snapshot()")?,
            lsn: lsn.to_owned(),
            encoding: session.query_row("SHOW server_encoding")?,
            _session: session,
        })
    }
}
