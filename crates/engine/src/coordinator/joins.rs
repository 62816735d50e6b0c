//! Chooses between sending a build side to every node and partitioning both inputs.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::Value;
use lakeshared_plan::{Expression, JoinKind, Plan};

use super::lowering::{Coordinator, list_plan_types, mark_columns};
use super::rewrite::create_count;
use super::stage::{Branch, Build, Relation};
use crate::Result;
use crate::error::create_invalid_plan_error;
use crate::exchange::Partitioning;
use crate::fragment::{Input, Mode};
use crate::join::estimate_table_bytes;

/// Partitioning, sending and joining a row costs about this many times as much as receiving and
/// indexing a row of a broadcast.
const PARTITIONING_COST_FACTOR: usize = 2;

#[derive(Clone, Copy)]
pub struct Join<'p> {
    pub kind: JoinKind,
    pub probe: &'p Plan,
    pub build: &'p Plan,
    pub keys: &'p [(Expression, Expression)],
    pub conditions: &'p [Expression],
}

/// The columns of a join's inputs that the join or later operators read.
pub struct JoinColumns {
    pub probe: Vec<bool>,
    pub build: Vec<bool>,
    /// Like `build`, without those that only the keys read.
    payload: Vec<bool>,
}

impl Join<'_> {
    pub fn to_plan(self) -> Plan {
        Plan::HashJoin {
            kind: self.kind,
            probe: Box::new(self.probe.clone()),
            build: Box::new(self.build.clone()),
            keys: self.keys.to_vec(),
            conditions: self.conditions.to_vec(),
        }
    }

    pub fn split_keys(self) -> (Vec<Expression>, Vec<Expression>) {
        self.keys.iter().cloned().unzip()
    }

    /// `used_columns` refers to the join's output.
    fn find_used_columns(self, used_columns: &[bool]) -> Result<JoinColumns> {
        use JoinKind::*;
        let build_width = list_plan_types(self.build)?.len();
        let has_mark = matches!(self.kind, InnerFirstMark | Mark | NullAwareMark);
        let used_columns = &used_columns[..used_columns.len() - usize::from(has_mark)];
        let (probe, build) = match self.kind {
            Inner | InnerFirstMark | Left | Right | Full => {
                let (probe, build) = used_columns.split_at(used_columns.len() - build_width);
                (probe.to_vec(), build.to_vec())
            }
            Semi | Anti | Mark | NullAwareMark => (used_columns.to_vec(), vec![false; build_width]),
            RightSemi | RightAnti => {
                let probe_width = list_plan_types(self.probe)?.len();
                (vec![false; probe_width], used_columns.to_vec())
            }
        };
        let mut probe = [probe, build].concat();
        mark_columns(&mut probe, self.conditions);
        let payload = probe.split_off(probe.len() - build_width);
        let mut build = payload.clone();
        mark_columns(&mut probe, self.keys.iter().map(|(key, _)| key));
        mark_columns(&mut build, self.keys.iter().map(|(_, key)| key));
        Ok(JoinColumns {
            probe,
            build,
            payload,
        })
    }
}

