//! Measures a table, and finds the parts that hold given columns.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use lakeshared_columnar::MAX_SEGMENT_ROW_COUNT;

use super::Table;
use super::files::{ImageId, StripeDirectory};
use super::segment::{Origin, SealedRows, Segment};
use super::stripe::{Base, Stripe};
use crate::store::ColumnGroup;

/// A table can keep one deleted version for this many visible rows.
const OLD_VERSION_DIVISOR: usize = 4;

/// The counts leave out the closed bases.
#[derive(Default)]
pub struct TableSize {
    pub visible_image_row_count: usize,
    pub visible_tail_row_count: usize,
    pub stored_row_count: usize,
    pub column_bytes: usize,
    /// The memory that evicting columns cannot free.
    pub overhead_bytes: usize,
}

impl TableSize {
    fn add_rows(&mut self, origin: Origin, visible_count: usize, row_count: usize) {
        *match origin {
            Origin::Image => &mut self.visible_image_row_count,
            Origin::Tail => &mut self.visible_tail_row_count,
        } += visible_count;
        self.stored_row_count += row_count;
    }
}

/// A base that can be closed.
pub struct OpenBase {
    pub index: u32,
    pub last_use: Option<Instant>,
    /// Whether it has columns that only memory or a local file can hold.
    pub has_logged_rows: bool,
}

impl Table {
    pub fn measure_size(&self) -> TableSize {
        let mut size = TableSize::default();
        size.overhead_bytes += self.index.get_byte_size();
        for changes in self.pending.values() {
            size.overhead_bytes +=
                changes.inserts.get_byte_size() + changes.deletes.get_byte_size();
        }
        let measure_segment = |size: &mut TableSize, segment: &Segment| {
            let visibility = &segment.visibility;
            let (visible_count, row_count) =
                (visibility.count_visible_rows(), visibility.count_rows());
            size.add_rows(segment.position.origin, visible_count, row_count);
            let rows = segment.get_sealed_rows();
            size.column_bytes += rows.map_or(0, |rows| rows.columns.get_resident_bytes());
            segment.get_overhead_bytes()
        };
        for segment in self.segments.values() {
            size.overhead_bytes += measure_segment(&mut size, segment);
        }
        for segment in self.base_segments.values() {
            size.overhead_bytes += measure_segment(&mut size, segment);
        }
        for stripe in self.stripes.values() {
            size.overhead_bytes += stripe.get_tail_bytes();
            match &stripe.base {
                Base::Closed => {}
                Base::Unindexed(snapshots) => {
                    for snapshot in snapshots {
                        let rows = &snapshot.rows;
                        size.add_rows(Origin::Image, rows.row_count, rows.row_count);
                        size.column_bytes += rows.columns.get_resident_bytes();
                        size.overhead_bytes += rows.get_overhead_bytes();
                    }
                }
                Base::Indexed(base) => {
                    let maps = base.list_segments().map(|segment| &segment.addresses);
                    size.overhead_bytes += maps.map(|map| map.get_byte_size()).sum::<usize>();
                }
            }
        }
        size
    }

    /// Tells whether the versions that were deleted above the floor slow scans down noticeably.
    pub fn has_many_old_versions(&self) -> bool {
        let (mut visible_count, mut readable_count) = (0, 0);
        for segment in self.segments.values().chain(self.base_segments.values()) {
            visible_count += segment.visibility.count_visible_rows();
            readable_count += segment.visibility.count_readable_rows();
        }
        readable_count - visible_count
            > MAX_SEGMENT_ROW_COUNT.max(visible_count / OLD_VERSION_DIVISOR)
    }

