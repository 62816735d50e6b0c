//! The `init` command, which writes the configuration of a cluster on several hosts.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use lakeshared_config::{NodeConfig, ObjectStoreConfig, Role, split_address};

use crate::config_file::{
    apply_overrides, format_without_defaults, generate_config, generate_secret, parse_assignment,
    write_private_file,
};
use crate::store_options::StoreOptions;

/// The host options take comma-separated lists of HOST[:PORT][@ZONE]. Each node also takes the port
/// after its own, for metrics.
#[derive(clap::Args)]
pub struct InitArguments {
    /// The file to write. It holds the cluster's secrets, and every host gets a copy.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The writer and its standbys. [default port: 5432]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    writer: Vec<String>,
    /// [default port: 5434]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    reader: Vec<String>,
    /// A proxy serves the readers on a third port. [default port: 6432]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    proxy: Vec<String>,
    /// 3 or 5 hosts. [default port: 7410]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    log: Vec<String>,
    /// [default port: 7420]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    storage: Vec<String>,
    /// [default port: 7430]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    scan: Vec<String>,
    /// Fixed at creation. Each shard uses two storage nodes at most.
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    shards: u16,
    #[command(flatten)]
    store: StoreOptions,
    /// Uses a node with the role `store` instead of S3. For tests only. [default port: 7400]
    #[arg(long, value_name = "HOST", conflicts_with_all = ["bucket", "endpoint", "instance_role", "environment_credentials"])]
    test_store: Option<String>,
    /// A PostgreSQL setting. Repeatable.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    postgres_settings: Vec<(String, String)>,
    /// Another key of the file, such as storage.flush_interval=5s. Repeatable.
    #[arg(long = "option", value_name = "KEY=VALUE", value_parser = parse_assignment)]
    config_overrides: Vec<(String, String)>,
}

pub fn run_command(arguments: &InitArguments) -> anyhow::Result<()> {
    let path = &arguments.config;
    ensure!(
        path.symlink_metadata().is_err(),
        "{} exists, and can hold the only copy of a cluster's secrets",
        path.display()
    );
    let nodes = arguments.build_nodes()?;
    let mut config = generate_config(arguments.build_store_config(&nodes)?);
    config.nodes = nodes;
    config.shard_map.shard_count = arguments.shards;
    (config.writer.postgres).extend(arguments.postgres_settings.iter().cloned());
    let config = apply_overrides(config, &arguments.config_overrides)?;
    write_private_file(path, &format_without_defaults(&config)?)?;
    for node in &config.nodes {
        println!("{:<10} {}", node.name, node.address);
    }
    Ok(())
}

impl InitArguments {
    fn build_nodes(&self) -> anyhow::Result<Vec<NodeConfig>> {
        let mut nodes = Vec::new();
        for (role, hosts) in [
            (Role::Store, self.test_store.as_slice()),
            (Role::Writer, &self.writer),
            (Role::Reader, &self.reader),
            (Role::Proxy, &self.proxy),
            (Role::Log, &self.log),
            (Role::Storage, &self.storage),
            (Role::Scan, &self.scan),
        ] {
            for (index, text) in hosts.iter().enumerate() {
                nodes.push(build_node(role, role.build_node_name(index), text)?);
            }
        }
        Ok(nodes)
    }

    fn build_store_config(&self, nodes: &[NodeConfig]) -> anyhow::Result<ObjectStoreConfig> {
        if self.test_store.is_none() {
            return self.store.build_config();
        }
        Ok(ObjectStoreConfig {
            prefix: self.store.prefix.clone(),
            ..lakeshared_test_store::build_client_config(&nodes[0].address, generate_secret())
        })
    }
}

/// `text` is `HOST[:PORT][@ZONE]`.
pub fn build_node(role: Role, name: String, text: &str) -> anyhow::Result<NodeConfig> {
    let (text, zone) = text
        .split_once('@')
        .map_or((text, None), |(text, zone)| (text, Some(zone.to_owned())));
    let (host, port) = match split_address(text) {
        Some((_, port)) => (&text[..text.rfind(':').unwrap_or_default()], port),
        None => (text, role.get_default_port()),
    };
    let build_address = |offset| {
        anyhow::Ok(format!(
            "{host}:{}",
            port.checked_add(offset).context("no port follows 65535")?
        ))
    };
    Ok(NodeConfig {
        name,
        role,
        address: build_address(0)?,
        metrics_address: Some(build_address(1)?),
        reader_address: (role == Role::Proxy)
            .then(|| build_address(2))
            .transpose()?,
        zone,
    })
}
