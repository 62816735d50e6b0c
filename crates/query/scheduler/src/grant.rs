//! Memory grants.
//!
//! Each run of a fragment has a grant, which grows and shrinks with its reservations. A grant that
//! cannot grow waits, and *revokes* grants of lower priority, whose fragments then start again. The
//! grant with the highest priority can always reach its limit, and no fragment waits for another
//! node's memory or for a client while it holds a grant that others need. So grants cannot deadlock.
//! The exception is a *blocked* grant, whose rows cannot spill. No grant waits for its memory.
//! See `journal/memory-grants.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use lakeshared_plan::{MEMORY_LIMIT_REASON, ScanError, ScanFragmentStatus};
use lakeshared_types::abort_on_panic;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::concurrency::ConcurrencyLimit;
use crate::reservation::add_within_limit;
use crate::slice::run_blocking;
use crate::usage::QueryUsage;
use crate::{Result, WorkerPool};

/// The reserve and the retained memory each get this part of the node's query memory.
const POOL_DIVISOR: usize = 8;
/// A grant of up to this part of the reserve comes from the reserve.
const SMALL_GRANT_DIVISOR: usize = 4;
/// A new query does not count on the memory of a job that needs all cores for longer than this,
const LONG_JOB_TIME: Duration = Duration::from_secs(1);
/// but always on this part of the general pool.
const MIN_OBTAINABLE_DIVISOR: usize = 8;
/// Cursor buffers get this part of the general pool,
const CURSOR_DIVISOR: usize = 2;
/// but at least this much.
const MIN_CURSOR_LIMIT_BYTES: usize = 64 << 20;
/// A grant behind another of its role enters the general pool only if it and all higher grants could
/// then still grow by this part, for each such grant. Otherwise it would soon be revoked.
const GROWTH_MARGIN_DIVISOR: usize = 2;
/// A query that needs all cores for longer than this meets the concurrency limit early,
const HEAVY_QUERY_TIME: Duration = Duration::from_millis(200);
/// once its grant exceeds this part of the reserve. Its work would otherwise be revoked.
const HEAVY_GRANT_DIVISOR: usize = 64;
/// Operators release memory in small steps, which need not each cause a review.
const MIN_REVIEW_INTERVAL: Duration = Duration::from_millis(2);
/// One waiting thread checks this often for cancellation, and for revocations that have become due.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The others check their CPU limit this often, and whether that thread still exists.
const PASSIVE_RECHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pool {
    /// For small grants. The cheapest query has the highest priority.
    Reserve,
    /// The oldest query of each role has the highest priority, then the second oldest, and so on.
    General,
}

/// The part of a grant that is read without the lock.
#[derive(Debug, Default)]
struct GrantSignals {
    /// The fragment must unwind and start again.
    is_revoked: AtomicBool,
    /// The fragment is pinned, and must finish without waiting for its client.
    is_recalled: AtomicBool,
    changed: Condvar,
}

#[derive(Debug)]
struct GrantEntry {
    workers: Arc<WorkerPool>,
    usage: Arc<QueryUsage>,
    signals: Arc<GrantSignals>,
    pool: Pool,
    granted_bytes: usize,
    /// Includes the reservations that are waiting.
    reserved_bytes: usize,
    request: GrantRequest,
    /// The fragment has sent rows to the client, so it cannot start again.
    is_pinned: bool,
    /// The pinned fragment returns at most the rows that it holds, so a recall needs little spill space.
    has_bounded_output: bool,
    /// The pinned fragment waits for its client, so a recall cannot free the memory.
    is_blocked: bool,
    wait_start_time: Option<Instant>,
    /// The query's CPU time on this node when the grant was opened.
    start_cpu_time: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct GrantRequest {
    /// The grant never shrinks below this.
    pub min_bytes: usize,
    /// False after a revocation, so that each fragment is evicted from the reserve at most once.
    pub can_use_reserve: bool,
    pub core_count: usize,
}

impl GrantEntry {
    fn get_required_bytes(&self) -> usize {
        self.reserved_bytes.max(self.request.min_bytes)
    }

