//! Random trees of joins, aggregations and unions. Every subtree has the columns `TYPES`, and no
//! expression can fail or depend on which of several equal values represents a group.

use std::sync::Arc;

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{
    Count, DenseDistinctCount, Max, Min, Mode, Percentile, Sum,
};
use lakeshared_plan::DataType::{self, Bool, Int4, Int8, Numeric, Text};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::JoinKind::*;
use lakeshared_plan::{
    Aggregate, ComparisonOperator, Frame, FrameBound, JoinKind, Plan, RankKind, RankLimit, SortKey,
    Window, WindowFunction,
};
use lakeshared_plan::{ArrayShape, ScalarFunction, Unnest};
use lakeshared_types::{ColumnLayout, Datum};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::harness::{Row, create_morsel, encode_long_text, list_output_types, scan_all_columns};
use super::reference::interpret_plan;
use crate::Morsel;

pub const TYPES: [DataType; 5] = [Int8, Int8, Int4, Numeric, Text];
pub const JOIN_KINDS: [JoinKind; 10] = [
    Inner,
    Left,
    Semi,
    Anti,
    Right,
    Full,
    RightSemi,
    RightAnti,
    Mark,
    NullAwareMark,
];
const TABLE_COUNT: usize = 3;
/// A larger subtree is cut down, so that joins above it stay small.
const MAX_SUBTREE_ROW_COUNT: usize = 150;

pub struct StagedGenerator {
    random: SmallRng,
    /// The distance between the values of the first two columns. It selects the join index.
    key_step: i64,
    pub rows: Vec<Vec<Row>>,
    pub tables: Vec<Vec<Morsel>>,
    /// Reusing one exercises the results that are shared between equal subplans.
    subtrees: Vec<Plan>,
}

impl StagedGenerator {
    pub fn new(seed: u64) -> StagedGenerator {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut generator = StagedGenerator {
            key_step: *[1, 3, 1 << 57].choose(&mut random).unwrap(),
            random,
            rows: Vec::new(),
            tables: Vec::new(),
            subtrees: Vec::new(),
        };
        (0..TABLE_COUNT).for_each(|_| generator.generate_table());
        generator
    }

