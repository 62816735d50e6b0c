//! Runs groupings on many threads and merges their results.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_types::Datum;

use super::AggregationPlan;
use super::aggregator::Aggregator;
use super::percentile::compute_percentiles;
use super::specification::{Grouping, PairStep};
use crate::batch::{gather_into_batches, split_into_batches};
use crate::chunk::{Chunk, ChunkList};
use crate::expression::evaluate_scalars;
use crate::kernels::zip_values;
use crate::keys::{HASH_MULTIPLIER, hash_values};
use crate::pipeline::{MorselList, Pipeline};
use crate::scheduler::{Worker, map_items, run_workers};
use crate::value::get_storage_class;
use crate::{ExecutionContext, Result};

/// A merge is partitioned if its input has more rows than this, or has a chunk with more groups
/// than fit in one partition.
const MAX_SERIAL_MERGE_ROW_COUNT: usize = 200_000;
/// A partition gets about this many rows, so that its hash table stays in the cache.
const PARTITION_ROW_COUNT: usize = 16_384;
const MAX_PARTITION_COUNT: usize = 1024;

/// Runs the partial groupings of `plan` on one node, and returns the rows of each.
pub fn aggregate_partially(
    plan: &AggregationPlan,
    morsels: &MorselList<'_>,
) -> Result<Vec<ChunkList>> {
    let (thread_results, input_row_count) = aggregate_morsels(&plan.partial_groupings, morsels)?;
    let merge = |(rows, grouping): (ChunkList, &Grouping)| {
        // If the threads found few duplicates, a merge here would mostly repeat the coordinator's.
        if rows.count_rows() * 2 > input_row_count {
            Ok(rows)
        } else {
            merge_rows(grouping, rows, morsels.context)
        }
    };
    thread_results
        .into_iter()
        .zip(&plan.merge_groupings)
        .map(merge)
        .collect()
}

/// Computes the final rows from all nodes' rows for each partial grouping.
pub fn merge_partial_results(
    plan: &AggregationPlan,
    partial_results: Vec<ChunkList>,
    context: &ExecutionContext,
) -> Result<ChunkList> {
    let mut final_input = ChunkList::new(context);
    for (index, mut rows) in partial_results.into_iter().enumerate() {
        if let Some(pair_index) = index.checked_sub(1) {
            let merge = &plan.merge_groupings[index];
            let pairs = merge_rows(merge, rows, context)?;
            rows = match &plan.pair_steps[pair_index] {
                PairStep::Distinct(grouping) => aggregate_chunks(grouping, &pairs, context)?,
                PairStep::Percentiles(percentiles) => {
                    compute_percentiles(merge, percentiles, &pairs, context)?
                }
            };
        }
        for chunk in rows.as_slice() {
            final_input.push(insert_null_results(plan, index, chunk))?;
        }
    }
    merge_rows(&plan.final_grouping, final_input, context)
}

/// Gives the rows of one grouping all output columns of the plan. A merge ignores NULL results.
fn insert_null_results(plan: &AggregationPlan, grouping_index: usize, chunk: &Chunk) -> Chunk {
    let (keys, results) = chunk.columns.split_at(plan.final_grouping.keys.len());
    let mut results = results.iter();
    let mut columns = keys.to_vec();
    for (&index, output) in plan
        .grouping_indexes
        .iter()
        .zip(&plan.final_grouping.outputs)
    {
        let create_nulls = || {
            Arc::new(Column::from_constant(
                get_storage_class(output.data_type),
                &Datum::Null,
                chunk.row_count,
            ))
        };
        let result = if index == grouping_index {
            results.next()
        } else {
            None
        };
        columns.push(result.cloned().unwrap_or_else(create_nulls));
    }
    Chunk {
        row_count: chunk.row_count,
        columns,
    }
}

struct AggregationWorker<'a> {
    morsels: &'a MorselList<'a>,
    aggregators: Vec<Aggregator<'a>>,
    input_row_count: usize,
    /// Empty until the worker finishes.
    results: Vec<Vec<Chunk>>,
}

impl Worker for AggregationWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        self.morsels.run_morsel(index, &mut |batch| {
            self.input_row_count += batch.selection.count_ones();
            self.aggregators
                .iter_mut()
                .try_for_each(|aggregator| aggregator.add_batch(&batch))
        })
    }

    fn finish(&mut self) -> Result<()> {
        self.results = self
            .aggregators
            .drain(..)
            .map(Aggregator::finish)
            .collect::<Result<_>>()?;
        Ok(())
    }
}

