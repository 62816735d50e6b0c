//! The counts and sums of each slot.
//!
//! The row count and each sum is a *field*. Recent rows are added to signed bit fields of a few words, which
//! are unpacked into 64-bit totals before any of them can overflow.

use lakeshared_columnar::{Bitmap, Interpretation};
use lakeshared_expression::kernels::{
    build_mask, collect_indexes, map_values, run_vectorized, subtract_rows, zip_values,
};
use lakeshared_expression::scalar::Operand;

/// With few slots, adjacent rows would wait for each other's update of the same word. So each slot
/// gets this many copies, which rows use in turn.
pub const COPY_COUNT: usize = 8;
const MAX_COPIED_SLOT_COUNT: usize = 128;

/// The words should take this many rows for each slot before they are unpacked, and at least
/// `MIN_CAPACITY` rows.
const ROWS_PER_UNPACKED_SLOT: usize = 16;
const MIN_CAPACITY: usize = 1 << 13;

pub const ROW_COUNT_FIELD: usize = 0;

pub fn get_sum_field(argument_index: usize) -> usize {
    argument_index + 1
}

/// One argument in one batch.
#[derive(Default)]
pub struct Addend<'a> {
    /// The values and their scale, unless there is nothing to add.
    pub values: Option<(Operand<'a>, u16)>,
    /// The active rows that are NULL, if there are any.
    pub null_rows: Option<Bitmap>,
}

impl<'a> Addend<'a> {
    /// Returns `None` if a sum needs more than integers with one scale.
    pub fn new(operand: Operand<'a>, is_summed: bool, active: &Bitmap) -> Option<Addend<'a>> {
        let null_rows = (operand.get_validity())
            .map(|validity| subtract_rows(active, &validity))
            .filter(Bitmap::has_ones);
        let scale = match operand.get_encoding().1 {
            _ if !is_summed || null_rows.as_ref() == Some(active) => None,
            Interpretation::Word => Some(0),
            &Interpretation::Scaled { scale } => Some(scale),
            Interpretation::MixedScales(_) | Interpretation::Datums(_) => return None,
        };
        Some(Addend {
            values: scale.map(|scale| (operand, scale)),
            null_rows,
        })
    }

    /// Returns the display scale of each row, unless all have the scale of the values.
    pub fn get_display_scales(&self) -> Option<&[i64]> {
        match &self.values {
            Some((Operand::Decoded(vector), _)) => vector.display_scales.as_deref(),
            _ => None,
        }
    }

    /// Returns the largest absolute value that one row adds.
    fn get_magnitude(&self) -> u64 {
        (self.values.as_ref()).map_or(0, |(operand, _)| operand.get_encoding().0.get_magnitude())
    }
}

#[derive(Clone, Default)]
pub struct Field {
    /// The absolute value that one row adds has at most this many bits. With 0, the field has no
    /// bits in the words and no totals.
    value_bits: u32,
    pub word_index: usize,
    pub shift: u32,
    /// A bound on the absolute value of any total, including the part in the words.
    magnitude: u64,
    scale: Option<u16>,
    pub totals: Vec<i64>,
}

impl Field {
    /// Returns the value that adds `value` to this field of a word.
    pub fn pack(&self, value: i64) -> u64 {
        (value as u64) << self.shift
    }

    /// The additional bit is for the sign.
    fn get_width(&self, capacity_bits: u32) -> u32 {
        self.value_bits + capacity_bits + 1
    }
}

/// A slot is a group number followed by one bit for each filter.
pub struct Totals {
    pub filter_count: usize,
    pub slot_count: usize,
    pub copy_count: usize,
    pub fields: Vec<Field>,
    /// For each argument and slot. They are empty until the argument has a NULL.
    pub null_counts: Vec<Vec<i64>>,
    /// The largest display scale among the inputs, for each argument and slot, and for the discard
    /// slots. They are empty until the argument has one below the scale of its sums.
    pub display_scales: Vec<Vec<u8>>,
    /// `word_count` words for each copy of each slot, and then for `COPY_COUNT` discard slots.
    pub words: Vec<u64>,
    pub word_count: usize,
    /// Each word can take `1 << capacity_bits` rows, and has taken at most `packed_row_count`.
    capacity_bits: u32,
    packed_row_count: usize,
}

impl Totals {
    pub fn new(group_count: usize, filter_count: usize, argument_count: usize) -> Totals {
        let slot_count = group_count << filter_count;
        Totals {
            filter_count,
            slot_count,
            copy_count: if slot_count <= MAX_COPIED_SLOT_COUNT {
                COPY_COUNT
            } else {
                1
            },
            fields: vec![Field::default(); 1 + argument_count],
            null_counts: vec![Vec::new(); argument_count],
            display_scales: vec![Vec::new(); argument_count],
            words: Vec::new(),
            word_count: 0,
            capacity_bits: 0,
            packed_row_count: 0,
        }
    }

