//! Redo of insertions into GIN pages that do not split.

use lakeshared_types::Page;

use super::{index_tuple, items};
use crate::ByteReader;
use crate::error::{Result, ensure, format_error};
use crate::reader::{get_u16, set_u16};

const SPECIAL_SIZE: u16 = 8;
/// `maxoff`: the rows of a pending list's page, or the items of an uncompressed leaf.
const ROW_COUNT_OFFSET: usize = 4;
const FLAGS_OFFSET: usize = 6;
const COMPRESSED: u16 = 1 << 7;
/// A posting tree's leaf has its segments after the page header and the right bound.
const SEGMENTS_POSITION: usize = 32;
/// A segment is its first item, the length of the rest, and the rest as variable-length differences.
const SEGMENT_HEADER_SIZE: usize = 8;
const SEGMENT_LENGTH_OFFSET: usize = 6;
/// As an integer, an item has its offset number in this many low bits.
const OFFSET_BITS: u32 = 11;

const DELETE_SEGMENT: u8 = 1;
const INSERT_SEGMENT: u8 = 2;
const REPLACE_SEGMENT: u8 = 3;
const ADD_ITEMS: u8 = 4;

pub fn redo_pending_insert(page: &mut Page, tuples: &[u8]) -> Result<()> {
    let mut reader = ByteReader::new(tuples);
    while !reader.is_empty() {
        items::append_item(page, index_tuple::read_index_tuple(&mut reader)?)?;
    }
    let special = items::get_special_space(page, SPECIAL_SIZE)?;
    let row_count = get_u16(special, ROW_COUNT_OFFSET).wrapping_add(1);
    set_u16(special, ROW_COUNT_OFFSET, row_count);
    Ok(())
}

pub fn redo_entry_insert(
    page: &mut Page,
    mut main_data: ByteReader,
    block_data: &[u8],
) -> Result<()> {
    let mut reader = ByteReader::new(block_data);
    let (offset, &[is_replacement, _]) = (reader.read_u16()?, reader.read_array()?);
    main_data.read_u16()?;
    // On an inner page, the downlink of the child that was split moves to its right half.
    if !main_data.is_empty() {
        let [_, _, _, _, right_child @ ..] = *main_data.read_array::<8>()?;
        let downlink = items::get_item_mut(page, offset)?.first_chunk_mut();
        *downlink.ok_or_else(|| format_error!("item {offset} has no downlink"))? = right_child;
    }
    if is_replacement != 0 {
        items::delete_item(page, offset)?;
    }
    items::insert_item(
        page,
        offset,
        &[index_tuple::read_unpadded_tuple(&mut reader)?],
    )
}

pub fn redo_leaf_insert(page: &mut Page, block_data: &[u8]) -> Result<()> {
    let old_content = take_segments(page)?;
    let (mut old_segments, mut actions) =
        (ByteReader::new(&old_content), ByteReader::new(block_data));
    let (mut content, mut old_index) = (Vec::new(), 0);
    for _ in 0..actions.read_u16()? {
        let (index, action) = (usize::from(actions.read_u8()?), actions.read_u8()?);
        while old_index < index {
            content.extend_from_slice(read_segment(&mut old_segments)?);
            old_index += 1;
        }
        if action == INSERT_SEGMENT {
            content.extend_from_slice(read_segment(&mut actions)?);
            continue;
        }
        let old_segment = read_segment(&mut old_segments)?;
        old_index += 1;
        match action {
            DELETE_SEGMENT => {}
            REPLACE_SEGMENT => content.extend_from_slice(read_segment(&mut actions)?),
            ADD_ITEMS => {
                let mut segment_items = decode_segment(old_segment)?;
                for _ in 0..actions.read_u16()? {
                    segment_items.push(read_item(&mut actions)?);
                }
                segment_items.sort_unstable();
                encode_segment(&segment_items, &mut content);
            }
            _ => return Err(format_error!("segment {index} has unknown action {action}")),
        }
    }
    content.extend_from_slice(old_segments.get_remainder());
    let (lower, upper) = (
        SEGMENTS_POSITION + content.len(),
        usize::from(items::read_valid_header(page)?.upper),
    );
    ensure!(
        lower <= upper,
        "segments of {} bytes exceed the page",
        content.len()
    );
    page[SEGMENTS_POSITION..lower].copy_from_slice(&content);
    page[lower..upper].fill(0);
    items::update_header(page, |header| header.lower = lower as u16);
    Ok(())
}

/// A leaf from before PostgreSQL 9.4 has plain items. It counts as one segment, and is marked as
/// compressed.
fn take_segments(page: &mut Page) -> Result<Vec<u8>> {
    let lower = usize::from(items::read_valid_header(page)?.lower);
    let special = items::get_special_space(page, SPECIAL_SIZE)?;
    let (item_count, flags) = (
        get_u16(special, ROW_COUNT_OFFSET),
        get_u16(special, FLAGS_OFFSET),
    );
    if flags & COMPRESSED != 0 {
        ensure!(
            lower >= SEGMENTS_POSITION,
            "a leaf's content ends at {lower}"
        );
        return Ok(page[SEGMENTS_POSITION..lower].to_vec());
    }
    set_u16(special, ROW_COUNT_OFFSET, 0);
    set_u16(special, FLAGS_OFFSET, flags | COMPRESSED);
    let (mut reader, mut content) = (ByteReader::new(&page[SEGMENTS_POSITION..]), Vec::new());
    let plain_items = (0..item_count).map(|_| read_item(&mut reader));
    encode_segment(&plain_items.collect::<Result<Vec<_>>>()?, &mut content);
    Ok(content)
}

/// Reads one segment with its padding.
fn read_segment<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let header = reader.clone().read_array::<SEGMENT_HEADER_SIZE>()?;
    let length = usize::from(get_u16(header, SEGMENT_LENGTH_OFFSET));
    reader.read_bytes(SEGMENT_HEADER_SIZE + length.next_multiple_of(2))
}

fn read_item(reader: &mut ByteReader) -> Result<u64> {
    let [high, low, offset] =
        [reader.read_u16()?, reader.read_u16()?, reader.read_u16()?].map(u64::from);
    Ok((high << 16 | low) << OFFSET_BITS | offset)
}

fn decode_segment(segment: &[u8]) -> Result<Vec<u64>> {
    let mut reader = ByteReader::new(segment);
    let (mut item, length) = (read_item(&mut reader)?, reader.read_u16()?);
    let (mut segment_items, mut shift) = (vec![item], 0);
    for &byte in reader.read_bytes(length.into())? {
        item = item.wrapping_add(u64::from(byte & 0x7F).wrapping_shl(shift));
        shift += 7;
        if byte < 0x80 {
            segment_items.push(item);
            shift = 0;
        }
    }
    Ok(segment_items)
}

/// Appends a segment of `segment_items`, which ascend, unless there are none.
fn encode_segment(segment_items: &[u64], output: &mut Vec<u8>) {
    let Some(&first_item) = segment_items.first() else {
        return;
    };
    let mut differences = Vec::new();
    for pair in segment_items.windows(2) {
        let mut difference = pair[1] - pair[0];
        while difference >= 0x80 {
            differences.push(difference as u8 | 0x80);
            difference >>= 7;
        }
        differences.push(difference as u8);
    }
    let (block, offset) = (first_item >> OFFSET_BITS, first_item % (1 << OFFSET_BITS));
    for field in [block >> 16, block, offset, differences.len() as u64] {
        output.extend((field as u16).to_le_bytes());
    }
    differences.resize(differences.len().next_multiple_of(2), 0);
    output.append(&mut differences);
}
