//! Adds the rows of a batch to their slots.
//!
//! For each block of rows, vector passes over the stored codes compute the slots and the packed
//! increments, and one scalar loop adds the increments to the slots.

use std::ops::Range;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_expression::batch::{Batch, BatchColumn};
use lakeshared_expression::kernels::{
    fill_masked, prefetch, run_vectorized, subtract_rows, sum_masked, update_masked,
};
use lakeshared_expression::scalar::CodeSlice;
use lakeshared_expression::vector::Rows;
use lakeshared_expression::with_codes;

use super::BatchInput;
use super::keys::{Dimension, KeyInput, KeySpace};
use super::totals::{Addend, COPY_COUNT, ROW_COUNT_FIELD, Totals, get_sum_field};

/// The slots and increments of a block stay in the first cache level.
const BLOCK_ROW_COUNT: usize = 512;

/// The scalar loop updates up to this many words of a slot at once.
const MAX_WORDS_PER_PASS: usize = 4;

/// With constant keys and at most this many filters, a vector sum for each slot is faster.
const MAX_MASKED_FILTER_COUNT: usize = 2;

#[repr(align(64))]
struct Block<T>([T; BLOCK_ROW_COUNT]);

pub fn add_batch(keys: &KeySpace, totals: &mut Totals, input: &BatchInput<'_>, batch: &Batch<'_>) {
    let mut first_group = 0u32;
    let mut stride = 1;
    let mut key_terms = Vec::with_capacity(input.keys.len());
    for (&dimension, key) in keys.dimensions.iter().zip(&input.keys) {
        match (key.count_values(), key.get_constant(), &key.null_rows) {
            (0, _, _) => first_group += (dimension.get_size() as u32 - 1) * stride,
            (_, Some(integer), None) => {
                first_group += (integer - dimension.get_min()) as u32 * stride
            }
            _ => key_terms.push(KeyTerm::new(key, dimension, stride, totals)),
        }
        stride *= dimension.get_size() as u32;
    }
    let first_slot = first_group << totals.filter_count;
    if key_terms.is_empty() && input.filters.len() <= MAX_MASKED_FILTER_COUNT {
        return add_to_one_group(totals, first_slot as usize, input, &batch.selection);
    }
    let kernel = Kernel {
        first_slot: first_slot * totals.copy_count as u32,
        discard_slot: (totals.slot_count * totals.copy_count) as u32,
        copy_count: totals.copy_count as u32,
        key_terms,
        sum_terms: (input.addends.iter().enumerate())
            .map(|(index, addend)| SumTerm::new(addend, index, totals))
            .collect(),
        count_word_index: totals.fields[ROW_COUNT_FIELD].word_index,
        count_increment: totals.fields[ROW_COUNT_FIELD].pack(1),
        filters: &input.filters,
        selection: &batch.selection,
        next_codes: list_next_codes(batch),
    };
    let (words, word_count) = (totals.words.as_mut_slice(), totals.word_count);
    let null_counts = totals.null_counts.as_mut_slice();
    let display_scales = totals.display_scales.as_mut_slice();
    run_vectorized(
        #[inline(always)]
        move || kernel.run(words, word_count, null_counts, display_scales),
    );
}

fn add_to_one_group(
    totals: &mut Totals,
    first_slot: usize,
    input: &BatchInput<'_>,
    selection: &Bitmap,
) {
    for filter_bits in 0..1 << input.filters.len() {
        let mut rows = selection.clone();
        for (index, filter) in input.filters.iter().enumerate() {
            match filter_bits >> index & 1 {
                1 => rows.intersect(filter),
                _ => rows.subtract(filter),
            }
        }
        let mut add_total = |field_index: usize, value: i64| {
            if value != 0 {
                totals.fields[field_index].totals[first_slot + filter_bits] += value;
            }
        };
        let row_count = rows.count_ones() as i64;
        add_total(ROW_COUNT_FIELD, row_count);
        for (index, addend) in input.addends.iter().enumerate().filter(|_| row_count > 0) {
            let valid_rows = (addend.null_rows.as_ref()).map(|nulls| subtract_rows(&rows, nulls));
            let valid_rows = valid_rows.as_ref().unwrap_or(&rows);
            let value_count = valid_rows.count_ones() as i64;
            if value_count < row_count {
                totals.null_counts[index][first_slot + filter_bits] += row_count - value_count;
            }
            if let Some((operand, scale)) = &addend.values {
                if let Some(slot_scale) =
                    totals.display_scales[index].get_mut(first_slot + filter_bits)
                {
                    let mut scales = addend
                        .get_display_scales()
                        .map_or_else(|| vec![(*scale).into(); rows.len()], <[i64]>::to_vec);
                    fill_masked(&mut scales, valid_rows, false, (*slot_scale).into());
                    *slot_scale = (Bounds::from_values(&scales).max as u8).max(*slot_scale);
                }
                let (codes, base) = operand.get_codes();
                let code_sum = with_codes!(&codes, |codes| sum_masked(codes, valid_rows));
                add_total(
                    get_sum_field(index),
                    code_sum.wrapping_add(base.wrapping_mul(value_count)),
                );
            }
        }
    }
}

