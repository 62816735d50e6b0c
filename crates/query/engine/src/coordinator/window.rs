//! Brings the rows of each window partition to one task.

use std::rc::Rc;

use lakeshared_plan::Expression::Column;
use lakeshared_plan::{DataType, Expression, FrameBound, Plan, Window, WindowFunction};

use super::lowering::{Coordinator, list_plan_types};
use super::stage::{Branch, Relation, create_input, group_parts};
use super::{Task, TaskNode};
use crate::exchange::Partitioning;
use crate::window::{RankFilter, create_partition_size_error};
use crate::{Fragment, Result};

/// With more rows in a task, each bucket gets too few rows from each chunk.
const TASK_ROW_COUNT: usize = 4 << 20;
/// A task holds its rows as received, by bucket, concatenated, sorted, and as output.
const ROW_COPY_COUNT: usize = 6;
const MAX_TASK_COUNT: usize = 1024;
/// A task that is still too large after this many further exchanges has one large partition.
const MAX_REPARTITION_COUNT: i64 = 2;

/// Tells whether a window produces the rows of a branch's `plan`.
pub fn starts_at_window(plan: &Plan) -> bool {
    matches!(plan, Plan::Window { .. })
        || plan
            .list_inputs()
            .first()
            .is_some_and(|input| starts_at_window(input))
}

/// Returns one task for each hash partition of `source`.
pub fn list_partition_tasks(
    fragment: &Fragment,
    source_index: usize,
    source: &Relation,
) -> Vec<Task> {
    let partitions = group_parts(&source.parts, |part| part.partition_index);
    let node = if partitions.len() > 1 {
        TaskNode::Any
    } else {
        TaskNode::Coordinator
    };
    let create_task = |parts| {
        let (mut fragment, node) = (fragment.clone(), node.clone());
        fragment.inputs.push(create_input(source_index, parts));
        Task { fragment, node }
    };
    partitions.into_values().map(create_task).collect()
}

/// Tells whether the rows of `plan` with equal `columns` come from one bucket of a window.
fn is_partitioned_by(plan: &Plan, columns: &[usize]) -> bool {
    match plan {
        Plan::Window { window, .. } => {
            let keys = &window.partition_columns;
            !keys.is_empty() && keys.iter().all(|key| columns.contains(key))
        }
        Plan::Filter { input, .. } => is_partitioned_by(input, columns),
        Plan::Project { input, expressions } => {
            let find_input = |&index: &usize| match expressions[index] {
                Column(index) => Some(index),
                _ => None,
            };
            is_partitioned_by(
                input,
                &columns.iter().filter_map(find_input).collect::<Vec<_>>(),
            )
        }
        _ => false,
    }
}

/// Tells whether the rows beyond the limit affect no result.
fn can_filter_by_rank(window: &Window) -> bool {
    let reads_only_earlier_rows = |function: &WindowFunction| match function {
        WindowFunction::Rank(_) => true,
        WindowFunction::Value { frame, .. } | WindowFunction::Aggregate { frame, .. } => {
            matches!(frame.end, FrameBound::Rows(..=0))
        }
        _ => false,
    };
    (window.limit).is_some_and(|limit| (1..=RankFilter::MAX_RANK).contains(&limit.max_rank))
        && !window.sort_keys.is_empty()
        && window.functions.iter().all(reads_only_earlier_rows)
}