    /// Assumes that few arguments have NULLs.
    pub fn estimate_bytes(slot_count: usize, argument_count: usize) -> usize {
        slot_count * (argument_count + 1) * 2 * size_of::<u64>()
    }

    /// Tells whether empty totals can take `row_count` rows of `addends`.
    pub fn can_pack(addends: &[Addend<'_>], row_count: usize) -> bool {
        let max_value_bits = list_magnitudes(addends).map(count_bits).max().unwrap_or(0);
        row_count <= MIN_CAPACITY && max_value_bits + MIN_CAPACITY.ilog2() < u64::BITS
    }

    /// Makes room for `row_count` rows of `addends`, which satisfy `can_pack`. Returns false if a
    /// total could overflow or has another scale.
    pub fn try_reserve(&mut self, addends: &[Addend<'_>], row_count: usize) -> bool {
        let get_scale = |index: usize| Some(addends[index].values.as_ref()?.1);
        let has_other_scale = |index| {
            let scales = get_scale(index).zip(self.fields[get_sum_field(index)].scale);
            scales.is_some_and(|(new_scale, scale)| new_scale != scale)
        };
        let can_overflow = |(field, magnitude): (&Field, u64)| {
            field.magnitude + magnitude * row_count as u64 > i64::MAX as u64
        };
        if (0..addends.len()).any(has_other_scale)
            || (self.fields.iter().zip(list_magnitudes(addends))).any(can_overflow)
        {
            return false;
        }
        for (index, addend) in addends.iter().enumerate() {
            if addend.get_display_scales().is_some() && self.display_scales[index].is_empty() {
                self.track_display_scales(index);
            }
        }
        let is_too_narrow = (self.fields.iter().zip(list_magnitudes(addends)))
            .any(|(field, magnitude)| count_bits(magnitude) > field.value_bits);
        let copy_row_count = row_count.div_ceil(self.copy_count);
        if is_too_narrow || self.packed_row_count + copy_row_count > 1 << self.capacity_bits {
            self.unpack_words();
        }
        for (field, magnitude) in self.fields.iter_mut().zip(list_magnitudes(addends)) {
            field.value_bits = field.value_bits.max(count_bits(magnitude));
            field.magnitude += magnitude * row_count as u64;
        }
        for (index, addend) in addends.iter().enumerate() {
            let field = &mut self.fields[get_sum_field(index)];
            field.scale = field.scale.or(get_scale(index));
            if addend.null_rows.is_some() {
                self.null_counts[index].resize(self.slot_count, 0);
            }
        }
        if is_too_narrow {
            self.arrange_fields();
        }
        self.packed_row_count += copy_row_count;
        true
    }

    /// Adds the words to the totals and clears them.
    pub fn unpack_words(&mut self) {
        if std::mem::take(&mut self.packed_row_count) == 0 {
            return;
        }
        let (word_count, copy_count) = (self.word_count, self.copy_count);
        for field in self.fields.iter_mut().filter(|field| field.value_bits > 0) {
            let (shift, width) = (field.shift, field.get_width(self.capacity_bits));
            // Half a unit of the field cancels the borrow of the negative fields below it.
            let rounding = (1u64 << shift) >> 1;
            let extract = move |word: u64| {
                (word.wrapping_add(rounding) << (64 - shift - width)) as i64 >> (64 - width)
            };
            let (totals, words) = (field.totals.as_mut_slice(), &self.words[field.word_index..]);
            run_vectorized(
                #[inline(always)]
                move || match (word_count, copy_count) {
                    (1, 1) => (totals.iter_mut().zip(words))
                        .for_each(|(total, &word)| *total += extract(word)),
                    (_, 1) => (totals.iter_mut().zip(words.chunks(word_count)))
                        .for_each(|(total, words)| *total += extract(words[0])),
                    _ => (totals.iter_mut().zip(words.chunks(word_count * copy_count))).for_each(
                        |(total, copies)| {
                            *total += copies
                                .iter()
                                .copied()
                                .step_by(word_count)
                                .map(extract)
                                .sum::<i64>()
                        },
                    ),
                },
            );
        }
        self.words.fill(0);
    }

    /// Returns the groups that have rows. Like the following functions, it ignores the words.
    pub fn list_groups(&self) -> Vec<u32> {
        let row_counts = &self.fields[ROW_COUNT_FIELD].totals;
        let mut groups = collect_indexes(&build_mask(row_counts, |count| count != 0));
        if self.filter_count > 0 {
            groups
                .iter_mut()
                .for_each(|slot| *slot >>= self.filter_count);
            groups.dedup();
        }
        groups
    }

    pub fn count_rows(&self, groups: &[u32], filter_bit: usize) -> Vec<i64> {
        self.sum_slots(&self.fields[ROW_COUNT_FIELD].totals, groups, filter_bit)
    }

    pub fn count_nulls(
        &self,
        argument_index: usize,
        groups: &[u32],
        filter_bit: usize,
    ) -> Vec<i64> {
        self.sum_slots(&self.null_counts[argument_index], groups, filter_bit)
    }

    /// Also returns the scale.
    pub fn get_sums(
        &self,
        argument_index: usize,
        groups: &[u32],
        filter_bit: usize,
    ) -> (Vec<i64>, u16) {
        let field_index = get_sum_field(argument_index);
        (
            self.sum_slots(&self.fields[field_index].totals, groups, filter_bit),
            self.fields[field_index].scale.unwrap_or(0),
        )
    }

    /// Returns the display scale of each of `groups`, unless all have the scale of the sums.
    pub fn get_display_scales(
        &self,
        argument_index: usize,
        groups: &[u32],
        filter_bit: usize,
    ) -> Option<Vec<i64>> {
        let scales =
            Some(&self.display_scales[argument_index]).filter(|scales| !scales.is_empty())?;
        let get_scale = |&group: &u32| {
            let slots = (0..1 << self.filter_count).filter(|bits| bits & filter_bit == filter_bit);
            slots.fold(0, |scale, bits| {
                scale.max(scales[(group as usize) << self.filter_count | bits].into())
            })
        };
        Some(groups.iter().map(get_scale).collect())
    }

    /// All earlier inputs of the argument had the scale of its sums.
    fn track_display_scales(&mut self, argument_index: usize) {
        self.unpack_words();
        let mut scales = vec![0; self.slot_count + COPY_COUNT];
        let sum_scale = self.fields[get_sum_field(argument_index)]
            .scale
            .unwrap_or(0);
        for (slot, row_count) in self.fields[ROW_COUNT_FIELD].totals.iter().enumerate() {
            if row_count > self.null_counts[argument_index].get(slot).unwrap_or(&0) {
                scales[slot] = sum_scale as u8;
            }
        }
        self.display_scales[argument_index] = scales;
    }

    /// Returns the sum of `totals` over the slots of each of `groups` that have `filter_bit`, or over all
    /// of their slots if it is 0.
    fn sum_slots(&self, totals: &[i64], groups: &[u32], filter_bit: usize) -> Vec<i64> {
        let filter_count = self.filter_count;
        let gather_totals = |bits: usize| {
            map_values(groups, move |group| {
                totals[(group as usize) << filter_count | bits]
            })
        };
        (0..1 << filter_count)
            .filter(|bits| !totals.is_empty() && bits & filter_bit == filter_bit)
            .map(gather_totals)
            .reduce(|left, right| zip_values(&left, &right, i64::wrapping_add))
            .unwrap_or_else(|| vec![0; groups.len()])
    }

    /// Chooses the fewest words that have the desired capacity, and then the largest capacity. The
    /// words must be clear.
    fn arrange_fields(&mut self) {
        let max_value_bits = self.fields.iter().map(|field| field.value_bits).max();
        let max_capacity_bits = (u64::BITS - 1 - max_value_bits.unwrap_or(0)).min(30);
        let desired_capacity = self.slot_count * self.copy_count * ROWS_PER_UNPACKED_SLOT;
        self.capacity_bits =
            ((desired_capacity.max(MIN_CAPACITY) / self.copy_count).ilog2()).min(max_capacity_bits);
        self.word_count = self.place_fields(self.capacity_bits);
        while self.capacity_bits < max_capacity_bits
            && self.place_fields(self.capacity_bits + 1) <= self.word_count
        {
            self.capacity_bits += 1;
        }
        self.word_count = self.place_fields(self.capacity_bits);
        let word_total = (self.slot_count * self.copy_count + COPY_COUNT) * self.word_count;
        self.words.resize(word_total, 0);
        for field in self.fields.iter_mut().filter(|field| field.value_bits > 0) {
            field.totals.resize(self.slot_count, 0);
        }
    }

    /// Puts each field, the widest first, in the first word with room. Returns the word count.
    fn place_fields(&mut self, capacity_bits: u32) -> usize {
        let mut fields: Vec<&mut Field> = self.fields.iter_mut().collect();
        fields.sort_by_key(|field| std::cmp::Reverse(field.value_bits));
        let mut used_bits: Vec<u32> = Vec::new();
        for field in fields.into_iter().filter(|field| field.value_bits > 0) {
            let width = field.get_width(capacity_bits);
            field.word_index = (used_bits.iter().position(|used| used + width <= u64::BITS))
                .unwrap_or_else(|| {
                    used_bits.push(0);
                    used_bits.len() - 1
                });
            field.shift = used_bits[field.word_index];
            used_bits[field.word_index] += width;
        }
        used_bits.len()
    }
}

/// Returns the largest absolute value that one row adds to each field.
fn list_magnitudes(addends: &[Addend<'_>]) -> impl Iterator<Item = u64> {
    std::iter::once(1).chain(addends.iter().map(Addend::get_magnitude))
}

fn count_bits(magnitude: u64) -> u32 {
    u64::BITS - magnitude.leading_zeros()
}
