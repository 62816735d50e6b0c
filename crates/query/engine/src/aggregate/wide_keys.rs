//! Numbers the values of a group key that is computed as wide decimals.

use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds};
use lakeshared_expression::batch::BatchColumn;
use lakeshared_expression::decimal::LimbLayout;
use lakeshared_expression::kernels::{fill_masked, gather_values, intersect_validity, map_values};
use lakeshared_expression::vector::Vector;

use crate::Result;
use crate::keys::KeyTable;

/// Equal values get the same number. Numbers are consecutive, so that a dense array finds the group.
#[derive(Default)]
pub struct WideKeyNumbering {
    /// The index of a value's encoded word is its number.
    words: KeyTable,
    /// A cache of known values by their limbs, which saves encoding them.
    limbs: KeyTable,
    layout: LimbLayout,
    /// The number of each entry of `limbs`.
    numbers: Vec<i64>,
}

impl WideKeyNumbering {
    pub fn get_byte_size(&self) -> usize {
        self.words.get_byte_size() + self.limbs.get_byte_size() + self.numbers.capacity() * 8
    }

    /// `encode` maps the given rows of a vector to words that are equal exactly if the values are.
    pub fn assign_numbers(
        &mut self,
        key: &BatchColumn<'_>,
        selection: &Bitmap,
        mut encode: impl FnMut(&Rc<Vector>, &Bitmap) -> Result<Rc<Vector>>,
    ) -> Result<Rc<Vector>> {
        let wide_rows = key.as_wide().and_then(|values| {
            let rows = intersect_validity(selection, values.validity.as_ref());
            let first_row = rows.iter_ones().next()?;
            Some((values, rows, first_row))
        });
        let Some((values, rows, first_row)) = wide_rows else {
            let words = encode(&key.get_vector(), selection)?;
            let numbers = self.number_words(&words.values);
            return Ok(self.create_vector(numbers, words.validity.clone()));
        };
        if self.layout.extend_to(values) {
            (self.limbs, self.numbers) = Default::default();
        }
        let mut columns = self.layout.pack_limbs(values, rows.len());
        if rows.has_zeros() {
            for column in &mut columns {
                let placeholder = column[first_row];
                fill_masked(column, &rows, false, placeholder);
            }
        }
        let columns: Vec<&[i64]> = columns.iter().map(Vec::as_slice).collect();
        let (indexes, mut new_rows) = self.limbs.insert_keys(&columns, rows.len());
        if !new_rows.is_empty() {
            for row in new_rows.iter_mut().filter(|row| !rows.get(**row as usize)) {
                *row = first_row as u32;
            }
            let all_rows = Bitmap::new(new_rows.len(), true);
            let new_values = Rc::new(values.gather(&new_rows).to_vector(&all_rows)?);
            let new_numbers = self.number_words(&encode(&new_values, &all_rows)?.values);
            self.numbers.extend(new_numbers);
        }
        Ok(self.create_vector(
            gather_values(&self.numbers, &indexes),
            values.validity.clone(),
        ))
    }

    fn number_words(&mut self, words: &[i64]) -> Vec<i64> {
        map_values(&self.words.insert_keys(&[words], words.len()).0, i64::from)
    }

    fn create_vector(&self, numbers: Vec<i64>, validity: Option<Bitmap>) -> Rc<Vector> {
        let bounds = Bounds::new(0, self.words.get_len() as i64 - 1);
        Rc::new(Vector::from_bounded_words(numbers, bounds, validity))
    }
}
