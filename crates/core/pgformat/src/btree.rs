//! What a search reads from the pages of a B-tree.

use std::ops::RangeInclusive;

use lakeshared_types::{BlockNumber, Page};

use crate::ByteReader;
use crate::error::{Result, ensure};
use crate::page::{OffsetNumber, PAGE_HEADER_SIZE, PageHeader, get_item};
use crate::redo::btree::{DELETED, HALF_DEAD, LEAF, METAPAGE_MAGIC, NO_SIBLING, Special};
use crate::redo::index_tuple::LeafTuple;
use crate::tuple::TupleId;

pub const METAPAGE_BLOCK: BlockNumber = 0;

/// Returns `None` for an index that has never had a tuple.
pub fn read_root_block(metapage: &Page) -> Result<Option<BlockNumber>> {
    let mut reader = ByteReader::new(&metapage[PAGE_HEADER_SIZE..]);
    ensure!(
        reader.read_u32()? == METAPAGE_MAGIC,
        "the index has no metapage"
    );
    let _version = reader.read_u32()?;
    Ok(Some(reader.read_u32()?).filter(|&block| block != METAPAGE_BLOCK))
}

pub struct BtreePage<'a> {
    page: &'a Page,
    special: Special,
}

impl<'a> BtreePage<'a> {
    pub fn parse(page: &'a Page) -> Result<BtreePage<'a>> {
        PageHeader::read(page).validate()?;
        let special = Special::decode(&page[page.len() - usize::from(Special::SIZE)..]);
        Ok(BtreePage { page, special })
    }

    pub fn is_leaf(&self) -> bool {
        self.special.flags & LEAF != 0
    }

    pub fn get_right_sibling(&self) -> Option<BlockNumber> {
        Some(self.special.right_sibling).filter(|&block| block != NO_SIBLING)
    }

    /// Omits the high key, with which a page that has a right sibling starts. The range is empty
    /// for a page that is being deleted.
    pub fn list_data_offsets(&self) -> RangeInclusive<OffsetNumber> {
        let last_offset = match self.special.flags & (DELETED | HALF_DEAD) {
            0 => PageHeader::read(self.page).get_line_pointer_count(),
            _ => 0,
        };
        1 + u16::from(self.get_right_sibling().is_some())..=last_offset
    }

    /// The page must not be a leaf.
    pub fn get_child_block(&self, offset: OffsetNumber) -> Result<BlockNumber> {
        let link = *ByteReader::new(get_item(self.page, offset)?).read_array()?;
        Ok(TupleId::from_bytes(link).block)
    }

    /// The page must be a leaf.
    pub fn list_heap_tuple_ids(&self, offset: OffsetNumber) -> Result<Vec<TupleId>> {
        let ids = LeafTuple::parse(get_item(self.page, offset)?)?.heap_tuple_ids;
        Ok(ids.iter().copied().map(TupleId::from_bytes).collect())
    }
}
