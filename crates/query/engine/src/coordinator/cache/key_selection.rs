//! Restricts a plan to the rows whose keys occur in a delta.

use lakeshared_expression::value::is_integer;
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{DataType, JoinKind, Plan};

use crate::Result;
use crate::coordinator::lowering::list_plan_types;

/// The values of some keys in the rows of deltas.
#[derive(Default)]
pub struct KeyRows {
    pub plans: Vec<Plan>,
    pub row_count: usize,
}

impl KeyRows {
    /// Adds `keys` of `rows`, which number `row_count`.
    pub fn add_rows(&mut self, rows: &Plan, row_count: usize, keys: &[Expression]) -> Result<()> {
        let values = rows.clone().add_projection(keys.to_vec());
        // The two sides of a join can have different integer types.
        let widen_key =
            |(index, data_type)| match is_integer(data_type) && data_type != DataType::Int8 {
                true => Column(index).cast_to(DataType::Int8),
                false => Column(index),
            };
        let types = list_plan_types(&values)?.into_iter();
        (self.plans).push(values.add_projection(types.enumerate().map(widen_key)));
        self.row_count += row_count;
        Ok(())
    }

    /// Returns the `rows` whose `keys` are among these. Without `keys`, all rows pass.
    pub fn filter_rows(&self, rows: &Plan, keys: &[Expression]) -> Plan {
        if keys.is_empty() {
            return rows.clone();
        }
        self.filter_groups(rows, keys)
            .unwrap_or_else(|| Plan::HashJoin {
                kind: JoinKind::Semi,
                probe: Box::new(rows.clone()),
                build: Box::new(Plan::Append(self.plans.clone())),
                keys: keys.iter().cloned().zip((0..).map(Column)).collect(),
                conditions: Vec::new(),
            })
    }

    /// If `keys` are among the group keys of a window or an aggregation in `rows`, filters the input of
    /// that operator, so that it computes no other group.
    fn filter_groups(&self, rows: &Plan, keys: &[Expression]) -> Option<Plan> {
        let map_keys = |find_input_key: &dyn Fn(usize) -> Option<Expression>| {
            let map_key = |key: &Expression| match *key {
                Column(index) => find_input_key(index),
                _ => None,
            };
            keys.iter().map(map_key).collect::<Option<Vec<_>>>()
        };
        let filtered_input = match rows {
            Plan::Filter { input, .. } => self.filter_groups(input, keys)?,
            Plan::Project { input, expressions } => {
                self.filter_groups(input, &map_keys(&|index| expressions.get(index).cloned())?)?
            }
            Plan::Window { input, window } => {
                let find_key =
                    |index| (window.partition_columns.contains(&index)).then_some(Column(index));
                self.filter_rows(input, &map_keys(&find_key)?)
            }
            Plan::Aggregate { input, keys, .. } => {
                self.filter_rows(input, &map_keys(&|index| keys.get(index).cloned())?)
            }
            _ => return None,
        };
        let mut rows = rows.clone();
        *rows.list_inputs_mut()[0] = filtered_input;
        Some(rows)
    }
}
