//! The limbs of [`WideDecimals`] as integer vectors, for hash keys and for sums.

use lakeshared_columnar::{Bitmap, Bounds};

use super::conversion::compose_numeric;
use super::limbs::{BASE, Tile, build_tile};
use super::{WideDecimals, collect_tiles, expand_tiles, get_tile};
use crate::kernels::{convert_from_float, fill_masked, run_vectorized};
use crate::numeric::Numeric;
use crate::vector::Vector;

const LIMB_BITS: usize = 40;

/// The number of limbs on each side of the point, which is common to many vectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LimbLayout {
    pub integer_limb_count: usize,
    pub fraction_limb_count: usize,
}

impl LimbLayout {
    pub const fn count_limbs(self) -> usize {
        self.integer_limb_count + self.fraction_limb_count
    }

    /// Returns each signed limb, least significant first, with zero in the NULL rows, or `None` for a
    /// limb that is not stored. The first limb after the point always exists and has the display scales,
    /// which are zero in the NULL rows too.
    /// Fails unless the active rows of `values` fit the layout.
    pub fn split_limbs(
        self,
        mut values: WideDecimals,
        active: &Bitmap,
    ) -> Option<Vec<Option<Vector>>> {
        values.extend_fraction(1);
        values.extend_limbs(values.count_fraction_limbs());
        if !values.is_within_limits()
            || { self }.extend_to(&values)
            || values.list_overflowed_rows(active).count() > 0
        {
            return None;
        }
        let mut vectors = vec![None; self.fraction_limb_count - values.count_fraction_limbs()];
        let end = vectors.len() + values.limbs.len();
        let signs = expand_tiles(&mut values.signed_scales, active.len());
        if let Some(validity) = &values.validity {
            fill_masked(signs, validity, false, 0.0);
        }
        for limb in values.limbs {
            let mut integers = convert_in_place(limb, signs.iter().copied());
            if let Some(validity) = &values.validity {
                fill_masked(&mut integers, validity, false, 0);
            }
            let bounds = match vectors.len() + 1 == end {
                true => Bounds::from_values(&integers),
                false => Bounds::new(-BASE as i64, BASE as i64),
            };
            vectors.push(Some(
                Vector::from_bounded_words(integers, bounds, None).into_scaled(0, None),
            ));
        }
        vectors[self.fraction_limb_count - 1]
            .as_mut()?
            .display_scales = Some(convert_in_place(
            values.signed_scales,
            (0..active.len()).map(|_| 1.0),
        ));
        vectors.resize(self.count_limbs(), None);
        Some(vectors)
    }

    /// Returns the sum of some rows, from the sums of their `split_limbs` and their largest scale.
    pub fn compose_sum(self, limb_sums: &[i64], display_scale: usize) -> Numeric {
        compose_numeric(
            limb_sums.iter().copied(),
            self.fraction_limb_count,
            display_scale,
        )
    }

    /// Makes room for `values`, and tells whether that changed the layout.
    pub fn extend_to(&mut self, values: &WideDecimals) -> bool {
        let (old_layout, fraction_limb_count) = (*self, values.count_fraction_limbs());
        let integer_limb_count = values.limbs.len().saturating_sub(fraction_limb_count);
        self.integer_limb_count = self.integer_limb_count.max(integer_limb_count);
        self.fraction_limb_count = self.fraction_limb_count.max(fraction_limb_count);
        *self != old_layout
    }

    /// Returns columns with the bits of the limbs and of the sign. Rows with equal words have equal
    /// values. `values` fits the layout and has no overflowed row.
    pub fn pack_limbs(self, values: &WideDecimals, row_count: usize) -> Vec<Vec<i64>> {
        let start = self.fraction_limb_count - values.count_fraction_limbs();
        let last_index = self.count_limbs() * LIMB_BITS / 64;
        let pack_column = |word_index: usize| {
            let sign_mask = i64::from(word_index == last_index) << 63;
            collect_tiles(
                row_count,
                #[inline(always)]
                |tile_index| {
                    let signs = get_tile(&values.signed_scales, tile_index);
                    let mut words = build_tile(|lane| signs[lane].to_bits() as i64 & sign_mask);
                    let first_bit = 64 * word_index;
                    for index in first_bit / LIMB_BITS..(first_bit + 64).div_ceil(LIMB_BITS) {
                        let limb = values.get_limb_tile(index.wrapping_sub(start), tile_index);
                        let left_shift = (index * LIMB_BITS).saturating_sub(first_bit);
                        let right_shift = first_bit.saturating_sub(index * LIMB_BITS);
                        for (word, &limb) in words.iter_mut().zip(limb) {
                            *word |= convert_from_float(limb) >> right_shift << left_shift;
                        }
                    }
                    words
                },
            )
        };
        (0..=last_index).map(pack_column).collect()
    }
}

/// Returns an integer for each of `signs`, in the memory of `tiles`, which is still in the cache.
fn convert_in_place(mut tiles: Vec<Tile>, signs: impl ExactSizeIterator<Item = f64>) -> Vec<i64> {
    let row_count = signs.len();
    let rows = expand_tiles(&mut tiles, row_count).iter_mut().zip(signs);
    run_vectorized(
        #[inline(always)]
        move || {
            for (value, sign) in rows {
                *value = f64::from_bits(convert_from_float(value.copysign(sign)) as u64);
            }
        },
    );
    let mut values = tiles.into_flattened();
    values.truncate(row_count);
    values
        .into_iter()
        .map(|value| value.to_bits() as i64)
        .collect()
}
