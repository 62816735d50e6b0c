//! The `numeric` type. All functions take and produce the *payload* of the varlena, without its
//! header; see [`crate::varlena`].

use smallvec::SmallVec;

use crate::ByteReader;
use crate::error::{Result, ensure, format_error};

/// The base of the digits.
pub const NUMERIC_BASE: u16 = 10_000;
pub const MAX_DISPLAY_SCALE: u16 = 0x3FFF;

const FORMAT_MASK: u16 = 0xC000;
const LONG_NEGATIVE: u16 = 0x4000;
const SHORT_FORMAT: u16 = 0x8000;
const NAN: u16 = 0xC000;
const POSITIVE_INFINITY: u16 = 0xD000;
const NEGATIVE_INFINITY: u16 = 0xF000;
const SHORT_NEGATIVE: u16 = 0x2000;

pub const POWERS_OF_TEN: [u128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// Holds the payload of any 128-bit value without allocation.
pub type NumericPayload = SmallVec<[u8; 32]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumericSign {
    /// Includes zero.
    Positive,
    Negative,
    NotANumber,
    PositiveInfinity,
    NegativeInfinity,
}

/// A parsed payload. A finite value is the sum of `digit[i] * 10000^(weight - i)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numeric<'a> {
    pub sign: NumericSign,
    pub weight: i16,
    /// `dscale`: the number of decimal digits that are shown after the point.
    pub display_scale: u16,
    digits: &'a [[u8; 2]],
}

impl<'a> Numeric<'a> {
    #[inline]
    pub fn parse(payload: &'a [u8]) -> Result<Numeric<'a>> {
        let mut reader = ByteReader::new(payload);
        let header = reader.read_u16()?;
        let get_sign = |negative_flag: u16| match header & negative_flag {
            0 => NumericSign::Positive,
            _ => NumericSign::Negative,
        };
        let (sign, weight, display_scale) = match header & FORMAT_MASK {
            // The low 7 bits are a signed weight.
            SHORT_FORMAT => (
                get_sign(SHORT_NEGATIVE),
                (header << 9) as i16 >> 9,
                header >> 7 & 0x3F,
            ),
            FORMAT_MASK => (parse_special_sign(header)?, 0, 0),
            _ => (
                get_sign(LONG_NEGATIVE),
                reader.read_u16()? as i16,
                header & MAX_DISPLAY_SCALE,
            ),
        };
        let (digits, remainder) = reader.get_remainder().as_chunks();
        ensure!(
            remainder.is_empty(),
            "numeric payload has odd length {}",
            payload.len()
        );
        Ok(Numeric {
            sign,
            weight,
            display_scale,
            digits,
        })
    }

    #[inline]
    pub fn is_finite(&self) -> bool {
        matches!(self.sign, NumericSign::Positive | NumericSign::Negative)
    }

    /// Returns the base-10000 digits, most significant first.
    #[inline]
    pub fn list_digits(
        &self,
    ) -> impl DoubleEndedIterator<Item = u16> + ExactSizeIterator + use<'a> {
        self.digits.iter().map(|digit| u16::from_le_bytes(*digit))
    }

    /// Returns the value times `10^scale`, or `None` unless that is an integer that fits.
    #[inline]
    pub fn to_scaled_i64(&self, scale: u16) -> Option<i64> {
        self.to_scaled_i128(scale)?.try_into().ok()
    }

    /// Returns the value times `10^scale`, or `None` unless that is an integer that fits.
    #[inline]
    pub fn to_scaled_i128(&self, scale: u16) -> Option<i128> {
        match self.sign {
            NumericSign::Positive => self.scale_magnitude(scale)?.try_into().ok(),
            NumericSign::Negative => 0i128.checked_sub_unsigned(self.scale_magnitude(scale)?),
            _ => None,
        }
    }

    #[inline]
    fn scale_magnitude(&self, scale: u16) -> Option<u128> {
        let mut digits = self.list_digits();
        let Some(last_digit) = digits.next_back() else {
            return Some(0);
        };
        // The decimal exponent of the last digit's unit, after scaling.
        let exponent = 4 * (i64::from(self.weight) - digits.len() as i64) + i64::from(scale);
        let leading_value = if digits.len() <= 4 {
            u128::from(digits.fold(0, |sum, digit| sum * 10_000 + u64::from(digit)))
        } else {
            digits.try_fold(0u128, |sum, digit| {
                sum.checked_mul(10_000)?.checked_add(digit.into())
            })?
        };
        // Dividing only the last digit keeps intermediate values below the result.
        let (multiplier, last_digit) = match exponent {
            0.. => (10_000, last_digit),
            -1 if last_digit.is_multiple_of(10) => (1000, last_digit / 10),
            -2 if last_digit.is_multiple_of(100) => (100, last_digit / 100),
            -3 if last_digit.is_multiple_of(1000) => (10, last_digit / 1000),
            _ => return None,
        };
        let value = leading_value
            .checked_mul(multiplier)?
            .checked_add(last_digit.into())?;
        match exponent {
            1.. => value.checked_mul(*POWERS_OF_TEN.get(exponent as usize)?),
            _ => Some(value),
        }
    }
}

