//! Tests of refusals, cancellation, backpressure and large intermediate results.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use lakeshared_columnar::{Bitmap, Value};
use lakeshared_plan::AggregateFunction::{Count, Sum};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Aggregate, ComparisonOperator, DataType, Plan, ScanError, TimeZone};
use lakeshared_scheduler::ExecutionContext;
use lakeshared_types::Datum;

use super::builders::*;
use super::harness::*;
use crate::{Morsel, Result};

const PAIR_TYPES: [DataType; 2] = [DataType::Int8, DataType::Int8];

/// Returns `morsel_count` morsels of 50,000 rows. `create_pair` receives the row's index.
fn create_pairs(morsel_count: i64, create_pair: impl Fn(i64) -> [i64; 2]) -> Vec<Morsel> {
    let create_rows = |start: i64| {
        (start..start + 50_000).map(|index| create_pair(index).map(Datum::Word).to_vec())
    };
    let create = |index| {
        create_morsel(
            &PAIR_TYPES,
            &create_rows(index * 50_000).collect::<Vec<_>>(),
        )
    };
    (0..morsel_count).map(create).collect()
}

fn scan_pairs(table_index: usize) -> Plan {
    scan_all_columns(table_index, &PAIR_TYPES)
}

/// Returns the number of rows that reached the sink, and the outcome.
fn count_rows(
    plan: &Plan,
    tables: &[Vec<Morsel>],
    context: &ExecutionContext,
) -> (usize, Result<()>) {
    let (mut row_count, calling_thread) = (0, std::thread::current().id());
    let result = run_with_sink(plan, tables, 2, context, &mut |batch| {
        assert_eq!(std::thread::current().id(), calling_thread);
        row_count += batch.row_count;
        Ok(())
    });
    (row_count, result)
}

#[test]
fn partitioned_merge_finds_each_group_once() {
    const GROUP_COUNT: i64 = 70_000;
    let create_row = |index: i64| {
        // Equal keys have different scales and header forms in different morsels.
        let (group, is_even_morsel) = (index % GROUP_COUNT, index / 35_000 % 3 == 0);
        let (mantissa, scale) = if is_even_morsel {
            (group, 1)
        } else {
            (group * 100, 3)
        };
        let encode = if is_even_morsel {
            encode_text
        } else {
            encode_long_text
        };
        let optional_key = if group % 2 == 0 {
            Datum::Null
        } else {
            Datum::Word(index / 35_000 % 2)
        };
        vec![
            Value::Scaled { mantissa, scale }.to_datum(),
            encode(&(group % 10).to_string()),
            optional_key,
            Datum::Word(index / 140_000),
        ]
    };
    let types = [
        DataType::Numeric,
        DataType::Text,
        DataType::Int4,
        DataType::Int4,
    ];
    let rows: Vec<Row> = (0..GROUP_COUNT * 4).map(create_row).collect();
    let table = rows
        .chunks(35_000)
        .map(|rows| create_morsel(&types, rows))
        .collect();
    let distinct_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(3)))
    };
    let keys = vec![Column(0), Column(1), Column(2)];
    let plan = add_aggregation(
        scan_all_columns(0, &types),
        keys,
        vec![create_call(Count, None), distinct_count],
    );
    let groups = run_plan(&plan, &[table], 2).unwrap();
    assert_eq!(groups.len() as i64, GROUP_COUNT);
    assert!(
        groups
            .iter()
            .all(|group| group[3..] == [Datum::Word(4), Datum::Word(2)])
    );
}

#[test]
fn sums_do_not_overflow() {
    for value in [1 << 46, 1 << 50, i64::MAX, i64::MIN] {
        let tables = [create_pairs(1, |index| [index % 2, value])
            .into_iter()
            .cycle()
            .take(40)
            .collect()];
        for (keys, row_count) in [(vec![Column(0)], 1_000_000), (Vec::new(), 2_000_000)] {
            let plan =
                add_aggregation(scan_pairs(0), keys, vec![create_call(Sum, Some(Column(1)))]);
            let expected = parse_numeric(&(i128::from(value) * row_count).to_string());
            assert_eq!(
                run_plan(&plan, &tables, 1).unwrap()[0].last(),
                Some(&expected)
            );
        }
    }
}