    fn is_ending(&self) -> bool {
        self.signals.is_revoked.load(Relaxed) || self.signals.is_recalled.load(Relaxed)
    }

    fn holds_memory(&self, pool: Pool) -> bool {
        self.pool == pool && self.granted_bytes > 0
    }

    fn is_long(&self) -> bool {
        self.usage.get_remaining_time() > LONG_JOB_TIME * self.request.core_count as u32
    }

    fn is_waiting(&self) -> bool {
        self.get_required_bytes() > self.granted_bytes && !self.is_ending()
    }

    /// Returns how long all cores would need to repeat the fragment's work.
    fn get_restart_time(&self) -> Duration {
        match self.is_pinned {
            true => RECHECK_INTERVAL,
            false => {
                (self.usage.get_local_time() - self.start_cpu_time) / self.request.core_count as u32
            }
        }
    }
}

#[derive(Debug, Default)]
struct GrantTable {
    entries: BTreeMap<u64, GrantEntry>,
    concurrency: ConcurrencyLimit,
    next_id: u64,
    /// Indexed by `Pool`.
    granted_bytes: [usize; 2],
    /// The size of the reserve, and of the retained memory before it borrows.
    part_bytes: usize,
    general_bytes: usize,
    max_grant_bytes: usize,
    retained_bytes: Arc<AtomicUsize>,
    /// The buffers of open cursors, which take their memory from the general pool.
    cursor_bytes: usize,
    waiting_thread_count: usize,
    /// Whether one of the waiting threads reviews the grants periodically.
    has_reviewer: bool,
    /// When all waiting grants were last considered.
    review_time: Option<Instant>,
}

impl GrantTable {
    fn get_entry(&mut self, id: u64) -> &mut GrantEntry {
        self.entries.get_mut(&id).expect("the grant is open")
    }

    /// Returns the part of the general pool that neither retained rows nor cursor buffers take.
    fn get_grantable_bytes(&self) -> usize {
        let borrowed_bytes = self
            .retained_bytes
            .load(Relaxed)
            .saturating_sub(self.part_bytes);
        (self.general_bytes).saturating_sub(borrowed_bytes + self.cursor_bytes)
    }

    fn get_capacity(&self, pool: Pool) -> usize {
        match pool {
            Pool::Reserve => self.part_bytes,
            Pool::General => self.get_grantable_bytes().max(self.max_grant_bytes),
        }
    }

    /// Recalls the oldest grants with bounded output that do not fit beside the cursor buffers. The
    /// capacity never falls below `max_grant_bytes`, so no waiting grant would recall them.
    fn recall_excess_grants(&mut self) {
        let mut remaining_bytes = self.get_grantable_bytes();
        if self.granted_bytes[Pool::General as usize] <= remaining_bytes {
            return;
        }
        let is_candidate = |entry: &&GrantEntry| {
            entry.has_bounded_output && entry.holds_memory(Pool::General) && !entry.is_ending()
        };
        for entry in self.entries.values().rev().filter(is_candidate) {
            match remaining_bytes.checked_sub(entry.granted_bytes) {
                Some(byte_count) => remaining_bytes = byte_count,
                None => entry.signals.is_recalled.store(true, Relaxed),
            }
        }
    }

    fn get_free_bytes(&self, pool: Pool) -> usize {
        self.get_capacity(pool)
            .saturating_sub(self.granted_bytes[pool as usize])
    }

