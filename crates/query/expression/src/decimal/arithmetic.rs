//! Operators, comparisons and rounding of [`WideDecimals`].

use lakeshared_columnar::Bitmap;
use lakeshared_plan::ArithmeticOperator::{self, Add, Divide, Modulo, Multiply, Subtract};

use super::division::{QuotientScale, divide_decimals};
use super::limbs::{
    LIMB_DIGIT_COUNT, Lanes, TILE_ROW_COUNT, Tile, ZERO_LANES, ZERO_TILE, add_product, build_tile,
    propagate_carries, round_digits, visit_lanes,
};
use super::{Decimals, MAX_DIGIT_COUNT, WideDecimals, collect_tiles, get_tile};
use crate::Result;
use crate::kernels::{intersect_optional, intersect_validity, run_vectorized, subtract_rows};
use crate::numeric::Direction;

impl WideDecimals {
    pub fn apply_operator(
        &self,
        operator: ArithmeticOperator,
        right: &Decimals,
        active: &Bitmap,
    ) -> Result<WideDecimals> {
        let (right, narrow_right) = match right {
            Decimals::Narrow(vector) => (&WideDecimals::from_scaled(vector), Some(&**vector)),
            Decimals::Wide(wide) => (wide, None),
        };
        let apply_to_limbs = |rows: &Bitmap| -> Result<WideDecimals> {
            let divide = |scale| divide_decimals(self, right, narrow_right, scale, rows);
            Ok(match operator {
                Add => self.add_limbs(right, 1.0),
                Subtract => self.add_limbs(right, -1.0),
                Multiply => self.multiply_limbs(right),
                Divide => divide(QuotientScale::Significant)?,
                Modulo => self.add_limbs(&divide(QuotientScale::Zero)?.multiply_limbs(right), -1.0),
            })
        };
        let validity = intersect_optional(self.validity.as_ref(), right.validity.as_ref());
        let compute_row = |row| {
            self.get_numeric(row)
                .apply(operator, &right.get_numeric(row))
        };
        if !(self.is_within_limits() && right.is_within_limits()) {
            return WideDecimals::compute_rows(active, validity, compute_row);
        }
        let mut rows = intersect_validity(active, validity.as_ref());
        let overflows: std::collections::BTreeMap<_, _> = (self.list_overflowed_rows(&rows))
            .chain(right.list_overflowed_rows(&rows))
            .map(|row| Ok((row, compute_row(row)?)))
            .collect::<Result<_>>()?;
        overflows.keys().for_each(|&row| rows.set(row, false));
        Ok(WideDecimals {
            overflows,
            validity,
            ..apply_to_limbs(&rows)?
        })
    }

    pub fn compute_squares(&self, active: &Bitmap) -> Result<WideDecimals> {
        self.apply_operator(Multiply, &Decimals::Wide(self.clone()), active)
    }

    /// `div`, without validity. Also returns those of `rows` that do not fit the limbs.
    pub fn divide_to_integers(
        &self,
        divisors: &WideDecimals,
        rows: &Bitmap,
    ) -> Result<(WideDecimals, Bitmap)> {
        if !(self.is_within_limits() && divisors.is_within_limits()) {
            return Ok((WideDecimals::create_zeros(rows.len(), None), rows.clone()));
        }
        let mut limb_rows = rows.clone();
        for row in (self.list_overflowed_rows(rows)).chain(divisors.list_overflowed_rows(rows)) {
            limb_rows.set(row, false);
        }
        let quotients = divide_decimals(self, divisors, None, QuotientScale::Zero, &limb_rows)?;
        Ok((quotients, subtract_rows(rows, &limb_rows)))
    }

    /// Returns a number with the sign of `self - right` for each of `rows`, which are not NULL.
    pub fn compare_rows(&self, right: &WideDecimals, rows: &Bitmap) -> Vec<f64> {
        let alignment = Alignment::new(self, right);
        let mut differences = vec![ZERO_TILE; alignment.limb_count];
        let mut signs = collect_tiles(
            rows.len(),
            #[inline(always)]
            |tile_index| alignment.add_signed_limbs(tile_index, -1.0, &mut differences),
        );
        for row in (self.list_overflowed_rows(rows)).chain(right.list_overflowed_rows(rows)) {
            signs[row] = (self.get_numeric(row).compare(&right.get_numeric(row)) as i8).into();
        }
        signs
    }

