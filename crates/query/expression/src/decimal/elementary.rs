//! `power`, `exp`, `ln`, `log` and `sqrt` of [`WideDecimals`].
//!
//! PostgreSQL computes about eight more digits than it returns. So its result is the correctly rounded
//! one unless the true value is very near a tie. These kernels compute 29 digits, and leave a row
//! *undecided* if it is near a tie, or near a point where PostgreSQL's choice of the scale changes.

use std::f64::consts::LOG10_E;

use lakeshared_columnar::Bitmap;

use super::division::{WEIGHT_UNIT, find_leading_digits};
use super::double_double::{DOUBLE_ERROR, DoubleDouble, DoubleTile, estimate_logarithm};
use super::limbs::{Lanes, Tile, ZERO_LANES, build_tile, find_maximum, select_larger, visit_lanes};
use super::{WideDecimals, count_tiles, get_tile};
use crate::kernels::{build_mask, convert_from_float, run_vectorized};
use crate::numeric::MIN_QUOTIENT_DIGITS;

/// The limit on the natural logarithms of arguments and results, within which `TIE_MARGIN` holds.
const MAX_LOGARITHM: f64 = 40.0;
/// Times `1 + |y| / 4`, this bounds PostgreSQL's error in units of the last digit, where `y` is the
/// logarithm that it computes or exponentiates. The journal entry decimal-vectors derives it.
const TIE_MARGIN: f64 = 4e-5;
/// For a square, `mul_var` omits up to 16 partial products, each below 1e-4 units of the last digit.
const SQUARE_MARGIN: f64 = 2e-3;
const MAX_RESULT_SCALE: f64 = 40.0;
const MAX_INTEGER_EXPONENT: f64 = 1e5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ElementaryFunction {
    Power,
    Exponential,
    NaturalLogarithm,
    Logarithm,
    SquareRoot,
}

/// The unrounded results of one tile.
struct Approximation {
    values: DoubleTile,
    absolute_errors: Lanes,
    /// `y` of `TIE_MARGIN`.
    logarithms: Lanes,
    /// PostgreSQL's estimate of the digits before the point, or NaN for an undecided row.
    weights: Lanes,
}

impl ElementaryFunction {
    /// Returns the results without validity, and those of `rows` that are undecided.
    pub fn evaluate(self, arguments: &[WideDecimals], rows: &Bitmap) -> (WideDecimals, Bitmap) {
        if !arguments.iter().all(WideDecimals::is_within_limits) {
            return (WideDecimals::create_zeros(rows.len(), None), rows.clone());
        }
        let (first, last) = (&arguments[0], &arguments[arguments.len() - 1]);
        let tile_count = count_tiles(rows.len());
        let (mut mantissas, mut scales) = (
            Vec::with_capacity(tile_count),
            Vec::with_capacity(tile_count),
        );
        run_vectorized(
            #[inline(always)]
            || {
                for tile_index in 0..tile_count {
                    let approximation = self.approximate_tile(first, last, tile_index);
                    let [left, right] =
                        [first, last].map(|side| get_tile(&side.signed_scales, tile_index));
                    let min_scales =
                        build_tile(|lane| select_larger(left[lane].abs(), right[lane].abs()));
                    let exponents = last.get_limb_tile(last.count_fraction_limbs(), tile_index);
                    let margin = if self == ElementaryFunction::Power {
                        SQUARE_MARGIN
                    } else {
                        0.0
                    };
                    let extra_margins =
                        build_tile(|lane| if exponents[lane] == 2.0 { margin } else { 0.0 });
                    let rounded = approximation.round_values(&min_scales, &extra_margins);
                    mantissas.push(rounded.0);
                    scales.push(*rounded.1);
                }
            },
        );
        let mut undecided_rows =
            build_mask(&scales.as_flattened()[..rows.len()], |scale| scale < 0.0);
        for argument in arguments {
            (argument.overflows.keys()).for_each(|&row| undecided_rows.set(row, true));
        }
        undecided_rows.intersect(rows);
        (
            WideDecimals::from_mantissas(&mantissas, &scales),
            undecided_rows,
        )
    }