    /// Fails if grant `id` could reach its required size only with the memory of blocked grants.
    fn check_blocked_grants(&self, id: u64) -> Result<()> {
        let entry = &self.entries[&id];
        let pool = self.choose_pool(entry);
        let blocked_entries =
            (self.entries.values()).filter(|other| other.is_blocked && other.pool == pool);
        let blocked_bytes: usize = blocked_entries.map(|other| other.granted_bytes).sum();
        let limit_bytes = self.get_capacity(pool).saturating_sub(blocked_bytes);
        match entry.is_waiting() && blocked_bytes > 0 && entry.get_required_bytes() > limit_bytes {
            true => Err(ScanError::Overloaded(format!(
                "{MEMORY_LIMIT_REASON} of {limit_bytes} bytes on a scan node, where open cursors \
                 hold {blocked_bytes} bytes and cannot spill; see scan.spill_mib"
            ))),
            false => Ok(()),
        }
    }

    fn choose_pool(&self, entry: &GrantEntry) -> Pool {
        let max_bytes = self.part_bytes / SMALL_GRANT_DIVISOR;
        match entry.pool == Pool::Reserve && entry.get_required_bytes() <= max_bytes {
            true => Pool::Reserve,
            false => Pool::General,
        }
    }

    /// Returns the pool for the required size of grant `id`, and how many bytes that pool lacks.
    fn find_shortfall(&self, id: u64) -> (Pool, usize) {
        let entry = &self.entries[&id];
        let pool = self.choose_pool(entry);
        let own_bytes = if pool == entry.pool {
            entry.granted_bytes
        } else {
            0
        };
        let total_bytes =
            self.granted_bytes[pool as usize] - own_bytes + entry.get_required_bytes();
        (pool, total_bytes.saturating_sub(self.get_capacity(pool)))
    }

    fn set_grant(&mut self, id: u64, pool: Pool, byte_count: usize) {
        let entry = self.entries.get_mut(&id).expect("the grant is open");
        self.granted_bytes[entry.pool as usize] -= entry.granted_bytes;
        self.granted_bytes[pool as usize] += byte_count;
        (entry.pool, entry.granted_bytes) = (pool, byte_count);
        if entry.holds_memory(Pool::General) {
            self.concurrency.admit_query(&entry.usage);
        }
        if !entry.is_waiting()
            && let Some(start_time) = entry.wait_start_time.take()
        {
            entry.usage.shortage.lock().wait_time += start_time.elapsed();
            entry.signals.changed.notify_all();
        }
    }

    fn grant_required_bytes(&mut self, id: u64, pool: Pool) {
        self.set_grant(id, pool, self.entries[&id].get_required_bytes());
    }

    /// Brings grant `id` to its required size, as far as that needs no wait.
    fn resize_grant(&mut self, id: u64) {
        let _policy = abort_on_panic();
        let entry = &self.entries[&id];
        let (pool, shortfall_bytes) = self.find_shortfall(id);
        let is_entering = pool == Pool::General && !entry.holds_memory(pool);
        if entry.get_required_bytes() <= entry.granted_bytes {
            self.grant_required_bytes(id, entry.pool);
            self.review_grants_after(MIN_REVIEW_INTERVAL);
        } else if entry.is_pinned
            || (shortfall_bytes == 0 && !is_entering && !self.is_at_concurrency_limit(id))
        {
            // A pinned fragment has built its tables, and reserves only bounded buffers.
            self.grant_required_bytes(id, pool);
        } else {
            self.review_grants();
        }
    }

    /// Returns the grants that hold memory of `pool` or wait for it, by descending priority.
    fn rank_grants(&self, pool: Pool) -> Vec<u64> {
        let mut entries: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| entry.pool == pool || self.choose_pool(entry) == pool)
            .collect();
        if pool == Pool::Reserve {
            entries.sort_by_cached_key(|(_, entry)| {
                (self.choose_pool(entry) != pool, entry.usage.estimate_cost())
            });
        } else {
            entries.sort_by_key(|(_, entry)| entry.usage.arrival_time);
            let get_share = |entry: &GrantEntry| f64::from(entry.usage.origin.limits.share.max(1));
            let (mut counts, mut server_shares) = (HashMap::new(), [0.0; 2]);
            for (_, entry) in &entries {
                if counts.insert(entry.usage.get_share_key(), 0.0).is_none() {
                    server_shares[usize::from(entry.usage.origin.is_writer)] += get_share(entry);
                }
            }
            entries.sort_by_cached_key(|(_, entry)| {
                let server_share = entry.workers.get_server_share(entry.usage.origin.is_writer);
                let total_share = server_shares[usize::from(entry.usage.origin.is_writer)];
                let weight = f64::from(server_share.max(1)) * get_share(entry) / total_share;
                let count = counts.entry(entry.usage.get_share_key()).or_default();
                // The bits of a non-negative float have its order.
                (std::mem::replace(count, *count + 1.0) / weight).to_bits()
            });
        }
        // A client can keep a pinned grant for any time, and a recall loses no work.
        entries.sort_by_key(|(_, entry)| entry.is_pinned);
        entries.into_iter().map(|(&id, _)| id).collect()
    }

