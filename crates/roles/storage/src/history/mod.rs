//! Reads of the history that only the object store has: archived manifests and named snapshots.

mod clip;
mod position;
mod requests;
mod source;
mod verification;
mod visibility;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use lakeshared_bucket::{Bucket, BucketError};
use lakeshared_lake::{ArchiveReader, LakeError, Manifest, ManifestWatcher, ReadMode};
use lakeshared_pgstate::SystemState;
use lakeshared_storage_client::StorageError;
use lakeshared_types::{Lsn, ShardId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::context::Context;
use crate::state_history::get_history_shard;
use crate::version::Version;
pub use position::RestoreTarget;
pub(crate) use position::find_last_commit_time;
#[cfg(test)]
pub(crate) use position::find_position;
pub(crate) use requests::answer_history_request;
pub use source::HistorySource;
pub(crate) use verification::check_history;
pub(crate) use visibility::resolve_visibility;

const CACHED_VERSION_COUNT: usize = 32;
/// States share the transaction status that they have in common.
const CACHED_STATE_COUNT: usize = 32;

pub(crate) struct HistoryCache {
    pub(crate) archives: ArchiveReader,
    /// The most recently used is last.
    versions: Mutex<VecDeque<Arc<Version>>>,
    states: Cache<Lsn, Arc<SystemState>>,
    /// Follows the history shard that was last used. The time is that of the last poll.
    watcher: Mutex<Option<(ManifestWatcher, Instant)>>,
}

impl HistoryCache {
    pub(crate) fn new(bucket: Bucket) -> HistoryCache {
        HistoryCache {
            archives: ArchiveReader::new(bucket),
            versions: Mutex::default(),
            states: Cache::new(CACHED_STATE_COUNT),
            watcher: Mutex::default(),
        }
    }
}

/// Passes the version for an `lsn` below the history floor of `current` to `read`.
///
/// A cached version can be that of an expired archive or a deleted snapshot, while another snapshot
/// keeps `lsn` with other files. So a missing file discards the version, and repeats the call once.
pub(crate) fn read_earlier_version<T>(
    context: &Context,
    current: &Manifest,
    lsn: Lsn,
    mode: ReadMode,
    read: impl Fn(&Version) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_missing_file = |error: &anyhow::Error| {
        let error = error.downcast_ref();
        matches!(error, Some(LakeError::Bucket(BucketError::NotFound { .. })))
    };
    match read(&*load_earlier_version(context, current, lsn, mode)?) {
        Err(error) if is_missing_file(&error) => {
            (context.history.versions.lock())
                .retain(|version| !covers_lsn(version.get_manifest(), current.shard, lsn));
            read(&*load_earlier_version(context, current, lsn, mode)?)
        }
        result => result,
    }
}

fn covers_lsn(manifest: &Manifest, shard: ShardId, lsn: Lsn) -> bool {
    manifest.shard == shard && (manifest.gc.history_floor..=manifest.covered_lsn).contains(&lsn)
}

/// Returns a version for an `lsn` below the history floor of `current`. Its files can be deleted.
pub(crate) fn load_earlier_version(
    context: &Context,
    current: &Manifest,
    lsn: Lsn,
    mode: ReadMode,
) -> anyhow::Result<Arc<Version>> {
    let cache = &context.history;
    let use_version = |new_version: Option<Arc<Version>>| {
        let mut versions = cache.versions.lock();
        let index = (versions.iter())
            .position(|version| covers_lsn(version.get_manifest(), current.shard, lsn));
        let version = index
            .and_then(|index| versions.remove(index))
            .or(new_version)?;
        if versions.len() >= CACHED_VERSION_COUNT {
            versions.pop_front();
        }
        versions.push_back(version.clone());
        Some(version)
    };
    if let Some(version) = use_version(None) {
        return Ok(version);
    } else if matches!(mode, ReadMode::CacheOnly) {
        return Err(LakeError::NotCached.into());
    }
    let manifest = cache.archives.read_earlier_manifest(current, lsn)?;
    let version = Arc::new(Version::new(&manifest, None)?);
    Ok(use_version(Some(version.clone())).unwrap_or(version))
}

/// Returns a state with the transaction status, fork sizes and relation maps of `lsn`, from the history
/// shard of the layout of `shard`.
pub(crate) fn load_state_at(
    context: &Context,
    shard: ShardId,
    lsn: Lsn,
    mode: ReadMode,
) -> anyhow::Result<Arc<SystemState>> {
    let cache = &context.history;
    if matches!(mode, ReadMode::CacheOnly) {
        return Ok(cache.states.get(&lsn).ok_or(LakeError::NotCached)?);
    }
    cache.states.get_or_insert_with(&lsn, || {
        let known = (cache.watcher.lock().as_ref())
            .filter(|(_, time)| {
                lakeshared_lake::get_cache_age(*time) < context.retention.window / 4
            })
            .map(|(watcher, _)| watcher.get_manifest().clone());
        let known = known.filter(|manifest| lsn <= manifest.covered_lsn);
        let current = known.map_or_else(|| poll_history_shard(context, shard), Ok)?;
        if current.covered_lsn < lsn {
            let message = format!("shard {} has not published LSN {lsn}", current.shard);
            return Err(StorageError::NotReady(message).into());
        }
        let manifest = cache.archives.read_manifest_at(&current, lsn)?;
        let mut state = position::load_position(context, &manifest, lsn, Lsn::INVALID)?.state;
        cache
            .states
            .iter()
            .for_each(|(_, other)| state.share_segments(&other));
        Ok(Arc::new(state))
    })
}

/// Returns the manifest of the history shard in the layout of `shard`.
fn poll_history_shard(context: &Context, shard: ShardId) -> Result<Arc<Manifest>, LakeError> {
    let shard = get_history_shard(shard.get_doubling_count());
    let (known_watcher, poll_time) = (context.history.watcher.lock().clone(), Instant::now());
    let watcher = match known_watcher.filter(|(watcher, _)| watcher.get_manifest().shard == shard) {
        Some((mut watcher, _)) => watcher.poll_manifest().map(|_| watcher)?,
        None => ManifestWatcher::open(&context.caches.bucket, shard)?,
    };
    let manifest = watcher.get_manifest().clone();
    *context.history.watcher.lock() = Some((watcher, poll_time));
    Ok(manifest)
}