fn parse_special_sign(header: u16) -> Result<NumericSign> {
    match header {
        NAN => Ok(NumericSign::NotANumber),
        POSITIVE_INFINITY => Ok(NumericSign::PositiveInfinity),
        NEGATIVE_INFINITY => Ok(NumericSign::NegativeInfinity),
        _ => Err(format_error!("invalid numeric header {header:#06X}")),
    }
}

/// Returns the payload that PostgreSQL's `make_result` produces: without leading and trailing zero
/// digits, and in the short format if possible. Fails if `weight` or `display_scale` overflows.
pub fn encode_numeric(
    sign: NumericSign,
    weight: i32,
    display_scale: u16,
    digits: &[u16],
) -> Result<NumericPayload> {
    let encode_special = |header: u16| Ok(NumericPayload::from_slice(&header.to_le_bytes()));
    let is_negative = match sign {
        NumericSign::Positive => false,
        NumericSign::Negative => true,
        NumericSign::NotANumber => return encode_special(NAN),
        NumericSign::PositiveInfinity => return encode_special(POSITIVE_INFINITY),
        NumericSign::NegativeInfinity => return encode_special(NEGATIVE_INFINITY),
    };
    let (weight, digits) = trim_zero_digits(weight, digits);
    ensure!(
        i16::try_from(weight).is_ok() && display_scale <= MAX_DISPLAY_SCALE,
        "weight {weight} or scale {display_scale} overflows the numeric format"
    );
    Ok(encode_finite(
        is_negative,
        weight as i16,
        display_scale,
        digits,
    ))
}

/// Returns the canonical payload of `value / 10^scale`, with `scale` as its display scale.
///
/// # Panics
/// If `scale` exceeds [`MAX_DISPLAY_SCALE`].
#[inline]
pub fn encode_scaled(value: i128, scale: u16) -> NumericPayload {
    assert!(scale <= MAX_DISPLAY_SCALE, "scale {scale} is too large");
    // The last digit holds the 1 to 4 lowest decimal digits, padded on the right with zeros.
    let padding = usize::from(scale.wrapping_neg() % 4);
    let mut digits = [0; 11];
    let mut first_index = digits.len() - 1;
    let mut magnitude = value.unsigned_abs();
    let last_digit = match padding {
        0 => remove_digit::<10_000>(&mut magnitude),
        1 => remove_digit::<1000>(&mut magnitude) * 10,
        2 => remove_digit::<100>(&mut magnitude) * 100,
        _ => remove_digit::<10>(&mut magnitude) * 1000,
    };
    digits[first_index] = last_digit;
    while magnitude != 0 {
        first_index -= 1;
        digits[first_index] = remove_digit::<10_000>(&mut magnitude);
    }
    let digits = &digits[first_index..];
    let weight = digits.len() as i32 - 1 - i32::from(scale.div_ceil(4));
    let (weight, digits) = trim_zero_digits(weight, digits);
    encode_finite(value < 0, weight as i16, scale, digits)
}

/// Divides by `BASE` and returns the remainder. 128-bit division is a slow library call.
#[inline]
fn remove_digit<const BASE: u64>(magnitude: &mut u128) -> u16 {
    let digit;
    (*magnitude, digit) = match u64::try_from(*magnitude) {
        Ok(narrow) => (u128::from(narrow / BASE), (narrow % BASE) as u16),
        Err(_) => (
            *magnitude / u128::from(BASE),
            (*magnitude % u128::from(BASE)) as u16,
        ),
    };
    digit
}

#[inline]
fn trim_zero_digits(mut weight: i32, mut digits: &[u16]) -> (i32, &[u16]) {
    while let [0, remainder @ ..] = digits {
        (weight, digits) = (weight.saturating_sub(1), remainder);
    }
    while let [remainder @ .., 0] = digits {
        digits = remainder;
    }
    (if digits.is_empty() { 0 } else { weight }, digits)
}

#[inline]
fn encode_finite(
    is_negative: bool,
    weight: i16,
    display_scale: u16,
    digits: &[u16],
) -> NumericPayload {
    let is_negative = is_negative && !digits.is_empty();
    let mut payload = NumericPayload::new();
    let mut append_word = |word: u16| {
        payload.push(word as u8);
        payload.push((word >> 8) as u8);
    };
    if display_scale <= 0x3F && (-64..=63).contains(&weight) {
        let sign_bit = if is_negative { SHORT_NEGATIVE } else { 0 };
        append_word(SHORT_FORMAT | sign_bit | display_scale << 7 | weight as u16 & 0x7F);
    } else {
        append_word(if is_negative { LONG_NEGATIVE } else { 0 } | display_scale);
        append_word(weight as u16);
    }
    digits.iter().copied().for_each(append_word);
    payload
}
