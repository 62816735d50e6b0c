//! Removes the rows of a probe morsel that cannot have a match, before any operator reads them.

use std::convert::identity;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use lakeshared_columnar::{Bitmap, Codes, Column};
use lakeshared_expression::kernels::collect_indexes;
use lakeshared_expression::vector::Rows;

use super::index::KeyIndex;

/// After a filter has kept over three quarters of a morsel, this many morsels run without it.
const SKIP_COUNT: u32 = 15;

/// Testing one gathered key costs as much as testing this many adjacent ones.
const GATHER_COST_FACTOR: usize = 6;

/// The values of one integer or time key on the build side.
pub struct ColumnFilter {
    index: Arc<KeyIndex>,
    /// The number of morsels that skip `filter_column`, because it recently removed few rows.
    skip_count: AtomicU32,
}

/// Returns the function that decodes a code of `column`.
pub fn create_decoder<T: Into<i64>>(column: &Column) -> impl Fn(T) -> i64 + Copy + use<T> {
    let base = column.get_bounds().min;
    move |code| base.wrapping_add(code.into())
}

impl ColumnFilter {
    pub(super) fn new(index: Arc<KeyIndex>) -> ColumnFilter {
        let skip_count = AtomicU32::new(0);
        ColumnFilter { index, skip_count }
    }

    /// Estimates the fraction of the rows of `column` that have a match, from its zone map. It is
    /// zero only if none has.
    pub fn estimate_selectivity(&self, column: &Column) -> f64 {
        self.index.compute_density(column.get_bounds())
    }

    /// Removes rows without a match from `rows`, unless that has not paid on recent morsels. The
    /// estimate is too low if the probe has only those of the values in its range that are keys.
    pub fn filter_column(&self, column: &Column, rows: &mut Bitmap) {
        let decrement = |count: u32| count.checked_sub(1);
        if (self.skip_count.fetch_update(Relaxed, Relaxed, decrement)).is_ok() {
            return;
        }
        let row_count = rows.count_ones();
        if row_count * GATHER_COST_FACTOR < rows.len() {
            self.test_sparse_rows(column, rows);
        } else {
            self.test_all_rows(column, rows);
        }
        if rows.count_ones() * 4 > row_count * 3 {
            self.skip_count.store(SKIP_COUNT, Relaxed);
        }
    }

    fn test_sparse_rows(&self, column: &Column, rows: &mut Bitmap) {
        let positions = Rc::new(collect_indexes(rows));
        let (keys, _) = Rows::Indexes(positions.clone()).decode_integers(column);
        let mut matches = Bitmap::new(keys.len(), true);
        self.index.test_keys(&keys, identity, &mut matches);
        *rows = Bitmap::new(rows.len(), false);
        (matches.iter_ones()).for_each(|index| rows.set(positions[index] as usize, true));
    }

    fn test_all_rows(&self, column: &Column, rows: &mut Bitmap) {
        match column.get_codes() {
            Codes::U16(codes) => self.index.test_keys(codes, create_decoder(column), rows),
            Codes::U32(codes) => self.index.test_keys(codes, create_decoder(column), rows),
            _ => {
                let len = rows.len();
                let (keys, _) = Rows::Range { start: 0, len }.decode_integers(column);
                self.index.test_keys(&keys, identity, rows)
            }
        }
    }
}
