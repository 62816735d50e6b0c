//! Removal of what no read at or above the history floor needs. Nothing here does I/O.

use lakeshared_lake::{ImageEntry, ImageKind, Manifest, TableEntry};
use lakeshared_types::{Fork, Lsn, StripeId};

use crate::catalog::Catalog;
use crate::state_files::remove_expired_size_changes;
use crate::state_history::remove_expired_states;

pub(super) fn has_pending_rows(image: &ImageEntry) -> bool {
    matches!(&image.kind, ImageKind::Parquet { pending_xids } if !pending_xids.is_empty())
}

pub(super) fn find_table(manifest: &Manifest, stripe: StripeId) -> Option<&TableEntry> {
    let table = manifest.tables.get(&stripe.fork.relation);
    table.filter(|_| stripe.fork.fork == Fork::Main)
}

/// Returns the LSN at or below which no user table needs a transaction's outcome.
///
/// An image that is still being written is covered too: each of its pending transactions is pending
/// in an earlier image, has a change that no image holds, or precedes a required image.
pub(super) fn compute_outcome_floor(catalog: &Catalog) -> Lsn {
    let manifest = &catalog.manifest;
    let mut outcome_floor = Lsn::MAX;
    for image in manifest
        .images
        .values()
        .flatten()
        .filter(|image| has_pending_rows(image))
    {
        outcome_floor = outcome_floor.min(image.lsn);
    }
    for &lsn in manifest
        .tables
        .values()
        .flat_map(|table| table.required_image_lsns.values())
    {
        outcome_floor = outcome_floor.min(lsn);
    }
    let get_image_lsn = catalog.index_image_lsns(manifest.gc.history_floor);
    for (entry, summary) in catalog.list_log_files() {
        // Log files are in LSN order, so no later one can lower the floor.
        if outcome_floor <= entry.start_lsn {
            break;
        }
        for (stripe, activity) in summary.list_activities() {
            let image_lsn = get_image_lsn(stripe);
            if image_lsn < activity.last_lsn && find_table(manifest, stripe).is_some() {
                outcome_floor = outcome_floor.min(entry.start_lsn.max(image_lsn));
            }
        }
    }
    outcome_floor
}

/// It must not run during a merge, whose output can hold changes that this would forget.
pub(crate) fn remove_expired_history(catalog: &mut Catalog) {
    catalog.manifest.remove_superseded_images();
    remove_expired_size_changes(&mut catalog.manifest);
    remove_expired_states(&mut catalog.manifest);
    remove_satisfied_requirements(&mut catalog.manifest);
    remove_unneeded_log_files(catalog);
    remove_empty_images(catalog);
}

fn remove_satisfied_requirements(manifest: &mut Manifest) {
    let mut tables = std::mem::take(&mut manifest.tables);
    for (relation, table) in &mut tables {
        let fork = relation.with_fork(Fork::Main);
        table.required_image_lsns.retain(|&index, &mut lsn| {
            let image =
                manifest.find_image(StripeId { fork, index }, lsn, manifest.gc.history_floor);
            image.is_none()
        });
    }
    manifest.tables = tables;
}

fn remove_unneeded_log_files(catalog: &mut Catalog) {
    let history_floor = catalog.manifest.gc.history_floor;
    let max_end_lsn = compute_outcome_floor(catalog).min(history_floor);
    let unneeded_indexes: Vec<usize> = (catalog.list_log_files().enumerate())
        .filter(|(_, (entry, summary))| {
            entry.end_lsn <= max_end_lsn
                && summary.list_activities().all(|(stripe, activity)| {
                    activity.last_lsn <= catalog.get_image_lsn(stripe, history_floor)
                })
        })
        .map(|(index, _)| index)
        .collect();
    for index in unneeded_indexes.into_iter().rev() {
        catalog.remove_log_file(index);
    }
}

/// An empty image hides the stripe's earlier changes, so it stays while a log file has any.
fn remove_empty_images(catalog: &mut Catalog) {
    let history_floor = catalog.manifest.gc.history_floor;
    let is_needed = |image: &ImageEntry| image.block_count > 0 || history_floor < image.lsn;
    let is_logged = |stripe| {
        let mut files = catalog.list_log_files();
        files.any(|(_, summary)| summary.find_activity(stripe).is_some())
    };
    let unneeded_stripes: Vec<StripeId> = (catalog.manifest.images.iter())
        .filter(|&(&stripe, images)| !images.iter().any(is_needed) && !is_logged(stripe))
        .map(|(&stripe, _)| stripe)
        .collect();
    for stripe in unneeded_stripes {
        catalog.manifest.images.remove(&stripe);
    }
}
