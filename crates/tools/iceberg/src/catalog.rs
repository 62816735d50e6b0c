//! The record of each published table, which changes by conditional PUT.
//!
//! A snapshot's ID is in the record before its first object exists, and until its last one is
//! deleted. So an interrupted command leaves nothing that a later expiry does not find.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_config::ClusterConfig;
use lakeshared_lake::release_holds;
use lakeshared_types::{Lsn, ShardMap};
use serde::{Deserialize, Serialize};

use crate::TableName;
use crate::column::Column;
use crate::field_ids::FieldSource;
use crate::location::CATALOG_DIRECTORY;
use crate::metadata::build_metadata;
use crate::source::SourceTable;

/// An expiry cancels a publication that started this long ago.
const MAX_PUBLICATION_DURATION: Duration = Duration::from_secs(24 * 3600);
const VERSION_HINT_NAME: &str = "version-hint.text";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: i64,
    pub lsn: Lsn,
    /// When it was published, but not after a snapshot with a higher LSN.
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
    expired_ids: Vec<i64>,
    metadata_version: u64,
    /// The name of the current metadata file, without its directory and extension.
    metadata_stem: Option<String>,
    pub(crate) field_sources: Vec<FieldSource>,
    /// By snapshot ID, for the snapshots whose `time` was lowered.
    publication_times: BTreeMap<i64, SystemTime>,
}

impl Record for TableRecord {
    const FORMAT_VERSION: u32 = 2;

    /// Version 1 ends before `field_sources`, and postcard encodes an empty list or map as 0.
    fn upgrade_encoding(version: u32, encoding: &[u8]) -> Option<Vec<u8>> {
        (version == 1).then(|| [encoding, &[0, 0]].concat())
    }
}

impl TableRecord {
    fn new(name: &TableName) -> TableRecord {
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
            field_sources: Vec::new(),
            publication_times: BTreeMap::new(),
        }
    }

    /// Keeps the times in LSN order too, because clients order snapshots by time.
    fn insert_snapshot(&mut self, mut snapshot: Snapshot) {
        let index = (self.snapshots).partition_point(|other| other.lsn <= snapshot.lsn);
        if let Some(next) = self.snapshots.get(index) {
            self.publication_times.insert(snapshot.id, snapshot.time);
            snapshot.time = next.time - Duration::from_millis(1);
        }
        if let Some(parent) = self.snapshots[..index].last() {
            snapshot.time = snapshot.time.max(parent.time);
            snapshot.parent_id = Some(parent.id);
        }
        self.snapshots.insert(index, snapshot);
    }

    /// Version 1 records have their snapshots in publication order.
    fn sort_snapshots(&mut self) {
        if !self.snapshots.is_sorted_by_key(|snapshot| snapshot.lsn) {
            for mut snapshot in std::mem::take(&mut self.snapshots) {
                snapshot.parent_id = None;
                self.insert_snapshot(snapshot);
            }
        }
    }

    /// Keeps the last `kept_count` snapshots, and those published after `max_time`. Returns the
    /// number of removed snapshots.
    fn remove_old_snapshots(&mut self, kept_count: usize, max_time: SystemTime) -> usize {
        let snapshot_count = self.snapshots.len();
        let candidates = ..snapshot_count.saturating_sub(kept_count);
        let removed = self.snapshots.extract_if(candidates, |snapshot| {
            let publication_time = self.publication_times.get(&snapshot.id);
            *publication_time.unwrap_or(&snapshot.time) <= max_time
        });
        self.expired_ids.extend(removed.map(|snapshot| snapshot.id));
        (self.publication_times).retain(|id, _| !self.expired_ids.contains(id));
        snapshot_count - self.snapshots.len()
    }

    /// Returns whether the snapshot was staged.
    fn remove_staged_snapshot(&mut self, snapshot_id: i64) -> bool {
        let staged = (self.staged_snapshots).extract_if(.., |(id, _)| *id == snapshot_id);
        staged.count() > 0
    }
}

/// The Iceberg tables in a cluster's bucket.
pub struct Warehouse {
    pub(crate) bucket: Bucket,
    shard_map: ShardMap,
    /// It ends with a slash.
    root_url: String,
}

impl Warehouse {
    pub fn new(config: &ClusterConfig, bucket: Bucket) -> anyhow::Result<Warehouse> {
        let store = &config.object_store;
        let is_url_safe = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.=".contains(&byte);
        ensure!(
            store.prefix.bytes().all(is_url_safe),
            "Iceberg needs an object_store.prefix of only letters, digits and the characters /-_.="
        );
        let segments = store.prefix.split('/').filter(|text| !text.is_empty());
        let prefix: String = segments.flat_map(|segment| [segment, "/"]).collect();
        Ok(Warehouse {
            bucket,
            shard_map: config.shard_map,
            root_url: format!("s3://{}/{prefix}", store.bucket),
        })
    }

    pub fn list_tables(&self) -> anyhow::Result<Vec<TableRecord>> {
        let mut tables = Vec::new();
        for object in self.bucket.list_objects(CATALOG_DIRECTORY)? {
            tables.extend((self.bucket.read_record(&object.name)?).map(|record| record.value));
        }
        Ok(tables)
    }

