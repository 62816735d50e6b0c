//! Compares cached with uncached results while tables change.

use std::time::Duration;

use lakeshared_plan::AggregateFunction::{AnyValue, Count, FloatSum, Max, Min, Sum};
use lakeshared_plan::ComparisonOperator::{
    self, Equal, Greater, GreaterOrEqual, Less, LessOrEqual,
};
use lakeshared_plan::DataType::{self, Float8, Int4, Int8, Numeric, TimestampTz};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, CacheOutcome, JoinKind, Plan, TableEstimates, Window,
};
use lakeshared_types::Datum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::builders::*;
use super::generator::Generator;
use super::harness::*;
use super::staged_generator::StagedGenerator;
use super::versioned_tables::{CachedRun, VersionedTables};
use crate::CachePolicy;

pub const CAPACITY_BYTES: usize = 1 << 30;
const MICROS_PER_MINUTE: i64 = 60_000_000;

/// An ID, a branch, a grade, an amount, a time and a weight.
const ENTRY_TYPES: [DataType; 6] = [Int8, Int4, Int4, Numeric, TimestampTz, Float8];
const ENTRY_COUNT: i64 = 400;

/// No measured time affects a decision of this policy.
pub fn create_policy() -> CachePolicy {
    CachePolicy {
        lifting_time_per_row: Duration::ZERO,
        lifting_time_per_group: Duration::ZERO,
        max_foreground_time: Duration::MAX,
        min_time_limit: Duration::from_secs(3600),
        min_time_budget: Duration::from_secs(3600),
        ..CachePolicy::default()
    }
}

