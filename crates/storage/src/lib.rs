//! The storage node. It follows the log, serves pages at any retained LSN, and publishes each
//! shard's log files and images to the object store.

mod cache;
mod catalog;
mod context;
mod head;
mod images;
mod import;
mod ingest;
mod layer;
mod maintenance;
mod node;
mod read;
mod rebuild;
mod server;
mod shard;
#[cfg(test)]
mod simulation;
mod size_history;
mod state_files;
mod threads;
mod version;

pub use import::import_data_directory;
pub use node::run_node;
