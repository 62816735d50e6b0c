//! Sums of quotients by constants, such as `sum(x / 100 / 12)`, without computing the quotients.
//!
//! Let `m` be the part of the divisors' product that is coprime to ten. A rounded quotient differs from
//! the true one by `r / m` units of its last digit, where the *residue* `r` depends only on `x` modulo
//! `m` and on the scale. So the sums of `x` and of the residues determine the sum of the quotients.

use dashu_int::IBig;
use lakeshared_columnar::Bounds;
use lakeshared_plan::ArithmeticOperator::Divide;

use crate::kernels::{build_mask, convert_from_float, convert_to_float, map_values};
use crate::numeric::Numeric;
use crate::vector::Vector;

/// The number of different scales that the quotients of nonzero dividends can have.
const CLASS_COUNT: usize = 4;
/// The limit on dividends and on the square of the modulus.
const MAX_MAGNITUDE: u64 = 1 << 49;

/// The dividends from some magnitude on, whose quotients have one scale.
#[derive(Clone, Copy, Debug)]
struct ScaleClass {
    min_magnitude: u64,
    scale: u16,
}

/// A chain of divisions for dividends of one scale. All divisions but the last are exact.
#[derive(Debug)]
pub struct ConstantDivisors {
    modulus: u64,
    /// The true quotient of the mantissa 1 is `unit / 10^unit_scale / modulus`.
    unit: IBig,
    unit_scale: u16,
    /// The scales descend.
    classes: Vec<ScaleClass>,
    /// The least magnitude that no class covers.
    end_magnitude: u64,
    zero_scale: u16,
}

impl ConstantDivisors {
    /// `divisors` are mantissas with their scales. Returns `None` if they do not qualify.
    pub fn new(dividend_scale: u16, divisors: &[(i64, u16)]) -> Option<ConstantDivisors> {
        let (mut modulus, mut unit, mut unit_scale) = (1, IBig::ONE, dividend_scale);
        // With at least these scales, each quotient times `modulus` is exact.
        let mut min_scales = Vec::new();
        for &(mantissa, scale) in divisors {
            modulus = u64::try_from(mantissa)
                .ok()
                .filter(|&mantissa| mantissa > 0 && modulus == 1)?;
            for (factor, complement) in [(10, 1_u8), (2, 5), (5, 2)] {
                while modulus.is_multiple_of(factor) {
                    (modulus, unit, unit_scale) =
                        (modulus / factor, unit * complement, unit_scale + 1);
                }
            }
            unit *= IBig::from(10).pow(scale.into());
            min_scales.push(unit_scale);
        }
        // It does not increase with a positive `magnitude`.
        let find_scale = |magnitude: u64| {
            let mut value = Numeric::from_scaled(magnitude, dividend_scale);
            for (&(mantissa, scale), &min_scale) in divisors.iter().zip(&min_scales) {
                value = value
                    .apply(Divide, &Numeric::from_scaled(mantissa, scale))
                    .ok()?;
                // A larger scale than the dividend's does not depend on that dividend's display scale.
                value
                    .get_scale()
                    .filter(|&scale| scale >= min_scale && scale > dividend_scale)?;
            }
            value.get_scale()
        };
        let (mut classes, mut end_magnitude) = (Vec::new(), 1);
        while classes.len() < CLASS_COUNT
            && end_magnitude < MAX_MAGNITUDE
            && let Some(scale) = find_scale(end_magnitude)
        {
            classes.push(ScaleClass {
                min_magnitude: end_magnitude,
                scale,
            });
            for step in (0..MAX_MAGNITUDE.ilog2()).rev().map(|bit| 1 << bit) {
                if end_magnitude + step < MAX_MAGNITUDE
                    && find_scale(end_magnitude + step) == Some(scale)
                {
                    end_magnitude += step;
                }
            }
            end_magnitude += 1;
        }
        let zero_scale =
            find_scale(0).filter(|_| !classes.is_empty() && modulus < MAX_MAGNITUDE.isqrt())?;
        Some(ConstantDivisors {
            modulus,
            unit,
            unit_scale,
            classes,
            end_magnitude,
            zero_scale,
        })
    }

