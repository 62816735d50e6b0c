//! Exact `numeric` arithmetic on vectors of 64-bit mantissas, or of limbs of 12 digits.
//!
//! Each row has its own display scale. Only a row that is not finite, or has more than about 100
//! digits on one side of the point, uses [`Numeric`].

mod arithmetic;
mod constant_divisors;
mod conversion;
mod division;
mod double_double;
mod elementary;
mod floats;
mod layout;
mod limbs;
mod narrow_division;
mod sums;
#[cfg(test)]
mod tests;
mod value;

use std::collections::BTreeMap;
use std::rc::Rc;

use lakeshared_columnar::Bitmap;

pub use self::constant_divisors::ConstantDivisors;
pub use self::elementary::ElementaryFunction;
pub use self::layout::LimbLayout;
use self::limbs::{LIMB_DIGIT_COUNT, Lanes, TILE_ROW_COUNT, Tile, ZERO_TILE, find_maximum};
pub(crate) use self::narrow_division::divide_narrow;
pub use self::sums::WideSums;
pub use self::value::Decimal128;
use crate::Result;
use crate::kernels::{
    blend_values, fill_masked, gather_values, intersect_validity, run_vectorized,
};
use crate::numeric::Numeric;
use crate::vector::Vector;

/// The limit on each side of the point. With it, all limbs as one integer fit the range of `f64`.
const MAX_LIMB_COUNT: usize = 10;
const MAX_DIGIT_COUNT: usize = MAX_LIMB_COUNT * LIMB_DIGIT_COUNT;

/// The values of a `numeric` expression. Those of inactive rows are unspecified.
#[derive(Clone, Debug)]
pub enum Decimals {
    /// A vector with the `Scaled` interpretation.
    Narrow(Rc<Vector>),
    Wide(WideDecimals),
}

/// Fixed-point numbers whose limbs are aligned at the point, whatever their display scales.
///
/// A constant has one tile of equal rows, which stands for any number of rows.
#[derive(Clone, Debug)]
pub struct WideDecimals {
    /// The magnitudes, least significant limb first. There is at least one.
    limbs: Vec<Vec<Tile>>,
    /// The display scale of each row, with the sign of its value. Zero can have either sign.
    signed_scales: Vec<Tile>,
    /// At least the display scale of each active row.
    max_scale: usize,
    /// Later digits are zero in each active row. This determines the limbs after the point.
    fraction_digit_count: usize,
    /// The rows that do not fit the limbs.
    overflows: BTreeMap<usize, Numeric>,
    pub validity: Option<Bitmap>,
}

impl Decimals {
    pub fn from_vector(vector: Rc<Vector>, active: &Bitmap) -> Result<Decimals> {
        if vector.get_scale().is_some() {
            return Ok(Decimals::Narrow(vector));
        }
        WideDecimals::from_datums(&vector, active).map(Decimals::Wide)
    }

    pub fn get_validity(&self) -> Option<&Bitmap> {
        match self {
            Decimals::Narrow(vector) => vector.validity.as_ref(),
            Decimals::Wide(wide) => wide.validity.as_ref(),
        }
    }

    pub fn gather(&self, rows: &[u32]) -> Decimals {
        match self {
            Decimals::Narrow(vector) => Decimals::Narrow(Rc::new(vector.gather(rows))),
            Decimals::Wide(wide) => Decimals::Wide(wide.gather(rows)),
        }
    }

    pub fn into_wide(self) -> WideDecimals {
        match self {
            Decimals::Narrow(vector) => WideDecimals::from_scaled(&vector),
            Decimals::Wide(wide) => wide,
        }
    }

    pub fn into_vector(self, active: &Bitmap) -> Result<Rc<Vector>> {
        match self {
            Decimals::Narrow(vector) => Ok(vector),
            Decimals::Wide(wide) => wide.to_vector(active).map(Rc::new),
        }
    }
}

impl WideDecimals {
    pub fn create_zeros(row_count: usize, validity: Option<Bitmap>) -> WideDecimals {
        let tiles = vec![ZERO_TILE; count_tiles(row_count)];
        WideDecimals {
            limbs: vec![tiles.clone()],
            signed_scales: tiles,
            max_scale: 0,
            fraction_digit_count: 0,
            overflows: BTreeMap::new(),
            validity,
        }
    }

