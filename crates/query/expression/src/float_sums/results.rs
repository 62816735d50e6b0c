//! Rounds exact sums to the results of the float aggregates.

use dashu_int::ops::{BitTest, DivRem, UnsignedAbs};
use dashu_int::{IBig, UBig};
use lakeshared_plan::DataType;
use lakeshared_types::type_oids::FLOAT8;

use super::{
    EXPONENTS_PER_CELL, FloatSums, INPUT_COUNT_CELL, NAN_OFFSET, NEGATIVE_INFINITY_OFFSET,
    NEGATIVE_ZERO_OFFSET, POSITIVE_INFINITY_OFFSET, Sum, decode_cells,
};
use crate::Result;
use crate::error::{create_invalid_data_error, create_out_of_range_error};
use crate::value::{decode_float, encode_float};

/// The exponent of the lowest cell of a sum of floats. That of products is twice this.
const FIRST_CELL_EXPONENT: i64 = -1075;

/// A quotient has at least this many bits before it is rounded.
const QUOTIENT_BITS: usize = 64;

/// The varlena header, dimension count, data offset, element type, length and lower bound.
const REGRESSION_ARRAY_HEADER: [u32; 6] = [(24 + 6 * 8) << 2, 1, 0, FLOAT8, 6, 1];

/// `mantissa * 2^exponent`.
struct ExactNumber {
    mantissa: IBig,
    exponent: i64,
}

impl ExactNumber {
    fn subtract(self, other: ExactNumber) -> ExactNumber {
        let exponent = self.exponent.min(other.exponent);
        let [left, right] =
            [self, other].map(|number| number.mantissa << (number.exponent - exponent) as usize);
        ExactNumber {
            mantissa: left - right,
            exponent,
        }
    }

    /// The lowest bit of the result stands for any remainder, so it rounds like the exact quotient.
    fn divide(self, divisor: u64) -> ExactNumber {
        let shift = QUOTIENT_BITS + u64::BITS as usize;
        let (quotient, remainder) = (self.mantissa << shift).div_rem(IBig::from(divisor));
        ExactNumber {
            mantissa: (quotient << 1) + remainder.signum(),
            exponent: self.exponent - shift as i64 - 1,
        }
    }

    /// Rounds half to even, to the precision and range of `data_type`.
    fn round_to_float(self, data_type: DataType) -> f64 {
        let (precision, min_exponent) = match data_type {
            DataType::Float4 => (f32::MANTISSA_DIGITS, f32::MIN_EXP),
            _ => (f64::MANTISSA_DIGITS, f64::MIN_EXP),
        };
        let sign = if self.mantissa < IBig::ZERO {
            -1.0
        } else {
            1.0
        };
        let magnitude: UBig = self.mantissa.unsigned_abs();
        let Some(lowest_bit) = magnitude.trailing_zeros() else {
            return 0.0;
        };
        let end_exponent = (self.exponent + magnitude.bit_len() as i64).max(min_exponent.into());
        let exponent = (end_exponent - i64::from(precision)).max(self.exponent);
        let shift = (exponent - self.exponent) as usize;
        let mut rounded = u64::try_from(&magnitude >> shift).expect("at most 53 bits remain");
        if shift > 0 && magnitude.bit(shift - 1) && (lowest_bit < shift - 1 || rounded % 2 == 1) {
            rounded += 1;
        }
        // Each of the two factors is a normal float, and both products are exact or infinite.
        let [first_factor, second_factor] = [exponent / 2, exponent - exponent / 2]
            .map(|exponent| f64::from_bits(((exponent.min(1023) + 1023) as u64) << 52));
        let result = sign * rounded as f64 * first_factor * second_factor;
        decode_float(data_type, encode_float(data_type, result))
    }
}

/// The state of one group, which has at least one input.
pub struct FloatState {
    /// Ascending by index.
    cells: Vec<(usize, i128)>,
    pub input_count: u64,
}

impl FloatState {
    /// `state` is an argument of [`FloatSums::add_state`].
    pub fn decode(state: &[u8]) -> Result<FloatState> {
        if state.len() > size_of::<[f64; 2]>() {
            return FloatState::from_cells(decode_cells(state)?.collect());
        }
        let mut sums = FloatSums::new(true);
        sums.set_group_count(1);
        sums.add_state(0, state)?;
        FloatState::from_group(&sums, 0)
    }

    pub fn from_group(sums: &FloatSums, group: usize) -> Result<FloatState> {
        FloatState::from_cells(sums.list_cells(group).collect())
    }

