//! Archived manifests, which have the history below a manifest's floor.
//!
//! Before its floor passes the newest archive's covered LSN, the owner stores a copy of the root. So
//! the archives cover the history without a gap, and each is an ordinary manifest. A file that a
//! manifest has dropped is never named again, so the archives that name it are consecutive.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use lakeshared_bucket::Bucket;
use lakeshared_types::{Lsn, ShardId};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::manifest_format::{download_part, encode_part};
use crate::snapshots::{find_snapshot_at, read_snapshot_manifest};
use crate::{FileKind, FileRef, GcState, LakeError, Manifest, ManifestRoot, Retention, ShardOwner};

const CACHED_PAGE_COUNT: usize = 128;
const CACHED_MANIFEST_COUNT: usize = 64;

/// The top of an append-only tree, whose leaves are the archives in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchiveIndex {
    /// Archives with a lower number have expired.
    pub(crate) first_number: u64,
    pub(crate) next_number: u64,
    #[serde(skip)]
    pub(crate) entries: Vec<IndexEntry>,
}

/// An archive, or a page of entries. A page's entry describes its last archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub number: u64,
    /// Where the previous archive ends.
    pub start_lsn: Lsn,
    /// The archived manifest's covered LSN.
    pub end_lsn: Lsn,
    /// The highest transaction timestamp up to `end_lsn`, in microseconds since 2000-01-01 UTC.
    pub last_commit_time: i64,
    pub(crate) archive_time: SystemTime,
    /// 0 for an archive. A page's entries have the next lower level.
    level: u8,
    pub(crate) file: FileRef,
}

/// An archive, and the files of the pages above it.
#[derive(Clone, Debug)]
pub struct Archive {
    pub entry: IndexEntry,
    pages: Vec<FileRef>,
}

impl GcState {
    /// Returns the LSN below which the manifest itself need not list history.
    pub(crate) fn get_archived_lsn(&self) -> Lsn {
        let end_lsn = self.archives.entries.last().map(|entry| entry.end_lsn);
        end_lsn.unwrap_or_default().max(self.retention_horizon)
    }

    /// Returns whether the history floor waits for [`ShardOwner::archive_manifest`].
    pub fn is_archive_due(&self, retention: Retention) -> bool {
        retention.needs_archives() && self.get_archived_lsn() < self.horizon
    }
}

impl ShardOwner {
    /// Archives the published manifest. After an error, only a later generation sweeps the uploads.
    pub fn archive_manifest(
        &mut self,
        now: SystemTime,
        last_commit_time: i64,
    ) -> Result<(), LakeError> {
        let (uploader, limits) = (self.create_uploader(), self.limits);
        self.update_manifest(|stored| {
            let mut batch = uploader.start_batch();
            let root = ManifestRoot::from_segments(&stored.manifest, &stored.segments);
            let index = &mut Arc::make_mut(&mut stored.manifest).gc.archives;
            let previous_time = index.entries.last().map(|entry| entry.archive_time);
            let mut entry = IndexEntry {
                number: index.next_number,
                start_lsn: root.gc.get_archived_lsn(),
                end_lsn: root.covered_lsn,
                last_commit_time,
                archive_time: previous_time.unwrap_or(now).max(now),
                level: 0,
                file: batch.add_file(FileKind::Metadata { name: "archive" }, encode_part(&root)),
            };
            index.next_number += 1;
            index.entries.push(entry.clone());
            while let Some(start) = index.entries.len().checked_sub(limits.page_entry_count)
                && index.entries[start].level == entry.level
            {
                let page = encode_part(&index.entries.split_off(start));
                entry.level += 1;
                entry.file = batch.add_file(FileKind::Metadata { name: "index" }, page);
                index.entries.push(entry.clone());
            }
            batch.upload_files(1)
        })
    }
}

/// Reads and caches the earlier manifests of any shard. Threads can share it.
pub struct ArchiveReader {
    bucket: Bucket,
    pages: Cache<String, Arc<Vec<IndexEntry>>>,
    /// By the name of the archive's file, or the ID of the snapshot's holds. Two snapshots of one LSN
    /// can keep different files.
    manifests: Cache<(ShardId, String), Arc<Manifest>>,
}

impl ArchiveReader {
    pub fn new(bucket: Bucket) -> ArchiveReader {
        ArchiveReader {
            bucket,
            pages: Cache::new(CACHED_PAGE_COUNT),
            manifests: Cache::new(CACHED_MANIFEST_COUNT),
        }
    }

