//! The errors of encoding and decoding.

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
