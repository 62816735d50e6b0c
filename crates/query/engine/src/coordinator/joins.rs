//! Chooses between sending a build side to every node, several passes, and partitioning both inputs.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::Value;
use lakeshared_expression::error::create_invalid_plan_error;
use lakeshared_expression::value::is_integer;
use lakeshared_plan::{Expression, JoinKind, Plan};

use super::lowering::{Coordinator, list_plan_types, mark_columns};
use super::rewrite::create_count;
use super::stage::{Branch, Build, Relation};
use crate::Result;
use crate::exchange::Partitioning;
use crate::fragment::{Input, Mode};
use crate::join::{estimate_key_set_bytes, estimate_ranked_bytes, estimate_sort_bytes};

/// Partitioning, sending and joining a row costs about this many times as much as receiving and
/// indexing a row of a broadcast.
const PARTITIONING_COST_FACTOR: usize = 2;

/// A right or full join reads its probe side twice, so `n` nested ones read it `2^n` times. The result
/// of this many is materialized for the next one.
const MAX_NESTED_REWRITE_COUNT: usize = 2;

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

    /// Returns the peak memory of the join's table, including `build_rows`.
    pub fn estimate_table_bytes(self, build_rows: &Relation) -> usize {
        (self.estimate_dense_bytes(build_rows))
            .unwrap_or(usize::MAX)
            .min(self.estimate_hashed_bytes(build_rows))
    }

    fn estimate_hashed_bytes(self, build_rows: &Relation) -> usize {
        estimate_sort_bytes(build_rows.count_rows(), self.keys.len()) + 2 * build_rows.count_bytes()
    }

    /// Returns `None` unless the join's only key is a column of dense integers.
    fn estimate_dense_bytes(self, build_rows: &Relation) -> Option<usize> {
        let &[(_, Expression::Column(index))] = self.keys else {
            return None;
        };
        let bounds =
            (build_rows.get_bounds(index)).filter(|_| is_integer(build_rows.types[index]))?;
        let (row_count, byte_count) = (build_rows.count_rows(), build_rows.count_bytes());
        let index_bytes = estimate_ranked_bytes(bounds, row_count)?;
        Some(match (self.kind, self.conditions) {
            (JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, []) => {
                estimate_key_set_bytes(bounds, row_count).unwrap_or(index_bytes) + byte_count
            }
            _ => index_bytes + 2 * byte_count,
        })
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
        let nested_count = count_nested_rewrites(probe);
        let mut materialized_probe = None;
        if reads_probe_twice(kind)
            && nested_count > 0
            && nested_count.is_multiple_of(MAX_NESTED_REWRITE_COUNT)
        {
            let probe_rows = self.materialize_plan(probe, &columns.probe)?;
            materialized_probe = Some(self.read_relation(probe_rows).plan);
        }
        let probe = materialized_probe.as_ref().unwrap_or(probe);
        let join = Join { probe, ..join };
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
        build_rows: Rc<Relation>,
        branches: Vec<Branch>,
    ) -> Result<Vec<Branch>> {
        let sum_table_bytes =
            |branch: &Branch| branch.builds.iter().map(|build| build.table_bytes).sum();
        let other_bytes = branches.iter().map(sum_table_bytes).max();
        let max_table_bytes =
            (self.limits.get_table_bytes()).saturating_sub(other_bytes.unwrap_or(0));
        let is_divisible = !join.keys.is_empty() && !branches.is_empty();
        if !(is_divisible && self.gains_by_partitioning(build_rows.count_rows(), &branches)?) {
            if !is_divisible || join.estimate_table_bytes(&build_rows) <= max_table_bytes {
                return Ok(self.add_join((join, columns), build_rows, None, branches));
            }
            if let Some(branches) =
                self.join_in_passes((join, columns), &build_rows, &branches, max_table_bytes)?
            {
                return Ok(branches);
            }
        }
        // The keys of a partition can be too sparse for ranks.
        let partition_count =
            (self.limits).count_partitions(join.estimate_hashed_bytes(&build_rows));
        let (probe_keys, build_keys) = join.split_keys();
        let partition_by = |keys| Some(Partitioning::from_hash(keys, partition_count));
        let (source, types) = ([self.read_relation(build_rows.clone())], &build_rows.types);
        let build_rows =
            self.write_branches(&source, types, &columns.build, partition_by(build_keys))?;
        let types = list_plan_types(join.probe)?;
        let probe_rows =
            self.write_branches(&branches, &types, &columns.probe, partition_by(probe_keys))?;
        let branches = vec![self.read_relation(probe_rows)];
        Ok(self.add_join((join, columns), build_rows, Some(partition_count), branches))
    }

    /// With a `partition_count`, `build_rows` are partitioned like the source of `branches`.
    pub fn add_join(
        &mut self,
        (join, columns): (Join<'_>, &JoinColumns),
        build_rows: Rc<Relation>,
        partition_count: Option<usize>,
        branches: Vec<Branch>,
    ) -> Vec<Branch> {
        let build = Build {
            input: Arc::new(Input {
                index: self.relations.len(),
                parts: build_rows.parts.clone(),
                used_columns: columns.payload.clone(),
                table_cache: Default::default(),
            }),
            is_partitioned: partition_count.is_some(),
            table_bytes: match partition_count {
                Some(count) => join.estimate_hashed_bytes(&build_rows) / count,
                None => join.estimate_table_bytes(&build_rows),
            },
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
        branches.into_iter().map(add_join).collect()
    }

    fn gains_by_partitioning(
        &mut self,
        build_row_count: usize,
        probe_branches: &[Branch],
    ) -> Result<bool> {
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

fn reads_probe_twice(kind: JoinKind) -> bool {
    matches!(kind, JoinKind::Right | JoinKind::Full)
}

/// Returns the largest number of right and full joins on a path through the probe sides of `plan`.
fn count_nested_rewrites(plan: &Plan) -> usize {
    match plan {
        Plan::HashJoin { kind, probe, .. } => {
            usize::from(reads_probe_twice(*kind)) + count_nested_rewrites(probe)
        }
        _ => (plan.list_inputs().into_iter().map(count_nested_rewrites))
            .max()
            .unwrap_or(0),
    }
}
