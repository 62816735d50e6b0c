//! The log on a node's disk.

mod files;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod history_file;
mod polled_write;
mod preallocation;
mod recovery;
mod segment;
mod segment_writer;
#[cfg(test)]
mod tests;
mod view;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_config::LogSettings;
use lakeshared_consensus::{EntryBuffer, LogStorage, TermHistory};
use lakeshared_disk::measure_disk_space;
use lakeshared_types::Lsn;

use self::files::rename_durably;
pub(crate) use self::files::{remove_file_if_present, sync_directory};
use self::polled_write::PolledWriter;
use self::preallocation::{
    MIN_ELECTION_FREE_BYTES, Preallocator, RESERVED_BYTES, Recycler, check_free_space,
};
use self::segment::Frame;
pub(crate) use self::segment::{SEGMENT_MAGIC, Segment};
use self::segment_writer::SegmentWriter;
use self::view::ViewState;
pub(crate) use self::view::{LogReader, LogView, ReadError};

/// A larger write buffer is released after use.
const RETAINED_BUFFER_BYTES: usize = 16 << 20;
const FREE_SPACE_INTERVAL: Duration = Duration::from_millis(50);
/// A larger write can extend its file far into the reserved space, so it checks the free space first.
const LARGE_WRITE_BYTES: u64 = 8 << 20;
/// How much WAL of a new term can use the reserved space.
const TERM_RESERVE_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DiskError {
    /// Nothing was lost, and the operation can be repeated.
    #[error("the log's disk is full")]
    Full,
    /// What the disk holds is unknown. Every later operation fails too.
    #[error("the log's disk failed: {0}")]
    Failed(String),
}

/// The file that receives appends.
struct ActiveSegment {
    writer: SegmentWriter,
    segment: Segment,
    /// Whether the latest write needs no separate sync.
    is_synced: bool,
}

pub(crate) struct DiskLog {
    directory: PathBuf,
    log_id: u64,
    settings: LogSettings,
    view: Arc<LogView>,
    history: Arc<TermHistory>,
    preallocator: Preallocator,
    polled_writer: Option<PolledWriter>,
    active: Option<ActiveSegment>,
    /// The frames from `flush_lsn` to `end_lsn`.
    unwritten_frames: Vec<u8>,
    start_lsn: Lsn,
    flush_lsn: Lsn,
    end_lsn: Lsn,
    /// A segment that starts below this LSN can use the reserved space.
    reserve_end_lsn: Lsn,
    failure: Option<String>,
    /// The file system's free bytes, and when they were measured.
    free_space: (u64, Instant),
}

impl DiskLog {
    /// Recovers the log in `directory`. An empty log starts at `origin_lsn`.
    pub(crate) fn open(
        directory: &Path,
        log_id: u64,
        origin_lsn: Lsn,
        settings: &LogSettings,
    ) -> io::Result<DiskLog> {
        let history = Arc::new(history_file::load_history(directory, log_id)?);
        let (segments, end_lsn) = recovery::recover_segments(directory, &history)?;
        let start_lsn = segments.first().map_or(origin_lsn, |first| first.start_lsn);
        let end_lsn = end_lsn.unwrap_or(origin_lsn);
        let state = ViewState {
            start_lsn,
            segments,
            tail: EntryBuffer::new(end_lsn),
            history: history.clone(),
            truncation_count: 0,
            corrupt_segments: Default::default(),
            commit_lsn: start_lsn,
            announcement: Default::default(),
            writer_contact_time: None,
        };
        Ok(DiskLog {
            directory: directory.to_owned(),
            log_id,
            settings: settings.clone(),
            view: Arc::new(LogView {
                state: state.into(),
                progress: Default::default(),
            }),
            history,
            preallocator: Preallocator::start(directory, settings.segment_bytes)?,
            polled_writer: PolledWriter::create(settings.busy_poll),
            active: None,
            unwritten_frames: Vec::new(),
            start_lsn,
            flush_lsn: end_lsn,
            end_lsn,
            reserve_end_lsn: Lsn::INVALID,
            failure: None,
            free_space: measure_free_space(directory)?,
        })
    }

    pub(crate) fn get_view(&self) -> &Arc<LogView> {
        &self.view
    }

    pub(crate) fn get_recycler(&self) -> Recycler {
        self.preallocator.recycler.clone()
    }

    pub(crate) fn get_flush_lsn(&self) -> Lsn {
        self.flush_lsn
    }

