//! Which stripes to image, and which log files to merge. Nothing here does I/O.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;
use lakeshared_config::StorageSettings;
use lakeshared_lake::{ImageKind, Manifest};
use lakeshared_pgstate::SystemState;
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, ShardMap, StripeId};

use super::history::{find_table, has_pending_rows};
use crate::catalog::Catalog;
use crate::images::get_live_blocks;

/// A stripe that is smaller than this many pages counts as this large for re-imaging.
const MIN_WEIGHED_PAGE_COUNT: u64 = 16;
/// Each threshold varies between these percentages, so that stripes do not become due together.
const JITTER_PERCENT: Range<u64> = 60..141;
const MERGE_WIDTH: usize = 8;
const MAX_UNINDEXED_PAGE_COUNT: u32 = 16;

/// What a reader of a stripe at the covered LSN needs besides the newest image.
#[derive(Clone, Copy)]
struct Backlog {
    changed_bytes: u64,
    /// The index of the first log file that the reader needs. Only outcomes can be missing, and
    /// then it can be the file count.
    first_file_index: usize,
    /// The reader needs nothing at or below this LSN from log files.
    start_lsn: Lsn,
}

fn compute_backlogs(catalog: &Catalog) -> HashMap<StripeId, Backlog> {
    let mut backlogs = HashMap::default();
    let manifest = &catalog.manifest;
    for (&stripe, images) in &manifest.images {
        if let Some(image) = images.last().filter(|image| has_pending_rows(image)) {
            let backlog = Backlog {
                changed_bytes: 0,
                first_file_index: (manifest.log_files)
                    .partition_point(|file| file.end_lsn <= image.lsn),
                start_lsn: image.lsn,
            };
            backlogs.insert(stripe, backlog);
        }
    }
    let get_image_lsn = catalog.index_image_lsns(Lsn::MAX);
    for (index, (entry, summary)) in catalog.list_log_files().enumerate() {
        for (stripe, activity) in summary.list_activities() {
            let image_lsn = get_image_lsn(stripe);
            if image_lsn < activity.last_lsn {
                let backlog = backlogs.entry(stripe).or_insert(Backlog {
                    changed_bytes: 0,
                    first_file_index: index,
                    start_lsn: entry.start_lsn.max(image_lsn),
                });
                backlog.changed_bytes += activity.byte_count;
            }
        }
    }
    backlogs
}

/// Returns the stripes that scans cannot read until they have a new Parquet image.
pub(super) fn list_unscannable_stripes(catalog: &Catalog) -> BTreeSet<StripeId> {
    let manifest = &catalog.manifest;
    let mut stripes = BTreeSet::new();
    for (relation, table) in &manifest.tables {
        for (&index, &lsn) in &table.required_image_lsns {
            let fork = relation.with_fork(Fork::Main);
            let stripe = StripeId { fork, index };
            if catalog.get_image_lsn(stripe, Lsn::MAX) < lsn {
                stripes.insert(stripe);
            }
        }
    }
    for (&stripe, images) in &manifest.images {
        if let Some((table, image)) = find_table(manifest, stripe).zip(images.last())
            && table.creation_lsn <= image.lsn
            && matches!(image.kind, ImageKind::Pages { .. })
        {
            stripes.insert(stripe);
        }
    }
    stripes
}

/// Returns the stripes whose newest image is below `lsn`, and precedes a change of its table's columns.
fn list_altered_stripes(catalog: &Catalog, lsn: Lsn) -> impl Iterator<Item = StripeId> {
    let alteration_lsns = catalog.storage_state.alteration_lsns.iter();
    alteration_lsns.flat_map(move |(relation, &alteration_lsn)| {
        let fork = relation.with_fork(Fork::Main);
        let [first, last] = [0, u32::MAX].map(|index| StripeId { fork, index });
        (catalog.manifest.images.range(first..=last)).filter_map(move |(&stripe, images)| {
            let image = images.last().filter(|image| image.block_count > 0)?;
            (image.lsn < lsn.min(alteration_lsn)).then_some(stripe)
        })
    })
}

/// Returns whether images hold every change at or below `lsn`, and every user table is scannable.
pub(crate) fn is_imaged_through(catalog: &Catalog, lsn: Lsn) -> bool {
    lsn <= catalog.manifest.covered_lsn
        // Followers ask at each poll, and usually no client has requested an LSN.
        && (lsn == Lsn::INVALID
            || (compute_backlogs(catalog).values()).all(|backlog| lsn <= backlog.start_lsn) && list_altered_stripes(catalog, lsn).next().is_none())
        && list_unscannable_stripes(catalog).is_empty()
}

/// Returns the number of stripes that need an image before images hold every published change at or below `lsn`.
pub fn count_unimaged_stripes(manifest: &Manifest, lsn: Lsn) -> anyhow::Result<usize> {
    let catalog = Catalog::decode(manifest)?;
    let mut stripes = list_unscannable_stripes(&catalog);
    stripes.extend(list_altered_stripes(&catalog, lsn));
    let backlogs = compute_backlogs(&catalog).into_iter();
    stripes.extend(
        backlogs.filter_map(|(stripe, backlog)| (backlog.start_lsn < lsn).then_some(stripe)),
    );
    Ok(stripes.len())
}

/// Returns the uncompressed size of each log file, approximately.
fn list_log_file_sizes(catalog: &Catalog) -> Vec<u64> {
    let files = catalog.list_log_files();
    files
        .map(|(entry, summary)| {
            let change_bytes: u64 = summary
                .list_activities()
                .map(|(_, activity)| activity.byte_count)
                .sum();
            change_bytes.max(entry.file.byte_count)
        })
        .collect()
}

