//! An operand that is read in its stored encoding, if it has one.

use std::borrow::Cow;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, Codes, Column, Interpretation, Value};

use super::Scalar;
use crate::Result;
use crate::batch::{Batch, BatchColumn};
use crate::kernels::{build_mask, intersect_validity};
use crate::vector::{Rows, Vector};

/// With more ranges than this, one table lookup is cheaper than one pass for each range.
pub const MAX_RANGE_COUNT: usize = 8;

#[derive(Clone)]
pub enum Operand<'a> {
    Encoded {
        column: &'a Column,
        start: usize,
        len: usize,
    },
    Decoded(Rc<Vector>),
}

/// The codes of the rows of an operand.
pub enum CodeSlice<'a> {
    U8(&'a [u8]),
    U16(&'a [u16]),
    U32(&'a [u32]),
    U64(Cow<'a, [u64]>),
}

/// Evaluates `$body` with `$codes` bound to the slice in a `&CodeSlice`.
#[macro_export]
macro_rules! with_codes {
    ($slice:expr, |$codes:ident| $body:expr) => {
        match $slice {
            &$crate::scalar::CodeSlice::U8($codes) => $body,
            &$crate::scalar::CodeSlice::U16($codes) => $body,
            &$crate::scalar::CodeSlice::U32($codes) => $body,
            $crate::scalar::CodeSlice::U64(codes) => {
                let $codes: &[u64] = codes;
                $body
            }
        }
    };
}

/// An unsigned integer that holds codes.
trait Code: Copy + Into<u64> {
    fn select_range(codes: &[Self], first_code: u64, span: u64) -> Bitmap;
}

macro_rules! implement_code {
    ($($code:ty),*) => {$(
        impl Code for $code {
            fn select_range(codes: &[$code], first_code: u64, span: u64) -> Bitmap {
                let (first_code, span) = (first_code as $code, span as $code);
                build_mask(codes, move |code| code.wrapping_sub(first_code) <= span)
            }
        }
    )*};
}
implement_code!(u8, u16, u32, u64);

impl<'a> Operand<'a> {
    pub fn new(scalar: &Scalar, batch: &Batch<'a>, active: &Bitmap) -> Result<Operand<'a>> {
        match scalar.as_column().map(|index| &batch.columns[index]) {
            Some(&BatchColumn::Stored {
                column,
                rows: Rows::Range { start, len },
                ..
            }) if !matches!(column.get_interpretation(), Interpretation::MixedScales(_)) => {
                Ok(Operand::Encoded { column, start, len })
            }
            _ => scalar.evaluate(batch, active).map(Operand::Decoded),
        }
    }

    pub fn decode(&self) -> Rc<Vector> {
        match self {
            &Operand::Encoded { column, start, len } => {
                Rc::new(Vector::from_column(column, &Rows::Range { start, len }))
            }
            Operand::Decoded(vector) => vector.clone(),
        }
    }

    pub fn get_validity(&self) -> Option<Bitmap> {
        match self {
            &Operand::Encoded { column, start, len } => {
                Some(column.get_validity()?.copy_range(start..start + len))
            }
            Operand::Decoded(vector) => vector.validity.clone(),
        }
    }

    pub fn get_encoding(&self) -> (Bounds, &Interpretation) {
        match self {
            Operand::Encoded { column, .. } => (column.get_bounds(), column.get_interpretation()),
            Operand::Decoded(vector) => (vector.bounds, &vector.interpretation),
        }
    }

    pub fn has_display_scales(&self) -> bool {
        matches!(self, Operand::Decoded(vector) if vector.display_scales.is_some())
    }

    /// Returns the codes, and the integer that code zero represents.
    pub fn get_codes(&self) -> (CodeSlice<'_>, i64) {
        let (column, rows) = match self {
            &Operand::Encoded { column, start, len } => (column, start..start + len),
            Operand::Decoded(vector) => {
                return (
                    CodeSlice::U64(bytemuck::cast_slice(&vector.values).into()),
                    0,
                );
            }
        };
        let codes = match column.get_codes() {
            Codes::U8(codes) => CodeSlice::U8(&codes[rows]),
            Codes::U16(codes) => CodeSlice::U16(&codes[rows]),
            Codes::U32(codes) => CodeSlice::U32(&codes[rows]),
            Codes::U64(codes) => CodeSlice::U64(codes[rows].into()),
            Codes::Constant => CodeSlice::U64(vec![0; rows.len()].into()),
            Codes::Sequence => CodeSlice::U64(rows.map(|row| row as u64).collect()),
        };
        (codes, column.get_bounds().min)
    }

    pub fn get_value(&self, row: usize) -> Value<'_> {
        match self {
            Operand::Encoded { column, start, .. } => column.get_value(start + row),
            Operand::Decoded(vector) => vector.get_value(row),
        }
    }

    /// Returns the rows of `rows` whose integer is in one of `ranges`, which lie within the bounds.
    pub fn select_ranges(&self, ranges: &[Bounds], rows: &Bitmap) -> Bitmap {
        if ranges.contains(&self.get_encoding().0) {
            return rows.clone();
        }
        let masks = ranges.iter().map(|range| {
            let (codes, base) = self.get_codes();
            with_codes!(&codes, |codes| Code::select_range(
                codes,
                range.min.wrapping_sub(base) as u64,
                range.get_span()
            ))
        });
        let union = masks.reduce(|mut union, mask| {
            union.unite(&mask);
            union
        });
        union.map_or_else(
            || Bitmap::new(rows.len(), false),
            |union| intersect_validity(rows, Some(&union)),
        )
    }

    /// `table` has one entry for each integer within the bounds.
    pub fn select_by_table(&self, table: &[bool], rows: &Bitmap) -> Bitmap {
        fn look_up<T: Code>(codes: &[T], first_code: u64, table: &[bool]) -> Bitmap {
            build_mask(codes, move |code| {
                table[code.into().wrapping_sub(first_code) as usize]
            })
        }
        let min = self.get_encoding().0.min;
        let ranges = convert_table_to_ranges(table, min);
        if ranges.len() <= MAX_RANGE_COUNT {
            return self.select_ranges(&ranges, rows);
        }
        let (codes, base) = self.get_codes();
        let mask = with_codes!(&codes, |codes| look_up(
            codes,
            min.wrapping_sub(base) as u64,
            table
        ));
        intersect_validity(rows, Some(&mask))
    }
}

/// Returns the runs of true entries, where entry 0 represents the integer `min`.
fn convert_table_to_ranges(table: &[bool], min: i64) -> Vec<Bounds> {
    let mut ranges: Vec<Bounds> = Vec::new();
    for offset in (0..table.len()).filter(|&offset| table[offset]) {
        let integer = min + offset as i64;
        match ranges.last_mut() {
            Some(range) if range.max + 1 == integer => range.max = integer,
            _ => ranges.push(Bounds::new(integer, integer)),
        }
    }
    ranges
}
