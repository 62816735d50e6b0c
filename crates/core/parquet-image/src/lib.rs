//! Lossless conversion between the heap pages of one stripe and a Parquet file.
//!
//! The file has one row for each stored tuple, with a typed column for each attribute. Hidden
//! `_ls_*` columns hold the tuple's address, header and visibility, the page layout, and the bytes
//! of whatever the typed columns cannot reproduce.

mod chunks;
mod codec;
mod column_pages;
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
mod schema;
mod values;
mod visibility;

pub use chunks::ChunkSource;
pub use decimal::select_decimal_type;
pub use encoder::{EncodedImage, ImageSource, encode_image};
pub use error::ImageError;
pub use file::ImageMetadata;
pub use page_index::{ImagePart, PageIndex, decode_indexed_image};
pub use reader::{ImageReader, RowGroup, RowGroupColumns, RowVersion};
pub use values::{ColumnData, ColumnValues};
pub use visibility::{TransactionResolver, TransactionStatus};
