//! Aggregates of frames whose starts and ends never decrease.

use std::ops::Range;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Interpretation, MAX_SCALE, StorageClass};
use lakeshared_expression::float_sums::{FloatState, FloatSums};
use lakeshared_expression::kernels::build_mask;
use lakeshared_expression::numeric::Numeric;
use lakeshared_expression::scalar::apply_to_floats;
use lakeshared_expression::value::{compare_values, decode_float, encode_float, is_float};
use lakeshared_expression::vector::Vector;
use lakeshared_plan::{ArithmeticOperator, DataType};
use lakeshared_scheduler::ExecutionContext;

use super::functions::NO_POSITION;
use crate::Result;

const YIELD_INTERVAL: u32 = 1024;

pub fn count_values(validity: Option<&Bitmap>, frames: &[Range<u32>]) -> Vec<i64> {
    match validity {
        Some(validity) => sum_integers(
            (0..validity.len()).map(|row| validity.get(row).into()),
            frames,
        ),
        None => frames
            .iter()
            .map(|frame| (frame.end - frame.start).into())
            .collect(),
    }
}

/// Subtracts prefix sums, which can wrap around as long as the results do not.
fn sum_integers(values: impl ExactSizeIterator<Item = i64>, frames: &[Range<u32>]) -> Vec<i64> {
    let (mut totals, mut total) = (Vec::with_capacity(values.len() + 1), 0i64);
    totals.push(0);
    totals.extend(values.map(|value| {
        total = total.wrapping_add(value);
        total
    }));
    let subtract_totals =
        |frame: &Range<u32>| totals[frame.end as usize].wrapping_sub(totals[frame.start as usize]);
    frames.iter().map(subtract_totals).collect()
}

pub fn sum_values(
    vector: &Vector,
    data_type: DataType,
    frames: &[Range<u32>],
    context: &ExecutionContext,
) -> Result<Column> {
    let max_length = frames
        .iter()
        .map(|frame| frame.end - frame.start)
        .max()
        .unwrap_or(0);
    let max_sum = vector
        .bounds
        .get_magnitude()
        .saturating_mul(max_length.into());
    let fits_word = max_sum <= i64::MAX as u64 && vector.display_scales.is_none();
    let scale = match (data_type, &vector.interpretation) {
        _ if is_float(data_type) => return sum_floats(vector, data_type, frames, context),
        (DataType::Int2 | DataType::Int4, _) => None,
        (DataType::Int8, _) if fits_word => Some(0),
        (_, &Interpretation::Scaled { scale }) if fits_word && scale <= MAX_SCALE => Some(scale),
        _ => return sum_numerics(vector, data_type, frames, context),
    };
    let addends = (vector.values.iter().enumerate())
        .map(|(row, &value)| if vector.is_valid(row) { value } else { 0 });
    let validity = build_mask(&count_values(vector.validity.as_ref(), frames), |count| {
        count > 0
    });
    Ok(Column::from_integers(
        &sum_integers(addends, frames),
        scale,
        Some(validity),
    ))
}

/// Adds each frame's values in their order, as PostgreSQL does, so that the rounding is the same.
fn sum_floats(
    vector: &Vector,
    data_type: DataType,
    frames: &[Range<u32>],
    context: &ExecutionContext,
) -> Result<Column> {
    let mut builder = ColumnBuilder::new_temporary(StorageClass::Word);
    let (mut summed, mut sum) = (0..0, None);
    for frame in frames {
        if frame.start != summed.start {
            (summed, sum) = (frame.start..frame.start, None);
        }
        for position in summed.end..frame.end {
            if position.is_multiple_of(YIELD_INTERVAL) {
                context.check_cancellation()?;
            }
            if vector.is_valid(position as usize) {
                let value = decode_float(data_type, vector.values[position as usize]);
                let add_value =
                    |sum| apply_to_floats(ArithmeticOperator::Add, data_type, sum, value);
                sum = Some(sum.map_or(Ok(value), add_value)?);
            }
        }
        summed.end = frame.end;
        match sum {
            Some(sum) => builder.push_word(encode_float(data_type, sum)),
            None => builder.push_null(),
        }
    }
    Ok(builder.finish())
}

