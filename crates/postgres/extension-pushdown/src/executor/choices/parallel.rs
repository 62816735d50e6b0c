//! Shares the log of a parallel plan with its workers, whose stable functions can run scans.

use std::cell::UnsafeCell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};

use lakeshared_extension_ffi::shared_memory::map_words;
use lakeshared_types::Lsn;
use pgrx::pg_sys::{self, QueryDesc, TimestampTz, dsm_handle, dsm_segment};
use pgrx::{check_for_interrupts, pg_guard};

use super::scope::{get_local_log, get_snapshot_lsn};
use super::{ChoiceLog, OVERFLOW_KEY, TableEntry};
use crate::executor::get_statement_time;
use crate::executor::leader_writes::create_writes_segment;
use crate::nodes::Pointer;
use crate::unguarded::run_guarded;

/// The log of a backend's last parallel plan. All zeros are a valid value.
pub(super) struct SharedLog {
    is_locked: AtomicBool,
    /// The start time of the statement, and its LSN. It changes only while no worker exists.
    key: UnsafeCell<(TimestampTz, Lsn)>,
    /// The handle of the segment with the transaction's writes, or 0.
    writes_handle: AtomicU32,
    log: UnsafeCell<StoredLog>,
}

/// The run of a plan that can start workers.
#[derive(Clone, Copy)]
pub struct ParallelRun {
    lsn: Lsn,
    writes_segment: Option<Pointer<dsm_segment>>,
}

/// Only the used entries take physical memory.
const MAX_STORED_TABLE_COUNT: usize = 4096;

struct StoredLog {
    has_node_failure: bool,
    table_count: usize,
    tables: [(u32, TableEntry); MAX_STORED_TABLE_COUNT],
}

impl StoredLog {
    fn load_log(&self) -> ChoiceLog {
        ChoiceLog {
            refusal_reason: None,
            tables: self.tables[..self.table_count].iter().copied().collect(),
            has_node_failure: self.has_node_failure,
        }
    }

    fn store_log(&mut self, mut log: ChoiceLog) {
        while log.tables.len() > MAX_STORED_TABLE_COUNT
            && let Some((_, entry)) = log.tables.pop_last()
        {
            log.tables
                .entry(OVERFLOW_KEY)
                .or_default()
                .merge_entry(entry);
        }
        (self.has_node_failure, self.table_count) = (log.has_node_failure, log.tables.len());
        (self.tables.iter_mut().zip(log.tables)).for_each(|(slot, table)| *slot = table);
    }
}

// SAFETY: `is_locked` protects `log` while workers exist.
unsafe impl Sync for SharedLog {}

static PREVIOUS_REQUEST_HOOK: OnceLock<pg_sys::shmem_request_hook_type> = OnceLock::new();
/// By the leader's process number.
static SHARED_LOGS: OnceLock<&'static [SharedLog]> = OnceLock::new();

pub fn install_shared_memory_hook() {
    // SAFETY: The postmaster has one thread.
    PREVIOUS_REQUEST_HOOK.get_or_init(|| unsafe {
        (&raw mut pg_sys::shmem_request_hook).replace(Some(map_shared_logs))
    });
}

/// This hook is the first one that can read `MaxBackends`.
#[pg_guard]
unsafe extern "C-unwind" fn map_shared_logs() {
    // SAFETY: The postmaster calls the hook. The mapping is zeroed, aligned and large enough.
    unsafe {
        if let Some(hook) = PREVIOUS_REQUEST_HOOK.get().copied().flatten() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| hook());
        }
        let count = pg_sys::MaxBackends as usize;
        let words = map_words(
            count * size_of::<SharedLog>().div_ceil(size_of::<u64>()),
            None,
        )
        .unwrap_or_else(|error| pgrx::error!("could not map the logs of choices: {error}"));
        SHARED_LOGS.get_or_init(|| std::slice::from_raw_parts(words.as_ptr().cast(), count));
    }
}