    /// Returns the table's location, from which readers find the current metadata file.
    pub fn get_table_url(&self, name: &TableName) -> String {
        self.get_url(&name.get_directory())
    }

    pub fn get_metadata_url(&self, table: &TableRecord) -> Option<String> {
        let stem = table.metadata_stem.as_ref()?;
        Some(self.get_url(&build_metadata_name(&table.name, stem)))
    }

    pub(crate) fn get_url(&self, object_name: &str) -> String {
        format!("{}{object_name}", self.root_url)
    }

    /// Removes all but the `kept_count` newest snapshots, except those from after `max_time`, and
    /// deletes their files. Returns the number of removed snapshots.
    pub fn expire_snapshots(
        &self,
        name: &TableName,
        kept_count: usize,
        max_time: SystemTime,
    ) -> anyhow::Result<usize> {
        let mut expired_count = 0;
        let table = self.update_table(name, |table| {
            expired_count = table.remove_old_snapshots(kept_count, max_time);
            let abandoned = table.staged_snapshots.extract_if(.., |(_, time)| {
                time.elapsed()
                    .is_ok_and(|age| age > MAX_PUBLICATION_DURATION)
            });
            table.expired_ids.extend(abandoned.map(|(id, _)| id));
            Ok(())
        })?;
        self.write_version_hint(name)?;
        self.delete_expired_snapshots(&table)?;
        self.delete_old_metadata(&table)?;
        Ok(expired_count)
    }

    /// Gives the columns of `source` their field IDs. Returns a new snapshot ID and the schema's ID.
    pub(crate) fn stage_snapshot(&self, source: &mut SourceTable) -> anyhow::Result<(i64, usize)> {
        let (snapshot_id, mut schema_id) = (rand::random_range(1..i64::MAX), 0);
        let table = self.update_table(&source.name, |table| {
            if table.snapshots.is_empty() && table.staged_snapshots.is_empty() {
                // No file uses the earlier IDs, so a new Iceberg table begins.
                table.uuid = TableRecord::new(&source.name).uuid;
                table.schemas.clear();
                table.field_sources.clear();
            }
            let columns = table.assign_field_ids(source.oid, &source.columns);
            let known_id = table.schemas.iter().position(|schema| *schema == columns);
            schema_id = known_id.unwrap_or_else(|| {
                table.schemas.push(columns);
                table.schemas.len() - 1
            });
            (table.staged_snapshots).push((snapshot_id, SystemTime::now()));
            Ok(())
        })?;
        source.set_field_ids(&table.schemas[schema_id]);
        Ok((snapshot_id, schema_id))
    }

    /// Adds a staged snapshot, which becomes current unless another one has a higher LSN.
    /// `build_snapshot` runs again after each conflict.
    pub(crate) fn commit_snapshot(
        &self,
        name: &TableName,
        build_snapshot: impl Fn(&TableRecord) -> anyhow::Result<Snapshot>,
    ) -> anyhow::Result<TableRecord> {
        let table = self.update_table(name, |table| {
            table.last_sequence_number += 1;
            let snapshot = build_snapshot(table)?;
            ensure!(
                table.remove_staged_snapshot(snapshot.id),
                "an expiry canceled the publication, which took over {MAX_PUBLICATION_DURATION:?}"
            );
            table.insert_snapshot(snapshot);
            Ok(())
        })?;
        self.write_version_hint(name)?;
        Ok(table)
    }

    /// Deletes the files of a snapshot unless it was committed. Changing the record also makes a
    /// delayed commit fail.
    pub(crate) fn cancel_snapshot(&self, name: &TableName, snapshot_id: i64) -> anyhow::Result<()> {
        let table = self.update_table(name, |table| {
            if table.remove_staged_snapshot(snapshot_id) {
                table.expired_ids.push(snapshot_id);
            }
            Ok(())
        })?;
        self.delete_expired_snapshots(&table)
    }

