//! One position of a cluster's history, for a command that copies or keeps it.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::ensure;
use lakeshared_bucket::Bucket;
use lakeshared_config::ClusterConfig;
use lakeshared_lake::{
    BackupReport, HistoryPin, LakeError, Manifest, Snapshot, VerifiedFiles, copy_backup,
    find_snapshot_at, map_concurrently, read_snapshots,
};
use lakeshared_types::Lsn;

use super::clip::{clip_manifests, find_state_manifest};
use super::position::{Position, RestoreTarget, find_position, load_position};
use crate::context::Context;
use crate::creation::decode_timestamp;

/// It reads only the cluster's bucket, and keeps the position's files with a temporary pin.
pub struct HistorySource {
    pub(crate) context: Context,
    pub(crate) position: Position,
    /// In shard order. Each covers exactly the position's LSN.
    pub(crate) manifests: Vec<Manifest>,
    /// The LSN up to which every shard had published, unless the position is a named snapshot.
    pub(crate) newest_lsn: Option<Lsn>,
    snapshot: Option<(String, Snapshot)>,
    pin: HistoryPin,
}

impl HistorySource {
    /// `work_directory` receives a cache.
    pub fn open(
        config: &ClusterConfig,
        target: RestoreTarget,
        work_directory: &Path,
    ) -> anyhow::Result<HistorySource> {
        let bucket = Bucket::connect(&config.object_store)?;
        let pin = HistoryPin::acquire(
            &bucket,
            config.get_shard_layout(),
            "restore",
            config.storage.command_pin_lifetime,
        )?;
        HistorySource::open_with_pin(
            Context::new(config, "restore", bucket, work_directory)?,
            pin,
            target,
        )
    }

    pub(crate) fn open_with_pin(
        context: Context,
        pin: HistoryPin,
        target: RestoreTarget,
    ) -> anyhow::Result<HistorySource> {
        let (bucket, concurrency) = (pin.get_bucket(), context.io_concurrency);
        let snapshot = match target {
            RestoreTarget::Lsn(lsn) => find_snapshot_at(bucket, lsn)?,
            _ => None,
        };
        let (position, manifests, newest_lsn): (_, Vec<Arc<Manifest>>, _) = match &snapshot {
            Some((name, snapshot)) => {
                let layout = pin
                    .get_layout()
                    .shard_map
                    .get_layout(snapshot.doubling_count);
                let manifests = snapshot.read_manifests(bucket, layout, name)?;
                let manifest = find_state_manifest(&manifests, snapshot.lsn);
                let position = load_position(&context, manifest, snapshot.lsn, Lsn::INVALID)?;
                // The snapshot lacks the files of any other LSN.
                ensure!(
                    position.state.get_lsn() == snapshot.lsn,
                    "snapshot {name:?} has no system state at its LSN {}",
                    snapshot.lsn
                );
                (position, manifests, None)
            }
            None => {
                let current = pin.read_manifests()?;
                let position = find_position(&context, &current, target)?;
                let manifests = map_concurrently(&current, concurrency, |manifest| {
                    context
                        .history
                        .archives
                        .read_manifest_at(manifest, position.state.get_lsn())
                })?;
                (
                    position,
                    manifests,
                    current.iter().map(|manifest| manifest.covered_lsn).min(),
                )
            }
        };

        Ok(HistorySource {
            manifests: clip_manifests(&manifests, &position)?,
            context,
            position,
            newest_lsn,
            snapshot,
            pin,
        })
    }

    pub fn get_lsn(&self) -> Lsn {
        self.position.state.get_lsn()
    }

    /// No commit at or below the position is later than this.
    pub fn get_last_commit_time(&self) -> SystemTime {
        decode_timestamp(self.position.last_commit_time)
    }

    fn build_snapshot(&self, expiry_time: Option<SystemTime>) -> Snapshot {
        let doubling_count = self.manifests[0].shard.get_doubling_count();
        Snapshot::new(
            self.get_lsn(),
            self.get_last_commit_time(),
            expiry_time,
            doubling_count,
        )
    }

    /// Keeps the position's files under `name`.
    pub fn create_snapshot(
        &self,
        name: &str,
        expiry_time: Option<SystemTime>,
    ) -> Result<(), LakeError> {
        let snapshot = self.build_snapshot(expiry_time);
        snapshot.create(self.pin.get_bucket(), name, &self.manifests, || {
            self.check_protection()
        })
    }

    /// Copies the position to the backups in `destination`.
    pub fn copy_backup(
        &self,
        destination: &Bucket,
        verified_files: &mut VerifiedFiles,
    ) -> Result<BackupReport, LakeError> {
        loop {
            let result = copy_backup(
                self.pin.get_bucket(),
                destination,
                self.pin.get_layout().shard_map,
                &self.build_snapshot(None),
                self.manifests.clone(),
                verified_files,
            );
            // An overlapping backup at the same LSN can have taken the name.
            if !matches!(
                result,
                Err(LakeError::OvertakenBackup | LakeError::DuplicateSnapshot(_))
            ) {
                return result;
            }
        }
    }

    /// Fails if garbage collection may have deleted one of the position's files.
    fn check_protection(&self) -> Result<(), LakeError> {
        if let Some((name, snapshot)) = &self.snapshot
            && (read_snapshots(self.pin.get_bucket())?.get(name) != Some(snapshot)
                || snapshot.has_expired(SystemTime::now()))
        {
            return Err(LakeError::UnknownSnapshot(name.clone()));
        }
        self.pin.check_continuity()
    }
}
