//! Messages between PostgreSQL and the scan node that coordinates its query.
//!
//! A connection runs one query at a time. The response is any number of batches and then `Done` or
//! `Failed`. Closing the connection cancels the query. Any scan node can coordinate.

use std::collections::HashMap;

use lakeshared_types::{Lsn, PanicError, RelationId, Service};
use serde::{Deserialize, Serialize};

use crate::{CacheOutcome, Plan, QueryOrigin};

pub const SCAN_SERVICE: Service = Service {
    name: "scan",
    min_version: 7,
    version: 10,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub origin: QueryOrigin,
    /// The start of the SQL statement, for `lakeshared.scans`.
    pub text: String,
    pub lsn: Lsn,
    pub plan: Plan,
    pub cache_use: CacheUse,
}

/// Whether a query uses the aggregate cache. Protocol version 7 has a `bool` in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheUse {
    Off,
    /// Version 7's `true`. Without the fields of `On`, no state is safe, so it acts like `Off`.
    Unscoped,
    On {
        /// Whether a row policy or a security barrier hides rows of the plan's tables.
        has_hidden_rows: bool,
        /// The `definition_hash` of each of the plan's scans.
        definition_hashes: Vec<u64>,
    },
}

impl CacheUse {
    /// The first protocol version that has [`CacheUse::On`].
    pub const MIN_PROTOCOL_VERSION: u32 = 8;

    pub fn from_plan(plan: &Plan, has_hidden_rows: bool) -> CacheUse {
        CacheUse::On {
            has_hidden_rows,
            definition_hashes: plan.list_scans().map(|scan| scan.definition_hash).collect(),
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self, CacheUse::On { .. })
    }

    pub fn has_hidden_rows(&self) -> bool {
        matches!(
            self,
            CacheUse::On {
                has_hidden_rows: true,
                ..
            }
        )
    }
}

