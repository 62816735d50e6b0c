//! The errors of object store operations.

#[derive(Debug, thiserror::Error)]
pub enum BucketError {
    #[error("object {name} does not exist")]
    NotFound { name: String },
    /// A conditional write lost to another write. It did not land and never will.
    #[error("object {name} was changed by another writer")]
    Conflict { name: String },
    /// The outcome of the operation is unknown. A write may have landed, or may land later.
    #[error("the object store did not complete a request for {name}: {message}")]
    Unavailable { name: String, message: String },
    #[error("object {name} is corrupt: {message}")]
    Corrupt { name: String, message: String },
    /// The configuration is wrong, or the store lacks a required feature.
    #[error("{0}")]
    Unusable(String),
    #[error("cannot create the object store client: {0}")]
    Setup(String),
}
