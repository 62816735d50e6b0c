//! Earlier system states, as checkpoints and an archive of the changes after them.
//!
//! Only the history shard of each layout keeps them, among its state chunks. The chunks of a checkpoint have the
//! keys `checkpoints/LSN-TIME/NAME@VERSION` and share their files with the state that they were. The
//! changes of one flush have the key `changes/END_LSN`.

use std::collections::{BTreeMap, BTreeSet};

use lakeshared_lake::{FileRef, Manifest};
use lakeshared_pgformat::wal::Record;
use lakeshared_pgstate::{Effect, StateChange, SystemState};
use lakeshared_storage_client::HISTORY_SHARD;
use lakeshared_types::{Lsn, ShardId};

use crate::catalog::Catalog;

const CHECKPOINT_PREFIX: &str = "checkpoints/";
const CHANGES_PREFIX: &str = "changes/";
/// A read of an earlier state replays at most about this many stored bytes and files of changes.
const MAX_CHECKPOINT_DISTANCE_BYTES: u64 = 16 << 20;
const MAX_CHECKPOINT_DISTANCE_FILES: usize = 16;

/// The index of the history shard in each layout.
pub(crate) const HISTORY_INDEX: usize = HISTORY_SHARD.0 as usize;

pub(crate) fn get_history_shard(doubling_count: u8) -> ShardId {
    ShardId::new(doubling_count, HISTORY_SHARD.get_index())
}

fn is_history_shard(shard: ShardId) -> bool {
    shard.get_index() == HISTORY_SHARD.get_index()
}

/// Encodes the changes of consecutive records.
pub(crate) struct ChangeArchiver {
    /// The position after the last record, if that record is not archived.
    unarchived_position: Option<StateChange<'static>>,
}

impl ChangeArchiver {
    pub(crate) fn create_for_shard(shard: ShardId) -> Option<ChangeArchiver> {
        is_history_shard(shard).then_some(ChangeArchiver {
            unarchived_position: None,
        })
    }

    /// `state` includes `record`, which had `effects`.
    pub(crate) fn add_record(
        &mut self,
        state: &SystemState,
        record: &Record<'_>,
        effects: &[Effect],
        output: &mut Vec<u8>,
    ) {
        match state.describe_change(record, effects) {
            Some(change) => {
                // Archiving the preceding position lets a restore stop directly before a commit.
                self.flush_position(output);
                append_change(&change, output);
            }
            None => self.unarchived_position = Some(state.describe_position()),
        }
    }

    pub(crate) fn flush_position(&mut self, output: &mut Vec<u8>) {
        if let Some(position) = self.unarchived_position.take() {
            append_change(&position, output);
        }
    }
}

fn append_change(change: &StateChange<'_>, output: &mut Vec<u8>) {
    postcard::to_io(change, output).expect("writing to memory cannot fail");
}

