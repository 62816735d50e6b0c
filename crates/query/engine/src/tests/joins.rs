//! Tests of range conditions, shared subplans and aggregations above joins on unique keys.

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{Count, Max, Sum};
use lakeshared_plan::ComparisonOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::DataType::{self, Float8, Int8, Numeric};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::JoinKind::{Anti, Full, Inner, Left, RightSemi};
use lakeshared_plan::{ArithmeticOperator, JoinKind, Plan};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::exchange_cluster::ExchangeCluster;
use super::harness::*;
use super::reference::interpret_plan;
use super::stages::{create_triples, scan_triples, sort_rows, split_rows};
use crate::StageLimits;

/// The keys are the first `key_count` columns of both inputs.
fn create_join(
    kind: JoinKind,
    [probe, build]: [Plan; 2],
    key_count: usize,
    conditions: Vec<Expression>,
) -> Plan {
    Plan::HashJoin {
        kind,
        probe: probe.into(),
        build: build.into(),
        keys: Vec::from_iter((0..key_count).map(|index| (Column(index), Column(index)))),
        conditions,
    }
}

fn assert_matches_reference(plan: &Plan, types: &[DataType], rows: &[Vec<Row>]) {
    let split_table =
        |rows: &Vec<Row>| Vec::from_iter(rows.chunks(70).map(|rows| create_morsel(types, rows)));
    let tables = Vec::from_iter(rows.iter().map(split_table));
    let results = [run_plan(plan, &tables, 1), interpret_plan(plan, rows)];
    let [actual, expected] = results.map(|rows| sort_rows(&list_output_types(plan), rows.unwrap()));
    assert!(actual == expected, "{plan:?}");
}

/// Returns rows of a key and two limits. A few intervals are long, empty, unbounded or NULL.
fn generate_intervals(random: &mut SmallRng, data_type: DataType) -> Vec<Row> {
    let (scale, has_special_values) = (random.random_range(5..9), random.random_bool(0.3));
    let generate_row = |_| {
        let low: i64 = random.random_range(-100..100);
        let limits = [low, low + [-1, 0, 1, 3, 9, 150].choose(random).unwrap()];
        let [low, high] = limits.map(|number| match (random.random_range(0..30), data_type) {
            (0, _) => Datum::Null,
            (1, Numeric) if has_special_values => parse_numeric("NaN"),
            (1, Float8) => Datum::Word(f64::NAN.to_bits() as i64),
            (1, Int8) => Datum::Word([i64::MIN, i64::MAX][usize::from(number > 0)]),
            (_, Numeric) => Value::Scaled {
                mantissa: number,
                scale,
            }
            .to_datum(),
            (_, Float8) => Datum::Word((number as f64 / 8.0).to_bits() as i64),
            _ => Datum::Word(number),
        });
        vec![Datum::Word(random.random_range(0..2)), low, high]
    };
    (0..100).map(generate_row).collect()
}

#[test]
fn range_conditions_match_the_reference() {
    for seed in 0..240 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let data_type = [Int8, Numeric, Float8][seed as usize % 3];
        let rows = [(); 2].map(|()| generate_intervals(random, data_type));
        let kind = *[Inner, Left, Anti, RightSemi, Full].choose(random).unwrap();
        let (key_count, condition_count) = (random.random_range(0..2), random.random_range(1..4));
        let generate_condition = |_| {
            let operator = *[Less, LessOrEqual, Greater, GreaterOrEqual]
                .choose(random)
                .unwrap();
            let mut indexes = [random.random_range(1..3), random.random_range(4..6)];
            indexes.rotate_left(random.random_range(0..2));
            Column(indexes[0]).compare_with(operator, Column(indexes[1]))
        };
        let conditions = (0..condition_count).map(generate_condition).collect();
        let types = [Int8, data_type, data_type];
        let inputs = [0, 1].map(|index| scan_all_columns(index, &types));
        assert_matches_reference(
            &create_join(kind, inputs, key_count, conditions),
            &types,
            &rows,
        );
    }
}

#[test]
fn large_range_join_tests_only_nearby_pairs() {
    const ROW_COUNT: i64 = 100_000;
    let rows = create_triples(ROW_COUNT, |index| {
        let low = index * 7919 % ROW_COUNT;
        [0, low, low + 3]
    });
    let apply = |left: Expression, operator, right| left.apply_arithmetic(operator, right, Int8);
    let create_integer = |value| Expression::from_word(Int8, value);
    // A pair whose lower limits differ by 50 would divide by zero.
    let divisor = apply(
        apply(Column(1), ArithmeticOperator::Subtract, Column(4)),
        ArithmeticOperator::Subtract,
        create_integer(50),
    );
    let conditions = vec![
        apply(create_integer(1), ArithmeticOperator::Divide, divisor).test_not_null(),
        Column(1).compare_with(GreaterOrEqual, Column(4)),
        Column(1).compare_with(Less, Column(5)),
    ];
    for key_count in [0, 1] {
        let join = create_join(
            Inner,
            [0, 0].map(scan_triples),
            key_count,
            conditions.clone(),
        );
        let plan = join.add_aggregation(Vec::new(), vec![create_call(Count, None)]);
        let actual = run_plan(&plan, &[split_rows(&rows)], 1).unwrap();
        assert_eq!(actual, [[Datum::Word(3 * ROW_COUNT - 3)]]);
    }
}

#[test]
fn shared_join_runs_once() {
    let tables = [split_rows(&create_triples(100, |index| [index; 3]))];
    let shared = Plan::Shared(add_inner_join(scan_triples(0), scan_triples(0)).into());
    let references = [1, 4].map(|index| shared.clone().add_projection([Column(index)]));
    let mut cluster = ExchangeCluster::new(&tables, StageLimits::new(2, 1 << 30), 1 << 30, 0);
    let (rows, _) = cluster.run_plan(&Plan::Append(references.into())).unwrap();
    assert_eq!((rows.len(), cluster.scan_stage_count), (200, 2));
}

#[test]
fn grouping_by_a_unique_key_merges_nulls_and_repeated_matches() {
    for (is_not_null, is_build_unique) in [(true, true), (false, true), (true, false)] {
        let mut parents = create_triples(200, |index| [index, index % 7, 0]);
        if !is_not_null {
            parents[..2].iter_mut().for_each(|row| row[0] = Datum::Null);
        }
        let rows = [
            parents,
            create_triples(400, |index| [index % 150, index, 0]),
        ];
        let [mut probe, mut build] = [0, 1].map(scan_triples);
        if let Plan::Scan(scan) = &mut probe {
            (scan.columns[0].is_unique, scan.columns[0].is_not_null) = (true, is_not_null);
        }
        if is_build_unique {
            build = build.add_aggregation(vec![Column(0)], vec![create_call(Max, Some(Column(1)))]);
        }
        for kind in [Inner, Left] {
            let calls = [(Max, 1), (Sum, 4)]
                .map(|(function, index)| create_call(function, Some(Column(index))));
            let join = create_join(kind, [probe.clone(), build.clone()], 1, Vec::new());
            assert_matches_reference(
                &join.add_aggregation(vec![Column(0)], calls.into()),
                &[Int8; 3],
                &rows,
            );
        }
    }
}
