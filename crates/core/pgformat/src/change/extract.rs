//! Splits a record into block changes.

use lakeshared_types::{BlockNumber, Fork, PageId, RelationId, Xid};

use super::heap_records::{
    ALL_VISIBLE_CLEARED, Insert, LOCK_ALL_FROZEN_CLEARED, UPDATE_NEW_ALL_VISIBLE_CLEARED, Update,
    XmaxChange,
};
use super::{BlockChange, ChangeBody, ChangeKind};
use crate::error::{Result, ensure, format_error};
use crate::maps::{ALL_FROZEN, ALL_VISIBLE, FreeSpaceMapSlot, VisibilityMapSlot};
use crate::redo::LeafMove;
use crate::wal::record_types::{brin, btree, gin, gist, hash, heap, heap2, spgist, storage, xlog};
use crate::wal::{BlockReference, CommandIds, Record, ResourceManager};
use crate::{ByteReader, Truncation, custom};

/// A change to a map page that follows from the record's main data.
#[derive(Clone, Copy)]
struct MapChange {
    page: PageId,
    kind: ChangeKind,
    bits: u8,
    heap_blocks: [BlockNumber; 2],
}

type MapChanges = [Option<MapChange>; 2];

/// How redo treats one registered block.
struct BlockRole {
    kind: ChangeKind,
    /// How many bytes of the main data redo reads, at most.
    main_data_length: usize,
    related_blocks: [BlockNumber; 2],
}

const ALL_MAIN_DATA: usize = usize::MAX;

impl BlockRole {
    fn new(kind: ChangeKind, main_data_length: usize) -> BlockRole {
        BlockRole {
            kind,
            main_data_length,
            related_blocks: [0; 2],
        }
    }

    fn with_blocks(self, first: BlockNumber, second: BlockNumber) -> BlockRole {
        BlockRole {
            related_blocks: [first, second],
            ..self
        }
    }
}

