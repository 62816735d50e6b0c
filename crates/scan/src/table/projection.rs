//! Presents stored columns as the columns that a query's catalog snapshot defines.

use std::sync::Arc;

use lakeshared_columnar::{Bitmap, Column, ColumnBuilder, StorageClass};
use lakeshared_engine::Morsel;
use lakeshared_plan::{ScanColumn, ScanError};

use super::segment::{RowHeader, SealedRows};

/// One segment at one LSN. It stays valid whatever happens to the table afterwards.
pub struct SegmentSnapshot {
    pub rows: Arc<SealedRows>,
    pub visible_rows: Arc<Bitmap>,
    pub visible_count: usize,
}

impl SegmentSnapshot {
    pub fn build_morsel(&self, columns: &[ScanColumn]) -> Result<Morsel, ScanError> {
        let row_count = self.rows.headers.len();
        let columns = columns.iter().map(|column| self.project_column(column));
        Ok(Morsel {
            row_count,
            columns: columns.collect::<Result<_, _>>()?,
            visibility: (self.visible_count < row_count).then(|| self.visible_rows.clone()),
        })
    }

    fn project_column(&self, column: &ScanColumn) -> Result<Arc<Column>, ScanError> {
        let rows = &*self.rows;
        let index = column.attribute_index;
        let expected = &column.descriptor;
        let class = StorageClass::from_descriptor(expected);
        let (min_count, max_count) = rows.attribute_counts.clone().into_inner();
        if usize::from(max_count) <= index {
            let constant =
                Column::from_constant(class, &expected.missing_value, rows.headers.len());
            return Ok(Arc::new(constant));
        }
        let is_usable = rows.descriptor.columns.get(index).is_some_and(|stored| {
            let has_missing_values = usize::from(min_count) <= index;
            stored.layout == expected.layout
                && rows.columns[index].get_class() == class
                && (!has_missing_values || stored.missing_value == expected.missing_value)
        });
        if is_usable && max_count != RowHeader::UNDECODABLE {
            return Ok(rows.columns[index].clone());
        }
        self.convert_column(column, class).map(Arc::new)
    }

    /// Rebuilds a column that was stored under a descriptor that differs from the query's.
    fn convert_column(
        &self,
        column: &ScanColumn,
        class: StorageClass,
    ) -> Result<Column, ScanError> {
        let rows = &*self.rows;
        let index = column.attribute_index;
        let stored = rows.descriptor.columns.get(index);
        let has_same_layout =
            stored.is_some_and(|stored| stored.layout == column.descriptor.layout);
        let mut builder = ColumnBuilder::with_capacity(class, rows.headers.len());
        for (row, header) in rows.headers.iter().enumerate() {
            if !self.visible_rows.get(row) {
                builder.push_null();
            } else if usize::from(header.attribute_count) <= index {
                builder.push_datum(&column.descriptor.missing_value);
            } else if has_same_layout && header.attribute_count != RowHeader::UNDECODABLE {
                builder.push_datum(&rows.columns[index].get_value(row).to_datum());
            } else {
                return Err(ScanError::Refused(format!(
                    "tuple ({},{}) does not match the logged definition of column {:?}",
                    header.block, header.offset, column.descriptor.name
                )));
            }
        }
        Ok(builder.finish())
    }
}
