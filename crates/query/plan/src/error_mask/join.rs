//! Joins. A pair whose condition fails may be a match, and a key that fails may match any row that
//! has the join's other keys.

use super::rows::{
    MaskedRows, build_raising_condition, catch_error, coalesce_errors, ignore_error, pass_on_error,
};
use super::{Exclusion, MaskScope, build_absent_error};
use crate::AggregateFunction::Min;
use crate::Expression::{self, Column};
use crate::JoinKind::{self, *};
use crate::{Aggregate, Plan};

/// One input of a join.
#[derive(Clone)]
struct Side {
    rows: MaskedRows,
    /// Over the output of `rows.plan`.
    keys: Vec<Expression>,
}

impl MaskScope {
    pub(super) fn mask_join(self, plan: &Plan, exclusion: Exclusion) -> Option<MaskedRows> {
        let Plan::HashJoin {
            kind,
            probe,
            build,
            keys,
            conditions,
        } = plan
        else {
            unreachable!("the caller passes a join")
        };
        let (probe_keys, build_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        let (searched_plan, searched_keys) = match kind.is_streaming() {
            true => (build, &build_keys),
            false => (probe, &probe_keys),
        };
        let is_unique = searched_plan.is_unique_key(searched_keys);
        let probe = Side::new(self.mask_plan(probe, Exclusion::Join)?, &probe_keys);
        let build = match self {
            MaskScope::StreamingOperators => Side::from_unmasked_plan(build, build_keys),
            MaskScope::AllOperators => {
                Side::new(self.mask_plan(build, Exclusion::Join)?, &build_keys)
            }
        };
        // Without keys, a mask would test all pairs before it reports a missing value.
        let raises_errors = self == MaskScope::StreamingOperators
            && ((keys.is_empty() && conditions.iter().any(Expression::has_missing_value))
                || (exclusion == Exclusion::None
                    && matches!(kind, Inner | Left | Right)
                    && probe.rows.row_error.is_none()));
        let searched_side = if kind.is_streaming() { &build } else { &probe };
        let is_unique = is_unique
            && !(searched_side.rows.row_error.is_some() && may_repeat_rows(searched_plan));
        let has_known_matches = searched_side.rows.row_error.is_none()
            && (raises_errors || !can_match_fail(&probe, &build, conditions));
        Some(match kind {
            Full if !(has_known_matches && build.rows.row_error.is_none()) => {
                self.mask_full_join(probe, build, conditions)
            }
            _ if has_known_matches => {
                join_sides(*kind, probe, &build, |pairs| pairs.read_all(conditions))
            }
            Right | RightSemi | RightAnti => {
                self.mask_swapped_join(*kind, probe, build, conditions, is_unique)
            }
            _ => self.mask_matches(*kind, probe, build, conditions, is_unique),
        })
    }

    /// `plan` is a full join. It tests all pairs before its first row, but can skip the probe rows
    /// without a match. So a pair raises the row error of its probe row, and other rows pass it on.
    pub(super) fn mask_unmatched_probe_rows(self, plan: &Plan) -> Option<MaskedRows> {
        let Plan::HashJoin {
            probe,
            build,
            keys,
            conditions,
            ..
        } = plan
        else {
            unreachable!("the caller passes a join")
        };
        let rows = self.mask_plan(probe, Exclusion::Join)?;
        if !rows.has_errors() {
            return Some(MaskedRows::new(plan.clone()));
        }
        let (probe_keys, build_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        // Only columns are NULL for a build row without a match.
        let probe = Side::new(rows.project_columns(), &probe_keys);
        let build = Side::from_unmasked_plan(build, build_keys);
        Some(join_sides(Full, probe, &build, |pairs| {
            let mut tests = pairs.read_all(conditions);
            tests.extend(pairs.row_error.clone().map(build_raising_condition));
            tests
        }))
    }

    /// Returns the rows of a left join, and then the build rows without a match.
    fn mask_full_join(self, probe: Side, build: Side, conditions: &[Expression]) -> MaskedRows {
        let pairs = self.mask_matches(Left, probe.clone(), build.clone(), conditions, false);
        // A join with no rows gives NULL values of the probe columns' types.
        let no_rows = (probe.clone().add_filter(Expression::from_boolean(false))).rows;
        let no_rows = MaskedRows::new(no_rows.plan.add_projection(no_rows.values));
        let unmatched_rows = self.mask_swapped_join(RightAnti, probe, build, conditions, false);
        let build_width = unmatched_rows.values.len();
        let [unmatched_rows, no_rows] = [unmatched_rows, no_rows].map(|rows| Side::new(rows, &[]));
        let mut rows = join_sides(Left, unmatched_rows, &no_rows, |_| Vec::new());
        rows.values.rotate_left(build_width);
        rows.value_errors.rotate_left(build_width);
        MaskedRows::concatenate(vec![pairs, rows])
    }

    fn mask_swapped_join(
        self,
        kind: JoinKind,
        probe: Side,
        build: Side,
        conditions: &[Expression],
        is_unique: bool,
    ) -> MaskedRows {
        let [probe_width, build_width] = [&probe, &build].map(|side| side.rows.values.len());
        let swap_column = |index| Column((index + build_width) % (probe_width + build_width));
        let conditions = conditions.iter().cloned();
        let conditions = Vec::from_iter(conditions.map(|node| node.replace_columns(&swap_column)));
        let swapped_kind = match kind {
            RightSemi => Semi,
            RightAnti => Anti,
            _ => Left,
        };
        let mut rows = self.mask_matches(swapped_kind, build, probe, &conditions, is_unique);
        rows.values.rotate_left(build_width);
        rows.value_errors.rotate_left(build_width);
        rows
    }

    /// With `is_unique`, a probe row has at most one match.
    fn mask_matches(
        self,
        kind: JoinKind,
        mut probe: Side,
        mut build: Side,
        conditions: &[Expression],
        is_unique: bool,
    ) -> MaskedRows {
        let key_error = self.catch_key_errors(kind, &mut probe, &mut build);
        if !matches!(kind, Inner | Left) {
            return mask_existence_test(kind, probe, build, conditions, key_error, is_unique);
        }
        let pair_kind = if key_error.is_some() { Left } else { kind };
        let probe_width = probe.rows.values.len();
        let (mut rows, is_match, pair_error) =
            join_possible_pairs(pair_kind, probe, build, conditions, |_| Vec::new());
        if let (Inner, Some(error)) = (kind, key_error.clone()) {
            let is_kept = Expression::Or(vec![is_match, error.test_not_null()]);
            rows.plan = rows.plan.add_filter(vec![is_kept]);
        }
        let error = coalesce_errors([key_error.clone(), pair_error]);
        // If a pair of a left join is no match, its probe row can get NULL values instead.
        let build_error = if kind == Left { &error } else { &key_error };
        for value_error in &mut rows.value_errors[probe_width..] {
            *value_error = coalesce_errors([build_error.clone(), value_error.take()]);
        }
        rows.add_row_error(error.filter(|_| kind == Inner || !is_unique));
        rows
    }

    /// Replaces the keys that fail by NULL. Returns the error of each probe row that then can lack
    /// a match.
    fn catch_key_errors(
        self,
        kind: JoinKind,
        probe: &mut Side,
        build: &mut Side,
    ) -> Option<Expression> {
        let key_pairs = (probe.keys.iter().cloned()).zip(build.keys.iter().cloned());
        // A NULL key of `NOT IN` is a possible match, so it excludes no row.
        let (known_probe_keys, known_build_keys): (Vec<_>, Vec<_>) = key_pairs
            .filter(|(left, right)| !(left.can_fail() || right.can_fail() || kind == NullAwareMark))
            .unzip();
        let [mut error, mut build_error] = [&mut *probe, &mut *build].map(|side| {
            let error = coalesce_errors(side.keys.iter().map(catch_error));
            side.keys = side.keys.iter().map(ignore_error).collect();
            error
        });
        if kind == NullAwareMark {
            build_error = coalesce_errors([build.rows.row_error.clone(), build_error]);
        }
        // For a streaming join, the summary would delay each query whose probe key can fail.
        if build_error.is_some() || (error.is_some() && self == MaskScope::AllOperators) {
            let key_count = known_build_keys.len();
            let mut build_rows = build.rows.plan.clone();
            if let (None, Some(build_error), 1..) = (&error, &build_error, key_count) {
                build_rows = build_rows.add_filter(vec![build_error.clone().test_not_null()]);
            }
            let arguments = [
                Expression::from_boolean(true),
                build_error.unwrap_or_else(build_absent_error),
            ];
            let calls = arguments.map(|argument| Aggregate::new(Min, Some(argument)));
            let summary = build_rows.add_aggregation(known_build_keys, calls.into());
            let [has_rows, build_error] =
                [0, 1].map(|offset| Column(probe.rows.plan.count_columns() + key_count + offset));
            probe.rows.plan = Plan::HashJoin {
                kind: if key_count == 0 { Inner } else { Left },
                probe: Box::new(probe.rows.plan.clone()),
                build: Box::new(summary),
                keys: (known_probe_keys.into_iter().zip((0..).map(Column))).collect(),
                conditions: Vec::new(),
            };
            let probe_error = error.map(|error| error.guard_with(has_rows, build_absent_error()));
            error = coalesce_errors([probe_error, Some(build_error)]);
        }
        error.map(|error| probe.rows.append_column(error))
    }
}

impl Side {
    /// `plan` also computes the keys that can fail, so their errors precede the join's first row.
    fn from_unmasked_plan(plan: &Plan, mut keys: Vec<Expression>) -> Side {
        let mut rows = MaskedRows::new(plan.clone());
        for key in keys.iter_mut().filter(|key| key.can_fail()) {
            *key = rows.append_column(key.clone());
        }
        Side { rows, keys }
    }

    fn new(rows: MaskedRows, keys: &[Expression]) -> Side {
        let keys = rows.read_all(keys);
        Side { rows, keys }
    }

    fn add_filter(mut self, predicate: Expression) -> Side {
        self.rows.plan = self.rows.plan.add_filter(vec![predicate]);
        self
    }
}

/// Tells whether a mask can repeat a row of `plan` that has a unique key, as [`mask_existence_test`] does.
fn may_repeat_rows(plan: &Plan) -> bool {
    match plan {
        Plan::HashJoin { conditions, .. } if !conditions.is_empty() => true,
        Plan::Aggregate { .. } | Plan::TopN { .. } | Plan::Window { .. } => false,
        _ => plan.list_inputs().into_iter().any(may_repeat_rows),
    }
}

/// Returns the expressions for a pair of rows, with the plan of `probe`.
fn pair_rows(mut probe: MaskedRows, build: &MaskedRows) -> MaskedRows {
    let offset = probe.plan.count_columns();
    let shift = |node: &Expression| {
        node.clone()
            .replace_columns(&|index| Column(index + offset))
    };
    probe.values.extend(build.values.iter().map(shift));
    let errors = build.value_errors.iter();
    (probe.value_errors).extend(errors.map(|error| error.as_ref().map(shift)));
    probe.add_row_error(build.row_error.as_ref().map(shift));
    probe
}

fn can_match_fail(probe: &Side, build: &Side, conditions: &[Expression]) -> bool {
    let conditions = pair_rows(probe.rows.clone(), &build.rows).read_all(conditions);
    (conditions.iter().chain(&probe.keys).chain(&build.keys)).any(Expression::can_fail)
}

/// Passes on the errors of the inputs whose columns the join outputs.
fn join_sides(
    kind: JoinKind,
    probe: Side,
    build: &Side,
    list_conditions: impl FnOnce(&MaskedRows) -> Vec<Expression>,
) -> MaskedRows {
    let pairs = pair_rows(probe.rows.clone(), &build.rows);
    let plan = Plan::HashJoin {
        kind,
        probe: Box::new(probe.rows.plan.clone()),
        build: Box::new(build.rows.plan.clone()),
        keys: probe.keys.into_iter().zip(build.keys.clone()).collect(),
        conditions: list_conditions(&pairs),
    };
    let mut rows = match kind {
        Inner | Left | Right | Full | InnerFirstMark => pairs,
        Semi | Anti | Mark | NullAwareMark => probe.rows,
        RightSemi | RightAnti => build.rows.clone(),
    };
    if matches!(kind, Mark | NullAwareMark | InnerFirstMark) {
        rows.values.push(Column(plan.count_columns() - 1));
        rows.value_errors.push(None);
    }
    MaskedRows { plan, ..rows }
}

/// Returns the pairs that may match with the row error of `probe`, a column that is NULL in the other
/// rows of a left join, and the error that makes a match uncertain. `list_further_conditions` gets
/// that error.
fn join_possible_pairs(
    kind: JoinKind,
    mut probe: Side,
    mut build: Side,
    conditions: &[Expression],
    list_further_conditions: impl FnOnce(Option<Expression>) -> Vec<Expression>,
) -> (MaskedRows, Expression, Option<Expression>) {
    let (probe_error, mut pair_error) = (probe.rows.row_error.take(), None);
    build.rows.append_column(Expression::from_boolean(true));
    let mut rows = join_sides(kind, probe, &build, |pairs| {
        let conditions = pairs.read_all(conditions);
        let errors = conditions.iter().map(catch_error);
        pair_error = coalesce_errors([pairs.row_error.clone()].into_iter().chain(errors));
        let tests = conditions.iter().map(pass_on_error);
        tests
            .chain(list_further_conditions(pair_error.clone()))
            .collect()
    });
    rows.row_error = probe_error;
    let is_match = Column(rows.plan.count_columns() - 1);
    let pair_error = pair_error
        .map(|error| rows.append_column(error.guard_with(is_match.clone(), build_absent_error())));
    (rows, is_match, pair_error)
}

/// A first join finds the certain matches, which win over all errors. A second one finds the others.
fn mask_existence_test(
    kind: JoinKind,
    probe: Side,
    mut build: Side,
    conditions: &[Expression],
    key_error: Option<Expression>,
    is_unique: bool,
) -> MaskedRows {
    let can_condition_fail = can_match_fail(&probe, &build, conditions);
    let certain_rows = match build.rows.row_error.clone() {
        Some(error) => build
            .clone()
            .add_filter(Expression::IsNull(Box::new(error))),
        None => build.clone(),
    };
    let mark_kind = if kind == NullAwareMark { kind } else { Mark };
    let (keys, probe_width) = (probe.keys.clone(), probe.rows.values.len());
    let rows = join_sides(mark_kind, probe, &certain_rows, |pairs| {
        pairs
            .read_all(conditions)
            .iter()
            .map(ignore_error)
            .collect()
    });
    let mut probe = Side { rows, keys };
    let mark = probe.rows.values.remove(probe_width);
    probe.rows.value_errors.truncate(probe_width);
    let is_unmatched = Expression::Not(Box::new(mark.clone()));
    let (mut rows, pair_error) = match build.rows.row_error.clone() {
        _ if kind == NullAwareMark => (probe.rows, None),
        None if !can_condition_fail => (probe.rows, None),
        Some(error) if conditions.is_empty() => join_errors_by_key(probe, build, error),
        _ => {
            // As a key, this saves all pairs of a row that has a certain match.
            probe.keys.push(is_unmatched.clone());
            build.keys.push(Expression::from_boolean(true));
            let (mut rows, _, error) =
                join_possible_pairs(Left, probe, build, conditions, |error| {
                    Vec::from_iter(error.map(Expression::test_not_null))
                });
            // The join repeats a probe row for each of its errors.
            rows.add_row_error(error.clone().filter(|_| !is_unique));
            (rows, error)
        }
    };
    rows.values.truncate(probe_width);
    rows.value_errors.truncate(probe_width);
    let error = coalesce_errors([key_error, pair_error])
        .map(|error| rows.append_column(build_absent_error().guard_with(mark.clone(), error)));
    let is_kept = match kind {
        Anti => is_unmatched,
        Semi => {
            let has_error = error.clone().map(Expression::test_not_null);
            Expression::Or(has_error.into_iter().chain([mark]).collect())
        }
        _ => {
            rows.values.push(mark);
            rows.value_errors.push(error);
            return rows;
        }
    };
    rows.add_row_error(error);
    rows.add_operator(|input| input.add_filter(vec![is_kept]))
}

/// Returns the probe rows, and one `error` of the build rows with their keys.
fn join_errors_by_key(
    probe: Side,
    build: Side,
    error: Expression,
) -> (MaskedRows, Option<Expression>) {
    let Side { rows, keys } = build.add_filter(error.clone().test_not_null());
    let key_columns = Vec::from_iter((0..keys.len()).map(Column));
    let errors = (rows.plan).add_aggregation(keys, vec![Aggregate::new(Min, Some(error))]);
    let errors = Side::new(MaskedRows::new(errors), &key_columns);
    let mut rows = join_sides(Left, probe, &errors, |_| Vec::new());
    let error = rows.values.pop();
    (rows, error)
}