    /// Removes from the log the segments that end below `lsn`, and returns them, so that the caller
    /// can delete the files without blocking appends. The byte before `lsn` stays, so a log that is
    /// truncated there still records its position.
    pub(crate) fn trim(&mut self, lsn: Lsn) -> Vec<Segment> {
        let state = &mut *self.view.state.lock();
        let segments = &mut state.segments;
        let kept_index = segments.partition_point(|segment| segment.start_lsn < lsn);
        let removed: Vec<Segment> = segments.drain(..kept_index.saturating_sub(1)).collect();
        if let Some(first) = segments.first() {
            self.start_lsn = first.start_lsn;
            state.start_lsn = first.start_lsn;
            state.corrupt_segments.retain(|&lsn| lsn >= self.start_lsn);
        }
        removed
    }

    /// Lets the entries that a full disk has refused use the reserved space, so that the node can vote.
    pub(crate) fn release_reserve(&mut self) {
        self.reserve_end_lsn = self.reserve_end_lsn.max(self.end_lsn);
    }

    /// Makes later appends go to a new segment.
    pub(crate) fn seal_segment(&mut self) -> Result<(), DiskError> {
        self.sync()?;
        self.active = None;
        Ok(())
    }

    /// Replaces a sealed segment's file by `source`, a synced file with the same entries.
    pub(crate) fn replace_segment(&mut self, segment: &Segment, source: &Path) -> io::Result<()> {
        rename_durably(&self.directory, source, &segment.path)?;
        let mut state = self.view.state.lock();
        state.corrupt_segments.remove(&segment.start_lsn);
        Ok(())
    }

    /// Adds `source`, a synced file with the entries from `start_lsn` to the start of the log.
    pub(crate) fn prepend_segment(&mut self, start_lsn: Lsn, source: &Path) -> io::Result<()> {
        let path = preallocation::create_segment_path(&self.directory);
        rename_durably(&self.directory, source, &path)?;
        let mut state = self.view.state.lock();
        state.segments.insert(0, Segment { start_lsn, path });
        (self.start_lsn, state.start_lsn) = (start_lsn, start_lsn);
        Ok(())
    }

    /// Runs `operation` unless the disk has failed. A failure is final: after a failed sync the
    /// kernel may have dropped the data, and a second sync would report success.
    fn run_operation(
        &mut self,
        can_retry_if_full: bool,
        operation: impl FnOnce(&mut DiskLog) -> io::Result<()>,
    ) -> Result<(), DiskError> {
        if self.failure.is_none() {
            match operation(self) {
                Ok(()) => {}
                Err(error) if can_retry_if_full && is_disk_full(&error) => {
                    return Err(DiskError::Full);
                }
                Err(error) => self.failure = Some(format!("{}: {error}", self.directory.display())),
            }
        }
        self.failure
            .clone()
            .map(DiskError::Failed)
            .map_or(Ok(()), Err)
    }

    /// A retry writes the same bytes, and possibly more, at the same offset.
    fn write_frames(&mut self) -> io::Result<()> {
        if self.unwritten_frames.is_empty() {
            return Ok(());
        }
        let byte_count = self.unwritten_frames.len() as u64;
        if byte_count > LARGE_WRITE_BYTES {
            check_free_space(&self.directory, self.get_reserved_bytes() + byte_count)?;
        }
        // A write is never split. The margin keeps all but large ones inside the preallocated part.
        let switch_offset = self.settings.segment_bytes / 16 * 15;
        let active = match self.active.take() {
            Some(active) if active.writer.offset < switch_offset => active,
            _ => self.begin_segment()?,
        };
        let active = self.active.insert(active);
        let polled_writer = self.polled_writer.as_mut();
        active.is_synced = (active.writer).write_blocks(&self.unwritten_frames, polled_writer)?;
        Ok(())
    }

    /// Returns how much space the next write must leave free.
    fn get_reserved_bytes(&self) -> u64 {
        match self.flush_lsn < self.reserve_end_lsn {
            true => MIN_ELECTION_FREE_BYTES,
            false => RESERVED_BYTES,
        }
    }

    fn begin_segment(&self) -> io::Result<ActiveSegment> {
        let spare = self.preallocator.take_segment(self.get_reserved_bytes())?;
        let segment = Segment {
            start_lsn: self.flush_lsn,
            path: spare.path,
        };
        Ok(ActiveSegment {
            writer: spare.writer,
            segment,
            is_synced: false,
        })
    }

    fn sync_frames(&mut self) -> io::Result<()> {
        if self.free_space.1.elapsed() > FREE_SPACE_INTERVAL {
            self.free_space = measure_free_space(&self.directory)?;
        }
        let Some(active) = self
            .active
            .as_mut()
            .filter(|_| self.flush_lsn < self.end_lsn)
        else {
            return Ok(());
        };
        if !std::mem::take(&mut active.is_synced) {
            active.writer.file.sync_data()?;
        }
        active.writer.advance_past(&self.unwritten_frames);
        self.unwritten_frames.clear();
        self.unwritten_frames.shrink_to(RETAINED_BUFFER_BYTES);
        let mut state = self.view.state.lock();
        if active.segment.start_lsn == self.flush_lsn {
            state.segments.push(active.segment.clone());
        }
        self.flush_lsn = self.end_lsn;
        let evicted_lsn = Lsn(self.flush_lsn.0.saturating_sub(self.settings.tail_bytes));
        state.tail.discard_through(evicted_lsn);
        Ok(())
    }

