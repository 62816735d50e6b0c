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

use crate::context::IO_CONCURRENCY;
use crate::verify::ObjectReport;

/// Weeks of history are millions of objects, so it keeps only a hash of each name.
#[derive(Default)]
struct StoredNames {
    hasher: RandomState,
    hashes: HashSet<u64>,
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

    /// The listings lack the files of a branch's parent.
    fn check_names<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> anyhow::Result<()> {
        let is_missing = |name: &&String| {
            !is_foreign_file(name) && !self.hashes.contains(&self.hasher.hash_one(name))
        };
        let missing_names = BTreeSet::from_iter(names.into_iter().filter(is_missing));
        ensure!(missing_names.is_empty(), "{missing_names:?}");
        Ok(())
    }
}

/// Checks `initial_shard` and its descendants. The caller's pin keeps the archives of `manifests`, and
/// the files of a hold that is released meanwhile.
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
        let result = stored_names.check_names(holds.list_file_names(SystemTime::now()));
        report.record_result(result.context("objects of published snapshots are missing"))?;
        if let Some(manifest) = manifests.iter().find(|manifest| manifest.shard == shard) {
            report.record_result(check_archives(bucket, manifest, &stored_names))?;
        }
    }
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
        (stored_names.check_names(&names))
            .with_context(|| format!("objects of the history before LSN {lsn} are missing"))
    })
    .map(drop)
}
