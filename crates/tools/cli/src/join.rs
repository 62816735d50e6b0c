//! The `join` command, which runs a node with the settings from the object store.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lakeshared_bucket::Bucket;
use lakeshared_config::{ClusterConfig, NodeConfig, Role, SHARDED_ROLES, Secret, split_address};
use lakeshared_membership::{ClusterRecord, retry_while_unavailable, use_bucket};

use crate::config_file::{KMS_KEY_NAME, apply_overrides, parse_assignment};
use crate::init::build_node;
use crate::node::{ProcessOptions, run_configured_node};
use crate::store_options::{CREDENTIAL_VARIABLES, StoreOptions};

const ROLE_NAMES: [&str; 6] = ["writer", "reader", "proxy", "log", "storage", "scan"];
/// A longer host name is shortened in the node's name.
const MAX_HOST_NAME_BYTES: usize = 40;

#[derive(clap::Args)]
pub struct JoinArguments {
    #[command(flatten)]
    store: StoreOptions,
    /// A file that holds the cluster_secret, and during a rotation the alternate one on a second line.
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    #[arg(long, value_parser = PossibleValuesParser::new(ROLE_NAMES).try_map(|name| toml::Value::from(name).try_into::<Role>()))]
    role: Role,
    /// Nodes with the same zone can fail together.
    #[arg(long)]
    zone: Option<String>,
    /// Where other nodes reach this one. The next port serves metrics, and a proxy's third one
    /// the readers.
    /// [default: the host's name and the role's port]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Option<String>,
    /// [default: from the role and the address]
    #[arg(long)]
    name: Option<String>,
    /// Overrides a key of the configuration on this node. Repeatable.
    #[arg(long = "option", value_name = "KEY=VALUE", value_parser = parse_assignment)]
    config_overrides: Vec<(String, String)>,
    #[command(flatten)]
    process: ProcessOptions,
}

pub fn run_command(arguments: &JoinArguments) -> anyhow::Result<()> {
    let node = arguments.build_node()?;
    let config = arguments.fetch_config(&node)?;
    run_configured_node(config, &node.name, &arguments.process, |config| {
        let bucket = Bucket::connect(&config.object_store)?;
        retry_while_unavailable(|| {
            ClusterRecord::update(&bucket, config, |record| add_member(record, &node))
        })
    })
}

fn add_member(record: &mut ClusterRecord, node: &NodeConfig) -> anyhow::Result<()> {
    for other in record.members.iter().map(|member| &member.node) {
        let is_same_node =
            (&other.name, other.role, &other.address) == (&node.name, node.role, &node.address);
        ensure!(
            is_same_node || (other.name != node.name && other.address != node.address),
            "the cluster already has the {} node {} at {}; choose another --name and --address, or remove that node",
            other.role,
            other.name,
            other.address
        );
    }
    let serving_nodes = record.placement.list_serving_nodes(node.role);
    let is_serving = serving_nodes.iter().any(|other| other.name == node.name);
    record.register_node(node).wants_shards = SHARDED_ROLES.contains(&node.role) && !is_serving;
    Ok(())
}

impl JoinArguments {
    fn build_node(&self) -> anyhow::Result<NodeConfig> {
        let address = match &self.address {
            Some(address) => address.clone(),
            None => std::fs::read_to_string("/proc/sys/kernel/hostname")?
                .trim()
                .to_owned(),
        };
        let mut node = build_node(self.role, String::new(), &address)?;
        node.zone = self.zone.clone().or(node.zone);
        node.name = self
            .name
            .clone()
            .unwrap_or_else(|| derive_node_name(self.role, &node.address));
        Ok(node)
    }

    fn fetch_config(&self, node: &NodeConfig) -> anyhow::Result<ClusterConfig> {
        let path = &self.secret_file;
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let mut secrets = lines
            .filter(|line| !line.is_empty())
            .map(|line| Secret(line.to_owned()));
        let secret = secrets.next().unwrap_or_default();
        let mut local = ClusterConfig::new(secret, self.store.build_config()?);
        let is_copied = |_: &_| !local.object_store.use_environment_credentials;
        for name in CREDENTIAL_VARIABLES.into_iter().filter(is_copied) {
            // SAFETY: no other thread exists yet. PostgreSQL's programs must not inherit the variable.
            unsafe { std::env::remove_var(name) };
        }
        local.alternate_cluster_secret = secrets.next();
        ensure!(
            secrets.next().is_none(),
            "{} has more than two lines",
            path.display()
        );
        local.nodes.push(node.clone());
        let mut local = apply_overrides(local, &self.config_overrides)?;
        let record = use_bucket(&local, |bucket| {
            retry_while_unavailable(|| ClusterRecord::find(bucket))?
                .context("it holds no cluster; check --prefix")
        })?;
        let settings = record.value.settings;
        let settings = settings.context(
            "the cluster has no settings for joining nodes; run `lakeshared publish-config`",
        )?;
        let mut document: toml::Table = settings.verify_text(&local)?.parse()?;
        let kms_key =
            (document.get("object_store")).and_then(|store| store.get(KMS_KEY_NAME)?.as_str());
        local.object_store.kms_key_id = kms_key.unwrap_or_default().to_owned();
        let mut local_document = toml::Table::try_from(&local)?;
        local_document.retain(|key, _| {
            [
                "cluster_secret",
                "alternate_cluster_secret",
                "object_store",
                "nodes",
            ]
            .contains(&key)
        });
        document.extend(local_document);
        let config = document
            .try_into()
            .context("this release cannot read the cluster's settings")?;
        apply_overrides(config, &self.config_overrides)
    }
}

/// The name depends only on its arguments, so a node that lost its disk keeps it.
fn derive_node_name(role: Role, address: &str) -> String {
    let (host, port) = split_address(address).unwrap_or_default();
    let mut host = host.replace([':', '%'], "_");
    if host.len() > MAX_HOST_NAME_BYTES {
        host = format!(
            "{}-{:08x}",
            &host[..MAX_HOST_NAME_BYTES],
            crc32c::crc32c(host.as_bytes())
        );
    }
    match port == role.get_default_port() {
        true => format!("{role}-{host}"),
        false => format!("{role}-{host}-{port}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_names_are_short_and_differ_with_the_address() {
        assert_eq!(derive_node_name(Role::Log, "10.0.0.7:7410"), "log-10.0.0.7");
        assert_eq!(
            derive_node_name(Role::Scan, "[fd00::7]:9"),
            "scan-fd00__7-9"
        );
        let [first, second] =
            [1, 2].map(|index| derive_node_name(Role::Storage, &format!("{index:0>200}:65534")));
        assert!(first != second && first.len() <= 63, "{first}");
    }
}
