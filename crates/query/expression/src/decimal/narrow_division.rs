//! Division of small scaled integers in one pass, without converting them to limbs first.
//!
//! Within the limits below, the scale of a quotient is a multiple of four. So each limb after the point
//! is one division step for 4, 8 or 12 digits, and the last remainder decides the rounding.

use lakeshared_columnar::{Bitmap, Bounds};

use super::conversion::{get_integer_tile, split_mantissas};
use super::division::{WEIGHT_UNIT, choose_significant_scale};
use super::limbs::{
    BASE, LIMB_DIGIT_COUNT, Tile, ZERO_LANES, build_tile, divide_step, find_maximum,
    propagate_carries, select_larger, visit_lanes,
};
use super::{WideDecimals, count_tiles};
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, build_mask, convert_to_float, intersect_validity, run_vectorized,
};
use crate::value::get_power_of_ten;
use crate::vector::{Vector, combine_validity};

/// A quotient below `BASE` has at least this scale.
const MAX_OPERAND_SCALE: u16 = 8;
const MAX_MAGNITUDE: f64 = (1_u64 << 49) as f64;
/// Raises a float quotient above its rounding errors, but by less than 1 / `MAX_MAGNITUDE`.
const RECIPROCAL_BIAS: f64 = 1.0 + 0.5 / MAX_MAGNITUDE;

/// One side of a division.
struct Operand<'a> {
    vector: &'a Vector,
    /// Gives both sides the same scale.
    factor: f64,
    /// The mantissas at which the second to fifth base-10000 digit start.
    thresholds: [f64; 4],
    /// For the unit of each of those digits, and of the first.
    reciprocals: [f64; 5],
    min_weight: f64,
}

