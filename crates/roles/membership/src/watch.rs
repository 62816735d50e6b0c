//! What a node does with the cluster's record: check it at start, register in it, and follow it.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Context;
use lakeshared_bucket::{Bucket, BucketError, RecordUpdate, RecordVersion, RetryPolicy};
use lakeshared_config::{ClusterConfig, NodeConfig};
use lakeshared_log_client::spawn_without_signals;
use lakeshared_types::FORMAT_VERSION;

use crate::observer::start_heartbeats;
use crate::record::{ClusterRecord, RECORD_NAME, apply_record, describe_bucket};

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An unavailable store is reported after this long, and tried again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node can serve while uploads fail, so after this long the check of conditional PUT continues
/// in the background.
const PUT_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// Waits for the object store, checks that it is usable and holds this cluster, and keeps the
/// topology of `config` current and `node` registered from then on. It also starts the heartbeats.
pub fn follow_cluster(
    config: &ClusterConfig,
    node: NodeConfig,
    data_directory: PathBuf,
) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::sync_channel(0);
    let thread_config = config.clone();
    // The client's own threads inherit the signal mask, so it is created on the new thread.
    spawn_without_signals("store-check", move || {
        let config = thread_config;
        let bucket = match start_polling(&config, node, &data_directory) {
            Ok(bucket) => bucket,
            Err(error) => return drop(sender.send(Err(error))),
        };
        let _ = sender.send(Ok(()));
        let result = retry_while_unavailable(|| Ok(bucket.check_conditional_put()?));
        if let Err(mpsc::SendError(Err(error))) = sender.send(result) {
            tracing::error!("{}: {error:#}", describe_bucket(&config));
            std::process::exit(1);
        }
    })?;
    let result = receiver
        .recv()?
        .and_then(|()| match receiver.recv_timeout(PUT_CHECK_TIMEOUT) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            result => result?,
        });
    result.with_context(|| describe_bucket(config))
}

fn start_polling(
    config: &ClusterConfig,
    node: NodeConfig,
    data_directory: &Path,
) -> anyhow::Result<Bucket> {
    let bucket = Bucket::connect(&config.object_store)?;
    // Later tries have the default policy, whose timeouts grow long enough for a slow store.
    let policy = Cell::new(RetryPolicy {
        total_timeout: ATTEMPT_TIMEOUT,
        ..RetryPolicy::default()
    });
    let record = retry_while_unavailable(|| {
        ClusterRecord::read(&bucket.with_retry_policy(policy.take()), config)
    })?;
    apply_record(config, &record);
    start_heartbeats(config, &bucket, &node, data_directory)?;
    let (thread_bucket, thread_config) = (bucket.clone(), config.clone());
    spawn_without_signals("registration", move || {
        keep_registered(&thread_bucket, &thread_config, &node)
    })?;
    let (thread_bucket, config) = (bucket.clone(), config.clone());
    spawn_without_signals("cluster-record", move || {
        poll_record(&thread_bucket, &config, record.version)
    })?;
    Ok(bucket)
}

pub fn retry_while_unavailable<T>(operation: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    loop {
        match operation() {
            Err(error) if matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. })) => {
                tracing::warn!("waiting for the object store: {error:#}");
                std::thread::sleep(RetryPolicy::default().backoff);
            }
            result => return result,
        }
    }
}

/// It has its own thread, because a node serves and follows the record while uploads fail.
fn keep_registered(bucket: &Bucket, config: &ClusterConfig, node: &NodeConfig) -> ! {
    // Two processes with one name must not keep replacing each other's entry.
    let mut has_registered = false;
    loop {
        let topology = config.get_topology();
        let member = topology
            .members
            .iter()
            .find(|member| member.node.name == node.name);
        has_registered = member.is_some_and(|member| {
            has_registered || (member.node == *node && member.max_format_version == FORMAT_VERSION)
        });
        if !has_registered {
            let result = ClusterRecord::update(bucket, config, |record| {
                record.register_node(node);
                Ok(())
            });
            has_registered = result
                .inspect_err(|error| tracing::warn!("cannot register: {error:#}"))
                .is_ok();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn poll_record(bucket: &Bucket, config: &ClusterConfig, mut version: RecordVersion) -> ! {
    loop {
        std::thread::sleep(POLL_INTERVAL);
        match bucket.poll_record::<ClusterRecord>(RECORD_NAME, &version) {
            Ok(RecordUpdate::Unchanged) => {}
            Ok(RecordUpdate::Changed(_)) => {
                // The change can be the creation of another cluster with the same `cluster_id`.
                let result = retry_while_unavailable(|| ClusterRecord::read(bucket, config));
                let record = result.unwrap_or_else(|error| {
                    tracing::error!("{}: {error:#}", describe_bucket(config));
                    std::process::exit(1);
                });
                let placement = &record.value.placement;
                let (generation, phase) =
                    (placement.get_generation(), placement.get_change_phase());
                tracing::info!(generation, ?phase, "the cluster's record changed");
                apply_record(config, &record);
                version = record.version;
            }
            Err(error) => tracing::warn!(%error, "cannot read the cluster's record"),
        }
    }
}
