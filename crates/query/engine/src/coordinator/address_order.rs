//! Streams rows in the order of a tuple address, so that a consumer that stops early saves the rest.
//!
//! Each stage reads one range of addresses, which skips the other segments, and the coordinator sorts
//! its rows. A stage that finds too many rows is abandoned, and those rows suggest a smaller range.
//! So is one in which a join tests far more pairs than all completed stages have.

use std::ops::Range;
use std::time::{Duration, Instant};

use lakeshared_expression::vector::Rows;
use lakeshared_plan::ComparisonOperator::{GreaterOrEqual, Less};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{ArithmeticOperator, DataType, Plan, ScanColumn, ScanError, SortKey};
use lakeshared_types::Datum;

use super::lowering::Coordinator;
use super::sort::{MAX_LOCAL_ROW_COUNT, SortedOutput};
use super::stage::Branch;
use crate::Result;
use crate::chunk::{Chunk, ChunkBuilder};
use crate::fragment::Mode;
use crate::integer_set::OVERFLOW_GROUPING_INDEX;
use crate::row_identity::ADDRESS_BITS;
use crate::row_output::RowLimits;

const ALL_ADDRESSES: Range<i64> = 0..i64::MAX;
/// The row limit of a bounded range is at least this.
const MIN_RANGE_ROW_COUNT: usize = 1 << 16;
const GROWTH_FACTOR: usize = 4;
/// A morsel can process this many batches, plus one for each `BATCH_DURATION` of the completed stages.
const MIN_BATCH_COUNT: usize = 8192;
const BATCH_DURATION: Duration = Duration::from_micros(10);

/// The output of one stage.
struct RangeRows {
    rows: Chunk,
    /// The fraction of the row limit or of the memory limit that `rows` use.
    fill_ratio: f64,
    is_complete: bool,
}

/// Tells whether `keys` are an address that all `branches` can restrict in their scans.
pub fn has_address_order(branches: &[Branch], keys: &[SortKey]) -> bool {
    matches!(keys, [key] if !key.is_descending && branches.iter().all(|branch| {
        restrict_addresses(&mut branch.plan.clone(), key.column_index, ALL_ADDRESSES).is_some()
    }))
}

/// Keeps the rows whose `column` is in `range`, and returns whether there can be any. Returns `None`
/// unless the column is the address of the scans at which the rows start.
fn restrict_addresses(plan: &mut Plan, column: usize, range: Range<i64>) -> Option<bool> {
    match plan {
        Plan::Scan(_) => {
            *plan = plan.clone().add_filter(Vec::new());
            restrict_addresses(plan, column, range)
        }
        Plan::Filter { input, predicates } => {
            let Plan::Scan(scan) = &**input else {
                return restrict_addresses(input, column, range);
            };
            let limits = [(GreaterOrEqual, range.start), (Less, range.end)];
            let tests = limits.map(|(operator, limit)| {
                Column(column).compare_with(operator, Expression::from_word(DataType::Int8, limit))
            });
            predicates.splice(..0, tests);
            (scan.columns.get(column)?.attribute_index == ScanColumn::ADDRESS_INDEX)
                .then_some(range.end > 0 && range.start < 1 << ADDRESS_BITS)
        }
        Plan::Project { input, expressions } => {
            let (column, offset) = split_offset(expressions.get(column)?)?;
            let [start, end] = [range.start, range.end].map(|limit| limit.saturating_sub(offset));
            restrict_addresses(input, column, start..end)
        }
        Plan::Append(inputs) => {
            let restrict_input = |input| restrict_addresses(input, column, range.clone());
            let flags: Option<Vec<_>> = inputs.iter_mut().map(restrict_input).collect();
            let mut flags = flags?.into_iter();
            inputs.retain(|_| flags.next() == Some(true));
            Some(!inputs.is_empty())
        }
        Plan::HashJoin { kind, probe, .. } if kind.is_streaming() => {
            restrict_addresses(probe, column, range)
        }
        Plan::Unnest { input, .. } => restrict_addresses(input, column, range),
        _ => None,
    }
}

/// Returns the parts of a column plus a constant that is not negative.
fn split_offset(expression: &Expression) -> Option<(usize, i64)> {
    match expression {
        Expression::Arithmetic {
            operator: ArithmeticOperator::Add,
            left,
            right,
            ..
        } => match **right {
            Expression::Constant {
                value: Datum::Word(offset @ 0..),
                ..
            } => Some((left.as_column()?, offset)),
            _ => None,
        },
        _ => Some((expression.as_column()?, 0)),
    }
}

