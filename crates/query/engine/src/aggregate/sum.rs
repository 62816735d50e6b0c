//! Exact sums of integers and numerics.
//!
//! A sum has four parts for each group. Nearly all rows go to a 64-bit *lane* without an overflow
//! check, because the vectors' bounds limit the lane's total. A lane moves to a 128-bit part before
//! it could overflow. Wide decimals have a part with a sum for each limb. Their overflowed rows go
//! to an arbitrary-precision part.

use std::ops::Range;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder};
use lakeshared_expression::decimal::{Decimal128, WideDecimals, WideSums};
use lakeshared_expression::kernels::sum_masked;
use lakeshared_expression::numeric::{Direction, Numeric};
use lakeshared_expression::vector::{Vector, build_column};
use lakeshared_plan::DataType;

use super::grouper::GroupIds;
use crate::Result;

const MAX_BLOCK_WIDTH: usize = 4;

/// A row count and several 64-bit sums for each group. Up to `MAX_BLOCK_WIDTH` of these lanes are
/// interleaved in one block, which one pass over the rows updates.
pub struct Lanes {
    /// The row count is lane 0.
    lane_count: usize,
    blocks: Vec<Vec<i64>>,
}

impl Lanes {
    pub const ROW_COUNT_LANE: usize = 0;

    pub fn new(sum_count: usize) -> Lanes {
        let lane_count = sum_count + 1;
        Lanes {
            lane_count,
            blocks: vec![Vec::new(); lane_count.div_ceil(MAX_BLOCK_WIDTH)],
        }
    }

    pub fn resize(&mut self, group_count: usize) {
        for index in 0..self.blocks.len() {
            let len = group_count * self.get_block_width(index);
            self.blocks[index].resize(len, 0);
        }
    }

    pub fn get_byte_size(&self) -> usize {
        self.blocks.iter().map(|block| block.capacity() * 8).sum()
    }

    #[inline]
    pub fn get(&self, lane: usize, group: usize) -> i64 {
        let index = lane / MAX_BLOCK_WIDTH;
        self.blocks[index][group * self.get_block_width(index) + lane % MAX_BLOCK_WIDTH]
    }

    pub fn copy_lane(&self, lane: usize, groups: Range<usize>) -> Vec<i64> {
        let (index, offset) = (lane / MAX_BLOCK_WIDTH, lane % MAX_BLOCK_WIDTH);
        let width = self.get_block_width(index);
        let block = &self.blocks[index][groups.start * width..groups.end * width];
        block
            .chunks_exact(width)
            .map(|lanes| lanes[offset])
            .collect()
    }

    /// Counts the `rows`, and adds `addends[i]` to lane `i + 1`. In `PerRow`, all other rows belong
    /// to the discard group.
    pub fn add_rows(&mut self, groups: &GroupIds, rows: &Bitmap, addends: &[&[i64]]) {
        let groups = match groups {
            GroupIds::PerRow(groups) => groups,
            &GroupIds::Single(group) => {
                let sums = addends
                    .iter()
                    .map(|values| sum_masked::<u64>(bytemuck::cast_slice(values), rows));
                for (lane, sum) in [rows.count_ones() as i64]
                    .into_iter()
                    .chain(sums)
                    .enumerate()
                {
                    *self.get_mut(lane, group as usize) += sum;
                }
                return;
            }
        };
        let (first_addends, other_addends) =
            addends.split_at(addends.len().min(MAX_BLOCK_WIDTH - 1));
        let (first_block, other_blocks) = self.blocks.split_first_mut().expect("lane 0 exists");
        match *first_addends {
            [] => add_to_block::<1, 0>(first_block, groups, []),
            [first] => add_to_block::<2, 1>(first_block, groups, [first]),
            [first, second] => add_to_block::<3, 2>(first_block, groups, [first, second]),
            [first, second, third, ..] => {
                add_to_block::<4, 3>(first_block, groups, [first, second, third])
            }
        }
        for (block, addends) in other_blocks
            .iter_mut()
            .zip(other_addends.chunks(MAX_BLOCK_WIDTH))
        {
            match *addends {
                [] => {}
                [first] => add_to_block::<1, 1>(block, groups, [first]),
                [first, second] => add_to_block::<2, 2>(block, groups, [first, second]),
                [first, second, third] => {
                    add_to_block::<3, 3>(block, groups, [first, second, third])
                }
                [first, second, third, fourth, ..] => {
                    add_to_block::<4, 4>(block, groups, [first, second, third, fourth])
                }
            }
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.blocks[0].len() / self.get_block_width(0)
    }

    #[inline]
    fn get_mut(&mut self, lane: usize, group: usize) -> &mut i64 {
        let index = lane / MAX_BLOCK_WIDTH;
        let width = self.get_block_width(index);
        &mut self.blocks[index][group * width + lane % MAX_BLOCK_WIDTH]
    }

    #[inline]
    fn get_block_width(&self, index: usize) -> usize {
        (self.lane_count - index * MAX_BLOCK_WIDTH).min(MAX_BLOCK_WIDTH)
    }
}

/// Adds `addends` to the last lanes of each row's group. If that leaves one lane, it counts rows.
#[inline(never)]
fn add_to_block<const WIDTH: usize, const ADDEND_COUNT: usize>(
    block: &mut [i64],
    groups: &[u32],
    addends: [&[i64]; ADDEND_COUNT],
) {
    let (block, _) = block.as_chunks_mut::<WIDTH>();
    let addends = addends.map(|values| &values[..groups.len()]);
    for row in 0..groups.len() {
        let mut increments = [1; WIDTH];
        for index in 0..ADDEND_COUNT {
            increments[WIDTH - ADDEND_COUNT + index] = addends[index][row];
        }
        for (lane, increment) in block[groups[row] as usize].iter_mut().zip(increments) {
            *lane = lane.wrapping_add(increment);
        }
    }
}

/// The parts of one sum beside its lane.
pub struct ExactSum {
    lane: usize,
    /// The scale of the lane and of `wide_sums`.
    scale: u16,
    /// A bound on the absolute value of the lane in any group.
    lane_magnitude: u64,
    /// These three are empty until they are needed, and can be shorter than the group count.
    wide_sums: Vec<i128>,
    decimal_sums: WideSums,
    numeric_sums: Vec<Option<Numeric>>,
    display_scales: DisplayScales,
}

/// A sum's display scale is the largest among its inputs.
enum DisplayScales {
    NoInput,
    /// Every input had the display scale `ExactSum::scale`.
    Uniform,
    PerGroup(Vec<u16>),
}

impl ExactSum {
    pub fn new(lane: usize) -> ExactSum {
        ExactSum {
            lane,
            scale: 0,
            lane_magnitude: 0,
            wide_sums: Vec::new(),
            decimal_sums: WideSums::default(),
            numeric_sums: Vec::new(),
            display_scales: DisplayScales::NoInput,
        }
    }

