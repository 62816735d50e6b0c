//! Gives scans the rows of a table at their LSN.

use std::sync::Arc;

use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, RelationId, abort_on_panic};

use super::catalog::TableKey;
use super::files::LsnPin;
use super::loader::StripeKey;
use super::{Shard, ShardState, WaitLimit};
use crate::table::{FileError, ImageOpener, RowFilter, SegmentSnapshot, TableSnapshot};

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
    ScanError::Refused("the table has pages that storage has not yet written as Parquet".to_owned())
}

fn refuse_old_snapshot(lsn: Lsn, floor: Lsn) -> ScanError {
    ScanError::Refused(format!(
        "the snapshot at {lsn} is older than the table's columnar data, which starts at {floor}"
    ))
}

impl Shard {
    /// Takes one snapshot for each of `requests`, and starts one job for all stripes that they lack.
    /// A snapshot is `None` if a stripe must be rebased first.
    pub fn start_snapshots(
        self: &Arc<Shard>,
        requests: &[SnapshotRequest<'_>],
        limit: WaitLimit<'_>,
    ) -> Result<Vec<Option<PendingSnapshot>>, ScanError> {
        let mut missing_stripes = Vec::new();
        let start_snapshot = |request: &SnapshotRequest<'_>| {
            let mut state = self.lock_at_lsn(request.lsn, limit)?;
            let _policy = abort_on_panic();
            let Some(pending) = state.take_snapshot(request, &self.resources.images)? else {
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
        let mut min_missing_count = usize::MAX;
        while !pending.as_ref().is_some_and(PendingSnapshot::is_complete) {
            let mut state = self.state.lock();
            let snapshot = pending.as_ref().map(|pending| &pending.snapshot);
            let missing_count = snapshot.map_or(Ok(None), TableSnapshot::count_missing_stripes)?;
            match missing_count {
                Some(0) => break,
                // A load that makes progress is faster than the row path, however long it takes.
                Some(count) if count < min_missing_count && self.is_last_resort(limit) => {
                    (limit, min_missing_count) = (limit.restart(), count);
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
}

impl ShardState {
    fn take_snapshot(
        &mut self,
        request: &SnapshotRequest<'_>,
        opener: &dyn ImageOpener,
    ) -> Result<Option<PendingSnapshot>, ScanError> {
        let (relation, lsn, directory) = (request.relation, request.lsn, &self.files.directory);
        let file_pin = self.scan_pins.pin_lsn(directory.manifest.covered_lsn);
        let mut key = TableKey::from(relation);
        let Some(floor) = self.catalog.get_table(key).map(|table| table.get_floor()) else {
            return match self.catalog.find_empty_relation(relation) {
                None => Err(ScanError::Refused(format!(
                    "relation {relation} has no table descriptor in the log"
                ))),
                Some(creation_lsn) if lsn < creation_lsn => {
                    Err(refuse_old_snapshot(lsn, creation_lsn))
                }
                Some(_) => {
                    let snapshot = TableSnapshot::default();
                    Ok(Some(PendingSnapshot {
                        key,
                        snapshot,
                        file_pin,
                    }))
                }
            };
        };
        if lsn < floor {
            key.view_lsn = Some(lsn);
            if !self.catalog.views.contains_key(&(relation, lsn)) {
                let table = self.catalog.get_table(relation).expect("it has a floor");
                let min_lsn = table.find_min_floor(directory);
                if lsn < min_lsn {
                    return Err(refuse_old_snapshot(lsn, min_lsn));
                }
                let view = table.reopen_at(lsn);
                self.catalog.views.insert((relation, lsn), view);
            }
        }
        let table = self
            .catalog
            .get_table(key)
            .expect("it was found or created");
        match table.take_snapshot(lsn, directory, request.filter, opener) {
            Ok(snapshot) => Ok(Some(PendingSnapshot {
                key,
                snapshot,
                file_pin,
            })),
            Err(FileError::AwaitingImage) => Err(create_awaiting_image_error()),
            Err(FileError::Outdated) => {
                self.catalog.views.remove(&(relation, lsn));
                Ok(None)
            }
        }
    }
}
