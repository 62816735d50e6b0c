//! A row-at-a-time interpreter of plans: the oracle for the vectorized engine.
//!
//! It has no encodings, bounds or masks. It shares the engine's arbitrary-precision and
//! floating-point operators, which `postgres_results` checks against PostgreSQL.

mod expression;
mod window;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::error::{create_division_by_zero_error, create_integer_overflow_error};
use lakeshared_expression::float_sums::FloatSums;
use lakeshared_expression::function::Call;
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::scalar::{ExpressionCompiler, apply_to_floats};
use lakeshared_expression::value::{
    decode_float, encode_float, get_payload, get_storage_class, get_type_bounds, is_float,
    is_integer,
};
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    JoinKind, Plan, ScalarFunction, SortKey,
};
use lakeshared_types::Datum;

use self::expression::{Scope, cast_value, compare_typed, compute_arithmetic};
use super::builders::{create_call, create_constant};
use super::harness::{Row, decode_numeric, list_output_types};
use crate::Result;

type Typed = (DataType, Datum);

/// `tables` holds the visible rows of each table.
pub fn interpret_plan(plan: &Plan, tables: &[Vec<Row>]) -> Result<Vec<Row>> {
    let mut output = Vec::new();
    match plan {
        Plan::Scan(scan) => {
            for row in &tables[scan.relation.relfilenumber as usize] {
                output.push(
                    scan.columns
                        .iter()
                        .map(|column| row[column.attribute_index].clone())
                        .collect(),
                );
            }
        }
        Plan::Values { rows, .. } => output.clone_from(rows),
        Plan::Shared(input) => output = interpret_plan(input, tables)?,
        Plan::Intermediate { .. } | Plan::RankFilter { .. } => {
            panic!("only the engine creates {plan:?}")
        }
        Plan::Unnest { input, unnest } => {
            for row in interpret_plan(input, tables)? {
                let (_, array) =
                    Scope::new(&list_output_types(input), &row).evaluate(&unnest.array)?;
                let pairs = decode_int8_array(&array)
                    .into_iter()
                    .zip((1..).map(Datum::Word));
                let mut pairs: Vec<_> = pairs
                    .map(|(element, number)| vec![element, number])
                    .collect();
                if pairs.is_empty() && unnest.keeps_empty_rows {
                    pairs.push(vec![Datum::Null; 2]);
                }
                output.extend(pairs.into_iter().map(|pair| [row.clone(), pair].concat()));
            }
        }
        Plan::Sort { input, keys, .. } => {
            let (input, keys, row_count) = (input.clone(), keys.clone(), usize::MAX);
            return interpret_plan(
                &Plan::TopN {
                    input,
                    keys,
                    row_count,
                },
                tables,
            );
        }
        Plan::Window { input, window } => {
            let rows = interpret_plan(input, tables)?;
            return window::interpret_window(window, &list_output_types(input), rows);
        }
        Plan::Append(inputs) => {
            for input in inputs {
                output.extend(interpret_plan(input, tables)?);
            }
        }
        Plan::Filter { input, predicates } => {
            let types = list_output_types(input);
            for row in interpret_plan(input, tables)? {
                if Scope::new(&types, &row).satisfies_all(predicates)? {
                    output.push(row);
                }
            }
        }
        Plan::Project { input, expressions } => {
            let types = list_output_types(input);
            for row in interpret_plan(input, tables)? {
                let values = Scope::new(&types, &row).evaluate_all(expressions)?;
                output.push(values.into_iter().map(|(_, datum)| datum).collect());
            }
        }
        Plan::HashJoin {
            kind,
            probe,
            build,
            keys,
            conditions,
        } => return interpret_join(*kind, probe, build, keys, conditions, tables),
        Plan::Aggregate {
            input,
            keys,
            aggregates,
        } => return interpret_aggregation(input, keys, aggregates, tables),
        Plan::TopN {
            input,
            keys,
            row_count,
        } => {
            let types = list_output_types(input);
            output = interpret_plan(input, tables)?;
            for key in keys.iter().rev() {
                output.sort_by(|left, right| compare_by_key(key, &types, left, right));
            }
            output.truncate(*row_count);
        }
    }
    Ok(output)
}

