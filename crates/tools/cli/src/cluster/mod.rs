//! The cluster's record in the object store, and the operations on it.

mod access_rules;
mod change_lease;
mod claim;
mod create;
mod readiness;
mod rebalance;
mod record;
mod watch;

pub use access_rules::{load_access_rules, read_access_rules};
pub use claim::check_empty;
pub use create::{Origin, create_cluster};
pub use rebalance::{
    ChangeTimeouts, add_nodes, adopt_configured_nodes, rebalance_shards, remove_nodes,
    replace_stopped_nodes, start_change_resumption,
};
pub use record::{load_placement, load_placement_within};
pub use watch::join_cluster;

/// The records that a restore reads, besides manifests and snapshots.
pub const RESTORED_RECORD_NAMES: [&str; 3] = [
    access_rules::RECORD_NAME,
    lakeshared_log_client::LogRecord::OBJECT_NAME,
    record::RECORD_NAME,
];
