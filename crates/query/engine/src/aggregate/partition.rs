//! Splits partial results by their keys, so that each part can be merged in the cache.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::kernels::{build_mask, map_values, prefetch};
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::is_float;
use lakeshared_scheduler::yield_if_due;

use super::specification::Grouping;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, count_rows};
use crate::exchange::KeyRanges;
use crate::keys::hash_keys;

/// A partition gets about this many rows.
const PARTITION_ROW_COUNT: usize = 16_384;
const MAX_PARTITION_COUNT: usize = 1024;

/// One integer key is partitioned by range if the range has at most this many values for each row.
/// Each partition then fits the dense aggregator, and rows in key order need not move.
const MAX_RANGE_SPAN_PER_ROW: u64 = 4;

/// It makes the hash independent of the one that assigned the rows to this node.
const HASH_SEED: u64 = 0x5851_f42d_4c95_7f2d;

#[derive(Clone, Copy)]
pub struct Partitioner {
    /// Without them, rows are partitioned by hash.
    ranges: Option<KeyRanges>,
    pub partition_count: usize,
}

/// A chunk whose rows are ordered by partition.
pub struct PartitionedChunk {
    pub chunk: Chunk,
    /// The first row of each partition, and then the row count.
    starts: Vec<u32>,
}

impl PartitionedChunk {
    pub fn get_rows(&self, partition: usize) -> Range<usize> {
        self.starts[partition] as usize..self.starts[partition + 1] as usize
    }

    /// Starts loading the first rows of `partition`.
    pub fn prefetch_rows(&self, partition: usize) {
        for column in &self.chunk.columns {
            let bytes = column.get_codes().get_bytes(self.get_rows(partition));
            bytes
                .iter()
                .step_by(64)
                .take(8)
                .chain(bytes.last())
                .for_each(prefetch);
        }
    }
}

impl Partitioner {
    /// `chunks` hold the output columns of `grouping`.
    pub fn choose(grouping: &Grouping, chunks: &[Chunk], min_count: usize) -> Partitioner {
        let row_count = count_rows(chunks);
        let hashed =
            Partitioner::from_count(row_count.div_ceil(PARTITION_ROW_COUNT).max(min_count));
        let [key] = grouping.keys.as_slice() else {
            return hashed;
        };
        let bounds = chunks.iter().map(|chunk| chunk.columns[0].get_bounds());
        let bounds = bounds.reduce(Bounds::union).unwrap_or_default();
        let span = bounds.get_span();
        if !key.data_type.is_by_value()
            || is_float(key.data_type)
            || span / MAX_RANGE_SPAN_PER_ROW > row_count as u64
        {
            return hashed;
        }
        let (ranges, partition_count) = KeyRanges::split_bounds(bounds, hashed.partition_count);
        Partitioner {
            ranges: Some(ranges),
            partition_count,
        }
    }

    /// Partitions by hash.
    pub fn from_count(partition_count: usize) -> Partitioner {
        Partitioner {
            ranges: None,
            partition_count: partition_count.clamp(1, MAX_PARTITION_COUNT),
        }
    }

    pub fn copy_first_partition(&self, grouping: &Grouping, chunk: &Chunk) -> Result<Chunk> {
        let rows = build_mask(&self.list_partitions(&grouping.keys, chunk)?, |partition| {
            partition == 0
        });
        let mut builder = ChunkBuilder::new(&grouping.list_output_types());
        builder.row_count = rows.count_ones();
        for (builder, column) in builder.columns.iter_mut().zip(&chunk.columns) {
            builder.append_rows(column, rows.iter_ones());
        }
        Ok(builder.take_chunk())
    }

    pub fn sort_chunk(&self, keys: &[Scalar], mut chunk: Chunk) -> Result<PartitionedChunk> {
        let partitions = self.list_partitions(keys, &chunk)?;
        let mut starts = vec![0u32; self.partition_count + 1];
        if partitions.is_sorted() {
            for (partition, start) in starts.iter_mut().enumerate() {
                *start = partitions.partition_point(|&other| usize::from(other) < partition) as u32;
            }
            return Ok(PartitionedChunk { chunk, starts });
        }
        for &partition in &partitions {
            starts[usize::from(partition) + 1] += 1;
        }
        for partition in 0..self.partition_count {
            starts[partition + 1] += starts[partition];
        }
        let (mut positions, mut order) = (starts.clone(), vec![0; chunk.row_count]);
        for (row, &partition) in partitions.iter().enumerate() {
            let position = &mut positions[usize::from(partition)];
            order[*position as usize] = row as u32;
            *position += 1;
        }
        for column in &mut chunk.columns {
            yield_if_due();
            *column = Arc::new(column.permute_with_datums(&order));
        }
        Ok(PartitionedChunk { chunk, starts })
    }

    /// Returns the partition of each row.
    fn list_partitions(&self, keys: &[Scalar], chunk: &Chunk) -> Result<Vec<u16>> {
        let mut partitions = Vec::with_capacity(chunk.row_count);
        split_into_batches(
            &chunk.columns,
            &Bitmap::new(chunk.row_count, true),
            |batch| {
                yield_if_due();
                partitions.extend(self.assign_partitions(keys, &batch)?);
                Result::Ok(())
            },
        )?;
        Ok(partitions)
    }

    fn assign_partitions(&self, keys: &[Scalar], batch: &Batch<'_>) -> Result<Vec<u16>> {
        if let Some(ranges) = self.ranges {
            let key = keys[0].evaluate(batch, &batch.selection)?;
            return Ok(ranges.assign_ranges(&key, u16::MAX));
        }
        let hashes = hash_keys(keys, batch, HASH_SEED)?;
        let partition_count = self.partition_count as u64;
        Ok(map_values(&hashes, move |hash| {
            ((hash >> 32).wrapping_mul(partition_count) >> 32) as u16
        }))
    }
}
