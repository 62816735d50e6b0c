//! Bit-packed sequences of unsigned integers.
//!
//! Each block stores the differences of its values from a line, which is level unless the block is
//! nearly sorted. Differences above 32 bits take two planes.

use std::borrow::Cow;

use bitpacking::{BitPacker, BitPacker8x};
use bytemuck::{Pod, Zeroable};
use num_integer::Integer;
use serde::{Deserialize, Serialize};

use crate::Bitmap;

const BLOCK_LENGTH: usize = BitPacker8x::BLOCK_LEN;
const SLOPE_FRACTION_BITS: u32 = 8;
/// Slopes and runs unpack more slowly, so they must save this many bits for each value.
const MIN_SAVED_BITS: usize = 2;

pub(super) trait Code: Pod + Into<u64> {
    fn from_low_bits(value: u64) -> Self;
}

macro_rules! implement_code {
    ($($name:ty)*) => {$(
        impl Code for $name {
            #[inline(always)]
            fn from_low_bits(value: u64) -> $name {
                value as $name
            }
        }
    )*};
}
implement_code!(u8 u16 u32 u64);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct BlockHeader {
    base: u64,
    slope: i64,
    bit_width: u8,
}

impl BlockHeader {
    #[inline(always)]
    fn fit_values(values: &[u64], slope: i64) -> BlockHeader {
        let (mut min, mut max) = (i64::MAX, i64::MIN);
        for (index, value) in values.iter().enumerate() {
            let difference = value.wrapping_sub(get_rise(slope, index)) as i64;
            (min, max) = (min.min(difference), max.max(difference));
        }
        BlockHeader {
            base: min as u64,
            slope,
            bit_width: (u64::BITS - max.abs_diff(min).leading_zeros()) as u8,
        }
    }

    fn get_plane_widths(self) -> [u8; 2] {
        [self.bit_width.min(32), self.bit_width.saturating_sub(32)]
    }
}

#[inline(always)]
fn get_rise(slope: i64, index: usize) -> u64 {
    (slope.wrapping_mul(index as i64) >> SLOPE_FRACTION_BITS) as u64
}

#[derive(Serialize, Deserialize)]
pub(super) struct PackedIntegers<'a> {
    /// The number of values in `blocks`.
    stored_count: usize,
    /// Each stored value is multiplied by it. Timestamps in whole seconds have 1,000,000.
    factor: u64,
    #[serde(borrow, with = "serde_bytes")]
    blocks: Cow<'a, [u8]>,
    /// If set, `blocks` has only the first value of each run of equal ones.
    run_starts: Option<Bitmap>,
}

impl PackedIntegers<'_> {
    pub(super) fn pack_values<T: Code>(values: &[T]) -> PackedIntegers<'static> {
        let mut values = Vec::from_iter(values.iter().map(|&value| value.into()));
        let factor = find_common_factor(&values);
        if factor > 1 {
            values.iter_mut().for_each(|value| *value /= factor);
        }
        let pack_values = |values: &[u64], run_starts| PackedIntegers {
            stored_count: values.len(),
            factor,
            blocks: pack_blocks(values).into(),
            run_starts,
        };
        let (packed, run_starts) = (pack_values(&values, None), find_run_starts(&values));
        let overhead_bytes = values.len() * (1 + MIN_SAVED_BITS) / 8;
        if run_starts.count_ones() > values.len() / 2 || packed.blocks.len() <= overhead_bytes {
            return packed;
        }
        let run_values = Vec::from_iter(run_starts.iter_ones().map(|index| values[index]));
        let runs = pack_values(&run_values, Some(run_starts));
        match runs.blocks.len() + overhead_bytes < packed.blocks.len() {
            true => runs,
            false => packed,
        }
    }

    /// Returns `None` if the encoding is malformed.
    pub(super) fn unpack_values<T: Code>(&self) -> Option<Vec<T>> {
        let max_count = self.blocks.len() / size_of::<BlockHeader>() * BLOCK_LENGTH;
        let mut values =
            (self.stored_count <= max_count).then(|| vec![T::zeroed(); self.stored_count])?;
        unpack_blocks(&self.blocks, self.factor, &mut values)?;
        let Some(run_starts) = &self.run_starts else {
            return Some(values);
        };
        let is_valid = run_starts.is_well_formed()
            && run_starts.count_ones() == values.len()
            && run_starts.iter_ones().next() == Some(0);
        is_valid.then(|| expand_runs(values, run_starts))
    }
}

