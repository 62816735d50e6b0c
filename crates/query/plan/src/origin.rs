//! Who runs a query, and what it may use.

use std::time::Duration;

use lakeshared_types::Oid;
use serde::{Deserialize, Serialize};

pub const DEFAULT_ROLE_SHARE: u32 = 100;

/// Identifies a query among those that are running in the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryId {
    /// The name of the writer or reader.
    pub server: String,
    pub backend_pid: i32,
    /// Counts the scans of the backend.
    pub scan_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryOrigin {
    pub id: QueryId,
    pub is_writer: bool,
    /// The role that logged in. `SET ROLE` does not change it.
    pub role: Oid,
    pub limits: RoleLimits,
}

/// The settings that only an administrator can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleLimits {
    /// `lakeshared.scan_share`.
    pub share: u32,
    /// `lakeshared.scan_memory_limit`.
    pub max_memory_bytes: Option<u64>,
    /// `lakeshared.scan_cpu_limit`.
    pub max_cpu_time: Option<Duration>,
    /// `lakeshared.max_running_scans`.
    pub max_running_count: Option<u32>,
}

impl Default for RoleLimits {
    fn default() -> RoleLimits {
        RoleLimits {
            share: DEFAULT_ROLE_SHARE,
            max_memory_bytes: None,
            max_cpu_time: None,
            max_running_count: None,
        }
    }
}

/// What a node needs to give a fragment the priority that its query has on the coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryTicket {
    pub origin: QueryOrigin,
    pub age: Duration,
    /// Used so far, on all nodes.
    pub cpu_time: Duration,
    /// The total of similar queries, or zero.
    pub expected_cpu_time: Duration,
}
