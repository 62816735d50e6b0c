//! Maintains the first values of each group, from which `min` or `max` follows.
//!
//! The last stored value of a group is its *boundary*. The counts of the values before it are exact,
//! and its own count is a lower bound. A group without stored values has no input. So a group loses
//! its extreme only when all of its stored values are removed.

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{Count, Max, Min};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ComparisonOperator, DataType, JoinKind, Plan, RankKind, RankLimit, SortKey, Window,
};

use super::layout::{Component, ValueOrder, test_positive};
use crate::Result;
use crate::coordinator::inspection::list_columns;
use crate::coordinator::lowering::Coordinator;
use crate::coordinator::window_split::list_null_safe_keys;

const MAX_STORED_VALUE_COUNT: usize = 8;

/// A component that has an order.
#[derive(Clone, Copy)]
pub struct Extremes<'l> {
    component: &'l Component,
    order: &'l ValueOrder,
}

impl<'l> Extremes<'l> {
    pub fn from_component(component: &'l Component) -> Option<Extremes<'l>> {
        let order = component.order.as_ref()?;
        Some(Extremes { component, order })
    }

    /// Returns the aggregate of the input that gives each group its first value, unless several
    /// distinguishable values can be the first.
    pub fn build_first_value(self) -> Option<Aggregate> {
        let has_plain_values = self.order.encoder.is_none()
            && self.component.keys.len() == self.component.group_width + 1;
        has_plain_values.then(|| Aggregate {
            function: if self.order.is_descending { Max } else { Min },
            ..self.component.build_input_count()
        })
    }

    /// Returns the component's rows, from `groups` that have the result of `build_first_value` at
    /// `value_index`. One group can have several rows.
    pub fn convert_first_values(self, groups: Plan, value_index: usize) -> Plan {
        let group_width = self.component.group_width;
        let function = if self.order.is_descending { Max } else { Min };
        let first_value = Aggregate::new(function, Some(Column(value_index)));
        let count = Expression::from_word(DataType::Int8, 1);
        (groups.add_aggregation(list_columns(0..group_width), vec![first_value]))
            .add_filter(vec![Column(group_width).test_not_null()])
            .add_projection((0..=group_width).map(Column).chain([count]))
    }

    /// Returns the component's rows for `input`, with as many values as a group can store.
    pub fn select_first_values(self, input: Plan) -> Plan {
        let Component { keys, totals, .. } = self.component;
        let rows = self
            .component
            .filter_input(input)
            .add_projection(keys.clone());
        (self.limit_values(rows, keys.len()))
            .add_aggregation(list_columns(0..keys.len()), totals.clone())
    }

    /// Keeps the first values of each group. `rows` has the first `width` columns of the component.
    pub fn limit_values(self, rows: Plan, width: usize) -> Plan {
        let window = Window {
            partition_columns: (0..self.component.group_width).collect(),
            sort_keys: vec![SortKey::new(width, self.order.is_descending)],
            limit: Some(RankLimit {
                kind: RankKind::DenseRank,
                max_rank: MAX_STORED_VALUE_COUNT,
            }),
            ..Window::default()
        };
        let sort_key = self
            .order
            .build_sort_key(Column(self.component.group_width));
        (rows.add_projection((0..width).map(Column).chain([sort_key])))
            .add_window(window)
            .add_projection((0..width).map(Column))
    }

    /// Like `Component::aggregate_input`, but omits the values beyond the boundaries of `stored_rows`.
    pub fn aggregate_within_boundaries(self, input: Plan, stored_rows: Plan) -> Plan {
        let Component {
            keys,
            totals,
            types,
            ..
        } = self.component;
        let group_width = self.component.group_width;
        let (function, operator) = match self.order.is_descending {
            true => (Min, ComparisonOperator::GreaterOrEqual),
            false => (Max, ComparisonOperator::LessOrEqual),
        };
        let sort_key = self.order.build_sort_key(Column(group_width));
        let last_value = Aggregate::new(function, Some(sort_key.clone()));
        let join_keys =
            (0..group_width).flat_map(|index| list_null_safe_keys(Column(index), types[index]));
        let boundary = Column(keys.len() + group_width);
        let is_within_boundary = Expression::Or(vec![
            Expression::IsNull(Box::new(boundary.clone())),
            sort_key.compare_with(operator, boundary),
        ]);
        let rows = Plan::HashJoin {
            kind: JoinKind::Left,
            probe: Box::new(
                self.component
                    .filter_input(input)
                    .add_projection(keys.clone()),
            ),
            build: Box::new(
                stored_rows.add_aggregation(list_columns(0..group_width), vec![last_value]),
            ),
            keys: join_keys.map(|key| (key.clone(), key)).collect(),
            conditions: Vec::new(),
        };
        (rows.add_filter(vec![is_within_boundary]))
            .add_aggregation(list_columns(0..keys.len()), totals.clone())
    }

    /// Tells whether each group with input has a value in `stored_rows`. `total_rows` are the rows
    /// of `totals`, the first component.
    pub fn covers_all_groups(
        self,
        coordinator: &mut Coordinator<'_>,
        stored_rows: Plan,
        (totals, total_rows): (&Component, Plan),
    ) -> Result<bool> {
        let (group_width, input_count) = (
            self.component.group_width,
            self.component.build_input_count(),
        );
        let count_index = (totals.totals.iter().position(|total| *total == input_count))
            .expect("the layout counts the input of each component with an order");
        let keys = list_columns(0..group_width);
        let groups_with_input =
            (totals.add_up_rows(total_rows, keys.clone(), &[(0, None), (count_index, None)]))
                .add_filter(vec![test_positive(Column(group_width + 1))]);
        let mut count_rows = |rows: Plan| {
            coordinator
                .fetch_rows(&rows.add_aggregation(Vec::new(), vec![Aggregate::new(Count, None)]))
        };
        let counts = [
            count_rows(groups_with_input)?,
            count_rows(self.component.add_up_rows(stored_rows, keys, &[(0, None)]))?,
        ];
        let [expected, actual]: [Value<'_>; 2] =
            counts.each_ref().map(|row| row.columns[0].get_value(0));
        Ok(actual == expected)
    }
}
