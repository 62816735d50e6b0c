//! Joins with a build side that exceeds the memory, in one *pass* for each range of an integer key.
//!
//! Each pass scans the probe side again, with a filter on the key. That costs far less than storing
//! all probe rows in partitions, and zone maps skip the other ranges of a primary key.

use std::rc::Rc;

use lakeshared_expression::value::is_integer;
use lakeshared_plan::ComparisonOperator::{GreaterOrEqual, Less};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{DataType, JoinKind, Plan};

use super::joins::{Join, JoinColumns};
use super::lowering::{Coordinator, list_plan_types};
use super::stage::{Branch, Relation, group_parts};
use crate::Result;
use crate::exchange::{KeyRanges, Partitioning};

/// Limits the branches of a stage, each of which repeats a scan and builds its other join tables.
const MAX_BRANCH_COUNT: usize = 16;
/// The build side is split into more ranges than passes, so that skewed keys can be balanced.
const RANGES_PER_PASS: usize = 4;

/// The keys from `start` up to, but excluding, `end`. Without a `start`, it includes NULL.
#[derive(Clone, Copy, Default)]
struct PassKeys {
    start: Option<i64>,
    end: Option<i64>,
}

impl PassKeys {
    fn build_predicates(self, column_index: usize, keeps_nulls: bool) -> Vec<Expression> {
        let key = Column(column_index);
        let compare = |operator, limit| {
            (key.clone()).compare_with(operator, Expression::from_word(DataType::Int8, limit))
        };
        let lower_limit = self.start.map(|start| compare(GreaterOrEqual, start));
        let upper_limit = self.end.map(|end| match self.start {
            None if keeps_nulls => {
                let is_null = Expression::IsNull(key.clone().into());
                Expression::Or(vec![compare(Less, end), is_null])
            }
            _ => compare(Less, end),
        });
        lower_limit.into_iter().chain(upper_limit).collect()
    }
}

/// Filters each scan of `plan` by `build_predicates` of the scanned column that becomes the output
/// at `column_index`. Returns `None` if that output is computed.
fn filter_scans(
    plan: &mut Plan,
    column_index: usize,
    build_predicates: &impl Fn(usize) -> Vec<Expression>,
) -> Option<()> {
    match plan {
        Plan::Scan(_) => *plan = plan.clone().add_filter(build_predicates(column_index)),
        Plan::Filter { input, predicates } if matches!(**input, Plan::Scan(_)) => {
            predicates.splice(0..0, build_predicates(column_index));
        }
        Plan::Filter { input, .. } => filter_scans(input, column_index, build_predicates)?,
        Plan::Project { input, expressions } => match expressions[column_index] {
            Column(index) => filter_scans(input, index, build_predicates)?,
            _ => return None,
        },
        Plan::Append(inputs) => (inputs.iter_mut())
            .try_for_each(|input| filter_scans(input, column_index, build_predicates))?,
        Plan::HashJoin { kind, probe, .. } => {
            if *kind == JoinKind::RightSemi || column_index >= list_plan_types(probe).ok()?.len() {
                return None;
            }
            filter_scans(probe, column_index, build_predicates)?
        }
        _ => return None,
    }
    Some(())
}

/// Returns the rows of the probe `branches` of `join` that belong to the pass for `keys`.
fn filter_branches(join: Join<'_>, branches: &[Branch], keys: PassKeys) -> Option<Vec<Branch>> {
    let &(Column(column_index), _) = join.keys.first()? else {
        return None;
    };
    let keeps_nulls = matches!(join.kind, JoinKind::Left | JoinKind::Anti | JoinKind::Mark);
    let build_predicates = |index| keys.build_predicates(index, keeps_nulls);
    let filter_branch = |mut branch: Branch| {
        filter_scans(&mut branch.plan, column_index, &build_predicates).map(|()| branch)
    };
    branches.iter().cloned().map(filter_branch).collect()
}

impl Coordinator<'_> {
    /// Returns the branches of all passes, or `None` unless the first key of `join` is a scanned
    /// integer whose ranges split `build_rows` into a few tables of at most `max_table_bytes`.
    pub fn join_in_passes(
        &mut self,
        (join, columns): (Join<'_>, &JoinColumns),
        build_rows: &Rc<Relation>,
        branches: &[Branch],
        max_table_bytes: usize,
    ) -> Result<Option<Vec<Branch>>> {
        let Some(&(_, Column(key_index))) = join.keys.first() else {
            return Ok(None);
        };
        let min_pass_count = (join.estimate_table_bytes(build_rows)).div_ceil(max_table_bytes + 1);
        let Some(bounds) = build_rows.get_bounds(key_index).filter(|_| {
            is_integer(build_rows.types[key_index])
                && min_pass_count * branches.len().max(1) <= MAX_BRANCH_COUNT
                && filter_branches(join, branches, PassKeys::default()).is_some()
        }) else {
            return Ok(None);
        };
        let (ranges, partition_count) =
            KeyRanges::split_bounds(bounds, min_pass_count * RANGES_PER_PASS);
        let partitioning = Partitioning {
            ranges: Some(ranges),
            ..Partitioning::from_hash(vec![Column(key_index)], partition_count)
        };
        let (source, types) = ([self.read_relation(build_rows.clone())], &build_rows.types);
        let rows = self.write_branches(&source, types, &columns.build, Some(partitioning))?;

        let mut passes: Vec<(PassKeys, Relation)> = Vec::new();
        let (mut keys, mut pass_rows) = (PassKeys::default(), Relation::new(types));
        for (index, parts) in group_parts(&rows.parts, |part| part.partition_index) {
            let previous_rows = pass_rows.clone();
            pass_rows.parts.extend_from_slice(&parts);
            if join.estimate_table_bytes(&pass_rows) > max_table_bytes {
                keys.end = Some(ranges.get_first_key(index));
                passes.push((keys, previous_rows));
                (keys.start, pass_rows.parts) = (keys.end.take(), parts);
                if join.estimate_table_bytes(&pass_rows) > max_table_bytes {
                    return Ok(None);
                }
            }
        }
        passes.push((keys, pass_rows));
        let mut pass_branches = Vec::new();
        for (keys, rows) in passes {
            let branches = filter_branches(join, branches, keys).expect("the key is scanned");
            pass_branches.extend(self.add_join((join, columns), Rc::new(rows), None, branches));
        }
        Ok(Some(pass_branches))
    }
}
