//! Segments whose columns are decoded from a Parquet image on demand.

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_columnar::{Bitmap, Bounds, Column, ColumnBuilder, StorageClass};
use lakeshared_parquet_image::{
    ColumnData, ColumnValues, ImageError, RowGroup, RowGroupColumns, RowVersion,
};
use lakeshared_plan::ScanColumn;
use lakeshared_types::{TableDescriptor, Xid};

use super::Table;
use super::row_set::RowId;
use super::segment::{HiddenColumn, Origin, ScanPosition, SealedRows, Segment, SegmentId};
use super::visibility::Visibility;
use crate::store::{ColumnGroup, ColumnSource, ColumnSummary, LoadError};

/// Codes are byte-aligned, so they take more than the bit-packed values in the image.
const ESTIMATED_EXTRA_BYTES_PER_ROW: usize = 2;
/// A small dictionary in the image can expand to a row group's 32 MiB, which no reservation covers.
const DATUM_BATCH_COUNT: usize = 32;

impl Table {
    /// Adds the rows of `row_group`, of which there are from 1 to `MAX_SEGMENT_ROW_COUNT`.
    pub fn add_image_rows(&mut self, row_group: RowGroup, file_name: Arc<str>) {
        let RowGroup { rows, columns } = row_group;
        let id = SegmentId::allocate();
        let mut first_row = 0;
        for block_rows in rows.chunk_by(|left, right| left.block == right.block) {
            let row_ids = (first_row..).map(|row| RowId::new(id, row));
            let offsets = block_rows.iter().map(|row| row.offset);
            self.index
                .insert_rows(block_rows[0].block, offsets.zip(row_ids));
            first_row += block_rows.len();
        }
        let mut visible_rows = Bitmap::new(rows.len(), true);
        for (row, version) in rows.iter().enumerate() {
            if version.pending_inserter != Xid::INVALID {
                visible_rows.set(row, false);
                let changes = self.pending.entry(version.pending_inserter).or_default();
                changes.inserts.insert(RowId::new(id, row));
            }
            if version.pending_deleter != Xid::INVALID {
                let changes = self.pending.entry(version.pending_deleter).or_default();
                changes.deletes.insert(RowId::new(id, row));
            }
        }
        let position = ScanPosition {
            origin: Origin::Image,
            rank: rows[0].block.into(),
        };
        let source = ImageColumns {
            descriptor: self.descriptor.clone(),
            columns,
            file_name,
        };
        let sealed_rows = self.describe_image_rows(&rows, source);
        let segment =
            Segment::from_sealed_rows(sealed_rows, Visibility::new(visible_rows), position, true);
        self.segments.insert(id, segment);
    }

    fn describe_image_rows(&self, rows: &[RowVersion], source: ImageColumns) -> SealedRows {
        let (mut summaries, mut zone_maps) = (Vec::new(), Vec::new());
        for (index, column) in self.descriptor.columns.iter().enumerate() {
            summaries.push(ColumnSummary {
                byte_count: source.columns.get_uncompressed_size(index)
                    + rows.len() * ESTIMATED_EXTRA_BYTES_PER_ROW,
                may_have_external_datums: column.layout.length == -1
                    && !source.columns.is_typed_column_complete(index, column),
            });
            let range = source.columns.get_word_range(index, column);
            zone_maps.push(range.map(|range| Bounds::new(*range.start(), *range.end())));
        }
        for _ in HiddenColumn::ALL {
            summaries.push(ColumnSummary {
                byte_count: rows.len() * ESTIMATED_EXTRA_BYTES_PER_ROW,
                may_have_external_datums: false,
            });
            zone_maps.push(None);
        }
        let [first_address, last_address] = [&rows[0], &rows[rows.len() - 1]].map(get_address);
        zone_maps[HiddenColumn::Address.get_index(&self.descriptor)] =
            Some(Bounds::new(first_address, last_address));
        let counts = || rows.iter().map(|row| row.attribute_count);
        SealedRows {
            descriptor: self.descriptor.clone(),
            row_count: rows.len(),
            columns: ColumnGroup::new(&self.store, Some(Box::new(source)), summaries.into_iter()),
            zone_maps: zone_maps.into(),
            attribute_counts: counts().min().unwrap_or(0)..=counts().max().unwrap_or(0),
        }
    }
}

