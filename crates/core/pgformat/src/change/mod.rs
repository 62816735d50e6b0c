//! The part of a WAL record that concerns one page.

mod extract;
pub(crate) mod heap_records;
mod rows;

use lakeshared_types::{Lsn, PageId, Xid};
use serde::{Deserialize, Serialize};

pub use rows::{RowChange, RowChanges};

use crate::ByteReader;
use crate::error::{Result, ensure, format_error};
use crate::wal::{BlockImage, CommandIds};

const ENCODING_VERSION: u8 = 1;

/// Everything that redo needs to apply one record to one page. A record has at most one change for
/// each page, so `page` and `lsn` identify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockChange<'a> {
    pub page: PageId,
    /// The end LSN of the record.
    pub lsn: Lsn,
    pub(crate) body: ChangeBody<'a>,
}

/// The stored form. Changing the fields or their order needs a new `ENCODING_VERSION`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeBody<'a> {
    pub kind: ChangeKind,
    /// The record's `info`. For visibility map changes, the bits to set or clear.
    pub info: u8,
    pub will_initialize: bool,
    /// Set only where redo or row changes use it.
    pub xid: Xid,
    pub command_ids: Option<CommandIds>,
    /// Block numbers that come from other parts of the record; see [`ChangeKind`].
    pub related_blocks: [u32; 2],
    /// The prefix of the record's main data that redo reads.
    #[serde(borrow, with = "serde_bytes")]
    pub main_data: &'a [u8],
    #[serde(borrow, with = "serde_bytes")]
    pub block_data: &'a [u8],
    /// If present, redo restores it instead of interpreting the data.
    #[serde(borrow)]
    pub image: Option<BlockImage<'a>>,
}

/// The role of a page in a record. The order is part of the stored format: only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeKind {
    Image,
    /// An image that differs from the previous version of the page only in hints.
    HintImage,
    /// An image that keeps its own page LSN.
    VerbatimImage,
    /// An image of a GiST page, taken before the page's split is marked as complete.
    GistChildImage,
    HeapInsert,
    HeapMultiInsert,
    HeapDelete,
    /// Both tuple versions are on this page.
    HeapUpdate,
    /// The page of the old version. The related block holds the new version.
    HeapUpdateOld,
    HeapUpdateNew,
    HeapConfirm,
    HeapLock,
    HeapLockUpdated,
    HeapInplace,
    HeapPrune,
    HeapVisible,
    /// The related block is the heap block.
    VisibilityMapSet,
    /// The related blocks are two heap blocks, or the same one twice.
    VisibilityMapClear,
    /// The related block is the first heap block that is removed.
    VisibilityMapTruncate,
    /// The related block is the first heap block that is removed.
    FreeSpaceMapTruncate,
    BtreeInsert,
    BtreeInsertPosting,
    BtreeFinishSplit,
    BtreeMetadata,
    /// The related block is the new right sibling.
    BtreeSplitLeft,
    /// The related blocks are the left and the right sibling.
    BtreeSplitRight,
    /// The related block is the new left sibling.
    BtreeSetLeftSibling,
    /// The related block is the new right sibling.
    BtreeSetRightSibling,
    BtreeDeduplicate,
    BtreeDelete,
    BtreeVacuum,
    BtreeRemoveDownlink,
    BtreeMarkHalfDead,
    BtreeUnlinkTarget,
    BtreeUnlinkLeaf,
    BtreeNewRoot,
    Sequence,
    Generic,
    /// The tuples of one row are appended to the last page of a pending list.
    GinPendingInsert,
    GinEntryInsert,
    /// The segments of a posting tree's leaf change.
    GinLeafInsert,
    GistUpdate,
    SpGistAddLeaf,
    BrinUpdate,
    HashInsert,
    /// The metapage counts one more tuple.
    HashCountTuple,
    HashDelete,
    /// The old bucket of a split that begins.
    HashBeginSplit,
    /// Either bucket of a split. Its new flags are the end of the main data.
    HashFinishSplit,
    HashFinishCleanup,
    /// The page that a chain of leaf tuples leaves. The related block receives it.
    SpGistMoveSource,
    SpGistMoveTarget,
    /// The related block is the new child.
    SpGistSetDownlink,
}

impl<'a> BlockChange<'a> {
    pub fn get_kind(&self) -> ChangeKind {
        self.body.kind
    }

    /// Returns whether the result of redo is independent of the previous contents of the page.
    /// For any other change, a page without history must be passed to redo as zeros.
    pub fn initializes_page(&self) -> bool {
        self.body.will_initialize || self.body.image.is_some()
    }

    /// Returns whether the change proves that the fork includes the block. If not, the caller must
    /// discard the change when the block lies beyond the end of the fork. A verbatim image, for one,
    /// can be logged just after its fork was truncated or dropped.
    pub fn implies_block_exists(&self) -> bool {
        !matches!(
            self.body.kind,
            ChangeKind::VerbatimImage
                | ChangeKind::VisibilityMapClear
                | ChangeKind::VisibilityMapTruncate
                | ChangeKind::FreeSpaceMapTruncate
        )
    }

    /// Appends the change to `output`, without `page` and `lsn`. The container stores those, the
    /// length and a checksum.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(ENCODING_VERSION);
        postcard::to_io(&self.body, output).expect("serializing a change to memory cannot fail");
    }

    /// Borrows a change from exactly the bytes that [`BlockChange::encode`] appended.
    pub fn decode(page: PageId, lsn: Lsn, bytes: &'a [u8]) -> Result<BlockChange<'a>> {
        let mut reader = ByteReader::new(bytes);
        let version = reader.read_u8()?;
        ensure!(
            version == ENCODING_VERSION,
            "change of {page} at {lsn} has unsupported version {version}"
        );
        let (body, remainder) = postcard::take_from_bytes(reader.get_remainder())
            .map_err(|error| format_error!("change of {page} at {lsn} is invalid: {error}"))?;
        ensure!(
            remainder.is_empty(),
            "change of {page} at {lsn} has {} trailing bytes",
            remainder.len()
        );
        Ok(BlockChange { page, lsn, body })
    }
}
