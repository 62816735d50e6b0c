//! Derives the changes of a plan's rows from those of its tables.
//!
//! No rule reads a table at the base LSN. Where one needs old rows, it takes the current rows of the
//! affected keys and undoes their changes.

use lakeshared_expression::value::is_integer;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ChangeSelection, ChangeSide, DataType, JoinKind, Plan, TableScan};
use lakeshared_types::Lsn;

use super::create_refusal;
use super::definition::list_linear_sides;
use super::lifting::{estimate_scanned_rows, estimate_value_count};
use crate::Result;
use crate::coordinator::inspection::list_columns;
use crate::coordinator::joins::Join;
use crate::coordinator::lowering::{Coordinator, list_plan_types};
use crate::row_difference::remove_common_rows;

const TOO_MANY_ROWS: &str = "the changes affect too many rows";

/// The base rows, plus the rows of the plans in `added` and minus those in `removed`, are the current
/// rows. A row can be in both, even if no snapshot has it.
#[derive(Clone, Default)]
pub struct Delta {
    pub added: Vec<Plan>,
    pub removed: Vec<Plan>,
}

impl Delta {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }

    pub fn add_delta(&mut self, other: Delta) {
        self.added.extend(other.added);
        self.removed.extend(other.removed);
    }

    pub fn subtract_delta(&mut self, other: Delta) {
        self.added.extend(other.removed);
        self.removed.extend(other.added);
    }

    /// `operator` must treat each row independently of the others.
    fn map_plans(&self, operator: impl Fn(Plan) -> Plan) -> Delta {
        let [added, removed] = [&self.added, &self.removed]
            .map(|plans| plans.iter().cloned().map(&operator).collect());
        Delta { added, removed }
    }

    /// Returns the same rows in at most one plan for each side.
    fn concatenate_plans(self) -> Delta {
        let [added, removed] = [self.added, self.removed]
            .map(|plans| Vec::from_iter((!plans.is_empty()).then_some(Plan::Append(plans))));
        Delta { added, removed }
    }
}

/// A delta whose rows are stored, and in which no row is on both sides.
#[derive(Default)]
struct NetDelta {
    delta: Delta,
    row_count: usize,
}

/// The values of some keys in the rows of deltas.
#[derive(Default)]
struct KeyRows {
    plans: Vec<Plan>,
    row_count: usize,
}

impl KeyRows {
    fn add_delta(mut self, net: &NetDelta, keys: &[Expression]) -> Result<KeyRows> {
        for plan in net.delta.added.iter().chain(&net.delta.removed) {
            let values = plan.clone().add_projection(keys.to_vec());
            // The two sides of a join can have different integer types.
            let widen_key =
                |(index, data_type)| match is_integer(data_type) && data_type != DataType::Int8 {
                    true => Column(index).cast_to(DataType::Int8),
                    false => Column(index),
                };
            let types = list_plan_types(&values)?.into_iter();
            self.plans
                .push(values.add_projection(types.enumerate().map(widen_key)));
        }
        self.row_count += net.row_count;
        Ok(self)
    }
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
    /// The limit on the changes of a table, and on the rows of a step that the coordinator holds.
    pub max_row_count: usize,
    /// A plan that scans at most this many rows is evaluated whole instead of by key.
    pub small_row_count: u64,
}

impl DeltaBuilder<'_, '_> {
    /// Every operator of `plan` passes [`has_delta_rule`].
    pub fn derive_delta(&mut self, plan: &Plan) -> Result<Delta> {
        Ok(match plan {
            Plan::Scan(scan) => self.scan_changes(scan),
            Plan::Values { .. } => Delta::default(),
            Plan::Append(inputs) => {
                let mut delta = Delta::default();
                for input in inputs {
                    delta.add_delta(self.derive_delta(input)?);
                }
                delta
            }
            Plan::Shared(input) | Plan::Sort { input, .. } => self.derive_delta(input)?,
            Plan::Filter { input, predicates } => {
                (self.derive_delta(input)?).map_plans(|rows| rows.add_filter(predicates.clone()))
            }
            Plan::Project { input, expressions } => (self.derive_delta(input)?.concatenate_plans())
                .map_plans(|rows| rows.add_projection(expressions.clone())),
            Plan::Unnest { input, unnest } => {
                self.derive_delta(input)?.map_plans(|rows| Plan::Unnest {
                    input: Box::new(rows),
                    unnest: unnest.clone(),
                })
            }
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
            Plan::Aggregate {
                input,
                keys,
                aggregates,
            } => (self.list_affected_groups(input, keys)?)
                .map_plans(|rows| rows.add_aggregation(keys.clone(), aggregates.clone())),
            Plan::Window { input, window } => {
                let keys = list_columns(window.partition_columns.iter().copied());
                (self.list_affected_groups(input, &keys)?)
                    .map_plans(|rows| rows.add_window((**window).clone()))
            }
            Plan::TopN {
                input,
                keys,
                row_count,
            } => self
                .list_affected_groups(input, &[])?
                .map_plans(|rows| Plan::TopN {
                    input: Box::new(rows),
                    keys: keys.clone(),
                    row_count: *row_count,
                }),
            Plan::Intermediate { .. } | Plan::RankFilter { .. } => {
                unreachable!("it has no delta rule")
            }
        })
    }