    /// Reviews the waiting grants unless that has happened within `interval`.
    fn review_grants_after(&mut self, interval: Duration) {
        if self.waiting_thread_count > 0
            && self
                .review_time
                .is_none_or(|time| time.elapsed() >= interval)
        {
            self.review_grants();
        }
    }

    fn review_grants(&mut self) {
        let _policy = abort_on_panic();
        self.review_time = Some(Instant::now());
        for pool in [Pool::General, Pool::Reserve] {
            let ids = self.rank_grants(pool);
            let mut holder_ids = ids.clone();
            holder_ids.retain(|id| self.entries[id].holds_memory(pool));
            let (mut higher_ids, mut lower_ids) = (Vec::new(), holder_ids.as_slice());
            for id in ids {
                let entry = &self.entries[&id];
                if entry.usage.is_cancelled.load(Relaxed) {
                    entry.signals.changed.notify_all();
                }
                lower_ids = lower_ids.strip_prefix(&[id]).unwrap_or(lower_ids);
                let is_waiting =
                    self.entries[&id].is_waiting() && self.find_shortfall(id).0 == pool;
                if is_waiting
                    && !self.is_at_concurrency_limit(id)
                    && !self.must_defer(id, &higher_ids)
                    && !self.serve_grant(id, lower_ids)
                {
                    break;
                }
                if self.entries[&id].holds_memory(pool) {
                    higher_ids.push(id);
                }
            }
        }
    }

    fn is_at_concurrency_limit(&self, id: u64) -> bool {
        let entry = &self.entries[&id];
        let heavy_time = HEAVY_QUERY_TIME * entry.request.core_count as u32;
        let is_heavy = entry.get_required_bytes() > self.part_bytes / HEAVY_GRANT_DIVISOR
            && Duration::from_nanos(entry.usage.estimate_cost()) > heavy_time;
        (is_heavy || self.choose_pool(entry) == Pool::General)
            && self.concurrency.must_wait(&entry.usage)
            && entry.workers.is_saturated()
    }

    /// See [`GROWTH_MARGIN_DIVISOR`]. Long jobs have stopped growing, and do not count.
    fn must_defer(&self, id: u64, higher_ids: &[u64]) -> bool {
        let entry = &self.entries[&id];
        if entry.holds_memory(Pool::General) || self.choose_pool(entry) == Pool::Reserve {
            return false;
        }
        let required_bytes = entry.get_required_bytes();
        let (mut older_count, mut total_bytes) = (0, required_bytes);
        for other in higher_ids
            .iter()
            .map(|id| &self.entries[id])
            .filter(|other| !other.is_long())
        {
            older_count += usize::from(other.usage.get_share_key() == entry.usage.get_share_key());
            total_bytes += other.granted_bytes;
        }
        let margin_bytes = total_bytes * older_count / GROWTH_MARGIN_DIVISOR;
        older_count > 0 && required_bytes + margin_bytes > self.get_free_bytes(Pool::General)
    }

