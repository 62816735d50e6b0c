//! Materialized intermediate rows.

use std::sync::Arc;

use lakeshared_columnar::{Column, ColumnBuilder, StorageClass};
use lakeshared_expression::batch::{BATCH_ROW_COUNT, Batch};
use lakeshared_expression::error::create_invalid_data_error;
use lakeshared_expression::value::get_storage_class;
use lakeshared_plan::DataType;
use serde::{Deserialize, Serialize};

use crate::{Morsel, Result};

/// A builder is full at either limit. It can exceed them by one batch.
pub const MAX_CHUNK_ROW_COUNT: usize = 32_768;
pub const MAX_CHUNK_BYTES: usize = 2 << 20;

/// Rows in encoded columns. They are cheap to clone and to serialize.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub row_count: usize,
    pub columns: Vec<Arc<Column>>,
}

impl Chunk {
    pub fn get_byte_size(&self) -> usize {
        self.columns
            .iter()
            .map(|column| column.get_byte_size())
            .sum()
    }

    pub fn may_have_toasted_datums(&self) -> bool {
        (self.columns.iter()).any(|column| column.may_have_toasted_datums())
    }

    pub fn into_morsel(self) -> Morsel {
        Morsel {
            row_count: self.row_count,
            columns: self.columns,
            visibility: None,
            deferred: None,
        }
    }

    pub fn check_types(&self, types: &[DataType]) -> Result<()> {
        check_columns(&self.columns, self.row_count, types)
    }
}

pub fn count_rows(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.row_count).sum()
}

/// Checks columns from outside the engine, so that operators can rely on their shape.
pub fn check_columns(columns: &[Arc<Column>], row_count: usize, types: &[DataType]) -> Result<()> {
    let is_match = |(column, &data_type): (&Arc<Column>, &DataType)| {
        let is_compatible = match column.get_class() {
            StorageClass::Word => data_type.is_by_value(),
            StorageClass::Numeric => matches!(data_type, DataType::Numeric | DataType::OpaqueBytes),
            StorageClass::Varlena | StorageClass::FixedBytes => !data_type.is_by_value(),
        };
        is_compatible && column.get_row_count() == row_count
    };
    let has_valid_size = columns.len() == types.len() && u32::try_from(row_count).is_ok();
    if has_valid_size && columns.iter().zip(types).all(is_match) {
        return Ok(());
    }
    let shapes = columns
        .iter()
        .map(|column| (column.get_class(), column.get_row_count()));
    Err(create_invalid_data_error(format!(
        "expected {row_count} rows of {types:?}, found {:?}",
        shapes.collect::<Vec<_>>()
    )))
}

#[derive(Debug)]
pub struct ChunkBuilder {
    pub row_count: usize,
    pub columns: Vec<ColumnBuilder>,
}

impl ChunkBuilder {
    pub fn new(types: &[DataType]) -> ChunkBuilder {
        let classes = types.iter().map(|&data_type| get_storage_class(data_type));
        ChunkBuilder {
            row_count: 0,
            columns: classes.map(ColumnBuilder::new_temporary).collect(),
        }
    }

    pub fn append_batch(&mut self, batch: &Batch<'_>) {
        self.add_row_count(batch.selection.count_ones());
        for (builder, column) in self.columns.iter_mut().zip(&batch.columns) {
            column.append_to(builder, &batch.selection);
        }
    }

    /// Precedes appending `row_count` rows to each column. Once the builder exceeds two batches, it
    /// reserves a whole chunk, because each doubling would copy all rows.
    pub fn add_row_count(&mut self, row_count: usize) {
        let capacity = MAX_CHUNK_ROW_COUNT + BATCH_ROW_COUNT;
        if self.row_count + row_count > 2 * BATCH_ROW_COUNT
            && capacity * size_of::<i64>() * self.columns.len() < MAX_CHUNK_BYTES * 3 / 4
        {
            let free_count = capacity.saturating_sub(self.row_count);
            (self.columns.iter_mut()).for_each(|column| column.reserve_rows(free_count));
        }
        self.row_count += row_count;
    }

    pub fn append_chunk(&mut self, chunk: &Chunk) {
        self.row_count += chunk.row_count;
        for (builder, column) in self.columns.iter_mut().zip(&chunk.columns) {
            builder.append_rows(column, 0..chunk.row_count);
        }
    }

    pub fn get_byte_size(&self) -> usize {
        self.columns.iter().map(ColumnBuilder::get_byte_size).sum()
    }

    pub fn is_full(&self) -> bool {
        self.row_count >= MAX_CHUNK_ROW_COUNT || self.get_byte_size() >= MAX_CHUNK_BYTES
    }

    /// Returns the appended rows and leaves the builder empty.
    pub fn take_chunk(&mut self) -> Chunk {
        let take_column = |builder: &mut ColumnBuilder| {
            Arc::new(
                std::mem::replace(builder, ColumnBuilder::new_temporary(builder.get_class()))
                    .finish(),
            )
        };
        Chunk {
            row_count: std::mem::take(&mut self.row_count),
            columns: self.columns.iter_mut().map(take_column).collect(),
        }
    }
}
