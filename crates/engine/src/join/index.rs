//! Maps the distinct 64-bit keys of a build side to consecutive slots.

use lakeshared_columnar::{Bitmap, Bounds};

use super::blocks::{Block, GROUP_LEN, test_blocks};
use crate::kernels::{build_mask, collect_indexes, fill_masked, map_values, prefetch};

/// A ranked block covers `2^RANKED_BLOCK_SHIFT` consecutive key values.
pub const RANKED_BLOCK_SHIFT: u32 = 5;

/// The number of hashes that are compared at once.
pub const SEARCH_WINDOW_LEN: usize = 4;
/// A longer bucket gets a binary search.
const MAX_SEARCH_WINDOW_COUNT: usize = 3;
const PREFETCH_DISTANCE: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Every value within the bounds is a key, and its slot is its offset from the minimum.
    Consecutive,
    /// A block has one bit for each value. The slot of a key is the number of smaller keys.
    Ranked,
    /// A block is the bucket of the hashes with the same `hash >> block_shift`, and its bits are a
    /// Bloom filter over them. The slot of a key is the number of smaller hashes.
    Hashed { block_shift: u32 },
}

pub struct KeyIndex {
    pub layout: Layout,
    pub bounds: Bounds,
    pub key_count: usize,
    /// The last block has no bits, and represents all keys outside the bounds.
    pub blocks: Vec<Block>,
    /// For `Hashed`, the ascending hashes of the slots' keys, and `SEARCH_WINDOW_LEN` maximal ones.
    pub hashes: Vec<u64>,
}

