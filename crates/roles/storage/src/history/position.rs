//! The LSN of a time, and the system state at an LSN.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context as _, ensure};
use lakeshared_lake::{IndexEntry, LakeError, Manifest, map_concurrently};
use lakeshared_pgstate::{StateChange, SystemState};
use lakeshared_types::Lsn;

use crate::catalog::Catalog;
use crate::context::Context;
use crate::creation::encode_timestamp;
use crate::state_files::{
    download_checkpoint, download_chunk, download_missing_state, download_state,
};
use crate::state_history::{
    Checkpoint, HISTORY_INDEX, decode_changes, has_state_at, list_change_files, list_checkpoints,
};

const MAX_PREFETCHED_FILE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreTarget {
    /// The highest LSN that every shard has published.
    Newest,
    Lsn(Lsn),
    /// The end of the last commit, abort or prepare record up to this time that follows no later
    /// commit. The records after it have no timestamp, and some take effect without a commit.
    Time(SystemTime),
}

impl fmt::Display for RestoreTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            RestoreTarget::Newest => formatter.write_str("the newest published LSN"),
            RestoreTarget::Lsn(lsn) => write!(formatter, "LSN {lsn}"),
            RestoreTarget::Time(time) => humantime::format_rfc3339_micros(time).fmt(formatter),
        }
    }
}

pub(crate) struct Position {
    pub(crate) state: SystemState,
    pub(crate) last_commit_time: i64,
}

/// Returns a position at which every shard can rebuild its pages, and that has exactly the commits
/// of `target`. `manifests` are in shard order.
pub(crate) fn find_position(
    context: &Context,
    manifests: &[Arc<Manifest>],
    target: RestoreTarget,
) -> anyhow::Result<Position> {
    let slowest = manifests.iter().min_by_key(|manifest| manifest.covered_lsn);
    let slowest = slowest.context("the source has no shard")?;
    let horizons = manifests
        .iter()
        .map(|manifest| manifest.gc.retention_horizon);
    let (oldest_lsn, newest_lsn) = (horizons.max().unwrap_or_default(), slowest.covered_lsn);
    let retention_error = || {
        format!(
            "{target} is outside retention: the source can be restored from LSN {oldest_lsn} to {newest_lsn}"
        )
    };
    ensure!(oldest_lsn <= newest_lsn, retention_error());
    let current = &manifests[HISTORY_INDEX];
    let target_lsn = match target {
        RestoreTarget::Newest => newest_lsn,
        RestoreTarget::Lsn(lsn) => lsn,
        RestoreTarget::Time(time) => {
            let lsn = find_lsn_at_time(context, current, encode_timestamp(time), oldest_lsn)?;
            lsn.with_context(retention_error)?.min(newest_lsn)
        }
    };
    ensure!(oldest_lsn <= target_lsn, retention_error());
    ensure!(
        target_lsn <= newest_lsn,
        "{target} is not in the object store: every shard has published up to {newest_lsn}"
    );
    let read_manifest = |lsn| context.history.archives.read_manifest_at(current, lsn);
    if target_lsn < newest_lsn {
        let position = load_position(
            context,
            &*read_manifest(target_lsn)?,
            target_lsn,
            oldest_lsn,
        )?;
        // Otherwise the last change passed both the target and `newest_lsn`, without a commit.
        if position.state.get_lsn() <= newest_lsn {
            return Ok(position);
        }
    }
    Ok(Position {
        state: download_state(context, slowest)?,
        last_commit_time: find_last_commit_time(context, &*read_manifest(newest_lsn)?, newest_lsn)?,
    })
}

/// Returns the checkpoints of `manifest`, and its covered LSN in the same form.
fn list_commit_times(manifest: &Manifest) -> anyhow::Result<BTreeSet<Checkpoint>> {
    let mut checkpoints = list_checkpoints(manifest);
    checkpoints.insert(Checkpoint {
        lsn: manifest.covered_lsn,
        last_commit_time: Catalog::decode(manifest)?.storage_state.last_commit_time,
    });
    Ok(checkpoints)
}

