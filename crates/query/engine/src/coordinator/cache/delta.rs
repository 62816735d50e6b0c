//! Derives the changes of a plan's rows from those of its tables.
//!
//! No rule reads a table at the base LSN. Where one needs old rows, it takes the current rows of the
//! affected keys and undoes their changes.

use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ChangeSelection, JoinKind, Plan, ScanColumn, TableScan};
use lakeshared_types::Lsn;

use super::create_refusal;
use super::definition::list_linear_sides;
use super::key_selection::KeyRows;
use super::lifting::{estimate_scanned_rows, estimate_value_count};
use super::signs::{
    add_sign, count_value_columns, create_sign_column, invert_signs, join_signed_rows,
    move_sign_to_end, split_by_sign,
};
use super::store::CachePolicy;
use crate::Result;
use crate::chunk::{Chunk, count_rows};
use crate::coordinator::inspection::list_columns;
use crate::coordinator::joins::Join;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::coordinator::stage::Relation;
use crate::row_difference::remove_common_rows;

const TOO_MANY_ROWS: &str = "the changes affect too many rows";
const HIDDEN_ROWS: &str = "the changes could affect hidden rows";

/// Plans of [signed rows](super::signs). The base rows, plus the added and minus the removed ones, are
/// the current rows. A row can have both signs, even if no snapshot has it.
///
/// Two runs of a scan of changes can differ, so a rule stores a delta that it reads more than once.
pub type Delta = Vec<Plan>;

/// A delta with at least one row, which can be read repeatedly.
struct StoredDelta {
    rows: Plan,
    row_count: usize,
}

fn list_key_rows(deltas: &[(&Option<StoredDelta>, &[Expression])]) -> Result<KeyRows> {
    let mut key_rows = KeyRows::default();
    for (delta, keys) in deltas {
        if let Some(delta) = delta {
            key_rows.add_rows(&delta.rows, delta.row_count, keys)?;
        }
    }
    Ok(key_rows)
}

/// Applies `operator`, which must treat each row independently of the others.
fn map_rows(delta: Delta, operator: impl FnOnce(Plan) -> Plan) -> Delta {
    Vec::from_iter((!delta.is_empty()).then(|| operator(Plan::Append(delta))))
}

/// Tells whether `derive_delta` has a rule for the root of `plan`.
pub fn has_delta_rule(plan: &Plan) -> bool {
    match plan {
        Plan::HashJoin { kind, .. } => list_linear_sides(*kind).contains(&true),
        Plan::Scan(scan) => scan.changes.is_none(),
        Plan::Intermediate { .. } | Plan::RankFilter { .. } => false,
        _ => true,
    }
}

pub struct DeltaBuilder<'c, 'a> {
    pub coordinator: &'c mut Coordinator<'a>,
    pub base_lsn: Lsn,
    /// The limit on the changes of a table, and on the rows of a stored delta.
    pub max_row_count: usize,
    pub policy: CachePolicy,
    /// Forbids the rules that combine rows of different LSNs, or that move a filter by keys below
    /// other operators. Either can give a hidden row to the role's expressions.
    pub has_hidden_rows: bool,
}

