//! Narrows the build rows that a probe row is paired with, for conditions such as
//! `build.low <= probe.value AND probe.value < build.high`.
//!
//! The rows of a slot form *runs* of intervals with similar lengths, each sorted by the lower limit.
//! A binary search of the lower limits finds the last candidate of a run, and one of the running
//! maximum of the upper limits finds the first. The join still tests its conditions on each pair.

use lakeshared_columnar::Bitmap;
use lakeshared_expression::batch::{Batch, split_into_batches};
use lakeshared_expression::kernels::{fill_masked, map_values};
use lakeshared_expression::scalar::{ExpressionCompiler, Scalar};
use lakeshared_expression::value::{get_power_of_ten, is_integer};
use lakeshared_plan::ComparisonOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
use lakeshared_plan::{DataType, Expression, ScanError};
use lakeshared_scheduler::ExecutionContext;

use super::parallel::{SLICE_LEN, concatenate_slices, map_runs, map_slices, split_length};
use super::probe::PendingPairs;
use super::sort::SortedRows;
use crate::Result;
use crate::chunk::{Chunk, count_rows};

/// Testing each pair is as fast if the mean row shares its slot with fewer rows.
const MIN_SLOT_ROW_COUNT: u64 = 32;
/// The peak memory for one row while the index is built.
const RANGE_BYTES_PER_ROW: usize = 72;
/// The lengths within a run differ by a factor of less than `2^LENGTH_CLASS_BITS`.
const LENGTH_CLASS_BITS: u32 = 3;
/// Numerics are rounded down to this scale.
const KEY_SCALE: u16 = 6;

/// A comparison of a value from the probe row with a limit from the build row.
pub struct RangeCondition<'p> {
    pub condition: &'p Expression,
    pub value: &'p Expression,
    pub limit: &'p Expression,
    pub is_lower_limit: bool,
    /// Whether a value that equals the limit belongs to the segment below it.
    pub is_strict: bool,
}

/// The operands of at most one condition with a lower limit, and of one with an upper limit. All are
/// over the probe columns and then the build columns.
#[derive(Debug)]
pub struct RangeOperands {
    probe_width: usize,
    values: [Option<Scalar>; 2],
    limits: [Option<Scalar>; 2],
}

pub struct RangeIndex {
    /// The first run of each slot, and then the number of runs.
    first_runs: Vec<u32>,
    /// The first row of each run, and then the number of rows.
    run_starts: Vec<u32>,
    lower_limits: Vec<i64>,
    /// The greatest upper limit from the start of the run through each row.
    max_upper_limits: Vec<i64>,
}

#[derive(Clone, Copy, Default)]
struct Interval {
    /// The slot, and below it the class of the length.
    run: u64,
    low: i64,
    high: i64,
    row: u32,
}

pub fn parse_condition(condition: &Expression, probe_width: usize) -> Option<RangeCondition<'_>> {
    let Expression::Compare {
        operator,
        left,
        right,
    } = condition
    else {
        return None;
    };
    let list_sides = |operand: &Expression| {
        let mut reads_side = [false; 2];
        operand.visit_columns(&mut |index| reads_side[usize::from(index >= probe_width)] = true);
        reads_side
    };
    let (value, limit, is_mirrored) = match (list_sides(left), list_sides(right)) {
        ([true, false], [false, true]) => (left, right, false),
        ([false, true], [true, false]) => (right, left, true),
        _ => return None,
    };
    let is_lower_limit = match operator {
        Greater | GreaterOrEqual => !is_mirrored,
        Less | LessOrEqual => is_mirrored,
        _ => return None,
    };
    let is_strict = matches!(operator, Greater | Less) == is_lower_limit;
    Some(RangeCondition {
        condition,
        value,
        limit,
        is_lower_limit,
        is_strict,
    })
}

impl RangeOperands {
    /// Returns `None` unless one of `conditions` is a range condition on numbers or times.
    pub fn compile(
        conditions: &[Expression],
        pair_types: &[DataType],
        probe_width: usize,
    ) -> Result<Option<RangeOperands>> {
        let compiler = ExpressionCompiler::new(pair_types);
        let (mut values, mut limits) = ([None, None], [None, None]);
        // A row for which an operand fails is not narrowed, so a mask still gets its error.
        let ranges = conditions.iter().rev().map(Expression::strip_mask);
        for range in ranges.filter_map(|condition| parse_condition(condition, probe_width)) {
            let value = compiler.compile_scalar(range.value)?;
            let limit = compiler.compile_scalar(range.limit)?;
            let types = [value.data_type, limit.data_type];
            let has_keys = types[0].is_by_value() || types[0] == DataType::Numeric;
            if has_keys && (types[0] == types[1] || types.into_iter().all(is_integer)) {
                let index = usize::from(!range.is_lower_limit);
                (values[index], limits[index]) = (Some(value), Some(limit));
            }
        }
        Ok(values.iter().any(Option::is_some).then_some(RangeOperands {
            probe_width,
            values,
            limits,
        }))
    }

