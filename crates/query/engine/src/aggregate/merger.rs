//! Merges partial results into one row for each group.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column};
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::value::is_float;
use lakeshared_expression::vector::Rows;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use lakeshared_scheduler::{is_memory_limit_error, map_items, stream_items};
use parking_lot::Mutex;

use super::aggregator::Aggregator;
use super::dense::DenseAggregator;
use super::partition::{PartitionedChunk, Partitioner, concatenate_partition};
use super::specification::{Function, Grouping, Output};
use super::unique_keys::RepeatedKeys;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, MAX_CHUNK_BYTES, MAX_CHUNK_ROW_COUNT, count_rows};

/// A merge is partitioned if its input has more rows than this, or probably more groups than the
/// second limit.
const MAX_SERIAL_ROW_COUNT: usize = 200_000;
const MAX_SERIAL_CHUNK_ROW_COUNT: usize = 16_384;

/// A hash table needs up to this many bytes for each row, in addition to twice the row's own.
const TABLE_BYTES_PER_ROW: usize = 64;

const MIN_PARTITION_ROW_COUNT: usize = 4096;
/// Merging a row costs about as much as scanning this many.
const MERGE_COST_FACTOR: usize = 4;

/// A merge that may remove no row takes at most this fraction of the free memory.
const OPTIONAL_MERGE_MEMORY_DIVISOR: usize = 4;

const SAMPLE_ROW_COUNT: usize = 4096;

pub type ChunkSink<'a> = dyn FnMut(Chunk) -> Result<()> + 'a;

/// Runs on the pool for the merged rows of each partition.
pub type Transform<'a> = dyn Fn(Vec<Chunk>) -> Result<Vec<Chunk>> + Sync + 'a;

pub struct GroupMerger<'a> {
    /// Its input and its output have the same columns.
    grouping: &'a Grouping,
    context: &'a ExecutionContext,
    chunks: Vec<Chunk>,
    byte_count: usize,
    reservation: Reservation,
}

