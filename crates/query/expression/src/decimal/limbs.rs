//! Exact integer arithmetic in base 10^12 on tiles of 64 rows.
//!
//! A limb is an integer in an `f64`, because every vector instruction set multiplies and divides
//! those. A fused multiply-add recovers the bits that a product loses. A slice of tiles holds 64
//! numbers, least significant limb first. All functions are inlined into vectorized callers.

use std::ops::{Deref, DerefMut};

pub const TILE_ROW_COUNT: usize = 64;
pub const LIMB_DIGIT_COUNT: usize = 12;
pub const BASE: f64 = 1e12;
pub const INVERSE_BASE: f64 = 1.0 / BASE;
pub const ZERO_TILE: Tile = [0.0; TILE_ROW_COUNT];
pub const ZERO_LANES: Lanes = Lanes(ZERO_TILE);

pub type Tile = [f64; TILE_ROW_COUNT];

/// A tile on the stack. Without the alignment, each vector load and store would touch two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Lanes<T = f64>(pub [T; TILE_ROW_COUNT]);

impl<T> Deref for Lanes<T> {
    type Target = [T; TILE_ROW_COUNT];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for Lanes<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// Calls `visit` with each index of a tile.
#[inline(always)]
pub fn visit_lanes(mut visit: impl FnMut(usize)) {
    for lane in 0..TILE_ROW_COUNT {
        visit(lane);
    }
}

#[inline(always)]
pub fn build_tile<T: Copy + Default>(mut compute: impl FnMut(usize) -> T) -> Lanes<T> {
    let mut tile = Lanes([T::default(); TILE_ROW_COUNT]);
    for (lane, value) in tile.iter_mut().enumerate() {
        *value = compute(lane);
    }
    tile
}

/// Returns the floor of the quotient, for an integer `dividend` below 2^51 in magnitude.
#[inline(always)]
pub fn divide_floor(dividend: f64, reciprocal: f64) -> f64 {
    ((dividend + 0.5) * reciprocal).floor()
}

/// Returns the high and the low limb of a product. The low one can be negative.
#[inline(always)]
fn split_product(left: f64, right: f64) -> (f64, f64) {
    let product = left * right;
    let high = (product * INVERSE_BASE).round_ties_even();
    (
        high,
        high.mul_add(-BASE, product) + left.mul_add(right, -product),
    )
}

/// Adds `limbs * factors` to `sums`, which has more limbs, without propagating carries.
#[inline(always)]
pub fn add_product(sums: &mut [Tile], limbs: &[Tile], factors: &Tile) {
    for (index, limb) in limbs.iter().enumerate() {
        let [lows, highs] = sums[index..].first_chunk_mut().expect("sums is longer");
        visit_lanes(|lane| {
            let (high, low) = split_product(limb[lane], factors[lane]);
            lows[lane] += low;
            highs[lane] += high;
        });
    }
}

/// Makes each limb but the last nonnegative and less than `BASE`.
#[inline(always)]
pub fn propagate_carries(limbs: &mut [Tile]) {
    move_carries(limbs, |limb| divide_floor(limb, INVERSE_BASE));
}

/// Limits each limb but the last to `BASE / 2` in magnitude, so that limbs cannot cancel each other.
#[inline(always)]
pub fn balance_limbs(limbs: &mut [Tile]) {
    move_carries(limbs, |limb| (limb * INVERSE_BASE).round_ties_even());
}

#[inline(always)]
fn move_carries(limbs: &mut [Tile], compute_carry: impl Fn(f64) -> f64) {
    let (highest, others) = limbs.split_last_mut().expect("a number has a limb");
    let mut carries = ZERO_LANES;
    for limb in others {
        visit_lanes(|lane| {
            let sum = limb[lane] + carries[lane];
            carries[lane] = compute_carry(sum);
            limb[lane] = carries[lane].mul_add(-BASE, sum);
        });
    }
    visit_lanes(|lane| highest[lane] += carries[lane]);
}

/// Returns the integers, with one rounding for each limb.
#[inline(always)]
pub fn estimate_integers(limbs: &[Tile]) -> Lanes {
    let mut estimates = ZERO_LANES;
    for limb in limbs.iter().rev() {
        visit_lanes(|lane| estimates[lane] = estimates[lane].mul_add(BASE, limb[lane]));
    }
    estimates
}

/// Returns the index of the limb with the digit at `exponent`, and that digit's unit in the limb.
#[inline(always)]
pub fn locate_digit(exponent: f64) -> (f64, f64) {
    let limb_index = divide_floor(exponent, 1.0 / LIMB_DIGIT_COUNT as f64);
    let bits = crate::kernels::convert_from_float(
        limb_index.mul_add(-(LIMB_DIGIT_COUNT as f64), exponent),
    );
    let select_factor = |bit: i64, factor: f64| if bits & bit == 0 { 1.0 } else { factor };
    (
        limb_index,
        (select_factor(1, 1e1) * select_factor(2, 1e2))
            * (select_factor(4, 1e4) * select_factor(8, 1e8)),
    )
}

/// Clears the lowest `digit_counts` digits, at least one, after adding `compute_bias` to the limb of
/// the highest of them. Its arguments are the unit of the lowest remaining digit, and whether a
/// lower limb is nonzero. The last limb must have room for a carry.
#[inline(always)]
pub fn round_digits(
    limbs: &mut [Tile],
    digit_counts: &Tile,
    compute_bias: impl Fn(f64, bool) -> f64,
) {
    let (mut limb_indexes, mut units) = (ZERO_LANES, ZERO_LANES);
    visit_lanes(
        #[inline(always)]
        |lane| (limb_indexes[lane], units[lane]) = locate_digit(digit_counts[lane] - 1.0),
    );
    let limb_count = find_maximum(&*limb_indexes) as usize + 1;
    let mut lower_sums = ZERO_LANES;
    for (index, limb) in limbs.iter_mut().take(limb_count).enumerate() {
        let index = index as f64;
        visit_lanes(
            #[inline(always)]
            |lane| {
                let (value, unit) = (limb[lane], units[lane] * 10.0);
                let bias = compute_bias(unit, lower_sums[lane] != 0.0);
                let rounded = ((value + bias) / unit).floor() * unit;
                let other = if index < limb_indexes[lane] {
                    0.0
                } else {
                    value
                };
                limb[lane] = if index == limb_indexes[lane] {
                    rounded
                } else {
                    other
                };
                lower_sums[lane] += value;
            },
        );
    }
    propagate_carries(limbs);
}

/// Unlike `f64::max`, this is one instruction. It returns `right` if that is NaN.
#[inline(always)]
pub fn select_larger(left: f64, right: f64) -> f64 {
    if left > right { left } else { right }
}

/// Returns the largest of `values` and zero. Unlike floats, their bits allow a vectorized reduction.
#[inline(always)]
pub fn find_maximum(values: &[f64]) -> f64 {
    let mut max_bits = 0;
    for value in values {
        max_bits = (value.to_bits() as i64).max(max_bits);
    }
    f64::from_bits(max_bits as u64)
}

/// Stores the floor of a quotient. `get_dividend` returns each of its limbs, and `divisors` are from 1
/// to `max_divisor`, which is at most 2^50.
#[inline(always)]
pub fn divide_short<'a>(
    quotients: &mut [Tile],
    get_dividend: impl Fn(usize) -> &'a Tile,
    [divisors, reciprocals]: [&Tile; 2],
    max_divisor: u64,
) {
    /// Up to this divisor, a remainder and the next limb together are below 2^51.
    const MAX_SMALL_DIVISOR: u64 = 2000;
    let mut remainders = ZERO_LANES;
    for index in list_descending(quotients.len()) {
        let (limb, quotients) = (get_dividend(index), &mut quotients[index]);
        if max_divisor <= MAX_SMALL_DIVISOR {
            visit_lanes(|lane| {
                let dividend = remainders[lane].mul_add(BASE, limb[lane]);
                let quotient = divide_floor(dividend, reciprocals[lane]);
                (remainders[lane], quotients[lane]) =
                    ((-quotient).mul_add(divisors[lane], dividend), quotient);
            });
        } else {
            visit_lanes(|lane| {
                let high = remainders[lane] * BASE;
                let low = remainders[lane].mul_add(BASE, -high) + limb[lane];
                (quotients[lane], remainders[lane]) =
                    divide_step(high, low, divisors[lane], reciprocals[lane]);
            });
        }
    }
}

