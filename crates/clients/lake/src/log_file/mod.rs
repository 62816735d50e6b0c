//! Files with a shard's changes for an LSN range.
//!
//! A file is a magic number with the format version, LZ4-compressed chunks, and an index. A chunk
//! holds changes of one stripe in (block, LSN) order, or outcomes in LSN order. The manifest has
//! the index's checksum, and the index has each chunk's.

#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod merge;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;

use lakeshared_types::{BlockNumber, Lsn, StripeId, Xid};
use serde::{Deserialize, Serialize};

pub use merge::{MergeFloors, merge_log_files};
pub(crate) use reader::MAX_COMPRESSION_RATIO;
pub use reader::{LogChunk, LogFile, StoredChange};
pub use writer::{EncodedLogFile, LogFileWriter};

use crate::Extent;

/// It starts the file and the index.
const MAGIC: &[u8; 4] = b"LSL1";

/// The end of a transaction or subtransaction. Applied in LSN order, 32-bit IDs are unambiguous.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Commit(Xid),
    Abort(Xid),
    /// All transactions in progress abort, except `prepared_xids` (subtransactions included).
    AbortUnprepared {
        prepared_xids: Vec<Xid>,
    },
}

/// At `lsn` the fork shrinks to `block_count` blocks, counted from block 0 of the fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    pub lsn: Lsn,
    pub block_count: u32,
}

/// What one file holds for one stripe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeSummary {
    pub change_count: u64,
    /// The uncompressed size of the changes' payloads.
    pub byte_count: u64,
    /// The LSN of the last change or truncation.
    pub last_lsn: Lsn,
    /// In LSN order.
    pub truncations: Vec<Truncation>,
}

#[derive(Default, Serialize, Deserialize)]
struct FileIndex {
    stripes: BTreeMap<StripeId, StripeIndex>,
    outcome_chunks: Vec<Chunk>,
}

#[derive(Default, Serialize, Deserialize)]
struct StripeIndex {
    summary: StripeSummary,
    chunks: Vec<ChangeChunk>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chunk {
    extent: Extent,
    uncompressed_byte_count: u32,
    min_lsn: Lsn,
    max_lsn: Lsn,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ChangeChunk {
    chunk: Chunk,
    first_block: BlockNumber,
    last_block: BlockNumber,
    /// The union of `get_block_bit` over the chunk's blocks. It avoids most reads for other blocks.
    block_mask: u64,
}

fn get_block_bit(block: BlockNumber) -> u64 {
    1 << (block % u64::BITS)
}

/// Precedes each payload in a chunk: the block, the LSN's distance from the file's start LSN, and
/// the payload's length.
type ChangeHeader = (BlockNumber, u64, usize);

/// The LSN's distance from the file's start LSN, and the outcome.
type OutcomeRecord = (u64, Outcome);
