//! The columns of a fragment that are not in memory. Their bytes are requested ahead of the engine,
//! whose threads decode each segment just before they scan it.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_columnar::Column;
use lakeshared_engine::DeferredColumns;
use lakeshared_plan::{ScanError, TierBytes};
use lakeshared_scheduler::{check_current_query, run_blocking, yield_if_due};
use parking_lot::Mutex;

use super::row_selection::RowSelection;
use crate::store::{ColumnGroup, ColumnStore, LoadError, PartRead, Tier, gather_rows};

/// At 100 ms for the slowest request, the window allows 2.7 GB or 5,000 requests a second.
const MAX_WINDOW_BYTES: usize = 256 << 20;
const MAX_WINDOW_READ_COUNT: usize = 512;
/// One window takes at most this part of the table memory, and all together twice as much.
const MEMORY_DIVISOR: usize = 12;
/// Beyond that total, windows shrink by this factor. So do those on the local disk, which needs less
/// to be busy, and whose queue delays other queries.
const SMALL_WINDOW_DIVISOR: usize = 16;
/// A scan that has started to read gives way to another follower only if the store seems unreachable.
const MIN_READ_TIMEOUT: Duration = Duration::from_secs(5);
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// For each missing column of a segment, the reads that it needs.
type SegmentReads = Vec<Vec<Arc<PartRead>>>;

pub struct StreamSegment {
    pub group: Arc<ColumnGroup>,
    /// `None` for a column that was not in memory when the scan started.
    pub columns: Vec<Option<Arc<Column>>>,
    /// The index in `group` of each of those.
    pub missing_indexes: Vec<usize>,
    /// If set, the engine gets only these rows.
    pub selection: Option<RowSelection>,
}

impl StreamSegment {
    pub fn may_have_external_datums(&self) -> bool {
        (self.columns.iter().flatten()).any(|column| column.has_external_datums())
            || (self.missing_indexes.iter())
                .any(|&index| self.group.get_summary(index).may_have_external_datums)
    }
}

struct WindowEntry {
    /// `None` once the engine has taken them.
    reads: Option<SegmentReads>,
    /// The fraction of the window that they take.
    share: f64,
}

#[derive(Default)]
struct Window {
    segments: Vec<Arc<StreamSegment>>,
    /// For the segments from `start_index` on.
    entries: VecDeque<WindowEntry>,
    start_index: usize,
    total_share: f64,
    /// The segments of one image share their reads.
    last_reads: SegmentReads,
    tier_bytes: TierBytes,
}

impl Window {
    fn request_segment(&mut self, index: usize) -> WindowEntry {
        let segment = &self.segments[index];
        let memory_bytes = segment.group.get_store().get_limits().memory_bytes / MEMORY_DIVISOR;
        let (reads, mut share) = (segment.group.request_columns(&segment.missing_indexes), 0.0);
        let mut new_reads = Vec::from_iter(reads.iter().flatten());
        new_reads.sort_by_key(|read| Arc::as_ptr(read));
        new_reads.dedup_by_key(|read| Arc::as_ptr(read));
        for read in self.last_reads.iter().flatten() {
            if let Ok(index) =
                new_reads.binary_search_by_key(&Arc::as_ptr(read), |read| Arc::as_ptr(read))
            {
                new_reads.remove(index);
            }
        }
        for read in new_reads {
            let (total_bytes, window_bytes) = match read.tier {
                Tier::Bucket => (&mut self.tier_bytes.bucket, MAX_WINDOW_BYTES),
                Tier::Disk => (
                    &mut self.tier_bytes.disk,
                    MAX_WINDOW_BYTES / SMALL_WINDOW_DIVISOR,
                ),
            };
            *total_bytes += read.byte_count as u64;
            let byte_share = read.byte_count as f64 / window_bytes.min(memory_bytes).max(1) as f64;
            share += byte_share.max(1.0 / MAX_WINDOW_READ_COUNT as f64);
        }
        if reads.iter().any(|reads| !reads.is_empty()) {
            self.last_reads = reads.clone();
        }
        WindowEntry {
            reads: Some(reads),
            share,
        }
    }

    /// Requests the segments before `min_end_index`, and as many later ones as fit.
    fn extend_window(&mut self, min_end_index: usize) {
        for index in self.start_index + self.entries.len()..self.segments.len() {
            let store = self.segments[index].group.get_store();
            let max_share = match store.get_read_bytes() / 2
                > store.get_limits().memory_bytes / MEMORY_DIVISOR
            {
                true => 1.0 / SMALL_WINDOW_DIVISOR as f64,
                false => 1.0,
            };
            if index >= min_end_index && self.total_share >= max_share {
                break;
            }
            let entry = self.request_segment(index);
            self.total_share += entry.share;
            self.entries.push_back(entry);
        }
    }

