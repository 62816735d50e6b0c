//! Tests of plans with several stages: nesting, broadcast, partitioning and spilling.

use lakeshared_plan::AggregateFunction::{Count, Sum};
use lakeshared_plan::ComparisonOperator::Greater;
use lakeshared_plan::DataType::{self, Int8};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::JoinKind::{Anti, Full, Inner, Left, RightAnti, RightSemi, Semi};
use lakeshared_plan::{Aggregate, JoinKind, Plan};
use lakeshared_types::Datum;

use super::builders::*;
use super::exchange_cluster::ExchangeCluster;
use super::harness::*;
use super::reference::{canonicalize, interpret_plan};
use super::staged_generator::{StagedGenerator, TYPES};
use crate::{Morsel, StageLimits};

const TRIPLE_TYPES: [DataType; 3] = [Int8; 3];

pub fn format_rows(types: &[DataType], rows: Vec<Row>) -> Vec<String> {
    let format_row = |row: Row| {
        let datums = types
            .iter()
            .zip(&row)
            .map(|(&data_type, datum)| canonicalize(data_type, datum));
        format!("{:?}", datums.collect::<Row>())
    };
    rows.into_iter().map(format_row).collect()
}

pub fn sort_rows(types: &[DataType], rows: Vec<Row>) -> Vec<String> {
    let mut rows = format_rows(types, rows);
    rows.sort();
    rows
}

pub fn create_triples(row_count: i64, create_triple: impl Fn(i64) -> [i64; 3]) -> Vec<Row> {
    (0..row_count)
        .map(|index| create_triple(index).map(Datum::Word).into())
        .collect()
}

pub fn split_rows(rows: &[Row]) -> Vec<Morsel> {
    rows.chunks(7000)
        .map(|rows| create_morsel(&TRIPLE_TYPES, rows))
        .collect()
}

pub fn scan_triples(table_index: usize) -> Plan {
    scan_all_columns(table_index, &TRIPLE_TYPES)
}

/// Joins the triples of tables 0 and 1 on their first `key_count` columns, and sums each column.
fn sum_joined_triples(kind: JoinKind, key_count: usize) -> Plan {
    let join = Plan::HashJoin {
        kind,
        probe: scan_triples(0).into(),
        build: scan_triples(1).into(),
        keys: (0..key_count)
            .map(|index| (Column(index), Column(index)))
            .collect(),
        conditions: Vec::new(),
    };
    let columns = 0..list_output_types(&join).len();
    let sums = columns.map(|index| create_call(Sum, Some(Column(index))));
    add_aggregation(
        join,
        Vec::new(),
        sums.chain([create_call(Count, None)]).collect(),
    )
}

