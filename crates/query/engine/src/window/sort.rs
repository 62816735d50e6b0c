//! Sorts rows by normalized keys: unsigned integers with the order of the values, and few bits.

use std::borrow::Cow;
use std::collections::HashMap;
use std::rc::Rc;

use foldhash::fast::RandomState;
use lakeshared_columnar::{Column, Interpretation, Value};
use lakeshared_expression::function::get_order_key_bytes;
use lakeshared_expression::kernels::{
    build_zipped_mask, fill_masked, gather_values, map_values, run_vectorized, zip_values,
};
use lakeshared_expression::value::{compare_values, get_content};
use lakeshared_expression::vector::{Rows, Vector};
use lakeshared_plan::{DataType, SortKey};
use lakeshared_scheduler::{ExecutionContext, map_items, yield_if_due};

use crate::Result;
use crate::ties::has_ordered_integers;

/// A shorter run is left to `sort_short_runs`.
const MIN_RADIX_LENGTH: usize = 24;
const MAX_DIGIT_BITS: u32 = 14;
/// The entries of a block, and their offsets, stay in the first cache level.
const BLOCK_LENGTH: usize = 1024;
const YIELD_INTERVAL: usize = 4096;
/// One work item assigns this many entries to their ranges.
const SLICE_LENGTH: usize = 32_768;
const SAMPLES_PER_RANGE: usize = 16;
/// A hash table of this many values stays in the cache, and needs no memory grant.
const MAX_MERGED_VALUE_COUNT: usize = 8192;

pub struct RowOrder {
    pub rows: Vec<u32>,
    /// False only if no two rows have equal keys.
    pub has_ties: bool,
}

pub struct NormalizedKey {
    pub values: Vec<u64>,
    bit_count: u32,
}

/// Returns up to two keys: one that separates the NULL rows of `column`, and one for its values.
pub fn normalize_column(
    column: &Column,
    data_type: DataType,
    key: SortKey,
    context: &ExecutionContext,
) -> Result<Vec<NormalizedKey>> {
    context.check_cancellation()?;
    let (len, span) = (column.get_row_count(), column.get_bounds().get_span());
    if has_ordered_integers(column, data_type) && column.get_validity().is_none() {
        let (mut values, codes) = (vec![0; len], column.get_codes());
        match key.is_descending {
            true => codes.convert_into(0, &mut values, move |code| span - code),
            false => codes.convert_into(0, &mut values, std::convert::identity),
        }
        let bit_count = u64::BITS - span.leading_zeros();
        return Ok(vec![NormalizedKey { values, bit_count }]);
    }
    let vector = Rc::new(Vector::from_column(column, &Rows::Range { start: 0, len }));
    let all_rows = lakeshared_columnar::Bitmap::new(len, true);
    let scaled = (data_type == DataType::Numeric).then(|| vector.to_scaled(&all_rows));
    let integers = match (&vector.interpretation, scaled.flatten()) {
        (Interpretation::Word, _) => vector.to_sort_keys(data_type),
        (_, Some(scaled)) => scaled,
        _ => Rc::new(rank_values(&vector, data_type, context)?),
    };
    let bounds = integers.bounds;
    let mut values = match key.is_descending {
        true => map_values(&integers.values, move |value| {
            bounds.max.wrapping_sub(value) as u64
        }),
        false => map_values(&integers.values, move |value| {
            value.wrapping_sub(bounds.min) as u64
        }),
    };
    let mut keys = Vec::new();
    if let Some(validity) = &vector.validity {
        fill_masked(&mut values, validity, false, 0);
        let mut flags = vec![0; len];
        fill_masked(&mut flags, validity, key.has_nulls_first, 1);
        keys.push(NormalizedKey {
            values: flags,
            bit_count: 1,
        });
    }
    let bit_count = u64::BITS - bounds.get_span().leading_zeros();
    keys.push(NormalizedKey { values, bit_count });
    Ok(keys)
}

/// The first 16 bytes and all bytes by which a value is compared, if any, and one of its rows.
type DistinctValue<'a> = ((u128, Cow<'a, [u8]>), usize);