pub fn list_seeds(seed_count: u64) -> std::ops::Range<u64> {
    0..seed_count * std::env::var("ENGINE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap())
}

/// Runs plans while the tables change, sometimes at an earlier LSN. Returns the outcomes.
pub fn compare_under_changes(
    seed: u64,
    rows: &[Vec<Row>],
    mut policy: CachePolicy,
    round_count: usize,
    mut draw_plan: impl FnMut(&mut SmallRng) -> Plan,
) -> Vec<CacheOutcome> {
    let random = &mut SmallRng::seed_from_u64(seed);
    if seed % 4 == 3 {
        policy.max_foreground_time = Duration::ZERO;
    }
    if seed % 5 == 4 {
        policy.max_cancelled_row_count = 0;
    }
    let mut tables = VersionedTables::new(rows, CAPACITY_BYTES, policy);
    let run_round = |round| {
        tables.change_randomly(random, rows);
        tables.compute_requested_states();
        let lsn = tables
            .lsn
            .saturating_sub(*[0, 0, 0, 0, 3, 15].choose(random).unwrap());
        (tables
            .compare_runs(
                &draw_plan(random),
                lsn,
                &format!("seed {seed}, round {round}"),
            )
            .outcomes)
            .pop()
    };
    (0..round_count).filter_map(run_round).collect()
}

pub fn assert_share(
    outcomes: &[CacheOutcome],
    min_share: f64,
    is_counted: impl Fn(&CacheOutcome) -> bool,
) {
    let count = outcomes
        .iter()
        .filter(|outcome| is_counted(outcome))
        .count();
    assert!(
        count as f64 > min_share * outcomes.len() as f64,
        "{count} of {}",
        outcomes.len()
    );
}

fn has_applied_changes(outcome: &CacheOutcome) -> bool {
    outcome.get_row_counts().iter().all(|&count| count > 0)
}

#[test]
fn random_expressions_and_aggregates_have_identical_results() {
    let mut outcomes = Vec::new();
    for seed in list_seeds(400) {
        let mut generator = Generator::new(seed);
        let rows = [[7, 40], [1, 5]].map(|row_counts| generator.generate_table(&row_counts).1);
        let plan = generator.generate_plan();
        outcomes.extend(compare_under_changes(
            seed,
            &rows,
            create_policy(),
            8,
            |_| plan.clone(),
        ));
    }
    assert_share(&outcomes, 0.15, has_applied_changes);
}

#[test]
fn random_trees_of_joins_windows_and_aggregations_have_identical_results() {
    let mut outcomes = Vec::new();
    for seed in list_seeds(400) {
        let mut generator = StagedGenerator::new(seed);
        let mut aggregates = vec![
            create_call(Count, None),
            create_call(Count, Some(Column(4))),
        ];
        aggregates.extend((0..4).map(|index| create_call(Sum, Some(Column(index)))));
        let plan = add_aggregation(
            generator.generate_plan(1 + seed as usize % 3),
            Vec::new(),
            aggregates,
        );
        let policy = CachePolicy {
            max_state_row_count: generator.choose(&[3, 3, 1000]),
            small_row_count: generator.choose(&[0, u64::MAX]),
            ..create_policy()
        };
        outcomes.extend(compare_under_changes(
            seed,
            &generator.rows,
            policy,
            7,
            |_| plan.clone(),
        ));
    }
    assert_share(&outcomes, 0.2, has_applied_changes);
}

fn generate_entries(random: &mut SmallRng) -> Vec<Row> {
    let amounts = [
        "1",
        "1.0",
        "1.00",
        "-2.5",
        "7.125",
        "100000000000000000000.5",
    ];
    let generate_row = |id| {
        let weight = *[0.0, -0.0, 0.1, 1e30, f64::NAN, f64::INFINITY]
            .choose(random)
            .unwrap();
        let mut row = vec![
            Datum::Word(id),
            Datum::Word(random.random_range(0..5)),
            Datum::Word(random.random_range(0..10)),
            parse_numeric(amounts.choose(random).unwrap()),
            Datum::Word(random.random_range(-200..200) * MICROS_PER_MINUTE),
            Datum::Word(weight.to_bits() as i64),
        ];
        row.get_mut(random.random_range(1..30))
            .into_iter()
            .for_each(|value| *value = Datum::Null);
        row
    };
    (0..ENTRY_COUNT).map(generate_row).collect()
}

/// Returns a scan with the statistics of a large table.
fn scan_entries(table_index: usize, column_indexes: &[usize]) -> Plan {
    const DISTINCT_COUNTS: [u64; 6] = [1 << 30, 5, 10, 4, 1 << 30, 5];
    let mut plan = super::cluster::create_scan(
        table_index,
        column_indexes
            .iter()
            .map(|&index| (index, ENTRY_TYPES[index])),
    );
    if let Plan::Scan(scan) = &mut plan {
        scan.estimates = TableEstimates {
            row_count: 1 << 30,
            distinct_counts: column_indexes
                .iter()
                .map(|&index| DISTINCT_COUNTS[index])
                .collect(),
        };
    }
    plan
}

fn compare_column(index: usize, operator: ComparisonOperator, word: i64) -> Expression {
    Column(index).compare_with(operator, Expression::from_word(ENTRY_TYPES[index], word))
}

/// `shape` selects the template, and `random` its parameters and variations.
fn draw_template_query(shape: &mut SmallRng, random: &mut SmallRng) -> Plan {
    let operator = *[Less, LessOrEqual, Greater, GreaterOrEqual]
        .choose(shape)
        .unwrap();
    let mut predicates = vec![
        compare_column(2, operator, random.random_range(0..10)),
        compare_column(
            4,
            operator,
            random.random_range(-4..4) * MICROS_PER_MINUTE + shape.random_range(0..2),
        ),
        compare_column(4, Less, random.random_range(100..108) * MICROS_PER_MINUTE),
        compare_column(
            4,
            GreaterOrEqual,
            random.random_range(-3..1) * 60 * MICROS_PER_MINUTE,
        ),
    ];
    predicates.retain(|_| shape.random_bool(0.4));
    predicates.extend(random.random_bool(0.2).then(|| compare_column(1, Equal, 3)));
    let scan_partition =
        |index| scan_entries(index, &[0, 1, 2, 3, 4, 5]).add_filter(predicates.clone());
    let mut input = Plan::Append((0..shape.random_range(1..3)).map(scan_partition).collect());
    let mut keys = vec![Column(1), Column(3), Column(5)];
    if let Some(&kind) =
        [JoinKind::Inner, JoinKind::Left, JoinKind::Anti].get(shape.random_range(0..6))
    {
        let grade = if kind == JoinKind::Inner {
            random.random_range(0..10)
        } else {
            5
        };
        let build = scan_entries(1, &[1, 0, 2]).add_filter(vec![compare_column(2, Less, grade)]);
        input = Plan::HashJoin {
            kind,
            probe: Box::new(input),
            build: Box::new(build.add_projection([Column(1), Column(0)])),
            keys: vec![(Column(0), Column(0))],
            conditions: vec![Column(2).compare_with(GreaterOrEqual, Column(7))],
        };
        keys.extend((kind != JoinKind::Anti).then_some(Column(7)));
    }
    let calls = [
        (Count, 3),
        (Sum, 3),
        (Sum, 2),
        (FloatSum, 5),
        (Min, 3),
        (Max, 0),
        (Min, 5),
        (AnyValue, 3),
    ];
    let mut aggregates = Vec::from(calls.map(|(function, index)| {
        Aggregate {
            is_distinct: shape.random_bool(0.2),
            filter: Some(compare_column(2, Greater, random.random_range(0..10)))
                .filter(|_| shape.random_bool(0.2)),
            ..create_call(function, Some(Column(index)))
        }
    }));
    keys.retain(|_| shape.random_bool(0.4) && random.random_bool(0.9));
    aggregates.retain(|_| shape.random_bool(0.4) && random.random_bool(0.95));
    input.add_aggregation(keys, aggregates)
}

#[test]
fn new_parameters_and_variations_have_identical_results() {
    let mut outcomes = Vec::new();
    for seed in list_seeds(100) {
        let shape = SmallRng::seed_from_u64(!seed);
        let rows =
            [seed, seed + 1].map(|seed| generate_entries(&mut SmallRng::seed_from_u64(seed)));
        let draw_plan = |random: &mut SmallRng| draw_template_query(&mut shape.clone(), random);
        outcomes.extend(compare_under_changes(
            seed,
            &rows,
            create_policy(),
            16,
            draw_plan,
        ));
    }
    assert_share(&outcomes, 0.15, |outcome| {
        matches!(outcome, CacheOutcome::Reused { is_finer: true, .. })
    });
    assert_share(&outcomes, 0.05, |outcome| {
        matches!(
            outcome,
            CacheOutcome::Reused {
                has_moved_bounds: true,
                ..
            }
        )
    });
}

fn create_entry_tables(capacity_bytes: usize) -> VersionedTables {
    let random = &mut SmallRng::seed_from_u64(1);
    VersionedTables::new(
        &[generate_entries(random), generate_entries(random)],
        capacity_bytes,
        create_policy(),
    )
}

fn run_latest(tables: &VersionedTables, plan: &Plan) -> CachedRun {
    tables.compare_runs(plan, tables.lsn, "")
}

fn store_state(tables: &VersionedTables, plan: &Plan) {
    assert!(matches!(
        run_latest(tables, plan).outcomes[..],
        [CacheOutcome::Scanned { .. }]
    ));
    assert_eq!(
        run_latest(tables, plan).outcomes,
        [CacheOutcome::Stored { reason: None }]
    );
}

fn update_column(
    tables: &mut VersionedTables,
    table_index: usize,
    ids: std::ops::Range<i64>,
    index: usize,
    value: &Datum,
) {
    tables.replace_rows(table_index, |row| {
        let mut row =
            matches!(row[0], Datum::Word(id) if ids.contains(&id)).then(|| row.clone())?;
        row[index] = value.clone();
        Some(vec![row])
    });
}

fn sum_amounts_by_branch() -> Plan {
    add_aggregation(
        scan_entries(0, &[1, 3]),
        vec![Column(0)],
        vec![create_call(Sum, Some(Column(1)))],
    )
}

#[test]
fn a_sum_forgets_the_scale_and_the_special_value_of_a_removed_row() {
    let (mut tables, plan) = (create_entry_tables(CAPACITY_BYTES), sum_amounts_by_branch());
    store_state(&tables, &plan);
    for (text, is_reused) in [
        ("0.0000001", true),
        ("2", true),
        ("Infinity", true),
        ("2", false),
        ("NaN", true),
        ("2", false),
    ] {
        update_column(&mut tables, 0, 7..8, 3, &parse_numeric(text));
        let run = run_latest(&tables, &plan);
        assert_eq!(
            (run.has_reused_state(), run.scanned_row_count == 0),
            (is_reused, is_reused),
            "{text}: {run:?}"
        );
    }
}

#[test]
fn an_error_depends_only_on_the_rows_of_the_snapshot() {
    let mut tables = create_entry_tables(CAPACITY_BYTES);
    let divisor = Column(0).apply_arithmetic(
        ArithmeticOperator::Add,
        Expression::from_word(Int4, 1),
        Int4,
    );
    let quotient = Expression::from_word(Int4, 100).apply_arithmetic(
        ArithmeticOperator::Divide,
        divisor,
        Int4,
    );
    let plan = add_aggregation(
        scan_entries(0, &[2]),
        Vec::new(),
        vec![create_call(Sum, Some(quotient))],
    );
    store_state(&tables, &plan);
    update_column(&mut tables, 0, 7..8, 2, &Datum::Word(-1));
    let failing_lsn = tables.lsn;
    update_column(&mut tables, 0, 7..8, 2, &Datum::Word(3));
    assert!(!run_latest(&tables, &plan).has_reused_state());
    assert!((0..4).any(|_| run_latest(&tables, &plan).has_reused_state()));
    assert_eq!(tables.compare_runs(&plan, failing_lsn, "").outcomes, []);
}

#[test]
fn an_update_of_other_columns_reads_no_table_of_a_join() {
    let mut tables = create_entry_tables(CAPACITY_BYTES);
    let join = add_inner_join(scan_entries(0, &[0, 3]), scan_entries(1, &[0, 1]));
    let plan = add_aggregation(
        join,
        vec![Column(3)],
        vec![create_call(Sum, Some(Column(1)))],
    );
    store_state(&tables, &plan);
    (0..2).for_each(|table_index| {
        update_column(&mut tables, table_index, 0..100, 2, &Datum::Word(3))
    });
    assert_eq!(run_latest(&tables, &plan).scanned_row_count, 0);
}

#[test]
fn a_state_that_lost_an_extreme_keeps_spare_ones() {
    let mut tables = create_entry_tables(CAPACITY_BYTES);
    let plan = add_aggregation(
        scan_entries(0, &[0]),
        Vec::new(),
        vec![create_call(Min, Some(Column(0)))],
    );
    store_state(&tables, &plan);
    let remove_minimum = |id| {
        update_column(&mut tables, 0, id..id + 1, 0, &Datum::Null);
        run_latest(&tables, &plan).has_reused_state()
    };
    assert_eq!(
        Vec::from_iter((0..4).map(remove_minimum)),
        [false, true, true, true]
    );
}

#[test]
fn a_state_without_its_changes_is_replaced_but_not_for_an_old_snapshot() {
    let (mut tables, plan) = (create_entry_tables(CAPACITY_BYTES), sum_amounts_by_branch());
    store_state(&tables, &plan);
    assert!(run_latest(&tables, &plan).has_reused_state());
    update_column(&mut tables, 0, 0..100, 1, &Datum::Word(9));
    tables.min_base_lsn = tables.lsn;
    let reason = "the changes are not retained".to_owned();
    assert_eq!(
        run_latest(&tables, &plan).outcomes,
        [CacheOutcome::Stored {
            reason: Some(reason.clone())
        }]
    );
    assert_eq!(
        tables.compare_runs(&plan, 1, "").outcomes,
        [CacheOutcome::Scanned { reason }]
    );
    assert!(run_latest(&tables, &plan).has_reused_state());
}

#[test]
fn states_that_are_never_reused_are_computed_ever_more_rarely() {
    let (mut tables, plan) = (create_entry_tables(CAPACITY_BYTES), sum_amounts_by_branch());
    let is_stored = |_: &i32| {
        tables.insert_rows(0, Vec::new());
        tables.min_base_lsn = tables.lsn;
        matches!(
            run_latest(&tables, &plan).outcomes[..],
            [CacheOutcome::Stored { .. }]
        )
    };
    assert_eq!((0..100).filter(is_stored).count(), 6);
}

/// Returns tables whose cache computes no state in the foreground that costs more than a scan.
fn create_tables_with_slow_scans() -> VersionedTables {
    let policy = CachePolicy {
        max_foreground_time: Duration::ZERO,
        ..create_policy()
    };
    let rows = [generate_entries(&mut SmallRng::seed_from_u64(1))];
    VersionedTables::new(&rows, CAPACITY_BYTES, policy)
}

#[test]
fn no_query_waits_for_a_state_with_lifted_parameters() {
    let mut tables = create_tables_with_slow_scans();
    let count_below_grade = |grade| {
        (scan_entries(0, &[0, 1, 2]).add_filter(vec![compare_column(2, Less, grade)]))
            .add_aggregation(vec![Column(1)], vec![create_call(Count, None)])
    };
    for grade in 0..6 {
        let run = run_latest(&tables, &count_below_grade(grade));
        assert!(
            matches!(run.outcomes[..], [CacheOutcome::Scanned { .. }]),
            "{run:?}"
        );
    }
    update_column(&mut tables, 0, 0..50, 2, &Datum::Word(3));
    assert_eq!(tables.compute_requested_states(), 1);
    let run = run_latest(&tables, &count_below_grade(7));
    assert_eq!((run.has_reused_state(), run.scanned_row_count), (true, 0));
}

#[test]
fn a_result_is_reused_until_its_input_changes() {
    // The IDs are too many for a state, and the grades are not.
    for (column_index, has_state) in [(0, false), (2, true)] {
        let mut tables = create_tables_with_slow_scans();
        let count = Aggregate {
            is_distinct: true,
            ..create_call(Count, Some(Column(column_index)))
        };
        let plan = (scan_entries(0, &[0, 1, 2]).add_filter(vec![compare_column(0, Less, 100)]))
            .add_aggregation(vec![Column(1)], vec![count]);
        store_state(&tables, &plan);
        update_column(&mut tables, 0, 100..200, 1, &Datum::Word(7));
        update_column(&mut tables, 0, 0..100, 3, &Datum::Null);
        let run = run_latest(&tables, &plan);
        assert!(
            matches!(run.outcomes[..], [CacheOutcome::Unchanged { .. }]),
            "{run:?}"
        );
        assert_eq!(run.scanned_row_count, 0);
        update_column(&mut tables, 0, 5..6, 1, &Datum::Word(8));
        assert_eq!(
            run_latest(&tables, &plan).scanned_row_count,
            ENTRY_COUNT as usize
        );
        assert_eq!(tables.compute_requested_states(), usize::from(has_state));
        update_column(&mut tables, 0, 6..7, 1, &Datum::Word(9));
        assert_eq!(run_latest(&tables, &plan).has_reused_state(), has_state);
    }
}

#[test]
fn the_estimates_of_a_window_do_not_identify_its_plan() {
    let plans = [400, 401].map(|estimated_row_count| {
        scan_entries(0, &[0]).add_window(Window {
            estimated_row_count,
            ..Window::default()
        })
    });
    assert_eq!(std::collections::HashSet::from(plans).len(), 1);
}

#[test]
fn concurrent_misses_store_one_state() {
    let (tables, plan) = (create_entry_tables(CAPACITY_BYTES), sum_amounts_by_branch());
    run_latest(&tables, &plan);
    let barrier = std::sync::Barrier::new(8);
    let run_query = || {
        barrier.wait();
        run_latest(&tables, &plan).outcomes
    };
    let outcomes = std::thread::scope(|scope| {
        [(); 8]
            .map(|()| scope.spawn(run_query))
            .map(|thread| thread.join().unwrap())
    });
    let is_stored = |outcome: &&CacheOutcome| matches!(outcome, CacheOutcome::Stored { .. });
    assert_eq!(outcomes.concat().iter().filter(is_stored).count(), 1);
}

#[test]
fn the_states_stay_within_the_capacity() {
    const CAPACITY_BYTES: usize = 100_000;
    let tables = create_entry_tables(CAPACITY_BYTES);
    for id in 0..100 {
        let sum = create_call(Sum, Some(Expression::from_word(Int4, id)));
        store_state(
            &tables,
            &add_aggregation(scan_entries(0, &[0]), vec![Column(0)], vec![sum]),
        );
        assert!((1..=CAPACITY_BYTES).contains(&tables.cache.count_bytes()));
    }
    assert!(tables.cache.count_bytes() > CAPACITY_BYTES / 2);
}

#[test]
fn a_later_filter_does_not_mask_the_error_of_an_earlier_one() {
    let tables = create_entry_tables(CAPACITY_BYTES);
    let [zero, one] = [0, 1].map(|word| Expression::from_word(Int4, word));
    let quotient = one.apply_arithmetic(ArithmeticOperator::Divide, Column(2), Int4);
    let plan = (scan_entries(0, &[0, 1, 2]).add_filter(vec![quotient.compare_with(Equal, zero)]))
        .add_filter(vec![compare_column(2, Greater, 0)])
        .add_aggregation(Vec::new(), vec![create_call(Count, None)]);
    for _ in 0..4 {
        assert_eq!(run_latest(&tables, &plan).outcomes, []);
    }
}
