//! Conversions between [`WideDecimals`] and scaled integers, datums and floats.

use lakeshared_columnar::{Bitmap, Bounds, DatumList, MAX_SCALE};
use lakeshared_pgformat::numeric::{self as format, NumericSign, encode_numeric, encode_scaled};
use lakeshared_pgformat::varlena::append_long;

use super::double_double::{DOUBLE_ERROR, DoubleDouble, DoubleTile};
use super::limbs::{
    BASE, INVERSE_BASE, LIMB_DIGIT_COUNT, Lanes, TILE_ROW_COUNT, Tile, ZERO_LANES, ZERO_TILE,
    add_product, build_tile, divide_floor, propagate_carries, visit_lanes,
};
use super::{
    Decimal128, MAX_DIGIT_COUNT, WideDecimals, collect_tiles, count_tiles, get_lane, get_tile,
};
use crate::Result;
use crate::error::create_invalid_data_error;
use crate::function::create_datum_vector;
use crate::kernels::{
    FLOAT_POWERS_OF_TEN, MAX_FLOAT_INTEGER, build_mask, convert_from_float, convert_to_float,
    fill_masked, intersect_validity,
};
use crate::numeric::Numeric;
use crate::value::get_payload;
use crate::vector::Vector;

/// The units of the base-10000 digits in a limb.
const DIGIT_UNITS: [f64; 3] = [1.0, 1e4, 1e8];

impl WideDecimals {
    /// `vector` has the `Scaled` interpretation. A single row gives a constant.
    pub fn from_scaled(vector: &Vector) -> WideDecimals {
        let scale = usize::from(vector.get_scale().unwrap_or(0));
        let constant = [vector.values.first().copied().unwrap_or(0); TILE_ROW_COUNT];
        let (values, display_scale, display_scales) = match vector.display_scales.as_deref() {
            None if vector.bounds.get_span() == 0 || vector.values.len() == 1 => {
                (&constant[..], scale, None)
            }
            Some(&[display_scale]) => (&constant[..], display_scale as usize, None),
            display_scales => (&vector.values[..], scale, display_scales),
        };
        let padding = scale.next_multiple_of(LIMB_DIGIT_COUNT) - scale;
        let max_magnitude = vector.bounds.get_magnitude();
        let limb_count = (max_magnitude.max(1).ilog10() as usize + padding) / LIMB_DIGIT_COUNT + 1;
        let factor = FLOAT_POWERS_OF_TEN[padding];
        let is_small = max_magnitude <= MAX_FLOAT_INTEGER / 4 && limb_count <= 2;
        let limb_count = if is_small { 2 } else { 3 };
        let results = WideDecimals::compute_tiles(
            count_tiles(values.len()),
            scale,
            (limb_count, limb_count),
            #[inline(always)]
            |tile_index, limbs| {
                let mut padded_tile = None;
                let integers = get_integer_tile(values, tile_index, &mut padded_tile);
                if is_small {
                    split_mantissas(|lane| convert_to_float(integers[lane]), padding, limbs);
                } else {
                    limbs.fill(ZERO_TILE);
                    add_product(
                        limbs,
                        &split_magnitudes(integers),
                        &[factor; TILE_ROW_COUNT],
                    );
                    propagate_carries(limbs);
                }
                let add_sign =
                    |scale: f64, lane: usize| scale.copysign(f64::from_bits(integers[lane] as u64));
                match display_scales {
                    None => build_tile(|lane| add_sign(display_scale as f64, lane)),
                    Some(scales) => {
                        let mut padded_tile = None;
                        let scales = get_integer_tile(scales, tile_index, &mut padded_tile);
                        build_tile(|lane| add_sign(convert_to_float(scales[lane]), lane))
                    }
                }
            },
        );
        WideDecimals {
            validity: vector.validity.clone(),
            ..results
        }
    }

    pub(super) fn from_datums(vector: &Vector, active: &Bitmap) -> Result<WideDecimals> {
        let mut results = WideDecimals::create_zeros(active.len(), vector.validity.clone());
        for row in vector.get_valid_rows(active).iter_ones() {
            let payload = get_payload(vector.get_value(row))?;
            if !results.try_set_payload(row, &payload) {
                (results.overflows).insert(row, Numeric::from_value(vector.get_value(row))?);
            }
        }
        Ok(results)
    }

