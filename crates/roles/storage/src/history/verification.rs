//! Checks that the files of archives and holds exist.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_lake::{
    ArchiveReader, HoldCache, Manifest, get_shard_directory, is_foreign_file, map_concurrently,
    read_shard_trees,
};
use lakeshared_types::ShardId;
use parking_lot::Mutex;

use crate::context::IO_CONCURRENCY;
use crate::verify::ObjectReport;

/// Weeks of history are millions of objects, so it keeps only a hash of each name.
#[derive(Default)]
struct StoredNames {
    hasher: RandomState,
    hashes: HashSet<u64>,
    foreign_hashes: Mutex<HashSet<u64>>,
}

impl StoredNames {
    fn add_directory(&mut self, bucket: &Bucket, shard: ShardId) -> Result<(), BucketError> {
        let hashes = RefCell::new(&mut self.hashes);
        let add_name = |name: &str| {
            hashes.borrow_mut().insert(self.hasher.hash_one(name));
            false
        };
        bucket
            .list_matching_objects(&get_shard_directory(shard), add_name)
            .map(drop)
    }

    fn find_missing_names<'a>(
        &self,
        bucket: &Bucket,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Result<BTreeSet<&'a String>, BucketError> {
        let mut missing_names = BTreeSet::new();
        for name in names {
            let hash = self.hasher.hash_one(name);
            if self.hashes.contains(&hash) || self.foreign_hashes.lock().contains(&hash) {
                continue;
            }
            // The listings lack the files of a branch's parent.
            match is_foreign_file(name).then(|| bucket.get_range(name, 0..1)) {
                None | Some(Err(BucketError::NotFound { .. })) => _ = missing_names.insert(name),
                Some(result) => _ = result.map(|_| self.foreign_hashes.lock().insert(hash))?,
            }
        }
        Ok(missing_names)
    }
}

/// Checks `initial_shard` and its descendants. The caller's pin keeps the archives of `manifests`.
pub(crate) fn check_history(
    bucket: &Bucket,
    initial_shard: ShardId,
    manifests: &[Arc<Manifest>],
    report: &mut ObjectReport,
) -> anyhow::Result<()> {
    let roots =
        report.record_result(read_shard_trees(bucket, &[initial_shard]).map_err(Into::into))?;
    let mut shards = Vec::new();
    for root in roots.into_iter().flatten() {
        let mut holds = HoldCache::default();
        report.record_result(holds.refresh_holds(bucket, root.shard).map_err(Into::into))?;
        shards.push((root.shard, holds));
    }
    let mut stored_names = StoredNames::default();
    // A shard names only its own files and those of its ancestors, which come first.
    for (shard, holds) in shards {
        stored_names.add_directory(bucket, shard)?;
        let result = check_holds(bucket, shard, &holds, &stored_names);
        report.record_result(result.context("objects of published snapshots are missing"))?;
        if let Some(manifest) = manifests.iter().find(|manifest| manifest.shard == shard) {
            report.record_result(check_archives(bucket, manifest, &stored_names))?;
        }
    }
    Ok(())
}

fn check_holds(
    bucket: &Bucket,
    shard: ShardId,
    holds: &HoldCache,
    stored_names: &StoredNames,
) -> anyhow::Result<()> {
    let held_names = holds.list_file_names(SystemTime::now());
    let mut missing_names = stored_names.find_missing_names(bucket, held_names)?;
    if !missing_names.is_empty() {
        // The pin does not keep the files of a hold that is released or expires meanwhile.
        let mut current_holds = HoldCache::default();
        current_holds.refresh_holds(bucket, shard)?;
        let held_names = current_holds.list_file_names(SystemTime::now());
        missing_names.retain(|name| held_names.contains(name));
    }
    ensure!(missing_names.is_empty(), "{missing_names:?}");
    Ok(())
}

/// Checks that each archive within retention decodes, and that its files exist.
fn check_archives(
    bucket: &Bucket,
    manifest: &Manifest,
    stored_names: &StoredNames,
) -> anyhow::Result<()> {
    let reader = ArchiveReader::new(bucket.clone());
    let mut archives = reader
        .iterate_archives(&manifest.gc, 0)
        .collect::<Result<Vec<_>, _>>()?;
    archives.retain(|archive| manifest.gc.retention_horizon < archive.entry.end_lsn);
    map_concurrently(&archives, IO_CONCURRENCY, |archive| {
        let (names, lsn) = (reader.list_needed_names(archive)?, archive.entry.end_lsn);
        let missing_names = stored_names.find_missing_names(bucket, &names)?;
        ensure!(
            missing_names.is_empty(),
            "objects of the history before LSN {lsn} are missing: {missing_names:?}"
        );
        Ok(())
    })
    .map(drop)
}
