//! Integers that hold both the mantissa and the display scale of a numeric.

use serde::{Deserialize, Serialize};

use crate::{MAX_SCALE, Value};

/// The low bits of an integer are the display scale, and the others are the mantissa at `scale`.
/// So integers are ordered like their values, but equal values can have different integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MixedScales {
    /// The largest display scale.
    pub scale: u16,
}

impl MixedScales {
    /// Returns the mantissa at `scale`.
    #[inline(always)]
    pub fn get_mantissa(self, integer: i64) -> i64 {
        integer >> self.count_scale_bits()
    }

    #[inline(always)]
    pub fn get_display_scale(self, integer: i64) -> i64 {
        (integer & ((1 << self.count_scale_bits()) - 1)).min(self.scale.into())
    }

    #[inline(never)]
    pub fn get_value(self, integer: i64) -> Value<'static> {
        let scale = self.get_display_scale(integer) as u16;
        let mantissa = self.get_mantissa(integer) / 10_i64.pow((self.scale - scale).into());
        Value::Scaled { mantissa, scale }
    }

    /// Returns the integer of `mantissa / 10^display_scale`, if it has one.
    #[inline]
    pub(crate) fn encode_value(self, mantissa: i64, display_scale: u16) -> Option<i64> {
        let exponent = self
            .scale
            .checked_sub(display_scale)
            .filter(|_| self.scale <= MAX_SCALE)?;
        let mantissa = mantissa.checked_mul(10_i64.pow(exponent.into()))?;
        Some(mantissa.checked_mul(1 << self.count_scale_bits())? | i64::from(display_scale))
    }

    #[inline(always)]
    fn count_scale_bits(self) -> u32 {
        u16::BITS - self.scale.leading_zeros()
    }
}
