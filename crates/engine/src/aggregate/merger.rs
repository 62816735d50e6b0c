//! Merges partial results into one row for each group, on disk if they exceed the memory budget.
//!
//! Whenever the buffered rows are too many, they are merged and appended to the *buckets* of a spill
//! file by a hash of their keys. Each bucket is later merged in the same way, with another hash.

use lakeshared_columnar::{Bitmap, ColumnBuilder};
use lakeshared_plan::ScanError;
use parking_lot::Mutex;

use super::aggregator::Aggregator;
use super::dense::DenseAggregator;
use super::partition::{PartitionedChunk, Partitioner};
use super::specification::Grouping;
use crate::batch::split_into_batches;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::context::Reservation;
use crate::scheduler::{map_items, stream_items};
use crate::spill::{SpillFile, SpilledChunk};
use crate::value::is_float;
use crate::{ExecutionContext, Result};

/// A merge is partitioned if its input has more rows than this, or a chunk with more rows than the
/// second limit.
const MAX_SERIAL_ROW_COUNT: usize = 200_000;
const MAX_SERIAL_CHUNK_ROW_COUNT: usize = 16_384;

/// A hash table needs up to this many bytes for each row, in addition to twice the row's own.
const TABLE_BYTES_PER_ROW: usize = 64;

/// A partition has only a few cache lines in each chunk, so those of later chunks are prefetched.
const PREFETCH_DISTANCE: usize = 4;

const BUCKET_COUNT: usize = 32;
const MAX_SPILL_DEPTH: u64 = 4;

pub type ChunkSink<'a> = dyn FnMut(Chunk) -> Result<()> + 'a;

/// Runs on the pool for the merged rows of each partition.
pub type Transform<'a> = dyn Fn(Vec<Chunk>) -> Result<Vec<Chunk>> + Sync + 'a;

pub struct GroupMerger<'a> {
    /// Its input and its output have the same columns.
    grouping: &'a Grouping,
    context: &'a ExecutionContext,
    /// The number of mergers whose buckets led to this one. It seeds the hash.
    depth: u64,
    chunks: Vec<Chunk>,
    byte_count: usize,
    reservation: Reservation,
    spilled: Option<SpilledRows>,
}

struct SpilledRows {
    file: SpillFile,
    buckets: Vec<Vec<SpilledChunk>>,
}

