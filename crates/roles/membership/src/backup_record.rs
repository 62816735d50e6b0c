//! The object that tells a bucket of backups, which has a copy of the cluster's record, from a cluster.

use lakeshared_bucket::{Bucket, BucketError, Record};
use serde::{Deserialize, Serialize};

/// Marks a bucket as the destination of one cluster's backups.
#[derive(Serialize, Deserialize)]
pub struct BackupRecord {
    pub cluster_id: String,
}

impl Record for BackupRecord {}

impl BackupRecord {
    pub const OBJECT_NAME: &str = "backup";
}

pub fn is_backup_bucket(bucket: &Bucket) -> Result<bool, BucketError> {
    let record = bucket.read_record::<BackupRecord>(BackupRecord::OBJECT_NAME)?;
    Ok(record.is_some())
}
