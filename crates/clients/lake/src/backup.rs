//! Backups, which are snapshots in another bucket that has no cluster.
//!
//! A backup writes its holds, makes each of its files intact, and then becomes complete. It stores a file
//! under the source's name plus its own ID, or *inherits* the name from another backup, which must still
//! exist once the holds do. So a name that no backup holds is never needed again, and a cleanup can
//! delete it at any later time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use lakeshared_bucket::{Bucket, BucketError, ObjectInfo};
use lakeshared_types::{Lsn, ShardMap};

use crate::files::SHARD_DIRECTORY;
use crate::gc::has_elapsed;
use crate::holds::{HOLD_DIRECTORY, RELEASED_HOLD_LIFETIME};
use crate::pins::read_min_pinned_lsns;
use crate::snapshots::HOLD_ID_PREFIX;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::{
    FileRef, LakeError, Manifest, Snapshot, read_held_names, read_intact_snapshots, read_snapshots,
};

/// A restore that has just selected the newest backup gets the time to write its pin.
const KEPT_NEWEST_COUNT: usize = 2;
/// This many of the oldest incomplete backups stay, because they have the most uploads, and as many of
/// the newest ones, which can still run.
const KEPT_INCOMPLETE_COUNT: usize = 8;
const SECONDS_PER_DAY: u64 = 86_400;
/// Each backup of a process reads about this much of the files that the process has verified before.
const REVERIFIED_BYTES: u64 = 256 << 20;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct BackupReport {
    pub copied_file_count: usize,
    pub copied_bytes: u64,
    /// The damage that the backup has found in the destination, and replaced.
    pub repaired_problems: Vec<String>,
}

/// The files that this process has read back from the destination, each with the number of the pass
/// that did so last.
#[derive(Default)]
pub struct VerifiedFiles {
    pass_numbers: HashMap<ObjectInfo, u64>,
    pass_count: u64,
}

impl VerifiedFiles {
    /// Returns those of `files` that `destination` lacks or has with other content, each with its error.
    fn find_damaged_files<'a>(
        &mut self,
        destination: &Bucket,
        files: &[&'a FileRef],
    ) -> Result<Vec<(&'a FileRef, LakeError)>, LakeError> {
        let objects = destination.list_objects(SHARD_DIRECTORY)?.into_iter();
        let objects = HashMap::from_iter(objects.map(|object| (object.name.clone(), object)));
        self.begin_pass(&objects, files);
        let check_file = |file: &&FileRef| {
            let name = file.name.clone();
            let result = match objects.get(&name) {
                Some(object) if self.pass_numbers.contains_key(object) => Ok(()),
                Some(_) => file.download_content(destination).map(drop),
                None => Err(BucketError::NotFound { name }.into()),
            };
            match result {
                Err(error) if is_damage(&error) => Ok(Some(error)),
                result => result.map(|()| None),
            }
        };
        let errors = map_concurrently(files, READ_THREAD_COUNT, check_file)?;
        let mut damaged_files = Vec::new();
        for (&file, error) in files.iter().zip(errors) {
            match error {
                Some(error) => damaged_files.push((file, error)),
                None => {
                    let entry = self.pass_numbers.entry(objects[&file.name].clone());
                    entry.or_insert(self.pass_count);
                }
            }
        }
        Ok(damaged_files)
    }

    /// Keeps only those of `files` whose `objects` are unchanged, except the least recently read ones.
    fn begin_pass(&mut self, objects: &HashMap<String, ObjectInfo>, files: &[&FileRef]) {
        self.pass_count += 1;
        let mut entries = Vec::from_iter(files.iter().filter_map(|file| {
            let object = objects.get(&file.name)?;
            self.pass_numbers.remove_entry(object)
        }));
        entries.sort_by_key(|&(_, number)| number);
        let mut byte_count = 0;
        self.pass_numbers = HashMap::from_iter(entries.into_iter().skip_while(|(object, _)| {
            let is_due = byte_count < REVERIFIED_BYTES;
            byte_count += object.byte_count;
            is_due
        }));
    }
}

fn is_damage(error: &LakeError) -> bool {
    matches!(
        error,
        LakeError::Corrupt { .. }
            | LakeError::UnknownSnapshot(_)
            | LakeError::Bucket(BucketError::NotFound { .. } | BucketError::Corrupt { .. })
    )
}