/// Returns each thread's rows for each of `groupings`, and the number of input rows.
fn aggregate_morsels(
    groupings: &[Grouping],
    morsels: &MorselList<'_>,
) -> Result<(Vec<ChunkList>, usize)> {
    let context = morsels.context;
    let mut results: Vec<ChunkList> = groupings.iter().map(|_| ChunkList::new(context)).collect();
    let mut input_row_count = 0;
    let create_worker = || AggregationWorker {
        morsels,
        aggregators: groupings
            .iter()
            .map(|grouping| Aggregator::new(grouping, context))
            .collect(),
        input_row_count: 0,
        results: Vec::new(),
    };
    run_workers(
        context,
        morsels.items.len(),
        morsels.count_rows(),
        create_worker,
        |worker| {
            input_row_count += std::mem::take(&mut worker.input_row_count);
            results
                .iter_mut()
                .zip(worker.results.drain(..))
                .try_for_each(|(rows, chunks)| rows.extend(chunks))
        },
    )?;
    Ok((results, input_row_count))
}

/// Returns partial results of `grouping` for `rows`.
fn aggregate_chunks(
    grouping: &Grouping,
    rows: &ChunkList,
    context: &ExecutionContext,
) -> Result<ChunkList> {
    let pipeline = Pipeline::default();
    let items = rows
        .as_slice()
        .iter()
        .map(|chunk| (&pipeline, chunk.clone().into_morsel()));
    let morsels = MorselList {
        items: items.collect(),
        join_tables: &[],
        context,
    };
    let (mut results, _) = aggregate_morsels(std::slice::from_ref(grouping), &morsels)?;
    Ok(results.swap_remove(0))
}

/// Returns one row for each group of `grouping` in `rows`.
fn merge_rows(
    grouping: &Grouping,
    rows: ChunkList,
    context: &ExecutionContext,
) -> Result<ChunkList> {
    let (chunks, row_count) = (rows.as_slice(), rows.count_rows());
    let mut merged = ChunkList::new(context);
    let has_few_groups = chunks
        .iter()
        .all(|chunk| chunk.row_count < PARTITION_ROW_COUNT);
    if grouping.keys.is_empty() || (has_few_groups && row_count <= MAX_SERIAL_MERGE_ROW_COUNT) {
        let mut aggregator = Aggregator::new(grouping, context);
        for chunk in chunks {
            context.check_cancellation()?;
            let all_rows = Bitmap::new(chunk.row_count, true);
            split_into_batches(&chunk.columns, &all_rows, |batch| {
                aggregator.add_batch(&batch)
            })?;
        }
        merged.extend(aggregator.finish()?)?;
        return Ok(merged);
    }
    let mut reservation = context.create_reservation();
    reservation.grow(row_count * size_of::<u32>() * 2)?;
    let partition_count = row_count
        .div_ceil(PARTITION_ROW_COUNT)
        .min(MAX_PARTITION_COUNT);
    let chunk_partitions = map_items(context, chunks.len(), row_count, |index| {
        partition_rows(grouping, &chunks[index], partition_count)
    })?;
    let partition_results = map_items(context, partition_count, row_count, |partition| {
        let mut aggregator = Aggregator::new(grouping, context);
        for (chunk, partitions) in chunks.iter().zip(&chunk_partitions) {
            gather_into_batches(&chunk.columns, &partitions[partition], |batch| {
                aggregator.add_batch(&batch)
            })?;
        }
        aggregator.finish()
    })?;
    drop(rows);
    merged.extend(partition_results.into_iter().flatten())?;
    Ok(merged)
}

/// Returns the rows of `chunk` for each partition of the key space.
fn partition_rows(
    grouping: &Grouping,
    chunk: &Chunk,
    partition_count: usize,
) -> Result<Vec<Vec<u32>>> {
    let capacity = chunk.row_count / partition_count * 5 / 4;
    let mut partitions: Vec<Vec<u32>> = (0..partition_count)
        .map(|_| Vec::with_capacity(capacity))
        .collect();
    let mut row = 0;
    split_into_batches(
        &chunk.columns,
        &Bitmap::new(chunk.row_count, true),
        |batch| {
            let mut hashes = vec![0u64; batch.selection.len()];
            for (key, vector) in grouping
                .keys
                .iter()
                .zip(evaluate_scalars(&grouping.keys, &batch)?)
            {
                let words = hash_values(key.data_type, &vector)?;
                hashes = zip_values(&hashes, &words.values, |hash, word| {
                    (hash.rotate_left(32) ^ word as u64).wrapping_mul(HASH_MULTIPLIER)
                });
            }
            for hash in hashes {
                partitions[((hash >> 32) as usize * partition_count) >> 32].push(row);
                row += 1;
            }
            Result::Ok(())
        },
    )?;
    Ok(partitions)
}
