//! Finds the rows that an equality predicate selects before a segment's wide columns are decoded.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Codes, Column, Value};
use lakeshared_plan::ScanColumn;

use super::indexed_rows::Equality;
use crate::table::SegmentSnapshot;

/// Narrower columns are packed on the disk, and decode about as fast as their rows are gathered.
const MIN_WIDE_BYTES_PER_ROW: usize = 16;

pub struct RowSelection {
    pub equality: Equality,
    visible_rows: Option<Arc<Bitmap>>,
}

impl RowSelection {
    /// Returns `None` unless one of the columns at `missing_indexes` is wide, and may not stay in memory.
    pub fn choose(
        snapshot: &SegmentSnapshot,
        columns: &[ScanColumn],
        equalities: &[Equality],
        missing_indexes: &[usize],
    ) -> Option<RowSelection> {
        let (group, row_count) = (&snapshot.rows.columns, snapshot.rows.row_count);
        let is_wide = |&index: &usize| {
            group.get_summary(index).byte_count >= MIN_WIDE_BYTES_PER_ROW * row_count
        };
        let mut equalities = equalities.iter();
        let equality = *equalities.find(|equality| equality.may_be_selective(snapshot, columns))?;
        (!group.get_store().has_free_memory() && missing_indexes.iter().any(is_wide)).then(|| {
            RowSelection {
                equality,
                visible_rows: snapshot.get_partial_visibility(),
            }
        })
    }

    /// Returns the visible rows that match, in ascending order. `column` is the compared one.
    pub fn list_rows(&self, column: &Column) -> Vec<u32> {
        let word = self.equality.word;
        let code = word.wrapping_sub(column.get_bounds().min) as u64;
        let mut rows = match column.get_codes() {
            Codes::U8(codes) => find_code(codes, code),
            Codes::U16(codes) => find_code(codes, code),
            Codes::U32(codes) => find_code(codes, code),
            Codes::U64(codes) => find_code(codes, code),
            Codes::Constant | Codes::Sequence => Vec::from_iter(0..column.get_row_count() as u32),
        };
        rows.retain(|&row| {
            matches!(column.get_value(row as usize), Value::Word(other) if other == word)
                && (self.visible_rows.as_ref()).is_none_or(|rows| rows.get(row as usize))
        });
        rows
    }
}

fn find_code<T: Copy + Into<u64>>(codes: &[T], code: u64) -> Vec<u32> {
    let matches = (0..)
        .zip(codes)
        .filter(|(_, other)| (**other).into() == code);
    matches.map(|(row, _)| row).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn selection_has_exactly_the_visible_rows_that_equal_the_word() {
        let random = &mut StdRng::seed_from_u64(1);
        for shift in 0..64 {
            let mut words = Vec::from_iter((0..200).map(|_| random.random::<i64>() >> shift));
            match shift % 16 {
                1 => words.fill(5),
                2 => words = Vec::from_iter(-100..100),
                _ => words.copy_within(..100, 100),
            }
            let [validity, visible_rows] = [(); 2].map(|()| {
                Bitmap::from_words(Vec::from_iter((0..4).map(|_| random.random())), words.len())
            });
            let column = Column::from_integers(&words, None, Some(validity.clone()));
            for &word in words.iter().chain(&[i64::MIN, i64::MAX]) {
                let selection = RowSelection {
                    equality: Equality { position: 0, word },
                    visible_rows: Some(Arc::new(visible_rows.clone())),
                };
                let expected = (0..words.len()).filter(|&row| {
                    words[row] == word && validity.get(row) && visible_rows.get(row)
                });
                let actual = selection.list_rows(&column).into_iter();
                assert!(actual.map(|row| row as usize).eq(expected), "shift {shift}");
            }
        }
    }
}
