//! Redo of the frequent changes of SP-GiST pages.

use lakeshared_types::{BlockNumber, Page};

use super::index_tuple::read_unpadded_tuple;
use super::items::{
    delete_item, delete_items, get_item_mut, get_special_space, insert_item, read_valid_header,
};
use crate::error::{Result, ensure, format_error};
use crate::page::OffsetNumber;
use crate::reader::{get_u16, get_u32, set_u16};
use crate::tuple::TupleId;
use crate::wal::record_types::spgist::{ADD_LEAF, MOVE_LEAVES};
use crate::{BlockChange, ByteReader};

const SPECIAL_SIZE: u16 = 8;
const REDIRECT_COUNT_OFFSET: usize = 2;
const PLACEHOLDER_COUNT_OFFSET: usize = 4;
/// The position of `t_info` in a leaf tuple, and its bits that link to the next tuple of the chain.
const INFO_OFFSET: usize = 4;
const NEXT_OFFSET_MASK: u16 = 0x3FFF;
/// The first word of a leaf or dead tuple has its state in this many low bits, and its size above.
const STATE_BIT_COUNT: u32 = 2;
const REDIRECT_STATE: u32 = 1;
const PLACEHOLDER_STATE: u32 = 3;
const DEAD_TUPLE_SIZE: u32 = 16;
const INNER_HEADER_SIZE: usize = 8;

/// The main data of a record that moves a chain of leaf tuples, with one new tuple, to another page.
pub(crate) struct LeafMove<'a> {
    parent_offset: OffsetNumber,
    node_index: u16,
    redirect_xid: u32,
    /// The chain's head is first.
    source_offsets: &'a [[u8; 2]],
    /// The chain's head is last.
    target_offsets: &'a [[u8; 2]],
    pub(crate) tuples: &'a [u8],
}

