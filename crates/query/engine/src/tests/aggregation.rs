//! Tests of groupings that exceed a thread's tables or the memory limit.

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{AnyValue, Count, Max, Min, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Plan, ScanError,
};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::exchange_cluster::ExchangeCluster;
use super::harness::*;
use super::random_plans::format_rows;
use super::reference::interpret_plan;
use crate::{Morsel, Result, StageLimits};

const TYPES: [DataType; 4] = [
    DataType::Int8,
    DataType::Text,
    DataType::Numeric,
    DataType::Int4,
];

fn run_in_context(
    plan: &Plan,
    tables: &[Vec<Morsel>],
    node_count: usize,
    context: &ExecutionContext,
) -> Result<Vec<String>> {
    let (types, mut rows) = (list_output_types(plan), Vec::new());
    run_with_sink(plan, tables, node_count, context, &mut |batch| {
        rows.extend(decode_batch(&batch, &types));
        Ok(())
    })?;
    Ok(format_rows(plan, rows))
}

/// Returns rows of `TYPES` with up to `group_count` values in the first column, `key_step` apart.
fn generate_rows(
    random: &mut SmallRng,
    row_count: usize,
    (group_count, key_step): (i64, i64),
) -> Vec<Row> {
    let (scale, magnitude) = (random.random_range(2..4), 1 << random.random_range(4..40));
    let mut generate_row = || {
        let key = random.random_range(0..group_count);
        let mantissa = random.random_range(-magnitude..magnitude);
        let values = [
            Datum::Word(key * key_step - 7),
            encode_text(&(key % 11).to_string()),
            Value::Scaled { mantissa, scale }.to_datum(),
            Datum::Word(random.random_range(-3..100)),
        ];
        (values.map(|value| {
            if random.random_bool(0.05) {
                Datum::Null
            } else {
                value
            }
        }))
        .into()
    };
    (0..row_count).map(|_| generate_row()).collect()
}

/// Returns counts and sums, with and without filters.
fn list_invertible_aggregates() -> Vec<Aggregate> {
    let square = create_arithmetic(
        ArithmeticOperator::Multiply,
        DataType::Int4,
        Column(3),
        Column(3),
    );
    let totals = [
        create_call(Count, None),
        create_call(Count, Some(Column(1))),
        create_call(Sum, Some(Column(2))),
        create_call(Sum, Some(square)),
    ];
    let add_filter = |limit| {
        let limit = create_constant(DataType::Int4, Datum::Word(limit));
        let filter = Some(create_comparison(
            ComparisonOperator::Less,
            Column(3),
            limit,
        ));
        totals.clone().map(|total| Aggregate {
            filter: filter.clone(),
            ..total
        })
    };
    [add_filter(0), totals.clone(), add_filter(50)].concat()
}

#[test]
fn packed_sums_match_the_reference() {
    // The morsels change the scale and the magnitude of the sums, and fill the packed words.
    let random = &mut SmallRng::seed_from_u64(0);
    for (keys, group_count) in [
        (vec![], 1),
        (vec![Column(0)], 3),
        (vec![Column(0), Column(1)], 40),
    ] {
        let mut parts: Vec<_> = (0..3)
            .map(|_| generate_rows(random, 5000, (group_count, 1)))
            .collect();
        parts.splice(1..1, vec![parts[0].clone(); 3]);
        let tables = [parts
            .iter()
            .map(|rows| create_morsel(&TYPES, rows))
            .collect()];
        let plan = add_aggregation(
            scan_all_columns(0, &TYPES),
            keys,
            list_invertible_aggregates(),
        );
        let expected = format_rows(&plan, interpret_plan(&plan, &[parts.concat()]).unwrap());
        assert!(run_in_context(&plan, &tables, 1, &create_context(usize::MAX)) == Ok(expected));
    }
}

#[test]
fn packed_words_are_unpacked_before_they_overflow() {
    let types = [DataType::Int8; 2];
    for value in [(1 << 40) - 1, 1 - (1 << 40)] {
        let create_row = |index| vec![Datum::Word((index == 0).into()), Datum::Word(value)];
        let rows: Vec<Row> = (0..30_000).map(create_row).collect();
        let tables = [vec![create_morsel(&types, &rows)]];
        let aggregates = vec![create_call(Count, None), create_call(Sum, Some(Column(1)))];
        let plan = add_aggregation(scan_all_columns(0, &types), vec![Column(0)], aggregates);
        let expected = format_rows(&plan, interpret_plan(&plan, &[rows]).unwrap());
        assert_eq!(
            run_in_context(&plan, &tables, 1, &create_context(usize::MAX)),
            Ok(expected)
        );
    }
}