    pub fn into_magnitudes(mut self) -> WideDecimals {
        let signed_scales = self.signed_scales.as_flattened_mut();
        run_vectorized(
            #[inline(always)]
            || {
                signed_scales
                    .iter_mut()
                    .for_each(|scale| *scale = scale.abs())
            },
        );
        for value in self.overflows.values_mut() {
            *value = value.clone().get_magnitude();
        }
        self
    }

    /// A negative `scale` gives multiples of a power of ten, with display scale 0.
    pub fn round_toward(
        mut self,
        direction: Direction,
        scale: i32,
        active: &Bitmap,
    ) -> Result<WideDecimals> {
        if !self.is_within_limits() || scale.unsigned_abs() as usize >= MAX_DIGIT_COUNT {
            return WideDecimals::compute_rows(active, self.validity.clone(), |row| {
                Ok(self.get_numeric(row).round_toward(direction, scale))
            });
        }
        let result_scale = scale.max(0) as usize;
        // At least one digit must be removed.
        let fraction_limb_count =
            (self.count_fraction_limbs()).max(result_scale / LIMB_DIGIT_COUNT + 1);
        let start = fraction_limb_count - self.count_fraction_limbs();
        let digit_count = (fraction_limb_count * LIMB_DIGIT_COUNT) as i32 - scale;
        let buffer_len =
            (start + self.limbs.len()).max(digit_count as usize / LIMB_DIGIT_COUNT + 1) + 1;
        let removed_limb_count = fraction_limb_count - result_scale.div_ceil(LIMB_DIGIT_COUNT);
        let mut truncated_limbs = vec![ZERO_TILE; buffer_len];
        let results = WideDecimals::compute_tiles(
            self.signed_scales.len(),
            result_scale,
            (buffer_len, buffer_len - removed_limb_count),
            #[inline(always)]
            |tile_index, limbs| {
                let signs = get_tile(&self.signed_scales, tile_index);
                let digit_counts = &[digit_count.into(); TILE_ROW_COUNT];
                self.load_limbs(tile_index, limbs, start);
                if matches!(direction, Direction::Nearest | Direction::Zero) {
                    let fraction = if direction == Direction::Zero {
                        0.0
                    } else {
                        0.5
                    };
                    round_digits(limbs, digit_counts, |unit, _| unit * fraction);
                } else {
                    truncated_limbs.copy_from_slice(limbs);
                    round_digits(&mut truncated_limbs, digit_counts, |_, _| 0.0);
                    round_digits(limbs, digit_counts, |unit, has_lower_digits| {
                        unit - if has_lower_digits { 0.0 } else { 1.0 }
                    });
                    for (limb, truncated) in limbs.iter_mut().zip(&truncated_limbs) {
                        visit_lanes(|lane| {
                            if signs[lane].is_sign_negative() == (direction == Direction::Up) {
                                limb[lane] = truncated[lane];
                            }
                        });
                    }
                }
                build_tile(|lane| (result_scale as f64).copysign(signs[lane]))
            },
        );
        for value in self.overflows.values_mut() {
            *value = value.clone().round_toward(direction, scale);
        }
        Ok(WideDecimals {
            overflows: self.overflows,
            validity: self.validity,
            ..results
        })
    }

