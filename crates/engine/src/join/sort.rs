//! Builds a [`KeyIndex`] and sorts the build rows by slot, on many threads.
//!
//! The rows are first partitioned by ranges of blocks. So each thread writes a cache-sized part of
//! the index that no other thread touches, and sorted input is only read and written sequentially.

use lakeshared_columnar::Bounds;

use super::blocks::Block;
use super::index::{
    KeyIndex, Layout, RANKED_BLOCK_SHIFT, SEARCH_WINDOW_LEN, get_bloom_bits, get_rank, hash_key,
};
use super::parallel::{compute_offsets, concatenate_slices, map_runs};
use crate::kernels::{map_values, run_vectorized};
use crate::scheduler::map_items;
use crate::{ExecutionContext, Result};

/// Keys get the ranked layout if their range has at most this many values for each row, or at most
/// `MAX_SMALL_SPAN` values.
const MAX_RANKED_SPAN_PER_ROW: u64 = 256;
const MAX_SMALL_SPAN: u64 = 1 << 20;
const MIN_HASHED_BLOCK_COUNT: usize = 1024;
const PARTITION_ROW_COUNT: usize = 16_384;
const PARTITION_BLOCK_COUNT: usize = 32_768;
const MAX_PARTITION_COUNT: usize = 512;

/// The keys of some build rows.
pub struct KeyRun<'a> {
    pub keys: &'a [i64],
    pub rows: &'a [u32],
}

#[derive(Default)]
pub struct SortedRows {
    pub rows: Vec<u32>,
    /// The position in `rows` at which each slot starts, and then their number. It is `None` if the
    /// keys are unique.
    pub slot_starts: Option<Vec<u32>>,
}

/// How keys map to blocks and partitions.
#[derive(Clone, Copy)]
struct Geometry {
    layout: Layout,
    bounds: Bounds,
    block_count: usize,
    /// A partition has `2^partition_shift` blocks.
    partition_shift: u32,
}

/// A [`KeyRun`] in the order of partitions.
struct PartitionedRun {
    /// Each key's offset from the minimum, or its hash.
    positions: Vec<u64>,
    rows: Vec<u32>,
    partition_starts: Vec<u32>,
}

/// A part of the index whose slots and row positions start at zero.
#[derive(Default)]
struct Partition {
    blocks: Vec<Block>,
    hashes: Vec<u64>,
    key_count: usize,
    rows: Vec<u32>,
    /// Empty if the keys are unique.
    slot_starts: Vec<u32>,
}

