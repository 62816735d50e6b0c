//! Lossless conversion between the heap pages of one stripe and a Parquet file.
//!
//! The file has one row for each stored tuple, with a typed column for each attribute. Hidden
//! `_ls_*` columns hold the tuple's address, header and visibility, the page layout, and the bytes
//! of whatever the typed columns cannot reproduce.

mod assembly;
mod codec;
mod column_pages;
mod columns;
mod decimal;
mod decoder;
mod encoder;
mod encodings;
mod error;
mod file;
mod layout;
mod overflow;
mod page_index;
mod plain;
mod reader;
mod row_index;
mod schema;
mod sections;
mod statistics;
mod summary;
mod values;
mod visibility;

pub use columns::ImageColumn;
pub use decimal::select_decimal_type;
pub use encoder::{EncodedImage, ImageSource, encode_image};
pub use error::ImageError;
pub use file::ImageMetadata;
pub use page_index::{ImagePart, PageIndex, decode_indexed_image};
pub use reader::{ImageReader, SummarizedImage};
pub use row_index::RowVersion;
pub use statistics::{ColumnStatistics, KeyKind, KeyRange};
pub use summary::{ImageSummary, RowGroupSummary};
pub use visibility::{TransactionResolver, TransactionStatus};
