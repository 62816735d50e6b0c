//! Arbitrary-precision `numeric` arithmetic, for values that do not fit scaled integers. Mantissas
//! of up to 128 bits need no allocation.

mod division;
mod functions;

use std::cmp::Ordering;

use dashu_int::IBig;
use dashu_int::ops::UnsignedAbs;
use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::numeric::{
    self as format, MAX_DISPLAY_SCALE, NUMERIC_BASE, NumericSign, encode_numeric, encode_scaled,
};
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::{ArithmeticOperator, DataType};

pub(crate) use self::division::MIN_QUOTIENT_DIGITS;
use self::division::{LeadingDigit, choose_quotient_scale, find_leading_digit};
pub use self::functions::Direction;
use crate::Result;
use crate::decimal::Decimal128;
use crate::error::{
    create_division_by_zero_error, create_integer_conversion_error, create_integer_overflow_error,
    create_invalid_data_error, create_out_of_range_error,
};
use crate::value::{get_payload, get_type_bounds};

/// Rounding to this scale turns every value into zero.
const MIN_ROUNDING_SCALE: i32 = -(i16::MAX as i32 + 1) * 4 - 1;

/// The variants are in PostgreSQL's sort order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Numeric {
    NegativeInfinity,
    Finite(Decimal),
    PositiveInfinity,
    NotANumber,
}

/// The value `mantissa / 10^scale`, with display scale `scale`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decimal {
    mantissa: IBig,
    scale: i32,
}

/// Compares stored digits, because the mantissa of a short value such as `1e131000` is long.
pub fn compare_numerics(left: Value<'_>, right: Value<'_>) -> Result<Ordering> {
    let read_payload = |value| match value {
        Value::Scaled { mantissa, scale } => {
            Ok(encode_scaled(mantissa.into(), scale).to_vec().into())
        }
        _ => get_payload(value),
    };
    let payloads = [read_payload(left)?, read_payload(right)?];
    let [left, right] = (payloads.each_ref())
        .map(|payload| format::Numeric::parse(payload).map_err(create_invalid_data_error));
    let (left, right) = (left?, right?);
    let get_rank = |numeric: &format::Numeric<'_>| match numeric.sign {
        NumericSign::NegativeInfinity => -2,
        NumericSign::PositiveInfinity => 2,
        NumericSign::NotANumber => 3,
        _ if numeric.list_digits().all(|digit| digit == 0) => 0,
        NumericSign::Negative => -1,
        NumericSign::Positive => 1,
    };
    // The first difference in the weights and values of the non-zero digits decides.
    let [left_digits, right_digits] = [&left, &right].map(|numeric| {
        let weights = (0..).map(|index| i32::from(numeric.weight) - index);
        weights
            .zip(numeric.list_digits())
            .filter(|&(_, digit)| digit != 0)
    });
    Ok(match (get_rank(&left), get_rank(&right)) {
        (1, 1) => left_digits.cmp(right_digits),
        (-1, -1) => right_digits.cmp(left_digits),
        (left_rank, right_rank) => left_rank.cmp(&right_rank),
    })
}

impl Numeric {
    pub fn from_scaled(mantissa: impl Into<IBig>, scale: u16) -> Numeric {
        Numeric::Finite(Decimal {
            mantissa: mantissa.into(),
            scale: scale.into(),
        })
    }

    pub fn from_value(value: Value<'_>) -> Result<Numeric> {
        if let Value::Scaled { mantissa, scale } = value {
            return Ok(Numeric::from_scaled(mantissa, scale));
        }
        let payload = get_payload(value)?;
        let stored = format::Numeric::parse(&payload).map_err(create_invalid_data_error)?;
        let sign = match stored.sign {
            NumericSign::Positive => 1,
            NumericSign::Negative => -1,
            NumericSign::NotANumber => return Ok(Numeric::NotANumber),
            NumericSign::PositiveInfinity => return Ok(Numeric::PositiveInfinity),
            NumericSign::NegativeInfinity => return Ok(Numeric::NegativeInfinity),
        };
        if let Some(mantissa) = stored.to_scaled_i128(stored.display_scale) {
            return Ok(Numeric::from_scaled(mantissa, stored.display_scale));
        }
        let digits = stored.list_digits();
        let scale = 4 * (digits.len() as i32 - 1 - i32::from(stored.weight));
        let magnitude = digits.fold(IBig::ZERO, |sum, digit| sum * NUMERIC_BASE + digit);
        let decimal = Decimal {
            mantissa: magnitude * sign,
            scale,
        };
        Ok(Numeric::Finite(decimal.round(stored.display_scale.into())))
    }

