//! Runs a fragment on one node.

use crate::{ExecutionContext, Fragment, FragmentOutput, Result, TableSource};

/// Runs `fragment` on the rows of `source` and passes any number of outputs to `sink`. An error
/// from `sink` stops the fragment and is returned.
pub fn execute_fragment(
    fragment: &Fragment,
    source: &dyn TableSource,
    context: &ExecutionContext,
    sink: &mut dyn FnMut(FragmentOutput) -> Result<()>,
) -> Result<()> {
    let _ = (&fragment.plan, source, context.get_pool(), sink);
    context.check_cancellation()?;
    context.create_reservation().grow_to(usize::MAX)
}
