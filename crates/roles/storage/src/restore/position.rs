//! The choice of a restore's LSN, and the system state at it.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context as _, ensure};
use lakeshared_lake::Manifest;
use lakeshared_pgstate::{StateChange, SystemState};
use lakeshared_types::Lsn;

use crate::catalog::Catalog;
use crate::context::Context;
use crate::creation::encode_timestamp;
use crate::state_files::{download_checkpoint, download_chunk, download_state};
use crate::state_history::{
    Checkpoint, HISTORY_SHARD, decode_changes, list_change_files, list_checkpoints,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreTarget {
    /// The highest LSN that every shard has published.
    Newest,
    Lsn(Lsn),
    /// The highest LSN that includes no commit with a later timestamp.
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

impl RestoreTarget {
    /// Returns whether the target is at or after a position with this LSN and newest commit.
    fn includes_position(self, lsn: Lsn, commit_time: i64) -> bool {
        match self {
            RestoreTarget::Newest => true,
            RestoreTarget::Lsn(target_lsn) => lsn <= target_lsn,
            RestoreTarget::Time(time) => commit_time <= encode_timestamp(time),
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
    let horizons = manifests.iter().map(|manifest| manifest.gc.horizon);
    let (oldest_lsn, newest_lsn) = (horizons.max().unwrap_or_default(), slowest.covered_lsn);
    let retention_error = || {
        format!(
            "{target} is outside retention: the source can be restored from LSN {oldest_lsn} to {newest_lsn}"
        )
    };
    ensure!(oldest_lsn <= newest_lsn, retention_error());
    if let RestoreTarget::Lsn(lsn) = target {
        ensure!(oldest_lsn <= lsn, retention_error());
        ensure!(
            lsn <= newest_lsn,
            "{target} is not in the object store: every shard has published up to {newest_lsn}"
        );
    }
    let last_commit_time = Catalog::decode(slowest)?.storage_state.last_commit_time;
    if !target.includes_position(newest_lsn, last_commit_time) {
        let manifest = &manifests[usize::from(HISTORY_SHARD.0)];
        let checkpoint = (list_checkpoints(manifest).into_iter())
            .rfind(|item| target.includes_position(item.lsn, item.last_commit_time))
            .with_context(retention_error)?;
        let position = replay_changes(context, manifest, checkpoint, target, oldest_lsn)?;
        let position = position.with_context(retention_error)?;
        // Otherwise the last change passed both the target and `newest_lsn`, without a commit.
        if position.state.get_lsn() <= newest_lsn {
            return Ok(position);
        }
    }
    Ok(Position {
        state: download_state(context, slowest)?,
        last_commit_time,
    })
}

/// Returns `None` if `target` excludes a change at or below `oldest_lsn`.
fn replay_changes(
    context: &Context,
    manifest: &Manifest,
    checkpoint: Checkpoint,
    target: RestoreTarget,
    oldest_lsn: Lsn,
) -> anyhow::Result<Option<Position>> {
    let mut position = Position {
        state: download_checkpoint(context, manifest, checkpoint)?,
        last_commit_time: checkpoint.last_commit_time,
    };
    for file in list_change_files(manifest, checkpoint.lsn) {
        let data = download_chunk(&context.caches.bucket, file)?;
        for change in decode_changes(&data) {
            let change = change.with_context(|| format!("{} is corrupt", file.name))?;
            if change.end_lsn <= position.state.get_lsn() {
                continue;
            }
            let commit_time = position.get_commit_time_after(&change)?;
            if !target.includes_position(change.end_lsn, commit_time) {
                if oldest_lsn <= position.state.get_lsn() {
                    return Ok(Some(position));
                } else if change.end_lsn <= oldest_lsn {
                    return Ok(None);
                }
                // `oldest_lsn` is a record boundary, so this change stands for several records, and
                // none of them ends a transaction.
            }
            position.state.apply_change(&change)?;
            position.last_commit_time = commit_time;
        }
    }
    Ok(Some(position))
}

impl Position {
    fn get_commit_time_after(&self, change: &StateChange<'_>) -> anyhow::Result<i64> {
        let commit_time = change.find_commit_time()?;
        Ok(self.last_commit_time.max(commit_time.unwrap_or(i64::MIN)))
    }
}