    /// Returns the residues of the small and of the large dividends, each in units of their largest
    /// scale, which keeps them short. The first are `None` if there is no small dividend. The second
    /// have the display scales of all quotients. Fails if a dividend is too large.
    pub fn compute_residues(&self, dividends: &Vector) -> Option<(Option<Vector>, Vector)> {
        if dividends.bounds.get_magnitude() >= self.end_magnitude {
            return None;
        }
        let steps: [_; CLASS_COUNT] = std::array::from_fn(|index| {
            let class = self.get_class(index);
            (class.min_magnitude as i64, i64::from(class.scale))
        });
        let zero_scale = i64::from(self.zero_scale);
        let scales = map_values(
            &dividends.values,
            #[inline(always)]
            move |dividend| {
                let mut scale = zero_scale;
                for &(min_magnitude, class_scale) in &steps {
                    scale = std::hint::select_unpredictable(
                        dividend.abs() >= min_magnitude,
                        class_scale,
                        scale,
                    );
                }
                scale
            },
        );
        let has_small_dividends = build_mask(&dividends.values, move |dividend| {
            (dividend != 0) & (dividend.abs() < steps[2].0)
        })
        .has_ones();
        Some((
            has_small_dividends.then(|| self.reduce_dividends(dividends, 0).into_scaled(0, None)),
            self.reduce_dividends(dividends, 2)
                .into_scaled(0, Some(scales)),
        ))
    }

    /// Returns the sum of some quotients, from the sums of their dividends' mantissas and of their residues.
    pub fn compose_sum(
        &self,
        mantissa_sum: i64,
        [small_sum, large_sum]: [i64; 2],
        display_scale: i32,
    ) -> Numeric {
        let scale = self.classes[0].scale;
        let residue_sum =
            IBig::from(10).pow((scale - self.get_class(2).scale).into()) * large_sum + small_sum;
        let mantissa = (self.scale_unit(scale) * mantissa_sum - residue_sum) / self.modulus;
        Numeric::from_scaled(mantissa, scale).round(display_scale)
    }

    /// Returns the residues in the class at `first_index` and in the next one, and zero in the others.
    fn reduce_dividends(&self, dividends: &Vector, first_index: usize) -> Vector {
        let [first, second, next] = [0, 1, 2].map(|offset| self.get_class(first_index + offset));
        let [start, middle, end] = [first, second, next].map(|class| class.min_magnitude as f64);
        let multipliers = [first, second].map(|class| {
            (self.scale_unit(class.scale) % IBig::from(self.modulus))
                .to_f64()
                .value()
        });
        let second_factor = 10_f64.powi((first.scale - second.scale).into());
        let (modulus, reciprocal) = (self.modulus as f64, 1.0 / self.modulus as f64);
        // The modulus is odd, so no quotient lies halfway between two integers.
        let reduce = move |value: f64| {
            (value * reciprocal)
                .round_ties_even()
                .mul_add(-modulus, value)
        };
        let residues = map_values(
            &dividends.values,
            #[inline(always)]
            move |dividend| {
                let value = convert_to_float(dividend);
                let (multiplier, factor) = if value.abs() < middle {
                    (multipliers[0], 1.0)
                } else {
                    (multipliers[1], second_factor)
                };
                let is_included = (start <= value.abs()) & (value.abs() < end);
                convert_from_float(
                    reduce(reduce(value) * multiplier) * if is_included { factor } else { 0.0 },
                )
            },
        );
        let max_residue = (self.modulus / 2) as i64 * second_factor as i64;
        Vector::from_bounded_words(
            residues,
            Bounds::new(-max_residue, max_residue),
            dividends.validity.clone(),
        )
    }

    /// A class beyond the last one is empty.
    fn get_class(&self, index: usize) -> ScaleClass {
        let empty_class = ScaleClass {
            min_magnitude: self.end_magnitude,
            ..self.classes[self.classes.len() - 1]
        };
        self.classes.get(index).copied().unwrap_or(empty_class)
    }

    fn scale_unit(&self, scale: u16) -> IBig {
        &self.unit * IBig::from(10).pow((scale - self.unit_scale).into())
    }
}
