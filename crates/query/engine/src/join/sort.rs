//! Builds a [`KeyIndex`] and sorts the build rows by slot, on many threads.
//!
//! The rows are first partitioned by ranges of blocks. So each thread writes a cache-sized part of
//! the index that no other thread touches, and sorted input is only read and written sequentially.

use std::borrow::Cow;

use lakeshared_columnar::{Bounds, Column};
use lakeshared_expression::kernels::{
    collect_indexes, gather_values, map_values, prefetch, run_vectorized, zip_values,
};
use lakeshared_expression::vector::Rows;
use lakeshared_scheduler::ExecutionContext;

use super::blocks::{Block, RANKED_BLOCK_SHIFT};
use super::index::{
    KeyIndex, Layout, SEARCH_WINDOW_LEN, add_ranks, get_bloom_bits, get_rank, hash_key,
};
use super::parallel::{compute_offsets, concatenate_slices, fill_slices, map_runs};
use crate::Result;

/// Keys get the ranked layout if their range has at most this many values for each row, or at most
/// `MAX_SMALL_SPAN` values.
const MAX_RANKED_SPAN_PER_ROW: u64 = 256;
const MAX_SMALL_SPAN: u64 = 1 << 20;
/// The offsets of a ranked index, including those of its last block, have 32 bits.
pub const MAX_RANKED_SPAN: u64 = (1 << 32) - 256;
/// The peak memory for one row while a ranked index is built.
const RANKED_BYTES_PER_ROW: usize = 18;
const MIN_HASHED_BLOCK_COUNT: usize = 1024;
const PARTITION_ROW_COUNT: usize = 8192;
const PARTITION_BLOCK_COUNT: usize = 16_384;
const MAX_PARTITION_COUNT: usize = 512;
/// Partitioning or sorting a row is the work of about this many passes.
const PASS_COUNT: usize = 6;
const PREFETCH_RUN_DISTANCE: usize = 4;

/// The keys of some build rows.
#[derive(Clone)]
pub struct KeyRun<'a> {
    pub keys: Cow<'a, [i64]>,
    pub rows: Cow<'a, [u32]>,
}

#[derive(Default)]
pub struct SortedRows {
    pub rows: Vec<u32>,
    /// The position in `rows` at which each slot starts, and then their number. It is `None` if the
    /// keys are unique.
    pub slot_starts: Option<Vec<u32>>,
}

/// How keys map to blocks and partitions.
struct IndexBuilder<'a> {
    layout: Layout,
    bounds: Bounds,
    row_count: usize,
    block_count: usize,
    /// A partition has `2^partition_shift` blocks.
    partition_shift: u32,
    needs_rows: bool,
    context: &'a ExecutionContext,
}

/// The offset of a key from the minimum in the upper half, and its row in the lower half.
type RankedEntry = u64;
/// The hash of a key, and its row.
type HashedEntry = (u64, u32);

/// The entries of a [`KeyRun`] in the order of partitions.
struct PartitionedRun<E> {
    entries: Vec<E>,
    partition_starts: Vec<u32>,
}

/// A part of the index whose slots and row positions start at zero.
#[derive(Default)]
struct Partition {
    hashes: Vec<u64>,
    key_count: usize,
    rows: Vec<u32>,
    /// Empty if the keys are unique.
    slot_starts: Vec<u32>,
}

