//! Runs a plan as a sequence of stages, each of which is a set of independent fragments.
//!
//! Aggregations, top-N and build sides end a stage. The coordinator sees the exact size of each
//! stage's output before it chooses how to distribute the next one, so it needs no estimates.

mod address_order;
mod aggregation;
pub mod cache;
pub mod dispatch;
mod distinct;
mod holistic;
mod inspection;
mod join_passes;
mod joins;
mod lowering;
mod percentile;
mod range_join;
mod rewrite;
mod runner;
mod sort;
mod stage;
mod trace;
mod uniqueness;
mod window;
mod window_split;

use lakeshared_expression::scalar::RefusalRisk;
use lakeshared_plan::{Plan, ResultBatch};
use lakeshared_scheduler::ExecutionContext;

use self::lowering::Coordinator;
pub use self::runner::{FragmentRunner, StageLimits, Task, TaskNode};
use self::sort::SortedOutput;
use self::stage::Branch;
use self::trace::TracingRunner;
use self::uniqueness::streams_from_aggregation;
use crate::fragment::{Mode, split_top_n};
use crate::plan_compiler::CompiledPlan;
use crate::result_batch::send_chunk;
use crate::{FragmentOutput, Result};

/// Executes `plan` and passes its rows to `sink` in bounded, non-empty batches.
///
/// The client can use the row path only if a refusal comes before the first batch. So rows that do
/// not come directly from a scan are materialized first, and a scan is checked first.
pub fn execute_query(
    plan: &Plan,
    runner: &mut dyn FragmentRunner,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(ResultBatch) -> Result<()>,
) -> Result<()> {
    let types = CompiledPlan::compile(plan)?.output_types;
    let all_columns = vec![true; types.len()];
    let cache = runner.get_cache();
    let runner = &mut TracingRunner { runner, context };
    let mut coordinator = Coordinator::new(runner, context, cache.as_deref());
    if let Plan::Sort {
        input,
        keys,
        estimated_row_count,
    } = plan
    {
        let (types, sink) = (&types, &mut |chunk: &_| send_chunk(chunk, sink));
        let output = &mut SortedOutput { types, keys, sink };
        return coordinator.send_sorted_rows(input, *estimated_row_count, output);
    }
    let branches = match (
        coordinator.lower_plan(plan, &all_columns),
        split_top_n(plan),
    ) {
        (Err(error), (input, Some(top_n))) if error == top_n.create_memory_refusal() => {
            return coordinator
                .send_first_sorted_rows(input, top_n, &mut |chunk| send_chunk(chunk, sink));
        }
        (result, _) => result?,
    };
    // The client does not mask the errors of an aggregation, so they must precede the first row.
    let can_stream = !streams_from_aggregation(plan)?;
    let (mut scans, others): (Vec<_>, Vec<_>) =
        (branches.into_iter()).partition(|branch| can_stream && branch.reads_shards());
    let rows = coordinator.materialize_branches(others, &types, &all_columns)?;
    let rows = coordinator.copy_to_coordinator(&rows)?;
    coordinator.prepare_streams(&mut scans)?;
    let mut send_output = |output: FragmentOutput| {
        let chunk = output.part.get_chunk()?;
        chunk.check_types(&types)?;
        send_chunk(&chunk, sink)
    };
    for branch in &scans {
        coordinator.run_branch(branch, Mode::Execute, usize::MAX, &mut send_output)?;
    }
    coordinator.copy_parts(&rows, usize::MAX, &mut send_output)
}

impl Coordinator<'_> {
    /// Ensures that `scans` need no other node's rows, and refuse no value, after their first row.
    fn prepare_streams(&mut self, scans: &mut [Branch]) -> Result<()> {
        self.copy_builds_to_coordinator(scans)?;
        for branch in scans {
            let refusal_risk = CompiledPlan::compile(&branch.plan)?.refusal_risk;
            let mut check = branch.clone();
            if refusal_risk == RefusalRisk::None {
                check.builds.clear();
            }
            self.run_branch(&check, Mode::Check(refusal_risk), 0, &mut |_| Ok(()))?;
        }
        Ok(())
    }
}
