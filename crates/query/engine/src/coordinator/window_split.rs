//! Spreads a window with few, large partitions over all cores and nodes.
//!
//! Each partition is cut into ranges of its first sort key. The functions run within each range,
//! and a join adds their *carry*: the aggregate of the earlier ranges, or of the whole partition.

use lakeshared_columnar::Value;
use lakeshared_expression::function::has_buckets;
use lakeshared_expression::value::is_float;
use lakeshared_plan::AggregateFunction::{self, Count, FloatSum, Max, Min, Sum};
use lakeshared_plan::Expression::{self, Coalesce, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, DataType, Frame, FrameBound, JoinKind, NumberFunction, Plan,
    RankKind, ScalarFunction, SortKey, Window, WindowFunction,
};
use lakeshared_types::Datum;

use super::inspection::list_columns;
use super::lowering::{Coordinator, list_plan_types};
use crate::Result;
use crate::window::list_window_types;

const RANGE_ROW_COUNT: usize = 2048;
const MIN_RANGE_COUNT: usize = 4;

/// A function in terms of an aggregate of each range.
#[derive(Clone, Copy)]
struct Decomposition {
    function: AggregateFunction,
    column: Option<usize>,
    /// Otherwise the frame is the whole partition, and the carry is the result.
    is_running: bool,
}

fn decompose_function(
    function: WindowFunction,
    window: &Window,
    types: &[DataType],
) -> Option<Decomposition> {
    let (function, column, frame) = match function {
        WindowFunction::Rank(RankKind::RowNumber | RankKind::Rank) => {
            (Count, None, Frame::end_at(FrameBound::Rows(0)))
        }
        WindowFunction::Aggregate {
            function,
            column,
            frame,
        } => (function, column, frame),
        _ => return None,
    };
    let is_running = match (frame.start, frame.end) {
        (FrameBound::Unbounded, FrameBound::Unbounded) => false,
        (FrameBound::Unbounded, FrameBound::Groups(0)) => !window.sort_keys.is_empty(),
        (FrameBound::Unbounded, FrameBound::Rows(-1 | 0)) => true,
        _ => return None,
    };
    let function = match function == Sum && is_float(types[column?]) {
        // The rounding of an ordered sum of floats must stay that of PostgreSQL.
        true if is_running || !window.sort_keys.is_empty() => return None,
        true => FloatSum,
        false => function,
    };
    Some(Decomposition {
        function,
        column,
        is_running,
    })
}

/// Returns join keys that are equal if `key` is equal or NULL on both sides.
pub fn list_null_safe_keys(key: Expression, data_type: DataType) -> Vec<Expression> {
    let mut empty_text = Vec::new();
    lakeshared_pgformat::varlena::append_packed(&mut empty_text, &[]);
    let value = match data_type {
        DataType::Numeric => Value::Scaled {
            mantissa: 0,
            scale: 0,
        }
        .to_datum(),
        DataType::Text => Datum::Bytes(empty_text),
        DataType::Uuid => Datum::Bytes(vec![0; 16]),
        _ => Datum::Word(0),
    };
    vec![
        Expression::IsNull(Box::new(key.clone())),
        Coalesce(vec![key, Expression::Constant { data_type, value }]),
    ]
}

fn add_carry(
    function: AggregateFunction,
    result: Expression,
    carry: Expression,
    data_type: DataType,
) -> Expression {
    let add_to_result = |addend| {
        result
            .clone()
            .apply_arithmetic(ArithmeticOperator::Add, addend, data_type)
    };
    match function {
        Count => add_to_result(carry),
        Min => Expression::from_call(ScalarFunction::Least, vec![result, carry]),
        Max => Expression::from_call(ScalarFunction::Greatest, vec![result, carry]),
        _ => Coalesce(vec![add_to_result(carry.clone()), result, carry]),
    }
}

