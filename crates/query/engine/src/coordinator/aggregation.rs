//! Merges partial aggregates on the coordinator, or in hash partitions on all nodes.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_plan::AggregateFunction::{Count, FloatSum, Max, Min, Sum};
use lakeshared_plan::Expression::Column;
use lakeshared_plan::{Aggregate, DataType, Expression, Plan};

use super::distinct::simplify_distinct_counts;
use super::holistic::is_holistic;
use super::lowering::{Coordinator, list_plan_types, mark_columns};
use super::stage::{Relation, create_input, group_parts};
use super::{Task, TaskNode};
use crate::aggregate::{AggregationPlan, estimate_merge_bytes};
use crate::exchange::{Part, Partitioning};
use crate::fragment::Mode;
use crate::{Fragment, Result};

/// Partial results go only to the coordinator, so more of them travel inline than of a broadcast.
const PARTIAL_INLINE_FACTOR: usize = 16;

/// The distinct values of a group are spread over partitions if the groups have at least this many
/// on average. Otherwise the groups themselves spread the work.
const MIN_SPREAD_VALUE_COUNT: usize = 1024;

impl Coordinator<'_> {
    pub fn run_aggregation(
        &mut self,
        input: &Plan,
        keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<Rc<Relation>> {
        if let Some((input, aggregates)) = simplify_distinct_counts(input, keys, aggregates)? {
            return self.run_aggregation(&input, keys, &aggregates);
        }
        if aggregates.iter().any(is_holistic) {
            let plan = self.rewrite_holistic(input, keys, aggregates)?;
            return self.materialize_all_columns(&plan);
        }
        let input_types = list_plan_types(input)?;
        let aggregation = AggregationPlan::compile(&input_types, keys, aggregates)?;
        let mut input_columns = vec![false; input_types.len()];
        let operands =
            (aggregates.iter()).flat_map(|call| call.argument.iter().chain(&call.filter));
        mark_columns(&mut input_columns, keys.iter().chain(operands));
        let add_aggregation = |input| Plan::Aggregate {
            input,
            keys: keys.to_vec(),
            aggregates: aggregates.to_vec(),
        };
        let branches = self.lower_below(input, &input_columns, add_aggregation)?;
        let mut partials: Vec<Relation> = (aggregation.partial_groupings.iter())
            .map(|grouping| Relation::new(&grouping.list_output_types()))
            .collect();
        // The coordinator cannot spill inline rows, so the branches share their limit.
        let max_inline_bytes = self
            .limits
            .inline_bytes
            .saturating_mul(PARTIAL_INLINE_FACTOR)
            / (self.limits.node_count * branches.len().max(1));
        self.collect_groupings(&mut partials, |coordinator, sink| {
            (branches.iter()).try_for_each(|branch| {
                coordinator.run_branch(branch, Mode::Execute, max_inline_bytes, sink)
            })
        })?;
        let merge = Fragment {
            plan: Arc::new(add_aggregation(Box::new(Plan::Values {
                types: input_types,
                rows: Vec::new(),
            }))),
            inputs: Vec::new(),
            mode: Mode::Merge,
            is_output_local: false,
            max_inline_bytes: self.limits.inline_bytes / self.limits.node_count,
        };
        let types = aggregation.final_grouping.list_output_types();
        self.merge_partials(merge, partials, &types, keys.len(), aggregates)
    }

    /// `partials[0]` holds the plain aggregates. The others hold pairs of the keys and an argument.
    fn merge_partials(
        &mut self,
        mut merge: Fragment,
        partials: Vec<Relation>,
        types: &[DataType],
        key_count: usize,
        aggregates: &[Aggregate],
    ) -> Result<Rc<Relation>> {
        let row_count: usize = partials.iter().map(Relation::count_rows).sum();
        let byte_count =
            estimate_merge_bytes(row_count, partials.iter().map(Relation::count_bytes).sum());
        let is_large = byte_count > self.limits.get_table_bytes()
            || self.limits.can_gain_by_partitioning(row_count);
        let is_combinable =
            |call: &Aggregate| matches!(call.function, Count | Sum | FloatSum | Min | Max);
        let has_few_groups =
            key_count == 0 || partials[0].count_rows() * MIN_SPREAD_VALUE_COUNT <= row_count;
        let spreads_groups =
            partials.len() > 1 && has_few_groups && aggregates.iter().all(is_combinable);
        if !is_large || (key_count == 0 && !spreads_groups) {
            merge.max_inline_bytes = self.limits.inline_bytes;
            let groupings = partials.into_iter().map(|relation| relation.parts);
            let task = create_merge_task(&merge, groupings, TaskNode::Coordinator);
            return self.run_merge_tasks(types, &[task]);
        }
        let partition_count = self.limits.count_partitions(byte_count);
        let mut partitions = Vec::new();
        for (index, relation) in partials.into_iter().enumerate() {
            let width = key_count + usize::from(spreads_groups && index > 0);
            let keys = (0..width).map(Column).collect();
            let partitioning = Some(Partitioning::from_hash(keys, partition_count));
            let (types, all_columns) = (relation.types.clone(), vec![true; relation.types.len()]);
            let source = [self.read_relation(Rc::new(relation))];
            let relation = self.write_branches(&source, &types, &all_columns, partitioning)?;
            partitions.push(group_parts(&relation.parts, |part| part.partition_index));
        }
        let create_task = |index| {
            let groupings =
                (partitions.iter_mut()).map(|parts| parts.remove(&index).unwrap_or_default());
            create_merge_task(&merge, groupings, TaskNode::Any)
        };
        let tasks: Vec<Task> = (0..partition_count).map(create_task).collect();
        let groups = self.run_merge_tasks(types, &tasks)?;
        if !spreads_groups {
            return Ok(groups);
        }
        let plan = combine_results(self.read_relation(groups).plan, types, aggregates);
        self.materialize_plan(&plan, &vec![true; types.len()])
    }

    fn run_merge_tasks(&mut self, types: &[DataType], tasks: &[Task]) -> Result<Rc<Relation>> {
        self.collect_relation(types, |coordinator, sink| {
            coordinator.runner.run_tasks(tasks, sink)
        })
    }
}

