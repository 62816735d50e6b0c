//! The columns of all tables on the node, within one memory budget.
//!
//! A column is in memory, in a local file, or only in its Parquet image. A scan loads the columns
//! that it needs while there is room, and streams the others. `journal/scan-memory.md` has the
//! alternatives.

mod fetch_pool;
mod group;
mod local_file;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lakeshared_scheduler::{ThreadClass, set_thread_class};
use lakeshared_types::{abort_on_panic, catch_panic};
use parking_lot::{Condvar, Mutex};
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::fetch_pool::FetchPool;
pub use self::group::{ColumnGroup, ColumnSource, ColumnState, ColumnSummary, LoadError};
use self::local_file::LocalDirectory;
pub use self::local_file::LocalFile;

const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// A scan evicts no column that was used this recently. Under plain LRU, a repeated scan of more
/// than the memory would evict each column just before needing it again.
const PROTECTION_TIME: Duration = Duration::from_secs(5);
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
    /// Columns in memory or being loaded, and all other [`MemoryCharge`]s.
    memory_bytes: Arc<AtomicUsize>,
    /// The part of `memory_bytes` that only evicting stripes frees.
    overhead_bytes: Arc<AtomicUsize>,
    directory: Arc<LocalDirectory>,
    groups: Mutex<Vec<Weak<ColumnGroup>>>,
    /// Serializes evictions, so that two do not free the same shortfall.
    eviction_lock: Mutex<()>,
    has_write_failed: AtomicBool,
    is_warming: AtomicBool,
    fetch_pool: FetchPool,
    decode_pool: ThreadPool,
    finished_load_count: Mutex<u64>,
    load_finished: Condvar,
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
        Ok(Arc::new(ColumnStore {
            limits,
            memory_bytes: Arc::default(),
            overhead_bytes: Arc::default(),
            directory: LocalDirectory::create(directory)?,
            groups: Mutex::default(),
            eviction_lock: Mutex::default(),
            has_write_failed: AtomicBool::new(false),
            is_warming: AtomicBool::new(false),
            fetch_pool: FetchPool::default(),
            decode_pool: decode_pool.build().map_err(std::io::Error::other)?,
            finished_load_count: Mutex::default(),
            load_finished: Condvar::new(),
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

    pub fn write_file(&self, content: &[u8]) -> std::io::Result<LocalFile> {
        let result = self.directory.write_file(content);
        let had_failed = self
            .has_write_failed
            .swap(result.is_err(), Ordering::Relaxed);
        if let (Err(error), false) = (&result, had_failed) {
            tracing::warn!(%error, "cannot write to the column cache");
        }
        result
    }

    pub fn spawn_fetch(&self, fetch: impl FnOnce() + Send + 'static) {
        self.fetch_pool.spawn_task(Box::new(fetch));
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
        self.spawn_fetch(move || {
            let mut load_count = 0;
            for (group, index) in columns {
                let Some(group) = group.upgrade() else {
                    continue;
                };
                let start_time = Instant::now();
                group.request_column(index);
                while let ColumnState::Loading = group.use_column(index, start_time) {
                    load_count = store.wait_for_load(load_count, EVICTION_INTERVAL);
                }
                std::thread::sleep(start_time.elapsed() * WARMING_PAUSE_FACTOR);
            }
            store.is_warming.store(false, Ordering::Relaxed);
        });
    }

    /// Loads those of `columns` that fit in free memory, and waits for them. Each has its index and
    /// the time at which a scan last used its rows, if one has.
    pub fn load_columns(&self, columns: &[(Arc<ColumnGroup>, usize, Option<Instant>)]) {
        (columns.iter()).for_each(|(group, index, _)| group.request_column(*index));
        let mut load_count = 0;
        for &(ref group, index, use_time) in columns {
            while group.is_loading(index) {
                load_count = self.wait_for_load(load_count, EVICTION_INTERVAL);
            }
            if let Some(time) = use_time.max(group.get_last_use(index)) {
                group.use_column(index, time);
            }
        }
    }

    /// Evicts idle columns until `byte_count` more bytes can be loaded, as far as that is possible.
    pub fn make_room(&self, byte_count: usize) {
        let target_bytes = self.get_load_limit().saturating_sub(byte_count);
        if self.get_memory_bytes() > target_bytes {
            self.evict_columns(target_bytes, PROTECTION_TIME);
        }
    }

    pub fn enforce_limits(&self) {
        if self.is_over_memory_limit() {
            self.evict_columns(self.get_load_limit(), Duration::ZERO);
        }
        if self.get_disk_bytes() > self.get_disk_cache_limit() {
            let groups = self.list_groups().into_iter();
            groups
                .take_while(|_| self.get_disk_bytes() > self.get_disk_cache_limit())
                .for_each(|group| group.delete_redundant_files());
        }
    }

    /// Makes a caller that adds columns wait for eviction, if that has fallen behind.
    pub fn apply_backpressure(&self) {
        if self.get_memory_bytes() / 9 * 8 > self.limits.memory_bytes {
            drop(self.eviction_lock.lock());
        }
    }

    /// Waits up to `timeout` for the number of finished loads to differ from `known_count`, and
    /// returns it.
    pub fn wait_for_load(&self, known_count: u64, timeout: Duration) -> u64 {
        let mut count = self.finished_load_count.lock();
        self.load_finished
            .wait_while_for(&mut count, |count| *count == known_count, timeout);
        *count
    }

    fn record_finished_load(&self) {
        *self.finished_load_count.lock() += 1;
        self.load_finished.notify_all();
    }

    /// Loads leave a tenth of the memory to ingest, and eviction frees that much at a time.
    fn get_load_limit(&self) -> usize {
        self.limits.memory_bytes / 10 * 9
    }

    /// Files that only save decoding leave a tenth of the disk space to the others.
    fn get_disk_cache_limit(&self) -> usize {
        self.limits.disk_bytes / 10 * 9
    }

    fn reserve_memory(&self, byte_count: usize) -> Option<MemoryCharge> {
        let charge = self.charge_memory(byte_count);
        (self.get_memory_bytes() <= self.get_load_limit()).then_some(charge)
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

    /// Evicts the columns that were never scanned, and then the least recently scanned ones.
    fn evict_columns(&self, target_bytes: usize, min_idle_time: Duration) {
        let _guard = (self.eviction_lock.lock(), abort_on_panic());
        let groups = self.list_groups();
        let now = Instant::now();
        let mut candidates = Vec::new();
        for group in &groups {
            candidates.extend(
                (group.list_evictable_columns())
                    .filter(|(_, last_use)| last_use.is_none_or(|time| time + min_idle_time <= now))
                    .map(|(index, last_use)| (last_use, group, index)),
            );
        }
        candidates.sort_by_key(|(last_use, ..)| *last_use);
        for (_, group, index) in candidates {
            if self.get_memory_bytes() <= target_bytes {
                break;
            }
            group.evict_column(index);
        }
    }
}
