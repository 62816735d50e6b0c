//! The rows that became visible or invisible between two LSNs.

use std::sync::Arc;

use lakeshared_types::Lsn;

use super::Table;
use super::files::StripeDirectory;
use super::segment::SealedRows;
use super::snapshot::{Access, RowFilter};

pub struct SegmentChanges {
    pub rows: Arc<SealedRows>,
    /// The inserted and the deleted rows, each with its commit LSN. A row can be in both lists.
    pub changed_rows: [Vec<(u32, Lsn)>; 2],
}

pub enum MissingChanges {
    /// They are below the floor.
    Lost,
    /// They exceed `max_row_count`.
    TooMany,
    /// A closed base can have changed.
    InClosedStripe,
}

impl Table {
    /// Returns the changes that committed above `after_lsn`, up to and including `max_lsn`, in the
    /// segments that pass `filter`.
    pub fn list_changes(
        &mut self,
        after_lsn: Lsn,
        max_lsn: Lsn,
        mut max_row_count: usize,
        directory: &StripeDirectory,
        filter: &dyn RowFilter,
    ) -> Result<Vec<SegmentChanges>, MissingChanges> {
        if after_lsn < self.floor {
            return Err(MissingChanges::Lost);
        }
        let files = self.get_files(directory);
        for (index, access) in self
            .list_accesses(files, filter)
            .map_err(|_| MissingChanges::Lost)?
        {
            if matches!(access, Access::Missing { .. })
                && !self
                    .find_base_sources(index, files)
                    .is_ok_and(|sources| !sources.needs_load)
            {
                return Err(MissingChanges::InClosedStripe);
            }
        }
        let open_segment = self.open_segment.map(|id| &self.segments[&id]);
        if open_segment.is_some_and(|segment| segment.visibility.has_changed_after(after_lsn)) {
            self.seal_open_segment();
        }
        let mut changes = Vec::new();
        for segment in self.segments.values().chain(self.base_segments.values()) {
            let changed_rows = segment.visibility.list_changes(after_lsn, max_lsn);
            let row_count = changed_rows.iter().map(Vec::len).sum();
            max_row_count = max_row_count
                .checked_sub(row_count)
                .ok_or(MissingChanges::TooMany)?;
            let rows = (segment.get_sealed_rows())
                .filter(|rows| row_count > 0 && filter.may_match_segment(rows));
            changes.extend(
                rows.cloned()
                    .map(|rows| SegmentChanges { rows, changed_rows }),
            );
        }
        Ok(changes)
    }
}
