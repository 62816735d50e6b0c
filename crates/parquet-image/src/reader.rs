//! Reading of pages, rows and columns from an image.

use std::sync::Arc;

use bytes::Bytes;
use lakeshared_pgformat::tuple::infomask2::ATTRIBUTE_COUNT_MASK;
use lakeshared_types::{BlockNumber, ColumnDescriptor, Page, Xid};

use crate::codec::Codec;
use crate::decoder::visit_pages;
use crate::encoder::get_missing_attribute;
use crate::error::report_invalid;
use crate::file::FileReader;
use crate::overflow::{OverflowValue, parse_overflow};
use crate::schema::Hidden;
use crate::{ColumnData, ImageError, ImageMetadata};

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
}

impl ImageReader {
    /// Verifies the checksum of `content` and parses its metadata.
    pub fn open(content: Bytes) -> Result<ImageReader, ImageError> {
        let file = Arc::new(FileReader::open(content)?);
        Ok(ImageReader { file })
    }

    pub fn get_metadata(&self) -> &ImageMetadata {
        &self.file.metadata
    }

    /// Returns the encoded pages, byte for byte.
    pub fn decode_pages(&self) -> Result<Vec<Page>, ImageError> {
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
        let read_hidden = |column| self.file.read_hidden_column(index, column);
        let is_visible = read_hidden(Hidden::Visible)?.words;
        let inserters = read_hidden(Hidden::PendingInserter)?.words;
        let deleters = read_hidden(Hidden::PendingDeleter)?.words;
        let blocks = read_hidden(Hidden::Block)?.words;
        let offsets = read_hidden(Hidden::Offset)?.words;
        let flags = read_hidden(Hidden::Flags)?.words;
        let is_live = |&row: &u32| is_visible[row as usize] != 0 || inserters[row as usize] != 0;
        let file_rows: Vec<u32> = (0..is_visible.len() as u32).filter(is_live).collect();
        let build_row = |row: usize| RowVersion {
            block: blocks[row] as u32,
            offset: offsets[row] as u16,
            attribute_count: (flags[row] >> 16) as u16 & ATTRIBUTE_COUNT_MASK,
            pending_inserter: Xid(inserters[row] as u32),
            pending_deleter: Xid(deleters[row] as u32),
        };
        let rows: Vec<_> = file_rows
            .iter()
            .map(|&row| build_row(row as usize))
            .collect();
        let column_count = metadata.descriptor.columns.len();
        let overflow = parse_overflow(&read_hidden(Hidden::Overflow)?, column_count)?;
        let min_attribute_count = rows.iter().map(|row| row.attribute_count).min();
        Ok(RowGroup {
            rows,
            source: RowGroupSource {
                file: self.file.clone(),
                index,
                file_rows,
                overflow,
                min_attribute_count: min_attribute_count.unwrap_or(0).into(),
            },
        })
    }
}

/// The visible and pending rows of a range of pages.
pub struct RowGroup {
    /// In address order.
    pub rows: Vec<RowVersion>,
    source: RowGroupSource,
}

struct RowGroupSource {
    file: Arc<FileReader>,
    index: usize,
    /// The index of each visible or pending row among all rows of the row group.
    file_rows: Vec<u32>,
    overflow: Vec<Vec<OverflowValue>>,
    min_attribute_count: usize,
}

impl RowGroup {
    /// Reads the attribute at `column_index` (`attnum - 1`) for each of `rows`.
    ///
    /// `column` can come from another descriptor of the table than the image's. Rows without the
    /// attribute get its `missing_value`.
    pub fn read_column(
        &self,
        column_index: usize,
        column: &ColumnDescriptor,
    ) -> Result<ColumnData, ImageError> {
        let source = &self.source;
        let file = &source.file;
        let stored_column = file.metadata.descriptor.columns.get(column_index);
        let mut attributes = None;
        if stored_column.is_some_and(|stored| stored.layout == column.layout) {
            let codec = file.columns[column_index].codec;
            let values = file.read_column(source.index, column_index)?;
            let data = codec.restore_column(values, &source.overflow[column_index]);
            if codec == Codec::select(column) && column_index < source.min_attribute_count {
                return Ok(data.select_rows(&source.file_rows));
            }
            attributes = Some(data.into_attributes(column.layout.length));
        }
        let missing_value = get_missing_attribute(column);
        let mut data = ColumnData::new(column, self.rows.len());
        for (row, &file_row) in self.rows.iter().zip(&source.file_rows) {
            data.push_attribute(match &attributes {
                _ if column_index >= row.attribute_count.into() => missing_value.as_deref(),
                Some(attributes) => attributes.get_attribute(file_row as usize),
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
}