    /// Makes the synced log end at `end_lsn`, and deletes the segments from `first_removed_lsn` on.
    fn remove_segments(&mut self, first_removed_lsn: Lsn, end_lsn: Lsn) -> io::Result<()> {
        self.active = None;
        (self.flush_lsn, self.end_lsn) = (end_lsn, end_lsn);
        let mut state = self.view.state.lock();
        let segments = &mut state.segments;
        let kept_count = segments.partition_point(|segment| segment.start_lsn < first_removed_lsn);
        let removed = segments.split_off(kept_count);
        self.start_lsn = segments.first().map_or(end_lsn, |first| first.start_lsn);
        state.start_lsn = self.start_lsn;
        state
            .corrupt_segments
            .retain(|&lsn| lsn < first_removed_lsn);
        state.tail = EntryBuffer::new(end_lsn);
        state.truncation_count += 1;
        drop(state);
        // Newest first, so that a crash leaves a prefix of the log.
        for segment in removed.iter().rev() {
            remove_file_if_present(&segment.path)?;
            sync_directory(&self.directory)?;
        }
        Ok(())
    }

    fn cut_log(&mut self, end_lsn: Lsn) -> io::Result<()> {
        self.remove_segments(end_lsn, end_lsn)?;
        let last_segment = self.view.state.lock().segments.last().cloned();
        match last_segment {
            Some(last) if recovery::cut_segment(&last, &self.history, end_lsn)? != end_lsn => {
                Err(io::Error::other(format!(
                    "segment {} has no frame that ends at LSN {end_lsn}",
                    last.path.display()
                )))
            }
            _ => Ok(()),
        }
    }
}

fn measure_free_space(directory: &Path) -> io::Result<(u64, Instant)> {
    let free_bytes = measure_disk_space(directory)?
        .free_bytes
        .saturating_sub(RESERVED_BYTES);
    Ok((free_bytes, Instant::now()))
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}

/// Encodes `entry` with the term that `history` assigns to it.
pub(crate) fn encode_entry(history: &TermHistory, lsn: Lsn, entry: Bytes, output: &mut Vec<u8>) {
    let term_start = history.find_term_at(lsn);
    let frame = Frame {
        start_lsn: lsn,
        term: term_start.expect("an entry belongs to a term").term,
        entry,
    };
    frame.encode(output);
}

impl LogStorage for DiskLog {
    type Error = DiskError;

    fn get_history(&self) -> &TermHistory {
        &self.history
    }

    fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    fn get_free_bytes(&self) -> u64 {
        let max_bytes = self.settings.max_bytes.unwrap_or(u64::MAX);
        let used_bytes = self.end_lsn.bytes_since(self.start_lsn);
        self.free_space.0.min(max_bytes.saturating_sub(used_bytes))
    }

    fn append(&mut self, entry: Bytes) {
        let output = &mut self.unwritten_frames;
        encode_entry(&self.history, self.end_lsn, entry.clone(), output);
        self.end_lsn = self.end_lsn + entry.len() as u64;
        self.view.state.lock().tail.push(entry);
    }

    fn sync(&mut self) -> Result<(), DiskError> {
        self.run_operation(true, DiskLog::write_frames)?;
        self.run_operation(false, DiskLog::sync_frames)
    }

    fn truncate(&mut self, end_lsn: Lsn) -> Result<(), DiskError> {
        self.sync()?;
        self.run_operation(false, |log| log.cut_log(end_lsn))
    }

    fn reset(&mut self, start_lsn: Lsn) -> Result<(), DiskError> {
        self.sync()?;
        self.run_operation(false, |log| log.remove_segments(Lsn::INVALID, start_lsn))
    }

    fn save_history(&mut self, history: TermHistory) -> Result<(), DiskError> {
        self.run_operation(true, |log| {
            history_file::save_history(&log.directory, log.log_id, &history)
        })?;
        let term_start = history.find_term_at(Lsn::MAX);
        self.reserve_end_lsn =
            term_start.map_or(Lsn::INVALID, |start| start.start_lsn + TERM_RESERVE_BYTES);
        self.history = Arc::new(history);
        self.view.state.lock().history = self.history.clone();
        Ok(())
    }
}
