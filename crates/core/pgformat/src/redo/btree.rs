//! Redo of B-tree records.

use lakeshared_types::{BlockNumber, Page};

use super::index_tuple::{
    LeafTuple, create_half_dead_high_key, read_index_tuple, swap_into_posting_list,
};
use super::items::{
    append_item, delete_item, delete_items, get_item_mut, get_special_space, initialize_page,
    insert_item, replace_item, update_header,
};
use crate::error::{Result, ensure};
use crate::page::{OffsetNumber, PAGE_HEADER_SIZE, PageHeader, get_item};
use crate::reader::{get_u16, get_u32, set_u16, set_u32};
use crate::wal::record_types::btree;
use crate::{BlockChange, ByteReader};

pub const LEAF: u16 = 1 << 0;
const ROOT: u16 = 1 << 1;
pub const DELETED: u16 = 1 << 2;
const META: u16 = 1 << 3;
pub const HALF_DEAD: u16 = 1 << 4;
const HAS_GARBAGE: u16 = 1 << 6;
pub const INCOMPLETE_SPLIT: u16 = 1 << 7;
const HAS_FULL_XID: u16 = 1 << 8;

pub const METAPAGE_MAGIC: u32 = 0x05_3162;
pub const NO_SIBLING: BlockNumber = 0;
const HIGH_KEY_OFFSET: OffsetNumber = 1;

/// `BTPageOpaqueData`.
#[derive(Clone, Copy, Default)]
pub struct Special {
    pub left_sibling: BlockNumber,
    pub right_sibling: BlockNumber,
    level: u32,
    pub flags: u16,
    /// Marks pages that split during the running vacuum. Split records lack it, so the writer logs
    /// images of such pages, and later redo must preserve it.
    cycle_id: u16,
}

impl Special {
    pub const SIZE: u16 = 16;

    fn new(level: u32, flags: u16, [left_sibling, right_sibling]: [BlockNumber; 2]) -> Special {
        Special {
            left_sibling,
            right_sibling,
            level,
            flags: flags | if level == 0 { LEAF } else { 0 },
            cycle_id: 0,
        }
    }

    fn read(page: &mut Page) -> Result<Special> {
        Ok(Special::decode(get_special_space(page, Special::SIZE)?))
    }

    pub fn decode(bytes: &[u8]) -> Special {
        Special {
            left_sibling: get_u32(bytes, 0),
            right_sibling: get_u32(bytes, 4),
            level: get_u32(bytes, 8),
            flags: get_u16(bytes, 12),
            cycle_id: get_u16(bytes, 14),
        }
    }

    fn write(self, page: &mut Page) -> Result<()> {
        let bytes = get_special_space(page, Special::SIZE)?;
        set_u32(bytes, 0, self.left_sibling);
        set_u32(bytes, 4, self.right_sibling);
        set_u32(bytes, 8, self.level);
        set_u16(bytes, 12, self.flags);
        set_u16(bytes, 14, self.cycle_id);
        Ok(())
    }

    fn initialize_page(self, page: &mut Page) -> Result<()> {
        initialize_page(page, Special::SIZE);
        self.write(page)
    }
}

pub fn update_special(page: &mut Page, update: impl FnOnce(&mut Special)) -> Result<()> {
    let mut special = Special::read(page)?;
    update(&mut special);
    special.write(page)
}

pub fn redo_insert(page: &mut Page, change: &BlockChange) -> Result<()> {
    let offset = ByteReader::new(change.body.main_data).read_u16()?;
    insert_item(page, offset, &[change.body.block_data])
}

pub fn redo_insert_posting(page: &mut Page, change: &BlockChange) -> Result<()> {
    let offset = ByteReader::new(change.body.main_data).read_u16()?;
    let mut reader = ByteReader::new(change.body.block_data);
    let posting_index = reader.read_u16()?;
    let posting_tuple = get_item_mut(page, offset.wrapping_sub(1))?;
    let new_tuple = swap_into_posting_list(posting_tuple, reader.get_remainder(), posting_index)?;
    insert_item(page, offset, &[&new_tuple])
}