impl<'a> GroupMerger<'a> {
    pub fn new(grouping: &'a Grouping, context: &'a ExecutionContext) -> GroupMerger<'a> {
        GroupMerger {
            grouping,
            context,
            chunks: Vec::new(),
            byte_count: 0,
            reservation: context.create_reservation(),
        }
    }

    pub fn add_chunk(&mut self, chunk: Chunk) -> Result<()> {
        self.reservation.grow(chunk.get_byte_size())?;
        self.byte_count += chunk.get_byte_size();
        self.chunks.push(chunk);
        Ok(())
    }

    /// Like `add_chunk`, but first reduces the earlier rows to `sink` if memory is short. A chunk that
    /// does not fit by itself goes to `sink` unchanged.
    pub fn add_or_reduce(&mut self, chunk: Chunk, sink: &mut ChunkSink<'_>) -> Result<()> {
        // The rest of the memory is for the hash tables of the merge and for other operators.
        if (self.byte_count + chunk.get_byte_size()) * 3 > self.context.get_available_bytes() {
            std::mem::replace(self, GroupMerger::new(self.grouping, self.context))
                .reduce(false, sink)?;
        }
        match chunk.get_byte_size() > self.context.get_available_bytes() {
            true => sink(chunk),
            false => self.add_chunk(chunk),
        }
    }

    /// Passes the rows to `sink`, merged unless that would mostly repeat the work of a later merge.
    /// With `is_merged_locally`, they will not cross the network before that.
    pub fn reduce(mut self, is_merged_locally: bool, sink: &mut ChunkSink<'_>) -> Result<()> {
        let (row_count, is_small) = (count_rows(&self.chunks), self.is_small());
        let has_spare_memory = self.estimate_table_bytes()
            <= self.context.get_available_bytes() / OPTIONAL_MERGE_MEMORY_DIVISOR;
        let fits_final_merge = estimate_merge_bytes(row_count, self.byte_count)
            <= self.context.get_available_bytes() / OPTIONAL_MERGE_MEMORY_DIVISOR;
        let should_merge = self.chunks.len() > 1
            && (self.grouping.keys.is_empty()
                || is_small && has_spare_memory
                || !(is_merged_locally && fits_final_merge)
                    && ignore_memory_limit(self.has_many_duplicates())? == Some(true));
        if should_merge && !is_small {
            return self.finish(&Ok, sink);
        }
        let chunks = self.chunks.iter().cloned();
        if should_merge
            && let Some(groups) =
                ignore_memory_limit(merge_chunks(self.grouping, chunks, row_count, self.context))?
        {
            self.chunks = groups;
        }
        self.chunks.drain(..).try_for_each(sink)
    }

    /// Passes the transformed groups to `sink`.
    pub fn finish(mut self, transform: &Transform<'_>, sink: &mut ChunkSink<'_>) -> Result<()> {
        self.remove_unique_rows(transform, sink)?;
        let (grouping, context, row_count) =
            (self.grouping, self.context, count_rows(&self.chunks));
        if self.is_small() {
            let groups = merge_chunks(grouping, self.chunks.drain(..), row_count, context)?;
            return transform(groups)?.into_iter().try_for_each(sink);
        }
        let min_count = (row_count / MIN_PARTITION_ROW_COUNT).min(2 * context.get_thread_count());
        let partitioner = Partitioner::choose(
            grouping,
            &self.chunks,
            min_count.max(self.count_partitions_for_memory()),
        );
        let sorted = self.sort_chunks(partitioner)?;
        let merge_partition = |partition| {
            let row_count = sorted
                .iter()
                .map(|sorted| sorted.get_rows(partition).len())
                .sum();
            let mut chunks = gather_partition(grouping, &sorted, partition).peekable();
            if (chunks.peek())
                .is_some_and(|chunk| chunk.row_count == row_count && is_merged(grouping, chunk))
            {
                return transform(chunks.collect());
            }
            transform(merge_chunks(grouping, chunks, row_count, context)?)
        };
        stream_items(
            context,
            partitioner.partition_count,
            row_count * MERGE_COST_FACTOR,
            merge_partition,
            &mut |chunks| chunks.into_iter().try_for_each(&mut *sink),
        )
    }

    /// If most rows have unique keys, passes those to `sink`, transformed, and keeps the others.
    fn remove_unique_rows(
        &mut self,
        transform: &Transform<'_>,
        sink: &mut ChunkSink<'_>,
    ) -> Result<()> {
        let (grouping, context, row_count) =
            (self.grouping, self.context, count_rows(&self.chunks));
        if self.is_small()
            || row_count < MAX_SERIAL_CHUNK_ROW_COUNT
            || !Partitioner::choose(grouping, &self.chunks, 1).is_hashed()
            || !self
                .chunks
                .iter()
                .all(|chunk| has_final_results(grouping, chunk))
        {
            return Ok(());
        }
        let keys = ignore_memory_limit(RepeatedKeys::find(&grouping.keys, &self.chunks, context))?;
        let Some(keys) = keys.flatten() else {
            return Ok(());
        };
        let (chunks, types) = (
            std::mem::take(&mut self.chunks),
            grouping.list_output_types(),
        );
        let split_chunk = |index: usize| {
            let [unique_rows, other_rows] = keys.split_chunk(index, chunks[index].clone(), &types);
            Ok((transform(Vec::from_iter(unique_rows))?, other_rows))
        };
        stream_items(
            context,
            chunks.len(),
            row_count,
            split_chunk,
            &mut |(groups, other_rows)| {
                self.chunks.extend(other_rows);
                groups.into_iter().try_for_each(&mut *sink)
            },
        )?;
        drop((keys, chunks));
        self.byte_count = self.chunks.iter().map(Chunk::get_byte_size).sum();
        self.reservation = context.create_reservation();
        self.reservation.grow(self.byte_count)
    }

    /// Tells whether a merge removes at least half of the rows, in a sample of the keys.
    fn has_many_duplicates(&self) -> Result<bool> {
        let (grouping, row_count) = (self.grouping, count_rows(&self.chunks));
        let partition_count = row_count
            .div_ceil(SAMPLE_ROW_COUNT)
            .max(self.count_partitions_for_memory());
        let partitioner = Partitioner::from_count(partition_count);
        let samples = map_items(self.context, self.chunks.len(), row_count, |index| {
            partitioner.copy_first_partition(grouping, &self.chunks[index])
        })?;
        let mut builder = ChunkBuilder::new(&grouping.list_output_types());
        samples.iter().for_each(|chunk| builder.append_chunk(chunk));
        let sample_count = builder.row_count;
        let groups = merge_chunks(grouping, [builder.take_chunk()], sample_count, self.context)?;
        Ok(count_rows(&groups) * 2 <= sample_count)
    }

    /// Tells whether one thread should merge the buffered rows.
    fn is_small(&self) -> bool {
        let row_count = count_rows(&self.chunks);
        let has_few_rows = row_count <= MAX_SERIAL_ROW_COUNT
            && (self.chunks.iter()).all(|chunk| chunk.row_count < MAX_SERIAL_CHUNK_ROW_COUNT)
            && row_count.min(self.count_key_combinations()) < MAX_SERIAL_CHUNK_ROW_COUNT
            && self.estimate_table_bytes() <= self.context.get_available_bytes();
        has_few_rows || self.grouping.keys.is_empty()
    }

    /// Estimates an upper limit of the number of groups from the ranges of the stored keys.
    fn count_key_combinations(&self) -> usize {
        let count_values = |index: usize| {
            let bounds = self
                .chunks
                .iter()
                .map(|chunk| chunk.columns[index].get_bounds());
            (bounds.reduce(Bounds::union).unwrap_or_default().get_span() as usize).saturating_add(1)
        };
        (0..self.grouping.keys.len())
            .map(count_values)
            .fold(1, usize::saturating_mul)
    }

    fn estimate_table_bytes(&self) -> usize {
        let column_count = self.grouping.keys.len() + self.grouping.outputs.len();
        self.byte_count * 2 + count_rows(&self.chunks) * (TABLE_BYTES_PER_ROW + column_count * 32)
    }

    /// Returns a number of partitions whose hash tables fit in memory on all threads at once.
    fn count_partitions_for_memory(&self) -> usize {
        let thread_bytes = self.context.get_available_bytes() / self.context.get_thread_count();
        self.estimate_table_bytes().div_ceil(thread_bytes / 2 + 1)
    }

    /// Consumes the buffered rows. Each chunk is freed as soon as its sorted copy exists.
    fn sort_chunks(&mut self, partitioner: Partitioner) -> Result<Vec<PartitionedChunk>> {
        let row_count = count_rows(&self.chunks);
        let unsorted: Vec<_> = (self.chunks.drain(..))
            .map(|chunk| Mutex::new(Some(chunk)))
            .collect();
        map_items(self.context, unsorted.len(), row_count, |index| {
            let chunk = unsorted[index]
                .lock()
                .take()
                .expect("each index occurs once");
            partitioner.sort_chunk(&self.grouping.keys, chunk)
        })
    }
}

