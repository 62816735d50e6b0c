//! The cluster configuration file, which every node reads at start, and the use of a node's disk.

mod balance;
mod cluster;
mod credentials;
mod disk_probe;
mod disk_space;
mod log;
mod member;
mod node;
mod placement;
mod proxy;
mod repair;
mod scan;
mod storage;
mod store;
mod topology;
mod validation;
mod writeback;
mod writer;

pub use cluster::{ClusterConfig, ConfigError, LogFormat, NodeConfig, Role, Secret, split_address};
pub use disk_probe::{DiskProbe, write_probe_file};
pub use disk_space::{DiskSpace, MIN_FREE_DISK_BYTES, is_disk_full, measure_disk_space};
pub use log::LogSettings;
pub use member::Member;
pub use node::NodeContext;
pub use placement::{ChangePhase, FOLLOWERS_PER_SHARD, Placement, SHARDED_ROLES};
pub use proxy::ProxySettings;
pub use repair::RepairSettings;
pub use scan::{ScanPlacement, ScanSettings};
pub use storage::StorageSettings;
pub use store::{ObjectStoreConfig, TestStoreSettings};
pub use topology::Topology;
pub use writeback::{PendingWrite, free_deleted_file, write_with_writeback};
pub use writer::WriterSettings;