impl Coordinator<'_> {
    /// All occurrences of a window read the same exchanged rows, so they order peers alike.
    pub fn lower_window(
        &mut self,
        plan: &Plan,
        input: &Plan,
        window: &Window,
    ) -> Result<Vec<Branch>> {
        if let Some((_, branches)) = self.windows.iter().find(|(other, _)| other == plan) {
            return Ok(branches.clone());
        }
        let branches = match self.split_large_partitions(input, window)? {
            Some(plan) => self.lower_plan(&plan, &vec![true; list_plan_types(&plan)?.len()])?,
            None => {
                let branch = self.partition_input(input, window)?;
                vec![branch.add_operator(|input| input.add_window(window.clone()))]
            }
        };
        self.windows.push((plan.clone(), branches.clone()));
        Ok(branches)
    }

    pub fn partition_input(&mut self, input: &Plan, window: &Window) -> Result<Branch> {
        let types = list_plan_types(input)?;
        let mut branches = self.lower_plan(input, &vec![true; types.len()])?;
        let mut row_count = window.estimated_row_count;
        if let [branch] = branches.as_slice() {
            if is_partitioned_by(&branch.plan, &window.partition_columns) {
                return Ok(branch.clone());
            } else if let (Some(index), []) = (branch.source, branch.builds.as_slice()) {
                row_count = self.relations[index].count_rows();
            }
        }
        if can_filter_by_rank(window) {
            let add_filter = |input| Plan::RankFilter {
                input,
                window: Box::new(window.clone()),
            };
            branches = branches
                .into_iter()
                .map(|branch| branch.add_operator(add_filter))
                .collect();
            row_count = row_count.min(
                window
                    .estimated_partition_count
                    .saturating_mul(RankFilter::MAX_RANK),
            );
        }
        let task_count = match row_count < self.limits.get_parallel_row_count() {
            true => 1,
            false => self.count_tasks(row_count, 0),
        };
        let mut pending_rows = self.exchange_rows(&branches, &types, window, task_count, 0)?;
        let (mut rows, mut next_index) = (Relation::new(&types), 0);
        // After an overestimate, several partitions make one task.
        let max_row_count = TASK_ROW_COUNT.min(pending_rows.count_rows() / self.limits.node_count);
        let max_byte_count = self.limits.get_source_bytes() / 2;
        let (mut task_row_count, mut task_bytes) = (0, 0);
        for round in 1.. {
            let mut large_rows = Relation::new(&types);
            for parts in group_parts(&pending_rows.parts, |part| part.partition_index).into_values()
            {
                let mut task_rows = Relation {
                    parts,
                    ..Relation::new(&types)
                };
                let (row_count, byte_count) = (task_rows.count_rows(), task_rows.count_bytes());
                let is_large =
                    row_count > 2 * TASK_ROW_COUNT || byte_count > self.limits.get_source_bytes();
                if is_large
                    && round <= MAX_REPARTITION_COUNT
                    && !window.partition_columns.is_empty()
                {
                    large_rows.parts.append(&mut task_rows.parts);
                } else if byte_count > self.context.get_available_bytes() / ROW_COPY_COUNT {
                    return Err(create_partition_size_error(row_count));
                }
                (task_row_count, task_bytes) =
                    (task_row_count + row_count, task_bytes + byte_count);
                if task_row_count > max_row_count || task_bytes > max_byte_count {
                    (next_index, task_row_count, task_bytes) =
                        (next_index + 1, row_count, byte_count);
                }
                task_rows
                    .parts
                    .iter_mut()
                    .for_each(|part| part.partition_index = next_index);
                rows.parts.append(&mut task_rows.parts);
            }
            if large_rows.parts.is_empty() {
                break;
            }
            let task_count = self.count_tasks(large_rows.count_rows(), large_rows.count_bytes());
            let source = [self.read_relation(Rc::new(large_rows))];
            pending_rows = self.exchange_rows(&source, &types, window, task_count, round)?;
        }
        Ok(self.read_relation(Rc::new(rows)))
    }

    fn count_tasks(&self, row_count: usize, byte_count: usize) -> usize {
        let min_count = byte_count.div_ceil(self.limits.get_source_bytes() / 2 + 1);
        let task_count = row_count.div_ceil(TASK_ROW_COUNT).max(min_count);
        task_count
            .clamp(1, MAX_TASK_COUNT)
            .next_multiple_of(self.limits.node_count)
    }

    /// Each `round` uses another hash function.
    fn exchange_rows(
        &mut self,
        branches: &[Branch],
        types: &[DataType],
        window: &Window,
        partition_count: usize,
        round: i64,
    ) -> Result<Rc<Relation>> {
        let salt = (round > 0).then(|| Expression::from_word(DataType::Int8, round));
        let keys = salt
            .into_iter()
            .chain(window.partition_columns.iter().copied().map(Column))
            .collect();
        let all_columns = vec![true; types.len()];
        if partition_count > 1 && !window.partition_columns.is_empty() {
            let partitioning = Partitioning::from_hash(keys, partition_count);
            return self.write_branches(branches, types, &all_columns, Some(partitioning));
        }
        let mut rows = self.materialize_branches(branches.to_vec(), types, &all_columns)?;
        (Rc::make_mut(&mut rows).parts.iter_mut()).for_each(|part| part.partition_index = 0);
        Ok(rows)
    }
}
