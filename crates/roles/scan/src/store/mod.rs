//! The columns of all tables on the node, within one memory budget.
//!
//! A column is in memory, or else in its Parquet image or, without one, in a local file. A scan keeps
//! a column that it has read only in place of less useful ones. `journal/image-tiers.md` has the
//! alternatives.

mod group;
mod local_file;
mod part_read;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use lakeshared_scheduler::{ThreadClass, set_thread_class};
use lakeshared_types::{abort_on_panic, catch_panic};
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

pub use self::group::{ColumnGroup, ColumnSource, ColumnSummary, LoadError, gather_rows};
use self::local_file::{LocalDirectory, LocalFile};
pub use self::part_read::{Encoding, PartRead, Tier};

/// The queue depth of the local disk.
const DISK_THREAD_COUNT: usize = 16;
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// A scan evicts no column that was used this recently.
const PROTECTION_TIME: Duration = Duration::from_secs(5);
/// A column that only one query has used evicts none that was used this recently.
const WORKING_SET_TIME: Duration = Duration::from_secs(600);
/// Scans renew the list of eviction candidates after this many times the duration of building it.
const LISTING_PAUSE_FACTOR: u32 = 20;
/// Bounds the memory of the reads of `load_columns`.
const LOAD_BATCH_COLUMN_COUNT: usize = 256;
const AMPLE_MEMORY_DIVISOR: usize = 2;
const WARMING_BATCH_COLUMN_COUNT: usize = 16;
/// Warming pauses for this many times the duration of each load.
const WARMING_PAUSE_FACTOR: u32 = 3;

pub struct StoreLimits {
    pub memory_bytes: usize,
    pub disk_bytes: usize,
    /// The threads that decode images. 0 means one for each core.
    pub thread_count: usize,
}

pub struct ColumnStore {
    limits: StoreLimits,
    /// Columns in memory, and all other [`MemoryCharge`]s.
    memory_bytes: Arc<AtomicUsize>,
    /// The part of `memory_bytes` that only evicting stripes frees.
    overhead_bytes: Arc<AtomicUsize>,
    /// The part of `memory_bytes` that [`PartRead`]s hold.
    read_bytes: Arc<AtomicUsize>,
    directory: Arc<LocalDirectory>,
    groups: Mutex<Vec<Weak<ColumnGroup>>>,
    /// Serializes evictions, so that two do not free the same shortfall.
    eviction_lock: Mutex<()>,
    has_write_failed: AtomicBool,
    is_warming: AtomicBool,
    candidates: Mutex<Candidates>,
    decode_pool: ThreadPool,
    disk_queue: Sender<DiskTask>,
    /// The end of the last read from each [`Tier`].
    progress_times: Arc<[Mutex<Instant>; 2]>,
}

type DiskTask = Box<dyn FnOnce() + Send>;

/// A column's group and index, and the time at which a scan last used its rows, if one has.
pub type ColumnLoad = (Arc<ColumnGroup>, usize, Option<Instant>);

/// A column's last use, group and index.
type Candidate = (Option<Instant>, Weak<ColumnGroup>, usize);

#[derive(Default)]
struct Candidates {
    /// The next victim is last.
    columns: Vec<Candidate>,
    expiration_time: Option<Instant>,
}

