//! The operations on published tables: each changes a table's record, and then its other objects.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{is_relation_image, read_held_names, read_shard_trees, release_holds};
use lakeshared_types::{Lsn, ShardId, ShardLayout, ShardMap};

use crate::field_ids::TableVersion;
use crate::location::CATALOG_DIRECTORY;
use crate::metadata::build_metadata;
use crate::source::SourceTable;
use crate::{Snapshot, TableName, TableRecord};

const VERSION_HINT_NAME: &str = "version-hint.text";

/// The Iceberg tables in a cluster's bucket.
pub struct Warehouse {
    pub(crate) bucket: Bucket,
    shard_map: ShardMap,
    /// It ends with a slash.
    bucket_url: String,
    prefix: String,
}

impl Warehouse {
    pub fn new(config: &ClusterConfig, bucket: Bucket) -> anyhow::Result<Warehouse> {
        let store = &config.object_store;
        let is_url_safe = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.=".contains(&byte);
        ensure!(
            store.prefix.bytes().all(is_url_safe),
            "Iceberg needs an object_store.prefix of only letters, digits and the characters /-_.="
        );
        let object_prefix = store.get_object_prefix();
        let segments = object_prefix.split_terminator('/');
        let prefix: String = segments.flat_map(|segment| [segment, "/"]).collect();
        Ok(Warehouse {
            bucket,
            shard_map: config.shard_map,
            bucket_url: format!("s3://{}", store.bucket),
            prefix,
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
        match object_name.starts_with('/') {
            true => format!("{}{object_name}", self.bucket_url),
            false => format!("{}/{}{object_name}", self.bucket_url, self.prefix),
        }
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
            Ok(())
        })?;
        self.write_version_hint(name)?;
        self.delete_expired_snapshots(&table)?;
        self.delete_old_metadata(&table)?;
        Ok(expired_count)
    }

    /// Gives the columns of `source` their field IDs. Returns a new snapshot ID and the schema's ID.
    pub(crate) fn stage_snapshot(
        &self,
        source: &mut SourceTable,
        lsn: Lsn,
    ) -> anyhow::Result<(i64, usize)> {
        let (snapshot_id, mut schema_id) = (rand::random_range(1..i64::MAX), 0);
        let version = TableVersion {
            id: source.id,
            lsn,
            attribute_names: &source.attribute_names,
            columns: &source.columns,
            exact_scales: &source.exact_scales,
        };
        let table = self.update_table(&source.name, |table| {
            let has_table_images = |id| self.has_table_images(id, source);
            schema_id = table.stage_snapshot(snapshot_id, &version, has_table_images)?;
            Ok(())
        })?;
        source.set_field_ids(
            &table.schemas[schema_id],
            table.field_registry.has_attribute_numbers(snapshot_id),
        );
        Ok((snapshot_id, schema_id))
    }

    /// Returns whether the snapshot reuses an image whose field IDs are attribute numbers of `source`.
    fn has_table_images(&self, snapshot_id: i64, source: &SourceTable) -> anyhow::Result<bool> {
        let mut names = Vec::new();
        for layout in self.list_layouts()? {
            names.extend(read_held_names(
                &self.bucket,
                layout,
                &build_hold_id(snapshot_id),
            )?);
        }
        let mut leaves = source
            .leaves
            .iter()
            .flatten()
            .filter(|leaf| leaf.has_parent_numbers);
        Ok(leaves.any(|leaf| (names.iter()).any(|name| is_relation_image(name, leaf.relation))))
    }

    /// `build_snapshot` runs again after each conflict.
    pub(crate) fn commit_snapshot(
        &self,
        name: &TableName,
        build_snapshot: impl Fn(&TableRecord) -> anyhow::Result<Snapshot>,
    ) -> anyhow::Result<TableRecord> {
        let table = self.update_table(name, |table| {
            table.last_sequence_number += 1;
            let snapshot = build_snapshot(table)?;
            table.commit_snapshot(snapshot)
        })?;
        self.write_version_hint(name)?;
        Ok(table)
    }

    /// Deletes the files of a snapshot unless it was committed. Changing the record also makes a
    /// delayed commit fail.
    pub(crate) fn cancel_snapshot(&self, name: &TableName, snapshot_id: i64) -> anyhow::Result<()> {
        let table = self.update_table(name, |table| {
            table.cancel_snapshot(snapshot_id);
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
            table.apply_change(SystemTime::now(), &mut change)?;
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

    /// Returns every layout that the cluster has had. A snapshot has its holds in one of them.
    fn list_layouts(&self) -> anyhow::Result<Vec<ShardLayout>> {
        let roots = read_shard_trees(&self.bucket, &[ShardId(0)])?;
        Ok(self
            .shard_map
            .list_layouts_of(roots.iter().map(|root| root.shard)))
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
            for layout in self.list_layouts()? {
                release_holds(&self.bucket, layout, &build_hold_id(snapshot_id))?;
            }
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
