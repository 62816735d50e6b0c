//! Simulated nodes that store and fetch intermediate rows as scan nodes do.

use std::sync::Arc;

use lakeshared_plan::{Plan, ResultBatch};
use lakeshared_scheduler::{ExecutionContext, NodeLimits, NodeResources};

use super::cluster::{NodeSource, transmit};
use super::harness::{Row, create_context, decode_batch, list_output_types};
use crate::fragment::Mode;
use crate::{
    ChunkExchange, Fragment, FragmentOutput, FragmentRunner, KeySummaries, Morsel, OutputStore,
    Result, StageLimits, Task, TaskNode, execute_fragment, execute_query,
};

pub type OutputSink<'a> = dyn FnMut(FragmentOutput) -> Result<()> + 'a;

/// Node 0 coordinates. A node's name is its index.
pub struct ExchangeCluster<'a> {
    tables: &'a [Vec<Morsel>],
    limits: StageLimits,
    nodes: Vec<(Arc<ChunkExchange>, ExecutionContext)>,
    resources: Arc<NodeResources>,
    stores: Vec<OutputStore>,
    pub scan_stage_count: usize,
    pub fetched_row_count: usize,
    pub partitioned_join_count: usize,
    pub partitioned_merge_count: usize,
}

impl<'a> ExchangeCluster<'a> {
    /// Each node can use `memory_bytes`, whatever `limits` says, and spills stored rows beyond
    /// `exchange_bytes`.
    pub fn new(
        tables: &'a [Vec<Morsel>],
        limits: StageLimits,
        memory_bytes: usize,
        exchange_bytes: usize,
    ) -> ExchangeCluster<'a> {
        let resources = Arc::new(NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            ..NodeLimits::default()
        }));
        let create_node = |index: usize| {
            let context = create_context(memory_bytes).with_node_resources(resources.clone());
            (
                ChunkExchange::new(&index.to_string(), exchange_bytes),
                context,
            )
        };
        ExchangeCluster {
            tables,
            limits,
            nodes: (0..limits.node_count).map(create_node).collect(),
            resources,
            stores: Vec::new(),
            scan_stage_count: 0,
            fetched_row_count: 0,
            partitioned_join_count: 0,
            partitioned_merge_count: 0,
        }
    }

    /// Returns the rows of `plan`, and the size of the spill files when the query ended.
    pub fn run_plan(&mut self, plan: &Plan) -> Result<(Vec<Row>, usize)> {
        let (types, context, mut rows) =
            (list_output_types(plan), self.nodes[0].1.clone(), Vec::new());
        let result = execute_query(plan, self, &context, &mut |batch: ResultBatch| {
            rows.extend(decode_batch(&batch, &types));
            Ok(())
        });
        let spilled_bytes = self.resources.get_spilled_bytes();
        self.stores.clear();
        assert_eq!(
            self.resources.get_reserved_bytes() + self.resources.get_spilled_bytes(),
            0
        );
        assert!(
            self.nodes
                .iter()
                .all(|(exchange, _)| exchange.count_stores() == 0)
        );
        result.map(|()| (rows, spilled_bytes))
    }

    fn run_on_node(
        &mut self,
        index: usize,
        fragment: &Fragment,
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let (exchange, context) = &self.nodes[index];
        let source = NodeSource {
            tables: self.tables,
            index,
            node_count: self.nodes.len(),
        };
        let summaries = transmit(&KeySummaries::build(fragment, &source, 0, context)?);
        let mut chunks = Vec::new();
        for (input_index, address) in fragment.list_stored_inputs() {
            let (holder, _) = &self.nodes[address.node_name.parse::<usize>().unwrap()];
            let chunk = summaries.filter_chunk(input_index, holder.read_chunk(&address)?)?;
            self.fetched_row_count += chunk.row_count;
            chunks.push(transmit(&chunk));
        }
        let fragment = transmit(fragment).with_fetched_inputs(chunks);
        let mut store = exchange.create_store(&fragment, context);
        execute_fragment(&fragment, &source, context, &mut |output| {
            sink(transmit(&store.store_output(output)?))
        })?;
        self.stores.push(store);
        Ok(())
    }
}

impl FragmentRunner for ExchangeCluster<'_> {
    fn get_limits(&self) -> StageLimits {
        self.limits
    }

    fn run_fragment(&mut self, fragment: &Fragment, sink: &mut OutputSink<'_>) -> Result<()> {
        self.scan_stage_count += 1;
        (0..self.nodes.len()).try_for_each(|index| self.run_on_node(index, fragment, sink))
    }

    fn run_tasks(&mut self, tasks: &[Task], sink: &mut OutputSink<'_>) -> Result<()> {
        match tasks.iter().find(|task| task.node == TaskNode::Any) {
            Some(task) if task.fragment.mode == Mode::Merge => self.partitioned_merge_count += 1,
            Some(_) => self.partitioned_join_count += 1,
            None => {}
        }
        for (task_index, task) in tasks.iter().enumerate() {
            let node_index = match &task.node {
                TaskNode::Coordinator => 0,
                TaskNode::Holder(name) => name.parse().unwrap(),
                TaskNode::Any => task_index % self.nodes.len(),
            };
            self.run_on_node(node_index, &task.fragment, sink)?;
        }
        Ok(())
    }
}