/// Returns bytes that have the order of `value`, if there are any.
fn get_ordered_bytes(data_type: DataType, value: Value<'_>) -> Result<Option<Cow<'_, [u8]>>> {
    Ok(match data_type {
        DataType::Text | DataType::Uuid => Some(get_content(data_type, value)?),
        DataType::OrderKey => match get_content(data_type, value)? {
            Cow::Borrowed(payload) => get_order_key_bytes(payload)?.map(Cow::Borrowed),
            Cow::Owned(_) => None,
        },
        _ => None,
    })
}

/// Gives rows with identical datums the entry of the first of them, so that fewer values are sorted.
/// It stops if the first rows rarely repeat.
fn merge_equal_entries(vector: &Vector, entries: &mut [u32]) {
    const PROBE_ROW_COUNT: usize = 1024;
    const MIN_PROBE_HIT_COUNT: usize = 32;
    let Interpretation::Datums(datums) = &vector.interpretation else {
        return;
    };
    if datums.len() * 8 < entries.len() {
        return;
    }
    let mut first_entries = HashMap::<&[u8], u32, RandomState>::default();
    for (row, entry) in entries.iter_mut().enumerate() {
        if row == PROBE_ROW_COUNT && row - first_entries.len() < MIN_PROBE_HIT_COUNT
            || first_entries.len() > MAX_MERGED_VALUE_COUNT
        {
            return;
        } else if row.is_multiple_of(YIELD_INTERVAL) {
            yield_if_due();
        }
        let datum = datums.get(vector.values[row] as usize);
        *entry = *first_entries.entry(datum).or_insert(*entry);
    }
}

/// Returns the dense rank of each value. It compares each dictionary entry, not each row.
fn rank_values(vector: &Vector, data_type: DataType, context: &ExecutionContext) -> Result<Vector> {
    let min_entry = vector.bounds.min;
    let mut entries = map_values(&vector.values, move |entry| (entry - min_entry) as u32);
    merge_equal_entries(vector, &mut entries);
    let mut ranks = vec![0; vector.bounds.get_span() as usize + 1];
    let mut has_bytes = true;
    let (mut reservation, mut content_bytes) = (context.create_reservation(), 0);
    let mut values: Vec<DistinctValue<'_>> = Vec::new();
    for (row, &entry) in entries.iter().enumerate() {
        if vector.is_valid(row) && std::mem::replace(&mut ranks[entry as usize], 1) == 0 {
            let content = get_ordered_bytes(data_type, vector.get_value(row))?;
            has_bytes &= content.is_some();
            let (content, mut prefix) = (content.unwrap_or_default(), [0; 16]);
            let length = content.len().min(prefix.len());
            prefix[..length].copy_from_slice(&content[..length]);
            if let Cow::Owned(bytes) = &content {
                content_bytes += bytes.len();
                // Buckets are sized by stored bytes, and PostgreSQL sorts values in their stored form.
                reservation.grow_to(content_bytes).map_err(|error| {
                    match lakeshared_scheduler::is_memory_limit_error(&error) {
                        true => super::create_partition_size_error(entries.len()),
                        false => error,
                    }
                })?;
            }
            values.push(((u128::from_be_bytes(prefix), content), row));
        }
    }
    let (mut comparison_count, mut status) = (0usize, Ok(()));
    let mut compare = |left: &DistinctValue<'_>, right: &DistinctValue<'_>| {
        comparison_count += 1;
        if comparison_count.is_multiple_of(YIELD_INTERVAL) && status.is_ok() {
            status = context.check_cancellation();
        }
        let ordering = match has_bytes {
            true => Ok(left.0.cmp(&right.0)),
            false => compare_values(
                data_type,
                vector.get_value(left.1),
                vector.get_value(right.1),
            ),
        };
        (ordering.map_err(|error| status = Err(error))).unwrap_or(std::cmp::Ordering::Equal)
    };
    values.sort_unstable_by(&mut compare);
    let equal_runs = values.chunk_by(|left, right| compare(left, right).is_eq());
    for (equal_values, rank) in equal_runs.zip(0..) {
        (equal_values.iter()).for_each(|&(_, row)| ranks[entries[row] as usize] = rank);
    }
    status?;
    Ok(Vector::from_words(gather_values(&ranks, &entries), None))
}

/// Returns the rows in the order of `keys`. Equal rows keep their order. With a `range_count` above
/// 1, the pool sorts that many ranges of the keys.
pub fn sort_rows<'a>(
    keys: impl Iterator<Item = &'a NormalizedKey>,
    row_count: usize,
    range_count: u8,
    context: &ExecutionContext,
) -> Result<RowOrder> {
    // An entry has the next bits of the concatenated keys above the row's index.
    let row_bits = usize::BITS - row_count.max(1).leading_zeros();
    let (mut words, mut free_bits) = (Vec::<Vec<u64>>::new(), 0);
    for key in keys {
        let mut remaining_bits = key.bit_count;
        while remaining_bits > 0 {
            if free_bits == 0 {
                words.push((0..row_count as u64).collect());
                free_bits = u64::BITS - row_bits;
            }
            let bit_count = remaining_bits.min(free_bits);
            (remaining_bits, free_bits) = (remaining_bits - bit_count, free_bits - bit_count);
            let (mask, shift) = ((1 << bit_count) - 1, free_bits + row_bits);
            let word = words.last_mut().expect("a word has free bits");
            *word = zip_values(word, &key.values, move |word, value| {
                word | (value >> remaining_bits & mask) << shift
            });
        }
    }
    let Some((entries, later_words)) = words.split_first_mut() else {
        let rows = (0..row_count as u32).collect();
        return Ok(RowOrder {
            rows,
            has_ties: true,
        });
    };
    let row_mask = (1 << row_bits) - 1;
    let sort_entries = |entries: &mut [u64]| {
        let mut sorter = Sorter {
            row_mask,
            scratch: vec![0; entries.len() + 2 * MIN_RADIX_LENGTH],
            unyielded_count: 0,
            has_ties: false,
            context,
        };
        sorter.sort_by_words(entries, later_words)?;
        Ok(RowOrder {
            rows: map_values(entries, move |entry| (entry & row_mask) as u32),
            has_ties: sorter.has_ties,
        })
    };
    if range_count <= 1 {
        return sort_entries(entries);
    }
    // Entries that only later words can order must share a range.
    let tie_mask = if later_words.is_empty() { 0 } else { row_mask };
    let limits = sample_range_limits(entries, range_count, tie_mask);
    let slices = Vec::from_iter(entries.chunks(SLICE_LENGTH));
    let slices = map_items(context, slices.len(), row_count, |index| {
        Ok(group_by_range(slices[index], &limits))
    })?;
    let ranges = map_items(context, limits.len() + 1, row_count, |range| {
        let parts =
            (slices.iter()).map(|(entries, starts)| &entries[starts[range]..starts[range + 1]]);
        sort_entries(&mut Vec::from_iter(parts).concat())
    })?;
    Ok(RowOrder {
        has_ties: ranges.iter().any(|range| range.has_ties),
        rows: Vec::from_iter(ranges.into_iter().map(|range| range.rows)).concat(),
    })
}