#[test]
fn truncated_timestamps_are_grouped_by_their_periods() {
    const MICROS_PER_DAY: i64 = 86_400_000_000;
    let types = [DataType::Timestamp];
    // The morsels have one, a few, many, and too many periods to list.
    let create_rows = |day_count: i64| -> Vec<Row> {
        let create_value = |index: i64| match index % 50 {
            0 => Datum::Null,
            _ => Datum::Word((index * 37 % day_count - day_count / 3) * MICROS_PER_DAY - index % 2),
        };
        (0..5000).map(|index| vec![create_value(index)]).collect()
    };
    let parts = [12, 200, 3000, 100_000, 1, 200].map(create_rows);
    let tables = [parts
        .iter()
        .map(|rows| create_morsel(&types, rows))
        .collect()];
    let month = Expression::DateTrunc {
        unit: DateUnit::Month,
        operand: Column(0).into(),
        time_zone: None,
    };
    let plan = add_aggregation(
        scan_all_columns(0, &types),
        vec![month],
        vec![create_call(Count, None)],
    );
    let expected = format_rows(&plan, interpret_plan(&plan, &[parts.concat()]).unwrap());
    assert!(run_in_context(&plan, &tables, 1, &create_context(usize::MAX)) == Ok(expected));
}

#[test]
fn groups_of_one_joined_morsel_count_against_the_memory_limit() {
    // Without the limit, the 2.5 billion pairs would be held until the morsel ends.
    let types = [DataType::Int8; 2];
    let create_row = |index: i64| vec![Datum::Word(0), Datum::Word(index << 40)];
    let rows: Vec<Row> = (0..50_000).map(create_row).collect();
    let join = add_inner_join(scan_all_columns(0, &types), scan_all_columns(0, &types));
    let plan = add_aggregation(join, vec![Column(1), Column(3)], Vec::new());
    let result = run_in_context(
        &plan,
        &[vec![create_morsel(&types, &rows)]],
        1,
        &create_context(32 << 20),
    );
    assert!(matches!(result, Err(ScanError::Overloaded(_))));
}

#[test]
fn groupings_larger_than_memory_spill() {
    const MEMORY_LIMIT_BYTES: usize = 8 << 20;
    let random = &mut SmallRng::seed_from_u64(0);
    let distinct_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(2)))
    };
    // The text depends on the key, unless either is NULL.
    let any_text = Aggregate {
        filter: Some(Expression::Not(Expression::IsNull(Column(0).into()).into())),
        ..create_call(AnyValue, Some(Column(1)))
    };
    let other_aggregates = vec![
        create_call(Min, Some(Column(1))),
        create_call(Max, Some(Column(2))),
        any_text,
        distinct_count,
    ];
    // The steps select partitioning by range and by hash.
    for (key_step, aggregates) in [
        (1, list_invertible_aggregates()),
        (1 << 30, other_aggregates),
    ] {
        let parts: Vec<_> = (0..30)
            .map(|_| generate_rows(random, 8000, (150_000, key_step)))
            .collect();
        let tables = [parts
            .iter()
            .map(|rows| create_morsel(&TYPES, rows))
            .collect()];
        let groups = add_aggregation(scan_all_columns(0, &TYPES), vec![Column(0)], aggregates);
        let expected = Ok(format_rows(
            &groups,
            interpret_plan(&groups, &[parts.concat()]).unwrap(),
        ));
        assert!(run_in_context(&groups, &tables, 2, &create_context(usize::MAX)) == expected);
        let limits = StageLimits::new(2, MEMORY_LIMIT_BYTES);
        let mut cluster =
            ExchangeCluster::new(&tables, limits, MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES / 8);
        let (rows, spilled_bytes) = cluster.run_plan(&groups).unwrap();
        assert!(spilled_bytes > 0 && Ok(format_rows(&groups, rows)) == expected);
    }
}
