//! The record of each published table, which changes by conditional PUT.
//!
//! A snapshot's ID is in the record before its first object exists, and until its last one is
//! deleted. So an interrupted command leaves nothing that a later expiry does not find.

mod field_types;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use lakeshared_bucket::Record;
use lakeshared_types::Lsn;
use serde::{Deserialize, Serialize};

use crate::TableName;
use crate::column::Column;
use crate::field_ids::{FieldRegistry, TableVersion};

/// An expiry cancels a publication that started this long ago.
const MAX_PUBLICATION_DURATION: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: i64,
    pub lsn: Lsn,
    /// When it was published.
    pub time: SystemTime,
    /// The rows that come from the cluster's Parquet images.
    pub image_row_count: u64,
    /// The rows that the snapshot stores in its own files.
    pub tail_row_count: u64,
    pub(crate) parent_id: Option<i64>,
    pub(crate) sequence_number: i64,
    pub(crate) schema_id: usize,
    pub(crate) manifest_list_url: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRecord {
    pub name: TableName,
    /// In LSN order. The last one is current.
    pub snapshots: Vec<Snapshot>,
    pub(crate) uuid: String,
    pub(crate) last_sequence_number: i64,
    /// Indexed by schema ID.
    pub(crate) schemas: Vec<Vec<Column>>,
    /// Snapshots in progress, with their start times.
    staged_snapshots: Vec<(i64, SystemTime)>,
    /// Snapshots whose objects await deletion.
    pub(crate) expired_ids: Vec<i64>,
    pub(crate) metadata_version: u64,
    /// The name of the current metadata file, without its directory and extension.
    pub(crate) metadata_stem: Option<String>,
    pub(crate) field_registry: FieldRegistry,
    /// The ID of each snapshot that became current, with the time, in order. It has no gap, names
    /// only kept snapshots, and ends with the current one.
    pub(crate) snapshot_log: Vec<(i64, SystemTime)>,
}

impl Record for TableRecord {
    /// Version 1 ends before `field_registry`, and postcard encodes an empty list as 0.
    /// [`TableRecord::apply_change`] fills both lists. No release wrote version 2.
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        match version {
            1 => lakeshared_bucket::decode_postcard(&[encoding, &[0, 0]]),
            3 => lakeshared_bucket::decode_postcard(&[encoding]),
            _ => None,
        }
    }
}

impl TableRecord {
    pub(crate) fn new(name: &TableName) -> TableRecord {
        let uuid = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        TableRecord {
            name: name.clone(),
            snapshots: Vec::new(),
            uuid: uuid.to_string(),
            last_sequence_number: 0,
            schemas: Vec::new(),
            staged_snapshots: Vec::new(),
            expired_ids: Vec::new(),
            metadata_version: 0,
            metadata_stem: None,
            field_registry: FieldRegistry::default(),
            snapshot_log: Vec::new(),
        }
    }

    /// Runs `change`, and then brings the snapshot log and the field registry up to date. Every
    /// change of a record must use it.
    pub(crate) fn apply_change<T>(
        &mut self,
        now: SystemTime,
        change: impl FnOnce(&mut TableRecord) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        if self.snapshot_log.is_empty() {
            self.upgrade_version_1_snapshots();
        }
        let result = change(self)?;
        let last_entry = self.snapshot_log.last().copied();
        if let Some(current) = self.snapshots.last()
            && last_entry.is_none_or(|(id, _)| id != current.id)
        {
            // The clocks of two hosts that publish can differ.
            let min_time = last_entry.map_or(now, |(_, time)| time.max(now));
            (self.snapshot_log).push((current.id, current.time.max(min_time)));
        }
        let mut ids: BTreeSet<i64> = self.snapshots.iter().map(|item| item.id).collect();
        if let Some(index) = (self.snapshot_log.iter()).rposition(|(id, _)| !ids.contains(id)) {
            self.snapshot_log.drain(..=index);
        }
        ids.extend(self.staged_snapshots.iter().map(|(id, _)| id));
        self.field_registry.retain_snapshots(&ids);
        Ok(result)
    }