/// Returns the greatest entry of each range but the last.
fn sample_range_limits(entries: &[u64], range_count: u8, tie_mask: u64) -> Vec<u64> {
    let sample_count = usize::from(range_count) * SAMPLES_PER_RANGE;
    let indexes = (0..sample_count).map(|index| index * entries.len() / sample_count);
    let mut samples = Vec::from_iter(indexes.map(|index| entries[index] | tie_mask));
    samples.sort_unstable();
    (samples.into_iter().step_by(SAMPLES_PER_RANGE).skip(1)).collect()
}

/// Returns `entries` ordered by range, and the start of each range followed by the length.
fn group_by_range(entries: &[u64], limits: &[u64]) -> (Vec<u64>, Vec<usize>) {
    let ranges = map_values(entries, |entry| {
        limits.partition_point(|&limit| limit < entry) as u8
    });
    let mut starts = vec![0; limits.len() + 2];
    (ranges.iter()).for_each(|&range| starts[usize::from(range)] += 1);
    (1..starts.len()).for_each(|range| starts[range] += starts[range - 1]);
    let mut grouped_entries = vec![0; entries.len()];
    for (&entry, &range) in entries.iter().zip(&ranges) {
        starts[usize::from(range)] -= 1;
        grouped_entries[starts[usize::from(range)]] = entry;
    }
    (grouped_entries, starts)
}

struct Sorter<'a> {
    row_mask: u64,
    scratch: Vec<u64>,
    unyielded_count: usize,
    has_ties: bool,
    context: &'a ExecutionContext,
}

