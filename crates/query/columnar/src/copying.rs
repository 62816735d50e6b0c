//! Copies rows between columns as codes, which is several times faster than a builder.

use std::ops::{Range, Sub};
use std::sync::Arc;

use crate::{Bitmap, Bounds, Codes, Column, DatumList, Interpretation};

pub const MAX_ROWS_PER_MOVED_ENTRY: usize = 3;

/// Some consecutive rows of a column.
pub type ColumnRange<'a> = (&'a Column, Range<usize>);

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn convert_slice<T: Copy + Into<u64>, U>(
    codes: &[T],
    output: &mut [U],
    convert: impl Fn(u64) -> U,
) {
    for (target, &code) in output.iter_mut().zip(codes) {
        *target = convert(code.into());
    }
}

/// Subtracts the least of `codes`, which are not empty, from each. Returns the former least and greatest.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn subtract_minimum<T: Copy + Ord + Into<u64> + Sub<Output = T>>(codes: &mut [T]) -> (u64, u64) {
    let (mut min, mut max) = (codes[0], codes[0]);
    for &code in &*codes {
        min = if code < min { code } else { min };
        max = if code > max { code } else { max };
    }
    if min.into() > 0 {
        for code in codes {
            *code = *code - min;
        }
    }
    (min.into(), max.into())
}

impl Codes {
    /// Fills `output` with `convert` of the code of each row from `first_row` on.
    #[inline]
    pub fn convert_into<T>(&self, first_row: usize, output: &mut [T], convert: impl Fn(u64) -> T) {
        match self {
            Codes::Constant => output.fill_with(|| convert(0)),
            Codes::Sequence => (output.iter_mut().enumerate())
                .for_each(|(offset, target)| *target = convert((first_row + offset) as u64)),
            Codes::U8(codes) => convert_slice(&codes[first_row..], output, convert),
            Codes::U16(codes) => convert_slice(&codes[first_row..], output, convert),
            Codes::U32(codes) => convert_slice(&codes[first_row..], output, convert),
            Codes::U64(codes) => convert_slice(&codes[first_row..], output, convert),
        }
    }
}

impl Column {
    /// Returns the given `rows`, which are not empty. The result shares any list of datums.
    pub fn select_rows(&self, rows: &[u32]) -> Column {
        let validity = self.validity.as_ref().map(|valid| valid.gather(rows));
        let column = Column {
            row_count: rows.len(),
            codes: self.codes.gather(rows),
            validity: validity.filter(Bitmap::has_zeros),
            interpretation: self.interpretation.clone(),
            ..*self
        };
        column.tighten_bounds()
    }

    /// Moves each row to its element of `positions`, which lists each row once.
    pub fn scatter_rows(&self, positions: &[u32]) -> Column {
        assert_eq!(positions.len(), self.row_count);
        if let Some(column) = self.try_scatter_datums(positions) {
            return column;
        }
        let codes = match (&self.codes, &self.validity) {
            (Codes::Constant, None) => Codes::Constant,
            (Codes::Constant, Some(validity)) if !validity.has_ones() => Codes::Constant,
            (Codes::U8(codes), None) => Codes::U8(scatter_values(codes.iter().copied(), positions)),
            (Codes::U16(codes), None) => {
                Codes::U16(scatter_values(codes.iter().copied(), positions))
            }
            (Codes::U32(codes), None) => {
                Codes::U32(scatter_values(codes.iter().copied(), positions))
            }
            (Codes::U64(codes), None) => {
                Codes::U64(scatter_values(codes.iter().copied(), positions))
            }
            _ => return self.permute_with_datums(&scatter_values(0.., positions)),
        };
        Column {
            codes,
            validity: self.validity.clone(),
            interpretation: self.interpretation.clone(),
            ..*self
        }
    }

    /// Gives each row its own datum if a dictionary has few rows for each entry. Reading a range of
    /// rows then reads consecutive memory.
    fn try_scatter_datums(&self, positions: &[u32]) -> Option<Column> {
        let Interpretation::Datums(datums) = &self.interpretation else {
            return None;
        };
        if datums.len() * MAX_ROWS_PER_MOVED_ENTRY < self.row_count
            || self.may_have_toasted_datums()
        {
            return None;
        }
        let (mut entries, first_entry) = (vec![0; self.row_count], self.bounds.min as u32);
        (self.codes).convert_into(0, &mut entries, move |code| first_entry + code as u32);
        let entries = scatter_values(entries.into_iter(), positions);
        // In a loop of their own, the cache misses of the offsets overlap.
        let values = Vec::from_iter(entries.iter().map(|&entry| datums.get(entry as usize)));
        let byte_count: usize = values.iter().map(|value| value.len()).sum();
        if byte_count > datums.get_byte_size() * MAX_ROWS_PER_MOVED_ENTRY || values.is_empty() {
            return None;
        }
        let uuids: Option<Vec<[u8; 16]>> =
            values.iter().map(|&value| value.try_into().ok()).collect();
        let mut moved_datums = match uuids {
            Some(uuids) => DatumList::from_fixed_length(uuids.into_flattened(), 16),
            None => {
                // Reading the bytes in their order first brings them into the cache.
                std::hint::black_box(datums.get_buffers().0.iter().step_by(64).max());
                let mut moved_datums = DatumList::with_capacity_of(datums);
                values.iter().for_each(|value| _ = moved_datums.push(value));
                moved_datums
            }
        };
        moved_datums.shrink_to_fit();
        Some(Column {
            bounds: Bounds::new(0, self.row_count as i64 - 1),
            codes: Codes::Sequence,
            validity: (self.validity.as_ref())
                .map(|valid| valid.gather(&scatter_values(0.., positions))),
            interpretation: Interpretation::Datums(Arc::new(moved_datums)),
            ..*self
        })
    }