fn create_merge_task(
    merge: &Fragment,
    groupings: impl Iterator<Item = Vec<Part>>,
    node: TaskNode,
) -> Task {
    let inputs = groupings
        .enumerate()
        .map(|(index, parts)| create_input(index, parts));
    let fragment = Fragment {
        inputs: inputs.collect(),
        ..merge.clone()
    };
    Task { fragment, node }
}

/// Combines rows of `input` that hold `aggregates` of one group for disjoint sets of values.
fn combine_results(input: Plan, types: &[DataType], aggregates: &[Aggregate]) -> Plan {
    let key_count = types.len() - aggregates.len();
    let combine = |(aggregate, index): (&Aggregate, usize)| Aggregate {
        function: match aggregate.function {
            Count => Sum,
            function => function,
        },
        argument: Some(Column(index)),
        is_distinct: false,
        filter: None,
    };
    let aggregates: Vec<Aggregate> = aggregates.iter().zip(key_count..).map(combine).collect();
    let restore_type = |(index, &target_type): (usize, &DataType)| {
        let function = index
            .checked_sub(key_count)
            .map(|index| aggregates[index].function);
        match (function, target_type) {
            (Some(Sum), DataType::Int8) => Expression::Cast {
                operand: Box::new(Column(index)),
                target_type,
            },
            _ => Column(index),
        }
    };
    Plan::Project {
        expressions: types.iter().enumerate().map(restore_type).collect(),
        input: Box::new(Plan::Aggregate {
            input: Box::new(input),
            keys: (0..key_count).map(Column).collect(),
            aggregates,
        }),
    }
}
