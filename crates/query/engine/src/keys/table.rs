//! A hash table from fixed-width keys to consecutive indexes.
//!
//! It is not a library table because it works on batches: it hashes all keys in vector passes, and
//! then prefetches the slots of later keys while it probes.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use lakeshared_expression::kernels::{prefetch, zip_values};

/// Marks an empty slot.
const NO_INDEX: u32 = u32::MAX;

/// 2^64 divided by the golden ratio, which spreads any arithmetic sequence over the high bits.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

const PREFETCH_DISTANCE: usize = 16;
/// More words than this exceed the second cache level, so a probe also prefetches its stored key.
const MAX_CACHED_WORD_COUNT: usize = 1 << 15;

/// Mixes each of `words` into its hash. The high bits are the best.
pub fn mix_words(hashes: &[u64], words: &[i64]) -> Vec<u64> {
    zip_values(hashes, words, |hash, word| {
        let product = (hash ^ word as u64).wrapping_mul(HASH_MULTIPLIER);
        (product ^ product >> 32).wrapping_mul(HASH_MULTIPLIER)
    })
}

/// Uses linear probing, and is at most half full.
#[derive(Debug)]
pub struct KeyTable {
    len: usize,
    /// The keys in index order, with the words of each key adjacent.
    words: Vec<i64>,
    /// The keys from `append_new_keys` that follow those of `words`, with one vector for each word.
    unindexed_columns: Vec<Vec<i64>>,
    /// The length is a power of two.
    slots: Vec<Slot>,
    /// Random, so that neither the data nor a partitioning by hash can cause systematic collisions.
    seed: u64,
}

/// The stored hash makes growth independent of the keys, and rejects most false matches.
#[derive(Clone, Copy, Debug)]
struct Slot {
    hash: u32,
    index: u32,
}

const EMPTY_SLOT: Slot = Slot {
    hash: 0,
    index: NO_INDEX,
};

impl Default for KeyTable {
    fn default() -> KeyTable {
        KeyTable::new()
    }
}

impl KeyTable {
    pub fn new() -> KeyTable {
        KeyTable {
            len: 0,
            words: Vec::new(),
            unindexed_columns: Vec::new(),
            slots: vec![EMPTY_SLOT],
            seed: RandomState::default().hash_one(0),
        }
    }

    pub fn get_len(&self) -> usize {
        self.len + self.unindexed_columns.first().map_or(0, Vec::len)
    }

    pub fn get_byte_size(&self) -> usize {
        let unindexed_count: usize = self.unindexed_columns.iter().map(Vec::capacity).sum();
        (self.words.capacity() + unindexed_count) * 8 + self.slots.len() * size_of::<Slot>()
    }

    /// Each of `columns` has one word of each of `key_count` keys, and every call has as many
    /// columns. Returns the index of each key, and the positions of the keys that got new indexes.
    pub fn insert_keys(&mut self, columns: &[&[i64]], key_count: usize) -> (Vec<u32>, Vec<u32>) {
        let unindexed_columns = std::mem::take(&mut self.unindexed_columns);
        if let Some(words) = unindexed_columns.first() {
            self.insert_keys(
                &Vec::from_iter(unindexed_columns.iter().map(Vec::as_slice)),
                words.len(),
            );
        }
        self.reserve(self.len + key_count);
        let seeds = vec![self.seed; key_count];
        let hashes = (columns.iter()).fold(seeds, |hashes, words| mix_words(&hashes, words));
        // Each arm unrolls the loops over the columns.
        match *columns {
            [first, second] => self.probe_keys(&[first, second], &hashes),
            [first, second, third] => self.probe_keys(&[first, second, third], &hashes),
            _ => self.probe_keys(columns, &hashes),
        }
    }

