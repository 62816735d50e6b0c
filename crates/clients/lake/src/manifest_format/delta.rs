//! The difference between two versions of a manifest's entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeshared_types::{Lsn, RelationId, StripeId};
use serde::{Deserialize, Serialize};

use crate::archive::IndexEntry;
use crate::manifest::DroppedFile;
use crate::{FileRef, ImageEntry, LogFileEntry, Manifest, TableEntry};

/// `None` removes the entry.
type Changes<K, V> = BTreeMap<K, Option<V>>;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Delta {
    tables: Changes<RelationId, TableEntry>,
    images: Changes<(StripeId, Lsn), ImageEntry>,
    /// By start LSN.
    log_files: Changes<Lsn, LogFileEntry>,
    state_chunks: Changes<String, FileRef>,
    dropped_files: Changes<String, DroppedFile>,
    /// By archive number.
    archives: Changes<u64, IndexEntry>,
}

impl Delta {
    /// Returns what turns the entries of `deltas` into those of `manifest`.
    pub(crate) fn compute_difference(deltas: &[Arc<Delta>], manifest: &Manifest) -> Delta {
        let gc = &manifest.gc;
        let images = (manifest.images.iter()).flat_map(|(&stripe, images)| {
            images.iter().map(move |image| ((stripe, image.lsn), image))
        });
        let log_files = (manifest.log_files.iter()).map(|entry| (entry.start_lsn, entry));
        let archives = (gc.archives.entries.iter()).map(|entry| (entry.number, entry));
        Delta {
            tables: list_changes(deltas, |delta| &delta.tables, copy_keys(&manifest.tables)),
            images: list_changes(deltas, |delta| &delta.images, images),
            log_files: list_changes(deltas, |delta| &delta.log_files, log_files),
            state_chunks: list_changes(
                deltas,
                |delta| &delta.state_chunks,
                copy_keys(&manifest.state_chunks),
            ),
            dropped_files: list_changes(
                deltas,
                |delta| &delta.dropped_files,
                copy_keys(&gc.dropped_files),
            ),
            archives: list_changes(deltas, |delta| &delta.archives, archives),
        }
    }

    /// Gives `manifest`, which has no entries, those of `deltas`.
    pub(crate) fn apply_deltas(deltas: &[Arc<Delta>], manifest: &mut Manifest) {
        manifest.tables = copy_entries(deltas, |delta| &delta.tables).collect();
        for ((stripe, _), image) in copy_entries(deltas, |delta| &delta.images) {
            manifest.add_image(stripe, image);
        }
        let log_files = copy_entries(deltas, |delta| &delta.log_files);
        manifest.log_files = log_files.map(|(_, entry)| entry).collect();
        manifest.state_chunks = copy_entries(deltas, |delta| &delta.state_chunks).collect();
        manifest.gc.dropped_files = copy_entries(deltas, |delta| &delta.dropped_files).collect();
        let archives = copy_entries(deltas, |delta| &delta.archives);
        manifest.gc.archives.entries = archives.map(|(_, entry)| entry).collect();
    }
}

fn copy_keys<K: Clone, V>(map: &BTreeMap<K, V>) -> impl Iterator<Item = (K, &V)> {
    map.iter().map(|(key, value)| (key.clone(), value))
}

fn merge_entries<K: Ord, V>(
    deltas: &[Arc<Delta>],
    get_changes: fn(&Delta) -> &Changes<K, V>,
) -> BTreeMap<&K, &V> {
    let mut entries = BTreeMap::new();
    for (key, change) in deltas.iter().flat_map(|delta| get_changes(delta)) {
        match change {
            Some(value) => entries.insert(key, value),
            None => entries.remove(key),
        };
    }
    entries
}

fn copy_entries<'a, K: Ord + Clone + 'a, V: Clone + 'a>(
    deltas: &'a [Arc<Delta>],
    get_changes: fn(&Delta) -> &Changes<K, V>,
) -> impl Iterator<Item = (K, V)> {
    let entries = merge_entries(deltas, get_changes).into_iter();
    entries.map(|(key, value)| (key.clone(), value.clone()))
}

fn list_changes<'a, K: Ord + Clone, V: PartialEq + Clone + 'a>(
    deltas: &[Arc<Delta>],
    get_changes: fn(&Delta) -> &Changes<K, V>,
    new_entries: impl Iterator<Item = (K, &'a V)>,
) -> Changes<K, V> {
    let mut old_entries = merge_entries(deltas, get_changes);
    let mut changes: Changes<K, V> = new_entries
        .filter(|(key, value)| old_entries.remove(key) != Some(value))
        .map(|(key, value)| (key, Some(value.clone())))
        .collect();
    changes.extend(old_entries.into_keys().map(|key| (key.clone(), None)));
    changes
}
