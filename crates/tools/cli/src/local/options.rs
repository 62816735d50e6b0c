//! The options of `local up`, and the configuration that they produce.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use lakeshared_config::{ClusterConfig, LogFormat, NodeConfig, Role, split_address};
use lakeshared_membership::load_topology;

use crate::cluster::Origin;
use crate::config_file::{generate_config, generate_secret, override_key, parse_assignment};
use crate::data::branch::{BranchOptions, get_branch_shard_map, locate_branch};
use crate::data::restore::{TargetOptions, inherit_settings};
use crate::data::snapshot::parse_name;

const DEFAULT_BASE_PORT: u16 = 15432;

/// An option that is not given keeps the value from the previous `up`.
#[derive(clap::Args)]
pub struct UpOptions {
    /// The writer's port. Each node takes two consecutive ports; the second serves metrics.
    /// [default: 15432]
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Fixed when the cluster is created. [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=7))]
    log_nodes: Option<u16>,
    /// Further log nodes, which replace lost members. The count cannot decrease. [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=7))]
    spare_log_nodes: Option<u16>,
    /// Can change while the cluster runs. [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=64))]
    storage_nodes: Option<u16>,
    /// Can change while the cluster runs. [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=256))]
    scan_nodes: Option<u16>,
    /// Read-only PostgreSQL nodes. They can be added to a running cluster. [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=64))]
    readers: Option<u16>,
    /// Nodes that give clients fixed addresses, and share server connections. [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=8))]
    proxies: Option<u16>,
    /// Writers that take over when the active one fails. [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=8))]
    standby_writers: Option<u16>,
    /// The latency of each object store request. [default: 30..100]
    #[arg(long, value_name = "MIN..MAX", value_parser = parse_range)]
    store_latency_ms: Option<(u64, u64)>,
    /// The fraction of uploads that fail or are slow. [default: 0.01]
    #[arg(long, value_name = "FRACTION")]
    store_failure_rate: Option<f64>,
    /// How much history the object store keeps, such as 30s. [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Creates the cluster from a copy of this stopped PostgreSQL 17 data directory.
    #[arg(long, value_name = "DIR")]
    import: Option<PathBuf>,
    /// The directory that the source's -D or PGDATA named. [default: from postmaster.opts]
    #[arg(long, value_name = "DIR", requires = "import")]
    source_config_dir: Option<PathBuf>,
    /// Creates the cluster from the objects of the cluster with this configuration file.
    #[arg(
        id = "from",
        long = "restore",
        value_name = "FILE",
        conflicts_with = "import"
    )]
    restore: Option<PathBuf>,
    /// Creates the cluster as a branch of the one with this configuration file, in that one's object store.
    #[arg(long, value_name = "PARENT_CONFIG", conflicts_with_all = ["import", "from"])]
    branch: Option<PathBuf>,
    /// [default: local-CLUSTER_ID]
    #[arg(long, value_name = "NAME", requires = "branch", value_parser = parse_name)]
    branch_name: Option<String>,
    /// A psql script that the branch runs before it admits clients.
    #[arg(long, value_name = "FILE", requires = "branch")]
    init_sql: Option<PathBuf>,
    #[command(flatten)]
    restore_target: TargetOptions,
    /// A PostgreSQL setting. Repeatable.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    postgres_settings: Vec<(String, String)>,
    /// A key of cluster.toml, such as storage.flush_interval=5s. Repeatable.
    #[arg(long = "config", value_name = "KEY=VALUE", value_parser = parse_assignment)]
    config_overrides: Vec<(String, String)>,
}

fn parse_range(text: &str) -> Result<(u64, u64), String> {
    let (minimum, maximum) = text.split_once("..").unwrap_or((text, text));
    let bounds = minimum.parse().ok().zip(maximum.parse().ok());
    bounds.ok_or_else(|| "expected a number or a range, such as 30..100".to_owned())
}

impl UpOptions {
    fn get_branch_name(&self, config: &ClusterConfig) -> String {
        (self.branch_name.clone()).unwrap_or_else(|| format!("local-{}", config.cluster_id))
    }

    pub fn has_origin(&self) -> bool {
        self.import.is_some() || self.restore.is_some() || self.branch.is_some()
    }

