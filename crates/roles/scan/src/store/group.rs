//! The columns of one segment, each of which is loaded and evicted by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_columnar::{Column, ColumnBuilder, ValueIndex};
use lakeshared_types::catch_panic;
use parking_lot::Mutex;

use super::{ColumnStore, Encoding, LocalFile, MemoryCharge, PartRead, Tier};

/// A smaller column is not worth a file.
const MIN_EVICTED_BYTES: usize = 1024;
/// Building a value index takes about as long as 20 scans, so a single query must not cause it.
const LOOKUPS_PER_INDEX_BUILD: u8 = 4;
/// A smaller segment is soon compacted.
const MIN_INDEXED_ROW_COUNT: usize = 1024;
/// Closer uses can be stages of one query, so it takes `FREQUENT_USE_COUNT` of them to show reuse.
const MIN_REUSE_INTERVAL: Duration = Duration::from_secs(1);
const FREQUENT_USE_COUNT: u8 = 4;

#[derive(Clone, Debug, thiserror::Error)]
pub enum LoadError {
    /// A retry can succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The column's only copy is missing or corrupt, so its stripe must be opened again.
    #[error("{0}")]
    Lost(String),
}

/// Provides the columns of a group any number of times.
pub trait ColumnSource: Send + Sync {
    /// Starts the reads that each of the columns at `indexes` needs.
    fn request_columns(&self, indexes: &[usize]) -> Vec<Vec<Arc<PartRead>>>;

    /// Waits for `reads`, which are those of the column.
    fn decode_column(&self, index: usize, reads: &[Arc<PartRead>]) -> Result<Column, LoadError>;

    /// Like `decode_column`, for only `rows`, which are ascending.
    fn decode_rows(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
        rows: &[u32],
    ) -> Result<Column, LoadError> {
        Ok(gather_rows(&self.decode_column(index, reads)?, rows))
    }
}

/// Unlike `Column::select_rows`, it does not keep the datums of the other rows.
pub fn gather_rows(column: &Column, rows: &[u32]) -> Column {
    let mut builder = ColumnBuilder::with_capacity(column.get_class(), rows.len());
    builder.append_rows(column, rows.iter().map(|&row| row as usize));
    builder.finish()
}

/// What is known about a column that is not in memory. It is an estimate until the first load.
#[derive(Clone, Copy)]
pub struct ColumnSummary {
    pub byte_count: usize,
    pub may_have_external_datums: bool,
}

impl ColumnSummary {
    fn from_column(column: &Column) -> ColumnSummary {
        ColumnSummary {
            byte_count: column.get_byte_size(),
            may_have_external_datums: column.has_external_datums(),
        }
    }
}

enum ColumnState {
    Resident(Arc<Column>),
    Absent,
    Lost,
}

struct Slot {
    state: ColumnState,
    /// Set while the column is resident.
    charge: Option<MemoryCharge>,
    /// Only a group without a source evicts its columns to files.
    file: Option<Arc<LocalFile>>,
    summary: ColumnSummary,
    last_use: Option<Instant>,
    /// The use by an earlier query than the last.
    earlier_use: Option<Instant>,
    use_count: u8,
    /// Set only while the column is resident.
    value_index: Option<(Arc<ValueIndex>, MemoryCharge)>,
    /// The lookups that have found no index. When it wraps, a build that had no room is repeated.
    lookup_count: u8,
}

impl Slot {
    fn get_column(&self) -> Option<Arc<Column>> {
        match &self.state {
            ColumnState::Resident(column) => Some(column.clone()),
            _ => None,
        }
    }
}

pub struct ColumnGroup {
    store: Arc<ColumnStore>,
    source: Option<Box<dyn ColumnSource>>,
    slots: Box<[Mutex<Slot>]>,
    resident_bytes: AtomicUsize,
}

impl ColumnGroup {
    /// Each column comes with the time at which a scan last used its rows.
    pub fn from_columns(
        store: &Arc<ColumnStore>,
        columns: Vec<(Column, Option<Instant>)>,
    ) -> Arc<ColumnGroup> {
        let summaries = columns
            .iter()
            .map(|(column, _)| ColumnSummary::from_column(column));
        let group = ColumnGroup::new(store, None, summaries);
        for (slot, (column, last_use)) in group.slots.iter().zip(columns) {
            let mut slot = slot.lock();
            slot.last_use = last_use;
            group.make_resident(&mut slot, Arc::new(column));
        }
        group
    }

    /// Creates a group whose columns are absent.
    pub fn new(
        store: &Arc<ColumnStore>,
        source: Option<Box<dyn ColumnSource>>,
        summaries: impl Iterator<Item = ColumnSummary>,
    ) -> Arc<ColumnGroup> {
        let create_slot = |summary| {
            Mutex::new(Slot {
                state: ColumnState::Absent,
                charge: None,
                file: None,
                summary,
                last_use: None,
                earlier_use: None,
                use_count: 0,
                value_index: None,
                lookup_count: 0,
            })
        };
        let group = Arc::new(ColumnGroup {
            store: store.clone(),
            source,
            slots: summaries.map(create_slot).collect(),
            resident_bytes: AtomicUsize::new(0),
        });
        store.register_group(&group);
        group
    }