impl<'a> LeafMove<'a> {
    pub(crate) fn parse(main_data: &'a [u8]) -> Result<LeafMove<'a>> {
        let mut reader = ByteReader::new(main_data);
        let header = reader.read_array::<20>()?;
        let (source_count, is_source_dead) = (usize::from(get_u16(header, 0)), header[3] != 0);
        let target_count = if is_source_dead { 1 } else { source_count + 1 };
        Ok(LeafMove {
            parent_offset: get_u16(header, 6),
            node_index: get_u16(header, 8),
            redirect_xid: get_u32(header, 12),
            source_offsets: reader.read_bytes(2 * source_count)?.as_chunks().0,
            target_offsets: reader.read_bytes(2 * target_count)?.as_chunks().0,
            tuples: reader.get_remainder(),
        })
    }

    fn get_new_head_offset(&self) -> OffsetNumber {
        u16::from_le_bytes(self.target_offsets[self.target_offsets.len() - 1])
    }
}

/// Adds `difference` to the counter at `position` in the special space.
fn adjust_count(page: &mut Page, position: usize, difference: i16) -> Result<()> {
    let special = get_special_space(page, SPECIAL_SIZE)?;
    let count = get_u16(special, position).checked_add_signed(difference);
    let count = count.ok_or_else(|| format_error!("the counter at {position} is out of range"))?;
    set_u16(special, position, count);
    Ok(())
}

/// Appends `tuple`, or replaces the placeholder at `offset` with it.
fn add_tuple(page: &mut Page, offset: OffsetNumber, tuple: &[u8]) -> Result<()> {
    if offset <= read_valid_header(page)?.get_line_pointer_count() {
        delete_item(page, offset)?;
        adjust_count(page, PLACEHOLDER_COUNT_OFFSET, -1)?;
    }
    insert_item(page, offset, &[tuple])
}

/// Replaces the chain's head with a redirect to `target_block`, and the rest with placeholders.
pub fn redo_move_source(
    page: &mut Page,
    main_data: &[u8],
    target_block: BlockNumber,
) -> Result<()> {
    let leaf_move = LeafMove::parse(main_data)?;
    let mut offsets: Vec<_> = leaf_move
        .source_offsets
        .iter()
        .copied()
        .map(u16::from_le_bytes)
        .collect();
    let head_offset = offsets.first().copied();
    offsets.sort_unstable();
    delete_items(page, &offsets)?;
    for offset in offsets {
        let (state, count_position, (block, target_offset), xid) = if Some(offset) == head_offset {
            let target = (target_block, leaf_move.get_new_head_offset());
            (
                REDIRECT_STATE,
                REDIRECT_COUNT_OFFSET,
                target,
                leaf_move.redirect_xid,
            )
        } else {
            (
                PLACEHOLDER_STATE,
                PLACEHOLDER_COUNT_OFFSET,
                (BlockNumber::MAX, 0),
                0,
            )
        };
        let first_word = DEAD_TUPLE_SIZE << STATE_BIT_COUNT | state;
        let link = TupleId {
            block,
            offset: target_offset,
        }
        .to_bytes();
        insert_item(
            page,
            offset,
            &[
                &first_word.to_le_bytes(),
                &[0; 2],
                &link,
                &xid.to_le_bytes(),
            ],
        )?;
        adjust_count(page, count_position, 1)?;
    }
    Ok(())
}

pub fn redo_move_target(page: &mut Page, main_data: &[u8]) -> Result<()> {
    let leaf_move = LeafMove::parse(main_data)?;
    let mut tuples = ByteReader::new(leaf_move.tuples);
    for &offset in leaf_move.target_offsets {
        let size = tuples.clone().read_u32()? >> STATE_BIT_COUNT;
        add_tuple(
            page,
            u16::from_le_bytes(offset),
            tuples.read_bytes(size as usize)?,
        )?;
    }
    Ok(())
}

/// Points one node of an inner tuple to a tuple in the related block.
pub fn redo_set_downlink(page: &mut Page, change: &BlockChange) -> Result<()> {
    let main_data = change.body.main_data;
    let [child_offset, parent_offset, node_index] = match change.body.info {
        ADD_LEAF => {
            let header = ByteReader::new(main_data).read_array::<10>()?;
            [2, 6, 8].map(|position| get_u16(header, position))
        }
        MOVE_LEAVES => {
            let leaf_move = LeafMove::parse(main_data)?;
            [
                leaf_move.get_new_head_offset(),
                leaf_move.parent_offset,
                leaf_move.node_index,
            ]
        }
        _ => {
            let header = ByteReader::new(main_data).read_array::<18>()?;
            [8, 14, 16].map(|position| get_u16(header, position))
        }
    };
    let tuple = get_item_mut(page, parent_offset)?;
    let mut reader = ByteReader::new(tuple);
    let prefix_size = get_u16(reader.read_array::<INNER_HEADER_SIZE>()?, 2);
    reader.read_bytes(prefix_size.into())?;
    let mut node_position = 0;
    for _ in 0..=node_index {
        node_position = tuple.len() - reader.get_remainder().len();
        read_unpadded_tuple(&mut reader)?;
    }
    let link = TupleId {
        block: change.body.related_blocks[0],
        offset: child_offset,
    };
    tuple[node_position..][..TupleId::SIZE].copy_from_slice(&link.to_bytes());
    Ok(())
}

pub fn redo_add_leaf(page: &mut Page, mut main_data: ByteReader) -> Result<()> {
    let header = main_data.read_array::<10>()?;
    let (offset, head_offset) = (get_u16(header, 2), get_u16(header, 4));
    if offset == head_offset {
        // The tuple replaces the dead head of its chain.
        delete_item(page, offset)?;
        return insert_item(page, offset, &[main_data.get_remainder()]);
    }
    add_tuple(page, offset, main_data.get_remainder())?;
    if head_offset != 0 {
        let head = get_item_mut(page, head_offset)?;
        ensure!(
            head.len() >= INFO_OFFSET + 2,
            "item {head_offset} is not a leaf tuple"
        );
        set_u16(
            head,
            INFO_OFFSET,
            get_u16(head, INFO_OFFSET) & !NEXT_OFFSET_MASK | offset,
        );
    }
    Ok(())
}