    pub fn get_byte_size(&self) -> usize {
        // The factor covers the heap part of a typical `Numeric`.
        self.wide_sums.capacity() * 16
            + self.decimal_sums.get_byte_size()
            + self.numeric_sums.capacity() * size_of::<Numeric>() * 2
    }

    /// Takes the `rows` of `vector`, none of which is NULL. Returns the values that the caller must
    /// add to the lane, if any. `count_inputs` gives the number of earlier inputs of a group.
    pub fn prepare_addend(
        &mut self,
        lanes: &mut Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Rc<Vector>,
        count_inputs: impl Fn(&Lanes, usize) -> i64,
    ) -> Option<Rc<Vector>> {
        let mut addend = vector.clone();
        if let Some(scale) = vector.get_scale() {
            if matches!(self.display_scales, DisplayScales::NoInput) {
                (self.scale, self.display_scales) = (scale, DisplayScales::Uniform);
            }
            let is_uniform = scale == self.scale && vector.display_scales.is_none();
            if !is_uniform || matches!(self.display_scales, DisplayScales::PerGroup(_)) {
                self.update_display_scales(lanes, groups, rows, Some(vector), count_inputs);
            }
            if scale > self.scale {
                self.raise_scale(lanes, scale);
            }
            let Some(rescaled) = vector.rescale(self.scale) else {
                self.add_decimals(lanes, groups, rows, &WideDecimals::from_scaled(vector));
                return None;
            };
            addend = rescaled;
        }
        if !self.reserve_lane(lanes, &addend) {
            self.wide_sums.resize(lanes.get_group_count(), 0);
            rows.iter_ones()
                .for_each(|row| self.wide_sums[groups.get(row)] += i128::from(addend.values[row]));
            return None;
        }
        Some(addend.replace_nulls_with_zero())
    }

    /// Like `prepare_addend`, for values that bypass the lane.
    pub fn add_wide_rows(
        &mut self,
        lanes: &Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        values: &WideDecimals,
        count_inputs: impl Fn(&Lanes, usize) -> i64,
    ) {
        self.update_display_scales(lanes, groups, rows, None, count_inputs);
        self.add_decimals(lanes, groups, rows, values);
    }

    /// Returns the sums of `groups` modulo 2^64.
    pub fn copy_wrapped_sums(&self, lanes: &Lanes, groups: Range<usize>) -> Vec<i64> {
        let wide_sums = self.wide_sums.iter().skip(groups.start);
        let mut sums = lanes.copy_lane(self.lane, groups);
        sums.iter_mut()
            .zip(wide_sums)
            .for_each(|(sum, &wide_sum)| *sum = sum.wrapping_add(wide_sum as i64));
        sums
    }

    /// Returns the sums of `groups` as numerics, with NULL for the groups outside `validity`.
    pub fn build_numeric_column(
        &self,
        lanes: &Lanes,
        groups: Range<usize>,
        validity: Bitmap,
    ) -> Result<Column> {
        let is_uniform = !matches!(self.display_scales, DisplayScales::PerGroup(_));
        if is_uniform && self.wide_sums.is_empty() && self.numeric_sums.is_empty() {
            return Ok(Column::from_integers(
                &lanes.copy_lane(self.lane, groups),
                Some(self.scale),
                Some(validity),
            ));
        }
        build_column(DataType::Numeric, &validity, |row, builder| {
            self.append_numeric_sum(lanes, groups.start + row, builder)
        })
    }