    /// Version 1 has its snapshots in publication order, and each became current.
    fn upgrade_version_1_snapshots(&mut self) {
        for snapshot in &self.snapshots {
            self.snapshot_log.push((snapshot.id, snapshot.time));
            let schema = &self.schemas[snapshot.schema_id];
            (self.field_registry).add_version_1_snapshot(snapshot, schema);
        }
        self.snapshots.sort_by_key(|snapshot| snapshot.lsn);
    }

    /// Returns the ID of the snapshot's schema. See [`FieldRegistry::add_snapshot`].
    pub(crate) fn stage_snapshot(
        &mut self,
        snapshot_id: i64,
        table: &TableVersion<'_>,
        has_table_images: impl Fn(i64) -> anyhow::Result<bool>,
    ) -> anyhow::Result<usize> {
        if self.snapshots.is_empty() && self.staged_snapshots.is_empty() {
            // No file uses the earlier IDs, so a new Iceberg table begins.
            self.uuid = TableRecord::new(&self.name).uuid;
            self.schemas.clear();
        }
        let mut columns =
            (self.field_registry).add_snapshot(snapshot_id, table, has_table_images)?;
        self.adopt_scales(&mut columns, table.exact_scales);
        self.check_field_types(&columns, table.lsn)?;
        self.staged_snapshots.push((snapshot_id, SystemTime::now()));
        let known_id = self.schemas.iter().position(|schema| *schema == columns);
        Ok(known_id.unwrap_or_else(|| {
            self.schemas.push(columns);
            self.schemas.len() - 1
        }))
    }

    /// Adds a staged snapshot, which becomes current unless another one has a higher LSN.
    pub(crate) fn commit_snapshot(&mut self, mut snapshot: Snapshot) -> anyhow::Result<()> {
        ensure!(
            self.remove_staged_snapshot(snapshot.id),
            "an expiry canceled the publication, which took over {MAX_PUBLICATION_DURATION:?}"
        );
        self.check_field_types(&self.schemas[snapshot.schema_id], snapshot.lsn)?;
        let index = (self.snapshots).partition_point(|other| other.lsn <= snapshot.lsn);
        snapshot.parent_id = self.snapshots[..index].last().map(|parent| parent.id);
        self.snapshots.insert(index, snapshot);
        Ok(())
    }

    pub(crate) fn cancel_snapshot(&mut self, snapshot_id: i64) {
        if self.remove_staged_snapshot(snapshot_id) {
            self.expired_ids.push(snapshot_id);
        }
    }

    /// Keeps the last `kept_count` snapshots, and those published after `max_time`. Returns the
    /// number of removed snapshots.
    pub(crate) fn remove_old_snapshots(
        &mut self,
        kept_count: usize,
        max_time: SystemTime,
    ) -> usize {
        let snapshot_count = self.snapshots.len();
        let candidates = ..snapshot_count.saturating_sub(kept_count);
        // Without the current snapshot, a younger one with a lower LSN would become current.
        let has_young_snapshot = self.snapshots.iter().any(|item| item.time > max_time);
        let current = self.snapshots.last().filter(|_| has_young_snapshot);
        let kept_id = current.map(|snapshot| snapshot.id);
        let removed = self.snapshots.extract_if(candidates, |snapshot| {
            snapshot.time <= max_time && Some(snapshot.id) != kept_id
        });
        self.expired_ids.extend(removed.map(|snapshot| snapshot.id));
        let abandoned = self.staged_snapshots.extract_if(.., |(_, time)| {
            (time.elapsed()).is_ok_and(|age| age > MAX_PUBLICATION_DURATION)
        });
        self.expired_ids.extend(abandoned.map(|(id, _)| id));
        snapshot_count - self.snapshots.len()
    }

    /// Returns whether the snapshot was staged.
    fn remove_staged_snapshot(&mut self, snapshot_id: i64) -> bool {
        let staged = (self.staged_snapshots).extract_if(.., |(id, _)| *id == snapshot_id);
        staged.count() > 0
    }
}
