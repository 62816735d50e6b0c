//! Exact sums of floats, of their squares and of their products.
//!
//! A finite float is an integer times a power of two. Each sum has a 128-bit *cell* for every 32
//! exponents, so an input is one integer addition without a carry, and only the result is rounded.
//! A state therefore does not depend on the order of its inputs or on how they were partitioned.
//! A cell cannot overflow below 2^41 inputs.

mod results;
#[cfg(test)]
mod tests;

pub use self::results::FloatState;
use crate::Result;
use crate::error::create_invalid_data_error;

const EXPONENTS_PER_CELL: u32 = 32;
const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS;
const NON_FINITE_EXPONENT: u32 = 0x7ff;

/// A cell's index is its sum's index times this, plus its offset.
const CELLS_PER_SUM: usize = 136;

/// The offsets from this one on count inputs. Lower ones cover the exponents of a product.
const NAN_OFFSET: usize = 131;
const POSITIVE_INFINITY_OFFSET: usize = 132;
const NEGATIVE_INFINITY_OFFSET: usize = 133;
const NEGATIVE_ZERO_OFFSET: usize = 134;
const INPUT_COUNT_CELL: usize = 135;

/// An encoded state lists its nonzero cells, each as a little-endian `u16` index and `i128` value.
const ENCODED_CELL_BYTES: usize = 18;

#[derive(Clone, Copy)]
enum Sum {
    X,
    SquaresOfX,
    Y,
    SquaresOfY,
    Products,
}

impl Sum {
    fn get_cell_index(self, offset: usize) -> usize {
        self as usize * CELLS_PER_SUM + offset
    }
}

/// `mantissa * 2^(exponent - 1075)`.
#[derive(Clone, Copy)]
struct FloatParts {
    mantissa: i64,
    exponent: u32,
}

/// The states of one aggregate for all groups.
#[derive(Default)]
pub struct FloatSums {
    has_squares: bool,
    group_count: usize,
    /// By cell and then by group. A cell that no input has reached is empty.
    cells: Vec<Vec<i128>>,
    /// The ascending indexes of the cells that are not empty.
    used_cells: Vec<usize>,
}

impl FloatSums {
    pub fn new(has_squares: bool) -> FloatSums {
        FloatSums {
            has_squares,
            ..FloatSums::default()
        }
    }

    /// `group_count` never decreases.
    pub fn set_group_count(&mut self, group_count: usize) {
        self.group_count = group_count;
    }

    /// Removes the inputs of all groups.
    pub fn clear(&mut self) {
        (self.used_cells.iter()).for_each(|&index| self.cells[index].fill(0));
    }

    pub fn get_byte_size(&self) -> usize {
        let capacities = (self.used_cells.iter()).map(|&index| self.cells[index].capacity());
        capacities.sum::<usize>() * size_of::<i128>()
    }

    #[inline(always)]
    pub fn add_float(&mut self, group: usize, value: f64) {
        self.add_to_cell(INPUT_COUNT_CELL, group, 1);
        let parts = self.add_to_sum(Sum::X, group, value);
        if self.has_squares {
            self.add_product(Sum::SquaresOfX, group, parts, parts);
        }
    }

    /// Adds a state of other inputs. Besides the result of `encode_state`, 8 bytes are the state of
    /// one `f64`, and 16 bytes that of one point (Y, X).
    #[inline(always)]
    pub fn add_state(&mut self, group: usize, state: &[u8]) -> Result<()> {
        if let Ok(value) = bytemuck::try_pod_read_unaligned(state) {
            self.add_float(group, value);
        } else if let Ok([y, x]) = bytemuck::try_pod_read_unaligned::<[f64; 2]>(state) {
            self.add_to_cell(INPUT_COUNT_CELL, group, 1);
            let x = self.add_to_sum(Sum::X, group, x);
            let y = self.add_to_sum(Sum::Y, group, y);
            self.add_product(Sum::SquaresOfX, group, x, x);
            self.add_product(Sum::SquaresOfY, group, y, y);
            self.add_product(Sum::Products, group, x, y);
        } else {
            decode_cells(state)?.for_each(|(index, value)| self.add_to_cell(index, group, value));
        }
        Ok(())
    }

    pub fn encode_state(&self, group: usize, includes_squares: bool, output: &mut Vec<u8>) {
        let cells = self.list_cells(group);
        for (index, value) in cells.take_while(|cell| includes_squares || cell.0 < CELLS_PER_SUM) {
            encode_cell(index, value, output);
        }
    }

    fn list_cells(&self, group: usize) -> impl Iterator<Item = (usize, i128)> {
        (self.used_cells.iter())
            .filter_map(move |&index| Some((index, *self.cells[index].get(group)?)))
            .filter(|&(_, value)| value != 0)
    }

