//! A hash table from fixed-width keys to consecutive indexes.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

#[derive(Debug)]
pub struct KeyTable {
    width: usize,
    /// The keys in index order, each `width` words long.
    words: Vec<i64>,
    slots: HashTable<Slot>,
    hasher: RandomState,
}

/// The stored hash makes growth independent of the keys, and rejects most false matches.
#[derive(Clone, Copy, Debug)]
struct Slot {
    hash: u32,
    index: u32,
}

impl KeyTable {
    pub fn with_capacity(width: usize, key_count: usize) -> KeyTable {
        KeyTable {
            width,
            words: Vec::with_capacity(width * key_count),
            slots: HashTable::with_capacity(key_count),
            hasher: RandomState::default(),
        }
    }

    pub fn get_len(&self) -> usize {
        self.slots.len()
    }

    pub fn get_byte_size(&self) -> usize {
        self.words.capacity() * 8 + self.slots.allocation_size()
    }

    /// Returns the index of `key`. A new key gets the next index.
    #[inline]
    pub fn insert(&mut self, key: &[i64]) -> u32 {
        let (hash, index) = (self.hash_key(key), self.slots.len() as u32);
        let is_match = |slot: &Slot| slot.hash == hash && is_key_at(&self.words, slot.index, key);
        match self
            .slots
            .entry(widen_hash(hash), is_match, |slot| widen_hash(slot.hash))
        {
            Entry::Occupied(entry) => entry.get().index,
            Entry::Vacant(entry) => {
                entry.insert(Slot { hash, index });
                self.words.extend(key.iter().copied());
                index
            }
        }
    }

    #[inline]
    pub fn find_index(&self, key: &[i64]) -> Option<u32> {
        let hash = self.hash_key(key);
        let is_match = |slot: &Slot| slot.hash == hash && is_key_at(&self.words, slot.index, key);
        Some(self.slots.find(widen_hash(hash), is_match)?.index)
    }

    #[inline]
    fn hash_key(&self, key: &[i64]) -> u32 {
        debug_assert_eq!(key.len(), self.width);
        let mut hasher = self.hasher.build_hasher();
        key.iter().for_each(|&word| hasher.write_i64(word));
        let hash = hasher.finish();
        (hash ^ hash >> 32) as u32
    }
}

#[inline]
fn is_key_at(words: &[i64], index: u32, key: &[i64]) -> bool {
    words[index as usize * key.len()..]
        .iter()
        .zip(key)
        .all(|(stored, word)| stored == word)
}

/// The table takes its bucket from the low bits and its tag from the high bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
