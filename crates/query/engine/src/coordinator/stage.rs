//! Turns a plan without stage boundaries into fragments, runs them, and collects their output.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::Bounds;
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_plan::{DataType, Plan};

use super::lowering::Coordinator;
use super::window::{list_partition_tasks, starts_at_window};
use super::{Task, TaskNode};
use crate::exchange::{Location, OutputLayout, Part, Partitioning};
use crate::fragment::{Input, Mode};
use crate::{Fragment, FragmentOutput, Result};

pub type OutputSink<'a> = dyn FnMut(FragmentOutput) -> Result<()> + 'a;

/// The output of a stage.
#[derive(Clone)]
pub struct Relation {
    pub types: Vec<DataType>,
    pub parts: Vec<Part>,
}

/// A plan that one stage can run. Its rows start at scans, or at one relation.
#[derive(Clone)]
pub struct Branch {
    pub plan: Plan,
    /// The index of the relation, or `None` for scans.
    pub source: Option<usize>,
    pub builds: Vec<Build>,
}

/// The build side of one join of a branch.
#[derive(Clone)]
pub struct Build {
    pub input: Arc<Input>,
    /// Whether the rows are partitioned like the branch's source, or else sent to every task.
    pub is_partitioned: bool,
    /// The memory that the join needs in each task.
    pub table_bytes: usize,
}

impl Relation {
    pub fn new(types: &[DataType]) -> Relation {
        Relation {
            types: types.to_vec(),
            parts: Vec::new(),
        }
    }

    pub fn count_rows(&self) -> usize {
        self.parts.iter().map(|part| part.row_count).sum()
    }

    /// Returns the range of the stored integers of a column, or `None` without rows.
    pub fn get_bounds(&self, column_index: usize) -> Option<Bounds> {
        let bounds: Option<Vec<Bounds>> = (self.parts.iter())
            .map(|part| part.column_bounds.get(column_index).copied())
            .collect();
        bounds?.into_iter().reduce(Bounds::union)
    }

    pub fn count_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.byte_count).sum()
    }
}

impl Branch {
    pub fn reads_shards(&self) -> bool {
        self.source.is_none()
    }

    pub fn add_operator(self, create_operator: impl FnOnce(Box<Plan>) -> Plan) -> Branch {
        Branch {
            plan: create_operator(Box::new(self.plan)),
            ..self
        }
    }
}

pub fn create_input(index: usize, parts: Vec<Part>) -> Arc<Input> {
    Arc::new(Input {
        index,
        parts,
        used_columns: Vec::new(),
        table_cache: Default::default(),
    })
}

pub fn group_parts<K: Ord>(parts: &[Part], get_key: impl Fn(&Part) -> K) -> BTreeMap<K, Vec<Part>> {
    let mut groups = BTreeMap::<K, Vec<Part>>::new();
    for part in parts {
        groups.entry(get_key(part)).or_default().push(part.clone());
    }
    groups
}