/// `array` is NULL, or has one dimension and at most eight elements.
fn decode_int8_array(array: &Datum) -> Vec<Datum> {
    let Datum::Bytes(bytes) = array else {
        return Vec::new();
    };
    let (data_offset, length) = (usize::from(bytes[8]), bytes[16]);
    let mut words = bytes[data_offset.max(24)..].as_chunks().0.iter();
    let decode_element = |index| match data_offset == 0 || bytes[24] >> index & 1 == 1u8 {
        true => Datum::Word(i64::from_le_bytes(*words.next().unwrap())),
        false => Datum::Null,
    };
    (0..length).map(decode_element).collect()
}

fn compare_by_key(key: &SortKey, types: &[DataType], left: &Row, right: &Row) -> Ordering {
    let [left, right] =
        [left, right].map(|row| (types[key.column_index], row[key.column_index].clone()));
    let get_rank = |value: &Typed| (value.1 == Datum::Null) != key.has_nulls_first;
    match (&left.1, &right.1) {
        (Datum::Null, _) | (_, Datum::Null) => get_rank(&left).cmp(&get_rank(&right)),
        _ if key.is_descending => compare_typed(&right, &left),
        _ => compare_typed(&left, &right),
    }
}

/// Returns a datum that is identical for equal values.
pub fn canonicalize(data_type: DataType, datum: &Datum) -> Datum {
    match (data_type, datum) {
        (_, Datum::Null) => Datum::Null,
        (DataType::Numeric, _) => {
            Datum::Bytes(decode_numeric(datum).trim_scale().to_datum().unwrap())
        }
        (DataType::Text, _) => get_payload(datum.into()).map_or_else(
            |_| datum.clone(),
            |payload| Datum::Bytes(payload.into_owned()),
        ),
        (_, &Datum::Word(word)) if is_float(data_type) => {
            let value = decode_float(data_type, word);
            Datum::Word(encode_float(
                data_type,
                if value.is_nan() {
                    f64::NAN
                } else {
                    value + 0.0
                },
            ))
        }
        _ => datum.clone(),
    }
}

fn format_key(values: &[Typed]) -> String {
    let datums = values
        .iter()
        .map(|(data_type, datum)| canonicalize(*data_type, datum));
    format!("{:?}", datums.collect::<Row>())
}

