//! Applies block changes to pages.

mod btree;
mod heap;
mod index_tuple;
mod items;
mod maps;
mod prune;

use lakeshared_types::{Lsn, Page, PageId};

use crate::error::{Result, format_error};
use crate::page::{PageHeader, set_page_lsn};
use crate::reader::{get_u16, set_u16};
use crate::{BlockChange, ByteReader, ChangeKind, FormatError};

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
        finish_gist_split(page, change.lsn)?;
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
        GinPendingInsert => redo_gin_pending_insert(page, change.body.block_data)?,
    }
    Ok(())
}

/// `gistplacetopage` sets the NSN and clears `F_FOLLOW_RIGHT` after it has logged the image.
fn finish_gist_split(page: &mut Page, lsn: Lsn) -> Result<()> {
    const FLAGS_OFFSET: usize = 12;
    const FOLLOW_RIGHT: u8 = 1 << 3;
    let special = items::get_special_space(page, 16)?;
    special[..8].copy_from_slice(&lsn.0.rotate_left(32).to_le_bytes());
    special[FLAGS_OFFSET] &= !FOLLOW_RIGHT;
    Ok(())
}

fn redo_gin_pending_insert(page: &mut Page, tuples: &[u8]) -> Result<()> {
    const ROW_COUNT_OFFSET: usize = 4;
    let mut reader = ByteReader::new(tuples);
    while !reader.is_empty() {
        items::append_item(page, index_tuple::read_index_tuple(&mut reader)?)?;
    }
    let special = items::get_special_space(page, 8)?;
    let row_count = get_u16(special, ROW_COUNT_OFFSET).wrapping_add(1);
    set_u16(special, ROW_COUNT_OFFSET, row_count);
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