    /// `constant` has a single row, which is a datum.
    pub fn from_constant(constant: &Vector, active: &Bitmap) -> Result<WideDecimals> {
        let tile_rows = Bitmap::new(TILE_ROW_COUNT, true);
        let tile = WideDecimals::from_datums(&constant.repeat(TILE_ROW_COUNT), &tile_rows)?;
        if tile.validity.is_none() && tile.overflows.is_empty() {
            return Ok(tile);
        }
        WideDecimals::from_datums(&constant.repeat(active.len()), active)
    }

    /// The result is `Scaled` if the active rows fit that.
    pub fn to_vector(&self, active: &Bitmap) -> Result<Vector> {
        let rows = intersect_validity(active, self.validity.as_ref());
        if let Some(vector) = self.to_scaled(&rows) {
            return Ok(vector);
        }
        let (mut datums, mut digits) = (DatumList::default(), vec![[0; 3]; self.limbs.len()]);
        let weight = 3 * (self.limbs.len() as i32 - self.count_fraction_limbs() as i32) - 1;
        for row in rows.iter_ones() {
            if let Some(value) = self.overflows.get(&row) {
                datums.push(&value.to_datum()?);
                continue;
            }
            for (digits, limb) in digits.iter_mut().zip(self.list_limbs(row).rev()) {
                let (high, low) = (limb as u64 / 10_000, limb as u64 % 10_000);
                *digits = [(high / 10_000) as u16, (high % 10_000) as u16, low as u16];
            }
            let signed_scale = get_lane(&self.signed_scales, row);
            let sign = match signed_scale.is_sign_negative() {
                true => NumericSign::Negative,
                false => NumericSign::Positive,
            };
            let payload = encode_numeric(
                sign,
                weight,
                signed_scale.abs() as u16,
                digits.as_flattened(),
            )
            .map_err(create_invalid_data_error)?;
            datums.push_with(|bytes| append_long(bytes, &payload));
        }
        Ok(create_datum_vector(datums, &rows))
    }

    /// Returns `None` unless the active rows fit 64 bits at one scale.
    pub(super) fn to_scaled(&self, active: &Bitmap) -> Option<Vector> {
        let rows = &intersect_validity(active, self.validity.as_ref());
        let Some(first_row) = rows.iter_ones().next() else {
            let zeros = Vector::from_words(vec![0; rows.len()], self.validity.clone());
            return Some(zeros.into_scaled(0, None));
        };
        let mut scales = self.list_display_scales(rows.len());
        let first_scale = scales[first_row];
        fill_masked(&mut scales, rows, false, first_scale);
        let scale_bounds = Bounds::from_values(&scales);
        let scale = Some(scale_bounds.max as usize).filter(|&scale| scale <= MAX_SCALE.into())?;
        let limit = 9.2e18 / FLOAT_POWERS_OF_TEN[scale];
        let mut large_rows = build_mask(&self.estimate_rows(rows.len()), move |estimate| {
            estimate.is_nan() | (estimate.abs() > limit)
        });
        large_rows.intersect(rows);
        if large_rows.has_ones() {
            return None;
        }
        let mut values = self.compute_wrapped_mantissas(scale, rows.len());
        let first_value = values[first_row];
        fill_masked(&mut values, rows, false, first_value);
        let display_scales = (scale_bounds.get_span() > 0).then_some(scales);
        let vector = Vector::from_words(values, self.validity.clone());
        Some(vector.into_scaled(scale as u16, display_scales))
    }

    pub(crate) fn list_display_scales(&self, row_count: usize) -> Vec<i64> {
        collect_tiles(
            row_count,
            #[inline(always)]
            |tile_index| {
                let signed_scales = get_tile(&self.signed_scales, tile_index);
                build_tile(|lane| convert_from_float(signed_scales[lane].abs()))
            },
        )
    }