#[test]
fn memory_limit_fails_large_groupings_and_joins() {
    let tables = [create_pairs(4, |index| [index << 40, index % 3])];
    let context = create_context(1 << 20);
    let group_by = |column| add_aggregation(scan_pairs(0), vec![Column(column)], Vec::new());
    for plan in [group_by(0), add_inner_join(scan_pairs(0), scan_pairs(0))] {
        assert!(matches!(
            count_rows(&plan, &tables, &context),
            (0, Err(ScanError::Overloaded(_)))
        ));
    }
    // The failed queries returned their reservations.
    assert_eq!(count_rows(&group_by(1), &tables, &context), (3, Ok(())));
}

#[test]
fn join_output_larger_than_the_buffers_is_streamed() {
    let build_rows: Vec<Row> = (0..40)
        .map(|index| vec![Datum::Word(0), Datum::Word(index << 50)])
        .collect();
    let tables = [
        create_pairs(2, |index| [0, index << 40]),
        vec![create_morsel(&PAIR_TYPES, &build_rows)],
    ];
    let plan = add_inner_join(scan_pairs(0), scan_pairs(1));
    assert_eq!(
        count_rows(&plan, &tables, &create_context(1 << 20)),
        (4_000_000, Ok(()))
    );
}

#[test]
fn blocked_sink_does_not_block_other_queries() {
    let tables = [create_pairs(20, |index| [index, index << 40])];
    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        let tables = &tables;
        let blocked_query = scope.spawn(move || {
            run_with_sink(
                &scan_pairs(0),
                tables,
                1,
                &create_context(usize::MAX),
                &mut |_| {
                    blocked_sender.send(()).unwrap();
                    resume_receiver
                        .recv()
                        .map_err(|_| ScanError::Unavailable("closed".into()))
                },
            )
        });
        blocked_receiver.recv().unwrap();
        let outcome = count_rows(&scan_pairs(0), tables, &create_context(usize::MAX));
        drop(resume_sender);
        assert_eq!(outcome, (1_000_000, Ok(())));
        assert_eq!(
            blocked_query.join().unwrap(),
            Err(ScanError::Unavailable("closed".into()))
        );
    });
}

#[test]
fn cancellation_stops_a_join_within_one_morsel() {
    let tables = [create_pairs(1, |index| [0, index])];
    let is_cancelled = Arc::new(AtomicBool::new(false));
    let context = ExecutionContext::new(get_pool(), is_cancelled.clone(), usize::MAX);
    let result = run_with_sink(
        &add_inner_join(scan_pairs(0), scan_pairs(0)),
        &tables,
        1,
        &context,
        &mut |_| {
            is_cancelled.store(true, Ordering::Relaxed);
            Ok(())
        },
    );
    assert_eq!(result, Err(ScanError::Cancelled));
}

#[test]
fn toast_pointer_is_returned_but_refuses_expressions_before_any_output() {
    let types = [DataType::Text];
    let pointer_row = vec![create_toast_pointer()];
    let mut table = vec![
        create_morsel(&types, &[vec![encode_text("a")]]),
        create_morsel(&types, std::slice::from_ref(&pointer_row)),
    ];
    let scan = scan_all_columns(0, &types);
    let not_null = add_filter(
        scan.clone(),
        vec![Expression::Not(Expression::IsNull(Column(0).into()).into())],
    );
    assert!(
        run_plan(&not_null, &[table.clone()], 2)
            .unwrap()
            .contains(&pointer_row)
    );

    let is_equal = create_comparison(
        ComparisonOperator::Equal,
        Column(0),
        create_constant(DataType::Text, encode_text("a")),
    );
    let (plan, context) = (add_filter(scan, vec![is_equal]), create_context(usize::MAX));
    assert!(matches!(
        count_rows(&plan, &[table.clone()], &context),
        (0, Err(ScanError::Refused(_)))
    ));
    table[1].visibility = Some(Arc::new(Bitmap::new(1, false)));
    assert_eq!(count_rows(&plan, &[table], &context), (1, Ok(())));
}

