//! Compares the engine with the reference interpreter on inputs that select one particular access
//! path, which random inputs rarely reach.

use lakeshared_plan::AggregateFunction::{Count, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ComparisonOperator, DataType, DateUnit, JoinKind, Plan};
use lakeshared_types::Datum;

use super::builders::*;
use super::harness::{Row, create_morsel, run_plan, scan_all_columns};
use super::random_plans::format_rows;
use super::reference::interpret_plan;

const INTEGER_TYPES: [DataType; 2] = [DataType::Int8, DataType::Int8];

fn create_rows(row_count: i64, create_pair: impl Fn(i64) -> [i64; 2]) -> Vec<Row> {
    (0..row_count)
        .map(|index| create_pair(index).map(Datum::Word).into())
        .collect()
}

fn assert_matches_reference(plan: &Plan, types: &[DataType], tables: &[Vec<Row>]) {
    let split = |rows: &Vec<Row>| {
        rows.chunks(5000)
            .map(|rows| create_morsel(types, rows))
            .collect()
    };
    let morsels: Vec<_> = tables.iter().map(split).collect();
    let expected = format_rows(plan, interpret_plan(plan, tables).unwrap());
    assert!(!expected.is_empty());
    assert!(
        format_rows(plan, run_plan(plan, &morsels, 1).unwrap()) == expected,
        "{plan:?}"
    );
}

#[test]
fn clustered_keys_are_indexed_with_some_rows_out_of_order() {
    const KEY_COUNT: i64 = 900;
    for (key_step, min_key) in [(1, -450), (3, i64::MAX - 3000), (40, i64::MIN + 40)] {
        // Every 50th row stands for an updated one, which has left its position.
        let build_rows = create_rows(KEY_COUNT, |index| {
            let rank = if index % 50 == 0 {
                index * 7 % KEY_COUNT
            } else {
                index
            };
            [min_key + rank * key_step, index]
        });
        let probe_rows = create_rows(3000, |index| {
            [min_key - key_step + index * key_step / 3, index]
        });
        let tables = [probe_rows, build_rows];
        for kind in [
            JoinKind::Inner,
            JoinKind::Left,
            JoinKind::Anti,
            JoinKind::RightSemi,
        ] {
            let [probe, build] =
                [0, 1].map(|index| Box::new(scan_all_columns(index, &INTEGER_TYPES)));
            let plan = Plan::HashJoin {
                kind,
                probe,
                build,
                keys: vec![(Column(0), Column(0))],
                conditions: Vec::new(),
            };
            assert_matches_reference(&plan, &INTEGER_TYPES, &tables);
        }
    }
}

#[test]
fn each_join_index_handles_unique_and_repeated_keys() {
    // The steps select the direct, the ranked and the hashed index.
    for (key_step, key_count) in [1, 1000, 1 << 40]
        .into_iter()
        .flat_map(|step| [(step, 600), (step, 100)])
    {
        let probe_rows = create_rows(6000, |index| {
            [
                (index * 7 % (key_count + 40) - 70) * key_step + index % 9 / 8,
                index % 11,
            ]
        });
        let build_rows = create_rows(600, |index| {
            [(index % key_count - 50) * key_step, index % 7]
        });
        let tables = [probe_rows, build_rows];
        let is_less = create_comparison(ComparisonOperator::Less, Column(1), Column(3));
        for kind in [
            JoinKind::Inner,
            JoinKind::Left,
            JoinKind::Semi,
            JoinKind::Anti,
        ] {
            for conditions in [Vec::new(), vec![is_less.clone()]] {
                let [probe, build] =
                    [0, 1].map(|index| Box::new(scan_all_columns(index, &INTEGER_TYPES)));
                let plan = Plan::HashJoin {
                    kind,
                    probe,
                    build,
                    keys: vec![(Column(0), Column(0))],
                    conditions,
                };
                assert_matches_reference(&plan, &INTEGER_TYPES, &tables);
            }
        }
    }
}

#[test]
fn long_lists_use_a_truth_table() {
    let types = [DataType::Int4, DataType::Text];
    let create_row = |number: i64| vec![Datum::Word(number), encode_text(&number.to_string())];
    let tables = [(0..6000)
        .map(|index| create_row(index * 13 % 300 - 100))
        .collect()];
    for column in [0, 1] {
        let values = (-40..90)
            .map(|index| create_row(index * 3).swap_remove(column))
            .collect();
        let is_listed = Expression::InList {
            operand: Column(column).into(),
            values,
        };
        assert_matches_reference(
            &add_filter(scan_all_columns(0, &types), vec![is_listed]),
            &types,
            &tables,
        );
    }
}

#[test]
fn groups_survive_changes_of_the_dense_array() {
    // Each morsel extends the key range, moves it far away, or needs the hash table.
    let ranges = [
        (0, 1),
        (50, 1),
        (-400, 1),
        (1 << 40, 1),
        (0, 1 << 20),
        (0, 1),
        (0, 0),
    ];
    let rows = create_rows(35_000, |index| {
        let (start, step) = ranges[index as usize / 5000];
        [start + index % 101 * step, index % 3 * step]
    });
    let aggregates = vec![create_call(Count, None), create_call(Sum, Some(Column(0)))];
    let plan = add_aggregation(
        scan_all_columns(0, &INTEGER_TYPES),
        vec![Column(0), Column(1)],
        aggregates,
    );
    // A plan with at most this many rows runs on one thread, which sees the morsels in order.
    assert_matches_reference(&plan, &INTEGER_TYPES, &[rows[..32_000].to_vec()]);
    assert_matches_reference(&plan, &INTEGER_TYPES, &[rows]);
}

#[test]
fn unsorted_dates_find_their_periods() {
    let types = [DataType::Date, DataType::Timestamp];
    let tables = [create_rows(5000, |index| {
        [
            index * 37 % 1500 - 700,
            (index * 37 % 3000 - 700) * 43_200_000_000,
        ]
    })];
    for unit in [DateUnit::Day, DateUnit::Month, DateUnit::Year] {
        let field = Expression::Extract {
            unit,
            operand: Column(0).into(),
            time_zone: None,
        };
        let start = Expression::DateTrunc {
            unit,
            operand: Column(1).into(),
            time_zone: None,
        };
        let plan = add_projection(scan_all_columns(0, &types), vec![Column(0), field, start]);
        assert_matches_reference(&plan, &types, &tables);
    }
}

#[test]
fn clustered_keys_have_numerics_with_different_scales() {
    let types = [DataType::Int8, DataType::Numeric];
    let create_row = |key: i64| {
        let (mantissa, scale) = (key * 3, (key / 100) as u16);
        vec![
            Datum::Word(key),
            lakeshared_columnar::Value::Scaled { mantissa, scale }.to_datum(),
        ]
    };
    let rows = Vec::from_iter((0..300).map(create_row));
    let tables = [Vec::from_iter(
        rows.chunks(100).map(|rows| create_morsel(&types, rows)),
    )];
    let plan = add_inner_join(scan_all_columns(0, &types), scan_all_columns(0, &types));
    let expected = format_rows(&plan, interpret_plan(&plan, &[rows]).unwrap());
    assert_eq!(
        format_rows(&plan, run_plan(&plan, &tables, 1).unwrap()),
        expected
    );
}
