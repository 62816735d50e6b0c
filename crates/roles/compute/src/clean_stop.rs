//! The steps around a writer's clean shutdown that keep its unlogged relations and statistics.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError, RetryPolicy};
use lakeshared_config::{ClusterConfig, NodeContext, WriterSettings};
use lakeshared_log_client::{Leadership, LogRecord};
use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;

use crate::file_watchdog::monitor_disk_access;
use crate::pending_upload::{record_pending_upload, remove_pending_upload};
use crate::saved_files::{
    check_upload, delete_saved_files, has_unlogged_relations, read_unconfirmed_stop,
    upload_saved_files,
};
use crate::stop_record::StopRecord;
use crate::stop_result::mark_files_saved;

/// Replaces `writer.shutdown_timeout` if a failure would lose only statistics.
const STATISTICS_TIMEOUT: Duration = Duration::from_secs(10);
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits each step of [`publish_log_end`].
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The listing can fail if the server removes a file meanwhile.
pub(crate) fn can_have_unlogged_relations(data_directory: &Path) -> bool {
    monitor_disk_access(|| has_unlogged_relations(data_directory)).unwrap_or(true)
}

/// Like [`can_have_unlogged_relations`], but returns `None` if a disk blocks the listing for `timeout`.
pub(crate) fn check_unlogged_relations(data_directory: &Path, timeout: Duration) -> Option<bool> {
    let ((sender, receiver), path) = (mpsc::channel(), data_directory.to_owned());
    std::thread::spawn(move || sender.send(can_have_unlogged_relations(&path)));
    receiver.recv_timeout(timeout).ok()
}

/// Returns how long a clean stop of the server in `data_directory` may take.
pub(crate) fn compute_timeout(config: &ClusterConfig, data_directory: &Path) -> Duration {
    match can_have_unlogged_relations(data_directory) {
        true => config.writer.shutdown_timeout,
        false => config.writer.shutdown_timeout.min(STATISTICS_TIMEOUT),
    }
}

/// Fails unless the object store accepts saved files now.
pub(crate) fn check_store(config: &ClusterConfig) -> Result<(), BucketError> {
    let bucket = Bucket::connect(&config.object_store)?;
    check_upload(&bucket.with_retry_policy(RetryPolicy {
        deadline: Some(Instant::now() + STORE_CHECK_TIMEOUT),
        ..RetryPolicy::default()
    }))
}

/// Saves the local files of a server that has shut down cleanly. No standby starts meanwhile. After
/// a failure, the node's next start repeats the upload.
pub(crate) fn save_local_files(
    node: &NodeContext,
    leadership: &Leadership,
    data_directory: &Path,
    retry_policy: RetryPolicy,
) -> anyhow::Result<()> {
    let lsn = (read_unconfirmed_stop(data_directory).map(|stop| stop.min_lsn))
        .or_else(|| read_shutdown_lsn(data_directory))
        .context("PostgreSQL did not shut down cleanly")?;
    if can_have_unlogged_relations(data_directory)
        && let Err(error) = record_pending_upload(node, data_directory, lsn)
    {
        tracing::warn!("a failed upload cannot be repeated at the next start: {error:#}");
    }
    let bucket = Bucket::connect(&node.config.object_store)?.with_retry_policy(retry_policy);
    let log_id = LogRecord::read(&bucket)?.log_id;
    upload_saved_files(&bucket, data_directory, log_id, lsn)?;
    remove_pending_upload(node)?;
    ensure!(
        !leadership.has_successor(&bucket)?,
        "another writer started before the upload ended"
    );
    mark_files_saved(data_directory);
    tracing::info!(%lsn, "saved unlogged relations and statistics");
    Ok(())
}

pub(crate) fn read_shutdown_lsn(data_directory: &Path) -> Option<Lsn> {
    let contents = std::fs::read(data_directory.join(WriterSettings::SHUTDOWN_LSN_FILE)).ok()?;
    Some(Lsn(u64::from_le_bytes(contents.try_into().ok()?)))
}

/// After a clean shutdown, has the whole log published and records its end, so that a restore needs
/// no node of this cluster. It follows the release of the lease, and so delays no standby.
pub(crate) fn publish_log_end(
    config: &ClusterConfig,
    leadership: &Leadership,
    data_directory: &Path,
) {
    let Some(end_lsn) = read_shutdown_lsn(data_directory) else {
        return;
    };
    let run_steps = || {
        let mut client = StorageClient::new(config);
        client.set_timeout(PUBLICATION_TIMEOUT);
        // Storage nodes can finish after a timeout.
        let flush_result = client.flush_shards(end_lsn, false);
        let bucket = Bucket::connect(&config.object_store)?.with_retry_policy(RetryPolicy {
            deadline: Some(Instant::now() + PUBLICATION_TIMEOUT),
            ..RetryPolicy::default()
        });
        let record = StopRecord {
            takeover_term: LogRecord::read(&bucket)?.registry.takeover_term,
            end_lsn,
        };
        if !leadership.has_successor(&bucket)? {
            record.write_to_bucket(&bucket)?;
        }
        anyhow::Ok(flush_result?)
    };
    if let Err(error) = run_steps() {
        tracing::info!(%end_lsn, "the end of the log is not confirmed as published: {error:#}");
    }
}

/// Returns whether a log majority holds the first record of the server in `data_directory`.
pub(crate) fn has_extended_log(data_directory: &Path) -> bool {
    data_directory
        .join(WriterSettings::LOG_EXTENDED_FILE)
        .exists()
}

/// Returns whether only the checkpoint remains of the shutdown of the server in `data_directory`.
pub(crate) fn have_sessions_ended(data_directory: &Path) -> bool {
    (data_directory.join(WriterSettings::SESSIONS_ENDED_FILE)).exists()
}

/// Deletes the files that were saved at or below `lsn`. After a failure, the next writer does.
pub(crate) fn start_deleting_saved_files(config: &ClusterConfig, lsn: Lsn) {
    let store_config = config.object_store.clone();
    std::thread::spawn(move || {
        let result =
            Bucket::connect(&store_config).and_then(|bucket| delete_saved_files(&bucket, lsn));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot delete the files of an earlier writer");
        }
    });
}
