//! Lossless conversion between the heap pages of one stripe and a Parquet file.

mod encoder;
mod error;
mod reader;
mod values;
mod visibility;

pub use encoder::{EncodedImage, ImageSource, encode_image};
pub use error::ImageError;
pub use reader::{ImageMetadata, ImageReader, RowGroup, RowVersion};
pub use values::{ColumnData, ColumnValues};
pub use visibility::{TransactionResolver, TransactionStatus};
