//! Runs groupings on many threads and merges their results.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_types::Datum;

use super::AggregationPlan;
use super::merger::{ChunkSink, GroupMerger};
use super::partial::PartialAggregator;
use super::percentile::compute_percentiles;
use super::specification::{Grouping, PairStep};
use crate::batch::split_into_batches;
use crate::chunk::{Chunk, ChunkList};
use crate::context::Reservation;
use crate::error::create_invalid_data_error;
use crate::pipeline::MorselList;
use crate::scheduler::{Worker, run_workers};
use crate::value::get_storage_class;
use crate::{ExecutionContext, Result};

/// Output beyond this counts against the memory budget. A worker returns to the calling thread once
/// it has half as much.
const MAX_WORKER_OUTPUT_BYTES: usize = 4 << 20;

/// Receives the index of a partial grouping and some of its rows.
pub type PartialSink<'a> = dyn FnMut(usize, Chunk) -> Result<()> + 'a;

/// Runs the partial groupings of `plan` on one node. `cached_results` are further rows of
/// grouping 0.
pub fn stream_partial_results(
    plan: &AggregationPlan,
    morsels: &MorselList<'_>,
    cached_results: Vec<Chunk>,
    sink: &mut PartialSink<'_>,
) -> Result<()> {
    let mut mergers = create_mergers(&plan.merge_groupings, morsels.context);
    (cached_results.into_iter()).try_for_each(|chunk| mergers[0].add_chunk(chunk))?;
    aggregate_morsels(&plan.partial_groupings, morsels, &mut |index, chunk| {
        mergers[index].add_or_reduce(chunk, &mut |chunk| sink(index, chunk))
    })?;
    for (index, merger) in mergers.into_iter().enumerate() {
        merger.reduce(&mut |chunk| sink(index, chunk))?;
    }
    Ok(())
}

/// Computes the final rows from all nodes' rows for each partial grouping.
pub struct PartialMerger<'a> {
    plan: &'a AggregationPlan,
    context: &'a ExecutionContext,
    /// The merger of `final_grouping`, which takes the rows of grouping 0, and then one for each
    /// other grouping.
    mergers: Vec<GroupMerger<'a>>,
}

impl<'a> PartialMerger<'a> {
    pub fn new(plan: &'a AggregationPlan, context: &'a ExecutionContext) -> PartialMerger<'a> {
        let mut mergers = create_mergers(&plan.merge_groupings, context);
        mergers[0] = GroupMerger::new(&plan.final_grouping, context);
        PartialMerger {
            plan,
            context,
            mergers,
        }
    }

    /// Checks `chunk`, which can come from another node.
    pub fn add_chunk(&mut self, grouping_index: usize, mut chunk: Chunk) -> Result<()> {
        let grouping = (self.plan.partial_groupings.get(grouping_index))
            .ok_or_else(|| create_invalid_data_error(format!("no grouping {grouping_index}")))?;
        chunk.check_types(&grouping.list_output_types())?;
        if grouping_index == 0 {
            chunk = insert_null_results(self.plan, 0, &chunk);
        }
        self.mergers[grouping_index].add_chunk(chunk)
    }

    /// Passes the plan's output to `sink`. An error can follow the first chunk.
    pub fn finish(mut self, sink: &mut ChunkSink<'_>) -> Result<()> {
        let (plan, context) = (self.plan, self.context);
        let mut final_merger = self.mergers.remove(0);
        for (pair_index, pair_merger) in self.mergers.into_iter().enumerate() {
            let index = pair_index + 1;
            let mut add_results =
                |chunk| final_merger.add_chunk(insert_null_results(plan, index, &chunk));
            match &plan.pair_steps[pair_index] {
                PairStep::Distinct(grouping) => {
                    let aggregate = |pairs| aggregate_chunks(grouping, pairs, context);
                    pair_merger.finish(&aggregate, &mut add_results)?;
                }
                PairStep::Percentiles(percentiles) => {
                    let mut pairs = ChunkList::new(context);
                    pair_merger.finish(&Ok, &mut |chunk| pairs.push(chunk))?;
                    let merge = &plan.merge_groupings[index];
                    let results = compute_percentiles(merge, percentiles, &pairs, context)?;
                    results
                        .as_slice()
                        .iter()
                        .cloned()
                        .try_for_each(add_results)?;
                }
            }
        }
        final_merger.finish(&Ok, sink)
    }
}

fn create_mergers<'a>(
    groupings: &'a [Grouping],
    context: &'a ExecutionContext,
) -> Vec<GroupMerger<'a>> {
    let create_merger = |grouping| GroupMerger::new(grouping, context);
    groupings.iter().map(create_merger).collect()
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
    aggregators: Vec<PartialAggregator<'a>>,
    /// Chunks, each with the index of its grouping.
    output: Vec<(usize, Chunk)>,
    output_bytes: usize,
    reservation: Reservation,
}

impl Worker for AggregationWorker<'_> {
    fn process_item(&mut self, index: usize) -> Result<()> {
        self.morsels.run_morsel(index, &mut |batch| {
            for (index, aggregator) in self.aggregators.iter_mut().enumerate() {
                aggregator.add_batch(&batch)?;
                for chunk in aggregator.take_output() {
                    self.output_bytes += chunk.get_byte_size();
                    self.output.push((index, chunk));
                }
            }
            // After a join, the output of one morsel has no other bound.
            (self.reservation).grow_to(self.output_bytes.saturating_sub(MAX_WORKER_OUTPUT_BYTES))
        })
    }

    fn should_yield(&self, _is_output_due: bool) -> bool {
        self.output_bytes >= MAX_WORKER_OUTPUT_BYTES / 2
    }

    fn finish(&mut self) -> Result<()> {
        for (index, aggregator) in self.aggregators.drain(..).enumerate() {
            (self.output).extend(aggregator.finish()?.into_iter().map(|chunk| (index, chunk)));
        }
        Ok(())
    }
}

/// Passes each thread's rows for each of `groupings` to `sink`.
pub(super) fn aggregate_morsels(
    groupings: &[Grouping],
    morsels: &MorselList<'_>,
    sink: &mut PartialSink<'_>,
) -> Result<()> {
    let context = morsels.context;
    let create_worker = || AggregationWorker {
        morsels,
        aggregators: (groupings.iter())
            .map(|grouping| PartialAggregator::new(grouping, context))
            .collect(),
        output: Vec::new(),
        output_bytes: 0,
        reservation: context.create_reservation(),
    };
    run_workers(
        context,
        morsels.items.len(),
        morsels.count_rows(),
        create_worker,
        |worker| {
            (worker.output_bytes, worker.reservation) = (0, context.create_reservation());
            (worker.output.drain(..)).try_for_each(|(index, chunk)| sink(index, chunk))
        },
    )
}

/// Returns partial results of `grouping` for `chunks`.
fn aggregate_chunks(
    grouping: &Grouping,
    chunks: Vec<Chunk>,
    context: &ExecutionContext,
) -> Result<Vec<Chunk>> {
    let mut aggregator = PartialAggregator::new(grouping, context);
    for chunk in chunks {
        let all_rows = Bitmap::new(chunk.row_count, true);
        split_into_batches(&chunk.columns, &all_rows, |batch| {
            aggregator.add_batch(&batch)
        })?;
    }
    aggregator.finish()
}