impl Sorter<'_> {
    fn sort_by_words(&mut self, entries: &mut [u64], later_words: &[Vec<u64>]) -> Result<()> {
        if entries.len() < MIN_RADIX_LENGTH {
            entries.sort_unstable();
        } else {
            let max_run_length = self.distribute_entries(entries)?;
            self.sort_short_runs(entries, max_run_length)?;
        }
        let row_mask = self.row_mask;
        let is_tie = move |left: u64, right: u64| left ^ right <= row_mask;
        let has_ties = match entries.len() {
            ..MIN_RADIX_LENGTH => entries.windows(2).any(|pair| is_tie(pair[0], pair[1])),
            len => build_zipped_mask(&entries[..len - 1], &entries[1..], is_tie).has_ones(),
        };
        let Some((word, later_words)) = later_words.split_first().filter(|_| has_ties) else {
            self.has_ties |= has_ties;
            return Ok(());
        };
        for ties in entries.chunk_by_mut(|&left, &right| is_tie(left, right)) {
            if ties.len() > 1 {
                ties.iter_mut()
                    .for_each(|entry| *entry = word[(*entry & row_mask) as usize]);
                self.sort_by_words(ties, later_words)?;
            }
        }
        Ok(())
    }

    /// A most-significant-digit radix sort of distinct entries that leaves short runs unsorted.
    /// Returns the length of the longest such run.
    fn distribute_entries(&mut self, entries: &mut [u64]) -> Result<usize> {
        self.unyielded_count += entries.len();
        if self.unyielded_count >= YIELD_INTERVAL {
            self.unyielded_count = 0;
            self.context.check_cancellation()?;
        }
        let (min, max) = (entries.iter()).fold((u64::MAX, 0), |(min, max), &entry| {
            (entry.min(min), entry.max(max))
        });
        let digit_bits = (entries.len().ilog2() + 1).min(MAX_DIGIT_BITS);
        let shift = ((max - min).ilog2() + 1).saturating_sub(digit_bits);
        let get_digit = |entry: u64| ((entry - min) >> shift) as usize;
        let mut cursors = vec![0u32; get_digit(max) + 1];
        entries
            .iter()
            .for_each(|&entry| cursors[get_digit(entry)] += 1);
        let (mut start, mut long_runs, mut max_length) = (0, Vec::new(), 0);
        for cursor in &mut cursors {
            let length = std::mem::replace(cursor, start);
            if length as usize >= MIN_RADIX_LENGTH {
                long_runs.push(start as usize..(start + length) as usize);
            } else {
                max_length = max_length.max(length as usize);
            }
            start += length;
        }
        let scratch = &mut self.scratch[..entries.len()];
        scratch.copy_from_slice(entries);
        for &entry in &*scratch {
            let cursor = &mut cursors[get_digit(entry)];
            entries[*cursor as usize] = entry;
            *cursor += 1;
        }
        for run in long_runs {
            max_length = max_length.max(self.distribute_entries(&mut entries[run])?);
        }
        Ok(max_length)
    }

    /// Moves each entry by the number of its inversions with later entries, less those with earlier
    /// ones. Unlike an insertion sort, counting them takes vector passes and no branch.
    fn sort_short_runs(&mut self, entries: &mut [u64], max_run_length: usize) -> Result<()> {
        let reach = max_run_length.saturating_sub(1);
        let padded = &mut self.scratch[..entries.len() + 2 * reach];
        padded[..reach].fill(0);
        padded[reach..][..entries.len()].copy_from_slice(entries);
        padded[reach + entries.len()..].fill(u64::MAX);
        let mut offsets = Vec::new();
        for start in (0..entries.len()).step_by(BLOCK_LENGTH) {
            if start % YIELD_INTERVAL == BLOCK_LENGTH {
                self.context.check_cancellation()?;
            }
            let block = &padded[start + reach..][..BLOCK_LENGTH.min(entries.len() - start)];
            offsets.clear();
            offsets.resize(block.len(), 0isize);
            for distance in 1..=reach {
                let neighbors = padded[start + reach - distance..]
                    .iter()
                    .zip(&padded[start + reach + distance..]);
                let rows = offsets.iter_mut().zip(block).zip(neighbors);
                run_vectorized(
                    #[inline(always)]
                    move || {
                        for ((offset, entry), (earlier, later)) in rows {
                            *offset += isize::from(later < entry) - isize::from(earlier > entry);
                        }
                    },
                );
            }
            for (index, (&entry, &offset)) in block.iter().zip(&offsets).enumerate() {
                entries[(start + index).wrapping_add_signed(offset)] = entry;
            }
        }
        Ok(())
    }
}