    /// Returns the keys of `limit` for the rows of all `chunks`.
    fn evaluate_limit(
        &self,
        (limit, null_key): (&Scalar, i64),
        chunks: &[Chunk],
        context: &ExecutionContext,
    ) -> Result<Option<Vec<i64>>> {
        let chunk_keys = map_runs(context, chunks.len(), count_rows(chunks), |index| {
            let Chunk { row_count, columns } = &chunks[index];
            // `limit` reads no probe column, so any column can stand for those.
            let columns = [&vec![columns[0].clone(); self.probe_width][..], columns].concat();
            let mut keys = Vec::new();
            split_into_batches(&columns, &Bitmap::new(*row_count, true), |batch| {
                evaluate_keys(limit, &batch, &batch.selection, null_key).map(|part| keys.push(part))
            })?;
            Ok(keys)
        })?;
        let keys: Option<Vec<_>> = chunk_keys.into_iter().flatten().collect();
        Ok(keys.map(|keys| keys.concat()))
    }
}

/// Returns integers that never decrease as the values of `scalar` in `rows` increase. Returns `None`
/// for a numeric beyond 64 bits, and for an error, which an earlier condition may prevent.
fn evaluate_keys(
    scalar: &Scalar,
    batch: &Batch<'_>,
    rows: &Bitmap,
    null_key: i64,
) -> Result<Option<Vec<i64>>> {
    let vector = match scalar.evaluate(batch, rows) {
        Err(ScanError::Sql { .. } | ScanError::Refused(_)) => return Ok(None),
        result => result?,
    };
    let mut keys = if scalar.data_type != DataType::Numeric {
        vector.to_sort_keys(scalar.data_type).values.clone()
    } else if let Some(scaled) = vector.to_scaled(rows)
        && let Some(scale) = scaled.get_scale()
    {
        let factor = get_power_of_ten(scale.abs_diff(KEY_SCALE));
        map_values(&scaled.values, |mantissa| match scale > KEY_SCALE {
            true => mantissa.div_euclid(factor),
            false => mantissa.saturating_mul(factor),
        })
    } else {
        return Ok(None);
    };
    if let Some(validity) = &vector.validity {
        fill_masked(&mut keys, validity, false, null_key);
    }
    Ok(Some(keys))
}

/// Splits at medians until the slices are short, so that most of the work is on all threads.
fn sort_intervals(intervals: &mut [Interval], context: &ExecutionContext) -> Result<()> {
    const PASS_COUNT: usize = 8;
    let get_key = |interval: &Interval| (interval.run, interval.low);
    let work_count = intervals.len() * PASS_COUNT;
    let mut slice_len = intervals.len().next_power_of_two();
    while slice_len > SLICE_LEN {
        let (slices, median) = (intervals.chunks_mut(slice_len), slice_len / 2);
        let slices = slices.filter(|slice| slice.len() > median);
        map_slices(context, slices, work_count, |_, slice| {
            slice.select_nth_unstable_by_key(median, get_key);
        })?;
        slice_len = median;
    }
    let slices = intervals.chunks_mut(slice_len);
    let sort_slice = |_, slice: &mut [Interval]| slice.sort_unstable_by_key(get_key);
    map_slices(context, slices, work_count, sort_slice).map(drop)
}

impl RangeIndex {
    /// Reorders the `sorted` rows of `chunks` within their slots, unless it returns `None`.
    pub fn build(
        operands: &RangeOperands,
        chunks: &[Chunk],
        sorted: &mut SortedRows,
        context: &ExecutionContext,
    ) -> Result<Option<RangeIndex>> {
        let (rows, slot_starts) = (
            &mut sorted.rows,
            sorted.slot_starts.as_deref().unwrap_or(&[]),
        );
        let slot_lengths = slot_starts.windows(2).map(|pair| pair[1] - pair[0]);
        let pair_count: u64 = slot_lengths.map(|len| u64::from(len).pow(2)).sum();
        let byte_count = rows.len() * RANGE_BYTES_PER_ROW;
        if pair_count <= rows.len() as u64 * MIN_SLOT_ROW_COUNT
            || byte_count > context.get_available_bytes()
        {
            return Ok(None);
        }
        let mut reservation = context.create_reservation();
        reservation.grow(byte_count)?;
        let limits = (operands.limits.iter().zip([i64::MAX, i64::MIN]))
            .filter_map(|(limit, null_key)| Some((limit.as_ref()?, null_key)))
            .map(|limit| operands.evaluate_limit(limit, chunks, context));
        let Some(limits) = limits.collect::<Result<Option<Vec<_>>>>()? else {
            return Ok(None);
        };
        // A single limit serves as both.
        let (lows, highs) = (&limits[0], &limits[limits.len() - 1]);
        let fill_intervals = |index: usize, intervals: &mut [Interval]| {
            let first_position = (index * SLICE_LEN) as u32;
            let mut slot = slot_starts.partition_point(|&start| start <= first_position) - 1;
            for (interval, position) in intervals.iter_mut().zip(first_position..) {
                slot += usize::from(position == slot_starts[slot + 1]);
                let row = rows[position as usize];
                let (low, high) = (lows[row as usize], highs[row as usize]);
                let class = high.saturating_sub(low).max(1).ilog2() / LENGTH_CLASS_BITS;
                let run = (slot as u64) << 32 | u64::from(class);
                *interval = Interval {
                    run,
                    low,
                    high,
                    row,
                };
            }
        };
        let mut intervals =
            concatenate_slices(context, split_length(rows.len()), 0, fill_intervals)?;
        drop(limits);
        sort_intervals(&mut intervals, context)?;
        *rows = map_values(&intervals, |interval| interval.row);
        RangeIndex::from_intervals(&intervals, context).map(Some)
    }

