//! Keeps the data directory of a stopped writer until its unlogged relations are in the bucket.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::NodeContext;
use lakeshared_lake::read_live_roots;
use lakeshared_log_client::LogRecord;
use lakeshared_types::{Lsn, ShardId};
use serde::{Deserialize, Serialize};

use crate::saved_files::{compute_checksum, read_unconfirmed_stop, upload_saved_files};
use crate::stop_result::mark_files_saved;

pub(crate) const RECORD_FILE_NAME: &str = "pending_upload.json";
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The data directory is that of a server that shut down cleanly at `lsn`.
#[derive(Serialize, Deserialize)]
struct PendingUpload {
    log_id: Option<u64>,
    lsn: Lsn,
    /// Nothing syncs the files, so a crash of the machine can damage them.
    checksum: [u8; blake3::OUT_LEN],
}

fn get_record_path(node: &NodeContext) -> PathBuf {
    node.data_directory.join(RECORD_FILE_NAME)
}

pub(crate) fn record_pending_upload(
    node: &NodeContext,
    data_directory: &Path,
    lsn: Lsn,
) -> anyhow::Result<()> {
    let record = PendingUpload {
        log_id: node.config.get_credentials().log_id,
        lsn,
        checksum: compute_checksum(data_directory, lsn)?,
    };
    Ok(std::fs::write(
        get_record_path(node),
        serde_json::to_vec(&record)?,
    )?)
}

pub(crate) fn has_pending_upload(node: &NodeContext) -> bool {
    get_record_path(node).exists()
}

pub(crate) fn remove_pending_upload(node: &NodeContext) -> std::io::Result<()> {
    match std::fs::remove_file(get_record_path(node)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns once `data_directory` can be deleted, because its files are uploaded, outdated or damaged.
pub(crate) fn finish_pending_upload(
    node: &NodeContext,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let bucket = Bucket::connect(&node.config.object_store)?;
    while let Err(error) = upload_if_current(node, &bucket, data_directory) {
        if !matches!(error.downcast_ref(), Some(BucketError::Unavailable { .. })) {
            tracing::error!("discarding the unlogged relations of the last stop: {error:#}");
            break;
        }
        tracing::warn!(
            "cannot upload the unlogged relations of the last stop (delete {} to start with empty ones): {error:#}",
            get_record_path(node).display()
        );
        std::thread::sleep(RETRY_DELAY);
    }
    Ok(remove_pending_upload(node)?)
}

fn upload_if_current(
    node: &NodeContext,
    bucket: &Bucket,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let contents = std::fs::read(get_record_path(node)).context("their record is unreadable")?;
    let record: PendingUpload = serde_json::from_slice(&contents)?;
    let log_id = LogRecord::read(bucket)?.log_id;
    ensure!(record.log_id == Some(log_id), "they belong to another log");
    // Without the manifest, the upload is at worst unnecessary.
    let roots = read_live_roots(bucket, &[ShardId(0)]).unwrap_or_default();
    let end_lsn = read_unconfirmed_stop(data_directory).map_or(record.lsn, |stop| stop.end_lsn);
    ensure!(
        roots.iter().all(|root| root.covered_lsn <= end_lsn),
        "another writer has extended the log past {end_lsn}"
    );
    ensure!(
        compute_checksum(data_directory, record.lsn)? == record.checksum,
        "they fail their checksum"
    );
    upload_saved_files(bucket, data_directory, log_id, record.lsn)?;
    mark_files_saved(data_directory);
    tracing::info!(lsn = %record.lsn, "saved the unlogged relations of the last stop");
    Ok(())
}