    /// Returns the parts of `value`, or those of zero if it is not finite.
    #[inline(always)]
    fn add_to_sum(&mut self, sum: Sum, group: usize, value: f64) -> FloatParts {
        const FRACTION_BITS: u32 = MANTISSA_BITS - 1;
        let bits = value.to_bits() as i64;
        let exponent = (bits >> FRACTION_BITS) as u32 & NON_FINITE_EXPONENT;
        if exponent == NON_FINITE_EXPONENT || bits == i64::MIN {
            return self.count_special_value(sum, group, value);
        }
        let implicit_bit = i64::from(exponent != 0) << FRACTION_BITS;
        let (magnitude, sign) = (bits & ((1 << FRACTION_BITS) - 1) | implicit_bit, bits >> 63);
        let parts = FloatParts {
            mantissa: (magnitude ^ sign) - sign,
            exponent: exponent.max(1),
        };
        self.add_shifted(sum, group, parts.mantissa, parts.exponent);
        parts
    }

    #[cold]
    fn count_special_value(&mut self, sum: Sum, group: usize, value: f64) -> FloatParts {
        let offset = match value {
            f64::INFINITY => POSITIVE_INFINITY_OFFSET,
            f64::NEG_INFINITY => NEGATIVE_INFINITY_OFFSET,
            0.0 => NEGATIVE_ZERO_OFFSET,
            _ => NAN_OFFSET,
        };
        self.add_to_cell(sum.get_cell_index(offset), group, 1);
        FloatParts {
            mantissa: 0,
            exponent: 1,
        }
    }

    #[inline(always)]
    fn add_product(&mut self, sum: Sum, group: usize, left: FloatParts, right: FloatParts) {
        let product = i128::from(left.mantissa) * i128::from(right.mantissa);
        let exponent = left.exponent + right.exponent;
        let low_half = product as i64 & ((1 << MANTISSA_BITS) - 1);
        let high_half = (product >> MANTISSA_BITS) as i64;
        self.add_shifted(sum, group, low_half, exponent);
        self.add_shifted(sum, group, high_half, exponent + MANTISSA_BITS);
    }

    #[inline(always)]
    fn add_shifted(&mut self, sum: Sum, group: usize, mantissa: i64, exponent: u32) {
        let index = sum.get_cell_index((exponent / EXPONENTS_PER_CELL) as usize);
        let addend = i128::from(mantissa) << (exponent % EXPONENTS_PER_CELL);
        self.add_to_cell(index, group, addend);
    }

    #[inline(always)]
    fn add_to_cell(&mut self, index: usize, group: usize, addend: i128) {
        match (self.cells.get_mut(index)).and_then(|values| values.get_mut(group)) {
            Some(value) => *value = value.wrapping_add(addend),
            None => self.grow_cell(index)[group] = addend,
        }
    }

    #[cold]
    fn grow_cell(&mut self, index: usize) -> &mut [i128] {
        if let Err(position) = self.used_cells.binary_search(&index) {
            self.used_cells.insert(position, index);
            let cell_count = self.cells.len().max(index + 1);
            self.cells.resize_with(cell_count, Vec::new);
        }
        self.cells[index].resize(self.group_count, 0);
        &mut self.cells[index]
    }
}

/// Returns the state whose addition removes the inputs of `state`, a result of `encode_state`.
pub fn negate_float_state(state: &[u8]) -> Result<Vec<u8>> {
    let mut output = Vec::with_capacity(state.len());
    for (index, value) in decode_cells(state)? {
        encode_cell(index, value.wrapping_neg(), &mut output);
    }
    Ok(output)
}

fn encode_cell(index: usize, value: i128, output: &mut Vec<u8>) {
    output.extend_from_slice(&(index as u16).to_le_bytes());
    output.extend_from_slice(&value.to_le_bytes());
}

fn decode_cells(state: &[u8]) -> Result<impl DoubleEndedIterator<Item = (usize, i128)> + Clone> {
    let (entries, remainder) = state.as_chunks::<ENCODED_CELL_BYTES>();
    let cells = entries.iter().map(|&[low, high, ref value @ ..]| {
        let index = usize::from(u16::from_le_bytes([low, high]));
        (index, i128::from_le_bytes(*value))
    });
    let end_index = Sum::Products.get_cell_index(CELLS_PER_SUM);
    let indexes = cells.clone().map(|(index, _)| index).chain([end_index]);
    if !remainder.is_empty() || !indexes.is_sorted_by(|left, right| left < right) {
        return Err(create_invalid_data_error(format!(
            "the {} bytes of a float aggregate's state are malformed",
            state.len()
        )));
    }
    Ok(cells)
}
