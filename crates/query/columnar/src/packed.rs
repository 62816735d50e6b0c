//! Frame-of-reference encoding of 64-bit integers.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// An inclusive range that contains every value of a column: its zone map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
}

impl Bounds {
    pub fn new(min: i64, max: i64) -> Bounds {
        Bounds { min, max }
    }

    /// Returns the tightest bounds of `values`, or zero bounds if there are none.
    pub fn from_values(values: &[i64]) -> Bounds {
        if values.is_empty() {
            Bounds::default()
        } else {
            compute_bounds(values)
        }
    }

    /// Returns `max - min`.
    pub fn get_span(self) -> u64 {
        self.max.abs_diff(self.min)
    }

    /// Returns the largest absolute value.
    pub fn get_magnitude(self) -> u64 {
        self.min.unsigned_abs().max(self.max.unsigned_abs())
    }

    pub fn contains(self, other: Bounds) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    pub fn union(self, other: Bounds) -> Bounds {
        Bounds::new(self.min.min(other.min), self.max.max(other.max))
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn compute_bounds(values: &[i64]) -> Bounds {
    let (mut min, mut max) = (i64::MAX, i64::MIN);
    for &value in values {
        min = if value < min { value } else { min };
        max = if value > max { value } else { max };
    }
    Bounds::new(min, max)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn narrow_values<T: Copy + Default>(values: &[i64], min: i64, narrow: impl Fn(i64) -> T) -> Vec<T> {
    let mut codes = vec![T::default(); values.len()];
    for (code, value) in codes.iter_mut().zip(values) {
        *code = narrow(value.wrapping_sub(min));
    }
    codes
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn is_sequence(values: &[i64]) -> bool {
    let mut differing_bits = 0;
    for (previous, value) in values.iter().zip(&values[1..]) {
        differing_bits |= value.wrapping_sub(*previous) ^ 1;
    }
    differing_bits == 0
}

/// The unsigned difference between each row's value and the column's minimum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codes {
    /// Every code is zero.
    Constant,
    /// The code of a row is its index.
    Sequence,
    U8(#[serde(with = "crate::raw_vec")] Vec<u8>),
    U16(#[serde(with = "crate::raw_vec")] Vec<u16>),
    U32(#[serde(with = "crate::raw_vec")] Vec<u32>),
    U64(#[serde(with = "crate::raw_vec")] Vec<u64>),
}

impl Codes {
    /// Chooses the narrowest encoding for `values`, whose tightest bounds are `bounds`.
    pub(crate) fn encode(values: &[i64], bounds: Bounds) -> Codes {
        let codes = values
            .iter()
            .map(|value| value.wrapping_sub(bounds.min) as u64);
        match bounds.get_span() {
            0 => Codes::Constant,
            span if span == (values.len() - 1) as u64 && is_sequence(values) => Codes::Sequence,
            1..=0xff => Codes::U8(narrow_values(values, bounds.min, |code| code as u8)),
            0x100..=0xffff => Codes::U16(narrow_values(values, bounds.min, |code| code as u16)),
            0x1_0000..=0xffff_ffff => {
                Codes::U32(narrow_values(values, bounds.min, |code| code as u32))
            }
            _ => Codes::U64(codes.collect()),
        }
    }

    /// Appends `base` plus the code of each of `rows` to `output`.
    pub(crate) fn decode_range(&self, rows: Range<usize>, base: i64, output: &mut Vec<i64>) {
        fn decode<T: Copy + Into<u64>>(codes: &[T], base: i64, output: &mut Vec<i64>) {
            output.extend((codes.iter()).map(|&code| base.wrapping_add(code.into() as i64)));
        }
        match self {
            Codes::Constant => output.resize(output.len() + rows.len(), base),
            Codes::Sequence => output.extend(rows.map(|row| base + row as i64)),
            Codes::U8(codes) => decode(&codes[rows], base, output),
            Codes::U16(codes) => decode(&codes[rows], base, output),
            Codes::U32(codes) => decode(&codes[rows], base, output),
            Codes::U64(codes) => decode(&codes[rows], base, output),
        }
    }

    pub(crate) fn gather(&self, rows: &[u32]) -> Codes {
        fn gather<T: Copy>(codes: &[T], rows: &[u32]) -> Vec<T> {
            rows.iter().map(|&row| codes[row as usize]).collect()
        }
        match self {
            Codes::Constant => Codes::Constant,
            Codes::Sequence => Codes::U32(rows.to_vec()),
            Codes::U8(codes) => Codes::U8(gather(codes, rows)),
            Codes::U16(codes) => Codes::U16(gather(codes, rows)),
            Codes::U32(codes) => Codes::U32(gather(codes, rows)),
            Codes::U64(codes) => Codes::U64(gather(codes, rows)),
        }
    }

    #[inline]
    pub fn get(&self, row: usize) -> u64 {
        match self {
            Codes::Constant => 0,
            Codes::Sequence => row as u64,
            Codes::U8(codes) => codes[row].into(),
            Codes::U16(codes) => codes[row].into(),
            Codes::U32(codes) => codes[row].into(),
            Codes::U64(codes) => codes[row],
        }
    }

    /// Returns the memory that holds the codes of `rows`.
    pub fn get_bytes(&self, rows: Range<usize>) -> &[u8] {
        match self {
            Codes::Constant | Codes::Sequence => &[],
            Codes::U8(codes) => &codes[rows],
            Codes::U16(codes) => bytemuck::cast_slice(&codes[rows]),
            Codes::U32(codes) => bytemuck::cast_slice(&codes[rows]),
            Codes::U64(codes) => bytemuck::cast_slice(&codes[rows]),
        }
    }

    pub(crate) fn get_byte_size(&self) -> usize {
        match self {
            Codes::Constant | Codes::Sequence => 0,
            Codes::U8(codes) => codes.len(),
            Codes::U16(codes) => codes.len() * 2,
            Codes::U32(codes) => codes.len() * 4,
            Codes::U64(codes) => codes.len() * 8,
        }
    }

    /// Checks that there are `row_count` codes and that the largest equals `span`.
    pub(crate) fn is_well_formed(&self, row_count: usize, span: u64) -> bool {
        #[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
        fn check<T: Copy + Default + Ord + Into<u64>>(
            codes: &[T],
            row_count: usize,
            span: u64,
        ) -> bool {
            let mut max = T::default();
            for &code in codes {
                max = if code > max { code } else { max };
            }
            codes.len() == row_count && max.into() == span
        }
        match self {
            Codes::Constant => span == 0,
            Codes::Sequence => span.checked_add(1) == Some(row_count as u64),
            Codes::U8(codes) => check(codes, row_count, span),
            Codes::U16(codes) => check(codes, row_count, span),
            Codes::U32(codes) => check(codes, row_count, span),
            Codes::U64(codes) => check(codes, row_count, span),
        }
    }
}