/// Rebuilds `BTMetaPageData` from `xl_btree_metadata`, with which it shares six 32-bit fields.
pub fn redo_metadata(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut reader = ByteReader::new(change.body.block_data);
    let (shared_fields, is_all_equal_image) = (reader.read_bytes(24)?, reader.read_u8()?);
    let special = Special {
        flags: META,
        ..Special::default()
    };
    special.initialize_page(page)?;
    let unknown_tuple_count = (-1.0f64).to_le_bytes();
    let parts: [&[u8]; 5] = [
        &METAPAGE_MAGIC.to_le_bytes(),
        shared_fields,
        &[0; 4],
        &unknown_tuple_count,
        &u64::from(is_all_equal_image).to_le_bytes(),
    ];
    set_page_contents(page, &parts.concat());
    Ok(())
}

/// Stores a small structure after the header of an empty page.
fn set_page_contents(page: &mut Page, contents: &[u8]) {
    page[PAGE_HEADER_SIZE..][..contents.len()].copy_from_slice(contents);
    update_header(page, |header| header.lower += contents.len() as u16);
}

pub fn redo_split_right(page: &mut Page, change: &BlockChange) -> Result<()> {
    let level = ByteReader::new(change.body.main_data).read_u32()?;
    Special::new(level, 0, change.body.related_blocks).initialize_page(page)?;
    restore_items(page, change.body.block_data)
}

pub fn redo_new_root(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut reader = ByteReader::new(change.body.main_data);
    let (_block, level) = (reader.read_u32()?, reader.read_u32()?);
    Special::new(level, ROOT, [NO_SIBLING; 2]).initialize_page(page)?;
    restore_items(page, change.body.block_data)
}

/// `bytes` is the item area of the page, which holds the last item first.
fn restore_items(page: &mut Page, bytes: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(bytes);
    let mut tuples = Vec::new();
    while !reader.is_empty() {
        tuples.push(read_index_tuple(&mut reader)?);
    }
    (tuples.into_iter().rev()).try_for_each(|tuple| append_item(page, tuple))
}

pub fn redo_split_left(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut main_data = ByteReader::new(change.body.main_data);
    let (level, first_right_offset) = (main_data.read_u32()?, main_data.read_u16()?);
    let (new_offset, posting_index) = (main_data.read_u16()?, main_data.read_u16()?);
    let is_new_tuple_left = change.body.info == btree::SPLIT_LEFT;

    let mut block_data = ByteReader::new(change.body.block_data);
    let mut new_tuple = Vec::new();
    if is_new_tuple_left || posting_index != 0 {
        new_tuple = read_index_tuple(&mut block_data)?.to_vec();
    }
    if posting_index != 0 {
        let posting_tuple = get_item_mut(page, new_offset.wrapping_sub(1))?;
        new_tuple = swap_into_posting_list(posting_tuple, &new_tuple, posting_index)?;
    }

    let special = Special::read(page)?;
    let original = *page;
    let siblings = [special.left_sibling, change.body.related_blocks[0]];
    Special::new(level, INCOMPLETE_SPLIT, siblings).initialize_page(page)?;
    append_item(page, read_index_tuple(&mut block_data)?)?;
    let first_data_offset = HIGH_KEY_OFFSET + u16::from(special.right_sibling != NO_SIBLING);
    for offset in first_data_offset..=first_right_offset {
        if is_new_tuple_left && offset == new_offset {
            append_item(page, &new_tuple)?;
        }
        if offset < first_right_offset {
            append_item(page, get_item(&original, offset)?)?;
        }
    }
    Ok(())
}

/// The block data lists runs of consecutive tuples, each of which becomes one posting list.
pub fn redo_deduplicate(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut special = Special::read(page)?;
    special.flags &= !HAS_GARBAGE;
    let original = *page;
    special.initialize_page(page)?;
    let copy_items = |page: &mut Page, mut offsets: std::ops::Range<OffsetNumber>| {
        offsets.try_for_each(|offset| append_item(page, get_item(&original, offset)?))
    };
    let mut intervals = ByteReader::new(change.body.block_data);
    let mut next_offset = 1;
    let mut heap_tuple_ids = Vec::new();
    for _ in 0..ByteReader::new(change.body.main_data).read_u16()? {
        let (first_offset, tuple_count) = (intervals.read_u16()?, intervals.read_u16()?);
        ensure!(
            first_offset >= next_offset,
            "interval at offset number {first_offset} overlaps the previous one"
        );
        copy_items(page, next_offset..first_offset)?;
        next_offset = first_offset.saturating_add(tuple_count);
        heap_tuple_ids.clear();
        for offset in first_offset..next_offset {
            heap_tuple_ids.extend(LeafTuple::parse(get_item(&original, offset)?)?.heap_tuple_ids);
        }
        let first_tuple = LeafTuple::parse(get_item(&original, first_offset)?)?;
        append_item(page, &first_tuple.with_heap_tuple_ids(&heap_tuple_ids)?)?;
    }
    let item_count = PageHeader::read(&original).get_line_pointer_count();
    copy_items(page, next_offset..item_count + 1)
}

