//! Floats with about 104 bits of precision, as unevaluated sums of two `f64` values.
//!
//! A long computation takes each step for a whole tile, so that the processor overlaps the rows.

use std::f64::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E};

use super::limbs::{Lanes, Tile, ZERO_LANES, build_tile, find_maximum, visit_lanes};
use crate::kernels::{convert_from_float, convert_to_float};

/// Bounds the relative error of a conversion or of up to 16 operations.
pub const DOUBLE_ERROR: f64 = 1.0 / (1_u128 << 98) as f64;

const LOGARITHM_OF_TWO: DoubleDouble = DoubleDouble {
    high: LN_2,
    low: 2.319_046_813_846_299_6e-17,
};

#[derive(Clone, Copy)]
pub struct DoubleDouble {
    pub high: f64,
    pub low: f64,
}

impl From<f64> for DoubleDouble {
    #[inline(always)]
    fn from(high: f64) -> DoubleDouble {
        DoubleDouble { high, low: 0.0 }
    }
}

impl DoubleDouble {
    /// `large` is zero, or has at least the magnitude of `small`.
    #[inline(always)]
    pub fn from_sum(large: f64, small: f64) -> DoubleDouble {
        let high = large + small;
        DoubleDouble {
            high,
            low: small - (high - large),
        }
    }

    /// The error is relative to the larger operand.
    #[inline(always)]
    pub fn add(self, other: impl Into<DoubleDouble>) -> DoubleDouble {
        let other = other.into();
        let sum = self.high + other.high;
        let other_part = sum - self.high;
        let error = (self.high - (sum - other_part)) + (other.high - other_part);
        DoubleDouble::from_sum(sum, error + (self.low + other.low))
    }

    #[inline(always)]
    pub fn multiply(self, other: impl Into<DoubleDouble>) -> DoubleDouble {
        let other = other.into();
        let product = self.high * other.high;
        let error = self.high.mul_add(other.high, -product);
        let rest = self
            .high
            .mul_add(other.low, self.low.mul_add(other.high, error));
        DoubleDouble::from_sum(product, rest)
    }

    #[inline(always)]
    pub fn invert(self) -> DoubleDouble {
        let estimate = 1.0 / self.high;
        let remainder = self
            .low
            .mul_add(-estimate, self.high.mul_add(-estimate, 1.0));
        DoubleDouble::from_sum(estimate, remainder * estimate)
    }

    #[inline(always)]
    pub fn compute_root(self) -> DoubleDouble {
        let estimate = self.high.sqrt();
        let remainder = estimate.mul_add(-estimate, self.high) + self.low;
        DoubleDouble::from_sum(estimate, remainder / (2.0 * estimate + f64::MIN_POSITIVE))
    }

    #[inline(always)]
    pub fn select(condition: bool, if_true: DoubleDouble, if_false: DoubleDouble) -> DoubleDouble {
        DoubleDouble {
            high: if condition {
                if_true.high
            } else {
                if_false.high
            },
            low: if condition { if_true.low } else { if_false.low },
        }
    }
}

#[derive(Clone)]
pub struct DoubleTile {
    pub highs: Lanes,
    lows: Lanes,
}

impl DoubleTile {
    #[inline(always)]
    pub fn from_fn(compute: impl Fn(usize) -> DoubleDouble) -> DoubleTile {
        let mut tile = DoubleTile {
            highs: ZERO_LANES,
            lows: ZERO_LANES,
        };
        tile.update_lanes(
            #[inline(always)]
            |lane, _| compute(lane),
        );
        tile
    }

    #[inline(always)]
    pub fn get_lane(&self, lane: usize) -> DoubleDouble {
        DoubleDouble {
            high: self.highs[lane],
            low: self.lows[lane],
        }
    }

    #[inline(always)]
    pub fn update_lanes(&mut self, update: impl Fn(usize, DoubleDouble) -> DoubleDouble) {
        visit_lanes(
            #[inline(always)]
            |lane| {
                let value = update(lane, self.get_lane(lane));
                (self.highs[lane], self.lows[lane]) = (value.high, value.low);
            },
        );
    }

