//! Cluster-wide settings and the list of nodes.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lakeshared_types::ShardMap;
use serde::{Deserialize, Serialize};

use crate::credentials::LogIdCell;
use crate::topology::TopologyCell;
use crate::{
    LogSettings, ObjectStoreConfig, ProxySettings, RepairSettings, ScanSettings, StorageSettings,
    TestStoreSettings, WriterSettings,
};

pub(crate) const CONFIG_FORMAT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("the cluster was deleted and created again after this process started")]
    ReplacedCluster,
    #[error("cannot read {path}: {cause}")]
    Read {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("invalid configuration in {path}: {message}")]
    Invalid { path: PathBuf, message: String },
    #[error("the configuration has no node named {0:?}")]
    UnknownNode(String),
    #[error("environment variable {0} is not set")]
    MissingVariable(&'static str),
}

/// A string that `Debug` does not print.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl<'de> Deserialize<'de> for Secret {
    /// Replaces the standard error, which would quote a secret that is written as a number.
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Secret, D::Error> {
        let result = String::deserialize(deserializer).map(Secret);
        result.map_err(|_| serde::de::Error::custom("a secret must be a quoted string"))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Store,
    Log,
    Storage,
    Scan,
    Writer,
    Reader,
    Proxy,
}

impl Role {
    /// The next port serves metrics.
    pub fn get_default_port(self) -> u16 {
        match self {
            Role::Store => 7400,
            Role::Log => 7410,
            Role::Storage => 7420,
            Role::Scan => 7430,
            Role::Writer => 5432,
            Role::Reader => 5434,
            Role::Proxy => 6432,
        }
    }

    /// Returns the conventional name of this role's node at `index`.
    pub fn build_node_name(self, index: usize) -> String {
        match self {
            Role::Store => self.to_string(),
            _ => format!("{self}{}", index + 1),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(
            [
                "store", "log", "storage", "scan", "writer", "reader", "proxy",
            ][*self as usize],
        )
    }
}

/// How nodes, including their PostgreSQL servers, write messages to standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// One JSON object on each line.
    #[default]
    Json,
    Text,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub role: Role,
    /// The `host:port` on which the node listens and at which other nodes reach it.
    pub address: String,
    /// The `host:port` of the node's HTTP metrics and health check. Without it, none are served.
    pub metrics_address: Option<String>,
    /// Nodes with the same zone can fail together.
    pub zone: Option<String>,
    /// The `host:port` at which a proxy serves the readers. `address` serves the writer.
    pub reader_address: Option<String>,
}

/// Returns the host, without the brackets of an IPv6 address, and the port of `host:port`.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let (host, symbols) = match host.strip_prefix('[') {
        Some(host) => (host.strip_suffix(']')?, ":.%"),
        None => (host, "-._"),
    };
    let is_valid = |symbol: char| symbol.is_ascii_alphanumeric() || symbols.contains(symbol);
    let port = port.parse().ok().filter(|&port| port > 0)?;
    (!host.is_empty() && host.chars().all(is_valid)).then_some((host, port))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format_version: u32,
    /// Keeps a node from using the bucket or the data directory of another cluster.
    pub cluster_id: String,
    /// Authenticates and encrypts connections between nodes.
    pub cluster_secret: Secret,
    /// The next or the previous secret during a rotation. Only outgoing connections use it.
    pub alternate_cluster_secret: Option<Secret>,
    /// How much history the object store keeps.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    #[serde(default)]
    pub log_format: LogFormat,
    pub shard_map: ShardMap,
    pub object_store: ObjectStoreConfig,
    #[serde(default)]
    pub test_store: TestStoreSettings,
    #[serde(default)]
    pub log: LogSettings,
    #[serde(default)]
    pub storage: StorageSettings,
    #[serde(default)]
    pub scan: ScanSettings,
    #[serde(default)]
    pub writer: WriterSettings,
    #[serde(default)]
    pub repair: RepairSettings,
    #[serde(default)]
    pub proxy: ProxySettings,
    /// The nodes with which the cluster is created. Later, a file needs only its own host's.
    #[serde(default)]
    pub nodes: Vec<NodeConfig>,
    #[serde(skip)]
    pub(crate) topology: TopologyCell,
    #[serde(skip)]
    pub(crate) log_id: LogIdCell,
}

impl ClusterConfig {
    /// Returns a configuration with a new ID, default settings and no nodes.
    pub fn new(cluster_secret: Secret, object_store: ObjectStoreConfig) -> ClusterConfig {
        ClusterConfig {
            format_version: CONFIG_FORMAT_VERSION,
            cluster_id: format!("{:016x}", rand::random::<u64>()),
            cluster_secret,
            alternate_cluster_secret: None,
            retention: Duration::from_hours(7 * 24),
            log_format: LogFormat::default(),
            shard_map: ShardMap {
                shard_count: 4,
                blocks_per_stripe: 4096,
            },
            object_store,
            test_store: TestStoreSettings::default(),
            log: LogSettings::default(),
            storage: StorageSettings::default(),
            scan: ScanSettings::default(),
            writer: WriterSettings::default(),
            repair: RepairSettings::default(),
            proxy: ProxySettings::default(),
            nodes: Vec::new(),
            topology: TopologyCell::default(),
            log_id: LogIdCell::default(),
        }
    }

    pub fn load(path: &Path) -> Result<ClusterConfig, ConfigError> {
        let text = std::fs::read_to_string(path).map_err(|cause| ConfigError::Read {
            path: path.to_owned(),
            cause,
        })?;
        ClusterConfig::parse(&text).map_err(|message| ConfigError::Invalid {
            path: path.to_owned(),
            message,
        })
    }

    /// Parses and validates TOML. An error names the line but does not quote it, because the line
    /// can hold a secret.
    pub fn parse(text: &str) -> Result<ClusterConfig, String> {
        let config: ClusterConfig = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count()
                + 1;
            format!("line {line_number}: {}", error.message())
        })?;
        config.validate()?;
        Ok(config)
    }

    /// Returns how much history a manifest lists, and how long a file outlives its removal from one.
    pub fn get_manifest_window(&self) -> Duration {
        self.retention.min(self.storage.manifest_window)
    }

    pub fn get_node(&self, name: &str) -> Result<&NodeConfig, ConfigError> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.ok_or_else(|| ConfigError::UnknownNode(name.to_owned()))
    }

    /// Returns only the nodes of the file; see [`ClusterConfig::list_known_nodes`].
    pub fn list_nodes(&self, role: Role) -> Vec<&NodeConfig> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }
}