impl<'a> GroupMerger<'a> {
    pub fn new(grouping: &'a Grouping, context: &'a ExecutionContext) -> GroupMerger<'a> {
        GroupMerger {
            grouping,
            context,
            depth: 0,
            chunks: Vec::new(),
            byte_count: 0,
            reservation: context.create_reservation(),
            spilled: None,
        }
    }

    pub fn add_chunk(&mut self, chunk: Chunk) -> Result<()> {
        let byte_count = chunk.get_byte_size();
        // The rest of the memory is for the hash tables of the merge and for other operators.
        let is_full = (self.byte_count + byte_count) * 2 > self.context.get_available_bytes();
        if is_full && !self.chunks.is_empty() && self.can_spill() {
            self.spill_chunks()?;
        }
        self.reservation.grow(byte_count)?;
        self.byte_count += byte_count;
        self.chunks.push(chunk);
        Ok(())
    }

    /// Passes the rows to `sink`, merged unless that would mostly repeat the work of a later merge.
    pub fn reduce(mut self, sink: &mut ChunkSink<'_>) -> Result<()> {
        if self.chunks.len() <= 1 && self.spilled.is_none() {
            return self.chunks.drain(..).try_for_each(sink);
        }
        if self.spilled.is_some() || self.is_small() {
            return self.finish(&Ok, sink);
        }
        let partitioner = self.choose_partitioner();
        let sorted = self.sort_chunks(partitioner)?;
        let sample_partition = partitioner.partition_count / 2;
        let groups = self.merge_partition(&sorted, sample_partition)?;
        if count_rows(&groups) * 2 > count_partition_rows(&sorted, sample_partition) {
            return sorted.into_iter().try_for_each(|sorted| sink(sorted.chunk));
        }
        self.merge_partitions(
            partitioner,
            &sorted,
            &|_, groups| Ok(groups),
            &mut |chunks| chunks.into_iter().try_for_each(&mut *sink),
        )
    }

    /// Passes the transformed groups to `sink`.
    pub fn finish(mut self, transform: &Transform<'_>, sink: &mut ChunkSink<'_>) -> Result<()> {
        if self.spilled.is_some() {
            self.spill_chunks()?;
        }
        let Some(SpilledRows { file, buckets }) = self.spilled.take() else {
            return self.merge_in_memory(transform, sink);
        };
        if self.depth == MAX_SPILL_DEPTH {
            return Err(ScanError::Refused(
                "the memory limit of a scan node is too small to merge spilled groups".into(),
            ));
        }
        for bucket in buckets {
            let mut merger = GroupMerger::new(self.grouping, self.context);
            merger.depth = self.depth + 1;
            for locations in bucket.chunks(self.count_concurrent_reads(&bucket)) {
                let row_count = locations.iter().map(|location| location.row_count).sum();
                let read_chunk = |index| file.read_chunk(&locations[index]);
                for chunk in map_items(self.context, locations.len(), row_count, read_chunk)? {
                    merger.add_chunk(chunk)?;
                }
            }
            merger.finish(transform, sink)?;
        }
        Ok(())
    }

    fn can_spill(&self) -> bool {
        self.context.can_spill() && !self.grouping.keys.is_empty()
    }

    fn count_concurrent_reads(&self, bucket: &[SpilledChunk]) -> usize {
        let max_bytes = bucket.iter().map(|location| location.byte_count).max();
        (self.context.get_available_bytes() / 8 / max_bytes.unwrap_or(1)).max(1)
    }

    /// Tells whether one thread should merge the buffered rows.
    fn is_small(&self) -> bool {
        let row_count = count_rows(&self.chunks);
        let has_few_rows = row_count <= MAX_SERIAL_ROW_COUNT
            && (self.chunks.iter()).all(|chunk| chunk.row_count < MAX_SERIAL_CHUNK_ROW_COUNT)
            && self.estimate_table_bytes() <= self.context.get_available_bytes();
        has_few_rows || self.grouping.keys.is_empty()
    }

    fn choose_partitioner(&self) -> Partitioner {
        Partitioner::choose(
            self.grouping,
            &self.chunks,
            self.depth,
            self.count_partitions_for_memory(),
        )
    }

    fn merge_in_memory(
        &mut self,
        transform: &Transform<'_>,
        sink: &mut ChunkSink<'_>,
    ) -> Result<()> {
        if self.is_small() {
            let row_count = count_rows(&self.chunks);
            let groups = merge_chunks(
                self.grouping,
                self.chunks.drain(..),
                row_count,
                self.context,
            )?;
            return transform(groups)?.into_iter().try_for_each(sink);
        }
        let partitioner = self.choose_partitioner();
        let sorted = self.sort_chunks(partitioner)?;
        self.merge_partitions(
            partitioner,
            &sorted,
            &|_, groups| transform(groups),
            &mut |chunks| chunks.into_iter().try_for_each(&mut *sink),
        )
    }

    fn spill_chunks(&mut self) -> Result<()> {
        let SpilledRows { file, mut buckets } = match self.spilled.take() {
            Some(spilled) => spilled,
            None => SpilledRows {
                file: SpillFile::create(self.context)?,
                buckets: vec![Vec::new(); BUCKET_COUNT],
            },
        };
        let (row_count, min_count) = (count_rows(&self.chunks), self.count_partitions_for_memory());
        let partitioner = Partitioner::from_seed(self.depth, row_count, min_count, BUCKET_COUNT);
        let sorted = self.sort_chunks(partitioner)?;
        let write_groups = |partition: usize, groups: Vec<Chunk>| {
            let locations = groups.iter().map(|chunk| file.write_chunk(chunk));
            let bucket_index = partition * BUCKET_COUNT / partitioner.partition_count;
            Ok((bucket_index, locations.collect::<Result<Vec<_>>>()?))
        };
        self.merge_partitions(partitioner, &sorted, &write_groups, &mut |(
            bucket_index,
            locations,
        )| {
            buckets[bucket_index].extend(locations);
            Ok(())
        })?;
        (self.byte_count, self.reservation) = (0, self.context.create_reservation());
        self.spilled = Some(SpilledRows { file, buckets });
        Ok(())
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
            partitioner.sort_chunk(self.grouping, chunk)
        })
    }

    /// `process` gets each partition and its groups on the pool.
    fn merge_partitions<T: Send>(
        &self,
        partitioner: Partitioner,
        sorted: &[PartitionedChunk],
        process: &(dyn Fn(usize, Vec<Chunk>) -> Result<T> + Sync),
        sink: &mut dyn FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let row_count = sorted.iter().map(|sorted| sorted.chunk.row_count).sum();
        let merge = |partition| process(partition, self.merge_partition(sorted, partition)?);
        stream_items(
            self.context,
            partitioner.partition_count,
            row_count,
            merge,
            sink,
        )
    }

    fn merge_partition(&self, sorted: &[PartitionedChunk], partition: usize) -> Result<Vec<Chunk>> {
        let row_count = count_partition_rows(sorted, partition);
        let chunks = gather_partition(self.grouping, sorted, partition, row_count);
        merge_chunks(self.grouping, chunks, row_count, self.context)
    }
}

