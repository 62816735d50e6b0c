//! Tests of the aggregate cache, and of groupings that exceed a thread's tables or the memory limit.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_plan::AggregateFunction::{AnyValue, Count, Max, Min, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Plan, ScanError,
};
use lakeshared_scheduler::{ExecutionContext, NodeLimits, NodeResources};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::exchange_cluster::ExchangeCluster;
use super::generator::Generator;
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

fn create_cache(capacity_bytes: usize) -> (Arc<NodeResources>, ExecutionContext) {
    let node = Arc::new(NodeResources::new(NodeLimits {
        aggregate_cache_bytes: capacity_bytes,
        ..NodeLimits::default()
    }));
    let context = create_context(usize::MAX).with_node_resources(node.clone());
    (node, context.with_aggregate_cache(true))
}

/// The second run of a plan builds its blocks.
fn fill_cache(plan: &Plan, tables: &[Vec<Morsel>], context: &ExecutionContext) {
    for _ in 0..2 {
        run_in_context(plan, tables, 1, context).unwrap();
    }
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

/// Changes the visibility of random rows, and sometimes replaces, removes or repeats a morsel.
fn change_table(random: &mut SmallRng, table: &mut Vec<Morsel>, spare_morsels: &[Morsel]) {
    for morsel in table.iter_mut() {
        let visibility = morsel.visibility.as_deref().cloned();
        let mut visibility = visibility.unwrap_or_else(|| Bitmap::new(morsel.row_count, true));
        let probability = [0.0, 0.01, 0.3, 1.0][random.random_range(0..4)];
        for row in (0..morsel.row_count).filter(|_| random.random_bool(probability)) {
            visibility.set(row, !visibility.get(row));
        }
        if probability > 0.0 {
            morsel.visibility = visibility.has_zeros().then(|| Arc::new(visibility));
        }
    }
    if random.random_bool(0.3) && !table.is_empty() {
        table.swap_remove(random.random_range(0..table.len()));
    }
    if random.random_bool(0.4) {
        table.push(spare_morsels[random.random_range(0..spare_morsels.len())].clone());
    }
}

/// Runs `plan` with and without the cache while table 0 changes.
fn compare_cached_results(
    random: &mut SmallRng,
    plan: &Plan,
    mut tables: Vec<Vec<Morsel>>,
    context: &ExecutionContext,
) {
    let spare_morsels = tables[0].clone();
    for round in 0..7 {
        let expected = run_in_context(plan, &tables, 1, &create_context(usize::MAX));
        match (run_in_context(plan, &tables, 1, context), expected) {
            // If several rows fail, either run can report any of them.
            (Err(_), Err(_)) => {}
            (actual, expected) => assert!(actual == expected, "round {round}: {plan:?}"),
        }
        change_table(random, &mut tables[0], &spare_morsels);
    }
}

#[test]
fn cached_sums_equal_uncached_ones_under_random_changes() {
    let (node, context) = create_cache(64 << 20);
    for seed in 0..40 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let keys = [
            vec![],
            vec![Column(0)],
            vec![Column(1), Column(3)],
            vec![Column(2)],
        ][seed as usize % 4]
            .clone();
        let generate_morsel = |_| {
            let row_count = [3, 70, 300][random.random_range(0..3)];
            create_morsel(
                &TYPES,
                &generate_rows(random, row_count, (50, 1 << (seed % 3 * 20))),
            )
        };
        let table = (0..30).map(generate_morsel).collect();
        let plan = add_aggregation(
            scan_all_columns(0, &TYPES),
            keys,
            list_invertible_aggregates(),
        );
        let cached_row_count = node.get_cached_row_count();
        compare_cached_results(random, &plan, vec![table], &context);
        assert!(node.get_cached_row_count() > cached_row_count);
    }
}

#[test]
fn random_plans_have_the_same_results_with_the_cache() {
    let (node, context) = create_cache(64 << 20);
    for seed in 0..100 {
        let (mut generator, random) = (Generator::new(seed), &mut SmallRng::seed_from_u64(seed));
        let tables = [[7, 150], [1, 5]].map(|row_counts| generator.generate_table(&row_counts).0);
        for _ in 0..5 {
            compare_cached_results(
                random,
                &generator.generate_plan(),
                tables.to_vec(),
                &context,
            );
        }
    }
    assert!(node.get_cached_row_count() > 0);
}

