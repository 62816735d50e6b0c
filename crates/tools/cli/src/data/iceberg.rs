//! The `iceberg` commands.

use std::time::{Duration, SystemTime};

use anyhow::ensure;
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_iceberg::{ColumnOptions, Publication, Snapshot, TableRecord, Warehouse};
use lakeshared_membership::{load_topology, run_with_placement_updates};
use lakeshared_sql_client::DatabaseSelector;
use lakeshared_types::Lsn;
use serde_json::json;

use super::{WorkDirectory, connect_to_database};
use crate::admin::ConfigFile;

#[derive(clap::Args)]
pub struct PublishArguments {
    /// Tables, partitioned tables or materialized views, named as in SQL.
    #[arg(required = true)]
    tables: Vec<String>,
    #[command(flatten)]
    config: ConfigFile,
    #[arg(long, default_value = "postgres")]
    database: String,
    /// An earlier LSN within retention. [default: the newest]
    #[arg(long)]
    lsn: Option<Lsn>,
    /// Publishes this column as a string with its text form. Repeatable.
    #[arg(long = "text-column", value_name = "NAME")]
    text_columns: Vec<String>,
    /// Leaves this column out of the snapshot's schema and files. The table is then copied. Repeatable.
    #[arg(long = "exclude-column", value_name = "NAME")]
    excluded_columns: Vec<String>,
    #[command(flatten)]
    work_directory: WorkDirectory,
}

#[derive(clap::Args)]
pub struct ExpireArguments {
    /// SCHEMA.TABLE, as `iceberg list` prints it. [default: every published table]
    tables: Vec<String>,
    #[command(flatten)]
    config: ConfigFile,
    /// [default: every database]
    #[arg(long)]
    database: Option<String>,
    /// Keeps this many of each table's newest snapshots.
    #[arg(long, value_name = "COUNT")]
    keep: usize,
    /// Also keeps the snapshots that are younger than this, such as 7d.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    min_age: Duration,
}

#[derive(clap::Subcommand)]
pub enum IcebergCommand {
    /// Add a snapshot of each table, all at one LSN. It needs a running reader.
    Publish(PublishArguments),
    /// Print the published tables and their snapshots.
    List {
        #[command(flatten)]
        config: ConfigFile,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Remove old snapshots, so that the files that only they use are deleted.
    Expire(ExpireArguments),
}

pub fn run_command(command: IcebergCommand) -> anyhow::Result<()> {
    match command {
        IcebergCommand::Publish(arguments) => publish_tables(&arguments),
        IcebergCommand::List { config, json } => list_tables(&config.load()?, json),
        IcebergCommand::Expire(arguments) => expire_snapshots(&arguments),
    }
}

fn open_warehouse(config: &ClusterConfig) -> anyhow::Result<Warehouse> {
    load_topology(config)?;
    Warehouse::new(config, Bucket::connect(&config.object_store)?)
}

fn publish_tables(arguments: &PublishArguments) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let (warehouse, work_directory) =
        (open_warehouse(&config)?, arguments.work_directory.create()?);
    let publication = run_with_placement_updates(&config, || {
        Publication::begin(
            &config,
            &warehouse,
            connect_to_database(
                &config,
                &[Role::Reader],
                &arguments.database,
                DatabaseSelector::Name,
            )?,
            &arguments.tables,
            &ColumnOptions {
                text_columns: arguments.text_columns.clone(),
                excluded_columns: arguments.excluded_columns.clone(),
            },
            arguments.lsn,
            work_directory.path(),
        )
    })?;
    publication.publish_tables(|table, snapshot_id, copy_reasons| {
        let snapshot = table.snapshots.iter().find(|item| item.id == snapshot_id);
        print_table(&warehouse, table, snapshot);
        if snapshot != table.snapshots.last() {
            println!("  it is not current, because another snapshot has a higher LSN");
        }
        for reason in copy_reasons {
            println!("  rows were copied instead of reused, because {reason}");
        }
    })
}

fn print_table<'a>(
    warehouse: &Warehouse,
    table: &TableRecord,
    snapshots: impl IntoIterator<Item = &'a Snapshot>,
) {
    let (name, url) = (&table.name, warehouse.get_table_url(&table.name));
    println!("{name} in database {}: {url}", name.database);
    for snapshot in snapshots {
        println!(
            "  snapshot {} at LSN {}, published {}: {} rows in images, {} in the tail",
            snapshot.id,
            snapshot.lsn,
            humantime::format_rfc3339_seconds(snapshot.time),
            snapshot.image_row_count,
            snapshot.tail_row_count
        );
    }
}

fn list_tables(config: &ClusterConfig, is_json: bool) -> anyhow::Result<()> {
    let warehouse = open_warehouse(config)?;
    let mut tables = warehouse.list_tables()?;
    tables.retain(|table| !table.snapshots.is_empty());
    if !is_json {
        (tables.iter()).for_each(|table| print_table(&warehouse, table, &table.snapshots));
        return Ok(());
    }
    let describe_snapshot = |snapshot: &Snapshot| {
        json!({
            "id": snapshot.id,
            "lsn": snapshot.lsn.to_string(),
            "time": humantime::format_rfc3339_millis(snapshot.time).to_string(),
            "image_rows": snapshot.image_row_count,
            "tail_rows": snapshot.tail_row_count,
        })
    };
    let describe_table = |table: &TableRecord| {
        json!({
            "database": table.name.database,
            "schema": table.name.schema,
            "table": table.name.table,
            "location": warehouse.get_table_url(&table.name),
            "metadata_location": warehouse.get_metadata_url(table),
            "snapshots": table.snapshots.iter().map(describe_snapshot).collect::<Vec<_>>(),
        })
    };
    println!(
        "{:#}",
        tables
            .iter()
            .map(describe_table)
            .collect::<serde_json::Value>()
    );
    Ok(())
}

fn expire_snapshots(arguments: &ExpireArguments) -> anyhow::Result<()> {
    let warehouse = open_warehouse(&arguments.config.load()?)?;
    let mut names: Vec<_> =
        (warehouse.list_tables()?.into_iter().map(|table| table.name)).collect();
    names.retain(|name| (arguments.database.as_ref()).is_none_or(|other| *other == name.database));
    names
        .retain(|name| arguments.tables.is_empty() || arguments.tables.contains(&name.to_string()));
    for text in &arguments.tables {
        let is_published = names.iter().any(|name| name.to_string() == *text);
        ensure!(
            is_published,
            "{text} is not published; name it as SCHEMA.TABLE"
        );
    }
    let max_time = SystemTime::now().checked_sub(arguments.min_age);
    for name in names {
        let max_time = max_time.unwrap_or(SystemTime::UNIX_EPOCH);
        let count = warehouse.expire_snapshots(&name, arguments.keep, max_time)?;
        println!(
            "{name} in database {}: expired {count} snapshots",
            name.database
        );
    }
    Ok(())
}
