//! Compares cached with uncached results of queries that differ in more than their parameters.

use std::collections::HashSet;
use std::time::Duration;

use lakeshared_plan::AggregateFunction::{Count, FloatSum, Max, Sum};
use lakeshared_plan::ComparisonOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::DataType::{self, Float8, Int4, Int8, Numeric};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Aggregate, CacheOutcome, JoinKind, Plan, TableEstimates};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::aggregate_cache::{
    CAPACITY_BYTES, assert_share, compare_under_changes, create_policy, list_seeds,
};
use super::builders::*;
use super::harness::*;
use super::versioned_tables::VersionedTables;
use crate::CachePolicy;

/// An ID, a branch, a grade, a `numeric(10, 3)` price and a weight.
const TYPES: [DataType; 5] = [Int8, Int4, Int4, Numeric, Float8];
const DISTINCT_COUNTS: [u64; 5] = [1 << 30, 3, 5, 1 << 22, 4];
const PRICE_INDEX: usize = 3;
const PRICE_TYPE_MODIFIER: i32 = (10 << 16 | 3) + 4;

/// Many prices are on a limit of `draw_price_bound`, or next to it.
fn generate_rows(random: &mut SmallRng) -> Vec<Row> {
    let generate_row = |id| {
        let thousandths = random.random_range(-20..20) * 100 + random.random_range(-1..=1);
        let weight: f64 = *[0.0, -0.0, 0.1, 1e30].choose(random).unwrap();
        let mut row = vec![
            Datum::Word(id),
            Datum::Word(random.random_range(0..3)),
            Datum::Word(random.random_range(0..5)),
            parse_numeric(&format!("{:.3}", f64::from(thousandths) / 1000.0)),
            Datum::Word(weight.to_bits() as i64),
        ];
        if let Some(value) = row.get_mut(random.random_range(1..30)) {
            *value = Datum::Null;
        }
        row
    };
    (0..150).map(generate_row).collect()
}

fn scan_table(table_index: usize, column_indexes: &[usize]) -> Plan {
    let columns = column_indexes.iter().map(|&index| (index, TYPES[index]));
    let mut plan = super::cluster::create_scan(table_index, columns);
    if let Plan::Scan(scan) = &mut plan {
        scan.estimates = TableEstimates {
            row_count: 1 << 30,
            distinct_counts: (column_indexes.iter().map(|&index| DISTINCT_COUNTS[index])).collect(),
        };
        for column in &mut scan.columns {
            if column.attribute_index == PRICE_INDEX {
                column.descriptor.type_modifier = PRICE_TYPE_MODIFIER;
            }
        }
    }
    plan
}

fn draw_price_bound(random: &mut SmallRng) -> Expression {
    let digit_count = *[0, 1, 1, 1, 3].choose(random).unwrap();
    let limit = f64::from(random.random_range(-20..20)) / 10.0;
    let (data_type, value) = (Numeric, parse_numeric(&format!("{limit:.digit_count$}")));
    let operator = *[Less, LessOrEqual, Greater, GreaterOrEqual]
        .choose(random)
        .unwrap();
    Column(PRICE_INDEX).compare_with(operator, Expression::Constant { data_type, value })
}

