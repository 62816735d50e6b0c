//! Compares cached with uncached results for ranges of whole periods over partitions.

use lakeshared_plan::AggregateFunction::{Count, FloatSum, Sum};
use lakeshared_plan::ComparisonOperator::{GreaterOrEqual, Less, NotEqual};
use lakeshared_plan::DataType::{self, Float8, Int4, Int8, TimestampTz};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{CacheOutcome, JoinKind, Plan};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::aggregate_cache::{
    CAPACITY_BYTES, assert_share, compare_under_changes, create_policy, list_seeds,
};
use super::builders::*;
use super::harness::*;
use super::versioned_tables::VersionedTables;

/// An ID, a branch, a time and a weight.
const TYPES: [DataType; 4] = [Int8, Int4, TimestampTz, Float8];
const PARTITION_COUNT: usize = 5;
const MICROS_PER_DAY: i64 = 86_400_000_000;
/// The first days of the months from November 1999, and some consecutive days.
const PERIOD_STARTS: [[i64; PARTITION_COUNT + 1]; 2] =
    [[-61, -31, 0, 31, 60, 91], [-2, -1, 0, 1, 2, 3]];

/// Returns the partitions, and one more table. Some rows are outside of their partition's period.
fn generate_tables(period_starts: &[i64], random: &mut SmallRng) -> Vec<Vec<Row>> {
    let mut generate_row = |table_index: usize| {
        let day = match random.random_bool(0.8) {
            true => period_starts[table_index],
            false => *period_starts.choose(random).unwrap(),
        };
        let weight: f64 = *[0.0, -0.0, 0.1, 1e30].choose(random).unwrap();
        let mut row = vec![
            Datum::Word(random.random_range(0..30)),
            Datum::Word(random.random_range(0..4)),
            Datum::Word(day * MICROS_PER_DAY + random.random_range(-1..5)),
            Datum::Word(weight.to_bits() as i64),
        ];
        if let Some(value) = row.get_mut(random.random_range(0..30)) {
            *value = Datum::Null;
        }
        row
    };
    (0..=PARTITION_COUNT)
        .map(|table_index| (0..20).map(|_| generate_row(table_index)).collect())
        .collect()
}

/// Its columns have no statistics, so that no state has lifted parameters.
fn scan_table(table_index: usize) -> Plan {
    let mut plan = super::cluster::create_scan(table_index, TYPES.into_iter().enumerate());
    if let Plan::Scan(scan) = &mut plan {
        scan.estimates.row_count = 1 << 30;
    }
    plan
}

/// `join` has the kind of a join with the last table, and whether the partitions are its build side.
fn build_query(
    period_starts: &[i64],
    periods: std::ops::Range<usize>,
    join: Option<(JoinKind, bool)>,
) -> Plan {
    let [start, end] = [periods.start, periods.end]
        .map(|index| Expression::from_word(TimestampTz, period_starts[index] * MICROS_PER_DAY));
    let predicates = vec![
        Column(2).compare_with(GreaterOrEqual, start),
        Column(1).compare_with(NotEqual, Expression::from_word(Int4, 3)),
        Column(2).compare_with(Less, end),
    ];
    let mut input = Plan::Append(
        periods
            .map(|index| scan_table(index).add_filter(predicates.clone()))
            .collect(),
    );
    if let Some((kind, is_build_side)) = join {
        let mut inputs = [input, scan_table(PARTITION_COUNT)].map(Box::new);
        inputs.rotate_left(is_build_side.into());
        let [probe, build] = inputs;
        input = Plan::HashJoin {
            kind,
            probe,
            build,
            keys: vec![(Column(0), Column(0))],
            conditions: vec![Column(1).compare_with(GreaterOrEqual, Column(TYPES.len() + 1))],
        };
    }
    let key = Column(input.count_columns() / TYPES.len() * TYPES.len() - 3);
    let calls = [(Count, 2), (Sum, 0), (FloatSum, 3)]
        .map(|(function, index)| create_call(function, Some(Column(index))));
    input.add_aggregation(vec![key], calls.into())
}

#[test]
fn ranges_of_partitions_have_identical_results() {
    use JoinKind::*;
    let kinds = [
        Inner, Inner, Left, Semi, Anti, Mark, Right, RightSemi, RightAnti,
    ];
    let mut outcomes = Vec::new();
    for seed in list_seeds(60) {
        let random = &mut SmallRng::seed_from_u64(!seed);
        let period_starts = PERIOD_STARTS.choose(random).unwrap();
        let join = (kinds.get(random.random_range(0..kinds.len() + 2)))
            .map(|&kind| (kind, random.random_bool(0.5)));
        let draw_plan = |random: &mut SmallRng| {
            let start = random.random_range(0..PARTITION_COUNT);
            build_query(
                period_starts,
                start..random.random_range(start..PARTITION_COUNT) + 1,
                join,
            )
        };
        let rows = generate_tables(period_starts, random);
        outcomes.extend(compare_under_changes(
            seed,
            &rows,
            create_policy(),
            12,
            draw_plan,
        ));
    }
    assert_share(&outcomes, 0.1, |outcome| {
        matches!(
            outcome,
            CacheOutcome::Reused {
                is_finer: true,
                change_count: 1..,
                ..
            }
        )
    });
}

#[test]
fn a_new_range_scans_only_the_partitions_without_a_state() {
    let rows = generate_tables(&PERIOD_STARTS[0], &mut SmallRng::seed_from_u64(1));
    let tables = VersionedTables::new(&rows, CAPACITY_BYTES, create_policy());
    let count_scanned_partitions = |periods| {
        let plan = build_query(&PERIOD_STARTS[0], periods, None);
        tables.compare_runs(&plan, tables.lsn, "").scanned_row_count / rows[0].len()
    };
    assert_eq!(
        [0..2, 1..3, 0..4, 2..4, 2..5, 4..5].map(count_scanned_partitions),
        [2, 2, 2, 0, 1, 0]
    );
}
