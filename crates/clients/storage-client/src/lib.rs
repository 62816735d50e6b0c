//! The storage protocol and its client.
//!
//! The client is blocking and starts no thread, so a PostgreSQL backend can use it.

mod attempts;
mod calls;
mod client;
mod history;
mod link;
mod page_buffers;
mod progress;
mod protocol;

pub use client::{ClientError, StorageClient, Ticket};
pub use history::{HISTORY_SHARD, HistoryPoint, HistoryRequest, HistoryResponse};
pub use page_buffers::release_page_buffers;
pub use progress::ProgressMonitor;
pub use protocol::{
    BackupCursor, CacheStatus, MAX_PAGES_PER_REQUEST, MIN_BULK_PAGE_COUNT, ReadPosition, Request,
    RequestFrame, Response, ResponseFrame, STORAGE_SERVICE, ShardProgress, ShardStatus,
    StorageError,
};