/// Scans only the columns that it needs, in any order. Its join with table 1 has `join_kind`.
fn draw_variation(
    partition_count: usize,
    join_kind: Option<JoinKind>,
    random: &mut SmallRng,
) -> Plan {
    let draw_word = |random: &mut SmallRng| Expression::from_word(Int4, random.random_range(0..4));
    let mut predicates = vec![
        Column(1).compare_with(Equal, draw_word(random)),
        Column(2).compare_with(Less, draw_word(random)),
        draw_price_bound(random),
    ];
    predicates.retain(|_| random.random_bool(0.2));
    let mut keys = vec![Column(1), Column(2), Column(4)];
    keys.retain(|_| random.random_bool(0.3));
    let calls = [
        create_call(Count, None),
        create_call(Count, Some(Column(1))),
        create_call(Sum, Some(Column(0))),
        create_call(Sum, Some(Column(PRICE_INDEX))),
        create_call(FloatSum, Some(Column(4))),
        create_call(Max, Some(Column(0))),
        Aggregate {
            filter: Some(Column(2).compare_with(Greater, draw_word(random))),
            ..create_call(Sum, Some(Column(PRICE_INDEX)))
        },
    ];
    let call_count = random.random_range(1..3);
    let mut aggregates = Vec::from_iter(calls.choose_multiple(random, call_count).cloned());
    let mut indexes = Vec::from_iter(join_kind.map(|_| [0, 2]).into_iter().flatten());
    let operands = (aggregates.iter()).flat_map(|call| call.argument.iter().chain(&call.filter));
    for expression in predicates.iter().chain(&keys).chain(operands) {
        expression.visit_columns(&mut |index| indexes.push(index));
    }
    indexes.sort_unstable();
    indexes.dedup();
    indexes.shuffle(random);
    let find_position = |index| indexes.iter().position(|&other| other == index).unwrap();
    let operands =
        (aggregates.iter_mut()).flat_map(|call| call.argument.iter_mut().chain(&mut call.filter));
    for expression in predicates.iter_mut().chain(&mut keys).chain(operands) {
        *expression = expression.map_columns(find_position);
    }
    let scan_partition = |index| scan_table(index, &indexes).add_filter(predicates.clone());
    let mut input = Plan::Append((0..partition_count).map(scan_partition).collect());
    if let Some(kind) = join_kind {
        let has_branch = kind != JoinKind::Semi && random.random_bool(0.3);
        let build_indexes = if has_branch { &[2, 0, 1][..] } else { &[2, 0] };
        keys.extend(has_branch.then_some(Column(indexes.len() + 2)));
        input = Plan::HashJoin {
            kind,
            probe: Box::new(input),
            build: Box::new(scan_table(1, build_indexes)),
            keys: vec![(Column(find_position(0)), Column(1))],
            conditions: vec![
                Column(find_position(2)).compare_with(GreaterOrEqual, Column(indexes.len())),
            ],
        };
    }
    input.add_aggregation(keys, aggregates)
}

fn is_finer_reuse(outcome: &CacheOutcome) -> bool {
    matches!(outcome, CacheOutcome::Reused { is_finer: true, .. })
}

#[test]
fn queries_that_were_never_sent_before_have_identical_results() {
    let mut outcomes = Vec::new();
    for seed in list_seeds(24) {
        let random = &mut SmallRng::seed_from_u64(!seed);
        let rows = [generate_rows(random), generate_rows(random)];
        let kinds = [JoinKind::Inner, JoinKind::Left, JoinKind::Semi];
        let join_kind = kinds.get(random.random_range(0..5)).copied();
        let (partition_count, mut plans) = (random.random_range(1..3), HashSet::new());
        let draw_new_plan = |random: &mut SmallRng| {
            std::iter::repeat_with(|| draw_variation(partition_count, join_kind, random))
                .find(|plan| plans.insert(plan.clone()))
                .unwrap()
        };
        outcomes.extend(compare_under_changes(
            seed,
            &rows,
            create_policy(),
            50,
            draw_new_plan,
        ));
    }
    assert_share(&outcomes, 0.2, is_finer_reuse);
}

#[test]
fn round_limits_of_a_column_with_many_values_have_identical_results() {
    let mut outcomes = Vec::new();
    for seed in list_seeds(12) {
        let rows = [generate_rows(&mut SmallRng::seed_from_u64(!seed))];
        let draw_plan = |random: &mut SmallRng| {
            let sum = create_call(Sum, Some(Column(PRICE_INDEX)));
            (scan_table(0, &[0, 1, 2, 3]).add_filter(vec![draw_price_bound(random)]))
                .add_aggregation(vec![Column(1)], vec![create_call(Count, None), sum])
        };
        outcomes.extend(compare_under_changes(
            seed,
            &rows,
            create_policy(),
            40,
            draw_plan,
        ));
    }
    assert_share(&outcomes, 0.4, is_finer_reuse);
}

#[test]
fn a_template_with_repeats_gets_a_state_at_the_first_execution() {
    let policy = CachePolicy {
        max_foreground_time: Duration::ZERO,
        ..create_policy()
    };
    let rows = [generate_rows(&mut SmallRng::seed_from_u64(1))];
    let tables = VersionedTables::new(&rows, CAPACITY_BYTES, policy);
    let count_runs_until_reuse = |max_id| {
        let predicate = Column(0).compare_with(Less, Expression::from_word(Int8, max_id));
        let plan = (scan_table(0, &[0, 1]).add_filter(vec![predicate]))
            .add_aggregation(vec![Column(1)], vec![create_call(Count, None)]);
        (1..10).find(|_| {
            tables
                .compare_runs(&plan, tables.lsn, "")
                .has_reused_state()
        })
    };
    assert_eq!(
        [10, 20, 30].map(count_runs_until_reuse),
        [Some(3), Some(2), Some(2)]
    );
}