    /// Moves the window to the segment at `index`. The engine takes segments nearly in order, but can
    /// skip or repeat some.
    fn take_reads(&mut self, index: usize) -> SegmentReads {
        /// A segment this far behind counts as skipped.
        const MAX_REORDERING: usize = 64;
        let start_index = match index < self.start_index + self.entries.len() + MAX_REORDERING {
            true => index.saturating_sub(MAX_REORDERING).max(self.start_index),
            false => index,
        };
        let skipped_count = self.entries.len().min(start_index - self.start_index);
        self.total_share -= self
            .entries
            .drain(..skipped_count)
            .map(|entry| entry.share)
            .sum::<f64>();
        self.start_index = start_index;
        self.extend_window(index + 1);
        let reads = index.checked_sub(start_index).and_then(|position| {
            let entry = &mut self.entries[position];
            self.total_share -= std::mem::take(&mut entry.share);
            entry.reads.take()
        });
        self.extend_window(0);
        (reads.or_else(|| self.request_segment(index).reads)).unwrap_or_default()
    }
}

pub struct ColumnStream {
    /// For each wait for the object store.
    timeout: Duration,
    window: Mutex<Window>,
    error: Mutex<Option<ScanError>>,
}

impl ColumnStream {
    pub fn new(timeout: Duration) -> Arc<ColumnStream> {
        Arc::new(ColumnStream {
            timeout: timeout.max(MIN_READ_TIMEOUT),
            window: Mutex::default(),
            error: Mutex::default(),
        })
    }

    /// Starts the segment's reads if the window has room.
    pub fn add_segment(
        self: &Arc<ColumnStream>,
        segment: StreamSegment,
    ) -> Arc<dyn DeferredColumns> {
        let (mut window, segment) = (self.window.lock(), Arc::new(segment));
        window.segments.push(segment.clone());
        window.extend_window(0);
        Arc::new(DeferredSegment {
            stream: self.clone(),
            index: window.segments.len() - 1,
            segment,
        })
    }

    /// Returns the bytes that were requested so far.
    pub fn get_tier_bytes(&self) -> TierBytes {
        self.window.lock().tier_bytes
    }

    /// Returns the error of a failed read of an image, which another node may not have.
    pub fn take_error(&self) -> Option<ScanError> {
        self.error.lock().take()
    }

    fn record_error(&self, error: LoadError) -> ScanError {
        self.error.lock().insert(error.into()).clone()
    }
}

/// The outer error is that of a cancelled query. `timeout` counts from the end of the node's last
/// read from the same tier, because a saturated tier is still faster than the row path.
fn wait_for_read(
    store: &ColumnStore,
    read: &PartRead,
    timeout: Duration,
) -> Result<Result<Bytes, LoadError>, ScanError> {
    let (start_time, mut result) = (Instant::now(), read.get_result());
    loop {
        if let Some(result) = result {
            return Ok(result);
        }
        check_current_query()?;
        if Instant::now() >= start_time.max(store.get_progress_time(read.tier)) + timeout {
            let message = format!("a read of an image has taken over {timeout:?}");
            return Ok(Err(LoadError::Unavailable(message)));
        }
        result = run_blocking(|| read.poll_result(CANCELLATION_CHECK_INTERVAL));
    }
}

struct DeferredSegment {
    stream: Arc<ColumnStream>,
    index: usize,
    segment: Arc<StreamSegment>,
}

impl DeferredSegment {
    /// Returns only `rows`, if they are given, of the column at `index` in the group.
    fn load_column(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
        rows: Option<&[u32]>,
    ) -> Result<Arc<Column>, ScanError> {
        let (stream, group) = (&self.stream, &self.segment.group);
        let report_error = |error| {
            group.record_error(index, &error);
            match group.has_source() || matches!(error, LoadError::Unavailable(_)) {
                true => stream.record_error(error),
                false => error.into(),
            }
        };
        for read in reads {
            wait_for_read(group.get_store(), read, stream.timeout)?.map_err(report_error)?;
        }
        yield_if_due();
        let result = match rows {
            Some(rows) => group.load_rows(index, reads, rows).map(Arc::new),
            None => group.load_column(index, reads),
        };
        result.map_err(report_error)
    }
}

