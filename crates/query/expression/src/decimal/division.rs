//! Division of [`WideDecimals`], with PostgreSQL's choice of each quotient's display scale.

use lakeshared_columnar::Bitmap;

use super::conversion::get_integer_tile;
use super::limbs::{
    LIMB_DIGIT_COUNT, Lanes, TILE_ROW_COUNT, Tile, ZERO_LANES, ZERO_TILE, add_product, build_tile,
    divide_floor, divide_long, divide_short, estimate_integers, find_maximum, propagate_carries,
    round_digits, select_larger, visit_lanes,
};
use super::{WideDecimals, collect_tiles, count_tiles, get_tile};
use crate::Result;
use crate::error::create_division_by_zero_error;
use crate::kernels::{MAX_FLOAT_INTEGER, convert_to_float, fill_masked, run_vectorized};
use crate::numeric::MIN_QUOTIENT_DIGITS;
use crate::vector::Vector;

/// A power of two above every base-10000 digit.
pub const WEIGHT_UNIT: f64 = 16_384.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QuotientScale {
    /// Like `choose_quotient_scale`, with rounding to the nearest value.
    Significant,
    /// The quotient is truncated to an integer.
    Zero,
}

/// Divides the limbs of `rows`. `narrow_divisors` has the same values as `divisors`.
pub fn divide_decimals(
    dividends: &WideDecimals,
    divisors: &WideDecimals,
    narrow_divisors: Option<&Vector>,
    quotient_scale: QuotientScale,
    rows: &Bitmap,
) -> Result<WideDecimals> {
    let mut scales = choose_scales(dividends, divisors, rows);
    let max_scale = run_vectorized(
        #[inline(always)]
        || find_maximum(&scales),
    );
    if max_scale.is_infinite() {
        return Err(create_division_by_zero_error());
    }
    let tile_count = count_tiles(rows.len());
    scales.resize(tile_count * TILE_ROW_COUNT, 0.0);
    let is_rounded = quotient_scale == QuotientScale::Significant;
    let max_scale = if is_rounded { max_scale as usize } else { 0 };

    let narrow_divisors =
        narrow_divisors.filter(|vector| vector.bounds.get_magnitude() <= MAX_FLOAT_INTEGER);
    // The limbs are divided by an integer, so the dividend is multiplied by the divisor's unit.
    let (divisor_scale, divisor_width) = match narrow_divisors {
        Some(_) => (divisors.max_scale, 0),
        None => (
            divisors.count_fraction_limbs() * LIMB_DIGIT_COUNT,
            divisors.limbs.len(),
        ),
    };
    let factor = 10_f64.powi((divisor_scale % LIMB_DIGIT_COUNT) as i32);
    // Rounding needs one more digit than the display scale.
    let fraction_limb_count = (max_scale + usize::from(is_rounded))
        .div_ceil(LIMB_DIGIT_COUNT)
        .max(dividends.count_fraction_limbs());
    let start =
        fraction_limb_count + divisor_scale / LIMB_DIGIT_COUNT - dividends.count_fraction_limbs();
    let removed_limb_count = fraction_limb_count - max_scale.div_ceil(LIMB_DIGIT_COUNT);
    let quotient_len =
        (start + dividends.limbs.len() + usize::from(factor > 1.0)).max(removed_limb_count + 1);
    let (mut magnitudes, mut reciprocals) = (ZERO_LANES, ZERO_LANES);
    let mut products = vec![ZERO_TILE; usize::from(factor > 1.0) * (dividends.limbs.len() + 1)];
    let mut divisor_limbs = vec![ZERO_TILE; divisor_width];
    Ok(WideDecimals::compute_tiles(
        tile_count,
        max_scale,
        (
            quotient_len + divisor_width,
            quotient_len - removed_limb_count,
        ),
        #[inline(always)]
        |tile_index, limbs| {
            // A divisor outside `rows` can be zero, and is then replaced by one.
            let quotients = if let Some(vector) = narrow_divisors {
                if tile_index < divisors.signed_scales.len() {
                    let mut padded_tile = None;
                    let integers = get_integer_tile(&vector.values, tile_index, &mut padded_tile);
                    visit_lanes(|lane| {
                        magnitudes[lane] = convert_to_float(integers[lane].abs().max(1));
                        reciprocals[lane] = 1.0 / magnitudes[lane];
                    });
                }
                if !products.is_empty() {
                    products.fill(ZERO_TILE);
                    for (index, limb) in dividends.limbs.iter().enumerate() {
                        let limb = std::slice::from_ref(get_tile(limb, tile_index));
                        add_product(
                            &mut products[index..],
                            limb,
                            &Lanes([factor; TILE_ROW_COUNT]),
                        );
                    }
                    propagate_carries(&mut products);
                }
                let get_dividend = |index: usize| {
                    let index = index.wrapping_sub(start);
                    (products.get(index)).unwrap_or(dividends.get_limb_tile(index, tile_index))
                };
                divide_short(
                    limbs,
                    get_dividend,
                    [&magnitudes, &reciprocals],
                    vector.bounds.get_magnitude(),
                );
                limbs
            } else {
                dividends.load_limbs(tile_index, limbs, start);
                divisors.load_limbs(tile_index, &mut divisor_limbs, 0);
                let estimates = estimate_integers(&divisor_limbs);
                let lowest = &mut divisor_limbs[0];
                visit_lanes(|lane| lowest[lane] += if estimates[lane] == 0.0 { 1.0 } else { 0.0 });
                divide_long(limbs, &divisor_limbs)
            };
            let mut row_scales = &ZERO_TILE;
            if is_rounded {
                row_scales = &scales.as_chunks().0[tile_index];
                let digit_count = (fraction_limb_count * LIMB_DIGIT_COUNT) as f64;
                let digit_counts = build_tile(|lane| digit_count - row_scales[lane]);
                round_digits(quotients, &digit_counts, |unit, _| unit * 0.5);
            }
            let left = get_tile(&dividends.signed_scales, tile_index);
            let right = get_tile(&divisors.signed_scales, tile_index);
            build_tile(|lane| row_scales[lane].copysign(left[lane] * right[lane]))
        },
    ))
}

