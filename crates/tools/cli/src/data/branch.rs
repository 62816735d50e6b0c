//! The `branch` commands. A branch is a cluster below its parent's prefix, whose first manifests name
//! the files of a snapshot of the parent.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_compute::read_stop_lsn;
use lakeshared_config::{
    BRANCH_NAME_PREFIX as NAME_PREFIX, ClusterConfig, DirectoryCell, ObjectStoreConfig,
};
use lakeshared_lake::{Snapshot, read_snapshots, seal_snapshots};
use lakeshared_log_client::LogRecord;
use lakeshared_membership::{ClusterRecord, RECORD_NAME, load_topology};
use lakeshared_storage::{HistorySource, InitialShards};
use lakeshared_types::{ShardMap, Term};

use super::WorkDirectory;
use super::restore::TargetOptions;
use super::snapshot::{connect_to_bucket, connect_to_cluster_bucket, parse_name, print_snapshot};
use crate::admin::ConfigFile;
use crate::cluster::{Origin, create_cluster};

/// Nodes poll the cluster's record each second. An upload after the listing stays until the next deletion.
const NODE_EXIT_DELAY: Duration = Duration::from_secs(3);
const MAX_SCRIPT_BYTES: usize = 1 << 19;

#[derive(clap::Subcommand)]
pub enum BranchCommand {
    /// Create a writable cluster that shares this one's files, at the newest or an earlier position.
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// The branch's configuration file, with the parent's bucket and the prefix PARENT_PREFIX/branches/NAME.
        #[arg(long, value_name = "FILE")]
        branch_config: PathBuf,
        /// A psql script that the branch runs before it admits clients.
        #[arg(long, value_name = "FILE")]
        init_sql: Option<PathBuf>,
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        work_directory: WorkDirectory,
    },
    /// Print each branch's name, and the LSN and last commit time at which it started.
    List {
        #[command(flatten)]
        config: ConfigFile,
    },
    /// Delete all objects of a branch whose writer has stopped cleanly. Its other nodes exit.
    Delete {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Also deletes a branch whose writer runs or has crashed.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        config: ConfigFile,
    },
}

pub struct BranchOptions {
    name: String,
    initial_script: Vec<u8>,
}

/// A branch whose position is valid and pinned. Nothing else has been written yet.
pub struct PreparedBranch<'a> {
    options: &'a BranchOptions,
    parent: &'a ClusterConfig,
    shard_map: ShardMap,
    source: HistorySource,
    /// That of an earlier attempt. It is read before the claim, so it is never a later attempt's.
    previous_snapshot: Option<Snapshot>,
}

/// Returns the location of the objects of the branch `name`.
pub fn locate_branch(parent: &ClusterConfig, name: &str) -> ObjectStoreConfig {
    let path = format!(
        "{}/{NAME_PREFIX}{name}",
        parent.object_store.prefix.trim_end_matches('/')
    );
    ObjectStoreConfig {
        prefix: path.trim_start_matches('/').to_owned(),
        directory: DirectoryCell::default(),
        ..parent.object_store.clone()
    }
}

/// A branch starts with the present shard count of `parent`, whose topology must be loaded.
pub fn get_branch_shard_map(parent: &ClusterConfig) -> ShardMap {
    ShardMap {
        shard_count: parent.get_shard_layout().get_shard_count(),
        ..parent.shard_map
    }
}

impl BranchOptions {
    pub fn new(name: &str, script_path: Option<&Path>) -> anyhow::Result<BranchOptions> {
        let read_script = |path: &Path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let script = script_path
            .map(read_script)
            .transpose()?
            .unwrap_or_default();
        ensure!(
            script.len() <= MAX_SCRIPT_BYTES,
            "--init-sql exceeds {MAX_SCRIPT_BYTES} bytes"
        );
        // `psql` ignores the rest of a line after a NUL byte.
        ensure!(
            !script.contains(&0),
            "--init-sql contains a NUL byte; convert a UTF-16 file to UTF-8"
        );
        let initial_script = script
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(&script)
            .to_vec();
        Ok(BranchOptions {
            name: name.to_owned(),
            initial_script,
        })
    }

    pub fn prepare_branch<'a>(
        &'a self,
        config: &ClusterConfig,
        parent: &'a ClusterConfig,
        target: &TargetOptions,
        work_directory: &Path,
    ) -> anyhow::Result<PreparedBranch<'a>> {
        let (store, expected) = (&config.object_store, locate_branch(parent, &self.name));
        ensure!(
            (
                &store.endpoint,
                &store.bucket,
                store.prefix.trim_end_matches('/')
            ) == (&expected.endpoint, &expected.bucket, &*expected.prefix),
            "the branch's object_store must be {}",
            expected.format_location()
        );
        ensure!(
            config.cluster_id != parent.cluster_id
                && config.cluster_secret != parent.cluster_secret,
            "the branch has the parent's cluster_id or cluster_secret; write its configuration with `lakeshared init`"
        );
        ensure!(
            config.writer.superuser_password.is_some(),
            "the branch's writer.superuser_password is not set"
        );
        let mut snapshots =
            read_snapshots(&connect_to_cluster_bucket(parent).context("cannot read the parent")?)?;
        let expected = get_branch_shard_map(parent);
        ensure!(
            config.shard_map == expected,
            "the branch's shard_map must be the parent's: shard_count = {} and blocks_per_stripe = {}",
            expected.shard_count,
            expected.blocks_per_stripe
        );
        let source = target.open_source(parent, work_directory)?;
        source.check_initial_script()?;
        Ok(PreparedBranch {
            shard_map: config.shard_map,
            options: self,
            parent,
            source,
            previous_snapshot: snapshots.remove(&format!("{NAME_PREFIX}{}", self.name)),
        })
    }
}

