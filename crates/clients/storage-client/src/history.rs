//! Messages about the history in the object store. Times are microseconds since 2000-01-01 UTC.

use lakeshared_types::{Lsn, Oid, ShardId};
use serde::{Deserialize, Serialize};

/// The shard that keeps the earlier system states, and answers each [`HistoryRequest`].
pub const HISTORY_SHARD: ShardId = ShardId(0);

/// The shard first publishes the log through the request's `lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryRequest {
    /// Precedes reads with [`crate::ReadPosition::resolves_visibility`].
    OpenLsn {
        lsn: Lsn,
    },
    /// Database 0 has the map of the shared catalogs.
    RelationMap {
        lsn: Lsn,
        database: Oid,
    },
    /// Searches for the first commit that is later than `timestamp`, at least through `lsn`.
    CommitAfter {
        timestamp: i64,
        lsn: Lsn,
    },
    /// The start of retention.
    OldestPoint,
    Snapshots,
}

impl HistoryRequest {
    pub fn get_lsn(self) -> Lsn {
        match self {
            Self::OpenLsn { lsn }
            | Self::RelationMap { lsn, .. }
            | Self::CommitAfter { lsn, .. } => lsn,
            Self::OldestPoint | Self::Snapshots => Lsn::INVALID,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryResponse {
    /// With `is_snapshot`, the LSN is outside retention and needs no pin.
    OpenedLsn {
        is_snapshot: bool,
    },
    RelationMap(Vec<u8>),
    CommitStart(Option<Lsn>),
    Points(Vec<HistoryPoint>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPoint {
    /// That of a snapshot.
    pub name: Option<String>,
    pub lsn: Lsn,
    pub last_commit_time: i64,
    pub expiry_time: Option<i64>,
}
