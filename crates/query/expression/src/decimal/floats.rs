//! Conversions from floats to [`WideDecimals`].

use lakeshared_columnar::Bitmap;

use super::double_double::{DoubleDouble, DoubleTile};
use super::limbs::{
    BASE, INVERSE_BASE, LIMB_DIGIT_COUNT, Tile, ZERO_LANES, ZERO_TILE, add_product, build_tile,
    find_maximum, locate_digit, propagate_carries, select_larger, visit_lanes,
};
use super::{WideDecimals, split_into_tiles};
use crate::kernels::{FLOAT_POWERS_OF_TEN, build_mask, intersect_validity, run_vectorized};
use crate::numeric::Numeric;

/// The largest exponent of a power of ten that is an exact `f64`.
const MAX_EXPONENT: usize = 22;

impl WideDecimals {
    /// Keeps `digit_count` significant digits, at most 15, without trailing zeros.
    pub fn from_floats(
        floats: &[f64],
        digit_count: usize,
        validity: Option<Bitmap>,
        active: &Bitmap,
    ) -> WideDecimals {
        let (mut mantissas, mut scales) = (Vec::new(), split_into_tiles(floats.to_vec()));
        let limit = FLOAT_POWERS_OF_TEN[digit_count];
        mantissas.reserve_exact(scales.len());
        run_vectorized(
            #[inline(always)]
            || {
                for tile in &mut scales {
                    let mut integers = ZERO_LANES;
                    visit_lanes(
                        #[inline(always)]
                        |lane| {
                            let (magnitude, scale) = round_significand(tile[lane].abs(), limit);
                            (integers[lane], tile[lane]) = (magnitude.copysign(tile[lane]), scale);
                        },
                    );
                    mantissas.push(DoubleTile::from_fn(|lane| integers[lane].into()));
                }
            },
        );
        let mut results = WideDecimals::from_mantissas(&mantissas, &scales);
        let mut other_rows =
            build_mask(&scales.as_flattened()[..floats.len()], |scale| scale < 0.0);
        other_rows.intersect(&intersect_validity(active, validity.as_ref()));
        for row in other_rows.iter_ones() {
            results.set_numeric(row, Numeric::from_float(floats[row], digit_count));
        }
        WideDecimals {
            validity,
            ..results
        }
    }

    /// Both parts of a mantissa are integers, and their sum is below 10^30 in magnitude. A row with a
    /// negative scale has the mantissa 0.
    pub(super) fn from_mantissas(mantissas: &[DoubleTile], scales: &[Tile]) -> WideDecimals {
        let max_scale = run_vectorized(
            #[inline(always)]
            || find_maximum(scales.as_flattened()) as usize,
        );
        let fraction_limb_count = max_scale.div_ceil(LIMB_DIGIT_COUNT);
        let digit_offset = (fraction_limb_count * LIMB_DIGIT_COUNT) as f64;
        WideDecimals::compute_tiles(
            scales.len(),
            max_scale,
            (fraction_limb_count + 3, fraction_limb_count + 3),
            #[inline(always)]
            |tile_index, limbs| {
                let (mantissas, scales) = (&mantissas[tile_index], &scales[tile_index]);
                let (mut parts, mut starts, mut units) = ([ZERO_TILE; 3], ZERO_LANES, ZERO_LANES);
                let signs = build_tile(|lane| {
                    let DoubleDouble { high, low } = mantissas.get_lane(lane);
                    1_f64.copysign(high + low)
                });
                visit_lanes(
                    #[inline(always)]
                    |lane| {
                        let DoubleDouble { high, low } = mantissas.get_lane(lane);
                        let upper = (high * INVERSE_BASE).round_ties_even();
                        parts[2][lane] = (upper * INVERSE_BASE).round_ties_even();
                        parts[1][lane] = parts[2][lane].mul_add(-BASE, upper);
                        parts[0][lane] = upper.mul_add(-BASE, high) + low;
                        let (start, unit) = locate_digit(digit_offset - scales[lane]);
                        (starts[lane], units[lane]) = (start, unit * signs[lane]);
                    },
                );
                let mut products = [ZERO_TILE; 4];
                add_product(&mut products, &parts, &units);
                propagate_carries(&mut products);
                for (index, limb) in limbs.iter_mut().enumerate() {
                    visit_lanes(
                        #[inline(always)]
                        |lane| {
                            let offset = index as f64 - starts[lane];
                            let select = |part: usize| {
                                let product = products[part][lane];
                                if offset == part as f64 { product } else { 0.0 }
                            };
                            limb[lane] = (select(0) + select(1)) + (select(2) + select(3));
                        },
                    );
                }
                build_tile(|lane| select_larger(scales[lane], 0.0) * signs[lane])
            },
        )
    }
}

/// Returns an integer up to `limit` and its scale. The result is `(0, -1)` if the scale is out of
/// range, or if `magnitude` may lie halfway between two results.
#[inline(always)]
fn round_significand(magnitude: f64, limit: f64) -> (f64, f64) {
    let (mut factor, mut scale) = (1.0, 0.0);
    let mut raise_scale = |exponent: usize| {
        let raised = factor * FLOAT_POWERS_OF_TEN[exponent];
        let is_below = magnitude.mul_add(raised, -limit) < 0.0;
        factor = if is_below { raised } else { factor };
        scale += if is_below { exponent as f64 } else { 0.0 };
    };
    for exponent in [16, 8, 4, 2, 1] {
        raise_scale(exponent);
    }
    let estimate = (magnitude * factor).round_ties_even();
    let remainder = magnitude.mul_add(factor, -estimate);
    let is_decided =
        (magnitude < limit) & (scale <= MAX_EXPONENT as f64) & (remainder.abs() != 0.5);
    let mut mantissa = estimate + remainder.round_ties_even();
    for exponent in [8, 4, 2, 1] {
        let power = FLOAT_POWERS_OF_TEN[exponent];
        let quotient = (mantissa * (1.0 / power)).round_ties_even();
        let is_removable = (scale >= exponent as f64) & (quotient * power == mantissa);
        mantissa = if is_removable { quotient } else { mantissa };
        scale -= if is_removable { exponent as f64 } else { 0.0 };
    }
    let other_scale = if magnitude == 0.0 { 0.0 } else { -1.0 };
    (
        if is_decided { mantissa } else { 0.0 },
        if is_decided { scale } else { other_scale },
    )
}
