//! Plans the load of a stripe's base, installs its result, and closes it again.
//!
//! A base is a function of the files alone, so it is built without the table's lock. Installing it
//! applies what has happened to its rows since.

use std::sync::Arc;
use std::time::Instant;

use lakeshared_lake::ImageEntry;
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, StripeId, TableDescriptor, Xid};

use super::files::{FileError, ImageId, StripeDirectory, TableFiles, get_pending_xids};
use super::outcomes::{CommitLsn, OutcomeSweep, RecentOutcomes};
use super::replay::LoadedStripe;
use super::row_set::{RowId, RowWord};
use super::segment::SegmentId;
use super::stripe::Base;
use super::{ImageOpener, Table, TableSnapshot, Truncation};

/// The inputs from which one base is built.
#[derive(Clone)]
pub struct StripeLoad {
    /// Unique within the process.
    pub(super) id: SegmentId,
    pub stripe: StripeId,
    pub descriptor: Arc<TableDescriptor>,
    pub image: Option<ImageEntry>,
    /// Otherwise the base gets only the rows that were inserted after `image`.
    pub includes_image: bool,
    /// The base has the records above `start_lsn`, up to and including `end_lsn`.
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The records above the manifest's covered LSN and up to this LSN come from log nodes.
    pub last_wal_lsn: Lsn,
    /// Those of the range that log files can lack.
    pub(super) truncations: Vec<Truncation>,
}

impl StripeLoad {
    pub fn get_included_image(&self) -> Option<&ImageEntry> {
        self.image.as_ref().filter(|_| self.includes_image)
    }
}

pub(super) struct BaseSources<'a> {
    pub image: Option<&'a ImageEntry>,
    /// Set if log files can change rows of the base above this LSN.
    pub log_start_lsn: Option<Lsn>,
    /// Whether the base has records that only log nodes have.
    pub needs_wal: bool,
    /// Whether the visible rows can differ from those of the image.
    pub needs_load: bool,
}

/// An insert or delete that had not committed at the LSN of its row's base.
#[derive(Clone, Copy)]
pub(super) struct OpenChange {
    pub row_id: RowId,
    pub commit_lsn: CommitLsn,
    pub xid: Xid,
    pub is_insert: bool,
}

