//! Loops that the compiler vectorizes for the instruction set found at run time.
//!
//! Each function inlines its closure into one copy of the loop for each instruction set, so the
//! closures should be small and free of branches.

use std::ops::Range;

use lakeshared_columnar::Bitmap;

use crate::services::CancellationCounter;

const STREAM_PREFETCH_BYTES: usize = 2048;

/// The limit of [`convert_to_float`] and [`convert_from_float`]. A sum of two such integers is an
/// exact `f64`, and so is the integer part of their quotient.
pub const MAX_FLOAT_INTEGER: u64 = 1 << 50;

/// Adding an integer of up to 51 bits to this float adds it to the float's bits.
const CONVERSION_OFFSET: f64 = (3_u64 << 51) as f64;

/// The first 23 are exact, and the first 39 are correctly rounded.
pub const FLOAT_POWERS_OF_TEN: [f64; 64] = {
    let (mut powers, mut exponent) = ([1.0; 64], 1);
    while exponent < powers.len() {
        powers[exponent] = match 10_u128.checked_pow(exponent as u32) {
            Some(power) => power as f64,
            None => powers[exponent - 1] * 10.0,
        };
        exponent += 1;
    }
    powers
};

/// Unlike a cast, this is vectorized without AVX-512.
#[inline(always)]
pub fn convert_to_float(integer: i64) -> f64 {
    f64::from_bits(CONVERSION_OFFSET.to_bits().wrapping_add_signed(integer)) - CONVERSION_OFFSET
}

/// Rounds half to even. Unlike a cast, this does not saturate, and so is vectorized.
#[inline(always)]
pub fn convert_from_float(float: f64) -> i64 {
    (float + CONVERSION_OFFSET)
        .to_bits()
        .wrapping_sub(CONVERSION_OFFSET.to_bits()) as i64
}

/// `kernel` must be marked `#[inline(always)]`, or it is compiled only for the baseline.
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx2+fma+bmi1+bmi2+popcnt",
    "x86_64+avx2+fma+bmi1+bmi2+popcnt",
))]
pub fn run_vectorized<R>(kernel: impl FnOnce() -> R) -> R {
    kernel()
}

/// Like `collect`, which is not reliably inlined into the vectorized copies.
#[inline(always)]
fn collect_inline<T>(len: usize, items: impl Iterator<Item = T>) -> Vec<T> {
    let mut output = Vec::with_capacity(len);
    let mut written_count = 0;
    for (slot, item) in output.spare_capacity_mut()[..len].iter_mut().zip(items) {
        slot.write(item);
        written_count += 1;
    }
    // SAFETY: The loop initialized the first `written_count` elements.
    unsafe { output.set_len(written_count) };
    output
}

pub fn map_values<T: Copy, U>(input: &[T], function: impl Fn(T) -> U) -> Vec<U> {
    run_vectorized(
        #[inline(always)]
        move || collect_inline(input.len(), input.iter().map(move |&value| function(value))),
    )
}

pub fn zip_values<T: Copy, U: Copy, V>(
    left: &[T],
    right: &[U],
    function: impl Fn(T, U) -> V,
) -> Vec<V> {
    assert_eq!(left.len(), right.len());
    run_vectorized(
        #[inline(always)]
        move || {
            let pairs = left.iter().zip(right);
            collect_inline(
                left.len(),
                pairs.map(move |(&left, &right)| function(left, right)),
            )
        },
    )
}

/// Like `map_values` for the `rows` of `input`. It also prefetches as many following rows, which
/// then arrive from memory while operators process the current ones.
pub fn map_and_prefetch<T: Copy, U>(
    input: &[T],
    rows: Range<usize>,
    function: impl Fn(T) -> U,
) -> Vec<U> {
    let following = &input[rows.end..input.len().min(rows.end + rows.len())];
    let output = map_values(&input[rows], function);
    following
        .iter()
        .step_by(64 / size_of::<T>())
        .for_each(prefetch);
    output
}

