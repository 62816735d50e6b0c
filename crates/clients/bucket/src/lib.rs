//! A blocking object store client with retries, and records that change by conditional PUT.

mod check;
mod client;
mod credentials;
mod directory;
mod download_limiter;
mod error;
mod record;
mod record_encoding;
mod responses;
mod retry;
mod uplink;

pub use bytes::Bytes;
pub use check::PROBE_OBJECT_NAME;
pub use client::{Bucket, ObjectInfo};
pub use directory::CLUSTER_RECORD_NAME;
pub use download_limiter::{DownloadLimiter, DownloadPermit};
pub use error::BucketError;
pub use record::{RecordUpdate, RecordVersion, Versioned};
pub use record_encoding::{Record, decode_postcard, decode_tagged};
pub use retry::RetryPolicy;
