//! The cluster configuration file, which every node reads at start.

mod cluster;
mod log;
mod node;
mod scan;
mod storage;
mod store;
mod writer;

pub use cluster::{ClusterConfig, ConfigError, NodeConfig, Role, Secret};
pub use log::LogSettings;
pub use node::NodeContext;
pub use scan::ScanSettings;
pub use storage::StorageSettings;
pub use store::{ObjectStoreConfig, TestStoreSettings};
pub use writer::WriterSettings;
