//! A blocking object store client with retries, and records that change by conditional PUT.

mod client;
mod error;
mod record;
mod retry;

pub use bytes::Bytes;
pub use client::{Bucket, ObjectInfo};
pub use error::BucketError;
pub use record::{Record, RecordUpdate, RecordVersion, Versioned};
pub use retry::RetryPolicy;
