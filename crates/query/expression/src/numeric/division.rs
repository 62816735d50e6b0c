//! The scale of a quotient.

use lakeshared_pgformat::numeric::POWERS_OF_TEN;

/// `NUMERIC_MIN_SIG_DIGITS`: the precision that a quotient has at least.
pub const MIN_QUOTIENT_DIGITS: i32 = 16;
/// `NUMERIC_MAX_DISPLAY_SCALE`.
const MAX_QUOTIENT_SCALE: i32 = 1000;

/// The weight and the value of the first base-10000 digit. Both are 0 for zero.
pub type LeadingDigit = (i32, u16);

/// Like `select_div_scale`. `min_scale` is the larger display scale of the operands.
#[inline]
pub fn choose_quotient_scale(dividend: LeadingDigit, divisor: LeadingDigit, min_scale: i32) -> i32 {
    let weight = dividend.0 - divisor.0 - i32::from(dividend.1 <= divisor.1);
    (MIN_QUOTIENT_DIGITS - weight * 4)
        .max(min_scale)
        .min(MAX_QUOTIENT_SCALE)
}

/// Returns the number of decimal digits, which is 0 for zero. Unlike `ilog10`, it does not divide.
#[inline(always)]
fn count_digits(magnitude: u128) -> usize {
    // 1233 / 4096 is about log10(2).
    let min_count = ((u128::BITS - magnitude.leading_zeros()) as usize * 1233) >> 12;
    min_count + usize::from(magnitude >= POWERS_OF_TEN[min_count])
}

#[inline(always)]
pub fn find_leading_digit(magnitude: u128, scale: i32) -> LeadingDigit {
    if magnitude == 0 {
        return (0, 0);
    }
    let weight = (count_digits(magnitude) as i32 - 1 - scale).div_euclid(4);
    let exponent = scale + 4 * weight;
    let power = POWERS_OF_TEN[exponent.unsigned_abs() as usize];
    let digit = match u64::try_from(magnitude) {
        Ok(narrow) if exponent < 0 => narrow * power as u64,
        Ok(narrow) => narrow / power as u64,
        Err(_) => (magnitude / power) as u64,
    };
    (weight, digit as u16)
}
