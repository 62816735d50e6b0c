//! Splits partial results by their keys, so that each part can be merged in the cache.

use std::ops::Range;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds};

use super::specification::Grouping;
use crate::Result;
use crate::batch::{Batch, split_into_batches};
use crate::chunk::Chunk;
use crate::expression::evaluate_scalars;
use crate::kernels::{fill_masked, map_values, prefetch, zip_values};
use crate::keys::{HASH_MULTIPLIER, hash_values};
use crate::value::is_float;

/// A partition gets about this many rows.
const PARTITION_ROW_COUNT: usize = 16_384;
const MAX_PARTITION_COUNT: usize = 1024;

/// One integer key is partitioned by range if the range has at most this many values for each row.
/// Each partition then fits the dense aggregator, and rows in key order need not move.
const MAX_RANGE_SPAN_PER_ROW: u64 = 4;

#[derive(Clone, Copy)]
enum Method {
    /// Partition 0 also gets the NULL key.
    Range { min: i64, shift: u32 },
    /// The partition rises with a hash, so each of `n` partitions is the union of `m` adjacent ones
    /// of `n * m` with the same seed.
    Hash { seed: u64 },
}

#[derive(Clone, Copy)]
pub struct Partitioner {
    method: Method,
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
    pub fn choose(
        grouping: &Grouping,
        chunks: &[Chunk],
        seed: u64,
        min_count: usize,
    ) -> Partitioner {
        let row_count: usize = chunks.iter().map(|chunk| chunk.row_count).sum();
        let hashed = Partitioner::from_seed(seed, row_count, min_count, 1);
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
        let shift = (span / hashed.partition_count as u64 + 1)
            .next_power_of_two()
            .ilog2();
        Partitioner {
            method: Method::Range {
                min: bounds.min,
                shift,
            },
            partition_count: (span >> shift) as usize + 1,
        }
    }

    /// Partitions by hash, into a multiple of `count_factor` partitions.
    pub fn from_seed(
        seed: u64,
        row_count: usize,
        min_count: usize,
        count_factor: usize,
    ) -> Partitioner {
        let count = row_count
            .div_ceil(PARTITION_ROW_COUNT)
            .max(min_count)
            .clamp(1, MAX_PARTITION_COUNT);
        Partitioner {
            method: Method::Hash { seed },
            partition_count: count.next_multiple_of(count_factor),
        }
    }

    pub fn sort_chunk(&self, grouping: &Grouping, mut chunk: Chunk) -> Result<PartitionedChunk> {
        let mut partitions = Vec::with_capacity(chunk.row_count);
        let all_rows = Bitmap::new(chunk.row_count, true);
        split_into_batches(&chunk.columns, &all_rows, |batch| {
            partitions.extend(self.assign_partitions(grouping, &batch)?);
            Result::Ok(())
        })?;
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
            *column = Arc::new(column.permute(&order));
        }
        Ok(PartitionedChunk { chunk, starts })
    }

    fn assign_partitions(&self, grouping: &Grouping, batch: &Batch<'_>) -> Result<Vec<u16>> {
        let keys = evaluate_scalars(&grouping.keys, batch)?;
        let seed = match self.method {
            Method::Hash { seed } => seed,
            Method::Range { min, shift } => {
                let get_partition = move |key: i64| (key.wrapping_sub(min) as u64 >> shift) as u16;
                let mut partitions = map_values(&keys[0].values, get_partition);
                if let Some(validity) = &keys[0].validity {
                    fill_masked(&mut partitions, validity, false, 0);
                }
                return Ok(partitions);
            }
        };
        let mut hashes =
            vec![seed.wrapping_add(1).wrapping_mul(HASH_MULTIPLIER); batch.selection.len()];
        for (key, vector) in grouping.keys.iter().zip(&keys) {
            let words = hash_values(key.data_type, vector)?;
            hashes = zip_values(&hashes, &words.values, |hash, word| {
                let product = (hash ^ word as u64).wrapping_mul(HASH_MULTIPLIER);
                (product ^ product >> 32).wrapping_mul(HASH_MULTIPLIER)
            });
        }
        let partition_count = self.partition_count as u64;
        Ok(map_values(&hashes, move |hash| {
            ((hash >> 32).wrapping_mul(partition_count) >> 32) as u16
        }))
    }
}
