//! The columns of a scan that do not fit in memory. The engine's threads read and decode them, and
//! those that are only in the object store are fetched ahead.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lakeshared_columnar::Column;
use lakeshared_engine::DeferredColumns;
use lakeshared_plan::{ScanColumn, ScanError};
use lakeshared_scheduler::{run_blocking, yield_if_due};
use parking_lot::Mutex;

use crate::store::{ColumnGroup, MemoryCharge};

/// Of compressed chunks. At 100 ms for the slowest request, this allows 1.3 GB a second.
const MAX_WINDOW_BYTES: usize = 128 << 20;
/// The window takes at most this part of the table memory.
const MEMORY_DIVISOR: usize = 4;

enum Cell {
    /// The column was in memory when the scan started.
    Resident(Arc<Column>),
    Unread,
    Fetched(Option<Bytes>),
    /// The engine has had the column, so it is not prefetched any more.
    Consumed,
}

struct StreamSegment {
    group: Arc<ColumnGroup>,
    /// Each lock is held while its column is fetched, so that no column is fetched twice.
    cells: Vec<Mutex<Cell>>,
    /// The positions of the cells that were not resident. Only those are sure to be columns of
    /// `group`: a resident cell can hold a column that was added after the segment was sealed.
    unread_positions: Vec<usize>,
    /// The compressed size of the unread columns of this segment and of those before it.
    end_offset: usize,
}

pub struct ColumnStream {
    attribute_indexes: Vec<usize>,
    segments: Vec<StreamSegment>,
    prefetched_count: AtomicUsize,
    window_charge: OnceLock<MemoryCharge>,
}

impl ColumnStream {
    pub fn new(columns: &[ScanColumn]) -> ColumnStream {
        ColumnStream {
            attribute_indexes: columns
                .iter()
                .map(|column| column.attribute_index)
                .collect(),
            segments: Vec::new(),
            prefetched_count: AtomicUsize::new(0),
            window_charge: OnceLock::new(),
        }
    }

    /// `columns` has those of the scan's columns that are in memory.
    pub fn add_segment(&mut self, group: Arc<ColumnGroup>, columns: Vec<Option<Arc<Column>>>) {
        let mut end_offset = self.segments.last().map_or(0, |last| last.end_offset);
        let unread_positions = (0..columns.len())
            .filter(|&position| columns[position].is_none())
            .collect();
        let create_cell = |(column, &index): (Option<_>, _)| {
            Mutex::new(column.map(Cell::Resident).unwrap_or_else(|| {
                end_offset += group.get_fetch_size(group.get_stored_index(index));
                Cell::Unread
            }))
        };
        let cells = columns
            .into_iter()
            .zip(&self.attribute_indexes)
            .map(create_cell)
            .collect();
        self.segments.push(StreamSegment {
            group,
            cells,
            unread_positions,
            end_offset,
        });
    }

    /// Returns one handle for each added segment.
    pub fn finish(self) -> impl Iterator<Item = Arc<dyn DeferredColumns>> {
        let stream = Arc::new(self);
        (0..stream.segments.len()).map(move |index| {
            let stream = stream.clone();
            Arc::new(DeferredSegment { stream, index }) as _
        })
    }

    fn get_stored_index(&self, segment_index: usize, position: usize) -> usize {
        (self.segments[segment_index].group).get_stored_index(self.attribute_indexes[position])
    }

    /// Starts reading the segments that lie within the window after the one at `index`.
    fn prefetch_segments(self: &Arc<ColumnStream>, index: usize) {
        let store = self.segments[index].group.get_store();
        let window_bytes = MAX_WINDOW_BYTES.min(store.get_limits().memory_bytes / MEMORY_DIVISOR);
        let end_offset = self.segments[index].end_offset + window_bytes;
        let end_index = (self.segments).partition_point(|segment| segment.end_offset <= end_offset);
        let start_index = self
            .prefetched_count
            .fetch_max(end_index, Ordering::Relaxed);
        for index in start_index.max(index)..end_index {
            for &position in &self.segments[index].unread_positions {
                if !self.segments[index]
                    .group
                    .is_remote(self.get_stored_index(index, position))
                {
                    continue;
                }
                (self.window_charge).get_or_init(|| store.charge_memory(window_bytes));
                let stream = Arc::downgrade(self);
                store.spawn_fetch(move || {
                    if let Some(stream) = stream.upgrade() {
                        stream.prefetch_column(index, position);
                    }
                });
            }
        }
    }

    /// After an error, the engine's own read tries again and reports it.
    fn prefetch_column(&self, index: usize, position: usize) {
        let segment = &self.segments[index];
        let mut cell = segment.cells[position].lock();
        if let Cell::Unread = *cell
            && let Ok(fetched) = segment
                .group
                .fetch_column(self.get_stored_index(index, position))
        {
            *cell = Cell::Fetched(fetched);
        }
    }

    fn take_column(&self, index: usize, position: usize) -> Result<Arc<Column>, ScanError> {
        let segment = &self.segments[index];
        let cell = &segment.cells[position];
        let mut cell = cell
            .try_lock()
            .unwrap_or_else(|| run_blocking(|| cell.lock()));
        if let Cell::Resident(column) = &*cell {
            return Ok(column.clone());
        }
        let fetched = match std::mem::replace(&mut *cell, Cell::Consumed) {
            Cell::Fetched(fetched) => fetched,
            _ => None,
        };
        drop(cell);
        yield_if_due();
        Ok((segment.group).stream_column(self.get_stored_index(index, position), fetched)?)
    }
}

struct DeferredSegment {
    stream: Arc<ColumnStream>,
    index: usize,
}

impl DeferredColumns for DeferredSegment {
    fn load_columns(&self) -> Result<Vec<Arc<Column>>, ScanError> {
        self.stream.prefetch_segments(self.index);
        (0..self.stream.attribute_indexes.len())
            .map(|position| self.stream.take_column(self.index, position))
            .collect()
    }

    fn may_have_external_datums(&self) -> bool {
        let segment = &self.stream.segments[self.index];
        let mut columns = segment.cells.iter().zip(&self.stream.attribute_indexes);
        columns.any(|(cell, &index)| match &*cell.lock() {
            Cell::Resident(column) => column.has_external_datums(),
            _ => {
                (segment
                    .group
                    .get_summary(segment.group.get_stored_index(index)))
                .may_have_external_datums
            }
        })
    }
}

impl fmt::Debug for DeferredSegment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "deferred segment {}", self.index)
    }
}
