//! The publication of tables at one LSN.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use lakeshared_config::{ClusterConfig, is_branch_prefix};
use lakeshared_lake::{FileCache, HistoryPin, Manifest, ShardReader, map_concurrently};
use lakeshared_sql_client::{Client, SELECT_SNAPSHOT_LSN};
use lakeshared_storage_client::StorageClient;
use lakeshared_types::{Fork, Lsn, Oid, ShardId, ShardLayout, StripeId};

use crate::catalog::build_hold_id;
use crate::column::Column;
use crate::data_file::encode_position_deletes;
use crate::image::{ReusedImage, StripePlan, plan_stripe};
use crate::manifest::{Content, FileEntry, SnapshotFiles, count_rows};
use crate::metadata::build_schema;
use crate::source::{ColumnOptions, Leaf, SourceTable};
use crate::tail::TailWriter;
use crate::{Snapshot, TableRecord, Warehouse};

/// This many images are in memory at a time.
const IMAGE_CONCURRENCY: usize = 16;
const LOG_CACHE_BYTES: u64 = 4 << 30;

/// They fix the text form of values, and make each query read only the addresses that it names.
const TRANSACTION_SETTINGS: &str = "
    SET search_path = pg_catalog; SET DateStyle = ISO; SET IntervalStyle = postgres;
    SET TimeZone = UTC; SET extra_float_digits = 1; SET bytea_output = hex;
    SET lakeshared.columnar = off; SET enable_seqscan = off; SET jit = off;
    SET max_parallel_workers_per_gather = 0";

/// Tables of one database, at the LSN of one transaction on a reader.
pub struct Publication<'a> {
    client: Client,
    tables: Vec<SourceTable>,
    source: ImageSource<'a>,
}

struct ImageSource<'a> {
    warehouse: &'a Warehouse,
    pin: HistoryPin,
    layout: ShardLayout,
    /// In shard order. Each covers `lsn`.
    manifests: Vec<Arc<Manifest>>,
    cache: FileCache,
    lsn: Lsn,
}

/// The files of a snapshot, except for its tail.
#[derive(Default)]
struct SnapshotContents {
    images: Vec<FileEntry>,
    delete_files: Vec<FileEntry>,
    held_names: BTreeMap<ShardId, BTreeSet<String>>,
    copy_reasons: BTreeSet<String>,
}

impl<'a> Publication<'a> {
    /// Takes a snapshot on `client`, a superuser's new connection to a reader, at `as_of` or else at
    /// the newest LSN. `table_names` are in SQL syntax. `work_directory` receives a cache.
    pub fn begin(
        config: &ClusterConfig,
        warehouse: &'a Warehouse,
        mut client: Client,
        table_names: &[String],
        options: &ColumnOptions,
        as_of: Option<Lsn>,
        work_directory: &Path,
    ) -> anyhow::Result<Publication<'a>> {
        let layout = config.get_shard_layout();
        let pin = HistoryPin::acquire(
            &warehouse.bucket,
            layout,
            "iceberg",
            config.storage.command_pin_lifetime,
        )?;
        if let Some(lsn) = as_of {
            client.batch_execute(&format!("SET lakeshared.as_of = '{lsn}'"))?;
        }
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        let row = client.query_one(SELECT_SNAPSHOT_LSN, &[])?;
        let lsn: Lsn = row.get::<_, &str>(0).parse()?;
        let mut tables = read_tables(&mut client, table_names, options)?;
        if is_branch_prefix(&config.object_store.prefix) {
            let leaves = tables.iter_mut().flat_map(|table| &mut table.leaves);
            for leaf in leaves.flatten() {
                let reason = "a branch's images can have values that its script has masked";
                leaf.copy_reason = Some(reason.to_owned());
            }
        }
        let flush_result = StorageClient::new(config).flush_shards(lsn, false);
        flush_result.with_context(|| format!("storage nodes cannot publish LSN {lsn}"))?;
        let source = ImageSource {
            warehouse,
            layout,
            manifests: pin.read_manifests_at(lsn)?,
            cache: FileCache::open(warehouse.bucket.clone(), work_directory, LOG_CACHE_BYTES)?,
            pin,
            lsn,
        };
        Ok(Publication {
            client,
            tables,
            source,
        })
    }

    /// Commits a snapshot of each table in turn. `report_table` receives the table's new record, the
    /// snapshot's ID, and the reasons for which whole stripes were copied.
    pub fn publish_tables(
        mut self,
        mut report_table: impl FnMut(&TableRecord, i64, &BTreeSet<String>),
    ) -> anyhow::Result<()> {
        let warehouse = self.source.warehouse;
        for table in &mut self.tables {
            let (snapshot_id, schema_id) = (warehouse.stage_snapshot(table, self.source.lsn))
                .with_context(|| format!("cannot publish {}", table.name))?;
            let files = SnapshotFiles {
                warehouse,
                snapshot_id,
                directory: table.name.get_snapshot_directory(snapshot_id),
            };
            let result = (self.source).write_snapshot(&mut self.client, table, &files, schema_id);
            if result.is_err()
                && let Err(error) = warehouse.cancel_snapshot(&table.name, snapshot_id)
            {
                tracing::error!("cannot delete the unfinished snapshot: {error:#}");
            }
            let (record, reasons) =
                result.with_context(|| format!("cannot publish {}", table.name))?;
            report_table(&record, snapshot_id, &reasons);
        }
        Ok(())
    }
}