fn interpret_join(
    kind: JoinKind,
    probe: &Plan,
    build: &Plan,
    keys: &[(Expression, Expression)],
    conditions: &[Expression],
    tables: &[Vec<Row>],
) -> Result<Vec<Row>> {
    use JoinKind::*;
    let (probe_types, build_types) = (list_output_types(probe), list_output_types(build));
    let pair_types = [probe_types.as_slice(), &build_types].concat();
    let (probe_keys, build_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
    let build_rows = interpret_plan(build, tables)?;
    let has_null = |key: &[Typed]| key.iter().any(|(_, datum)| *datum == Datum::Null);
    let mut indexes_by_key = BTreeMap::<String, Vec<usize>>::new();
    let mut has_null_build_key = false;
    for (index, row) in build_rows.iter().enumerate() {
        let key = Scope::new(&build_types, row).evaluate_all(&build_keys)?;
        has_null_build_key |= has_null(&key);
        if !has_null(&key) {
            (indexes_by_key.entry(format_key(&key)).or_default()).push(index);
        }
    }
    let mut is_build_row_matched = vec![false; build_rows.len()];
    let mut output = Vec::new();
    for row in interpret_plan(probe, tables)? {
        let key = Scope::new(&probe_types, &row).evaluate_all(&probe_keys)?;
        let mut pairs = Vec::new();
        for &index in indexes_by_key.get(&format_key(&key)).into_iter().flatten() {
            let pair = [row.as_slice(), &build_rows[index]].concat();
            if Scope::new(&pair_types, &pair).satisfies_all(conditions)? {
                is_build_row_matched[index] = true;
                pairs.push(pair);
            }
        }
        let is_unknown = has_null_build_key || (has_null(&key) && !build_rows.is_empty());
        match (kind, !pairs.is_empty()) {
            (Left | Full, false) => {
                output.push([row, vec![Datum::Null; build_types.len()]].concat())
            }
            (Inner | Left | Right | Full, _) => output.extend(pairs),
            (Semi, true) | (Anti, false) => output.push(row),
            (NullAwareMark, false) if is_unknown => output.push([row, vec![Datum::Null]].concat()),
            (Mark | NullAwareMark, is_matched) => {
                output.push([row, vec![Datum::Word(is_matched.into())]].concat())
            }
            _ => {}
        }
    }
    for (row, is_matched) in build_rows.into_iter().zip(is_build_row_matched) {
        match (kind, is_matched) {
            (Right | Full, false) => {
                output.push([vec![Datum::Null; probe_types.len()], row].concat())
            }
            (RightSemi, true) | (RightAnti, false) => output.push(row),
            _ => {}
        }
    }
    Ok(output)
}

fn interpret_aggregation(
    input: &Plan,
    keys: &[Expression],
    aggregates: &[Aggregate],
    tables: &[Vec<Row>],
) -> Result<Vec<Row>> {
    let types = list_output_types(input);
    let mut groups = BTreeMap::<String, (Vec<Typed>, Vec<Row>)>::new();
    if keys.is_empty() {
        groups.insert(format_key(&[]), Default::default());
    }
    for row in interpret_plan(input, tables)? {
        let key = Scope::new(&types, &row).evaluate_all(keys)?;
        groups
            .entry(format_key(&key))
            .or_insert((key, Vec::new()))
            .1
            .push(row);
    }
    let finish_group = |(key, rows): (Vec<Typed>, Vec<Row>)| {
        let results = aggregates
            .iter()
            .map(|aggregate| compute_aggregate(aggregate, &types, &rows));
        key.into_iter()
            .map(|(_, datum)| Ok(datum))
            .chain(results)
            .collect()
    };
    groups.into_values().map(finish_group).collect()
}

fn compute_aggregate(aggregate: &Aggregate, types: &[DataType], rows: &[Row]) -> Result<Datum> {
    let row_marker = create_constant(DataType::Bool, Datum::Word(1));
    let mut values = Vec::new();
    for scope in rows.iter().map(|row| Scope::new(types, row)) {
        if scope.satisfies_all(aggregate.filter.as_slice())? {
            values.push(scope.evaluate(aggregate.argument.as_ref().unwrap_or(&row_marker))?);
        }
    }
    values.retain(|(_, datum)| *datum != Datum::Null);
    if aggregate.is_distinct {
        values.sort_by(compare_typed);
        values.dedup_by(|left, right| compare_typed(left, right).is_eq());
    }
    let result = match aggregate.function {
        AggregateFunction::Count | AggregateFunction::DenseDistinctCount => {
            return Ok(Datum::Word(values.len() as i64));
        }
        function @ (AggregateFunction::FloatSum | AggregateFunction::FloatMoments) => {
            let mut sums = FloatSums::new(true);
            let mut state = Vec::new();
            sums.set_group_count(1);
            for value in &values {
                if let &(data_type, Datum::Word(word)) = value {
                    sums.add_float(0, decode_float(data_type, word));
                }
            }
            sums.encode_state(0, function == AggregateFunction::FloatMoments, &mut state);
            (!values.is_empty()).then_some((DataType::OpaqueBytes, Datum::Bytes(state)))
        }
        AggregateFunction::Fold(_) => {
            unreachable!("its result depends on the row order")
        }
        AggregateFunction::AnyValue => values.pop(),
        AggregateFunction::Min => values.into_iter().min_by(compare_typed),
        AggregateFunction::Max => values.into_iter().max_by(compare_typed),
        AggregateFunction::Percentile {
            fraction_bits,
            is_descending,
            ..
        } => {
            values.sort_by(compare_typed);
            if is_descending {
                values.reverse();
            }
            let position = (f64::from_bits(fraction_bits) * values.len() as f64).ceil() as usize;
            values.into_iter().nth(position.saturating_sub(1))
        }
        AggregateFunction::Mode { is_descending } => {
            values.sort_by(compare_typed);
            if !is_descending {
                values.reverse();
            }
            let runs = values.chunk_by(|left, right| compare_typed(left, right).is_eq());
            runs.max_by_key(|run| run.len()).map(|run| run[0].clone())
        }
        AggregateFunction::Sum => {
            let widen = |value: Typed| match value.0 {
                DataType::Int2 | DataType::Int4 => (DataType::Int8, value.1),
                DataType::Int8 => (
                    DataType::Numeric,
                    cast_value(value, DataType::Numeric).unwrap(),
                ),
                _ => value,
            };
            let add = |sum: Typed, value: Typed| {
                (
                    sum.0,
                    compute_arithmetic(ArithmeticOperator::Add, sum.0, &sum.1, &value.1).unwrap(),
                )
            };
            values.into_iter().map(widen).reduce(add)
        }
    };
    Ok(result.map_or(Datum::Null, |(_, datum)| datum))
}
