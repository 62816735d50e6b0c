//! Sums of [`WideDecimals`] for each group.

use lakeshared_columnar::Bitmap;

use super::conversion::compose_numeric;
use super::limbs::{BASE, TILE_ROW_COUNT, visit_lanes};
use super::{Decimal128, WideDecimals, get_tile};
use crate::kernels::{convert_from_float, run_vectorized};
use crate::numeric::Numeric;

/// The sum of this many limbs fits an `i64`.
const MAX_PENDING_ROW_COUNT: usize = 1 << 23;

/// One pass over the rows adds this many limbs, as one vector for each row.
const BLOCK_WIDTH: usize = 4;

/// Each limb is summed by itself, so a row needs no carry and no change of scale.
#[derive(Default)]
pub struct WideSums {
    /// `width` limbs for each group, least significant first.
    limbs: Vec<i64>,
    width: usize,
    fraction_limb_count: usize,
    /// The largest display scale among each group's inputs.
    scales: Vec<u16>,
    /// The rows since carries were last propagated.
    pending_row_count: usize,
}

impl WideSums {
    pub fn get_byte_size(&self) -> usize {
        self.limbs.capacity() * size_of::<i64>() + self.scales.capacity() * size_of::<u16>()
    }

    /// Adds `rows`, which are neither NULL nor overflowed. All `groups` are below `group_count`.
    pub fn add_rows(
        &mut self,
        values: &WideDecimals,
        groups: &[u32],
        group_count: usize,
        rows: &Bitmap,
    ) {
        if self.pending_row_count + rows.len() > MAX_PENDING_ROW_COUNT {
            self.propagate_carries();
        }
        self.pending_row_count += rows.len();
        let added_count = (values.count_fraction_limbs()).saturating_sub(self.fraction_limb_count);
        let start = self.fraction_limb_count + added_count - values.count_fraction_limbs();
        let end = start + values.limbs.len().next_multiple_of(BLOCK_WIDTH);
        self.add_limbs(added_count, end.max(self.width + added_count));
        self.limbs.resize(group_count * self.width, 0);
        self.scales.resize(group_count, 0);
        let (sums, group_scales, width) = (&mut self.limbs[..], &mut self.scales[..], self.width);
        run_vectorized(
            #[inline(always)]
            move || {
                let tiles = groups.chunks(TILE_ROW_COUNT).zip(rows.as_words());
                let (mut scales, mut addends) =
                    ([0; TILE_ROW_COUNT], [[0; BLOCK_WIDTH]; TILE_ROW_COUNT]);
                for (tile_index, (groups, &mask)) in tiles.enumerate() {
                    let convert = |value: f64, lane: usize| {
                        convert_from_float(value) & -((mask >> lane & 1) as i64)
                    };
                    let signed_scales = get_tile(&values.signed_scales, tile_index);
                    visit_lanes(|lane| {
                        scales[lane] = convert(signed_scales[lane].abs(), lane) as u16
                    });
                    for first_index in (0..values.limbs.len()).step_by(BLOCK_WIDTH) {
                        let limbs: [_; BLOCK_WIDTH] = std::array::from_fn(|index| {
                            values.get_limb_tile(first_index + index, tile_index)
                        });
                        visit_lanes(
                            #[inline(always)]
                            |lane| {
                                for (addend, limb) in addends[lane].iter_mut().zip(limbs) {
                                    *addend =
                                        convert(limb[lane].copysign(signed_scales[lane]), lane);
                                }
                            },
                        );
                        for ((&group, addends), &scale) in groups.iter().zip(&addends).zip(&scales)
                        {
                            let offset = group as usize * width + start + first_index;
                            let block: &mut [i64; BLOCK_WIDTH] = (&mut sums
                                [offset..offset + BLOCK_WIDTH])
                                .try_into()
                                .expect("the lengths are equal");
                            *block = std::array::from_fn(|index| block[index] + addends[index]);
                            if group_scales[group as usize] < scale {
                                std::hint::cold_path();
                                group_scales[group as usize] = scale;
                            }
                        }
                    }
                }
            },
        );
    }

    /// Returns `None` for a sum that needs [`WideSums::get_numeric`].
    #[inline]
    pub fn get_value(&self, group: usize) -> Option<Decimal128> {
        let Some((limbs, scale)) = self.get_group(group) else {
            return Some(Decimal128::default());
        };
        Decimal128::from_limbs(limbs.iter().copied(), self.fraction_limb_count, scale)
    }

    pub fn get_numeric(&self, group: usize) -> Numeric {
        let (limbs, scale) = self.get_group(group).unwrap_or_default();
        compose_numeric(limbs.iter().copied(), self.fraction_limb_count, scale)
    }

    #[inline]
    fn get_group(&self, group: usize) -> Option<(&[i64], usize)> {
        let scale = *self.scales.get(group)?;
        Some((
            &self.limbs[group * self.width..][..self.width],
            scale.into(),
        ))
    }

    /// Widens each group to `width` limbs, of which the lowest `fraction_limb_count` are new.
    fn add_limbs(&mut self, fraction_limb_count: usize, width: usize) {
        if width == self.width {
            return;
        }
        let mut limbs = vec![0; self.scales.len() * width];
        for (target, source) in (limbs.chunks_mut(width)).zip(self.limbs.chunks(self.width.max(1)))
        {
            target[fraction_limb_count..][..source.len()].copy_from_slice(source);
        }
        (self.limbs, self.width) = (limbs, width);
        self.fraction_limb_count += fraction_limb_count;
    }

    fn propagate_carries(&mut self) {
        let mut groups = self.limbs.chunks(self.width.max(1));
        if groups.any(|limbs| limbs[limbs.len() - 1].abs() >= BASE as i64) {
            self.add_limbs(0, self.width + 1);
        }
        for limbs in self.limbs.chunks_mut(self.width.max(1)) {
            for index in 1..limbs.len() {
                limbs[index] += limbs[index - 1] / BASE as i64;
                limbs[index - 1] %= BASE as i64;
            }
        }
        self.pending_row_count = 0;
    }
}