/// A part of the memory budget. Dropping it returns the part.
pub struct MemoryCharge {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl MemoryCharge {
    fn new(total_bytes: &Arc<AtomicUsize>, byte_count: usize) -> MemoryCharge {
        total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        MemoryCharge {
            total_bytes: total_bytes.clone(),
            byte_count,
        }
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.total_bytes
            .fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl ColumnStore {
    /// Empties `directory`. Nothing else may use it.
    pub fn open(directory: &Path, limits: StoreLimits) -> std::io::Result<Arc<ColumnStore>> {
        let decode_pool = ThreadPoolBuilder::new()
            .num_threads(limits.thread_count)
            .start_handler(|_| set_thread_class(ThreadClass::Compute))
            .thread_name(|index| format!("scan-decode-{index}"));
        let (disk_queue, tasks) = crossbeam_channel::unbounded::<DiskTask>();
        let progress_times = Arc::new([Instant::now(); 2].map(Mutex::new));
        for (tasks, times) in
            std::iter::repeat_n((tasks, progress_times.clone()), DISK_THREAD_COUNT)
        {
            let run_tasks = move || {
                let _policy = abort_on_panic();
                for task in tasks {
                    task();
                    *times[Tier::Disk as usize].lock() = Instant::now();
                }
            };
            std::thread::Builder::new()
                .name("scan-read".to_owned())
                .spawn(run_tasks)?;
        }
        Ok(Arc::new(ColumnStore {
            disk_queue,
            progress_times,
            limits,
            memory_bytes: Arc::default(),
            overhead_bytes: Arc::default(),
            read_bytes: Arc::default(),
            directory: LocalDirectory::create(directory)?,
            groups: Mutex::default(),
            eviction_lock: Mutex::default(),
            has_write_failed: AtomicBool::new(false),
            is_warming: AtomicBool::new(false),
            candidates: Mutex::default(),
            decode_pool: decode_pool.build().map_err(std::io::Error::other)?,
        }))
    }

    pub fn start_eviction(self: &Arc<ColumnStore>) -> std::io::Result<()> {
        let store = self.clone();
        let evict_forever = move || {
            loop {
                std::thread::sleep(EVICTION_INTERVAL);
                store.enforce_limits();
            }
        };
        let builder = std::thread::Builder::new().name("scan-evict".to_owned());
        builder.spawn(evict_forever).map(drop)
    }

    pub fn get_limits(&self) -> &StoreLimits {
        &self.limits
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    pub fn get_overhead_bytes(&self) -> usize {
        self.overhead_bytes.load(Ordering::Relaxed)
    }

    pub fn get_disk_bytes(&self) -> usize {
        self.directory.get_byte_count()
    }

    pub fn is_over_memory_limit(&self) -> bool {
        self.get_memory_bytes() > self.limits.memory_bytes
    }

    /// Tells whether loads can take another tenth of the memory.
    pub fn has_free_memory(&self) -> bool {
        self.get_memory_bytes() + self.limits.memory_bytes / 10 < self.get_load_limit()
    }

    /// Tells whether columns may be loaded that no scan has used yet.
    pub fn has_ample_memory(&self) -> bool {
        self.get_memory_bytes() < self.limits.memory_bytes / AMPLE_MEMORY_DIVISOR
    }

    /// Tells whether evicting columns is not enough to stay within the limits.
    pub fn is_exhausted(&self) -> bool {
        self.overhead_bytes.load(Ordering::Relaxed) > self.get_load_limit()
            || self.get_disk_bytes() > self.limits.disk_bytes
            || (self.has_write_failed.load(Ordering::Relaxed) && self.is_over_memory_limit())
    }

    /// Counts memory that is in use whether or not it fits. Eviction then makes room for it.
    pub fn charge_memory(&self, byte_count: usize) -> MemoryCharge {
        MemoryCharge::new(&self.memory_bytes, byte_count)
    }

    /// Counts the indexes, bitmaps and open segments of tables.
    pub fn charge_overhead(&self, byte_count: usize) -> [MemoryCharge; 2] {
        [&self.memory_bytes, &self.overhead_bytes].map(|total| MemoryCharge::new(total, byte_count))
    }

    fn write_file(&self, content: &[u8]) -> std::io::Result<LocalFile> {
        let result = self.directory.write_file(content);
        let had_failed = self
            .has_write_failed
            .swap(result.is_err(), Ordering::Relaxed);
        if let (Err(error), false) = (&result, had_failed) {
            tracing::warn!(%error, "cannot write to the column cache");
        }
        result
    }

    /// Creates a read whose content counts as table memory.
    pub fn create_read(&self, tier: Tier, encoding: Encoding, byte_count: usize) -> Arc<PartRead> {
        let charges = [&self.memory_bytes, &self.read_bytes]
            .map(|total| MemoryCharge::new(total, byte_count));
        Arc::new(PartRead::new(tier, encoding, byte_count, charges))
    }

    /// Queues `read_file` for a thread that may wait for the local disk.
    pub fn start_disk_read(&self, read_file: impl FnOnce() + Send + 'static) {
        (self.disk_queue.send(Box::new(read_file))).expect("the threads outlive the queue");
    }

    pub fn record_progress(&self, tier: Tier) {
        *self.progress_times[tier as usize].lock() = Instant::now();
    }

    pub fn get_progress_time(&self, tier: Tier) -> Instant {
        *self.progress_times[tier as usize].lock()
    }

    pub fn get_read_bytes(&self) -> usize {
        self.read_bytes.load(Ordering::Relaxed)
    }

    /// Its tasks must not block.
    pub fn get_decode_pool(&self) -> &ThreadPool {
        &self.decode_pool
    }

    /// Waits for `decode`, which must not block, to run on a decoding thread.
    pub fn run_decoding(
        &self,
        decode: impl FnOnce() -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        self.decode_pool.install(|| catch_panic(decode)?)
    }

    /// Loads `columns` into free memory in the background, with a fraction of one core. It does
    /// nothing while an earlier call's columns are loading.
    pub fn warm_columns(self: &Arc<ColumnStore>, columns: Vec<(Weak<ColumnGroup>, usize)>) {
        if self.is_warming.swap(true, Ordering::Relaxed) {
            return;
        }
        let store = self.clone();
        let load_slowly = move || {
            for batch in columns.chunks(WARMING_BATCH_COLUMN_COUNT) {
                let start_time = Instant::now();
                let batch = batch
                    .iter()
                    .filter_map(|(group, index)| Some((group.upgrade()?, *index, None)));
                store.load_columns(&Vec::from_iter(batch), usize::MAX);
                std::thread::sleep(start_time.elapsed() * WARMING_PAUSE_FACTOR);
            }
            store.is_warming.store(false, Ordering::Relaxed);
        };
        let builder = std::thread::Builder::new().name("scan-warming".to_owned());
        if builder.spawn(load_slowly).is_err() {
            self.is_warming.store(false, Ordering::Relaxed);
        }
    }

    /// Loads those of `columns` that fit in free memory, and waits for them. Up to `thread_count`
    /// threads decode. Consecutive columns of one group can share a request.
    pub fn load_columns(&self, columns: &[ColumnLoad], thread_count: usize) {
        for batch in columns.chunks(LOAD_BATCH_COLUMN_COUNT) {
            let mut free_bytes = self
                .get_load_limit()
                .saturating_sub(self.get_cached_bytes());
            let mut loads = Vec::new();
            for group_columns in batch.chunk_by(|left, right| Arc::ptr_eq(&left.0, &right.0)) {
                let (group, mut indexes) = (&group_columns[0].0, Vec::new());
                for &(_, index, use_time) in group_columns {
                    if let Some(time) = use_time {
                        group.use_column(index, time);
                    }
                    let byte_count = group.get_summary(index).byte_count;
                    if !group.is_resident(index) && byte_count <= free_bytes {
                        free_bytes -= byte_count;
                        indexes.push(index);
                    }
                }
                let reads = group.request_columns(&indexes).into_iter().zip(indexes);
                loads.extend(reads.map(|(reads, index)| (group, index, reads)));
            }
            // The scan that needs a column reports its error.
            for read in loads.iter().flat_map(|(_, _, reads)| reads) {
                let _ = read.wait_for_result();
            }
            let min_length = loads.len().div_ceil(thread_count);
            let loads = loads.into_par_iter().with_min_len(min_length);
            self.decode_pool.install(|| {
                loads.for_each(|(group, index, reads)| {
                    if let Ok(column) = group.finish_reads(index, &reads) {
                        group.admit_column(index, column);
                    }
                });
            });
        }
    }

    /// Evicts columns until one of `byte_count` fits, but only those that no scan has used since its
    /// `earlier_use`. So one pass over other data leaves the working set in memory, and a repeated
    /// scan of more than the memory keeps the same part there. Returns whether it fits.
    fn make_room(&self, byte_count: usize, earlier_use: Option<Instant>) -> bool {
        while self.get_cached_bytes() + byte_count > self.get_load_limit() {
            let idle_time = earlier_use.map_or(WORKING_SET_TIME, |time| time.elapsed());
            let Some((group, index)) =
                self.choose_victim(idle_time.clamp(PROTECTION_TIME, WORKING_SET_TIME))
            else {
                return false;
            };
            // On a full disk, each new list of candidates starts with the same columns.
            if !group.evict_column(index) {
                return false;
            }
        }
        true
    }

    fn choose_victim(&self, min_idle_time: Duration) -> Option<(Arc<ColumnGroup>, usize)> {
        let (mut candidates, now) = (self.candidates.try_lock()?, Instant::now());
        if candidates.expiration_time < Some(now) {
            candidates.columns = self.list_candidates();
            let lifetime = EVICTION_INTERVAL.max(now.elapsed() * LISTING_PAUSE_FACTOR);
            candidates.expiration_time = Some(now + lifetime);
        }
        let is_idle =
            |last_use: Option<Instant>| last_use.is_none_or(|time| time + min_idle_time < now);
        loop {
            let (_, group, index) = candidates
                .columns
                .pop_if(|(last_use, ..)| is_idle(*last_use))?;
            if let Some(group) = group
                .upgrade()
                .filter(|group| is_idle(group.get_last_use(index)))
            {
                return Some((group, index));
            }
        }
    }

    pub fn enforce_limits(&self) {
        if !self.is_over_memory_limit() {
            return;
        }
        let _guard = (self.eviction_lock.lock(), abort_on_panic());
        let mut candidates = self.list_candidates();
        while (self.is_over_memory_limit() || self.get_cached_bytes() > self.get_load_limit())
            && let Some((_, group, index)) = candidates.pop()
        {
            group.upgrade().map(|group| group.evict_column(index));
        }
    }

    /// Makes a caller that adds columns wait for eviction, if that has fallen behind.
    pub fn apply_backpressure(&self) {
        if self.get_memory_bytes() / 9 * 8 > self.limits.memory_bytes {
            drop(self.eviction_lock.lock());
        }
    }

    /// Returns the memory in use without that of reads, which end soon.
    fn get_cached_bytes(&self) -> usize {
        self.get_memory_bytes()
            .saturating_sub(self.get_read_bytes())
    }

    /// Loads leave a tenth of the memory to ingest and reads, and eviction frees that much at a time.
    fn get_load_limit(&self) -> usize {
        self.limits.memory_bytes / 10 * 9
    }

    fn reserve_memory(&self, byte_count: usize) -> Option<MemoryCharge> {
        let charge = self.charge_memory(byte_count);
        (self.get_cached_bytes() <= self.get_load_limit()).then_some(charge)
    }

    fn register_group(&self, group: &Arc<ColumnGroup>) {
        let mut groups = self.groups.lock();
        if groups.len() == groups.capacity() {
            groups.retain(|group| group.strong_count() > 0);
            let group_count = groups.len();
            groups.reserve(group_count);
        }
        groups.push(Arc::downgrade(group));
    }

    fn list_groups(&self) -> Vec<Arc<ColumnGroup>> {
        self.groups
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .collect()
    }

    /// Returns the evictable columns, from the most recently scanned to those that were never scanned.
    fn list_candidates(&self) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for group in self.list_groups() {
            let columns = group.list_evictable_columns();
            candidates
                .extend(columns.map(|(index, last_use)| (last_use, Arc::downgrade(&group), index)));
        }
        candidates.sort_by_key(|(last_use, ..)| std::cmp::Reverse(*last_use));
        candidates
    }
}