pub fn redo_delete(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut counts = ByteReader::new(change.body.main_data);
    let _conflict_horizon = counts.read_xid()?;
    remove_heap_tuple_ids(page, counts, change.body.block_data)
}

/// Release 0.1.0 could vacuum the unlogged right half of a failed split. No page links to such a
/// block, so it stays free.
pub fn redo_vacuum(page: &mut Page, change: &BlockChange) -> Result<()> {
    if PageHeader::read(page).is_new() || Special::read(page)?.flags & DELETED != 0 {
        return Ok(());
    }
    let counts = ByteReader::new(change.body.main_data);
    remove_heap_tuple_ids(page, counts, change.body.block_data)?;
    update_special(page, |special| special.cycle_id = 0)
}

/// `block_data` holds the deleted offsets, the updated offsets, and for each updated tuple the
/// indexes to remove from its posting list.
fn remove_heap_tuple_ids(page: &mut Page, mut counts: ByteReader, block_data: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(block_data);
    let deleted_offsets: Vec<_> = reader.read_u16_array(counts.read_u16()?.into())?.collect();
    for offset in reader.read_u16_array(counts.read_u16()?.into())? {
        let removed_count = reader.read_u16()?.into();
        let mut removed_indexes = reader.read_u16_array(removed_count)?.peekable();
        let tuple = LeafTuple::parse(get_item(page, offset)?)?;
        let retained_ids: Vec<_> = (0..)
            .zip(tuple.heap_tuple_ids)
            .filter_map(|(index, id)| removed_indexes.next_if_eq(&index).is_none().then_some(*id))
            .collect();
        let new_tuple = tuple.with_heap_tuple_ids(&retained_ids)?;
        replace_item(page, offset, &new_tuple)?;
    }
    delete_items(page, &deleted_offsets)?;
    update_special(page, |special| special.flags &= !HAS_GARBAGE)
}

/// Points the downlink of the deleted subtree at its right sibling, and removes that one's pivot.
pub fn redo_remove_downlink(page: &mut Page, change: &BlockChange) -> Result<()> {
    let offset = ByteReader::new(change.body.main_data).read_u16()?;
    let next_offset = offset.wrapping_add(1);
    let right_child = *ByteReader::new(get_item(page, next_offset)?).read_array::<4>()?;
    let pivot = get_item_mut(page, offset)?;
    ensure!(pivot.len() >= 4, "pivot tuple {offset} is truncated");
    pivot[..4].copy_from_slice(&right_child);
    delete_item(page, next_offset)
}

/// `links_offset` locates the left sibling, the right sibling and the top parent in the main data.
pub fn redo_half_dead_leaf(
    page: &mut Page,
    change: &BlockChange,
    links_offset: usize,
) -> Result<()> {
    let mut reader = ByteReader::new(change.body.main_data);
    reader.read_bytes(links_offset)?;
    let siblings = [reader.read_u32()?, reader.read_u32()?];
    Special::new(0, HALF_DEAD, siblings).initialize_page(page)?;
    append_item(page, &create_half_dead_high_key(reader.read_u32()?))
}

pub fn redo_unlink_target(page: &mut Page, change: &BlockChange) -> Result<()> {
    let mut reader = ByteReader::new(change.body.main_data);
    let siblings = [reader.read_u32()?, reader.read_u32()?];
    let (level, _padding) = (reader.read_u32()?, reader.read_u32()?);
    let safe_xid = reader.read_bytes(8)?;
    Special::new(level, DELETED | HAS_FULL_XID, siblings).initialize_page(page)?;
    set_page_contents(page, safe_xid);
    Ok(())
}
