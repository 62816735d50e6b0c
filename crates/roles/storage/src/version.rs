//! One published manifest, with its log files opened on demand.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use lakeshared_lake::{LakeError, LogFile, LogFileEntry, Manifest, ReadMode, map_concurrently};
use lakeshared_types::{Lsn, StripeId};

use crate::cache::Caches;
use crate::catalog::Catalog;

pub(crate) struct Version {
    pub(crate) catalog: Catalog,
    /// In the order of the manifest's log files. Later versions share the cells.
    log_files: Vec<Arc<OnceLock<LogFile>>>,
}

impl Version {
    pub(crate) fn new(manifest: &Manifest, previous: Option<&Version>) -> anyhow::Result<Version> {
        let previous_cells: HashMap<&String, _> = previous
            .iter()
            .flat_map(|version| {
                version
                    .get_manifest()
                    .log_files
                    .iter()
                    .zip(&version.log_files)
            })
            .map(|(entry, cell)| (&entry.file.name, cell.clone()))
            .collect();
        let get_cell = |entry: &LogFileEntry| previous_cells.get(&entry.file.name).cloned();
        Ok(Version {
            catalog: Catalog::decode(manifest)?,
            log_files: (manifest.log_files.iter())
                .map(|entry| get_cell(entry).unwrap_or_default())
                .collect(),
        })
    }

    pub(crate) fn get_manifest(&self) -> &Manifest {
        &self.catalog.manifest
    }

    /// Returns the indexes of the log files that can have a change of `stripe` above `after_lsn`
    /// and at or below `max_lsn`.
    pub(crate) fn find_log_files(
        &self,
        stripe: StripeId,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> Vec<usize> {
        let files = self.catalog.list_log_files().enumerate();
        files
            .filter(|(_, (entry, _))| after_lsn < entry.end_lsn && entry.start_lsn < max_lsn)
            .filter(|(_, (_, summary))| {
                (summary.find_activity(stripe))
                    .is_some_and(|activity| after_lsn < activity.last_lsn)
            })
            .map(|(index, _)| index)
            .collect()
    }

    pub(crate) fn are_log_files_open(&self) -> bool {
        self.log_files.iter().all(|cell| cell.get().is_some())
    }

    /// Loads the indexes of the files that are not open.
    pub(crate) fn open_log_files(
        &self,
        caches: &Caches,
        indexes: &[usize],
        mode: ReadMode,
    ) -> Result<Vec<&LogFile>, LakeError> {
        let is_local = |&index: &usize| {
            let entry = &self.get_manifest().log_files[index];
            self.log_files[index].get().is_some()
                || caches
                    .files
                    .get_local_files()
                    .contains_range(&entry.file.name, &entry.index.get_range())
        };
        let concurrency = match mode {
            _ if indexes.iter().all(is_local) => 1,
            ReadMode::CacheOnly => return Err(LakeError::NotCached),
            ReadMode::Download { concurrency } => concurrency,
        };
        map_concurrently(indexes, concurrency, |&index| {
            let cell = &*self.log_files[index];
            if let Some(file) = cell.get() {
                return Ok(file);
            }
            let file = LogFile::open_index(&caches.files, &self.get_manifest().log_files[index])?;
            Ok(cell.get_or_init(|| file))
        })
    }
}