/// Returns the stored codes of the rows after `batch`, to be prefetched.
fn list_next_codes<'a>(batch: &Batch<'a>) -> Vec<&'a [u8]> {
    let get_next_codes = |column: &BatchColumn<'a>| match *column {
        BatchColumn::Stored {
            column,
            rows: Rows::Range { start, len },
            ..
        } => {
            let end = column.get_row_count().min(start + 2 * len);
            Some(column.get_codes().get_bytes(start + len..end))
        }
        _ => None,
    };
    batch.columns.iter().filter_map(get_next_codes).collect()
}

/// The part of a row's slot that one key contributes.
struct KeyTerm<'a> {
    codes: CodeSlice<'a>,
    /// The operand's integer for code 0.
    base: i64,
    translation: Option<&'a [u32]>,
    min: u32,
    stride: u32,
    null_rows: Option<&'a Bitmap>,
    null_position: u32,
}

impl<'a> KeyTerm<'a> {
    fn new(
        key: &'a KeyInput<'_>,
        dimension: Dimension,
        group_stride: u32,
        totals: &Totals,
    ) -> KeyTerm<'a> {
        let (codes, base) = key.operand.get_codes();
        KeyTerm {
            codes,
            base,
            translation: key.translation.as_deref(),
            min: dimension.get_min() as u32,
            stride: (group_stride << totals.filter_count) * totals.copy_count as u32,
            null_rows: key.null_rows.as_ref(),
            null_position: dimension.get_size() as u32 - 1,
        }
    }

    #[inline(always)]
    fn add_to_slots(&self, slots: &mut [u32], rows: &Range<usize>) {
        let (base, min) = (self.base as u32, self.min);
        match self.translation {
            None => self.add_positions(slots, rows, move |code| {
                code.wrapping_add(base.wrapping_sub(min))
            }),
            Some(table) if table.len() <= 8 && table.iter().all(|&integer| integer < 16) => {
                // A table of 4-bit entries fits in one lane, and a shift is faster than a gather.
                let packed = pack_table(table) as u32;
                self.add_positions(slots, rows, move |code| {
                    (packed.wrapping_shr(code.wrapping_add(base) << 2) & 15).wrapping_sub(min)
                })
            }
            Some(table) if table.len() <= 16 && table.iter().all(|&integer| integer < 16) => {
                let packed = pack_table(table);
                self.add_positions(slots, rows, move |code| {
                    (packed.wrapping_shr(code.wrapping_add(base) << 2) as u32 & 15)
                        .wrapping_sub(min)
                })
            }
            Some(table) => self.add_positions(slots, rows, move |code| {
                table[code.wrapping_add(base) as usize].wrapping_sub(min)
            }),
        }
    }

    #[inline(always)]
    fn add_positions(
        &self,
        slots: &mut [u32],
        rows: &Range<usize>,
        get_position: impl Fn(u32) -> u32,
    ) {
        let stride = self.stride;
        with_codes!(&self.codes, |codes| {
            let codes = &codes[rows.clone()];
            let get_position = |code| get_position(Into::<u64>::into(code) as u32);
            for (slot, &code) in slots.iter_mut().zip(codes) {
                *slot = slot.wrapping_add(get_position(code).wrapping_mul(stride));
            }
            visit_rows(self.null_rows, rows, |row| {
                let correction = self.null_position.wrapping_sub(get_position(codes[row]));
                slots[row] = slots[row].wrapping_add(correction.wrapping_mul(stride));
            });
        })
    }
}

/// Returns up to 16 entries of 4 bits each.
fn pack_table(table: &[u32]) -> u64 {
    (table.iter().rev()).fold(0, |packed, &integer| packed << 4 | u64::from(integer))
}

/// The part of a row's increments that one argument contributes.
struct SumTerm<'a> {
    /// The codes, and the integer for code 0.
    values: Option<(CodeSlice<'a>, i64)>,
    word_index: usize,
    shift: u32,
    scale: u16,
    display_scales: Option<&'a [i64]>,
    null_rows: Option<&'a Bitmap>,
}

