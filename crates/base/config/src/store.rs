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
    #[serde(default)]
    pub access_key_id: String,
    #[serde(default)]
    pub secret_access_key: Secret,
    /// Gets credentials from the EC2 instance metadata service, which is never contacted otherwise.
    #[serde(default)]
    pub use_instance_role: bool,
}

impl ObjectStoreConfig {
    pub fn format_location(&self) -> String {
        format!("s3://{}/{} at {}", self.bucket, self.prefix, self.endpoint)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let is_made_of = |text: &str, symbols: &str| {
            let is_valid =
                |symbol: char| symbol.is_ascii_alphanumeric() || symbols.contains(symbol);
            !text.is_empty() && text.chars().all(is_valid)
        };
        let (scheme, location) = self.endpoint.split_once("://").unwrap_or_default();
        let is_valid_segment = |segment| is_made_of(segment, "-._") && !segment.starts_with('.');
        let keys = [&self.access_key_id, &self.secret_access_key.0];
        let is_valid_key = |key: &&String| match self.use_instance_role {
            true => key.is_empty(),
            false => !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic()),
        };
        let problem = if !["http", "https"].contains(&scheme) || !is_made_of(location, "-._:/[]") {
            "endpoint must be an https:// or http:// URL without credentials or a query"
        } else if !is_made_of(&self.region, "-_") {
            "region must consist of letters, digits and '-'"
        } else if !is_valid_segment(&self.bucket) {
            "bucket must be the name of a bucket, without s3:// or a prefix"
        } else if !self.prefix.split_terminator('/').all(is_valid_segment) {
            "prefix must be names of letters, digits, '-', '_' and '.', separated by '/'"
        } else if !keys.iter().all(is_valid_key) {
            "access_key_id and secret_access_key must both be printable ASCII, or both be absent \
             with use_instance_role = true"
        } else {
            return Ok(());
        };
        Err(format!("object_store.{problem}"))
    }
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
