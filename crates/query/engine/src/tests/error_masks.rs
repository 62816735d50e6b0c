//! A masked plan fails, or returns rows that do not depend on the values that failed.

use lakeshared_plan::ComparisonOperator::Equal;
use lakeshared_plan::DataType::{self, Bool, Int4, Text};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ErrorFunction, MaskScope, Plan, RowConsumer, ScanError, mask_errors};

use super::builders::{create_constant, encode_text};
use super::harness::run_plan;
use super::reference::interpret_plan;
use super::staged_generator::{StagedGenerator, TYPES};
use super::stages::sort_rows;

/// What an expression returns for the rows with a fault.
#[derive(Clone, Copy)]
enum Fault {
    Error,
    Null,
    OriginalValue,
}

/// Replaces one column of some rows of each scan, or makes a condition fail for them.
fn inject_faults(plan: &mut Plan, fault: Fault, generator: &mut StagedGenerator) {
    if !matches!(plan, Plan::Scan(_)) {
        let inputs = plan.list_inputs_mut().into_iter();
        return inputs.for_each(|input| inject_faults(input, fault, generator));
    }
    let faulty_value = Expression::from_word(Int4, generator.choose(&[-20, 2, 11, 30, 99]));
    let add_fault = |value: Expression, data_type: DataType| {
        let error = create_constant(Text, encode_text("22000injected"));
        let replacement = match fault {
            Fault::Error => ErrorFunction::Raise.build_call(vec![value.clone(), error]),
            Fault::Null => Expression::from_null(data_type),
            Fault::OriginalValue => value.clone(),
        };
        replacement.guard_with(Column(2).compare_with(Equal, faulty_value), value)
    };
    let mut columns = Vec::from_iter((0..TYPES.len()).map(Column));
    *plan = match generator.choose(&[
        None,
        None,
        None,
        Some(0),
        Some(1),
        Some(2),
        Some(3),
        Some(4),
    ]) {
        Some(index) => {
            columns[index] = add_fault(Column(index), TYPES[index]);
            plan.clone().add_projection(columns)
        }
        None => (plan.clone()).add_filter(vec![add_fault(Expression::from_boolean(true), Bool)]),
    };
}

#[test]
fn masked_errors_never_change_a_result() {
    let factor = std::env::var("ENGINE_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let (seed_count, mut masked_count, mut failure_count) = (1500 * factor, 0, 0);
    for seed in 0..seed_count {
        let mut generator = StagedGenerator::new(seed);
        let plan = generator.generate_plan(1 + seed as usize % 3);
        let [plan, alternatives @ ..] =
            [Fault::Error, Fault::Null, Fault::OriginalValue].map(|fault| {
                let mut plan = plan.clone();
                inject_faults(&mut plan, fault, &mut StagedGenerator::new(seed));
                plan
            });
        for scope in [MaskScope::StreamingOperators, MaskScope::AllOperators] {
            let masked = mask_errors(&plan, scope, RowConsumer::default());
            let rows = match run_plan(&masked.plan, &generator.tables, 2) {
                Ok(rows) => sort_rows(&TYPES, rows),
                Err(error) => {
                    assert_eq!(
                        error,
                        ScanError::from_row_error(b"22000injected"),
                        "seed {seed}"
                    );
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
