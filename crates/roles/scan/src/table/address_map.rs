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
    first_block: BlockNumber,
    block_count: u32,
}

impl AddressMap {
    /// `addresses` has one item for each row, at least one, in strictly ascending order.
    pub fn new(addresses: impl Iterator<Item = Address>) -> AddressMap {
        let mut entries: Vec<Entry> = Vec::new();
        for (row, Address { block, offset }) in addresses.enumerate() {
            let (word_index, bit) = (offset / 64, 1 << (offset % 64));
            match entries.last_mut() {
                Some(last) if (last.block, last.word_index) == (block, word_index) => {
                    last.offsets |= bit;
                }
                _ => entries.push(Entry {
                    offsets: bit,
                    block,
                    word_index,
                    first_row: row as u16,
                }),
            }
        }
        AddressMap {
            first_block: entries[0].block,
            block_count: entries[entries.len() - 1].block - entries[0].block + 1,
            entries: entries.into(),
        }
    }

    pub fn find_row(&self, Address { block, offset }: Address) -> Option<usize> {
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
        Some(self.find_entry((block, 0))?.first_row.into())
    }

    pub fn get_byte_size(&self) -> usize {
        size_of_val(&*self.entries)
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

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
            let map = AddressMap::new(addresses.iter().copied());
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