    /// Computes each active and valid row by itself.
    pub fn compute_rows(
        active: &Bitmap,
        validity: Option<Bitmap>,
        compute_row: impl Fn(usize) -> Result<Numeric>,
    ) -> Result<WideDecimals> {
        let rows = intersect_validity(active, validity.as_ref());
        let mut results = WideDecimals::create_zeros(active.len(), validity);
        for row in rows.iter_ones() {
            results.set_numeric(row, compute_row(row)?);
        }
        Ok(results)
    }

    pub fn gather(&self, rows: &[u32]) -> WideDecimals {
        let mut indexes = rows.to_vec();
        indexes.resize(count_tiles(rows.len()) * TILE_ROW_COUNT, 0);
        if self.signed_scales.len() == 1 {
            (indexes.iter_mut()).for_each(|index| *index %= TILE_ROW_COUNT as u32);
        }
        let gather_tiles =
            |tiles: &Vec<Tile>| split_into_tiles(gather_values(tiles.as_flattened(), &indexes));
        let find_overflow = |(index, &row): (usize, &u32)| {
            Some((index, self.overflows.get(&(row as usize))?.clone()))
        };
        WideDecimals {
            limbs: self.limbs.iter().map(gather_tiles).collect(),
            signed_scales: gather_tiles(&self.signed_scales),
            max_scale: self.max_scale,
            fraction_digit_count: self.fraction_digit_count,
            overflows: match self.overflows.is_empty() {
                true => BTreeMap::new(),
                false => rows.iter().enumerate().filter_map(find_overflow).collect(),
            },
            validity: self.validity.as_ref().map(|validity| validity.gather(rows)),
        }
    }

    pub fn into_narrowest(self, active: &Bitmap) -> Decimals {
        match self.to_scaled(active) {
            Some(vector) => Decimals::Narrow(Rc::new(vector)),
            None => Decimals::Wide(self),
        }
    }

    /// Copies the values of `rows` from `source`, without their validity.
    pub fn copy_rows(&mut self, mut source: WideDecimals, rows: &Bitmap) {
        self.max_scale = self.max_scale.max(source.max_scale);
        self.extend_fraction(source.fraction_digit_count);
        source.extend_fraction(self.fraction_digit_count);
        self.extend_limbs(source.limbs.len());
        let mut sources = [source.signed_scales].into_iter().chain(source.limbs);
        let row_count = rows.len();
        for tiles in [&mut self.signed_scales].into_iter().chain(&mut self.limbs) {
            let values = expand_tiles(tiles, row_count);
            match sources.next() {
                Some(mut tiles) => blend_values(values, expand_tiles(&mut tiles, row_count), rows),
                None => fill_masked(values, rows, true, 0.0),
            }
        }
        self.overflows.retain(|&row, _| !rows.get(row));
        let overflows = source.overflows.into_iter();
        (self.overflows).extend(overflows.filter(|&(row, _)| rows.get(row)));
    }

    /// Returns those of `rows` that only [`WideDecimals::get_numeric`] can read.
    pub fn list_overflowed_rows(&self, rows: &Bitmap) -> impl Iterator<Item = usize> {
        self.overflows.keys().copied().filter(|&row| rows.get(row))
    }

    /// Calls `compute_tile` with each tile's index and `buffer_len` limbs of unspecified content. It
    /// leaves the magnitudes in the last `limb_count` of them, and returns the signed scales.
    #[inline(always)]
    fn compute_tiles(
        tile_count: usize,
        max_scale: usize,
        (buffer_len, limb_count): (usize, usize),
        mut compute_tile: impl FnMut(usize, &mut [Tile]) -> Lanes,
    ) -> WideDecimals {
        let mut limbs = vec![Vec::with_capacity(tile_count)];
        let mut signed_scales = Vec::with_capacity(tile_count);
        let mut buffer = vec![ZERO_TILE; buffer_len];
        run_vectorized(
            #[inline(always)]
            || {
                for tile_index in 0..tile_count {
                    signed_scales.push(*compute_tile(tile_index, &mut buffer));
                    let results = &buffer[buffer_len - limb_count..];
                    // A high limb is stored only if some row needs it.
                    for (index, tile) in results.iter().enumerate().skip(limbs.len()) {
                        if find_maximum(tile) > 0.0 {
                            limbs.resize_with(index + 1, || {
                                let mut tiles = Vec::with_capacity(tile_count);
                                tiles.resize(tile_index, ZERO_TILE);
                                tiles
                            });
                        }
                    }
                    for (limb, tile) in limbs.iter_mut().zip(results) {
                        limb.extend_from_slice(std::slice::from_ref(tile));
                    }
                }
            },
        );
        WideDecimals {
            limbs,
            signed_scales,
            max_scale,
            fraction_digit_count: max_scale,
            overflows: BTreeMap::new(),
            validity: None,
        }
    }

