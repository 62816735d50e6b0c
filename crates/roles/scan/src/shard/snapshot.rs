//! Gives scans the rows of a table at their LSN.

use std::sync::Arc;

use lakeshared_plan::{
    AWAITING_IMAGE_REASON, OLD_SNAPSHOT_REASON, ScanError, UNKNOWN_RELATION_REASON,
};
use lakeshared_types::{Lsn, RelationId, abort_on_panic};

use super::catalog::TableKey;
use super::files::LsnPin;
use super::loader::StripeKey;
use super::{Shard, ShardState, WaitLimit};
use crate::table::{FileError, RowFilter, SegmentSnapshot, Table, TableSnapshot};

/// A hedge that lacks more stripes of a shard fails. A large load on both followers would halve the
/// bandwidth of the one that answers.
const MAX_SPECULATIVE_STRIPE_COUNT: usize = 16;

/// What one scan reads of one table.
#[derive(Clone, Copy)]
pub struct SnapshotRequest<'a> {
    pub relation: RelationId,
    pub lsn: Lsn,
    pub filter: &'a dyn RowFilter,
}

/// A snapshot whose stripes can still be loading.
pub struct PendingSnapshot {
    key: TableKey,
    snapshot: TableSnapshot,
    file_pin: LsnPin,
}

impl PendingSnapshot {
    pub fn is_complete(&self) -> bool {
        self.snapshot.missing_indexes.is_empty()
    }

    pub fn count_stripes(&self) -> u64 {
        self.snapshot.stripe_count
    }

    fn list_missing_stripes(&self) -> impl Iterator<Item = StripeKey> {
        (self.snapshot.missing_indexes.iter()).map(|&index| (self.key, index))
    }
}

pub struct ShardSnapshot {
    pub segments: Vec<SegmentSnapshot>,
    pub stripe_count: u64,
    pub pruned_stripe_count: u64,
    /// Keeps the images of `segments` in the object store.
    pub file_pin: LsnPin,
}

pub fn create_awaiting_image_error() -> ScanError {
    ScanError::Refused(AWAITING_IMAGE_REASON.to_owned())
}

pub(super) fn refuse_old_snapshot(lsn: Lsn, floor: Lsn) -> ScanError {
    ScanError::Refused(format!(
        "the snapshot at {lsn} {OLD_SNAPSHOT_REASON}, which starts at {floor}"
    ))
}

fn refuse_unknown_relation(relation: RelationId) -> ScanError {
    ScanError::Refused(format!(
        "relation {relation} {UNKNOWN_RELATION_REASON}, or has no table descriptor"
    ))
}

impl Shard {
    /// Takes one snapshot for each of `requests`, and starts one job for all stripes that they lack.
    /// A snapshot is `None` if a stripe must be rebased or an archive be read first.
    pub fn start_snapshots(
        self: &Arc<Shard>,
        requests: &[SnapshotRequest<'_>],
        limit: WaitLimit<'_>,
    ) -> Result<Vec<Option<PendingSnapshot>>, ScanError> {
        let mut missing_stripes = Vec::new();
        let start_snapshot = |request: &SnapshotRequest<'_>| {
            let mut state = self.lock_at_lsn(request.lsn, limit)?;
            let _policy = abort_on_panic();
            let pending = (self.take_snapshot(&mut state, request))
                .map_err(|error| error.name_refused_relation(request.relation))?;
            let Some(pending) = pending else {
                return Ok(None);
            };
            let missing_count = missing_stripes.len() + pending.snapshot.missing_indexes.len();
            if limit.is_speculative
                && missing_count > MAX_SPECULATIVE_STRIPE_COUNT
                && let Some(table) = state.catalog.get_table(pending.key)
            {
                table.cancel_snapshot(pending.snapshot);
                let message = format!(
                    "shard {}: relation {} is not loaded",
                    self.id, request.relation
                );
                return Err(ScanError::Unavailable(message));
            }
            missing_stripes.extend(pending.list_missing_stripes());
            Ok(Some(pending))
        };
        let snapshots = requests.iter().map(start_snapshot).collect();
        self.start_loads(missing_stripes);
        snapshots
    }

    pub fn start_snapshot(
        self: &Arc<Shard>,
        request: SnapshotRequest<'_>,
        limit: WaitLimit<'_>,
    ) -> Result<Option<PendingSnapshot>, ScanError> {
        Ok(self.start_snapshots(&[request], limit)?.pop().flatten())
    }