    pub fn build_origin(&self, config: &ClusterConfig) -> anyhow::Result<Origin> {
        if let Some(parent_path) = &self.branch {
            let options =
                BranchOptions::new(&self.get_branch_name(config), self.init_sql.as_deref())?;
            return self.restore_target.build_origin(parent_path, Some(options));
        }
        ensure!(
            self.restore.is_some() || !self.restore_target.is_specified(),
            "--to-lsn, --to-time and --to-snapshot need --restore or --branch"
        );
        match &self.restore {
            Some(source_path) => self.restore_target.build_origin(source_path, None),
            None => Ok(self
                .import
                .clone()
                .map_or(Origin::Empty, |source| Origin::Import {
                    source,
                    config_directory: self.source_config_dir.clone(),
                })),
        }
    }

    /// Returns `previous`, or a new configuration, with these options applied.
    pub fn build_config(&self, previous: Option<&ClusterConfig>) -> anyhow::Result<ClusterConfig> {
        let mut config = previous.cloned().unwrap_or_else(|| {
            let object_store = lakeshared_test_store::build_client_config("", generate_secret());
            let mut config = generate_config(object_store);
            config.log_format = LogFormat::Text;
            config
        });
        if let Some(source_path) = &self.restore {
            inherit_settings(&mut config, &ClusterConfig::load(source_path)?);
        } else if let Some(parent_path) = &self.branch {
            let (parent, password) = (
                ClusterConfig::load(parent_path)?,
                config.writer.superuser_password.clone(),
            );
            inherit_settings(&mut config, &parent);
            load_topology(&parent).context("cannot read the parent")?;
            config.shard_map = get_branch_shard_map(&parent);
            config.writer.superuser_password = password;
            config.object_store = locate_branch(&parent, &self.get_branch_name(&config));
        }
        self.assign_nodes(&mut config)?;
        let store = &mut config.test_store;
        if let Some(latency) = self.store_latency_ms {
            (store.min_latency_ms, store.max_latency_ms) = latency;
        }
        store.failure_rate = self.store_failure_rate.unwrap_or(store.failure_rate);
        config.retention = self.retention.unwrap_or(config.retention);
        config
            .writer
            .postgres
            .extend(self.postgres_settings.iter().cloned());
        for (key, value) in &self.config_overrides {
            config = override_key(&config, key, value)
                .with_context(|| format!("invalid --config {key}"))?;
        }
        config.validate().map_err(|message| anyhow!(message))?;

        if let Some(previous) = previous {
            let log_node_count = count_log_members(previous);
            ensure!(
                count_log_members(&config) == log_node_count,
                "--log-nodes cannot change: the cluster has {log_node_count}"
            );
            ensure!(
                config.list_nodes(Role::Log).len() >= previous.list_nodes(Role::Log).len(),
                "--spare-log-nodes cannot decrease, because a spare can have become a member"
            );
            ensure!(
                config.shard_map == previous.shard_map && config.cluster_id == previous.cluster_id,
                "cluster_id and shard_map cannot change"
            );
        }
        Ok(config)
    }

    /// Nodes that remain keep their addresses, unless the base port changes.
    fn assign_nodes(&self, config: &mut ClusterConfig) -> anyhow::Result<()> {
        let first_address = config.nodes.first().map(|node| &node.address);
        let previous_port = first_address.and_then(|address| Some(split_address(address)?.1));
        let base_port = self
            .base_port
            .or(previous_port)
            .unwrap_or(DEFAULT_BASE_PORT);
        let keeps_ports = Some(base_port) == previous_port;
        let reserved_nodes = if keeps_ports { &config.nodes[..] } else { &[] };
        let previous_member_count = count_log_members(config) as u16;
        let previous_spare_count =
            config.list_nodes(Role::Log).len() as u16 - previous_member_count;
        let member_count = self
            .log_nodes
            .or((previous_member_count > 0).then_some(previous_member_count))
            .unwrap_or(3);
        let spare_count = self.spare_log_nodes.unwrap_or(previous_spare_count);
        if spare_count > 0 {
            config.log.member_count = Some(member_count.into());
        }
        let mut nodes = Vec::new();
        for (role, requested_count, default_count) in [
            (Role::Writer, self.standby_writers.map(|count| count + 1), 1),
            (Role::Store, None, usize::from(self.branch.is_none())),
            (Role::Log, Some(member_count + spare_count), 0),
            (Role::Storage, self.storage_nodes, 2),
            (Role::Scan, self.scan_nodes, 2),
            (Role::Reader, self.readers, 1),
            (Role::Proxy, self.proxies, 0),
        ] {
            let previous_nodes = config.list_nodes(role);
            let unchanged_count = if config.nodes.is_empty() {
                default_count
            } else {
                previous_nodes.len()
            };
            for index in 0..requested_count.map_or(unchanged_count, usize::from) {
                let allocate =
                    |name| allocate_node(name, role, base_port, &[reserved_nodes, &nodes]);
                nodes.push(match previous_nodes.get(index) {
                    Some(&node) if keeps_ports => node.clone(),
                    Some(node) => allocate(node.name.clone())?,
                    None => allocate(role.build_node_name(index))?,
                });
            }
        }
        if let Some(store) = nodes.iter().find(|node| node.role == Role::Store)
            && !keeps_ports
        {
            config.object_store.endpoint = format!("http://{}", store.address);
        }
        config.nodes = nodes;
        Ok(())
    }
}

