//! The proof that a stopped cluster has acknowledged no commit beyond an LSN.

use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_log_client::LogRecord;
use lakeshared_types::{Lsn, Term};
use serde::{Deserialize, Serialize};

const RECORD_NAME: &str = "log/stop";

/// The writer that took the log over in `takeover_term` has shut down at `end_lsn`.
#[derive(Serialize, Deserialize)]
pub(crate) struct StopRecord {
    pub(crate) takeover_term: Term,
    pub(crate) end_lsn: Lsn,
}

impl Record for StopRecord {}

impl StopRecord {
    pub(crate) fn write_to_bucket(&self, bucket: &Bucket) -> Result<(), BucketError> {
        bucket.overwrite_record(RECORD_NAME, self, || self.is_current(bucket))
    }

    /// A later writer records its takeover before it changes the log.
    fn is_current(&self, bucket: &Bucket) -> Result<bool, BucketError> {
        Ok(LogRecord::read(bucket)?.registry.takeover_term == self.takeover_term)
    }
}

/// Returns the end of the log if its last writer has stopped cleanly and has no successor.
pub fn read_stop_lsn(bucket: &Bucket) -> Result<Option<Lsn>, BucketError> {
    let Some(record) = bucket.read_record::<StopRecord>(RECORD_NAME)? else {
        return Ok(None);
    };
    Ok((record.value.is_current(bucket)?).then_some(record.value.end_lsn))
}