/// Makes `destination` hold `snapshot`, whose `manifests` name files of `source`.
pub fn copy_backup(
    source: &Bucket,
    destination: &Bucket,
    shard_map: ShardMap,
    snapshot: &Snapshot,
    mut manifests: Vec<Manifest>,
    verified_files: &mut VerifiedFiles,
) -> Result<BackupReport, LakeError> {
    let mut report = BackupReport::default();
    // With a new list, the cleanup would delete the files of the backups in a lost one.
    let backups = read_intact_snapshots(destination)?;
    let mut numbered_names = (0..).map(|number| match number {
        0 => format!("backup-{:016X}", snapshot.lsn.0),
        _ => format!("backup-{:016X}.{number}", snapshot.lsn.0),
    });
    let name = numbered_names.find(|name| !backups.contains_key(name));
    let name = name.expect("the names do not end");
    // By the source's name. Names sort by LSN, so the newest backup comes last.
    let mut inheritable_names = HashMap::new();
    let mut damaged_backups = Vec::new();
    for (backup_name, backup) in &backups {
        if backup.has_expired(SystemTime::now()) {
            continue;
        }
        let (names, files) =
            match read_inheritable_names(destination, shard_map, backup_name, backup) {
                Err(error) if is_damage(&error) => {
                    damaged_backups.push((backup_name, backup, error));
                    continue;
                }
                result => result?,
            };
        if backup.is_complete && backup.lsn == snapshot.lsn {
            let mut files = Vec::from_iter(&files);
            files.sort_by_key(|file| &file.name);
            match verified_files
                .find_damaged_files(destination, &files)?
                .pop()
            {
                Some((_, error)) => damaged_backups.push((backup_name, backup, error)),
                None => return Ok(report),
            }
        }
        for name in names {
            inheritable_names.insert(get_source_name(&name).to_owned(), (name, backup));
        }
    }
    let mut copies = BTreeMap::new();
    for file in manifests.iter_mut().flat_map(Manifest::list_files_mut) {
        let source_file = file.clone();
        file.remove_foreign_prefix();
        let source_name = get_source_name(&file.name);
        let inherited = inheritable_names.get(source_name);
        file.name = match inherited {
            Some((name, _)) => name.clone(),
            None => format!("{source_name}.{}", snapshot.hold_id),
        };
        let copy = FileCopy {
            source_file,
            file: file.clone(),
            base: inherited.map(|&(_, base)| base),
        };
        copies.insert(file.name.clone(), copy);
    }
    snapshot.create(destination, &name, &manifests, || {
        let live_ids = read_live_hold_ids(destination)?;
        let mut bases = copies.values().filter_map(|copy| copy.base);
        if bases.any(|base| !live_ids.contains(&base.hold_id)) {
            return Err(LakeError::OvertakenBackup);
        }
        copy_files(source, destination, &copies, verified_files, &mut report)
    })?;
    for (name, backup, error) in damaged_backups {
        // The second read covers corruption in transit. A deletion also makes the holds unreadable.
        let is_damaged = backup.is_complete && backup.lsn == snapshot.lsn
            || read_inheritable_names(destination, shard_map, name, backup)
                .is_err_and(|error| is_damage(&error));
        if !is_damaged || !read_live_hold_ids(destination)?.contains(&backup.hold_id) {
            continue;
        }
        backup.delete(destination, shard_map, name)?;
        (report.repaired_problems).push(format!("{error}, so {name} is deleted"));
    }
    Ok(report)
}

/// Also returns the files of a complete `backup`.
fn read_inheritable_names(
    destination: &Bucket,
    shard_map: ShardMap,
    name: &str,
    backup: &Snapshot,
) -> Result<(Vec<String>, HashSet<FileRef>), LakeError> {
    let layout = shard_map.get_layout(backup.doubling_count);
    if !backup.is_complete {
        // It can have failed because the names that it inherited were released.
        let mut names = read_held_names(destination, layout, &backup.hold_id)?;
        names.retain(|name| name.ends_with(&backup.hold_id));
        return Ok((names, HashSet::new()));
    }
    let manifests = backup.read_manifests(destination, layout, name)?;
    let files = manifests.iter().flat_map(|manifest| manifest.list_files());
    let files: HashSet<FileRef> = files.cloned().collect();
    Ok((files.iter().map(|file| file.name.clone()).collect(), files))
}

/// Removes the ID of the backup that has named the file. Earlier releases did not append one.
fn get_source_name(name: &str) -> &str {
    let parts = name.rsplit_once('.');
    let parts = parts.filter(|(_, suffix)| suffix.starts_with(HOLD_ID_PREFIX));
    parts.map_or(name, |(source_name, _)| source_name)
}