    /// Returns the values times `10^scale`, modulo 2^64, for the rows in which that is an integer.
    fn compute_wrapped_mantissas(&self, scale: usize, row_count: usize) -> Vec<i64> {
        let min_exponent = scale as i32 - (self.count_fraction_limbs() * LIMB_DIGIT_COUNT) as i32;
        collect_tiles(
            row_count,
            #[inline(always)]
            |tile_index| {
                let mut sums = [0_i64; TILE_ROW_COUNT];
                for (limb, exponent) in
                    (self.limbs.iter()).zip((min_exponent..).step_by(LIMB_DIGIT_COUNT))
                {
                    let limb = get_tile(limb, tile_index);
                    let factor = 10_i64.wrapping_pow(exponent.max(0) as u32);
                    let reciprocal = 1.0 / FLOAT_POWERS_OF_TEN[(-exponent).clamp(0, 20) as usize];
                    visit_lanes(|lane| {
                        let term = convert_from_float(limb[lane] * reciprocal).wrapping_mul(factor);
                        sums[lane] = sums[lane].wrapping_add(term);
                    });
                }
                let signed_scales = get_tile(&self.signed_scales, tile_index);
                build_tile(|lane| {
                    let sign_mask = signed_scales[lane].to_bits() as i64 >> 63;
                    (sums[lane] ^ sign_mask).wrapping_sub(sign_mask)
                })
            },
        )
    }

    /// Returns each value with a relative error below 2^-48, or NaN for an overflowed row.
    pub fn estimate_rows(&self, row_count: usize) -> Vec<f64> {
        let factor = BASE.powi(-(self.count_fraction_limbs() as i32));
        self.collect_floats(
            row_count,
            #[inline(always)]
            |tile_index| {
                let mut sums = ZERO_LANES;
                for limb in self.limbs.iter().rev() {
                    let limb = get_tile(limb, tile_index);
                    visit_lanes(|lane| sums[lane] = sums[lane].mul_add(BASE, limb[lane]));
                }
                build_tile(|lane| sums[lane] * factor)
            },
        )
    }

    /// Returns the nearest `f64` of each row, from arithmetic in twice its precision, or NaN if that
    /// does not decide the rounding.
    pub fn list_nearest_floats(&self, row_count: usize) -> Vec<f64> {
        self.collect_floats(
            row_count,
            #[inline(always)]
            |tile_index| {
                let values = self.load_doubles(tile_index);
                build_tile(|lane| {
                    let DoubleDouble { high, low } = values.get_lane(lane);
                    let min = high + high.mul_add(-DOUBLE_ERROR, low);
                    let max = high + high.mul_add(DOUBLE_ERROR, low);
                    if min == max { min } else { f64::NAN }
                })
            },
        )
    }

    #[inline(always)]
    pub(super) fn load_doubles(&self, tile_index: usize) -> DoubleTile {
        let mut values = DoubleTile::from_fn(|_| 0.0.into());
        for limb in self.limbs.iter().rev() {
            let limb = get_tile(limb, tile_index);
            values.update_lanes(
                #[inline(always)]
                |lane, DoubleDouble { high, low }| {
                    let product = high * BASE;
                    let rest = high.mul_add(BASE, -product) + low.mul_add(BASE, limb[lane]);
                    DoubleDouble::from_sum(product, rest)
                },
            );
        }
        let mut divisor = DoubleDouble::from(1.0);
        for _ in 0..self.count_fraction_limbs() {
            divisor = divisor.multiply(BASE);
        }
        let (factor, signs) = (divisor.invert(), get_tile(&self.signed_scales, tile_index));
        values.update_lanes(
            #[inline(always)]
            |lane, integer| {
                let (value, sign) = (integer.multiply(factor), 1_f64.copysign(signs[lane]));
                DoubleDouble {
                    high: value.high * sign,
                    low: value.low * sign,
                }
            },
        );
        values
    }

