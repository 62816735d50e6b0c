//! The `backup` command.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use humantime::format_rfc3339_micros;
use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_config::{ClusterConfig, ObjectStoreConfig};
use lakeshared_lake::delete_old_backups;
use lakeshared_membership::load_topology;
use serde::{Deserialize, Serialize};

use super::WorkDirectory;
use super::restore::TargetOptions;
use super::snapshot::connect_to_bucket;
use crate::admin::ConfigFile;
use crate::cluster::{RESTORED_RECORD_NAMES, check_empty};

const RECORD_NAME: &str = "backup";
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct BackupArguments {
    /// A copy of the configuration file whose object_store is the destination. `restore --from` takes it.
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Keeps running, and starts a backup this often, such as 30s. [default: once]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    work_directory: WorkDirectory,
}

/// Marks a bucket as the destination of one cluster's backups.
#[derive(Serialize, Deserialize)]
struct BackupRecord {
    cluster_id: String,
}

impl Record for BackupRecord {}

pub(super) fn is_backup_bucket(bucket: &Bucket) -> Result<bool, BucketError> {
    Ok(bucket.read_record::<BackupRecord>(RECORD_NAME)?.is_some())
}

pub(super) fn run_command(arguments: &BackupArguments) -> anyhow::Result<()> {
    let (config, store) = (
        arguments.config.load()?,
        ClusterConfig::load(&arguments.to)?.object_store,
    );
    let source = connect_to_bucket(&config)?;
    let destination = open_destination(&config, &store)
        .with_context(|| format!("cannot back up to {}", store.format_location()))?;
    let work_directory = arguments.work_directory.create()?;
    loop {
        let start_time = Instant::now();
        let result = run_backup(&config, &source, &destination, work_directory.path());
        let Some(interval) = arguments.interval else {
            return result;
        };
        if let Err(error) = result {
            eprintln!("warning: the backup failed: {error:#}");
            std::thread::sleep(MIN_RETRY_DELAY);
        }
        std::thread::sleep(interval.saturating_sub(start_time.elapsed()));
    }
}

fn open_destination(config: &ClusterConfig, store: &ObjectStoreConfig) -> anyhow::Result<Bucket> {
    let (bucket, cluster_id) = (Bucket::connect(store)?, config.cluster_id.clone());
    bucket.check_access()?;
    match bucket.read_record::<BackupRecord>(RECORD_NAME)? {
        Some(record) => ensure!(
            record.value.cluster_id == cluster_id,
            "it holds the backups of another cluster, {}",
            record.value.cluster_id
        ),
        None => {
            check_empty(&bucket)?;
            bucket.check_conditional_put()?;
            bucket.create_record(RECORD_NAME, &BackupRecord { cluster_id })?;
        }
    }
    Ok(bucket)
}

fn run_backup(
    config: &ClusterConfig,
    source: &Bucket,
    destination: &Bucket,
    work_directory: &Path,
) -> anyhow::Result<()> {
    // The placement can have changed since the previous backup.
    load_topology(config)?;
    for name in RESTORED_RECORD_NAMES {
        match source.get_object(name) {
            // A restore reports a record that must exist.
            Err(BucketError::NotFound { .. }) => {}
            content => destination.put_object(name, content?)?,
        }
    }
    let position = TargetOptions::default().open_source(config, work_directory)?;
    let report = position.copy_backup(destination)?;
    println!(
        "Backed up LSN {}, with the commits up to {}. Copied {} files with {} bytes.",
        position.get_lsn(),
        format_rfc3339_micros(position.get_last_commit_time()),
        report.copied_file_count,
        report.copied_bytes
    );
    delete_old_backups(
        destination,
        config.shard_map,
        config.retention,
        SystemTime::now(),
    )
    .map_err(|error| anyhow!(error).context("cannot delete old backups"))
}
