//! Lists the segments of a table at one LSN, and the stripes that must be opened for that.

use std::cell::Cell;
use std::sync::{Arc, Weak};
use std::time::Instant;

use lakeshared_lake::{ImageEntry, WordBounds};
use lakeshared_plan::ScanError;
use lakeshared_types::{Lsn, TableDescriptor};
use parking_lot::Mutex;

use super::files::{FileError, ImageId, StripeDirectory, TableFiles};
use super::segment::{Origin, ScanPosition, SealedRows, Segment};
use super::stripe::{Base, IndexedBase, SegmentRun, Stripe};
use super::{SegmentSnapshot, Table};

/// Bounds the time for which one snapshot holds the table. Loads open the other images.
const MAX_IMMEDIATE_OPEN_COUNT: usize = 64;

/// Excludes rows by their statistics. A false result must be certain.
pub trait RowFilter: Sync {
    /// Applies only to the stripe's base.
    fn may_match_stripe(&self, _index: u32) -> bool {
        true
    }

    fn may_match_image(&self, image: &ImageEntry, descriptor: &TableDescriptor) -> bool;

    /// `bounds` are those of rows in log files. They lack the address column.
    fn may_match_bounds(&self, _bounds: &WordBounds) -> bool {
        true
    }

    fn may_match_segment(&self, rows: &SealedRows) -> bool;
}

pub trait ImageOpener {
    /// Returns the segments of `image`, unless that needs I/O.
    fn open_segments(
        &self,
        image: &ImageEntry,
        descriptor: &Arc<TableDescriptor>,
    ) -> Option<Vec<Arc<SealedRows>>>;
}

struct LimitedOpener<'a> {
    opener: &'a dyn ImageOpener,
    remaining_count: Cell<usize>,
}

impl ImageOpener for LimitedOpener<'_> {
    fn open_segments(
        &self,
        image: &ImageEntry,
        descriptor: &Arc<TableDescriptor>,
    ) -> Option<Vec<Arc<SealedRows>>> {
        self.remaining_count
            .set(self.remaining_count.get().checked_sub(1)?);
        self.opener.open_segments(image, descriptor)
    }
}

/// What the loads of stripes have given to one scan.
#[derive(Default)]
pub(super) struct Delivery {
    segments: Vec<SegmentSnapshot>,
    stripe_count: usize,
    error: Option<ScanError>,
}

/// A scan that waits for a stripe's base. It gets its rows as the base is installed, so neither
/// eviction nor a rising floor can make it wait again.
pub struct Waiter {
    pub(super) lsn: Lsn,
    /// The image that its filter has excluded. A load can start from a newer one.
    pub(super) excluded_image: Option<ImageId>,
    delivery: Weak<Mutex<Delivery>>,
}

impl Waiter {
    pub(super) fn deliver_segments(self, list_segments: impl FnOnce() -> Vec<SegmentSnapshot>) {
        if let Some(delivery) = self.delivery.upgrade() {
            let mut delivery = delivery.lock();
            delivery.segments.extend(list_segments());
            delivery.stripe_count += 1;
        }
    }

    pub(super) fn deliver_error(self, error: &ScanError) {
        if let Some(delivery) = self.delivery.upgrade() {
            delivery.lock().error = Some(error.clone());
        }
    }
}

/// One scan's part of a table.
#[derive(Default)]
pub struct TableSnapshot {
    segments: Vec<SegmentSnapshot>,
    /// The stripes whose bases the caller must have loaded.
    pub missing_indexes: Vec<u32>,
    delivery: Arc<Mutex<Delivery>>,
    pub stripe_count: u64,
    /// The stripes whose image the filter excludes.
    pub pruned_stripe_count: u64,
}

impl TableSnapshot {
    /// Returns the number of stripes that are still missing, or `None` if one will not arrive, so
    /// that the snapshot must be taken again. The caller must hold the table's lock.
    pub fn count_missing_stripes(&self) -> Result<Option<usize>, ScanError> {
        let mut delivery = self.delivery.lock();
        let missing_count = self.missing_indexes.len() - delivery.stripe_count;
        let has_all_waiters = Arc::weak_count(&self.delivery) == missing_count;
        (delivery.error.take()).map_or(Ok(has_all_waiters.then_some(missing_count)), Err)
    }