/// Starts loading `value` into the second cache level.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T>(_value: &T) {}

/// Starts loading `value` into the second cache level.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    // SAFETY: Every x86-64 processor has SSE, and a prefetch has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast());
    }
}

/// Starts loading the memory that a sequential loop reaches `STREAM_PREFETCH_BYTES` after `chunk`.
#[inline(always)]
pub fn prefetch_ahead<T>(chunk: &[T; 64]) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(chunk)).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = chunk
            .as_ptr()
            .wrapping_byte_add(STREAM_PREFETCH_BYTES + offset);
        // SAFETY: Every x86-64 processor has SSE, and a prefetch accepts any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (chunk, STREAM_PREFETCH_BYTES);
}

pub fn gather_values<T: Copy>(values: &[T], indexes: &[u32]) -> Vec<T> {
    map_values(indexes, move |index| values[index as usize])
}

/// Returns `function` of the element of `values` at each of `indexes`. If those are far apart, it
/// prefetches them, which keeps twice as many cache misses in flight as the loads alone.
pub fn gather_scattered<T: Copy, U>(
    values: &[T],
    indexes: &[u32],
    function: impl Fn(T) -> U,
) -> Vec<U> {
    const PREFETCH_DISTANCE: usize = 128;
    const MIN_BYTES_PER_INDEX: usize = 32;
    if size_of_val(values) < indexes.len() * MIN_BYTES_PER_INDEX {
        return map_values(indexes, move |index| function(values[index as usize]));
    }
    let (first_indexes, later_indexes) = indexes.split_at(PREFETCH_DISTANCE.min(indexes.len()));
    (first_indexes.iter()).for_each(|&index| prefetch(&values[index as usize]));
    let mut output = Vec::with_capacity(indexes.len());
    output.extend(
        (indexes.iter().zip(later_indexes)).map(|(&index, &later_index)| {
            prefetch(&values[later_index as usize]);
            function(values[index as usize])
        }),
    );
    let last_indexes = indexes[later_indexes.len()..].iter();
    output.extend(last_indexes.map(|&index| function(values[index as usize])));
    output
}

/// Returns for each of `values` how many of the ascending `limits` are at most that value.
pub fn find_ranks(values: &[i64], limits: &[i64]) -> Vec<i64> {
    /// With more limits, a binary search is faster than a vector pass for each.
    const MAX_PASS_COUNT: usize = 48;
    if limits.len() > MAX_PASS_COUNT {
        return map_values(values, |value| {
            limits.partition_point(|&limit| limit <= value) as i64
        });
    }
    let mut ranks = vec![0; values.len()];
    let output = ranks.as_mut_slice();
    run_vectorized(
        #[inline(always)]
        move || {
            for (ranks, values) in output.chunks_mut(512).zip(values.chunks(512)) {
                for &limit in limits {
                    for (rank, &value) in ranks.iter_mut().zip(values) {
                        *rank += i64::from(limit <= value);
                    }
                }
            }
        },
    );
    ranks
}

/// Returns the rows whose value satisfies `predicate`.
pub fn build_mask<T: Copy>(values: &[T], predicate: impl Fn(T) -> bool) -> Bitmap {
    build_zipped_mask(values, values, move |value, _| predicate(value))
}

pub fn build_zipped_mask<T: Copy, U: Copy>(
    left: &[T],
    right: &[U],
    predicate: impl Fn(T, U) -> bool,
) -> Bitmap {
    assert_eq!(left.len(), right.len());
    let (left_chunks, left_rest) = left.as_chunks::<64>();
    let (right_chunks, right_rest) = right.as_chunks::<64>();
    let mut words = vec![0; left.len().div_ceil(64)];
    let output = words.as_mut_slice();
    run_vectorized(
        #[inline(always)]
        move || {
            for ((word, left), right) in output.iter_mut().zip(left_chunks).zip(right_chunks) {
                prefetch_ahead(left);
                *word = build_mask_word(left, right, &predicate);
            }
            if let Some(word) = output.get_mut(left_chunks.len()) {
                *word = build_mask_word(left_rest, right_rest, &predicate);
            }
        },
    );
    Bitmap::from_words(words, left.len())
}