    /// Grows grant `id`, or takes memory from `lower_ids` for it. Returns false if the free memory
    /// must be kept for it. A grant that lacks more than `lower_ids` hold lets those pass.
    fn serve_grant(&mut self, id: u64, lower_ids: &[u64]) -> bool {
        let (pool, mut shortfall_bytes) = self.find_shortfall(id);
        let mut victim_ids = Vec::new();
        for is_ending in [true, false] {
            for &victim_id in lower_ids.iter().rev() {
                if shortfall_bytes == 0 {
                    break;
                }
                let victim = &self.entries[&victim_id];
                let can_free_memory = !victim.is_blocked || self.can_leave_reserve(victim);
                if victim.holds_memory(pool) && victim.is_ending() == is_ending && can_free_memory {
                    shortfall_bytes = shortfall_bytes.saturating_sub(victim.granted_bytes);
                    victim_ids.push(victim_id);
                }
            }
        }
        if shortfall_bytes > 0 {
            return true;
        }
        let wait_time = self.entries[&id]
            .wait_start_time
            .map_or(Duration::ZERO, |time| time.elapsed());
        for victim_id in victim_ids {
            let victim = &self.entries[&victim_id];
            if self.can_leave_reserve(victim) {
                self.set_grant(victim_id, Pool::General, victim.granted_bytes);
            } else if pool == Pool::Reserve || wait_time >= victim.get_restart_time() {
                self.revoke_grant(victim_id);
            }
        }
        let is_satisfiable = self.find_shortfall(id).1 == 0;
        if is_satisfiable {
            self.grant_required_bytes(id, pool);
        }
        is_satisfiable
    }

    fn can_leave_reserve(&self, entry: &GrantEntry) -> bool {
        entry.pool == Pool::Reserve && entry.granted_bytes <= self.get_free_bytes(Pool::General)
    }

    fn revoke_grant(&mut self, id: u64) {
        let entry = self.get_entry(id);
        if entry.is_pinned {
            entry.signals.is_recalled.store(true, Relaxed);
        } else if !entry.signals.is_revoked.swap(true, Relaxed) {
            entry.usage.revoked_count.fetch_add(1, Relaxed);
            entry.request.min_bytes = entry.get_required_bytes();
            entry.request.can_use_reserve = false;
            entry.signals.changed.notify_all();
        }
    }
}

/// The query memory of one node.
#[derive(Debug)]
pub struct MemoryManager {
    table: Mutex<GrantTable>,
    /// Memory outside grants, for rows that wait for a later stage or for the client. Nothing waits
    /// for it: rows spill once it is full.
    pub retained_bytes: Arc<AtomicUsize>,
    /// Includes what it can borrow from the general pool while that keeps `max_grant_bytes`.
    pub max_retained_bytes: usize,
    pub max_grant_bytes: usize,
}

impl MemoryManager {
    pub fn new(limit_bytes: usize, query_limit_bytes: usize) -> Arc<MemoryManager> {
        let part_bytes = limit_bytes / POOL_DIVISOR;
        let general_bytes = limit_bytes - 2 * part_bytes;
        let max_grant_bytes = general_bytes.min(query_limit_bytes);
        let table = GrantTable {
            part_bytes,
            general_bytes,
            max_grant_bytes,
            ..GrantTable::default()
        };
        Arc::new(MemoryManager {
            retained_bytes: table.retained_bytes.clone(),
            table: Mutex::new(table),
            max_retained_bytes: part_bytes
                + (general_bytes - max_grant_bytes).min(general_bytes / 3),
            max_grant_bytes,
        })
    }

    /// Adds `byte_count` to the retained memory if there is room.
    pub fn try_retain(&self, byte_count: usize) -> bool {
        let table = self.table.lock();
        let ungranted_bytes = (table.general_bytes)
            .saturating_sub(table.granted_bytes[Pool::General as usize] + table.cursor_bytes);
        let limit_bytes = self
            .max_retained_bytes
            .min(table.part_bytes + ungranted_bytes);
        add_within_limit(&self.retained_bytes, byte_count, limit_bytes)
    }

