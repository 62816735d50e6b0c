//! Functions and casts of integers, floats and numerics.

use lakeshared_columnar::{Bitmap, ColumnBuilder, Value};
use lakeshared_plan::DataType::{self, Float4, Float8, Int8, Text};
use lakeshared_plan::NumberFunction::{self, *};
use lakeshared_plan::ScanError;

use super::number_text::{NumberText, parse_scaled_number};
use super::{get_word, push_varlena};
use crate::Result;
use crate::error::{create_integer_overflow_error, create_out_of_range_error, create_sql_error};
use crate::float_sums::FloatState;
use crate::kernels::build_mask;
use crate::numeric::{Direction, Numeric};
use crate::representation::get_representation;
use crate::value::{
    decode_float, encode_float, get_payload, get_type_bounds, is_float, is_integer,
};
use crate::vector::Vector;

/// PostgreSQL's `avg` also sums squared deviations, and raises an error if those overflow. They
/// cannot for fewer than 10^13 values up to this magnitude.
const MAX_AVERAGE_INPUT: f64 = 1e140;

pub fn get_result_type(function: NumberFunction, types: &[DataType]) -> Option<DataType> {
    const NUMERIC: DataType = DataType::Numeric;
    let is_exact = |data_type| is_integer(data_type) || data_type == NUMERIC;
    let is_number = |data_type| is_exact(data_type) || is_float(data_type);
    match (function, types) {
        (Abs, &[data_type]) if is_number(data_type) => Some(data_type),
        (Floor | Ceil | Truncate { .. } | Constrain { .. }, [NUMERIC])
        | (Variance { .. }, [Int8, NUMERIC, NUMERIC]) => Some(NUMERIC),
        (
            Floor | Ceil | Truncate { scale: 0 } | RoundToEven | SquareRoot | CheckAverageInput,
            [Float8],
        )
        | (Variance { .. }, [DataType::OpaqueBytes])
        | (FloatAverage, [Float8, Int8]) => Some(Float8),
        (Representation, [NUMERIC | Float4 | Float8]) => Some(Int8),
        (FloatTotal(target), [DataType::OpaqueBytes]) => is_float(target).then_some(target),
        (RegressionArray, [DataType::OpaqueBytes]) => Some(DataType::OpaqueBytes),
        (Convert(Text), &[source]) => is_exact(source).then_some(Text),
        (Convert(target), &[source]) => ([source, target].into_iter().all(is_number)
            && (is_float(source) || is_float(target)))
        .then_some(target),
        _ => None,
    }
}

/// `data_type` is that of the first argument.
pub fn apply(
    function: NumberFunction,
    data_type: DataType,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    let word = match (function, data_type) {
        (Convert(target), _) => return convert_value(data_type, target, values[0], output),
        (
            Variance {
                is_sample,
                takes_root,
            },
            _,
        ) => return finish_variance(is_sample, takes_root, values, output),
        (_, DataType::Numeric) => {
            return apply_to_numeric(function, Numeric::from_value(values[0])?)?.append_to(output);
        }
        (Representation, _) => get_representation(data_type, values[0])? as i64,
        (FloatTotal(target), _) => {
            encode_float(target, decode_float_state(values[0])?.compute_sum(target)?)
        }
        (RegressionArray, _) => {
            output.push_datum_bytes(&decode_float_state(values[0])?.encode_regression_array());
            return Ok(());
        }
        // `avg` starts from positive zero, whereas `sum` starts from the first value.
        (FloatAverage, _) => {
            let sum = 0.0 + decode_float(Float8, get_word(values[0])?);
            encode_float(Float8, sum / get_word(values[1])? as f64)
        }
        (_, Float4 | Float8) => {
            let value = decode_float(data_type, get_word(values[0])?);
            encode_float(data_type, apply_to_float(function, value)?)
        }
        _ => (get_word(values[0])?.checked_abs())
            .filter(|&magnitude| magnitude <= get_type_bounds(data_type).max)
            .ok_or_else(|| create_integer_overflow_error(data_type))?,
    };
    output.push_word(word);
    Ok(())
}

fn decode_float_state(value: Value<'_>) -> Result<FloatState> {
    FloatState::decode(match value {
        Value::Bytes(state) => state,
        _ => &[],
    })
}