    /// Adds what `views` hold beyond the table's own segments to `size`.
    pub fn measure_views<'a>(&self, views: impl Iterator<Item = &'a Table>, size: &mut TableSize) {
        let mut counted_rows = None;
        for view in views {
            let counted_rows: &mut HashSet<_> =
                counted_rows.get_or_insert_with(|| self.list_rows().map(Arc::as_ptr).collect());
            size.overhead_bytes += view.measure_size().overhead_bytes;
            for rows in (view.list_rows()).filter(|rows| counted_rows.insert(Arc::as_ptr(rows))) {
                size.stored_row_count += rows.row_count;
                size.column_bytes += rows.columns.get_resident_bytes();
            }
        }
    }

    /// Tells whether a scan can read every row without opening a stripe.
    pub fn is_open(&self, directory: &StripeDirectory) -> bool {
        let files = self.get_files(directory);
        files.stripes.iter().all(|stored| {
            self.stripes.get(&stored.index).is_some_and(Stripe::is_open)
                || (self.find_base_sources(stored.index, files))
                    .is_ok_and(|sources| sources.image.is_none() && !sources.needs_load)
        })
    }

    /// Tells whether the table has no stripe, row or change in memory.
    pub fn is_unloaded(&self) -> bool {
        self.stripes.is_empty()
            && self.segments.is_empty()
            && self.pending.is_empty()
            && self.truncations.is_empty()
    }

    pub fn is_loading(&self) -> bool {
        self.stripes.values().any(Stripe::is_busy)
    }

    pub fn list_open_bases(&self) -> impl Iterator<Item = OpenBase> {
        let stripes = self.stripes.iter();
        (stripes.filter(|(_, stripe)| !matches!(stripe.base, Base::Closed))).map(
            |(&index, stripe)| OpenBase {
                index,
                last_use: stripe.last_use,
                has_logged_rows: stripe.has_logged_rows(),
            },
        )
    }

    /// Returns the sealed segments of the tail and of the open bases.
    pub fn list_rows(&self) -> impl Iterator<Item = &Arc<SealedRows>> {
        let base_rows = (self.stripes.keys()).flat_map(|&index| self.list_base_rows(index));
        base_rows.chain(self.segments.values().filter_map(Segment::get_sealed_rows))
    }

    pub fn list_column_groups(&self) -> Vec<Arc<ColumnGroup>> {
        self.list_rows().map(|rows| rows.columns.clone()).collect()
    }

    /// Returns the index and the segments of the base of each open stripe.
    pub fn list_open_stripes(&self) -> Vec<(u32, Vec<Arc<SealedRows>>)> {
        (self.stripes.iter().filter(|(_, stripe)| stripe.is_open()))
            .map(|(&index, _)| (index, self.list_base_rows(index).cloned().collect()))
            .collect()
    }

    pub(super) fn list_base_rows(&self, index: u32) -> impl Iterator<Item = &Arc<SealedRows>> {
        let stripe = &self.stripes[&index];
        let snapshots = match &stripe.base {
            Base::Unindexed(snapshots) => &snapshots[..],
            _ => &[],
        };
        let segments =
            (stripe.get_indexed_base().into_iter()).flat_map(|base| base.list_segments());
        (segments.filter_map(|segment| self.base_segments[&segment.id].get_sealed_rows()))
            .chain(snapshots.iter().map(|snapshot| &snapshot.rows))
    }

    pub fn has_damaged_tail(&self) -> bool {
        let mut rows = self.segments.values().filter_map(Segment::get_sealed_rows);
        rows.any(|rows| rows.columns.has_lost_column())
    }

    /// Closes each base that has lost a column, or whose image is not in `directory`.
    pub fn close_damaged_bases(&mut self, directory: &StripeDirectory) {
        let files = self.get_files(directory);
        let is_damaged = |&index: &u32| {
            let stripe = &self.stripes[&index];
            let image = files.find_image(index, stripe.tail_start_lsn);
            stripe.image_id != image.map(ImageId::new)
                || (self.list_base_rows(index)).any(|rows| rows.columns.has_lost_column())
        };
        let indexes = self.list_open_bases().map(|base| base.index);
        let indexes = Vec::from_iter(indexes.filter(is_damaged));
        indexes.iter().for_each(|&index| self.close_base(index));
    }
}
