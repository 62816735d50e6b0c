//! Row positions, and sets of them.

use std::collections::BTreeMap;
use std::ops::Range;

use lakeshared_columnar::{Bitmap, MAX_SEGMENT_ROW_COUNT};

use super::segment::SegmentId;

const WORDS_PER_SEGMENT: u64 = MAX_SEGMENT_ROW_COUNT as u64 / 64;

/// A segment and a row in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowId(u64);

impl RowId {
    pub fn new(segment: SegmentId, row: usize) -> RowId {
        RowId(segment.0 * MAX_SEGMENT_ROW_COUNT as u64 + row as u64)
    }

    pub fn split(self) -> (SegmentId, usize) {
        let rows_per_segment = MAX_SEGMENT_ROW_COUNT as u64;
        (
            SegmentId(self.0 / rows_per_segment),
            (self.0 % rows_per_segment) as usize,
        )
    }
}

/// Rows of a segment that share one word of its bitmaps.
#[derive(Clone, Copy)]
pub struct RowWord {
    pub index: u16,
    pub mask: u64,
}

impl RowWord {
    pub fn from_row(row: usize) -> RowWord {
        RowWord {
            index: (row / 64) as u16,
            mask: 1 << (row % 64),
        }
    }

    pub fn list_rows(self) -> impl Iterator<Item = usize> {
        list_set_bits(self.mask).map(move |bit| usize::from(self.index) * 64 + bit as usize)
    }
}

pub fn list_set_bits(mut mask: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(bit)
    })
}

/// A sparse bitmap. One row needs no allocation, and every row of a table takes a few bits each.
#[derive(Default)]
pub struct RowSet {
    /// The key and bits of the word that was changed last. `words` can have other bits of it.
    last_word: (u64, u64),
    words: BTreeMap<u64, u64>,
}

impl RowSet {
    pub fn insert(&mut self, row_id: RowId) {
        let key = row_id.0 / 64;
        if key != self.last_word.0 {
            self.flush_last_word();
            self.last_word.0 = key;
        }
        self.last_word.1 |= 1 << (row_id.0 % 64);
    }

    /// Takes time in proportion to this set, not to `other`.
    pub fn remove_set(&mut self, other: &RowSet) {
        self.remove_masks(0..u64::MAX, |key| {
            let (last_key, last_mask) = other.last_word;
            other.words.get(&key).unwrap_or(&0) | if key == last_key { last_mask } else { 0 }
        });
    }

    pub fn remove_rows(&mut self, segment: SegmentId, rows: &Bitmap) {
        let first_key = segment.0 * WORDS_PER_SEGMENT;
        let get_mask = |key| rows.as_words()[(key - first_key) as usize];
        self.remove_masks(first_key..first_key + WORDS_PER_SEGMENT, get_mask);
    }

    fn remove_masks(&mut self, keys: Range<u64>, get_mask: impl Fn(u64) -> u64) {
        if keys.contains(&self.last_word.0) {
            self.last_word.1 &= !get_mask(self.last_word.0);
        }
        let empty_words = self.words.extract_if(keys, |&key, mask| {
            *mask &= !get_mask(key);
            *mask == 0
        });
        empty_words.for_each(drop);
    }

    /// A word can appear twice.
    pub fn list_words(&self) -> impl Iterator<Item = (SegmentId, RowWord)> {
        let words = self.words.iter().map(|(&key, &mask)| (key, mask));
        (words.chain([self.last_word]))
            .filter(|&(_, mask)| mask != 0)
            .map(split_word)
    }

    /// Removes and returns the rows of `segment`.
    pub fn take_segment(&mut self, segment: SegmentId) -> Vec<RowWord> {
        let keys = segment.0 * WORDS_PER_SEGMENT..(segment.0 + 1) * WORDS_PER_SEGMENT;
        if keys.contains(&self.last_word.0) {
            self.flush_last_word();
        }
        let words = self.words.extract_if(keys, |_, _| true);
        words.map(|word| split_word(word).1).collect()
    }

    pub fn get_byte_size(&self) -> usize {
        // B-tree nodes are about half full after insertions in order.
        self.words.len() * 2 * size_of::<(u64, u64)>()
    }

    fn flush_last_word(&mut self) {
        let mask = std::mem::take(&mut self.last_word.1);
        if mask != 0 {
            *self.words.entry(self.last_word.0).or_default() |= mask;
        }
    }
}

fn split_word((key, mask): (u64, u64)) -> (SegmentId, RowWord) {
    let index = (key % WORDS_PER_SEGMENT) as u16;
    (SegmentId(key / WORDS_PER_SEGMENT), RowWord { index, mask })
}
