//! Decoded values of one expression for one batch.

use std::rc::Rc;

use lakeshared_columnar::{
    Bitmap, Bounds, Codes, Column, ColumnBuilder, Interpretation, MAX_SCALE, StorageClass, Value,
};
use lakeshared_plan::DataType;

use crate::Result;
use crate::kernels::{
    collect_indexes, fill_masked, gather_scattered, gather_values, intersect_optional,
    intersect_validity, map_and_prefetch, map_values,
};
use crate::services::CancellationCounter;
use crate::value::{get_power_of_ten, get_sort_key, get_storage_class, is_float};

/// Some rows of a column or vector.
#[derive(Clone, Debug)]
pub enum Rows {
    /// `start` is a multiple of 64.
    Range {
        start: usize,
        len: usize,
    },
    Indexes(Rc<Vec<u32>>),
}

impl Rows {
    pub fn get_len(&self) -> usize {
        match self {
            Rows::Range { len, .. } => *len,
            Rows::Indexes(indexes) => indexes.len(),
        }
    }

    pub fn select_bits(&self, bitmap: &Bitmap) -> Bitmap {
        match self {
            &Rows::Range { start, len } => bitmap.copy_range(start..start + len),
            Rows::Indexes(indexes) => bitmap.gather(indexes),
        }
    }

    /// Returns the integers of `column`, in its own interpretation, and their bounds.
    pub fn decode_integers(&self, column: &Column) -> (Vec<i64>, Bounds) {
        let mut bounds = column.get_bounds();
        let base = bounds.min;
        let values = match (column.get_codes(), self) {
            (Codes::Constant, _) => vec![base; self.get_len()],
            (Codes::Sequence, &Rows::Range { start, len }) => {
                bounds = Bounds::new(base + start as i64, base + (start + len.max(1) - 1) as i64);
                (0..len as i64).map(|offset| bounds.min + offset).collect()
            }
            (Codes::Sequence, Rows::Indexes(rows)) => {
                map_values(rows, move |row| base + i64::from(row))
            }
            (Codes::U8(codes), _) => self.decode(codes, base),
            (Codes::U16(codes), _) => self.decode(codes, base),
            (Codes::U32(codes), _) => self.decode(codes, base),
            (Codes::U64(codes), _) => self.decode(codes, base),
        };
        (values, bounds)
    }

    fn decode<T: Copy + Into<u64>>(&self, codes: &[T], base: i64) -> Vec<i64> {
        let add_base = move |code: T| base.wrapping_add(code.into() as i64);
        match self {
            &Rows::Range { start, len } => map_and_prefetch(codes, start..start + len, add_base),
            Rows::Indexes(indexes) => gather_scattered(codes, indexes, add_base),
        }
    }
}

/// One `i64` for each row, interpreted as in a column.
///
/// An expression is evaluated for a set of active rows. Other rows, and NULL rows, hold unspecified
/// integers, but **every** integer lies within `bounds`. So a kernel that cannot fail for any value
/// within the bounds can ignore masks.
#[derive(Clone, Debug)]
pub struct Vector {
    pub values: Vec<i64>,
    pub bounds: Bounds,
    pub validity: Option<Bitmap>,
    pub interpretation: Interpretation,
    /// For `Scaled`, the display scale of each row if any can be below the common scale. The digits
    /// beyond a row's display scale are zero.
    pub display_scales: Option<Vec<i64>>,
}

impl Vector {
    pub fn from_words(values: Vec<i64>, validity: Option<Bitmap>) -> Vector {
        let bounds = Bounds::from_values(&values);
        Vector::from_bounded_words(values, bounds, validity)
    }

    pub fn from_bounded_words(
        values: Vec<i64>,
        bounds: Bounds,
        validity: Option<Bitmap>,
    ) -> Vector {
        Vector {
            values,
            bounds,
            validity,
            interpretation: Interpretation::Word,
            display_scales: None,
        }
    }

    /// Reinterprets the integers as mantissas.
    pub fn into_scaled(self, scale: u16, display_scales: Option<Vec<i64>>) -> Vector {
        Vector {
            interpretation: Interpretation::Scaled { scale },
            display_scales,
            ..self
        }
    }

    pub fn from_column(column: &Column, rows: &Rows) -> Vector {
        let (values, bounds) = rows.decode_integers(column);
        let validity = column.get_validity().map(|valid| rows.select_bits(valid));
        let validity = validity.filter(Bitmap::has_zeros);
        if let &Interpretation::MixedScales(layout) = column.get_interpretation() {
            let get_mantissa = move |integer| layout.get_mantissa(integer);
            let display_scales =
                map_values(&values, move |integer| layout.get_display_scale(integer));
            let bounds = Bounds::new(get_mantissa(bounds.min), get_mantissa(bounds.max));
            return Vector::from_bounded_words(map_values(&values, get_mantissa), bounds, validity)
                .into_scaled(layout.scale, Some(display_scales));
        }
        Vector {
            values,
            bounds,
            validity,
            interpretation: column.get_interpretation().clone(),
            display_scales: None,
        }
    }

