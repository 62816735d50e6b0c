//! The work that a coordinator sends to each node, and its output.

use std::sync::Arc;

use lakeshared_plan::Plan;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::aggregate::AggregationPlan;
use crate::chunk::Chunk;
use crate::expression::RefusalRisk;
use crate::pipeline::CompiledPlan;
use crate::top_n::TopN;

/// The part of a query that each node runs on its own shards. Cloning it is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// Nodes skip the build inputs of its joins, and compute a root aggregation or top-N partially.
    pub(crate) plan: Arc<Plan>,
    /// The rows of each of [`CompiledPlan::build_sides`].
    pub(crate) build_sides: Vec<Chunk>,
    pub(crate) mode: Mode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Execute,
    /// Outputs nothing, but reports the refusals that a real run would meet. It asks the source for
    /// its morsels, and evaluates those that are at risk. Without a risk, it needs no build sides.
    Check(RefusalRisk),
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

/// Returns the plan below any root `TopN`, and that operator.
pub(crate) fn split_top_n(plan: &Plan) -> (&Plan, Option<TopN<'_>>) {
    match plan {
        &Plan::TopN {
            ref input,
            ref keys,
            row_count,
        } => (input, Some(TopN { keys, row_count })),
        _ => (plan, None),
    }
}
