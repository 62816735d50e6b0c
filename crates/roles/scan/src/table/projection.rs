//! Presents stored columns as the columns that a query's catalog snapshot defines.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder, StorageClass, Value};
use lakeshared_plan::{ScanColumn, ScanError};

use super::segment::{HiddenColumn, ScanPosition, SealedRows, UNDECODABLE_ATTRIBUTE_COUNT};
use crate::store::{ColumnGroup, LoadError};

/// One segment at one LSN. It stays valid whatever happens to the table afterwards.
#[derive(Clone)]
pub struct SegmentSnapshot {
    pub position: ScanPosition,
    pub rows: Arc<SealedRows>,
    /// `None` if all rows are visible.
    pub visible_rows: Option<Arc<Bitmap>>,
    pub visible_count: usize,
}

impl From<LoadError> for ScanError {
    fn from(error: LoadError) -> ScanError {
        ScanError::Unavailable(error.to_string())
    }
}

impl ColumnGroup {
    /// Converts `ScanColumn::attribute_index` to the index of a segment's column.
    pub fn get_stored_index(&self, attribute_index: usize) -> usize {
        match attribute_index {
            ScanColumn::ADDRESS_INDEX => HiddenColumn::Address.get_index(self.count_columns()),
            index => index,
        }
    }
}

impl SealedRows {
    /// Like `get_stored_index`, but returns `None` for an attribute that is newer than the rows.
    pub fn find_attribute(&self, attribute_index: usize) -> Option<usize> {
        (attribute_index == ScanColumn::ADDRESS_INDEX
            || attribute_index < self.descriptor.columns.len())
        .then(|| self.columns.get_stored_index(attribute_index))
    }

    /// Tells whether the stored column at `column.attribute_index` is `column` as it is.
    pub fn stores_column(&self, column: &ScanColumn) -> bool {
        let (index, expected) = (column.attribute_index, &column.descriptor);
        if index == ScanColumn::ADDRESS_INDEX {
            return true;
        }
        let (min_count, max_count) = self.attribute_counts.clone().into_inner();
        let has_missing_values = usize::from(min_count) <= index;
        usize::from(max_count) > index
            && max_count != UNDECODABLE_ATTRIBUTE_COUNT
            && self.descriptor.columns.get(index).is_some_and(|stored| {
                stored.layout == expected.layout
                    && StorageClass::from_descriptor(stored)
                        == StorageClass::from_descriptor(expected)
                    && (!has_missing_values || stored.missing_value == expected.missing_value)
            })
    }

    /// Returns the index of the stored column that is `column` as it is.
    pub fn find_stored_index(&self, column: &ScanColumn) -> Option<usize> {
        (self.stores_column(column)).then(|| self.columns.get_stored_index(column.attribute_index))
    }

    pub fn get_zone_map(&self, column: &ScanColumn) -> Option<Bounds> {
        self.zone_maps[self.find_stored_index(column)?]
    }
}

impl SegmentSnapshot {
    /// Returns `None` if all rows are visible.
    pub fn get_partial_visibility(&self) -> Option<Arc<Bitmap>> {
        self.visible_rows.clone()
    }

    pub fn convert_column(&self, column: &ScanColumn) -> Result<Column, ScanError> {
        let all_rows = || Arc::new(Bitmap::new(self.rows.row_count, true));
        (self.rows).convert_column(
            column,
            &self.get_partial_visibility().unwrap_or_else(all_rows),
        )
    }
}

impl SealedRows {
    /// Builds a column that was added later, or that was stored under a descriptor that differs
    /// from the query's. Only `needed_rows` get their values.
    pub fn convert_column(
        &self,
        column: &ScanColumn,
        needed_rows: &Bitmap,
    ) -> Result<Column, ScanError> {
        let (index, expected) = (column.attribute_index, &column.descriptor);
        let class = StorageClass::from_descriptor(expected);
        if usize::from(*self.attribute_counts.end()) <= index {
            let missing_value = &expected.missing_value;
            return Ok(Column::from_constant(class, missing_value, self.row_count));
        }
        let values = (self.descriptor.columns.get(index))
            .filter(|stored| stored.layout == expected.layout)
            .map(|_| self.columns.read_column(index))
            .transpose()?;
        let counts_index = HiddenColumn::AttributeCount.get_index(self.zone_maps.len());
        let attribute_counts = self.columns.read_column(counts_index)?;
        let mut builder = ColumnBuilder::with_capacity(class, self.row_count);
        for row in 0..self.row_count {
            match (attribute_counts.get_value(row), &values) {
                _ if !needed_rows.get(row) => builder.push_null(),
                (Value::Word(count), _) if count as usize <= index => {
                    builder.push_datum(&expected.missing_value);
                }
                (Value::Word(count), Some(values))
                    if count as u16 != UNDECODABLE_ATTRIBUTE_COUNT =>
                {
                    builder.push_datum(&values.get_value(row).to_datum());
                }
                _ => {
                    return Err(ScanError::Refused(format!(
                        "a tuple does not match the logged definition of column {:?}",
                        expected.name
                    )));
                }
            }
        }
        Ok(builder.finish())
    }
}
