//! Settings of scan nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScanSettings {
    /// How long a scan waits for the log to reach its snapshot.
    #[serde(with = "humantime_serde")]
    pub freshness_timeout: Duration,
}

impl Default for ScanSettings {
    fn default() -> ScanSettings {
        ScanSettings {
            freshness_timeout: Duration::from_secs(30),
        }
    }
}
