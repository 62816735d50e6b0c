//! Reading of pages, rows and columns from an image.

use bytes::Bytes;
use lakeshared_types::{BlockNumber, ColumnDescriptor, Lsn, Page, TableDescriptor, Xid};

use crate::{ColumnData, ImageError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImageMetadata {
    pub descriptor: TableDescriptor,
    pub lsn: Lsn,
    pub first_block: BlockNumber,
    pub block_count: u32,
}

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
    metadata: ImageMetadata,
}

impl ImageReader {
    /// Verifies the checksum of `content` and parses its metadata.
    pub fn open(_content: Bytes) -> Result<ImageReader, ImageError> {
        Err(ImageError::Invalid("no decoder".to_owned()))
    }

    pub fn get_metadata(&self) -> &ImageMetadata {
        &self.metadata
    }

    /// Returns the encoded pages, byte for byte.
    pub fn decode_pages(&self) -> Result<Vec<Page>, ImageError> {
        Err(ImageError::Invalid("no decoder".to_owned()))
    }

    pub fn get_row_group_count(&self) -> usize {
        0
    }

    /// Reads the addresses and visibility of one row group. Row groups are in block order.
    pub fn read_row_group(&self, _index: usize) -> Result<RowGroup, ImageError> {
        Err(ImageError::Invalid("no decoder".to_owned()))
    }
}

/// The visible and pending rows of a range of pages.
pub struct RowGroup {
    /// In address order.
    pub rows: Vec<RowVersion>,
}

impl RowGroup {
    /// Reads the attribute at `column_index` (`attnum - 1`) for each of `rows`.
    ///
    /// `column` can come from a newer descriptor than the image's. Rows without the attribute get
    /// its `missing_value`.
    pub fn read_column(
        &self,
        _column_index: usize,
        _column: &ColumnDescriptor,
    ) -> Result<ColumnData, ImageError> {
        Err(ImageError::Invalid("no decoder".to_owned()))
    }
}
