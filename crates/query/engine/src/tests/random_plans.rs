//! Compares the engine with the reference interpreter on random plans and tables.
//!
//! `ENGINE_SEED_FACTOR=100` runs 100 times as many seeds.

use lakeshared_expression::value::{decode_float, is_float};
use lakeshared_plan::{AggregateFunction, DataType, JoinKind, Plan, ScanError};
use lakeshared_types::Datum;

use super::generator::Generator;
use super::harness::{Row, list_output_types, parse_numeric, run_plan, scan_all_columns};
use super::reference::{canonicalize, interpret_plan};

const PLANS_PER_SEED: usize = 10;

#[test]
fn small_tables_match_the_reference() {
    check_seeds(300, &[0, 1, 7, 64, 150], &[0, 1, 5, 40]);
}

#[test]
fn tables_of_several_batches_match_the_reference() {
    check_seeds(12, &[70, 4096, 9000], &[1, 3]);
}

#[test]
fn large_build_sides_match_the_reference() {
    check_seeds(12, &[3, 8], &[300, 5000]);
}

#[test]
fn comparison_detects_a_changed_display_scale() {
    let plan = scan_all_columns(0, &[DataType::Numeric]);
    let format_value = |text| format_rows(&plan, vec![vec![parse_numeric(text)]]);
    assert_ne!(format_value("1.0"), format_value("1.00"));
}

fn check_seeds(seed_count: u64, probe_row_counts: &[usize], build_row_counts: &[usize]) {
    let factor = std::env::var("ENGINE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let (mut plan_count, mut nonempty_count) = (0, 0);
    for seed in 0..seed_count * factor {
        let mut generator = Generator::new(seed);
        let (morsels, rows): (Vec<_>, Vec<_>) = [probe_row_counts, build_row_counts]
            .map(|counts| generator.generate_table(counts))
            .into_iter()
            .unzip();
        for plan_index in 0..PLANS_PER_SEED {
            let plan = generator.generate_plan();
            let actual = run_plan(&plan, &morsels, generator.choose(&[1, 2, 3]))
                .map(|rows| format_rows(&plan, rows));
            let expected = interpret_plan(&plan, &rows).map(|rows| format_rows(&plan, rows));
            let describe_case =
                || format!("seed {seed}, plan {plan_index}: {}", format_plan(&plan));
            match (actual, expected) {
                (Ok(actual), Ok(expected)) => {
                    let difference = actual
                        .iter()
                        .zip(&expected)
                        .find(|(actual, expected)| actual != expected);
                    assert_eq!(
                        (difference, actual.len()),
                        (None, expected.len()),
                        "{}",
                        describe_case()
                    );
                    nonempty_count += usize::from(!actual.is_empty());
                }
                // If several rows fail, either side can report any of them.
                (Err(ScanError::Sql { .. }), Err(_)) => {}
                // Like PostgreSQL, the engine can drop a row without a match before it fails.
                (Ok(_), Err(_)) if has_key_filter(&plan) => {}
                (actual, expected) => panic!(
                    "{:?} differs from {:?}, {}",
                    actual.err(),
                    expected.err(),
                    describe_case()
                ),
            }
            plan_count += 1;
        }
    }
    assert!(
        nonempty_count * 3 > plan_count,
        "only {nonempty_count} of {plan_count} plans returned rows"
    );
}

fn has_key_filter(plan: &Plan) -> bool {
    match plan {
        Plan::HashJoin { kind, .. } => matches!(kind, JoinKind::Inner | JoinKind::Semi),
        Plan::Filter { input, .. }
        | Plan::Project { input, .. }
        | Plan::Aggregate { input, .. }
        | Plan::TopN { input, .. } => has_key_filter(input),
        _ => false,
    }
}

/// Omits the scanned columns, which are always the same.
fn format_plan(plan: &Plan) -> String {
    let text = format!("{plan:?}");
    let parts = text.split("TableScan {").map(|part| {
        part.split_once("Null } }] }")
            .map_or(part, |(_, rest)| rest)
    });
    parts.collect()
}

/// Returns sorted rows, without the differences that PostgreSQL leaves unspecified: which of
/// several equal values represents them, and the bits of a NaN.
pub fn format_rows(plan: &Plan, rows: Vec<Row>) -> Vec<String> {
    let types = list_output_types(plan);
    let is_representative = |index: usize| match plan {
        Plan::Aggregate {
            keys, aggregates, ..
        } => index.checked_sub(keys.len()).is_none_or(|index| {
            aggregates[index].is_distinct || aggregates[index].function != AggregateFunction::Sum
        }),
        Plan::TopN { .. } => true,
        _ => false,
    };
    let format_value = |(index, datum): (usize, Datum)| match datum {
        Datum::Word(word)
            if is_float(types[index]) && decode_float(types[index], word).is_nan() =>
        {
            "NaN".to_owned()
        }
        _ if is_representative(index) => format!("{:?}", canonicalize(types[index], &datum)),
        _ => format!("{datum:?}"),
    };
    let format_row = |row: Row| {
        row.into_iter()
            .enumerate()
            .map(format_value)
            .collect::<Vec<_>>()
            .join(", ")
    };
    let mut rows: Vec<String> = rows.into_iter().map(format_row).collect();
    rows.sort();
    rows
}