/// The first changes of a file can repeat the last ones of the previous file.
pub(crate) fn decode_changes(
    mut data: &[u8],
) -> impl Iterator<Item = postcard::Result<StateChange<'_>>> {
    std::iter::from_fn(move || {
        let input = Some(std::mem::take(&mut data)).filter(|input| !input.is_empty())?;
        let result = postcard::take_from_bytes(input);
        Some(result.map(|(change, remainder)| {
            data = remainder;
            change
        }))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Checkpoint {
    pub(crate) lsn: Lsn,
    /// See [`crate::catalog::StorageState::last_commit_time`].
    pub(crate) last_commit_time: i64,
}

impl Checkpoint {
    pub(crate) fn get_key_prefix(self) -> String {
        let (lsn, time) = (self.lsn.0, self.last_commit_time);
        format!("{CHECKPOINT_PREFIX}{lsn:016X}-{time}/")
    }

    fn parse_key(key: &str) -> Option<Checkpoint> {
        let (directory, _) = key.strip_prefix(CHECKPOINT_PREFIX)?.split_once('/')?;
        let (lsn, time) = directory.split_once('-')?;
        Some(Checkpoint {
            lsn: Lsn(u64::from_str_radix(lsn, 16).ok()?),
            last_commit_time: time.parse().ok()?,
        })
    }
}

/// Returns the key that a checkpoint's chunk had as a current chunk.
pub(crate) fn strip_checkpoint_prefix(key: &str) -> &str {
    let parts = key
        .strip_prefix(CHECKPOINT_PREFIX)
        .and_then(|path| path.split_once('/'));
    parts.map_or(key, |(_, chunk_key)| chunk_key)
}

pub(crate) fn build_changes_key(end_lsn: Lsn) -> String {
    format!("{CHANGES_PREFIX}{:016X}", end_lsn.0)
}

fn parse_changes_key(key: &str) -> Option<Lsn> {
    let digits = key.strip_prefix(CHANGES_PREFIX)?;
    u64::from_str_radix(digits, 16).ok().map(Lsn)
}

/// Returns whether `key` names a chunk of the state at the covered LSN.
pub(crate) fn is_current_chunk(key: &str) -> bool {
    key.contains('@') && !key.starts_with(CHECKPOINT_PREFIX)
}

pub(crate) fn list_checkpoints(manifest: &Manifest) -> BTreeSet<Checkpoint> {
    let keys = manifest.state_chunks.keys();
    keys.filter_map(|key| Checkpoint::parse_key(key)).collect()
}

/// Returns whether the current chunks of `manifest` are the state at `lsn`. A snapshot can have none.
pub(crate) fn has_state_at(manifest: &Manifest, lsn: Lsn) -> bool {
    manifest.covered_lsn == lsn
        && manifest
            .state_chunks
            .keys()
            .any(|key| is_current_chunk(key))
}

/// Returns the keys and files with changes above `start_lsn` and at or below `end_lsn`, in order.
pub(crate) fn list_change_files(
    manifest: &Manifest,
    start_lsn: Lsn,
    end_lsn: Lsn,
) -> impl Iterator<Item = (&String, &FileRef)> {
    let mut previous_lsn = start_lsn;
    manifest.state_chunks.iter().filter(move |(key, _)| {
        let file_lsn = parse_changes_key(key).filter(|&lsn| start_lsn < lsn);
        file_lsn.is_some_and(|lsn| std::mem::replace(&mut previous_lsn, lsn) < end_lsn)
    })
}

/// Returns the current chunks, or else the checkpoint and the changes that lead to `lsn`, if any.
pub(crate) fn list_chunks_for_lsn(
    manifest: &Manifest,
    lsn: Lsn,
    uses_current_chunks: bool,
) -> BTreeMap<String, FileRef> {
    let chunks = manifest.state_chunks.iter();
    let checkpoint = list_checkpoints(manifest)
        .into_iter()
        .rfind(|item| item.lsn <= lsn);
    let chunks: Vec<_> = match checkpoint {
        _ if uses_current_chunks => chunks.filter(|(key, _)| is_current_chunk(key)).collect(),
        Some(checkpoint) => {
            let prefix = checkpoint.get_key_prefix();
            let changes = list_change_files(manifest, checkpoint.lsn, lsn);
            chunks
                .filter(|(key, _)| key.starts_with(&prefix))
                .chain(changes)
                .collect()
        }
        None => Vec::new(),
    };
    chunks
        .into_iter()
        .map(|(key, file)| (key.clone(), file.clone()))
        .collect()
}

/// Returns the chunks that keep the state at the covered LSN as a checkpoint, if one is due.
pub(crate) fn build_due_checkpoint(catalog: &Catalog) -> BTreeMap<String, FileRef> {
    let manifest = &catalog.manifest;
    let is_due = list_checkpoints(manifest).last().is_none_or(|newest| {
        let files = list_change_files(manifest, newest.lsn, Lsn::MAX);
        let sizes: Vec<u64> = files.map(|(_, file)| file.byte_count).collect();
        newest.lsn <= manifest.gc.history_floor
            || sizes.len() >= MAX_CHECKPOINT_DISTANCE_FILES
            || sizes.iter().sum::<u64>() >= MAX_CHECKPOINT_DISTANCE_BYTES
    });
    if !is_history_shard(manifest.shard) || !is_due {
        return BTreeMap::new();
    }
    let checkpoint = Checkpoint {
        lsn: manifest.covered_lsn,
        last_commit_time: catalog.storage_state.last_commit_time,
    };
    let prefix = checkpoint.get_key_prefix();
    (manifest.state_chunks.iter())
        .filter(|(key, _)| is_current_chunk(key))
        .map(|(key, file)| (format!("{prefix}{key}"), file.clone()))
        .collect()
}

/// Keeps the newest checkpoint at or below the history floor, and everything after it.
pub(crate) fn remove_expired_states(manifest: &mut Manifest) {
    let lsns = list_checkpoints(manifest).into_iter().map(|item| item.lsn);
    let mut lsns = lsns.chain([manifest.covered_lsn]);
    let Some(base_lsn) = lsns.rfind(|&lsn| lsn <= manifest.gc.history_floor) else {
        return;
    };
    manifest.state_chunks.retain(|key, _| {
        Checkpoint::parse_key(key).is_none_or(|checkpoint| base_lsn <= checkpoint.lsn)
            && parse_changes_key(key).is_none_or(|end_lsn| base_lsn < end_lsn)
    });
}

/// Removes the earlier states from a child of the history shard, unless it is the next one.
pub(crate) fn remove_inherited_states(manifest: &mut Manifest) {
    if !is_history_shard(manifest.shard) {
        (manifest.state_chunks).retain(|key, _| {
            !key.starts_with(CHECKPOINT_PREFIX) && !key.starts_with(CHANGES_PREFIX)
        });
    }
}
