//! Converts the arguments of aggregates to addends, and their totals to results.

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, Interpretation, StorageClass};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::decimal::WideDecimals;
use lakeshared_expression::kernels::{build_mask, zip_values};
use lakeshared_expression::scalar::{Operand, Scalar};
use lakeshared_expression::vector::Vector;

use super::totals::{Addend, Totals};
use super::wide::{WIDE_ADDEND_COUNT, WideArgument, split_limbs};
use crate::Result;
use crate::aggregate::specification::Function;

/// The aggregates of all filter sets share one evaluation of each argument.
pub struct SharedArgument<'a> {
    scalar: &'a Scalar,
    wide: Option<WideArgument<'a>>,
    first_addend_index: usize,
    /// The largest scale so far. Later batches are raised to it, so that they fit the same table.
    scale: u16,
    pub is_summed: bool,
    pub is_square_of_previous: bool,
    /// The filter bit of each set that uses it, or 0 for the set without a filter.
    pub filter_bits: Vec<usize>,
}

impl<'a> SharedArgument<'a> {
    pub fn new(scalar: &'a Scalar, previous: Option<&SharedArgument<'_>>) -> SharedArgument<'a> {
        let get_end =
            |argument: &SharedArgument<'_>| argument.first_addend_index + argument.count_addends();
        SharedArgument {
            scalar,
            wide: scalar.is_likely_wide().then(|| WideArgument::new(scalar)),
            first_addend_index: previous.map_or(0, get_end),
            scale: 0,
            is_summed: false,
            is_square_of_previous: false,
            filter_bits: Vec::new(),
        }
    }

    fn count_addends(&self) -> usize {
        self.wide.as_ref().map_or(1, |_| WIDE_ADDEND_COUNT)
    }

    fn evaluate_narrow<'b>(
        &mut self,
        batch: &Batch<'b>,
        rows: &Bitmap,
    ) -> Result<Option<Addend<'b>>> {
        let mut operand = Operand::new(self.scalar, batch, rows)?;
        if let &Interpretation::Scaled { scale } = operand.get_encoding().1 {
            self.scale = self.scale.max(scale);
            if scale < self.scale
                && let Some(raised) = operand.decode().raise_scale(self.scale)
            {
                operand = Operand::Decoded(raised.into());
            }
        }
        Ok(Addend::new(operand, self.is_summed, rows))
    }

    pub fn build_result_column(
        &self,
        function: Function,
        totals: &Totals,
        groups: &[u32],
        filter_bit: usize,
    ) -> Column {
        let index = self.first_addend_index;
        let count_values = || {
            let null_counts = totals.count_nulls(index, groups, filter_bit);
            zip_values(
                &totals.count_rows(groups, filter_bit),
                &null_counts,
                i64::wrapping_sub,
            )
        };
        if function == Function::Count {
            return Column::from_integers(&count_values(), None, None);
        }
        let validity = match filter_bit == 0 && totals.null_counts[index].is_empty() {
            true => Bitmap::new(groups.len(), true),
            false => build_mask(&count_values(), |count| count > 0),
        };
        if let Some(wide) = &self.wide {
            return wide.build_sums(totals, index, groups, filter_bit, &validity);
        }
        let display_scales = totals.get_display_scales(index, groups, filter_bit);
        let (sums, scale) = totals.get_sums(index, groups, filter_bit);
        let validity = (function != Function::SumCounts).then_some(validity);
        if display_scales.is_none() {
            return Column::from_integers(
                &sums,
                (function == Function::SumNumeric).then_some(scale),
                validity,
            );
        }
        let mut builder = ColumnBuilder::new_temporary(StorageClass::Numeric);
        let sums = Vector::from_words(sums, validity).into_scaled(scale, display_scales);
        sums.append_rows_to(&mut builder, 0..groups.len());
        builder.finish()
    }
}

/// Returns `None` if a value fits no addend. `filters` has the rows that pass each filter.
pub fn evaluate_addends<'b>(
    arguments: &mut [SharedArgument<'_>],
    batch: &Batch<'b>,
    filters: &[Bitmap],
) -> Result<Option<Vec<Addend<'b>>>> {
    let mut addends = Vec::with_capacity(arguments.len());
    let mut previous_values: Option<(WideDecimals, Bitmap)> = None;
    let has_squares = arguments
        .iter()
        .any(|argument| argument.is_square_of_previous);
    for argument in arguments {
        // The other rows add unspecified values, but only to slots that no result reads.
        let mut rows = Bitmap::new(batch.selection.len(), false);
        for &bit in &argument.filter_bits {
            rows.unite(
                filters
                    .get(bit.trailing_zeros() as usize)
                    .unwrap_or(&batch.selection),
            );
        }
        let bases = (previous_values.take())
            .filter(|(_, base_rows)| argument.is_square_of_previous && *base_rows == rows);
        if !rows.has_ones() {
            addends.resize_with(addends.len() + argument.count_addends(), Addend::default);
        } else if let Some(wide) = &mut argument.wide {
            let mut wide_addends = None;
            if !has_squares {
                wide_addends = wide.split_quotients(batch, &rows)?;
            }
            if wide_addends.is_none() {
                let values = match bases {
                    Some((bases, _)) => bases.compute_squares(&rows)?,
                    None => argument.scalar.evaluate_decimals(batch, &rows)?.into_wide(),
                };
                previous_values = has_squares.then(|| (values.clone(), rows.clone()));
                wide_addends = split_limbs(values, &rows);
            }
            let Some(wide_addends) = wide_addends else {
                return Ok(None);
            };
            addends.extend(wide_addends.map(|addend| Addend {
                values: addend.values.filter(|_| argument.is_summed),
                ..addend
            }));
        } else if let Some(addend) = argument.evaluate_narrow(batch, &rows)? {
            addends.push(addend);
        } else {
            return Ok(None);
        }
    }
    Ok(Some(addends))
}
