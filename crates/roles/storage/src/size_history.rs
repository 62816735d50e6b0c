//! Earlier sizes of forks, as an undo log relative to the current system state.

use std::collections::VecDeque;

use foldhash::HashMap;
use lakeshared_types::{BlockNumber, ForkId, Lsn};
use serde::{Deserialize, Serialize};

/// The record at `lsn` changed the size of `fork`. `None` means that the fork did not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SizeChange {
    pub(crate) fork: ForkId,
    pub(crate) lsn: Lsn,
    pub(crate) old_size: Option<BlockNumber>,
}

#[derive(Default)]
pub(crate) struct SizeHistory {
    /// Each queue is in LSN order.
    changes: HashMap<ForkId, VecDeque<(Lsn, Option<BlockNumber>)>>,
}

impl SizeHistory {
    pub(crate) fn add_change(&mut self, change: SizeChange) {
        let changes = self.changes.entry(change.fork).or_default();
        changes.push_back((change.lsn, change.old_size));
    }

    /// Returns the size at `lsn`, or `None` if it has not changed since.
    pub(crate) fn find_size(&self, fork: ForkId, lsn: Lsn) -> Option<Option<BlockNumber>> {
        let changes = self.changes.get(&fork)?;
        let position = changes.partition_point(|&(change_lsn, _)| change_lsn <= lsn);
        changes.get(position).map(|&(_, old_size)| old_size)
    }

    pub(crate) fn remove_changes_through(&mut self, horizon: Lsn) {
        self.changes.retain(|_, changes| {
            changes.drain(..changes.partition_point(|&(lsn, _)| lsn <= horizon));
            !changes.is_empty()
        });
    }
}
