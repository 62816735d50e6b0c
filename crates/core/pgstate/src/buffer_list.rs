//! The list of the pages in a writer's shared buffers.

use foldhash::HashMap;
use lakeshared_types::{BlockNumber, ForkId, Oid, PageId};
use serde::{Deserialize, Serialize};

use crate::chunks::{seal, unseal};
use crate::{StateError, decompress_lz4};

const BLOCKS_PER_GROUP: u32 = u64::BITS;

/// The listed pages among 64 consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferGroup {
    pub fork: ForkId,
    first_block: BlockNumber,
    bitmap: u64,
}

impl BufferGroup {
    pub fn get_database(&self) -> Oid {
        self.fork.relation.database
    }

    pub fn count_pages(&self) -> usize {
        self.bitmap.count_ones() as usize
    }

    pub fn list_blocks(&self) -> impl Iterator<Item = BlockNumber> {
        let bits = (0..BLOCKS_PER_GROUP).filter(|bit| self.bitmap >> bit & 1 == 1);
        bits.map(|bit| self.first_block | bit)
    }

    fn get_sort_key(&self) -> (Oid, ForkId, BlockNumber) {
        (self.get_database(), self.fork, self.first_block)
    }
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferList {
    /// Sorted by database, fork and block.
    pub groups: Vec<BufferGroup>,
}

impl FromIterator<PageId> for BufferList {
    fn from_iter<Pages: IntoIterator<Item = PageId>>(pages: Pages) -> BufferList {
        let mut bitmaps = HashMap::<_, u64>::default();
        for page in pages {
            let bit = page.block % BLOCKS_PER_GROUP;
            *bitmaps.entry((page.fork, page.block - bit)).or_default() |= 1 << bit;
        }
        let build_group = |((fork, first_block), bitmap)| BufferGroup {
            fork,
            first_block,
            bitmap,
        };
        let mut groups: Vec<_> = bitmaps.into_iter().map(build_group).collect();
        groups.sort_unstable_by_key(BufferGroup::get_sort_key);
        BufferList { groups }
    }
}

impl BufferList {
    pub fn count_pages(&self) -> usize {
        self.groups.iter().map(BufferGroup::count_pages).sum()
    }

    pub fn count_pages_not_in(&self, other: &BufferList) -> usize {
        let count_new_pages = |group: &BufferGroup| {
            let index = (other.groups)
                .binary_search_by_key(&group.get_sort_key(), BufferGroup::get_sort_key);
            (group.bitmap & !index.map_or(0, |index| other.groups[index].bitmap)).count_ones()
                as usize
        };
        self.groups.iter().map(count_new_pages).sum()
    }

    /// The format is that of a state chunk, compressed with LZ4.
    pub fn encode_object(&self) -> Vec<u8> {
        lz4_flex::compress_prepend_size(&seal(self))
    }

    pub fn decode_object(object: &[u8]) -> Result<BufferList, StateError> {
        unseal("buffer list", &decompress_lz4(object)?)
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    fn build_list(blocks: &[BlockNumber]) -> BufferList {
        let relation = RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber: 16384,
        };
        let fork = relation.with_fork(Fork::Main);
        blocks.iter().map(|&block| fork.with_block(block)).collect()
    }

    #[test]
    fn list_returns_its_blocks_in_order_and_counts_new_ones() {
        let object = build_list(&[64, 0, u32::MAX, 63, 64, 1000]).encode_object();
        let list = BufferList::decode_object(&object).unwrap();
        let blocks: Vec<_> = list
            .groups
            .iter()
            .flat_map(BufferGroup::list_blocks)
            .collect();
        assert_eq!(blocks, [0, 63, 64, 1000, u32::MAX]);
        assert_eq!(list.count_pages_not_in(&build_list(&[0, 1, 1000])), 3);
        assert!(BufferList::decode_object(&object[1..]).is_err());
    }
}
