//! A masked plan fails, or returns rows that do not depend on the values that failed.

use lakeshared_plan::ComparisonOperator::Equal;
use lakeshared_plan::DataType::{Bool, Int4, OpaqueBytes};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{MaskScope, Plan, RowConsumer, ScalarFunction, ScanError, mask_errors};
use lakeshared_types::Datum;

use super::determinism::add_addresses;
use super::harness::{create_context, run_plan, run_with_sink};
use super::reference::interpret_plan;
use super::staged_generator::{StagedGenerator, TYPES};
use super::stages::{format_rows, sort_rows};
use crate::break_ties_by_identity;

const CURSOR: RowConsumer = RowConsumer {
    has_filter: false,
    can_stop_early: true,
};

/// What an expression returns for the rows with a fault.
#[derive(Clone, Copy)]
enum Fault {
    Error,
    MissingValue,
    Null,
    OriginalValue,
}

/// Makes expressions of each operator fail for some rows, and adds such an expression to each scan.
fn inject_faults(plan: &mut Plan, fault: Fault, generator: &mut StagedGenerator) {
    for input in plan.list_inputs_mut() {
        inject_faults(input, fault, generator);
    }
    let faulty_value = Expression::from_word(Int4, generator.choose(&[-20, 2, 11, 30, 99]));
    let add_fault = |value: &Expression, data_type, column_index| {
        let replacement = match fault {
            Fault::Error => {
                let zero = Expression::from_word(Int4, 0);
                let divide = lakeshared_plan::ArithmeticOperator::Divide;
                let quotient = zero.clone().apply_arithmetic(divide, zero, Int4);
                value
                    .clone()
                    .guard_with(quotient.test_not_null(), value.clone())
            }
            Fault::MissingValue => Expression::from_call(
                ScalarFunction::MissingValue {
                    index: 0,
                    data_type,
                },
                Vec::new(),
            ),
            Fault::Null => Expression::from_null(data_type),
            Fault::OriginalValue => value.clone(),
        };
        let is_faulty = Column(column_index).compare_with(Equal, faulty_value.clone());
        replacement.guard_with(is_faulty, value.clone())
    };
    let mut columns = Vec::from_iter((0..TYPES.len()).map(Column));
    let mut operands = Vec::new();
    match plan {
        Plan::Scan(_) => {
            let index = generator.choose(&[0, 1, 2, 3, 4, 5, 5, 5, 6, 6, 6, 6]);
            if let Some(&data_type) = TYPES.get(index) {
                columns[index] = add_fault(&Column(index), data_type, 2);
                *plan = plan.clone().add_projection(columns);
            } else if index == TYPES.len() {
                let predicate = add_fault(&Expression::from_boolean(true), Bool, 2);
                *plan = plan.clone().add_filter(vec![predicate]);
            }
        }
        Plan::HashJoin {
            keys, conditions, ..
        } => {
            operands.extend(
                keys.iter_mut()
                    .flat_map(|(probe, build)| [probe, build])
                    .map(|key| (key, Bool, 2)),
            );
            let column_index = generator.choose(&[2, TYPES.len() + 2]);
            operands.extend(conditions.iter_mut().map(|node| (node, Bool, column_index)));
        }
        Plan::Filter { predicates, .. } => {
            operands.extend(predicates.iter_mut().map(|node| (node, Bool, 2)))
        }
        Plan::Aggregate {
            keys, aggregates, ..
        } => {
            let arguments = aggregates
                .iter_mut()
                .filter_map(|call| call.argument.as_mut());
            operands.extend(keys.iter_mut().chain(arguments).map(|node| (node, Bool, 2)));
        }
        Plan::Unnest { unnest, .. } => operands.push((&mut unnest.array, OpaqueBytes, 2)),
        _ => {}
    }
    for (operand, other_type, column_index) in operands {
        if generator.choose(&[true, false, false]) {
            let data_type = operand.as_column().map_or(other_type, |index| TYPES[index]);
            *operand = add_fault(operand, data_type, column_index);
        }
    }
}