impl<'a> SumTerm<'a> {
    fn new(addend: &'a Addend<'_>, argument_index: usize, totals: &Totals) -> SumTerm<'a> {
        let sum_field = &totals.fields[get_sum_field(argument_index)];
        SumTerm {
            values: (addend.values.as_ref()).map(|(operand, _)| operand.get_codes()),
            word_index: sum_field.word_index,
            shift: sum_field.shift,
            scale: addend.values.as_ref().map_or(0, |&(_, scale)| scale),
            display_scales: addend.get_display_scales(),
            null_rows: addend.null_rows.as_ref(),
        }
    }

    #[inline(always)]
    fn raise_display_scales(
        &self,
        slot_scales: &mut [u8],
        slots: &[u32],
        copy_bits: u32,
        rows: &Range<usize>,
    ) {
        let mut row_scales = Block([u32::from(self.scale); BLOCK_ROW_COUNT]);
        if let Some(scales) = self.display_scales {
            for (row_scale, &scale) in row_scales.0.iter_mut().zip(&scales[rows.clone()]) {
                *row_scale = scale as u32;
            }
        }
        if let Some(null_rows) = self.null_rows {
            update_masked(
                &mut row_scales.0,
                get_mask_words(null_rows, rows),
                true,
                |_, _| 0,
            );
        }
        // Few slots soon all have the largest scale, which a vector pass can confirm.
        if slot_scales.len() <= u32::BITS as usize {
            let (mut max_scale, mut used_slots) = (0, 0_u32);
            for (&slot, &row_scale) in slots.iter().zip(&row_scales.0) {
                max_scale = row_scale.max(max_scale);
                used_slots |= 1_u32.wrapping_shl(slot >> copy_bits);
            }
            let is_current = |(slot, &scale): (usize, &u8)| {
                used_slots >> slot & 1 == 0 || u32::from(scale) >= max_scale
            };
            if slot_scales.iter().enumerate().all(is_current) {
                return;
            }
        }
        for (&slot, &row_scale) in slots.iter().zip(&row_scales.0) {
            let slot_scale = &mut slot_scales[(slot >> copy_bits) as usize];
            if *slot_scale < row_scale as u8 {
                std::hint::cold_path();
                *slot_scale = row_scale as u8;
            }
        }
    }

    #[inline(always)]
    fn add_to_increments(&self, increments: &mut [u64], word_index: usize, rows: &Range<usize>) {
        if let Some((codes, base)) = self
            .values
            .as_ref()
            .filter(|_| self.word_index == word_index)
        {
            let (base, shift) = (*base as u64, self.shift);
            with_codes!(codes, |codes| {
                let codes = &codes[rows.clone()];
                let pack = move |code| {
                    base.wrapping_add(Into::<u64>::into(code))
                        .wrapping_shl(shift)
                };
                for (increment, &code) in increments.iter_mut().zip(codes) {
                    *increment = increment.wrapping_add(pack(code));
                }
                visit_rows(self.null_rows, rows, |row| {
                    increments[row] = increments[row].wrapping_sub(pack(codes[row]));
                });
            })
        }
    }
}

/// Calls `visit` with the offset in `rows` of each of them that is in `mask`.
#[inline(always)]
fn visit_rows(mask: Option<&Bitmap>, rows: &Range<usize>, mut visit: impl FnMut(usize)) {
    let words = mask.map_or(&[][..], |mask| get_mask_words(mask, rows));
    for (word_index, mut word) in words.iter().copied().enumerate() {
        while word != 0 {
            visit(word_index * 64 + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }
}

#[inline(always)]
fn get_mask_words<'a>(mask: &'a Bitmap, rows: &Range<usize>) -> &'a [u64] {
    &mask.as_words()[rows.start / 64..rows.end.div_ceil(64)]
}

/// Here a slot is the index of one copy.
struct Kernel<'a> {
    first_slot: u32,
    discard_slot: u32,
    copy_count: u32,
    key_terms: Vec<KeyTerm<'a>>,
    sum_terms: Vec<SumTerm<'a>>,
    count_word_index: usize,
    count_increment: u64,
    filters: &'a [Bitmap],
    selection: &'a Bitmap,
    next_codes: Vec<&'a [u8]>,
}

