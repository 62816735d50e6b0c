//! The end of a log, in memory.

use std::collections::VecDeque;

use bytes::Bytes;
use lakeshared_types::Lsn;

/// Consecutive entries, each with its start LSN.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EntryBuffer {
    entries: VecDeque<(Lsn, Bytes)>,
    end_lsn: Lsn,
}

impl EntryBuffer {
    pub fn new(start_lsn: Lsn) -> EntryBuffer {
        EntryBuffer {
            entries: VecDeque::new(),
            end_lsn: start_lsn,
        }
    }

    pub fn get_start_lsn(&self) -> Lsn {
        self.entries.front().map_or(self.end_lsn, |(lsn, _)| *lsn)
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn push(&mut self, entry: Bytes) {
        let start_lsn = self.end_lsn;
        self.end_lsn = start_lsn + entry.len() as u64;
        self.entries.push_back((start_lsn, entry));
    }

    /// Drops the entries that end at or below `lsn`.
    pub fn discard_through(&mut self, lsn: Lsn) {
        self.entries.drain(..self.count_entries_through(lsn));
    }

    /// Returns the entries that end above `lsn`.
    pub fn list_entries_after(&self, lsn: Lsn) -> impl Iterator<Item = &(Lsn, Bytes)> {
        self.entries.range(self.count_entries_through(lsn)..)
    }

    fn count_entries_through(&self, lsn: Lsn) -> usize {
        let entries = &self.entries;
        entries.partition_point(|(start_lsn, entry)| *start_lsn + entry.len() as u64 <= lsn)
    }
}
