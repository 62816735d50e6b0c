//! The cluster's record in the object store: its members, its shared settings and its placement.

mod backup_record;
mod change;
mod change_lease;
mod commands;
mod doubling;
mod observer;
mod readiness;
mod record;
mod redundancy;
mod repair;
mod shared_settings;
mod untagged_record;
mod watch;

pub use backup_record::{BackupRecord, is_backup_bucket};
pub use commands::{
    ChangeTimeouts, add_nodes, adopt_configured_nodes, finalize_upgrade, rebalance_shards,
    remove_nodes, replace_stopped_nodes,
};
pub use doubling::set_shard_count;
pub use record::{
    ClusterRecord, RECORD_NAME, describe_bucket, load_source_topology, load_topology,
    load_topology_within, run_with_placement_updates, use_bucket,
};
pub use redundancy::list_redundancy_problems;
pub use shared_settings::SharedSettings;
pub use watch::{follow_cluster, retry_while_unavailable};
