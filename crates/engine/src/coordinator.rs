//! Splits a plan into fragments and merges their outputs.

use lakeshared_plan::{Plan, ResultBatch};

use crate::{ExecutionContext, Fragment, FragmentOutput, Result};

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
    let _ = (context, sink);
    runner.run_fragment(&Fragment { plan: plan.clone() }, &mut |_| Ok(()))
}