impl DeferredColumns for DeferredSegment {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>, ScanError> {
        let (segment, mut columns) = (&self.segment, self.segment.columns.clone());
        let reads = self.stream.window.lock().take_reads(self.index);
        let positions = (0..columns.len()).filter(|&position| segment.columns[position].is_none());
        let mut loads = Vec::from_iter(positions.zip(segment.missing_indexes.iter().zip(reads)));
        let mut rows = None;
        if let Some(selection) = &segment.selection {
            let key_position = selection.equality.position;
            for (position, (&index, reads)) in loads.extract_if(.., |load| load.0 == key_position) {
                columns[position] = Some(self.load_column(index, &reads, None)?);
            }
            let key_column = columns[key_position]
                .as_ref()
                .expect("the column is loaded");
            let rows = rows.insert(selection.list_rows(key_column));
            for column in columns.iter_mut().flatten() {
                *column = Arc::new(gather_rows(column, rows));
            }
        }
        for (position, (&index, reads)) in loads {
            columns[position] = Some(self.load_column(index, &reads, rows.as_deref())?);
        }
        Ok(columns.into_iter().flatten().collect())
    }

    fn may_have_external_datums(&self) -> bool {
        self.segment.may_have_external_datums()
    }
}

impl fmt::Debug for DeferredSegment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "deferred segment {}", self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{ColumnSource, Encoding, StoreLimits};

    const READ_BYTES: usize = 1024;
    const WINDOW_READ_COUNT: usize = 8;
    const SEGMENT_COUNT: usize = 1000;

    struct UnfinishedReads(Arc<ColumnStore>);

    impl ColumnSource for UnfinishedReads {
        fn request_columns(&self, _: &[usize]) -> SegmentReads {
            vec![vec![self.0.create_read(
                Tier::Bucket,
                Encoding::Parquet,
                READ_BYTES,
            )]]
        }

        fn decode_column(&self, _: usize, _: &[Arc<PartRead>]) -> Result<Column, LoadError> {
            unreachable!("no read finishes")
        }
    }

    /// Returns the number of reads, and the most that were held at once.
    fn take_segments(indexes: impl Iterator<Item = usize>) -> (usize, usize) {
        let directory = tempfile::tempdir().unwrap();
        let limits = StoreLimits {
            memory_bytes: READ_BYTES * WINDOW_READ_COUNT * MEMORY_DIVISOR,
            disk_bytes: 0,
            thread_count: 1,
        };
        let store = ColumnStore::open(directory.path(), limits).unwrap();
        let (stream, mut max_bytes) = (ColumnStream::new(Duration::ZERO), 0);
        for _ in 0..SEGMENT_COUNT {
            let source = Box::new(UnfinishedReads(store.clone()));
            stream.add_segment(StreamSegment {
                group: ColumnGroup::new(&store, Some(source), std::iter::empty()),
                columns: vec![None],
                missing_indexes: vec![0],
                selection: None,
            });
        }
        for index in indexes {
            assert_eq!(stream.window.lock().take_reads(index).concat().len(), 1);
            max_bytes = max_bytes.max(store.get_read_bytes());
        }
        (
            stream.get_tier_bytes().bucket as usize / READ_BYTES,
            max_bytes / READ_BYTES,
        )
    }

    #[test]
    fn read_times_out_only_after_its_tier_has_made_no_progress() {
        let (directory, timeout) = (tempfile::tempdir().unwrap(), Duration::from_millis(100));
        let limits = StoreLimits {
            memory_bytes: 0,
            disk_bytes: 0,
            thread_count: 1,
        };
        let store = ColumnStore::open(directory.path(), limits).unwrap();
        let read = store.create_read(Tier::Bucket, Encoding::Parquet, READ_BYTES);
        let mut progress_times = vec![Instant::now()];
        let (result, end_time) = std::thread::scope(|scope| {
            let waiter = scope.spawn(|| (wait_for_read(&store, &read, timeout), Instant::now()));
            for _ in 0..40 {
                std::thread::sleep(timeout / 10);
                store.record_progress(Tier::Bucket);
                progress_times.push(store.get_progress_time(Tier::Bucket));
            }
            waiter.join().unwrap()
        });
        assert!(matches!(result, Ok(Err(LoadError::Unavailable(_)))));
        // A stall of this thread can also cause the gap.
        progress_times.retain(|&time| time < end_time);
        progress_times.push(end_time);
        assert!(
            progress_times
                .windows(2)
                .any(|times| times[1] - times[0] >= timeout)
        );
    }

    #[test]
    fn reads_ahead_are_bounded_in_any_order_of_segments() {
        assert_eq!(
            take_segments(0..SEGMENT_COUNT),
            (SEGMENT_COUNT, WINDOW_READ_COUNT)
        );
        assert_eq!(
            take_segments((0..SEGMENT_COUNT).map(|index| index ^ 7)).0,
            SEGMENT_COUNT
        );
        for step in [3, 70, 300, SEGMENT_COUNT - 1] {
            let (_, held_count) =
                take_segments((0..2000).map(|index| index * step % SEGMENT_COUNT));
            assert!(held_count < 80, "step {step}: {held_count}");
        }
    }
}
