//! The memory that the streamer shares with all other PostgreSQL processes.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::{Handover, announce_term};
use nix::sys::eventfd::{EfdFlags, EventFd};
use pgrx::pg_sys;

use crate::bulk_rate::PacingState;
use crate::prewarm::PrewarmState;
use crate::slot::WaitSlot;

/// Set by a process that needs the streamer to send WAL or to look at its slot.
const REQUESTED: u32 = 1;
/// Set by the streamer while only `wake_event` can make it notice a request.
const SLEEPING: u32 = 2;

/// Keeps a value on its own cache line.
#[repr(align(64))]
pub(crate) struct Padded<T>(T);

impl<T> std::ops::Deref for Padded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Only the streamer's process writes these, except for the last seven.
pub(crate) struct Positions {
    /// A log majority holds the WAL through this record boundary, and exactly the commits at or
    /// below it are visible. It passes a commit only while `ProcArrayLock` is held exclusively.
    pub(crate) visible_lsn: Padded<AtomicU64>,
    /// A record boundary. Every record that is inserted later starts at or above it.
    pub(crate) streamed_lsn: Padded<AtomicU64>,
    /// Nanoseconds on the boot-time clock.
    pub(crate) lease_expiry: Padded<AtomicU64>,
    /// Set while a majority renews the lease but has long accepted no WAL.
    pub(crate) is_log_stalled: Padded<AtomicBool>,
    /// Set while some shard has had no follower that answers for several seconds.
    pub(crate) lacks_storage: AtomicBool,
    /// Set once this writer has completed the descriptor upgrade.
    pub(crate) has_logged_descriptors: AtomicBool,
    /// Bulk transactions wait once their WAL passes this LSN.
    pub(crate) bulk_limit_lsn: Padded<AtomicU64>,
    /// All transactions wait once their WAL passes this LSN.
    pub(crate) write_limit_lsn: Padded<AtomicU64>,
    /// The part of `write_limit_lsn` that protects the log's reserve.
    pub(crate) log_limit_lsn: Padded<AtomicU64>,
    /// Zero until a shutdown attempts an unconfirmed stop. Blocked backends then wait for this LSN.
    pub(crate) stop_barrier_lsn: AtomicU64,
    /// Earlier XIDs belong to earlier writers.
    pub(crate) first_xid: Padded<AtomicU32>,
    /// No later writer assigns this full XID or a lower one.
    pub(crate) last_reserved_xid: Padded<AtomicU64>,
    /// The buffers below this index are in huge pages, or a process is moving them there.
    pub(crate) collapsed_buffer_count: Padded<AtomicUsize>,
    /// The processes that wait for the log in a critical section, and can hold a page's lock.
    pub(crate) critical_wait_count: Padded<AtomicU32>,
    /// The total size of the large records that have passed their check, and are not inserted yet.
    pub(crate) admitted_record_bytes: Padded<AtomicU64>,
    pub(crate) pacing: Padded<PacingState>,
    pub(crate) prewarm: Padded<PrewarmState>,
    request_flags: Padded<AtomicU32>,
}

/// The postmaster creates this, and its children inherit it through `fork`.
pub(crate) struct Shared {
    pub(crate) config: &'static ClusterConfig,
    pub(crate) handover: Handover,
    pub(crate) positions: &'static Positions,
    /// Indexed by process number.
    pub(crate) wait_slots: &'static [WaitSlot],
    /// The LSN of each process's oldest snapshot. It is meaningful while the process has an xmin.
    pub(crate) snapshot_lsns: &'static [Padded<AtomicU64>],
    wake_event: EventFd,
}

static SHARED: OnceLock<Shared> = OnceLock::new();

pub(crate) fn get_shared() -> &'static Shared {
    SHARED
        .get()
        .expect("the hooks run only after shared memory is created")
}

pub(crate) fn get_process_number() -> usize {
    // SAFETY: PostgreSQL sets this once, on the only thread that runs the hooks.
    unsafe { pg_sys::MyProcNumber as usize }
}

fn get_process_count() -> usize {
    // SAFETY: the postmaster sets this before it sizes shared memory.
    unsafe { pg_sys::MaxBackends as usize + pg_sys::NUM_AUXILIARY_PROCS as usize }
}

pub(crate) fn get_shared_memory_size() -> usize {
    let bytes_per_process = size_of::<WaitSlot>() + size_of::<Padded<AtomicU64>>();
    let alignment_bytes = 3 * pg_sys::PG_CACHE_LINE_SIZE as usize;
    size_of::<Positions>() + get_process_count() * bytes_per_process + alignment_bytes
}

/// # Safety
///
/// `T` must consist of atomics, for which zero is valid, and need at most cache line alignment.
unsafe fn allocate_zeroed<T>(count: usize) -> &'static [T] {
    // SAFETY: `ShmemAlloc` returns cache-aligned memory that lives as long as the server.
    unsafe {
        let pointer = pg_sys::ShmemAlloc(count * size_of::<T>()).cast::<T>();
        pointer.write_bytes(0, count);
        std::slice::from_raw_parts(pointer, count)
    }
}

impl Shared {
    pub(crate) fn create(config: &'static ClusterConfig, handover: Handover) -> anyhow::Result<()> {
        // SAFETY: all three types consist of atomics and are aligned to 64 bytes.
        let (positions, wait_slots, snapshot_lsns) = unsafe {
            (
                &allocate_zeroed::<Positions>(1)[0],
                allocate_zeroed(get_process_count()),
                allocate_zeroed(get_process_count()),
            )
        };
        positions
            .visible_lsn
            .store(handover.get_log_end().0, SeqCst);
        positions
            .streamed_lsn
            .store(handover.get_log_end().0, SeqCst);
        // These last until the streamer has started.
        positions.bulk_limit_lsn.store(u64::MAX, SeqCst);
        positions.write_limit_lsn.store(u64::MAX, SeqCst);
        positions.log_limit_lsn.store(u64::MAX, SeqCst);
        announce_term(&handover);
        let shared = Shared {
            config,
            handover,
            positions,
            wait_slots,
            snapshot_lsns,
            wake_event: EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?,
        };
        anyhow::ensure!(SHARED.set(shared).is_ok(), "a term cannot be resumed twice");
        Ok(())
    }

    pub(crate) fn get_visible_lsn(&self) -> u64 {
        self.positions.visible_lsn.load(SeqCst)
    }

    /// Makes the streamer send all inserted WAL and scan the slots. Of the processes that call this
    /// during one sleep of the streamer, only the first makes a system call.
    pub(crate) fn send_request(&self) {
        let flags = &self.positions.request_flags;
        if flags.load(SeqCst) & REQUESTED == 0 && flags.fetch_or(REQUESTED, SeqCst) == SLEEPING {
            // The write fails only if the counter is full, and the event is then readable.
            let _ = self.wake_event.write(1);
        }
    }

    /// Returns whether a request was pending. The streamer reads WAL and slots after this call.
    pub(crate) fn take_request(&self) -> bool {
        self.positions.request_flags.swap(0, SeqCst) & REQUESTED != 0
    }

    /// Makes the next request signal the wake event. Returns false if one is already pending.
    pub(crate) fn begin_sleep(&self) -> bool {
        self.positions.request_flags.fetch_or(SLEEPING, SeqCst) & REQUESTED == 0
    }

    pub(crate) fn get_wake_event(&self) -> BorrowedFd<'_> {
        self.wake_event.as_fd()
    }

    pub(crate) fn reset_wake_event(&self) {
        // The read fails only if the event is not signaled.
        let _ = self.wake_event.read();
    }
}