    /// Returns `self + right_sign * right`.
    fn add_limbs(&self, right: &WideDecimals, right_sign: f64) -> WideDecimals {
        let alignment = Alignment::new(self, right);
        let limb_count = alignment.limb_count + 1;
        let sums = WideDecimals::compute_tiles(
            self.signed_scales.len().max(right.signed_scales.len()),
            self.fraction_digit_count.max(right.fraction_digit_count),
            (limb_count, limb_count),
            #[inline(always)]
            |tile_index, limbs| {
                let (carry_limb, sums) = limbs.split_last_mut().expect("limb_count is positive");
                *carry_limb = ZERO_TILE;
                let leading_limbs = alignment.add_signed_limbs(tile_index, right_sign, sums);
                let signs = build_tile(|lane| 1_f64.copysign(leading_limbs[lane]));
                for limb in sums {
                    visit_lanes(|lane| limb[lane] *= signs[lane]);
                }
                propagate_carries(limbs);
                let left = get_tile(&self.signed_scales, tile_index);
                let right = get_tile(&right.signed_scales, tile_index);
                build_tile(|lane| left[lane].abs().max(right[lane].abs()) * signs[lane])
            },
        );
        WideDecimals {
            max_scale: self.max_scale.max(right.max_scale),
            ..sums
        }
    }

    fn multiply_limbs(&self, right: &WideDecimals) -> WideDecimals {
        let digit_count = self.fraction_digit_count + right.fraction_digit_count;
        let buffer_len = self.limbs.len() + right.limbs.len();
        let zero_limb_count = self.count_fraction_limbs() + right.count_fraction_limbs()
            - digit_count.div_ceil(LIMB_DIGIT_COUNT);
        let products = WideDecimals::compute_tiles(
            self.signed_scales.len().max(right.signed_scales.len()),
            digit_count,
            (buffer_len, buffer_len - zero_limb_count),
            #[inline(always)]
            |tile_index, products| {
                products.fill(ZERO_TILE);
                for (left_index, left) in self.limbs.iter().enumerate() {
                    let left = std::slice::from_ref(get_tile(left, tile_index));
                    for (right_index, right) in right.limbs.iter().enumerate() {
                        let sums = &mut products[left_index + right_index..];
                        add_product(sums, left, get_tile(right, tile_index));
                    }
                }
                propagate_carries(products);
                let left = get_tile(&self.signed_scales, tile_index);
                let right = get_tile(&right.signed_scales, tile_index);
                build_tile(|lane| {
                    (left[lane].abs() + right[lane].abs()).copysign(left[lane] * right[lane])
                })
            },
        );
        WideDecimals {
            max_scale: self.max_scale + right.max_scale,
            ..products
        }
    }
}

/// Two operands, each with the index of its lowest limb among their common limbs.
struct Alignment<'a> {
    operands: [(&'a WideDecimals, usize); 2],
    limb_count: usize,
}

impl<'a> Alignment<'a> {
    fn new(left: &'a WideDecimals, right: &'a WideDecimals) -> Alignment<'a> {
        let fraction_limb_count = (left.count_fraction_limbs()).max(right.count_fraction_limbs());
        let operands =
            [left, right].map(|side| (side, fraction_limb_count - side.count_fraction_limbs()));
        let [left_end, right_end] = operands.map(|(side, start)| start + side.limbs.len());
        Alignment {
            operands,
            limb_count: left_end.max(right_end),
        }
    }

    /// Stores `left + right_sign * right` in `sums`, without carries. Returns the most significant
    /// nonzero limb of each row, which has the sign of the sum.
    #[inline(always)]
    fn add_signed_limbs(&self, tile_index: usize, right_sign: f64, sums: &mut [Tile]) -> Lanes {
        let [(left, left_start), (right, right_start)] = self.operands;
        let left_signs = get_tile(&left.signed_scales, tile_index);
        let right_signs = get_tile(&right.signed_scales, tile_index);
        let mut leading_limbs = ZERO_LANES;
        for (index, sums) in sums.iter_mut().enumerate() {
            let left = left.get_limb_tile(index.wrapping_sub(left_start), tile_index);
            let right = right.get_limb_tile(index.wrapping_sub(right_start), tile_index);
            visit_lanes(|lane| {
                let sum = (right[lane].copysign(right_signs[lane]))
                    .mul_add(right_sign, left[lane].copysign(left_signs[lane]));
                leading_limbs[lane] = if sum == 0.0 { leading_limbs[lane] } else { sum };
                sums[lane] = sum;
            });
        }
        leading_limbs
    }
}
