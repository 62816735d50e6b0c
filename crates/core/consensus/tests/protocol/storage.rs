//! A disk in memory, which loses unsynced entries in a crash.

use std::convert::Infallible;

use bytes::Bytes;
use lakeshared_consensus::{LogExcerpt, LogStorage, TermHistory};
use lakeshared_types::Lsn;

use crate::world::Bug;

pub const ORIGIN_LSN: Lsn = Lsn(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MemoryStorage {
    history: TermHistory,
    entries: Vec<(Lsn, Bytes)>,
    flush_lsn: Lsn,
    end_lsn: Lsn,
    bug: Option<Bug>,
}

impl MemoryStorage {
    pub fn new(bug: Option<Bug>) -> MemoryStorage {
        MemoryStorage {
            history: TermHistory::default(),
            entries: Vec::new(),
            flush_lsn: ORIGIN_LSN,
            end_lsn: ORIGIN_LSN,
            bug,
        }
    }

    /// Returns what a power loss leaves.
    pub fn copy_synced(&self) -> MemoryStorage {
        let mut copy = self.clone();
        copy.cut_entries(self.flush_lsn);
        copy
    }

    pub fn list_entries_from(&self, start_lsn: Lsn) -> &[(Lsn, Bytes)] {
        &self.entries[self.entries.partition_point(|(lsn, _)| *lsn < start_lsn)..]
    }

    pub fn read_excerpt(&self, start_lsn: Lsn, max_entry_count: usize) -> LogExcerpt {
        let entries = self.list_entries_from(start_lsn);
        let first_entries = entries.iter().take(max_entry_count);
        LogExcerpt {
            history: self.history.clone(),
            start_lsn: entries.first().map_or(start_lsn, |(lsn, _)| *lsn),
            entries: first_entries.map(|(_, entry)| entry.clone()).collect(),
        }
    }

    /// Returns whether the last entry consists of the ID of the writer of its term.
    pub fn has_matching_tail(&self) -> bool {
        self.entries.last().is_none_or(|(lsn, entry)| {
            let term_start = self.history.find_term_at(*lsn);
            term_start.is_some_and(|start| start.writer.0 == u64::from(entry[0]))
        })
    }

    /// Keeps the byte before `lsn`, as a log node does.
    pub fn trim(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.flush_lsn);
        (self.entries).retain(|(start_lsn, entry)| *start_lsn + entry.len() as u64 >= lsn);
    }

    fn cut_entries(&mut self, end_lsn: Lsn) {
        self.entries.retain(|(lsn, _)| *lsn < end_lsn);
        (self.flush_lsn, self.end_lsn) = (end_lsn, end_lsn);
    }
}

impl LogStorage for MemoryStorage {
    type Error = Infallible;

    fn get_history(&self) -> &TermHistory {
        &self.history
    }

    fn get_start_lsn(&self) -> Lsn {
        self.entries.first().map_or(self.end_lsn, |(lsn, _)| *lsn)
    }

    fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    fn get_free_bytes(&self) -> u64 {
        u64::MAX
    }

    fn append(&mut self, entry: Bytes) {
        let start_lsn = self.end_lsn;
        self.end_lsn = start_lsn + entry.len() as u64;
        self.entries.push((start_lsn, entry));
    }

    fn sync(&mut self) -> Result<(), Infallible> {
        if self.bug != Some(Bug::SkipSync) {
            self.flush_lsn = self.end_lsn;
        }
        Ok(())
    }

    fn truncate(&mut self, end_lsn: Lsn) -> Result<(), Infallible> {
        if self.bug != Some(Bug::SkipTruncation) {
            self.cut_entries(end_lsn);
        }
        Ok(())
    }

    fn reset(&mut self, start_lsn: Lsn) -> Result<(), Infallible> {
        self.entries.clear();
        self.cut_entries(start_lsn);
        Ok(())
    }

    fn save_history(&mut self, history: TermHistory) -> Result<(), Infallible> {
        self.history = history;
        Ok(())
    }
}
