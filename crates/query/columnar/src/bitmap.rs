//! A bit for each row.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Bit `i` is bit `i % 64` of word `i / 64`. Bits at and beyond `len` are always zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bitmap {
    #[serde(with = "crate::raw_vec")]
    words: Vec<u64>,
    len: usize,
}

impl Bitmap {
    /// Creates `len` bits that all equal `value`.
    pub fn new(len: usize, value: bool) -> Bitmap {
        let word = if value { u64::MAX } else { 0 };
        Bitmap::from_words(vec![word; len.div_ceil(64)], len)
    }

    /// Truncates or zero-extends `words` to `len` bits.
    pub fn from_words(mut words: Vec<u64>, len: usize) -> Bitmap {
        words.resize(len.div_ceil(64), 0);
        if !len.is_multiple_of(64) {
            words[len / 64] &= (1 << (len % 64)) - 1;
        }
        Bitmap { words, len }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn as_words(&self) -> &[u64] {
        &self.words
    }

    /// The caller must leave the bits at and beyond `len` zero.
    pub fn as_words_mut(&mut self) -> &mut [u64] {
        &mut self.words
    }

    #[inline]
    pub fn get(&self, index: usize) -> bool {
        debug_assert!(index < self.len);
        self.words[index / 64] >> (index % 64) & 1 != 0
    }

    #[inline]
    pub fn set(&mut self, index: usize, value: bool) {
        assert!(index < self.len);
        let word = &mut self.words[index / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(value) << (index % 64);
    }

    #[inline]
    pub fn push(&mut self, value: bool) {
        if self.len.is_multiple_of(64) {
            self.words.push(0);
        }
        self.words[self.len / 64] |= u64::from(value) << (self.len % 64);
        self.len += 1;
    }

    pub fn count_ones(&self) -> usize {
        count_ones(&self.words)
    }

    pub fn has_ones(&self) -> bool {
        self.words.iter().any(|&word| word != 0)
    }

    pub fn has_zeros(&self) -> bool {
        self.count_ones() != self.len
    }

    /// Returns the indexes of the set bits in ascending order.
    pub fn iter_ones(&self) -> impl Iterator<Item = usize> + '_ {
        let mut words = self.words.iter();
        let mut word = 0u64;
        let mut end_index = 0;
        std::iter::from_fn(move || {
            while word == 0 {
                word = *words.next()?;
                end_index += 64;
            }
            let index = end_index - 64 + word.trailing_zeros() as usize;
            word &= word - 1;
            Some(index)
        })
    }

    /// Returns the indexes of the bits that differ from `other`. It is fast if there are few.
    pub fn find_differences(&self, other: &Bitmap) -> Vec<u32> {
        const STEP: usize = 8;
        assert_eq!(self.len, other.len);
        let mut indexes = Vec::new();
        let steps = self.words.chunks(STEP).zip(other.words.chunks(STEP));
        for (step_index, (left, right)) in steps.enumerate() {
            let differences = || left.iter().zip(right).map(|(left, right)| left ^ right);
            if differences().fold(0, |union, word| union | word) == 0 {
                continue;
            }
            for (offset, mut word) in differences().enumerate() {
                while word != 0 {
                    indexes
                        .push(((step_index * STEP + offset) * 64) as u32 + word.trailing_zeros());
                    word &= word - 1;
                }
            }
        }
        indexes
    }

    /// Copies the bits in `range`, which must start at a multiple of 64.
    pub fn copy_range(&self, range: Range<usize>) -> Bitmap {
        assert!(range.start.is_multiple_of(64) && range.end <= self.len);
        let words = &self.words[range.start / 64..range.end.div_ceil(64)];
        Bitmap::from_words(words.to_vec(), range.len())
    }

    /// Returns the bits at `indexes`.
    pub fn gather(&self, indexes: &[u32]) -> Bitmap {
        Bitmap::from_words(
            gather_bits(bytemuck::cast_slice(&self.words), indexes),
            indexes.len(),
        )
    }

    /// Keeps the bits that are also set in `other`.
    pub fn intersect(&mut self, other: &Bitmap) {
        self.combine(other, |left, right| left & right);
    }

    /// Sets the bits that are set in `other`.
    pub fn unite(&mut self, other: &Bitmap) {
        self.combine(other, |left, right| left | right);
    }

    /// Clears the bits that are set in `other`.
    pub fn subtract(&mut self, other: &Bitmap) {
        self.combine(other, |left, right| left & !right);
    }

    pub fn get_byte_size(&self) -> usize {
        self.words.capacity() * 8
    }

    /// Checks the invariant after deserialization.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.words.len() == self.len.div_ceil(64)
            && (self.len.is_multiple_of(64) || self.words[self.len / 64] >> (self.len % 64) == 0)
    }

    #[inline]
    fn combine(&mut self, other: &Bitmap, operation: impl Fn(u64, u64) -> u64) {
        assert_eq!(self.len, other.len);
        for (left, &right) in self.words.iter_mut().zip(&other.words) {
            *left = operation(*left, right);
        }
    }
}

impl FromIterator<bool> for Bitmap {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Bitmap {
        let mut bitmap = Bitmap::default();
        bits.into_iter().for_each(|bit| bitmap.push(bit));
        bitmap
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+bmi2", "x86_64+avx2+bmi2"))]
fn gather_bits(half_words: &[u32], indexes: &[u32]) -> Vec<u64> {
    let mut words = vec![0; indexes.len().div_ceil(64)];
    let Some(last_index) = half_words.len().checked_sub(1) else {
        return words;
    };
    let outputs: &mut [u32] = bytemuck::cast_slice_mut(&mut words);
    for (output, indexes) in outputs.iter_mut().zip(indexes.chunks(32)) {
        let mut bits = 0;
        for (bit, &index) in indexes.iter().enumerate() {
            let half_word = half_words[(index as usize / 32).min(last_index)];
            bits |= (half_word >> (index % 32) & 1) << bit;
        }
        *output = bits;
    }
    words
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vpopcntdq+popcnt", "x86_64+popcnt"))]
fn count_ones(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}
