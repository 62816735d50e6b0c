//! Settings of log nodes and the writer's lease.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
}

impl Default for LogSettings {
    fn default() -> LogSettings {
        LogSettings {
            lease: Duration::from_secs(2),
        }
    }
}