impl DeltaBuilder<'_, '_> {
    /// Every operator of `plan` passes [`has_delta_rule`].
    pub fn derive_delta(&mut self, plan: &Plan) -> Result<Delta> {
        Ok(match plan {
            // A row version that came and went since the base LSN may never have been visible.
            Plan::Scan(scan) if self.has_hidden_rows => {
                match self.store_rows(vec![self.scan_changes(scan)])? {
                    Some(delta) if delta.row_count > self.policy.max_cancelled_row_count => {
                        return Err(create_refusal(TOO_MANY_ROWS));
                    }
                    delta => Vec::from_iter(delta.map(|delta| delta.rows)),
                }
            }
            Plan::Scan(scan) => vec![self.scan_changes(scan)],
            Plan::Values { .. } => Delta::new(),
            Plan::Append(inputs) => {
                let mut delta = Delta::new();
                for input in inputs {
                    delta.extend(self.derive_delta(input)?);
                }
                delta
            }
            Plan::Shared(input) | Plan::Sort { input, .. } => self.derive_delta(input)?,
            // Only a filter directly above a scan prunes it.
            Plan::Filter { input, predicates } => (self.derive_delta(input)?.into_iter())
                .map(|rows| rows.add_filter(predicates.clone()))
                .collect(),
            Plan::Project { input, expressions } => map_rows(self.derive_delta(input)?, |rows| {
                let sign = Column(count_value_columns(&rows));
                rows.add_projection(expressions.iter().cloned().chain([sign]))
            }),
            Plan::Unnest { input, unnest } => map_rows(self.derive_delta(input)?, |rows| {
                let sign_index = count_value_columns(&rows);
                let (input, unnest) = (Box::new(rows), unnest.clone());
                move_sign_to_end(Plan::Unnest { input, unnest }, sign_index)
            }),
            Plan::HashJoin {
                kind,
                probe,
                build,
                keys,
                conditions,
            } => self.derive_join_delta(Join {
                kind: *kind,
                probe,
                build,
                keys,
                conditions,
            })?,
            Plan::Aggregate { input, keys, .. } => self.recompute_groups(plan, input, keys)?,
            Plan::Window { input, window } => {
                let keys = list_columns(window.partition_columns.iter().copied());
                self.recompute_groups(plan, input, &keys)?
            }
            Plan::TopN { input, .. } => self.recompute_groups(plan, input, &[])?,
            Plan::Intermediate { .. } | Plan::RankFilter { .. } => {
                unreachable!("it has no delta rule")
            }
        })
    }