/// Returns the peak memory for merging `row_count` rows whose encoded size is `byte_count`.
pub fn estimate_merge_bytes(row_count: usize, byte_count: usize) -> usize {
    const MERGE_BYTES_PER_ROW: usize = 16;
    row_count * MERGE_BYTES_PER_ROW + 3 * byte_count
}

/// Other threads can take the memory that was free when an optional step began.
fn ignore_memory_limit<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_memory_limit_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns true only if a merge would not change a row of `chunk` that is alone in its group.
fn has_final_results(grouping: &Grouping, chunk: &Chunk) -> bool {
    use Function::*;
    let is_final = |(output, column): (&Output, &Arc<Column>)| match output.function {
        SumCounts => column.get_validity().is_none(),
        SumNumeric => !column.may_have_toasted_datums(),
        function => matches!(function, SumInteger | Min | Max | AnyValue),
    };
    (grouping
        .outputs
        .iter()
        .zip(&chunk.columns[grouping.keys.len()..]))
    .all(is_final)
}

/// Returns true only if a merge would not change the rows of `chunk`. It detects ascending keys,
/// which a table that is clustered by its group key gives.
fn is_merged(grouping: &Grouping, chunk: &Chunk) -> bool {
    let has_ascending_keys = || {
        let len = chunk.row_count;
        let (keys, _) = Rows::Range { start: 0, len }.decode_integers(&chunk.columns[0]);
        keys.is_sorted_by(|left, right| left < right)
    };
    matches!(&grouping.keys[..], [key] if key.data_type.is_by_value() && !is_float(key.data_type))
        && chunk.columns[0].get_validity().is_none()
        && has_final_results(grouping, chunk)
        && has_ascending_keys()
}

/// Returns the rows of one partition, in few chunks.
fn gather_partition<'a>(
    grouping: &Grouping,
    mut sorted: &'a [PartitionedChunk],
    partition: usize,
) -> impl Iterator<Item = Chunk> + 'a {
    let types = grouping.list_output_types();
    std::iter::from_fn(move || {
        let (mut row_count, mut byte_count) = (0, 0);
        let fills_chunk = |part: &PartitionedChunk| {
            row_count += part.get_rows(partition).len();
            byte_count += part.get_rows(partition).len() * part.row_bytes;
            row_count >= MAX_CHUNK_ROW_COUNT || byte_count >= MAX_CHUNK_BYTES
        };
        let part_count =
            (sorted.iter().position(fills_chunk)).map_or(sorted.len(), |index| index + 1);
        let parts = sorted.split_off(..part_count).filter(|_| row_count > 0)?;
        Some(concatenate_partition(parts, &types, partition))
    })
}

/// Returns one row for each group in `chunks`, which have `row_count` rows.
pub fn merge_chunks(
    grouping: &Grouping,
    chunks: impl IntoIterator<Item = Chunk>,
    row_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<Chunk>> {
    // For other types, equal values can have different datums.
    let has_integer_keys = !grouping.keys.is_empty()
        && (grouping.keys.iter())
            .all(|key| key.data_type.is_by_value() && !is_float(key.data_type));
    let mut dense = DenseAggregator::new(grouping, context, row_count).filter(|_| has_integer_keys);
    let mut table = Aggregator::new(grouping, context);
    for chunk in chunks {
        split_into_batches(
            &chunk.columns,
            &Bitmap::new(chunk.row_count, true),
            |batch| {
                context.check_cancellation()?;
                let is_added = dense.as_mut().map(|dense| dense.try_add_batch(&batch));
                match is_added.transpose()? {
                    Some(true) => Ok(()),
                    _ => {
                        table.reserve(row_count.min(2 * MAX_SERIAL_CHUNK_ROW_COUNT));
                        table.add_batch(&batch)
                    }
                }
            },
        )?;
    }
    if let Some(mut dense) = dense {
        dense.close_table();
        if dense.get_closed_table_count() == 1 && table.get_group_count() == 0 {
            return Ok(dense.take_output());
        }
        (dense.take_output().iter()).try_for_each(|chunk| table.add_chunk(chunk))?;
    }
    table.finish()
}
