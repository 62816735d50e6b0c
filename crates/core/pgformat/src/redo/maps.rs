//! Redo on visibility map and free space map pages. Their creation is not logged, so each change
//! accepts a page of zeros.

use lakeshared_types::{BlockNumber, Page};

use super::items::initialize_page;
use crate::maps::{FreeSpaceMapSlot, VisibilityMapSlot};
use crate::page::PageHeader;

pub fn set_visibility_bits(page: &mut Page, heap_block: BlockNumber, bits: u8) {
    if PageHeader::read(page).is_new() {
        initialize_page(page, 0);
    }
    let slot = VisibilityMapSlot::locate(heap_block);
    page[slot.get_byte_offset()] |= bits << slot.get_bit_offset();
}

pub fn clear_visibility_bits(page: &mut Page, heap_blocks: [BlockNumber; 2], bits: u8) {
    for slot in heap_blocks.map(VisibilityMapSlot::locate) {
        page[slot.get_byte_offset()] &= !(bits << slot.get_bit_offset());
    }
}

pub fn truncate_visibility_map(page: &mut Page, first_removed_block: BlockNumber) {
    let slot = VisibilityMapSlot::locate(first_removed_block);
    page[slot.get_byte_offset()] &= (1 << slot.get_bit_offset()) - 1;
    page[slot.get_byte_offset() + 1..].fill(0);
}

/// The upper pages of the map can still overstate the free space. A search corrects them.
pub fn truncate_free_space_map(page: &mut Page, first_removed_block: BlockNumber) {
    let slot = FreeSpaceMapSlot::locate(first_removed_block);
    let nodes = &mut page[FreeSpaceMapSlot::NODES_OFFSET..];
    nodes[FreeSpaceMapSlot::INNER_NODE_COUNT + slot.index..].fill(0);
    for parent in (0..FreeSpaceMapSlot::INNER_NODE_COUNT).rev() {
        let get_child = |index: usize| nodes.get(2 * parent + index).copied().unwrap_or(0);
        nodes[parent] = get_child(1).max(get_child(2));
    }
}
