//! Finds a tuple address in an immutable segment whose rows are in address order.

use std::sync::Arc;

use lakeshared_plan::ScanColumn;
use lakeshared_types::BlockNumber;

/// A block and a line pointer number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub block: BlockNumber,
    pub offset: u16,
}

impl Address {
    /// Returns the value of [`super::segment::HiddenColumn::Address`].
    pub fn to_word(self) -> i64 {
        ScanColumn::encode_address(self.block, self.offset)
    }

    pub fn from_word(word: i64) -> Address {
        Address {
            block: (word >> ScanColumn::ADDRESS_OFFSET_BITS) as BlockNumber,
            offset: word as u16,
        }
    }
}

/// The line pointer `64 * word_index + n`, for each bit `n` of `offsets`, in consecutive rows.
#[derive(Clone, Copy)]
struct Entry {
    offsets: u64,
    block: BlockNumber,
    word_index: u16,
    first_row: u16,
}

#[derive(Clone)]
pub struct AddressMap {
    entries: Arc<[Entry]>,
    /// If most blocks are *dense*, with offsets from 1 and no gap, this has the number of rows before
    /// each block, and the dense ones have no entries. Otherwise it is empty.
    first_rows: Arc<[u16]>,
    row_count: u32,
    first_block: BlockNumber,
    block_count: u32,
}

impl AddressMap {
    /// Each of `runs` is the first of some consecutive addresses in a block, and their number. There
    /// is at least one address, and all are in strictly ascending order.
    pub fn new(runs: &[(Address, u16)]) -> AddressMap {
        let list_blocks = || runs.chunk_by(|left, right| left.0.block == right.0.block);
        let is_dense = |runs: &[(Address, u16)]| {
            let extend_run = |end, &(first, count): &(Address, u16)| {
                (u32::from(first.offset) == end).then_some(end + u32::from(count))
            };
            runs.iter().try_fold(1, extend_run).is_some()
        };
        let first_block = runs[0].0.block;
        let block_count = runs[runs.len() - 1].0.block - first_block + 1;
        let is_mostly_dense =
            list_blocks().filter(|runs| is_dense(runs)).count() * 2 > block_count as usize;
        let (mut entries, mut first_rows, mut row_count) = (Vec::new(), Vec::new(), 0);
        for runs in list_blocks() {
            if is_mostly_dense {
                first_rows.resize(
                    (runs[0].0.block - first_block + 1) as usize,
                    row_count as u16,
                );
            }
            let needs_entries = !is_mostly_dense || !is_dense(runs);
            for &(address, count) in runs {
                if needs_entries {
                    append_entries(&mut entries, address, count, row_count);
                }
                row_count += u32::from(count);
            }
        }
        AddressMap {
            entries: entries.into(),
            first_rows: first_rows.into(),
            row_count,
            first_block,
            block_count,
        }
    }

    pub fn find_row(&self, Address { block, offset }: Address) -> Option<usize> {
        if !self.first_rows.is_empty()
            && self
                .find_entry((block, 0))
                .is_none_or(|entry| entry.block != block)
        {
            let row = self.find_first_row(block)? + usize::from(offset).checked_sub(1)?;
            return (row
                < self
                    .find_first_row(block + 1)
                    .unwrap_or(self.row_count as usize))
            .then_some(row);
        }
        let key = (block, offset / 64);
        let entry = self
            .find_entry(key)
            .filter(|entry| (entry.block, entry.word_index) == key)?;
        let bit = 1 << (offset % 64);
        let rank = (entry.offsets & (bit - 1)).count_ones() as usize;
        (entry.offsets & bit != 0).then_some(usize::from(entry.first_row) + rank)
    }

    /// Returns the first row whose block is at least `block`.
    pub fn find_first_row(&self, block: BlockNumber) -> Option<usize> {
        let row = match self.first_rows.is_empty() {
            true => self.find_entry((block, 0))?.first_row,
            false => *self
                .first_rows
                .get(block.saturating_sub(self.first_block) as usize)?,
        };
        Some(row.into())
    }

    pub fn get_byte_size(&self) -> usize {
        size_of_val(&*self.entries) + size_of_val(&*self.first_rows)
    }

