//! Backups, which are snapshots in another bucket that has no cluster.
//!
//! A backup writes its holds, copies the files that the destination lacks, and then becomes complete.
//! Cleanup lists the files before it reads the holds, so it keeps those of a running backup.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use lakeshared_bucket::Bucket;
use lakeshared_types::{Lsn, ShardMap};

use crate::files::SHARD_DIRECTORY;
use crate::gc::has_elapsed;
use crate::holds::{HOLD_DIRECTORY, RELEASED_HOLD_LIFETIME};
use crate::pins::read_min_pinned_lsns;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{FileRef, LakeError, Manifest, Snapshot, read_held_names, read_snapshots};

/// A restore that has just selected the newest backup gets the time to write its pin.
const KEPT_NEWEST_COUNT: usize = 2;
const SECONDS_PER_DAY: u64 = 86_400;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct BackupReport {
    pub copied_file_count: usize,
    pub copied_bytes: u64,
}

/// Makes `destination` hold `snapshot`, whose `manifests` name files of `source`.
pub fn copy_backup(
    source: &Bucket,
    destination: &Bucket,
    snapshot: &Snapshot,
    mut manifests: Vec<Manifest>,
) -> Result<BackupReport, LakeError> {
    let mut attempts = read_snapshots(destination)?;
    attempts.retain(|_, other| other.lsn == snapshot.lsn);
    if attempts
        .values()
        .any(|other| other.is_readable(SystemTime::now()))
    {
        return Ok(BackupReport::default());
    }
    // An earlier attempt keeps its holds. Otherwise a cleanup could delete files that this one finds.
    let name = match attempts.len() {
        0 => format!("backup-{:016X}", snapshot.lsn.0),
        count => format!("backup-{:016X}.{count}", snapshot.lsn.0),
    };
    let mut missing_files = BTreeMap::<String, FileRef>::new();
    for file in manifests.iter_mut().flat_map(Manifest::list_files_mut) {
        let source_file = file.clone();
        file.remove_foreign_prefix();
        missing_files.insert(file.name.clone(), source_file);
    }
    snapshot.create(destination, &name, &manifests, || {
        let objects = destination.list_objects(SHARD_DIRECTORY)?.into_iter();
        let sizes: HashMap<_, _> = objects
            .map(|object| (object.name, object.byte_count))
            .collect();
        missing_files.retain(|name, file| sizes.get(name) != Some(&file.byte_count));
        map_concurrently(
            &Vec::from_iter(&missing_files),
            READ_THREAD_COUNT,
            |(name, file)| {
                Ok::<_, LakeError>(destination.put_object(name, file.download_content(source)?)?)
            },
        )?;
        // The cleanup of a later backup can have deleted files that this one found.
        match read_snapshots(destination)?
            .into_iter()
            .find(|(_, other)| other.is_complete && snapshot.lsn < other.lsn)
        {
            Some((name, _)) => Err(LakeError::DuplicateSnapshot(name)),
            None => Ok(()),
        }
    })?;
    Ok(BackupReport {
        copied_file_count: missing_files.len(),
        copied_bytes: missing_files.values().map(|file| file.byte_count).sum(),
    })
}

/// Keeps the newest backups, and the first of each day within `retention`. It deletes nothing while a
/// restore has a pin in `destination`.
pub fn delete_old_backups(
    destination: &Bucket,
    shard_map: ShardMap,
    retention: Duration,
    now: SystemTime,
) -> Result<(), LakeError> {
    if read_min_pinned_lsns(destination, now)?.1 != Lsn::MAX {
        return Ok(());
    }
    let files = destination.list_objects(SHARD_DIRECTORY)?;
    let mut holds = destination.list_objects(HOLD_DIRECTORY)?;
    // Names sort by LSN.
    let snapshots = read_snapshots(destination)?;
    let mut newest_snapshots = snapshots
        .values()
        .rev()
        .filter(|item| item.is_readable(now));
    let min_kept_lsn = newest_snapshots
        .nth(KEPT_NEWEST_COUNT - 1)
        .map(|item| item.lsn);
    let (mut kept_days, mut held_names) = (HashSet::new(), HashSet::new());
    let mut kept_snapshots = Vec::new();
    for (name, snapshot) in &snapshots {
        let time = snapshot.last_commit_time;
        let day = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs()
            / SECONDS_PER_DAY;
        if min_kept_lsn <= Some(snapshot.lsn)
            || snapshot.is_readable(now)
                && !has_elapsed(retention, time, now)
                && kept_days.insert(day)
        {
            held_names.extend(read_held_names(
                destination,
                shard_map.get_layout(snapshot.doubling_count),
                &snapshot.hold_id,
            )?);
            holds.retain(|hold| !hold.name.ends_with(&snapshot.hold_id));
            kept_snapshots.push((name, snapshot));
        } else {
            snapshot.delete(destination, shard_map, name)?;
        }
    }
    // A later cleanup can have emptied those holds, while newer backups need the same files.
    let latest_snapshots = read_snapshots(destination)?;
    if kept_snapshots
        .into_iter()
        .any(|(name, snapshot)| latest_snapshots.get(name) != Some(snapshot))
    {
        return Ok(());
    }
    holds.retain(|hold| has_elapsed(RELEASED_HOLD_LIFETIME, hold.modification_time, now));
    let names = files.iter().chain(&holds).map(|object| &object.name);
    Ok(destination.delete_objects(&Vec::from_iter(
        names.filter(|name| !held_names.contains(*name)),
    ))?)
}