    /// Returns a manifest of the shard of `current` whose history floor is at most `lsn`: `current`
    /// itself, or else that of an archive or a named snapshot that covers `lsn`.
    pub fn read_manifest_at(
        &self,
        current: &Arc<Manifest>,
        lsn: Lsn,
    ) -> Result<Arc<Manifest>, LakeError> {
        match current.gc.history_floor <= lsn {
            true => Ok(current.clone()),
            false => self.read_earlier_manifest(current, lsn),
        }
    }

    /// Like [`Self::read_manifest_at`], for an `lsn` below the history floor of `current`.
    pub fn read_earlier_manifest(
        &self,
        current: &Manifest,
        lsn: Lsn,
    ) -> Result<Arc<Manifest>, LakeError> {
        let (shard, gc) = (current.shard, &current.gc);
        let oldest_lsn = gc.retention_horizon.max(lsn + 1);
        let build_error = || LakeError::OutsideRetention {
            shard,
            lsn,
            oldest_lsn,
        };
        let archive = self.find_archive(gc, |entry| lsn < entry.end_lsn)?;
        match archive.filter(|archive| archive.entry.start_lsn <= lsn) {
            Some(archive) => self.read_archive(current, &archive),
            None => {
                let (_, snapshot) = find_snapshot_at(&self.bucket, lsn)?.ok_or_else(build_error)?;
                let key = (shard, snapshot.hold_id.clone());
                self.manifests.get_or_insert_with(&key, || {
                    let manifest = read_snapshot_manifest(&self.bucket, current, &snapshot)?;
                    Ok(narrow_manifest(manifest.ok_or_else(build_error)?, current))
                })
            }
        }
    }

    /// Returns the part of `archive` that belongs to the shard of `current`.
    pub fn read_archive(
        &self,
        current: &Manifest,
        archive: &Archive,
    ) -> Result<Arc<Manifest>, LakeError> {
        let key = (current.shard, archive.entry.file.name.clone());
        (self.manifests).get_or_insert_with(&key, || {
            Ok(narrow_manifest(self.download_archive(archive)?, current))
        })
    }

    fn download_archive(&self, archive: &Archive) -> Result<Arc<Manifest>, LakeError> {
        download_part::<ManifestRoot>(&self.bucket, &archive.entry.file)?
            .load_manifest(&self.bucket)
    }

    /// Returns the first retained archive for which `is_match` holds. It must hold for all later ones.
    pub fn find_archive(
        &self,
        gc: &GcState,
        is_match: impl Fn(&IndexEntry) -> bool,
    ) -> Result<Option<Archive>, LakeError> {
        let find_entry = |entries: &[IndexEntry]| {
            let mut retained =
                (entries.iter()).filter(|entry| gc.archives.first_number <= entry.number);
            retained.find(|entry| is_match(entry)).cloned()
        };
        let (mut entry, mut pages) = (find_entry(&gc.archives.entries), Vec::new());
        while let Some(IndexEntry { file, level, .. }) = entry.take_if(|entry| entry.level > 0) {
            let download_page = || download_part(&self.bucket, &file).map(Arc::new);
            entry = find_entry(&self.pages.get_or_insert_with(&file.name, download_page)?);
            if entry.as_ref().is_none_or(|child| child.level >= level) {
                return Err(LakeError::report_corruption(
                    &file.name,
                    "it contradicts its index entry",
                ));
            }
            pages.push(file);
        }
        Ok(entry.map(|entry| Archive { entry, pages }))
    }

    /// Returns the retained archives from `first_number` on. It ends after an error.
    pub fn iterate_archives(
        &self,
        gc: &GcState,
        first_number: u64,
    ) -> impl Iterator<Item = Result<Archive, LakeError>> {
        let mut next_number = Some(first_number);
        std::iter::from_fn(move || {
            let number = next_number.take()?;
            let result = self
                .find_archive(gc, |entry| number <= entry.number)
                .transpose()?;
            Some(result.inspect(|archive| next_number = archive.entry.number.checked_add(1)))
        })
    }

    /// Returns the names of all objects that a read through `archive` needs. It caches no manifest.
    pub fn list_needed_names(&self, archive: &Archive) -> Result<HashSet<String>, LakeError> {
        let manifest = self.download_archive(archive)?;
        let files = manifest.list_files().chain(&manifest.gc.segments);
        let files = files.chain(&archive.pages).chain([&archive.entry.file]);
        Ok(files.map(|file| file.name.clone()).collect())
    }
}

/// `earlier` belongs to the shard of `current`, or to one of its ancestors.
fn narrow_manifest(earlier: Arc<Manifest>, current: &Manifest) -> Arc<Manifest> {
    match current.gc.shard_count {
        Some(count) if earlier.shard != current.shard => {
            Arc::new(earlier.narrow_to_shard(current.shard, count))
        }
        _ => earlier,
    }
}