impl<'a> Operand<'a> {
    fn new(vector: &'a Vector, common_scale: u16) -> Option<Operand<'a>> {
        let scale = usize::from(vector.get_scale()?);
        let factor = FLOAT_POWERS_OF_TEN[usize::from(common_scale) - scale];
        let padding = scale.wrapping_neg() % 4;
        (vector.bounds.get_magnitude() as f64 * factor <= MAX_MAGNITUDE).then(|| Operand {
            vector,
            factor,
            thresholds: [4, 8, 12, 16].map(|exponent| FLOAT_POWERS_OF_TEN[exponent - padding]),
            reciprocals: [0, 4, 8, 12, 16].map(|exponent| {
                FLOAT_POWERS_OF_TEN[padding] / FLOAT_POWERS_OF_TEN[exponent] * RECIPROCAL_BIAS
            }),
            min_weight: -WEIGHT_UNIT * scale.div_ceil(4) as f64,
        })
    }

    /// Stores the mantissas at the common scale, and digits like those of `find_leading_digits`. For a
    /// constant, it keeps those of tile 0.
    #[inline(always)]
    fn load_tile(&self, tile_index: usize, mantissas: &mut Tile, digits: &mut Tile) {
        if tile_index > 0 && self.vector.bounds.get_span() == 0 {
            return;
        } else if (self.vector.bounds.get_magnitude() as f64) < self.thresholds[2] {
            return self.convert_tile::<2>(tile_index, mantissas, digits);
        }
        self.convert_tile::<4>(tile_index, mantissas, digits);
    }

    /// No mantissa reaches more than `THRESHOLD_COUNT` thresholds.
    #[inline(always)]
    fn convert_tile<const THRESHOLD_COUNT: usize>(
        &self,
        tile_index: usize,
        mantissas: &mut Tile,
        digits: &mut Tile,
    ) {
        let Operand {
            factor,
            thresholds,
            reciprocals,
            min_weight,
            ..
        } = *self;
        let mut padded_tile = None;
        let integers = get_integer_tile(&self.vector.values, tile_index, &mut padded_tile);
        visit_lanes(
            #[inline(always)]
            |lane| {
                let value = convert_to_float(integers[lane]);
                let (mut weight, mut reciprocal) = (min_weight, reciprocals[0]);
                for index in 0..THRESHOLD_COUNT {
                    if value.abs() >= thresholds[index] {
                        (weight, reciprocal) = (weight + WEIGHT_UNIT, reciprocals[index + 1]);
                    }
                }
                let digit = weight + (value.abs() * reciprocal).floor();
                digits[lane] = if value == 0.0 { 0.0 } else { digit };
                mantissas[lane] = value * factor;
            },
        );
    }
}

/// Divides two `Scaled` vectors. Returns `None` if a value is out of range, or an active row divides by zero.
pub fn divide_narrow(
    dividends: &Vector,
    divisors: &Vector,
    active: &Bitmap,
) -> Option<WideDecimals> {
    let scale = (dividends.get_scale().max(divisors.get_scale()))
        .filter(|&scale| scale <= MAX_OPERAND_SCALE)?;
    let (left, right) = (
        Operand::new(dividends, scale)?,
        Operand::new(divisors, scale)?,
    );
    let validity = combine_validity(dividends, divisors);
    if divisors.bounds.contains(Bounds::new(0, 0)) {
        let mut failed_rows = intersect_validity(active, validity.as_ref());
        failed_rows.intersect(&build_mask(&divisors.values, |divisor| divisor == 0));
        if failed_rows.has_ones() {
            return None;
        }
    }
    let tile_count = count_tiles(active.len());
    if let Some(quotients) = multiply_by_reciprocal(&left, &right, tile_count) {
        return Some(WideDecimals {
            validity,
            ..quotients
        });
    }
    let mut results = WideDecimals {
        limbs: vec![Vec::with_capacity(tile_count)],
        signed_scales: Vec::with_capacity(tile_count),
        max_scale: 0,
        fraction_digit_count: 0,
        overflows: Default::default(),
        validity,
    };
    run_vectorized(
        #[inline(always)]
        move || {
            let [
                mut dividends,
                mut divisors,
                mut left_digits,
                mut right_digits,
            ] = [ZERO_LANES; 4];
            for tile_index in 0..tile_count {
                left.load_tile(tile_index, &mut dividends, &mut left_digits);
                right.load_tile(tile_index, &mut divisors, &mut right_digits);
                let scales = build_tile(|lane| {
                    choose_significant_scale(left_digits[lane], right_digits[lane])
                });
                results.extend_fraction(find_maximum(&*scales) as usize);
                let max_integer =
                    append_quotients(&mut results.limbs, &dividends, &divisors, &scales);
                if max_integer >= BASE {
                    return None;
                }
                let get_signed_scale =
                    |lane: usize| scales[lane].copysign(dividends[lane] * divisors[lane]);
                results.signed_scales.push(*build_tile(get_signed_scale));
            }
            Some(results)
        },
    )
}

/// Divides by a constant such as 100 or 4, whose reciprocal is a short decimal, unless a quotient
/// needs rounding. The trailing zeros of the results have no limbs, so later operations are cheaper too.
fn multiply_by_reciprocal(
    left: &Operand<'_>,
    right: &Operand<'_>,
    tile_count: usize,
) -> Option<WideDecimals> {
    let Bounds { min: divisor, max } = right.vector.bounds;
    if divisor != max || divisor <= 0 {
        return None;
    }
    let (left_scale, right_scale) = (left.vector.get_scale()?, right.vector.get_scale()?);
    let exponent = ((right_scale + 1).saturating_sub(left_scale)..=MAX_OPERAND_SCALE)
        .find(|&exponent| get_power_of_ten(exponent) % divisor == 0)?;
    let digit_count = left_scale + exponent - right_scale;
    let padding = LIMB_DIGIT_COUNT.checked_sub(digit_count.into())?;
    let left = Operand {
        factor: (get_power_of_ten(exponent) / divisor) as f64,
        ..*left
    };
    let max_mantissa =
        (MAX_MAGNITUDE / 2.0).min(BASE * FLOAT_POWERS_OF_TEN[usize::from(digit_count)]);
    if left.vector.bounds.get_magnitude() as f64 * left.factor >= max_mantissa {
        return None;
    }
    let [
        mut mantissas,
        mut left_digits,
        mut right_digits,
        mut max_scales,
    ] = [ZERO_LANES; 4];
    let mut has_rounding = false;
    right.load_tile(0, &mut mantissas, &mut right_digits);
    let quotients = WideDecimals::compute_tiles(
        tile_count,
        digit_count.into(),
        (2, 2),
        #[inline(always)]
        |tile_index, limbs| {
            left.load_tile(tile_index, &mut mantissas, &mut left_digits);
            split_mantissas(|lane| mantissas[lane], padding, limbs);
            let (right_digit, min_scale, mut is_rounded) =
                (right_digits[0], f64::from(digit_count), false);
            let signed_scales = build_tile(|lane| {
                let scale = choose_significant_scale(left_digits[lane], right_digit);
                max_scales[lane] = select_larger(scale, max_scales[lane]);
                is_rounded |= scale < min_scale;
                scale.copysign(mantissas[lane])
            });
            has_rounding |= is_rounded;
            signed_scales
        },
    );
    let max_scale = find_maximum(&*max_scales) as usize;
    (!has_rounding).then_some(WideDecimals {
        max_scale,
        ..quotients
    })
}

/// Appends one tile to each of `limbs`, of which the last is the integer part. Returns a bound on it.
/// Each step covers the whole tile, because the steps of one row depend on each other.
#[inline(always)]
fn append_quotients(
    limbs: &mut [Vec<Tile>],
    dividends: &Tile,
    divisors: &Tile,
    scales: &Tile,
) -> f64 {
    let divisors = build_tile(|lane| {
        if divisors[lane] == 0.0 {
            MAX_MAGNITUDE
        } else {
            divisors[lane].abs()
        }
    });
    let reciprocals = build_tile(|lane| 1.0 / divisors[lane]);
    let mut remainders = build_tile(|lane| dividends[lane].abs());
    let integers = build_tile(|lane| {
        let quotient = (remainders[lane] * reciprocals[lane] * RECIPROCAL_BIAS).floor();
        remainders[lane] = (-quotient).mul_add(divisors[lane], remainders[lane]);
        quotient
    });
    let (integer_limb, fraction_limbs) = limbs.split_last_mut().expect("a number has a limb");
    integer_limb.extend_from_slice(std::slice::from_ref(&integers));
    let mut has_carry = false;
    for (step, limb) in fraction_limbs.iter_mut().rev().enumerate() {
        let [first_end, second_end, end] =
            [4, 8, 12].map(|count| (step * LIMB_DIGIT_COUNT + count) as f64);
        let quotients = build_tile(
            #[inline(always)]
            |lane| {
                let (mut factor, mut unit) = (1.0, 0.0);
                for (min_scale, powers) in [
                    (first_end, (1e4, 1e8)),
                    (second_end, (1e8, 1e4)),
                    (end, (BASE, 1.0)),
                ] {
                    if scales[lane] >= min_scale {
                        (factor, unit) = powers;
                    }
                }
                let high = remainders[lane] * factor;
                let low = remainders[lane].mul_add(factor, -high);
                let (quotient, remainder) =
                    divide_step(high, low, divisors[lane], reciprocals[lane]);
                remainders[lane] = remainder;
                let rounds_up = (scales[lane] <= end) & (remainder + remainder >= divisors[lane]);
                let result = quotient.mul_add(unit, if rounds_up { unit } else { 0.0 });
                has_carry |= result == BASE;
                result
            },
        );
        limb.extend_from_slice(std::slice::from_ref(&quotients));
    }
    if has_carry {
        let mut tiles = Vec::from_iter(limbs.iter_mut().filter_map(Vec::pop));
        propagate_carries(&mut tiles);
        (limbs.iter_mut().zip(tiles)).for_each(|(limb, tile)| limb.push(tile));
    }
    find_maximum(&*integers) + 1.0
}
