//! Gives the engine the added or the removed rows of some shards.

use std::cell::Cell;
use std::sync::Arc;

use lakeshared_engine::{Morsel, TableSource};
use lakeshared_plan::{ChangeSelection, ChangeSide, Expression, ScanError, TableScan};
use lakeshared_types::Lsn;

use crate::shard::{Shard, WaitLimit};

/// Answers the scans of changes, and passes all others to `snapshot`.
pub struct ChangeSource<'a> {
    snapshot: &'a dyn TableSource,
    shards: &'a [Arc<Shard>],
    lsn: Lsn,
    wait_limit: WaitLimit<'a>,
    change_count: Cell<usize>,
}

impl TableSource for ChangeSource<'_> {
    fn get_morsels(
        &self,
        scan: &TableScan,
        predicates: &[Expression],
    ) -> Result<Vec<Morsel>, ScanError> {
        match scan.changes {
            Some(selection) => self.read_changes(scan, selection),
            None => self.snapshot.get_morsels(scan, predicates),
        }
    }

    fn prefetch_scans(&self, scans: &[(&TableScan, &[Expression])]) {
        if scans.iter().all(|(scan, _)| scan.changes.is_none()) {
            self.snapshot.prefetch_scans(scans);
        }
    }
}

impl<'a> ChangeSource<'a> {
    pub fn new(
        snapshot: &'a dyn TableSource,
        shards: &'a [Arc<Shard>],
        lsn: Lsn,
        wait_limit: WaitLimit<'a>,
    ) -> ChangeSource<'a> {
        ChangeSource {
            snapshot,
            shards,
            lsn,
            wait_limit,
            change_count: Cell::new(0),
        }
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.get() as u64
    }

    fn read_changes(
        &self,
        scan: &TableScan,
        selection: ChangeSelection,
    ) -> Result<Vec<Morsel>, ScanError> {
        let lsn = self.lsn;
        let refuse = |reason: &str| ScanError::Refused(reason.to_owned());
        let (after_lsn, max_lsn) = (selection.base_lsn.min(lsn), selection.base_lsn.max(lsn));
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        // Every shard gets the request, so that all of them have the changes next time.
        let read_shard = |shard: &Arc<Shard>| {
            shard.wait_for_lsn(max_lsn, self.wait_limit).ok()?;
            shard.read_changes(scan, after_lsn, max_lsn)
        };
        for sides in Vec::from_iter(self.shards.iter().map(read_shard)) {
            let [inserted, deleted] =
                sides.ok_or_else(|| refuse("the changes since the state are not retained"))?;
            added.extend(inserted);
            removed.extend(deleted);
        }
        if lsn < selection.base_lsn {
            std::mem::swap(&mut added, &mut removed);
        }
        // Vacuum can have removed the values before `lsn`.
        if removed.iter().any(Morsel::may_have_external_datums) {
            return Err(refuse("a removed row has a TOAST value"));
        }
        let mut morsels = if selection.side == ChangeSide::Added {
            added
        } else {
            removed
        };
        let count_rows = |morsel: &Morsel| {
            morsel
                .visibility
                .as_ref()
                .map_or(morsel.row_count, |rows| rows.count_ones())
        };
        let row_count: usize = morsels.iter().map(count_rows).sum();
        if row_count > selection.max_row_count {
            return Err(refuse("a scan is cheaper than the changes since the state"));
        }
        crate::toast::locate_toast_pointers(&mut morsels, scan.toast, lsn);
        self.change_count.update(|count| count + row_count);
        Ok(morsels)
    }
}