/// A bijection, so equal hashes prove equal keys.
#[inline(always)]
pub fn hash_key(key: i64) -> u64 {
    let product = (key as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (product ^ product >> 32).wrapping_mul(0xa076_1d64_78bd_642f)
}

#[inline(always)]
pub fn get_bloom_bits(hash: u64) -> Block {
    1 << (hash >> 20 & 31) | 1 << (hash >> 25 & 31)
}

#[inline(always)]
fn has_bloom_bits(hash: u64, block: Block) -> bool {
    get_bloom_bits(hash) & !block == 0
}

/// Returns the number of keys in a ranked index whose offset is below `offset`.
#[inline(always)]
pub fn get_rank(blocks: &[Block], offset: u64) -> u32 {
    rank_in_block(offset, get_block(blocks, offset >> RANKED_BLOCK_SHIFT))
}

#[inline(always)]
fn has_offset(offset: u64, block: Block) -> bool {
    block >> (offset & 31) & 1 != 0
}

#[inline(always)]
fn rank_in_block(offset: u64, block: Block) -> u32 {
    (block >> 32) as u32 + (block as u32 & !(u32::MAX << (offset & 31))).count_ones()
}

#[inline(always)]
fn get_block(blocks: &[Block], block_index: u64) -> Block {
    match blocks.len().checked_sub(1) {
        Some(last_index) => blocks[(block_index as usize).min(last_index)],
        None => 0,
    }
}

impl KeyIndex {
    pub fn get_byte_size(&self) -> usize {
        (self.blocks.len() + self.hashes.len()) * size_of::<u64>()
    }

    /// Returns the fraction of the values in `bounds` that are keys. It is zero only if none is.
    pub fn compute_density(&self, bounds: Bounds) -> f64 {
        let (min, max) = (
            bounds.min.max(self.bounds.min),
            bounds.max.min(self.bounds.max),
        );
        if min > max {
            return 0.0;
        }
        let count_values = |bounds: Bounds| bounds.get_span() as f64 + 1.0;
        let key_count = if self.layout == Layout::Ranked {
            let [start, last] = [min, max].map(|key| key.abs_diff(self.bounds.min));
            f64::from(get_rank(&self.blocks, last + 1) - get_rank(&self.blocks, start))
        } else {
            self.key_count as f64 * count_values(Bounds::new(min, max)) / count_values(self.bounds)
        };
        key_count / count_values(bounds)
    }

    /// Returns the positions of `values` whose key is present. `Hashed` adds about 2% of the others.
    pub fn test_keys<T: Copy>(&self, values: &[T], get_key: impl Fn(T) -> i64 + Copy) -> Bitmap {
        let (blocks, min) = (self.blocks.as_slice(), self.bounds.min);
        let get_offset = move |value| get_key(value).wrapping_sub(min) as u64;
        match self.layout {
            Layout::Consecutive => {
                let key_count = self.key_count as u64;
                build_mask(values, move |value| get_offset(value) < key_count)
            }
            Layout::Ranked => test_blocks(
                (blocks, RANKED_BLOCK_SHIFT),
                values,
                get_offset,
                has_offset,
                |_, _| {},
            ),
            Layout::Hashed { block_shift } => test_blocks(
                (blocks, block_shift),
                values,
                move |value| hash_key(get_key(value)),
                has_bloom_bits,
                |_, _| {},
            ),
        }
    }

    /// Removes the rows whose key is absent from `rows`.
    pub fn retain_matches(&self, keys: &[i64], rows: &mut Bitmap) {
        match self.layout {
            Layout::Hashed { .. } => drop(self.find_slots(keys, rows)),
            _ => rows.intersect(&self.test_keys(keys, |key| key)),
        }
    }

    /// Like `retain_matches`, and returns the slot of each remaining row. Other rows get zero.
    pub fn find_slots(&self, keys: &[i64], rows: &mut Bitmap) -> Vec<u32> {
        let min = self.bounds.min;
        let mut slots = match self.layout {
            Layout::Hashed { block_shift } => return self.search_buckets(block_shift, keys, rows),
            Layout::Ranked => self.rank_keys(keys, rows),
            Layout::Consecutive => {
                rows.intersect(&self.test_keys(keys, |key| key));
                map_values(keys, move |key| key.wrapping_sub(min) as u32)
            }
        };
        fill_masked(&mut slots, rows, false, 0);
        slots
    }

    fn rank_keys(&self, keys: &[i64], rows: &mut Bitmap) -> Vec<u32> {
        let min = self.bounds.min;
        let mut slots = Vec::with_capacity(keys.len() + GROUP_LEN);
        rows.intersect(&test_blocks(
            (&self.blocks, RANKED_BLOCK_SHIFT),
            keys,
            move |key| key.wrapping_sub(min) as u64,
            has_offset,
            #[inline(always)]
            |offsets, blocks| {
                let mut ranks = [0; GROUP_LEN];
                for index in 0..GROUP_LEN {
                    ranks[index] = rank_in_block(offsets[index], blocks[index]);
                }
                slots.extend_from_slice(&ranks);
            },
        ));
        slots.truncate(keys.len());
        slots
    }

    fn search_buckets(&self, block_shift: u32, keys: &[i64], rows: &mut Bitmap) -> Vec<u32> {
        let mut starts = Vec::with_capacity(keys.len() + GROUP_LEN);
        rows.intersect(&test_blocks(
            (&self.blocks, block_shift),
            keys,
            hash_key,
            has_bloom_bits,
            #[inline(always)]
            |_, blocks| starts.extend_from_slice(&blocks.map(|block| (block >> 32) as u32)),
        ));
        let (hashes, positions) = (self.hashes.as_slice(), collect_indexes(rows));
        let mut slots = vec![0; keys.len()];
        for (index, &row) in positions.iter().enumerate() {
            if let Some(&later_row) = positions.get(index + PREFETCH_DISTANCE) {
                let start = starts[later_row as usize] as usize;
                prefetch(&hashes[start]);
                prefetch(&hashes[start + SEARCH_WINDOW_LEN - 1]);
            }
            let (row, hash) = (row as usize, hash_key(keys[row as usize]));
            let slot = find_lower_bound(hashes, starts[row] as usize, hash);
            if hashes[slot] == hash && slot < self.key_count {
                slots[row] = slot as u32;
            } else {
                rows.set(row, false);
            }
        }
        slots
    }
}

/// Returns the first position from `start` on whose hash is at least `hash`. Most buckets fit in
/// one window, which needs no unpredictable branch.
#[inline(always)]
fn find_lower_bound(hashes: &[u64], start: usize, hash: u64) -> usize {
    let count_smaller = |start: usize| {
        let window = &hashes[start..start + SEARCH_WINDOW_LEN];
        window.iter().filter(|&&other| other < hash).count()
    };
    let mut position = start;
    for _ in 0..MAX_SEARCH_WINDOW_COUNT {
        let smaller_count = count_smaller(position);
        position += smaller_count;
        if smaller_count < SEARCH_WINDOW_LEN {
            return position;
        }
    }
    position + hashes[position..].partition_point(|&other| other < hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_bound_is_found_in_a_bucket_of_any_length() {
        let mut hashes: Vec<u64> = (0..40).map(|index| index * 2).collect();
        hashes.extend([u64::MAX; SEARCH_WINDOW_LEN]);
        for hash in (0..82).chain([u64::MAX]) {
            let expected = hashes.partition_point(|&other| other < hash);
            for start in 0..=expected {
                assert_eq!(find_lower_bound(&hashes, start, hash), expected);
            }
        }
    }
}
