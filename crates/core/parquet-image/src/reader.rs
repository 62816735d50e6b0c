//! Reading of pages, rows and columns from an image.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow_buffer::BooleanBuffer;
use bytes::Bytes;
use lakeshared_pgformat::tuple::infomask2::ATTRIBUTE_COUNT_MASK;
use lakeshared_types::{BlockNumber, ColumnDescriptor, Page, Xid};
use parquet::file::statistics::Statistics;

use crate::codec::Codec;
use crate::decoder::visit_pages;
use crate::encoder::get_missing_attribute;
use crate::error::report_invalid;
use crate::file::{FileReader, WideImageLock, split_rows};
use crate::overflow::parse_overflow;
use crate::schema::Hidden;
use crate::{ChunkSource, ColumnData, ImageError, ImageMetadata};

const MAX_PREALLOCATED_PAGES: u32 = 32_768;

/// A tuple that is visible at the image's LSN, or whose insertion is in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowVersion {
    pub block: BlockNumber,
    /// The line pointer number, from 1.
    pub offset: u16,
    pub attribute_count: u16,
    /// The inserting transaction if it is in progress, otherwise `Xid::INVALID`.
    pub pending_inserter: Xid,
    /// The deleting transaction if it is in progress, otherwise `Xid::INVALID`.
    pub pending_deleter: Xid,
}

/// An open image. Threads can read its row groups concurrently.
pub struct ImageReader {
    file: Arc<FileReader>,
    /// The reader that row groups keep for their columns.
    column_file: Arc<FileReader>,
}

impl ImageReader {
    /// Verifies the checksum of `content` and parses its metadata.
    pub fn open(content: Bytes) -> Result<ImageReader, ImageError> {
        let file = Arc::new(FileReader::open(content)?);
        let column_file = file.clone();
        Ok(ImageReader { file, column_file })
    }

    /// Makes each [`RowGroupColumns`] read from `source`, so that it does not keep the content.
    pub fn with_chunk_source(
        self,
        source: Arc<dyn ChunkSource>,
    ) -> Result<ImageReader, ImageError> {
        Ok(ImageReader {
            column_file: Arc::new(self.file.release_content(source)?),
            ..self
        })
    }

    pub fn get_metadata(&self) -> &ImageMetadata {
        &self.file.metadata
    }

    /// Returns the encoded pages, byte for byte.
    pub fn decode_pages(&self) -> Result<Vec<Page>, ImageError> {
        static DECODING_LOCK: WideImageLock = WideImageLock::new();
        let _guard = DECODING_LOCK.lock_if_wide(&self.get_metadata().descriptor);
        let capacity = self.get_metadata().block_count.min(MAX_PREALLOCATED_PAGES);
        let mut pages = Vec::with_capacity(capacity as usize);
        visit_pages(&self.file, |_, page| {
            pages.extend_from_slice(std::slice::from_ref(page?));
            Ok(())
        })?;
        Ok(pages)
    }

    pub fn get_row_group_count(&self) -> usize {
        self.file.get_row_group_count()
    }

    /// Reads the addresses and visibility of one row group. Row groups are in block order.
    pub fn read_row_group(&self, index: usize) -> Result<RowGroup, ImageError> {
        let metadata = self.get_metadata();
        if let Some(block) = metadata.malformed_block {
            let relation = metadata.descriptor.relation;
            return Err(report_invalid(format!(
                "block {block} of {relation} is corrupt or does not match the table's descriptor"
            )));
        }
        let (rows, live_rows) = read_live_rows(&self.file, index)?;
        let overflow = self.file.read_hidden_column(index, Hidden::Overflow)?;
        let overflow = parse_overflow(&overflow, metadata.descriptor.columns.len())?;
        let min_attribute_count = rows.iter().map(|row| row.attribute_count).min();
        Ok(RowGroup {
            rows,
            columns: RowGroupColumns {
                file: self.column_file.clone(),
                index,
                live_rows,
                has_overflow: overflow.iter().map(|values| !values.is_empty()).collect(),
                min_attribute_count: min_attribute_count.unwrap_or(0).into(),
            },
        })
    }
}