impl PreparedBranch<'_> {
    /// The caller must have the claim on the branch's `bucket`.
    pub fn upload_shards(&self, bucket: &Bucket) -> anyhow::Result<InitialShards> {
        let (name, store) = (
            format!("{NAME_PREFIX}{}", self.options.name),
            &self.parent.object_store,
        );
        if let Some(snapshot) = &self.previous_snapshot {
            snapshot.delete(&Bucket::connect(store)?, self.parent.shard_map, &name)?;
        }
        self.source.create_snapshot(&name, None)?;
        // If the parent is a branch, its deletion can have removed the sealed list of snapshots.
        load_topology(self.parent).context("cannot read the parent")?;
        let shards = self.source.build_branch(
            bucket,
            self.shard_map,
            &store.get_object_prefix(),
            &self.options.initial_script,
        )?;
        println!(
            "Branch {} starts at LSN {}.",
            self.options.name, shards.start_lsn
        );
        Ok(shards)
    }
}

pub(super) fn run_command(command: BranchCommand) -> anyhow::Result<()> {
    match command {
        BranchCommand::Create {
            name,
            branch_config,
            init_sql,
            target,
            config,
            work_directory,
        } => {
            let origin = Origin::Restore {
                source: Box::new(config.load()?),
                target,
                branch: Some(BranchOptions::new(&name, init_sql.as_deref())?),
            };
            create_cluster(
                &ClusterConfig::load(&branch_config)?,
                &origin,
                work_directory.create()?.path(),
            )?;
            println!("The branch is created. Start its nodes.");
        }
        BranchCommand::List { config } => {
            for (name, snapshot) in read_snapshots(&connect_to_bucket(&config.load()?)?)? {
                if let Some(name) = name.strip_prefix(NAME_PREFIX) {
                    print_snapshot(name, &snapshot);
                }
            }
        }
        BranchCommand::Delete {
            name,
            force,
            config,
        } => delete_branch(&config.load()?, &name, force)?,
    }
    Ok(())
}

/// The record stays, so that a node which reads it at any later time exits. The snapshot goes last, so
/// an interrupted deletion stays in the list.
fn delete_branch(parent: &ClusterConfig, name: &str, is_forced: bool) -> anyhow::Result<()> {
    let parent_bucket = connect_to_cluster_bucket(parent)?;
    let snapshot_name = format!("{NAME_PREFIX}{name}");
    let store = locate_branch(parent, name);
    let bucket = Bucket::connect(&store)?;
    let first_record = ClusterRecord::find(&bucket)?.map(|record| record.value);
    // It is read before the record is marked, so it is never that of a successor.
    let snapshot = read_snapshots(&parent_bucket)?.remove(&snapshot_name);
    let mut has_changed = match &first_record {
        Some(record) => {
            store.directory.bind_directory(&record.directory)?;
            ensure!(
                snapshot.is_some() || !record.is_complete || !record.directory.is_empty(),
                "branch {name:?} does not exist"
            );
            mark_deleted(&bucket, &store, name, is_forced)?
        }
        // An earlier release deleted the record just before the snapshot.
        None => {
            let is_absent = ClusterRecord::find(&bucket)?.is_none();
            ensure!(is_absent, "branch {name:?} was created meanwhile");
            false
        }
    };
    if first_record.is_some() {
        has_changed |= bucket.delete_replaced_objects()? > 0;
    }
    match snapshot {
        Some(snapshot) => snapshot.delete(&parent_bucket, parent.shard_map, &snapshot_name)?,
        None => ensure!(has_changed, "branch {name:?} does not exist"),
    }
    Ok(())
}

/// Ends the branch whose directory `store` has. Returns false if it was marked already.
///
/// A second write replaces the directory, because nodes of an earlier release cannot read a record that
/// names one.
fn mark_deleted(
    bucket: &Bucket,
    store: &ObjectStoreConfig,
    name: &str,
    is_forced: bool,
) -> anyhow::Result<bool> {
    let mut has_marked = false;
    loop {
        let mut record = ClusterRecord::find(bucket)?.context("its record has disappeared")?;
        if store.directory.get_directory() != Some(&record.value.directory) {
            ensure!(
                has_marked,
                "another command has deleted or created branch {name:?}"
            );
            return Ok(true);
        }
        let (is_complete, is_deleted) = (record.value.is_complete, record.value.is_deleted());
        if is_complete {
            ensure!(
                is_forced || has_stopped_writer(bucket)?,
                "the writer of branch {name:?} runs or has crashed; stop it cleanly, or pass --force"
            );
            ensure!(
                seal_snapshots(bucket)?,
                "branch {name:?} has branches; delete those first"
            );
        }
        match is_deleted {
            true => record.value.replace_directory(),
            false => record.value.mark_deleted(),
        }
        match bucket.swap_record(RECORD_NAME, &record.version, &record.value) {
            Err(BucketError::Conflict { .. }) => continue,
            result => result.context("cannot mark the branch as deleted; repeat the command")?,
        };
        if is_deleted {
            return Ok(has_marked);
        }
        has_marked = true;
        if is_complete {
            std::thread::sleep(NODE_EXIT_DELAY);
        }
    }
}

/// Only the bucket can prove it. A firewall or a pause makes a running node fail any request.
fn has_stopped_writer(bucket: &Bucket) -> anyhow::Result<bool> {
    let has_started = LogRecord::read(bucket)?.registry.takeover_term != Term::default();
    Ok(!has_started || read_stop_lsn(bucket)?.is_some())
}