fn find_common_factor(values: &[u64]) -> u64 {
    let mut factor = 0;
    for value in values {
        if factor == 1 {
            break;
        } else if !u64::is_multiple_of(*value, factor) {
            factor = value.gcd(&factor);
        }
    }
    factor.max(1)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn find_run_starts(values: &[u64]) -> Bitmap {
    let (mut words, mut previous_value) = (Vec::with_capacity(values.len().div_ceil(64)), None);
    for chunk in values.chunks(64) {
        let mut word = u64::from(chunk.first() != previous_value);
        for index in 1..chunk.len() {
            word |= u64::from(chunk[index] != chunk[index - 1]) << index;
        }
        words.push(word);
        previous_value = chunk.last();
    }
    Bitmap::from_words(words, values.len())
}

/// Each run fills a fixed number of bytes, and the next one overwrites the excess.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1"))]
fn expand_runs<T: Code>(run_values: Vec<T>, run_starts: &Bitmap) -> Vec<T> {
    let step = 64 / size_of::<T>();
    let mut values = vec![T::zeroed(); run_starts.len().next_multiple_of(64) + step];
    let mut run_count = 0;
    for (word_index, &word) in run_starts.as_words().iter().enumerate() {
        for first_bit in (0..64).step_by(step) {
            let window = &mut values[word_index * 64 + first_bit..][..2 * step];
            window[..step].fill(run_values[run_count.max(1) - 1]);
            let mut bits = word >> first_bit & u64::MAX >> (64 - step);
            while bits != 0 {
                window[bits.trailing_zeros() as usize % step..][..step].fill(run_values[run_count]);
                (run_count, bits) = (run_count + 1, bits & (bits - 1));
            }
        }
    }
    values.truncate(run_starts.len());
    values
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn pack_blocks(values: &[u64]) -> Vec<u8> {
    let (packer, mut output) = (BitPacker8x::new(), Vec::new());
    let mut buffer = [0; 4 * BLOCK_LENGTH];
    for block in values.chunks(BLOCK_LENGTH) {
        let rise = block[block.len() - 1].wrapping_sub(block[0]) << SLOPE_FRACTION_BITS;
        let level = BlockHeader::fit_values(block, 0);
        let sloped = BlockHeader::fit_values(block, rise as i64 / (block.len() as i64 - 1).max(1));
        let header = match sloped.bit_width + MIN_SAVED_BITS as u8 <= level.bit_width {
            true => sloped,
            false => level,
        };
        let mut planes = [[0; BLOCK_LENGTH]; 2];
        for (index, value) in block.iter().enumerate().take(BLOCK_LENGTH) {
            let line = header.base.wrapping_add(get_rise(header.slope, index));
            let difference = value.wrapping_sub(line);
            (planes[0][index], planes[1][index]) = (difference as u32, (difference >> 32) as u32);
        }
        output.extend_from_slice(bytemuck::bytes_of(&header));
        for (plane, bit_width) in planes.iter().zip(header.get_plane_widths()) {
            let byte_count = packer.compress(plane, &mut buffer, bit_width);
            output.extend_from_slice(&buffer[..byte_count]);
        }
    }
    output
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn unpack_blocks<T: Code>(content: &[u8], factor: u64, values: &mut [T]) -> Option<()> {
    let (packer, mut content) = (BitPacker8x::new(), content);
    let (mut low_plane, mut high_plane) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
    for block in values.chunks_mut(BLOCK_LENGTH) {
        let header: BlockHeader =
            bytemuck::pod_read_unaligned(content.split_off(..size_of::<BlockHeader>())?);
        let [low_width, high_width @ ..=32] = header.get_plane_widths() else {
            return None;
        };
        let mut take_plane = |width| content.split_off(..usize::from(width) * BLOCK_LENGTH / 8);
        packer.decompress(take_plane(low_width)?, &mut low_plane, low_width);
        if (header.slope, high_width, factor) == (0, 0, 1) {
            for (value, &low) in block.iter_mut().zip(&low_plane) {
                *value = T::from_low_bits(header.base.wrapping_add(low.into()));
            }
            continue;
        }
        packer.decompress(take_plane(high_width)?, &mut high_plane, high_width);
        let differences = low_plane.iter().zip(&high_plane).enumerate();
        for (value, (index, (&low, &high))) in block.iter_mut().zip(differences) {
            let line = header.base.wrapping_add(get_rise(header.slope, index));
            let difference = u64::from(high) << 32 | u64::from(low);
            *value = T::from_low_bits(line.wrapping_add(difference).wrapping_mul(factor));
        }
    }
    content.is_empty().then_some(())
}
