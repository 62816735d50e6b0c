//! The columns of one segment, each of which is loaded and evicted by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use lakeshared_columnar::{Column, ValueIndex};
use lakeshared_types::catch_panic;
use parking_lot::Mutex;

use super::{ColumnStore, LocalFile, MemoryCharge};

/// A smaller column is not worth a file.
const MIN_EVICTED_BYTES: usize = 1024;
/// Building a value index takes about as long as 20 scans, so a single query must not cause it.
const LOOKUPS_PER_INDEX_BUILD: u8 = 4;
/// A smaller segment is soon compacted.
const MIN_INDEXED_ROW_COUNT: usize = 1024;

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
    /// Tells whether `read_column` would wait for the network without `fetch_column`.
    fn is_remote(&self) -> bool;

    /// Does the part of a read that needs no decoding.
    fn fetch_column(&self, index: usize) -> Result<Option<Bytes>, LoadError>;

    /// Returns the size of the result of `fetch_column`.
    fn get_fetch_size(&self, index: usize) -> usize;

    /// `fetched` is `None` or the result of `fetch_column`.
    fn read_column(&self, index: usize, fetched: Option<Bytes>) -> Result<Column, LoadError>;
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

#[derive(Clone)]
pub enum ColumnState {
    Resident(Arc<Column>),
    Loading,
    Absent,
    Failed(LoadError),
}

struct Slot {
    state: ColumnState,
    /// Set while the column is resident or loading.
    charge: Option<MemoryCharge>,
    file: Option<Arc<LocalFile>>,
    summary: ColumnSummary,
    last_use: Option<Instant>,
    /// Set only while the column is resident.
    value_index: Option<(Arc<ValueIndex>, MemoryCharge)>,
    /// The lookups that have found no index. When it wraps, a build that had no room is repeated.
    lookup_count: u8,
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

    /// Returns the memory that `request_column` would reserve.
    pub fn get_unreserved_bytes(&self, index: usize) -> usize {
        let slot = self.slots[index].lock();
        usize::from(slot.charge.is_none()) * slot.summary.byte_count
    }

    pub fn count_columns(&self) -> usize {
        self.slots.len()
    }

    pub fn get_last_use(&self, index: usize) -> Option<Instant> {
        self.slots[index].lock().last_use
    }

    pub fn is_loading(&self, index: usize) -> bool {
        matches!(self.slots[index].lock().state, ColumnState::Loading)
    }

    /// Records a scan of the column at `time`, and returns its state.
    pub fn use_column(&self, index: usize, time: Instant) -> ColumnState {
        let mut slot = self.slots[index].lock();
        slot.last_use = Some(time);
        slot.state.clone()
    }