/// Returns one bit for each of at most 64 pairs. The caller is vectorized.
#[inline(always)]
pub fn build_mask_word<T: Copy, U: Copy>(
    left: &[T],
    right: &[U],
    predicate: &impl Fn(T, U) -> bool,
) -> u64 {
    let mut flags = [0u8; 64];
    for ((flag, &left), &right) in flags.iter_mut().zip(left).zip(right) {
        *flag = if predicate(left, right) { 0xff } else { 0 };
    }
    pack_flags(flags)
}

/// Packs the high bit of each byte.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn pack_flags(flags: [u8; 64]) -> u64 {
    use std::arch::x86_64::{__m128i, _mm_movemask_epi8};
    let mut word = 0;
    for (index, lane) in bytemuck::cast::<_, [__m128i; 4]>(flags)
        .into_iter()
        .enumerate()
    {
        // SAFETY: Every x86-64 processor has SSE2.
        word |= u64::from(unsafe { _mm_movemask_epi8(lane) } as u16) << (16 * index);
    }
    word
}

/// Packs the high bit of each byte.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn pack_flags(flags: [u8; 64]) -> u64 {
    flags
        .iter()
        .rev()
        .fold(0, |word, &flag| word << 1 | u64::from(flag >> 7))
}

/// Copies the rows in `mask` from `source` to `target`.
pub fn blend_values<T: Copy>(target: &mut [T], source: &[T], mask: &Bitmap) {
    assert!(target.len() == mask.len() && source.len() == mask.len());
    run_vectorized(
        #[inline(always)]
        move || {
            let chunks = target.chunks_mut(64).zip(source.chunks(64));
            for ((target, source), &word) in chunks.zip(mask.as_words()) {
                for (bit, (target, &source)) in target.iter_mut().zip(source).enumerate() {
                    *target =
                        std::hint::select_unpredictable(word >> bit & 1 != 0, source, *target);
                }
            }
        },
    );
}

/// Sets the rows of `target` whose bit in `mask` equals `bit_value` to `value`.
pub fn fill_masked<T: Copy>(target: &mut [T], mask: &Bitmap, bit_value: bool, value: T) {
    assert_eq!(target.len(), mask.len());
    let inversion = if bit_value { 0 } else { u64::MAX };
    run_vectorized(
        #[inline(always)]
        move || {
            let (chunks, rest) = target.as_chunks_mut::<64>();
            let last_word = mask.as_words().last().copied().unwrap_or(0);
            fill_masked_chunk(rest, last_word ^ inversion, value);
            for (chunk, &word) in chunks.iter_mut().zip(mask.as_words()) {
                fill_masked_chunk(chunk, word ^ inversion, value);
            }
        },
    );
}

#[inline(always)]
fn fill_masked_chunk<T: Copy>(chunk: &mut [T], word: u64, value: T) {
    for (bit, target) in chunk.iter_mut().enumerate() {
        *target = std::hint::select_unpredictable(word & 1 << bit != 0, value, *target);
    }
}

/// Replaces each value whose bit in `mask_words` equals `bit_value` by `update` of its index modulo
/// 32 and itself. There are 64 values for each word. The caller is vectorized.
#[inline(always)]
pub fn update_masked(
    values: &mut [u32],
    mask_words: &[u64],
    bit_value: bool,
    update: impl Fn(usize, u32) -> u32,
) {
    let inversion = if bit_value { 0 } else { u32::MAX };
    let half_words: &[u32] = bytemuck::cast_slice(mask_words);
    for (chunk, half_word) in values.as_chunks_mut::<32>().0.iter_mut().zip(half_words) {
        let mask = half_word ^ inversion;
        for (bit, value) in chunk.iter_mut().enumerate() {
            *value =
                std::hint::select_unpredictable(mask & 1 << bit != 0, update(bit, *value), *value);
        }
    }
}

