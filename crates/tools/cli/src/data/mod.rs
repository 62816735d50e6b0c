//! Commands that move data into or out of a cluster, or check it.

mod backup;
pub mod branch;
mod iceberg;
mod migrate;
pub mod restore;
mod restore_source;
pub mod snapshot;
mod verify;

use std::path::PathBuf;

use anyhow::Context;
use lakeshared_config::{ClusterConfig, Role};
use lakeshared_sql_client::{Client, DatabaseSelector, connect_to_any_node};
use tempfile::TempDir;

use crate::admin::ConfigFile;
use crate::cluster::{Origin, create_cluster};

#[derive(clap::Args)]
pub struct WorkDirectory {
    /// Where temporary files go. [default: the system's temporary directory]
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
}

impl WorkDirectory {
    fn create(&self) -> anyhow::Result<TempDir> {
        let parent = self.work_dir.clone().unwrap_or_else(std::env::temp_dir);
        let mut builder = tempfile::Builder::new();
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let result = builder
            .prefix("lakeshared-")
            .permissions(permissions)
            .tempdir_in(&parent);
        result.with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}

#[derive(clap::Subcommand)]
pub enum DataCommand {
    /// Create a cluster from a copy of a stopped PostgreSQL 17 data directory.
    Import {
        /// It is not modified. The work directory needs room for a copy.
        #[arg(value_name = "PGDATA")]
        source: PathBuf,
        /// The directory that the source's -D or PGDATA named. [default: from postmaster.opts]
        #[arg(long, value_name = "DIR")]
        source_config_dir: Option<PathBuf>,
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        work_directory: WorkDirectory,
    },
    /// Create a cluster from another one's objects, at their newest or an earlier position.
    Restore {
        /// The source cluster's configuration file. Only its object store must be reachable.
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        target: restore::TargetOptions,
        #[command(flatten)]
        work_directory: WorkDirectory,
    },
    /// Move a database from a running PostgreSQL server into the cluster.
    #[command(subcommand)]
    Migrate(migrate::MigrateCommand),
    /// Manage named positions that outlast retention.
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    /// Manage writable copy-on-write clusters.
    #[command(subcommand)]
    Branch(branch::BranchCommand),
    /// Copy the newest position incrementally to another object store.
    Backup(backup::BackupArguments),
    /// Publish tables as Apache Iceberg snapshots in the cluster's bucket.
    #[command(subcommand)]
    Iceberg(iceberg::IcebergCommand),
    /// Check the objects against the manifests, and each table's pages against its columns.
    Verify(verify::VerifyArguments),
}

pub fn run_command(command: DataCommand) -> anyhow::Result<()> {
    let (config, origin, work_directory) = match command {
        DataCommand::Iceberg(command) => return iceberg::run_command(command),
        DataCommand::Migrate(command) => return migrate::run_command(command),
        DataCommand::Snapshot(command) => return snapshot::run_command(command),
        DataCommand::Branch(command) => return branch::run_command(command),
        DataCommand::Backup(arguments) => return backup::run_command(&arguments),
        DataCommand::Verify(arguments) => return verify::verify_cluster(&arguments),
        DataCommand::Import {
            source,
            source_config_dir: config_directory,
            config,
            work_directory,
        } => (
            config,
            Origin::Import {
                source,
                config_directory,
            },
            work_directory,
        ),
        DataCommand::Restore {
            from,
            config,
            target,
            work_directory,
        } => (config, target.build_origin(&from, None)?, work_directory),
    };
    create_cluster(&config.load()?, &origin, work_directory.create()?.path())?;
    println!("The cluster is created. Start its nodes.");
    Ok(())
}

/// Connects as the superuser to the first node that answers, trying `roles` in order.
fn connect_to_database(
    config: &ClusterConfig,
    roles: &[Role],
    database: &str,
    selector: DatabaseSelector,
) -> anyhow::Result<Client> {
    let nodes: Vec<_> = roles
        .iter()
        .flat_map(|&role| config.list_nodes(role))
        .collect();
    connect_to_any_node(config, &nodes, database, selector)
        .with_context(|| format!("cannot connect to database {database} on a {}", roles[0]))
}
