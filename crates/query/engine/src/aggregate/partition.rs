//! Splits partial results by their keys, so that each part can be merged in the cache.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder};
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::kernels::{build_mask, map_values, prefetch};
use lakeshared_expression::scalar::Scalar;
use lakeshared_expression::value::get_storage_class;
use lakeshared_plan::DataType;
use lakeshared_scheduler::yield_if_due;

use super::specification::Grouping;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder, count_rows};
use crate::exchange::KeyRanges;
use crate::join::get_integer_column;
use crate::keys::hash_keys;

/// A partition gets about this many rows.
const PARTITION_ROW_COUNT: usize = 16_384;
const MAX_PARTITION_COUNT: usize = 1024;

/// One integer key is partitioned by range if the range has at most this many values for each row.
/// Each partition then fits the dense aggregator, and rows in key order need not move.
const MAX_RANGE_SPAN_PER_ROW: u64 = 7;

/// The dense table for the first number of keys fits the second cache level. For the second number,
/// the part that each row updates does.
const RANGE_KEY_COUNTS: [u64; 2] = [12_288, 49_152];
/// With more ranges, each has too few rows in each chunk.
const MAX_SMALL_RANGE_COUNT: usize = 320;
const SAMPLES_PER_RANGE: usize = 8;
const MAX_RANGE_SKEW: usize = 5;
const PREFETCHED_LINE_COUNT: usize = 16;

/// It makes the hash independent of the one that assigned the rows to this node.
const HASH_SEED: u64 = 0x5851_f42d_4c95_7f2d;

#[derive(Clone, Copy)]
pub struct Partitioner {
    /// The ranges, and the index of their column. Without them, rows are partitioned by hash.
    ranges: Option<(KeyRanges, usize)>,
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
        let integer_key = match &grouping.keys[..] {
            [key] => measure_integer_key(key, chunks),
            _ => None,
        };
        let is_dense = |(_, bounds): &(_, Bounds)| {
            bounds.get_span() / MAX_RANGE_SPAN_PER_ROW <= row_count as u64
        };
        let Some((index, bounds)) = integer_key.filter(is_dense) else {
            return hashed;
        };
        let [small_count, large_count] =
            RANGE_KEY_COUNTS.map(|count| (bounds.get_span() / count) as usize);
        let count = small_count
            .min(MAX_SMALL_RANGE_COUNT)
            .max(large_count)
            .max(2 * min_count);
        Partitioner::from_ranges(index, bounds, count.min(hashed.partition_count))
    }

    /// Partitions by ranges of the first of `keys` if a sample shows that they have similar sizes, and
    /// otherwise by hash. Ranges leave fewer bits to sort, and their output is clustered by that key.
    pub fn prefer_ranges(keys: &[Scalar], chunks: &[Chunk], partition_count: usize) -> Partitioner {
        let hashed = Partitioner::from_count(partition_count);
        let Some((index, bounds)) = keys
            .first()
            .and_then(|key| measure_integer_key(key, chunks))
            .filter(|_| partition_count > 1)
        else {
            return hashed;
        };
        let ranged = Partitioner::from_ranges(index, bounds, hashed.partition_count * 3 / 2);
        let (ranges, _) = ranged.ranges.expect("the partitioner has ranges");
        let row_step = count_rows(chunks) / (hashed.partition_count * SAMPLES_PER_RANGE) + 1;
        let (mut sample_counts, mut row) = (vec![0; ranged.partition_count], 0);
        for column in chunks.iter().map(|chunk| &chunk.columns[index]) {
            while row < column.get_row_count() {
                let key =
                    (column.get_bounds().min).wrapping_add_unsigned(column.get_codes().get(row));
                let is_valid = column.get_validity().is_none_or(|valid| valid.get(row));
                sample_counts[if is_valid { ranges.find_range(key) } else { 0 }] += 1;
                row += row_step;
            }
            row -= column.get_row_count();
        }
        match sample_counts
            .iter()
            .all(|&count| count <= SAMPLES_PER_RANGE * MAX_RANGE_SKEW)
        {
            true => ranged,
            false => hashed,
        }
    }

    fn from_ranges(column_index: usize, bounds: Bounds, max_count: usize) -> Partitioner {
        let (ranges, partition_count) = KeyRanges::split_bounds(bounds, max_count);
        let ranges = Some((ranges, column_index));
        Partitioner {
            ranges,
            partition_count,
        }
    }

    pub fn is_hashed(&self) -> bool {
        self.ranges.is_none()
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
        let mut cursors = starts.clone();
        let positions = Vec::from_iter(partitions.iter().map(|&partition| {
            let cursor = &mut cursors[usize::from(partition)];
            std::mem::replace(cursor, *cursor + 1)
        }));
        for column in &mut chunk.columns {
            yield_if_due();
            *column = Arc::new(column.scatter_rows(&positions));
        }
        Ok(PartitionedChunk {
            chunk,
            row_bytes,
            starts,
        })
    }

    /// Returns the partition of each row.
    fn list_partitions(&self, keys: &[Scalar], chunk: &Chunk) -> Result<Vec<u16>> {
        if let Some((ranges, index)) = self.ranges {
            return Ok(ranges.assign_stored_keys(&chunk.columns[index]));
        }
        let partition_count = self.partition_count as u64;
        hash_chunk(keys, chunk, move |hash| {
            ((hash >> 32).wrapping_mul(partition_count) >> 32) as u16
        })
    }
}

/// Returns `convert` of the hash of `keys` for each row.
pub fn hash_chunk<T>(
    keys: &[Scalar],
    chunk: &Chunk,
    convert: impl Fn(u64) -> T + Copy,
) -> Result<Vec<T>> {
    let mut values = Vec::with_capacity(chunk.row_count);
    split_into_batches(
        &chunk.columns,
        &Bitmap::new(chunk.row_count, true),
        |batch| {
            yield_if_due();
            values.extend(map_values(&hash_keys(keys, &batch, HASH_SEED)?, convert));
            Result::Ok(())
        },
    )?;
    Ok(values)
}

/// Returns the index and the bounds of the column of `chunks` that `key` is, if it holds integers or times.
fn measure_integer_key(key: &Scalar, chunks: &[Chunk]) -> Option<(usize, Bounds)> {
    let index = get_integer_column(key)?;
    let bounds = chunks.iter().map(|chunk| chunk.columns[index].get_bounds());
    Some((index, bounds.reduce(Bounds::union)?))
}
