//! The source and the target position of a restore.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use humantime::format_rfc3339_micros;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{LakeError, read_snapshots};
use lakeshared_membership::{is_backup_bucket, load_source_topology, run_with_placement_updates};
use lakeshared_storage::{HistorySource, InitialShards, RestoreTarget, restore_cluster};
use lakeshared_types::Lsn;

use super::branch::BranchOptions;
use super::restore_source::publish_target;
use super::snapshot::parse_name;
use crate::cluster::Origin;
use crate::progress::Progress;

#[derive(Clone, Default, clap::Args)]
#[group(multiple = false)]
pub struct TargetOptions {
    /// Selects the commits at or below this LSN. [default: the newest]
    #[arg(long, value_name = "LSN")]
    to_lsn: Option<Lsn>,
    /// Selects the commits up to this time, such as '2027-01-06 14:30:00+01'.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<SystemTime>,
    /// Selects the position of this snapshot.
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    to_snapshot: Option<String>,
}

impl TargetOptions {
    pub fn is_specified(&self) -> bool {
        self.to_lsn.is_some() || self.to_time.is_some() || self.to_snapshot.is_some()
    }

    pub fn build_origin(
        &self,
        source_path: &Path,
        branch: Option<BranchOptions>,
    ) -> anyhow::Result<Origin> {
        let source = Box::new(ClusterConfig::load(source_path)?);
        Ok(Origin::Restore {
            source,
            target: self.clone(),
            branch,
        })
    }

    /// Returns a target that the bucket of `source` has.
    fn resolve_target(
        &self,
        source: &ClusterConfig,
        work_directory: &Path,
    ) -> anyhow::Result<RestoreTarget> {
        let bucket = Bucket::connect(&source.object_store)?;
        let mut snapshots = read_snapshots(&bucket)?;
        snapshots.retain(|_, snapshot| snapshot.is_readable(SystemTime::now()));
        if let Some(name) = &self.to_snapshot {
            let snapshot = snapshots
                .get(name)
                .ok_or_else(|| LakeError::UnknownSnapshot(name.clone()))?;
            return Ok(RestoreTarget::Lsn(snapshot.lsn));
        } else if is_backup_bucket(&bucket)? {
            let lsns = (snapshots.values().map(|snapshot| snapshot.lsn)).filter(|&lsn| {
                self.to_time.is_none() && self.to_lsn.is_none_or(|other| other == lsn)
            });
            return lsns.max().map(RestoreTarget::Lsn).context(
                "the bucket has no complete backup at that position; `lakeshared snapshot list` prints the backups",
            );
        }
        let target = (self.to_lsn.map(RestoreTarget::Lsn))
            .or(self.to_time.map(RestoreTarget::Time))
            .unwrap_or(RestoreTarget::Newest);
        run_with_placement_updates(source, || publish_target(source, target, work_directory))?;
        Ok(target)
    }

    pub fn open_source(
        &self,
        source: &ClusterConfig,
        work_directory: &Path,
    ) -> anyhow::Result<HistorySource> {
        HistorySource::open(
            source,
            self.resolve_target(source, work_directory)?,
            work_directory,
        )
    }
}

fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let text = text.replacen('T', " ", 1);
    let time = chrono::DateTime::parse_from_str(&text, "%Y-%m-%d %H:%M:%S%.f%#z");
    let time = time.ok().filter(|time| time.timestamp() >= 0);
    let time = time.ok_or("expected a time with a UTC offset, such as '2027-01-06 14:30:00+01'")?;
    let time = SystemTime::from(time);
    (time <= SystemTime::now())
        .then_some(time)
        .ok_or("the time is in the future")
}

/// Gives a new cluster's `config` the settings that the data of `source` depends on.
pub fn inherit_settings(config: &mut ClusterConfig, source: &ClusterConfig) {
    config.shard_map = source.shard_map;
    config.writer = source.writer.clone();
}

/// Fails unless a restore of `source` can write the cluster of `config`.
pub fn check_destination(config: &ClusterConfig, source: &ClusterConfig) -> anyhow::Result<()> {
    ensure!(
        config.cluster_id != source.cluster_id,
        "the new cluster has the source's cluster_id; write its configuration with `lakeshared init`"
    );
    ensure!(
        config.writer.superuser_password == source.writer.superuser_password,
        "the restored roles keep their passwords; copy writer.superuser_password from the source's configuration"
    );
    load_source_topology(source).context("cannot read the source")
}

/// Uploads each shard's files, and prints the position.
pub fn restore_shards(
    config: &ClusterConfig,
    source: &ClusterConfig,
    target: &TargetOptions,
    work_directory: &Path,
) -> anyhow::Result<InitialShards> {
    let target = target.resolve_target(source, work_directory)?;
    let (bucket, progress) = (
        Bucket::connect(&config.object_store)?,
        Progress::new("Restoring"),
    );
    let report = restore_cluster(
        source,
        target,
        &bucket,
        config.shard_map,
        work_directory,
        &|completed_bytes, total_bytes| progress.report_bytes(completed_bytes, total_bytes),
    )?;
    let newest_lsn = report
        .newest_lsn
        .map(|lsn| format!(" The source had published up to LSN {lsn}."));
    println!(
        "Restored to LSN {}, with the commits up to {}.{}",
        report.shards.start_lsn,
        format_rfc3339_micros(report.last_commit_time),
        newest_lsn.unwrap_or_default()
    );
    Ok(report.shards)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn times_need_an_offset_and_lie_in_the_past() {
        let expected = SystemTime::UNIX_EPOCH + Duration::from_millis(1500);
        for text in [
            "1970-01-01 01:00:01.5+01",
            "1970-01-01T00:00:01.500Z",
            "1970-01-01 05:30:01.5+05:30",
        ] {
            assert_eq!(parse_time(text), Ok(expected), "{text}");
        }
        for text in [
            "2020-01-01 00:00:00",
            "9999-01-01 00:00:00Z",
            "1969-01-01 00:00:00Z",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
