//! Messages between clients and storage nodes.

use bytes::Bytes;
use lakeshared_net::Service;
use lakeshared_types::{
    BlockNumber, ForkId, Generation, Lsn, Oid, PageId, RelationId, ShardId, TableDescriptor,
};
use serde::{Deserialize, Serialize};

use crate::{HistoryRequest, HistoryResponse};

pub const STORAGE_SERVICE: Service = Service {
    name: "storage",
    min_version: 3,
    version: 3,
};

pub const MAX_PAGES_PER_REQUEST: u32 = 256;
/// A request for at least this many pages counts as part of a scan.
pub const MIN_BULK_PAGE_COUNT: u32 = 8;

/// The node answers at some LSN in `min_lsn..=max_lsn`. If `max_lsn` is below `min_lsn`, it
/// answers at `min_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPosition {
    /// The node waits until it has applied the log through this LSN.
    pub min_lsn: Lsn,
    /// The answer includes no change above this LSN.
    pub max_lsn: Lsn,
    /// Heap pages get hints that decide each tuple's visibility at exactly `max_lsn`.
    pub resolves_visibility: bool,
}

impl ReadPosition {
    pub fn between(min_lsn: Lsn, max_lsn: Lsn) -> ReadPosition {
        ReadPosition {
            min_lsn,
            max_lsn,
            resolves_visibility: false,
        }
    }

    pub fn exactly_at(lsn: Lsn) -> ReadPosition {
        ReadPosition::between(lsn, lsn)
    }

    pub fn at_or_after(min_lsn: Lsn) -> ReadPosition {
        ReadPosition::between(min_lsn, Lsn::MAX)
    }
}

/// A position in a base backup. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupCursor {
    pub chunk_index: usize,
    pub byte_offset: usize,
}

/// Every request is idempotent, so a client can send it to several nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// At most [`MAX_PAGES_PER_REQUEST`] consecutive pages of one stripe.
    Pages {
        first_page: PageId,
        page_count: u32,
        position: ReadPosition,
    },
    ForkSize {
        fork: ForkId,
        position: ReadPosition,
    },
    /// Totals over the forks that match both filters. It reflects the newest state, even if that is
    /// above `position.max_lsn`.
    Usage {
        tablespace: Option<Oid>,
        database: Option<Oid>,
        position: ReadPosition,
    },
    /// The relation's newest descriptor, even if it was logged above `position.max_lsn`.
    Descriptor {
        relation: RelationId,
        position: ReadPosition,
    },
    /// One part of the serialized system state. A node has that state at its applied LSN, and at the
    /// LSN of each base backup of which it has recently sent a part other than the last.
    BaseBackup {
        position: ReadPosition,
        cursor: BackupCursor,
    },
    Status,
    /// Succeeds once the shard's manifest covers `lsn`. With `image_all_stripes`, every change at
    /// or below `lsn` is also in an image, so only reads at earlier LSNs need its log file.
    Flush {
        lsn: Lsn,
        image_all_stripes: bool,
    },
    /// Starts fetching the files of the stripe with `page`, and is answered at once.
    PrefetchStripe {
        page: PageId,
    },
    /// The positions of all shards that the node has loaded. The frame's shard is ignored.
    Progress,
    /// Succeeds if the node can write to its data disk and to the object store.
    ProbeWrites,
    History(HistoryRequest),
    /// Starts fetching the system state and the catalogs of `database` at a published LSN, and is answered at once.
    PrefetchCatalogs {
        lsn: Lsn,
        database: Oid,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The concatenated pages as of `lsn`. A block that was never written is all zeros.
    Pages {
        lsn: Lsn,
        #[serde(deserialize_with = "crate::page_buffers::deserialize_pages")]
        data: Bytes,
    },
    /// The block count, or `None` if the fork does not exist.
    ForkSize(Option<BlockNumber>),
    Usage {
        fork_count: u64,
        byte_count: u64,
    },
    Descriptor(Option<TableDescriptor>),
    BaseBackup {
        lsn: Lsn,
        data: Bytes,
        /// The terms of the WAL through `lsn`, in the log client's encoding.
        encoded_terms: Vec<u8>,
        /// `None` in the last part.
        next_cursor: Option<BackupCursor>,
    },
    Status(ShardStatus),
    Flushed,
    PrefetchAccepted,
    Progress(Vec<ShardProgress>),
    Writable,
    History(HistoryResponse),
}

/// The part of [`ShardStatus`] that is cheap enough to poll many times a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProgress {
    pub shard: ShardId,
    pub applied_lsn: Lsn,
    pub covered_lsn: Lsn,
    /// The sequence number of the newest manifest that the node knows. Each publication increments it.
    pub manifest_sequence: u64,
    /// The node cannot publish and has little memory left, so it needs the writer to stop.
    pub is_backlogged: bool,
    /// [`ShardStatus::job_failure_count`] is positive.
    pub has_failed_job: bool,
}

/// One node's view of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    /// The node that answered.
    pub node: String,
    /// The owner according to the newest manifest that the node has read.
    pub owner: String,
    pub generation: Generation,
    pub applied_lsn: Lsn,
    pub covered_lsn: Lsn,
    pub gc_horizon: Lsn,
    pub log_file_count: u64,
    pub page_image_count: u64,
    pub parquet_image_count: u64,
    /// The size of the changes that the node holds in memory.
    pub unpublished_bytes: u64,
    /// Changes have been waiting for the object store for several seconds, without progress.
    pub is_publication_stalled: bool,
    /// The node has applied no WAL for several seconds, although another follower is ahead.
    pub is_ingest_stalled: bool,
    /// The highest number of consecutive failures of an image or a merge that is due on this node.
    pub job_failure_count: u32,
    /// It is the same for all shards of the node.
    pub is_disk_full: bool,
    /// Since it loaded the shard, the node has cached as much of it as it has space for.
    pub is_warm: bool,
    pub cache: CacheStatus,
}

/// The disk cache of a whole node. Totals count from the node's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    pub byte_count: u64,
    pub downloaded_bytes: u64,
    /// The number of clients' page requests that waited for the object store.
    pub remote_read_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StorageError {
    /// The client retries, on this node or another.
    #[error("{0}")]
    NotReady(String),
    #[error("LSN {lsn} is below the oldest retained LSN {horizon}")]
    BelowHorizon { lsn: Lsn, horizon: Lsn },
    #[error("fork {fork} does not exist at LSN {lsn}")]
    MissingFork { fork: ForkId, lsn: Lsn },
    #[error("cannot read {page}: the fork has {block_count} blocks at LSN {lsn}")]
    BeyondEnd {
        page: PageId,
        block_count: BlockNumber,
        lsn: Lsn,
    },
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// A corrupt or missing object, or a failure of redo.
    #[error("{0}")]
    Failed(String),
    #[error(
        "shard {0} cannot publish to the object store, and is at storage.unpublished_memory_mib"
    )]
    Backlogged(ShardId),
    /// See [`RequestFrame::may_download`].
    #[error("the pages are not in the node's cache")]
    NotCached,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestFrame {
    pub id: u64,
    pub shard: ShardId,
    /// Without this, a node answers [`StorageError::NotCached`] instead of downloading pages, and
    /// instead of waiting for WAL while another follower is ahead.
    pub may_download: bool,
    /// Set by readers, whose scans and downloads yield to the writer's.
    pub is_low_priority: bool,
    pub request: Request,
}

/// A node answers every request frame exactly once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResponseFrame {
    pub id: u64,
    pub result: Result<Response, StorageError>,
}