fn find_median(chunk: &Chunk, column: usize) -> i64 {
    let len = chunk.row_count;
    let (mut values, _) = Rows::Range { start: 0, len }.decode_integers(&chunk.columns[column]);
    *values.select_nth_unstable(len / 2).1
}

impl Coordinator<'_> {
    /// `branches` pass [`has_address_order`]. The consumer is expected to read `row_count` rows.
    pub fn send_rows_by_address(
        &mut self,
        mut branches: Vec<Branch>,
        mut row_count: usize,
        output: &mut SortedOutput<'_>,
    ) -> Result<()> {
        self.prepare_streams(&mut branches)?;
        let column = output.keys[0].column_index;
        let (mut range, mut batch_count) = (ALL_ADDRESSES, MIN_BATCH_COUNT);
        // The width that follows if a range without an end exceeds `batch_count`.
        let mut bounded_width = 1;
        while range.start < ALL_ADDRESSES.end {
            let mut parts = branches.clone();
            parts.retain_mut(|part| {
                restrict_addresses(&mut part.plan, column, range.clone()) == Some(true)
            });
            let is_bounded = range.end < ALL_ADDRESSES.end;
            let max_row_count = row_count.max(if is_bounded { MIN_RANGE_ROW_COUNT } else { 1 });
            let (width, start_time) = (range.end - range.start, Instant::now());
            let max_batch_count = if width == 1 { usize::MAX } else { batch_count };
            let RangeRows {
                rows,
                fill_ratio,
                is_complete,
            } = self.collect_rows(&parts, output.types, max_row_count, max_batch_count)?;
            if is_complete {
                batch_count += start_time.elapsed().div_duration_f64(BATCH_DURATION) as usize;
                self.send_sorted_chunk(&rows, output)?;
            } else if width == 1 {
                let all_columns = vec![true; output.types.len()];
                let rows = self.materialize_branches(parts, output.types, &all_columns)?;
                self.send_sorted_relation(rows, output)?;
            } else if fill_ratio <= 1.0 {
                let width = if is_bounded {
                    width / GROWTH_FACTOR as i64
                } else {
                    bounded_width
                };
                range.end = (range.start.saturating_add(width.max(1))).min(ALL_ADDRESSES.end - 1);
                continue;
            } else {
                let distance = find_median(&rows, column) - range.start;
                range.end = range.start + 1 + if is_bounded { distance / 2 } else { distance };
                continue;
            }
            row_count = row_count.max(rows.row_count * GROWTH_FACTOR);
            bounded_width = width.saturating_mul(GROWTH_FACTOR as i64);
            // An empty range has an infinite factor, so the next stage searches for a row.
            let factor = match rows.row_count {
                0 => f64::INFINITY,
                _ => (0.5 / fill_ratio).clamp(1.0, GROWTH_FACTOR as f64),
            };
            range = range.end..range.end.saturating_add((width as f64 * factor) as i64);
        }
        Ok(())
    }

    fn collect_rows(
        &mut self,
        branches: &[Branch],
        types: &[DataType],
        max_row_count: usize,
        max_batch_count: usize,
    ) -> Result<RangeRows> {
        let (mut rows, mut fill_ratio, mut is_complete) = (ChunkBuilder::new(types), 0.0, true);
        let (mut reservation, limits) = (self.context.create_reservation(), self.get_sort_limits());
        let mode = Mode::CollectRows(RowLimits {
            row_count: max_row_count.min(MAX_LOCAL_ROW_COUNT),
            byte_count: limits.byte_count,
            batch_count: max_batch_count,
        });
        for branch in branches {
            let result = self.run_branch(branch, mode.clone(), usize::MAX, &mut |output| {
                let chunk = output.part.get_chunk()?;
                chunk.check_types(types)?;
                rows.append_chunk(&chunk);
                fill_ratio = (limits.get_fill_ratio(rows.row_count, rows.get_byte_size()))
                    .max(rows.row_count as f64 / max_row_count as f64);
                is_complete &=
                    fill_ratio <= 1.0 && output.grouping_index != OVERFLOW_GROUPING_INDEX;
                match is_complete {
                    true => reservation.grow_to(rows.get_byte_size()),
                    false => Err(ScanError::Cancelled),
                }
            });
            if !is_complete {
                break;
            }
            result?;
        }
        Ok(RangeRows {
            rows: rows.take_chunk(),
            fill_ratio,
            is_complete,
        })
    }
}
