//! The manifest of a single LSN. Nothing here does I/O.

use std::sync::Arc;

use lakeshared_lake::{Activity, GcState, LogSummary, Manifest};
use lakeshared_types::Lsn;

use super::position::Position;
use crate::catalog::Catalog;
use crate::maintenance::{build_tables, remove_expired_history};
use crate::state_history::{HISTORY_INDEX, has_state_at, list_chunks_for_lsn};

/// Returns the manifest from which the system state at `lsn` is loaded. The history shard's changes need
/// not stop at an LSN that only another shard has published.
pub(super) fn find_state_manifest(manifests: &[Arc<Manifest>], lsn: Lsn) -> &Manifest {
    let manifest = manifests
        .iter()
        .find(|manifest| has_state_at(manifest, lsn));
    manifest.unwrap_or(&manifests[HISTORY_INDEX])
}

/// Returns manifests that cover exactly the LSN of `position`, and name only the files that reads at it
/// need. Only that of the history shard, and that of [`find_state_manifest`], have a system state.
pub(super) fn clip_manifests(
    manifests: &[Arc<Manifest>],
    position: &Position,
) -> anyhow::Result<Vec<Manifest>> {
    let lsn = position.state.get_lsn();
    let state_shard = find_state_manifest(manifests, lsn).shard;
    manifests
        .iter()
        .map(|manifest| {
            let keeps_state = manifest.shard == state_shard && has_state_at(manifest, lsn);
            clip_manifest(manifest, position, keeps_state)
        })
        .collect()
}

fn clip_manifest(
    manifest: &Manifest,
    position: &Position,
    keeps_state: bool,
) -> anyhow::Result<Manifest> {
    let (mut catalog, lsn) = (Catalog::decode(manifest)?, position.state.get_lsn());
    let clipped = &mut catalog.manifest;
    (clipped.covered_lsn, clipped.slot_lsn, clipped.gc) = (lsn, None, GcState::new(lsn));
    clipped.images.retain(|_, images| {
        images.retain(|image| image.lsn <= lsn);
        !images.is_empty()
    });
    clipped.log_files.retain(|entry| entry.start_lsn < lsn);
    if let Some(entry) = clipped
        .log_files
        .last_mut()
        .filter(|entry| lsn < entry.end_lsn)
    {
        entry
            .file_end_lsn
            .get_or_insert(std::mem::replace(&mut entry.end_lsn, lsn));
        let activities = entry.summary.list_activities().map(|(stripe, activity)| {
            let last_lsn = activity.last_lsn.min(lsn);
            (
                stripe,
                Activity {
                    last_lsn,
                    ..activity
                },
            )
        });
        entry.summary = LogSummary::new(activities.collect());
    }
    // A later requirement hides an earlier one. Without its entry, every logged stripe requires an image.
    (clipped.tables).retain(|_, table| {
        table
            .required_image_lsns
            .values()
            .all(|&other| other <= lsn)
    });
    catalog.manifest.tables = build_tables(&catalog, &[], &position.state);
    let storage_state = &mut catalog.storage_state;
    storage_state.open_xids = position.state.list_running_xids().collect();
    storage_state.last_commit_time = position.last_commit_time;
    let alteration_lsns = catalog.manifest.tables.keys().filter_map(|relation| {
        let unknown_lsn = (!manifest.tables.contains_key(relation)).then_some(&lsn);
        Some((
            *relation,
            lsn.min(
                *storage_state
                    .alteration_lsns
                    .get(relation)
                    .or(unknown_lsn)?,
            ),
        ))
    });
    storage_state.alteration_lsns = alteration_lsns.collect();
    remove_expired_history(&mut catalog);
    catalog.manifest.state_chunks = list_chunks_for_lsn(manifest, lsn, keeps_state);
    Ok(catalog.into_manifest())
}
