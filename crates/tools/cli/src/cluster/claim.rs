//! The right to create a cluster in a bucket, which each attempt takes from the previous one.
//!
//! An earlier attempt can still run, and its requests can land at any time. So a creation deletes
//! nothing, and writes each object either under a unique name or by [`Claim::write_record`]. Storage
//! nodes and the writer later delete the files of the attempts that did not finish.

use anyhow::{Context, ensure};
use lakeshared_bucket::{
    Bucket, BucketError, PROBE_OBJECT_NAME, Record, RecordUpdate, RecordVersion,
};
use lakeshared_config::{ClusterConfig, Member, Placement, Role};
use lakeshared_lake::map_concurrently;
use lakeshared_membership::{ClusterRecord, RECORD_NAME, is_backup_bucket};

use crate::config_file::build_shared_settings;

const CONCURRENT_SWAP_COUNT: usize = 8;

pub struct Claim {
    bucket: Bucket,
    record: ClusterRecord,
    version: RecordVersion,
}

impl Claim {
    /// Writes an incomplete record, which makes every earlier attempt fail. A branch gets a new
    /// directory, so it can replace any incomplete or deleted one.
    pub fn acquire(
        bucket: &Bucket,
        config: &ClusterConfig,
        is_branch: bool,
    ) -> anyhow::Result<Claim> {
        let nodes = config.nodes.iter().filter(|node| node.role != Role::Store);
        let mut record = ClusterRecord {
            cluster_id: config.cluster_id.clone(),
            shard_map: config.shard_map,
            is_complete: false,
            has_access_record: true,
            format_version: lakeshared_types::FORMAT_VERSION,
            placement: Placement::build_initial(config),
            members: nodes.cloned().map(Member::new).collect(),
            settings: Some(build_shared_settings(config)?),
            directory: String::new(),
        };
        if is_branch {
            record.replace_directory();
        }
        (config.object_store.directory).bind_directory(&record.directory)?;
        let previous = ClusterRecord::find(bucket)?;
        match &previous {
            Some(previous) if is_branch => {
                ensure!(!previous.value.is_complete, "the branch already exists")
            }
            Some(previous) => {
                previous.value.check_cluster_id(config)?;
                ensure!(!previous.value.is_complete, "the cluster already exists");
            }
            None if is_branch => {
                let base_bucket = bucket.with_prefix(&config.object_store.prefix);
                ensure!(!is_backup_bucket(&base_bucket)?, "it holds backups")
            }
            None => check_empty(bucket)?,
        }
        bucket.check_conditional_put()?;
        let version = match previous {
            Some(previous) => previous.version,
            None => bucket.create_record(RECORD_NAME, &record)?,
        };
        let version = swap_concurrently(bucket, &version, &record)?;

        Ok(Claim {
            bucket: bucket.clone(),
            record,
            version,
        })
    }

    /// Replaces what an earlier attempt wrote as `name`, and makes its delayed writes of it fail.
    /// Every attempt must write each fixed name that its cluster reads.
    pub fn write_record(&self, name: &str, value: &impl Record) -> anyhow::Result<()> {
        let result = self.bucket.overwrite_record(name, value, || {
            let update = (self.bucket).poll_record::<ClusterRecord>(RECORD_NAME, &self.version)?;
            Ok(matches!(update, RecordUpdate::Unchanged))
        });
        explain_failure(result)
    }

    /// Lets nodes start, and ends all further attempts.
    pub fn finish_creation(mut self) -> anyhow::Result<()> {
        self.record.is_complete = true;
        let result = (self.bucket).swap_record(RECORD_NAME, &self.version, &self.record);
        explain_failure(result.map(drop))
    }
}

fn explain_failure(result: Result<(), BucketError>) -> anyhow::Result<()> {
    match result {
        Err(BucketError::Conflict { .. }) => {
            anyhow::bail!("another command has taken over the creation")
        }
        result => result.context("cannot finish the creation"),
    }
}

pub fn check_empty(bucket: &Bucket) -> anyhow::Result<()> {
    for object in bucket.list_objects("")? {
        // The key `PREFIX/`, which consoles write as a directory marker, has an empty name.
        ensure!(
            object.name.is_empty() || object.name == PROBE_OBJECT_NAME,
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