    /// Copies the limbs of one tile to `buffer[start..]`, and clears the rest of `buffer`.
    #[inline(always)]
    fn load_limbs(&self, tile_index: usize, buffer: &mut [Tile], start: usize) {
        for (index, tile) in buffer.iter_mut().enumerate() {
            *tile = *self.get_limb_tile(index.wrapping_sub(start), tile_index);
        }
    }

    /// A limb that is not stored is zero.
    #[inline(always)]
    fn get_limb_tile(&self, limb_index: usize, tile_index: usize) -> &Tile {
        match self.limbs.get(limb_index) {
            Some(limb) => get_tile(limb, tile_index),
            None => &ZERO_TILE,
        }
    }

    #[inline(always)]
    fn count_fraction_limbs(&self) -> usize {
        self.fraction_digit_count.div_ceil(LIMB_DIGIT_COUNT)
    }

    /// Tells whether arithmetic on the limbs stays within the range of `f64`.
    fn is_within_limits(&self) -> bool {
        self.max_scale <= MAX_DIGIT_COUNT
            && self.limbs.len() <= self.count_fraction_limbs() + MAX_LIMB_COUNT
    }

    fn extend_fraction(&mut self, scale: usize) {
        let old_count = self.count_fraction_limbs();
        self.max_scale = self.max_scale.max(scale);
        self.fraction_digit_count = self.fraction_digit_count.max(scale);
        for _ in old_count..self.count_fraction_limbs() {
            let mut tiles = Vec::with_capacity(self.signed_scales.capacity());
            tiles.resize(self.signed_scales.len(), ZERO_TILE);
            self.limbs.insert(0, tiles);
        }
    }

    fn extend_limbs(&mut self, limb_count: usize) {
        for _ in self.limbs.len()..limb_count {
            self.limbs.push(vec![ZERO_TILE; self.signed_scales.len()]);
        }
    }
}

fn count_tiles(row_count: usize) -> usize {
    row_count.div_ceil(TILE_ROW_COUNT).max(1)
}

/// Pads `values` with zeros.
fn split_into_tiles(mut values: Vec<f64>) -> Vec<Tile> {
    values.resize(count_tiles(values.len()) * TILE_ROW_COUNT, 0.0);
    values.as_chunks().0.to_vec()
}

/// Repeats the tile of a constant, and returns the values of `row_count` rows.
fn expand_tiles(tiles: &mut Vec<Tile>, row_count: usize) -> &mut [f64] {
    tiles.resize(count_tiles(row_count), tiles[0]);
    &mut tiles.as_flattened_mut()[..row_count]
}

#[inline(always)]
fn get_tile(tiles: &[Tile], tile_index: usize) -> &Tile {
    &tiles[tile_index.min(tiles.len() - 1)]
}

#[inline(always)]
fn get_lane(tiles: &[Tile], row: usize) -> f64 {
    get_tile(tiles, row / TILE_ROW_COUNT)[row % TILE_ROW_COUNT]
}

/// Returns the first `row_count` values of the tiles that `compute_tile` returns for each index.
#[inline(always)]
fn collect_tiles<T: Copy>(
    row_count: usize,
    mut compute_tile: impl FnMut(usize) -> Lanes<T>,
) -> Vec<T> {
    let mut values = Vec::with_capacity(count_tiles(row_count) * TILE_ROW_COUNT);
    run_vectorized(
        #[inline(always)]
        || {
            for tile_index in 0..count_tiles(row_count) {
                values.extend_from_slice(&*compute_tile(tile_index));
            }
        },
    );
    values.truncate(row_count);
    values
}