    fn from_intervals(intervals: &[Interval], context: &ExecutionContext) -> Result<RangeIndex> {
        let (mut first_runs, mut run_starts) = (Vec::new(), Vec::new());
        let mut max_upper_limits = Vec::with_capacity(intervals.len());
        for run in intervals.chunk_by(|left, right| left.run == right.run) {
            context.check_cancellation()?;
            first_runs.resize((run[0].run >> 32) as usize + 1, run_starts.len() as u32);
            run_starts.push(max_upper_limits.len() as u32);
            let mut max_limit = i64::MIN;
            max_upper_limits.extend(run.iter().map(|interval| {
                max_limit = max_limit.max(interval.high);
                max_limit
            }));
        }
        first_runs.push(run_starts.len() as u32);
        run_starts.push(intervals.len() as u32);
        Ok(RangeIndex {
            first_runs,
            run_starts,
            lower_limits: map_values(intervals, |interval| interval.low),
            max_upper_limits,
        })
    }

    pub fn get_byte_size(&self) -> usize {
        (self.first_runs.len() + self.run_starts.len()) * size_of::<u32>()
            + self.lower_limits.len() * 2 * size_of::<i64>()
    }

    /// Returns the candidates of each of `probe_rows`, or `None` if their values have no keys.
    pub(super) fn list_pending_pairs(
        &self,
        operands: &RangeOperands,
        batch: &Batch<'_>,
        (probe_rows, slots): (&Bitmap, &[u32]),
    ) -> Result<Option<Vec<PendingPairs>>> {
        // NULL is outside of all limits, and the value of a missing condition is within them.
        let evaluate_value = |index: usize, null_key: i64| match &operands.values[index] {
            Some(value) => evaluate_keys(value, batch, probe_rows, null_key),
            None => Ok(Some(vec![!null_key; probe_rows.len()])),
        };
        let values = evaluate_value(0, i64::MIN)?.zip(evaluate_value(1, i64::MAX)?);
        let Some((max_lows, min_highs)) = values else {
            return Ok(None);
        };
        let mut pending = Vec::with_capacity(probe_rows.len());
        for probe_row in probe_rows.iter_ones() {
            let slot = slots[probe_row] as usize;
            let runs = self.first_runs[slot] as usize..=self.first_runs[slot + 1] as usize;
            pending.extend(self.run_starts[runs].windows(2).map(|starts| PendingPairs {
                probe_row: probe_row as u32,
                next_row: starts[0],
                end_row: starts[1],
            }));
        }
        let starts = search_runs(&pending, &self.max_upper_limits, |limit, probe_row| {
            limit < min_highs[probe_row]
        });
        for (run, start) in pending.iter_mut().zip(starts) {
            let limits = &self.lower_limits[start as usize..run.end_row as usize];
            let is_candidate = |&limit: &i64| limit <= max_lows[run.probe_row as usize];
            // Candidates are usually few, so the search starts with a short prefix.
            let mut prefix_len = 2;
            while limits.get(prefix_len).is_some_and(is_candidate) {
                prefix_len *= 4;
            }
            let count = limits[..prefix_len.min(limits.len())].partition_point(is_candidate);
            (run.next_row, run.end_row) = (start, start + count as u32);
        }
        pending.retain(|run| run.next_row < run.end_row);
        Ok(Some(pending))
    }
}

/// Returns the first row of each of the non-empty `runs` whose limit fails `is_below` for the run's
/// probe row. All binary searches advance together, so that their cache misses overlap.
fn search_runs(
    runs: &[PendingPairs],
    limits: &[i64],
    is_below: impl Fn(i64, usize) -> bool,
) -> Vec<u32> {
    let mut runs = runs.to_vec();
    let max_len = runs.iter().map(|run| run.end_row - run.next_row).max();
    for _ in 0..max_len.unwrap_or(1).next_power_of_two().ilog2() {
        for run in &mut runs {
            let middle = run.next_row + (run.end_row - run.next_row) / 2;
            let is_later = is_below(limits[middle as usize], run.probe_row as usize);
            let earlier_half = (run.next_row, middle.max(run.next_row + 1));
            (run.next_row, run.end_row) =
                std::hint::select_unpredictable(is_later, (middle, run.end_row), earlier_half);
        }
    }
    map_values(&runs, |run| {
        run.next_row
            + u32::from(is_below(
                limits[run.next_row as usize],
                run.probe_row as usize,
            ))
    })
}