impl Query {
    /// Returns the plan with the `definition_hash` of each scan, which its encoding omits.
    pub fn restore_plan(&self) -> Plan {
        fn set_hashes(plan: &mut Plan, hashes: &HashMap<RelationId, u64>) {
            if let Plan::Scan(scan) = plan {
                scan.definition_hash = hashes.get(&scan.relation).copied().unwrap_or(0);
            }
            for input in plan.list_inputs_mut() {
                set_hashes(input, hashes);
            }
        }
        let mut plan = self.plan.clone();
        if let CacheUse::On {
            definition_hashes, ..
        } = &self.cache_use
        {
            let relations = self.plan.list_scans().map(|scan| scan.relation);
            let hashes = relations.zip(definition_hashes.iter().copied()).collect();
            set_hashes(&mut plan, &hashes);
        }
        plan
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScanRequest {
    Execute(Query),
    /// Like `Execute`, but the client can use another node, so the response can be `Declined`.
    Offer(Query),
    /// The rest of the connection carries the concurrent calls of another scan node.
    Multiplex,
    /// Asks the node to keep the row versions of the snapshots at `lsns` in memory for a few seconds.
    /// It has no response. A scan of another old snapshot has to read its rows from files.
    HoldSnapshots {
        holder: String,
        lsns: Vec<Lsn>,
    },
    /// The response is one [`crate::ScanNodeStatus`], not a [`ScanResponse`].
    GetStatus,
    /// The response is one `BTreeMap<ShardId, Lsn>`, of the shards that have read their manifests.
    GetAppliedLsns,
    /// Cancels the aggregate cache's background runs. The response is their count, as a `u64`.
    CancelBackgroundRuns,
}

impl ScanRequest {
    /// The first protocol version that has `GetAppliedLsns` and `CancelBackgroundRuns`.
    pub const MIN_CONTROL_PROTOCOL_VERSION: u32 = 9;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScanResponse {
    Batch(ResultBatch),
    /// Sent every `HEARTBEAT_INTERVAL` while there is nothing else to send, so that the client can
    /// distinguish a long query from an unresponsive node.
    Heartbeat,
    Done(ScanStatistics),
    Failed(ScanError),
    /// The node is not ready, or is much slower than the others.
    Declined,
    /// The names of other scan nodes that do not respond. It can precede the first batch, so that
    /// the client needs no query of its own to find out that they are still down.
    SilentPeers(Vec<String>),
    /// The query failed while the node could not reach others that it needs. Another node may.
    Isolated(ScanError),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ScanError {
    /// The scan nodes cannot answer this query exactly, but the row path can.
    #[error("{0}")]
    Refused(String),
    /// An error that PostgreSQL raises for the same input, such as division by zero.
    #[error("{message}")]
    Sql { sqlstate: String, message: String },
    /// A node, the log or the object store did not respond in time. A retry can succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The node has no capacity left. The row path would move the overload to PostgreSQL.
    #[error("{0}")]
    Overloaded(String),
    #[error("the scan was cancelled")]
    Cancelled,
    /// Corrupt data or an invalid plan.
    #[error("{0}")]
    Internal(String),
}

/// The start of the `Overloaded` reason of a query that has reached its own memory limit.
pub const MEMORY_LIMIT_REASON: &str = "the query needs more than its memory limit";

/// The start of the `Refused` reason of a plan whose rows fit only without those of other plans.
pub const LOCAL_INPUT_LIMIT_REASON: &str =
    "the rows that PostgreSQL has sent to a scan node for all queries";
// These are parts of the reasons of the other transient refusals, also in earlier releases.
pub const AWAITING_IMAGE_REASON: &str =
    "the table has pages that storage has not yet written as Parquet";
pub const OLD_SNAPSHOT_REASON: &str = "is older than the table's columnar data";
pub const UNKNOWN_RELATION_REASON: &str = "was dropped or rewritten after the snapshot";
pub const UNREADABLE_TOAST_REASON: &str = "a scan node cannot read a value in a TOAST table";

/// Returns whether the `Refused` with `reason` depends on the state of the nodes. The same request can
/// then succeed earlier or later.
pub fn is_transient_refusal(reason: &str) -> bool {
    [
        LOCAL_INPUT_LIMIT_REASON,
        AWAITING_IMAGE_REASON,
        OLD_SNAPSHOT_REASON,
        UNKNOWN_RELATION_REASON,
        UNREADABLE_TOAST_REASON,
    ]
    .iter()
    .any(|part| reason.contains(part))
}

/// Returns whether the `Refused` with `reason` is known to concern `relation`.
pub fn is_relation_named(reason: &str, relation: RelationId) -> bool {
    let name = relation.to_string();
    reason.split([' ', ')']).any(|word| word == name)
}

impl ScanError {
    /// The start of the `Unavailable` reason of a scan that needs a TOAST value during a storage outage.
    pub const STORAGE_OUTAGE_REASON: &str = "the scan node reaches no storage node";

    /// Returns whether a scan node was cut off from storage when it raised this error. It can have
    /// recovered since.
    pub fn is_storage_outage(&self) -> bool {
        matches!(self, ScanError::Unavailable(reason) if reason.contains(Self::STORAGE_OUTAGE_REASON))
    }

    /// Adds `relation` to the reason of a refusal that does not name it yet.
    pub fn name_refused_relation(self, relation: RelationId) -> ScanError {
        match self {
            ScanError::Refused(reason) if !is_relation_named(&reason, relation) => {
                ScanError::Refused(format!("{reason} (relation {relation})"))
            }
            error => error,
        }
    }
}

impl From<PanicError> for ScanError {
    fn from(error: PanicError) -> ScanError {
        ScanError::Internal(error.to_string())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanStatistics {
    /// The longest time that any shard waited for the log to reach the query's LSN.
    pub freshness_wait_micros: u64,
    /// Visible rows that were loaded from Parquet images.
    pub image_row_count: u64,
    /// Visible rows that were ingested from WAL.
    pub tail_row_count: u64,
    pub scanned_stripe_count: u64,
    /// Stripes of whose image no row was read, because of its statistics.
    pub pruned_stripe_count: u64,
    pub tier_bytes: TierBytes,
    /// Added and removed rows that the aggregate cache read.
    pub change_count: u64,
    /// For each aggregation of tables, if the query uses the aggregate cache.
    pub cache_outcomes: Vec<CacheOutcome>,
    /// The CPU time of a fragment that ran for another node, or of a whole query on all nodes.
    pub cpu_micros: u64,
}

/// The bytes of scanned columns, by where they were found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierBytes {
    pub memory: u64,
    pub disk: u64,
    pub bucket: u64,
}

impl ScanStatistics {
    pub fn add_fragment(&mut self, fragment: &ScanStatistics) {
        self.freshness_wait_micros = self
            .freshness_wait_micros
            .max(fragment.freshness_wait_micros);
        self.image_row_count += fragment.image_row_count;
        self.tail_row_count += fragment.tail_row_count;
        self.scanned_stripe_count += fragment.scanned_stripe_count;
        self.tier_bytes.memory += fragment.tier_bytes.memory;
        self.tier_bytes.disk += fragment.tier_bytes.disk;
        self.tier_bytes.bucket += fragment.tier_bytes.bucket;
        self.pruned_stripe_count += fragment.pruned_stripe_count;
        self.change_count += fragment.change_count;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultBatch {
    pub row_count: usize,
    pub columns: Vec<DatumColumn>,
}

/// One output column, in the representation of [`lakeshared_types::Datum`]. A NULL row has a zero
/// word or no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatumColumn {
    /// One byte per row, 1 for NULL. It is empty if no row is NULL.
    #[serde(with = "serde_bytes")]
    pub null_flags: Vec<u8>,
    /// For a pass-by-value type, one little-endian `i64` per row. Otherwise, the concatenated
    /// datums, without alignment.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
    /// For a pass-by-reference type, the offset in `data` at which each row ends.
    pub end_offsets: Vec<u32>,
}