    /// Returns the value with a 4-byte varlena header.
    pub fn to_datum(&self) -> Result<Vec<u8>> {
        let payload = match self {
            Numeric::NegativeInfinity => encode_numeric(NumericSign::NegativeInfinity, 0, 0, &[]),
            Numeric::PositiveInfinity => encode_numeric(NumericSign::PositiveInfinity, 0, 0, &[]),
            Numeric::NotANumber => encode_numeric(NumericSign::NotANumber, 0, 0, &[]),
            Numeric::Finite(decimal) => match i128::try_from(&decimal.mantissa) {
                Ok(mantissa) => Ok(encode_scaled(mantissa, decimal.scale as u16)),
                Err(_) => {
                    let sign = if self.get_sign() < 0 {
                        NumericSign::Negative
                    } else {
                        NumericSign::Positive
                    };
                    let (weight, digits) = decimal.split_digits();
                    encode_numeric(sign, weight, decimal.scale as u16, &digits)
                }
            },
        };
        let payload =
            payload.map_err(|_| create_out_of_range_error("value overflows numeric format"))?;
        let mut datum = Vec::with_capacity(4 + payload.len());
        append_long(&mut datum, &payload);
        Ok(datum)
    }

    pub fn append_to(&self, builder: &mut ColumnBuilder) -> Result<()> {
        match self.to_scaled() {
            Some((mantissa, scale)) => builder.push_scaled_numeric(mantissa, scale),
            None => builder.push_datum_bytes(&self.to_datum()?),
        }
        Ok(())
    }

    /// Returns the mantissa and display scale, if the value is finite and the mantissa fits.
    pub fn to_scaled(&self) -> Option<(i64, u16)> {
        let Numeric::Finite(decimal) = self else {
            return None;
        };
        Some(((&decimal.mantissa).try_into().ok()?, decimal.scale as u16))
    }

    /// Returns the display scale of a finite value.
    pub fn get_scale(&self) -> Option<u16> {
        match self {
            Numeric::Finite(decimal) => Some(decimal.scale as u16),
            _ => None,
        }
    }

    pub fn to_decimal128(&self) -> Option<Decimal128> {
        let Numeric::Finite(decimal) = self else {
            return None;
        };
        Decimal128::new((&decimal.mantissa).try_into().ok()?, decimal.scale)
    }

    /// Returns the equal value with the smallest display scale.
    pub fn trim_scale(mut self) -> Numeric {
        if let Numeric::Finite(Decimal { mantissa, scale }) = &mut self {
            while *scale > 0 && &*mantissa % 10 == 0 {
                *mantissa /= 10;
                *scale -= 1;
            }
        }
        self
    }

    pub fn compare(&self, other: &Numeric) -> Ordering {
        let get_rank = |numeric: &Numeric| match numeric {
            Numeric::NegativeInfinity => 0,
            Numeric::Finite(_) => 1,
            Numeric::PositiveInfinity => 2,
            Numeric::NotANumber => 3,
        };
        match (self, other) {
            (Numeric::Finite(left), Numeric::Finite(right)) => {
                let (left, right, _) = left.align(right);
                left.cmp(&right)
            }
            _ => get_rank(self).cmp(&get_rank(other)),
        }
    }

    pub fn negate(self) -> Numeric {
        match self {
            Numeric::NegativeInfinity => Numeric::PositiveInfinity,
            Numeric::PositiveInfinity => Numeric::NegativeInfinity,
            Numeric::NotANumber => Numeric::NotANumber,
            Numeric::Finite(Decimal { mantissa, scale }) => Numeric::Finite(Decimal {
                mantissa: -mantissa,
                scale,
            }),
        }
    }

