//! Comparisons of what the shard stores with the workload's model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{bail, ensure};
use lakeshared_bucket::Bucket;
use lakeshared_lake::{
    FileCache, LakeError, Manifest, Outcome, ShardReader, StripeEvent, StripeHistory,
};
use lakeshared_parquet_image::{ImageSummary, SummarizedImage};
use lakeshared_pgformat::{BlockChange, RowChange};
use lakeshared_types::{BlockNumber, Lsn, ShardId, ShardMap, StripeId, Xid};

use super::SHARD;
use super::workload::{MAX_BLOCK_COUNT, Workload, list_forks};
use crate::catalog::Catalog;
use crate::head::list_shard_stripes;
use crate::maintenance::is_imaged_through;
use crate::shard::Shard;

pub(super) fn list_stripes(shard_map: ShardMap) -> Vec<StripeId> {
    list_stripes_of(shard_map, SHARD)
}

pub(super) fn list_stripes_of(shard_map: ShardMap, shard: ShardId) -> Vec<StripeId> {
    let forks = list_forks().into_iter();
    forks
        .flat_map(|fork| list_shard_stripes(shard_map, shard, fork, 0..MAX_BLOCK_COUNT))
        .collect()
}

/// Reads all pages of `stripe`, and its fork's size, at `lsn`.
pub(super) fn check_pages(
    shard: &Shard,
    workload: &Workload,
    stripe: StripeId,
    lsn: Lsn,
) -> anyhow::Result<()> {
    let (fork, blocks) = (stripe.fork, shard.context.shard_map.get_block_range(stripe));
    // A read of one page can skip the image, so it takes another path.
    for blocks in [blocks.start..blocks.start + 1, blocks] {
        let read = shard.begin_read(stripe, blocks.clone(), lsn)?;
        let pages = read.build_pages(&shard.context, shard.context.get_download_mode())?;
        for (page, actual) in blocks.map(|block| fork.with_block(block)).zip(&pages) {
            let is_correct = read.lsn == lsn && actual == workload.get_page(page, lsn);
            ensure!(is_correct, "{page} is wrong at {lsn}");
        }
    }
    if stripe.index == 0 {
        let (actual, expected) = (
            shard.read_fork_size(fork, lsn)?,
            workload.get_size(fork, lsn),
        );
        ensure!(
            actual == expected,
            "{fork} has size {actual:?} at {lsn}, expected {expected:?}"
        );
    }
    Ok(())
}

pub(super) fn list_object_names(bucket: &Bucket) -> anyhow::Result<BTreeSet<String>> {
    let objects = bucket.list_objects(&format!("shards/{:04}", SHARD.0))?;
    let names = objects.into_iter().map(|object| object.name);
    Ok(names.filter(|name| !name.ends_with("manifest")).collect())
}

pub(super) fn check_files_exist(
    names: &BTreeSet<String>,
    manifest: &Manifest,
    label: &str,
) -> anyhow::Result<()> {
    match manifest
        .list_files()
        .find(|file| !names.contains(&file.name))
    {
        Some(file) => bail!("{} of the {label} manifest is missing", file.name),
        None => Ok(()),
    }
}

/// Loads each user table as a scan node would, from its oldest and from its newest image.
pub(super) fn check_tables(
    files: &FileCache,
    shard_map: ShardMap,
    manifest: &Arc<Manifest>,
    workload: &Workload,
) -> anyhow::Result<()> {
    let (reader, lsn) = (
        ShardReader::open(files, manifest.clone())?,
        manifest.covered_lsn,
    );
    let mut stripes = list_stripes_of(shard_map, manifest.shard);
    stripes.retain(|stripe| manifest.tables.contains_key(&stripe.fork.relation));
    for stripe in stripes {
        let mut expected_rows = BTreeSet::new();
        for block in shard_map.get_block_range(stripe) {
            let offsets = workload.list_visible_rows(stripe.fork.with_block(block), lsn);
            expected_rows.extend(offsets.into_iter().map(|offset| (block, offset)));
        }
        for oldest_lsn in [manifest.gc.history_floor, Lsn::MAX] {
            let history = match reader.read_stripe(stripe, oldest_lsn) {
                Err(LakeError::AwaitingImage(_)) if !is_scannable(manifest) => continue,
                result => result?,
            };
            let rows = replay_history(files, stripe, history)?;
            let differences: Vec<_> = rows.symmetric_difference(&expected_rows).collect();
            ensure!(
                differences.is_empty(),
                "rows {differences:?} of {stripe} are wrong at {lsn}"
            );
        }
    }
    Ok(())
}

fn is_scannable(manifest: &Manifest) -> bool {
    Catalog::decode(manifest).is_ok_and(|catalog| is_imaged_through(&catalog, Lsn::INVALID))
}

/// Returns the addresses of the committed rows.
fn replay_history(
    files: &FileCache,
    stripe: StripeId,
    history: StripeHistory,
) -> anyhow::Result<BTreeSet<(BlockNumber, u16)>> {
    // The inserter of a committed row is `Xid::INVALID`.
    let mut inserters = BTreeMap::new();
    if let Some(image) = &history.image {
        let image = SummarizedImage {
            summary: ImageSummary::parse(image.summary.clone())?,
            content: files.read_file(&image.file)?,
        };
        let rows = image.read_rows()?.into_iter();
        inserters.extend(rows.map(|row| ((row.block, row.offset), row.pending_inserter)));
    }
    for (lsn, event) in history.events {
        match event {
            StripeEvent::Change(stored) => {
                let page = stripe.fork.with_block(stored.block);
                for change in BlockChange::decode(page, lsn, &stored.payload)?.list_row_changes()? {
                    let RowChange::Insert { offset, xid, .. } = change else {
                        bail!("the workload has no change {change:?}");
                    };
                    let old_inserter = inserters.insert((page.block, offset), xid);
                    ensure!(
                        old_inserter.is_none(),
                        "row {offset} of {page} is duplicated"
                    );
                }
            }
            StripeEvent::Truncation { block_count } => {
                inserters.retain(|&(block, _), _| block < block_count)
            }
            StripeEvent::Outcome(Outcome::Commit(xid)) => {
                let committed = inserters.values_mut().filter(|inserter| **inserter == xid);
                committed.for_each(|inserter| *inserter = Xid::INVALID);
            }
            StripeEvent::Outcome(_) => {}
        }
    }
    inserters.retain(|_, inserter| *inserter == Xid::INVALID);
    Ok(inserters.into_keys().collect())
}