pub(super) struct Policy<'a> {
    pub(super) catalog: &'a Catalog,
    /// The state at the covered LSN.
    pub(super) state: &'a SystemState,
    pub(super) shard_map: ShardMap,
    pub(super) settings: &'a StorageSettings,
}

impl Policy<'_> {
    /// Returns the stripes to image: those that block scans, then those with the oldest backlog,
    /// then those whose image an upgrade has outdated.
    /// A client waits for every change at or below `requested_lsn` to be imaged.
    pub(super) fn list_due_stripes(&self, requested_lsn: Lsn) -> Vec<StripeId> {
        let unscannable_stripes = list_unscannable_stripes(self.catalog);
        let file_sizes = list_log_file_sizes(self.catalog);
        let fork_sizes = self
            .state
            .list_forks()
            .map(|(_, fork)| u64::from(fork.block_count));
        let layout = self.shard_map.get_layout_of(self.catalog.manifest.shard);
        let shard_page_count = fork_sizes.sum::<u64>() / u64::from(layout.get_shard_count());
        let is_request_covered = requested_lsn <= self.catalog.manifest.covered_lsn;
        let mut backlogs: Vec<_> = (compute_backlogs(self.catalog).into_iter())
            .filter(|(stripe, _)| !unscannable_stripes.contains(stripe))
            .filter(|&(stripe, backlog)| {
                let retained_bytes = file_sizes[backlog.first_file_index..].iter().sum();
                (is_request_covered && backlog.start_lsn < requested_lsn)
                    || self.is_image_due(stripe, backlog, retained_bytes, shard_page_count)
            })
            .collect();
        backlogs.sort_by_key(|&(stripe, backlog)| (backlog.start_lsn, stripe));
        let due_stripes = backlogs.into_iter().map(|(stripe, _)| stripe);
        let mut listed_stripes = BTreeSet::new();
        (unscannable_stripes
            .into_iter()
            .chain(due_stripes)
            .chain(list_altered_stripes(self.catalog, requested_lsn).filter(|_| is_request_covered))
            .chain(self.list_outdated_stripes()))
        .filter(|&stripe| listed_stripes.insert(stripe))
        .collect()
    }

    /// Returns no stripe until the descriptors are verified, because the old image can have the
    /// committed columns while the state does not.
    fn list_outdated_stripes(&self) -> impl Iterator<Item = StripeId> {
        (self.state.get_descriptor_verification_lsn().into_iter()).flat_map(|lsn| {
            list_altered_stripes(self.catalog, lsn).chain(self.list_unindexed_stripes())
        })
    }

    /// Returns the stripes whose newest image is large and can be decoded only as a whole, or that
    /// scan nodes can fetch only as a whole.
    fn list_unindexed_stripes(&self) -> impl Iterator<Item = StripeId> {
        self.catalog
            .manifest
            .images
            .iter()
            .filter_map(|(&stripe, images)| {
                let image = images.last()?;
                let lacks_summary =
                    matches!(image.kind, ImageKind::Parquet { .. }) && image.summary.is_empty();
                (lacks_summary
                    || image.page_index.is_none() && image.block_count > MAX_UNINDEXED_PAGE_COUNT)
                    .then_some(stripe)
            })
    }

    /// `retained_bytes` is the size of the log files from the first one that the stripe needs.
    fn is_image_due(
        &self,
        stripe: StripeId,
        backlog: Backlog,
        retained_bytes: u64,
        shard_page_count: u64,
    ) -> bool {
        let page_count = get_live_blocks(self.shard_map, self.state, stripe).len() as u64;
        let full_page_count = u64::from(self.shard_map.blocks_per_stripe);
        let image = self.catalog.find_image(stripe, Lsn::MAX);
        let image_page_count = image.map_or(0, |image| u64::from(image.block_count));
        let is_newly_filled = page_count == full_page_count && image_page_count < page_count;

        let hash = foldhash::quality::FixedState::default().hash_one((stripe, backlog.start_lsn));
        let jitter_percent =
            JITTER_PERCENT.start + hash % (JITTER_PERCENT.end - JITTER_PERCENT.start);
        let bytes_per_page =
            PAGE_SIZE as u64 * self.settings.reimage_percent * jitter_percent / 10_000;
        let weighed_page_count = page_count.max(MIN_WEIGHED_PAGE_COUNT);
        let has_many_changes = backlog.changed_bytes >= weighed_page_count * bytes_per_page;

        // A stripe with few changes keeps whole log files. This limit bounds their total at about
        // twice the re-imaging share of the shard. It is lower for a stripe that is cheap to image.
        let max_retained_bytes =
            (2 * shard_page_count * bytes_per_page).max(self.settings.flush_size_mib << 20);
        let retains_many_files =
            retained_bytes >= max_retained_bytes / full_page_count * weighed_page_count;

        page_count == 0 || is_newly_filled || has_many_changes || retains_many_files
    }

    /// Returns the indexes of the smallest run of log files, if it is worth merging. The size limit
    /// grows with the file count, so full-sized files are rewritten only when there are very many.
    pub(super) fn choose_merge(&self) -> Option<Range<usize>> {
        let sizes = list_log_file_sizes(self.catalog);
        let target_count = self.settings.target_log_file_count.max(2);
        if sizes.len() <= target_count {
            return None;
        }
        let width = MERGE_WIDTH.min(target_count);
        let totals = sizes
            .windows(width)
            .map(|window| window.iter().sum::<u64>());
        let (start, total) = totals.enumerate().min_by_key(|&(_, total)| total)?;
        let excess = sizes.len() as f64 / target_count as f64;
        let factor = (excess * excess).min(2.0 * MERGE_WIDTH as f64);
        let max_total = (self.settings.flush_size_mib << 20) as f64 * factor;
        (total as f64 <= max_total).then_some(start..start + width)
    }
}
