//! Loads the index blocks of many keys at once.
//!
//! Gather instructions are slower than scalar loads here, most of all when they miss the cache. So
//! only the arithmetic before and after the loads is vectorized. See journal/join-tables.md.

use lakeshared_columnar::Bitmap;

use crate::kernels::{build_mask, run_vectorized};

/// 32 presence bits, and above them the number of keys in the preceding blocks. One load gives both.
pub type Block = u64;

/// The number of keys that are processed together.
pub const GROUP_LEN: usize = 64;

/// This many adjacent blocks fit in two AVX-512 registers.
#[cfg(target_arch = "x86_64")]
const WINDOW_LEN: usize = 16;

/// Maps each of `values` to a position, loads the block `position >> block_shift` or else the last
/// one, and returns the values for which `test_block` holds. `visit_group` receives the positions
/// and blocks of each `GROUP_LEN` values; the last group is padded.
#[inline(always)]
pub fn test_blocks<T: Copy>(
    (blocks, block_shift): (&[Block], u32),
    values: &[T],
    get_position: impl Fn(T) -> u64,
    test_block: impl Fn(u64, Block) -> bool,
    mut visit_group: impl FnMut(&[u64; GROUP_LEN], &[Block; GROUP_LEN]),
) -> Bitmap {
    let (groups, remainder) = values.as_chunks::<GROUP_LEN>();
    let last_group = remainder.first().map(|&value| {
        let mut group = [value; GROUP_LEN];
        group[..remainder.len()].copy_from_slice(remainder);
        group
    });
    let mut flags = vec![[false; GROUP_LEN]; values.len().div_ceil(GROUP_LEN)];
    let output = flags.as_mut_slice();
    run_vectorized(
        #[inline(always)]
        move || {
            let (mut positions, mut loaded) = ([0; GROUP_LEN], [0; GROUP_LEN]);
            for (flags, group) in output.iter_mut().zip(groups.iter().chain(&last_group)) {
                for (position, &value) in positions.iter_mut().zip(group) {
                    *position = get_position(value);
                }
                load_blocks(blocks, block_shift, &positions, &mut loaded);
                for index in 0..GROUP_LEN {
                    flags[index] = test_block(positions[index], loaded[index]);
                }
                visit_group(&positions, &loaded);
            }
        },
    );
    build_mask(&flags.as_flattened()[..values.len()], |flag| flag)
}

#[inline(always)]
fn load_blocks(
    blocks: &[Block],
    block_shift: u32,
    positions: &[u64; GROUP_LEN],
    output: &mut [Block; GROUP_LEN],
) {
    let last_index = blocks.len().checked_sub(1).expect("an index has a block") as u64;
    let mut indexes = [0; GROUP_LEN];
    for (index, position) in indexes.iter_mut().zip(positions) {
        *index = (position >> block_shift).min(last_index);
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f")
        // SAFETY: The processor has AVX-512F.
        && unsafe { try_load_window(blocks, &indexes, output) }
    {
        return;
    }
    // Stepping through memory keeps the compiler from extracting each index from a register.
    for (block, &index) in output.iter_mut().zip(std::hint::black_box(&indexes)) {
        // SAFETY: `index` is at most `last_index`. A volatile load does not become a gather.
        *block = unsafe { blocks.as_ptr().add(index as usize).read_volatile() };
    }
}

/// Takes the blocks from registers if `indexes` are close together, as those of sorted keys are.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[inline]
fn try_load_window(
    blocks: &[Block],
    indexes: &[u64; GROUP_LEN],
    output: &mut [Block; GROUP_LEN],
) -> bool {
    use std::arch::x86_64::*;
    use std::mem::transmute;
    let start = indexes[0].saturating_sub(WINDOW_LEN as u64 / 4);
    let Some(&window) = blocks[start as usize..].first_chunk::<WINDOW_LEN>() else {
        return false;
    };
    // SAFETY: Each pair of types has the same size, and all bit patterns are valid.
    let (mut lanes, [low, high]) = unsafe {
        (
            transmute::<[u64; GROUP_LEN], [__m512i; GROUP_LEN / 8]>(*indexes),
            transmute::<[Block; WINDOW_LEN], [__m512i; 2]>(window),
        )
    };
    let mut union = _mm512_setzero_si512();
    for lane in &mut lanes {
        *lane = _mm512_sub_epi64(*lane, _mm512_set1_epi64(start as i64));
        union = _mm512_or_si512(union, *lane);
    }
    if _mm512_cmpge_epu64_mask(union, _mm512_set1_epi64(WINDOW_LEN as i64)) != 0 {
        return false;
    }
    for lane in &mut lanes {
        *lane = _mm512_permutex2var_epi64(low, *lane, high);
    }
    // SAFETY: The types have the same size, and all bit patterns are valid.
    *output = unsafe { transmute::<[__m512i; GROUP_LEN / 8], [Block; GROUP_LEN]>(lanes) };
    true
}
