//! Keeps other writers from starting while only a stopped node has the unlogged relations.
//!
//! A stop without a standby logs an [`UploadOwner`] as its last record. A crash logs none, and a
//! standby must be able to replace a writer that crashes during a switchover.

use std::path::Path;

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_config::{NodeContext, UploadOwner};
use lakeshared_lake::read_live_roots;
use lakeshared_log_client::{Handover, LogRecord, spawn_without_signals};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{Lsn, ShardId};

use crate::clean_stop::read_shutdown_lsn;
use crate::data_directory::{DATA_DIRECTORY_NAME, replace_file};
use crate::pending_upload::RETRY_DELAY;
use crate::saved_files::{format_cancellation_name, has_saved_files};

/// The saved files that a starting writer lacks.
#[derive(Clone)]
pub(crate) struct MissingUpload {
    pub(crate) owner_name: String,
    /// Other writers start without the files once this object exists.
    pub(crate) cancellation_name: String,
}

impl MissingUpload {
    /// Returns whether the files are uploaded, cancelled or outdated since the election of `handover`.
    pub(crate) fn is_resolved(&self, bucket: &Bucket, handover: &Handover) -> anyhow::Result<bool> {
        Ok(has_saved_files(bucket, handover)?
            || has_object(bucket, &self.cancellation_name)?
            || (read_live_roots(bucket, &[ShardId(0)])?.iter())
                .any(|root| root.covered_lsn > handover.get_log_end()))
    }
}

fn has_object(bucket: &Bucket, name: &str) -> Result<bool, BucketError> {
    match bucket.get_object(name) {
        Err(BucketError::NotFound { .. }) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Makes the shutdown of the server in `data_directory` log `node` as the owner.
pub(crate) fn request_owner_record(
    node: &NodeContext,
    handover: &Handover,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let owner = UploadOwner {
        writer_id: handover.get_writer_id(),
        node_name: node.name.clone(),
    };
    let text = serde_json::to_string(&owner)?;
    replace_file(data_directory, UploadOwner::REQUEST_FILE_NAME, &text, 0o644)
}

/// Call this if no saved files are valid at the end of the log, where the state is `system_state`.
/// The owner itself never waits, because it campaigns only once its own copy is uploaded or lost.
pub(crate) fn find_missing_upload(
    node: &NodeContext,
    bucket: &Bucket,
    handover: &Handover,
    system_state: &SystemState,
) -> anyhow::Result<Option<MissingUpload>> {
    let Some(contents) = system_state.get_file(UploadOwner::STORED_PATH) else {
        return Ok(None);
    };
    let owner: UploadOwner = serde_json::from_slice(contents)?;
    if handover.find_last_writer_id() != Some(owner.writer_id) || owner.node_name == node.name {
        return Ok(None);
    }
    let log_id = LogRecord::read(bucket)?.log_id;
    let cancellation_name = format_cancellation_name(handover.get_log_end(), log_id);
    let is_missing = !has_object(bucket, &cancellation_name)?;
    Ok(is_missing.then_some(MissingUpload {
        owner_name: owner.node_name,
        cancellation_name,
    }))
}

/// Lets other writers start without the files of the last stop of `node`. It does not block.
/// Without `stop_lsn`, it needs the data disk.
pub(crate) fn start_cancelling_upload(node: &NodeContext, stop_lsn: Option<Lsn>) {
    let store_config = node.config.object_store.clone();
    let data_directory = node.data_directory.join(DATA_DIRECTORY_NAME);
    let put_cancellation = move || {
        let Some(lsn) = stop_lsn.or_else(|| read_shutdown_lsn(&data_directory)) else {
            return Ok(());
        };
        let bucket = Bucket::connect(&store_config)?;
        let name = format_cancellation_name(lsn, LogRecord::read(&bucket)?.log_id);
        bucket.put_object(&name, Default::default())
    };
    let result = spawn_without_signals("upload-cancel", move || {
        while let Err(error) = put_cancellation() {
            tracing::warn!(%error, "cannot cancel the upload of unlogged relations");
            std::thread::sleep(RETRY_DELAY);
        }
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot start the cancellation of the upload");
    }
}