    pub fn add(&self, other: &Numeric) -> Numeric {
        match (self, other) {
            (Numeric::Finite(left), Numeric::Finite(right)) => Numeric::Finite(left.add(right)),
            (special, Numeric::Finite(_)) | (Numeric::Finite(_), special) => special.clone(),
            _ if self == other => self.clone(),
            _ => Numeric::NotANumber,
        }
    }

    pub fn apply(&self, operator: ArithmeticOperator, other: &Numeric) -> Result<Numeric> {
        use ArithmeticOperator::{Add, Divide, Modulo, Multiply, Subtract};
        use Numeric::{Finite, NotANumber};
        Ok(match (operator, self, other) {
            (_, NotANumber, _) | (_, _, NotANumber) => NotANumber,
            (Add, ..) => self.add(other),
            (Subtract, ..) => self.add(&other.clone().negate()),
            (Divide | Modulo, ..) if other.get_sign() == 0 => {
                return Err(create_division_by_zero_error());
            }
            (Multiply, Finite(left), Finite(right)) => Finite(left.multiply(right)),
            (Divide, Finite(left), Finite(right)) => Finite(left.divide(right)),
            (Modulo, Finite(left), Finite(right)) => {
                let (left, right, scale) = left.align(right);
                Finite(Decimal {
                    mantissa: left % right,
                    scale,
                })
            }
            (Multiply, ..) | (Divide, _, Finite(_)) => match self.get_sign() * other.get_sign() {
                ..0 => Numeric::NegativeInfinity,
                0 => NotANumber,
                1.. => Numeric::PositiveInfinity,
            },
            (Divide, Finite(_), _) => Numeric::from_scaled(0, 0),
            (Modulo, Finite(_), _) => self.clone(),
            (Divide | Modulo, ..) => NotANumber,
        })
    }

    /// `round(numeric, scale)`.
    pub fn round(self, scale: i32) -> Numeric {
        let scale = scale.clamp(MIN_ROUNDING_SCALE, MAX_DISPLAY_SCALE.into());
        match self {
            Numeric::Finite(decimal) => Numeric::Finite(decimal.round(scale).round(scale.max(0))),
            special => special,
        }
    }

    pub fn to_integer(&self, data_type: DataType) -> Result<i64> {
        let bounds = get_type_bounds(data_type);
        match self {
            Numeric::NotANumber => Err(create_integer_conversion_error("NaN", data_type)),
            Numeric::Finite(decimal) => i64::try_from(decimal.round(0).mantissa)
                .ok()
                .filter(|integer| (bounds.min..=bounds.max).contains(integer))
                .ok_or_else(|| create_integer_overflow_error(data_type)),
            _ => Err(create_integer_conversion_error("infinity", data_type)),
        }
    }

    /// Returns -1, 0 or 1.
    fn get_sign(&self) -> i32 {
        match self {
            Numeric::NegativeInfinity => -1,
            Numeric::Finite(decimal) => decimal.mantissa.cmp(&IBig::ZERO) as i32,
            Numeric::PositiveInfinity | Numeric::NotANumber => 1,
        }
    }
}

impl Decimal {
    /// Changes the scale, rounding half away from zero.
    fn round(&self, scale: i32) -> Decimal {
        let mantissa = match scale.cmp(&self.scale) {
            Ordering::Equal => self.mantissa.clone(),
            Ordering::Greater => &self.mantissa * compute_power_of_ten(scale - self.scale),
            Ordering::Less => {
                divide_rounded(&self.mantissa, &compute_power_of_ten(self.scale - scale))
            }
        };
        Decimal { mantissa, scale }
    }

    /// Returns both mantissas at the larger scale, and that scale.
    fn align(&self, other: &Decimal) -> (IBig, IBig, i32) {
        let scale = self.scale.max(other.scale);
        (
            self.round(scale).mantissa,
            other.round(scale).mantissa,
            scale,
        )
    }

