//! Results are identical in every order, segmentation and distribution of the input rows.

use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::value::get_payload;
use lakeshared_plan::AggregateFunction::*;
use lakeshared_plan::DataType::{self, Float8, Int4, OpaqueBytes, Text};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, Frame, FrameBound, OrderFunction, Plan, RankKind, RankLimit,
    ScalarFunction, ScanColumn, SortKey, SortOrder, Window, WindowFunction,
};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::builders::encode_text;
use super::exchange_cluster::ExchangeCluster;
use super::harness::*;
use super::reference::interpret_plan;
use super::staged_generator::StagedGenerator;
use super::stages::{format_rows, sort_rows};
use crate::{StageLimits, break_ties_by_identity};

/// An integer, and then a numeric, a float, a padded text and an interval with equal values.
const TYPES: [DataType; 5] = [Int4, DataType::Numeric, Float8, Text, OpaqueBytes];
const ROW_COUNT: usize = 400;

fn generate_row(random: &mut SmallRng) -> Row {
    let digits = ["1.", "-2.5", "0.", "123456789012345678901234567890."];
    let zeros = "0".repeat(*[1, 1, 2, 3, 30].choose(random).unwrap());
    let numeric = format!("{}{zeros}", digits.choose(random).unwrap());
    let float = [0.0, -0.0, 0.0, -0.0, f64::NAN, -f64::NAN, -1.5].choose(random);
    let text = ["a", "a ", "a   ", "b", "b  "].choose(random).unwrap();
    let hours: i64 = random.random_range(0..3) * 24;
    let days = random.random_range(2..4) - hours / 24;
    vec![
        Datum::Word(random.random_range(0..3)),
        parse_numeric(&numeric),
        Datum::Word(float.unwrap().to_bits() as i64),
        encode_text(text),
        Datum::Bytes([hours * 3_600_000_000, days].map(i64::to_le_bytes).concat()),
    ]
}

/// Keeps all that a client can see, which excludes the form of a varlena header.
fn format_datum((datum, data_type): (&Datum, &DataType)) -> String {
    match data_type {
        _ if *datum == Datum::Null => "NULL".to_owned(),
        DataType::Numeric => format!("{:?}", Numeric::from_value(datum.into())),
        Text => format!("{:?}", get_payload(datum.into())),
        _ => format!("{datum:?}"),
    }
}

fn assert_deterministic(plan: &Plan) {
    let (random, types) = (&mut SmallRng::seed_from_u64(1), list_output_types(plan));
    let mut rows = Vec::from_iter((0..ROW_COUNT).map(|_| generate_row(random)));
    let mut expected = None;
    for run in 0..12 {
        rows.shuffle(random);
        // A morsel with one row stores its numeric as a scaled integer.
        let morsels = rows.chunks([1, 3, ROW_COUNT][run % 3]);
        let tables = [morsels.map(|rows| create_morsel(&TYPES, rows)).collect()];
        let limits = StageLimits {
            node_count: [1, 3][run % 2],
            memory_bytes: usize::MAX,
            inline_bytes: 0,
            min_partitioned_row_count: [0, usize::MAX][run / 6],
        };
        let mut cluster = ExchangeCluster::new(&tables, limits, usize::MAX, usize::MAX);
        let format_row = |row: &Row| Vec::from_iter(row.iter().zip(&types).map(format_datum));
        let mut actual = Vec::from_iter(cluster.run_plan(plan).unwrap().0.iter().map(format_row));
        if !matches!(plan, Plan::Sort { .. }) {
            actual.sort();
        }
        assert!(!actual.is_empty());
        assert!(
            *expected.get_or_insert(actual.clone()) == actual,
            "run {run} of {plan:?}"
        );
    }
}

fn scan_table() -> Plan {
    scan_all_columns(0, &TYPES)
}

/// Returns a stored numeric, a wide one, and a float.
fn list_keys() -> [Expression; 3] {
    let multiply = ArithmeticOperator::Multiply;
    let square = Column(1).apply_arithmetic(multiply, Column(1), DataType::Numeric);
    [Column(1), square, Column(2)]
}

fn list_order_keys() -> [Expression; 2] {
    let text_order = SortOrder::Text {
        locale: None,
        ignores_trailing_spaces: true,
    };
    [(text_order, 3), (SortOrder::Interval, 4)].map(|(order, index)| {
        let function = ScalarFunction::Order(OrderFunction::Encode, order);
        Expression::from_call(function, vec![Column(index)])
    })
}

