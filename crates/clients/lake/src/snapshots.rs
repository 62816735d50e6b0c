//! Named snapshots: one record lists them, and a hold on each shard has the files and the manifest.
//!
//! An entry exists before its holds and outlasts them, so an interrupted command leaks nothing. It is
//! complete only while all of its holds exist.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use lakeshared_bucket::{Bucket, BucketError, Record};
use lakeshared_config::BRANCH_NAME_PREFIX;
use lakeshared_types::{Lsn, ShardId, ShardLayout, ShardMap};
use serde::{Deserialize, Serialize};

use crate::holds::{HOLD_DIRECTORY, Hold, get_hold_name};
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{LakeError, Manifest, ManifestRoot, release_holds};

const RECORD_NAME: &str = "snapshots";
pub(crate) const HOLD_ID_PREFIX: &str = "snapshot-";
const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub lsn: Lsn,
    /// No commit of the snapshot is later than this.
    pub last_commit_time: SystemTime,
    pub expiry_time: Option<SystemTime>,
    pub is_complete: bool,
    pub(crate) hold_id: String,
    /// That of the layout whose shards have the holds.
    #[serde(default)]
    pub doubling_count: u8,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SnapshotCatalog {
    snapshots: BTreeMap<String, Snapshot>,
    /// Set by the deletion of the branch that has this record.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_sealed: bool,
}

impl Record for SnapshotCatalog {}

impl Snapshot {
    pub fn new(
        lsn: Lsn,
        last_commit_time: SystemTime,
        expiry_time: Option<SystemTime>,
        doubling_count: u8,
    ) -> Snapshot {
        let hold_id = format!("{HOLD_ID_PREFIX}{:016x}", crate::generate_unique_id());
        Snapshot {
            lsn,
            last_commit_time,
            expiry_time,
            is_complete: false,
            hold_id,
            doubling_count,
        }
    }

    pub fn has_expired(&self, now: SystemTime) -> bool {
        self.expiry_time.is_some_and(|time| time <= now)
    }

    pub fn is_readable(&self, now: SystemTime) -> bool {
        self.is_complete && !self.has_expired(now)
    }

    /// Returns `None` if the snapshot has been deleted.
    pub fn read_manifest(
        &self,
        bucket: &Bucket,
        shard: ShardId,
    ) -> Result<Option<Arc<Manifest>>, LakeError> {
        let record = bucket.read_record::<Hold>(&get_hold_name(shard, &self.hold_id))?;
        let root = record.and_then(|record| record.value.manifest);
        root.map(|root| root.load_manifest(bucket)).transpose()
    }

    /// Returns the manifests of the snapshot `name`, whose holds are in `layout`, in shard order.
    pub fn read_manifests(
        &self,
        bucket: &Bucket,
        layout: ShardLayout,
        name: &str,
    ) -> Result<Vec<Arc<Manifest>>, LakeError> {
        let shards = Vec::from_iter(layout.list_shards());
        map_concurrently(&shards, READ_THREAD_COUNT, |&shard| {
            (self.read_manifest(bucket, shard)?)
                .ok_or_else(|| LakeError::UnknownSnapshot(name.to_owned()))
        })
    }

    /// Keeps the files of `manifests` under `name`. `check_files` runs once the holds exist, and must
    /// fail unless a pin or another snapshot has protected those files until then.
    pub fn create(
        &self,
        bucket: &Bucket,
        name: &str,
        manifests: &[Manifest],
        check_files: impl FnOnce() -> Result<(), LakeError>,
    ) -> Result<(), LakeError> {
        // A new list would hide the loss of the previous one.
        read_intact_snapshots(bucket)?;
        update_catalog_record(bucket, |catalog| {
            if catalog.is_sealed {
                return Err(LakeError::SealedSnapshots);
            }
            match catalog.snapshots.insert(name.to_owned(), self.clone()) {
                Some(_) => Err(LakeError::DuplicateSnapshot(name.to_owned())),
                None => Ok(()),
            }
        })?;
        map_concurrently(manifests, READ_THREAD_COUNT, |manifest| {
            let hold = Hold {
                file_names: manifest
                    .list_files()
                    .map(|file| file.name.clone())
                    .collect(),
                manifest: Some(ManifestRoot::from_manifest(manifest)),
                expiry_time: self.expiry_time,
            };
            match bucket.create_record(&get_hold_name(manifest.shard, &self.hold_id), &hold) {
                // A deletion has released the hold.
                Err(BucketError::Conflict { .. }) => {
                    Err(LakeError::UnknownSnapshot(name.to_owned()))
                }
                result => Ok(result?),
            }
        })?;
        check_files()?;
        update_catalog(bucket, |snapshots| {
            let entry = snapshots.get_mut(name).filter(|entry| *entry == self);
            entry
                .ok_or_else(|| LakeError::UnknownSnapshot(name.to_owned()))?
                .is_complete = true;
            Ok(())
        })
    }

