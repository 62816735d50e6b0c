//! Addressing in the visibility map and the free space map.

use lakeshared_types::{BlockNumber, PAGE_SIZE};

use crate::page::PAGE_HEADER_SIZE;

pub(crate) const ALL_VISIBLE: u8 = 0x01;
pub(crate) const ALL_FROZEN: u8 = 0x02;

/// The position of a heap block's two bits in the visibility map.
pub(crate) struct VisibilityMapSlot {
    pub block: BlockNumber,
    pub index: usize,
}

impl VisibilityMapSlot {
    const COUNT_PER_PAGE: u32 = (PAGE_SIZE - PAGE_HEADER_SIZE) as u32 * 4;

    pub fn locate(heap_block: BlockNumber) -> VisibilityMapSlot {
        VisibilityMapSlot {
            block: heap_block / Self::COUNT_PER_PAGE,
            index: (heap_block % Self::COUNT_PER_PAGE) as usize,
        }
    }

    pub fn get_byte_offset(&self) -> usize {
        PAGE_HEADER_SIZE + self.index / 4
    }

    pub fn get_bit_offset(&self) -> usize {
        self.index % 4 * 2
    }
}

/// The position of a heap block's leaf node in the free space map.
pub(crate) struct FreeSpaceMapSlot {
    pub block: BlockNumber,
    pub index: usize,
}

impl FreeSpaceMapSlot {
    /// A page holds a binary tree of one-byte nodes, after the header and `fp_next_slot`.
    pub const NODES_OFFSET: usize = PAGE_HEADER_SIZE + 4;
    pub const INNER_NODE_COUNT: usize = PAGE_SIZE / 2 - 1;
    const COUNT_PER_PAGE: u32 = (PAGE_SIZE - Self::NODES_OFFSET - Self::INNER_NODE_COUNT) as u32;

    pub fn locate(heap_block: BlockNumber) -> FreeSpaceMapSlot {
        // The fork stores a three-level tree of pages in depth-first order.
        let leaf_page = heap_block / Self::COUNT_PER_PAGE;
        FreeSpaceMapSlot {
            block: leaf_page + leaf_page / Self::COUNT_PER_PAGE + 2,
            index: (heap_block % Self::COUNT_PER_PAGE) as usize,
        }
    }
}
