//! The addends of an argument whose values exceed 64 bits.
//!
//! A batch adds either limbs, or the dividends and residues of a division by constants. An addend that
//! no batch uses costs nothing.

use std::collections::HashMap;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Column};
use lakeshared_expression::batch::Batch;
use lakeshared_expression::decimal::{ConstantDivisors, Decimals, LimbLayout, WideDecimals};
use lakeshared_expression::kernels::subtract_rows;
use lakeshared_expression::scalar::{Operand, Scalar};
use lakeshared_expression::vector::{Vector, build_column};
use lakeshared_plan::DataType;

use super::totals::{Addend, Totals};
use crate::Result;

const LAYOUT: LimbLayout = LimbLayout {
    integer_limb_count: 2,
    fraction_limb_count: 5,
};
/// Addend 0 only counts the NULLs.
const DIVIDEND_INDEX: usize = 1;
const RESIDUE_INDEXES: [usize; 2] = [2, 3];
const FIRST_LIMB_INDEX: usize = 4;
pub const WIDE_ADDEND_COUNT: usize = FIRST_LIMB_INDEX + LAYOUT.count_limbs();

type WideAddends = [Addend<'static>; WIDE_ADDEND_COUNT];

pub struct WideArgument<'a> {
    dividend: &'a Scalar,
    divisors: Vec<(i64, u16)>,
    /// By the scale of the dividends.
    chains: HashMap<u16, Option<ConstantDivisors>>,
}

impl<'a> WideArgument<'a> {
    pub fn new(scalar: &'a Scalar) -> WideArgument<'a> {
        let (dividend, divisors) = scalar.split_constant_divisors();
        WideArgument {
            dividend,
            divisors,
            chains: HashMap::new(),
        }
    }

    /// Returns `None` unless the argument divides narrow values by suitable constants.
    pub fn split_quotients(
        &mut self,
        batch: &Batch<'_>,
        rows: &Bitmap,
    ) -> Result<Option<WideAddends>> {
        if !self.dividend.is_likely_wide()
            && let Decimals::Narrow(dividends) = self.dividend.evaluate_decimals(batch, rows)?
            && let Some(scale) = dividends.get_scale()
            && let Some(chain) = self
                .chains
                .entry(scale)
                .or_insert_with(|| ConstantDivisors::new(scale, &self.divisors))
            && let Some((small_residues, large_residues)) = chain.compute_residues(&dividends)
        {
            let mut addends = create_addends(dividends.validity.as_ref(), rows);
            let null_rows = addends[0].null_rows.clone();
            let vectors = [
                Some(dividends),
                small_residues.map(Rc::new),
                Some(Rc::new(large_residues)),
            ];
            for (addend, vector) in addends[DIVIDEND_INDEX..].iter_mut().zip(vectors) {
                *addend = Addend {
                    values: vector.and_then(convert_vector),
                    null_rows: null_rows.clone(),
                };
            }
            return Ok(Some(addends));
        }
        Ok(None)
    }

    /// The argument's addends start at `first_index`. The groups outside `validity` are NULL.
    pub fn build_sums(
        &self,
        totals: &Totals,
        first_index: usize,
        groups: &[u32],
        filter_bit: usize,
        validity: &Bitmap,
    ) -> Column {
        let sums: [_; WIDE_ADDEND_COUNT] =
            std::array::from_fn(|index| totals.get_sums(first_index + index, groups, filter_bit));
        let [quotient_scales, limb_scales] = [
            RESIDUE_INDEXES[1],
            FIRST_LIMB_INDEX + LAYOUT.fraction_limb_count - 1,
        ]
        .map(|index| totals.get_display_scales(first_index + index, groups, filter_bit));
        let chain = self
            .chains
            .get(&sums[DIVIDEND_INDEX].1)
            .and_then(Option::as_ref);
        let column = build_column(DataType::Numeric, validity, |row, builder| {
            let limb_sums: [_; LAYOUT.count_limbs()] =
                std::array::from_fn(|index| sums[FIRST_LIMB_INDEX + index].0[row]);
            let mut sum = LAYOUT.compose_sum(
                &limb_sums,
                limb_scales
                    .as_ref()
                    .map_or(0, |scales| scales[row] as usize),
            );
            if let (Some(chain), Some(scales)) = (chain, &quotient_scales) {
                let residue_sums = RESIDUE_INDEXES.map(|index| sums[index].0[row]);
                sum = sum.add(&chain.compose_sum(
                    sums[DIVIDEND_INDEX].0[row],
                    residue_sums,
                    scales[row] as i32,
                ));
            }
            sum.append_to(builder)
        });
        column.expect("the sums fit the numeric format")
    }
}

/// Returns `None` if any of `rows` needs more limbs than an argument has.
pub fn split_limbs(values: WideDecimals, rows: &Bitmap) -> Option<WideAddends> {
    let mut addends = create_addends(values.validity.as_ref(), rows);
    for (addend, limb) in addends[FIRST_LIMB_INDEX..]
        .iter_mut()
        .zip(LAYOUT.split_limbs(values, rows)?)
    {
        addend.values = limb.map(Rc::new).and_then(convert_vector);
    }
    Some(addends)
}

fn create_addends(validity: Option<&Bitmap>, rows: &Bitmap) -> WideAddends {
    let mut addends = WideAddends::default();
    addends[0].null_rows = validity
        .map(|validity| subtract_rows(rows, validity))
        .filter(Bitmap::has_ones);
    addends
}

fn convert_vector(vector: Rc<Vector>) -> Option<(Operand<'static>, u16)> {
    let scale = vector.get_scale()?;
    Some((Operand::Decoded(vector), scale))
}