    /// Returns the column's value index. Repeated calls build it in the background, if there is room.
    pub fn use_value_index(self: &Arc<ColumnGroup>, index: usize) -> Option<Arc<ValueIndex>> {
        let mut slot = self.slots[index].lock();
        if let Some((value_index, _)) = &slot.value_index {
            return Some(value_index.clone());
        }
        slot.lookup_count = slot.lookup_count.wrapping_add(1);
        if slot.lookup_count == LOOKUPS_PER_INDEX_BUILD
            && let ColumnState::Resident(column) = slot.state.clone()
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

    /// Starts loading the column into memory if there is room. Otherwise it stays absent.
    pub fn request_column(self: &Arc<ColumnGroup>, index: usize) {
        let mut slot = self.slots[index].lock();
        let (ColumnState::Absent | ColumnState::Failed(LoadError::Unavailable(_))) = slot.state
        else {
            return;
        };
        slot.charge = self.store.reserve_memory(slot.summary.byte_count);
        if slot.charge.is_none() {
            slot.state = ColumnState::Absent;
            return;
        }
        slot.state = ColumnState::Loading;
        drop(slot);
        let group = self.clone();
        let spawn_decoding = move |fetched: Result<Option<Bytes>, LoadError>| {
            group.store.clone().decode_pool.spawn_fifo(move || {
                let result = fetched.and_then(|fetched| group.decode_column(index, fetched));
                group.finish_load(index, result);
            });
        };
        if self.is_remote(index) {
            let group = self.clone();
            (self.store).spawn_fetch(move || spawn_decoding(group.fetch_column(index)));
        } else {
            spawn_decoding(Ok(None));
        }
    }

    /// Tells whether the column must be read from the object store.
    pub fn is_remote(&self, index: usize) -> bool {
        let has_file = self.slots[index].lock().file.is_some();
        !has_file
            && self
                .source
                .as_ref()
                .is_some_and(|source| source.is_remote())
    }

    pub fn get_fetch_size(&self, index: usize) -> usize {
        (self.source.as_ref()).map_or(0, |source| source.get_fetch_size(index))
    }

    pub fn fetch_column(&self, index: usize) -> Result<Option<Bytes>, LoadError> {
        (self.source.as_ref()).map_or(Ok(None), |source| source.fetch_column(index))
    }

    /// Returns the column without keeping it in memory.
    pub fn read_column(&self, index: usize) -> Result<Arc<Column>, LoadError> {
        self.decode_column(index, None)
    }

    /// Tells whether the only copy of the column is missing or corrupt. It reads local files only.
    pub fn is_column_lost(&self, index: usize) -> bool {
        let state = self.slots[index].lock().state.clone();
        matches!(state, ColumnState::Failed(LoadError::Lost(_)))
            || !self.is_remote(index) && matches!(self.read_column(index), Err(LoadError::Lost(_)))
    }

    /// Tells whether a read has found a column to be lost.
    pub fn has_lost_column(&self) -> bool {
        (self.slots.iter())
            .any(|slot| matches!(slot.lock().state, ColumnState::Failed(LoadError::Lost(_))))
    }

    fn finish_load(&self, index: usize, result: Result<Arc<Column>, LoadError>) {
        let mut slot = self.slots[index].lock();
        match result {
            Ok(column) => self.make_resident(&mut slot, column),
            Err(error) => (slot.state, slot.charge) = (ColumnState::Failed(error), None),
        }
        drop(slot);
        self.store.record_finished_load();
    }

    fn decode_column(
        &self,
        index: usize,
        fetched: Option<Bytes>,
    ) -> Result<Arc<Column>, LoadError> {
        let file = match &*self.slots[index].lock() {
            Slot {
                state: ColumnState::Resident(column),
                ..
            } => return Ok(column.clone()),
            slot => slot.file.clone(),
        };
        let decode = || match (file.map(|file| decode_file(&file)), &self.source) {
            (Some(Err(error)), Some(source)) => {
                tracing::warn!(%error, "reading a column from its image again");
                self.slots[index].lock().file = None;
                source.read_column(index, fetched)
            }
            (Some(result), _) => result,
            (None, Some(source)) => source.read_column(index, fetched),
            (None, None) => unreachable!("a column without a source is evicted only to a file"),
        };
        let result =
            catch_panic(decode).unwrap_or_else(|error| Err(LoadError::Lost(error.to_string())));
        let mut slot = self.slots[index].lock();
        match &result {
            Ok(column) => slot.summary = ColumnSummary::from_column(column),
            Err(error @ LoadError::Lost(_)) if !matches!(slot.state, ColumnState::Resident(_)) => {
                tracing::warn!(%error, "a column is lost");
                slot.state = ColumnState::Failed(error.clone());
            }
            Err(_) => {}
        }
        result.map(Arc::new)
    }

    /// Like `read_column`, but leaves a local file, which is faster to read than the image.
    /// `fetched` is `None` or the result of `fetch_column`.
    pub fn stream_column(
        &self,
        index: usize,
        fetched: Option<Bytes>,
    ) -> Result<Arc<Column>, LoadError> {
        let column = self.decode_column(index, fetched)?;
        self.save_column(index, &column);
        Ok(column)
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

    pub(super) fn evict_column(&self, index: usize) {
        let ColumnState::Resident(column) = self.slots[index].lock().state.clone() else {
            return;
        };
        self.save_column(index, &column);
        let mut slot = self.slots[index].lock();
        let is_unused = Arc::strong_count(&column) == 2;
        if is_unused && (slot.file.is_some() || self.has_source()) {
            (slot.state, slot.charge) = (ColumnState::Absent, None);
            (slot.value_index, slot.lookup_count) = (None, 0);
            (self.resident_bytes).fetch_sub(slot.summary.byte_count, Ordering::Relaxed);
        }
    }

    pub(super) fn delete_redundant_files(&self) {
        if self.has_source() {
            self.slots.iter().for_each(|slot| slot.lock().file = None);
        }
    }

    fn make_resident(&self, slot: &mut Slot, column: Arc<Column>) {
        slot.summary = ColumnSummary::from_column(&column);
        slot.charge = Some(self.store.charge_memory(slot.summary.byte_count));
        slot.state = ColumnState::Resident(column);
        (self.resident_bytes).fetch_add(slot.summary.byte_count, Ordering::Relaxed);
    }

    /// Writes the column to a local file, unless it has one, or it has a source and the disk is full.
    fn save_column(&self, index: usize, column: &Column) {
        let store = &self.store;
        let has_room =
            store.get_disk_bytes() + column.get_byte_size() <= store.get_disk_cache_limit();
        if self.slots[index].lock().file.is_some() || (self.has_source() && !has_room) {
            return;
        }
        let buffer = Vec::with_capacity(column.get_byte_size());
        let content = postcard::to_io(column, buffer).expect("a column is serializable");
        if let Ok(file) = store.write_file(&content) {
            self.slots[index].lock().file = Some(Arc::new(file));
        }
    }
}

fn decode_file(file: &LocalFile) -> Result<Column, LoadError> {
    let content = file.read_content();
    let content = content.map_err(|error| LoadError::Lost(error.to_string()))?;
    postcard::from_bytes(&content)
        .map_err(|error| LoadError::Lost(format!("an evicted column is malformed: {error}")))
}
