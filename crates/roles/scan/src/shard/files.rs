//! Follows the shard's manifest.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lakeshared_lake::{FileCache, LakeError, LogFile, Manifest, ManifestWatcher, map_concurrently};
use lakeshared_types::{Lsn, ShardId};

use super::{Shard, ShardState};
use crate::table::StripeDirectory;

/// Applies while a table awaits an image.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Applies while the shard has recently applied WAL, so that it can have tails to rebase.
const BUSY_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
const CONCURRENT_INDEX_COUNT: usize = 16;

pub fn get_idle_poll_interval(retention: Duration) -> Duration {
    (retention / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
}

/// One manifest, with the indexes of its log files.
pub struct ShardFiles {
    sequence_number: u64,
    pub directory: StripeDirectory,
    pub log_files: Vec<Arc<LogFile>>,
}

impl ShardFiles {
    pub fn create_empty(shard: ShardId) -> ShardFiles {
        ShardFiles::new(0, Manifest::new(shard, Lsn::INVALID).into(), Vec::new())
    }

    fn new(
        sequence_number: u64,
        manifest: Arc<Manifest>,
        log_files: Vec<Arc<LogFile>>,
    ) -> ShardFiles {
        let stripes = log_files.iter().flat_map(|file| file.list_stripes());
        let last_lsns = stripes.map(|(stripe, summary)| (stripe, summary.last_lsn));
        ShardFiles {
            sequence_number,
            directory: StripeDirectory::new(manifest, last_lsns),
            log_files,
        }
    }

    /// Fetches the indexes that `known_files` lacks.
    fn open(
        cache: &FileCache,
        watcher: &ManifestWatcher,
        known_files: &[Arc<LogFile>],
    ) -> Result<ShardFiles, LakeError> {
        let manifest = watcher.get_manifest();
        let find_file = |entry: &_| known_files.iter().find(|file| file.get_entry() == entry);
        let mut log_files =
            Vec::from_iter(manifest.log_files.iter().filter_map(find_file).cloned());
        let new_entries = (manifest.log_files.iter()).filter(|entry| find_file(entry).is_none());
        log_files.extend(map_concurrently(
            &Vec::from_iter(new_entries),
            CONCURRENT_INDEX_COUNT,
            |entry| LogFile::open_index(cache, entry).map(Arc::new),
        )?);
        log_files.sort_by_key(|file| file.get_entry().end_lsn);
        Ok(ShardFiles::new(
            watcher.get_sequence_number(),
            manifest.clone(),
            log_files,
        ))
    }

    pub fn get_covered_lsn(&self) -> Lsn {
        self.directory.manifest.covered_lsn
    }
}

/// The newest manifest that the node has read. It can be ahead of the applied LSN.
pub struct FileWatcher {
    watcher: ManifestWatcher,
    files: Arc<ShardFiles>,
    poll_time: Instant,
    /// The shard's applied LSN at `poll_time`.
    applied_lsn: Lsn,
}

/// Holds an LSN until it is dropped.
pub type LsnPin = Arc<Lsn>;

#[derive(Default)]
pub struct LsnPins(Vec<Weak<Lsn>>);

impl LsnPins {
    pub fn pin_lsn(&mut self, lsn: Lsn) -> LsnPin {
        let last_pin = self.0.last().and_then(Weak::upgrade);
        last_pin.filter(|pin| **pin == lsn).unwrap_or_else(|| {
            let pin = Arc::new(lsn);
            self.0.retain(|pin| pin.strong_count() > 0);
            self.0.push(Arc::downgrade(&pin));
            pin
        })
    }

    pub fn get_min_lsn(&self) -> Option<Lsn> {
        self.0.iter().filter_map(|pin| Some(*pin.upgrade()?)).min()
    }
}

impl Shard {
    /// Returns the files of the newest manifest.
    pub(super) fn poll_files(&self) -> Result<Arc<ShardFiles>, LakeError> {
        let (mut slot, resources) = (self.file_watcher.lock(), &self.resources);
        let (poll_time, applied_lsn) = (Instant::now(), self.state.lock().applied_lsn);
        let (watcher, files) = match &*slot {
            None => {
                let watcher = ManifestWatcher::open(&resources.bucket, self.id)?;
                let files = ShardFiles::open(&resources.cache, &watcher, &[])?;
                (watcher, Arc::new(files))
            }
            Some(previous) => {
                let (mut watcher, mut files) = (previous.watcher.clone(), previous.files.clone());
                if watcher.poll_manifest()? {
                    files = ShardFiles::open(&resources.cache, &watcher, &files.log_files)?.into();
                }
                (watcher, files)
            }
        };
        *slot = Some(FileWatcher {
            watcher,
            files: files.clone(),
            poll_time,
            applied_lsn,
        });
        Ok(files)
    }

    pub fn refresh_files(&self) {
        match self.poll_files() {
            Ok(files) => self.state.lock().install_files(&files),
            Err(error) => tracing::warn!(shard = %self.id, "cannot read the manifest: {error}"),
        }
    }

    pub(super) fn refresh_files_if_due(&self) {
        let slot = self.file_watcher.lock();
        let Some(watcher) = &*slot else {
            return;
        };
        let mut state = self.state.lock();
        state.install_files(&watcher.files);
        let files = state.files.clone();
        let mut interval = get_idle_poll_interval(self.resources.config.get_manifest_window());
        if (state.catalog.list_tables()).any(|(_, table)| table.is_awaiting_image(&files.directory))
        {
            interval = MIN_POLL_INTERVAL;
        } else if state.applied_lsn > watcher.applied_lsn {
            interval = interval.min(BUSY_POLL_INTERVAL);
        }
        let is_due = watcher.poll_time.elapsed() >= interval;
        drop((state, slot));
        if is_due {
            self.refresh_files();
        }
    }

    /// Returns the highest LSN whose pin keeps the files that running loads and scans read. A pin at
    /// the covered LSN itself keeps no file that a later manifest with that LSN replaces.
    pub fn get_file_pin_lsn(&self) -> Option<Lsn> {
        let state = self.state.lock();
        let lsns = [&state.load_pins, &state.scan_pins].map(LsnPins::get_min_lsn);
        Some(Lsn(lsns.into_iter().flatten().min()?.0.saturating_sub(1)))
    }
}

impl ShardState {
    /// Does nothing until the shard has applied the WAL that `files` cover.
    pub(super) fn install_files(&mut self, files: &Arc<ShardFiles>) {
        if files.sequence_number < self.files.sequence_number
            || files.get_covered_lsn() > self.applied_lsn
            || Arc::ptr_eq(files, &self.files)
        {
            return;
        }
        self.files = files.clone();
        self.raise_floors_to_files();
    }

    /// Gives up the LSNs at which a closed stripe cannot be opened.
    pub(super) fn raise_floors_to_files(&mut self) {
        for (_, table) in self.catalog.list_tables() {
            table.raise_floor(table.find_min_floor(&self.files.directory));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_lsn_is_pinned_until_its_last_pin_is_dropped() {
        let mut pins = LsnPins::default();
        assert_eq!(pins.get_min_lsn(), None);
        let [first, second, newer] = [100, 100, 200].map(|lsn| pins.pin_lsn(Lsn(lsn)));
        drop(first);
        assert_eq!(pins.get_min_lsn(), Some(Lsn(100)));
        drop(second);
        assert_eq!(pins.get_min_lsn(), Some(Lsn(200)));
        drop(newer);
        assert_eq!(pins.get_min_lsn(), None);
    }
}
