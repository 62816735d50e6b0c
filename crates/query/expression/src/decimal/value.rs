//! One decimal with a 128-bit mantissa.

use std::cmp::Ordering;

use lakeshared_columnar::{ColumnBuilder, Value};
use lakeshared_pgformat::numeric::{self as format, POWERS_OF_TEN};
use lakeshared_pgformat::varlena::Varlena;

use crate::Result;
use crate::numeric::{Direction, Numeric};

const MAX_WIDE_SCALE: u8 = 100;

/// The largest magnitude that can be multiplied by each power of ten.
const MAX_MULTIPLICANDS: [u128; POWERS_OF_TEN.len()] = {
    let (mut limits, mut exponent) = (POWERS_OF_TEN, 0);
    while exponent < limits.len() {
        limits[exponent] = i128::MAX as u128 / limits[exponent];
        exponent += 1;
    }
    limits
};

/// The value `mantissa / 10^scale`, with display scale `scale`. An operation returns `None` where
/// only [`Numeric`] has its result or its error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal128 {
    pub mantissa: i128,
    pub scale: u8,
}

impl From<Decimal128> for Numeric {
    fn from(value: Decimal128) -> Numeric {
        Numeric::from_scaled(value.mantissa, value.scale.into())
    }
}

impl Decimal128 {
    #[inline(always)]
    pub fn new(mantissa: i128, scale: impl TryInto<u8>) -> Option<Decimal128> {
        let scale = scale
            .try_into()
            .ok()
            .filter(|&scale| scale <= MAX_WIDE_SCALE)?;
        Some(Decimal128 { mantissa, scale })
    }

    #[inline]
    pub fn from_value(value: Value<'_>) -> Option<Decimal128> {
        match value {
            Value::Scaled { mantissa, scale } => Decimal128::new(mantissa.into(), scale),
            Value::Bytes(datum) => {
                let Ok(Varlena::Short(payload) | Varlena::Long(payload)) = Varlena::parse(datum)
                else {
                    return None;
                };
                let stored = format::Numeric::parse(payload).ok()?;
                Decimal128::new(
                    stored.to_scaled_i128(stored.display_scale)?,
                    stored.display_scale,
                )
            }
            Value::Null | Value::Word(_) => None,
        }
    }

    pub fn append_to(self, builder: &mut ColumnBuilder) -> Result<()> {
        match i64::try_from(self.mantissa) {
            Ok(mantissa) => builder.push_scaled_numeric(mantissa, self.scale.into()),
            Err(_) => Numeric::from(self).append_to(builder)?,
        }
        Ok(())
    }

    /// Returns the equal value with the smallest display scale.
    #[inline]
    pub fn trim_scale(self) -> Decimal128 {
        /// Multiplying by this divides a multiple of 5, and gives any other number a large result.
        const INVERSE_OF_FIVE: u128 = u128::MAX / 5 * 4 + 1;
        let (mut magnitude, mut scale) = (self.mantissa.unsigned_abs(), self.scale);
        while scale > 0 {
            let quotient = magnitude.wrapping_mul(INVERSE_OF_FIVE).rotate_right(1);
            if quotient > u128::MAX / 10 {
                break;
            }
            (magnitude, scale) = (quotient, scale - 1);
        }
        Decimal128 {
            mantissa: (magnitude as i128).wrapping_mul(self.mantissa.signum()),
            scale,
        }
    }

    /// `scale` is at least the display scale.
    #[inline(always)]
    pub fn get_mantissa_at(self, scale: u8) -> Option<i128> {
        let exponent = usize::from(scale - self.scale);
        let is_in_range = self.mantissa.unsigned_abs() <= *MAX_MULTIPLICANDS.get(exponent)?;
        is_in_range.then(|| self.mantissa.wrapping_mul(POWERS_OF_TEN[exponent] as i128))
    }

    #[inline(always)]
    pub fn compare(self, other: Decimal128) -> Option<Ordering> {
        self.align(other).map(|(left, right, _)| left.cmp(&right))
    }

    #[inline(always)]
    pub fn checked_add(self, other: Decimal128) -> Option<Decimal128> {
        let (left, right, scale) = self.align(other)?;
        Some(Decimal128 {
            mantissa: left.checked_add(right)?,
            scale,
        })
    }

    /// A negative `scale` gives a multiple of a power of ten, with display scale 0.
    #[inline]
    pub fn round_toward(self, direction: Direction, scale: i32) -> Option<Decimal128> {
        let Ok(removed_digit_count @ 1..) =
            usize::try_from(i32::from(self.scale).checked_sub(scale)?)
        else {
            return Decimal128::new(self.get_mantissa_at(scale.try_into().ok()?)?, scale);
        };
        let divisor = *POWERS_OF_TEN.get(removed_digit_count)?;
        let bias = match (direction, self.mantissa < 0) {
            (Direction::Nearest, _) => divisor / 2,
            (Direction::Down, true) | (Direction::Up, false) => divisor - 1,
            _ => 0,
        };
        let magnitude = (self.mantissa.unsigned_abs() + bias) / divisor
            * POWERS_OF_TEN[(-scale).max(0) as usize];
        Decimal128::new(apply_sign(magnitude, self.mantissa)?, scale.max(0))
    }

    /// Returns both mantissas at the larger scale, and that scale.
    #[inline(always)]
    fn align(self, other: Decimal128) -> Option<(i128, i128, u8)> {
        Some(match self.scale >= other.scale {
            true => (
                self.mantissa,
                other.get_mantissa_at(self.scale)?,
                self.scale,
            ),
            false => (
                self.get_mantissa_at(other.scale)?,
                other.mantissa,
                other.scale,
            ),
        })
    }
}

/// Gives `magnitude` the sign of `sign_source`.
#[inline(always)]
fn apply_sign(magnitude: u128, sign_source: i128) -> Option<i128> {
    let sign_mask = sign_source >> 127;
    Some((i128::try_from(magnitude).ok()? ^ sign_mask) - sign_mask)
}