fn get_address(row: &RowVersion) -> i64 {
    ScanColumn::encode_address(row.block, row.offset)
}

struct ImageColumns {
    descriptor: Arc<TableDescriptor>,
    columns: RowGroupColumns,
    file_name: Arc<str>,
}

impl ImageColumns {
    fn decode_column(&self, index: usize, chunk: Option<Bytes>) -> Result<Column, ImageError> {
        let attributes = &self.descriptor.columns;
        if let Some(column) = attributes.get(index) {
            let class = StorageClass::from_descriptor(column);
            if !ColumnData::has_datums(column) {
                let data = self.columns.read_column(index, column, chunk)?;
                return Ok(encode_column(class, &data));
            }
            let mut builder = ColumnBuilder::new(class);
            for data in
                (self.columns).read_column_batches(index, column, chunk, DATUM_BATCH_COUNT)?
            {
                append_values(&mut builder, &data?);
            }
            return Ok(builder.finish());
        }
        let get_word = |row: &RowVersion| match HiddenColumn::ALL[index - attributes.len()] {
            HiddenColumn::Address => get_address(row),
            HiddenColumn::AttributeCount => i64::from(row.attribute_count),
        };
        let words: Vec<i64> = self.columns.read_rows()?.iter().map(get_word).collect();
        Ok(Column::from_integers(&words, None, None))
    }

    fn convert_error(&self, error: ImageError) -> LoadError {
        let message = format!("cannot read {}: {error}", self.file_name);
        match error {
            ImageError::Unavailable(_) => LoadError::Unavailable(message),
            _ => LoadError::Lost(message),
        }
    }
}

impl ColumnSource for ImageColumns {
    fn is_remote(&self) -> bool {
        self.columns.is_remote()
    }

    fn get_fetch_size(&self, index: usize) -> usize {
        self.columns.get_compressed_size(index)
    }

    fn fetch_column(&self, index: usize) -> Result<Option<Bytes>, LoadError> {
        (self.columns.fetch_column(index)).map_err(|error| self.convert_error(error))
    }

    fn read_column(&self, index: usize, fetched: Option<Bytes>) -> Result<Column, LoadError> {
        (self.decode_column(index, fetched)).map_err(|error| self.convert_error(error))
    }
}

fn encode_column(class: StorageClass, data: &ColumnData) -> Column {
    match &data.values {
        _ if data.is_null.contains(&true) => {}
        ColumnValues::Words(words) => return Column::from_integers(words, None, None),
        ColumnValues::Decimals {
            scale,
            values,
            exceptions,
        } if exceptions.is_empty() => {
            return Column::from_integers(values, Some((*scale).into()), None);
        }
        _ => {}
    }
    let mut builder = ColumnBuilder::with_capacity(class, data.is_null.len());
    append_values(&mut builder, data);
    builder.finish()
}

fn append_values(builder: &mut ColumnBuilder, data: &ColumnData) {
    let mut next_exception_index = 0;
    for (row, &is_null) in data.is_null.iter().enumerate() {
        match &data.values {
            _ if is_null => builder.push_null(),
            ColumnValues::Words(words) => builder.push_word(words[row]),
            ColumnValues::Decimals {
                scale,
                values,
                exceptions,
            } => match exceptions.get(next_exception_index) {
                Some((exception_row, datum)) if *exception_row as usize == row => {
                    builder.push_datum_bytes(datum);
                    next_exception_index += 1;
                }
                _ => builder.push_scaled_numeric(values[row], u16::from(*scale)),
            },
            ColumnValues::Datums { offsets, bytes } => {
                builder.push_datum_bytes(&bytes[offsets[row] as usize..offsets[row + 1] as usize]);
            }
        }
    }
}
