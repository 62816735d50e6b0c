//! The cluster configuration file, which every node reads at start.

mod balance;
mod cluster;
mod log;
mod node;
mod placement;
mod placement_cell;
mod scan;
mod storage;
mod store;
mod validation;
mod writer;

pub use cluster::{ClusterConfig, ConfigError, LogFormat, NodeConfig, Role, Secret, split_address};
pub use log::LogSettings;
pub use node::NodeContext;
pub use placement::{ChangePhase, Placement, SHARDED_ROLES};
pub use scan::ScanSettings;
pub use storage::StorageSettings;
pub use store::{ObjectStoreConfig, TestStoreSettings};
pub use writer::WriterSettings;