    /// For a value `x` up to 600 in magnitude, the relative error is below `DOUBLE_ERROR * (1 + |x|)`.
    #[inline(always)]
    pub fn compute_exponentials(&self) -> DoubleTile {
        const SQUARING_COUNT: u32 = 8;
        const TERM_COUNT: u32 = 9;
        let exponents = build_tile(|lane| (self.highs[lane] * LOG2_E).round_ties_even());
        let reduced = DoubleTile::from_fn(
            #[inline(always)]
            |lane| {
                let rest = self
                    .get_lane(lane)
                    .add(LOGARITHM_OF_TWO.multiply(-exponents[lane]));
                rest.multiply(1.0 / f64::from(1 << SQUARING_COUNT))
            },
        );
        // The Taylor series of `exp(x) - 1`, times `TERM_COUNT!` so that the coefficients are exact.
        let (mut sums, mut coefficient) = (reduced.clone(), 1.0);
        for term in (2..=TERM_COUNT).rev() {
            coefficient *= f64::from(term);
            sums.update_lanes(
                #[inline(always)]
                |lane, sum| sum.add(coefficient).multiply(reduced.get_lane(lane)),
            );
        }
        let factor = DoubleDouble::from(coefficient).invert();
        sums.update_lanes(
            #[inline(always)]
            |_, sum| sum.multiply(factor),
        );
        for _ in 0..SQUARING_COUNT {
            sums.update_lanes(
                #[inline(always)]
                |_, sum| sum.add(2.0).multiply(sum),
            );
        }
        sums.update_lanes(
            #[inline(always)]
            |lane, sum| {
                let biased_exponent = convert_from_float(exponents[lane] + 1023.0) as u64;
                sum.add(1.0).multiply(f64::from_bits(biased_exponent << 52))
            },
        );
        sums
    }

    /// For a result `y` up to 600 in magnitude, the error is below `2 * DOUBLE_ERROR * (1 + |y|)`.
    #[inline(always)]
    pub fn compute_logarithms(&self) -> DoubleTile {
        let negations = DoubleTile::from_fn(
            #[inline(always)]
            |lane| (-estimate_logarithm(self.highs[lane])).into(),
        );
        let mut results = negations.compute_exponentials();
        results.update_lanes(
            #[inline(always)]
            |lane, reciprocal| {
                let excess = self.get_lane(lane).multiply(reciprocal).add(-1.0);
                excess
                    .add(-0.5 * excess.high * excess.high)
                    .add(-negations.highs[lane])
            },
        );
        results
    }

    /// For an integer exponent `n`, the relative error is below `DOUBLE_ERROR * (1 + |n|)`.
    #[inline(always)]
    pub fn compute_powers(&self, exponents: &Tile) -> DoubleTile {
        let max_exponent = find_maximum(&*build_tile(|lane| exponents[lane].abs())) as u32;
        let (mut squares, mut powers) = (self.clone(), DoubleTile::from_fn(|_| 1.0.into()));
        for bit in 0..u32::BITS - max_exponent.leading_zeros() {
            powers.update_lanes(
                #[inline(always)]
                |lane, power| {
                    let is_set = convert_from_float(exponents[lane].abs()) >> bit & 1 != 0;
                    DoubleDouble::select(is_set, power.multiply(squares.get_lane(lane)), power)
                },
            );
            squares.update_lanes(
                #[inline(always)]
                |_, square| square.multiply(square),
            );
        }
        powers.update_lanes(
            #[inline(always)]
            |lane, power| DoubleDouble::select(exponents[lane] < 0.0, power.invert(), power),
        );
        powers
    }
}

/// Returns the natural logarithm with an error below 1e-13, or NaN unless `value` is positive. Unlike
/// `f64::ln`, this is vectorized.
#[inline(always)]
pub fn estimate_logarithm(value: f64) -> f64 {
    let exponent = value.to_bits().wrapping_sub(FRAC_1_SQRT_2.to_bits()) as i64 >> 52;
    let significand = f64::from_bits(value.to_bits().wrapping_sub((exponent << 52) as u64));
    let ratio = (significand - 1.0) / (significand + 1.0);
    let mut sum = 0_f64;
    for divisor in [17.0, 15.0, 13.0, 11.0, 9.0, 7.0, 5.0, 3.0, 1.0] {
        sum = sum.mul_add(ratio * ratio, 2.0 / divisor);
    }
    let logarithm = convert_to_float(exponent).mul_add(LN_2, sum * ratio);
    if value > 0.0 { logarithm } else { f64::NAN }
}