impl Kernel<'_> {
    #[inline(always)]
    fn run(
        &self,
        words: &mut [u64],
        word_count: usize,
        null_counts: &mut [Vec<i64>],
        display_scales: &mut [Vec<u8>],
    ) {
        let mut slots = Block([0; BLOCK_ROW_COUNT]);
        let mut increments = [const { Block([0; BLOCK_ROW_COUNT]) }; MAX_WORDS_PER_PASS];
        let row_count = self.selection.len();
        let block_count = row_count.div_ceil(BLOCK_ROW_COUNT);
        for block_index in 0..block_count {
            let rows =
                block_index * BLOCK_ROW_COUNT..row_count.min((block_index + 1) * BLOCK_ROW_COUNT);
            // The rows that pad the block are not selected.
            let slots = &mut slots.0[..rows.len().next_multiple_of(64)];
            self.compute_slots(slots, &rows);
            for (term, counts) in self.sum_terms.iter().zip(&mut *null_counts) {
                visit_rows(term.null_rows, &rows, |row| {
                    counts[(slots[row] >> self.copy_count.ilog2()) as usize] += 1
                });
            }
            for (term, scales) in self.sum_terms.iter().zip(&mut *display_scales) {
                if !scales.is_empty() && term.values.is_some() {
                    term.raise_display_scales(scales, slots, self.copy_count.ilog2(), &rows);
                }
            }
            for codes in &self.next_codes {
                let line_count = codes.len().div_ceil(64 * block_count);
                let lines = codes.iter().step_by(64).skip(block_index * line_count);
                lines.take(line_count).for_each(prefetch);
            }
            for first_word in (0..word_count).step_by(MAX_WORDS_PER_PASS) {
                let increments = &mut increments[..MAX_WORDS_PER_PASS.min(word_count - first_word)];
                for (offset, increments) in increments.iter_mut().enumerate() {
                    self.compute_increments(
                        &mut increments.0[..rows.len()],
                        first_word + offset,
                        &rows,
                    );
                }
                let words = &mut words[first_word..];
                match increments.len() {
                    1 if word_count == 1 => add_to_slots::<1>(words, slots, increments),
                    1 => add_to_strided_slots::<1>(words, word_count, slots, increments),
                    2 => add_to_strided_slots::<2>(words, word_count, slots, increments),
                    3 => add_to_strided_slots::<3>(words, word_count, slots, increments),
                    _ => add_to_strided_slots::<4>(words, word_count, slots, increments),
                }
            }
        }
    }

    #[inline(always)]
    fn compute_slots(&self, slots: &mut [u32], rows: &Range<usize>) {
        let (first_slot, discard_slot) = (self.first_slot, self.discard_slot);
        for (row, slot) in slots.iter_mut().enumerate() {
            *slot = first_slot.wrapping_add(row as u32 & (self.copy_count - 1));
        }
        for term in &self.key_terms {
            term.add_to_slots(slots, rows);
        }
        for (index, filter) in self.filters.iter().enumerate() {
            let stride = self.copy_count << index;
            update_masked(slots, get_mask_words(filter, rows), true, |_, slot| {
                slot.wrapping_add(stride)
            });
        }
        update_masked(
            slots,
            get_mask_words(self.selection, rows),
            false,
            |row, _| discard_slot.wrapping_add((row % COPY_COUNT) as u32),
        );
    }

    #[inline(always)]
    fn compute_increments(&self, increments: &mut [u64], word_index: usize, rows: &Range<usize>) {
        increments.fill(if word_index == self.count_word_index {
            self.count_increment
        } else {
            0
        });
        for term in &self.sum_terms {
            term.add_to_increments(increments, word_index, rows);
        }
    }
}

#[inline(never)]
fn add_to_slots<const WIDTH: usize>(words: &mut [u64], slots: &[u32], increments: &[Block<u64>]) {
    add_increments::<WIDTH>(words, WIDTH, slots, increments);
}

#[inline(never)]
fn add_to_strided_slots<const WIDTH: usize>(
    words: &mut [u64],
    stride: usize,
    slots: &[u32],
    increments: &[Block<u64>],
) {
    add_increments::<WIDTH>(words, stride, slots, increments);
}

/// Adds each row's `WIDTH` increments to the words that start at its slot times `stride`.
#[inline(always)]
fn add_increments<const WIDTH: usize>(
    words: &mut [u64],
    stride: usize,
    slots: &[u32],
    increments: &[Block<u64>],
) {
    const STEP: usize = 8;
    let increments: &[Block<u64>; WIDTH] =
        increments.first_chunk().expect("each word has increments");
    let last_start = words
        .len()
        .checked_sub(WIDTH)
        .expect("the discard slots exist");
    let (steps, _) = slots.as_chunks::<STEP>();
    for (step_index, slots) in (0..BLOCK_ROW_COUNT / STEP).zip(steps) {
        for (offset, &slot) in slots.iter().enumerate() {
            let start = slot as usize * stride;
            assert!(start <= last_start);
            for (index, increments) in increments.iter().enumerate() {
                // SAFETY: `index` is below `WIDTH`, and `start + WIDTH` is at most the length.
                let word = unsafe { words.get_unchecked_mut(start + index) };
                *word = word.wrapping_add(increments.0[step_index * STEP + offset]);
            }
        }
    }
}
