//! A node's states, within a memory limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakeshared_types::Lsn;
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::history::History;
use super::matching::Signature;
use super::state::State;
use super::variations::RecentMisses;

const MAX_HISTORY_COUNT: usize = 1 << 16;
/// Lookups and evictions visit every entry.
const MAX_ENTRY_COUNT: usize = 4096;
/// One state takes at most this fraction of the capacity.
const STATE_CAPACITY_DIVISOR: usize = 2;
/// Scan nodes retain changes for less than this, so an entry that was unused for longer is useless.
const MAX_IDLE_TIME: Duration = Duration::from_secs(20 * 60);
/// Longer than most queries take from their snapshot to their lookup.
const EARLIER_STATE_LIFETIME: Duration = Duration::from_secs(1);
/// The typical size of the WAL of a changed row, by which a state's age compares with its size.
const WAL_BYTES_PER_CHANGE: u64 = 128;

/// The sizes and costs by which the cache decides. No result depends on them.
#[derive(Clone, Copy)]
pub struct CachePolicy {
    pub max_state_row_count: usize,
    /// A join's input that scans at most this many rows is evaluated whole instead of by key, and
    /// such aggregations get no merged state.
    pub small_row_count: u64,
    /// Up to this many changes of a join's input are searched for pairs that cancel, on one core.
    pub max_cancelled_row_count: usize,
    /// The assumed CPU time for each input row of a state with lifted parameters.
    pub lifting_time_per_row: Duration,
    /// The same for each of its groups, which every thread holds and merges.
    pub lifting_time_per_group: Duration,
    /// A query computes a state that takes longer than its own scan only within this CPU time.
    pub max_foreground_time: Duration,
    /// A use of a state can take this long even if the scan is faster.
    pub min_time_limit: Duration,
    /// No work on a state is abandoned before it has used this CPU time.
    pub min_time_budget: Duration,
}

impl Default for CachePolicy {
    fn default() -> CachePolicy {
        CachePolicy {
            max_state_row_count: 1 << 20,
            small_row_count: 1 << 17,
            max_cancelled_row_count: 1 << 17,
            lifting_time_per_row: Duration::from_nanos(8),
            lifting_time_per_group: Duration::from_micros(4),
            max_foreground_time: Duration::from_millis(10),
            min_time_limit: Duration::from_millis(5),
            min_time_budget: Duration::from_millis(250),
        }
    }
}

/// What computing the groups takes, in CPU time.
#[derive(Clone, Copy)]
pub struct ScanCost {
    /// For one query, without the state.
    pub query_time: Duration,
    /// For the whole state.
    pub state_time: Duration,
    /// With the state instead: a moving average of its uses.
    pub hit_time: Duration,
}

/// A state with the properties that its successors inherit.
#[derive(Clone)]
pub struct CachedState {
    pub state: Arc<State>,
    pub fingerprint: u64,
    pub history: Arc<History>,
    pub cost: ScanCost,
    pub definition_bytes: usize,
}

struct Entry {
    signature: Signature,
    latest: CachedState,
    /// For queries whose snapshots precede `latest`, with the time of its replacement. Other states
    /// than those with extremes can also go backward.
    earlier: Option<(Arc<State>, Instant)>,
    byte_count: usize,
    hit_count: u32,
    /// The consecutive hits that took longer than a scan.
    slow_hit_count: u32,
    use_time: Instant,
}

impl Entry {
    /// Estimates the CPU time that the entry saves for each byte and second.
    fn estimate_benefit(&self, now: Instant) -> f64 {
        let idle_seconds = now.duration_since(self.use_time).as_secs_f64();
        self.latest.cost.query_time.as_secs_f64() * f64::from(self.hit_count + 1).sqrt()
            / (self.byte_count as f64 * (idle_seconds + 1.0))
    }
}

pub struct AggregateCache {
    pub(super) policy: CachePolicy,
    capacity_bytes: usize,
    /// By the fingerprint of the first definition.
    entries: Mutex<HashMap<u64, Entry>>,
    histories: Cache<u64, Arc<History>>,
    pub(super) recent_misses: Mutex<RecentMisses>,
    reused_row_count: AtomicU64,
}

