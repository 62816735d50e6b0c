//! The cluster configuration file, which every node reads at start.

mod balance;
mod cluster;
mod credentials;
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
mod writer;

pub use cluster::{ClusterConfig, ConfigError, LogFormat, NodeConfig, Role, Secret, split_address};
pub use log::LogSettings;
pub use member::Member;
pub use node::NodeContext;
pub use placement::{ChangePhase, FOLLOWERS_PER_SHARD, Placement, SHARDED_ROLES};
pub use proxy::ProxySettings;
pub use repair::RepairSettings;
pub use scan::{ScanPlacement, ScanSettings};
pub use storage::StorageSettings;
pub use store::{
    BRANCH_NAME_PREFIX, DirectoryCell, ObjectStoreConfig, TestStoreSettings, is_branch_prefix,
};
pub use topology::Topology;
pub use writer::{UnconfirmedMultixacts, UnconfirmedStop, UploadOwner, WriterSettings};