pub fn compute_key_bounds(runs: &[KeyRun<'_>], context: &ExecutionContext) -> Result<Bounds> {
    let row_count = runs.iter().map(|run| run.keys.len()).sum();
    let run_bounds = map_runs(context, runs.len(), row_count, |index| {
        let keys = &runs[index].keys;
        Ok((!keys.is_empty()).then(|| Bounds::from_values(keys)))
    })?;
    let bounds = run_bounds.into_iter().flatten().reduce(Bounds::union);
    Ok(bounds.unwrap_or_default())
}

/// Returns the bounds and the row count of all `chunks`.
pub fn measure_columns(chunks: &[&Column]) -> (Bounds, usize) {
    let bounds = chunks.iter().map(|chunk| chunk.get_bounds());
    let row_count = chunks.iter().map(|chunk| chunk.get_row_count()).sum();
    (bounds.reduce(Bounds::union).unwrap_or_default(), row_count)
}

/// Without `needs_rows`, the returned rows are empty.
pub fn build_index(
    runs: &[KeyRun<'_>],
    needs_rows: bool,
    context: &ExecutionContext,
) -> Result<(KeyIndex, SortedRows)> {
    let row_count = runs.iter().map(|run| run.keys.len()).sum();
    let bounds = compute_key_bounds(runs, context)?;
    IndexBuilder::new((bounds, row_count), needs_rows, context)
        .build_index(runs.len(), &|index| runs[index].clone())
}

/// Like [`build_index`] for the integers in `chunks`, without a copy of all keys. Returns `None`
/// unless they get the ranked layout.
pub fn index_ranked_keys(
    chunks: &[&Column],
    needs_rows: bool,
    context: &ExecutionContext,
) -> Result<Option<(KeyIndex, SortedRows)>> {
    let builder = IndexBuilder::new(measure_columns(chunks), needs_rows, context);
    if builder.layout != Layout::Ranked {
        return Ok(None);
    }
    let mut reservation = context.create_reservation();
    reservation.grow(builder.row_count * RANKED_BYTES_PER_ROW)?;
    let first_rows = compute_offsets(chunks.iter().map(|chunk| chunk.get_row_count()));
    let decode_run = |index: usize| {
        let (chunk, first_row) = (chunks[index], first_rows[index]);
        let len = chunk.get_row_count();
        let (keys, _) = Rows::Range { start: 0, len }.decode_integers(chunk);
        let (keys, rows) = match chunk.get_validity().map(collect_indexes) {
            Some(rows) => (
                gather_values(&keys, &rows),
                map_values(&rows, |row| first_row + row),
            ),
            None => (keys, (first_row..first_rows[index + 1]).collect()),
        };
        let (keys, rows) = (keys.into(), rows.into());
        KeyRun { keys, rows }
    };
    builder.build_index(chunks.len(), &decode_run).map(Some)
}

/// Returns the peak memory of [`index_ranked_keys`], or `None` if the keys are too sparse for it.
pub fn estimate_ranked_bytes(bounds: Bounds, row_count: usize) -> Option<usize> {
    let max_span =
        (row_count as u64 * MAX_RANKED_SPAN_PER_ROW).clamp(MAX_SMALL_SPAN, MAX_RANKED_SPAN);
    (bounds.get_span() <= max_span).then(|| {
        KeyIndex::count_ranked_blocks(bounds) * size_of::<Block>()
            + row_count * RANKED_BYTES_PER_ROW
    })
}

impl<'a> IndexBuilder<'a> {
    fn new(
        (bounds, row_count): (Bounds, usize),
        needs_rows: bool,
        context: &'a ExecutionContext,
    ) -> IndexBuilder<'a> {
        // With 2 bits for each value, the blocks take at most a quarter of the memory.
        let is_ranked = estimate_ranked_bytes(bounds, row_count).is_some()
            && bounds.get_span() <= context.get_available_bytes() as u64;
        let (layout, block_count) = if is_ranked {
            (Layout::Ranked, KeyIndex::count_ranked_blocks(bounds))
        } else {
            let block_count = (row_count / 2)
                .max(MIN_HASHED_BLOCK_COUNT)
                .next_power_of_two();
            let block_shift = u64::BITS - block_count.ilog2();
            (Layout::Hashed { block_shift }, block_count)
        };
        let partition_count = (row_count / PARTITION_ROW_COUNT)
            .max(block_count / PARTITION_BLOCK_COUNT)
            .clamp(1, MAX_PARTITION_COUNT);
        let partition_len = block_count.div_ceil(partition_count).next_power_of_two();
        IndexBuilder {
            layout,
            bounds,
            row_count,
            block_count,
            partition_shift: partition_len.ilog2(),
            needs_rows,
            context,
        }
    }

    fn build_index<'r>(
        &self,
        run_count: usize,
        load_run: &(dyn Fn(usize) -> KeyRun<'r> + Sync),
    ) -> Result<(KeyIndex, SortedRows)> {
        let (context, min) = (self.context, self.bounds.min);
        let mut reservation = context.create_reservation();
        reservation.grow(self.block_count * size_of::<Block>())?;
        let (blocks, partitions) = match self.layout {
            Layout::Hashed { block_shift } => self.sort_entries(
                (run_count, load_run),
                |key, row| (hash_key(key), row),
                move |(hash, _)| hash >> block_shift,
                |entries, blocks| sort_hashed(entries, blocks, block_shift),
            ),
            _ => self.sort_entries(
                (run_count, load_run),
                move |key, row| (key.wrapping_sub(min) as u64) << 32 | u64::from(row),
                |entry| entry >> 32 >> RANKED_BLOCK_SHIFT,
                |entries, blocks| {
                    run_vectorized(
                        #[inline(always)]
                        || self.sort_ranked(entries, blocks),
                    )
                },
            ),
        }?;
        let key_counts = Vec::from_iter(partitions.iter().map(|partition| partition.key_count));
        let slices = (1 << self.partition_shift, key_counts.as_slice());
        let mut index = KeyIndex::from_slices(self.layout, self.bounds, blocks, slices, context)?;
        let hash_counts = partitions.iter().map(|partition| partition.hashes.len());
        index.hashes =
            concatenate_slices(context, hash_counts, SEARCH_WINDOW_LEN, |index, hashes| {
                hashes.copy_from_slice(&partitions[index].hashes)
            })?;
        let hash_count = index.hashes.len() - SEARCH_WINDOW_LEN;
        index.hashes[hash_count..].fill(u64::MAX);
        if !self.needs_rows {
            return Ok((index, SortedRows::default()));
        }
        Ok((index, concatenate_rows(&partitions, context)?))
    }

    /// Returns the blocks, followed by an empty one, and the result of each partition.
    fn sort_entries<'r, E: Copy + Default + Send + Sync>(
        &self,
        (run_count, load_run): (usize, &(dyn Fn(usize) -> KeyRun<'r> + Sync)),
        create_entry: impl Fn(i64, u32) -> E + Copy + Sync,
        get_block_index: impl Fn(E) -> u64 + Copy + Sync,
        sort_partition: impl Fn(&[E], &mut [Block]) -> Partition + Sync,
    ) -> Result<(Vec<Block>, Vec<Partition>)> {
        let (shift, work_count) = (self.partition_shift, self.row_count * PASS_COUNT);
        let first_blocks = (0..self.block_count).step_by(1 << shift);
        let runs = map_runs(self.context, run_count, work_count, |index| {
            let run = load_run(index);
            let entries = zip_values(&run.keys, &run.rows, create_entry);
            let get_partition = move |entry| (get_block_index(entry) >> shift) as u32;
            let partitions = map_values(&entries, get_partition);
            Ok(PartitionedRun::new(
                entries,
                &partitions,
                first_blocks.len(),
            ))
        })?;
        let lengths = first_blocks.map(|first| (self.block_count - first).min(1 << shift));
        let fill_blocks = |index, blocks: &mut [Block]| {
            let slices: Vec<&[E]> = runs.iter().map(|run| run.get_partition(index)).collect();
            let mut entries = Vec::with_capacity(slices.iter().map(|slice| slice.len()).sum());
            for (run_index, slice) in slices.iter().enumerate() {
                if let Some(later_slice) = slices.get(run_index + PREFETCH_RUN_DISTANCE) {
                    let lines = later_slice.iter().step_by(64 / size_of::<E>());
                    lines.take(16).for_each(prefetch);
                }
                entries.extend_from_slice(slice);
            }
            sort_partition(&entries, blocks)
        };
        let work_count = work_count + self.block_count;
        fill_slices(self.context, (lengths, 1), work_count, fill_blocks)
    }

    #[inline(always)]
    fn sort_ranked(&self, entries: &[RankedEntry], blocks: &mut [Block]) -> Partition {
        let offset_mask = (1 << self.partition_shift << RANKED_BLOCK_SHIFT) - 1;
        let get_offset = move |entry: RankedEntry| entry >> 32 & offset_mask;
        for &entry in entries {
            let offset = get_offset(entry);
            blocks[(offset >> RANKED_BLOCK_SHIFT) as usize] |= 1 << (offset & 31);
        }
        let mut output = Partition {
            key_count: add_ranks(blocks),
            ..Partition::default()
        };
        if !self.needs_rows {
            return output;
        }
        let blocks = &*blocks;
        let slots = map_values(entries, move |entry| get_rank(blocks, get_offset(entry)));
        let rows = map_values(entries, |entry| entry as u32);
        if output.key_count < rows.len() {
            (output.rows, output.slot_starts) = sort_by_bucket(&rows, &slots, output.key_count);
        } else {
            output.rows = vec![0; rows.len()];
            (slots.iter().zip(rows)).for_each(|(&slot, row)| output.rows[slot as usize] = row);
        }
        output
    }
}

fn sort_hashed(entries: &[HashedEntry], blocks: &mut [Block], block_shift: u32) -> Partition {
    let mask = blocks.len() as u32 - 1;
    let buckets = map_values(entries, |(hash, _)| (hash >> block_shift) as u32 & mask);
    let (mut entries, bucket_starts) = sort_by_bucket(entries, &buckets, blocks.len());
    let mut output = Partition::default();
    output.hashes.reserve(entries.len());
    output.slot_starts.reserve(entries.len() + 1);
    for (range, block) in bucket_starts.windows(2).zip(blocks) {
        let bucket = &mut entries[range[0] as usize..range[1] as usize];
        bucket.sort_unstable();
        *block = (output.hashes.len() as u64) << 32;
        for (&(hash, _), position) in bucket.iter().zip(range[0]..) {
            if output.hashes.last() != Some(&hash) {
                output.hashes.push(hash);
                output.slot_starts.push(position);
                *block |= get_bloom_bits(hash);
            }
        }
    }
    output.key_count = output.hashes.len();
    output.rows = map_values(&entries, |(_, row)| row);
    if output.key_count == entries.len() {
        output.slot_starts = Vec::new();
    }
    output
}

impl<E: Copy + Default> PartitionedRun<E> {
    fn new(entries: Vec<E>, partitions: &[u32], partition_count: usize) -> PartitionedRun<E> {
        let (entries, partition_starts) = if partitions.is_sorted() {
            let find_start = |index| partitions.partition_point(|&other| other < index) as u32;
            let starts = (0..=partition_count as u32).map(find_start);
            (entries, starts.collect())
        } else {
            sort_by_bucket(&entries, partitions, partition_count)
        };
        PartitionedRun {
            entries,
            partition_starts,
        }
    }

    fn get_partition(&self, index: usize) -> &[E] {
        let starts = &self.partition_starts;
        &self.entries[starts[index] as usize..starts[index + 1] as usize]
    }
}

/// A stable counting sort of `items` by their `buckets`. It also returns the position at which each
/// bucket starts, and then the number of items.
fn sort_by_bucket<T: Copy + Default>(
    items: &[T],
    buckets: &[u32],
    bucket_count: usize,
) -> (Vec<T>, Vec<u32>) {
    let mut starts = vec![0u32; bucket_count + 1];
    // Each cursor ends at the start of the next bucket.
    let cursors = &mut starts[1..];
    (buckets.iter()).for_each(|&bucket| cursors[bucket as usize] += 1);
    let mut total = 0;
    (cursors.iter_mut()).for_each(|cursor| total += std::mem::replace(cursor, total));
    let mut output = vec![T::default(); items.len()];
    for (&item, &bucket) in items.iter().zip(buckets) {
        let cursor = &mut cursors[bucket as usize];
        output[*cursor as usize] = item;
        *cursor += 1;
    }
    (output, starts)
}

fn concatenate_rows(partitions: &[Partition], context: &ExecutionContext) -> Result<SortedRows> {
    let row_counts = partitions.iter().map(|partition| partition.rows.len());
    let first_positions = compute_offsets(row_counts.clone());
    let rows = concatenate_slices(context, row_counts, 0, |index, rows| {
        rows.copy_from_slice(&partitions[index].rows)
    })?;
    if (partitions.iter()).all(|partition| partition.slot_starts.is_empty()) {
        return Ok(SortedRows {
            rows,
            slot_starts: None,
        });
    }
    let key_counts = partitions.iter().map(|partition| partition.key_count);
    let mut slot_starts = concatenate_slices(context, key_counts, 1, |index, starts| {
        let local_starts = &partitions[index].slot_starts;
        for (slot, start) in starts.iter_mut().enumerate() {
            *start = first_positions[index] + local_starts.get(slot).map_or(slot as u32, |&at| at);
        }
    })?;
    *slot_starts.last_mut().expect("there is padding") = rows.len() as u32;
    Ok(SortedRows {
        rows,
        slot_starts: Some(slot_starts),
    })
}
