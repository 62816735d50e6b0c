//! The object that identifies a cluster and holds its members and its placement.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, Record, RetryPolicy, Versioned};
use lakeshared_config::{ClusterConfig, Member, NodeConfig, Placement, Topology};
use lakeshared_log_client::LogRecord;
use lakeshared_types::{FORMAT_VERSION, ShardMap};
use serde::{Deserialize, Serialize};

use crate::SharedSettings;
use crate::backup_record::is_backup_bucket;
use crate::untagged_record::decode_untagged_record;

pub const RECORD_NAME: &str = lakeshared_bucket::CLUSTER_RECORD_NAME;
/// The `cluster_id` in the record of a deleted branch.
const DELETED_CLUSTER_ID: &str = "a deleted branch";
/// After a conflict, a writer waits for a random part of a delay that doubles up to the maximum.
const MIN_CONFLICT_DELAY: Duration = Duration::from_millis(100);
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    pub members: Vec<Member>,
    /// Absent in an upgraded cluster until they are published.
    pub settings: Option<SharedSettings>,
    /// Below the prefix, it has all other objects. Only a branch has one, and none is used twice.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub directory: String,
}

impl Record for ClusterRecord {
    fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
        decode_untagged_record(version, encoding)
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
    /// its log. It refuses a bucket of backups, unless [`load_source_topology`] has accepted it.
    pub fn read(bucket: &Bucket, config: &ClusterConfig) -> anyhow::Result<Versioned<Self>> {
        let is_bound = config.get_credentials().log_id.is_some();
        ClusterRecord::read_and_bind(bucket, config, is_bound)
    }

    fn read_and_bind(
        bucket: &Bucket,
        config: &ClusterConfig,
        accepts_backups: bool,
    ) -> anyhow::Result<Versioned<Self>> {
        let record = ClusterRecord::find(bucket)?.context(
            "it holds no cluster; check object_store.prefix, or run `lakeshared create`",
        )?;
        ensure!(!record.value.is_deleted(), "the branch was deleted");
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
        (config.object_store.directory).bind_directory(&record.value.directory)?;
        ensure!(
            accepts_backups || !is_backup_bucket(bucket)?,
            "it holds backups; restore one first, or use the cluster's own configuration file"
        );
        config.bind_log_id(LogRecord::read(bucket)?.log_id)?;
        Ok(record)
    }

    /// Applies `change` by compare-and-swap, and repeats it after a conflict. It writes nothing if the
    /// record stays the same.
    pub fn update(
        bucket: &Bucket,
        config: &ClusterConfig,
        change: impl Fn(&mut ClusterRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut delay = MIN_CONFLICT_DELAY;
        loop {
            let mut record = ClusterRecord::read(bucket, config)?;
            let previous_value = record.value.clone();
            change(&mut record.value)?;
            if record.value != previous_value {
                record.version =
                    match bucket.swap_record(RECORD_NAME, &record.version, &record.value) {
                        Err(BucketError::Conflict { .. }) => {
                            std::thread::sleep(delay.mul_f64(rand::random()));
                            delay = MAX_CONFLICT_DELAY.min(delay * 2);
                            continue;
                        }
                        result => result?,
                    };
            }
            apply_record(config, &record);
            return Ok(());
        }
    }

    /// Adds or updates the entry of `node`, which runs this release.
    pub fn register_node(&mut self, node: &NodeConfig) -> &mut Member {
        let index = self
            .members
            .iter()
            .position(|member| member.node.name == node.name);
        let index = index.unwrap_or_else(|| {
            self.members.push(Member::new(node.clone()));
            self.members.len() - 1
        });
        let member = &mut self.members[index];
        (member.node, member.max_format_version) = (node.clone(), FORMAT_VERSION);
        member
    }

    /// A node registers in the same record, and stops if that has a later format than it reads.
    pub(crate) fn raise_format_version(&mut self, version: u32) -> anyhow::Result<()> {
        let outdated_members = self
            .members
            .iter()
            .filter(|member| member.max_format_version < version);
        let names: Vec<&str> = outdated_members.map(|member| &*member.node.name).collect();
        ensure!(
            names.is_empty(),
            "{} cannot read format version {version}; upgrade them, or run `lakeshared remove-nodes`",
            names.join(", ")
        );
        self.format_version = self.format_version.max(version);
        Ok(())
    }

    /// Gives a branch a directory that no earlier branch of its name has used.
    pub fn replace_directory(&mut self) {
        self.directory = format!("{:016x}", rand::random::<u64>());
    }

    /// No node runs with the result.
    pub fn mark_deleted(&mut self) {
        (self.is_complete, self.cluster_id) = (false, DELETED_CLUSTER_ID.to_owned());
        (self.members, self.settings) = (Vec::new(), None);
    }

    pub fn is_deleted(&self) -> bool {
        self.cluster_id == DELETED_CLUSTER_ID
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

pub(crate) fn apply_record(config: &ClusterConfig, record: &Versioned<ClusterRecord>) {
    config.set_topology(Topology {
        sequence_number: record.version.get_sequence_number(),
        format_version: record.value.format_version,
        placement: record.value.placement.clone().into(),
        members: record.value.members.clone(),
        published_settings: record
            .value
            .settings
            .as_ref()
            .and_then(|settings| Some(settings.verify_text(config).ok()?.to_owned())),
    });
}

/// Makes `config` return the cluster's present members and placement.
pub fn load_topology(config: &ClusterConfig) -> anyhow::Result<()> {
    load_topology_within(config, RetryPolicy::default().total_timeout)
}

/// Like [`load_topology`], but also accepts a bucket of backups. The caller must use only the bucket.
pub fn load_source_topology(config: &ClusterConfig) -> anyhow::Result<()> {
    let record = use_bucket(config, |bucket| {
        ClusterRecord::read_and_bind(bucket, config, true)
    })?;
    apply_record(config, &record);
    Ok(())
}

/// Reloads the topology during `operation`, so that a command's requests follow a repair. It keeps the
/// layout of the shards, whose manifests the caller can read afterwards.
pub fn run_with_placement_updates<T>(config: &ClusterConfig, operation: impl FnOnce() -> T) -> T {
    const POLL_INTERVAL: Duration = Duration::from_secs(2);
    const READ_TIMEOUT: Duration = Duration::from_secs(5);
    let layout = config.get_placement().get_layout(config.shard_map);
    let read_record = |bucket: &Bucket| {
        let policy = RetryPolicy {
            deadline: Some(Instant::now() + READ_TIMEOUT),
            ..RetryPolicy::default()
        };
        ClusterRecord::read(&bucket.with_retry_policy(policy), config)
    };
    std::thread::scope(|scope| {
        let (_sender, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            while receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if let Ok(record) = use_bucket(config, read_record)
                    && record.value.placement.get_layout(config.shard_map) == layout
                {
                    apply_record(config, &record);
                }
            }
        });
        operation()
    })
}

/// Stops retrying after `total_timeout`.
pub fn load_topology_within(config: &ClusterConfig, total_timeout: Duration) -> anyhow::Result<()> {
    let policy = RetryPolicy {
        total_timeout,
        ..RetryPolicy::default()
    };
    let record = use_bucket(config, |bucket| {
        ClusterRecord::read(&bucket.with_retry_policy(policy), config)
    })?;
    apply_record(config, &record);
    Ok(())
}