    #[inline(always)]
    fn collect_floats(
        &self,
        row_count: usize,
        compute_magnitudes: impl Fn(usize) -> Lanes,
    ) -> Vec<f64> {
        if !self.is_within_limits() {
            return vec![f64::NAN; row_count];
        }
        let mut floats = collect_tiles(
            row_count,
            #[inline(always)]
            |tile_index| {
                let magnitudes = compute_magnitudes(tile_index);
                let signed_scales = get_tile(&self.signed_scales, tile_index);
                // The addition turns -0 into 0.
                build_tile(|lane| magnitudes[lane].copysign(signed_scales[lane]) + 0.0)
            },
        );
        (self.overflows.keys()).for_each(|&row| floats[row] = f64::NAN);
        floats
    }

    /// Returns `None` for a row that needs [`WideDecimals::get_numeric`].
    #[inline]
    pub fn get_value(&self, row: usize) -> Option<Decimal128> {
        if self.overflows.contains_key(&row) {
            return None;
        }
        let (limbs, scale) = self.list_signed_limbs(row);
        Decimal128::from_limbs(limbs, self.count_fraction_limbs(), scale)
    }

    pub fn get_numeric(&self, row: usize) -> Numeric {
        let compose_limbs = || {
            let (limbs, scale) = self.list_signed_limbs(row);
            compose_numeric(limbs, self.count_fraction_limbs(), scale)
        };
        (self.overflows.get(&row).cloned()).unwrap_or_else(compose_limbs)
    }

    /// `row` is zero, and `self` is not a constant.
    pub(super) fn set_numeric(&mut self, row: usize, value: Numeric) {
        let is_stored = match value.to_decimal128() {
            Some(Decimal128 { mantissa, scale }) => {
                self.try_set_payload(row, &encode_scaled(mantissa, scale.into()))
            }
            None => (value.to_datum()).is_ok_and(|datum| self.try_set_payload(row, &datum[4..])),
        };
        if !is_stored {
            self.overflows.insert(row, value);
        }
    }

    /// Like `set_numeric`. Returns false if `payload` does not fit the limbs or is malformed.
    #[inline(always)]
    fn try_set_payload(&mut self, row: usize, payload: &[u8]) -> bool {
        let Ok(stored) = format::Numeric::parse(payload) else {
            return false;
        };
        let (scale, weight) = (
            usize::from(stored.display_scale),
            isize::from(stored.weight),
        );
        if !stored.is_finite() || scale > MAX_DIGIT_COUNT || 4 * weight >= MAX_DIGIT_COUNT as isize
        {
            return false;
        }
        if scale > self.fraction_digit_count {
            self.extend_fraction(scale);
        }
        let digit_count = (3 * self.count_fraction_limbs()).saturating_add_signed(weight + 1);
        if digit_count > 3 * self.limbs.len() {
            self.extend_limbs(digit_count.div_ceil(3));
        }
        for (index, digit) in (0..digit_count).rev().zip(stored.list_digits()) {
            self.limbs[index / 3].as_flattened_mut()[row] +=
                f64::from(digit) * DIGIT_UNITS[index % 3];
        }
        self.signed_scales.as_flattened_mut()[row] = match stored.sign {
            NumericSign::Negative => -(scale as f64),
            _ => scale as f64,
        };
        true
    }

    #[inline(always)]
    fn list_limbs(&self, row: usize) -> impl LimbIterator {
        (self.limbs.iter()).map(move |limb| convert_from_float(get_lane(limb, row)))
    }

    /// Also returns the display scale.
    #[inline(always)]
    fn list_signed_limbs(&self, row: usize) -> (impl LimbIterator, usize) {
        let signed_scale = get_lane(&self.signed_scales, row);
        let sign = signed_scale.to_bits() as i64 >> 63 | 1;
        (
            self.list_limbs(row).map(move |limb| limb * sign),
            signed_scale.abs() as u16 as usize,
        )
    }
}

/// The limbs of one number, least significant first. They can be negative and exceed the base.
pub trait LimbIterator: DoubleEndedIterator<Item = i64> + ExactSizeIterator + Clone {}

impl<T: DoubleEndedIterator<Item = i64> + ExactSizeIterator + Clone> LimbIterator for T {}

