//! Intermediate rows that stay on the node that produced them until another fragment reads them.

mod key_summary;
mod part;
mod resume;
mod store;
mod writer;

pub use key_summary::KeySummaries;
pub use part::{ChunkAddress, Location, Part};
pub use resume::{DuplicateFilter, StreamLog};
pub use store::{ChunkExchange, OutputStore};
pub use writer::{KeyRanges, OutputLayout, Partitioning, materialize_rows};