    /// `byte_count` is negative for a release.
    pub fn add_cursor_bytes(&self, byte_count: isize) {
        let table = &mut *self.table.lock();
        table.cursor_bytes = table.cursor_bytes.saturating_add_signed(byte_count);
        if byte_count > 0 {
            table.recall_excess_grants();
        }
    }

    /// Returns the part of their limit that cursor buffers take.
    pub fn get_cursor_memory_fraction(&self) -> f64 {
        let table = self.table.lock();
        let limit_bytes = (table.general_bytes / CURSOR_DIVISOR).max(MIN_CURSOR_LIMIT_BYTES);
        table.cursor_bytes as f64 / limit_bytes as f64
    }

    pub fn get_used_bytes(&self) -> usize {
        let table = self.table.lock();
        table.granted_bytes.iter().sum::<usize>()
            + table.cursor_bytes
            + self.retained_bytes.load(Relaxed)
    }

    /// Returns the size that a grant can reach without the memory of long jobs and cursors.
    pub fn estimate_obtainable_bytes(&self) -> usize {
        let table = self.table.lock();
        let long_entries = table
            .entries
            .values()
            .filter(|entry| entry.pool == Pool::General && (entry.is_long() || entry.is_blocked));
        let held_bytes = long_entries.map(|entry| entry.granted_bytes);
        (table
            .general_bytes
            .saturating_sub(held_bytes.sum::<usize>() + table.cursor_bytes))
        .max(table.general_bytes / MIN_OBTAINABLE_DIVISOR)
    }

    pub fn list_fragments(&self) -> Vec<ScanFragmentStatus> {
        let describe_fragment = |entry: &GrantEntry| ScanFragmentStatus {
            query: entry.usage.origin.id.clone(),
            is_in_query_totals: entry.usage.is_coordinator.load(Relaxed),
            is_waiting_for_memory: entry.is_waiting(),
            cpu_time: entry.usage.get_local_time(),
            remaining_cpu_time: entry.usage.get_remaining_time(),
            memory_bytes: entry.granted_bytes as u64,
        };
        self.table
            .lock()
            .entries
            .values()
            .map(describe_fragment)
            .collect()
    }
}

/// After `close`, its remaining reservations count as retained memory.
#[derive(Debug)]
pub struct Grant {
    manager: Arc<MemoryManager>,
    id: u64,
    usage: Arc<QueryUsage>,
    signals: Arc<GrantSignals>,
}

impl Grant {
    /// The grant is empty until the first `reserve`.
    pub fn open(
        manager: &Arc<MemoryManager>,
        workers: &Arc<WorkerPool>,
        usage: &Arc<QueryUsage>,
        request: GrantRequest,
    ) -> Grant {
        let signals = Arc::<GrantSignals>::default();
        let entry = GrantEntry {
            workers: workers.clone(),
            usage: usage.clone(),
            signals: signals.clone(),
            pool: if request.can_use_reserve {
                Pool::Reserve
            } else {
                Pool::General
            },
            granted_bytes: 0,
            reserved_bytes: 0,
            request,
            is_pinned: false,
            has_bounded_output: false,
            is_blocked: false,
            wait_start_time: None,
            start_cpu_time: usage.get_local_time(),
        };
        let mut table = manager.table.lock();
        usage.running_fragment_count.fetch_add(1, Relaxed);
        table.next_id += 1;
        let id = table.next_id;
        table.entries.insert(id, entry);
        Grant {
            manager: manager.clone(),
            id,
            usage: usage.clone(),
            signals,
        }
    }

    /// Returns the request for the next run if the grant was revoked.
    pub fn close(&self) -> Option<GrantRequest> {
        let mut table = self.manager.table.lock();
        let entry = table.entries.remove(&self.id)?;
        table.granted_bytes[entry.pool as usize] -= entry.granted_bytes;
        self.manager
            .retained_bytes
            .fetch_add(entry.reserved_bytes, Relaxed);
        if !entry.is_pinned {
            table.concurrency.end_fragment(&self.usage);
        }
        table.review_grants_after(match entry.pool {
            Pool::Reserve => MIN_REVIEW_INTERVAL,
            Pool::General => Duration::ZERO,
        });
        self.is_revoked().then(|| {
            self.usage.revoked_count.fetch_sub(1, Relaxed);
            entry.request
        })
    }