impl<'a> Record<'a> {
    /// Returns one change for each page that the record modifies, including visibility map and
    /// free space map pages that it does not register. It neither allocates nor copies data.
    #[inline]
    pub fn list_block_changes(&self) -> impl Iterator<Item = Result<BlockChange<'a>>> {
        let (map_changes, map_error) = match self.find_map_changes() {
            Ok(map_changes) => (map_changes, None),
            Err(error) => ([None; 2], Some(Err(error))),
        };
        let map_changes = map_changes.into_iter().flatten();
        self.list_blocks()
            .filter_map(|block| self.extract_change(block).transpose())
            .chain(map_changes.map(|change| Ok(self.create_map_change(change))))
            .chain(map_error)
    }

    #[inline]
    fn extract_change(&self, block: BlockReference<'a>) -> Result<Option<BlockChange<'a>>> {
        let Some(role) = self.find_role(&block)? else {
            return Ok(None);
        };
        let is_image_only = role.kind <= ChangeKind::GistChildImage;
        ensure!(
            block.image.is_some() || !is_image_only,
            "{:?} record {:#04X} at {} has no image of {}",
            self.resource_manager,
            self.info,
            self.end_lsn,
            block.page
        );
        let uses_xid = (ChangeKind::HeapInsert..=ChangeKind::HeapUpdateNew).contains(&role.kind);
        let body = ChangeBody {
            kind: role.kind,
            info: self.info,
            will_initialize: block.will_initialize,
            xid: if uses_xid { self.xid } else { Xid::INVALID },
            command_ids: Some(self.command_ids).filter(|ids| *ids != CommandIds::default()),
            related_blocks: role.related_blocks,
            main_data: &self.main_data[..role.main_data_length.min(self.main_data.len())],
            block_data: if is_image_only { &[] } else { block.data },
            image: (block.image).filter(|image| is_image_only || image.replaces_redo()),
        };
        Ok(Some(BlockChange {
            page: block.page,
            lsn: self.end_lsn,
            body,
        }))
    }

    /// Returns `None` for a block that is unchanged, or that `find_map_changes` covers.
    #[inline]
    fn find_role(&self, block: &BlockReference) -> Result<Option<BlockRole>> {
        use ResourceManager::*;
        let kind = match (self.resource_manager, self.info, block.block_id) {
            (Heap | Heap2, ..) if block.page.fork.fork == Fork::VisibilityMap => return Ok(None),
            (Heap | Heap2, ..) => return self.find_heap_role(block.block_id).map(Some),
            (Btree, ..) => return self.find_btree_role(block.block_id).map(Some),
            (Sequence, _, 0) => {
                return Ok(Some(BlockRole::new(ChangeKind::Sequence, ALL_MAIN_DATA)));
            }
            (Generic, ..) => ChangeKind::Generic,
            (Xlog, xlog::FPI_FOR_HINT, _) if block.image.is_none() => return Ok(None),
            (Xlog, xlog::FPI_FOR_HINT, _) => ChangeKind::HintImage,
            (Xlog, xlog::FPI, _) => ChangeKind::Image,
            (Lakeshared, custom::INFO_VERBATIM_PAGE, _) => ChangeKind::VerbatimImage,
            (Gin, gin::UPDATE_META_PAGE, 1) if !block.data.is_empty() => {
                ChangeKind::GinPendingInsert
            }
            (Gist, gist::PAGE_UPDATE, 1) | (Gist, gist::PAGE_SPLIT, 0) => {
                ChangeKind::GistChildImage
            }
            // The primary bucket page is registered only so that a standby locks it. The writer
            // does not hold its lock, so an image of it could be torn.
            (Hash, hash::MOVE_PAGE_CONTENTS | hash::SQUEEZE_PAGE | hash::DELETE, 0) => {
                return Ok(None);
            }
            // The page that receives tuples has no image if it is registered as unchanged.
            (Hash, hash::SQUEEZE_PAGE, 1) if block.image.is_none() && block.data.is_empty() => {
                return Ok(None);
            }
            (Hash | Gin | Gist | SpGist | Brin | Extension, ..) => {
                return self.find_index_role(block).map(Some);
            }
            _ => return Err(self.create_block_error(block.block_id)),
        };
        Ok(Some(BlockRole::new(kind, 0)))
    }

    /// Covers the changes for which `postgres/patches/0208-index-insertions.patch` logs no image.
    fn find_index_role(&self, block: &BlockReference) -> Result<BlockRole> {
        use ChangeKind::*;
        use ResourceManager::{Brin, Gin, Gist, Hash, SpGist};
        const GIN_DATA_PAGE: u16 = 0x01;
        const GIN_LEAF_PAGE: u16 = 0x02;
        let relate_block = |kind, main_data_length, block_id| {
            let related_block = self.get_page(block_id)?.block;
            Ok(BlockRole::new(kind, main_data_length).with_blocks(related_block, 0))
        };
        let (kind, main_data_length) = match (self.resource_manager, self.info, block.block_id) {
            (Gin, gin::INSERT, 0) => match ByteReader::new(self.main_data).read_u16()? {
                flags if flags & GIN_DATA_PAGE == 0 => (GinEntryInsert, ALL_MAIN_DATA),
                flags if flags & GIN_LEAF_PAGE != 0 => (GinLeafInsert, 0),
                _ => (Image, 0),
            },
            (Gist, gist::PAGE_UPDATE, 0) => (GistUpdate, 4),
            (SpGist, spgist::ADD_LEAF, 0) if !block.will_initialize => {
                (SpGistAddLeaf, ALL_MAIN_DATA)
            }
            (SpGist, spgist::MOVE_LEAVES, 1) if !block.will_initialize => {
                (SpGistMoveTarget, ALL_MAIN_DATA)
            }
            (SpGist, spgist::MOVE_LEAVES, block_id @ (0 | 2)) => {
                let tuples = LeafMove::parse(self.main_data)?.tuples;
                let kind = if block_id == 0 {
                    SpGistMoveSource
                } else {
                    SpGistSetDownlink
                };
                return relate_block(kind, self.main_data.len() - tuples.len(), 1);
            }
            (SpGist, spgist::ADD_LEAF, 1) => return relate_block(SpGistSetDownlink, 10, 0),
            (SpGist, spgist::PICK_SPLIT, 3) => return relate_block(SpGistSetDownlink, 18, 2),
            (Brin, brin::SAME_PAGE_UPDATE, 0) => (BrinUpdate, 2),
            (Hash, hash::INSERT, 0) => (HashInsert, 2),
            (Hash, hash::INSERT, 1) => (HashCountTuple, 0),
            (Hash, hash::DELETE, 1) => (HashDelete, 1),
            (Hash, hash::SPLIT_ALLOCATE_PAGE, 0) => (HashBeginSplit, 6),
            (Hash, hash::SPLIT_COMPLETE, 0) => (HashFinishSplit, 2),
            (Hash, hash::SPLIT_COMPLETE, 1) => (HashFinishSplit, 4),
            (Hash, hash::SPLIT_CLEANUP, 0) => (HashFinishCleanup, 0),
            _ => (Image, 0),
        };
        Ok(BlockRole::new(kind, main_data_length))
    }

    #[inline]
    fn find_heap_role(&self, block_id: u8) -> Result<BlockRole> {
        use ChangeKind::*;
        use ResourceManager::{Heap, Heap2};
        let record_type = self.info & heap::TYPE_MASK;
        Ok(match (self.resource_manager, record_type, block_id) {
            (Heap, heap::INSERT, 0) => BlockRole::new(HeapInsert, ALL_MAIN_DATA),
            (Heap, heap::DELETE, 0) => BlockRole::new(HeapDelete, XmaxChange::SIZE),
            (Heap, heap::UPDATE | heap::HOT_UPDATE, 0) => match self.find_page(1) {
                Some(_) => BlockRole::new(HeapUpdateNew, Update::SIZE),
                None => BlockRole::new(HeapUpdate, Update::SIZE),
            },
            (Heap, heap::UPDATE, 1) => {
                BlockRole::new(HeapUpdateOld, Update::SIZE).with_blocks(self.get_page(0)?.block, 0)
            }
            (Heap, heap::CONFIRM, 0) => BlockRole::new(HeapConfirm, 2),
            (Heap, heap::LOCK, 0) => BlockRole::new(HeapLock, XmaxChange::SIZE),
            (Heap, heap::INPLACE, 0) => BlockRole::new(HeapInplace, 2),
            (Heap2, heap2::PRUNE_ON_ACCESS..=heap2::PRUNE_VACUUM_CLEANUP, 0) => {
                BlockRole::new(HeapPrune, 2)
            }
            (Heap2, heap2::VISIBLE, 1) => BlockRole::new(HeapVisible, 0),
            (Heap2, heap2::MULTI_INSERT, 0) => BlockRole::new(HeapMultiInsert, ALL_MAIN_DATA),
            (Heap2, heap2::LOCK_UPDATED, 0) => BlockRole::new(HeapLockUpdated, XmaxChange::SIZE),
            _ => return Err(self.create_block_error(block_id)),
        })
    }

    fn find_btree_role(&self, block_id: u8) -> Result<BlockRole> {
        use ChangeKind::*;
        use btree::*;
        let with_main_data = |kind| BlockRole::new(kind, ALL_MAIN_DATA);
        let without_main_data = |kind| BlockRole::new(kind, 0);
        // Block 0 is the metapage, so a sibling link of 0 means that there is no sibling.
        let get_block = |block_id| self.find_page(block_id).map_or(0, |page| page.block);
        let read_siblings = || -> Result<_> {
            let mut reader = ByteReader::new(self.main_data);
            Ok((reader.read_u32()?, reader.read_u32()?))
        };
        Ok(match (self.info, block_id) {
            (INSERT_LEAF | INSERT_UPPER | INSERT_META, 0) => with_main_data(BtreeInsert),
            (INSERT_POSTING, 0) => with_main_data(BtreeInsertPosting),
            (INSERT_UPPER | INSERT_META | NEW_ROOT, 1) | (SPLIT_LEFT | SPLIT_RIGHT, 3) => {
                without_main_data(BtreeFinishSplit)
            }
            (INSERT_META | NEW_ROOT, 2) | (UNLINK_PAGE_META, 4) | (META_CLEANUP, 0) => {
                without_main_data(BtreeMetadata)
            }
            (SPLIT_LEFT | SPLIT_RIGHT, 0) => {
                with_main_data(BtreeSplitLeft).with_blocks(get_block(1), 0)
            }
            (SPLIT_LEFT | SPLIT_RIGHT, 1) => {
                with_main_data(BtreeSplitRight).with_blocks(get_block(0), get_block(2))
            }
            (SPLIT_LEFT | SPLIT_RIGHT, 2) => {
                without_main_data(BtreeSetLeftSibling).with_blocks(get_block(1), 0)
            }
            (DEDUPLICATE, 0) => with_main_data(BtreeDeduplicate),
            (DELETE, 0) => with_main_data(BtreeDelete),
            (VACUUM, 0) => with_main_data(BtreeVacuum),
            (MARK_PAGE_HALF_DEAD, 0) => with_main_data(BtreeMarkHalfDead),
            (MARK_PAGE_HALF_DEAD, 1) => with_main_data(BtreeRemoveDownlink),
            (UNLINK_PAGE | UNLINK_PAGE_META, 0) => with_main_data(BtreeUnlinkTarget),
            (UNLINK_PAGE | UNLINK_PAGE_META, 1) => {
                without_main_data(BtreeSetRightSibling).with_blocks(read_siblings()?.1, 0)
            }
            (UNLINK_PAGE | UNLINK_PAGE_META, 2) => {
                without_main_data(BtreeSetLeftSibling).with_blocks(read_siblings()?.0, 0)
            }
            (UNLINK_PAGE | UNLINK_PAGE_META, 3) => with_main_data(BtreeUnlinkLeaf),
            (NEW_ROOT, 0) => with_main_data(BtreeNewRoot),
            _ => return Err(self.create_block_error(block_id)),
        })
    }

    /// A heap record registers a visibility map page only if a bit changed, while its flags tell
    /// of every bit that must be clear afterwards. The flags alone therefore decide.
    #[inline]
    fn find_map_changes(&self) -> Result<MapChanges> {
        use ResourceManager::{Heap, Heap2, Storage};
        let main_data = self.main_data;
        let (flags, bits) = match (self.resource_manager, self.info & heap::TYPE_MASK) {
            (Heap, heap::INSERT) => (Insert::parse(main_data)?.flags, ALL_VISIBLE | ALL_FROZEN),
            (Heap2, heap2::MULTI_INSERT) => (
                ByteReader::new(main_data).read_u8()?,
                ALL_VISIBLE | ALL_FROZEN,
            ),
            (Heap, heap::DELETE) => (
                XmaxChange::parse(main_data)?.flags,
                ALL_VISIBLE | ALL_FROZEN,
            ),
            (Heap, heap::LOCK) | (Heap2, heap2::LOCK_UPDATED) => {
                (XmaxChange::parse(main_data)?.flags, ALL_FROZEN)
            }
            (Heap, heap::UPDATE | heap::HOT_UPDATE) => return self.find_update_map_changes(),
            (Heap2, heap2::VISIBLE) => {
                let [.., bits] = *ByteReader::new(main_data).read_array::<5>()?;
                let bits = bits & (ALL_VISIBLE | ALL_FROZEN);
                let change = MapChange::for_heap_page(self.get_page(1)?, bits);
                let kind = ChangeKind::VisibilityMapSet;
                return Ok([Some(MapChange { kind, ..change }), None]);
            }
            (Storage, storage::TRUNCATE) => {
                return Truncation::parse(main_data).map(find_truncation_map_changes);
            }
            _ => return Ok([None; 2]),
        };
        const { assert!(ALL_VISIBLE_CLEARED == LOCK_ALL_FROZEN_CLEARED) };
        if flags & ALL_VISIBLE_CLEARED == 0 {
            return Ok([None; 2]);
        }
        Ok([
            Some(MapChange::for_heap_page(self.get_page(0)?, bits)),
            None,
        ])
    }

    fn find_update_map_changes(&self) -> Result<MapChanges> {
        let flags = XmaxChange::parse(self.main_data)?.flags;
        let new_page = self.get_page(0)?;
        let old_page = self.find_page(1).unwrap_or(new_page);
        let create_change = |flag: u8, page| {
            (flags & flag != 0).then(|| MapChange::for_heap_page(page, ALL_VISIBLE | ALL_FROZEN))
        };
        let old_change = create_change(ALL_VISIBLE_CLEARED, old_page);
        let new_change = create_change(UPDATE_NEW_ALL_VISIBLE_CLEARED, new_page);
        Ok(match (old_change, new_change) {
            (Some(old), Some(new)) if old.page == new.page => {
                let heap_blocks = [old_page.block, new_page.block];
                [Some(MapChange { heap_blocks, ..old }), None]
            }
            _ => [old_change, new_change],
        })
    }

    fn create_map_change(&self, change: MapChange) -> BlockChange<'a> {
        BlockChange {
            page: change.page,
            lsn: self.end_lsn,
            body: ChangeBody {
                kind: change.kind,
                info: change.bits,
                will_initialize: false,
                xid: Xid::INVALID,
                command_ids: None,
                related_blocks: change.heap_blocks,
                main_data: &[],
                block_data: &[],
                image: None,
            },
        }
    }

    fn get_page(&self, block_id: u8) -> Result<PageId> {
        self.find_page(block_id)
            .ok_or_else(|| format_error!("record at {} has no block {block_id}", self.end_lsn))
    }

    fn create_block_error(&self, block_id: u8) -> crate::FormatError {
        format_error!(
            "{:?} record {:#04X} at {} has unexpected block {block_id}",
            self.resource_manager,
            self.info,
            self.end_lsn
        )
    }
}