    pub fn get_store(&self) -> &Arc<ColumnStore> {
        &self.store
    }

    pub fn has_source(&self) -> bool {
        self.source.is_some()
    }

    pub fn get_column_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes.load(Ordering::Relaxed)
    }

    /// Returns the memory that eviction cannot free.
    pub fn get_overhead_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    pub fn get_summary(&self, index: usize) -> ColumnSummary {
        self.slots[index].lock().summary
    }

    pub fn is_resident(&self, index: usize) -> bool {
        self.slots[index].lock().charge.is_some()
    }

    pub fn count_columns(&self) -> usize {
        self.slots.len()
    }

    pub fn get_last_use(&self, index: usize) -> Option<Instant> {
        self.slots[index].lock().last_use
    }

    /// Records a scan of the column at `time`, and returns the column if it is resident.
    pub fn use_column(&self, index: usize, time: Instant) -> Option<Arc<Column>> {
        let mut slot = self.slots[index].lock();
        slot.use_count = slot.use_count.saturating_add(1);
        if slot.use_count >= FREQUENT_USE_COUNT
            || slot
                .last_use
                .is_some_and(|last| last + MIN_REUSE_INTERVAL <= time)
        {
            slot.earlier_use = slot.last_use;
        }
        slot.last_use = slot.last_use.max(Some(time));
        slot.get_column()
    }

    /// Returns the column's value index. Repeated calls build it in the background, if there is room.
    pub fn use_value_index(self: &Arc<ColumnGroup>, index: usize) -> Option<Arc<ValueIndex>> {
        let mut slot = self.slots[index].lock();
        if let Some((value_index, _)) = &slot.value_index {
            return Some(value_index.clone());
        }
        slot.lookup_count = slot.lookup_count.wrapping_add(1);
        if slot.lookup_count == LOOKUPS_PER_INDEX_BUILD
            && let Some(column) = slot.get_column()
            && column.get_row_count() >= MIN_INDEXED_ROW_COUNT
        {
            // The task's reference to the column prevents its eviction.
            let group = self.clone();
            self.store.decode_pool.spawn_fifo(move || {
                let value_index = Arc::new(ValueIndex::build(&column));
                let charge = group.store.reserve_memory(value_index.get_byte_size());
                group.slots[index].lock().value_index = Some(value_index).zip(charge);
            });
        }
        None
    }

    /// Starts the reads whose results `load_column` needs for each of `indexes`.
    pub fn request_columns(&self, indexes: &[usize]) -> Vec<Vec<Arc<PartRead>>> {
        match &self.source {
            Some(source) => source.request_columns(indexes),
            None => Vec::from_iter(
                indexes
                    .iter()
                    .map(|&index| Vec::from_iter(self.request_file(index))),
            ),
        }
    }

    fn request_file(&self, index: usize) -> Option<Arc<PartRead>> {
        let file = self.slots[index].lock().file.clone()?;
        let read = (self.store).create_read(Tier::Disk, Encoding::Packed, file.get_byte_count());
        let pending_read = Arc::downgrade(&read);
        self.store.start_disk_read(move || {
            if let Some(read) = pending_read.upgrade() {
                read.finish_read(read_file(&file));
            }
        });
        Some(read)
    }

    /// Returns the column, and keeps it in memory if it can displace less useful ones.
    pub fn load_column(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
    ) -> Result<Arc<Column>, LoadError> {
        let column = self.finish_reads(index, reads)?;
        self.make_room(index);
        Ok(self.admit_column(index, column))
    }

    /// Like `load_column`, but returns only `rows`. It decodes the others only to keep them in memory.
    pub fn load_rows(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
        rows: &[u32],
    ) -> Result<Column, LoadError> {
        match &self.source {
            Some(source) if !self.make_room(index) => {
                self.run_decoding(index, || source.decode_rows(index, reads, rows))
            }
            _ => Ok(gather_rows(&*self.load_column(index, reads)?, rows)),
        }
    }

    /// Returns whether the column is resident or fits in memory.
    fn make_room(&self, index: usize) -> bool {
        let slot = self.slots[index].lock();
        let (is_resident, byte_count) = (slot.charge.is_some(), slot.summary.byte_count);
        let earlier_use = slot.earlier_use;
        drop(slot);
        is_resident || self.store.make_room(byte_count, earlier_use)
    }

    fn run_decoding(
        &self,
        index: usize,
        decode: impl FnOnce() -> Result<Column, LoadError>,
    ) -> Result<Column, LoadError> {
        let result =
            catch_panic(decode).unwrap_or_else(|error| Err(LoadError::Lost(error.to_string())));
        result.inspect_err(|error| self.record_error(index, error))
    }

    /// Makes `column` resident if free memory suffices, and returns the copy to use.
    pub(super) fn admit_column(&self, index: usize, column: Arc<Column>) -> Arc<Column> {
        let mut slot = self.slots[index].lock();
        if slot.charge.is_none() && self.store.reserve_memory(column.get_byte_size()).is_some() {
            self.make_resident(&mut slot, column.clone());
        }
        slot.get_column().unwrap_or(column)
    }

    /// Returns the column without keeping it in memory.
    pub fn read_column(&self, index: usize) -> Result<Arc<Column>, LoadError> {
        if let Some(column) = self.slots[index].lock().get_column() {
            return Ok(column);
        }
        let reads = (self.source.as_ref()).map(|source| source.request_columns(&[index]).remove(0));
        self.finish_reads(index, &reads.unwrap_or_default())
    }

    /// Tells whether the only copy of the column is missing or corrupt. It reads no image.
    pub fn is_column_lost(&self, index: usize) -> bool {
        let is_known = matches!(self.slots[index].lock().state, ColumnState::Lost);
        is_known || !self.has_source() && matches!(self.read_column(index), Err(LoadError::Lost(_)))
    }

    /// Tells whether a read has found a column to be lost.
    pub fn has_lost_column(&self) -> bool {
        (self.slots.iter()).any(|slot| matches!(slot.lock().state, ColumnState::Lost))
    }

    pub fn record_error(&self, index: usize, error: &LoadError) {
        let mut slot = self.slots[index].lock();
        if let (LoadError::Lost(_), ColumnState::Absent) = (error, &slot.state) {
            tracing::warn!(%error, "a column is lost");
            slot.state = ColumnState::Lost;
        }
    }

    /// Like `read_column`, for `reads` from `request_columns`.
    pub(super) fn finish_reads(
        &self,
        index: usize,
        reads: &[Arc<PartRead>],
    ) -> Result<Arc<Column>, LoadError> {
        let file = match &*self.slots[index].lock() {
            Slot {
                state: ColumnState::Resident(column),
                ..
            } => return Ok(column.clone()),
            slot => slot.file.clone(),
        };
        let decode = || match &self.source {
            Some(source) => source.decode_column(index, reads),
            None => {
                let file = file.expect("a column without a source is evicted only to a file");
                let content = reads
                    .first()
                    .map_or_else(|| read_file(&file), |read| read.wait_for_result())?;
                Column::from_packed_bytes(&content)
                    .ok_or_else(|| LoadError::Lost("an evicted column is malformed".to_owned()))
            }
        };
        let column = self.run_decoding(index, decode)?;
        let mut slot = self.slots[index].lock();
        if slot.charge.is_none() {
            slot.summary = ColumnSummary::from_column(&column);
        }
        Ok(Arc::new(column))
    }

    /// Returns the index and last use of each column that no query holds.
    pub(super) fn list_evictable_columns(&self) -> impl Iterator<Item = (usize, Option<Instant>)> {
        let slots = if self.get_resident_bytes() < MIN_EVICTED_BYTES {
            &[]
        } else {
            &*self.slots
        };
        slots.iter().enumerate().filter_map(|(index, slot)| {
            let slot = slot.lock();
            let is_evictable = slot.summary.byte_count >= MIN_EVICTED_BYTES
                && matches!(&slot.state, ColumnState::Resident(column) if Arc::strong_count(column) == 1);
            is_evictable.then_some((index, slot.last_use))
        })
    }

    /// Returns false if the column stays because its file cannot be written.
    pub(super) fn evict_column(&self, index: usize) -> bool {
        let Some(column) = self.slots[index].lock().get_column() else {
            return true;
        };
        self.save_column(index, &column);
        let mut slot = self.slots[index].lock();
        let is_unused = Arc::strong_count(&column) == 2;
        let has_copy = slot.file.is_some() || self.has_source();
        if is_unused && has_copy {
            (slot.state, slot.charge) = (ColumnState::Absent, None);
            (slot.value_index, slot.lookup_count) = (None, 0);
            (self.resident_bytes).fetch_sub(slot.summary.byte_count, Ordering::Relaxed);
        }
        has_copy
    }

    fn make_resident(&self, slot: &mut Slot, column: Arc<Column>) {
        slot.summary = ColumnSummary::from_column(&column);
        slot.charge = Some(self.store.charge_memory(slot.summary.byte_count));
        slot.state = ColumnState::Resident(column);
        (self.resident_bytes).fetch_add(slot.summary.byte_count, Ordering::Relaxed);
    }

    /// Writes the column to a local file, unless it has one or a source.
    fn save_column(&self, index: usize, column: &Column) {
        if self.has_source() || self.slots[index].lock().file.is_some() {
            return;
        }
        if let Ok(file) = self.store.write_file(&column.to_packed_bytes()) {
            self.slots[index].lock().file = Some(Arc::new(file));
        }
    }
}

fn read_file(file: &LocalFile) -> Result<Bytes, LoadError> {
    (file.read_content().map(Bytes::from)).map_err(|error| LoadError::Lost(error.to_string()))
}