#[test]
fn random_trees_match_the_reference_under_every_distribution() {
    let factor = std::env::var("ENGINE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let (mut nonempty_count, mut join_count, mut merge_count, mut spill_count) = (0, 0, 0, 0);
    let seed_count = 1000 * factor;
    for seed in 0..seed_count {
        let mut generator = StagedGenerator::new(seed);
        let plan = generator.generate_plan(3);
        let limits = StageLimits {
            node_count: generator.choose(&[1, 2, 3, 8]),
            memory_bytes: generator.choose(&[8000, 40_000, usize::MAX]),
            inline_bytes: generator.choose(&[0, 0, 5000, usize::MAX]),
            min_partitioned_row_count: generator.choose(&[0, usize::MAX]),
        };
        let exchange_bytes = generator.choose(&[0, 5000, usize::MAX]);
        let tables = generator.tables.clone();
        let mut cluster = ExchangeCluster::new(&tables, limits, usize::MAX, exchange_bytes);
        let (actual, spilled_bytes) = cluster.run_plan(&plan).unwrap();
        let expected = interpret_plan(&plan, &generator.rows).unwrap();
        nonempty_count += u64::from(!expected.is_empty());
        assert_eq!(
            sort_rows(&TYPES, actual),
            sort_rows(&TYPES, expected),
            "seed {seed}"
        );
        if seed % 4 == 0 {
            let sort = Plan::Sort {
                input: plan.into(),
                keys: (0..5)
                    .map(|index| generator.generate_sort_key((seed as usize + index) % 5))
                    .collect(),
                estimated_row_count: generator.choose(&[0, 10_000_000]),
            };
            let (actual, _) = cluster.run_plan(&sort).unwrap();
            let expected = interpret_plan(&sort, &generator.rows).unwrap();
            assert_eq!(
                format_rows(&TYPES, actual),
                format_rows(&TYPES, expected),
                "seed {seed}"
            );
        }
        join_count += u64::from(cluster.partitioned_join_count > 0);
        merge_count += u64::from(cluster.partitioned_merge_count > 0);
        spill_count += u64::from(spilled_bytes > 0);
    }
    let counts = [nonempty_count, join_count, merge_count, spill_count];
    assert!(
        counts.iter().all(|count| count * 10 > seed_count),
        "{counts:?}"
    );
}

#[test]
fn index_with_many_partitions_finds_unique_repeated_and_composite_keys() {
    // The steps select the consecutive, the ranked and the hashed layout.
    for key_step in [1, 7, 1 << 45] {
        for (key_count, shuffle_factor) in [(40_000, 1), (40_000, 7919), (15_000, 7919)] {
            let create_triple = |key: i64, index| [key * key_step, key % 5 * key_step, index];
            let rows = [
                create_triples(10_000, |index| {
                    create_triple(index * 13 % 41_000 - 500, index)
                }),
                create_triples(40_000, |index| {
                    create_triple(index * shuffle_factor % key_count, index)
                }),
            ];
            let tables = rows.each_ref().map(|rows| split_rows(rows));
            for (kind, column_count) in [(Left, 1), (Inner, 2)] {
                let plan = sum_joined_triples(kind, column_count);
                let case = (key_step, key_count, shuffle_factor, kind);
                assert_eq!(
                    run_plan(&plan, &tables, 1),
                    interpret_plan(&plan, &rows),
                    "{case:?}"
                );
            }
        }
    }
}

#[test]
fn large_build_sides_compare_text_and_uuid_keys() {
    let types = [DataType::Text, DataType::Uuid, Int8];
    let create_row = |key: i64, index: i64| {
        // Lengths range from 0 to 25, and some texts differ only in a trailing zero byte.
        let text = format!("{:\0<1$}", key / 2, (key % 26) as usize);
        let encode = [encode_text, encode_long_text, encode_compressed_text][index as usize % 3];
        let uuid = Datum::Bytes((-i128::from(key)).to_le_bytes().into());
        match key {
            0 => vec![Datum::Null, Datum::Null, Datum::Word(index)],
            1 => vec![encode_text(""), uuid, Datum::Word(index)],
            _ => vec![encode(&text), uuid, Datum::Word(index)],
        }
    };
    for key_count in [24_000, 5000] {
        let rows: [Vec<Row>; 2] = [
            (0..6000)
                .map(|index| create_row(index * 7 % 30_000, index))
                .collect(),
            (0..24_000)
                .map(|index| create_row(index % key_count, index))
                .collect(),
        ];
        let split = |rows: &Vec<Row>| {
            rows.chunks(7000)
                .map(|rows| create_morsel(&types, rows))
                .collect()
        };
        let tables: [Vec<Morsel>; 2] = rows.each_ref().map(split);
        for key_indexes in [vec![0], vec![1], vec![0, 1]] {
            let join = Plan::HashJoin {
                kind: JoinKind::Left,
                probe: scan_all_columns(0, &types).into(),
                build: scan_all_columns(1, &types).into(),
                keys: key_indexes
                    .into_iter()
                    .map(|index| (Column(index), Column(index)))
                    .collect(),
                conditions: Vec::new(),
            };
            let plan = add_projection(join, vec![Column(2), Column(5), Column(3)]);
            let results = [run_plan(&plan, &tables, 1), interpret_plan(&plan, &rows)];
            let [actual, expected] =
                results.map(|rows| sort_rows(&[Int8, Int8, DataType::Text], rows.unwrap()));
            assert!(actual == expected, "{plan:?}");
        }
    }
}

#[test]
fn join_and_distinct_count_larger_than_memory_spill() {
    const ROW_COUNT: i64 = 400_000;
    const MEMORY_BYTES: usize = 4 << 20;
    let rows = create_triples(ROW_COUNT, |index| {
        [(index * 7919 % ROW_COUNT) << 20, index, 1]
    });
    let tables = [split_rows(&rows)];
    let distinct_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(4)))
    };
    for (node_count, is_key_computed) in [(1, true), (3, true), (1, false), (3, false)] {
        let key = match is_key_computed {
            true => Expression::Coalesce(vec![Column(0), Column(1)]),
            false => Column(0),
        };
        let probe = scan_triples(0).add_projection([key, Column(1), Column(2)]);
        let aggregates = vec![create_call(Count, None), distinct_count.clone()];
        let plan = add_inner_join(probe, scan_triples(0)).add_aggregation(Vec::new(), aggregates);
        let limits = StageLimits::new(node_count, MEMORY_BYTES);
        let mut cluster = ExchangeCluster::new(&tables, limits, MEMORY_BYTES, MEMORY_BYTES / 4);
        let (rows, spilled_bytes) = cluster.run_plan(&plan).unwrap();
        assert_eq!(rows, [[ROW_COUNT; 2].map(Datum::Word)]);
        assert!(spilled_bytes > 0);
        assert_eq!(cluster.partitioned_join_count > 0, is_key_computed);
    }
}