    pub fn is_revoked(&self) -> bool {
        self.signals.is_revoked.load(Relaxed)
    }

    pub fn is_recalled(&self) -> bool {
        self.signals.is_recalled.load(Relaxed)
    }

    pub fn check_revocation(&self) -> Result<()> {
        match self.is_revoked() {
            true => Err(ScanError::Cancelled),
            false => Ok(()),
        }
    }

    pub fn pin(&self, has_bounded_output: bool) -> Result<()> {
        let mut table = self.manager.table.lock();
        self.check_revocation()?;
        if !std::mem::replace(&mut table.get_entry(self.id).is_pinned, true) {
            table.get_entry(self.id).has_bounded_output = has_bounded_output;
            table.concurrency.end_fragment(&self.usage);
            table.recall_excess_grants();
        }
        Ok(())
    }

    pub fn set_blocked(&self, is_blocked: bool) {
        self.manager.table.lock().get_entry(self.id).is_blocked = is_blocked;
    }

    /// Returns false if the memory is not free and `can_wait` is false.
    pub fn reserve(&self, byte_count: usize, can_wait: bool) -> Result<bool> {
        self.check_revocation()?;
        let mut table = self.manager.table.lock();
        let Some(entry) = table.entries.get_mut(&self.id) else {
            self.manager.retained_bytes.fetch_add(byte_count, Relaxed);
            return Ok(true);
        };
        entry.reserved_bytes += byte_count;
        if can_wait || table.find_shortfall(self.id).1 == 0 {
            table.resize_grant(self.id);
        }
        let is_waiting = table.entries[&self.id].is_waiting();
        drop(table);
        let result = match is_waiting && can_wait {
            true => run_blocking(|| self.wait_for_memory(self.manager.table.lock())).map(|()| true),
            false => self.check_revocation().map(|()| !is_waiting),
        };
        if result != Ok(true) {
            self.release(byte_count);
        }
        result
    }

    fn wait_for_memory(&self, mut table: MutexGuard<'_, GrantTable>) -> Result<()> {
        let (mut result, mut is_reviewer) = (Ok(()), false);
        table.waiting_thread_count += 1;
        // Memory may have been freed while the lock was released.
        table.review_grants();
        while result.is_ok() && table.entries[&self.id].is_waiting() {
            table
                .get_entry(self.id)
                .wait_start_time
                .get_or_insert_with(Instant::now);
            is_reviewer |= !std::mem::replace(&mut table.has_reviewer, true);
            if is_reviewer {
                self.signals.changed.wait_for(&mut table, RECHECK_INTERVAL);
                table.review_grants_after(RECHECK_INTERVAL / 2);
            } else {
                self.signals
                    .changed
                    .wait_for(&mut table, PASSIVE_RECHECK_INTERVAL);
            }
            result =
                (self.usage.check_interrupts()).and_then(|()| table.check_blocked_grants(self.id));
        }
        table.waiting_thread_count -= 1;
        table.has_reviewer &= !is_reviewer;
        if !table.has_reviewer
            && let Some(entry) = table
                .entries
                .values()
                .rfind(|entry| entry.is_waiting() && entry.usage.check_interrupts().is_ok())
        {
            entry.signals.changed.notify_one();
        }
        result.and_then(|()| self.check_revocation())
    }

    pub fn release(&self, byte_count: usize) {
        let mut table = self.manager.table.lock();
        match table.entries.get_mut(&self.id) {
            Some(entry) => {
                entry.reserved_bytes -= byte_count;
                if !self.is_revoked() {
                    table.resize_grant(self.id);
                }
            }
            None => drop(self.manager.retained_bytes.fetch_sub(byte_count, Relaxed)),
        }
    }
}
