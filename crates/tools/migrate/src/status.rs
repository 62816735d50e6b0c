//! The progress of a migration.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::{FINISHED_SUFFIX, Migration};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Also after a cut-over or a cancellation has finished.
    #[default]
    NotStarted,
    Replicating,
    /// The database is complete, and only the replication's objects remain to be dropped.
    CutOver,
}

#[derive(Debug, Default, Serialize)]
pub struct Status {
    pub phase: Phase,
    pub table_count: usize,
    /// The tables whose initial copy has not finished.
    pub pending_tables: Vec<String>,
    /// The sizes of the tables on the source. That of a running copy is estimated.
    pub copied_bytes: u64,
    pub total_bytes: u64,
    /// The source's WAL that the cluster has not confirmed. `None` without a usable slot.
    pub lag_bytes: Option<u64>,
    /// Since the writer's start. It logs each error, and tries again.
    pub error_count: u64,
    pub is_enabled: bool,
    #[serde(skip)]
    has_subscribed_tables: bool,
}

#[derive(Deserialize)]
struct TableState {
    name: String,
    byte_count: u64,
    /// `None` if the table is not subscribed yet.
    is_ready: Option<bool>,
}

/// A restart of either server causes a few errors.
const MAX_NEW_ERROR_COUNT: u64 = 3;

impl Status {
    /// Fails if a wait that began at `start_error_count` errors cannot be expected to end.
    pub fn check_progress(&self, start_error_count: u64) -> anyhow::Result<()> {
        self.check_phase()?;
        ensure!(
            self.error_count <= start_error_count + MAX_NEW_ERROR_COUNT,
            "the replication keeps failing; the writer's log has the errors, and it retries by itself"
        );
        ensure!(
            self.is_enabled,
            "the subscription is disabled; run `lakeshared migrate start`"
        );
        self.check_slot()
    }

    pub(crate) fn check_phase(&self) -> anyhow::Result<()> {
        ensure!(
            self.phase == Phase::Replicating,
            "another command has ended the migration"
        );
        Ok(())
    }

    pub fn check_slot(&self) -> anyhow::Result<()> {
        ensure!(
            self.lag_bytes.is_some() || !self.has_subscribed_tables,
            "the source has lost the replication slot; run `lakeshared migrate cancel`, drop the cluster's database and start again"
        );
        Ok(())
    }
}

impl Migration {
    pub(crate) fn get_phase(&self) -> anyhow::Result<Phase> {
        if self.has_subscription(&self.name)? {
            return Ok(Phase::Replicating);
        }
        Ok(
            match self.has_subscription(&(self.name.clone() + FINISHED_SUFFIX))? {
                true => Phase::CutOver,
                false => Phase::NotStarted,
            },
        )
    }

    pub fn get_status(&self) -> anyhow::Result<Status> {
        let name = &self.name;
        let mut status = Status {
            phase: self.get_phase()?,
            ..Status::default()
        };
        if status.phase != Phase::Replicating {
            return Ok(status);
        }
        let mut copies: Vec<TableState> = self.target.query_rows(&format!(
            "SELECT pg_class.oid::regclass AS name, coalesce(pg_table_size(pg_class.oid), 0) AS byte_count,
                srsubstate = 'r' AS is_ready
            FROM pg_class LEFT JOIN (pg_subscription_rel JOIN pg_subscription ON oid = srsubid AND subname = '{name}')
                ON srrelid = pg_class.oid
            WHERE relkind = 'r' AND pg_relation_is_publishable(pg_class.oid) OR srrelid IS NOT NULL"
        ))?;
        copies.sort_by(|left, right| left.name.cmp(&right.name));
        status.has_subscribed_tables = copies.iter().any(|copy| copy.is_ready.is_some());
        for table in self.source.query_rows::<TableState>(
            "SELECT oid::regclass AS name, coalesce(pg_table_size(oid), 0) AS byte_count, true AS is_ready
            FROM pg_class WHERE relkind = 'r' AND pg_relation_is_publishable(oid)",
        )? {
            let index = copies.binary_search_by(|copy| copy.name.cmp(&table.name));
            status.table_count += 1;
            status.total_bytes += table.byte_count;
            match index.ok().map(|index| &copies[index]) {
                Some(copy) if copy.is_ready == Some(true) => status.copied_bytes += table.byte_count,
                copy => {
                    status.copied_bytes += copy.map_or(0, |copy| copy.byte_count.min(table.byte_count));
                    status.pending_tables.push(table.name);
                }
            }
        }
        status.lag_bytes = self.source.query_value(&format!(
            "SELECT greatest(pg_current_wal_lsn() - confirmed_flush_lsn, 0)
            FROM pg_replication_slots WHERE slot_name = '{name}' AND wal_status <> 'lost'"
        ))?;
        status.is_enabled = self.target.query_value(&format!(
            "SELECT subenabled FROM pg_subscription WHERE subname = '{name}'"
        ))?;
        status.error_count = self.target.query_value(&format!(
            "SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
        ))?;
        Ok(status)
    }
}