impl Table {
    pub(super) fn find_base_sources<'a>(
        &self,
        index: u32,
        files: TableFiles<'a>,
    ) -> Result<BaseSources<'a>, FileError> {
        let stripe = self.stripes.get(&index);
        let end_lsn = stripe.map_or(self.floor, |stripe| stripe.tail_start_lsn);
        let image = files.find_base_image(index, end_lsn)?;
        let start_lsn = files.get_log_start_lsn(image);
        let needs_wal =
            stripe.is_some_and(|stripe| stripe.last_dropped_lsn > files.manifest.covered_lsn);
        let needs_log = start_lsn < end_lsn.min(files.get_last_logged_lsn(index));
        let can_lose_rows = |image| {
            get_pending_xids(image).is_some_and(|xids| !xids.is_empty())
                || stripe.is_some_and(|stripe| !stripe.deletions.is_empty())
                || self.list_truncations(index, start_lsn).next().is_some()
        };
        Ok(BaseSources {
            image,
            log_start_lsn: needs_log.then_some(start_lsn),
            needs_wal,
            needs_load: needs_wal || needs_log || image.is_some_and(can_lose_rows),
        })
    }

    /// Plans a base of the stripe at `index` that ends at `end_lsn`.
    pub(super) fn plan_load(
        &self,
        index: u32,
        files: TableFiles<'_>,
        end_lsn: Lsn,
        includes_image: bool,
    ) -> StripeLoad {
        let (stripe, image) = (&self.stripes[&index], files.find_image(index, end_lsn));
        let start_lsn = files.get_log_start_lsn(image);
        let truncations = self.list_truncations(index, start_lsn);
        StripeLoad {
            id: SegmentId::allocate(),
            stripe: files.get_stripe_id(index),
            descriptor: self.descriptor.clone(),
            includes_image: includes_image || image.is_none(),
            image: image.cloned(),
            start_lsn,
            end_lsn,
            last_wal_lsn: match end_lsn == stripe.tail_start_lsn {
                true => stripe.last_dropped_lsn,
                false => stripe.last_record_lsn.min(end_lsn),
            },
            truncations: (truncations.filter(|truncation| truncation.lsn <= end_lsn)).collect(),
        }
    }

    /// Returns `None` unless a scan waits for the stripe at `index` and no load of it is running.
    /// The caller must end the load with `finish_load` or `fail_load`.
    pub fn start_load(&mut self, index: u32, directory: &StripeDirectory) -> Option<StripeLoad> {
        let (stripe, files) = (self.stripes.get(&index)?, self.get_files(directory));
        if stripe.load_id.is_some() || stripe.waiters.is_empty() {
            return None;
        }
        let image_id = (files.find_image(index, stripe.tail_start_lsn)).map(ImageId::new);
        let needs_image = (stripe.waiters.iter()).any(|waiter| waiter.excluded_image != image_id);
        let load = (self.find_base_sources(index, files).is_ok())
            .then(|| self.plan_load(index, files, stripe.tail_start_lsn, needs_image));
        let stripe = self.get_or_create_stripe(index);
        stripe.load_id = load.as_ref().map(|load| load.id);
        let history_floor = files.manifest.gc.history_floor;
        (stripe.waiters).retain(|waiter| load.is_some() && waiter.lsn >= history_floor);
        load
    }

    /// Completes `load` if it needs no I/O, and tells whether it has.
    pub fn finish_load_without_io(
        &mut self,
        load: &StripeLoad,
        directory: &StripeDirectory,
        opener: &dyn ImageOpener,
    ) -> bool {
        let is_open = self.open_without_io(load.stripe.index, self.get_files(directory), opener);
        if is_open && self.end_load(load) {
            self.deliver_base(load.stripe.index);
        }
        is_open
    }

    /// Undoes the requests of `snapshot`. The table must not have been unlocked since it was taken.
    pub fn cancel_snapshot(&mut self, snapshot: TableSnapshot) {
        for index in snapshot.missing_indexes {
            self.get_or_create_stripe(index).waiters.pop();
        }
    }

    /// Passes `error` to the scans that wait. Without an error, they start again.
    pub fn fail_load(&mut self, load: &StripeLoad, error: Option<&ScanError>) {
        if self.end_load(load) {
            let waiters = std::mem::take(&mut self.get_or_create_stripe(load.stripe.index).waiters);
            for (waiter, error) in waiters.into_iter().zip(error.into_iter().cycle()) {
                waiter.deliver_error(error);
            }
        }
    }

    /// Installs `loaded` unless the stripe was rebased meanwhile. Returns whether scans still wait
    /// for it, as they do if they need the image that the load has left out.
    pub fn finish_load(
        &mut self,
        loaded: LoadedStripe,
        outcomes: &RecentOutcomes,
        applied_lsn: Lsn,
    ) -> bool {
        let index = loaded.load.stripe.index;
        if !self.end_load(&loaded.load) {
            return false;
        } else if loaded.resolved_lsn < outcomes.get_start_lsn() {
            return true;
        }
        self.install_base(loaded, outcomes, applied_lsn);
        self.deliver_base(index);
        self.trim_base_history(index);
        !self.stripes[&index].waiters.is_empty()
    }

    fn deliver_base(&mut self, index: u32) {
        let stripe = self.get_or_create_stripe(index);
        let has_image = stripe.has_image_rows();
        stripe.last_use = Some(Instant::now());
        let waiters = (stripe.waiters).extract_if(.., |waiter| {
            has_image || waiter.excluded_image == stripe.image_id
        });
        for waiter in Vec::from_iter(waiters) {
            let lsn = waiter.lsn;
            waiter.deliver_segments(|| {
                let mut segments = Vec::new();
                self.add_base_snapshots(index, lsn, &|_| true, &mut segments);
                segments
            });
        }
    }

    /// Returns false if `load` is no longer the stripe's running load.
    fn end_load(&mut self, load: &StripeLoad) -> bool {
        let stripe = self.stripes.get_mut(&load.stripe.index);
        stripe.is_some_and(|stripe| stripe.load_id.take_if(|id| *id == load.id).is_some())
    }

    /// The result is readable from the stripe's `tail_start_lsn` on, until `trim_base_history`.
    pub(super) fn install_base(
        &mut self,
        loaded: LoadedStripe,
        outcomes: &RecentOutcomes,
        applied_lsn: Lsn,
    ) {
        let (load, mut changes) = (loaded.load, loaded.open_changes);
        resolve_changes(&mut changes, outcomes, loaded.resolved_lsn, applied_lsn);
        let index = load.stripe.index;
        let first_block = index * self.blocks_per_stripe;
        self.close_base(index);
        self.base_segments.extend(loaded.segments);
        let stripe = self.get_or_create_stripe(index);
        assert_eq!(stripe.tail_start_lsn, load.end_lsn);
        changes.extend(stripe.deletions.iter().filter_map(|deletion| {
            Some(OpenChange {
                row_id: loaded.base.find_row(deletion.get_address(first_block))?,
                commit_lsn: deletion.commit_lsn,
                xid: deletion.xid,
                is_insert: false,
            })
        }));
        stripe.base = Base::Indexed(loaded.base);
        stripe.image_id = load.image.as_ref().map(ImageId::new);

        changes.sort_by_key(|change| (change.commit_lsn, !change.is_insert));
        let mut changes = changes.into_iter().peekable();
        for truncation in Vec::from_iter(self.list_truncations(index, load.end_lsn)) {
            while let Some(change) = changes.next_if(|change| change.commit_lsn.0 < truncation.lsn)
            {
                self.apply_open_change(change);
            }
            self.truncate_base(index, truncation);
            let is_kept =
                |change: &OpenChange| !self.is_truncated(index, change.row_id, truncation);
            changes = Vec::from_iter(changes.filter(is_kept))
                .into_iter()
                .peekable();
        }
        changes.for_each(|change| self.apply_open_change(change));
    }

    fn is_truncated(&self, index: u32, row_id: RowId, truncation: Truncation) -> bool {
        let ((id, row), base) = (row_id.split(), self.stripes[&index].get_indexed_base());
        (base.and_then(|base| base.list_segments().find(|segment| segment.id == id)))
            .and_then(|segment| segment.addresses.find_first_row(truncation.block_count))
            .is_some_and(|first_row| first_row <= row)
    }

    fn apply_open_change(&mut self, change: OpenChange) {
        let (id, row) = change.row_id.split();
        if let Some((lsn, segment)) =
            (change.commit_lsn.get_lsn()).zip(self.base_segments.get_mut(&id))
        {
            (segment.visibility).set_rows(RowWord::from_row(row), change.is_insert, lsn);
        } else if change.commit_lsn == CommitLsn::PENDING {
            let changes = self.pending.entry(change.xid).or_default();
            match change.is_insert {
                true => changes.inserts.insert(change.row_id),
                false => changes.deletes.insert(change.row_id),
            }
        }
    }

    pub(super) fn trim_base_history(&mut self, index: u32) {
        let base = self.stripes[&index].get_indexed_base();
        for segment in base.into_iter().flat_map(|base| base.list_segments()) {
            if let Some(segment) = self.base_segments.get_mut(&segment.id) {
                segment.visibility.trim_history(self.floor);
            }
        }
    }

    /// Frees the base of the stripe at `index`. The next scan that needs it opens it again.
    pub fn close_base(&mut self, index: u32) {
        let base = (self.stripes.get_mut(&index)).map(|stripe| std::mem::take(&mut stripe.base));
        if let Some(Base::Indexed(base)) = base {
            for segment in base.list_segments() {
                self.base_segments.remove(&segment.id);
                for changes in self.pending.values_mut() {
                    changes.inserts.take_segment(segment.id);
                    changes.deletes.take_segment(segment.id);
                }
            }
        }
    }

    /// Like `close_base`, but also abandons a running load. Scans that wait start again.
    pub(super) fn discard_base(&mut self, index: u32) {
        self.close_base(index);
        let stripe = self.get_or_create_stripe(index);
        stripe.load_id = None;
        stripe.waiters.clear();
    }
}

/// Applies the outcomes above `resolved_lsn` to the `changes` that were pending there.
fn resolve_changes(
    changes: &mut [OpenChange],
    outcomes: &RecentOutcomes,
    resolved_lsn: Lsn,
    applied_lsn: Lsn,
) {
    let is_pending = |change: &OpenChange| change.commit_lsn == CommitLsn::PENDING;
    let writes = changes.iter().filter(|change| is_pending(change));
    let mut sweep = OutcomeSweep::new(writes.map(|change| (resolved_lsn, change.xid)));
    outcomes.apply_range(&mut sweep, resolved_lsn, applied_lsn);
    let changes = changes.iter_mut().filter(|change| is_pending(change));
    for (change, commit_lsn) in changes.zip(sweep.into_commit_lsns()) {
        change.commit_lsn = commit_lsn;
    }
}