/// Returns a plan that fails for some rows, and two in which those rows have other values.
fn generate_faulty_plans(seed: u64) -> (StagedGenerator, [Plan; 3]) {
    let mut generator = StagedGenerator::new(seed);
    let mut plan = generator.generate_plan(1 + seed as usize % 3);
    // A value that nothing reads can be unknown, but the number of rows must be right.
    if generator.choose(&[true, false, false]) {
        let mut outputs = TYPES.map(Expression::from_null);
        let index = generator.choose(&[0, 1, 2, 3, 4]);
        outputs[index] = Column(index);
        plan = plan.add_projection(outputs);
    }
    let failure = [Fault::Error, Fault::MissingValue][seed as usize % 2];
    let plans = [failure, Fault::Null, Fault::OriginalValue].map(|fault| {
        let mut plan = plan.clone();
        inject_faults(&mut plan, fault, &mut StagedGenerator::new(seed));
        plan
    });
    (generator, plans)
}

fn count_seeds() -> u64 {
    1500 * std::env::var("ENGINE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap())
}

fn assert_injected_error(error: &ScanError, seed: u64) {
    let expected = [&b"22012division by zero"[..], b"LS0010"][seed as usize % 2];
    assert_eq!(*error, ScanError::from_row_error(expected), "seed {seed}");
}

#[test]
fn masked_errors_never_change_a_result() {
    let (seed_count, mut masked_count, mut failure_count) = (count_seeds(), 0, 0);
    for seed in 0..seed_count {
        let (generator, [plan, alternatives @ ..]) = generate_faulty_plans(seed);
        for scope in [MaskScope::StreamingOperators, MaskScope::AllOperators] {
            let masked = mask_errors(&plan, scope, RowConsumer::default()).unwrap();
            let rows = match run_plan(&masked.plan, &generator.tables, 2) {
                Ok(rows) => sort_rows(&TYPES, rows),
                Err(error) => {
                    assert_injected_error(&error, seed);
                    failure_count += 1;
                    continue;
                }
            };
            for alternative in &alternatives {
                let expected = interpret_plan(alternative, &generator.rows).unwrap();
                assert!(
                    rows == sort_rows(&TYPES, expected),
                    "seed {seed}, {scope:?}"
                );
            }
            masked_count += u64::from(run_plan(&plan, &generator.tables, 1).is_err());
        }
    }
    let counts = [masked_count, failure_count];
    assert!(
        counts.iter().all(|count| count * 20 > seed_count),
        "{counts:?}"
    );
}

#[test]
fn the_sorted_rows_before_an_error_start_the_result_for_any_value() {
    let (seed_count, mut resumed_count) = (count_seeds(), 0);
    for seed in 0..seed_count {
        let (generator, plans) = generate_faulty_plans(seed);
        let tables = add_addresses(generator.tables);
        let [first_rows, results @ ..] = plans.each_ref().map(|plan| {
            assert_eq!(plan.describe_row_order(), plans[0].describe_row_order());
            let masked = mask_errors(plan, MaskScope::StreamingOperators, CURSOR).unwrap();
            let plan = break_ties_by_identity(Plan::Sort {
                input: Box::new(masked.plan),
                keys: Vec::new(),
                estimated_row_count: 10,
            });
            let rows = run_plan(&plan.unwrap(), &tables, 2).ok()?.into_iter();
            let rows = rows
                .take_while(|row| !masked.has_error_column || row[TYPES.len()] == Datum::Null)
                .map(|row| row[..TYPES.len()].to_vec());
            Some(format_rows(&TYPES, rows.collect()))
        });
        for (first_rows, rows) in first_rows
            .iter()
            .flat_map(|first| results.iter().map(move |rows| (first, rows)))
        {
            let rows = rows.as_ref().unwrap();
            assert!(rows.starts_with(first_rows), "seed {seed}");
            resumed_count += u64::from((1..rows.len()).contains(&first_rows.len()));
        }
    }
    assert!(resumed_count * 20 > seed_count, "{resumed_count}");
}

#[test]
fn an_unmasked_error_precedes_the_first_row() {
    // A join without keys raises a missing value directly, since the scan can resume after that.
    for seed in (0..count_seeds()).step_by(2) {
        let (generator, [plan, ..]) = generate_faulty_plans(seed);
        let masked = mask_errors(&plan, MaskScope::StreamingOperators, CURSOR).unwrap();
        let (context, mut batch_count) = (create_context(usize::MAX), 0);
        let result = run_with_sink(&masked.plan, &generator.tables, 2, &context, &mut |_| {
            batch_count += 1;
            Ok(())
        });
        assert!(result.is_ok() || batch_count == 0, "seed {seed}");
    }
}
