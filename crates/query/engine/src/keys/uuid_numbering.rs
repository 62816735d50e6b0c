//! Numbers the values of a `uuid` group key in vector passes.

use std::rc::Rc;
use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, DatumList, Interpretation};
use lakeshared_expression::kernels::{build_mask, collect_indexes, fill_masked, map_values};
use lakeshared_expression::vector::{Vector, list_values};

use super::encoder::{MAX_CACHED_DICTIONARY_LEN, has_distinct_entries, split_uuids};
use super::table::KeyTable;

const UNKNOWN_NUMBER: i64 = -1;

/// Equal values get the same number. Numbers are consecutive, so that a dense array finds the group.
#[derive(Default)]
pub struct UuidNumbering {
    table: KeyTable,
    /// The latest small dictionary, and the number of each of its entries that a row has used.
    dictionary: Option<Arc<DatumList>>,
    entry_numbers: Vec<i64>,
}

impl UuidNumbering {
    pub fn get_byte_size(&self) -> usize {
        self.table.get_byte_size() + self.entry_numbers.capacity() * size_of::<i64>()
    }

    /// Returns the numbers of the `active` rows that are not NULL.
    pub fn assign_numbers(&mut self, vector: &Vector, active: &Bitmap) -> Rc<Vector> {
        let mut unknown_rows = vector.get_valid_rows(active);
        let is_cached = self.switch_dictionary(vector);
        let mut numbers = vec![0; active.len()];
        if is_cached {
            let entry_numbers = self.entry_numbers.as_slice();
            numbers = map_values(&vector.values, move |entry| entry_numbers[entry as usize]);
            let uncached_rows = build_mask(&numbers, |number| number == UNKNOWN_NUMBER);
            fill_masked(&mut numbers, &uncached_rows, true, 0);
            unknown_rows.intersect(&uncached_rows);
        }
        if unknown_rows.has_ones() {
            let rows = collect_indexes(&unknown_rows);
            let words = match unknown_rows.has_zeros() {
                true => split_uuids(&vector.gather(&rows)),
                false => split_uuids(vector),
            };
            let (indexes, _) = self.table.insert_keys(&list_values(&words), rows.len());
            for (row, index) in rows.into_iter().zip(indexes) {
                numbers[row as usize] = index.into();
                if is_cached {
                    self.entry_numbers[vector.values[row as usize] as usize] = index.into();
                }
            }
        }
        let bounds = Bounds::new(0, self.table.get_len().saturating_sub(1) as i64);
        Rc::new(Vector::from_bounded_words(
            numbers,
            bounds,
            vector.validity.clone(),
        ))
    }

    /// Makes `entry_numbers` those of the dictionary of `vector`. Returns false if it has no small one.
    fn switch_dictionary(&mut self, vector: &Vector) -> bool {
        let Interpretation::Datums(dictionary) = &vector.interpretation else {
            return false;
        };
        if dictionary.len() > MAX_CACHED_DICTIONARY_LEN || has_distinct_entries(vector) {
            return false;
        }
        if !(self.dictionary.as_ref()).is_some_and(|cached| Arc::ptr_eq(cached, dictionary)) {
            self.dictionary = Some(dictionary.clone());
            self.entry_numbers.clear();
            self.entry_numbers.resize(dictionary.len(), UNKNOWN_NUMBER);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use lakeshared_columnar::Value;

    use super::*;

    #[test]
    fn numbers_are_equal_exactly_if_the_values_are() {
        let (mut numbering, mut expected_numbers) = (UuidNumbering::default(), HashMap::new());
        for entry_count in [3, 700, MAX_CACHED_DICTIONARY_LEN + 1, 5] {
            let uuids =
                (0..entry_count as u128).flat_map(|entry| ((entry % 600) << 60).to_le_bytes());
            let datums = Arc::new(DatumList::from_fixed_length(uuids.collect(), 16));
            for step in [1, 7] {
                let entries = Vec::from_iter((0..1000).map(|row| row * step % entry_count as i64));
                let rows = Vec::from_iter(0..1000);
                let vector = Vector {
                    interpretation: Interpretation::Datums(datums.clone()),
                    ..Vector::from_words(entries, Some(build_mask(&rows, |row| row % 11 > 0)))
                };
                let active = build_mask(&rows, move |row| row % 5 != step % 5);
                let numbers = numbering.assign_numbers(&vector, &active);
                assert!(
                    numbers
                        .bounds
                        .contains(Bounds::from_values(&numbers.values))
                );
                for row in vector.get_valid_rows(&active).iter_ones() {
                    let Value::Bytes(uuid) = vector.get_value(row) else {
                        panic!("row {row} is not NULL");
                    };
                    let new_number = expected_numbers.len() as i64;
                    let expected = *expected_numbers.entry(uuid.to_vec()).or_insert(new_number);
                    assert_eq!(numbers.values[row], expected);
                }
            }
        }
    }
}