    /// Returns false only if `plan` has the same rows as at the base LSN. It reads no table, so a change
    /// of any input of a join, a window or an aggregation counts.
    pub fn may_have_changed(&mut self, plan: &Plan) -> Result<bool> {
        let is_row_wise = |plan: &Plan| {
            matches!(
                plan,
                Plan::Scan(_) | Plan::Filter { .. } | Plan::Project { .. } | Plan::Append(_)
            )
        };
        if plan.list_operators().all(is_row_wise) {
            return Ok(self.store_delta(plan)?.is_some());
        }
        for input in plan.list_inputs() {
            if self.may_have_changed(input)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn scan_changes(&self, scan: &TableScan) -> Plan {
        let mut scan = scan.clone();
        scan.changes = Some(ChangeSelection {
            base_lsn: self.base_lsn,
            max_row_count: self.max_row_count,
        });
        // The changes can have several versions of a row.
        for column in &mut scan.columns {
            (column.is_unique, column.is_not_null) = (false, false);
        }
        scan.columns.push(ScanColumn::describe_sign());
        Plan::Scan(scan)
    }

    /// With L for the linear side and O for the other one, the result is
    /// `join(delta L, old O) + join(L, O) - join(L, old O)`.
    fn derive_join_delta(&mut self, join: Join<'_>) -> Result<Delta> {
        let is_probe_linear = list_linear_sides(join.kind)[0];
        let (mut linear_keys, mut other_keys) = match join.kind {
            // A NULL key affects the rows of all keys.
            JoinKind::NullAwareMark => Default::default(),
            _ => join.split_keys(),
        };
        let (mut linear_side, mut other_side) = (join.probe, join.build);
        if !is_probe_linear {
            std::mem::swap(&mut linear_side, &mut other_side);
            std::mem::swap(&mut linear_keys, &mut other_keys);
        }
        // Both arguments have the linear side first.
        let join_rows = |mut inputs: [&Plan; 2], mut has_signs: [bool; 2]| {
            if !is_probe_linear {
                inputs.reverse();
                has_signs.reverse();
            }
            join_signed_rows(join, inputs, has_signs)
        };
        let other = self.store_delta(other_side)?;
        if other.is_none() && is_probe_linear && self.is_small(other_side) {
            let delta = self.derive_delta(linear_side)?;
            return Ok(map_rows(delta, |rows| {
                join_rows([&rows, other_side], [true, false])
            }));
        }
        let linear = self.store_delta(linear_side)?;
        if self.has_hidden_rows && (linear.is_some() || other.is_some()) {
            return Err(create_refusal(HIDDEN_ROWS));
        }
        let (linear_changes, other_changes) =
            ((&linear, &linear_keys[..]), (&other, &other_keys[..]));
        let mut delta = Delta::new();
        if let Some(other) = other.as_ref().filter(|_| join.kind != JoinKind::Inner) {
            let rows =
                self.select_keys(linear_side, &linear_keys, &list_key_rows(&[other_changes])?)?;
            let key_rows = list_key_rows(&[linear_changes, other_changes])?;
            let [new_rows, old_rows] =
                self.restore_old_rows(other_side, &other_keys, &key_rows, other)?;
            delta.extend(linear.map(|linear| join_rows([&linear.rows, &old_rows], [true, false])));
            delta.push(add_sign(join_rows([&rows, &new_rows], [false; 2]), true));
            delta.push(add_sign(join_rows([&rows, &old_rows], [false; 2]), false));
            return Ok(delta);
        }
        if let Some(linear) = &linear {
            let rows =
                self.select_keys(other_side, &other_keys, &list_key_rows(&[linear_changes])?)?;
            delta.push(join_rows([&linear.rows, &rows], [true, false]));
        }
        // The join is linear in O too, so `O - delta O` replaces the old rows.
        if let Some(other) = &other {
            let rows =
                self.select_keys(linear_side, &linear_keys, &list_key_rows(&[other_changes])?)?;
            delta.push(join_rows([&rows, &other.rows], [false, true]));
            delta.extend(
                linear
                    .map(|linear| invert_signs(join_rows([&linear.rows, &other.rows], [true; 2]))),
            );
        }
        Ok(delta)
    }

    /// Applies the root of `plan` to all current rows, and to all old rows, of the groups of its
    /// `input` that have changed.
    fn recompute_groups(
        &mut self,
        plan: &Plan,
        input: &Plan,
        keys: &[Expression],
    ) -> Result<Delta> {
        let changes = self.store_delta(input)?;
        let key_rows = list_key_rows(&[(&changes, keys)])?;
        let Some(changes) = changes else {
            return Ok(Delta::new());
        };
        if self.has_hidden_rows {
            return Err(create_refusal(HIDDEN_ROWS));
        }
        let null_tests = (0..keys.len()).map(|index| Expression::IsNull(Box::new(Column(index))));
        let null_keys = Plan::Append(key_rows.plans.clone())
            .add_filter(vec![Expression::Or(null_tests.collect())]);
        // A join cannot select the group of a NULL key.
        let has_null_key = !keys.is_empty()
            && self
                .coordinator
                .materialize_all_columns(&null_keys)?
                .count_rows()
                > 0;
        let keys = if has_null_key { &[] } else { keys };
        let apply_operator = |(rows, is_added)| {
            let mut plan = plan.clone();
            *plan.list_inputs_mut()[0] = rows;
            add_sign(plan, is_added)
        };
        let versions = self.restore_old_rows(input, keys, &key_rows, &changes)?;
        Ok((versions.into_iter().zip([true, false]))
            .map(apply_operator)
            .collect())
    }

    /// Returns the current and the old rows of `plan` whose `keys` are in `key_rows`.
    fn restore_old_rows(
        &mut self,
        plan: &Plan,
        keys: &[Expression],
        key_rows: &KeyRows,
        changes: &StoredDelta,
    ) -> Result<[Plan; 2]> {
        let new_rows = self.select_keys(plan, keys, key_rows)?;
        let rows = self
            .coordinator
            .materialize_all_columns(&Plan::Append(vec![
                add_sign(new_rows.clone(), true),
                invert_signs(key_rows.filter_rows(&changes.rows, keys)),
            ]))?;
        // The scan would use all cores, and the cancellation uses one.
        let max_row_count = self.max_row_count / self.coordinator.context.get_thread_count();
        if rows.count_rows() > max_row_count.max(self.policy.max_cancelled_row_count) {
            return Err(create_refusal(TOO_MANY_ROWS));
        }
        let [old_rows, missing_rows] = self.cancel_common_rows(&rows)?;
        if !missing_rows.is_empty() {
            return Err(create_refusal(
                "an added row has another encoding in its table",
            ));
        }
        let types = list_plan_types(&new_rows)?;
        Ok([new_rows, self.coordinator.read_chunks(&types, &old_rows)])
    }

    /// Stores the current rows of `plan` whose `keys` are in `key_rows`.
    fn select_keys(
        &mut self,
        plan: &Plan,
        keys: &[Expression],
        key_rows: &KeyRows,
    ) -> Result<Plan> {
        let value_counts = keys
            .iter()
            .map(|key| estimate_value_count(plan, key).unwrap_or(u64::MAX));
        if !self.is_small(plan)
            && value_counts.fold(1, u64::saturating_mul) <= key_rows.row_count as u64
        {
            return Err(create_refusal(TOO_MANY_ROWS));
        }
        let rows = (self.coordinator).materialize_all_columns(&key_rows.filter_rows(plan, keys))?;
        Ok(self.coordinator.read_relation(rows).plan)
    }

    /// Returns `None` only if `plan` has the same rows as at the base LSN.
    fn store_delta(&mut self, plan: &Plan) -> Result<Option<StoredDelta>> {
        let delta = self.derive_delta(plan)?;
        self.store_rows(delta)
    }

    /// No row of the result has both signs, unless it has over `max_cancelled_row_count` rows.
    fn store_rows(&mut self, delta: Delta) -> Result<Option<StoredDelta>> {
        if delta.is_empty() {
            return Ok(None);
        }
        let rows = (self.coordinator).materialize_all_columns(&Plan::Append(delta))?;
        let row_count = rows.count_rows();
        if row_count > self.max_row_count {
            return Err(create_refusal(TOO_MANY_ROWS));
        } else if row_count > self.policy.max_cancelled_row_count {
            let rows = self.coordinator.read_relation(rows).plan;
            return Ok(Some(StoredDelta { rows, row_count }));
        }
        let mut chunks = Vec::new();
        for (side, is_added) in self
            .cancel_common_rows(&rows)?
            .into_iter()
            .zip([true, false])
        {
            for mut chunk in side {
                (chunk.columns).push(create_sign_column(is_added, chunk.row_count));
                chunks.push(chunk);
            }
        }
        Ok((!chunks.is_empty()).then(|| StoredDelta {
            rows: self.coordinator.read_chunks(&rows.types, &chunks),
            row_count: count_rows(&chunks),
        }))
    }

    /// Returns the added and the removed rows of `signed_rows`, such that no row is on both sides.
    fn cancel_common_rows(&mut self, signed_rows: &Relation) -> Result<[Vec<Chunk>; 2]> {
        let chunks = self.coordinator.fetch_chunks(signed_rows)?;
        Ok(self.coordinator.context.run_scheduled(|| {
            let sides = split_by_sign(chunks, signed_rows.types.len() - 1);
            match sides.iter().any(Vec::is_empty) {
                true => sides,
                false => remove_common_rows([&sides[0], &sides[1]])
                    .map(|chunk| Vec::from_iter((chunk.row_count > 0).then_some(chunk))),
            }
        }))
    }

    fn is_small(&self, plan: &Plan) -> bool {
        estimate_scanned_rows(plan).unwrap_or(u64::MAX) <= self.policy.small_row_count
    }
}
