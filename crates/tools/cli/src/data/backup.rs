//! The `backup` command.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use humantime::format_rfc3339_micros;
use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_compute::AccessRulesRecord;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{VerifiedFiles, delete_old_backups};
use lakeshared_log_client::LogRecord;
use lakeshared_membership::{BackupRecord, ClusterRecord, RECORD_NAME, load_source_topology};

use super::WorkDirectory;
use super::restore::TargetOptions;
use super::snapshot::connect_to_bucket;
use crate::admin::ConfigFile;
use crate::cluster::{check_empty, read_access_rules};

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

pub(super) fn run_command(arguments: &BackupArguments) -> anyhow::Result<()> {
    let mut first_endpoints = Some(open_endpoints(arguments)?);
    let work_directory = arguments.work_directory.create()?;
    let mut verified_files = VerifiedFiles::default();
    loop {
        let start_time = Instant::now();
        // The placement, the secrets and the credentials can have changed since the previous backup.
        let endpoints = (first_endpoints.take()).map_or_else(|| open_endpoints(arguments), Ok);
        let result = endpoints.and_then(|endpoints| {
            run_backup(&endpoints, &mut verified_files, work_directory.path())
        });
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

struct Endpoints {
    config: ClusterConfig,
    source: Bucket,
    destination: Bucket,
}

fn open_endpoints(arguments: &BackupArguments) -> anyhow::Result<Endpoints> {
    let config = arguments.config.load()?;
    let store = ClusterConfig::load(&arguments.to)?.object_store;
    let source = connect_to_bucket(&config)?;
    let log = LogRecord::read(&source)?;
    config.bind_log_id(log.log_id)?;
    // Backups lie directly below the prefix, also if that is the prefix of a branch.
    let destination = Bucket::connect(&store)?.with_prefix(&store.prefix);
    claim_destination(&destination, &config, &log)
        .with_context(|| format!("cannot back up to {}", store.format_location()))?;
    Ok(Endpoints {
        config,
        source,
        destination,
    })
}

/// Fails unless `bucket` is empty or has the backups of the cluster whose log has the record `log`.
fn claim_destination(
    bucket: &Bucket,
    config: &ClusterConfig,
    log: &LogRecord,
) -> anyhow::Result<()> {
    bucket.check_access()?;
    let cluster_id = config.cluster_id.clone();
    let record = read_or_create_record(bucket, BackupRecord::OBJECT_NAME, || {
        check_empty(bucket)?;
        bucket.check_conditional_put()?;
        Ok(BackupRecord { cluster_id })
    })?;
    ensure!(
        record.cluster_id == config.cluster_id,
        "it holds the backups of another cluster, {}",
        record.cluster_id
    );
    // A cluster that is created again from the same file has the same `cluster_id`.
    let stored_log = read_or_create_record(bucket, LogRecord::OBJECT_NAME, || Ok(log.clone()))?;
    ensure!(
        stored_log.log_id == log.log_id,
        "it holds the backups of another cluster with the same cluster_id; choose an empty bucket or prefix"
    );
    Ok(())
}

fn read_or_create_record<T: Record>(
    bucket: &Bucket,
    name: &str,
    build_value: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    if let Some(record) = bucket.read_record(name)? {
        return Ok(record.value);
    }
    let result = build_value().and_then(|value| {
        bucket.create_record(name, &value)?;
        Ok(value)
    });
    // An overlapping backup can have been first.
    result.or_else(|error| Ok(bucket.read_record(name)?.ok_or(error)?.value))
}

fn copy_cluster_record(endpoints: &Endpoints) -> anyhow::Result<()> {
    let (source, destination) = (&endpoints.source, &endpoints.destination);
    let mut record = ClusterRecord::read(source, &endpoints.config)?.value;
    record.directory.clear();
    Ok(destination.overwrite_record(RECORD_NAME, &record, || Ok(true))?)
}

/// All backups share the destination's copy, so it stays if the source's is damaged or lost.
fn copy_rules_record(endpoints: &Endpoints) -> anyhow::Result<()> {
    let (source, name) = (&endpoints.source, AccessRulesRecord::OBJECT_NAME);
    read_access_rules(source, &endpoints.config)?;
    let read_content = || source.read_record_content::<AccessRulesRecord>(name);
    Ok(endpoints
        .destination
        .synchronize_object(name, read_content)?)
}

fn run_backup(
    endpoints: &Endpoints,
    verified_files: &mut VerifiedFiles,
    work_directory: &Path,
) -> anyhow::Result<()> {
    let (config, destination) = (&endpoints.config, &endpoints.destination);
    copy_cluster_record(endpoints)?;
    // The rows are still worth a backup if the rules are damaged. Any other failure can leave outdated rules.
    let rules_result = match copy_rules_record(endpoints) {
        Err(error) if matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. })) => {
            return Err(error);
        }
        result => result,
    };
    let position = TargetOptions::default().open_source(config, work_directory)?;
    // The position belongs to the same cluster only if that still exists.
    load_source_topology(config)?;
    let result = position.copy_backup(destination, verified_files);
    if let Ok(report) = &result {
        for problem in &report.repaired_problems {
            eprintln!("warning: the destination was damaged: {problem}");
        }
        println!(
            "Backed up LSN {}, with the commits up to {}. Copied {} files with {} bytes.",
            position.get_lsn(),
            format_rfc3339_micros(position.get_last_commit_time()),
            report.copied_file_count,
            report.copied_bytes
        );
    }
    // It also runs after a failure, so that incomplete backups do not accumulate.
    let now = SystemTime::now();
    let cleanup_result = delete_old_backups(destination, config.shard_map, config.retention, now);
    result?;
    rules_result
        .context("cannot copy the access rules, so the destination keeps its previous ones")?;
    cleanup_result.context("cannot delete old backups")
}