    /// Waits for the stripes of `pending`, which is the result of `start_snapshot` for `request`.
    pub fn finish_snapshot(
        self: &Arc<Shard>,
        mut pending: Option<PendingSnapshot>,
        request: SnapshotRequest<'_>,
        mut limit: WaitLimit<'_>,
    ) -> Result<ShardSnapshot, ScanError> {
        let (mut min_missing_count, mut last_download_count) = (usize::MAX, 0);
        while !pending.as_ref().is_some_and(PendingSnapshot::is_complete) {
            let mut state = self.state.lock();
            let snapshot = pending.as_ref().map(|pending| &pending.snapshot);
            let missing_count = (snapshot.map_or(Ok(None), TableSnapshot::count_missing_stripes))
                .map_err(|error| error.name_refused_relation(request.relation))?;
            let download_count = self.resources.log_downloads.count_saturated_downloads();
            match missing_count {
                Some(0) => break,
                // A load that makes progress, or that waits for a saturated link, is faster than the
                // row path, however long it takes.
                Some(count)
                    if (count < min_missing_count || download_count > last_download_count)
                        && self.is_last_resort(limit) =>
                {
                    (limit, min_missing_count) = (limit.restart(), count.min(min_missing_count));
                    last_download_count = download_count;
                }
                _ => {}
            }
            self.wait_for_change(&mut state, limit, |_| {
                format!("relation {} is still loading", request.relation)
            })?;
            drop(state);
            if missing_count.is_none() {
                pending = self.start_snapshot(request, limit)?;
            }
        }
        let PendingSnapshot {
            snapshot, file_pin, ..
        } = pending.expect("the snapshot is complete");
        Ok(ShardSnapshot {
            stripe_count: snapshot.stripe_count,
            pruned_stripe_count: snapshot.pruned_stripe_count,
            segments: snapshot.into_segments(request.filter),
            file_pin,
        })
    }

    /// A coordinator first gives each follower a short time, and then a share of the whole timeout.
    fn is_last_resort(&self, limit: WaitLimit<'_>) -> bool {
        limit.timeout * 4 >= self.resources.config.scan.freshness_timeout
    }

    fn take_snapshot(
        self: &Arc<Shard>,
        state: &mut ShardState,
        request: &SnapshotRequest<'_>,
    ) -> Result<Option<PendingSnapshot>, ScanError> {
        let (relation, lsn, manifest) = (request.relation, request.lsn, &state.directory.manifest);
        let file_pin = state.scan_pins.pin_lsn(manifest.covered_lsn);
        let mut key = TableKey::from(relation);
        let floor = state.catalog.get_table(key).map(|table| table.get_floor());
        if lsn < floor.unwrap_or(manifest.gc.history_floor) {
            key.view_lsn = Some(lsn);
            if state.catalog.get_table(key).is_none() {
                let Some(view) = self.create_view(state, relation, lsn)? else {
                    return Ok(None);
                };
                state.catalog.views.insert((relation, lsn), view);
            }
        }
        let result = match state.catalog.get_table(key) {
            Some(table) => {
                let archive = table.get_archive();
                let directory = archive.as_ref().unwrap_or(&state.directory);
                table.take_snapshot(lsn, directory, request.filter, &self.resources.images)
            }
            None => match state.catalog.find_empty_relation(relation) {
                None => return Err(refuse_unknown_relation(relation)),
                Some(creation_lsn) if lsn < creation_lsn => {
                    return Err(refuse_old_snapshot(lsn, creation_lsn));
                }
                Some(_) => Ok(TableSnapshot::default()),
            },
        };
        match result {
            Ok(snapshot) => Ok(Some(PendingSnapshot {
                key,
                snapshot,
                file_pin,
            })),
            Err(FileError::AwaitingImage) => Err(create_awaiting_image_error()),
            Err(FileError::Outdated) => {
                state.catalog.views.remove(&(relation, lsn));
                Ok(None)
            }
        }
    }

    /// Returns `None` while the view's archive is being read.
    fn create_view(
        self: &Arc<Shard>,
        state: &mut ShardState,
        relation: RelationId,
        lsn: Lsn,
    ) -> Result<Option<Table>, ScanError> {
        let mut directory = state.directory.clone();
        let view = match state.catalog.get_table(relation) {
            Some(table) if lsn >= directory.manifest.gc.history_floor => table.reopen_at(lsn),
            _ => {
                let Some(archive) = self.find_archive(state, lsn)? else {
                    return Ok(None);
                };
                directory = archive.clone();
                let entry = (directory.manifest.tables.get(&relation))
                    .ok_or_else(|| refuse_unknown_relation(relation))?;
                (state.catalog.create_table(entry.descriptor.clone(), lsn)).with_archive(archive)
            }
        };
        match view.find_min_floor(&directory) {
            min_lsn if lsn < min_lsn => Err(refuse_old_snapshot(lsn, min_lsn)),
            _ => Ok(Some(view)),
        }
    }
}
