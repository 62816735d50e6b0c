//! Applies block changes to pages.

pub(crate) mod btree;
mod gin;
mod gist;
mod hash;
mod heap;
pub(crate) mod index_tuple;
mod items;
mod maps;
mod prune;
mod spgist;

use lakeshared_types::{Lsn, Page, PageId};

use crate::error::{Result, format_error};
use crate::page::{PageHeader, set_page_lsn};
use crate::{BlockChange, ByteReader, ChangeKind, FormatError};
pub(crate) use spgist::LeafMove;

/// The change does not fit the page: one of them is corrupt, or an earlier change is missing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot apply {kind:?} at {lsn} to {page}: {reason}")]
pub struct RedoError {
    pub page: PageId,
    pub lsn: Lsn,
    pub kind: ChangeKind,
    pub reason: FormatError,
}

/// Applies `change` to `page`, which must include exactly the earlier changes. The page LSN is not
/// consulted. After an error, the contents of `page` are unspecified.
pub fn redo(page: &mut Page, change: &BlockChange<'_>) -> Result<(), RedoError> {
    apply_change(page, change).map_err(|reason| RedoError {
        page: change.page,
        lsn: change.lsn,
        kind: change.body.kind,
        reason,
    })
}

fn apply_change(page: &mut Page, change: &BlockChange) -> Result<()> {
    match change.body.image {
        Some(image) => image.restore(page)?,
        None => apply_logged_data(page, change)?,
    }
    if change.body.kind == ChangeKind::GistChildImage {
        gist::finish_split(page, change.lsn)?;
    }
    // A page that was never initialized must stay all zeros.
    if change.body.kind != ChangeKind::VerbatimImage && !PageHeader::read(page).is_new() {
        set_page_lsn(page, change.lsn);
    }
    Ok(())
}

fn apply_logged_data(page: &mut Page, change: &BlockChange) -> Result<()> {
    use ChangeKind::*;
    let related_block = change.body.related_blocks[0];
    let (mut main_data, block_data) = (
        ByteReader::new(change.body.main_data),
        change.body.block_data,
    );
    match change.body.kind {
        Image | HintImage | VerbatimImage | GistChildImage => {
            return Err(format_error!("the change has no image"));
        }
        HeapInsert => heap::redo_insert(page, change)?,
        HeapMultiInsert => heap::redo_multi_insert(page, change)?,
        HeapDelete => heap::redo_delete(page, change)?,
        HeapUpdate => {
            heap::redo_update_old(page, change, change.page.block)?;
            heap::redo_update_new(page, change)?;
        }
        HeapUpdateOld => heap::redo_update_old(page, change, related_block)?,
        HeapUpdateNew => heap::redo_update_new(page, change)?,
        HeapConfirm => heap::redo_confirm(page, change)?,
        HeapLock => heap::redo_lock(page, change)?,
        HeapLockUpdated => heap::redo_lock_updated(page, change)?,
        HeapInplace => heap::redo_inplace(page, change)?,
        HeapPrune => prune::redo_prune(page, change)?,
        HeapVisible => heap::redo_visible(page)?,
        VisibilityMapSet => maps::set_visibility_bits(page, related_block, change.body.info),
        VisibilityMapClear => {
            maps::clear_visibility_bits(page, change.body.related_blocks, change.body.info);
        }
        VisibilityMapTruncate => maps::truncate_visibility_map(page, related_block),
        FreeSpaceMapTruncate => maps::truncate_free_space_map(page, related_block),
        BtreeInsert => btree::redo_insert(page, change)?,
        BtreeInsertPosting => btree::redo_insert_posting(page, change)?,
        BtreeFinishSplit => {
            btree::update_special(page, |special| special.flags &= !btree::INCOMPLETE_SPLIT)?;
        }
        BtreeMetadata => btree::redo_metadata(page, change)?,
        BtreeSplitLeft => btree::redo_split_left(page, change)?,
        BtreeSplitRight => btree::redo_split_right(page, change)?,
        BtreeSetLeftSibling => {
            btree::update_special(page, |special| special.left_sibling = related_block)?;
        }
        BtreeSetRightSibling => {
            btree::update_special(page, |special| special.right_sibling = related_block)?;
        }
        BtreeDeduplicate => btree::redo_deduplicate(page, change)?,
        BtreeDelete => btree::redo_delete(page, change)?,
        BtreeVacuum => btree::redo_vacuum(page, change)?,
        BtreeRemoveDownlink => btree::redo_remove_downlink(page, change)?,
        BtreeMarkHalfDead => btree::redo_half_dead_leaf(page, change, 8)?,
        BtreeUnlinkTarget => btree::redo_unlink_target(page, change)?,
        BtreeUnlinkLeaf => btree::redo_half_dead_leaf(page, change, 24)?,
        BtreeNewRoot => btree::redo_new_root(page, change)?,
        Sequence => redo_sequence(page, change.body.main_data)?,
        Generic => redo_generic(page, change.body.block_data)?,
        GinPendingInsert => gin::redo_pending_insert(page, block_data)?,
        GinEntryInsert => gin::redo_entry_insert(page, main_data, block_data)?,
        GinLeafInsert => gin::redo_leaf_insert(page, block_data)?,
        GistUpdate => gist::redo_update(page, main_data, block_data)?,
        SpGistAddLeaf => spgist::redo_add_leaf(page, main_data)?,
        SpGistMoveSource => spgist::redo_move_source(page, change.body.main_data, related_block)?,
        SpGistMoveTarget => spgist::redo_move_target(page, change.body.main_data)?,
        SpGistSetDownlink => spgist::redo_set_downlink(page, change)?,
        BrinUpdate => items::replace_item(page, main_data.read_u16()?, block_data)?,
        HashInsert => items::insert_item(page, main_data.read_u16()?, &[block_data])?,
        HashCountTuple => hash::count_tuple(page)?,
        HashDelete => hash::redo_delete(page, main_data, block_data)?,
        HashBeginSplit => hash::begin_split(page, main_data)?,
        HashFinishSplit => hash::finish_split(page, main_data)?,
        HashFinishCleanup => hash::finish_cleanup(page)?,
    }
    Ok(())
}

fn redo_sequence(page: &mut Page, main_data: &[u8]) -> Result<()> {
    const MAGIC: u64 = 0x1717;
    let mut reader = ByteReader::new(main_data);
    reader.read_relation()?;
    items::initialize_page(page, 8);
    items::get_special_space(page, 8)?.copy_from_slice(&MAGIC.to_le_bytes());
    items::append_item(page, reader.get_remainder())
}

/// `delta` is a list of fragments, each with its position and its length.
fn redo_generic(page: &mut Page, delta: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(delta);
    while !reader.is_empty() {
        let (start, length) = (
            usize::from(reader.read_u16()?),
            usize::from(reader.read_u16()?),
        );
        page.get_mut(start..start + length)
            .ok_or_else(|| format_error!("fragment of {length} bytes at {start} exceeds the page"))?
            .copy_from_slice(reader.read_bytes(length)?);
    }
    let header = items::read_valid_header(page)?;
    page[header.lower.into()..header.upper.into()].fill(0);
    Ok(())
}
