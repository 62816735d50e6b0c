//! Commands that act on a running cluster, given its configuration file.

mod status;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lakeshared_config::ClusterConfig;
use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;

use crate::dsn::connect_to_writer;

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The cluster's configuration file.
    #[arg(long = "config", value_name = "FILE")]
    path: PathBuf,
}

impl ConfigFile {
    fn load(&self) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.path)?)
    }
}

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Print the positions of the log nodes and of each storage shard.
    Status {
        #[command(flatten)]
        config: ConfigFile,
        /// Print JSON.
        #[arg(long)]
        json: bool,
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
        AdminCommand::Status { config, json } => status::print_status(&config.load()?, json),
        AdminCommand::Flush { config, image } => flush_cluster(&config.load()?, image),
        AdminCommand::SetLogMembers {
            names,
            config,
            timeout,
        } => {
            let names: Vec<&str> = names.iter().map(String::as_str).collect();
            Ok(lakeshared_log_client::change_members(
                &config.load()?,
                &names,
                timeout,
            )?)
        }
    }
}

fn flush_cluster(config: &ClusterConfig, image_all_stripes: bool) -> anyhow::Result<()> {
    let mut writer = connect_to_writer(config).context("cannot connect to the writer")?;
    let row = writer.query_one("SELECT lakeshared.snapshot_lsn()::text", &[])?;
    let lsn: Lsn = row.get::<_, &str>(0).parse()?;
    StorageClient::new(config).flush_shards(lsn, image_all_stripes)?;
    println!("{lsn}");
    Ok(())
}
