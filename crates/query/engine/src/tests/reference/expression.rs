//! Evaluates expressions on one row.

use super::*;

/// One input row.
pub struct Scope<'a> {
    types: &'a [DataType],
    row: &'a [Datum],
}

impl<'a> Scope<'a> {
    pub fn new(types: &'a [DataType], row: &'a [Datum]) -> Scope<'a> {
        Scope { types, row }
    }

    pub fn satisfies_all(&self, predicates: &[Expression]) -> Result<bool> {
        let test_row = |predicate| Ok(encode_bool(self.evaluate(predicate)?.1 == Datum::Word(1)));
        Ok(combine_truths(false, predicates.iter().map(test_row))?.1 == Datum::Word(1))
    }

    pub fn evaluate_all(&self, expressions: &[Expression]) -> Result<Vec<Typed>> {
        expressions
            .iter()
            .map(|expression| self.evaluate(expression))
            .collect()
    }

    pub fn evaluate(&self, expression: &Expression) -> Result<Typed> {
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
            Expression::InList { values, .. } if values.is_empty() => {
                Ok((DataType::Bool, encode_bool(false)))
            }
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
                target_type: DataType::Date,
            } if let Expression::ConvertTimeZone { operand: time, .. } = &**operand => {
                let date = apply_strictly(operand, Some(DataType::Date), &|value| {
                    cast_value(value, DataType::Date)
                });
                // Only the date of a local time that is out of range needs the engine.
                date.or_else(|_| {
                    apply_strictly(time, Some(DataType::Date), &|(data_type, value)| {
                        let constant = create_constant(data_type, value);
                        evaluate_constant(
                            &expression.replace_parts(&mut |part| {
                                (part == &**time).then(|| constant.clone())
                            }),
                        )
                    })
                })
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
    evaluate_constant(&function)
}

fn evaluate_constant(function: &Expression) -> Result<Datum> {
    let batch = Batch {
        columns: Vec::new(),
        selection: Bitmap::new(1, true),
    };
    let vector = ExpressionCompiler::new(&[])
        .compile_scalar(function)?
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
    let is_strict = !matches!(
        function,
        ScalarFunction::Greatest | ScalarFunction::Least | ScalarFunction::BuildArray(_)
    );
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
    let mut result = Ok(encode_bool(!decisive_value));
    for truth in truths {
        match truth {
            Ok(truth) if truth == encode_bool(decisive_value) => {
                return Ok((DataType::Bool, truth));
            }
            Ok(Datum::Null) | Err(_) => result = result.and(truth),
            _ => {}
        }
    }
    Ok((DataType::Bool, result?))
}

pub fn compare_typed((data_type, left): &Typed, (_, right): &Typed) -> Ordering {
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

pub fn compute_arithmetic(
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

pub fn cast_value((source_type, datum): Typed, target_type: DataType) -> Result<Datum> {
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