#[test]
fn group_keys_are_deterministic() {
    let key_lists = list_keys().map(|key| vec![key]).into_iter();
    for keys in key_lists.chain([list_keys().to_vec()]) {
        for function in [Count, Max, DenseDistinctCount] {
            let aggregates = vec![Aggregate::new(function, Some(Column(0)))];
            assert_deterministic(&scan_table().add_aggregation(keys.clone(), aggregates));
        }
    }
}

#[test]
fn aggregates_that_select_an_input_are_deterministic() {
    let build_percentile = |fraction: f64| Percentile {
        fraction_bits: fraction.to_bits(),
        is_continuous: false,
        is_descending: fraction > 0.5,
    };
    let mut aggregates = Vec::new();
    for argument in list_keys().into_iter().chain(list_order_keys()) {
        let [low, high] = [0.4, 0.6].map(build_percentile);
        let functions = [Min, Max, AnyValue, low, high];
        aggregates.extend(functions.map(|call| Aggregate::new(call, Some(argument.clone()))));
    }
    let is_descending = false;
    aggregates.extend(list_keys().map(|key| Aggregate::new(Mode { is_descending }, Some(key))));
    aggregates.extend([3, 4].map(|index| Aggregate::new(AnyValue, Some(Column(index)))));
    aggregates.push(Aggregate {
        is_distinct: true,
        ..Aggregate::new(Sum, Some(Column(1)))
    });
    for aggregate in aggregates {
        assert_deterministic(&scan_table().add_aggregation(vec![Column(0)], vec![aggregate]));
    }
}

#[test]
fn ties_of_sorts_are_deterministic() {
    for column in 0..3 {
        let (input, keys) = (Box::new(scan_table()), vec![SortKey::new(column, true)]);
        assert_deterministic(&Plan::TopN {
            input: input.clone(),
            keys: keys.clone(),
            row_count: 7,
        });
        assert_deterministic(&Plan::Sort {
            input,
            keys,
            estimated_row_count: 100_000,
        });
    }
}

#[test]
fn ties_of_windows_are_deterministic() {
    let kind = RankKind::RowNumber;
    let frame = Frame::end_at(FrameBound::Groups(0));
    let (column, row_index) = (3, -1);
    let moving_maximum = WindowFunction::Aggregate {
        function: Max,
        column: Some(1),
        frame: Frame {
            start: FrameBound::Groups(-1),
            ..frame
        },
    };
    let last_value = WindowFunction::Value {
        column,
        row_index,
        frame,
    };
    for (functions, limit) in [
        (vec![], Some(RankLimit { kind, max_rank: 1 })),
        (vec![WindowFunction::Rank(kind)], None),
        (vec![moving_maximum], None),
        (vec![last_value], None),
    ] {
        assert_deterministic(&scan_table().add_window(Window {
            partition_columns: vec![2],
            sort_keys: vec![SortKey::new(0, false)],
            functions,
            limit,
            ..Window::default()
        }));
    }
}

pub fn add_addresses(mut tables: Vec<Vec<crate::Morsel>>) -> Vec<Vec<crate::Morsel>> {
    for (morsel, block) in tables.iter_mut().flatten().zip(0..) {
        let offsets = (1..=morsel.row_count as u16).rev();
        let addresses = offsets.map(|offset| ScanColumn::encode_address(block * 99, offset));
        let addresses =
            lakeshared_columnar::Column::from_integers(&Vec::from_iter(addresses), None, None);
        morsel.columns.push(addresses.into());
    }
    tables
}

#[test]
fn a_sort_without_keys_gives_any_plan_one_order() {
    for seed in 0..400 {
        let mut generator = StagedGenerator::new(seed);
        let input = generator.generate_plan(seed as usize % 4);
        let expected = interpret_plan(&input, &generator.rows).unwrap();
        let mut tables = add_addresses(generator.tables.clone());
        let results = [(1, 1), (3, 1000)].map(|(node_count, estimated_row_count)| {
            tables.iter_mut().for_each(|morsels| morsels.reverse());
            let plan = break_ties_by_identity(Plan::Sort {
                input: Box::new(input.clone()),
                keys: Vec::new(),
                estimated_row_count,
            });
            let mut rows = run_plan(&plan.unwrap(), &tables, node_count).unwrap();
            rows.iter_mut()
                .for_each(|row| row.truncate(input.count_columns()));
            rows
        });
        let types = &list_output_types(&input);
        assert_eq!(
            sort_rows(types, results[0].clone()),
            sort_rows(types, expected),
            "seed {seed}"
        );
        let [first, second] = results.map(|rows| format_rows(types, rows));
        assert_eq!(first, second, "seed {seed}");
    }
}
