//! What identifies this process to other nodes.

use std::sync::{Arc, OnceLock};

use lakeshared_types::NodeCredentials;

use crate::{ClusterConfig, ConfigError};

/// All clones of a configuration share one cell. It is not a setting, so comparisons ignore it.
#[derive(Clone, Debug, Default)]
pub(crate) struct LogIdCell(Arc<OnceLock<u64>>);

impl PartialEq for LogIdCell {
    fn eq(&self, _: &LogIdCell) -> bool {
        true
    }
}

impl ClusterConfig {
    /// Returns the secrets that another node can have, this node's own first.
    pub fn list_secrets(&self) -> impl Iterator<Item = &str> {
        let secrets = std::iter::once(&self.cluster_secret).chain(&self.alternate_cluster_secret);
        secrets.map(|secret| secret.0.as_str())
    }

    pub fn get_credentials(&self) -> NodeCredentials {
        NodeCredentials {
            secret: self.cluster_secret.0.clone().into(),
            alternate_secret: self
                .alternate_cluster_secret
                .clone()
                .map(|secret| secret.0.into()),
            log_id: self.log_id.0.get().copied(),
        }
    }

    /// Restricts every clone of this configuration to the cluster whose log has `log_id`. It fails
    /// if an earlier call passed another ID.
    pub fn bind_log_id(&self, log_id: u64) -> Result<(), ConfigError> {
        match *self.log_id.0.get_or_init(|| log_id) == log_id {
            true => Ok(()),
            false => Err(ConfigError::ReplacedCluster),
        }
    }
}
