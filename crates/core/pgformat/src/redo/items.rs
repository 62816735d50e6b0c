//! Adding, replacing and removing the items of a page.
//!
//! Items end up at the same positions as in PostgreSQL's `bufpage.c`. Unlike there, all freed space
//! and all padding is zeroed.

use lakeshared_types::Page;

use crate::align_to_maximum;
use crate::error::{Result, ensure};
use crate::page::{
    LINE_POINTER_SIZE, LinePointer, LinePointerState, OffsetNumber, PAGE_HEADER_SIZE, PageHeader,
    get_line_pointer, list_line_pointers, locate_line_pointer, set_line_pointer,
};
use crate::reader::set_u32;

pub fn initialize_page(page: &mut Page, special_size: u16) {
    page.fill(0);
    PageHeader::new(special_size).write(page);
}

pub fn read_valid_header(page: &Page) -> Result<PageHeader> {
    let header = PageHeader::read(page);
    header.validate()?;
    Ok(header)
}

pub fn update_header(page: &mut Page, update: impl FnOnce(&mut PageHeader)) {
    let mut header = PageHeader::read(page);
    update(&mut header);
    header.write(page);
}

/// Returns the special space, which must have `size` bytes.
pub fn get_special_space(page: &mut Page, size: u16) -> Result<&mut [u8]> {
    let special = usize::from(read_valid_header(page)?.special);
    let space = &mut page[special..];
    ensure!(
        space.len() == usize::from(size),
        "special space has {} bytes, expected {size}",
        space.len()
    );
    Ok(space)
}

pub fn get_item_mut(page: &mut Page, offset: OffsetNumber) -> Result<&mut [u8]> {
    let range = get_line_pointer(page, offset)?.get_range()?;
    Ok(&mut page[range])
}

/// Adds a line pointer at `offset`, moving later ones up, for the concatenation of `parts`.
pub fn insert_item(page: &mut Page, offset: OffsetNumber, parts: &[&[u8]]) -> Result<()> {
    let mut header = read_valid_header(page)?;
    let old_lower = usize::from(header.lower);
    header.lower += LINE_POINTER_SIZE as u16;
    let line_pointer = store_item(page, header, parts)?;
    let position = locate_line_pointer(page, offset)?;
    page.copy_within(position..old_lower, position + LINE_POINTER_SIZE);
    set_u32(page, position, line_pointer.0);
    Ok(())
}

pub fn append_item(page: &mut Page, item: &[u8]) -> Result<()> {
    let count = PageHeader::read(page).get_line_pointer_count();
    insert_item(page, count + 1, &[item])
}

/// Stores the concatenation of `parts` under the unused or next line pointer `offset`.
pub fn assign_item(page: &mut Page, offset: OffsetNumber, parts: &[&[u8]]) -> Result<()> {
    let header = read_valid_header(page)?;
    if offset > header.get_line_pointer_count() {
        return insert_item(page, offset, parts);
    }
    let state = get_line_pointer(page, offset)?.get_state();
    ensure!(
        state == LinePointerState::Unused,
        "line pointer {offset} is {state:?}, expected Unused"
    );
    let line_pointer = store_item(page, header, parts)?;
    set_line_pointer(page, offset, line_pointer)
}

/// Copies the item to the end of the free space, and writes `header` with the new `upper`.
fn store_item(page: &mut Page, mut header: PageHeader, parts: &[&[u8]]) -> Result<LinePointer> {
    let length = parts.iter().map(|part| part.len()).sum();
    let (lower, end) = (usize::from(header.lower), usize::from(header.upper));
    ensure!(
        lower + align_to_maximum(length) <= end,
        "item of {length} bytes does not fit between positions {lower} and {end}"
    );
    let start = end - align_to_maximum(length);
    let mut position = start;
    for part in parts {
        page[position..][..part.len()].copy_from_slice(part);
        position += part.len();
    }
    page[position..end].fill(0);
    header.upper = start as u16;
    header.write(page);
    Ok(LinePointer::new(LinePointerState::Normal, start, length))
}

