//! The errors of encoding and decoding.

use lakeshared_pgformat::FormatError;
use lakeshared_types::Xid;

#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error("invalid Parquet image: {0}")]
    Invalid(String),
    #[error("the status of transaction {} is unknown", .0.0)]
    UnknownTransaction(Xid),
    #[error("the members of multixact {0} are unknown")]
    UnknownMultixact(u32),
}

pub(crate) type Result<T> = std::result::Result<T, ImageError>;

#[cold]
pub(crate) fn report_invalid(message: impl ToString) -> ImageError {
    ImageError::Invalid(message.to_string())
}

impl From<FormatError> for ImageError {
    fn from(error: FormatError) -> ImageError {
        report_invalid(error)
    }
}

impl From<parquet::errors::ParquetError> for ImageError {
    fn from(error: parquet::errors::ParquetError) -> ImageError {
        report_invalid(error)
    }
}

impl From<arrow_schema::ArrowError> for ImageError {
    fn from(error: arrow_schema::ArrowError) -> ImageError {
        report_invalid(error)
    }
}
