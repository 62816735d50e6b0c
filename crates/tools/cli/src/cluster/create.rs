//! Creates a cluster in the object store. It needs no running node, and no node needs a set-up.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, PROBE_OBJECT_NAME, RecordVersion, Versioned};
use lakeshared_config::{ClusterConfig, Placement};
use lakeshared_lake::map_concurrently;
use lakeshared_storage::{DetachedSubscription, RestoreTarget, upload_data_directory};
use lakeshared_types::Lsn;

use super::access_rules::copy_access_rules;
use super::record::{ClusterRecord, RECORD_NAME, use_bucket};
use crate::data::restore::{check_destination, restore_shards};
use crate::progress::Progress;

/// The directories in which an interrupted creation can have left objects.
const CREATED_DIRECTORIES: [&str; 4] = [
    "access",
    "log",
    "shards",
    lakeshared_compute::SAVED_FILES_DIRECTORY,
];
const CONCURRENT_SWAP_COUNT: usize = 8;

/// Where a new cluster's data comes from.
pub enum Origin {
    Empty,
    /// A stopped PostgreSQL data directory.
    Import(PathBuf),
    /// Another cluster's objects.
    Restore {
        source: Box<ClusterConfig>,
        target: RestoreTarget,
    },
}

/// Puts temporary files in `work_directory`. After a failure or a crash, it can be run again.
pub fn create_cluster(
    config: &ClusterConfig,
    origin: &Origin,
    work_directory: &Path,
) -> anyhow::Result<()> {
    if let Origin::Restore { source, .. } = origin {
        check_destination(config, source)?;
    }
    let Versioned { mut value, version } =
        use_bucket(config, |bucket| claim_bucket(bucket, config))?;
    copy_access_rules(config, origin)?;
    let (start_lsn, subscriptions) = upload_shards(config, origin, work_directory)?;
    for subscription in subscriptions {
        println!("{subscription}");
    }
    lakeshared_log::create_log(config, start_lsn)?;
    value.is_complete = true;
    use_bucket(config, |bucket| {
        let result = bucket.swap_record(RECORD_NAME, &version, &value);
        result.map(drop).context("cannot finish the creation")
    })
}

/// Writes each shard's first manifest, and returns the log's start LSN and the subscriptions.
fn upload_shards(
    config: &ClusterConfig,
    origin: &Origin,
    work_directory: &Path,
) -> anyhow::Result<(Lsn, Vec<DetachedSubscription>)> {
    let data_directory = match origin {
        Origin::Empty => lakeshared_compute::create_initial_data_directory(config, work_directory)?,
        Origin::Import(source) => {
            let progress = Progress::new("Copying");
            let report_progress = |completed, total| progress.report_bytes(completed, total);
            lakeshared_compute::copy_initial_data_directory(
                config,
                work_directory,
                source,
                &report_progress,
            )?
        }
        Origin::Restore { source, target } => {
            return restore_shards(config, source, *target, work_directory);
        }
    };
    let progress = matches!(origin, Origin::Import(_)).then(|| Progress::new("Uploading"));
    let report_progress = |completed, total| {
        if let Some(progress) = &progress {
            progress.report_bytes(completed, total);
        }
    };
    let bucket = Bucket::connect(&config.object_store)?;
    let (lsn, subscriptions) =
        upload_data_directory(&bucket, config.shard_map, &data_directory, &report_progress)?;
    lakeshared_compute::upload_saved_files(&bucket, &data_directory, lsn, None)?;
    Ok((lsn, subscriptions))
}

/// Writes an incomplete record, which also makes a concurrent creation fail.
fn claim_bucket(
    bucket: &Bucket,
    config: &ClusterConfig,
) -> anyhow::Result<Versioned<ClusterRecord>> {
    let value = ClusterRecord {
        cluster_id: config.cluster_id.clone(),
        shard_map: config.shard_map,
        is_complete: false,
        placement: Placement::build_initial(config),
    };
    let previous = ClusterRecord::find(bucket)?;
    match &previous {
        Some(previous) => {
            previous.value.check_cluster_id(config)?;
            ensure!(!previous.value.is_complete, "the cluster already exists");
        }
        None => check_empty(bucket)?,
    }
    bucket.check_conditional_put()?;
    let version = match previous {
        Some(previous) => previous.version,
        None => bucket.create_record(RECORD_NAME, &value)?,
    };
    let version = swap_concurrently(bucket, &version, &value)?;
    for directory in CREATED_DIRECTORIES {
        let objects = bucket.list_objects(directory)?;
        let names: Vec<String> = objects.into_iter().map(|object| object.name).collect();
        bucket.delete_objects(&names)?;
    }
    Ok(Versioned { value, version })
}

fn check_empty(bucket: &Bucket) -> anyhow::Result<()> {
    for object in bucket.list_objects("")? {
        ensure!(
            object.name == PROBE_OBJECT_NAME,
            "it is not empty, but holds {}; choose another object_store.prefix",
            object.name
        );
    }
    Ok(())
}

/// Replaces the record by several requests at once, to detect a store that checks a condition and
/// writes in separate steps.
fn swap_concurrently(
    bucket: &Bucket,
    version: &RecordVersion,
    record: &ClusterRecord,
) -> anyhow::Result<RecordVersion> {
    let swap = |_: &()| match bucket.swap_record(RECORD_NAME, version, record) {
        Err(BucketError::Conflict { .. }) => Ok(None),
        result => result.map(Some),
    };
    let results = map_concurrently(&[(); CONCURRENT_SWAP_COUNT], CONCURRENT_SWAP_COUNT, swap)?;
    let mut versions = results.into_iter().flatten();
    let version = versions.next().context("another creation is running")?;
    ensure!(
        versions.next().is_none(),
        "its conditional PUT is not atomic: two requests replaced the same version"
    );
    Ok(version)
}
