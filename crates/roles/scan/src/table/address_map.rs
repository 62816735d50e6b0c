//! Finds a tuple address in an immutable segment whose rows are in address order.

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

#[derive(Default)]
pub struct AddressMap(Box<[Entry]>);

impl AddressMap {
    /// `addresses` has one item for each row, in strictly ascending order.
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
        AddressMap(entries.into())
    }

    pub fn find_row(&self, Address { block, offset }: Address) -> Option<usize> {
        let get_key = |entry: &Entry| (entry.block, entry.word_index);
        let index = self.0.binary_search_by_key(&(block, offset / 64), get_key);
        let (entry, bit) = (self.0[index.ok()?], 1 << (offset % 64));
        let rank = (entry.offsets & (bit - 1)).count_ones() as usize;
        (entry.offsets & bit != 0).then_some(usize::from(entry.first_row) + rank)
    }

    /// Returns the first row whose block is at least `block`.
    pub fn find_first_row(&self, block: BlockNumber) -> Option<usize> {
        let index = self.0.partition_point(|entry| entry.block < block);
        Some(self.0.get(index)?.first_row.into())
    }

    pub fn get_byte_size(&self) -> usize {
        size_of_val(&*self.0)
    }
}
