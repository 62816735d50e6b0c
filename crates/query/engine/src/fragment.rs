//! The work that a coordinator sends to a node, and its output.

use std::sync::Arc;

use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::scalar::RefusalRisk;
use lakeshared_plan::{Expression, Plan};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::aggregate::AggregationPlan;
use crate::chunk::Chunk;
use crate::exchange::{ChunkAddress, Location, OutputLayout, Part};
use crate::expanded_columns::ExpandedColumns;
use crate::join::TableCache;
use crate::plan_compiler::CompiledPlan;
use crate::row_output::RowLimits;
use crate::top_n::TopN;

/// A part of a query that needs no other node while it runs. Cloning it is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// Each build input is an `Intermediate`. Only the root can be an aggregation or a top-N.
    pub(crate) plan: Arc<Plan>,
    pub(crate) inputs: Vec<Arc<Input>>,
    pub(crate) mode: Mode,
    /// An [`OutputStore`](crate::OutputStore) keeps the output beyond this on the node.
    pub(crate) max_inline_bytes: usize,
    /// Whether the next stage runs on the same node. It is false in a fragment from another node.
    #[serde(skip)]
    pub(crate) is_output_local: bool,
}

/// The rows of one `Intermediate` that a fragment reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Input {
    pub index: usize,
    pub parts: Vec<Part>,
    /// For a build side, the columns that are read after the lookup of the keys.
    pub used_columns: Vec<bool>,
    /// It is replaced whenever the rows of `parts` change.
    #[serde(skip)]
    pub table_cache: TableCache,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    /// Computes a root aggregation or top-N partially. Streams the rows of any other plan.
    Execute,
    /// Outputs nothing, but reports the refusals that a real run would meet. It asks the source for
    /// its morsels, and evaluates those that are at risk. Without a risk, it needs no inputs.
    Check(RefusalRisk),
    /// Outputs the rows for a later fragment.
    Materialize(OutputLayout),
    /// Outputs the final rows of the root aggregation. Each input has one partial grouping's rows.
    Merge,
    /// Outputs the keys, an argument's index, a page, and the argument's distinct values in that page.
    CollectSets {
        keys: Vec<Expression>,
        arguments: Vec<Expression>,
    },
    /// Outputs sorted rows without their last column, in parts whose indexes give their order.
    SplitRanges,
    /// Outputs the chunks of the inputs unchanged.
    Copy,
    /// Outputs the rows, or some of them and then an overflow mark.
    CollectRows(RowLimits),
}

/// A bounded part of a fragment's output. Only the coordinator interprets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentOutput {
    /// The index of the partial grouping that produced the rows, or 0 for other rows.
    pub(crate) grouping_index: usize,
    pub(crate) part: Part,
}

impl Fragment {
    /// Returns the chunks that must be fetched before the fragment can run, each with the index of
    /// its input.
    pub fn list_stored_inputs(&self) -> Vec<(usize, ChunkAddress)> {
        let mut chunks = Vec::new();
        for input in &self.inputs {
            let addresses = input.parts.iter().filter_map(Part::get_address);
            chunks.extend(addresses.map(|address| (input.index, address.clone())));
        }
        chunks
    }

    /// `chunks` holds the result for each of [`list_stored_inputs`](Self::list_stored_inputs).
    pub fn with_fetched_inputs(mut self, chunks: Vec<Chunk>) -> Fragment {
        let mut chunks = chunks.into_iter();
        for input in &mut self.inputs {
            if input.parts.iter().any(|part| part.get_address().is_some()) {
                let input = Arc::make_mut(input);
                let parts = input.parts.iter_mut();
                let stored_parts = parts.filter(|part| part.get_address().is_some());
                for (part, chunk) in stored_parts.zip(&mut chunks) {
                    if chunk.row_count != part.row_count {
                        input.table_cache = TableCache::default();
                    }
                    (part.row_count, part.byte_count) = (chunk.row_count, chunk.get_byte_size());
                    part.location = Location::Inline(chunk);
                }
            }
        }
        self
    }

    /// Makes `outputs` the rows of the input `index`.
    pub fn replace_input(&mut self, index: usize, outputs: Vec<FragmentOutput>) {
        if let Some(input) = self.inputs.iter_mut().find(|input| input.index == index) {
            let input = Arc::make_mut(input);
            input.table_cache = TableCache::default();
            input.parts = outputs.into_iter().map(|output| output.part).collect();
        }
    }

    /// Tells whether the outputs go to the client as they arrive, in unbounded total size.
    pub fn streams_rows(&self) -> bool {
        self.mode == Mode::Execute
            && !matches!(*self.plan, Plan::Aggregate { .. } | Plan::TopN { .. })
    }

    pub(crate) fn count_input_bytes(&self) -> usize {
        let parts = self.inputs.iter().flat_map(|input| &input.parts);
        parts.map(|part| part.byte_count).sum()
    }

    pub(crate) fn find_input(&self, index: Option<usize>) -> Result<&Input> {
        let input = self.inputs.iter().find(|input| Some(input.index) == index);
        let create_error = || create_invalid_plan_error(format!("no fragment input {index:?}"));
        input.map(Arc::as_ref).ok_or_else(create_error)
    }
}

impl FragmentOutput {
    pub fn from_chunk(chunk: Chunk) -> FragmentOutput {
        FragmentOutput {
            grouping_index: 0,
            part: Part::from_chunk(chunk, 0),
        }
    }

    /// Fails for a stored output.
    pub fn get_chunk(&self) -> Result<Chunk> {
        self.part.get_chunk()
    }

    /// Tells whether the rows stayed in an [`OutputStore`](crate::OutputStore).
    pub fn is_stored(&self) -> bool {
        self.part.get_address().is_some()
    }

    /// Returns the memory that the output occupies.
    pub fn get_byte_size(&self) -> usize {
        match self.part.location {
            Location::Inline(_) => size_of::<Self>() + self.part.byte_count,
            Location::Stored(_) => size_of::<Self>(),
        }
    }
}

/// Compiles `plan` below any root aggregation, and that aggregation. The coordinator and the nodes
/// both do this, so they number groupings alike.
pub(crate) fn compile_root<'p>(
    plan: &'p Plan,
    expanded_columns: &ExpandedColumns,
) -> Result<(CompiledPlan<'p>, Option<AggregationPlan>)> {
    let compile_plan = |plan| CompiledPlan::compile_for_consumer(plan, 0, expanded_columns);
    let Plan::Aggregate {
        input,
        keys,
        aggregates,
    } = plan
    else {
        return Ok((compile_plan(plan)?, None));
    };
    let input = compile_plan(input)?;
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
