//! Tests of the comparisons that avoid decoding their operands.

use lakeshared_columnar::Value;
use lakeshared_plan::ComparisonOperator::*;
use lakeshared_plan::DataType::{self, Int8, Numeric};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_types::Datum;

use super::builders::*;
use super::harness::{Row, create_morsel, parse_numeric, run_plan, scan_all_columns};
use super::random_plans::format_rows;
use super::reference::interpret_plan;

/// Compares column 0 with `right` by each operator.
fn check_comparisons(types: &[DataType], rows: Vec<Row>, right: Expression) {
    let operators = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual];
    let results = operators.map(|operator| create_comparison(operator, Column(0), right.clone()));
    let plan = add_projection(
        scan_all_columns(0, types),
        [&[Column(0)], &results[..]].concat(),
    );
    let actual = run_plan(&plan, &[vec![create_morsel(types, &rows)]], 1).unwrap();
    let expected = interpret_plan(&plan, &[rows]).unwrap();
    assert!(
        format_rows(&plan, actual) == format_rows(&plan, expected),
        "{right:?}"
    );
}

#[test]
fn columns_of_16_bit_codes_can_have_any_bases() {
    for base in [
        0,
        40,
        -40,
        65_000,
        -70_000,
        1 << 32,
        i64::MIN,
        i64::MAX - 1000,
    ] {
        let create_row = |index: i64| {
            vec![
                Datum::Word(index * 7 % 300 - 9),
                Datum::Word(base + index * 11 % 301),
            ]
        };
        check_comparisons(&[Int8; 2], (0..2000).map(create_row).collect(), Column(1));
    }
}

#[test]
fn numerics_beyond_64_bits_are_located_between_stored_values() {
    for text in [
        "0.12000000000000000000000",
        "0.12000000000000000000001",
        "0.11999999999999999999999",
        "-0.12500000000000000000000",
        "100000000000000000000000",
        "NaN",
    ] {
        let create_row = |mantissa| {
            vec![
                Value::Scaled { mantissa, scale: 2 }.to_datum(),
                parse_numeric(text),
            ]
        };
        for right in [Column(1), create_constant(Numeric, parse_numeric(text))] {
            check_comparisons(&[Numeric; 2], (-50..50).map(create_row).collect(), right);
        }
    }
}
