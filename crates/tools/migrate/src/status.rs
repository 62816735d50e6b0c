//! The progress of a migration.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::Migration;
use crate::tables::Table;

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
    /// Whether a new slot would skip changes that the cluster needs.
    #[serde(skip)]
    needs_existing_slot: bool,
}

#[derive(Deserialize)]
pub(crate) struct Slot {
    pub(crate) lag_bytes: u64,
    /// The LSNs are byte positions.
    pub(crate) confirmed_lsn: u64,
    pub(crate) sent_lsn: Option<u64>,
    pub(crate) is_active: bool,
}

/// A table of the cluster, and its `srsubstate` if it is subscribed.
pub(crate) type TargetTable = (Table, Option<char>);

pub(crate) const LOST_SLOT_MESSAGE: &str = "the source has lost the replication slot; run `lakeshared migrate cancel`, drop the cluster's database and start again";

impl Status {
    pub fn check_slot(&self) -> anyhow::Result<()> {
        ensure!(
            self.lag_bytes.is_some() || !self.needs_existing_slot,
            LOST_SLOT_MESSAGE
        );
        Ok(())
    }
}

impl Migration {
    /// Returns `None` unless the slot is usable, for which it needs its WAL and the publication.
    pub(crate) fn read_slot(&self) -> anyhow::Result<Option<Slot>> {
        let mut slots = self.source.query_rows(&format!(
            "SELECT greatest(pg_current_wal_lsn() - confirmed_flush_lsn, 0) AS lag_bytes,
                confirmed_flush_lsn - '0/0' AS confirmed_lsn, sent_lsn - '0/0' AS sent_lsn, active AS is_active
            FROM pg_replication_slots JOIN pg_publication ON pubname = slot_name
                LEFT JOIN pg_stat_replication ON pid = active_pid
            WHERE slot_name = '{}' AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL",
            self.name
        ))?;
        Ok(slots.pop())
    }

    /// The keys are the quoted names.
    pub(crate) fn list_target_tables(&self) -> anyhow::Result<BTreeMap<String, TargetTable>> {
        let states: BTreeMap<u32, char> = self.target.query_value(&format!(
            "SELECT coalesce(json_object_agg(srrelid, srsubstate), '{{}}')
            FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid WHERE subname = '{}'",
            self.name
        ))?;
        let tables = self.target.list_tables()?.into_iter().map(|table| {
            let state = states.get(&table.oid).copied();
            (table.quote_name(), (table, state))
        });
        Ok(tables.collect())
    }

    pub fn get_status(&self) -> anyhow::Result<Status> {
        let Some(subscription) = self.find_subscription()? else {
            return Ok(Status::default());
        };
        let mut status = Status {
            phase: subscription.get_phase(),
            ..Status::default()
        };
        if status.phase != Phase::Replicating {
            return Ok(status);
        }
        let copies = self.list_target_tables()?;
        status.needs_existing_slot =
            !subscription.has_slot_name || copies.values().any(|(_, state)| state.is_some());
        for table in self.source.list_tables()? {
            if table.is_unlogged {
                continue;
            }
            status.table_count += 1;
            status.total_bytes += table.byte_count;
            match copies.get(&table.quote_name()) {
                Some((_, Some('r'))) => status.copied_bytes += table.byte_count,
                copy => {
                    status.copied_bytes +=
                        copy.map_or(0, |(copy, _)| copy.byte_count.min(table.byte_count));
                    status.pending_tables.push(table.display_name);
                }
            }
        }
        let slot = self.read_slot()?.filter(|_| subscription.has_slot_name);
        status.lag_bytes = slot.map(|slot| slot.lag_bytes);
        (status.is_enabled, status.error_count) =
            (subscription.is_enabled, subscription.error_count);
        Ok(status)
    }
}
