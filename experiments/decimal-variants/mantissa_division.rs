//! Exact division of 64-bit mantissas in vector registers.
//!
//! A quotient has 16 to 21 digits. A floating-point division gives its first 51 bits. The remainder
//! is then small enough to be computed modulo 2^64, and gives the other bits.

use lakeshared_columnar::Bitmap;

use super::{OVERFLOW_SCALE, WideDecimals};
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, MAX_FLOAT_INTEGER, build_mask, convert_from_float, convert_to_float,
    intersect_validity, map_values, run_vectorized, zip_values,
};
use crate::numeric::MIN_QUOTIENT_DIGITS;
use crate::vector::{Vector, combine_validity};

/// A base-10000 digit has fewer bits than this.
const DIGIT_BITS: u32 = 14;
const LIMB_FACTOR: f64 = (1_u64 << 32) as f64;
/// Below this, the first remainder fits 63 bits.
const MAX_SHIFTED_DIVIDEND: f64 = (1_u128 << 110) as f64;
/// Below this, the high limb is at most `MAX_FLOAT_INTEGER`.
const MAX_QUOTIENT: f64 = (1_u128 << 81) as f64;

/// The powers of ten modulo 2^64.
const WRAPPED_POWERS_OF_TEN: [i64; FLOAT_POWERS_OF_TEN.len()] = {
    let (mut powers, mut exponent) = ([1; FLOAT_POWERS_OF_TEN.len()], 0);
    while exponent < powers.len() {
        powers[exponent] = 10_i64.wrapping_pow(exponent as u32);
        exponent += 1;
    }
    powers
};

/// Divides two `Scaled` vectors. Returns `None` if an active row is out of range or divides by zero.
pub fn divide_narrow(
    dividends: &Vector,
    divisors: &Vector,
    active: &Bitmap,
) -> Option<WideDecimals> {
    if dividends.bounds.union(divisors.bounds).get_magnitude() > MAX_FLOAT_INTEGER {
        return None;
    }
    let mut scales = choose_scales(dividends, divisors)?;
    let scale_difference = i64::from(divisors.get_scale()?) - i64::from(dividends.get_scale()?);
    let mut mantissas = vec![0_i128; active.len()];
    let outputs = bytemuck::cast_slice_mut::<i128, [i64; 2]>(&mut mantissas)
        .iter_mut()
        .zip(&mut scales);
    let inputs = dividends.values.iter().zip(&divisors.values);
    run_vectorized(
        #[inline(always)]
        move || {
            for ((words, scale), (&dividend, &divisor)) in outputs.zip(inputs) {
                let is_exact;
                (*words, is_exact) = divide_row(dividend, *scale + scale_difference, divisor);
                *scale = if is_exact {
                    *scale
                } else {
                    OVERFLOW_SCALE.into()
                };
            }
        },
    );
    let (scales, validity) = (
        map_values(&scales, |scale| scale as u8),
        combine_validity(dividends, divisors),
    );
    let mut failed_rows = intersect_validity(active, validity.as_ref());
    failed_rows.intersect(&build_mask(&scales, |scale| scale == OVERFLOW_SCALE));
    (!failed_rows.has_ones()).then_some(WideDecimals {
        mantissas,
        scales,
        overflows: Vec::new(),
        validity,
    })
}

/// Like `choose_quotient_scale` for each row.
fn choose_scales(dividends: &Vector, divisors: &Vector) -> Option<Vec<i64>> {
    let get_min_scale = |vector: &Vector| {
        vector
            .get_scale()
            .filter(|_| vector.display_scales.is_none())
    };
    let min_scale = i64::from(
        get_min_scale(dividends)
            .max(get_min_scale(divisors))
            .unwrap_or(0),
    );
    let mut scales = zip_values(
        &find_leading_digits(dividends)?,
        &find_leading_digits(divisors)?,
        move |dividend, divisor| {
            let weight = (dividend - divisor - 1) >> DIGIT_BITS;
            (i64::from(MIN_QUOTIENT_DIGITS) - 4 * weight).max(min_scale)
        },
    );
    for display_scales in dividends
        .display_scales
        .iter()
        .chain(&divisors.display_scales)
    {
        scales = zip_values(&scales, display_scales, i64::max);
    }
    Some(scales)
}

/// Returns the weight of each row's first base-10000 digit, followed by that digit's `DIGIT_BITS`.
fn find_leading_digits(vector: &Vector) -> Option<Vec<i64>> {
    let scale = usize::from(vector.get_scale()?);
    let padding = scale.wrapping_neg() % 4;
    let (min_weight, padding_factor) = (-(scale.div_ceil(4) as i64), FLOAT_POWERS_OF_TEN[padding]);
    let units = [4, 8, 12, 16].map(|exponent| FLOAT_POWERS_OF_TEN[exponent - padding]);
    let find_digits = |values| {
        map_values(
            values,
            #[inline(always)]
            move |value: i64| {
                let magnitude = convert_to_float(value).abs();
                let (mut weight, mut dividend, mut divisor) =
                    (min_weight, magnitude * padding_factor, 1.0);
                for &unit in &units {
                    if magnitude >= unit {
                        (weight, dividend, divisor) = (weight + 1, magnitude, unit);
                    }
                }
                let digit = convert_from_float((dividend / divisor).floor());
                if value == 0 {
                    0
                } else {
                    (weight << DIGIT_BITS) + digit
                }
            },
        )
    };
    Some(match vector.bounds.get_span() {
        0 => find_digits(std::slice::from_ref(&vector.bounds.min)).repeat(vector.values.len()),
        _ => find_digits(&vector.values),
    })
}

/// Returns the little-endian words of `dividend * 10^exponent / divisor`, rounded half away from
/// zero, and whether they are valid.
#[inline(always)]
fn divide_row(dividend: i64, exponent: i64, divisor: i64) -> ([i64; 2], bool) {
    let sign_mask = (dividend ^ divisor) >> 63;
    let (dividend, divisor) = (dividend.wrapping_abs(), divisor.wrapping_abs());
    let power_index = exponent as usize % FLOAT_POWERS_OF_TEN.len();
    let shifted = convert_to_float(dividend) * FLOAT_POWERS_OF_TEN[power_index];
    let reciprocal = 1.0 / convert_to_float(divisor);
    let estimate = shifted * reciprocal;
    let is_valid = (power_index as i64 == exponent)
        & (shifted < MAX_SHIFTED_DIVIDEND)
        & (estimate < MAX_QUOTIENT);

    let high = (estimate / LIMB_FACTOR).floor();
    let (high, low) = (
        convert_from_float(high),
        convert_from_float(estimate - high * LIMB_FACTOR),
    );
    let remainder = (dividend.wrapping_mul(WRAPPED_POWERS_OF_TEN[power_index]))
        .wrapping_add(divisor >> 1)
        .wrapping_sub((high << 32).wrapping_add(low).wrapping_mul(divisor));
    // Rounding to the nearest integer gives the floor or one more.
    let correction = convert_from_float(remainder as f64 * reciprocal);
    let borrow = remainder.wrapping_sub(correction.wrapping_mul(divisor)) >> 63;
    let low = low.wrapping_add(correction).wrapping_add(borrow);

    let low = (low ^ sign_mask).wrapping_sub(sign_mask);
    let high = (high ^ sign_mask)
        .wrapping_sub(sign_mask)
        .wrapping_add(low >> 32);
    ([high << 32 | low & 0xFFFF_FFFF, high >> 32], is_valid)
}
