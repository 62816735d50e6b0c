//! PostgreSQL state outside relation pages: transaction status, counters and relation sizes.
//!
//! [`read_data_directory`] creates a [`SystemState`], [`SystemState::apply`] advances it by one WAL
//! record, [`SystemState::list_chunks`] and [`SystemState::encode_base_backup`] serialize it, and
//! [`SystemState::write_start_files`] turns it into a writer's data directory.

mod apply;
mod branch_script;
mod buffer_list;
mod changes;
mod chunks;
mod compression;
mod control;
mod creations;
mod error;
mod identity;
mod import;
mod layout;
mod multixact;
mod origins;
mod pending_descriptors;
mod relations;
mod segment;
mod slots;
mod slru;
mod start_files;
mod state;
mod stored_files;
mod tablespaces;
#[cfg(test)]
mod tests;
mod transactions;
mod unlogged_lsn;
mod versioned;
mod xid_gaps;

pub use apply::is_status_truncation;
pub use branch_script::{BRANCH_ERROR_PATH, BRANCH_SCRIPT_PATH};
pub use buffer_list::{BufferGroup, BufferList};
pub use changes::{RecordTime, StateChange};
pub use chunks::{Chunk, StateAssembler};
pub use compression::decompress_lz4;
pub use control::Counters;
pub use creations::AbortRecords;
pub use error::StateError;
pub use import::{ImportedDirectory, add_descriptor_file, read_data_directory};
pub use pending_descriptors::VERIFIED_DESCRIPTORS_PATH;
pub use relations::{ForkState, RelationState};
pub use segment::create_multixact_spill_file;
pub use state::{Effect, SystemState};
pub use stored_files::UPDATED_TEMPLATE_PATH;
pub use tablespaces::TABLESPACE_LOCATION_DIRECTORY;
pub use transactions::{TransactionStatus, get_last_reserved_xid};
pub use unlogged_lsn::{read_unlogged_lsn, write_unlogged_lsn};
pub use xid_gaps::{XID_GAPS_PATH, translate_xid};
