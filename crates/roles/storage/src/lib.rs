//! The storage node. It follows the log, serves pages at any retained LSN, and publishes each
//! shard's log files and images to the object store.

mod base_backup;
mod branch;
mod cache;
mod catalog;
mod connection;
mod context;
mod creation;
mod doubling;
mod freeze_timer;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod head;
mod history;
mod images;
mod import;
mod ingest;
mod layer;
mod maintenance;
mod node;
mod read;
mod read_pool;
mod rebuild;
mod restore;
mod server;
mod shard;
mod shard_group;
mod shared_state;
#[cfg(test)]
mod simulation;
mod size_history;
mod spill;
mod state_files;
mod state_history;
mod subscriptions;
mod threads;
mod verify;
mod version;

pub use creation::{InitialShards, ProgressCallback};
pub use history::{HistorySource, RestoreTarget};
pub use import::upload_data_directory;
pub use maintenance::count_unimaged_stripes;
pub use node::run_node;
pub use restore::{RestoreReport, find_published_position, restore_cluster};
pub use subscriptions::DetachedSubscription;
pub use verify::{IntactKeys, ObjectReport, verify_objects};
