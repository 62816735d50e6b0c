//! Compares functions with the results that `postgres_results.sql` recorded from PostgreSQL 17.

use std::collections::HashMap;

use lakeshared_expression::value::{decode_float, encode_float, is_float};
use lakeshared_plan::{
    ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Expression, NumberFunction,
    ScalarFunction, ScanError, TextFunction, TimeFunction, TimeZone,
};
use lakeshared_types::Datum;

use super::builders::{
    add_projection, create_arithmetic, create_comparison, create_constant, encode_text,
};
use super::harness::{create_morsel, list_output_types, parse_numeric, run_plan, scan_all_columns};

const RECORDED_RESULTS: &str = include_str!("postgres_results.txt");

#[test]
fn functions_match_recorded_results() {
    let mut zones = HashMap::new();
    let mut mismatches = Vec::new();
    for line in RECORDED_RESULTS.lines() {
        match line.split('|').collect::<Vec<_>>().as_slice() {
            ["zone", name, initial_offset, transitions @ ..] => {
                zones.insert(*name, parse_time_zone(initial_offset, transitions));
            }
            [function, type_name, operand, arguments @ .., expected] => {
                let data_type = parse_type(type_name);
                let expression = create_expression(function, data_type, arguments, &zones);
                mismatches.extend(
                    find_mismatch(expression, data_type, operand, expected)
                        .map(|actual| (line, actual)),
                );
            }
            _ => panic!("invalid line {line}"),
        }
    }
    assert!(RECORDED_RESULTS.lines().count() > 2000);
    assert_eq!(mismatches, []);
}

/// Returns the result of `expression` for a column that holds `operand`, unless it is `expected`.
fn find_mismatch(
    expression: Expression,
    data_type: DataType,
    operand: &str,
    expected: &str,
) -> Option<String> {
    let table = vec![create_morsel(
        &[data_type],
        &[vec![parse_value(data_type, operand)]],
    )];
    let plan = add_projection(scan_all_columns(0, &[data_type]), vec![expression]);
    let result_type = list_output_types(&plan)[0];
    let actual = match run_plan(&plan, &[table], 1) {
        Ok(rows) => match &rows[0][0] {
            &Datum::Word(word)
                if is_float(result_type) && decode_float(result_type, word).is_nan() =>
            {
                "NaN".to_owned()
            }
            datum if !expected.starts_with('!') && *datum == parse_value(result_type, expected) => {
                return None;
            }
            datum => format!("{datum:?}"),
        },
        Err(ScanError::Sql { sqlstate, message }) => {
            let primary_text = message.split(ScanError::FIELD_SEPARATOR).next();
            format!("!{sqlstate} {}", primary_text.unwrap())
        }
        Err(error) => error.to_string(),
    };
    (actual != expected).then_some(actual)
}

fn create_expression(
    function: &str,
    data_type: DataType,
    arguments: &[&str],
    zones: &HashMap<&str, TimeZone>,
) -> Expression {
    let operand = Box::new(Expression::Column(0));
    let parse_right = || create_constant(data_type, parse_value(data_type, arguments[0]));
    let apply =
        |operator| create_arithmetic(operator, data_type, Expression::Column(0), parse_right());
    let time_zone = arguments.get(1).and_then(|name| zones.get(name).cloned());
    match function {
        "+" => apply(ArithmeticOperator::Add),
        "-" => apply(ArithmeticOperator::Subtract),
        "*" => apply(ArithmeticOperator::Multiply),
        "/" => apply(ArithmeticOperator::Divide),
        "%" => apply(ArithmeticOperator::Modulo),
        "<" => create_comparison(ComparisonOperator::Less, *operand, parse_right()),
        "negate" => Expression::Negate(operand),
        "round" => Expression::Round {
            operand,
            scale: arguments[0].parse().unwrap(),
        },
        "cast" => Expression::Cast {
            operand,
            target_type: parse_type(arguments[0]),
        },
        "timezone" => Expression::ConvertTimeZone {
            operand,
            time_zone: zones[arguments[0]].clone(),
        },
        "like" => Expression::Like {
            operand,
            pattern: arguments[0].into(),
        },
        "date_trunc" => Expression::DateTrunc {
            unit: parse_unit(arguments[0]),
            operand,
            time_zone,
        },
        "extract" => Expression::Extract {
            unit: parse_unit(arguments[0]),
            operand,
            time_zone,
        },
        _ => {
            let parse_argument = |text: &&str| {
                let (type_name, value) = text.split_once(':').unwrap();
                create_constant(
                    parse_type(type_name),
                    parse_value(parse_type(type_name), value),
                )
            };
            let others = arguments.iter().map(parse_argument);
            Expression::Call {
                function: parse_function(function, zones),
                arguments: [*operand].into_iter().chain(others).collect(),
            }
        }
    }
}