fn count_rows(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.row_count).sum()
}

fn count_partition_rows(sorted: &[PartitionedChunk], partition: usize) -> usize {
    sorted
        .iter()
        .map(|sorted| sorted.get_rows(partition).len())
        .sum()
}

/// Returns the rows of one partition, in few chunks.
fn gather_partition<'a>(
    grouping: &Grouping,
    sorted: &'a [PartitionedChunk],
    partition: usize,
    row_count: usize,
) -> impl Iterator<Item = Chunk> + 'a {
    let mut builder = ChunkBuilder::new(&grouping.list_output_types());
    let (mut parts, mut remaining_count) = (sorted.iter(), row_count);
    std::iter::from_fn(move || {
        let capacity =
            Some(remaining_count.min(2 * MAX_SERIAL_CHUNK_ROW_COUNT)).filter(|&count| count > 0)?;
        for column in &mut builder.columns {
            *column =
                ColumnBuilder::with_capacity(column.get_class(), capacity).without_dictionary();
        }
        while let Some(part) = parts.next() {
            if let Some(later_part) = parts.as_slice().get(PREFETCH_DISTANCE) {
                later_part.prefetch_rows(partition);
            }
            let rows = part.get_rows(partition);
            if rows.is_empty() {
                continue;
            }
            builder.row_count += rows.len();
            for (builder, column) in builder.columns.iter_mut().zip(&part.chunk.columns) {
                builder.append_range(column, rows.clone());
            }
            if builder.is_full() {
                break;
            }
        }
        remaining_count -= builder.row_count;
        Some(builder.take_chunk())
    })
}

/// Returns one row for each group in `chunks`, which have `row_count` rows.
fn merge_chunks(
    grouping: &Grouping,
    chunks: impl IntoIterator<Item = Chunk>,
    row_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<Chunk>> {
    // For other types, equal values can have different datums.
    let has_integer_keys = !grouping.keys.is_empty()
        && (grouping.keys.iter())
            .all(|key| key.data_type.is_by_value() && !is_float(key.data_type));
    let mut dense =
        DenseAggregator::new(grouping, context, row_count * 2).filter(|_| has_integer_keys);
    let mut table = Aggregator::new(grouping, context);
    for chunk in chunks {
        context.check_cancellation()?;
        split_into_batches(
            &chunk.columns,
            &Bitmap::new(chunk.row_count, true),
            |batch| {
                let is_added = dense.as_mut().map(|dense| dense.try_add_batch(&batch));
                match is_added.transpose()? {
                    Some(true) => Ok(()),
                    _ => table.add_batch(&batch),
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