    /// Returns the segments in scan order. No stripe may be missing.
    pub fn into_segments(mut self, filter: &dyn RowFilter) -> Vec<SegmentSnapshot> {
        let mut delivery = self.delivery.lock();
        assert_eq!(delivery.stripe_count, self.missing_indexes.len());
        let segments = delivery.segments.drain(..);
        (self.segments).extend(segments.filter(|segment| filter.may_match_segment(&segment.rows)));
        self.segments.sort_by_key(|segment| segment.position);
        self.segments
    }
}

/// What a scan needs of a stripe's base.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// No row of it can match.
    Pruned,
    Open,
    Missing {
        excluded_image: Option<ImageId>,
    },
}

impl Table {
    /// Returns the rows that are visible at `lsn` in the segments that pass `filter`. The caller
    /// must have applied the log through `lsn` and through the covered LSN of `directory`.
    pub fn take_snapshot(
        &mut self,
        lsn: Lsn,
        directory: &StripeDirectory,
        filter: &dyn RowFilter,
        opener: &dyn ImageOpener,
    ) -> Result<TableSnapshot, FileError> {
        let floor = self.floor;
        assert!(lsn >= floor, "snapshot at {lsn} is below the floor {floor}");
        let (files, now) = (self.get_files(directory), Instant::now());
        let accesses = self.list_accesses(files, filter)?;
        self.last_use = Some(now);
        let open_segment = self.open_segment.map(|id| &self.segments[&id]);
        if open_segment.is_some_and(|segment| segment.visibility.get_visible_rows(lsn).1 > 0) {
            self.seal_open_segment();
        }
        let mut snapshot = TableSnapshot::default();
        let is_needed = |rows: &SealedRows| filter.may_match_segment(rows);
        let opener = &LimitedOpener {
            opener,
            remaining_count: Cell::new(MAX_IMMEDIATE_OPEN_COUNT),
        };
        for (index, access) in accesses {
            let is_read = match access {
                Access::Pruned => false,
                Access::Missing { excluded_image }
                    if !self.open_without_io(index, files, opener) =>
                {
                    let delivery = Arc::downgrade(&snapshot.delivery);
                    self.get_or_create_stripe(index).waiters.push(Waiter {
                        lsn,
                        excluded_image,
                        delivery,
                    });
                    snapshot.missing_indexes.push(index);
                    excluded_image.is_none()
                }
                Access::Missing { .. } | Access::Open => {
                    let segments = &mut snapshot.segments;
                    let first_index = segments.len();
                    self.add_base_snapshots(index, lsn, &is_needed, segments);
                    let stripe = self.get_or_create_stripe(index);
                    let first = segments.get(first_index);
                    // A closed base would be pruned at no cost, unless it has logged rows.
                    if first.is_some() || stripe.has_logged_rows() {
                        stripe.last_use = Some(now);
                    }
                    stripe.image_id.is_none()
                        || first.is_some_and(|first| first.position.origin == Origin::Image)
                }
            };
            snapshot.stripe_count += 1;
            snapshot.pruned_stripe_count += u64::from(!is_read);
        }
        let tail = self.segments.values();
        (snapshot.segments)
            .extend(tail.filter_map(|segment| segment.take_snapshot(lsn, &is_needed)));
        Ok(snapshot)
    }

    /// Returns each stripe that has files or an entry.
    pub(super) fn list_accesses(
        &self,
        files: TableFiles<'_>,
        filter: &dyn RowFilter,
    ) -> Result<Vec<(u32, Access)>, FileError> {
        if files.manifest.covered_lsn < self.min_covered_lsn {
            return Err(FileError::AwaitingImage);
        } else if self.floor < files.manifest.gc.history_floor {
            // The manifest forgets a stripe that was empty at its history floor.
            return Err(FileError::Outdated);
        }
        let stored_indexes = files.stripes.iter().map(|stripe| stripe.index);
        let mut indexes = Vec::from_iter(stored_indexes.chain(self.stripes.keys().copied()));
        indexes.sort();
        indexes.dedup();
        indexes.retain(|&index| filter.may_match_stripe(index));
        let find_access = |index| Ok((index, self.find_access(index, files, filter)?));
        indexes.into_iter().map(find_access).collect()
    }