    /// Releases the files. It leaves a later snapshot of the same `name` alone, and fails if the
    /// creation of this one has finished since it was read.
    pub fn delete(
        &self,
        bucket: &Bucket,
        shard_map: ShardMap,
        name: &str,
    ) -> Result<(), LakeError> {
        update_catalog(bucket, |snapshots| {
            // This also makes a creation that is still running fail.
            if let Some(entry) = snapshots
                .get_mut(name)
                .filter(|entry| entry.hold_id == self.hold_id)
            {
                if entry.is_complete && !self.is_complete {
                    return Err(LakeError::DuplicateSnapshot(name.to_owned()));
                }
                entry.expiry_time = Some(SystemTime::UNIX_EPOCH);
            }
            Ok(())
        })?;
        release_holds(
            bucket,
            shard_map.get_layout(self.doubling_count),
            &self.hold_id,
        )?;
        update_catalog(bucket, |snapshots| {
            snapshots.retain(|_, entry| entry.hold_id != self.hold_id);
            Ok(())
        })
    }
}

/// A user's name starts with a letter, and so is neither an LSN nor a date. Others contain `/`.
pub fn is_valid_snapshot_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(|letter: char| letter.is_ascii_alphabetic())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// Includes the snapshots that are incomplete or have expired.
pub fn read_snapshots(bucket: &Bucket) -> Result<BTreeMap<String, Snapshot>, LakeError> {
    let record = bucket.read_record::<SnapshotCatalog>(RECORD_NAME)?;
    Ok(record
        .map(|record| record.value.snapshots)
        .unwrap_or_default())
}

/// Like [`read_snapshots`], but fails if the list is missing although a snapshot has a hold. The record
/// is created before the first hold, and only the deletion of the whole cluster removes it.
pub fn read_intact_snapshots(bucket: &Bucket) -> Result<BTreeMap<String, Snapshot>, LakeError> {
    let read_record = || bucket.read_record::<SnapshotCatalog>(RECORD_NAME);
    if let Some(record) = read_record()? {
        return Ok(record.value.snapshots);
    }
    let (holds, id_prefix) = (
        bucket.list_objects(HOLD_DIRECTORY)?,
        format!("/{HOLD_ID_PREFIX}"),
    );
    if !holds.iter().any(|hold| hold.name.contains(&id_prefix)) {
        return Ok(BTreeMap::new());
    }
    // The first snapshot can have been created since the first read.
    Ok(read_record()?
        .ok_or(LakeError::LostSnapshots)?
        .value
        .snapshots)
}

/// Makes each later creation of a snapshot or a branch fail. Returns false instead if a branch exists.
pub fn seal_snapshots(bucket: &Bucket) -> Result<bool, LakeError> {
    update_catalog_record(bucket, |catalog| {
        let mut names = catalog.snapshots.keys();
        catalog.is_sealed = !names.any(|name| name.starts_with(BRANCH_NAME_PREFIX));
        Ok(catalog.is_sealed)
    })
}

/// Returns a readable snapshot at exactly `lsn`, and its name. It prefers one that is not a branch's,
/// which a repeated creation of that branch deletes.
pub fn find_snapshot_at(
    bucket: &Bucket,
    lsn: Lsn,
) -> Result<Option<(String, Snapshot)>, LakeError> {
    let snapshots = read_snapshots(bucket)?.into_iter();
    Ok(snapshots
        .filter(|(_, snapshot)| snapshot.lsn == lsn && snapshot.is_readable(SystemTime::now()))
        .min_by_key(|(name, _)| name.starts_with(BRANCH_NAME_PREFIX)))
}

/// Returns the manifest of the shard of `current`, or of its ancestor, in `snapshot`.
pub(crate) fn read_snapshot_manifest(
    bucket: &Bucket,
    current: &Manifest,
    snapshot: &Snapshot,
) -> Result<Option<Arc<Manifest>>, LakeError> {
    let (shard, shard_count) = (current.shard, current.gc.shard_count);
    let later_count = shard
        .get_doubling_count()
        .checked_sub(snapshot.doubling_count);
    let later_count = later_count.ok_or(LakeError::RetiredShard(shard))?;
    let index = shard_count.and_then(|count| shard.get_index().checked_rem(count >> later_count));
    snapshot.read_manifest(
        bucket,
        ShardId::new(snapshot.doubling_count, index.unwrap_or(shard.get_index())),
    )
}

fn update_catalog(
    bucket: &Bucket,
    change: impl Fn(&mut BTreeMap<String, Snapshot>) -> Result<(), LakeError>,
) -> Result<(), LakeError> {
    update_catalog_record(bucket, |catalog| change(&mut catalog.snapshots))
}

fn update_catalog_record<T>(
    bucket: &Bucket,
    change: impl Fn(&mut SnapshotCatalog) -> Result<T, LakeError>,
) -> Result<T, LakeError> {
    loop {
        let record = bucket.read_record::<SnapshotCatalog>(RECORD_NAME)?;
        let (catalog, version) = record.map(|record| (record.value, record.version)).unzip();
        let mut catalog = catalog.unwrap_or_default();
        let output = change(&mut catalog)?;
        let result = match version {
            Some(version) => bucket.swap_record(RECORD_NAME, &version, &catalog),
            None => bucket.create_record(RECORD_NAME, &catalog),
        };
        if !matches!(result, Err(BucketError::Conflict { .. })) {
            return Ok(result.map(|_| output)?);
        }
    }
}
