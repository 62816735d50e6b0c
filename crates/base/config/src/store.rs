//! The object store's address, and the faults that the test store injects.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{ConfigError, Secret};

/// Precedes a branch's name in its key prefix, and in the name of its snapshot.
pub const BRANCH_NAME_PREFIX: &str = "branches/";

/// Returns whether `prefix` has the form of a branch's key prefix.
pub fn is_branch_prefix(prefix: &str) -> bool {
    let parent_segment = prefix.trim_end_matches('/').rsplit('/').nth(1);
    parent_segment == BRANCH_NAME_PREFIX.strip_suffix('/')
}

/// The directory below the prefix that has the cluster's objects. It is empty except in a branch.
///
/// All clones of a configuration share one cell. It is not a setting, so comparisons ignore it.
#[derive(Clone, Debug, Default)]
pub struct DirectoryCell(Arc<OnceLock<String>>);

impl PartialEq for DirectoryCell {
    fn eq(&self, _: &DirectoryCell) -> bool {
        true
    }
}

impl Eq for DirectoryCell {}

impl DirectoryCell {
    pub fn get_directory(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }

    /// Fails if an earlier call passed another `directory`.
    pub fn bind_directory(&self, directory: &str) -> Result<(), ConfigError> {
        match self.0.get_or_init(|| directory.to_owned()) == directory {
            true => Ok(()),
            false => Err(ConfigError::ReplacedCluster),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Gets credentials from the source that each process's `AWS_*` variables name.
    #[serde(default)]
    pub use_environment_credentials: bool,
    /// The KMS key with which S3 encrypts each upload. If it is empty, the bucket's default applies.
    #[serde(default)]
    pub kms_key_id: String,
    /// An HTTP proxy that tunnels the connections to an `https://` endpoint. It can hold a password.
    #[serde(default)]
    pub proxy_url: Secret,
    #[serde(skip)]
    pub directory: DirectoryCell,
}

impl ObjectStoreConfig {
    /// Returns the key prefix of the cluster's files. The cluster's record must have been read.
    pub fn get_object_prefix(&self) -> String {
        let segments = self.prefix.split('/').chain(self.directory.get_directory());
        Vec::from_iter(segments.filter(|segment| !segment.is_empty())).join("/")
    }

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
        let (proxy_scheme, _) = self.proxy_url.0.split_once("://").unwrap_or_default();
        let is_valid_segment = |segment| is_made_of(segment, "-._") && !segment.starts_with('.');
        let keys = [&self.access_key_id, &self.secret_access_key.0];
        let is_valid_key =
            |key: &&String| match self.use_instance_role || self.use_environment_credentials {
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
             with use_instance_role = true or use_environment_credentials = true"
        } else if self.use_instance_role && self.use_environment_credentials {
            "use_instance_role and use_environment_credentials exclude each other"
        } else if !self.kms_key_id.is_empty() && !is_made_of(&self.kms_key_id, "-_:/") {
            "kms_key_id must be a key ID, an alias or an ARN"
        } else if !self.proxy_url.0.is_empty() && scheme != "https" {
            "proxy_url needs an https:// endpoint, so that the proxy cannot read the objects"
        } else if !self.proxy_url.0.is_empty() && !["http", "https"].contains(&proxy_scheme) {
            "proxy_url must be an http:// or https:// URL"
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
    /// The fraction of requests that get a redirect, an HTML page or a misleading error code.
    pub gateway_failure_rate: f64,
}

impl Default for TestStoreSettings {
    fn default() -> TestStoreSettings {
        TestStoreSettings {
            min_latency_ms: 30,
            max_latency_ms: 100,
            failure_rate: 0.01,
            gateway_failure_rate: 0.0,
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
        for (name, rate) in [
            ("failure rate", self.failure_rate),
            ("gateway failure rate", self.gateway_failure_rate),
        ] {
            if !(0.0..=1.0).contains(&rate) {
                return Err(format!(
                    "the store's {name} must be between 0 and 1, not {rate}"
                ));
            }
        }
        Ok(())
    }
}
