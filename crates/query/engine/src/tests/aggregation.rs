//! Tests of groupings that exceed a thread's tables or the memory limit.

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{AnyValue, Count, Max, Min, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Plan, RankKind,
    RankLimit, ScanError, SortKey, Window, WindowFunction,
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

/// Returns morsels' rows of `TYPES`. The first three columns depend on one of `key_count` keys.
fn generate_keyed_rows(key_count: i64, key_step: i64) -> Vec<Vec<Row>> {
    let random = &mut SmallRng::seed_from_u64(0);
    let mut generate_row = |part_index: i64| {
        let key = random.random_range(0..key_count);
        // Equal keys have different scales in different morsels.
        let (mantissa, scale) = if part_index == 3 {
            (key * 10, 3)
        } else {
            (key, 2)
        };
        vec![
            if part_index == 5 && key % 500 == 0 {
                Datum::Null
            } else {
                Datum::Word(key * key_step)
            },
            encode_text(&format!("key {key}")),
            Value::Scaled { mantissa, scale }.to_datum(),
            Datum::Word(random.random_range(0..1_000_000)),
        ]
    };
    Vec::from_iter((0..12).map(|index| (0..4500).map(|_| generate_row(index)).collect()))
}

#[test]
fn nearly_unique_keys_match_the_reference() {
    let distinct_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(1)))
    };
    let totals = vec![
        create_call(Sum, Some(Column(2))),
        create_call(Count, None),
        create_call(Max, Some(Column(3))),
    ];
    let is_kept = Column(3).compare_with(
        ComparisonOperator::Greater,
        Expression::from_word(DataType::Int4, 999),
    );
    for (key_count, key_step) in [
        (1 << 40, 1),
        (300_000, 1),
        (300_000, 1 << 20),
        (9000, 1 << 20),
    ] {
        let parts = generate_keyed_rows(key_count, key_step);
        let tables = [Vec::from_iter(
            parts.iter().map(|rows| create_morsel(&TYPES, rows)),
        )];
        let (scan, rows) = (scan_all_columns(0, &TYPES), [parts.concat()]);
        for plan in [
            scan.clone()
                .add_aggregation(vec![Column(0)], totals.clone()),
            scan.clone()
                .add_aggregation(vec![Column(2), Column(0)], totals.clone()),
            scan.clone()
                .add_aggregation(Vec::new(), vec![distinct_count.clone()]),
            scan.add_filter(vec![is_kept.clone()])
                .add_aggregation(vec![Column(1)], totals.clone()),
        ] {
            let expected = Ok(format_rows(&plan, interpret_plan(&plan, &rows).unwrap()));
            let context = &create_context(usize::MAX);
            assert!(
                run_in_context(&plan, &tables, 1, context) == expected,
                "{key_count} {plan:?}"
            );
        }
    }
}

#[test]
fn first_rows_of_many_partitions_match_the_reference() {
    for (key_count, kind, max_rank) in [
        (300_000, RankKind::RowNumber, 1),
        (700, RankKind::Rank, 3),
        (700, RankKind::DenseRank, 20),
    ] {
        let parts = generate_keyed_rows(key_count, 3);
        let tables = [Vec::from_iter(
            parts.iter().map(|rows| create_morsel(&TYPES, rows)),
        )];
        let plan = scan_all_columns(0, &TYPES).add_window(Window {
            partition_columns: vec![0],
            sort_keys: vec![SortKey::new(3, true)],
            functions: vec![WindowFunction::Rank(kind)],
            limit: Some(RankLimit { kind, max_rank }),
            // The overestimate gives many partitions of the exchange.
            estimated_row_count: 1 << 28,
            estimated_partition_count: 1 << 28,
        });
        let expected = Ok(format_rows(
            &plan,
            interpret_plan(&plan, &[parts.concat()]).unwrap(),
        ));
        assert!(
            run_in_context(&plan, &tables, 1, &create_context(usize::MAX)) == expected,
            "{kind:?}"
        );
    }
}

#[test]
fn top_n_larger_than_memory_spills() {
    const MEMORY_LIMIT_BYTES: usize = 8 << 20;
    let types = [DataType::Int8; 2];
    let create_row = |index: i64| {
        vec![
            Datum::Word(index * 7919 % 400_000),
            Datum::Word(index << 40),
        ]
    };
    let rows = Vec::from_iter((0..400_000).map(create_row));
    let tables = [Vec::from_iter(
        rows.chunks(8000).map(|rows| create_morsel(&types, rows)),
    )];
    let plan = Plan::TopN {
        input: Box::new(scan_all_columns(0, &types)),
        keys: vec![SortKey::new(0, true)],
        row_count: 300_001,
    };
    let limits = StageLimits::new(1, MEMORY_LIMIT_BYTES);
    let mut cluster =
        ExchangeCluster::new(&tables, limits, MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES / 8);
    let (actual, spilled_bytes) = cluster.run_plan(&plan).unwrap();
    assert!(spilled_bytes > 0 && actual == interpret_plan(&plan, &[rows]).unwrap());
}