    /// Like `insert_keys`, for keys that differ from each other and from all earlier ones. They are
    /// hashed only if `insert_keys` follows.
    pub fn append_new_keys(
        &mut self,
        columns: &[&[i64]],
        key_count: usize,
    ) -> (Vec<u32>, Vec<u32>) {
        let (first_index, key_count) = (self.get_len() as u32, key_count as u32);
        self.unindexed_columns.resize(columns.len(), Vec::new());
        for (words, column) in self.unindexed_columns.iter_mut().zip(columns) {
            words.extend_from_slice(column);
        }
        (
            (first_index..first_index + key_count).collect(),
            (0..key_count).collect(),
        )
    }

    /// Makes room for `key_count` keys in total.
    pub fn reserve(&mut self, key_count: usize) {
        let slot_count = (key_count * 2).next_power_of_two();
        if slot_count <= self.slots.len() {
            return;
        }
        let mut old_slots = std::mem::replace(&mut self.slots, vec![EMPTY_SLOT; slot_count]);
        // Removing the empty slots without a branch avoids a misprediction for every other slot.
        let mut used_count = 0;
        for index in 0..old_slots.len() {
            let slot = old_slots[index];
            old_slots[used_count] = slot;
            used_count += usize::from(slot.index != NO_INDEX);
        }
        for &slot in &old_slots[..used_count] {
            let mut slot_index = slot.hash as usize & (slot_count - 1);
            while self.slots[slot_index].index != NO_INDEX {
                slot_index = (slot_index + 1) & (slot_count - 1);
            }
            self.slots[slot_index] = slot;
        }
    }

    #[inline(always)]
    fn probe_keys(&mut self, columns: &[&[i64]], hashes: &[u64]) -> (Vec<u32>, Vec<u32>) {
        let (width, key_count, first_index) = (columns.len(), hashes.len(), self.len);
        self.words.resize((first_index + key_count) * width, 0);
        let (words, slots) = (self.words.as_mut_slice(), self.slots.as_mut_slice());
        let (mask, mut len) = (slots.len() - 1, first_index);
        let is_large = first_index * width > MAX_CACHED_WORD_COUNT;
        let (mut indexes, mut new_positions) = (vec![0; key_count], vec![0; key_count]);
        for (position, index) in indexes.iter_mut().enumerate() {
            if let Some(&later_hash) = hashes.get(position + 2 * PREFETCH_DISTANCE) {
                prefetch(&slots[(later_hash >> 32) as usize & mask]);
            }
            if is_large && let Some(&later_hash) = hashes.get(position + PREFETCH_DISTANCE) {
                let [first, second] =
                    [0, 1].map(|step| slots[((later_hash >> 32) as usize + step) & mask]);
                let is_first = first.hash == (later_hash >> 32) as u32;
                let index = std::hint::select_unpredictable(is_first, first.index, second.index);
                let start = (index as usize).min(len) * width;
                if let Some(key @ [first_word, ..]) = words.get(start..start + width) {
                    prefetch(first_word);
                    prefetch(&key[width - 1]);
                }
            }
            // The key is stored as if it were new, which saves a branch that is hard to predict.
            for (word, column) in words[len * width..][..width].iter_mut().zip(columns) {
                *word = column[position];
            }
            new_positions[len - first_index] = position as u32;
            let hash = (hashes[position] >> 32) as u32;
            let mut slot_index = hash as usize & mask;
            *index = loop {
                let slot = slots[slot_index];
                let is_empty = slot.index == NO_INDEX;
                if is_empty | (slot.hash == hash) {
                    let candidate =
                        std::hint::select_unpredictable(is_empty, len as u32, slot.index);
                    let stored_key = &words[candidate as usize * width..][..width];
                    if (stored_key.iter().zip(columns))
                        .all(|(&word, column)| word == column[position])
                    {
                        slots[slot_index] = Slot {
                            hash,
                            index: candidate,
                        };
                        len += usize::from(is_empty);
                        break candidate;
                    }
                }
                slot_index = (slot_index + 1) & mask;
            };
        }
        self.len = len;
        self.words.truncate(len * width);
        new_positions.truncate(len - first_index);
        (indexes, new_positions)
    }
}