fn read_tables(
    client: &mut Client,
    table_names: &[String],
    options: &ColumnOptions,
) -> anyhow::Result<Vec<SourceTable>> {
    const SELECT_OID: &str = "SELECT pg_catalog.to_regclass($1)::pg_catalog.oid";
    client.batch_execute("RESET search_path")?;
    let mut oids = Vec::new();
    for name in table_names {
        let oid: Option<Oid> = client.query_one(SELECT_OID, &[name])?.get(0);
        oids.push(oid.with_context(|| format!("there is no table {name}"))?);
    }
    client.batch_execute(TRANSACTION_SETTINGS)?;
    let tables = (oids.into_iter()).map(|oid| SourceTable::read(client, oid, options));
    let tables = tables.collect::<anyhow::Result<Vec<_>>>()?;
    for name in options.text_columns.iter().chain(&options.excluded_columns) {
        let has_column = |table: &SourceTable| {
            table.excluded_names.contains(name)
                || table.columns.iter().any(|column| column.name == *name)
        };
        ensure!(
            tables.iter().any(has_column),
            "no table has the column {name:?}"
        );
    }
    Ok(tables)
}

impl ImageSource<'_> {
    fn write_snapshot(
        &self,
        client: &mut Client,
        table: &SourceTable,
        files: &SnapshotFiles<'_>,
        schema_id: usize,
    ) -> anyhow::Result<(TableRecord, BTreeSet<String>)> {
        let mut contents = SnapshotContents::default();
        let mut tail = TailWriter::new(client, files, table)?;
        if let Some(leaves) = &table.leaves {
            for leaf in leaves {
                self.add_leaf(leaf, &table.columns, files, &mut tail, &mut contents)?;
            }
        } else {
            let reason = "another extension scans the table";
            contents.copy_reasons.insert(reason.to_owned());
            tail.copy_rows(&table.sql_name)?;
        }
        let tail_files = tail.finish_files()?;
        let image_row_count = count_rows(&contents.images) - count_rows(&contents.delete_files);
        let tail_row_count = count_rows(&tail_files);
        let data_files: Vec<_> = contents.images.into_iter().chain(tail_files).collect();
        let schema = build_schema(schema_id, &table.columns);
        let lists = [
            (Content::Data, data_files),
            (Content::PositionDeletes, contents.delete_files),
        ];
        let manifests = (lists.iter().filter(|(_, entries)| !entries.is_empty()))
            .map(|(content, entries)| files.upload_manifest(*content, entries, &schema))
            .collect::<anyhow::Result<Vec<_>>>()?;
        (self.pin).create_holds(&build_hold_id(files.snapshot_id), contents.held_names)?;
        let record = self.warehouse.commit_snapshot(&table.name, |record| {
            let sequence_number = record.last_sequence_number;
            Ok(Snapshot {
                id: files.snapshot_id,
                lsn: self.lsn,
                time: SystemTime::now(),
                image_row_count,
                tail_row_count,
                parent_id: None,
                sequence_number,
                schema_id,
                manifest_list_url: files.upload_manifest_list(&manifests, sequence_number)?,
            })
        })?;
        Ok((record, contents.copy_reasons))
    }

    fn add_leaf(
        &self,
        leaf: &Leaf,
        columns: &[Column],
        files: &SnapshotFiles<'_>,
        tail: &mut TailWriter<'_>,
        contents: &mut SnapshotContents,
    ) -> anyhow::Result<()> {
        if let Some(reason) = &leaf.copy_reason {
            contents.copy_reasons.insert(reason.clone());
            return tail.copy_blocks(&leaf.sql_name, 0, None);
        }
        let (bucket, fork) = (&self.warehouse.bucket, leaf.relation.with_fork(Fork::Main));
        let stripe_count = self.count_stripes(leaf);
        for manifest in &self.manifests {
            let stripes = (0..stripe_count).map(|index| StripeId { fork, index });
            let is_in_shard = |stripe: &StripeId| self.layout.get_shard(*stripe) == manifest.shard;
            let stripes: Vec<StripeId> = stripes.filter(is_in_shard).collect();
            if stripes.is_empty() {
                continue;
            }
            let reader = ShardReader::open(&self.cache, manifest.clone())?;
            for stripes in stripes.chunks(IMAGE_CONCURRENCY) {
                let plans = map_concurrently(stripes, IMAGE_CONCURRENCY, |&stripe| {
                    let plan = plan_stripe(bucket, &reader, stripe, columns, self.lsn)?;
                    let delete_file = match &plan {
                        StripePlan::Reuse(image) => upload_delete_file(files, image)?,
                        StripePlan::Copy(_) => None,
                    };
                    anyhow::Ok((stripe, plan, delete_file))
                })?;
                for (stripe, plan, delete_file) in plans {
                    contents.delete_files.extend(delete_file);
                    self.add_stripe(leaf, stripe, plan, tail, contents)?;
                }
            }
        }
        // The relation can have had more blocks at the LSN than the manifests know of.
        let end_block = stripe_count.saturating_mul(self.layout.shard_map.blocks_per_stripe);
        tail.copy_blocks(&leaf.sql_name, end_block, None)
    }

    fn count_stripes(&self, leaf: &Leaf) -> u32 {
        let tables = (self.manifests.iter()).filter_map(|item| item.tables.get(&leaf.relation));
        let block_count = tables.map(|table| table.block_count).max().unwrap_or(0);
        block_count.div_ceil(self.layout.shard_map.blocks_per_stripe)
    }

    fn add_stripe(
        &self,
        leaf: &Leaf,
        stripe: StripeId,
        plan: StripePlan,
        tail: &mut TailWriter<'_>,
        contents: &mut SnapshotContents,
    ) -> anyhow::Result<()> {
        match plan {
            StripePlan::Copy(reason) => {
                contents.copy_reasons.insert(reason.to_owned());
                let blocks = self.layout.shard_map.get_block_range(stripe);
                tail.copy_blocks(&leaf.sql_name, blocks.start, Some(blocks.end))
            }
            StripePlan::Reuse(image) => {
                contents.images.push(FileEntry {
                    url: self.warehouse.get_url(&image.file.name),
                    byte_count: image.file.byte_count,
                    row_count: image.row_count,
                    referenced_url: None,
                });
                let held_names = contents.held_names.entry(self.layout.get_shard(stripe));
                held_names.or_default().insert(image.file.name);
                tail.copy_addresses(&leaf.sql_name, &image.tail_addresses)
            }
        }
    }
}

fn upload_delete_file(
    files: &SnapshotFiles<'_>,
    image: &ReusedImage,
) -> anyhow::Result<Option<FileEntry>> {
    let positions = &image.deleted_positions;
    if positions.is_empty() {
        return Ok(None);
    }
    let url = files.warehouse.get_url(&image.file.name);
    let content = encode_position_deletes(&url, positions)?;
    Ok(Some(FileEntry {
        referenced_url: Some(url),
        ..files.upload_file("deletes.parquet", content, positions.len() as u64)?
    }))
}