    #[inline(always)]
    fn approximate_tile(
        self,
        first: &WideDecimals,
        last: &WideDecimals,
        tile_index: usize,
    ) -> Approximation {
        let arguments = first.load_doubles(tile_index);
        match self {
            ElementaryFunction::Power => approximate_powers(&arguments, last, tile_index),
            ElementaryFunction::Exponential => {
                let values = arguments.compute_exponentials();
                let amplifications = build_tile(|lane| 1.0 + 2.0 * arguments.highs[lane].abs());
                Approximation::from_exponentials(values, arguments.highs, &amplifications)
            }
            ElementaryFunction::NaturalLogarithm => approximate_logarithms(&arguments),
            ElementaryFunction::Logarithm => approximate_logarithms(&last.load_doubles(tile_index))
                .divide_by(&approximate_logarithms(&arguments)),
            ElementaryFunction::SquareRoot => {
                let mut digits = ZERO_LANES;
                find_leading_digits(
                    first,
                    tile_index.min(first.signed_scales.len() - 1),
                    &mut digits,
                );
                let values = DoubleTile::from_fn(
                    #[inline(always)]
                    |lane| arguments.get_lane(lane).compute_root(),
                );
                Approximation {
                    absolute_errors: build_tile(|lane| values.highs[lane] * DOUBLE_ERROR),
                    logarithms: ZERO_LANES,
                    weights: build_tile(|lane| (digits[lane] / WEIGHT_UNIT).floor() * 2.0 + 1.0),
                    values,
                }
            }
        }
    }
}

#[inline(always)]
fn approximate_powers(
    bases: &DoubleTile,
    exponents: &WideDecimals,
    tile_index: usize,
) -> Approximation {
    let mut has_fractions = false;
    for index in 0..exponents.count_fraction_limbs() {
        has_fractions |= find_maximum(exponents.get_limb_tile(index, tile_index)) > 0.0;
    }
    let exponents = exponents.load_doubles(tile_index);
    let magnitudes = build_tile(|lane| exponents.highs[lane].abs());
    if !has_fractions && find_maximum(&*magnitudes) <= MAX_INTEGER_EXPONENT {
        let values = bases.compute_powers(&exponents.highs);
        let logarithms = build_tile(
            #[inline(always)]
            |lane| {
                let logarithm = estimate_logarithm(values.highs[lane].abs());
                if bases.highs[lane] == 0.0 {
                    0.0
                } else {
                    logarithm
                }
            },
        );
        let amplifications = build_tile(|lane| 1.0 + magnitudes[lane]);
        return Approximation::from_exponentials(values, logarithms, &amplifications);
    }
    let mut logarithms = bases.compute_logarithms();
    let amplifications = build_tile(|lane| {
        let logarithm = logarithms.highs[lane].abs();
        let amplification = 1.0 + 4.0 * magnitudes[lane] * (1.0 + logarithm);
        if logarithm < MAX_LOGARITHM {
            amplification
        } else {
            f64::NAN
        }
    });
    logarithms.update_lanes(
        #[inline(always)]
        |lane, value| value.multiply(exponents.get_lane(lane)),
    );
    Approximation::from_exponentials(
        logarithms.compute_exponentials(),
        logarithms.highs,
        &amplifications,
    )
}

/// The weight follows `estimate_ln_dweight`, which reads only five digits of an argument far from 1.
#[inline(always)]
fn approximate_logarithms(arguments: &DoubleTile) -> Approximation {
    let values = arguments.compute_logarithms();
    let weights = build_tile(
        #[inline(always)]
        |lane| {
            let distance = arguments.get_lane(lane).add(-1.0).high.abs();
            let is_near_one = distance < 0.1001;
            let magnitude = if is_near_one {
                distance
            } else {
                values.highs[lane].abs()
            };
            let exponent = estimate_logarithm(magnitude) * LOG10_E;
            let weight = if is_near_one {
                exponent.floor()
            } else {
                exponent.trunc()
            };
            let margin = if magnitude > 2.0 { 1e-5 } else { 1e-3 };
            let is_decided = (exponent > -20.0) & !is_near_step(exponent, margin);
            if is_decided { weight } else { f64::NAN }
        },
    );
    Approximation {
        absolute_errors: build_tile(|lane| 3.0 * DOUBLE_ERROR * (1.0 + values.highs[lane].abs())),
        logarithms: values.highs,
        weights,
        values,
    }
}

