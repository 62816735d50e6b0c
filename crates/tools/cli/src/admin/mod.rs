//! Commands that act on a cluster, given its configuration file.

mod flush;
mod status;

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_membership::{ChangeTimeouts, load_topology, load_topology_within};
use lakeshared_net::CertificateAuthority;
use lakeshared_sql_client::{build_proxy_dsn, build_reader_dsn, build_writer_dsn};

use crate::cluster::{self, Origin};
use crate::config_file::publish_config;

/// `status` and `dsn` must also work while the object store is unavailable.
const STATUS_STORE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The cluster's configuration file.
    #[arg(long = "config", value_name = "FILE")]
    path: PathBuf,
}

impl ConfigFile {
    pub fn load(&self) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.path)?)
    }

    /// Adds the registered nodes if the object store answers in time.
    pub fn load_with_members(&self) -> anyhow::Result<ClusterConfig> {
        let config = self.load()?;
        if let Err(error) = load_topology_within(&config, STATUS_STORE_TIMEOUT) {
            eprintln!("warning: listing the configured nodes instead of the members: {error:#}");
        }
        Ok(config)
    }
}

#[derive(clap::Args)]
pub struct NodeChange {
    #[arg(required = true)]
    names: Vec<String>,
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    timeouts: ChangeTimeouts,
}

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Create an empty cluster in the object store. Run it once, on any host, before the nodes.
    Create {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Print the superuser's connection string, which includes its password.
    Dsn {
        #[command(flatten)]
        config: ConfigFile,
        /// Print that of the readers instead of the writer's.
        #[arg(long)]
        reader: bool,
        /// Print one that connects through the proxies.
        #[arg(long)]
        proxy: bool,
    },
    /// Print the certificate with which SQL clients can verify the servers.
    CaCertificate {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Move shards onto running storage or scan nodes.
    AddNodes(NodeChange),
    /// Move all shards off nodes, which can be stopped afterwards, and delete their entries.
    RemoveNodes(NodeChange),
    /// Move shards between the scan nodes as `scan.placement` in the configuration requires.
    Rebalance {
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        timeouts: ChangeTimeouts,
    },
    /// Double the shard count until it is COUNT, while the cluster runs. It cannot be undone.
    SetShardCount {
        #[arg(value_name = "COUNT")]
        shard_count: u16,
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        timeouts: ChangeTimeouts,
    },
    /// Store the settings of the configuration for the nodes that `join` starts. Running writers
    /// and readers reload the PostgreSQL settings that change.
    PublishConfig {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Let the nodes write this release's formats. Earlier releases cannot run afterwards.
    FinalizeUpgrade {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Print the positions of the log nodes and of each storage shard.
    Status {
        #[command(flatten)]
        config: ConfigFile,
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// Exit with an error if redundancy is reduced, or if the object store does not answer.
        #[arg(long)]
        check: bool,
    },
    /// Publish every acknowledged commit to the object store now, and print the published LSN.
    Flush {
        #[command(flatten)]
        config: ConfigFile,
        /// Also write a new image of every changed stripe, so that no log file is needed.
        #[arg(long)]
        image: bool,
    },
    /// Change the members of the log while the writer runs.
    SetLogMembers {
        /// All log nodes that are members afterwards. Added ones must be running.
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        config: ConfigFile,
        /// How long to wait for added nodes to catch up. The change continues afterwards.
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
}

pub fn run_command(command: AdminCommand) -> anyhow::Result<()> {
    match command {
        AdminCommand::Create { config } => {
            let work_directory = tempfile::tempdir().context("cannot create a directory")?;
            cluster::create_cluster(&config.load()?, &Origin::Empty, work_directory.path())
        }
        AdminCommand::Dsn {
            config,
            reader,
            proxy: true,
        } => {
            let role = if reader { Role::Reader } else { Role::Writer };
            let dsn =
                build_proxy_dsn(&config.load_with_members()?, role).context("no proxy is known")?;
            Ok(writeln!(stdout(), "{dsn}")?)
        }
        AdminCommand::Dsn { config, reader, .. } => {
            let build_dsn = if reader {
                build_reader_dsn
            } else {
                build_writer_dsn
            };
            let config = config.load_with_members()?;
            let has_nodes = |role| !config.list_known_nodes(role).is_empty();
            anyhow::ensure!(
                has_nodes(Role::Writer) || (reader && has_nodes(Role::Reader)),
                "no writer is known"
            );
            Ok(writeln!(stdout(), "{}", build_dsn(&config))?)
        }
        AdminCommand::CaCertificate { config } => {
            for secret in config.load()?.list_secrets() {
                write!(
                    stdout(),
                    "{}",
                    CertificateAuthority::derive(secret)?.encode_pem()
                )?;
            }
            Ok(())
        }
        AdminCommand::AddNodes(change) => {
            lakeshared_membership::add_nodes(&change.config.load()?, &change.names, change.timeouts)
        }
        AdminCommand::RemoveNodes(change) => lakeshared_membership::remove_nodes(
            &change.config.load()?,
            &change.names,
            change.timeouts,
        ),
        AdminCommand::Rebalance { config, timeouts } => {
            lakeshared_membership::rebalance_shards(&config.load()?, timeouts)
        }
        AdminCommand::SetShardCount {
            shard_count,
            config,
            timeouts,
        } => lakeshared_membership::set_shard_count(&config.load()?, shard_count, timeouts),
        AdminCommand::PublishConfig { config } => {
            let (config, work_directory) = (config.load()?, tempfile::tempdir()?);
            lakeshared_compute::check_settings(&config.writer.postgres, work_directory.path())?;
            publish_config(&config, &[])
        }
        AdminCommand::FinalizeUpgrade { config } => {
            lakeshared_membership::finalize_upgrade(&config.load()?)
        }
        AdminCommand::Status {
            config,
            json,
            check: false,
        } => status::print_status(&config.load_with_members()?, json).map(drop),
        AdminCommand::Status { config, json, .. } => status::check_status(&config.load()?, json),
        AdminCommand::Flush { config, image } => flush::flush_cluster(&config.load()?, image),
        AdminCommand::SetLogMembers {
            names,
            config,
            timeout,
        } => {
            let names: Vec<&str> = names.iter().map(String::as_str).collect();
            let config = config.load()?;
            load_topology(&config)?;
            lakeshared_log_client::check_member_count(&config, names.len())?;
            Ok(lakeshared_log_client::change_members(
                &config, &names, timeout,
            )?)
        }
    }
}