    /// Tells whether `plan` has other rows than at the base LSN.
    pub fn has_net_changes(&mut self, plan: &Plan) -> Result<bool> {
        Ok(!self.derive_net_delta(plan)?.delta.is_empty())
    }

    pub fn scan_changes(&self, scan: &TableScan) -> Delta {
        let [added, removed] = [ChangeSide::Added, ChangeSide::Removed].map(|side| {
            let mut scan = scan.clone();
            scan.changes = Some(ChangeSelection {
                base_lsn: self.base_lsn,
                side,
                max_row_count: self.max_row_count,
            });
            // One side can have several versions of a row.
            for column in &mut scan.columns {
                (column.is_unique, column.is_not_null) = (false, false);
            }
            vec![Plan::Scan(scan)]
        });
        Delta { added, removed }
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
        let join_rows = |linear_rows: &Plan, other_rows: &Plan| {
            let (probe, build) = match is_probe_linear {
                true => (linear_rows, other_rows),
                false => (other_rows, linear_rows),
            };
            Join {
                probe,
                build,
                ..join
            }
            .to_plan()
        };
        let other = self.derive_net_delta(other_side)?;
        if other.delta.is_empty() && is_probe_linear && self.is_small(other_side) {
            let delta = self.derive_delta(linear_side)?.concatenate_plans();
            return Ok(delta.map_plans(|rows| join_rows(&rows, other_side)));
        }
        let linear = self.derive_net_delta(linear_side)?;
        let linear_key_rows = KeyRows::default().add_delta(&linear, &linear_keys)?;
        let other_key_rows = KeyRows::default().add_delta(&other, &other_keys)?;
        let linear_rows = self.select_keys(linear_side, &linear_keys, &other_key_rows)?;
        if join.kind == JoinKind::Inner || other.delta.is_empty() {
            // The join is linear in O too, so `O - delta O` replaces the old rows.
            let other_rows = self.select_keys(other_side, &other_keys, &linear_key_rows)?;
            let mut delta = linear.delta.map_plans(|rows| join_rows(&rows, &other_rows));
            let join_changes = |rows| (other.delta).map_plans(|changes| join_rows(rows, &changes));
            delta.add_delta(join_changes(&linear_rows));
            (linear.delta.added.iter()).for_each(|rows| delta.subtract_delta(join_changes(rows)));
            (linear.delta.removed.iter()).for_each(|rows| delta.add_delta(join_changes(rows)));
            return Ok(delta);
        }
        let key_rows = linear_key_rows.add_delta(&other, &other_keys)?;
        let [new_rows, old_rows] =
            self.restore_old_rows(other_side, &other_keys, &key_rows, &other)?;
        let mut delta = linear.delta.map_plans(|rows| join_rows(&rows, &old_rows));
        delta.added.push(join_rows(&linear_rows, &new_rows));
        delta.removed.push(join_rows(&linear_rows, &old_rows));
        Ok(delta)
    }

    /// Returns one plan with all current rows, and one with all old rows, of the groups of `input`
    /// that have changed.
    fn list_affected_groups(&mut self, input: &Plan, keys: &[Expression]) -> Result<Delta> {
        let net = self.derive_net_delta(input)?;
        if net.delta.is_empty() {
            return Ok(net.delta);
        }
        let key_rows = KeyRows::default().add_delta(&net, keys)?;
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
        let [added, removed] = self
            .restore_old_rows(input, keys, &key_rows, &net)?
            .map(|rows| vec![rows]);
        Ok(Delta { added, removed })
    }

