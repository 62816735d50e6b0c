//! The rows that became visible or invisible between two LSNs.

use std::sync::Arc;

use lakeshared_types::Lsn;

use super::Table;
use super::files::StripeDirectory;
use super::segment::SealedRows;
use super::snapshot::{Access, RowFilter};

/// A row can be in both lists.
#[cfg_attr(not(test), expect(dead_code, reason = "see `Shard::list_changes`"))]
pub struct SegmentChanges {
    pub rows: Arc<SealedRows>,
    pub inserted_rows: Vec<u32>,
    pub deleted_rows: Vec<u32>,
}

impl Table {
    /// Returns the changes that committed above `after_lsn`, up to and including `max_lsn`, in the
    /// segments that pass `filter`. Returns `None` if `after_lsn` is below the floor, or if a
    /// closed base can have changed.
    pub fn list_changes(
        &mut self,
        after_lsn: Lsn,
        max_lsn: Lsn,
        directory: &StripeDirectory,
        filter: &dyn RowFilter,
    ) -> Option<Vec<SegmentChanges>> {
        if after_lsn < self.floor {
            return None;
        }
        let files = self.get_files(directory);
        for (index, access) in self.list_accesses(files, filter).ok()? {
            if matches!(access, Access::Missing { .. })
                && self.find_base_sources(index, files).ok()?.needs_load
            {
                return None;
            }
        }
        let open_segment = self.open_segment.map(|id| &self.segments[&id]);
        if open_segment.is_some_and(|segment| segment.visibility.has_changed_after(after_lsn)) {
            self.seal_open_segment();
        }
        let segments = self.segments.values().chain(self.base_segments.values());
        let changes = segments.filter_map(|segment| {
            let (inserted_rows, deleted_rows) = segment.visibility.list_changes(after_lsn, max_lsn);
            let has_changes = !inserted_rows.is_empty() || !deleted_rows.is_empty();
            Some(SegmentChanges {
                rows: segment
                    .get_sealed_rows()
                    .filter(|rows| has_changes && filter.may_match_segment(rows))?
                    .clone(),
                inserted_rows,
                deleted_rows,
            })
        });
        Some(changes.collect())
    }
}
