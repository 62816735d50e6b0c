//! The manifest of a single LSN. Nothing here does I/O.

use lakeshared_lake::{Activity, GcState, LogSummary, Manifest};

use super::position::Position;
use crate::catalog::Catalog;
use crate::maintenance::{build_tables, remove_expired_history};
use crate::state_history::list_chunks_for_lsn;

/// Returns a manifest that covers exactly the LSN of `position`, and names only the files of
/// `manifest` that reads at it need. Only that of the history shard has a system state.
pub(super) fn clip_manifest(manifest: &Manifest, position: &Position) -> anyhow::Result<Manifest> {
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
    catalog.manifest.state_chunks = list_chunks_for_lsn(manifest, lsn);
    Ok(catalog.into_manifest())
}