    /// Returns the current and the old rows of `plan` whose `keys` are in `key_rows`.
    fn restore_old_rows(
        &mut self,
        plan: &Plan,
        keys: &[Expression],
        key_rows: &KeyRows,
        net: &NetDelta,
    ) -> Result<[Plan; 2]> {
        let new_rows = self.select_keys(plan, keys, key_rows)?;
        let mut old_rows = Delta::default();
        old_rows.added.push(new_rows.clone());
        old_rows.subtract_delta(
            net.delta
                .map_plans(|rows| filter_by_keys(rows, keys, key_rows)),
        );
        let mut old_rows = self.cancel_common_rows(old_rows)?.delta;
        if !old_rows.removed.is_empty() {
            return Err(create_refusal(
                "an added row has another encoding in its table",
            ));
        }
        let (types, rows) = (list_plan_types(&new_rows)?, Vec::new());
        Ok([
            new_rows,
            old_rows.added.pop().unwrap_or(Plan::Values { types, rows }),
        ])
    }

    /// Stores the current rows of `plan` whose `keys` are in `key_rows`.
    fn select_keys(
        &mut self,
        plan: &Plan,
        keys: &[Expression],
        key_rows: &KeyRows,
    ) -> Result<Plan> {
        if key_rows.row_count == 0 {
            let (types, rows) = (list_plan_types(plan)?, Vec::new());
            return Ok(Plan::Values { types, rows });
        }
        let value_counts = keys
            .iter()
            .map(|key| estimate_value_count(plan, key).unwrap_or(u64::MAX));
        if !self.is_small(plan)
            && value_counts.fold(1, u64::saturating_mul) <= key_rows.row_count as u64
        {
            return Err(create_refusal(TOO_MANY_ROWS));
        }
        let rows = (self.coordinator).materialize_all_columns(&filter_by_keys(
            plan.clone(),
            keys,
            key_rows,
        ))?;
        Ok(self.coordinator.read_relation(rows).plan)
    }

    fn derive_net_delta(&mut self, plan: &Plan) -> Result<NetDelta> {
        let delta = self.derive_delta(plan)?;
        self.cancel_common_rows(delta)
    }

    /// This removes the updates that change none of the columns of `delta`.
    fn cancel_common_rows(&mut self, delta: Delta) -> Result<NetDelta> {
        let (mut sides, mut types) = ([Vec::new(), Vec::new()], Vec::new());
        for (chunks, plans) in sides.iter_mut().zip([delta.added, delta.removed]) {
            if !plans.is_empty() {
                let rows = self
                    .coordinator
                    .materialize_all_columns(&Plan::Append(plans))?;
                if rows.count_rows() > self.max_row_count {
                    return Err(create_refusal(TOO_MANY_ROWS));
                }
                (*chunks, types) = (self.coordinator.fetch_chunks(&rows)?, rows.types.clone());
            }
        }
        if sides.iter().all(|chunks| !chunks.is_empty()) {
            let remove_rows = || remove_common_rows([&sides[0], &sides[1]]);
            sides = self
                .coordinator
                .context
                .run_scheduled(remove_rows)
                .map(|chunk| vec![chunk]);
        }
        let mut row_count = 0;
        let [added, removed] = sides.map(|mut chunks| {
            chunks.retain(|chunk| chunk.row_count > 0);
            row_count += crate::chunk::count_rows(&chunks);
            Vec::from_iter(
                (!chunks.is_empty()).then(|| self.coordinator.read_chunks(&types, &chunks)),
            )
        });
        let delta = Delta { added, removed };
        Ok(NetDelta { delta, row_count })
    }

    fn is_small(&self, plan: &Plan) -> bool {
        estimate_scanned_rows(plan).unwrap_or(u64::MAX) <= self.small_row_count
    }
}

/// Without `keys`, all rows pass.
fn filter_by_keys(rows: Plan, keys: &[Expression], key_rows: &KeyRows) -> Plan {
    if keys.is_empty() {
        return rows;
    }
    Plan::HashJoin {
        kind: JoinKind::Semi,
        probe: Box::new(rows),
        build: Box::new(Plan::Append(key_rows.plans.clone())),
        keys: keys.iter().cloned().zip((0..).map(Column)).collect(),
        conditions: Vec::new(),
    }
}
