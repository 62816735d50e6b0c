//! Splits partial results by their keys, so that each part can be merged in the cache.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder};
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::kernels::{build_mask, map_values, prefetch};
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::{get_storage_class, is_float};
use lakeshared_plan::DataType;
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
const MAX_RANGE_SPAN_PER_ROW: u64 = 7;

/// The dense table for a range of this many keys fits the second cache level, whatever its rows.
const RANGE_KEY_COUNT: u64 = 12_288;
const PREFETCHED_LINE_COUNT: usize = 16;
const PREFETCHED_ROW_COUNT: usize = 128;

/// It makes the hash independent of the one that assigned the rows to this node.
const HASH_SEED: u64 = 0x5851_f42d_4c95_7f2d;

#[derive(Clone, Copy)]
pub struct Partitioner {
    /// Ranges of the first column. Without them, rows are partitioned by hash.
    ranges: Option<KeyRanges>,
    pub partition_count: usize,
}

/// A chunk whose rows are ordered by partition.
pub struct PartitionedChunk {
    chunk: Chunk,
    /// The mean size of a row.
    pub row_bytes: usize,
    /// The first row of each partition, and then the row count.
    starts: Vec<u32>,
}

impl PartitionedChunk {
    pub fn get_rows(&self, partition: usize) -> Range<usize> {
        self.starts[partition] as usize..self.starts[partition + 1] as usize
    }
}

/// Returns the rows of one partition in `chunks`, which have `types`.
pub fn concatenate_partition(
    chunks: &[PartitionedChunk],
    types: &[DataType],
    partition: usize,
) -> Chunk {
    let parts = chunks
        .iter()
        .map(|sorted| (&sorted.chunk, sorted.get_rows(partition)));
    let parts = Vec::from_iter(parts.filter(|(_, rows)| !rows.is_empty()));
    let row_count = parts.iter().map(|(_, rows)| rows.len()).sum();
    let concatenate_column = |(index, &data_type): (usize, _)| {
        yield_if_due();
        let ranges = parts
            .iter()
            .map(|(chunk, rows)| (&*chunk.columns[index], rows.clone()));
        let ranges = Vec::from_iter(ranges);
        // The processor's own prefetching starts too late for such short ranges.
        for (column, rows) in &ranges {
            let bytes = column.get_codes().get_bytes(rows.clone());
            (bytes.chunks(64).take(PREFETCHED_LINE_COUNT)).for_each(|line| prefetch(&line[0]));
        }
        Arc::new(Column::try_concatenate(&ranges).unwrap_or_else(|| {
            let mut builder = ColumnBuilder::new_temporary(get_storage_class(data_type));
            builder.reserve_rows(row_count);
            for (column, rows) in ranges {
                yield_if_due();
                builder.append_range(column, rows);
            }
            builder.finish()
        }))
    };
    let columns = types.iter().enumerate().map(concatenate_column).collect();
    Chunk { row_count, columns }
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
        let max_count = ((span / RANGE_KEY_COUNT) as usize).max(2 * min_count);
        let (ranges, partition_count) =
            KeyRanges::split_bounds(bounds, max_count.min(hashed.partition_count));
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
        let row_bytes = chunk.get_byte_size() / chunk.row_count.max(1);
        let mut starts = vec![0u32; self.partition_count + 1];
        if partitions.is_sorted() {
            for (partition, start) in starts.iter_mut().enumerate() {
                *start = partitions.partition_point(|&other| usize::from(other) < partition) as u32;
            }
            return Ok(PartitionedChunk {
                chunk,
                row_bytes,
                starts,
            });
        }
        for &partition in &partitions {
            starts[usize::from(partition) + 1] += 1;
        }
        for partition in 0..self.partition_count {
            starts[partition + 1] += starts[partition];
        }
        let (mut positions, mut order) = (starts.clone(), vec![0; chunk.row_count]);
        for start in (0..chunk.row_count).step_by(PREFETCHED_ROW_COUNT) {
            let rows = start..chunk.row_count.min(start + PREFETCHED_ROW_COUNT);
            // The permutation would otherwise wait for memory in a random order.
            for column in &chunk.columns {
                let lines = column.get_codes().get_bytes(rows.clone()).chunks(64);
                lines.for_each(|line| prefetch(&line[0]));
            }
            let (positions, order) = (positions.as_mut_slice(), order.as_mut_slice());
            for (&partition, row) in partitions[rows].iter().zip(start as u32..) {
                let position = &mut positions[usize::from(partition)];
                order[*position as usize] = row;
                *position += 1;
            }
        }
        for column in &mut chunk.columns {
            yield_if_due();
            *column = Arc::new(column.permute_with_datums(&order));
        }
        Ok(PartitionedChunk {
            chunk,
            row_bytes,
            starts,
        })
    }

    /// Returns the partition of each row.
    fn list_partitions(&self, keys: &[Scalar], chunk: &Chunk) -> Result<Vec<u16>> {
        if let Some(ranges) = self.ranges {
            return Ok(ranges.assign_stored_keys(&chunk.columns[0]));
        }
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
        let hashes = hash_keys(keys, batch, HASH_SEED)?;
        let partition_count = self.partition_count as u64;
        Ok(map_values(&hashes, move |hash| {
            ((hash >> 32).wrapping_mul(partition_count) >> 32) as u16
        }))
    }
}
