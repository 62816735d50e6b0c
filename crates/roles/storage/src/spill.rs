//! Moves frozen layers to local disk while they cannot be published. See journal/layer-spill.md.
//!
//! A spill file is a log file followed by the layer's state changes. Its checksums stay in memory.
//! If the file is lost, the shard is loaded again from its manifest and the log.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use bytes::Bytes;
use lakeshared_bucket::Bucket;
use lakeshared_config::StorageSettings;
use lakeshared_lake::{
    CachePriority, Extent, FileCache, FileRef, LakeError, LogFile, LogFileEntry, ReadMode,
    StoredChange, Truncation,
};
use lakeshared_storage_client::StorageError;
use lakeshared_types::{BlockNumber, Lsn, StripeId};
use parking_lot::Mutex;

use crate::head::FrozenLayer;
use crate::layer::Layer;
use crate::shard::Shard;

/// A shard spills from this share of its memory limit on.
const SPILL_PERCENT: u64 = 60;
/// A layer that is published sooner is never spilled.
const MIN_PUBLICATION_WAIT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A parsed index is about this many times as large as a stored one.
const INDEX_MEMORY_FACTOR: u64 = 2;

pub(crate) struct SpillDirectory {
    files: FileCache,
    next_file_number: AtomicU64,
    /// Set if the last layer could not be written.
    is_full: AtomicBool,
    /// Keeps one layer at a time in memory while a backlog is published.
    load_lock: Mutex<()>,
}

impl SpillDirectory {
    /// Deletes the files of an earlier process, whose checksums are unknown.
    pub(crate) fn open(
        bucket: Bucket,
        directory: &Path,
        settings: &StorageSettings,
    ) -> Result<SpillDirectory, LakeError> {
        let path = directory.join("spill");
        let _ = std::fs::remove_dir_all(&path);
        Ok(SpillDirectory {
            files: FileCache::open(bucket, &path, settings.spill_mib.saturating_mul(1 << 20))?,
            next_file_number: AtomicU64::new(0),
            is_full: AtomicBool::new(false),
            load_lock: Mutex::new(()),
        })
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Calls `read` with a layer that has the changes, truncations and outcomes of `frozen`.
    pub(crate) fn read_layer<T>(
        &self,
        frozen: &FrozenLayer,
        read: impl FnOnce(&Layer) -> T,
    ) -> Result<T, StorageError> {
        let Some(file) = &frozen.spill_file else {
            return Ok(read(&frozen.layer));
        };
        let _load_guard = self.load_lock.lock();
        let layer = file
            .load_layer()
            .map_err(|error| file.report_loss(&error))?;
        Ok(read(&layer))
    }

    fn write_layer(&self, frozen: &FrozenLayer) -> anyhow::Result<SpillFile> {
        let (log_file, _) = frozen
            .layer
            .encode_changes(Lsn::INVALID, frozen.state.get_lsn());
        let mut content = Vec::from(log_file.content);
        let state_changes = Extent::append_content(&mut content, &frozen.layer.state_changes);
        let name = format!("layer-{}", self.next_file_number.fetch_add(1, Relaxed));
        let local_files = self.files.get_local_files();
        ensure!(
            local_files.write_range(&name, 0, &content, CachePriority::Pinned),
            "the disk has failed or is full, or the spilled layers are at storage.spill_mib"
        );
        let entry = LogFileEntry {
            summary: Default::default(),
            file_end_lsn: None,
            start_lsn: log_file.start_lsn,
            end_lsn: log_file.end_lsn,
            index: log_file.index,
            file: FileRef {
                name,
                byte_count: content.len() as u64,
                checksum: crc_fast::crc32_iscsi(&content),
            },
        };
        Ok(SpillFile {
            log_file: LogFile::open_index(&self.files, &entry).context("cannot read it back")?,
            files: self.files.clone(),
            state_changes,
            is_lost: AtomicBool::new(false),
        })
    }
}

/// Dropping it deletes the file.
pub(crate) struct SpillFile {
    files: FileCache,
    log_file: LogFile,
    state_changes: Extent,
    is_lost: AtomicBool,
}

impl SpillFile {
    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.log_file.get_entry().index.byte_count * INDEX_MEMORY_FACTOR
    }

    pub(crate) fn get_truncations(&self, stripe: StripeId) -> &[Truncation] {
        let summary = self.log_file.get_stripe_summary(stripe);
        summary.map_or(&[], |summary| &summary.truncations)
    }

