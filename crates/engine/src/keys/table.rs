//! A hash table from fixed-width keys to consecutive indexes.
//!
//! It is not a library table because it works on batches: it hashes all keys first, and then
//! prefetches the slots of later keys while it probes.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;

use crate::kernels::prefetch;

/// Marks an empty slot.
const NO_INDEX: u32 = u32::MAX;

/// 2^64 divided by the golden ratio, which spreads any arithmetic sequence over the high bits.
pub const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

const PREFETCH_DISTANCE: usize = 16;

/// Uses linear probing, and is at most half full.
#[derive(Debug)]
pub struct KeyTable {
    width: usize,
    len: usize,
    /// The keys in index order, each `width` words long.
    words: Vec<i64>,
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

/// Some keys, with the words of each key adjacent.
#[derive(Debug, Default)]
pub struct KeyList {
    pub len: usize,
    pub words: Vec<i64>,
}

impl KeyList {
    /// Appends a key for each of `rows`, taking one word from each of `columns`.
    pub fn append_rows(&mut self, columns: &[&[i64]], rows: &[u32]) {
        let start = self.words.len();
        self.len += rows.len();
        self.words.resize(start + rows.len() * columns.len(), 0);
        for (offset, column) in columns.iter().enumerate() {
            for (key, &row) in self.words[start..]
                .chunks_exact_mut(columns.len())
                .zip(rows)
            {
                key[offset] = column[row as usize];
            }
        }
    }
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable {
            width,
            len: 0,
            words: Vec::new(),
            slots: vec![EMPTY_SLOT],
            seed: RandomState::default().hash_one(width),
        }
    }

    pub fn get_len(&self) -> usize {
        self.len
    }

    pub fn get_byte_size(&self) -> usize {
        self.words.capacity() * 8 + self.slots.len() * size_of::<Slot>()
    }

    /// Returns the index of each key. Each new key gets the next index.
    pub fn insert_keys(&mut self, keys: &KeyList) -> Vec<u32> {
        self.reserve(self.len + keys.len);
        let hashes = self.hash_keys(keys);
        let insert_key = |position: usize| {
            let (slot_index, key) = self.probe(keys, &hashes, position);
            let slot = &mut self.slots[slot_index];
            if slot.index == NO_INDEX {
                *slot = Slot {
                    hash: hashes[position],
                    index: self.len as u32,
                };
                self.len += 1;
                key.iter().for_each(|&word| self.words.push(word));
            }
            slot.index
        };
        (0..keys.len).map(insert_key).collect()
    }

    /// Returns the slot that holds or would hold the key at `position`, and that key.
    #[inline(always)]
    fn probe<'k>(&self, keys: &'k KeyList, hashes: &[u32], position: usize) -> (usize, &'k [i64]) {
        let (width, mask) = (self.width, self.slots.len() - 1);
        if let Some(&later_hash) = hashes.get(position + PREFETCH_DISTANCE) {
            prefetch(&self.slots[later_hash as usize & mask]);
        }
        let (hash, key) = (hashes[position], &keys.words[position * width..][..width]);
        let mut slot_index = hash as usize & mask;
        loop {
            let slot = self.slots[slot_index];
            let get_stored_key = || &self.words[slot.index as usize * width..];
            if slot.index == NO_INDEX
                || (slot.hash == hash
                    && get_stored_key()
                        .iter()
                        .zip(key)
                        .all(|(left, right)| left == right))
            {
                return (slot_index, key);
            }
            slot_index = (slot_index + 1) & mask;
        }
    }

    fn hash_keys(&self, keys: &KeyList) -> Vec<u32> {
        let mix = |hash: u64, &word: &i64| {
            let product = u128::from(hash ^ word as u64) * u128::from(HASH_MULTIPLIER);
            product as u64 ^ (product >> 64) as u64
        };
        let hash_key = |position: usize| {
            let hash = keys.words[position * self.width..][..self.width]
                .iter()
                .fold(self.seed, mix);
            (hash.wrapping_mul(HASH_MULTIPLIER) >> 32) as u32
        };
        (0..keys.len).map(hash_key).collect()
    }

    fn reserve(&mut self, key_count: usize) {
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
}