    /// Creates the record if it is missing, and a metadata file if the snapshots change.
    fn update_table(
        &self,
        name: &TableName,
        mut change: impl FnMut(&mut TableRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<TableRecord> {
        let record_name = name.get_record_name();
        loop {
            let record = self.bucket.read_record::<TableRecord>(&record_name)?;
            let (previous, version) = record.map(|item| (item.value, item.version)).unzip();
            let previous = previous.unwrap_or_else(|| TableRecord::new(name));
            let mut table = previous.clone();
            table.sort_snapshots();
            change(&mut table)?;
            if table == previous {
                return Ok(table);
            } else if table.snapshots != previous.snapshots {
                self.upload_metadata(&mut table)?;
            }
            let result = match &version {
                Some(version) => self.bucket.swap_record(&record_name, version, &table),
                None => self.bucket.create_record(&record_name, &table),
            };
            if !matches!(result, Err(BucketError::Conflict { .. })) {
                return Ok(result.map(|_| table)?);
            }
        }
    }

    fn upload_metadata(&self, table: &mut TableRecord) -> anyhow::Result<()> {
        table.metadata_version += 1;
        let uuid = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        let stem = format!("{:05}-{uuid}", table.metadata_version);
        let metadata = build_metadata(table, &self.get_table_url(&table.name), SystemTime::now());
        let object_name = build_metadata_name(&table.name, &stem);
        (self.bucket).put_object(&object_name, metadata.to_string().into())?;
        table.metadata_stem = Some(stem);
        Ok(())
    }

    fn write_version_hint(&self, name: &TableName) -> Result<(), BucketError> {
        let hint_name = format!("{}/{VERSION_HINT_NAME}", name.get_metadata_directory());
        self.bucket.synchronize_object(&hint_name, || {
            let record = self
                .bucket
                .read_record::<TableRecord>(&name.get_record_name())?;
            Ok(record
                .and_then(|record| record.value.metadata_stem)
                .map(Into::into))
        })
    }

    fn delete_expired_snapshots(&self, table: &TableRecord) -> anyhow::Result<()> {
        for &snapshot_id in &table.expired_ids {
            release_holds(&self.bucket, self.shard_map, &build_hold_id(snapshot_id))?;
            self.delete_directory(&table.name.get_snapshot_directory(snapshot_id))?;
        }
        self.update_table(&table.name, |current| {
            (current.expired_ids).retain(|id| !table.expired_ids.contains(id));
            Ok(())
        })?;
        Ok(())
    }

    /// Deletes the oldest metadata files, up to the first whose current snapshot still exists. A
    /// catalog or a client can name that file.
    fn delete_old_metadata(&self, table: &TableRecord) -> anyhow::Result<()> {
        let objects = self
            .bucket
            .list_objects(&table.name.get_metadata_directory())?;
        let parse_name = |name: String| {
            let version: u64 = name.rsplit('/').next()?.split('-').next()?.parse().ok()?;
            (version < table.metadata_version).then_some((version, name))
        };
        let files: BTreeSet<_> = objects
            .into_iter()
            .filter_map(|object| parse_name(object.name))
            .collect();
        let mut obsolete_names = Vec::new();
        for (_, name) in files {
            let metadata: serde_json::Value = match self.bucket.get_object(&name) {
                Err(BucketError::NotFound { .. }) => continue,
                content => serde_json::from_slice(&content?)
                    .with_context(|| format!("{name} is corrupt"))?,
            };
            let current_id = metadata["current-snapshot-id"].as_i64();
            if table
                .snapshots
                .iter()
                .any(|snapshot| Some(snapshot.id) == current_id)
            {
                break;
            }
            obsolete_names.push(name);
        }
        Ok(self.bucket.delete_objects(&obsolete_names)?)
    }

    fn delete_directory(&self, directory: &str) -> Result<(), BucketError> {
        let objects = self.bucket.list_objects(directory)?.into_iter();
        let names: Vec<String> = objects.map(|object| object.name).collect();
        self.bucket.delete_objects(&names)
    }
}

pub(crate) fn build_hold_id(snapshot_id: i64) -> String {
    format!("iceberg-{snapshot_id}")
}

fn build_metadata_name(name: &TableName, stem: &str) -> String {
    format!("{}/{stem}.metadata.json", name.get_metadata_directory())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    /// The snapshot's ID equals `lsn`.
    fn build_snapshot(lsn: u32, publication_seconds: u64) -> Snapshot {
        Snapshot {
            id: lsn.into(),
            lsn: Lsn(lsn.into()),
            time: build_time(publication_seconds),
            image_row_count: 0,
            tail_row_count: 0,
            parent_id: None,
            sequence_number: 0,
            schema_id: 0,
            manifest_list_url: String::new(),
        }
    }

    fn build_record() -> TableRecord {
        TableRecord::new(&TableName {
            database: "postgres".into(),
            schema: "public".into(),
            table: "loans".into(),
        })
    }

    #[test]
    fn expiry_uses_the_publication_time_of_a_snapshot_with_an_earlier_lsn() {
        let mut table = build_record();
        for (lsn, seconds) in [(2, 10), (1, 50), (3, 60)] {
            table.insert_snapshot(build_snapshot(lsn, seconds));
        }
        assert_eq!(table.remove_old_snapshots(1, build_time(40)), 1);
        assert_eq!(table.expired_ids, [2]);
        assert_eq!(table.remove_old_snapshots(1, build_time(70)), 1);
        assert_eq!(table.expired_ids, [2, 1]);
        assert!(table.publication_times.is_empty());
    }

    #[test]
    fn snapshots_in_publication_order_are_sorted_by_lsn() {
        let mut table = build_record();
        table.snapshots = vec![build_snapshot(3, 10), build_snapshot(1, 20)];
        table.snapshots[1].parent_id = Some(3);
        table.sort_snapshots();
        table.insert_snapshot(build_snapshot(2, 30));
        assert!(table.snapshots.is_sorted_by_key(|snapshot| snapshot.time));
        assert_eq!(table.snapshots[0].parent_id, None);
        table.remove_old_snapshots(1, build_time(40));
        assert_eq!(table.expired_ids, [1, 2]);
    }
}
