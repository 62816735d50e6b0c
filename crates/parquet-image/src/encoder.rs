//! Conversion of heap pages to Parquet.

use bytes::Bytes;
use lakeshared_types::{BlockNumber, Lsn, Page, TableDescriptor, Xid};

use crate::{ImageError, TransactionResolver};

/// Consecutive heap pages exactly at `lsn`. Pages can be all zero, and there can be none.
pub struct ImageSource<'a> {
    pub descriptor: &'a TableDescriptor,
    pub lsn: Lsn,
    pub first_block: BlockNumber,
    pub pages: &'a [Page],
}

pub struct EncodedImage {
    pub content: Bytes,
    /// The transactions in progress that inserted or deleted a row, without duplicates.
    pub pending_xids: Vec<Xid>,
}

/// Encodes the pages and verifies that they decode to the same bytes.
pub fn encode_image(
    _source: &ImageSource<'_>,
    _resolver: &dyn TransactionResolver,
) -> Result<EncodedImage, ImageError> {
    Err(ImageError::Invalid("no encoder".to_owned()))
}
