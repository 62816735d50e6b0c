//! Splits a plan into fragments and merges their outputs.

use std::sync::Arc;

use lakeshared_plan::{Plan, ResultBatch, ScanError};

use crate::aggregate::merge_partial_results;
use crate::chunk::{Chunk, ChunkBuilder, ChunkList};
use crate::context::Reservation;
use crate::error::create_invalid_data_error;
use crate::expression::RefusalRisk;
use crate::fragment::{Mode, compile_root, split_top_n};
use crate::pipeline::{BuildSide, CompiledPlan, MorselList};
use crate::result_batch::send_chunk;
use crate::row_output::stream_rows;
use crate::top_n::{TopN, TopRows, select_top_rows};
use crate::{ExecutionContext, Fragment, FragmentOutput, Result};

/// Build rows have 32-bit indexes, and a fragment must fit in one message.
const MAX_BUILD_ROW_COUNT: usize = 1 << 31;
const MAX_BUILD_SIDE_BYTES: usize = 1 << 30;

/// Runs fragments on all shards at the query's snapshot.
pub trait FragmentRunner {
    /// Calls `execute_fragment` on sources that together cover each shard exactly once, and passes
    /// all of their outputs to `sink`, in any order. An error from `sink` stops the fragment.
    ///
    /// One query can run several fragments, and can scan a table more than once.
    fn run_fragment(
        &mut self,
        fragment: &Fragment,
        sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
    ) -> Result<()>;
}

/// Executes `plan` and passes its rows to `sink` in bounded, non-empty batches.
pub fn execute_query(
    plan: &Plan,
    runner: &mut dyn FragmentRunner,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(ResultBatch) -> Result<()>,
) -> Result<()> {
    let mut coordinator = Coordinator { runner, context };
    let (input, top_n) = split_top_n(plan);
    if let Some(aggregation) = find_aggregation(input) {
        let mut rows = coordinator.run_aggregation(aggregation)?;
        if !std::ptr::eq(aggregation, plan) {
            rows = transform_groups(input, top_n, &rows, context)?;
        }
        return (rows.as_slice().iter()).try_for_each(|chunk| send_chunk(chunk, sink));
    }
    let compiled = CompiledPlan::compile(input)?;
    let types = &compiled.output_types;
    let (fragment, _reservation) = coordinator.create_fragment(plan, &compiled)?;
    if let Some(top_n) = top_n {
        let mut rows = TopRows::new(top_n, types, context)?;
        coordinator.runner.run_fragment(&fragment, &mut |output| {
            output.chunk.check_types(types)?;
            rows.add_chunk(&output.chunk)
        })?;
        return send_chunk(&rows.take_rows()?, sink);
    }
    // The client can use the row path only if a refusal comes before the first batch.
    let mut check = fragment.clone();
    check.mode = Mode::Check(compiled.refusal_risk);
    if compiled.refusal_risk == RefusalRisk::None {
        check.build_sides.clear();
    }
    coordinator.runner.run_fragment(&check, &mut |_| Ok(()))?;
    coordinator.runner.run_fragment(&fragment, &mut |output| {
        output.chunk.check_types(types)?;
        send_chunk(&output.chunk, sink)
    })
}

/// Returns the aggregation that only filters and projections separate from the root of `plan`.
fn find_aggregation(mut plan: &Plan) -> Option<&Plan> {
    while let Plan::Filter { input, .. } | Plan::Project { input, .. } = plan {
        plan = input;
    }
    matches!(plan, Plan::Aggregate { .. }).then_some(plan)
}

/// Runs the operators of `plan` that are above its aggregation, and then `top_n`, on `groups`. The
/// result is materialized, so that an error comes before the first batch.
fn transform_groups(
    plan: &Plan,
    top_n: Option<TopN<'_>>,
    groups: &ChunkList,
    context: &ExecutionContext,
) -> Result<ChunkList> {
    let compiled = CompiledPlan::compile(plan)?;
    let (types, (_, pipeline)) = (&compiled.output_types, &compiled.pipelines[0]);
    let items = (groups.as_slice().iter()).map(|chunk| (pipeline, chunk.clone().into_morsel()));
    let morsels = MorselList {
        items: items.collect(),
        join_tables: &[],
        context,
    };
    let mut rows = ChunkList::new(context);
    match top_n {
        Some(top_n) => rows.push(select_top_rows(top_n, types, &morsels)?)?,
        None => stream_rows(&morsels, types, &mut |chunk| rows.push(chunk))?,
    }
    Ok(rows)
}

struct Coordinator<'a> {
    runner: &'a mut dyn FragmentRunner,
    context: &'a ExecutionContext,
}

impl Coordinator<'_> {
    /// Gathers the build sides of `plan`. The reservation covers them.
    fn create_fragment(
        &mut self,
        plan: &Plan,
        compiled: &CompiledPlan<'_>,
    ) -> Result<(Fragment, Reservation)> {
        let mut reservation = self.context.create_reservation();
        let mut build_sides = Vec::new();
        for build_side in &compiled.build_sides {
            let chunk = self.gather_build_side(build_side)?;
            reservation.grow(chunk.get_byte_size())?;
            build_sides.push(chunk);
        }
        if build_sides.iter().map(Chunk::get_byte_size).sum::<usize>() > MAX_BUILD_SIDE_BYTES {
            return Err(create_broadcast_error());
        }
        Ok((
            Fragment {
                plan: Arc::new(plan.clone()),
                build_sides,
                mode: Mode::Execute,
            },
            reservation,
        ))
    }

    fn gather_build_side(&mut self, build_side: &BuildSide<'_>) -> Result<Chunk> {
        let compiled = CompiledPlan::compile(build_side.plan)?;
        let (fragment, _fragment_reservation) = self.create_fragment(build_side.plan, &compiled)?;
        let mut builder = ChunkBuilder::new(&build_side.types);
        let mut reservation = self.context.create_reservation();
        self.runner.run_fragment(&fragment, &mut |output| {
            output.chunk.check_types(&build_side.types)?;
            if builder.row_count + output.chunk.row_count > MAX_BUILD_ROW_COUNT {
                return Err(create_broadcast_error());
            }
            builder.append_chunk(&output.chunk);
            reservation.grow_to(builder.get_byte_size())
        })?;
        if build_side.has_null_row {
            builder.append_null_row();
        }
        Ok(builder.take_chunk())
    }

    fn run_aggregation(&mut self, plan: &Plan) -> Result<ChunkList> {
        let (compiled, aggregation) = compile_root(plan)?;
        let aggregation = &aggregation.expect("the plan is an aggregation");
        let (fragment, _reservation) = &self.create_fragment(plan, &compiled)?;
        let groupings = &aggregation.partial_groupings;
        let mut partial_results: Vec<ChunkList> = groupings
            .iter()
            .map(|_| ChunkList::new(self.context))
            .collect();
        self.runner.run_fragment(
            fragment,
            &mut |FragmentOutput {
                      grouping_index,
                      chunk,
                  }| {
                let grouping = groupings.get(grouping_index).ok_or_else(|| {
                    create_invalid_data_error(format!("no grouping {grouping_index}"))
                })?;
                chunk.check_types(&grouping.list_output_types())?;
                partial_results[grouping_index].push(chunk)
            },
        )?;
        merge_partial_results(aggregation, partial_results, self.context)
    }
}

fn create_broadcast_error() -> ScanError {
    ScanError::Refused("the build side of a join is too large to send to every scan node".into())
}