    /// Returns the first entry whose block and word index are at least `key`. Blocks have similar
    /// numbers of entries, so a search outward from the interpolated index has few cache misses.
    fn find_entry(&self, key: (BlockNumber, u16)) -> Option<Entry> {
        let (entries, mut radius) = (&self.entries, 2);
        let is_below = |entry: &Entry| (entry.block, entry.word_index) < key;
        let block_index = key.0.saturating_sub(self.first_block).min(self.block_count);
        let center = entries.len() * block_index as usize / self.block_count as usize;
        loop {
            let (start, end) = (
                center.saturating_sub(radius),
                entries.len().min(center + radius),
            );
            if (start == 0 || is_below(&entries[start]))
                && (end == entries.len() || !is_below(&entries[end - 1]))
            {
                return entries
                    .get(start + entries[start..end].partition_point(is_below))
                    .copied();
            }
            radius *= 4;
        }
    }
}

/// Adds `count` consecutive addresses from `address` on, of which the first has the row `first_row`.
fn append_entries(entries: &mut Vec<Entry>, address: Address, count: u16, first_row: u32) {
    let (block, start) = (address.block, u32::from(address.offset));
    let (mut offset, end) = (start, start + u32::from(count));
    while offset < end {
        let (word_index, bit_count) = ((offset / 64) as u16, (end - offset).min(64 - offset % 64));
        let offsets = u64::MAX >> (64 - bit_count) << (offset % 64);
        match entries.last_mut() {
            Some(last) if (last.block, last.word_index) == (block, word_index) => {
                last.offsets |= offsets
            }
            _ => entries.push(Entry {
                offsets,
                block,
                word_index,
                first_row: (first_row + offset - start) as u16,
            }),
        }
        offset += bit_count;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn dense_blocks_take_two_bytes_and_any_mix_of_blocks_is_found() {
        let random = &mut StdRng::seed_from_u64(1);
        for (dense_probability, empty_probability) in [(1.0, 0.0), (0.9, 0.1), (0.3, 0.1)] {
            let mut runs = Vec::new();
            for block in 5..205 {
                let run_count = match random.random_bool(dense_probability) {
                    _ if random.random_bool(empty_probability) => 0,
                    true => 1,
                    false => 2,
                };
                let mut offset = 1;
                for _ in 0..run_count {
                    offset += (run_count - 1) * random.random_range(0..70);
                    runs.push((Address { block, offset }, random.random_range(1..140)));
                    offset += runs[runs.len() - 1].1;
                }
            }
            let addresses =
                Vec::from_iter(runs.iter().flat_map(|&(Address { block, offset }, count)| {
                    (offset..offset + count).map(move |offset| Address { block, offset })
                }));
            let map = AddressMap::new(&runs);
            assert!(dense_probability < 1.0 || map.get_byte_size() == 400);
            for block in 0..210 {
                for address in (0..450).map(|offset| Address { block, offset }) {
                    assert_eq!(
                        map.find_row(address),
                        addresses.binary_search(&address).ok()
                    );
                }
                assert_eq!(
                    map.find_first_row(block),
                    addresses.iter().position(|other| other.block >= block)
                );
            }
        }
    }

    #[test]
    fn lookups_equal_a_binary_search_for_skewed_blocks() {
        let random = &mut StdRng::seed_from_u64(1);
        for row_count in [1, 2, 10, 100, 5000] {
            let mut draw_address = |exponent| Address {
                block: 10 + (random.random::<f64>().powf(exponent) * 500.0) as u32,
                offset: random.random_range(1..200),
            };
            let mut addresses =
                Vec::from_iter((0..row_count).map(|row| draw_address([6.0, 0.1][row % 2])));
            addresses.sort_unstable();
            addresses.dedup();
            let map = AddressMap::new(&Vec::from_iter(
                addresses.iter().map(|&address| (address, 1)),
            ));
            for address in (0..2000)
                .map(|_| draw_address(1.0))
                .chain(addresses.clone())
            {
                assert_eq!(
                    map.find_row(address),
                    addresses.binary_search(&address).ok()
                );
                let expected = addresses
                    .iter()
                    .position(|other| other.block >= address.block);
                assert_eq!(map.find_first_row(address.block), expected);
            }
        }
    }
}
