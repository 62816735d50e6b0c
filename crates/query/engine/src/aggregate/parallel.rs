//! Runs groupings on many threads and merges their results.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::split_into_batches;
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_expression::value::get_storage_class;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use lakeshared_scheduler::{OutputWorker, OverflowSink, run_output_workers};
use lakeshared_types::Datum;

use super::AggregationPlan;
use super::merger::{ChunkSink, GroupMerger};
use super::partial::PartialAggregator;
use super::specification::Grouping;
use crate::Result;
use crate::chunk::{Chunk, count_rows};
use crate::pipeline::MorselList;

/// A worker hands over this much output within a morsel, and half as much between morsels.
const MAX_WORKER_OUTPUT_BYTES: usize = 4 << 20;

/// Receives the index of a partial grouping and some of its rows.
pub type PartialSink<'a> = dyn FnMut(usize, Chunk) -> Result<()> + 'a;

/// Runs the partial groupings of `plan` on one node. With `is_merged_locally`, that node will also
/// run the final merge.
pub fn stream_partial_results(
    plan: &AggregationPlan,
    morsels: &MorselList<'_>,
    is_merged_locally: bool,
    sink: &mut PartialSink<'_>,
) -> Result<()> {
    let mut mergers = create_mergers(&plan.merge_groupings, morsels.context);
    let mut add_result =
        |index: usize, chunk| mergers[index].add_or_reduce(chunk, &mut |chunk| sink(index, chunk));
    aggregate_morsels(&plan.partial_groupings, morsels, &mut add_result)?;
    for (index, merger) in mergers.into_iter().enumerate() {
        merger.reduce(is_merged_locally, &mut |chunk| sink(index, chunk))?;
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
            let grouping = &plan.distinct_groupings[pair_index];
            let aggregate = |pairs| aggregate_chunks(grouping, pairs, context);
            pair_merger.finish(&aggregate, &mut add_results)?;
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
    /// The rows of the morsels that the worker has processed, and of its expected share.
    source_row_counts: (usize, usize),
    /// Chunks, each with the index of its grouping.
    output: Vec<(usize, Chunk)>,
    output_bytes: usize,
    reservation: Reservation,
}

impl AggregationWorker<'_> {
    fn collect_output(
        &mut self,
        overflow: &mut OverflowSink<'_, Vec<(usize, Chunk)>>,
    ) -> Result<()> {
        let previous_bytes = self.output_bytes;
        for (index, aggregator) in self.aggregators.iter_mut().enumerate() {
            for chunk in aggregator.take_output() {
                self.output_bytes += chunk.get_byte_size();
                self.output.push((index, chunk));
            }
        }
        let added_bytes = self.output_bytes - previous_bytes;
        if added_bytes > 0
            && (self.output_bytes > MAX_WORKER_OUTPUT_BYTES
                || !self.reservation.try_grow(added_bytes))
        {
            overflow(self.take_output())?;
        }
        Ok(())
    }
}

impl OutputWorker for AggregationWorker<'_> {
    type Output = Vec<(usize, Chunk)>;

    fn process_item(
        &mut self,
        index: usize,
        overflow: &mut OverflowSink<'_, Self::Output>,
    ) -> Result<()> {
        let (morsels, grouping_count) = (self.morsels, self.aggregators.len());
        if let Some(rows) = morsels.filter_morsel(index)? {
            let needs_batches = |&index: &usize| !self.aggregators[index].try_bypass_morsel(&rows);
            let indexes = Vec::from_iter((0..grouping_count).filter(needs_batches));
            self.collect_output(overflow)?;
            if !indexes.is_empty() {
                morsels.push_rows(&rows, &mut { usize::MAX }, &mut |batch| {
                    (indexes.iter())
                        .try_for_each(|&index| self.aggregators[index].add_batch(&batch))?;
                    self.collect_output(overflow)
                })?;
            }
        }
        let (row_count, share_row_count) = &mut self.source_row_counts;
        *row_count += self.morsels.items[index].1.row_count;
        for aggregator in &mut self.aggregators {
            aggregator.set_progress(*row_count as f64 / (*share_row_count).max(*row_count) as f64);
        }
        Ok(())
    }

    fn take_output(&mut self) -> Self::Output {
        self.reservation
            .shrink(std::mem::take(&mut self.output_bytes));
        std::mem::take(&mut self.output)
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
fn aggregate_morsels(
    groupings: &[Grouping],
    morsels: &MorselList<'_>,
    sink: &mut PartialSink<'_>,
) -> Result<()> {
    let context = morsels.context;
    let share_row_count =
        morsels.count_rows() / context.get_thread_count().min(morsels.items.len().max(1));
    let create_worker = || AggregationWorker {
        morsels,
        source_row_counts: (0, share_row_count),
        aggregators: (groupings.iter())
            .map(|grouping| PartialAggregator::new(grouping, context, share_row_count))
            .collect(),
        output: Vec::new(),
        output_bytes: 0,
        reservation: context.create_reservation(),
    };
    run_output_workers(
        context,
        morsels.items.len(),
        morsels.count_rows(),
        create_worker,
        |output| {
            output
                .into_iter()
                .try_for_each(|(index, chunk)| sink(index, chunk))
        },
    )
}

/// Returns partial results of `grouping` for `chunks`.
fn aggregate_chunks(
    grouping: &Grouping,
    chunks: Vec<Chunk>,
    context: &ExecutionContext,
) -> Result<Vec<Chunk>> {
    let mut aggregator = PartialAggregator::new(grouping, context, count_rows(&chunks));
    for chunk in chunks {
        let all_rows = Bitmap::new(chunk.row_count, true);
        split_into_batches(&chunk.columns, &all_rows, |batch| {
            aggregator.add_batch(&batch)
        })?;
    }
    aggregator.finish()
}
