//! The split of a shard into two children that share its files.
//!
//! The parent's root names the children before they exist, and from then on the parent deletes nothing.
//! All three shards publish until the parent is retired. Its root stays, so every shard can be found
//! from an initial one, whatever placement a process knows.

use std::collections::HashSet;
use std::time::SystemTime;

use lakeshared_bucket::{Bucket, BucketError, Versioned};
use lakeshared_types::{Fork, Generation, Lsn, ShardId, ShardLayout, StripeId};
use serde::{Deserialize, Serialize};

use crate::files::is_owned_by;
use crate::gc::has_elapsed;
use crate::pins::read_min_pinned_lsns;
use crate::threads::{READ_THREAD_COUNT, map_concurrently};
use crate::watcher::read_root;
use crate::{
    ArchiveReader, HoldCache, LakeError, Manifest, ManifestRoot, Retention, ShardOwner,
    create_manifest, get_manifest_name, get_shard_directory, read_manifest, read_roots,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Split {
    pub(crate) children: [ShardId; 2],
    /// The first manifest of each child covers at least this LSN.
    pub(crate) lsn: Lsn,
    /// Once it is set, both children exist, and the manifest can be neither published nor read.
    pub(crate) retirement_time: Option<SystemTime>,
}

impl ManifestRoot {
    pub fn is_retired(&self) -> bool {
        self.get_retirement_time().is_some()
    }

    fn get_retirement_time(&self) -> Option<SystemTime> {
        self.gc.split?.retirement_time
    }
}

impl Manifest {
    /// Returns the part that belongs to `shard`, which is one of `shard_count` and has a subset of the
    /// stripes. Its log files also hold other stripes, which their summaries no longer list.
    pub fn narrow_to_shard(&self, shard: ShardId, shard_count: u16) -> Manifest {
        let is_kept = |stripe: StripeId| stripe.get_shard_index(shard_count) == shard.get_index();
        let mut manifest = Manifest {
            shard,
            ..self.clone()
        };
        manifest.images.retain(|&stripe, _| is_kept(stripe));
        for entry in &mut manifest.log_files {
            entry.summary = entry.summary.filter_stripes(is_kept);
        }
        for (relation, table) in &mut manifest.tables {
            let fork = relation.with_fork(Fork::Main);
            (table.required_image_lsns).retain(|&index, _| is_kept(StripeId { fork, index }));
        }
        manifest
    }
}

impl ShardOwner {
    /// Creates the missing manifests of the shard's children in `layout`, with all of its history.
    /// `prepare_child` can remove state that a child does not need.
    pub fn split_shard(
        &mut self,
        layout: ShardLayout,
        prepare_child: impl Fn(&mut Manifest),
    ) -> Result<(), LakeError> {
        let (index, shard_count) = (
            self.get_manifest().shard.get_index(),
            layout.get_shard_count(),
        );
        let children = [index, index + shard_count / 2]
            .map(|index| ShardId::new(layout.doubling_count, index));
        self.update_gc_state(|gc, lsn| {
            gc.split.get_or_insert(Split {
                children,
                lsn,
                retirement_time: None,
            });
        })?;
        for child in children {
            let mut manifest = self.get_manifest().narrow_to_shard(child, shard_count);
            (manifest.owner, manifest.generation) = (String::new(), Generation(0));
            (manifest.gc.split, manifest.gc.shard_count) = (None, Some(shard_count));
            manifest.gc.dropped_files.clear();
            prepare_child(&mut manifest);
            match create_manifest(&self.published.bucket, &manifest) {
                Err(LakeError::Bucket(BucketError::Conflict { .. })) => {}
                result => result?,
            }
        }
        Ok(())
    }
}

/// Returns the roots of `shards` and of their existing descendants, each parent before its children.
pub fn read_shard_trees(
    bucket: &Bucket,
    shards: &[ShardId],
) -> Result<Vec<ManifestRoot>, LakeError> {
    let (mut roots, mut visited_count) = (read_roots(bucket, shards)?, 0);
    while visited_count < roots.len() {
        let splits = roots[visited_count..]
            .iter()
            .filter_map(|root| root.gc.split);
        let children =
            Vec::from_iter(splits.flat_map(|split| split.children.map(|child| (child, split))));
        visited_count = roots.len();
        let child_roots =
            map_concurrently(
                &children,
                READ_THREAD_COUNT,
                |&(child, split)| match read_root(bucket, child) {
                    Err(LakeError::MissingManifest(_)) if split.retirement_time.is_none() => {
                        Ok(None)
                    }
                    result => result.map(|root| Some(root.value)),
                },
            )?;
        roots.extend(child_roots.into_iter().flatten());
    }
    Ok(roots)
}

/// Like [`read_shard_trees`], without the retired shards.
pub fn read_live_roots(
    bucket: &Bucket,
    shards: &[ShardId],
) -> Result<Vec<ManifestRoot>, LakeError> {
    let mut roots = read_shard_trees(bucket, shards)?;
    roots.retain(|root| !root.is_retired());
    Ok(roots)
}

/// Retires `initial_shard` and its descendants in the layouts before `doubling_count`, which no node
/// may follow any more. That fences their owners.
pub fn retire_shards(
    bucket: &Bucket,
    initial_shard: ShardId,
    doubling_count: u8,
    now: SystemTime,
) -> Result<(), LakeError> {
    let mut roots = read_live_roots(bucket, &[initial_shard])?;
    roots.retain(|root| root.shard.get_doubling_count() < doubling_count);
    map_concurrently(&roots, READ_THREAD_COUNT, |root| {
        retire_shard(bucket, root.shard, now)
    })
    .map(drop)
}

fn retire_shard(bucket: &Bucket, shard: ShardId, now: SystemTime) -> Result<(), LakeError> {
    let name = get_manifest_name(shard);
    loop {
        let Versioned {
            value: mut root,
            version,
        } = read_root(bucket, shard)?;
        let split = (root.gc.split.as_mut())
            .ok_or_else(|| LakeError::report_corruption(&name, "it names no children"))?;
        split.retirement_time.get_or_insert(now);
        match bucket.swap_record(&name, &version, &root) {
            Err(BucketError::Conflict { .. }) => {}
            result => return Ok(result.map(drop)?),
        }
    }
}

/// Deletes what nothing needs in the directories of the retired shards that descend from
/// `initial_shard`. Any process can call it at any time.
///
/// It deletes nothing while a shard has an inherited archive, because it would have to read them all.
/// `check_cluster` runs after each listing, and must fail if the bucket has another cluster by then.
pub fn sweep_retired_shards(
    bucket: &Bucket,
    initial_shard: ShardId,
    retention: Retention,
    now: SystemTime,
    check_cluster: impl Fn() -> Result<(), LakeError>,
) -> Result<(), LakeError> {
    let (retired_roots, live_roots): (Vec<_>, Vec<_>) = read_shard_trees(bucket, &[initial_shard])?
        .into_iter()
        .partition(ManifestRoot::is_retired);
    let (_, pinned_lsn) = read_min_pinned_lsns(bucket, now)?;
    let can_have_readers = |root: &ManifestRoot| {
        pinned_lsn < root.covered_lsn
            || (root.get_retirement_time())
                .is_none_or(|time| !has_elapsed(retention.window, time, now))
    };
    if retired_roots.iter().any(can_have_readers) {
        return Ok(());
    }
    let mut needed_names = HashSet::new();
    for root in live_roots {
        match list_needed_names(bucket, &*read_manifest(bucket, root.shard)?)? {
            Some(names) => needed_names.extend(names),
            None => return Ok(()),
        }
    }
    for root in &retired_roots {
        let mut holds = HoldCache::default();
        holds.refresh_holds(bucket, root.shard)?;
        holds.delete_released_holds(bucket, now)?;
        needed_names.extend(holds.list_file_names(now).into_iter().cloned());
        needed_names.insert(get_manifest_name(root.shard));
    }
    for root in &retired_roots {
        let directory = get_shard_directory(root.shard);
        let objects =
            bucket.list_matching_objects(&directory, |name| !needed_names.contains(name))?;
        if !objects.is_empty() {
            check_cluster()?;
        }
        bucket.delete_objects(&Vec::from_iter(objects.iter().map(|object| &object.name)))?;
    }
    Ok(())
}

/// Returns a superset of the inherited files that the shard of `manifest` or a later descendant needs,
/// or `None` if that is unknown. The dropped files include those of the shard's holds and pins.
fn list_needed_names(
    bucket: &Bucket,
    manifest: &Manifest,
) -> Result<Option<HashSet<String>>, LakeError> {
    let archives = ArchiveReader::new(bucket.clone());
    // The shard got all inherited files at once, so no later archive names another one.
    let mut names = match archives.find_archive(&manifest.gc, |_| true)? {
        _ if manifest.gc.split.is_some() => return Ok(None),
        Some(archive) if !is_owned_by(&archive.entry.file.name, manifest.shard) => return Ok(None),
        Some(archive) => archives.list_needed_names(&archive)?,
        None => HashSet::new(),
    };
    names.extend(manifest.list_files().map(|file| file.name.clone()));
    names.extend(manifest.gc.dropped_files.keys().cloned());
    Ok(Some(names))
}
