//! Pass-by-reference datums in one buffer.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize};

/// An append-only list of byte strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatumList {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    #[serde(with = "crate::raw_vec")]
    end_offsets: Vec<usize>,
}

impl DatumList {
    /// Splits `bytes`, whose length is a multiple of `datum_length`.
    pub fn from_fixed_length(bytes: Vec<u8>, datum_length: usize) -> DatumList {
        let end_offsets = (0..bytes.len() / datum_length)
            .map(|index| (index + 1) * datum_length)
            .collect();
        DatumList { bytes, end_offsets }
    }

    /// Reverses `get_buffers`.
    pub(crate) fn from_buffers(bytes: Vec<u8>, end_offsets: Vec<usize>) -> DatumList {
        DatumList { bytes, end_offsets }
    }

    pub(crate) fn with_capacity_of(other: &DatumList) -> DatumList {
        DatumList {
            bytes: Vec::with_capacity(other.bytes.len()),
            end_offsets: Vec::with_capacity(other.len()),
        }
    }

    /// Returns the given entries of each list.
    pub(crate) fn concatenate<'a>(
        parts: impl Iterator<Item = (&'a DatumList, Range<usize>)> + Clone,
    ) -> DatumList {
        let sizes = (parts.clone())
            .map(|(list, entries)| (list.get_byte_range(&entries).len(), entries.len()));
        let (byte_count, entry_count) =
            sizes.fold((0, 0), |total, size| (total.0 + size.0, total.1 + size.1));
        let mut output = DatumList {
            bytes: Vec::with_capacity(byte_count),
            end_offsets: Vec::with_capacity(entry_count),
        };
        parts.for_each(|(list, entries)| output.append_entries(list, entries));
        output
    }

    fn get_byte_range(&self, entries: &Range<usize>) -> Range<usize> {
        let [start, end] = [entries.start, entries.end]
            .map(|index| (index.checked_sub(1)).map_or(0, |last| self.end_offsets[last]));
        start..end
    }

    pub fn len(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        let start = index
            .checked_sub(1)
            .map_or(0, |last| self.end_offsets[last]);
        &self.bytes[start..self.end_offsets[index]]
    }

    /// Returns the bytes of all entries, and the offset in them at which each entry ends.
    pub fn get_buffers(&self) -> (&[u8], &[usize]) {
        (&self.bytes, &self.end_offsets)
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Appends `datum` and returns its index.
    #[inline]
    pub fn push(&mut self, datum: &[u8]) -> usize {
        self.push_with(|bytes| bytes.extend_from_slice(datum))
    }

    /// Appends the bytes that `append_bytes` adds to its argument, and returns their index.
    #[inline]
    pub fn push_with(&mut self, append_bytes: impl FnOnce(&mut Vec<u8>)) -> usize {
        append_bytes(&mut self.bytes);
        self.end_offsets.push(self.bytes.len());
        self.end_offsets.len() - 1
    }

    /// Appends all entries of `other`.
    pub fn append_list(&mut self, other: &DatumList) {
        self.append_entries(other, 0..other.len());
    }

    pub(crate) fn append_entries(&mut self, other: &DatumList, entries: Range<usize>) {
        let Range { start, end } = other.get_byte_range(&entries);
        let own_start = self.bytes.len();
        self.bytes.extend_from_slice(&other.bytes[start..end]);
        (self.end_offsets)
            .extend((other.end_offsets[entries].iter()).map(|end| end - start + own_start));
    }

    pub fn get_byte_size(&self) -> usize {
        self.bytes.capacity() + self.end_offsets.capacity() * size_of::<usize>()
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.end_offsets.shrink_to_fit();
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.end_offsets.is_sorted()
            && self.end_offsets.last().copied().unwrap_or(0) == self.bytes.len()
    }
}

/// A [`DatumList`] with an index from content to position.
#[derive(Clone, Debug, Default)]
pub struct Interner {
    list: DatumList,
    /// Each index with the short hash of its entry, so that growth reads no entry.
    indexes: HashTable<(u32, u32)>,
    hasher: RandomState,
}

impl Interner {
    /// Returns the index of `bytes`, which is appended if it is new.
    #[inline]
    pub fn intern(&mut self, bytes: &[u8]) -> usize {
        let Interner {
            list,
            indexes,
            hasher,
        } = self;
        let hash = hasher.hash_one(bytes) as u32;
        let entry = indexes.entry(
            widen_hash(hash),
            |&(index, _)| are_bytes_equal(list.get(index as usize), bytes),
            |&(_, hash)| widen_hash(hash),
        );
        match entry {
            Entry::Occupied(entry) => entry.get().0 as usize,
            Entry::Vacant(entry) => entry.insert((list.push(bytes) as u32, hash)).get().0 as usize,
        }
    }

    #[inline]
    pub fn find_index(&self, bytes: &[u8]) -> Option<usize> {
        let is_match =
            |&(index, _): &(u32, u32)| are_bytes_equal(self.list.get(index as usize), bytes);
        let hash = widen_hash(self.hasher.hash_one(bytes) as u32);
        Some(self.indexes.find(hash, is_match)?.0 as usize)
    }

    pub fn get_byte_size(&self) -> usize {
        self.list.get_byte_size() + self.indexes.allocation_size()
    }

    pub fn as_list(&self) -> &DatumList {
        &self.list
    }

    /// Appends `bytes` without a lookup. `intern` and `find_index` do not find this entry.
    pub(crate) fn push_unindexed(&mut self, bytes: &[u8]) -> usize {
        self.list.push(bytes)
    }

    /// Like `push_unindexed`, for consecutive entries of `other`.
    pub(crate) fn append_unindexed(&mut self, other: &DatumList, entries: Range<usize>) {
        self.list.append_entries(other, entries);
    }

    /// Avoids growing the index up to `entry_count` entries.
    pub fn reserve(&mut self, entry_count: usize) {
        let additional_count = entry_count.saturating_sub(self.indexes.len());
        (self.indexes).reserve(additional_count, |&(_, hash)| widen_hash(hash));
    }

    pub(crate) fn into_list(self) -> DatumList {
        self.list
    }
}

/// Compares 4 to 16 bytes by two loads that may overlap, which is faster than a call of `memcmp`.
#[inline(always)]
fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn are_ends_equal<const LENGTH: usize>(left: &[u8], right: &[u8]) -> bool {
        left.first_chunk::<LENGTH>() == right.first_chunk()
            && left.last_chunk::<LENGTH>() == right.last_chunk()
    }
    match left.len() {
        length if length != right.len() => false,
        4..8 => are_ends_equal::<4>(left, right),
        8..=16 => are_ends_equal::<8>(left, right),
        _ => left == right,
    }
}

/// The table takes its buckets from the low bits and its tags from the high bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