#[test]
fn join_in_passes_outputs_null_and_outlying_probe_keys_once() {
    for key_step in [1, 1 << 52] {
        let mut rows = [
            create_triples(4000, |index| [(index - 2000) * key_step, index, 1]),
            create_triples(3000, |index| {
                [(index * index % 2999 - 1500) * key_step, index, 1]
            }),
        ];
        (rows.iter_mut().flatten().step_by(97)).for_each(|row| row[0] = Datum::Null);
        let tables = rows.each_ref().map(|rows| split_rows(rows));
        for kind in [Inner, Left, Semi, Anti, RightSemi, RightAnti, Full] {
            let plan = sum_joined_triples(kind, 1);
            let is_key_set = key_step == 1 && matches!(kind, Semi | Anti);
            let limits = StageLimits::new(2, if is_key_set { 16_000 } else { 80_000 });
            let mut cluster = ExchangeCluster::new(&tables, limits, usize::MAX, usize::MAX);
            let (actual, _) = cluster.run_plan(&plan).unwrap();
            assert_eq!(actual, interpret_plan(&plan, &rows).unwrap(), "{kind:?}");
            assert!(
                cluster.scan_stage_count > 2 && cluster.partitioned_join_count == 0,
                "{kind:?} with key_step {key_step} did not run in passes"
            );
        }
    }
}

#[test]
fn distinct_counts_of_a_unique_probe_column_need_no_pairs() {
    let parents = create_triples(3000, |index| [index, index * 3, index % 7]);
    // The children of one parent exceed a batch, and some parents have one child or none.
    let children = create_triples(15_000, |index| {
        [(index % 2 * index * index / 40_000) % 2900, index % 11, 0]
    });
    let unique_children = create_triples(2000, |index| [index, index % 11, 0]);
    let mut probe = scan_triples(0);
    if let Plan::Scan(scan) = &mut probe {
        scan.columns[..2]
            .iter_mut()
            .for_each(|column| column.is_unique = true);
    }
    let create_plan = |key_index, argument_index, filter_index: Option<usize>| {
        let create_filter = |index| {
            create_comparison(
                Greater,
                Column(index),
                create_constant(Int8, Datum::Word(2)),
            )
        };
        let count = Aggregate {
            is_distinct: true,
            filter: filter_index.map(create_filter),
            ..create_call(Count, Some(Column(argument_index)))
        };
        let join = add_inner_join(probe.clone(), scan_triples(1));
        let input = add_projection(join, [2, 0, 1, 3, 4].map(Column).into());
        add_aggregation(
            input,
            vec![Column(key_index)],
            vec![count, create_call(Sum, Some(Column(4)))],
        )
    };
    for children in [children, unique_children] {
        let rows = [parents.clone(), children];
        let tables = rows.each_ref().map(|rows| split_rows(rows));
        for (key_index, filter_index) in [(0, None), (0, Some(0)), (0, Some(4)), (4, None)] {
            for argument_index in 0..5 {
                let plan = create_plan(key_index, argument_index, filter_index);
                let results = [run_plan(&plan, &tables, 2), interpret_plan(&plan, &rows)];
                let [actual, expected] = results.map(|rows| sort_rows(&[Int8; 3], rows.unwrap()));
                assert_eq!(
                    actual,
                    expected,
                    "{:?}",
                    (key_index, argument_index, filter_index)
                );
            }
        }
    }
    // Only the simplified plan counts a repeated parent twice.
    let tables = [2, 1].map(|row_count| split_rows(&create_triples(row_count, |_| [0; 3])));
    assert_eq!(
        run_plan(&create_plan(0, 3, None), &tables, 1).unwrap()[0][1],
        Datum::Word(2)
    );
}

