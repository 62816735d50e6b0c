//! A masked plan fails, or returns rows that do not depend on the values that failed.

use lakeshared_plan::ComparisonOperator::Equal;
use lakeshared_plan::DataType::{self, Bool, Int4, OpaqueBytes, Text};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    ErrorFunction, MaskScope, Plan, RowConsumer, ScalarFunction, ScanError, mask_errors,
};
use lakeshared_types::Datum;

use super::builders::{create_constant, encode_text};
use super::determinism::add_addresses;
use super::harness::{create_context, run_plan, run_with_sink};
use super::reference::interpret_plan;
use super::staged_generator::{StagedGenerator, TYPES};
use super::stages::{format_rows, sort_rows};
use crate::break_ties_by_identity;

const RAISED_ERROR: &str = "22000injected";
const CURSOR: RowConsumer = RowConsumer {
    has_filter: false,
    can_stop_early: true,
};

/// What an expression returns for the rows with a fault.
#[derive(Clone, Copy)]
enum Fault {
    Error,
    MissingValue,
    RaisedError,
    Null,
    OriginalValue,
}

/// The result makes a value of the given type faulty in some rows, which the given column selects.
fn create_fault_injector(
    fault: Fault,
    generator: &mut StagedGenerator,
) -> impl Fn(&Expression, DataType, usize) -> Expression + use<> {
    let faulty_value = Expression::from_word(Int4, generator.choose(&[-20, 2, 11, 30, 99]));
    move |value, data_type, column_index| {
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
            Fault::RaisedError => {
                let error = create_constant(Text, encode_text(RAISED_ERROR));
                ErrorFunction::Raise.build_call(vec![value.clone(), error])
            }
            Fault::Null => Expression::from_null(data_type),
            Fault::OriginalValue => value.clone(),
        };
        let is_faulty = Column(column_index).compare_with(Equal, faulty_value.clone());
        replacement.guard_with(is_faulty, value.clone())
    }
}

/// Makes one column of `scan` fail for some rows, or a condition if `index` is beyond its columns.
fn inject_scan_fault(
    scan: &mut Plan,
    index: usize,
    add_fault: impl Fn(&Expression, DataType, usize) -> Expression,
) {
    *scan = match TYPES.get(index) {
        Some(&data_type) => {
            let mut columns = Vec::from_iter((0..TYPES.len()).map(Column));
            columns[index] = add_fault(&Column(index), data_type, 2);
            scan.clone().add_projection(columns)
        }
        None => {
            (scan.clone()).add_filter(vec![add_fault(&Expression::from_boolean(true), Bool, 2)])
        }
    };
}

fn inject_faults_in_each_scan(plan: &mut Plan, fault: Fault, generator: &mut StagedGenerator) {
    if !matches!(plan, Plan::Scan(_)) {
        let inputs = plan.list_inputs_mut().into_iter();
        return inputs.for_each(|input| inject_faults_in_each_scan(input, fault, generator));
    }
    let add_fault = create_fault_injector(fault, generator);
    inject_scan_fault(plan, generator.choose(&[5, 5, 5, 0, 1, 2, 3, 4]), add_fault);
}

/// Makes expressions of each operator fail for some rows, and adds such an expression to each scan.
fn inject_faults(plan: &mut Plan, fault: Fault, generator: &mut StagedGenerator) {
    for input in plan.list_inputs_mut() {
        inject_faults(input, fault, generator);
    }
    let add_fault = create_fault_injector(fault, generator);
    let mut operands = Vec::new();
    match plan {
        Plan::Scan(_) => {
            let index = generator.choose(&[0, 1, 2, 3, 4, 5, 5, 5, 6, 6, 6, 6]);
            if index <= TYPES.len() {
                inject_scan_fault(plan, index, &add_fault);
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

#[test]
fn masked_errors_never_change_a_result() {
    check_masked_results(generate_faulty_plans, ["22012division by zero", "LS0010"]);
}

#[test]
fn masked_errors_of_each_scan_change_no_column() {
    let generate_plans = |seed| {
        let mut generator = StagedGenerator::new(seed);
        let plan = generator.generate_plan(1 + seed as usize % 3);
        let plans = [Fault::RaisedError, Fault::Null, Fault::OriginalValue].map(|fault| {
            let mut plan = plan.clone();
            inject_faults_in_each_scan(&mut plan, fault, &mut StagedGenerator::new(seed));
            plan
        });
        (generator, plans)
    };
    check_masked_results(generate_plans, [RAISED_ERROR; 2]);
}

/// `expected_errors` are those of the even and of the odd seeds.
fn check_masked_results(
    generate_plans: fn(u64) -> (StagedGenerator, [Plan; 3]),
    expected_errors: [&str; 2],
) {
    let (seed_count, mut masked_count, mut failure_count) = (count_seeds(), 0, 0);
    for seed in 0..seed_count {
        let (generator, [plan, alternatives @ ..]) = generate_plans(seed);
        for scope in [MaskScope::StreamingOperators, MaskScope::AllOperators] {
            let masked = mask_errors(&plan, scope, RowConsumer::default()).unwrap();
            let rows = match run_plan(&masked.plan, &generator.tables, 2) {
                Ok(rows) => sort_rows(&TYPES, rows),
                Err(error) => {
                    let expected = expected_errors[seed as usize % 2].as_bytes();
                    assert_eq!(error, ScanError::from_row_error(expected), "seed {seed}");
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
