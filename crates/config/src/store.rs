//! The object store's address, and the faults that the test store injects.

use serde::{Deserialize, Serialize};

use crate::Secret;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// An S3 endpoint URL, such as `https://s3.us-east-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// The key prefix below which this cluster keeps its objects. It can be empty.
    #[serde(default)]
    pub prefix: String,
    pub access_key_id: String,
    pub secret_access_key: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestStoreSettings {
    pub min_latency_ms: u64,
    pub max_latency_ms: u64,
    /// The fraction of uploads that fail, are slow, or are stored and then reported as failed.
    pub failure_rate: f64,
}

impl Default for TestStoreSettings {
    fn default() -> TestStoreSettings {
        TestStoreSettings {
            min_latency_ms: 30,
            max_latency_ms: 100,
            failure_rate: 0.01,
        }
    }
}

impl TestStoreSettings {
    pub fn validate(&self) -> Result<(), String> {
        if self.min_latency_ms > self.max_latency_ms {
            return Err(format!(
                "the store's minimum latency ({} ms) exceeds its maximum ({} ms)",
                self.min_latency_ms, self.max_latency_ms
            ));
        }
        if !(0.0..=1.0).contains(&self.failure_rate) {
            return Err(format!(
                "the store's failure rate must be between 0 and 1, not {}",
                self.failure_rate
            ));
        }
        Ok(())
    }
}
