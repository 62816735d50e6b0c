//! Loads the index blocks of many keys at once.
//!
//! Gather instructions are slower than scalar loads here, most of all when they miss the cache. So
//! only the arithmetic before and after the loads is vectorized. See journal/join-tables.md.

use lakeshared_columnar::Bitmap;
use lakeshared_expression::kernels::{build_mask_word, prefetch_ahead, run_vectorized};

/// 32 presence bits, and above them the number of keys in the preceding blocks. One load gives both.
pub type Block = u64;

/// A ranked block covers `2^RANKED_BLOCK_SHIFT` consecutive key values.
pub const RANKED_BLOCK_SHIFT: u32 = 5;

/// The number of keys that are processed together.
const GROUP_LEN: usize = 64;

/// The 32-bit lanes of an AVX-512 register.
type Lanes = [u32; 16];

/// `locate_key` maps each of `values` to a block index and to the bits that its key sets there.
/// Removes the values from `rows` whose block lacks one of them. The last block, which has no bits,
/// stands for any larger index.
///
/// With `FINDS_SLOTS`, returns `get_slot` of the key's bits, the block's bits and the block's rank
/// for each value. The slots of values that are not in `rows` are unspecified.
#[inline(always)]
pub fn probe_blocks<const FINDS_SLOTS: bool, T: Copy>(
    blocks: &[Block],
    values: &[T],
    rows: &mut Bitmap,
    locate_key: impl Fn(T) -> (u32, u32),
    get_slot: impl Fn(u32, u32, u32) -> u32,
) -> Vec<u32> {
    assert_eq!(values.len(), rows.len());
    let last_index = blocks.len().checked_sub(1).expect("an index has a block") as u32;
    let (groups, remainder) = values.as_chunks::<GROUP_LEN>();
    let last_group = remainder.first().map(|&value| {
        let mut group = [value; GROUP_LEN];
        group[..remainder.len()].copy_from_slice(remainder);
        group
    });
    let words = rows.as_words_mut();
    let mut slots = vec![0; usize::from(FINDS_SLOTS) * words.len() * GROUP_LEN];
    let (slot_groups, _) = slots.as_chunks_mut::<GROUP_LEN>();
    run_vectorized(
        #[inline(always)]
        move || {
            let [mut indexes, mut key_bits, mut bits, mut ranks] = [[0; GROUP_LEN]; 4];
            for (group_index, word) in words.iter_mut().enumerate() {
                let group = groups.get(group_index).or(last_group.as_ref());
                let Some(group) = group.filter(|_| *word != 0) else {
                    continue;
                };
                prefetch_ahead(group);
                for lane in 0..GROUP_LEN {
                    let location = locate_key(group[lane]);
                    (indexes[lane], key_bits[lane]) = (location.0.min(last_index), location.1);
                }
                let outputs = (bits.as_chunks_mut().0.iter_mut()).zip(ranks.as_chunks_mut().0);
                for (indexes, output) in indexes.as_chunks().0.iter().zip(outputs) {
                    // SAFETY: Each index is at most `last_index`.
                    unsafe { load_blocks::<FINDS_SLOTS>(blocks, indexes, output) };
                }
                *word &= build_mask_word(&key_bits, &bits, &|key_bits, bits| key_bits & !bits == 0);
                if FINDS_SLOTS {
                    for (lane, slot) in slot_groups[group_index].iter_mut().enumerate() {
                        *slot = get_slot(key_bits[lane], bits[lane], ranks[lane]);
                    }
                }
            }
        },
    );
    slots.truncate(values.len());
    slots
}

/// # Safety
/// Each of `indexes` must be within `blocks`.
#[inline(always)]
unsafe fn load_blocks<const LOADS_RANKS: bool>(
    blocks: &[Block],
    indexes: &Lanes,
    (bits, ranks): (&mut Lanes, &mut Lanes),
) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f")
        // SAFETY: The processor has AVX-512F.
        && unsafe { try_load_windows::<LOADS_RANKS>(blocks, indexes, (bits, ranks)) }
    {
        return;
    }
    // Stepping through memory keeps the compiler from extracting each index from a register.
    for (lane, &index) in std::hint::black_box(indexes).iter().enumerate() {
        // SAFETY: `index` is within `blocks`. Volatile accesses become no gather and no insertion.
        unsafe {
            let block = blocks.as_ptr().add(index as usize).read_volatile();
            (&raw mut bits[lane]).write_volatile(block as u32);
            if LOADS_RANKS {
                (&raw mut ranks[lane]).write_volatile((block >> 32) as u32);
            }
        }
    }
}

/// Takes the blocks from two registers if each of `indexes` closely follows the first or precedes
/// the last. Sorted keys do that, also where one heap page ends and an unrelated one starts.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[inline]
fn try_load_windows<const LOADS_RANKS: bool>(
    blocks: &[Block],
    indexes: &Lanes,
    (bits, ranks): (&mut Lanes, &mut Lanes),
) -> bool {
    use std::arch::x86_64::*;
    use std::mem::transmute;
    /// This many adjacent blocks fit in a register.
    const WINDOW_LEN: usize = 8;
    let low_start = indexes[0];
    let high_start = indexes[indexes.len() - 1].saturating_sub(WINDOW_LEN as u32 - 1);
    let (Some(&low), Some(&high)) = (
        blocks[low_start as usize..].first_chunk::<WINDOW_LEN>(),
        blocks[high_start as usize..].first_chunk::<WINDOW_LEN>(),
    ) else {
        return false;
    };
    // SAFETY: Each pair of transmuted types has the same size, and all bit patterns are valid.
    unsafe {
        let lanes = transmute::<Lanes, __m512i>(*indexes);
        let window_len = _mm512_set1_epi32(WINDOW_LEN as i32);
        let low_offsets = _mm512_sub_epi32(lanes, _mm512_set1_epi32(low_start as i32));
        let high_offsets = _mm512_sub_epi32(lanes, _mm512_set1_epi32(high_start as i32));
        let high_lanes = _mm512_cmpge_epu32_mask(low_offsets, window_len);
        if _mm512_mask_cmpge_epu32_mask(high_lanes, high_offsets, window_len) != 0 {
            return false;
        }
        let offsets = _mm512_mask_add_epi32(low_offsets, high_lanes, high_offsets, window_len);
        let [low, high] = transmute::<[[Block; WINDOW_LEN]; 2], [__m512i; 2]>([low, high]);
        let halves = _mm512_add_epi32(offsets, offsets);
        *bits = transmute::<__m512i, Lanes>(_mm512_permutex2var_epi32(low, halves, high));
        if LOADS_RANKS {
            let halves = _mm512_add_epi32(halves, _mm512_set1_epi32(1));
            *ranks = transmute::<__m512i, Lanes>(_mm512_permutex2var_epi32(low, halves, high));
        }
    }
    true
}