fn count_log_members(config: &ClusterConfig) -> usize {
    config
        .list_nodes(Role::Log)
        .len()
        .min(config.log.member_count.unwrap_or(usize::MAX))
}

/// Returns a node on the lowest two ports from `base_port` that no node of `others` has.
fn allocate_node(
    name: String,
    role: Role,
    base_port: u16,
    others: &[&[NodeConfig]],
) -> anyhow::Result<NodeConfig> {
    let used_addresses: Vec<&String> = (others.iter().copied().flatten())
        .flat_map(|node| {
            std::iter::once(&node.address)
                .chain(&node.metrics_address)
                .chain(&node.reader_address)
        })
        .collect();
    let mut free_pairs = (base_port..u16::MAX)
        .step_by(2)
        .map(|port| [port, port + 1].map(|port| format!("127.0.0.1:{port}")))
        .filter(|pair| !pair.iter().any(|address| used_addresses.contains(&address)));
    let mut take_pair = || {
        free_pairs
            .next()
            .context("--base-port leaves too few ports below 65536")
    };
    let [address, metrics_address] = take_pair()?;
    let reader_pair = (role == Role::Proxy).then(take_pair).transpose()?;
    Ok(NodeConfig {
        name,
        role,
        address,
        metrics_address: Some(metrics_address),
        zone: None,
        reader_address: reader_pair.map(|[address, _]| address),
    })
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct TestArguments {
        #[command(flatten)]
        options: UpOptions,
    }

    fn build_config(line: &str, previous: Option<&ClusterConfig>) -> anyhow::Result<ClusterConfig> {
        let arguments = TestArguments::try_parse_from(["up"].into_iter().chain(line.split(' ')))?;
        arguments.options.build_config(previous)
    }

    #[test]
    fn omitted_options_keep_previous_values() {
        let line = "--scan-nodes 3 --retention 7s --config shard_map.shard_count=9 --set a=b=c";
        let first = build_config(line, None).unwrap();
        let second = build_config("--config storage.flush_interval=2s", Some(&first)).unwrap();
        assert_eq!(second.nodes, first.nodes);
        assert_eq!(second.cluster_secret, first.cluster_secret);
        assert_eq!(second.list_nodes(Role::Scan).len(), 3);
        assert_eq!(second.retention, Duration::from_secs(7));
        assert_eq!(second.shard_map.shard_count, 9);
        assert_eq!(second.storage.flush_interval, Duration::from_secs(2));
        assert_eq!(second.writer.postgres["a"], "b=c");
    }

    #[test]
    fn one_reader_is_the_default_and_added_nodes_keep_the_other_ports() {
        let first = build_config("--scan-nodes 2", None).unwrap();
        assert_eq!(first.list_nodes(Role::Reader).len(), 1);
        let second = build_config("--readers 3 --storage-nodes 4", Some(&first)).unwrap();
        assert_eq!(second.list_nodes(Role::Reader).len(), 3);
        assert!(first.nodes.iter().all(|node| second.nodes.contains(node)));
    }

    #[test]
    fn invalid_options_name_the_cause() {
        let previous = build_config("--log-nodes 3", None).unwrap();
        for (line, expected_text) in [
            ("--log-nodes 5", "--log-nodes cannot change"),
            ("--base-port 65533", "too few ports"),
            ("--store-latency-ms 9..1", "minimum latency"),
            ("--store-failure-rate 2", "between 0 and 1"),
            ("--config storage.flush=1s", "unknown field `flush`"),
            (
                "--config shard_map.shard_count=2",
                "shard_map cannot change",
            ),
            ("--readers 65", "not in 0..=64"),
            ("--set work_mem", "equals sign"),
        ] {
            let message = format!("{:#}", build_config(line, Some(&previous)).unwrap_err());
            assert!(message.contains(expected_text), "{line}: {message}");
        }
    }
}
