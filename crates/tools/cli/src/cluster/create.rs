//! Creates a cluster in the object store. It needs no running node, and no node needs a set-up.

use std::path::{Path, PathBuf};

use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{ManifestRoot, get_manifest_name, map_concurrently};
use lakeshared_log_client::LogRecord;
use lakeshared_membership::use_bucket;
use lakeshared_storage::{InitialShards, upload_data_directory};

use super::access_rules::copy_access_rules;
use super::claim::Claim;
use crate::data::branch::BranchOptions;
use crate::data::restore::{TargetOptions, check_destination, restore_shards};
use crate::progress::Progress;

const MANIFEST_CONCURRENCY: usize = 16;

/// Where a new cluster's data comes from.
pub enum Origin {
    Empty,
    /// A stopped PostgreSQL data directory.
    Import {
        source: PathBuf,
        config_directory: Option<PathBuf>,
    },
    /// Another cluster's objects.
    Restore {
        source: Box<ClusterConfig>,
        target: TargetOptions,
        /// Set if the new cluster shares the files instead of copying them.
        branch: Option<BranchOptions>,
    },
}

/// Puts temporary files in `work_directory`. After a failure or a crash, it can be run again.
pub fn create_cluster(
    config: &ClusterConfig,
    origin: &Origin,
    work_directory: &Path,
) -> anyhow::Result<()> {
    config
        .validate_initial_nodes()
        .map_err(anyhow::Error::msg)?;
    let branch = match origin {
        Origin::Restore {
            source,
            target,
            branch: Some(branch),
        } => Some(branch.prepare_branch(config, source, target, work_directory)?),
        Origin::Restore { source, .. } => check_destination(config, source).map(|()| None)?,
        _ => None,
    };
    let claim = use_bucket(config, |bucket| {
        Claim::acquire(bucket, config, branch.is_some())
    })?;
    copy_access_rules(config, origin, &claim)?;
    let bucket = Bucket::connect(&config.object_store)?;
    let (shards, data_directory) = match branch {
        Some(branch) => (branch.upload_shards(&bucket)?, None),
        None => upload_shards(&bucket, config, origin, work_directory)?,
    };
    let log = LogRecord::build_initial(config, shards.start_lsn);
    if let Some(directory) = data_directory {
        lakeshared_compute::upload_saved_files(&bucket, &directory, log.log_id, log.start_lsn)?;
    }
    map_concurrently(&shards.manifests, MANIFEST_CONCURRENCY, |manifest| {
        claim.write_record(
            &get_manifest_name(manifest.shard),
            &ManifestRoot::from_manifest(manifest),
        )
    })?;
    claim.write_record(LogRecord::OBJECT_NAME, &log)?;
    for subscription in shards.subscriptions {
        println!("{subscription}");
    }
    claim.finish_creation()
}

/// Also returns the data directory that the shards come from, if there is one.
fn upload_shards(
    bucket: &Bucket,
    config: &ClusterConfig,
    origin: &Origin,
    work_directory: &Path,
) -> anyhow::Result<(InitialShards, Option<PathBuf>)> {
    let data_directory = match origin {
        Origin::Empty => lakeshared_compute::create_initial_data_directory(config, work_directory)?,
        Origin::Import { source, .. } => {
            let progress = Progress::new("Copying");
            let report_progress = |completed, total| progress.report_bytes(completed, total);
            lakeshared_compute::copy_initial_data_directory(
                config,
                work_directory,
                source,
                &report_progress,
            )?
        }
        Origin::Restore { source, target, .. } => {
            return Ok((
                restore_shards(config, source, target, work_directory)?,
                None,
            ));
        }
    };
    let progress = matches!(origin, Origin::Import { .. }).then(|| Progress::new("Uploading"));
    let report_progress = |completed, total| {
        if let Some(progress) = &progress {
            progress.report_bytes(completed, total);
        }
    };
    let shards =
        upload_data_directory(bucket, config.shard_map, &data_directory, &report_progress)?;
    Ok((shards, Some(data_directory)))
}