    /// Like [`build_column`].
    pub fn try_from_rows(
        data_type: DataType,
        rows: &Bitmap,
        push_row: impl FnMut(usize, &mut ColumnBuilder) -> Result<()>,
    ) -> Result<Vector> {
        let column = build_column(data_type, rows, push_row)?;
        Ok(Vector::from_column(
            &column,
            &Rows::Range {
                start: 0,
                len: rows.len(),
            },
        ))
    }

    /// Creates a single row.
    pub fn from_value(class: StorageClass, value: Value<'_>) -> Vector {
        let mut builder = ColumnBuilder::new(class);
        builder.push_value(value);
        Vector::from_column(&builder.finish(), &Rows::Range { start: 0, len: 1 })
    }

    /// Repeats the row of a single-row vector.
    pub fn repeat(&self, len: usize) -> Vector {
        Vector {
            values: vec![self.values[0]; len],
            bounds: Bounds::new(self.values[0], self.values[0]),
            validity: (!self.is_valid(0)).then(|| Bitmap::new(len, false)),
            interpretation: self.interpretation.clone(),
            display_scales: self
                .display_scales
                .as_ref()
                .map(|scales| vec![scales[0]; len]),
        }
    }

    pub fn gather(&self, indexes: &[u32]) -> Vector {
        Vector {
            values: gather_values(&self.values, indexes),
            bounds: self.bounds,
            validity: self.validity.as_ref().map(|valid| valid.gather(indexes)),
            interpretation: self.interpretation.clone(),
            display_scales: self
                .display_scales
                .as_ref()
                .map(|scales| gather_values(scales, indexes)),
        }
    }

    #[inline]
    pub fn is_valid(&self, row: usize) -> bool {
        self.validity.as_ref().is_none_or(|valid| valid.get(row))
    }

    /// Returns the rows of `active` that are not NULL.
    pub fn get_valid_rows(&self, active: &Bitmap) -> Bitmap {
        intersect_validity(active, self.validity.as_ref())
    }

