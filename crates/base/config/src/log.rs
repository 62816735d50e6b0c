//! Settings of log nodes and the writer's lease.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// How long a log node refuses other writers after it hears from the current one. All nodes
    /// must use the same value.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// How many of the file's log nodes are members of a new cluster. The others are spares.
    pub member_count: Option<usize>,
    /// The size of a log node's files, which are also the unit of trimming.
    pub segment_bytes: u64,
    /// How much of the end of the log is kept in memory, by each log node for its subscribers and
    /// by the writer for log nodes that lag. It should exceed `writer.bulk_ingest_lag_mib`.
    pub tail_bytes: u64,
    /// Limits the space that a log node reports as available, to which the writer responds by
    /// slowing and then refusing writes. Without it, the file system's free space is reported.
    pub max_bytes: Option<u64>,
    /// While commits follow each other within this time, the streamer and each log node
    /// poll instead of sleeping, unless other threads need their CPUs. See
    /// journal/commit-latency.md.
    #[serde(with = "humantime_serde")]
    pub busy_poll: Duration,
    /// Lets any majority elect a writer. Turn it on only for one election, when a log node is lost
    /// for good and the others have restarted. Commits are lost if those have old or empty disks.
    /// See journal/log-restarts.md.
    pub trust_unverified_nodes: bool,
}

impl Default for LogSettings {
    fn default() -> LogSettings {
        LogSettings {
            lease: Duration::from_secs(2),
            member_count: None,
            segment_bytes: 16 << 20,
            tail_bytes: 160 << 20,
            max_bytes: None,
            busy_poll: Duration::from_millis(1),
            trust_unverified_nodes: false,
        }
    }
}

impl LogSettings {
    pub fn get_heartbeat_interval(&self) -> Duration {
        (self.lease / 8).min(Duration::from_millis(100))
    }
}
