//! Follows the shard's manifest.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lakeshared_lake::{LakeError, ManifestWatcher};
use lakeshared_types::Lsn;

use super::{Shard, ShardState};
use crate::table::StripeDirectory;

/// Applies while a table awaits an image.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Applies while the shard has recently applied WAL, so that it can have tails to rebase.
const BUSY_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

pub fn get_idle_poll_interval(retention: Duration) -> Duration {
    (retention / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
}

/// The newest manifest that the node has read. It can be ahead of the applied LSN.
pub struct FileWatcher {
    watcher: ManifestWatcher,
    directory: Arc<StripeDirectory>,
    /// The last one whose log indexes were prefetched.
    prefetched_directory: Option<Arc<StripeDirectory>>,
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
    /// Returns the newest manifest's directory, and installs it unless it is ahead of the shard.
    pub(super) fn poll_manifest(&self) -> Result<Arc<StripeDirectory>, LakeError> {
        let mut slot = self.file_watcher.lock();
        let (poll_time, applied_lsn) = (Instant::now(), self.state.lock().applied_lsn);
        let create_directory = |watcher: &ManifestWatcher| {
            Arc::new(StripeDirectory::new(watcher.get_manifest().clone()))
        };
        let current = match &mut *slot {
            None => {
                let watcher = ManifestWatcher::open(&self.resources.bucket, self.id)?;
                slot.insert(FileWatcher {
                    directory: create_directory(&watcher),
                    prefetched_directory: None,
                    watcher,
                    poll_time,
                    applied_lsn,
                })
            }
            Some(current) => {
                (current.poll_time, current.applied_lsn) = (poll_time, applied_lsn);
                if current.watcher.poll_manifest()? {
                    current.directory = create_directory(&current.watcher);
                }
                current
            }
        };
        self.state.lock().install_directory(&current.directory);
        Ok(current.directory.clone())
    }

    pub fn refresh_files(&self) {
        if let Err(error) = self.poll_manifest() {
            tracing::warn!(shard = %self.id, "cannot read the manifest: {error}");
        }
    }

    pub(super) fn prefetch_log_indexes(&self) {
        let mut slot = self.file_watcher.lock();
        let Some(watcher) = &mut *slot else {
            return;
        };
        let directory = watcher.directory.clone();
        let previous = watcher.prefetched_directory.replace(directory.clone());
        drop(slot);
        if !(previous.as_ref()).is_some_and(|previous| Arc::ptr_eq(previous, &directory)) {
            let (previous, resources) = (previous.as_ref().unwrap_or(&directory), &self.resources);
            let shard_count = resources.config.get_shard_layout().get_shard_count();
            (resources.log_indexes).prefetch_indexes(
                &previous.manifest,
                &directory.manifest,
                shard_count,
            );
        }
    }

    pub(super) fn refresh_files_if_due(&self) {
        let slot = self.file_watcher.lock();
        let Some(watcher) = &*slot else {
            return;
        };
        let mut state = self.state.lock();
        state.install_directory(&watcher.directory);
        let directory = state.directory.clone();
        let mut interval = get_idle_poll_interval(self.resources.config.get_manifest_window());
        if (state.catalog.list_tables()).any(|(_, table)| table.is_awaiting_image(&directory)) {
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
    /// Does nothing until the shard has applied the WAL that `directory` covers. The caller holds the
    /// lock of `file_watcher`, so no older directory can follow.
    fn install_directory(&mut self, directory: &Arc<StripeDirectory>) {
        if directory.manifest.covered_lsn <= self.applied_lsn
            && !Arc::ptr_eq(directory, &self.directory)
        {
            self.directory = directory.clone();
            self.catalog.raise_floors_to_files(directory);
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