/// Returns the IDs of the backups whose deletion has not begun.
fn read_live_hold_ids(destination: &Bucket) -> Result<HashSet<String>, LakeError> {
    let backups = read_snapshots(destination)?.into_values();
    let backups = backups.filter(|backup| !backup.has_expired(SystemTime::now()));
    Ok(backups.map(|backup| backup.hold_id).collect())
}

struct FileCopy<'a> {
    source_file: FileRef,
    /// In the destination.
    file: FileRef,
    /// The backup from which the name is inherited.
    base: Option<&'a Snapshot>,
}

/// Uploads the files that are missing or damaged. That also repairs the backups that share them.
fn copy_files(
    source: &Bucket,
    destination: &Bucket,
    copies: &BTreeMap<String, FileCopy<'_>>,
    verified_files: &mut VerifiedFiles,
    report: &mut BackupReport,
) -> Result<(), LakeError> {
    let files = Vec::from_iter(copies.values().map(|copy| &copy.file));
    let damaged_files = verified_files.find_damaged_files(destination, &files)?;
    map_concurrently(&damaged_files, READ_THREAD_COUNT, |(file, _)| {
        let content = copies[&file.name].source_file.download_content(source)?;
        Ok::<_, LakeError>(destination.put_object(&file.name, content)?)
    })?;
    for (file, error) in damaged_files {
        report.copied_file_count += 1;
        report.copied_bytes += file.byte_count;
        if copies[&file.name].base.is_some_and(|base| base.is_complete) {
            (report.repaired_problems).push(format!("{error}, so it is copied again"));
        }
    }
    Ok(())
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
    // Names sort by LSN.
    let snapshots = read_intact_snapshots(destination)?;
    let mut newest_snapshots = snapshots
        .values()
        .rev()
        .filter(|item| item.is_readable(now));
    let min_kept_lsn = newest_snapshots
        .nth(KEPT_NEWEST_COUNT - 1)
        .map(|item| item.lsn);
    let incomplete_backups = snapshots.iter().filter(|(_, item)| !item.is_complete);
    let incomplete_names = Vec::from_iter(incomplete_backups.map(|(name, _)| name));
    let surplus_range =
        KEPT_INCOMPLETE_COUNT..incomplete_names.len().saturating_sub(KEPT_INCOMPLETE_COUNT);
    let surplus_names = incomplete_names.get(surplus_range).unwrap_or_default();
    let mut kept_days = HashSet::new();
    for (name, snapshot) in &snapshots {
        let time = snapshot.last_commit_time;
        let day = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs()
            / SECONDS_PER_DAY;
        let is_kept = min_kept_lsn <= Some(snapshot.lsn) && !snapshot.has_expired(now)
            || snapshot.is_readable(now)
                && !has_elapsed(retention, time, now)
                && kept_days.insert(day);
        if !is_kept || surplus_names.contains(&name) {
            match snapshot.delete(destination, shard_map, name) {
                // It has become complete, and the next cleanup decides again.
                Err(LakeError::DuplicateSnapshot(_)) => {}
                result => result?,
            }
        }
    }
    delete_unheld_files(destination, shard_map, now)
}

/// It lists the files before it reads the backups, so it sees the holds of the one that uploaded each.
fn delete_unheld_files(
    destination: &Bucket,
    shard_map: ShardMap,
    now: SystemTime,
) -> Result<(), LakeError> {
    let files = destination.list_objects(SHARD_DIRECTORY)?;
    let mut holds = destination.list_objects(HOLD_DIRECTORY)?;
    let mut backups = read_intact_snapshots(destination)?;
    backups.retain(|_, backup| !backup.has_expired(now));
    let mut held_names = HashSet::new();
    for backup in backups.values() {
        let layout = shard_map.get_layout(backup.doubling_count);
        held_names.extend(read_held_names(destination, layout, &backup.hold_id)?);
        holds.retain(|hold| !hold.name.ends_with(&backup.hold_id));
    }
    // A deletion can have emptied those holds, after a newer backup has inherited their names.
    let live_ids = read_live_hold_ids(destination)?;
    if (backups.values()).any(|backup| !live_ids.contains(&backup.hold_id)) {
        return Ok(());
    }
    holds.retain(|hold| has_elapsed(RELEASED_HOLD_LIFETIME, hold.modification_time, now));
    let names = files.iter().chain(&holds).map(|object| &object.name);
    Ok(destination.delete_objects(&Vec::from_iter(
        names.filter(|name| !held_names.contains(*name)),
    ))?)
}
