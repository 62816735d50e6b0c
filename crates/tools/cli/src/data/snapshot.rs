//! The `snapshot` commands.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use humantime::format_rfc3339_seconds;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{LakeError, Snapshot, is_valid_snapshot_name, read_snapshots};
use lakeshared_membership::{load_source_topology, load_topology};

use super::WorkDirectory;
use super::restore::TargetOptions;
use crate::admin::ConfigFile;

const MAX_LIFETIME: Duration = Duration::from_hours(100 * 365 * 24);

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Keep the newest or an earlier position beyond retention.
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Ends the snapshot after this time, such as 90d. [default: never]
        #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        work_directory: WorkDirectory,
    },
    /// Print each snapshot's name, LSN, last commit time and expiry time.
    List {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Delete a snapshot, and let garbage collection delete its files.
    Delete {
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        config: ConfigFile,
    },
}

pub fn parse_name(text: &str) -> Result<String, &'static str> {
    (is_valid_snapshot_name(text).then(|| text.to_owned()))
        .ok_or("expected a letter, then up to 62 letters, digits, '-', '_' and '.'")
}

fn parse_lifetime(text: &str) -> anyhow::Result<Duration> {
    let duration = Some(humantime::parse_duration(text)?);
    (duration.filter(|duration| !duration.is_zero() && *duration <= MAX_LIFETIME))
        .context("expected a positive duration of less than 100 years")
}

/// Fails unless the bucket has the cluster of `config`, or its backups.
pub(super) fn connect_to_bucket(config: &ClusterConfig) -> anyhow::Result<Bucket> {
    load_source_topology(config)?;
    Ok(Bucket::connect(&config.object_store)?)
}

/// Refuses a bucket of backups, whose next backup would delete a snapshot.
pub(super) fn connect_to_cluster_bucket(config: &ClusterConfig) -> anyhow::Result<Bucket> {
    load_topology(config)?;
    Ok(Bucket::connect(&config.object_store)?)
}

pub(super) fn print_snapshot(name: &str, snapshot: &Snapshot) {
    let status = match snapshot.expiry_time {
        _ if !snapshot.is_readable(SystemTime::now()) => "\tincomplete".to_owned(),
        Some(time) => format!("\texpires {}", format_rfc3339_seconds(time)),
        None => String::new(),
    };
    println!(
        "{name}\t{}\t{}{status}",
        snapshot.lsn,
        format_rfc3339_seconds(snapshot.last_commit_time)
    );
}

pub(super) fn run_command(command: SnapshotCommand) -> anyhow::Result<()> {
    let now = SystemTime::now();
    match command {
        SnapshotCommand::Create {
            name,
            expires_in,
            target,
            config,
            work_directory,
        } => {
            let (config, work_directory) = (config.load()?, work_directory.create()?);
            let bucket = connect_to_cluster_bucket(&config)?;
            let source = target.open_source(&config, work_directory.path())?;
            source.check_initial_script()?;
            for (other_name, snapshot) in read_snapshots(&bucket)? {
                if snapshot.has_expired(now) || other_name == name && !snapshot.is_complete {
                    snapshot.delete(&bucket, config.shard_map, &other_name)?;
                }
            }
            source.create_snapshot(
                &name,
                expires_in.map(|duration| SystemTime::now() + duration),
            )?;
            println!("Created snapshot {name} at LSN {}.", source.get_lsn());
        }
        SnapshotCommand::List { config } => {
            for (name, snapshot) in read_snapshots(&connect_to_bucket(&config.load()?)?)? {
                if is_valid_snapshot_name(&name) && !snapshot.has_expired(now) {
                    print_snapshot(&name, &snapshot);
                }
            }
        }
        SnapshotCommand::Delete { name, config } => {
            let config = config.load()?;
            let bucket = connect_to_bucket(&config)?;
            let snapshot = read_snapshots(&bucket)?.remove(&name);
            let snapshot = snapshot.ok_or_else(|| LakeError::UnknownSnapshot(name.clone()))?;
            snapshot.delete(&bucket, config.shard_map, &name)?;
        }
    }
    Ok(())
}
