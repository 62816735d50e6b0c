//! The log as readers see it. They share no lock with disk writes, so they never delay a commit.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, MutexGuard};
use std::time::Instant;

use bytes::Bytes;
use lakeshared_consensus::{Announcement, EntryBuffer, TermHistory};
use lakeshared_types::Lsn;

use super::segment::{FramePosition, Segment, SegmentReader};
use crate::unfair_mutex::UnfairMutex;

/// A read stops after the entry with which it reaches this size.
const MAX_READ_BYTES: u64 = 1 << 20;

pub(crate) struct LogView {
    pub(crate) state: UnfairMutex<ViewState>,
    /// Signalled when `commit_lsn` or `announcement` advances.
    pub(crate) progress: ProgressSignal,
}

/// A condition variable whose notifier, the commit path, wakes one thread. That one wakes the rest.
#[derive(Default)]
pub(crate) struct ProgressSignal {
    condition: Condvar,
    is_broadcast_pending: AtomicBool,
}

impl ProgressSignal {
    pub(crate) fn notify_waiters(&self) {
        self.is_broadcast_pending.store(true, Ordering::SeqCst);
        self.condition.notify_one();
    }

    /// Releases `state` until a notification, a spurious wakeup or `deadline`.
    pub(crate) fn wait_until(&self, state: MutexGuard<'_, ViewState>, deadline: Instant) {
        let timeout = deadline.saturating_duration_since(Instant::now());
        drop(self.condition.wait_timeout(state, timeout));
        if self.is_broadcast_pending.swap(false, Ordering::SeqCst) {
            self.condition.notify_all();
        }
    }
}

pub(crate) struct ViewState {
    pub(crate) start_lsn: Lsn,
    pub(crate) segments: Vec<Segment>,
    /// Holds at least the entries that are not synced.
    pub(crate) tail: EntryBuffer,
    pub(crate) history: Arc<TermHistory>,
    /// Increases before any entry is removed from the end of the log.
    pub(crate) truncation_count: u64,
    /// The start LSNs of the segments in which a read failed.
    pub(crate) corrupt_segments: BTreeSet<Lsn>,
    pub(crate) commit_lsn: Lsn,
    pub(crate) announcement: Announcement,
    /// When a request of a writer with a lease was last accepted.
    pub(crate) writer_contact_time: Option<Instant>,
}

impl ViewState {
    /// The log below this LSN is in sealed segments, or only on the disk.
    pub(crate) fn get_scrub_end_lsn(&self) -> Lsn {
        let sealed_end_lsn = self.segments.last().map(|last| last.start_lsn);
        (self.tail.get_start_lsn()).max(sealed_end_lsn.unwrap_or_default())
    }

    /// Returns the segment that holds `lsn`, and the LSN at which it must end.
    pub(crate) fn find_segment(&self, lsn: Lsn) -> Option<(&Segment, Lsn)> {
        let segments = &self.segments;
        let next_index = segments.partition_point(|segment| segment.start_lsn <= lsn);
        let next_start = segments.get(next_index).map(|next| next.start_lsn);
        let segment = &segments[next_index.checked_sub(1)?];
        Some((segment, next_start.unwrap_or(self.tail.get_end_lsn())))
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error("the log starts at {log_start_lsn}")]
    Trimmed { log_start_lsn: Lsn },
    #[error("cannot read segment {path}: {cause}")]
    Segment { path: PathBuf, cause: io::Error },
}

/// Consecutive entries, and the history of the log that held them.
pub(crate) struct ReadResult {
    pub(crate) entries: Vec<(Lsn, Bytes)>,
    pub(crate) history: Arc<TermHistory>,
}

/// Where the last read from a file ended, so that sequential reads do not scan a segment again.
struct Cursor {
    segment: Segment,
    position: FramePosition,
    truncation_count: u64,
}

pub(crate) struct LogReader<'a> {
    view: &'a LogView,
    cursor: Option<Cursor>,
    /// Whether it reads a sealed segment from its file even if the entries are in memory.
    prefers_files: bool,
}

impl LogReader<'_> {
    pub(crate) fn new(view: &LogView) -> LogReader<'_> {
        LogReader {
            view,
            cursor: None,
            prefers_files: false,
        }
    }

    pub(crate) fn for_scrub(view: &LogView) -> LogReader<'_> {
        LogReader {
            prefers_files: true,
            ..LogReader::new(view)
        }
    }

    /// Returns the first entries that overlap `range`, whole. It returns none only if there is none.
    pub(crate) fn read_entries(&mut self, range: Range<Lsn>) -> Result<ReadResult, ReadError> {
        let (start_lsn, end_lsn) = (range.start, range.end);
        let end_lsn = end_lsn.min(Lsn(start_lsn.0.saturating_add(MAX_READ_BYTES)));
        loop {
            let state = self.view.state.lock();
            if start_lsn < state.start_lsn {
                let log_start_lsn = state.start_lsn;
                return Err(ReadError::Trimmed { log_start_lsn });
            }
            let history = state.history.clone();
            let tail_start = match self.prefers_files {
                true => state.get_scrub_end_lsn(),
                false => state.tail.get_start_lsn(),
            };
            let on_disk = state.find_segment(start_lsn);
            let Some((segment, segment_end)) = on_disk.filter(|_| start_lsn < tail_start) else {
                let entries = state.tail.list_entries_after(start_lsn);
                let entries = entries.take_while(|(lsn, _)| *lsn < end_lsn);
                let entries = entries.cloned().collect();
                return Ok(ReadResult { entries, history });
            };
            let (segment, truncation_count) = (segment.clone(), state.truncation_count);
            drop(state);

            let file_range = start_lsn..end_lsn.min(segment_end).min(tail_start);
            let result = self.read_file(&segment, &history, truncation_count, file_range);
            let mut state = self.view.state.lock();
            if state.truncation_count != truncation_count || start_lsn < state.start_lsn {
                continue;
            }
            return match result {
                Ok(entries) => Ok(ReadResult { entries, history }),
                Err(cause) => {
                    let path = segment.path;
                    if state.corrupt_segments.insert(segment.start_lsn) {
                        tracing::error!(path = %path.display(), %cause, "a segment is corrupt");
                    }
                    Err(ReadError::Segment { path, cause })
                }
            };
        }
    }

    fn read_file(
        &mut self,
        segment: &Segment,
        history: &TermHistory,
        truncation_count: u64,
        range: Range<Lsn>,
    ) -> io::Result<Vec<(Lsn, Bytes)>> {
        let cursor = self.cursor.take().filter(|cursor| {
            (&cursor.segment, cursor.truncation_count) == (segment, truncation_count)
                && cursor.position.lsn <= range.start
        });
        let first_position = FramePosition::at_segment_start(segment.start_lsn);
        let position = cursor.map_or(first_position, |cursor| cursor.position);
        let mut reader = SegmentReader::open(&segment.path, position)?;
        let mut entries = Vec::new();
        while reader.position.lsn < range.end {
            let lsn = reader.position.lsn;
            let frame = (reader.read_frame()?)
                .filter(|frame| frame.matches_history(history))
                .ok_or_else(|| io::Error::other(format!("no valid frame for LSN {lsn}")))?;
            if reader.position.lsn > range.start {
                entries.push((frame.start_lsn, frame.entry));
            }
        }
        self.cursor = Some(Cursor {
            segment: segment.clone(),
            position: reader.position,
            truncation_count,
        });
        Ok(entries)
    }
}