fn finish_variance(
    is_sample: bool,
    takes_root: bool,
    values: &[Value<'_>],
    output: &mut ColumnBuilder,
) -> Result<()> {
    if let &[state] = values {
        let state = decode_float_state(state)?;
        let divisor = state.input_count as f64 - f64::from(is_sample);
        let variance = state.sum_squared_deviations() / divisor;
        let word = encode_float(
            Float8,
            if takes_root {
                variance.sqrt()
            } else {
                variance
            },
        );
        output.push_value(if divisor > 0.0 {
            Value::Word(word)
        } else {
            Value::Null
        });
        return Ok(());
    }
    let count = get_word(values[0])?;
    if count <= is_sample.into() {
        output.push_null();
        return Ok(());
    }
    let (sum, square_sum) = (
        Numeric::from_value(values[1])?,
        Numeric::from_value(values[2])?,
    );
    let variance = Numeric::compute_variance(count, is_sample, &sum, &square_sum)?;
    let result = if takes_root {
        variance.compute_root()
    } else {
        variance
    };
    result.append_to(output)
}

pub fn check_average_inputs(inputs: &Vector, active: &Bitmap) -> Result<()> {
    let mut large_rows = build_mask(&inputs.values, |word| {
        let magnitude = decode_float(Float8, word).abs();
        MAX_AVERAGE_INPUT < magnitude && magnitude < f64::INFINITY
    });
    large_rows.intersect(&inputs.get_valid_rows(active));
    if large_rows.has_ones() {
        let reason =
            format!("avg or a variance of a float above {MAX_AVERAGE_INPUT:e} can overflow");
        return Err(ScanError::Refused(reason));
    }
    Ok(())
}

fn apply_to_numeric(function: NumberFunction, value: Numeric) -> Result<Numeric> {
    Ok(match function {
        Floor => value.round_toward(Direction::Down, 0),
        Ceil => value.round_toward(Direction::Up, 0),
        Truncate { scale } => value.round_toward(Direction::Zero, scale),
        Constrain { precision, scale } => value.constrain(precision, scale)?,
        _ => value.get_magnitude(),
    })
}

fn apply_to_float(function: NumberFunction, value: f64) -> Result<f64> {
    Ok(match function {
        Abs => value.abs(),
        Floor => value.floor(),
        Ceil => value.ceil(),
        Truncate { .. } => value.trunc(),
        RoundToEven => value.round_ties_even(),
        SquareRoot if value < 0.0 => {
            return Err(create_sql_error(
                "2201F",
                "cannot take square root of a negative number",
            ));
        }
        SquareRoot => value.sqrt(),
        _ => value,
    })
}

fn convert_value(
    source: DataType,
    target: DataType,
    value: Value<'_>,
    output: &mut ColumnBuilder,
) -> Result<()> {
    match (source, target) {
        (DataType::Numeric, Text) if let Some((mantissa, scale)) = value.to_scaled() => {
            push_varlena(NumberText::new(mantissa, scale).as_bytes(), output)
        }
        (DataType::Numeric, Text) => {
            push_varlena(Numeric::from_value(value)?.to_string().as_bytes(), output)
        }
        (_, Text) => push_varlena(NumberText::new(get_word(value)?, 0).as_bytes(), output),
        (DataType::Numeric, _) => output.push_word(convert_numeric_to_float(
            &Numeric::from_value(value)?,
            target,
        )?),
        (Float4 | Float8, DataType::Numeric) => {
            let digit_count = if source == Float4 {
                f32::DIGITS
            } else {
                f64::DIGITS
            };
            let float = decode_float(source, get_word(value)?);
            return Numeric::from_float(float, digit_count as usize).append_to(output);
        }
        (Float4 | Float8, _) => output.push_word(convert_float(
            decode_float(source, get_word(value)?),
            target,
        )?),
        // Rounding to `f64` first could change the result.
        (_, Float4) => output.push_word(encode_float(target, (get_word(value)? as f32).into())),
        _ => output.push_word(encode_float(target, get_word(value)? as f64)),
    }
    Ok(())
}

/// Appends NULL unless `value` is a plain decimal number that fits `target`.
pub fn parse_plain_number(
    value: Value<'_>,
    target: DataType,
    output: &mut ColumnBuilder,
) -> Result<()> {
    let payload = get_payload(value)?;
    if target == DataType::Numeric
        && let Some((mantissa, scale)) = parse_scaled_number(&payload)
    {
        output.push_scaled_numeric(mantissa, scale);
        return Ok(());
    }
    let text = str::from_utf8(&payload).unwrap_or_default();
    if target == DataType::Numeric {
        match Numeric::parse_decimal(text) {
            Some(numeric) => numeric.append_to(output)?,
            None => output.push_null(),
        }
        return Ok(());
    } else if target == DataType::Float8 {
        // PostgreSQL decides on underflows, overflows and special values.
        let float = text.parse().ok().filter(|float: &f64| {
            float.is_normal() || text.bytes().all(|byte| matches!(byte, b'0' | b'.'))
        });
        output.push_value(float.map_or(Value::Null, |float| {
            Value::Word(encode_float(target, float))
        }));
        return Ok(());
    }
    let bounds = get_type_bounds(target);
    let integer = (text.parse().ok()).filter(|integer| (bounds.min..=bounds.max).contains(integer));
    output.push_value(integer.map_or(Value::Null, Value::Word));
    Ok(())
}

/// Like PostgreSQL, this parses the numeric's text.
pub fn convert_numeric_to_float(numeric: &Numeric, target: DataType) -> Result<i64> {
    let text = numeric.to_string();
    let (float, type_name) = match target {
        Float4 => (text.parse::<f32>().map(f64::from), "real"),
        _ => (text.parse(), "double precision"),
    };
    let float = float.expect("the text of a numeric is that of a float");
    let has_nonzero_digit = text.bytes().any(|byte| matches!(byte, b'1'..=b'9'));
    if has_nonzero_digit && (float == 0.0 || float.is_infinite()) {
        let message = format!("\"{text}\" is out of range for type {type_name}");
        return Err(create_out_of_range_error(&message));
    }
    Ok(encode_float(target, float))
}

fn convert_float(value: f64, target: DataType) -> Result<i64> {
    if is_integer(target) {
        let (rounded, min) = (value.round_ties_even(), get_type_bounds(target).min as f64);
        let integer = (min..-min).contains(&rounded).then_some(rounded as i64);
        return integer.ok_or_else(|| create_integer_overflow_error(target));
    }
    let word = encode_float(target, value);
    match decode_float(target, word) {
        0.0 if value != 0.0 => Err(create_out_of_range_error("value out of range: underflow")),
        result if result.is_infinite() && value.is_finite() => {
            Err(create_out_of_range_error("value out of range: overflow"))
        }
        _ => Ok(word),
    }
}
