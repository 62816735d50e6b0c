//! Arbitrary-precision `numeric` arithmetic, for values that do not fit scaled integers.

use std::cmp::Ordering;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::numeric::{
    self as format, MAX_DISPLAY_SCALE, NUMERIC_BASE, NumericSign, encode_numeric,
};
use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::{ArithmeticOperator, DataType};
use num_bigint::{BigInt, BigUint, Sign};

use crate::Result;
use crate::error::{
    create_division_by_zero_error, create_integer_conversion_error, create_integer_overflow_error,
    create_invalid_data_error, create_out_of_range_error,
};
use crate::value::{get_payload, get_type_bounds};

/// `NUMERIC_MIN_SIG_DIGITS`: the precision that a quotient has at least.
const MIN_QUOTIENT_DIGITS: i32 = 16;
/// `NUMERIC_MAX_DISPLAY_SCALE`.
const MAX_QUOTIENT_SCALE: i32 = 1000;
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
    mantissa: BigInt,
    scale: i32,
}

impl Numeric {
    pub fn from_scaled(mantissa: impl Into<BigInt>, scale: u16) -> Numeric {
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
            NumericSign::Positive => Sign::Plus,
            NumericSign::Negative => Sign::Minus,
            NumericSign::NotANumber => return Ok(Numeric::NotANumber),
            NumericSign::PositiveInfinity => return Ok(Numeric::PositiveInfinity),
            NumericSign::NegativeInfinity => return Ok(Numeric::NegativeInfinity),
        };
        if let Some(mantissa) = stored.to_scaled_i128(stored.display_scale) {
            return Ok(Numeric::from_scaled(mantissa, stored.display_scale));
        }
        let digits = stored.list_digits();
        let scale = 4 * (digits.len() as i32 - 1 - i32::from(stored.weight));
        let magnitude = digits.fold(BigUint::ZERO, |sum, digit| sum * NUMERIC_BASE + digit);
        let decimal = Decimal {
            mantissa: BigInt::from_biguint(sign, magnitude),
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
            Numeric::Finite(decimal) => {
                let sign = match decimal.mantissa.sign() {
                    Sign::Minus => NumericSign::Negative,
                    _ => NumericSign::Positive,
                };
                let (weight, digits) = decimal.split_digits();
                encode_numeric(sign, weight, decimal.scale as u16, &digits)
            }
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

    /// Returns the equal value with the smallest display scale.
    pub fn trim_scale(mut self) -> Numeric {
        if let Numeric::Finite(Decimal { mantissa, scale }) = &mut self {
            while *scale > 0 && &*mantissa % 10u32 == BigInt::ZERO {
                *mantissa /= 10u32;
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
            (Numeric::Finite(left), Numeric::Finite(right)) => {
                let (left, right, scale) = left.align(right);
                Numeric::Finite(Decimal {
                    mantissa: left + right,
                    scale,
                })
            }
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
            (Divide | Modulo, ..) if other.get_sign() == Sign::NoSign => {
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
                Sign::Minus => Numeric::NegativeInfinity,
                Sign::NoSign => NotANumber,
                Sign::Plus => Numeric::PositiveInfinity,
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

    fn get_sign(&self) -> Sign {
        match self {
            Numeric::NegativeInfinity => Sign::Minus,
            Numeric::Finite(decimal) => decimal.mantissa.sign(),
            Numeric::PositiveInfinity | Numeric::NotANumber => Sign::Plus,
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
    fn align(&self, other: &Decimal) -> (BigInt, BigInt, i32) {
        let scale = self.scale.max(other.scale);
        (
            self.round(scale).mantissa,
            other.round(scale).mantissa,
            scale,
        )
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

    /// Chooses the quotient's scale like `select_div_scale`. `other` is not zero.
    fn divide(&self, other: &Decimal) -> Decimal {
        let (left_weight, left_digits) = self.split_digits();
        let (right_weight, right_digits) = other.split_digits();
        let weight =
            left_weight - right_weight - i32::from(left_digits.first() <= right_digits.first());
        let scale = (MIN_QUOTIENT_DIGITS - weight * 4)
            .max(self.scale)
            .max(other.scale)
            .min(MAX_QUOTIENT_SCALE);
        let exponent = scale - self.scale + other.scale;
        let dividend = &self.mantissa * compute_power_of_ten(exponent.max(0));
        let divisor = &other.mantissa * compute_power_of_ten((-exponent).max(0));
        Decimal {
            mantissa: divide_rounded(&dividend, &divisor),
            scale,
        }
    }

    /// Returns the weight and the base-10000 digits, without leading zeros. Zero has weight 0.
    fn split_digits(&self) -> (i32, Vec<u16>) {
        if self.mantissa.sign() == Sign::NoSign {
            return (0, Vec::new());
        }
        let fraction_digit_count = (self.scale + 3) / 4;
        let (_, decimal_digits) = self
            .round(fraction_digit_count * 4)
            .mantissa
            .to_radix_be(10);
        let combine = |group: &[u8]| {
            group
                .iter()
                .fold(0, |sum, &digit| sum * 10 + u16::from(digit))
        };
        let digits: Vec<u16> = decimal_digits.rchunks(4).rev().map(combine).collect();
        (digits.len() as i32 - 1 - fraction_digit_count, digits)
    }
}

fn compute_power_of_ten(exponent: i32) -> BigInt {
    let exponent = exponent as u32;
    10u128
        .checked_pow(exponent)
        .map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

/// Rounds half away from zero.
fn divide_rounded(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let magnitude = (dividend.magnitude() + (divisor.magnitude() >> 1u32)) / divisor.magnitude();
    BigInt::from_biguint(dividend.sign() * divisor.sign(), magnitude)
}
