//! The `init` command, which writes the configuration of a cluster on several hosts.

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use lakeshared_config::{NodeConfig, ObjectStoreConfig, Role, Secret, split_address};

use crate::config_file::{
    format_without_defaults, generate_config, generate_secret, override_key, parse_assignment,
    write_private_file,
};

/// The host options take comma-separated lists of HOST or HOST:PORT. Each node also takes the port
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
    /// An existing S3 bucket. The credentials are copied from the environment variables
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    #[arg(long, value_name = "NAME", required_unless_present = "test_store")]
    bucket: Option<String>,
    /// The key prefix of the cluster's objects.
    #[arg(long, default_value = "")]
    prefix: String,
    #[arg(long, default_value = "us-east-1")]
    region: String,
    /// [default: https://s3.REGION.amazonaws.com]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// Makes each node get its S3 credentials from the EC2 instance metadata service instead.
    #[arg(long)]
    instance_role: bool,
    /// Makes each node get them from its own AWS_* variables: a key, a web identity or a container role.
    #[arg(long, conflicts_with_all = ["instance_role", "test_store"])]
    environment_credentials: bool,
    /// Uses a node with the role `store` instead of S3. For tests only. [default port: 7400]
    #[arg(long, value_name = "HOST", conflicts_with_all = ["bucket", "endpoint", "instance_role"])]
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
    for (key, value) in &arguments.config_overrides {
        config =
            override_key(&config, key, value).with_context(|| format!("invalid --option {key}"))?;
    }
    config.validate().map_err(|message| anyhow!(message))?;
    write_private_file(path, &format_without_defaults(&config)?)?;
    for node in &config.nodes {
        println!("{:<10} {}", node.name, node.address);
    }
    Ok(())
}

impl InitArguments {
    fn build_nodes(&self) -> anyhow::Result<Vec<NodeConfig>> {
        let mut nodes = Vec::new();
        for (role, hosts, default_port) in [
            (Role::Store, self.test_store.as_slice(), 7400),
            (Role::Writer, &self.writer, 5432),
            (Role::Reader, &self.reader, 5434),
            (Role::Log, &self.log, 7410),
            (Role::Storage, &self.storage, 7420),
            (Role::Scan, &self.scan, 7430),
        ] {
            for (index, text) in hosts.iter().enumerate() {
                let (host, port) = match split_address(text) {
                    Some((_, port)) => (&text[..text.rfind(':').unwrap_or_default()], port),
                    None => (text.as_str(), default_port),
                };
                let metrics_port = port.checked_add(1).context("no port follows 65535")?;
                nodes.push(NodeConfig {
                    name: role.build_node_name(index),
                    role,
                    address: format!("{host}:{port}"),
                    metrics_address: Some(format!("{host}:{metrics_port}")),
                });
            }
        }
        Ok(nodes)
    }

    fn build_store_config(&self, nodes: &[NodeConfig]) -> anyhow::Result<ObjectStoreConfig> {
        let prefix = self.prefix.clone();
        let Some(bucket) = self.bucket.clone() else {
            let config =
                lakeshared_test_store::build_client_config(&nodes[0].address, generate_secret());
            return Ok(ObjectStoreConfig { prefix, ..config });
        };
        let has_other_source = self.instance_role || self.environment_credentials;
        let read_credential = |name| {
            match has_other_source {
            true => Ok(String::new()),
            false => std::env::var(name).map_err(|_| {
                anyhow!("set the environment variable {name}, or pass --instance-role or --environment-credentials")
            }),
        }
        };
        ensure!(
            has_other_source || std::env::var_os("AWS_SESSION_TOKEN").is_none(),
            "AWS_SESSION_TOKEN is set, but nodes need a long-term key, --instance-role or --environment-credentials"
        );
        let default_endpoint = format!("https://s3.{}.amazonaws.com", self.region);
        Ok(ObjectStoreConfig {
            endpoint: self.endpoint.clone().unwrap_or(default_endpoint),
            region: self.region.clone(),
            bucket,
            prefix,
            access_key_id: read_credential("AWS_ACCESS_KEY_ID")?,
            secret_access_key: Secret(read_credential("AWS_SECRET_ACCESS_KEY")?),
            use_instance_role: self.instance_role,
            use_environment_credentials: self.environment_credentials,
            ..ObjectStoreConfig::default()
        })
    }
}
