//! The storage protocol and its client.
//!
//! The client is blocking and starts no thread, so a PostgreSQL backend can use it.

mod calls;
mod client;
mod link;
mod page_buffers;
mod protocol;

pub use client::{ClientError, StorageClient, Ticket};
pub use page_buffers::release_page_buffers;
pub use protocol::{
    MAX_PAGES_PER_REQUEST, ReadPosition, Request, RequestFrame, Response, ResponseFrame,
    STORAGE_SERVICE, ShardStatus, StorageError,
};
