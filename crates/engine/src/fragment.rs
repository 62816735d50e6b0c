//! The work that a coordinator sends to each node, and its output.

use std::sync::Arc;

use lakeshared_plan::Plan;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::aggregate::AggregationPlan;
use crate::chunk::Chunk;
use crate::pipeline::CompiledPlan;

/// The part of a query that each node runs on its own shards. Cloning it is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// Nodes skip the build inputs of its joins, and compute a root aggregation partially.
    pub(crate) plan: Arc<Plan>,
    /// The rows of each of [`CompiledPlan::build_sides`].
    pub(crate) build_sides: Vec<Chunk>,
    pub(crate) mode: Mode,
}

/// The two checks output nothing. They report the refusals that a real run would meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Execute,
    /// Only asks the source for its morsels. It needs no build sides.
    CheckSources,
    /// Also evaluates the morsels that can lead to a TOAST pointer.
    CheckToastPointers,
}

/// A bounded part of a fragment's output. Only the coordinator interprets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentOutput {
    /// The index of the partial grouping that produced the rows, or 0 without aggregation.
    pub(crate) grouping_index: usize,
    pub(crate) chunk: Chunk,
}

/// Compiles `plan` below any root aggregation, and that aggregation. The coordinator and the nodes
/// both do this, so they number build sides and groupings alike.
pub(crate) fn compile_root(plan: &Plan) -> Result<(CompiledPlan<'_>, Option<AggregationPlan>)> {
    let Plan::Aggregate {
        input,
        keys,
        aggregates,
    } = plan
    else {
        return Ok((CompiledPlan::compile(plan)?, None));
    };
    let input = CompiledPlan::compile(input)?;
    let aggregation = AggregationPlan::compile(&input.output_types, keys, aggregates)?;
    Ok((input, Some(aggregation)))
}