    /// Returns the changes above `after_lsn` and through `max_lsn`, in (block, LSN) order.
    pub(crate) fn read_changes(
        &self,
        stripe: StripeId,
        blocks: RangeInclusive<BlockNumber>,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> Result<Vec<StoredChange>, StorageError> {
        let mut changes = Vec::new();
        for chunk in (self.log_file).list_block_chunks(stripe, blocks.clone(), after_lsn, max_lsn) {
            let result = (self
                .files
                .fetch_extents(&[chunk.get_extent()], ReadMode::CacheOnly))
            .and_then(|parts| chunk.decode_changes(&parts[0], &blocks, after_lsn, max_lsn));
            changes.extend(result.map_err(|error| self.report_loss(&error))?);
        }
        Ok(changes)
    }

    pub(crate) fn read_state_changes(&self) -> Result<Bytes, StorageError> {
        if self.state_changes.byte_count == 0 {
            return Ok(Bytes::new());
        }
        (self
            .files
            .read_local_extent(&self.log_file.get_entry().file, self.state_changes))
        .ok_or_else(|| self.report_loss(&LakeError::NotCached))
    }

    fn load_layer(&self) -> Result<Layer, LakeError> {
        let (file, after_lsn) = (&self.log_file, Lsn::INVALID);
        let mut layer = Layer::new(file.get_entry().start_lsn);
        for (stripe, summary) in file.list_stripes() {
            for &truncation in &summary.truncations {
                layer.add_truncation(stripe, truncation);
            }
            for change in file.iterate_stripe_changes(stripe, after_lsn, Lsn::MAX) {
                let change = change?;
                layer.add_change(stripe, change.block, change.lsn, &change.payload);
            }
        }
        layer.outcomes = file
            .iterate_outcomes(after_lsn, Lsn::MAX)
            .collect::<Result<_, _>>()?;
        Ok(layer)
    }

    fn report_loss(&self, error: &LakeError) -> StorageError {
        self.is_lost.store(true, Relaxed);
        StorageError::NotReady(format!("a spilled layer is missing or corrupt: {error}"))
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.files.remove_file(&self.log_file.get_entry().file.name);
    }
}

/// Spills the oldest frozen layer that is in memory. Returns false if there is none.
pub(crate) fn spill_oldest_layer(shard: &Shard) -> anyhow::Result<bool> {
    let layers = shard.view.read().frozen_layers.clone();
    let Some(frozen) = layers.iter().find(|frozen| frozen.spill_file.is_none()) else {
        return Ok(false);
    };
    let directory = &shard.context.spill_directory;
    let result = directory.write_layer(frozen);
    directory.is_full.store(result.is_err(), Relaxed);
    let spilled = Arc::new(FrozenLayer {
        layer: frozen.layer.clone_metadata(),
        spill_file: Some(result?),
        state: frozen.state.clone(),
        open_xids: frozen.open_xids.clone(),
    });
    let mut view = shard.view.write();
    let mut current_layers = Arc::make_mut(&mut view.frozen_layers).iter_mut();
    // The layer can have been published meanwhile.
    if let Some(current) = current_layers.find(|current| Arc::ptr_eq(current, frozen)) {
        *current = spilled.clone();
    }
    Ok(true)
}

/// Spills at most one layer of each shard, and closes the shards that have lost a spill file.
/// Returns the delay before the next round.
pub(crate) fn run_spill_round(shards: &[Arc<Shard>]) -> Duration {
    let (mut delay, mut has_failed) = (CHECK_INTERVAL, false);
    for shard in shards.iter().filter(|shard| !shard.is_closed()) {
        let limit_bytes = shard.context.get_shard_memory_bytes() / 100 * SPILL_PERCENT;
        let view = shard.view.read();
        let mut files = view
            .frozen_layers
            .iter()
            .flat_map(|frozen| &frozen.spill_file);
        let has_lost_file = files.any(|file| file.is_lost.load(Relaxed));
        let is_due = view.has_waited_for_publication(MIN_PUBLICATION_WAIT, Instant::now())
            && view.get_memory_bytes() >= limit_bytes;
        drop(view);
        if has_lost_file {
            tracing::error!(shard = %shard.id, "a spilled layer is lost; loading the shard again");
            shard.close();
        } else if is_due && !has_failed {
            // After a failure, a smaller layer's success would clear `is_full`.
            match spill_oldest_layer(shard) {
                Ok(true) => delay = Duration::ZERO,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(shard = %shard.id, "cannot spill a layer: {error:#}");
                    (delay, has_failed) = (RETRY_DELAY, true);
                }
            }
        }
    }
    delay
}