    /// Returns the rows of `ranges`, each of which is not empty. Returns `None` for NULLs, dictionaries,
    /// TOAST values or different scales.
    pub fn try_concatenate(ranges: &[ColumnRange<'_>]) -> Option<Column> {
        let &(first, _) = ranges.first()?;
        let (mut bounds, mut row_count) = (first.bounds, 0);
        for (column, rows) in ranges {
            let is_compatible = match (&column.interpretation, &first.interpretation) {
                (Interpretation::Datums(_), Interpretation::Datums(_)) => {
                    matches!(column.codes, Codes::Sequence) && !column.may_have_toasted_datums()
                }
                (interpretation, first_interpretation) => interpretation == first_interpretation,
            };
            if !is_compatible || column.validity.is_some() || column.class != first.class {
                return None;
            }
            (bounds, row_count) = (bounds.union(column.bounds), row_count + rows.len());
        }
        let mut interpretation = first.interpretation.clone();
        let (min, span) = (bounds.min, bounds.get_span());
        let codes = match (&mut interpretation, span) {
            (Interpretation::Datums(datums), _) => {
                *datums = Arc::new(concatenate_datums(ranges));
                bounds = Bounds::new(0, row_count as i64 - 1);
                Codes::Sequence
            }
            (_, 0) => Codes::Constant,
            (_, ..=0xff) => Codes::U8(concatenate_codes(ranges, row_count, min, |code| code as u8)),
            (_, ..=0xffff_ffff) => Codes::U32(concatenate_codes(ranges, row_count, min, |code| {
                code as u32
            })),
            _ => Codes::U64(concatenate_codes(ranges, row_count, min, |code| code)),
        };
        let column = Column {
            row_count,
            bounds,
            codes,
            validity: None,
            interpretation,
            ..*first
        };
        Some(column.tighten_bounds())
    }

    fn tighten_bounds(mut self) -> Column {
        let (min_code, max_code) = match &mut self.codes {
            Codes::Constant | Codes::Sequence => return self,
            Codes::U8(codes) => subtract_minimum(codes),
            Codes::U16(codes) => subtract_minimum(codes),
            Codes::U32(codes) => subtract_minimum(codes),
            Codes::U64(codes) => subtract_minimum(codes),
        };
        let [min, max] =
            [min_code, max_code].map(|code| self.bounds.min.wrapping_add_unsigned(code));
        self.bounds = Bounds::new(min, max);
        if min == max {
            self.codes = Codes::Constant;
        }
        self
    }
}

/// Unlike a gather, this reads `values` in their order, so they need not be in the cache.
fn scatter_values<T: Copy + Default>(values: impl Iterator<Item = T>, positions: &[u32]) -> Vec<T> {
    let mut output = vec![T::default(); positions.len()];
    let targets = output.as_mut_slice();
    for (&position, value) in positions.iter().zip(values) {
        targets[position as usize] = value;
    }
    output
}

/// Returns `narrow` of the difference between each integer and `min`.
fn concatenate_codes<T: Copy + Default>(
    ranges: &[ColumnRange<'_>],
    row_count: usize,
    min: i64,
    narrow: impl Fn(u64) -> T + Copy,
) -> Vec<T> {
    let mut codes = vec![T::default(); row_count];
    let mut remainder = codes.as_mut_slice();
    for (column, rows) in ranges {
        let output = remainder
            .split_off_mut(..rows.len())
            .expect("row_count is the total");
        let offset = column.bounds.min.abs_diff(min);
        (column.codes).convert_into(rows.start, output, move |code| {
            narrow(code.wrapping_add(offset))
        });
    }
    codes
}

/// Each row of `ranges` has its own datum.
fn concatenate_datums(ranges: &[ColumnRange<'_>]) -> DatumList {
    let parts = ranges.iter().filter_map(|(column, rows)| {
        let first_entry = column.bounds.min as usize + rows.start;
        match &column.interpretation {
            Interpretation::Datums(datums) => {
                Some((&**datums, first_entry..first_entry + rows.len()))
            }
            _ => None,
        }
    });
    DatumList::concatenate(parts)
}
