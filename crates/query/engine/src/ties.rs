//! The order of rows with equal sort keys. It depends only on their values, so every evaluation of
//! a top-N, a window or a sort gives the same result.

use std::ops::Range;

use lakeshared_columnar::{Column, Interpretation};
use lakeshared_expression::representation::{compare_totally, has_representations};
use lakeshared_expression::value::{is_comparable, is_float};
use lakeshared_expression::vector::Rows;
use lakeshared_plan::DataType;
use lakeshared_scheduler::{ExecutionContext, YieldCounter};

use crate::Result;

/// Tells whether a comparison in a plan agrees with [`compare_totally`] for unequal values.
pub fn has_plain_order(data_type: DataType) -> bool {
    is_comparable(data_type) && !matches!(data_type, DataType::Text | DataType::OrderKey)
}

/// Returns the columns that break ties between rows with equal `key_columns`. The last column
/// comes first, because [`crate::row_identity`] appends the columns that identify a row.
pub fn list_tie_columns(types: &[DataType], key_columns: &[usize]) -> Vec<usize> {
    let can_differ = |index: &usize| {
        !key_columns.contains(index)
            || has_representations(types[*index])
            || types[*index] == DataType::OrderKey
    };
    (0..types.len()).rev().filter(can_differ).collect()
}

/// Sorts each of the ranges `ties` of the row indexes `order` by `columns`.
pub fn sort_ties<'a>(
    order: &mut [u32],
    mut ties: Vec<Range<usize>>,
    columns: impl Iterator<Item = (&'a Column, DataType)>,
    context: &ExecutionContext,
) -> Result<()> {
    for (column, data_type) in columns {
        if ties.is_empty() {
            break;
        }
        context.check_cancellation()?;
        ties = if has_ordered_integers(column, data_type) && column.get_validity().is_none() {
            let len = column.get_row_count();
            let (integers, _) = Rows::Range { start: 0, len }.decode_integers(column);
            refine_ties(order, ties, |left, right| {
                Ok(integers[left].cmp(&integers[right]))
            })?
        } else {
            refine_ties(order, ties, |left, right| {
                compare_totally(data_type, column.get_value(left), column.get_value(right))
            })?
        };
    }
    Ok(())
}

/// Tells whether the stored integers have the total order. Equal values are then identical.
pub fn has_ordered_integers(column: &Column, data_type: DataType) -> bool {
    match column.get_interpretation() {
        Interpretation::Word => !is_float(data_type),
        Interpretation::Scaled { .. } => true,
        Interpretation::MixedScales(_) | Interpretation::Datums(_) => false,
    }
}

/// Sorts each of `ties`, and returns the ranges that `compare_rows` leaves tied.
fn refine_ties(
    order: &mut [u32],
    ties: Vec<Range<usize>>,
    compare_rows: impl Fn(usize, usize) -> Result<std::cmp::Ordering>,
) -> Result<Vec<Range<usize>>> {
    let (mut status, mut yield_counter) = (Ok(()), YieldCounter::default());
    let mut compare = |left: &u32, right: &u32| {
        yield_counter.count_step();
        (compare_rows(*left as usize, *right as usize).map_err(|error| status = Err(error)))
            .unwrap_or(std::cmp::Ordering::Equal)
    };
    let mut remaining_ties = Vec::new();
    for tie in ties {
        let (mut start, rows) = (tie.start, &mut order[tie]);
        rows.sort_unstable_by(&mut compare);
        for equal_rows in rows.chunk_by(|left, right| compare(left, right).is_eq()) {
            let end = start + equal_rows.len();
            remaining_ties.extend((equal_rows.len() > 1).then_some(start..end));
            start = end;
        }
    }
    status.map(|()| remaining_ties)
}