/// `manifest` is that of the history shard, because no other shard sees every commit.
pub(crate) fn find_last_commit_time(
    context: &Context,
    manifest: &Manifest,
    lsn: Lsn,
) -> anyhow::Result<i64> {
    let checkpoint = (list_commit_times(manifest)?.into_iter()).rfind(|item| item.lsn <= lsn);
    let checkpoint = checkpoint.with_context(|| format!("LSN {lsn} is outside retention"))?;
    let mut timestamp = checkpoint.last_commit_time;
    visit_changes(context, manifest, checkpoint.lsn, lsn, |change| {
        if lsn < change.end_lsn {
            return Ok(ControlFlow::Break(()));
        }
        if let Some(time) = change.find_record_time()?.filter(|time| time.is_commit) {
            timestamp = timestamp.max(time.timestamp);
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(timestamp)
}

/// Returns the first archive for which `is_match` holds, or else `current`.
fn find_manifest(
    context: &Context,
    current: &Arc<Manifest>,
    is_match: impl Fn(&IndexEntry) -> bool,
) -> Result<Arc<Manifest>, LakeError> {
    let archives = &context.history.archives;
    match archives.find_archive(&current.gc, is_match)? {
        Some(archive) => archives.read_archive(current, &archive),
        None => Ok(current.clone()),
    }
}

/// Returns the start of the first published commit record that is later than `timestamp`.
pub(super) fn find_commit_after(
    context: &Context,
    current: &Arc<Manifest>,
    timestamp: i64,
) -> anyhow::Result<Option<Lsn>> {
    let (mut searched_lsn, mut commit_lsn) = (Lsn::INVALID, None);
    while commit_lsn.is_none() && searched_lsn < current.covered_lsn {
        let manifest = find_manifest(context, current, |entry| {
            timestamp < entry.last_commit_time && searched_lsn < entry.end_lsn
        })?;
        let mut checkpoints = list_commit_times(&manifest)?.into_iter();
        let Some(checkpoint) = checkpoints.rfind(|item| item.last_commit_time <= timestamp) else {
            commit_lsn = Some(searched_lsn);
            break;
        };
        searched_lsn = manifest.covered_lsn;
        visit_changes(context, &manifest, checkpoint.lsn, searched_lsn, |change| {
            if (change.find_record_time()?)
                .is_some_and(|time| time.is_commit && timestamp < time.timestamp)
            {
                commit_lsn = Some(change.get_start_lsn());
                return Ok(ControlFlow::Break(()));
            }
            Ok(ControlFlow::Continue(()))
        })?;
    }
    let (shard, oldest_lsn) = (current.shard, current.gc.retention_horizon);
    match commit_lsn {
        Some(lsn) if lsn < oldest_lsn => Err(LakeError::OutsideRetention {
            shard,
            lsn,
            oldest_lsn,
        }
        .into()),
        _ => Ok(commit_lsn),
    }
}

/// Returns the LSN of [`RestoreTarget::Time`], but at least `oldest_lsn`. Returns `None` if a record at
/// or below `oldest_lsn` is later than `timestamp`.
fn find_lsn_at_time(
    context: &Context,
    current: &Arc<Manifest>,
    timestamp: i64,
    oldest_lsn: Lsn,
) -> anyhow::Result<Option<Lsn>> {
    let manifest = find_manifest(context, current, |entry| timestamp < entry.last_commit_time)?;
    let lsn = search_manifest(context, &manifest, timestamp, oldest_lsn)?;
    match list_commit_times(&manifest)?.first() {
        // The record precedes the manifest's history, and has the time of its first checkpoint.
        Some(first) if lsn.is_none() && oldest_lsn < first.lsn => {
            let manifest = find_manifest(context, current, |entry| {
                first.last_commit_time <= entry.last_commit_time
            })?;
            search_manifest(context, &manifest, timestamp, oldest_lsn)
        }
        _ => Ok(lsn),
    }
}

/// Like [`find_lsn_at_time`], but also returns `None` if the record precedes the history of `manifest`.
fn search_manifest(
    context: &Context,
    manifest: &Manifest,
    timestamp: i64,
    oldest_lsn: Lsn,
) -> anyhow::Result<Option<Lsn>> {
    let mut checkpoints = list_commit_times(manifest)?;
    checkpoints.retain(|checkpoint| checkpoint.last_commit_time <= timestamp);
    // A checkpoint can follow the record without a commit between them, so the search goes backward.
    let mut end_lsn = manifest.covered_lsn;
    for checkpoint in checkpoints.into_iter().rev() {
        let (mut found_lsn, mut is_expired) = (None, false);
        visit_changes(context, manifest, checkpoint.lsn, end_lsn, |change| {
            if end_lsn < change.end_lsn {
                return Ok(ControlFlow::Break(()));
            }
            match change.find_record_time()? {
                Some(time) if time.timestamp <= timestamp => {
                    (found_lsn, is_expired) = (Some(change.end_lsn), false);
                }
                Some(time) => {
                    is_expired |= change.end_lsn <= oldest_lsn;
                    if time.is_commit {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                None => {}
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if is_expired {
            break;
        } else if found_lsn.is_some() || checkpoint.lsn <= oldest_lsn {
            return Ok(found_lsn.max(Some(oldest_lsn)));
        }
        end_lsn = checkpoint.lsn;
    }
    Ok(None)
}

/// Passes each archived change above `start_lsn`, at least through `end_lsn`, to `visit_change`
/// once, in order.
fn visit_changes(
    context: &Context,
    manifest: &Manifest,
    start_lsn: Lsn,
    end_lsn: Lsn,
    mut visit_change: impl FnMut(&StateChange<'_>) -> anyhow::Result<ControlFlow<()>>,
) -> anyhow::Result<()> {
    let mut visited_lsn = start_lsn;
    let files: Vec<_> = list_change_files(manifest, start_lsn, end_lsn)
        .map(|(_, file)| file)
        .collect();
    // Each download of a large file can be the last one.
    for files in files.split_inclusive(|file| file.byte_count > MAX_PREFETCHED_FILE_BYTES) {
        let contents = map_concurrently(files, context.io_concurrency, |file| {
            download_chunk(&context.caches.bucket, file)
        })?;
        for (file, data) in files.iter().zip(contents) {
            for change in decode_changes(&data) {
                let change = change.with_context(|| format!("{} is corrupt", file.name))?;
                if visited_lsn < change.end_lsn {
                    visited_lsn = change.end_lsn;
                    if visit_change(&change)?.is_break() {
                        return Ok(());
                    }
                }
            }
        }
    }
    Ok(())
}

/// Returns the position of the last change at or below `target_lsn`, but at least at `oldest_lsn`.
pub(super) fn load_position(
    context: &Context,
    manifest: &Manifest,
    target_lsn: Lsn,
    oldest_lsn: Lsn,
) -> anyhow::Result<Position> {
    let known_state = context.shared_state.get_newest_state();
    if has_state_at(manifest, target_lsn) {
        return Ok(Position {
            state: download_missing_state(context, manifest, known_state.as_deref())?,
            last_commit_time: Catalog::decode(manifest)?.storage_state.last_commit_time,
        });
    }
    let checkpoint = (list_checkpoints(manifest).into_iter()).rfind(|item| item.lsn <= target_lsn);
    let checkpoint =
        checkpoint.with_context(|| format!("LSN {target_lsn} is outside retention"))?;
    let mut position = Position {
        state: download_checkpoint(context, manifest, checkpoint, known_state.as_deref())?,
        last_commit_time: checkpoint.last_commit_time,
    };
    visit_changes(context, manifest, checkpoint.lsn, target_lsn, |change| {
        // `oldest_lsn` is a record boundary, so a change across it stands for several records, and
        // none of them ends a transaction.
        if target_lsn < change.end_lsn && oldest_lsn <= position.state.get_lsn() {
            return Ok(ControlFlow::Break(()));
        }
        position.state.apply_change(change)?;
        if let Some(time) = change.find_record_time()?.filter(|time| time.is_commit) {
            position.last_commit_time = position.last_commit_time.max(time.timestamp);
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(position)
}
