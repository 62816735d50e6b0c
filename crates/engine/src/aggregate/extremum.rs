//! `min` and `max`.

use std::cmp::Ordering;
use std::rc::Rc;

use lakeshared_columnar::{Bitmap, Bounds, ColumnBuilder, Interpretation, Value};
use lakeshared_plan::DataType;
use lakeshared_types::Datum;

use super::grouper::GroupIds;
use crate::Result;
use crate::kernels::{build_mask, fill_masked, intersect_validity};
use crate::value::{compare_values, get_sort_key, is_float};
use crate::vector::Vector;

/// Keeps an integer for inputs whose integers are ordered and mean the same as in the first such
/// vector, and a datum for all other inputs.
pub struct Extremum {
    data_type: DataType,
    /// `Less` for `min` and `Greater` for `max`.
    preference: Ordering,
    interpretation: Option<Interpretation>,
    integers: Vec<Option<i64>>,
    datums: Vec<Datum>,
    datum_bytes: usize,
}

impl Extremum {
    pub fn new(data_type: DataType, preference: Ordering) -> Extremum {
        Extremum {
            data_type,
            preference,
            interpretation: None,
            integers: Vec::new(),
            datums: Vec::new(),
            datum_bytes: 0,
        }
    }

    pub fn get_byte_size(&self) -> usize {
        self.integers.capacity() * 16
            + self.datums.capacity() * size_of::<Datum>()
            + self.datum_bytes
    }

    /// None of `rows` is NULL.
    pub fn add_rows(
        &mut self,
        group_count: usize,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Rc<Vector>,
    ) -> Result<()> {
        let is_ordered = !matches!(vector.interpretation, Interpretation::Datums(_))
            && vector.display_scales.is_none();
        if !is_ordered
            || *self
                .interpretation
                .get_or_insert_with(|| vector.interpretation.clone())
                != vector.interpretation
        {
            self.datums.resize(group_count, Datum::Null);
            return rows
                .iter_ones()
                .try_for_each(|row| self.add_datum(groups.get(row), vector.get_value(row)));
        }
        self.integers.resize(group_count, None);
        let data_type = self.data_type;
        let extreme_row;
        let rows = match groups {
            GroupIds::Single(_) => {
                extreme_row =
                    find_extreme_row(&vector.to_sort_keys(data_type), rows, self.preference);
                &extreme_row
            }
            GroupIds::PerRow(_) => rows,
        };
        match (self.preference, is_float(data_type)) {
            (Ordering::Less, false) => {
                self.add_integers(groups, rows, vector, |new, old| new < old)
            }
            (_, false) => self.add_integers(groups, rows, vector, |new, old| new > old),
            (preference, true) => self.add_integers(groups, rows, vector, |new, old| {
                get_sort_key(data_type, new).cmp(&get_sort_key(data_type, old)) == preference
            }),
        }
        Ok(())
    }

    pub fn append_result(&self, group: usize, builder: &mut ColumnBuilder) -> Result<()> {
        let integer = self
            .integers
            .get(group)
            .copied()
            .flatten()
            .zip(self.interpretation.as_ref());
        let integer = integer.map_or(Value::Null, |(integer, interpretation)| {
            interpretation.get_value(integer)
        });
        let datum = self.datums.get(group).map_or(Value::Null, Value::from);
        builder.push_value(if self.is_preferred(datum, integer)? {
            datum
        } else {
            integer
        });
        Ok(())
    }

    #[inline]
    fn add_integers(
        &mut self,
        groups: &GroupIds,
        rows: &Bitmap,
        vector: &Vector,
        is_preferred: impl Fn(i64, i64) -> bool,
    ) {
        for row in rows.iter_ones() {
            let (extremum, integer) = (&mut self.integers[groups.get(row)], vector.values[row]);
            if extremum.is_none_or(|extremum| is_preferred(integer, extremum)) {
                *extremum = Some(integer);
            }
        }
    }

    fn add_datum(&mut self, group: usize, value: Value<'_>) -> Result<()> {
        if self.is_preferred(value, (&self.datums[group]).into())? {
            let get_len = |datum: &Datum| {
                if let Datum::Bytes(bytes) = datum {
                    bytes.len()
                } else {
                    0
                }
            };
            let previous = std::mem::replace(&mut self.datums[group], value.to_datum());
            self.datum_bytes = self.datum_bytes + get_len(&self.datums[group]) - get_len(&previous);
        }
        Ok(())
    }

    fn is_preferred(&self, candidate: Value<'_>, current: Value<'_>) -> Result<bool> {
        Ok(match (candidate, current) {
            (Value::Null, _) => false,
            (_, Value::Null) => true,
            _ => compare_values(self.data_type, candidate, current)? == self.preference,
        })
    }
}

/// Returns one of `rows` that has the preferred key, or no row if there is none.
fn find_extreme_row(keys: &Vector, rows: &Bitmap, preference: Ordering) -> Bitmap {
    let mut values = keys.values.clone();
    let is_min = preference == Ordering::Less;
    fill_masked(
        &mut values,
        rows,
        false,
        if is_min { i64::MAX } else { i64::MIN },
    );
    let Bounds { min, max } = Bounds::from_values(&values);
    let extreme = if is_min { min } else { max };
    let extreme_rows = intersect_validity(
        rows,
        Some(&build_mask(&values, move |value| value == extreme)),
    );
    let mut first_row = Bitmap::new(rows.len(), false);
    extreme_rows
        .iter_ones()
        .take(1)
        .for_each(|row| first_row.set(row, true));
    first_row
}
