//! PostgreSQL state outside relation pages: transaction status, counters and relation sizes.
//!
//! [`read_data_directory`] creates a [`SystemState`], [`SystemState::apply`] advances it by one WAL
//! record, [`SystemState::list_chunks`] and [`SystemState::encode_base_backup`] serialize it, and
//! [`SystemState::write_start_files`] turns it into a writer's data directory.

mod apply;
mod changes;
mod chunks;
mod compression;
mod control;
mod error;
mod import;
mod layout;
mod multixact;
mod origins;
mod relations;
mod slru;
mod start_files;
mod state;
#[cfg(test)]
mod tests;
mod transactions;
mod versioned;

pub use apply::is_status_truncation;
pub use changes::StateChange;
pub use chunks::Chunk;
pub use compression::decompress_lz4;
pub use control::Counters;
pub use error::StateError;
pub use import::{ImportedDirectory, add_descriptor_file, read_data_directory};
pub use relations::{ForkState, RelationState};
pub use state::{Effect, SystemState};
pub use transactions::TransactionStatus;