#[test]
fn cache_forgets_the_scale_and_the_infinity_of_a_deleted_row() {
    let types = [DataType::Numeric, DataType::Bool];
    let choose_value = |other| Expression::Case {
        branches: vec![(Column(1), Column(0))],
        otherwise: create_constant(DataType::Numeric, parse_numeric(other)).into(),
    };
    let infinity = create_constant(DataType::Numeric, parse_numeric("Infinity"));
    let product = create_arithmetic(
        ArithmeticOperator::Multiply,
        DataType::Numeric,
        Column(0),
        infinity,
    );
    let cases = [
        (["1.000", "1.0"], Column(0)),
        (["Infinity", "1"], Column(0)),
        (["1.00", "1.00"], choose_value("1")),
        (["1", "1"], product),
    ];
    for (values, argument) in cases {
        let rows =
            [0, 1].map(|index| vec![parse_numeric(values[index]), Datum::Word(1 - index as i64)]);
        let mut tables = [vec![create_morsel(&types, &rows)]];
        let scan = || scan_all_columns(0, &types);
        let plans = [
            add_aggregation(
                scan(),
                Vec::new(),
                vec![create_call(Sum, Some(argument.clone()))],
            ),
            add_aggregation(
                add_projection(scan(), vec![argument]),
                Vec::new(),
                vec![create_call(Sum, Some(Column(0)))],
            ),
        ];
        let (_, context) = create_cache(1 << 20);
        for plan in plans {
            tables[0][0].visibility = None;
            fill_cache(&plan, &tables, &context);
            tables[0][0].visibility = Some(Arc::new([false, true].into_iter().collect()));
            let expected =
                format_rows(&plan, interpret_plan(&plan, &[rows[1..].to_vec()]).unwrap());
            assert_eq!(run_in_context(&plan, &tables, 1, &context), Ok(expected));
        }
    }
}

#[test]
fn runs_on_other_shards_keep_the_cached_blocks() {
    let (node, context) = create_cache(1 << 20);
    let rows = generate_rows(&mut SmallRng::seed_from_u64(0), 3000, (10, 1));
    let shards =
        [&rows[..1000], &rows[1000..]].map(|rows| (rows, [vec![create_morsel(&TYPES, rows)]]));
    let plan = add_aggregation(
        scan_all_columns(0, &TYPES),
        vec![Column(0)],
        vec![create_call(Count, None)],
    );
    (shards.iter()).for_each(|(_, tables)| fill_cache(&plan, tables, &context));
    let start_row_count = node.get_cached_row_count();
    for (rows, tables) in &shards {
        let expected = format_rows(&plan, interpret_plan(&plan, &[rows.to_vec()]).unwrap());
        assert_eq!(run_in_context(&plan, tables, 1, &context), Ok(expected));
    }
    assert_eq!(node.get_cached_row_count() - start_row_count, 3000);
}

#[test]
fn cache_is_bounded_and_keeps_no_column_alive() {
    const CAPACITY_BYTES: usize = 100_000;
    let (node, context) = create_cache(CAPACITY_BYTES);
    let rows = generate_rows(&mut SmallRng::seed_from_u64(0), 5000, (1000, 1));
    let tables = [vec![create_morsel(&TYPES, &rows)]];
    for limit in 0..100 {
        let limit = create_constant(DataType::Int4, Datum::Word(limit));
        let is_less = create_comparison(ComparisonOperator::Less, Column(3), limit);
        let input = add_filter(scan_all_columns(0, &TYPES), vec![is_less]);
        let plan = add_aggregation(input, vec![Column(0)], vec![create_call(Count, None)]);
        fill_cache(&plan, &tables, &context);
        assert!((1..=CAPACITY_BYTES).contains(&crate::get_aggregate_cache_bytes(&node)));
    }
    assert!((tables[0][0].columns.iter()).all(|column| Arc::strong_count(column) == 1));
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