/// `PageIndexTupleOverwrite`: the items before the old one move by the difference in size.
pub fn replace_item(page: &mut Page, offset: OffsetNumber, item: &[u8]) -> Result<()> {
    let header = read_valid_header(page)?;
    let old = get_line_pointer(page, offset)?;
    let (upper, start) = (usize::from(header.upper), old.get_position());
    let (old_size, new_size) = (
        align_to_maximum(old.get_length()),
        align_to_maximum(item.len()),
    );
    let end = start + old_size;
    ensure!(
        upper <= start
            && end <= usize::from(header.special)
            && usize::from(header.lower) + new_size <= upper + old_size,
        "cannot replace item {offset} at {start}..{end} with {} bytes",
        item.len()
    );
    let move_position = |position: usize| (position + old_size).saturating_sub(new_size);
    let (new_upper, new_start) = (move_position(upper), move_position(start));
    page.copy_within(upper..start, new_upper);
    page[upper..upper.max(new_upper)].fill(0);
    page[new_start..end].fill(0);
    page[new_start..][..item.len()].copy_from_slice(item);
    update_header(page, |header| header.upper = new_upper as u16);
    for other_offset in 1..=header.get_line_pointer_count() {
        let other = get_line_pointer(page, other_offset)?;
        if other.get_length() != 0 && other.get_position() < start {
            let moved = move_line_pointer(other, move_position(other.get_position()));
            set_line_pointer(page, other_offset, moved)?;
        }
    }
    let new = LinePointer::new(old.get_state(), new_start, item.len());
    set_line_pointer(page, offset, new)
}

fn move_line_pointer(line_pointer: LinePointer, position: usize) -> LinePointer {
    LinePointer::new(
        line_pointer.get_state(),
        position,
        line_pointer.get_length(),
    )
}

/// `PageIndexTupleDelete`: removes the item and its line pointer.
pub fn delete_item(page: &mut Page, offset: OffsetNumber) -> Result<()> {
    replace_item(page, offset, &[])?;
    let header = PageHeader::read(page);
    let position = locate_line_pointer(page, offset)?;
    page.copy_within(position + LINE_POINTER_SIZE..header.lower.into(), position);
    truncate_line_pointers(page, header.get_line_pointer_count() - 1);
    Ok(())
}

/// `PageIndexMultiDelete`. `offsets` must be in ascending order.
pub fn delete_items(page: &mut Page, offsets: &[OffsetNumber]) -> Result<()> {
    // PostgreSQL makes the same distinction, and the two methods order the items differently.
    if offsets.len() <= 2 {
        return (offsets.iter().rev()).try_for_each(|&offset| delete_item(page, offset));
    }
    let mut remaining_offsets = offsets.iter().peekable();
    let mut retained_count = 0;
    for offset in 1..=read_valid_header(page)?.get_line_pointer_count() {
        if remaining_offsets.next_if_eq(&&offset).is_none() {
            retained_count += 1;
            set_line_pointer(page, retained_count, get_line_pointer(page, offset)?)?;
        }
    }
    ensure!(
        remaining_offsets.len() == 0,
        "offset numbers {offsets:?} are out of order or beyond the last item"
    );
    truncate_line_pointers(page, retained_count);
    compact_items(page)
}

/// The page header must be valid, and `count` must not exceed its line pointer count.
pub fn truncate_line_pointers(page: &mut Page, count: OffsetNumber) {
    let lower = PAGE_HEADER_SIZE + usize::from(count) * LINE_POINTER_SIZE;
    let old_lower = usize::from(PageHeader::read(page).lower);
    page[lower..old_lower].fill(0);
    update_header(page, |header| header.lower = lower as u16);
}

/// Packs the items at the end of the page, the first line pointer's last.
pub fn compact_items(page: &mut Page) -> Result<()> {
    let header = read_valid_header(page)?;
    let original = *page;
    let (lower, mut upper) = (usize::from(header.lower), usize::from(header.special));
    page[lower..upper].fill(0);
    for (offset, line_pointer) in list_line_pointers(&original) {
        if line_pointer.get_length() == 0 {
            continue;
        }
        let item = line_pointer.get_item(&original)?;
        ensure!(
            lower + align_to_maximum(item.len()) <= upper,
            "the items up to offset number {offset} exceed the page"
        );
        upper -= align_to_maximum(item.len());
        page[upper..][..item.len()].copy_from_slice(item);
        set_line_pointer(page, offset, move_line_pointer(line_pointer, upper))?;
    }
    update_header(page, |header| header.upper = upper as u16);
    Ok(())
}