impl Coordinator<'_> {
    /// Returns a branch that outputs the rows of `relation`, under a new index.
    pub fn read_relation(&mut self, relation: Rc<Relation>) -> Branch {
        let (index, types) = (self.relations.len(), relation.types.clone());
        self.relations.push(relation);
        Branch {
            plan: Plan::Intermediate { index, types },
            source: Some(index),
            builds: Vec::new(),
        }
    }

    /// Returns the rows of `branches`, of which only `used_columns` are meaningful.
    pub fn materialize_branches(
        &mut self,
        branches: Vec<Branch>,
        types: &[DataType],
        used_columns: &[bool],
    ) -> Result<Rc<Relation>> {
        if let [Branch { plan, .. }] = branches.as_slice()
            && let &Plan::Intermediate { index, .. } = plan
        {
            return Ok(self.relations[index].clone());
        }
        self.write_branches(&branches, types, used_columns, None)
    }

    /// Like `materialize_branches`, but always copies the rows.
    pub fn write_branches(
        &mut self,
        branches: &[Branch],
        types: &[DataType],
        used_columns: &[bool],
        partitioning: Option<Partitioning>,
    ) -> Result<Rc<Relation>> {
        let mode = Mode::Materialize(OutputLayout {
            used_columns: used_columns.to_vec(),
            partitioning,
        });
        let max_inline_bytes = self.limits.inline_bytes / self.limits.node_count;
        self.collect_relation(types, |coordinator, sink| {
            (branches.iter()).try_for_each(|branch| {
                coordinator.run_branch(branch, mode.clone(), max_inline_bytes, sink)
            })
        })
    }

    /// Returns the outputs that `run_stage` passes to its sink.
    pub fn collect_relation(
        &mut self,
        types: &[DataType],
        run_stage: impl FnOnce(&mut Self, &mut OutputSink<'_>) -> Result<()>,
    ) -> Result<Rc<Relation>> {
        let mut relations = [Relation::new(types)];
        self.collect_groupings(&mut relations, run_stage)?;
        let [relation] = relations;
        Ok(Rc::new(relation))
    }

    /// Adds each output of `run_stage` to the relation of its grouping.
    pub fn collect_groupings(
        &mut self,
        relations: &mut [Relation],
        run_stage: impl FnOnce(&mut Self, &mut OutputSink<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut reservation = self.context.create_reservation();
        run_stage(self, &mut |output| {
            let index = output.grouping_index;
            let relation = (relations.get_mut(index))
                .ok_or_else(|| create_invalid_data_error(format!("no grouping {index}")))?;
            if let Location::Inline(chunk) = &output.part.location {
                chunk.check_types(&relation.types)?;
            }
            if output.part.row_count > 0 {
                reservation.grow(output.get_byte_size())?;
                relation.parts.push(output.part);
            }
            Ok(())
        })?;
        self.reservations.push(reservation);
        Ok(())
    }

    pub fn run_branch(
        &mut self,
        branch: &Branch,
        mode: Mode,
        max_inline_bytes: usize,
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let (partitioned_builds, broadcast_builds): (Vec<_>, Vec<_>) =
            branch.builds.iter().partition(|build| build.is_partitioned);
        let fragment = Fragment {
            plan: Arc::new(branch.plan.clone()),
            inputs: broadcast_builds
                .iter()
                .map(|build| build.input.clone())
                .collect(),
            mode,
            max_inline_bytes,
            is_output_local: self.limits.node_count == 1,
        };
        let Some(source_index) = branch.source else {
            return self.runner.run_fragment(&fragment, sink);
        };
        let source = &self.relations[source_index];
        let mut tasks = Vec::new();
        if let Some(Build { input, .. }) = partitioned_builds.first() {
            let mut build_partitions = group_parts(&input.parts, |part| part.partition_index);
            for (index, parts) in group_parts(&source.parts, |part| part.partition_index) {
                let mut fragment = fragment.clone();
                fragment.inputs.push(Arc::new(Input {
                    index: input.index,
                    parts: build_partitions.remove(&index).unwrap_or_default(),
                    used_columns: input.used_columns.clone(),
                    table_cache: Default::default(),
                }));
                tasks.extend(self.split_source(&fragment, source_index, parts, TaskNode::Any));
            }
        } else if starts_at_window(&branch.plan) {
            tasks = list_partition_tasks(&fragment, source_index, source);
        } else {
            let is_small = source.count_bytes() <= self.limits.inline_bytes;
            let get_node = |part: &Part| match part.get_address() {
                Some(address) if !is_small => TaskNode::Holder(address.node_name.clone()),
                _ => TaskNode::Coordinator,
            };
            for (node, parts) in group_parts(&source.parts, get_node) {
                tasks.extend(self.split_source(&fragment, source_index, parts, node));
            }
        }
        self.runner.run_tasks(&tasks, sink)
    }

    /// Returns tasks that together run `fragment` on `parts`, each within the memory for a source.
    fn split_source(
        &self,
        fragment: &Fragment,
        source_index: usize,
        parts: Vec<Part>,
        node: TaskNode,
    ) -> Vec<Task> {
        let mut slices: Vec<Vec<Part>> = Vec::new();
        let mut slice_bytes = 0;
        for part in parts {
            slice_bytes += part.byte_count;
            match slices.last_mut() {
                Some(slice) if slice_bytes <= self.limits.get_source_bytes() => slice.push(part),
                _ => {
                    slice_bytes = part.byte_count;
                    slices.push(vec![part]);
                }
            }
        }
        let create_task = |parts| {
            let (mut fragment, node) = (fragment.clone(), node.clone());
            fragment.inputs.push(create_input(source_index, parts));
            Task { fragment, node }
        };
        slices.into_iter().map(create_task).collect()
    }

    /// Returns the same rows, held by the coordinator. The loss of another node then cannot
    /// interrupt their delivery to the client.
    pub fn copy_to_coordinator(&mut self, relation: &Relation) -> Result<Rc<Relation>> {
        self.collect_relation(&relation.types, |coordinator, sink| {
            coordinator.copy_parts(relation, 0, sink)
        })
    }

    /// Makes the coordinator hold the build sides of `branches`. A query cannot restart after its
    /// first row, so the repetition of a failed stream must not need the failed node.
    pub fn copy_builds_to_coordinator(&mut self, branches: &mut [Branch]) -> Result<()> {
        let mut copies = BTreeMap::<usize, Arc<Input>>::new();
        for Build { input, .. } in branches.iter_mut().flat_map(|branch| &mut branch.builds) {
            if let Some(copy) = copies.get(&input.index) {
                *input = copy.clone();
                continue;
            }
            let Input { index, parts, .. } = Arc::make_mut(input);
            let is_remote = |part: &mut Part| {
                (part.get_address())
                    .is_some_and(|address| !self.runner.is_coordinator(&address.node_name))
            };
            let remote_rows = Relation {
                types: self.relations[*index].types.clone(),
                parts: parts.extract_if(.., is_remote).collect(),
            };
            if !remote_rows.parts.is_empty() {
                parts.extend_from_slice(&self.copy_to_coordinator(&remote_rows)?.parts);
            }
            copies.insert(input.index, input.clone());
        }
        Ok(())
    }

    /// Passes the inline parts of `relation` to `sink`, and runs `Copy` for the others.
    pub fn copy_parts(
        &mut self,
        relation: &Relation,
        max_inline_bytes: usize,
        sink: &mut OutputSink<'_>,
    ) -> Result<()> {
        let (stored_parts, inline_parts): (Vec<_>, Vec<_>) =
            (relation.parts.iter().cloned()).partition(|part| part.get_address().is_some());
        for part in inline_parts {
            let grouping_index = 0;
            sink(FragmentOutput {
                grouping_index,
                part,
            })?;
        }
        let fragment = Fragment {
            plan: Arc::new(Plan::Append(Vec::new())),
            inputs: Vec::new(),
            mode: Mode::Copy,
            max_inline_bytes,
            is_output_local: false,
        };
        let tasks = self.split_source(&fragment, 0, stored_parts, TaskNode::Coordinator);
        self.runner.run_tasks(&tasks, sink)
    }
}