/// Tells whether an error of `margin` can change the integer part of `value`.
#[inline(always)]
fn is_near_step(value: f64, margin: f64) -> bool {
    let nearest = value.round_ties_even();
    (nearest != 0.0) & ((value - nearest).abs() < margin)
}

impl Approximation {
    /// `amplifications` are the relative errors of `values`, in units of `DOUBLE_ERROR`.
    #[inline(always)]
    fn from_exponentials(
        values: DoubleTile,
        logarithms: Lanes,
        amplifications: &Tile,
    ) -> Approximation {
        Approximation {
            absolute_errors: build_tile(|lane| {
                values.highs[lane].abs() * amplifications[lane] * DOUBLE_ERROR
            }),
            // `power_var` estimates the weight from a logarithm with seven or eight digits.
            weights: build_tile(
                #[inline(always)]
                |lane| {
                    let exponent = logarithms[lane] * LOG10_E;
                    if is_near_step(exponent, 1e-5) {
                        f64::NAN
                    } else {
                        exponent.trunc()
                    }
                },
            ),
            logarithms,
            values,
        }
    }

    /// Like `log_var`, for two natural logarithms.
    #[inline(always)]
    fn divide_by(&self, divisors: &Approximation) -> Approximation {
        let values = DoubleTile::from_fn(
            #[inline(always)]
            |lane| (self.values.get_lane(lane)).multiply(divisors.values.get_lane(lane).invert()),
        );
        Approximation {
            absolute_errors: build_tile(|lane| {
                let error = self.absolute_errors[lane]
                    + values.highs[lane].abs() * divisors.absolute_errors[lane];
                2.0 * error / divisors.values.highs[lane].abs()
            }),
            logarithms: build_tile(|lane| {
                self.logarithms[lane].abs() + divisors.logarithms[lane].abs()
            }),
            weights: build_tile(|lane| self.weights[lane] - divisors.weights[lane]),
            values,
        }
    }

    /// Returns the mantissas and the scales. An undecided row has the mantissa 0 and the scale -1.
    #[inline(always)]
    fn round_values(&self, min_scales: &Tile, extra_margins: &Tile) -> (DoubleTile, Lanes) {
        let mut scales = build_tile(|lane| {
            select_larger(
                min_scales[lane],
                f64::from(MIN_QUOTIENT_DIGITS) - self.weights[lane],
            )
        });
        let mut mantissas = DoubleTile::from_fn(
            #[inline(always)]
            |lane| {
                let factor = compute_power_of_ten(scales[lane]);
                let shifted = self.values.get_lane(lane).multiply(factor);
                let high = shifted.high.round_ties_even();
                let rest = (shifted.high - high) + shifted.low;
                let (low, logarithm) = (rest.round_ties_even(), self.logarithms[lane].abs());
                let margin = self.absolute_errors[lane] * factor.high
                    + TIE_MARGIN * (1.0 + logarithm / 4.0)
                    + extra_margins[lane];
                let is_decided = ((rest - low).abs() + margin < 0.5)
                    & (scales[lane] <= MAX_RESULT_SCALE)
                    & (logarithm < MAX_LOGARITHM);
                DoubleDouble {
                    high: if is_decided { high } else { f64::NAN },
                    low,
                }
            },
        );
        visit_lanes(|lane| {
            scales[lane] = if mantissas.highs[lane].is_nan() {
                -1.0
            } else {
                scales[lane]
            }
        });
        mantissas.update_lanes(
            #[inline(always)]
            |lane, mantissa| DoubleDouble::select(scales[lane] < 0.0, 0.0.into(), mantissa),
        );
        (mantissas, scales)
    }
}

/// The result is exact for an `exponent` up to `MAX_RESULT_SCALE`.
#[inline(always)]
fn compute_power_of_ten(exponent: f64) -> DoubleDouble {
    let bits = convert_from_float(exponent);
    let select_factor = |bit: i64, factor: f64| if bits & bit == 0 { 1.0 } else { factor };
    let root = (select_factor(2, 1e1) * select_factor(4, 1e2))
        * (select_factor(8, 1e4) * select_factor(16, 1e8) * select_factor(32, 1e16));
    DoubleDouble::from(root).multiply(root * select_factor(1, 1e1))
}
