//! Settings of the automatic replacement of lost nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RepairSettings {
    /// Without it, only commands change the members of the log and the placement.
    pub enabled: bool,
    /// A node is replaced once it has been absent for this long.
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
}

impl Default for RepairSettings {
    fn default() -> RepairSettings {
        RepairSettings {
            enabled: true,
            delay: Duration::from_secs(45),
        }
    }
}
