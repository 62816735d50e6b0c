//! The part of the configuration that a joining node reads from the object store.

use anyhow::ensure;
use lakeshared_config::{ClusterConfig, Secret};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedSettings {
    /// TOML without secrets and nodes.
    text: String,
    /// A keyed hash of `text`, which also shows whether a node has the cluster's secret.
    authentication_code: [u8; 32],
}

impl SharedSettings {
    pub fn new(text: String, secret: &Secret) -> SharedSettings {
        SharedSettings {
            authentication_code: compute_code(&text, &secret.0).into(),
            text,
        }
    }

    pub fn verify_text(&self, config: &ClusterConfig) -> anyhow::Result<&str> {
        ensure!(
            config
                .list_secrets()
                .any(|secret| compute_code(&self.text, secret) == self.authentication_code),
            "the cluster has a different cluster_secret; if that was changed, run `lakeshared publish-config`"
        );
        Ok(&self.text)
    }
}

fn compute_code(text: &str, secret: &str) -> blake3::Hash {
    let key = blake3::derive_key("lakeshared shared settings 1", secret.as_bytes());
    blake3::keyed_hash(&key, text.as_bytes())
}