/// Returns the visible and pending rows, and which rows of the row group they are.
fn read_live_rows(
    file: &FileReader,
    row_group: usize,
) -> Result<(Vec<RowVersion>, BooleanBuffer), ImageError> {
    let read_hidden = |column| file.read_hidden_column(row_group, column);
    let is_visible = read_hidden(Hidden::Visible)?.words;
    let inserters = read_hidden(Hidden::PendingInserter)?.words;
    let deleters = read_hidden(Hidden::PendingDeleter)?.words;
    let blocks = read_hidden(Hidden::Block)?.words;
    let offsets = read_hidden(Hidden::Offset)?.words;
    let flags = read_hidden(Hidden::Flags)?.words;
    let is_live = |row: usize| is_visible[row] != 0 || inserters[row] != 0;
    let live_rows = BooleanBuffer::collect_bool(is_visible.len(), is_live);
    let mut rows = Vec::with_capacity(live_rows.count_set_bits());
    rows.extend(live_rows.set_indices().map(|row| RowVersion {
        block: blocks[row] as u32,
        offset: offsets[row] as u16,
        attribute_count: (flags[row] >> 16) as u16 & ATTRIBUTE_COUNT_MASK,
        pending_inserter: Xid(inserters[row] as u32),
        pending_deleter: Xid(deleters[row] as u32),
    }));
    Ok((rows, live_rows))
}

/// The visible and pending rows of a range of pages.
pub struct RowGroup {
    /// In address order.
    pub rows: Vec<RowVersion>,
    pub columns: RowGroupColumns,
}

impl RowGroup {
    /// See [`RowGroupColumns::read_column`].
    pub fn read_column(
        &self,
        column_index: usize,
        column: &ColumnDescriptor,
    ) -> Result<ColumnData, ImageError> {
        self.columns.read_column(column_index, column, None)
    }
}

/// Decodes the columns of a [`RowGroup`] on demand. It keeps one bit for each row.
pub struct RowGroupColumns {
    file: Arc<FileReader>,
    index: usize,
    /// The visible and pending rows among all rows of the row group.
    live_rows: BooleanBuffer,
    /// For each attribute, whether `_ls_overflow` has values of it.
    has_overflow: Vec<bool>,
    min_attribute_count: usize,
}

impl RowGroupColumns {
    /// Reads [`RowGroup::rows`] again.
    pub fn read_rows(&self) -> Result<Vec<RowVersion>, ImageError> {
        Ok(read_live_rows(&self.file, self.index)?.0)
    }

    /// Returns the compressed bytes of an attribute that the file has, so that another thread can
    /// decode them.
    pub fn fetch_column(&self, column_index: usize) -> Result<Option<Bytes>, ImageError> {
        let is_stored = column_index < self.has_overflow.len();
        (is_stored.then(|| self.file.read_chunk(self.index, column_index))).transpose()
    }

    pub fn is_remote(&self) -> bool {
        self.file.is_remote()
    }

    /// Reads the attribute at `column_index` (`attnum - 1`) for each visible or pending row.
    ///
    /// `column` can come from another descriptor of the table than the image's. Rows without the
    /// attribute get its `missing_value`. `chunk` is `None` or the result of `fetch_column`.
    pub fn read_column(
        &self,
        column_index: usize,
        column: &ColumnDescriptor,
        chunk: Option<Bytes>,
    ) -> Result<ColumnData, ImageError> {
        let mut batches = self.read_column_batches(column_index, column, chunk, 1)?;
        batches.next().expect("a column has at least one batch")
    }

    /// Returns the rows of `read_column` in 1 to `max_batch_count` batches, each decoded on demand.
    pub fn read_column_batches(
        &self,
        column_index: usize,
        column: &ColumnDescriptor,
        chunk: Option<Bytes>,
        max_batch_count: usize,
    ) -> Result<impl Iterator<Item = Result<ColumnData, ImageError>>, ImageError> {
        let mut stored_batches = (self.has_layout(column_index, column))
            .then(|| self.read_stored_batches(column_index, chunk, max_batch_count))
            .transpose()?;
        let needs_conversion = self.needs_conversion(column_index, column);
        let rows = needs_conversion.then(|| self.read_rows()).transpose()?;
        let mut rows = rows.unwrap_or_default().into_iter();
        let read_batch = move |file_rows: Range<usize>| {
            let live_rows = self.live_rows.slice(file_rows.start, file_rows.len());
            let stored_data = stored_batches.as_mut().and_then(Iterator::next);
            match stored_data.transpose()? {
                Some(data) if !needs_conversion => Ok(select_live_rows(data, &live_rows)),
                data => {
                    let rows = live_rows.set_indices().zip(&mut rows);
                    convert_rows(column_index, column, data, rows)
                }
            }
        };
        Ok(split_rows(self.live_rows.len(), max_batch_count).map(read_batch))
    }

    /// Tells whether the Parquet column alone holds every value that `read_column` returns. No
    /// value is then a TOAST pointer.
    pub fn is_typed_column_complete(&self, column_index: usize, column: &ColumnDescriptor) -> bool {
        !self.needs_conversion(column_index, column) && !self.has_overflow[column_index]
    }