/// Like `choose_quotient_scale` for each of `rows`, with infinity for a division by zero. The other
/// rows get the scale of one of those.
fn choose_scales(dividends: &WideDecimals, divisors: &WideDecimals, rows: &Bitmap) -> Vec<f64> {
    let (mut left_digits, mut right_digits) = (ZERO_LANES, ZERO_LANES);
    let mut scales = collect_tiles(
        rows.len(),
        #[inline(always)]
        |tile_index| {
            find_leading_digits(dividends, tile_index, &mut left_digits);
            find_leading_digits(divisors, tile_index, &mut right_digits);
            let left_scales = get_tile(&dividends.signed_scales, tile_index);
            let right_scales = get_tile(&divisors.signed_scales, tile_index);
            build_tile(|lane| {
                let scale = select_larger(
                    choose_significant_scale(left_digits[lane], right_digits[lane]),
                    select_larger(left_scales[lane].abs(), right_scales[lane].abs()),
                );
                if right_digits[lane] == 0.0 {
                    f64::INFINITY
                } else {
                    scale
                }
            })
        },
    );
    if rows.has_zeros() {
        let placeholder = rows.iter_ones().next().map_or(0.0, |row| scales[row]);
        fill_masked(&mut scales, rows, false, placeholder);
    }
    scales
}

/// Returns the scale that gives a quotient its significant digits, for results of `find_leading_digits`.
#[inline(always)]
pub fn choose_significant_scale(dividend_digit: f64, divisor_digit: f64) -> f64 {
    let weight = ((dividend_digit - divisor_digit - 1.0) / WEIGHT_UNIT).floor();
    weight.mul_add(-4.0, MIN_QUOTIENT_DIGITS.into())
}

/// Stores each row's first base-10000 digit plus its weight times `WEIGHT_UNIT`, or 0 for zero. For
/// a constant, it keeps the `digits` of tile 0.
#[inline(always)]
pub fn find_leading_digits(values: &WideDecimals, tile_index: usize, digits: &mut Tile) {
    if tile_index >= values.signed_scales.len() {
        return;
    }
    let mut weight = -3.0 * WEIGHT_UNIT * values.count_fraction_limbs() as f64;
    let (mut leading_limbs, mut weights) = (
        Lanes(values.limbs[0][tile_index]),
        Lanes([weight; TILE_ROW_COUNT]),
    );
    for limb in &values.limbs[1..] {
        weight += 3.0 * WEIGHT_UNIT;
        let limb = &limb[tile_index];
        visit_lanes(|lane| {
            let is_zero = limb[lane] == 0.0;
            leading_limbs[lane] = if is_zero {
                leading_limbs[lane]
            } else {
                limb[lane]
            };
            weights[lane] = if is_zero { weights[lane] } else { weight };
        });
    }
    visit_lanes(|lane| {
        let limb = leading_limbs[lane];
        let (reciprocal, weight) = if limb >= 1e4 {
            (1e-4, WEIGHT_UNIT)
        } else {
            (1.0, 0.0)
        };
        let (reciprocal, weight) = if limb >= 1e8 {
            (1e-8, 2.0 * WEIGHT_UNIT)
        } else {
            (reciprocal, weight)
        };
        let digit = weights[lane] + weight + divide_floor(limb, reciprocal);
        digits[lane] = if limb == 0.0 { 0.0 } else { digit };
    });
}