    pub fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).unwrap()
    }

    fn generate_table(&mut self) {
        let (mut morsels, mut visible_rows) = (Vec::new(), Vec::new());
        for _ in 0..self.choose(&[1, 3, 4]) {
            let rows = self.generate_rows(&[0, 4, 30, 30]);
            let visibility: Vec<bool> = rows.iter().map(|_| self.random.random_bool(0.9)).collect();
            morsels.push(Morsel {
                visibility: Some(Arc::new(visibility.iter().copied().collect())),
                ..create_morsel(&TYPES, &rows)
            });
            let rows = rows.into_iter().zip(visibility);
            visible_rows.extend(rows.filter_map(|(row, is_visible)| is_visible.then_some(row)));
        }
        self.tables.push(morsels);
        self.rows.push(visible_rows);
    }

    fn generate_rows(&mut self, row_counts: &[usize]) -> Vec<Row> {
        let (start, value_count) = (self.choose(&[-20, 0, 0]), self.choose(&[3, 12, 40]));
        let null_probabilities = TYPES.map(|_| self.choose(&[0.0, 0.0, 0.0, 0.1, 0.1, 1.0]));
        let (scale, row_count) = (self.choose(&[0, 0, 2]), self.choose(row_counts));
        let mut generate_value = |(data_type, null_probability)| {
            let number: i64 = start + self.random.random_range(0..value_count);
            match data_type {
                _ if self.random.random_bool(null_probability) => Datum::Null,
                Int8 => Datum::Word(number * self.key_step),
                Numeric => {
                    let mantissa = number * 10i64.pow(scale.into());
                    Value::Scaled { mantissa, scale }.to_datum()
                }
                Text => self.choose(&[encode_text, encode_long_text])(&number.to_string()),
                _ => Datum::Word(number),
            }
        };
        let generate_row = |_| {
            TYPES
                .into_iter()
                .zip(null_probabilities)
                .map(&mut generate_value)
                .collect()
        };
        (0..row_count).map(generate_row).collect()
    }

    pub fn generate_plan(&mut self, depth: usize) -> Plan {
        let operator_index = if depth == 0 {
            self.choose(&[0, 0, 0, 0, 0, 1, 2])
        } else {
            self.random.random_range(3..16)
        };
        let plan = match operator_index {
            1 => Plan::Values {
                types: TYPES.into(),
                rows: self.generate_rows(&[0, 1, 5]),
            },
            2 if !self.subtrees.is_empty() => self.subtrees.pop().unwrap(),
            0 | 2 => scan_all_columns(self.random.random_range(0..TABLE_COUNT), &TYPES),
            3 => Plan::Append(vec![self.generate_input(depth), self.generate_input(depth)]),
            4 => add_filter(self.generate_input(depth), vec![self.generate_condition(0)]),
            5 | 6 => self.generate_aggregation(depth),
            15 => self.generate_unnest(depth),
            12.. => self.generate_window(depth),
            _ => self.generate_join(depth),
        };
        if interpret_plan(&plan, &self.rows).unwrap().len() <= MAX_SUBTREE_ROW_COUNT {
            return plan;
        }
        Plan::TopN {
            input: plan.into(),
            keys: (0..TYPES.len())
                .map(|index| self.generate_sort_key(index))
                .collect(),
            row_count: MAX_SUBTREE_ROW_COUNT / 2,
        }
    }

    fn generate_unnest(&mut self, depth: usize) -> Plan {
        let element_layout = ColumnLayout {
            length: 8,
            alignment: 8,
            is_by_value: true,
        };
        let shape = ArrayShape {
            element_type_oid: 20,
            element_layout,
            dimensions: vec![(3, 1)],
        };
        let array = Expression::from_call(
            ScalarFunction::BuildArray(shape),
            [0, 1, 0].map(Column).into(),
        );
        let unnest = Unnest {
            array: array.guard_with(
                self.generate_condition(0),
                Expression::from_null(DataType::OpaqueBytes),
            ),
            element_type: Int8,
            element_layout,
            keeps_empty_rows: self.random.random(),
        };
        let (input, unnest) = (self.generate_input(depth).into(), unnest.into());
        Plan::Unnest { input, unnest }.add_projection([5, 6, 2, 3, 4].map(Column))
    }

    pub fn generate_sort_key(&mut self, column_index: usize) -> SortKey {
        SortKey {
            column_index,
            is_descending: self.random.random(),
            has_nulls_first: self.random.random(),
        }
    }

    /// Functions that distinguish peers occur only if peers are identical.
    fn generate_window(&mut self, depth: usize) -> Plan {
        let is_total_order = self.random.random();
        let mut choose_columns = |counts: &[usize]| -> Vec<usize> {
            (0..self.choose(counts))
                .map(|_| self.choose_column_pair().1)
                .collect()
        };
        let (partition_columns, mut sort_columns) =
            (choose_columns(&[0, 1, 1, 2]), choose_columns(&[0, 1, 1, 2]));
        let mut kinds = vec![RankKind::Rank, RankKind::DenseRank];
        let mut bounds = vec![FrameBound::Unbounded; 3];
        bounds.extend([-2, 0, 0, 1].map(FrameBound::Groups));
        bounds.extend(sort_columns.first().copied().map(FrameBound::Value));
        if is_total_order {
            sort_columns.extend(0..TYPES.len());
            kinds.push(RankKind::RowNumber);
            bounds.extend([i64::MIN, -3, -1, 0, 0, 2, i64::MAX].map(FrameBound::Rows));
        }
        let generate_function = |_| {
            let (start, end) = (self.choose(&bounds), self.choose(&bounds));
            let frame = self.choose(&[Frame { start, end }, Frame::end_at(end)]);
            let (column, row_index) = (self.choose_column_pair().1, self.choose(&[-1, 0, 2]));
            let aggregate = |function, column| WindowFunction::Aggregate {
                function,
                column,
                frame,
            };
            let functions = [
                WindowFunction::Value {
                    column,
                    row_index,
                    frame,
                },
                WindowFunction::Rank(self.choose(&kinds)),
                aggregate(Count, None),
                aggregate(Sum, Some(self.choose(&[1, 3]))),
                aggregate(self.choose(&[Count, Min, Max]), Some(column)),
            ];
            self.choose(&functions[usize::from(!is_total_order)..])
        };
        let functions = (0..2).map(generate_function).collect();
        let limit = RankLimit {
            kind: self.choose(&kinds),
            max_rank: self.choose(&[0, 1, 1, 3]),
        };
        let window = Window {
            partition_columns,
            sort_keys: sort_columns
                .into_iter()
                .map(|index| self.generate_sort_key(index))
                .collect(),
            functions,
            limit: self.choose(&[None, None, Some(limit)]),
            estimated_row_count: self.choose(&[0, 100_000, 30_000_000]),
            estimated_partition_count: self.choose(&[1, usize::MAX]),
        };
        let plan = self.generate_input(depth).add_window(window);
        let types = list_output_types(&plan);
        let mut columns: Vec<_> = (0..TYPES.len()).collect();
        for (result, data_type) in types.iter().enumerate().skip(TYPES.len()) {
            let index = TYPES.iter().position(|other| other == data_type).unwrap();
            columns[if index == 0 { result % 2 } else { index }] = result;
        }
        plan.add_projection(columns.into_iter().map(Column))
    }

    fn generate_input(&mut self, parent_depth: usize) -> Plan {
        let depth = self.random.random_range(0..parent_depth);
        let mut plan = self.generate_plan(depth);
        if depth == 1 {
            if self.random.random() {
                plan = Plan::Shared(plan.into());
            }
            self.subtrees = vec![plan.clone()];
        }
        plan
    }

    /// Returns two indexes of comparable columns.
    fn choose_column_pair(&mut self) -> (usize, usize) {
        self.choose(&[
            (0, 0),
            (0, 1),
            (1, 0),
            (1, 1),
            (0, 2),
            (2, 2),
            (3, 3),
            (4, 4),
        ])
    }

    /// The right operand is one of the columns from `right_offset` on.
    fn generate_condition(&mut self, right_offset: usize) -> Expression {
        use ComparisonOperator::{GreaterOrEqual, Less, NotEqual};
        let (left, right) = self.choose_column_pair();
        let operator = self.choose(&[Less, NotEqual, GreaterOrEqual, GreaterOrEqual]);
        create_comparison(operator, Column(left), Column(right_offset + right))
    }

    fn generate_join(&mut self, depth: usize) -> Plan {
        let kind = self.choose(&JOIN_KINDS);
        let (key_count, condition_count) = match kind {
            NullAwareMark => (1, 0),
            _ => (self.choose(&[0, 1, 1, 1, 2, 3]), self.choose(&[0, 0, 1, 2])),
        };
        let pairs: Vec<_> = (0..key_count).map(|_| self.choose_column_pair()).collect();
        let join = Plan::HashJoin {
            kind,
            probe: self.generate_input(depth).into(),
            build: self.generate_input(depth).into(),
            keys: pairs
                .into_iter()
                .map(|(probe, build)| (Column(probe), Column(build)))
                .collect(),
            conditions: (0..condition_count)
                .map(|_| self.generate_condition(TYPES.len()))
                .collect(),
        };
        self.restore_columns(join)
    }

    fn generate_aggregation(&mut self, depth: usize) -> Plan {
        let key_count = self.choose(&[0, 1, 1, 2]);
        let keys = (0..key_count)
            .map(|_| Column(self.choose_column_pair().1))
            .collect();
        let median = Percentile {
            fraction_bits: self.choose(&[0.0, 0.5, 0.9f64]).to_bits(),
            is_continuous: false,
            is_descending: self.random.random(),
        };
        let mode = Mode {
            is_descending: self.random.random(),
        };
        let generate_call = |_| {
            let function = self.choose(&[
                Count,
                Count,
                Sum,
                Sum,
                Min,
                Max,
                median,
                mode,
                DenseDistinctCount,
            ]);
            let column = if function == Sum {
                self.choose(&[1, 3])
            } else if function == DenseDistinctCount {
                self.choose(&[0, 1, 2])
            } else {
                self.choose_column_pair().1
            };
            Aggregate {
                is_distinct: function == DenseDistinctCount
                    || (![median, mode].contains(&function) && self.random.random()),
                ..create_call(function, Some(Column(column)))
            }
        };
        let aggregates = (0..3).map(generate_call).collect();
        let aggregation = add_aggregation(self.generate_input(depth), keys, aggregates);
        self.restore_columns(aggregation)
    }

    /// Projects `input` to `TYPES`. A mark replaces the `Int4` column.
    fn restore_columns(&mut self, input: Plan) -> Plan {
        let types = list_output_types(&input);
        let choose_column = |data_type| {
            let indexes: Vec<_> = (0..types.len())
                .filter(|&index| types[index] == data_type)
                .collect();
            match indexes.choose(&mut self.random) {
                _ if data_type == Int4 && types.last() == Some(&Bool) => Expression::Cast {
                    operand: Column(types.len() - 1).into(),
                    target_type: Int4,
                },
                Some(&index) => Column(index),
                None => create_constant(data_type, Datum::Null),
            }
        };
        add_projection(input, TYPES.map(choose_column).into())
    }
}