#[test]
fn nodes_fetch_only_the_build_rows_in_their_key_ranges() {
    const ROW_COUNT: i64 = 112_000;
    // A few rows of some morsels have moved there from far away, as after updates.
    let get_key = |index: i64| {
        if index % 15_000 == 7 {
            ROW_COUNT - index
        } else {
            index
        }
    };
    let rows = [
        create_triples(ROW_COUNT, |index| [get_key(index), index, 0]),
        create_triples(20_000, |index| {
            [index * 7919 % (ROW_COUNT + 99) - 50, index, 0]
        }),
    ];
    let tables = rows.each_ref().map(|rows| split_rows(rows));
    let limits = StageLimits {
        inline_bytes: 0,
        ..StageLimits::new(8, usize::MAX)
    };
    let plan = sum_joined_triples(JoinKind::Inner, 1);
    let mut cluster = ExchangeCluster::new(&tables, limits, usize::MAX, usize::MAX);
    assert_eq!(
        cluster.run_plan(&plan).unwrap().0,
        interpret_plan(&plan, &rows).unwrap()
    );
    assert!(
        cluster.fetched_row_count < 3 * 20_000,
        "{}",
        cluster.fetched_row_count
    );
}

#[test]
fn equal_subplans_run_once() {
    let tables = [split_rows(&create_triples(100, |index| {
        [index % 10, index, 0]
    }))];
    let groups = add_aggregation(
        scan_triples(0),
        vec![Column(0)],
        vec![create_call(Count, None)],
    );
    let mut cluster = ExchangeCluster::new(&tables, StageLimits::new(2, 1 << 30), 1 << 30, 0);
    let (rows, _) = cluster
        .run_plan(&add_inner_join(groups.clone(), groups))
        .unwrap();
    assert_eq!((rows.len(), cluster.scan_stage_count), (10, 1));
}

#[test]
fn runs_of_clustered_keys_are_summed_exactly() {
    for (key_count, factor, null_step) in [
        (i64::MAX, 1, usize::MAX),
        (i64::MAX, 1, 9001),
        (i64::MAX, 1 << 47, usize::MAX),
        (1500, 1, usize::MAX),
    ] {
        let mut rows = create_triples(30_000, |index| {
            [
                (index / 5 % key_count) << 30,
                (index - 99) * factor,
                index % 7,
            ]
        });
        for (index, row) in rows.iter_mut().step_by(null_step).skip(1).enumerate() {
            row[index % 2] = Datum::Null;
        }
        let exceeds = |limit| Column(2).compare_with(Greater, Expression::from_word(Int8, limit));
        let filtered_count = Aggregate {
            filter: Some(exceeds(4)),
            ..create_call(Count, Some(Column(1)))
        };
        let calls = vec![create_call(Sum, Some(Column(1))), filtered_count];
        let plan =
            (scan_triples(0).add_filter(vec![exceeds(0)])).add_aggregation(vec![Column(0)], calls);
        let results = [
            run_plan(&plan, &[split_rows(&rows)], 1),
            interpret_plan(&plan, &[rows]),
        ];
        let types = list_output_types(&plan);
        let [actual, expected] = results.map(|rows| sort_rows(&types, rows.unwrap()));
        assert!(actual == expected, "{:?}", (key_count, factor, null_step));
    }
}