    /// Returns a range that contains the words of an integer, date or timestamp column, from the
    /// file's statistics.
    pub fn get_word_range(
        &self,
        column_index: usize,
        column: &ColumnDescriptor,
    ) -> Option<RangeInclusive<i64>> {
        let codec = Codec::select(column);
        let is_integer = matches!(
            codec,
            Codec::Integer { .. } | Codec::Date | Codec::Timestamp { .. }
        );
        if !is_integer || !self.is_typed_column_complete(column_index, column) {
            return None;
        }
        let chunk = self.file.get_chunk_metadata(self.index, column_index)?;
        let (min, max): (i64, i64) = match chunk.statistics()? {
            Statistics::Int32(values) => ((*values.min_opt()?).into(), (*values.max_opt()?).into()),
            Statistics::Int64(values) => (*values.min_opt()?, *values.max_opt()?),
            _ => return None,
        };
        let offset = codec.get_epoch_offset();
        Some(min.checked_sub(offset)?..=max.checked_sub(offset)?)
    }

    /// Returns the size of the column in the file before compression.
    pub fn get_uncompressed_size(&self, column_index: usize) -> usize {
        let chunk = self.file.get_chunk_metadata(self.index, column_index);
        chunk.map_or(0, |chunk| chunk.uncompressed_size().max(0) as usize)
    }

    /// Returns the size of the result of `fetch_column`.
    pub fn get_compressed_size(&self, column_index: usize) -> usize {
        let chunk = self.file.get_chunk_metadata(self.index, column_index);
        chunk.map_or(0, |chunk| chunk.compressed_size().max(0) as usize)
    }

    fn has_layout(&self, column_index: usize, column: &ColumnDescriptor) -> bool {
        let stored_column = self.file.metadata.descriptor.columns.get(column_index);
        stored_column.is_some_and(|stored| stored.layout == column.layout)
    }

    fn needs_conversion(&self, column_index: usize, column: &ColumnDescriptor) -> bool {
        !self.has_layout(column_index, column)
            || self.file.columns[column_index].codec != Codec::select(column)
            || column_index >= self.min_attribute_count
    }

    /// Includes the dead rows.
    fn read_stored_batches(
        &self,
        column_index: usize,
        chunk: Option<Bytes>,
        max_batch_count: usize,
    ) -> Result<impl Iterator<Item = Result<ColumnData, ImageError>>, ImageError> {
        let mut overflow = Vec::new();
        if self.has_overflow[column_index] {
            let values = self.file.read_hidden_column(self.index, Hidden::Overflow)?;
            overflow = parse_overflow(&values, self.has_overflow.len())?.swap_remove(column_index);
        }
        let chunk = chunk.map_or_else(|| self.file.read_chunk(self.index, column_index), Ok)?;
        let batches = (self.file).decode_chunk(self.index, column_index, chunk, max_batch_count)?;
        let codec = self.file.columns[column_index].codec;
        let (mut overflow, mut end_row) = (overflow.into_iter().peekable(), 0);
        Ok(batches.map(move |values| {
            let (values, first_row) = (values?, end_row);
            end_row += values.is_null.len() as u32;
            let batch_overflow = std::iter::from_fn(|| overflow.next_if(|(row, _)| *row < end_row))
                .map(|(row, datum)| (row - first_row, datum));
            Ok(codec.restore_column(values, &Vec::from_iter(batch_overflow)))
        }))
    }
}

fn select_live_rows(data: ColumnData, live_rows: &BooleanBuffer) -> ColumnData {
    match live_rows.count_set_bits() == data.is_null.len() {
        true => data,
        false => data.select_rows(&live_rows.set_indices_u32().collect::<Vec<_>>()),
    }
}

/// Returns the values of `rows` as `column` defines them. Each row has its index in `stored_data`,
/// which is `None` if the file has no column of that layout.
fn convert_rows(
    column_index: usize,
    column: &ColumnDescriptor,
    stored_data: Option<ColumnData>,
    rows: impl Iterator<Item = (usize, RowVersion)>,
) -> Result<ColumnData, ImageError> {
    let row_capacity = stored_data.as_ref().map_or(0, |data| data.is_null.len());
    let attributes = stored_data.map(|data| data.into_attributes(column.layout.length));
    let missing_value = get_missing_attribute(column);
    let mut data = ColumnData::new(column, row_capacity);
    for (index, row) in rows {
        data.push_attribute(match &attributes {
            _ if column_index >= row.attribute_count.into() => missing_value.as_deref(),
            Some(attributes) => attributes.get_attribute(index),
            // The layouts differ only after the inserter's `ADD COLUMN` has aborted.
            None if row.pending_inserter != Xid::INVALID => None,
            None => {
                let name = &column.name;
                return Err(report_invalid(format!(
                    "column {name:?} has another layout"
                )));
            }
        });
    }
    Ok(data)
}
