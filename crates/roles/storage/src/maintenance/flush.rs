//! Conversion of frozen layers to log files, state chunks and table entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeshared_lake::{
    EncodedLogFile, FileUploader, LogSummary, RowActivity, TableEntry, map_concurrently,
};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{Fork, Lsn, RelationId, StripeId};

use crate::catalog::Catalog;
use crate::context::Context;
use crate::head::FrozenLayer;
use crate::layer::Layer;
use crate::state_files::{add_state_files, build_sizes_key};
use crate::state_history::{build_changes_key, build_due_checkpoint};
use crate::threads::run_at_low_priority;

/// Uploads what `layers` hold above the covered LSN, and advances `catalog` to their end.
///
/// The first layer can start below the covered LSN, because each follower freezes at its own LSNs.
pub(super) fn flush_layers(
    context: &Context,
    uploader: &FileUploader,
    layers: &[Arc<FrozenLayer>],
    catalog: &mut Catalog,
) -> anyhow::Result<()> {
    let (Some(first), Some(last)) = (layers.first(), layers.last()) else {
        return Ok(());
    };
    let covered_lsn = catalog.manifest.covered_lsn;
    assert!(
        first.layer.start_lsn <= covered_lsn,
        "the changes between {covered_lsn} and {} are missing",
        first.layer.start_lsn
    );
    let encoded_layers = run_at_low_priority(|| {
        map_concurrently(layers, context.io_concurrency, |frozen| {
            (context.spill_directory).read_layer(frozen, |layer| {
                encode_layer(layer, covered_lsn, &frozen.state)
            })
        })
    })?;
    let mut batch = uploader.start_batch();
    let log_files: Vec<_> = (encoded_layers.into_iter().flatten())
        .map(|(file, summary)| (batch.add_log_file(&file), summary, file.content))
        .collect();
    let history_chunks = encode_history(layers, covered_lsn, last.state.get_lsn())?;
    let checkpoint_chunks = build_due_checkpoint(catalog);
    let old_chunks = &catalog.manifest.state_chunks;
    let state_chunks = add_state_files(&mut batch, old_chunks, &last.state, history_chunks);
    batch.upload_files(context.io_concurrency)?;

    catalog.manifest.state_chunks = state_chunks;
    catalog.manifest.state_chunks.extend(checkpoint_chunks);
    let commit_times = layers.iter().map(|frozen| frozen.layer.last_commit_time);
    let last_commit_time = &mut catalog.storage_state.last_commit_time;
    *last_commit_time = commit_times.fold(*last_commit_time, i64::max);
    let tables = build_tables(catalog, layers, &last.state);
    let alteration_lsns = &mut catalog.storage_state.alteration_lsns;
    alteration_lsns.retain(|relation, _| tables.contains_key(relation));
    for (relation, table) in &tables {
        let previous = catalog.manifest.tables.get(relation);
        if previous.is_some_and(|previous| previous.descriptor.columns != table.descriptor.columns)
        {
            alteration_lsns.insert(*relation, last.state.get_lsn());
        }
    }
    catalog.manifest.tables = tables;
    for (entry, summary, content) in log_files {
        context.caches.files.insert_file(&entry.file, &content);
        catalog.add_log_file(entry, summary);
    }
    catalog.storage_state.open_xids = last.open_xids.clone();
    catalog.manifest.slot_lsn = last.state.get_slot_lsn();
    catalog.manifest.covered_lsn = last.state.get_lsn();
    Ok(())
}