/// Returns the wrapping sum of the rows in `mask`.
pub fn sum_masked<T: Copy + Into<u64>>(codes: &[T], mask: &Bitmap) -> i64 {
    #[inline(always)]
    fn add_chunk<T: Copy + Into<u64>>(sums: &mut [u64; 64], chunk: &[T], word: u64) {
        for (bit, (sum, &code)) in sums.iter_mut().zip(chunk).enumerate() {
            *sum = sum.wrapping_add(if word & 1 << bit != 0 { code.into() } else { 0 });
        }
    }
    assert_eq!(codes.len(), mask.len());
    run_vectorized(
        #[inline(always)]
        move || {
            let (mut sums, (chunks, rest)) = ([0; 64], codes.as_chunks::<64>());
            for (chunk, &word) in chunks.iter().zip(mask.as_words()) {
                prefetch_ahead(chunk);
                add_chunk(&mut sums, chunk, word);
            }
            let (mut rest_sums, last_word) = ([0; 64], mask.as_words().last().copied());
            add_chunk(&mut rest_sums, rest, last_word.unwrap_or(0));
            (sums.iter().zip(&rest_sums)).fold(0u64, |total, (&sum, &rest_sum)| {
                total.wrapping_add(sum).wrapping_add(rest_sum)
            }) as i64
        },
    )
}

/// Returns the rows in `mask` in ascending order.
pub fn collect_indexes(mask: &Bitmap) -> Vec<u32> {
    /// Indexes are written in fixed-size steps, because a loop that ends after the exact number of
    /// bits is mispredicted once for each word.
    const STEP: usize = 8;
    let index_count = mask.count_ones();
    let mut indexes = vec![0; index_count + STEP];
    let output = indexes.as_mut_slice();
    run_vectorized(
        #[inline(always)]
        move || {
            let mut word_start = 0;
            for (word_index, mut word) in mask.as_words().iter().copied().enumerate() {
                let mut position = word_start;
                word_start += word.count_ones() as usize;
                while word != 0 {
                    for slot in &mut output[position..position + STEP] {
                        *slot = word_index as u32 * 64 + word.trailing_zeros();
                        word &= word.wrapping_sub(1);
                    }
                    position += STEP;
                }
            }
        },
    );
    indexes.truncate(index_count);
    indexes
}

/// Returns the rows of `rows` that are also in `validity`, where `None` means all rows.
pub fn intersect_validity(rows: &Bitmap, validity: Option<&Bitmap>) -> Bitmap {
    let mut rows = rows.clone();
    if let Some(validity) = validity {
        rows.intersect(validity);
    }
    rows
}

/// Returns the rows that are in both, where `None` means all rows.
pub fn intersect_optional(left: Option<&Bitmap>, right: Option<&Bitmap>) -> Option<Bitmap> {
    left.map_or_else(
        || right.cloned(),
        |left| Some(intersect_validity(left, right)),
    )
}

/// Returns the rows of `rows` that are not in `excluded`.
pub fn subtract_rows(rows: &Bitmap, excluded: &Bitmap) -> Bitmap {
    let mut rows = rows.clone();
    rows.subtract(excluded);
    rows
}

/// Returns the rows in `rows` that satisfy `predicate`, calling it only for those rows.
pub fn try_filter_rows(
    rows: &Bitmap,
    mut predicate: impl FnMut(usize) -> crate::Result<bool>,
) -> crate::Result<Bitmap> {
    let mut matches = Bitmap::new(rows.len(), false);
    let mut counter = CancellationCounter::default();
    for row in rows.iter_ones() {
        counter.count_row()?;
        matches.set(row, predicate(row)?);
    }
    Ok(matches)
}