impl Coordinator<'_> {
    pub fn lower_join(&mut self, plan: &Plan, used_columns: &[bool]) -> Result<Vec<Branch>> {
        let &Plan::HashJoin {
            kind,
            ref probe,
            ref build,
            ref keys,
            ref conditions,
        } = plan
        else {
            return Err(create_invalid_plan_error("the operator is not a join"));
        };
        let join = Join {
            kind,
            probe,
            build,
            keys,
            conditions,
        };
        let columns = join.find_used_columns(used_columns)?;
        let build_rows = self.materialize_plan(build, &columns.build)?;
        if let Some(plan) = self.rewrite_join(join, &build_rows)? {
            return self.lower_plan(&plan, used_columns);
        }
        let branches = self.lower_plan(probe, &columns.probe)?;
        self.attach_build_side(join, &columns, build_rows, branches)
    }

    /// Lowers `join` without a rewrite. A `RightSemi` join then outputs a build row at least once if
    /// it has a match, instead of exactly once.
    pub fn lower_local_join(
        &mut self,
        join: Join<'_>,
        used_columns: &[bool],
    ) -> Result<Vec<Branch>> {
        let columns = join.find_used_columns(used_columns)?;
        let build_rows = self.materialize_plan(join.build, &columns.build)?;
        let branches = self.lower_plan(join.probe, &columns.probe)?;
        self.attach_build_side(join, &columns, build_rows, branches)
    }

    fn attach_build_side(
        &mut self,
        join: Join<'_>,
        columns: &JoinColumns,
        mut build_rows: Rc<Relation>,
        mut branches: Vec<Branch>,
    ) -> Result<Vec<Branch>> {
        let row_count = build_rows.count_rows();
        let mut table_bytes =
            estimate_table_bytes(row_count, join.keys.len(), build_rows.count_bytes());
        let is_partitioned =
            !join.keys.is_empty() && self.should_partition(row_count, table_bytes, &branches)?;
        if is_partitioned {
            let partition_count = self.limits.count_partitions(table_bytes);
            let (probe_keys, build_keys) = join.split_keys();
            let partition_by = |keys| {
                Some(Partitioning {
                    keys,
                    partition_count,
                })
            };
            let (source, types) = ([self.read_relation(build_rows.clone())], &build_rows.types);
            build_rows =
                self.write_branches(&source, types, &columns.build, partition_by(build_keys))?;
            let types = list_plan_types(join.probe)?;
            let probe_rows =
                self.write_branches(&branches, &types, &columns.probe, partition_by(probe_keys))?;
            branches = vec![self.read_relation(probe_rows)];
            table_bytes /= partition_count;
        }
        let build = Build {
            input: Arc::new(Input {
                index: self.relations.len(),
                parts: build_rows.parts.clone(),
                used_columns: columns.payload.clone(),
            }),
            is_partitioned,
            table_bytes,
        };
        let build_plan = self.read_relation(build_rows).plan;
        let add_join = |mut branch: Branch| {
            branch.builds.push(build.clone());
            branch.add_operator(|probe| Plan::HashJoin {
                kind: join.kind,
                probe,
                build: Box::new(build_plan.clone()),
                keys: join.keys.to_vec(),
                conditions: join.conditions.to_vec(),
            })
        };
        Ok(branches.into_iter().map(add_join).collect())
    }

    fn should_partition(
        &mut self,
        build_row_count: usize,
        table_bytes: usize,
        probe_branches: &[Branch],
    ) -> Result<bool> {
        let exceeds_memory = |branch: &Branch| {
            let other_bytes: usize = branch.builds.iter().map(|build| build.table_bytes).sum();
            other_bytes + table_bytes > self.limits.get_table_bytes()
        };
        if probe_branches.iter().any(exceeds_memory) {
            return Ok(true);
        }
        if !self.limits.can_gain_by_partitioning(build_row_count) {
            return Ok(false);
        }
        let mut row_count = build_row_count;
        for branch in probe_branches {
            row_count += self.count_source_rows(branch)?;
        }
        Ok(row_count * PARTITIONING_COST_FACTOR < build_row_count * self.limits.node_count)
    }

    /// Returns the number of rows that enter the first join of `branch`.
    fn count_source_rows(&mut self, branch: &Branch) -> Result<usize> {
        if let Some(index) = branch.source {
            return Ok(self.relations[index].count_rows());
        }
        let count_branch = Branch {
            plan: Plan::Aggregate {
                input: Box::new(
                    find_first_probe(&branch.plan)
                        .unwrap_or(&branch.plan)
                        .clone(),
                ),
                keys: Vec::new(),
                aggregates: vec![create_count(None)],
            },
            source: None,
            builds: Vec::new(),
        };
        let mut row_count = 0;
        self.run_branch(&count_branch, Mode::Execute, usize::MAX, &mut |output| {
            let chunk = output.part.get_chunk()?;
            for column in &chunk.columns {
                for row in 0..chunk.row_count {
                    if let Value::Word(count) = column.get_value(row) {
                        row_count += count as usize;
                    }
                }
            }
            Ok(())
        })?;
        Ok(row_count)
    }
}

/// Returns the probe input of the lowest join of a branch's `plan`.
fn find_first_probe(plan: &Plan) -> Option<&Plan> {
    match plan {
        Plan::HashJoin { probe, .. } => find_first_probe(probe).or(Some(probe)),
        Plan::Filter { input, .. } | Plan::Project { input, .. } => find_first_probe(input),
        _ => None,
    }
}
