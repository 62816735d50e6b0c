//! The errors of this crate.

use std::path::PathBuf;

use lakeshared_bucket::BucketError;
use lakeshared_types::{Generation, Lsn, RelationId, ShardId, StripeId};

#[derive(Debug, thiserror::Error)]
pub enum LakeError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("file {name} is corrupt: {message}")]
    Corrupt { name: String, message: String },
    #[error("cannot access cache file {path}: {cause}")]
    Cache {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("the data is not in the cache")]
    NotCached,
    #[error("shard {0} has no manifest")]
    MissingManifest(ShardId),
    #[error("a doubling has replaced shard {0}; repeat the command or the query")]
    RetiredShard(ShardId),
    /// The caller must stop publishing and deleting.
    #[error("{owner} owns shard {shard} at generation {generation}")]
    Fenced {
        shard: ShardId,
        owner: String,
        generation: Generation,
    },
    #[error("the cluster was deleted and created again after this process started")]
    ReplacedCluster,
    #[error("the covered LSN of shard {shard} cannot move back from {published} to {proposed}")]
    CoveredLsnRegression {
        shard: ShardId,
        published: Lsn,
        proposed: Lsn,
    },
    #[error("LSN {lsn} is outside retention: shard {shard} keeps history from {oldest_lsn}")]
    OutsideRetention {
        shard: ShardId,
        lsn: Lsn,
        oldest_lsn: Lsn,
    },
    #[error("the command's pin was not renewed in time, so files may have been deleted")]
    PinExpired,
    #[error("{0:?} already exists")]
    DuplicateSnapshot(String),
    #[error("snapshot {0:?} does not exist")]
    UnknownSnapshot(String),
    #[error("another command has deleted a backup whose files this one shares")]
    OvertakenBackup,
    #[error("a deletion of this branch has begun; repeat `lakeshared branch delete`")]
    SealedSnapshots,
    #[error(
        "snapshots: the object is missing, although snapshots or backups have holds; restore it, or delete holds/*/snapshot-* to give up every snapshot, branch and backup that it listed"
    )]
    LostSnapshots,
    #[error("{0} cannot be scanned until it has a newer Parquet image")]
    AwaitingImage(StripeId),
    #[error("the manifest has no user table {0}")]
    UnknownTable(RelationId),
}

impl LakeError {
    pub fn is_store_unavailable(&self) -> bool {
        matches!(self, LakeError::Bucket(BucketError::Unavailable { .. }))
    }

    pub(crate) fn report_corruption(name: &str, message: impl ToString) -> LakeError {
        LakeError::Corrupt {
            name: name.to_owned(),
            message: message.to_string(),
        }
    }
}
