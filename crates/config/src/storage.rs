//! Settings of storage nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    /// A shard publishes its unpublished WAL at least this often.
    #[serde(with = "humantime_serde")]
    pub flush_interval: Duration,
    /// A client repeats a request on the shard's other follower after this time without a response.
    #[serde(with = "humantime_serde")]
    pub hedge_delay: Duration,
    /// A client fails a request that no follower answers within this time.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
}

impl Default for StorageSettings {
    fn default() -> StorageSettings {
        StorageSettings {
            flush_interval: Duration::from_secs(30),
            hedge_delay: Duration::from_millis(200),
            request_timeout: Duration::from_secs(180),
        }
    }
}
