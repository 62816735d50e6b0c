//! Conversions and functions of `numeric` values, other than arithmetic.

use std::fmt;

use dashu_int::IBig;
use dashu_int::ops::{SquareRoot, UnsignedAbs};
use lakeshared_pgformat::numeric::MAX_DISPLAY_SCALE;
use lakeshared_plan::ScanError;

use super::{Decimal, MIN_ROUNDING_SCALE, Numeric, compute_power_of_ten};
use crate::Result;
use crate::error::create_out_of_range_error;

/// Longer text could exceed the limits of the storage format.
const MAX_PARSED_LENGTH: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Half is rounded away from zero.
    Nearest,
    Down,
    Up,
    Zero,
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Decimal { mantissa, scale } = match self {
            Numeric::NegativeInfinity => return formatter.write_str("-Infinity"),
            Numeric::PositiveInfinity => return formatter.write_str("Infinity"),
            Numeric::NotANumber => return formatter.write_str("NaN"),
            Numeric::Finite(decimal) => decimal,
        };
        let scale = *scale as usize;
        let digits = format!("{:0>1$}", mantissa.unsigned_abs().to_string(), scale + 1);
        let (integer, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.get_sign() < 0 { "-" } else { "" };
        let point = if scale > 0 { "." } else { "" };
        write!(formatter, "{sign}{integer}{point}{fraction}")
    }
}

impl Numeric {
    /// Accepts only an optional minus sign, digits and an optional fraction.
    pub fn parse_decimal(text: &str) -> Option<Numeric> {
        let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        let is_valid = text.len() <= MAX_PARSED_LENGTH
            && is_digits(integer.strip_prefix('-').unwrap_or(integer))
            && is_digits(fraction);
        let mantissa: IBig = is_valid
            .then(|| [integer, fraction].concat())?
            .parse()
            .ok()?;
        Some(Numeric::from_scaled(mantissa, fraction.len() as u16))
    }

    /// Keeps `digit_count` significant digits, without trailing zeros, as `%g` does.
    pub fn from_float(value: f64, digit_count: usize) -> Numeric {
        let text = format!("{value:.0$e}", digit_count - 1);
        let Some((digits, exponent)) = text.split_once('e') else {
            return match value {
                f64::INFINITY => Numeric::PositiveInfinity,
                f64::NEG_INFINITY => Numeric::NegativeInfinity,
                _ => Numeric::NotANumber,
            };
        };
        let decimal = Decimal {
            mantissa: digits.replace('.', "").parse().expect("a float has digits"),
            scale: digit_count as i32 - 1 - exponent.parse::<i32>().expect("and an exponent"),
        };
        Numeric::Finite(decimal.round(decimal.scale.max(0))).trim_scale()
    }

    pub fn get_magnitude(self) -> Numeric {
        if self.get_sign() < 0 {
            self.negate()
        } else {
            self
        }
    }

    pub fn round_toward(self, direction: Direction, scale: i32) -> Numeric {
        let scale = scale.clamp(MIN_ROUNDING_SCALE, MAX_DISPLAY_SCALE.into());
        let decimal = match &self {
            Numeric::Finite(decimal) if decimal.scale > scale => decimal,
            _ => return self.round(scale),
        };
        let divisor = compute_power_of_ten(decimal.scale - scale);
        let remainder_sign = (&decimal.mantissa % &divisor).cmp(&IBig::ZERO) as i32;
        let adjustment = match direction {
            Direction::Down => remainder_sign.min(0),
            Direction::Up => remainder_sign.max(0),
            Direction::Zero => 0,
            Direction::Nearest => return self.round(scale),
        };
        let mantissa = &decimal.mantissa / divisor + adjustment;
        Numeric::Finite(Decimal { mantissa, scale }.round(scale.max(0)))
    }

    /// The cast to `numeric(precision, scale)`.
    pub fn constrain(self, precision: u16, scale: i16) -> Result<Numeric> {
        let is_in_range = match &self {
            Numeric::Finite(decimal) => {
                let magnitude = decimal.round(scale.into()).mantissa.unsigned_abs();
                IBig::from(magnitude) < compute_power_of_ten(precision.into())
            }
            special => *special == Numeric::NotANumber,
        };
        if !is_in_range {
            let requirement = match (self, i32::from(precision) - i32::from(scale)) {
                (Numeric::Finite(_), 0) => "must round to an absolute value less than 1".to_owned(),
                (Numeric::Finite(_), digit_count) => {
                    format!("must round to an absolute value less than 10^{digit_count}")
                }
                _ => "cannot hold an infinite value".to_owned(),
            };
            let detail =
                format!("A field with precision {precision}, scale {scale} {requirement}.");
            let fields = ["numeric field overflow", &detail];
            return Err(create_out_of_range_error(
                &fields.join(lakeshared_plan::ScanError::FIELD_SEPARATOR),
            ));
        }
        Ok(self.round(scale.into()))
    }

    /// `count` is positive, and exceeds 1 for a sample.
    pub fn compute_variance(
        count: i64,
        is_sample: bool,
        sum: &Numeric,
        square_sum: &Numeric,
    ) -> Result<Numeric> {
        let (Numeric::Finite(sum), Numeric::Finite(square_sum)) = (sum, square_sum) else {
            return Ok(Numeric::NotANumber);
        };
        if square_sum.scale != 2 * sum.scale {
            return Err(ScanError::Refused(
                "the squares of these numerics are rounded".into(),
            ));
        }
        let numerator = Decimal {
            mantissa: &square_sum.mantissa * count - &sum.mantissa * &sum.mantissa,
            scale: square_sum.scale,
        };
        if numerator.mantissa <= IBig::ZERO {
            return Ok(Numeric::from_scaled(0, 0));
        }
        Ok(Numeric::Finite(numerator.divide(&Decimal {
            mantissa: IBig::from(count) * (count - i64::from(is_sample)),
            scale: 0,
        })))
    }

    /// Returns the square root of the magnitude, rounded to the same display scale.
    pub fn compute_root(self) -> Numeric {
        let Numeric::Finite(Decimal { mantissa, scale }) = self else {
            return self;
        };
        let square = (mantissa * compute_power_of_ten(scale + 2)).unsigned_abs();
        let root = Decimal {
            mantissa: square.sqrt().into(),
            scale: scale + 1,
        };
        Numeric::Finite(root.round(scale))
    }
}
