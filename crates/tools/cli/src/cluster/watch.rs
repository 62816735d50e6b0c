//! What a node does with the cluster's record: check it at start, then follow its placement.

use std::cell::Cell;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Context;
use lakeshared_bucket::{Bucket, BucketError, RecordUpdate, RecordVersion, RetryPolicy};
use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;

use super::record::{ClusterRecord, RECORD_NAME, describe_bucket};

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An unavailable store is reported after this long, and tried again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node can serve while uploads fail, so after this long the check of conditional PUT continues
/// in the background.
const PUT_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// Waits for the object store, checks that it is usable and holds this cluster, and keeps the
/// placement of `config` current from then on.
pub fn join_cluster(config: &ClusterConfig) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::sync_channel(0);
    let thread_config = config.clone();
    // The client's own threads inherit the signal mask, so it is created on the new thread.
    spawn_without_signals("store-check", move || {
        let config = thread_config;
        let bucket = match start_placement_polling(&config) {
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

fn start_placement_polling(config: &ClusterConfig) -> anyhow::Result<Bucket> {
    let bucket = Bucket::connect(&config.object_store)?;
    // Later tries have the default policy, whose timeouts grow long enough for a slow store.
    let policy = Cell::new(RetryPolicy {
        total_timeout: ATTEMPT_TIMEOUT,
        ..RetryPolicy::default()
    });
    let record = retry_while_unavailable(|| {
        ClusterRecord::read(&bucket.with_retry_policy(policy.take()), config)
    })?;
    config.set_placement(record.value.placement);
    let (thread_bucket, config) = (bucket.clone(), config.clone());
    spawn_without_signals("placement", move || {
        poll_placement(&thread_bucket, &config, record.version)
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

fn poll_placement(bucket: &Bucket, config: &ClusterConfig, mut version: RecordVersion) -> ! {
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
                let placement = record.value.placement;
                let (generation, phase) =
                    (placement.get_generation(), placement.get_change_phase());
                tracing::info!(generation, ?phase, "the placement changed");
                config.set_placement(placement);
                version = record.version;
            }
            Err(error) => tracing::warn!(%error, "cannot read the placement"),
        }
    }
}
