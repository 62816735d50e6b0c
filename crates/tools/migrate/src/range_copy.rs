//! Copies large tables by concurrent block ranges, while the subscription is disabled.
//!
//! All ranges read the snapshot of a temporary slot. A complete table enters the subscription as its own
//! workers would leave it: synchronized up to that slot's LSN. Any other table can have the rows of an
//! interrupted attempt, so it is emptied before anything copies it again.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use rayon::prelude::*;

use crate::attempt::Attempt;
use crate::server::quote_literal;
use crate::session::Session;
use crate::tables::Table;

/// A table with less than two ranges is left to the subscription's workers.
const MIN_RANGE_BYTES: u64 = 8 << 20;
const MAX_RANGES_PER_JOB: u64 = 4;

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

impl Attempt {
    /// The subscription must be disabled, so that it cannot pass the snapshot's LSN.
    pub(crate) fn copy_large_tables(
        &self,
        mut tables: Vec<Table>,
        job_count: usize,
        report_bytes: impl Fn(u64, u64) + Sync,
    ) -> anyhow::Result<()> {
        let list_ranges = |table: &Table| table.list_range_conditions(job_count as u64);
        tables.retain(|table| {
            !table.has_planned_user_code
                && !table.quote_columns(false).is_empty()
                && list_ranges(table).len() > 1
        });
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
                    .with_context(|| format!("cannot copy the table {}", table.display_name))?;
                let previous_bytes = copied_bytes.fetch_add(range_bytes, Ordering::Relaxed);
                report_bytes(previous_bytes + range_bytes, total_bytes);
                anyhow::Ok(())
            })?;
            self.run_script(&format!(
                "INSERT INTO pg_subscription_rel (srsubid, srrelid, srsubstate, srsublsn)
                SELECT oid, {}::regclass, 's', '{}' FROM pg_subscription WHERE subname = '{}'",
                quote_literal(&table.quote_name()),
                snapshot.lsn,
                self.migration.name
            ))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(job_count);
        (pool.build()?).install(|| tables.iter().par_bridge().try_for_each(copy_table))
    }

    /// Returns those tables. A new one has rows if the operator has repeated a `CREATE TABLE AS`.
    pub(crate) fn empty_unsubscribed_tables(&self) -> anyhow::Result<Vec<Table>> {
        let states = self.migration.list_target_tables()?.into_iter();
        let states = states.filter(|(_, (_, state))| state.is_none());
        let names = BTreeSet::from_iter(states.map(|(name, _)| name));
        let mut tables = self.migration.source.list_tables()?;
        tables.retain(|table| !table.is_unlogged && names.contains(&table.quote_name()));
        self.run_verbatim_blocks(tables.iter().map(|table| self.build_emptying_block(table)))?;
        Ok(tables)
    }

    /// The lock waits for the ranges that a command of an earlier release still copies.
    fn build_emptying_block(&self, table: &Table) -> String {
        let name = table.quote_name();
        format!(
            "BEGIN
                SET LOCAL lock_timeout = '60s';
                LOCK ONLY {name} IN SHARE MODE;
                PERFORM FROM pg_subscription WHERE subname = '{}' AND NOT EXISTS (
                    SELECT FROM pg_subscription_rel WHERE srsubid = oid AND srrelid = {literal}::regclass);
                IF NOT FOUND THEN RAISE 'another command has changed the subscription'; END IF;
                IF pg_relation_size({literal}) > 0 THEN TRUNCATE ONLY {name}; END IF;
            END",
            self.migration.name,
            literal = quote_literal(&name)
        )
    }

    fn copy_range(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        condition: &str,
    ) -> anyhow::Result<()> {
        let encoding = &self.migration.encoding;
        let (name, columns) = (table.quote_name(), table.quote_columns(false));
        // A wait behind DDL, which itself waits for the snapshot's session, would never end.
        let source_script = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK ONLY {name} IN ACCESS SHARE MODE NOWAIT;
            SET TRANSACTION SNAPSHOT '{}'; SET enable_seqscan = off;
            COPY (SELECT {columns} FROM ONLY {name} WHERE {condition}) TO STDOUT (ENCODING '{encoding}'); COMMIT",
            snapshot.name
        );
        let target_statement = table.build_copy_statement("FROM STDIN", encoding);
        self.migration.pipe_rows(&source_script, &target_statement)
    }
}

/// It has exactly the source's transactions that committed before `lsn`.
struct Snapshot {
    name: String,
    lsn: String,
    /// It also locks the tables, because a rewrite would move rows between ranges, and a new index
    /// can call a user's function.
    _session: Session,
}

impl Snapshot {
    fn export(attempt: &Attempt, tables: &[Table]) -> anyhow::Result<Snapshot> {
        let source = &attempt.migration.source;
        let mut session = Session::open(&source.with_parameter("replication", "database"))?;
        let slot = session.query_row(&format!(
            "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ;
            CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT",
            attempt.name
        ))?;
        let lsn = slot.split('|').nth(1).context("the slot has no LSN")?;
        let oids = Vec::from_iter(tables.iter().map(|table| table.oid.to_string())).join(",");
        session.lock_tables(
            &format!("SELECT unnest('{{{oids}}}'::oid[])"),
            "SHARE UPDATE EXCLUSIVE",
        )?;
        let locked_tables = source.list_tables()?;
        for table in tables {
            let is_unchanged = |locked_table: &Table| {
                locked_table.oid == table.oid
                    && locked_table.quote_name() == table.quote_name()
                    && !locked_table.has_planned_user_code
            };
            ensure!(
                locked_tables.iter().any(is_unchanged),
                "DDL has changed the table {}; run the command again",
                table.display_name
            );
        }
        Ok(Snapshot {
            name: session.query_row("SELECT pg_export_snapshot()")?,
            lsn: lsn.to_owned(),
            _session: session,
        })
    }
}