impl Coordinator<'_> {
    /// Returns an equivalent plan without large partitions, if `window` needs and has one.
    pub fn split_large_partitions(
        &mut self,
        input: &Plan,
        window: &Window,
    ) -> Result<Option<Plan>> {
        let types = list_plan_types(input)?;
        let partition_size = window.estimated_row_count / window.estimated_partition_count.max(1);
        let is_large =
            partition_size > self.limits.get_parallel_row_count().max(1) && window.limit.is_none();
        let calls = window
            .functions
            .iter()
            .map(|&function| decompose_function(function, window, &types));
        let Some(calls) = calls.collect::<Option<Vec<_>>>().filter(|_| is_large) else {
            return Ok(None);
        };
        let running_functions: Vec<_> = (window.functions.iter().zip(&calls))
            .filter_map(|(&function, call)| call.is_running.then_some(function))
            .collect();
        let range_key = match window.sort_keys.first() {
            _ if running_functions.is_empty() => None,
            Some(&key) if has_buckets(types[key.column_index]) => Some(key),
            _ => return Ok(None),
        };
        let mut rows = self.share_input(input, &vec![true; types.len()])?;
        let mut key_columns = window.partition_columns.clone();
        if let Some(key) = range_key {
            let range_count =
                (partition_size / RANGE_ROW_COUNT).clamp(MIN_RANGE_COUNT, u16::MAX.into());
            let value = Column(key.column_index);
            let range = self
                .measure_buckets(&rows, &value, range_count as u16)?
                .build_index(&value);
            rows = rows.add_projection((0..types.len()).map(Column).chain([range]));
            key_columns.push(types.len());
        }
        let result_types = &list_window_types(window, &types)?[types.len()..];
        let carries = build_carries(&rows, &key_columns, range_key, &calls, result_types);
        let keys = self.list_carry_keys(&carries, &key_columns)?;
        let (mut next_result, key_count) = (types.len() + 1, key_columns.len());
        if range_key.is_some() {
            rows = rows.add_window(Window {
                partition_columns: key_columns,
                functions: running_functions,
                estimated_partition_count: window.estimated_row_count,
                ..window.clone()
            });
        }
        let mut outputs = list_columns(0..types.len());
        let carry_columns = (list_plan_types(&rows)?.len() + key_count..).map(Column);
        for ((call, &data_type), carry) in calls.iter().zip(result_types).zip(carry_columns) {
            outputs.push(match call.is_running {
                true => add_carry(call.function, Column(next_result), carry, data_type),
                false if call.function == FloatSum => Expression::from_call(
                    ScalarFunction::Number(NumberFunction::FloatTotal(data_type)),
                    vec![carry],
                ),
                false => carry,
            });
            next_result += usize::from(call.is_running);
        }
        let join = Plan::HashJoin {
            kind: JoinKind::Inner,
            probe: Box::new(rows),
            build: Box::new(carries),
            keys,
            conditions: Vec::new(),
        };
        Ok(Some(join.add_projection(outputs)))
    }

    /// Only a key that is NULL in some row pays for the comparison of NULL values.
    fn list_carry_keys(
        &mut self,
        carries: &Plan,
        key_columns: &[usize],
    ) -> Result<Vec<(Expression, Expression)>> {
        let test_key =
            |index| Aggregate::new(Max, Some(Expression::IsNull(Box::new(Column(index)))));
        let tests = (0..key_columns.len())
            .map(test_key)
            .chain([Aggregate::new(Count, None)])
            .collect();
        let has_null = self.fetch_rows(&carries.clone().add_aggregation(Vec::new(), tests))?;
        let (types, mut keys) = (list_plan_types(carries)?, Vec::new());
        for (index, &column) in key_columns.iter().enumerate() {
            let [probe_keys, build_keys] =
                [column, index].map(|column| match has_null.columns[index].get_value(0) {
                    Value::Word(1) => list_null_safe_keys(Column(column), types[index]),
                    _ => vec![Column(column)],
                });
            keys.extend(probe_keys.into_iter().zip(build_keys));
        }
        Ok(keys)
    }
}

/// Outputs `key_columns`, the last of which is the range if there is a `range_key`, and each carry.
fn build_carries(
    rows: &Plan,
    key_columns: &[usize],
    range_key: Option<SortKey>,
    calls: &[Decomposition],
    result_types: &[DataType],
) -> Plan {
    let aggregates = calls.iter().zip(result_types).map(|(call, &data_type)| {
        let read_argument = |index| match (call.function, data_type) {
            (FloatSum, DataType::Float4) => Column(index).cast_to(DataType::Float8),
            _ => Column(index),
        };
        Aggregate::new(call.function, call.column.map(read_argument))
    });
    let totals = rows.clone().add_aggregation(
        list_columns(key_columns.iter().copied()),
        aggregates.collect(),
    );
    let (Some(range_key), key_count) = (range_key, key_columns.len()) else {
        return totals;
    };
    let combine_totals = |(call, column): (&Decomposition, usize)| WindowFunction::Aggregate {
        function: if call.function == Count {
            Sum
        } else {
            call.function
        },
        column: Some(column),
        frame: if call.is_running {
            Frame::end_at(FrameBound::Rows(-1))
        } else {
            Frame::PARTITION
        },
    };
    let window = Window {
        partition_columns: (0..key_count - 1).collect(),
        sort_keys: vec![SortKey {
            column_index: key_count - 1,
            ..range_key
        }],
        functions: calls.iter().zip(key_count..).map(combine_totals).collect(),
        ..Window::default()
    };
    let read_carry = |index: usize| {
        let carry = Column(key_count + calls.len() + index);
        match (calls[index].function, result_types[index]) {
            (Count, data_type) => Coalesce(vec![
                carry.cast_to(data_type),
                Expression::from_word(data_type, 0),
            ]),
            (Sum, DataType::Int8) => carry.cast_to(DataType::Int8),
            _ => carry,
        }
    };
    let outputs = (0..key_count)
        .map(Column)
        .chain((0..calls.len()).map(read_carry));
    totals.add_window(window).add_projection(outputs)
}