    #[inline(always)]
    pub fn get_value(&self, row: usize) -> Value<'_> {
        if !self.is_valid(row) {
            return Value::Null;
        }
        match (
            self.interpretation.get_value(self.values[row]),
            &self.display_scales,
        ) {
            (Value::Scaled { mantissa, scale }, Some(display_scales)) => {
                let display_scale = display_scales[row] as u16;
                let mantissa = mantissa / get_power_of_ten(scale - display_scale);
                Value::Scaled {
                    mantissa,
                    scale: display_scale,
                }
            }
            (value, _) => value,
        }
    }

    /// Returns the vector with zero in each NULL row, and without its validity.
    pub fn replace_nulls_with_zero(self: &Rc<Vector>) -> Rc<Vector> {
        let Some(validity) = &self.validity else {
            return self.clone();
        };
        let mut values = self.values.clone();
        fill_masked(&mut values, validity, false, 0);
        Rc::new(Vector::from_bounded_words(
            values,
            self.bounds.union(Bounds::default()),
            None,
        ))
    }

    pub fn append_rows_to(&self, builder: &mut ColumnBuilder, rows: impl Iterator<Item = usize>) {
        if self.validity.is_none() && self.display_scales.is_none() {
            builder.append_integers(&self.interpretation, rows.map(|row| self.values[row]));
        } else {
            rows.for_each(|row| builder.push_value(self.get_value(row)));
        }
    }

    /// Like `append_rows_to`, for the rows in `selection`.
    pub fn append_selection_to(&self, builder: &mut ColumnBuilder, selection: &Bitmap) {
        if self.display_scales.is_some() || selection.has_zeros() {
            return self.append_indexes_to(builder, &collect_indexes(selection));
        }
        builder.append_slice(&self.interpretation, &self.values, self.validity.as_ref());
    }

    /// Like `append_rows_to`, in vector passes.
    pub fn append_indexes_to(&self, builder: &mut ColumnBuilder, rows: &[u32]) {
        if self.display_scales.is_some() {
            return self.append_rows_to(builder, rows.iter().map(|&row| row as usize));
        }
        let validity = self.validity.as_ref().map(|valid| valid.gather(rows));
        let values = gather_values(&self.values, rows);
        builder.append_slice(&self.interpretation, &values, validity.as_ref());
    }

    pub fn get_scale(&self) -> Option<u16> {
        match self.interpretation {
            Interpretation::Scaled { scale } => Some(scale),
            _ => None,
        }
    }

    /// Returns the display scale of each row of a `Scaled` vector.
    pub fn get_display_scales(&self) -> Vec<i64> {
        let repeat_scale = || vec![self.get_scale().unwrap_or(0).into(); self.values.len()];
        self.display_scales.clone().unwrap_or_else(repeat_scale)
    }

    /// Applies `function` to each active row that is not NULL.
    pub fn try_map_words(
        &self,
        active: &Bitmap,
        mut function: impl FnMut(usize, i64) -> Result<i64>,
    ) -> Result<Vector> {
        let rows = self.get_valid_rows(active);
        let mut values = vec![0; self.values.len()];
        let mut counter = CancellationCounter::default();
        for row in rows.iter_ones() {
            counter.count_row()?;
            values[row] = function(row, self.values[row])?;
        }
        // A result in place of the zeros keeps the bounds tight.
        if let Some(row) = rows.iter_ones().next() {
            let replacement = values[row];
            fill_masked(&mut values, &rows, false, replacement);
        }
        Ok(Vector::from_words(values, self.validity.clone()))
    }

    /// Maps pass-by-value datums to integers with the same order and equality.
    pub fn to_sort_keys(self: &Rc<Vector>, data_type: DataType) -> Rc<Vector> {
        if !is_float(data_type) {
            return self.clone();
        }
        let keys = map_values(&self.values, move |word| get_sort_key(data_type, word));
        Rc::new(Vector::from_words(keys, self.validity.clone()))
    }

    /// Converts numerics to the `Scaled` interpretation, if the active rows fit it.
    pub fn to_scaled(self: &Rc<Vector>, active: &Bitmap) -> Option<Rc<Vector>> {
        if self.get_scale().is_some() {
            return Some(self.clone());
        }
        let mut values = vec![0; self.values.len()];
        let mut scales = vec![0; self.values.len()];
        let rows = self.get_valid_rows(active);
        for row in rows.iter_ones() {
            let (mantissa, scale) = self.get_value(row).to_scaled()?;
            (values[row], scales[row]) = (mantissa, i64::from(scale));
        }
        let max_scale = Bounds::from_values(&scales).max;
        for row in rows.iter_ones() {
            values[row] =
                values[row].checked_mul(get_power_of_ten((max_scale - scales[row]) as u16))?;
        }
        let is_uniform = rows.iter_ones().all(|row| scales[row] == max_scale);
        let vector = Vector::from_words(values, self.validity.clone());
        Some(Rc::new(vector.into_scaled(
            max_scale as u16,
            (!is_uniform).then_some(scales),
        )))
    }

    /// Like `raise_scale`, but also accepts the current scale.
    pub fn rescale(self: &Rc<Vector>, scale: u16) -> Option<Rc<Vector>> {
        if self.get_scale()? == scale {
            return Some(self.clone());
        }
        self.raise_scale(scale).map(Rc::new)
    }

    /// Raises the common scale of a `Scaled` vector, if the bounds allow it. Display scales stay.
    pub fn raise_scale(&self, scale: u16) -> Option<Vector> {
        let added_digits = scale
            .checked_sub(self.get_scale()?)
            .filter(|&count| count > 0)?;
        let factor = (scale <= MAX_SCALE).then(|| get_power_of_ten(added_digits))?;
        let bounds = Bounds::new(
            self.bounds.min.checked_mul(factor)?,
            self.bounds.max.checked_mul(factor)?,
        );
        let values = map_values(&self.values, move |value| value.wrapping_mul(factor));
        let vector = Vector::from_bounded_words(values, bounds, self.validity.clone());
        Some(vector.into_scaled(scale, Some(self.get_display_scales())))
    }
}

/// Calls `push_row` to append the value of each row in `rows`. The other rows are NULL.
pub fn build_column(
    data_type: DataType,
    rows: &Bitmap,
    mut push_row: impl FnMut(usize, &mut ColumnBuilder) -> Result<()>,
) -> Result<Column> {
    let mut builder = ColumnBuilder::new_temporary(get_storage_class(data_type));
    let mut counter = CancellationCounter::default();
    for row in 0..rows.len() {
        if rows.get(row) {
            counter.count_row()?;
            push_row(row, &mut builder)?
        } else {
            builder.push_null()
        }
    }
    Ok(builder.finish())
}

/// Converts two numeric vectors to one common scale, if their active rows fit it.
pub fn align_scales(
    left: &Rc<Vector>,
    right: &Rc<Vector>,
    active: &Bitmap,
) -> Option<(Rc<Vector>, Rc<Vector>)> {
    let (left, right) = (left.to_scaled(active)?, right.to_scaled(active)?);
    let scale = left.get_scale().max(right.get_scale())?;
    Some((left.rescale(scale)?, right.rescale(scale)?))
}

pub fn list_values(vectors: &[Rc<Vector>]) -> Vec<&[i64]> {
    vectors
        .iter()
        .map(|vector| vector.values.as_slice())
        .collect()
}

/// Returns the validity of a strict function's result.
pub fn combine_validity(left: &Vector, right: &Vector) -> Option<Bitmap> {
    intersect_optional(left.validity.as_ref(), right.validity.as_ref())
}