    fn find_access(
        &self,
        index: u32,
        files: TableFiles<'_>,
        filter: &dyn RowFilter,
    ) -> Result<Access, FileError> {
        let stripe = self.stripes.get(&index);
        if stripe.is_some_and(Stripe::is_open) {
            return Ok(Access::Open);
        }
        let sources = self.find_base_sources(index, files)?;
        let needs_image =
            (sources.image).is_some_and(|image| filter.may_match_image(image, &self.descriptor));
        let has_logged_rows = stripe.is_some_and(|stripe| {
            stripe.get_indexed_base().is_some()
                && stripe.image_id == sources.image.map(ImageId::new)
        });
        let needs_logged_rows = || {
            sources.needs_wal
                || (sources
                    .log_start_lsn
                    .and_then(|lsn| files.find_logged_bounds(index, lsn)))
                .is_some_and(|bounds| filter.may_match_bounds(&bounds))
        };
        let has_files = sources.image.is_some() || sources.needs_load;
        Ok(match needs_image {
            false if has_logged_rows => Access::Open,
            false if has_files && !needs_logged_rows() => Access::Pruned,
            _ => Access::Missing {
                excluded_image: (sources.image.filter(|_| !needs_image)).map(ImageId::new),
            },
        })
    }

    /// Opens a base that is empty, or that is exactly the rows of its image.
    pub(super) fn open_without_io(
        &mut self,
        index: u32,
        files: TableFiles<'_>,
        opener: &dyn ImageOpener,
    ) -> bool {
        let sources = self.find_base_sources(index, files).ok();
        let Some(sources) = sources.filter(|sources| !sources.needs_load) else {
            return false;
        };
        let base = match sources.image {
            None => Base::Indexed(IndexedBase {
                image_rows: Some(SegmentRun::default()),
                ..IndexedBase::default()
            }),
            Some(image) => {
                let Some(segments) = opener.open_segments(image, &self.descriptor) else {
                    return false;
                };
                let create_snapshot = |(rows, position): (Arc<SealedRows>, _)| SegmentSnapshot {
                    position: ScanPosition::in_base(Origin::Image, index, position),
                    visible_rows: None,
                    visible_count: rows.row_count,
                    rows,
                };
                Base::Unindexed(segments.into_iter().zip(0..).map(create_snapshot).collect())
            }
        };
        self.close_base(index);
        let stripe = self.get_or_create_stripe(index);
        (stripe.base, stripe.image_id) = (base, sources.image.map(ImageId::new));
        true
    }

    /// Appends the base's image segments to `segments`, and then its other ones.
    pub(super) fn add_base_snapshots(
        &self,
        index: u32,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
        segments: &mut Vec<SegmentSnapshot>,
    ) {
        match &self.stripes[&index].base {
            Base::Closed => unreachable!("stripe {index} is read while it is closed"),
            Base::Unindexed(snapshots) => {
                let snapshots = snapshots.iter();
                segments.extend((snapshots.filter(|snapshot| is_needed(&snapshot.rows))).cloned());
            }
            Base::Indexed(base) => segments.extend(base.list_segments().filter_map(|segment| {
                self.base_segments[&segment.id].take_snapshot(lsn, is_needed)
            })),
        }
    }
}

impl Segment {
    /// Returns `None` for an open segment, and for one without a visible row.
    fn take_snapshot(
        &self,
        lsn: Lsn,
        is_needed: &dyn Fn(&SealedRows) -> bool,
    ) -> Option<SegmentSnapshot> {
        let rows = self.get_sealed_rows().filter(|rows| is_needed(rows))?;
        let (visible_rows, visible_count) = self.visibility.get_visible_rows(lsn);
        (visible_count > 0).then(|| SegmentSnapshot {
            position: self.position,
            rows: rows.clone(),
            visible_rows: (visible_count < rows.row_count).then_some(visible_rows),
            visible_count,
        })
    }
}