    fn add(&self, other: &Decimal) -> Decimal {
        let (left, right, scale) = self.align(other);
        Decimal {
            mantissa: left + right,
            scale,
        }
    }

    fn multiply(&self, other: &Decimal) -> Decimal {
        let product = Decimal {
            mantissa: &self.mantissa * &other.mantissa,
            scale: self.scale + other.scale,
        };
        if product.scale > MAX_DISPLAY_SCALE.into() {
            product.round(MAX_DISPLAY_SCALE.into())
        } else {
            product
        }
    }

    /// `other` is not zero.
    fn divide(&self, other: &Decimal) -> Decimal {
        let (left_digit, right_digit) = (self.find_leading_digit(), other.find_leading_digit());
        let scale = choose_quotient_scale(left_digit, right_digit, self.scale.max(other.scale));
        let exponent = scale - self.scale + other.scale;
        let dividend = &self.mantissa * compute_power_of_ten(exponent.max(0));
        let divisor = &other.mantissa * compute_power_of_ten((-exponent).max(0));
        Decimal {
            mantissa: divide_rounded(&dividend, &divisor),
            scale,
        }
    }

    fn find_leading_digit(&self) -> LeadingDigit {
        if let Ok(magnitude) = u128::try_from((&self.mantissa).unsigned_abs()) {
            return find_leading_digit(magnitude, self.scale);
        }
        let (weight, digits) = self.split_digits();
        (weight, digits[0])
    }

    /// Returns the weight and the base-10000 digits, without leading zeros. Zero has weight 0.
    fn split_digits(&self) -> (i32, Vec<u16>) {
        if self.mantissa.is_zero() {
            return (0, Vec::new());
        }
        let fraction_digit_count = (self.scale + 3) / 4;
        let text = self
            .round(fraction_digit_count * 4)
            .mantissa
            .unsigned_abs()
            .to_string();
        let combine = |group: &[u8]| {
            group
                .iter()
                .fold(0, |sum, &digit| sum * 10 + u16::from(digit - b'0'))
        };
        let digits: Vec<u16> = text.as_bytes().rchunks(4).rev().map(combine).collect();
        (digits.len() as i32 - 1 - fraction_digit_count, digits)
    }
}

fn compute_power_of_ten(exponent: i32) -> IBig {
    let small_power = 10u64.checked_pow(exponent as u32);
    small_power.map_or_else(|| IBig::from(10).pow(exponent as usize), IBig::from)
}

/// Rounds half away from zero.
fn divide_rounded(dividend: &IBig, divisor: &IBig) -> IBig {
    let divisor_magnitude = divisor.unsigned_abs();
    let magnitude = (dividend.unsigned_abs() + (&divisor_magnitude >> 1)) / divisor_magnitude;
    IBig::from_parts(dividend.sign() * divisor.sign(), magnitude)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_digits_have_the_order_of_their_values() {
        let mantissas = [0, 1, 9999, 10_000, 10_001, 100_000_001, 10_i128.pow(30) + 1];
        let mut numerics = vec![
            Numeric::NegativeInfinity,
            Numeric::PositiveInfinity,
            Numeric::NotANumber,
        ];
        for mantissa in mantissas.into_iter().flat_map(|value| [value, -value]) {
            numerics.extend([0, 1, 4, 8, 30].map(|scale| Numeric::from_scaled(mantissa, scale)));
        }
        for (left, right) in numerics
            .iter()
            .flat_map(|left| numerics.iter().map(move |right| (left, right)))
        {
            let datums = [left, right].map(|numeric| numeric.to_datum().unwrap());
            let left_value = (left.to_scaled())
                .map_or(Value::Bytes(&datums[0]), |(mantissa, scale)| {
                    Value::Scaled { mantissa, scale }
                });
            let ordering = compare_numerics(left_value, Value::Bytes(&datums[1])).unwrap();
            assert_eq!(ordering, left.compare(right), "{left} and {right}");
        }
    }
}