impl AggregateCache {
    pub fn new(capacity_bytes: usize, policy: CachePolicy) -> AggregateCache {
        AggregateCache {
            policy,
            capacity_bytes,
            entries: Mutex::default(),
            histories: Cache::new(MAX_HISTORY_COUNT),
            recent_misses: Mutex::default(),
            reused_row_count: AtomicU64::new(0),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.entries
            .lock()
            .values()
            .map(|entry| entry.byte_count)
            .sum()
    }

    /// Returns the number of rows that queries have not aggregated again because of the cache.
    pub fn get_reused_row_count(&self) -> u64 {
        self.reused_row_count.load(Ordering::Relaxed)
    }

    pub(super) fn get_max_state_bytes(&self) -> usize {
        self.capacity_bytes / STATE_CAPACITY_DIVISOR
    }

    pub(super) fn get_history(&self, fingerprint: u64) -> Arc<History> {
        let create_history = || Ok::<_, std::convert::Infallible>(Arc::default());
        let Ok(history) = self
            .histories
            .get_or_insert_with(&fingerprint, create_history);
        history
    }

    /// Returns the states that may answer `query` at `lsn`, cheapest first.
    pub(super) fn list_candidates(&self, query: Signature, lsn: Lsn) -> Vec<CachedState> {
        let choose_state = |entry: &Entry| {
            let mut cached = entry.latest.clone();
            if let Some((state, _)) = entry.earlier.as_ref().filter(|_| lsn < cached.state.lsn) {
                cached.state = state.clone();
            }
            cached
        };
        let mut candidates: Vec<_> = (self.entries.lock().values())
            .filter(|entry| entry.signature.may_answer(query))
            .map(choose_state)
            .collect();
        candidates.sort_by_cached_key(|CachedState { state, .. }| {
            state.count_rows() as u64 + state.lsn.0.abs_diff(lsn.0) / WAL_BYTES_PER_CHANGE
        });
        candidates
    }

    pub(super) fn get_state(&self, fingerprint: u64) -> Option<CachedState> {
        Some(self.entries.lock().get(&fingerprint)?.latest.clone())
    }

    /// Stores `cached`, unless the entry has a state with a later LSN.
    pub(super) fn store_state(&self, cached: CachedState) {
        let state_bytes = cached.state.count_bytes() + cached.definition_bytes;
        if state_bytes > self.get_max_state_bytes() || cached.state.has_toast_pointers() {
            return self.remove_entry(cached.fingerprint);
        }
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let entry = entries.entry(cached.fingerprint).or_insert_with(|| Entry {
            signature: Signature::new(&cached.state.definition),
            latest: cached.clone(),
            earlier: None,
            byte_count: 0,
            hit_count: 0,
            slow_hit_count: 0,
            use_time: now,
        });
        if cached.state.lsn < entry.latest.state.lsn {
            return;
        }
        let replaced = std::mem::replace(&mut entry.latest, cached).state;
        entry
            .earlier
            .take_if(|(_, time)| now - *time > EARLIER_STATE_LIFETIME);
        if replaced.has_extremes() {
            entry.earlier.get_or_insert((replaced, now));
        }
        let earlier_bytes = entry
            .earlier
            .as_ref()
            .map_or(0, |(state, _)| state.count_bytes());
        (entry.byte_count, entry.use_time) = (state_bytes + earlier_bytes, now);
        self.evict_entries(&mut entries, now);
    }

    fn evict_entries(&self, entries: &mut HashMap<u64, Entry>, now: Instant) {
        entries.retain(|_, entry| now.duration_since(entry.use_time) < MAX_IDLE_TIME);
        let mut byte_count: usize = entries.values().map(|entry| entry.byte_count).sum();
        let is_full = |byte_count, entry_count| {
            byte_count > self.capacity_bytes || entry_count > MAX_ENTRY_COUNT
        };
        if !is_full(byte_count, entries.len()) {
            return;
        }
        let mut benefits: Vec<_> = (entries.iter())
            .map(|(&fingerprint, entry)| (entry.estimate_benefit(now), fingerprint))
            .collect();
        benefits.sort_by(|left, right| right.0.total_cmp(&left.0));
        while is_full(byte_count, entries.len())
            && let Some(entry) = benefits
                .pop()
                .and_then(|(_, fingerprint)| entries.remove(&fingerprint))
        {
            byte_count -= entry.byte_count;
        }
    }

    /// Removes the entry after several slow hits in a row.
    pub(super) fn record_hit(
        &self,
        fingerprint: u64,
        reused_row_count: u64,
        cpu_time: Duration,
        is_slow: bool,
    ) {
        const MAX_SLOW_HIT_COUNT: u32 = 2;
        self.reused_row_count
            .fetch_add(reused_row_count, Ordering::Relaxed);
        let mut entries = self.entries.lock();
        if let Some(entry) = entries.get_mut(&fingerprint) {
            entry.hit_count = entry.hit_count.saturating_add(1).min(u16::MAX.into());
            let hit_time = &mut entry.latest.cost.hit_time;
            *hit_time = (*hit_time * 3 + cpu_time) / 4;
            entry.slow_hit_count = if is_slow { entry.slow_hit_count + 1 } else { 0 };
            if entry.slow_hit_count > MAX_SLOW_HIT_COUNT {
                entries.remove(&fingerprint);
            }
        }
    }

    pub(super) fn remove_entry(&self, fingerprint: u64) {
        self.entries.lock().remove(&fingerprint);
    }
}