impl MapChange {
    /// Returns the change that clears `bits` for `heap_page` in the visibility map.
    fn for_heap_page(heap_page: PageId, bits: u8) -> MapChange {
        let map_block = VisibilityMapSlot::locate(heap_page.block).block;
        MapChange {
            page: get_map_page(heap_page.fork.relation, Fork::VisibilityMap, map_block),
            kind: ChangeKind::VisibilityMapClear,
            bits,
            heap_blocks: [heap_page.block; 2],
        }
    }
}

fn get_map_page(relation: RelationId, fork: Fork, block: BlockNumber) -> PageId {
    relation.with_fork(fork).with_block(block)
}

/// A map page that covers both retained and removed heap blocks loses the entries of the latter.
fn find_truncation_map_changes(truncation: Truncation) -> MapChanges {
    let heap_block = truncation.main_block_count;
    let create_change = |fork, block, kind| {
        (truncation.get_block_limit(fork)? > block).then_some(MapChange {
            page: get_map_page(truncation.relation, fork, block),
            kind,
            bits: 0,
            heap_blocks: [heap_block, 0],
        })
    };
    [
        create_change(
            Fork::VisibilityMap,
            VisibilityMapSlot::locate(heap_block).block,
            ChangeKind::VisibilityMapTruncate,
        ),
        create_change(
            Fork::FreeSpaceMap,
            FreeSpaceMapSlot::locate(heap_block).block,
            ChangeKind::FreeSpaceMapTruncate,
        ),
    ]
}