/// `text` is a name and an optional parameter.
fn parse_function(text: &str, zones: &HashMap<&str, TimeZone>) -> ScalarFunction {
    use ScalarFunction::{Number, Text, Time};
    let (name, parameter) = text.split_once(' ').unwrap_or((text, ""));
    let time = |function| Time(function, zones.get(parameter).cloned());
    match name {
        "abs" => Number(NumberFunction::Abs),
        "floor" => Number(NumberFunction::Floor),
        "ceil" => Number(NumberFunction::Ceil),
        "trunc" => Number(NumberFunction::Truncate {
            scale: parameter.parse().unwrap(),
        }),
        "constrain" => Number(NumberFunction::Constrain {
            precision: 7,
            scale: parameter.parse().unwrap(),
        }),
        "convert" => Number(NumberFunction::Convert(parse_type(parameter))),
        "substr" => Text(TextFunction::Substring),
        "left" => Text(TextFunction::Left),
        "right" => Text(TextFunction::Right),
        "split_part" => Text(TextFunction::SplitPart),
        "add_days" => time(TimeFunction::AddDays),
        "subtract" => time(TimeFunction::Subtract),
        "add_interval" => time(TimeFunction::AddInterval),
        "subtract_interval" => time(TimeFunction::SubtractInterval),
        "epoch" => time(TimeFunction::Epoch),
        "to_char" => time(TimeFunction::Format),
        "dow" => time(TimeFunction::DayOfWeek),
        "doy" => time(TimeFunction::DayOfYear),
        "week" => time(TimeFunction::IsoWeek),
        _ => panic!("unknown function {name}"),
    }
}

fn parse_value(data_type: DataType, text: &str) -> Datum {
    match (data_type, text) {
        (_, "NULL") => Datum::Null,
        (DataType::Numeric, _) => parse_numeric(text),
        (DataType::Text, _) => encode_text(text),
        (DataType::OpaqueBytes, _) => {
            // The hexadecimal fields of an interval, as sent: microseconds, days and months.
            let fields = u128::from_str_radix(text, 16).unwrap().to_le_bytes();
            Datum::Bytes([&fields[8..], &fields[4..8], &fields[..4]].concat())
        }
        (DataType::Bool, _) => Datum::Word(text.starts_with('t').into()),
        (_, "NaN") => Datum::Word(encode_float(data_type, f64::NAN)),
        _ => Datum::Word(text.parse().unwrap()),
    }
}

fn find_by_name<T: Copy + std::fmt::Debug>(variants: &[T], name: &str) -> T {
    *variants
        .iter()
        .find(|variant| format!("{variant:?}").eq_ignore_ascii_case(name))
        .unwrap()
}

fn parse_type(name: &str) -> DataType {
    use DataType::*;
    if name == "interval" {
        return OpaqueBytes;
    }
    find_by_name(
        &[
            Int2,
            Int4,
            Int8,
            Float4,
            Float8,
            Numeric,
            Date,
            Timestamp,
            TimestampTz,
            Text,
        ],
        name,
    )
}

fn parse_unit(name: &str) -> DateUnit {
    use DateUnit::*;
    find_by_name(
        &[Second, Minute, Hour, Day, Week, Month, Quarter, Year],
        name,
    )
}

fn parse_time_zone(initial_offset: &str, transitions: &[&str]) -> TimeZone {
    let parse_transition = |text: &&str| {
        let (time, offset) = text.split_once(':').unwrap();
        (time.parse().unwrap(), offset.parse().unwrap())
    };
    TimeZone {
        initial_offset: initial_offset.parse().unwrap(),
        transitions: transitions.iter().map(parse_transition).collect(),
        valid_until: i64::MAX,
    }
}
