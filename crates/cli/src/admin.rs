//! Commands that act on a running cluster, given its configuration file.

use std::path::PathBuf;

use anyhow::Context;
use lakeshared_config::ClusterConfig;
use lakeshared_storage_client::StorageClient;
use lakeshared_types::Lsn;

use crate::dsn::connect_to_writer;

#[derive(clap::Args)]
pub struct FlushArguments {
    /// The cluster's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Also write a new image of every changed stripe, so that no log file is needed.
    #[arg(long)]
    image: bool,
}

/// Prints the LSN through which every shard is published.
pub fn flush_cluster(arguments: &FlushArguments) -> anyhow::Result<()> {
    let config = ClusterConfig::load(&arguments.config)?;
    let mut writer = connect_to_writer(&config).context("cannot connect to the writer")?;
    let row = writer.query_one("SELECT lakeshared.snapshot_lsn()::text", &[])?;
    let lsn: Lsn = row.get::<_, &str>(0).parse()?;
    StorageClient::new(&config).flush_shards(lsn, arguments.image)?;
    println!("{lsn}");
    Ok(())
}
