//! Finds the newest row version of the tail at a tuple address.
//!
//! One entry covers up to 64 line pointers whose versions are consecutive rows, so the index takes
//! about a byte for each row that came from a bulk load.

use std::ops::Range;

use foldhash::HashMap;
use lakeshared_types::BlockNumber;
use smallvec::SmallVec;

use super::row_set::{RowId, list_set_bits};
use super::segment::SegmentId;

const BLOCKS_PER_CHUNK: u32 = 64;

/// The line pointer `first_offset + n`, for each bit `n` of `offsets`, in the order of their rows.
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct Entry {
    first_row: RowId,
    offsets: u64,
    first_offset: u16,
}

impl Entry {
    fn new(offset: u16, row_id: RowId) -> Entry {
        Entry {
            first_row: row_id,
            offsets: 1,
            first_offset: offset,
        }
    }

    fn get_bit(self, offset: u16) -> Option<u64> {
        1u64.checked_shl(offset.checked_sub(self.first_offset)?.into())
    }

    fn get_row(self, rank: u32) -> RowId {
        let (segment, row) = self.first_row.split();
        RowId::new(segment, row + rank as usize)
    }

    fn find_row(self, offset: u16) -> Option<RowId> {
        let bit = self.get_bit(offset).filter(|bit| self.offsets & bit != 0)?;
        Some(self.get_row((self.offsets & (bit - 1)).count_ones()))
    }

    /// Returns false unless `offset` and `row_id` follow those of the entry.
    fn try_append(&mut self, offset: u16, row_id: RowId) -> bool {
        let (segment, first_row) = self.first_row.split();
        let next_row = first_row + self.offsets.count_ones() as usize;
        let bit = (self.get_bit(offset))
            .filter(|&bit| bit > self.offsets && row_id.split() == (segment, next_row));
        self.offsets |= bit.unwrap_or(0);
        bit.is_some()
    }

    fn list_rows(self) -> impl Iterator<Item = (u16, RowId)> {
        (list_set_bits(self.offsets).zip(0..))
            .map(move |(bit, rank)| (self.first_offset + bit as u16, self.get_row(rank)))
    }
}

/// Oldest first. A later entry hides the dead versions that an earlier one has at its offsets.
type BlockEntries = SmallVec<[Entry; 1]>;
type Chunk = [BlockEntries; BLOCKS_PER_CHUNK as usize];

#[derive(Default)]
pub struct AddressIndex {
    chunks: HashMap<u32, Box<Chunk>>,
    /// The size of the entry lists that are not inline.
    heap_bytes: usize,
}

impl AddressIndex {
    pub fn find_row(&self, block: BlockNumber, offset: u16) -> Option<RowId> {
        let chunk = self.chunks.get(&(block / BLOCKS_PER_CHUNK))?;
        let mut entries = chunk[(block % BLOCKS_PER_CHUNK) as usize].iter().rev();
        entries.find_map(|entry| entry.find_row(offset))
    }

    /// Adds rows of `block`, each with its offset.
    pub fn insert_rows(
        &mut self,
        block: BlockNumber,
        rows: impl IntoIterator<Item = (u16, RowId)>,
    ) {
        self.change_block(block, |entries| {
            for (offset, row_id) in rows {
                if !(entries.last_mut()).is_some_and(|last| last.try_append(offset, row_id)) {
                    entries.retain(|entry| (entry.first_offset, entry.offsets) != (offset, 1));
                    entries.push(Entry::new(offset, row_id));
                }
            }
        });
    }

    /// Replaces each row of `block` in a segment that `is_moved` with the result of `map_row`, or
    /// removes it.
    pub fn move_rows(
        &mut self,
        block: BlockNumber,
        is_moved: impl Fn(SegmentId) -> bool,
        map_row: impl Fn(RowId) -> Option<RowId>,
    ) {
        self.change_block(block, |entries| {
            let mut moved_entries = BlockEntries::with_capacity(entries.len());
            for &entry in entries.iter() {
                if !is_moved(entry.first_row.split().0) {
                    moved_entries.push(entry);
                    continue;
                }
                for (offset, row_id) in entry.list_rows() {
                    if let Some(row_id) = map_row(row_id)
                        && !(moved_entries.last_mut())
                            .is_some_and(|last| last.try_append(offset, row_id))
                    {
                        moved_entries.push(Entry::new(offset, row_id));
                    }
                }
            }
            if moved_entries.len() <= 1 {
                moved_entries.shrink_to_fit();
            }
            *entries = moved_entries;
        });
    }

    /// Removes the rows of `blocks`, and passes each of them to `visit_row`.
    pub fn remove_blocks(&mut self, blocks: &Range<BlockNumber>, mut visit_row: impl FnMut(RowId)) {
        self.chunks.retain(|&chunk_index, chunk| {
            let first_block = chunk_index * BLOCKS_PER_CHUNK;
            if first_block + (BLOCKS_PER_CHUNK - 1) < blocks.start {
                return true;
            }
            for (entries, index) in chunk.iter_mut().zip(0..BLOCKS_PER_CHUNK) {
                if blocks.contains(&(first_block + index)) {
                    self.heap_bytes -= get_heap_bytes(entries);
                    let rows = std::mem::take(entries)
                        .into_iter()
                        .flat_map(Entry::list_rows);
                    rows.for_each(|(_, row_id)| visit_row(row_id));
                }
            }
            chunk.iter().any(|entries| !entries.is_empty())
        });
    }

    pub fn get_byte_size(&self) -> usize {
        self.chunks.len() * size_of::<Chunk>() + self.heap_bytes
    }

    fn change_block(&mut self, block: BlockNumber, change: impl FnOnce(&mut BlockEntries)) {
        let chunk = (self.chunks.entry(block / BLOCKS_PER_CHUNK))
            .or_insert_with(|| Box::new(std::array::from_fn(|_| BlockEntries::new())));
        let entries = &mut chunk[(block % BLOCKS_PER_CHUNK) as usize];
        self.heap_bytes -= get_heap_bytes(entries);
        change(entries);
        self.heap_bytes += get_heap_bytes(entries);
        if entries.is_empty() && chunk.iter().all(|entries| entries.is_empty()) {
            self.chunks.remove(&(block / BLOCKS_PER_CHUNK));
        }
    }
}

fn get_heap_bytes(entries: &BlockEntries) -> usize {
    usize::from(entries.spilled()) * entries.capacity() * size_of::<Entry>()
}