pub fn compute_key_bounds(runs: &[KeyRun<'_>], context: &ExecutionContext) -> Result<Bounds> {
    let row_count = runs.iter().map(|run| run.keys.len()).sum();
    let run_bounds = map_runs(context, runs.len(), row_count, |index| {
        let keys = runs[index].keys;
        Ok((!keys.is_empty()).then(|| Bounds::from_values(keys)))
    })?;
    let bounds = run_bounds.into_iter().flatten().reduce(Bounds::union);
    Ok(bounds.unwrap_or_default())
}

/// Without `needs_rows`, the returned rows are empty.
pub fn build_index(
    runs: &[KeyRun<'_>],
    needs_rows: bool,
    context: &ExecutionContext,
) -> Result<(KeyIndex, SortedRows)> {
    let row_count = runs.iter().map(|run| run.keys.len()).sum();
    let geometry = Geometry::choose(compute_key_bounds(runs, context)?, row_count, context);
    let mut reservation = context.create_reservation();
    reservation.grow(geometry.block_count * 2 * size_of::<Block>())?;
    let runs = map_runs(context, runs.len(), row_count, |index| {
        Ok(geometry.partition_run(&runs[index]))
    })?;
    let work_count = row_count + geometry.block_count / 4;
    let partitions = map_items(context, geometry.count_partitions(), work_count, |index| {
        let slices: Vec<_> = runs.iter().map(|run| run.get_partition(index)).collect();
        Ok(match geometry.layout {
            Layout::Hashed { .. } => geometry.sort_hashed(index, &slices),
            _ => run_vectorized(
                #[inline(always)]
                || geometry.sort_ranked(index, &slices, needs_rows),
            ),
        })
    })?;
    drop(runs);
    let index = concatenate_index(geometry, &partitions, context)?;
    if !needs_rows {
        return Ok((index, SortedRows::default()));
    }
    Ok((index, concatenate_rows(&partitions, context)?))
}

impl Geometry {
    fn choose(bounds: Bounds, row_count: usize, context: &ExecutionContext) -> Geometry {
        // A ranked index needs 2 bits for each value, and twice that while it is built.
        let max_ranked_span = (row_count as u64 * MAX_RANKED_SPAN_PER_ROW)
            .max(MAX_SMALL_SPAN)
            .min(context.get_available_bytes() as u64 / 2);
        let (layout, block_count) = if bounds.get_span() <= max_ranked_span {
            let last_block = bounds.get_span() >> RANKED_BLOCK_SHIFT;
            (Layout::Ranked, last_block as usize + 1)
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
        Geometry {
            layout,
            bounds,
            block_count,
            partition_shift: partition_len.ilog2(),
        }
    }

    fn count_partitions(self) -> usize {
        self.block_count.div_ceil(1 << self.partition_shift)
    }

    fn count_blocks(self, partition_index: usize) -> usize {
        let first_block = partition_index << self.partition_shift;
        (self.block_count - first_block).min(1 << self.partition_shift)
    }

    fn get_block_shift(self) -> u32 {
        match self.layout {
            Layout::Hashed { block_shift } => block_shift,
            _ => RANKED_BLOCK_SHIFT,
        }
    }

    fn partition_run(self, run: &KeyRun<'_>) -> PartitionedRun {
        let min = self.bounds.min;
        let positions = match self.layout {
            Layout::Hashed { .. } => map_values(run.keys, hash_key),
            _ => map_values(run.keys, move |key| key.wrapping_sub(min) as u64),
        };
        let (block_shift, partition_count) = (self.get_block_shift(), self.count_partitions());
        let partitions = map_values(&positions, move |position| {
            (position >> block_shift >> self.partition_shift) as u16
        });
        if partitions.is_sorted() {
            let find_start =
                |index| partitions.partition_point(|&other| usize::from(other) < index);
            return PartitionedRun {
                positions,
                rows: run.rows.to_vec(),
                partition_starts: (0..=partition_count)
                    .map(|index| find_start(index) as u32)
                    .collect(),
            };
        }
        let mut counts = vec![0; partition_count];
        (partitions.iter()).for_each(|&partition| counts[usize::from(partition)] += 1);
        let mut output = PartitionedRun {
            positions: vec![0; positions.len()],
            rows: vec![0; positions.len()],
            partition_starts: compute_offsets(counts.into_iter()),
        };
        let mut cursors = output.partition_starts.clone();
        for ((partition, position), &row) in partitions.into_iter().zip(positions).zip(run.rows) {
            let target = advance_cursor(&mut cursors[usize::from(partition)]);
            (output.positions[target], output.rows[target]) = (position, row);
        }
        output
    }

    #[inline(always)]
    fn sort_ranked(self, index: usize, slices: &[(&[u64], &[u32])], needs_rows: bool) -> Partition {
        let first_offset = (index as u64) << self.partition_shift << RANKED_BLOCK_SHIFT;
        let mut blocks: Vec<Block> = vec![0; self.count_blocks(index)];
        let mut row_count = 0;
        for (positions, _) in slices {
            row_count += positions.len();
            for position in *positions {
                let block_index = (position - first_offset) >> RANKED_BLOCK_SHIFT;
                blocks[block_index as usize] |= 1 << (position & 31);
            }
        }
        let mut key_count = 0;
        for block in &mut blocks {
            let block_key_count = block.count_ones() as usize;
            *block |= (key_count as u64) << 32;
            key_count += block_key_count;
        }
        let (mut sorted_rows, mut slot_starts) = (Vec::new(), Vec::new());
        if needs_rows {
            let mut slots = Vec::with_capacity(row_count);
            for (positions, _) in slices {
                for position in *positions {
                    slots.push(get_rank(&blocks, position - first_offset));
                }
            }
            if key_count < row_count {
                slot_starts = convert_slots_to_positions(&mut slots, key_count);
            }
            sorted_rows = vec![0; row_count];
            let mut slots = slots.into_iter();
            for (_, rows) in slices {
                for (&row, slot) in rows.iter().zip(&mut slots) {
                    sorted_rows[slot as usize] = row;
                }
            }
        }
        Partition {
            blocks,
            hashes: Vec::new(),
            key_count,
            rows: sorted_rows,
            slot_starts,
        }
    }

    fn sort_hashed(self, index: usize, slices: &[(&[u64], &[u32])]) -> Partition {
        let (block_shift, block_count) = (self.get_block_shift(), self.count_blocks(index));
        let get_bucket = |hash: u64| (hash >> block_shift) as u32 & (block_count as u32 - 1);
        let hashes = slices.iter().flat_map(|(hashes, _)| *hashes);
        let mut targets: Vec<u32> = hashes.map(|&hash| get_bucket(hash)).collect();
        let bucket_starts = convert_slots_to_positions(&mut targets, block_count);
        let mut entries = vec![(0, 0); targets.len()];
        let mut targets = targets.into_iter();
        for (hashes, rows) in slices {
            for ((&hash, &row), target) in hashes.iter().zip(*rows).zip(&mut targets) {
                entries[target as usize] = (hash, row);
            }
        }
        let mut output = Partition::default();
        output.hashes.reserve(entries.len());
        output.slot_starts.reserve(entries.len() + 1);
        for range in bucket_starts.windows(2) {
            let bucket = &mut entries[range[0] as usize..range[1] as usize];
            bucket.sort_unstable();
            let mut block = (output.hashes.len() as u64) << 32;
            for (&(hash, _), position) in bucket.iter().zip(range[0]..) {
                if output.hashes.last() != Some(&hash) {
                    output.hashes.push(hash);
                    output.slot_starts.push(position);
                    block |= get_bloom_bits(hash);
                }
            }
            output.blocks.push(block);
        }
        output.key_count = output.hashes.len();
        output.rows = map_values(&entries, |(_, row)| row);
        if output.key_count == entries.len() {
            output.slot_starts = Vec::new();
        }
        output
    }
}

impl PartitionedRun {
    fn get_partition(&self, index: usize) -> (&[u64], &[u32]) {
        let range =
            self.partition_starts[index] as usize..self.partition_starts[index + 1] as usize;
        (&self.positions[range.clone()], &self.rows[range])
    }
}

#[inline(always)]
fn advance_cursor(cursor: &mut u32) -> usize {
    *cursor += 1;
    *cursor as usize - 1
}

/// Replaces each of `slots` with its position after a stable sort. Returns the position at which
/// each slot starts, and then the length of `slots`.
fn convert_slots_to_positions(slots: &mut [u32], slot_count: usize) -> Vec<u32> {
    let mut counts = vec![0u32; slot_count];
    slots.iter().for_each(|&slot| counts[slot as usize] += 1);
    let starts = compute_offsets(counts.iter().map(|&count| count as usize));
    let mut cursors = starts.clone();
    for slot in slots {
        *slot = advance_cursor(&mut cursors[*slot as usize]) as u32;
    }
    starts
}

fn concatenate_index(
    geometry: Geometry,
    partitions: &[Partition],
    context: &ExecutionContext,
) -> Result<KeyIndex> {
    let first_slots = compute_offsets(partitions.iter().map(|partition| partition.key_count));
    let key_count = first_slots[partitions.len()];
    let mut index = KeyIndex {
        layout: Layout::Consecutive,
        bounds: geometry.bounds,
        key_count: key_count as usize,
        blocks: Vec::new(),
        hashes: Vec::new(),
    };
    if geometry.layout == Layout::Ranked && u64::from(key_count) == geometry.bounds.get_span() + 1 {
        return Ok(index);
    }
    index.layout = geometry.layout;
    let block_counts = partitions.iter().map(|partition| partition.blocks.len());
    index.blocks = concatenate_slices(context, block_counts, 1, |index, blocks| {
        for (block, local_block) in blocks.iter_mut().zip(&partitions[index].blocks) {
            *block = local_block + (u64::from(first_slots[index]) << 32);
        }
    })?;
    index.blocks[geometry.block_count] = u64::from(key_count) << 32;
    let hash_counts = partitions.iter().map(|partition| partition.hashes.len());
    index.hashes = concatenate_slices(context, hash_counts, SEARCH_WINDOW_LEN, |index, hashes| {
        hashes.copy_from_slice(&partitions[index].hashes)
    })?;
    let hash_count = index.hashes.len() - SEARCH_WINDOW_LEN;
    index.hashes[hash_count..].fill(u64::MAX);
    Ok(index)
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
