//! The object that identifies a cluster and holds its placement.

use std::time::Duration;

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, Record, RetryPolicy, Versioned};
use lakeshared_config::{ClusterConfig, Placement};
use lakeshared_log_client::LogRecord;
use lakeshared_types::{FORMAT_VERSION, ShardMap};
use serde::{Deserialize, Serialize};

pub const RECORD_NAME: &str = "cluster";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterRecord {
    pub cluster_id: String,
    pub shard_map: ShardMap,
    /// Set as the last step of creation. No node starts before.
    pub is_complete: bool,
    pub placement: Placement,
    /// Whether the creation wrote the record of the access rules, so that its absence is a loss.
    pub has_access_record: bool,
    /// Every node reads this format, and none writes a later one.
    pub format_version: u32,
}

impl Record for ClusterRecord {
    /// Version 1 ends before `has_access_record`, and postcard encodes false as 0. Both versions end
    /// before `format_version`, which is 3 because all nodes stop for the upgrade from them.
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        match version {
            1 => lakeshared_bucket::decode_postcard(&[encoding, &[0, 3]]),
            2 => lakeshared_bucket::decode_postcard(&[encoding, &[3]]),
            _ => None,
        }
    }
}

/// Names the bucket in an error of `operation`.
pub fn use_bucket<T>(
    config: &ClusterConfig,
    operation: impl FnOnce(&Bucket) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let bucket = Bucket::connect(&config.object_store);
    let result = (bucket.map_err(Into::into)).and_then(|bucket| operation(&bucket));
    result.with_context(|| describe_bucket(config))
}

pub fn describe_bucket(config: &ClusterConfig) -> String {
    format!("cannot use {}", config.object_store.format_location())
}

impl ClusterRecord {
    /// Returns `None` if the bucket exists and is readable, but has no record.
    pub fn find(bucket: &Bucket) -> anyhow::Result<Option<Versioned<ClusterRecord>>> {
        let result = bucket.read_record(RECORD_NAME);
        if !matches!(result, Ok(Some(_))) {
            let single_attempt = RetryPolicy {
                total_timeout: Duration::ZERO,
                ..RetryPolicy::default()
            };
            let access = bucket.with_retry_policy(single_attempt).check_access();
            if let Err(error @ BucketError::Unusable(_)) = access {
                return Err(error.into());
            }
        }
        Ok(result?)
    }

    /// Returns the record of the complete cluster that `config` describes, and binds `config` to
    /// its log.
    pub fn read(bucket: &Bucket, config: &ClusterConfig) -> anyhow::Result<Versioned<Self>> {
        let record = ClusterRecord::find(bucket)?.context(
            "it holds no cluster; check object_store.prefix, or run `lakeshared create`",
        )?;
        record.value.check_cluster_id(config)?;
        ensure!(
            record.value.is_complete,
            "the cluster's creation has not finished; if it was interrupted, run it again"
        );
        ensure!(
            record.value.format_version <= FORMAT_VERSION,
            "the cluster has format version {}, but this release reads only up to {FORMAT_VERSION}",
            record.value.format_version
        );
        let shard_map = record.value.shard_map;
        ensure!(
            shard_map == config.shard_map,
            "shard_map cannot change: the cluster has shard_count = {} and blocks_per_stripe = {}",
            shard_map.shard_count,
            shard_map.blocks_per_stripe
        );
        config.bind_log_id(LogRecord::read(bucket)?.log_id)?;
        Ok(record)
    }

    pub fn check_cluster_id(&self, config: &ClusterConfig) -> anyhow::Result<()> {
        ensure!(
            self.cluster_id == config.cluster_id,
            "it holds another cluster, {}; the configuration has cluster_id {}",
            self.cluster_id,
            config.cluster_id
        );
        Ok(())
    }
}

/// Makes `config` return the cluster's present placement.
pub fn load_placement(config: &ClusterConfig) -> anyhow::Result<()> {
    load_placement_within(config, RetryPolicy::default().total_timeout)
}

/// Stops retrying after `total_timeout`.
pub fn load_placement_within(
    config: &ClusterConfig,
    total_timeout: Duration,
) -> anyhow::Result<()> {
    let policy = RetryPolicy {
        total_timeout,
        ..RetryPolicy::default()
    };
    let record = use_bucket(config, |bucket| {
        ClusterRecord::read(&bucket.with_retry_policy(policy), config)
    })?;
    config.set_placement(record.value.placement);
    Ok(())
}