    fn from_cells(cells: Vec<(usize, i128)>) -> Result<FloatState> {
        let mut state = FloatState {
            cells,
            input_count: 0,
        };
        let input_count = state.get_cell(INPUT_COUNT_CELL);
        state.input_count = (u64::try_from(input_count).ok())
            .filter(|&count| count > 0)
            .ok_or_else(|| {
                create_invalid_data_error(format!("a float aggregate has {input_count} inputs"))
            })?;
        Ok(state)
    }

    /// Returns `sum` as a value of `data_type`, or fails if finite inputs exceed its range.
    pub fn compute_sum(&self, data_type: DataType) -> Result<f64> {
        if let Some(result) = self.find_non_finite_sum(Sum::X) {
            return Ok(result);
        }
        if self.get_cell(Sum::X.get_cell_index(NEGATIVE_ZERO_OFFSET))
            == i128::from(self.input_count)
        {
            return Ok(-0.0);
        }
        Some(self.add_cells(Sum::X).round_to_float(data_type))
            .filter(|result| result.is_finite())
            .ok_or_else(|| create_out_of_range_error("value out of range: overflow"))
    }

    /// Returns the sum of the squared deviations from the mean.
    pub fn sum_squared_deviations(&self) -> f64 {
        self.sum_deviation_products(Sum::SquaresOfX, [Sum::X; 2])
    }

    /// Returns the `float8[]` datum that `float8_regr_accum` approximates.
    pub fn encode_regression_array(&self) -> Vec<u8> {
        let round_sum = |sum| {
            (self.find_non_finite_sum(sum))
                .unwrap_or_else(|| self.add_cells(sum).round_to_float(DataType::Float8))
        };
        let elements = [
            self.input_count as f64,
            round_sum(Sum::X),
            self.sum_squared_deviations(),
            round_sum(Sum::Y),
            self.sum_deviation_products(Sum::SquaresOfY, [Sum::Y; 2]),
            self.sum_deviation_products(Sum::Products, [Sum::X, Sum::Y]),
        ];
        let header = bytemuck::bytes_of(&REGRESSION_ARRAY_HEADER);
        [header, bytemuck::bytes_of(&elements)].concat()
    }

    /// Computes `(n * sum(a * b) - sum(a) * sum(b)) / n`, which loses no digits because it is exact.
    fn sum_deviation_products(&self, products: Sum, factors: [Sum; 2]) -> f64 {
        if (factors.iter()).any(|&sum| self.find_non_finite_sum(sum).is_some()) {
            return f64::NAN;
        }
        let [left, right] = factors.map(|sum| self.add_cells(sum));
        let mut product_sum = self.add_cells(products);
        product_sum.mantissa *= self.input_count;
        let sum_product = ExactNumber {
            mantissa: left.mantissa * right.mantissa,
            exponent: left.exponent + right.exponent,
        };
        (product_sum.subtract(sum_product).divide(self.input_count))
            .round_to_float(DataType::Float8)
    }

    fn find_non_finite_sum(&self, sum: Sum) -> Option<f64> {
        let offsets = [
            NAN_OFFSET,
            POSITIVE_INFINITY_OFFSET,
            NEGATIVE_INFINITY_OFFSET,
        ];
        match offsets.map(|offset| self.get_cell(sum.get_cell_index(offset)) != 0) {
            [false, false, false] => None,
            [false, true, false] => Some(f64::INFINITY),
            [false, false, true] => Some(f64::NEG_INFINITY),
            _ => Some(f64::NAN),
        }
    }

    fn add_cells(&self, sum: Sum) -> ExactNumber {
        let indexes = sum.get_cell_index(0)..sum.get_cell_index(NAN_OFFSET);
        let cells = (self.cells.iter()).filter(|(index, _)| indexes.contains(index));
        let first_index = cells.clone().next().map_or(indexes.start, |cell| cell.0);
        let count_bits = |cell_count: usize| cell_count * EXPONENTS_PER_CELL as usize;
        let factor_count = if matches!(sum, Sum::X | Sum::Y) { 1 } else { 2 };
        ExactNumber {
            mantissa: cells
                .map(|&(index, value)| IBig::from(value) << count_bits(index - first_index))
                .sum(),
            exponent: FIRST_CELL_EXPONENT * factor_count
                + count_bits(first_index - indexes.start) as i64,
        }
    }

    fn get_cell(&self, index: usize) -> i128 {
        let cell = self.cells.iter().find(|cell| cell.0 == index);
        cell.map_or(0, |cell| cell.1)
    }
}