#[test]
fn top_rows_fail_if_a_tie_needs_an_unreadable_toast_value() {
    let types = [DataType::Int8, DataType::Text];
    let create_key = |column_index| lakeshared_plan::SortKey {
        column_index,
        is_descending: false,
        has_nulls_first: false,
    };
    let plan = lakeshared_plan::Plan::TopN {
        input: scan_all_columns(0, &types).into(),
        keys: vec![create_key(0), create_key(1)],
        row_count: 1,
    };
    let first_row = vec![Datum::Word(1), encode_text("a")];
    let run_with_key = |key| {
        let rows = [
            first_row.clone(),
            vec![Datum::Word(key), create_toast_pointer()],
        ];
        run_plan(&plan, &[vec![create_morsel(&types, &rows)]], 1)
    };
    assert!(matches!(run_with_key(1), Err(ScanError::Refused(_))));
    assert_eq!(run_with_key(2), Ok(vec![first_row.clone()]));
}

#[test]
fn time_zone_rules_repeat_every_400_years() {
    const CYCLE_SECONDS: i64 = 146_097 * 86_400;
    let types = [DataType::TimestampTz];
    let time_zone = TimeZone {
        initial_offset: 0,
        transitions: vec![(100, 3600), (1000, 0)],
        valid_until: CYCLE_SECONDS,
    };
    let local_time = Expression::ConvertTimeZone {
        operand: Column(0).into(),
        time_zone,
    };
    let plan = add_projection(scan_all_columns(0, &types), vec![local_time]);
    let create_rows = |seconds: [i64; 4]| {
        let create_cycle = |cycle: i64| {
            seconds.map(|second| vec![Datum::Word((cycle * CYCLE_SECONDS + second) * 1_000_000)])
        };
        [0, 1, 20].map(create_cycle).concat()
    };
    let table = vec![create_morsel(&types, &create_rows([99, 100, 999, 1000]))];
    assert_eq!(
        run_plan(&plan, &[table], 1),
        Ok(create_rows([99, 3700, 4599, 1000]))
    );
}

#[test]
fn error_of_one_source_precedes_the_rows_of_all_nodes() {
    let valid_morsel = create_morsel(&PAIR_TYPES, &[vec![Datum::Word(1); 2]]);
    let invalid_morsel = Morsel {
        row_count: 2,
        ..valid_morsel.clone()
    };
    let outcome = count_rows(
        &scan_pairs(0),
        &[vec![valid_morsel, invalid_morsel]],
        &create_context(usize::MAX),
    );
    assert!(matches!(outcome, (0, Err(ScanError::Internal(_)))));
}

#[test]
fn invalid_plans_and_morsels_are_errors() {
    let tables = [vec![create_morsel(&PAIR_TYPES, &[vec![Datum::Word(1); 2]])]];
    let project = |expression| add_projection(scan_pairs(0), vec![expression]);
    let text = create_constant(DataType::Text, encode_text("a"));
    let invalid_plans = [
        project(Column(2)),
        project(create_constant(DataType::Text, Datum::Word(1))),
        project(create_comparison(
            ComparisonOperator::Less,
            Column(0),
            text.clone(),
        )),
        project(Expression::Coalesce(vec![Column(0), text.clone()])),
        add_filter(scan_pairs(0), vec![Column(0)]),
        Plan::Values {
            types: PAIR_TYPES.into(),
            rows: vec![vec![Datum::Null]],
        },
        add_aggregation(
            scan_pairs(0),
            Vec::new(),
            vec![create_call(Sum, Some(text))],
        ),
        Plan::Append(vec![scan_pairs(0), project(Column(0))]),
        scan_all_columns(0, &[DataType::Text]),
    ];
    for plan in invalid_plans {
        assert!(
            matches!(run_plan(&plan, &tables, 1), Err(ScanError::Internal(_))),
            "{plan:?}"
        );
    }
}

#[test]
fn deep_nesting_runs_up_to_the_limit_and_is_then_refused() {
    let tables = [create_pairs(1, |index| [index, 0])];
    let create_plan = |expression_depth: usize, join_count: usize| {
        let negate = |operand, _| Expression::Negate(Box::new(operand));
        let add_join =
            |probe, _| add_projection(add_inner_join(probe, scan_pairs(0)), vec![Column(0)]);
        let joins = (0..join_count).fold(scan_pairs(0), add_join);
        add_projection(joins, vec![(0..expression_depth).fold(Column(0), negate)])
    };
    let context = create_context(usize::MAX);
    assert_eq!(
        count_rows(&create_plan(199, 99), &tables, &context),
        (50_000, Ok(()))
    );
    for plan in [create_plan(200, 0), create_plan(0, 100)] {
        assert!(matches!(
            count_rows(&plan, &tables, &context),
            (0, Err(ScanError::Refused(_)))
        ));
    }
}