/// Returns the keys and contents of the state chunks from which earlier LSNs are read or restored.
fn encode_history(
    layers: &[Arc<FrozenLayer>],
    covered_lsn: Lsn,
    end_lsn: Lsn,
) -> anyhow::Result<Vec<(String, Vec<u8>)>> {
    let mut chunks = Vec::new();
    let size_changes: Vec<_> = (layers.iter().flat_map(|frozen| &frozen.layer.size_changes))
        .filter(|change| covered_lsn < change.lsn)
        .collect();
    if !size_changes.is_empty() {
        chunks.push((
            build_sizes_key(end_lsn),
            postcard::to_stdvec(&size_changes)?,
        ));
    }
    let mut state_changes = Vec::new();
    for frozen in layers {
        match &frozen.spill_file {
            Some(file) => state_changes.extend_from_slice(&file.read_state_changes()?),
            None => state_changes.extend_from_slice(&frozen.layer.state_changes),
        }
    }
    if !state_changes.is_empty() {
        chunks.push((build_changes_key(end_lsn), state_changes));
    }
    Ok(chunks)
}

/// Returns `None` if the layer has no change, truncation or outcome above `covered_lsn`.
fn encode_layer(
    layer: &Layer,
    covered_lsn: Lsn,
    state: &SystemState,
) -> Option<(EncodedLogFile, LogSummary)> {
    let (file, summary) = layer.encode_changes(covered_lsn, state.get_lsn());
    let has_outcome = (layer.outcomes.last()).is_some_and(|(lsn, _)| covered_lsn < *lsn);
    let describe_rows = |stripe: StripeId| {
        let descriptor = (state.get_descriptor(stripe.fork.relation))
            .filter(|_| stripe.fork.fork == Fork::Main)?;
        let changes = layer.list_blocks(stripe).into_iter().flat_map(|block| {
            (layer.list_changes(stripe, block, covered_lsn).into_iter())
                .map(move |(lsn, payload)| (stripe.fork.with_block(block), lsn, payload))
        });
        let has_truncation = !layer.get_truncations(stripe).is_empty();
        Some(RowActivity::from_changes(
            descriptor,
            changes,
            has_truncation,
        ))
    };
    (!summary.is_empty() || has_outcome).then(|| {
        (
            file,
            LogSummary::new(summary).with_row_activities(describe_rows),
        )
    })
}

/// Returns the user tables of `state`. `catalog` does not include `layers` yet.
pub(crate) fn build_tables(
    catalog: &Catalog,
    layers: &[Arc<FrozenLayer>],
    state: &SystemState,
) -> BTreeMap<RelationId, TableEntry> {
    let manifest = &catalog.manifest;
    let mut tables = BTreeMap::new();
    for (relation, relation_state) in state.list_relations() {
        let main_fork = relation_state.forks[Fork::Main as usize];
        if let Some((descriptor, fork)) = relation_state.descriptor.as_deref().zip(main_fork) {
            let required_image_lsns = match manifest.tables.get(&relation) {
                Some(old) if old.creation_lsn == fork.creation_lsn => {
                    old.required_image_lsns.clone()
                }
                _ => list_logged_stripes(catalog, relation, fork.creation_lsn),
            };
            let entry = TableEntry {
                descriptor: descriptor.clone(),
                creation_lsn: fork.creation_lsn,
                block_count: fork.block_count,
                required_image_lsns,
            };
            tables.insert(relation, entry);
        }
    }
    for (stripe, &lsn) in layers
        .iter()
        .flat_map(|frozen| &frozen.layer.required_images)
    {
        if let Some(table) = tables.get_mut(&stripe.fork.relation)
            && lsn > table.creation_lsn.max(manifest.covered_lsn)
        {
            table.required_image_lsns.insert(stripe.index, lsn);
        }
    }
    tables
}

/// Returns the index and last LSN of each stripe that was published before its first descriptor.
fn list_logged_stripes(
    catalog: &Catalog,
    relation: RelationId,
    creation_lsn: Lsn,
) -> BTreeMap<u32, Lsn> {
    let fork = relation.with_fork(Fork::Main);
    (catalog.list_log_files())
        .flat_map(|(_, summary)| {
            let activities = summary.list_from(StripeId { fork, index: 0 }).iter();
            activities.take_while(|(stripe, _)| stripe.fork == fork)
        })
        .filter(|(_, activity)| creation_lsn < activity.last_lsn)
        .map(|(stripe, activity)| (stripe.index, activity.last_lsn))
        .collect()
}