    fn append_numeric_sum(
        &self,
        lanes: &Lanes,
        group: usize,
        builder: &mut ColumnBuilder,
    ) -> Result<()> {
        let integer_sum =
            i128::from(lanes.get(self.lane, group)) + self.wide_sums.get(group).unwrap_or(&0);
        let display_scale = match &self.display_scales {
            DisplayScales::PerGroup(scales) => scales[group],
            _ => self.scale,
        };
        let numeric_sum = self.numeric_sums.get(group).and_then(Option::as_ref);
        let fixed_sum = Decimal128::new(integer_sum, self.scale).and_then(|sum| {
            sum.round_toward(Direction::Zero, display_scale.into())?
                .checked_add(self.decimal_sums.get_value(group)?)
        });
        if let (Some(sum), None) = (fixed_sum, numeric_sum) {
            return sum.append_to(builder);
        }
        let mut sum = Numeric::from_scaled(integer_sum, self.scale)
            .round(display_scale.into())
            .add(&self.decimal_sums.get_numeric(group));
        if let Some(numeric_sum) = numeric_sum {
            sum = sum.add(numeric_sum);
        }
        sum.append_to(builder)
    }

    /// Makes room in the lane for `addend`. Returns false if the lane would have to be emptied so
    /// often that 128-bit additions are cheaper.
    fn reserve_lane(&mut self, lanes: &mut Lanes, addend: &Vector) -> bool {
        let (magnitude, row_count) = (addend.bounds.get_magnitude(), addend.values.len());
        let max_magnitude = i64::MAX as u64;
        if magnitude.saturating_mul(row_count.max(lanes.get_group_count()) as u64) > max_magnitude {
            return false;
        }
        let added_magnitude = magnitude * row_count as u64;
        if self.lane_magnitude + added_magnitude > max_magnitude {
            self.empty_lane(lanes);
        }
        self.lane_magnitude += added_magnitude;
        true
    }

    fn empty_lane(&mut self, lanes: &mut Lanes) {
        self.wide_sums.resize(lanes.get_group_count(), 0);
        for (group, wide_sum) in self.wide_sums.iter_mut().enumerate() {
            *wide_sum += i128::from(std::mem::take(lanes.get_mut(self.lane, group)));
        }
        self.lane_magnitude = 0;
    }

    /// Moves the integer sums to the arbitrary-precision part. It happens at most `MAX_SCALE` times.
    fn raise_scale(&mut self, lanes: &mut Lanes, scale: u16) {
        self.empty_lane(lanes);
        for (group, wide_sum) in std::mem::take(&mut self.wide_sums).into_iter().enumerate() {
            if wide_sum != 0 {
                self.add_numeric(
                    group,
                    Numeric::from_scaled(wide_sum, self.scale).trim_scale(),
                );
            }
        }
        self.scale = scale;
    }

    fn add_decimals(
        &mut self,
        lanes: &Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        values: &WideDecimals,
    ) {
        let row_groups = match groups {
            GroupIds::PerRow(groups) => groups,
            &GroupIds::Single(group) => &vec![group; rows.len()],
        };
        let mut limb_rows = rows.clone();
        for row in values.list_overflowed_rows(rows) {
            limb_rows.set(row, false);
            self.add_numeric(groups.get(row), values.get_numeric(row));
        }
        (self.decimal_sums).add_rows(values, row_groups, lanes.get_group_count(), &limb_rows);
    }

    fn add_numeric(&mut self, group: usize, value: Numeric) {
        if self.numeric_sums.len() <= group {
            self.numeric_sums.resize(group + 1, None);
        }
        let sum = &mut self.numeric_sums[group];
        *sum = Some(match sum {
            Some(sum) => sum.add(&value),
            None => value,
        });
    }

    /// Inputs that are not `scaled` need no entry, because their own parts track their display scale.
    fn update_display_scales(
        &mut self,
        lanes: &Lanes,
        groups: &GroupIds,
        rows: &Bitmap,
        scaled: Option<&Vector>,
        count_inputs: impl Fn(&Lanes, usize) -> i64,
    ) {
        let group_count = lanes.get_group_count();
        let mut group_scales =
            match std::mem::replace(&mut self.display_scales, DisplayScales::Uniform) {
                DisplayScales::PerGroup(group_scales) => group_scales,
                _ => (0..group_count)
                    .map(|group| {
                        if count_inputs(lanes, group) > 0 {
                            self.scale
                        } else {
                            0
                        }
                    })
                    .collect(),
            };
        group_scales.resize(group_count, 0);
        if let Some(row_scales) = scaled.map(Vector::get_display_scales) {
            groups.visit_rows(rows, |row, group| {
                if group_scales[group] < row_scales[row] as u16 {
                    group_scales[group] = row_scales[row] as u16;
                }
            });
        }
        self.display_scales = DisplayScales::PerGroup(group_scales);
    }
}