/// Returns the correctly rounded sum of each row's partition, which `frames` lists. Unlike that of
/// `sum_values`, it equals the result of an aggregation, into which a large window is rewritten.
pub fn sum_unordered_floats(
    vector: &Vector,
    data_type: DataType,
    frames: &[Range<u32>],
    context: &ExecutionContext,
) -> Result<Column> {
    let mut builder = ColumnBuilder::new_temporary(StorageClass::Word);
    let mut sums = FloatSums::new(false);
    sums.set_group_count(1);
    for frames in frames.chunk_by(PartialEq::eq) {
        context.check_cancellation()?;
        let positions = frames[0].start as usize..frames[0].end as usize;
        let mut has_input = false;
        sums.clear();
        for position in positions.filter(|&position| vector.is_valid(position)) {
            sums.add_float(0, decode_float(data_type, vector.values[position]));
            has_input = true;
        }
        if has_input {
            let sum = FloatState::from_group(&sums, 0)?.compute_sum(data_type)?;
            (frames.iter()).for_each(|_| builder.push_word(encode_float(data_type, sum)));
        } else {
            frames.iter().for_each(|_| builder.push_null());
        }
    }
    Ok(builder.finish())
}

fn sum_numerics(
    vector: &Vector,
    data_type: DataType,
    frames: &[Range<u32>],
    context: &ExecutionContext,
) -> Result<Column> {
    let mut builder = ColumnBuilder::new_temporary(StorageClass::Numeric);
    let read_value = |position: usize| match data_type {
        DataType::Int8 => Ok(Numeric::from_scaled(vector.values[position], 0)),
        _ => Numeric::from_value(vector.get_value(position)),
    };
    let push_sum = |sum: Option<Numeric>| match sum {
        Some(sum) => sum.append_to(&mut builder),
        None => {
            builder.push_null();
            Ok(())
        }
    };
    fold_frames(
        vector,
        frames,
        context,
        read_value,
        |left, right| Ok(left.add(right)),
        push_sum,
    )?;
    Ok(builder.finish())
}

/// Returns the position of each frame's extreme. As in PostgreSQL, the last of equal values wins.
pub fn find_extremes(
    vector: &Vector,
    data_type: DataType,
    is_maximum: bool,
    frames: &[Range<u32>],
    context: &ExecutionContext,
) -> Result<Vec<u32>> {
    let mut positions = Vec::with_capacity(frames.len());
    let choose_position = |&left: &usize, &right: &usize| {
        let ordering = compare_values(data_type, vector.get_value(left), vector.get_value(right))?;
        let is_left = ordering.is_ne() && ordering.is_gt() == is_maximum;
        Ok(if is_left { left } else { right })
    };
    fold_frames(vector, frames, context, Ok, choose_position, |position| {
        positions.push(position.map_or(NO_POSITION, |position| position as u32));
        Ok(())
    })?;
    Ok(positions)
}

/// Applies the associative function `combine` to the values of each frame that are not NULL, with
/// about three calls for each row. The frame is a queue made of two stacks.
fn fold_frames<T: Clone>(
    vector: &Vector,
    frames: &[Range<u32>],
    context: &ExecutionContext,
    read_value: impl Fn(usize) -> Result<T>,
    combine: impl Fn(&T, &T) -> Result<T>,
    mut push_result: impl FnMut(Option<T>) -> Result<()>,
) -> Result<()> {
    let read_state = |position: u32| {
        if position.is_multiple_of(YIELD_INTERVAL) {
            context.check_cancellation()?;
        }
        (vector
            .is_valid(position as usize)
            .then(|| read_value(position as usize)))
        .transpose()
    };
    let merge_states = |left: &Option<T>, right: &Option<T>| match (left, right) {
        (Some(left), Some(right)) => combine(left, right).map(Some),
        (state, None) | (None, state) => Ok(state.clone()),
    };
    // `suffixes[i]` covers the `i` positions before `recent`, and `recent_state` covers `recent`.
    let (mut suffixes, mut recent, mut recent_state) = (vec![None], 0..0, None);
    for frame in frames {
        if frame.start > recent.start {
            suffixes.truncate(1);
            for position in frame.clone().rev() {
                suffixes.push(merge_states(
                    &read_state(position)?,
                    &suffixes[suffixes.len() - 1],
                )?);
            }
            (recent, recent_state) = (frame.end..frame.end, None);
        }
        for position in std::mem::replace(&mut recent.end, frame.end)..frame.end {
            recent_state = merge_states(&recent_state, &read_state(position)?)?;
        }
        push_result(merge_states(
            &suffixes[(recent.start - frame.start) as usize],
            &recent_state,
        )?)?;
    }
    Ok(())
}