impl Decimal128 {
    /// The digits beyond the display scale `scale` are zero in each of `limbs`.
    #[inline(always)]
    pub(super) fn from_limbs(
        limbs: impl LimbIterator,
        fraction_limb_count: usize,
        scale: usize,
    ) -> Option<Decimal128> {
        let stored_scale = scale.min(fraction_limb_count * LIMB_DIGIT_COUNT);
        let zero_count = fraction_limb_count * LIMB_DIGIT_COUNT - stored_scale;
        let mut limbs = limbs.skip(zero_count / LIMB_DIGIT_COUNT);
        let get_power = |exponent: usize| format::POWERS_OF_TEN[exponent] as i64;
        let zero_count = zero_count % LIMB_DIGIT_COUNT;
        let lowest = limbs.next().unwrap_or(0) / get_power(zero_count);
        let append_limb = |sum: i128, digit_count: usize, limb: i64| {
            let sum = Decimal128 {
                mantissa: sum,
                scale: 0,
            };
            sum.get_mantissa_at(digit_count as u8)?
                .checked_add(limb.into())
        };
        let high = limbs.try_rfold(0, |sum, limb| append_limb(sum, LIMB_DIGIT_COUNT, limb))?;
        let mantissa = append_limb(high, LIMB_DIGIT_COUNT - zero_count, lowest)?;
        let mantissa =
            Decimal128::new(mantissa, stored_scale)?.get_mantissa_at(scale.try_into().ok()?)?;
        Decimal128::new(mantissa, scale)
    }
}

/// Like `Decimal128::from_limbs`, for any size.
pub fn compose_numeric(
    limbs: impl LimbIterator,
    fraction_limb_count: usize,
    scale: usize,
) -> Numeric {
    if let Some(value) = Decimal128::from_limbs(limbs.clone(), fraction_limb_count, scale) {
        return value.into();
    }
    let mantissa = limbs.rfold(dashu_int::IBig::ZERO, |sum, limb| sum * BASE as i64 + limb);
    Numeric::from_scaled(mantissa, (fraction_limb_count * LIMB_DIGIT_COUNT) as u16)
        .round(scale as i32)
}

/// Returns one tile of `values`. The last one is padded with zeros in `padded_tile`.
#[inline(always)]
pub fn get_integer_tile<'a>(
    values: &'a [i64],
    tile_index: usize,
    padded_tile: &'a mut Option<[i64; TILE_ROW_COUNT]>,
) -> &'a [i64; TILE_ROW_COUNT] {
    let values = &values[tile_index * TILE_ROW_COUNT..];
    values.first_chunk().unwrap_or_else(|| {
        let tile = padded_tile.insert([0; TILE_ROW_COUNT]);
        tile[..values.len()].copy_from_slice(values);
        tile
    })
}

/// Stores the magnitude of each mantissa, up to 2^48, times `10^padding` in two `limbs`.
#[inline(always)]
pub fn split_mantissas(get_mantissa: impl Fn(usize) -> f64, padding: usize, limbs: &mut [Tile]) {
    let [lows, highs] = limbs.first_chunk_mut().expect("there are two limbs");
    let (factor, unit) = (
        FLOAT_POWERS_OF_TEN[padding],
        FLOAT_POWERS_OF_TEN[LIMB_DIGIT_COUNT - padding],
    );
    let reciprocal = 1.0 / unit;
    visit_lanes(|lane| {
        let magnitude = get_mantissa(lane).abs();
        highs[lane] = divide_floor(magnitude, reciprocal);
        lows[lane] = highs[lane].mul_add(-unit, magnitude) * factor;
    });
}

/// Returns the two limbs of each magnitude. The low one can be negative.
#[inline(always)]
fn split_magnitudes(integers: &[i64; TILE_ROW_COUNT]) -> [Tile; 2] {
    const SHIFT: u32 = 16;
    let mut limbs = [ZERO_TILE; 2];
    visit_lanes(|lane| {
        let magnitude = integers[lane].unsigned_abs();
        let estimate = convert_to_float((magnitude >> SHIFT) as i64) * f64::from(1 << SHIFT);
        let high = convert_from_float(estimate * INVERSE_BASE);
        let low = (magnitude as i64).wrapping_sub(high.wrapping_mul(BASE as i64));
        (limbs[0][lane], limbs[1][lane]) = (convert_to_float(low), convert_to_float(high));
    });
    limbs
}