/// Returns the quotient and the remainder of `high + low`, where `low` and the results are below 2^50.
#[inline(always)]
pub fn divide_step(high: f64, low: f64, divisor: f64, reciprocal: f64) -> (f64, f64) {
    let nearest = ((high + low) * reciprocal).round_ties_even();
    let remainder = (-nearest).mul_add(divisor, high) + low;
    let is_too_large = remainder < 0.0;
    (
        if is_too_large { nearest - 1.0 } else { nearest },
        if is_too_large {
            remainder + divisor
        } else {
            remainder
        },
    )
}

/// Returns `(0..count).rev()`, but hides the stride from LLVM. It hoists the overlap check of a
/// vectorized inner loop, and that check always selects the scalar loop if the outer stride is negative.
#[inline(always)]
fn list_descending(count: usize) -> impl Iterator<Item = usize> {
    (0..count).rev().map(std::hint::black_box)
}

/// The last `divisors.len()` of `limbs` are zero. Returns the floor of the quotient, which replaces
/// all but as many first limbs. No divisor is zero.
///
/// Each quotient limb is the nearest integer to a float estimate. The exact remainder can then be
/// negative, and the next limb corrects that.
#[inline(always)]
pub fn divide_long<'a>(limbs: &'a mut [Tile], divisors: &[Tile]) -> &'a mut [Tile] {
    let (width, estimates) = (divisors.len(), estimate_integers(divisors));
    let reciprocals = build_tile(|lane| -1.0 / estimates[lane]);
    for start in list_descending(limbs.len() - width) {
        let remainders = &mut limbs[start..=start + width];
        let estimates = estimate_integers(remainders);
        let factors = build_tile(|lane| (estimates[lane] * reciprocals[lane]).round_ties_even());
        add_product(remainders, divisors, &factors);
        balance_limbs(remainders);
        let [lows, highs] = remainders.last_chunk_mut().expect("width is positive");
        visit_lanes(|lane| {
            lows[lane] = highs[lane].mul_add(BASE, lows[lane]);
            highs[lane] = -factors[lane];
        });
    }
    let (remainders, quotients) = limbs.split_at_mut(width);
    let (lowest, remainders) = (&mut quotients[0], estimate_integers(remainders));
    visit_lanes(|lane| lowest[lane] -= if remainders[lane] < 0.0 { 1.0 } else { 0.0 });
    propagate_carries(quotients);
    quotients
}
