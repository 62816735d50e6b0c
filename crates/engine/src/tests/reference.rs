//! A row-at-a-time interpreter of plans: the oracle for the vectorized engine.
//!
//! It has no encodings, bounds or masks. It shares the engine's arbitrary-precision and
//! floating-point operators, which `postgres_results` checks against PostgreSQL.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_plan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, DataType, Expression,
    JoinKind, Plan, ScalarFunction, SortKey,
};
use lakeshared_types::Datum;

use super::builders::create_constant;
use super::harness::{Row, decode_numeric, list_output_types};
use crate::Result;
use crate::batch::Batch;
use crate::error::{create_division_by_zero_error, create_integer_overflow_error};
use crate::expression::{ExpressionCompiler, apply_to_floats};
use crate::function::Call;
use crate::numeric::Numeric;
use crate::value::{
    decode_float, encode_float, get_payload, get_storage_class, get_type_bounds, is_float,
    is_integer,
};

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
        (DataType::Text, _) => Datum::Bytes(get_payload(datum.into()).unwrap().into_owned()),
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
    let (probe_types, build_types) = (list_output_types(probe), list_output_types(build));
    let pair_types = [probe_types.as_slice(), &build_types].concat();
    let (probe_keys, build_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
    let mut build_rows = BTreeMap::<String, Vec<Row>>::new();
    for row in interpret_plan(build, tables)? {
        let key = Scope::new(&build_types, &row).evaluate_all(&build_keys)?;
        if key.iter().all(|(_, datum)| *datum != Datum::Null) {
            build_rows.entry(format_key(&key)).or_default().push(row);
        }
    }
    let mut output = Vec::new();
    for row in interpret_plan(probe, tables)? {
        let key = format_key(&Scope::new(&probe_types, &row).evaluate_all(&probe_keys)?);
        let mut pairs = Vec::new();
        for build_row in build_rows.get(&key).into_iter().flatten() {
            let pair = [row.as_slice(), build_row].concat();
            if Scope::new(&pair_types, &pair).satisfies_all(conditions)? {
                pairs.push(pair);
            }
        }
        match (kind, pairs.is_empty()) {
            (JoinKind::Left, true) => {
                output.push([row, vec![Datum::Null; build_types.len()]].concat())
            }
            (JoinKind::Inner | JoinKind::Left, _) => output.extend(pairs),
            (JoinKind::Semi, false) | (JoinKind::Anti, true) => output.push(row),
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
        AggregateFunction::Count => return Ok(Datum::Word(values.len() as i64)),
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

/// One input row.
struct Scope<'a> {
    types: &'a [DataType],
    row: &'a [Datum],
}

impl<'a> Scope<'a> {
    fn new(types: &'a [DataType], row: &'a [Datum]) -> Scope<'a> {
        Scope { types, row }
    }

    fn satisfies_all(&self, predicates: &[Expression]) -> Result<bool> {
        for predicate in predicates {
            if self.evaluate(predicate)?.1 != Datum::Word(1) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn evaluate_all(&self, expressions: &[Expression]) -> Result<Vec<Typed>> {
        expressions
            .iter()
            .map(|expression| self.evaluate(expression))
            .collect()
    }

    fn evaluate(&self, expression: &Expression) -> Result<Typed> {
        let apply_strictly =
            |operand: &Expression,
             result_type: Option<DataType>,
             function: &dyn Fn(Typed) -> Result<Datum>| {
                let operand = self.evaluate(operand)?;
                let result_type = result_type.unwrap_or(operand.0);
                Ok((
                    result_type,
                    if operand.1 == Datum::Null {
                        Datum::Null
                    } else {
                        function(operand)?
                    },
                ))
            };
        let boolean = Some(DataType::Bool);
        match expression {
            Expression::Column(index) => Ok((self.types[*index], self.row[*index].clone())),
            Expression::Constant { data_type, value } => Ok((*data_type, value.clone())),
            Expression::Compare {
                operator,
                left,
                right,
            } => Ok((
                DataType::Bool,
                compute_comparison(*operator, &self.evaluate(left)?, &self.evaluate(right)?),
            )),
            Expression::Arithmetic {
                operator,
                result_type,
                left,
                right,
            } => {
                let ((_, left), (_, right)) = (self.evaluate(left)?, self.evaluate(right)?);
                Ok((
                    *result_type,
                    compute_arithmetic(*operator, *result_type, &left, &right)?,
                ))
            }
            Expression::Negate(operand) => apply_strictly(operand, None, &negate_value),
            Expression::And(operands) => combine_truths(
                false,
                operands.iter().map(|operand| Ok(self.evaluate(operand)?.1)),
            ),
            Expression::Or(operands) => combine_truths(
                true,
                operands.iter().map(|operand| Ok(self.evaluate(operand)?.1)),
            ),
            Expression::Not(operand) => apply_strictly(operand, None, &|(_, datum)| {
                Ok(encode_bool(datum == Datum::Word(0)))
            }),
            Expression::IsNull(operand) => Ok((
                DataType::Bool,
                encode_bool(self.evaluate(operand)?.1 == Datum::Null),
            )),
            Expression::InList { operand, values } => {
                let operand = self.evaluate(operand)?;
                let test = |value: &Datum| {
                    Ok(compute_comparison(
                        ComparisonOperator::Equal,
                        &operand,
                        &(operand.0, value.clone()),
                    ))
                };
                combine_truths(true, values.iter().map(test))
            }
            Expression::Case {
                branches,
                otherwise,
            } => {
                for (condition, result) in branches {
                    if self.satisfies_all(std::slice::from_ref(condition))? {
                        return self.evaluate(result);
                    }
                }
                self.evaluate(otherwise)
            }
            Expression::Coalesce(operands) => {
                let mut value = self.evaluate(&operands[0])?;
                for operand in &operands[1..] {
                    if value.1 == Datum::Null {
                        value = self.evaluate(operand)?;
                    }
                }
                Ok(value)
            }
            Expression::Cast {
                operand,
                target_type,
            } => apply_strictly(operand, Some(*target_type), &|value| {
                cast_value(value, *target_type)
            }),
            Expression::Round { operand, scale } => apply_strictly(operand, None, &|(_, datum)| {
                encode_numeric(decode_numeric(&datum).round(*scale))
            }),
            Expression::Like { operand, pattern } => {
                apply_strictly(operand, boolean, &|(_, datum)| {
                    let list_characters =
                        |bytes: &[u8]| str::from_utf8(bytes).unwrap().chars().collect::<Vec<_>>();
                    Ok(encode_bool(is_like(
                        &list_characters(&get_payload((&datum).into())?),
                        &list_characters(pattern),
                    )))
                })
            }
            Expression::ConvertTimeZone { operand, .. } => {
                let is_local = self.evaluate(operand)?.0 == DataType::Timestamp;
                let result_type = if is_local {
                    DataType::TimestampTz
                } else {
                    DataType::Timestamp
                };
                apply_strictly(operand, Some(result_type), &|value| {
                    apply_to_constant(expression, value)
                })
            }
            Expression::Call {
                function,
                arguments,
            } => call_function(function, &self.evaluate_all(arguments)?),
            Expression::DateTrunc { operand, .. } => {
                apply_strictly(operand, None, &|value| apply_to_constant(expression, value))
            }
            Expression::Extract { operand, .. } => {
                apply_strictly(operand, Some(DataType::Numeric), &|value| {
                    apply_to_constant(expression, value)
                })
            }
        }
    }
}

/// Runs the engine's own date function on one constant, where no period is reused between rows.
fn apply_to_constant(function: &Expression, (data_type, value): Typed) -> Result<Datum> {
    let mut function = function.clone();
    if let Expression::DateTrunc { operand, .. }
    | Expression::Extract { operand, .. }
    | Expression::ConvertTimeZone { operand, .. }
    | Expression::Cast { operand, .. } = &mut function
    {
        **operand = create_constant(data_type, value);
    }
    let batch = Batch {
        columns: Vec::new(),
        selection: Bitmap::new(1, true),
    };
    let vector = ExpressionCompiler::new(&[])
        .compile_scalar(&function)?
        .evaluate(&batch, &batch.selection)?;
    Ok(vector.get_value(0).to_datum())
}

/// Runs the engine's own function on one row, where no result is reused.
fn call_function(function: &ScalarFunction, arguments: &[Typed]) -> Result<Typed> {
    let call = Call::new(
        function,
        arguments.iter().map(|argument| argument.0).collect(),
    )?;
    let values: Vec<Value> = arguments.iter().map(|(_, datum)| datum.into()).collect();
    let is_strict = !matches!(function, ScalarFunction::Greatest | ScalarFunction::Least);
    if is_strict && values.contains(&Value::Null) {
        return Ok((call.result_type, Datum::Null));
    }
    let mut output = ColumnBuilder::new(get_storage_class(call.result_type));
    call.apply(&values, &mut output)?;
    Ok((call.result_type, output.finish().get_value(0).to_datum()))
}

fn encode_bool(value: bool) -> Datum {
    Datum::Word(value.into())
}

fn encode_numeric(value: Numeric) -> Result<Datum> {
    value.to_datum().map(Datum::Bytes)
}

/// Stops at the first truth that equals `decisive_value`.
fn combine_truths(
    decisive_value: bool,
    truths: impl Iterator<Item = Result<Datum>>,
) -> Result<Typed> {
    let mut result = encode_bool(!decisive_value);
    for truth in truths {
        match truth? {
            Datum::Null => result = Datum::Null,
            truth if truth == encode_bool(decisive_value) => return Ok((DataType::Bool, truth)),
            _ => {}
        }
    }
    Ok((DataType::Bool, result))
}

fn compare_typed((data_type, left): &Typed, (_, right): &Typed) -> Ordering {
    match (*data_type, left, right) {
        (DataType::Numeric, ..) => decode_numeric(left).compare(&decode_numeric(right)),
        (data_type, &Datum::Word(left), &Datum::Word(right)) if is_float(data_type) => {
            let (left, right) = (
                decode_float(data_type, left),
                decode_float(data_type, right),
            );
            left.partial_cmp(&right)
                .unwrap_or(left.is_nan().cmp(&right.is_nan()))
        }
        (_, Datum::Word(left), Datum::Word(right)) => left.cmp(right),
        (DataType::Uuid, Datum::Bytes(left), Datum::Bytes(right)) => left.cmp(right),
        _ => get_payload(left.into())
            .unwrap()
            .cmp(&get_payload(right.into()).unwrap()),
    }
}

fn compute_comparison(operator: ComparisonOperator, left: &Typed, right: &Typed) -> Datum {
    if left.1 == Datum::Null || right.1 == Datum::Null {
        return Datum::Null;
    }
    use ComparisonOperator::*;
    encode_bool(match compare_typed(left, right) {
        Ordering::Less => matches!(operator, Less | LessOrEqual | NotEqual),
        Ordering::Equal => matches!(operator, Equal | LessOrEqual | GreaterOrEqual),
        Ordering::Greater => matches!(operator, Greater | GreaterOrEqual | NotEqual),
    })
}

fn narrow_integer(value: i128, data_type: DataType) -> Result<Datum> {
    let bounds = get_type_bounds(data_type);
    let word = i64::try_from(value)
        .ok()
        .filter(|word| (bounds.min..=bounds.max).contains(word));
    word.map(Datum::Word)
        .ok_or_else(|| create_integer_overflow_error(data_type))
}

fn compute_arithmetic(
    operator: ArithmeticOperator,
    data_type: DataType,
    left: &Datum,
    right: &Datum,
) -> Result<Datum> {
    match (left, right) {
        (Datum::Null, _) | (_, Datum::Null) => Ok(Datum::Null),
        (&Datum::Word(left), &Datum::Word(right)) if is_float(data_type) => {
            let result = apply_to_floats(
                operator,
                data_type,
                decode_float(data_type, left),
                decode_float(data_type, right),
            )?;
            Ok(Datum::Word(encode_float(data_type, result)))
        }
        (&Datum::Word(left), &Datum::Word(right)) => {
            let (left, right) = (i128::from(left), i128::from(right));
            let result = match operator {
                ArithmeticOperator::Add => Some(left + right),
                ArithmeticOperator::Subtract => Some(left - right),
                ArithmeticOperator::Multiply => Some(left * right),
                ArithmeticOperator::Divide => left.checked_div(right),
                ArithmeticOperator::Modulo => left.checked_rem(right),
            };
            narrow_integer(result.ok_or_else(create_division_by_zero_error)?, data_type)
        }
        _ => encode_numeric(decode_numeric(left).apply(operator, &decode_numeric(right))?),
    }
}

fn negate_value((data_type, datum): Typed) -> Result<Datum> {
    match datum {
        Datum::Word(word) if is_float(data_type) => Ok(Datum::Word(encode_float(
            data_type,
            -decode_float(data_type, word),
        ))),
        Datum::Word(word) => narrow_integer(-i128::from(word), data_type),
        _ => encode_numeric(decode_numeric(&datum).negate()),
    }
}

fn cast_value((source_type, datum): Typed, target_type: DataType) -> Result<Datum> {
    let Datum::Word(word) = datum else {
        return decode_numeric(&datum)
            .to_integer(target_type)
            .map(Datum::Word);
    };
    match target_type {
        DataType::Numeric => Ok(Value::Scaled {
            mantissa: word,
            scale: 0,
        }
        .to_datum()),
        DataType::Float8 if is_integer(source_type) => {
            Ok(Datum::Word(encode_float(target_type, word as f64)))
        }
        DataType::Float8 => Ok(Datum::Word(encode_float(
            target_type,
            decode_float(source_type, word),
        ))),
        DataType::Date | DataType::Timestamp => {
            let cast = Expression::Cast {
                operand: Expression::Column(0).into(),
                target_type,
            };
            apply_to_constant(&cast, (source_type, datum))
        }
        _ => narrow_integer(word.into(), target_type),
    }
}

fn is_like(text: &[char], pattern: &[char]) -> bool {
    match pattern {
        [] => text.is_empty(),
        ['%', rest @ ..] => (0..=text.len()).any(|start| is_like(&text[start..], rest)),
        ['_', rest @ ..] => !text.is_empty() && is_like(&text[1..], rest),
        ['\\', literal, rest @ ..] | [literal, rest @ ..] => {
            text.first() == Some(literal) && is_like(&text[1..], rest)
        }
    }
}