fn get_leader_log() -> &'static SharedLog {
    // SAFETY: Only this thread sets the variables.
    let number = unsafe {
        match pg_sys::ParallelWorkerNumber {
            0.. => pg_sys::ParallelLeaderProcNumber,
            _ => pg_sys::MyProcNumber,
        }
    };
    &SHARED_LOGS.get().expect("the postmaster has mapped them")[number as usize]
}

/// Returns `None` unless a parallel plan of the statement is running at `lsn`.
pub(super) fn find_shared_log(lsn: Lsn) -> Option<&'static SharedLog> {
    // SAFETY: The function reads the transaction's state.
    unsafe { pg_sys::IsInParallelMode() }
        .then(get_leader_log)?
        .check_key(lsn)
}

/// Returns `None` unless the leader has shared its writes for a run at `lsn`.
pub fn find_writes_handle(lsn: Lsn) -> Option<dsm_handle> {
    Some(find_shared_log(lsn)?.writes_handle.load(Acquire)).filter(|&handle| handle != 0)
}

impl SharedLog {
    fn check_key(&self, lsn: Lsn) -> Option<&SharedLog> {
        // SAFETY: Only the leader changes the key, and not while it has workers.
        (unsafe { *self.key.get() } == (get_statement_time(), lsn)).then_some(self)
    }

    pub(super) fn update_log<T>(&self, update: impl FnOnce(&mut ChoiceLog) -> T) -> T {
        while self.is_locked.swap(true, Acquire) {
            check_for_interrupts!();
            std::thread::yield_now();
        }
        // SAFETY: This process holds the lock.
        let stored_log = unsafe { &mut *self.log.get() };
        let mut log = stored_log.load_log();
        let result = update(&mut log);
        stored_log.store_log(log);
        self.is_locked.store(false, Release);
        result
    }
}

/// Precedes a run of `execution`. If that can start workers, it returns the argument of [`retrieve_log`].
///
/// # Safety
/// The executor must have started, and the caller must follow the rules of [`crate::unguarded`].
pub unsafe fn publish_log(
    execution: Pointer<QueryDesc>,
    has_row_limit: bool,
) -> Option<ParallelRun> {
    // SAFETY: The descriptor has a plan. Outside parallel mode, this backend has no workers.
    unsafe {
        if !(*execution.read().plannedstmt).parallelModeNeeded
            || has_row_limit
            || run_guarded(|| pg_sys::IsInParallelMode())
        {
            return None;
        }
        let (lsn, shared_log) = (get_snapshot_lsn(execution)?, get_leader_log());
        let writes_segment = run_guarded(|| {
            *shared_log.key.get() = (get_statement_time(), lsn);
            (*shared_log.log.get()).store_log(get_local_log(lsn).borrow().clone());
            let segment = create_writes_segment(execution);
            let handle = segment.map_or(0, |segment| pg_sys::dsm_segment_handle(segment.as_ptr()));
            shared_log.writes_handle.store(handle, Release);
            segment
        });
        // A process can have crashed with the lock.
        shared_log.is_locked.store(false, Release);
        Some(ParallelRun {
            lsn,
            writes_segment,
        })
    }
}

/// Follows the run of a parallel plan.
pub fn retrieve_log(
    ParallelRun {
        lsn,
        writes_segment,
    }: ParallelRun,
) {
    if let Some(segment) = writes_segment {
        get_leader_log().writes_handle.store(0, Release);
        // SAFETY: This is the last use of the segment.
        unsafe { pg_sys::dsm_detach(segment.as_ptr()) };
    }
    let local_log = get_local_log(lsn);
    // A run outside parallel mode can contain another parallel plan.
    if let Some(shared_log) = get_leader_log().check_key(lsn) {
        shared_log.update_log(|log| local_log.borrow_mut().merge_log(log));
    }
}
