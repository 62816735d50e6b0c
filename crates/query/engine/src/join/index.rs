//! Maps the distinct 64-bit keys of a build side to consecutive slots.

use std::convert::identity;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_expression::kernels::{
    build_mask, collect_indexes, fill_masked, map_values, prefetch, run_vectorized,
};
use lakeshared_scheduler::ExecutionContext;

use super::blocks::{Block, RANKED_BLOCK_SHIFT, probe_blocks};
use super::parallel::{SLICE_LEN, compute_offsets, map_slices};
use crate::Result;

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

/// Returns the number of keys in a ranked index whose offset is below `offset`.
#[inline(always)]
pub fn get_rank(blocks: &[Block], offset: u64) -> u32 {
    let block = get_block(blocks, offset >> RANKED_BLOCK_SHIFT);
    rank_in_block(1 << (offset & 31), block as u32, (block >> 32) as u32)
}

#[inline(always)]
fn rank_in_block(key_bit: u32, block_bits: u32, block_rank: u32) -> u32 {
    block_rank.wrapping_add((block_bits & key_bit.wrapping_sub(1)).count_ones())
}

#[inline(always)]
fn get_block(blocks: &[Block], block_index: u64) -> Block {
    match blocks.len().checked_sub(1) {
        Some(last_index) => blocks[(block_index as usize).min(last_index)],
        None => 0,
    }
}

/// Completes `blocks`, which have only their presence bits. Returns the number of keys.
#[inline(always)]
pub fn add_ranks(blocks: &mut [Block]) -> usize {
    let mut key_count = 0;
    for block in blocks {
        let block_key_count = block.count_ones() as usize;
        *block |= (key_count as u64) << 32;
        key_count += block_key_count;
    }
    key_count
}

impl KeyIndex {
    /// The count excludes the empty last block.
    pub fn count_ranked_blocks(bounds: Bounds) -> usize {
        (bounds.get_span() >> RANKED_BLOCK_SHIFT) as usize + 1
    }

    pub fn from_presence_bits(
        bounds: Bounds,
        mut blocks: Vec<Block>,
        context: &ExecutionContext,
    ) -> Result<KeyIndex> {
        let (block_count, slices) = (blocks.len(), blocks.chunks_mut(SLICE_LEN));
        let key_counts = map_slices(context, slices, block_count, |_, blocks| {
            run_vectorized(
                #[inline(always)]
                || add_ranks(blocks),
            )
        })?;
        let slices = (SLICE_LEN, key_counts.as_slice());
        KeyIndex::from_slices(Layout::Ranked, bounds, blocks, slices, context)
    }

    /// The ranks of `blocks` restart after each `slice_len` blocks, which have `key_counts` keys.
    pub fn from_slices(
        mut layout: Layout,
        bounds: Bounds,
        mut blocks: Vec<Block>,
        (slice_len, key_counts): (usize, &[usize]),
        context: &ExecutionContext,
    ) -> Result<KeyIndex> {
        let first_slots = compute_offsets(key_counts.iter().copied());
        let key_count = first_slots[key_counts.len()] as usize;
        if layout == Layout::Ranked && key_count as u64 == bounds.get_span() + 1 {
            (layout, blocks) = (Layout::Consecutive, Vec::new());
        }
        let (block_count, slices) = (blocks.len(), blocks.chunks_mut(slice_len));
        map_slices(context, slices, block_count / 2, |index, blocks| {
            let first_slot = Block::from(first_slots[index]);
            (blocks.iter_mut()).for_each(|block| *block += first_slot << 32);
        })?;
        if let Some(last_block) = blocks.last_mut() {
            *last_block = (key_count as Block) << 32;
        }
        Ok(KeyIndex {
            layout,
            bounds,
            key_count,
            blocks,
            hashes: Vec::new(),
        })
    }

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

    /// Removes the `values` whose key is absent from `rows`. `Hashed` keeps about 2% of them.
    pub fn test_keys<T: Copy>(
        &self,
        values: &[T],
        get_key: impl Fn(T) -> i64 + Copy,
        rows: &mut Bitmap,
    ) {
        self.probe_keys::<false, T>(values, get_key, rows);
    }

    /// Removes the `values` whose key is absent from `rows`. With `finds_slots`, returns the slot of
    /// each remaining row, and zero for the others.
    pub fn find_matches<T: Copy>(
        &self,
        (values, get_key): (&[T], impl Fn(T) -> i64 + Copy),
        finds_slots: bool,
        rows: &mut Bitmap,
    ) -> Vec<u32> {
        let is_hashed = matches!(self.layout, Layout::Hashed { .. });
        if !finds_slots && !is_hashed {
            return self.probe_keys::<false, T>(values, get_key, rows);
        }
        let mut slots = self.probe_keys::<true, T>(values, get_key, rows);
        if is_hashed {
            return self.search_buckets(|row| get_key(values[row]), &slots, rows);
        }
        fill_masked(&mut slots, rows, false, 0);
        slots
    }

    pub fn find_slots(&self, keys: &[i64], rows: &mut Bitmap) -> Vec<u32> {
        self.find_matches((keys, identity), true, rows)
    }

    /// For `Hashed`, a returned slot is the first one of the key's bucket.
    fn probe_keys<const FINDS_SLOTS: bool, T: Copy>(
        &self,
        values: &[T],
        get_key: impl Fn(T) -> i64 + Copy,
        rows: &mut Bitmap,
    ) -> Vec<u32> {
        let (blocks, min, key_count) = (&self.blocks, self.bounds.min, self.key_count as u64);
        let get_offset = move |key: i64| key.wrapping_sub(min) as u64;
        match self.layout {
            Layout::Consecutive => {
                rows.intersect(&build_mask(values, move |value| {
                    get_offset(get_key(value)) < key_count
                }));
                let values = if FINDS_SLOTS { values } else { &[] };
                map_values(values, move |value| get_offset(get_key(value)) as u32)
            }
            Layout::Ranked => {
                let locate_key = move |value| {
                    let offset = get_offset(get_key(value)).min(u32::MAX.into()) as u32;
                    (offset >> RANKED_BLOCK_SHIFT, 1 << (offset & 31))
                };
                probe_blocks::<FINDS_SLOTS, T>(blocks, values, rows, locate_key, rank_in_block)
            }
            Layout::Hashed { block_shift } => {
                let locate_key = move |value| {
                    let hash = hash_key(get_key(value));
                    ((hash >> block_shift) as u32, get_bloom_bits(hash) as u32)
                };
                probe_blocks::<FINDS_SLOTS, T>(blocks, values, rows, locate_key, |_, _, rank| rank)
            }
        }
    }

    fn search_buckets(
        &self,
        get_key: impl Fn(usize) -> i64,
        starts: &[u32],
        rows: &mut Bitmap,
    ) -> Vec<u32> {
        let (hashes, positions) = (self.hashes.as_slice(), collect_indexes(rows));
        let mut slots = vec![0; rows.len()];
        for (index, &row) in positions.iter().enumerate() {
            if let Some(&later_row) = positions.get(index + PREFETCH_DISTANCE) {
                let start = starts[later_row as usize] as usize;
                prefetch(&hashes[start]);
                prefetch(&hashes[start + SEARCH_WINDOW_LEN - 1]);
            }
            let (row, hash) = (row as usize, hash_key(get_key(row as usize)));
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
