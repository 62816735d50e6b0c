//! The commit timestamps since the reader's start.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use lakeshared_extension_ffi::shared_memory::share_value;
use lakeshared_types::Lsn;

use crate::sparse_array::SparseArray;

/// Holds the commits whose timestamp exceeds all earlier ones, so both fields ascend. One thread
/// appends, and one trims.
pub(crate) struct CommitTimes {
    timestamps: SparseArray,
    start_lsns: SparseArray,
    first_index: &'static AtomicU64,
    end_index: &'static AtomicU64,
}

impl CommitTimes {
    pub(crate) fn create(directory: &Path) -> io::Result<CommitTimes> {
        Ok(CommitTimes {
            timestamps: SparseArray::create(directory)?,
            start_lsns: SparseArray::create(directory)?,
            first_index: share_value(AtomicU64::new(0))?,
            end_index: share_value(AtomicU64::new(0))?,
        })
    }

    fn get_timestamp(&self, index: u64) -> i64 {
        self.timestamps.load_word(index).cast_signed()
    }

    fn get_start_lsn(&self, index: u64) -> Lsn {
        Lsn(self.start_lsns.load_word(index))
    }

    pub(crate) fn get_newest_timestamp(&self) -> Option<i64> {
        let end_index = self.end_index.load(Acquire);
        (self.first_index.load(Acquire) < end_index).then(|| self.get_timestamp(end_index - 1))
    }

    /// `start_lsn` is where the commit record starts.
    pub(crate) fn add_commit(&self, timestamp: i64, start_lsn: Lsn) -> io::Result<()> {
        if self.get_newest_timestamp() < Some(timestamp) {
            let index = self.end_index.load(Acquire);
            self.timestamps
                .store_word(index, timestamp.cast_unsigned())?;
            self.start_lsns.store_word(index, start_lsn.0)?;
            self.end_index.store(index + 1, Release);
        }
        Ok(())
    }

    /// Returns the first index for which `is_past` holds.
    fn find_index(&self, is_past: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut low, end_index) = (self.first_index.load(Acquire), self.end_index.load(Acquire));
        let mut high = end_index;
        while low < high {
            let middle = low.midpoint(high);
            match is_past(middle) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        (low < end_index).then_some(low)
    }

    /// Returns the start of the first commit record that is later than `timestamp`.
    pub(crate) fn find_commit_after(&self, timestamp: i64) -> Option<Lsn> {
        let index = self.find_index(|index| self.get_timestamp(index) > timestamp)?;
        Some(self.get_start_lsn(index))
    }

    /// Keeps the last commit below `floor`, which every older timestamp then finds.
    pub(crate) fn trim_entries(&self, floor: Lsn) {
        let (old_index, end_index) = (self.first_index.load(Acquire), self.end_index.load(Acquire));
        let needed_index = self.find_index(|index| self.get_start_lsn(index) >= floor);
        let first_index = (needed_index.unwrap_or(end_index).saturating_sub(1)).max(old_index);
        self.first_index.store(first_index, Release);
        self.timestamps.discard_words(old_index..first_index);
        self.start_lsns.discard_words(old_index..first_index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_stops_before_the_first_later_commit_in_log_order() {
        let times = CommitTimes::create(&std::env::temp_dir()).unwrap();
        for (timestamp, lsn) in [(10, 100), (30, 200), (20, 300), (40, 400), (50, 500)] {
            times.add_commit(timestamp, Lsn(lsn)).unwrap();
        }
        let search = |timestamp| times.find_commit_after(timestamp).map(|lsn| lsn.0);
        let expected = [Some(100), Some(200), Some(200), Some(400), Some(500), None];
        assert_eq!([9, 10, 25, 30, 49, 50].map(search), expected);
        times.trim_entries(Lsn(400));
        assert_eq!([9, 30, 49].map(search), [Some(200), Some(400), Some(500)]);
        times.trim_entries(Lsn(900));
        assert_eq!([9, 50].map(search), [Some(500), None]);
    }
}
