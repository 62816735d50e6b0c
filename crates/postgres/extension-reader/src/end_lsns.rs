//! The LSN at which each transaction ended, which gives a snapshot at any LSN.
//!
//! **Invariant:** for every L from the history floor through the replay LSN, an assigned XID was
//! running at L exactly when its entry exceeds L. So an entry that is at most the floor can be zero.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, SeqCst};

use lakeshared_extension_ffi::shared_memory::share_value;
use lakeshared_types::{FullXid, Lsn, Xid};

use crate::sparse_array::SparseArray;

/// Views and running transactions can extend the table to this many XIDs, which 32 bits can still order.
const MAX_ENTRY_COUNT: u64 = (1 << 31) - (1 << 20);

pub(crate) struct EndLsnTable {
    entries: SparseArray,
    /// The full XID below which the entries do not matter.
    first_xid: &'static AtomicU64,
}

impl EndLsnTable {
    pub(crate) fn create(directory: &Path) -> io::Result<EndLsnTable> {
        Ok(EndLsnTable {
            entries: SparseArray::create(directory)?,
            first_xid: share_value(AtomicU64::new(u64::MAX))?,
        })
    }

    /// Must be called for each XID below the first one that gets an entry.
    pub(crate) fn lower_first_xid(&self, xid: FullXid) {
        self.first_xid.fetch_min(xid.0, SeqCst);
    }

    pub(crate) fn set_running(&self, xid: Xid) -> io::Result<()> {
        self.set_end_lsn(xid, Lsn::MAX)
    }

    pub(crate) fn set_end_lsn(&self, xid: Xid, lsn: Lsn) -> io::Result<()> {
        self.entries.store_word(xid.0.into(), lsn.0)
    }

    pub(crate) fn is_running_at(&self, xid: Xid, lsn: Lsn) -> bool {
        let first_xid = FullXid(self.first_xid.load(Acquire)).to_xid();
        xid.is_normal() && !xid.precedes(first_xid) && self.entries.load_word(xid.0.into()) > lsn.0
    }

    pub(crate) fn can_compare_xid(&self, xid: FullXid) -> bool {
        xid.0.saturating_sub(self.first_xid.load(SeqCst)) < MAX_ENTRY_COUNT
    }

    /// Returns the lowest floor that lets the table forget each transaction that has ended and is
    /// more than `max_age` XIDs below `next_xid`.
    pub(crate) fn compute_min_floor(&self, next_xid: FullXid, max_age: u64) -> Lsn {
        let old_xids = self.first_xid.load(SeqCst)..next_xid.0.saturating_sub(max_age);
        let end_lsns = old_xids.map(|xid| Lsn(self.entries.load_word(xid)));
        (end_lsns.take_while(|&lsn| lsn != Lsn::MAX)).fold(Lsn::INVALID, Lsn::max)
    }

    /// Forgets the oldest transactions that ended at or below `floor`. Every XID below `next_xid`
    /// must have its entry.
    pub(crate) fn trim_entries(&self, floor: Lsn, next_xid: FullXid) {
        let old_first_xid = self.first_xid.load(SeqCst);
        let is_needed = |&xid: &u64| self.entries.load_word(xid) > floor.0;
        let first_xid = ((old_first_xid..next_xid.0).find(is_needed)).unwrap_or(next_xid.0);
        self.first_xid.store(first_xid, SeqCst);
        self.entries.discard_words(old_first_xid..first_xid);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_HISTORY_XID_COUNT: u64 = 1 << 30;

    #[test]
    fn trimming_across_wraparound_preserves_answers_from_the_floor_on() {
        let table = EndLsnTable::create(&std::env::temp_dir()).unwrap();
        let xids = (1 << 32) - 200_000..(1 << 32) + 200_000_u64;
        let running_xid = xids.end - 70_000;
        let get_end_lsn = |xid: u64| match xid == running_xid {
            true => Lsn::MAX,
            false => Lsn(xid - xids.start + xid % 7 * 1000),
        };
        table.lower_first_xid(FullXid(xids.start));
        for xid in xids.clone() {
            table
                .set_end_lsn(FullXid(xid).to_xid(), get_end_lsn(xid))
                .unwrap();
        }
        for floor in [0, 150_000, 200_001, 300_000, 900_000] {
            table.trim_entries(Lsn(floor), FullXid(xids.end));
            for (full_xid, lsn) in xids.clone().zip([floor, floor + 5000].into_iter().cycle()) {
                let xid = FullXid(full_xid).to_xid();
                let expected = xid.is_normal() && get_end_lsn(full_xid) > Lsn(lsn);
                assert_eq!(table.is_running_at(xid, Lsn(lsn)), expected, "{full_xid}");
            }
        }
        assert_eq!(table.first_xid.load(SeqCst), running_xid);
    }

    #[test]
    fn history_is_limited_to_comparable_xids() {
        let table = EndLsnTable::create(&std::env::temp_dir()).unwrap();
        table.lower_first_xid(FullXid(10));
        for (xid, lsn) in (10..).zip([Lsn(300), Lsn(200), Lsn(400), Lsn::MAX, Lsn(500)]) {
            table.set_end_lsn(Xid(xid), lsn).unwrap();
        }
        let get_floor = |xid| {
            table
                .compute_min_floor(FullXid(MAX_HISTORY_XID_COUNT + xid), MAX_HISTORY_XID_COUNT)
                .0
        };
        assert_eq!([10, 12, 13, 15].map(get_floor), [0, 300, 400, 400]);
        assert!(table.can_compare_xid(FullXid(MAX_HISTORY_XID_COUNT + 15)));
        assert!(!table.can_compare_xid(FullXid(10 + (1 << 31))));
    }
}
