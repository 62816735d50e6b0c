//! Ends a shutdown that waits for a log majority, and keeps the unlogged relations.
//!
//! Their pages stay valid if the log loses its unacknowledged WAL. No commit in that WAL has been
//! visible, so no hint bit depends on it, and no later writer assigns one of its XIDs. Only a
//! multixact needs its record, which is therefore saved too.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lakeshared_config::{UnconfirmedMultixacts, UnconfirmedStop, WriterSettings};
use lakeshared_pgformat::wal::{ResourceManager, WalDecoder};
use lakeshared_pgstate::is_status_truncation;
use lakeshared_types::Lsn;
use pgrx::prelude::*;

use crate::ffi::{BGWORKER_FLUSHES_WAL, exit_as_crash};
use crate::lease::{is_log_stalled, read_leased_visible_lsn};
use crate::shared::{Shared, get_process_number, get_shared};
use crate::slot::SlotState;
use crate::wait::wait_for_flush;
use crate::wal_reader;

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// The streamer's state during a shutdown.
pub(crate) struct ShutdownMonitor {
    next_attempt_time: Instant,
    has_reported_session_end: bool,
}

impl ShutdownMonitor {
    /// The log gets half of `writer.shutdown_timeout` to return, and the upload gets the rest.
    pub(crate) fn new(shared: &Shared) -> ShutdownMonitor {
        ShutdownMonitor {
            next_attempt_time: Instant::now() + shared.config.writer.shutdown_timeout / 2,
            has_reported_session_end: false,
        }
    }

    /// Only the streamer's main thread may call this, because it alone ends waits for the log.
    pub(crate) fn check_shutdown(&mut self, shared: &Shared) -> anyhow::Result<()> {
        if !self.has_reported_session_end && list_backend_numbers().next().is_none() {
            self.has_reported_session_end =
                std::fs::write(WriterSettings::SESSIONS_ENDED_FILE, "").is_ok();
        }
        let is_log_unavailable = read_leased_visible_lsn().is_none() || is_log_stalled();
        if !is_log_unavailable || Instant::now() < self.next_attempt_time {
            return Ok(());
        }
        self.next_attempt_time = Instant::now() + ATTEMPT_INTERVAL;
        let positions = shared.positions;
        (positions.stop_barrier_lsn).store(positions.streamed_lsn.load(SeqCst), SeqCst);
        let waits_for_log = |number: usize| {
            matches!(
                shared.wait_slots[number].get_state(),
                SlotState::Waiting { .. }
            )
        };
        if !list_backend_numbers().all(waits_for_log) || !write_unlogged_buffers() {
            return Ok(());
        }
        let end_lsn = wal_reader::wait_for_inserted_lsn();
        let multixacts = read_multixacts(Lsn(shared.get_visible_lsn()), end_lsn)?;
        std::fs::write(
            UnconfirmedMultixacts::FILE_NAME,
            serde_json::to_vec(&multixacts)?,
        )?;
        let stop = UnconfirmedStop {
            writer_id: shared.handover.get_writer_id(),
            min_lsn: (multixacts.records.last()).map_or(multixacts.start_lsn, |record| record.0),
            end_lsn,
            // SAFETY: the function only increments a counter in shared memory.
            unlogged_lsn: Lsn(unsafe { pg_sys::GetFakeLSNForUnloggedRel() }),
        };
        std::fs::write(UnconfirmedStop::FILE_NAME, serde_json::to_vec(&stop)?)?;
        log!("stopping without a log majority; unlogged relations are written out");
        exit_as_crash()
    }
}

/// Makes a backend that waits for another process wait for the log instead, so that the streamer
/// knows that it cannot continue. In a critical section, it can have changed only some of its pages.
pub(crate) fn wait_at_stop_barrier() {
    let shared = get_shared();
    let lsn = shared.positions.stop_barrier_lsn.load(SeqCst);
    // SAFETY: the counter belongs to this thread.
    if lsn > shared.get_visible_lsn() && unsafe { pg_sys::CritSectionCount } == 0 && is_backend() {
        wait_for_flush(lsn);
    }
}

/// Returns whether the streamer's [`list_backend_numbers`] has this process.
fn is_backend() -> bool {
    // SAFETY: the variables belong to this thread, and a background worker's entry is never freed.
    unsafe {
        let worker = pg_sys::MyBgworkerEntry.as_ref();
        (0..pg_sys::MaxBackends).contains(&{ pg_sys::MyProcNumber })
            && worker.is_none_or(|worker| worker.bgw_flags & BGWORKER_FLUSHES_WAL == 0)
    }
}

/// Lists the other processes that can change a page, which excludes the auxiliary ones.
fn list_backend_numbers() -> impl Iterator<Item = usize> {
    // SAFETY: `allProcs` starts with `MaxBackends` entries, whose `pid` is 0 while they are unused.
    let (backend_count, processes) =
        unsafe { (pg_sys::MaxBackends as usize, (*pg_sys::ProcGlobal).allProcs) };
    (0..backend_count).filter(move |&number| {
        // SAFETY: see above.
        let pid = unsafe { (&raw const (*processes.add(number)).pid).read_volatile() };
        pid != 0 && number != get_process_number()
    })
}

/// Call this once all backends wait for the log. Returns false if one can be changing an unlogged page.
///
/// Outside a critical section, PostgreSQL leaves its locked pages as valid as an error requires.
fn write_unlogged_buffers() -> bool {
    let has_critical_wait = get_shared().positions.critical_wait_count.load(SeqCst) > 0;
    // SAFETY: the streamer has a `PGPROC` and holds no lock. No process changes a buffer's tag. Each
    // buffer is pinned during its write, and is either share-locked or locked by a backend that
    // cannot continue. An error ends the server.
    unsafe {
        if pg_sys::CurrentResourceOwner.is_null() {
            pg_sys::CurrentResourceOwner =
                pg_sys::ResourceOwnerCreate(std::ptr::null_mut(), c"unconfirmed stop".as_ptr());
        }
        (0..pg_sys::NBuffers).all(|index| {
            let descriptor = &raw mut (*pg_sys::BufferDescriptors.add(index as usize)).bufferdesc;
            let state = (&raw const (*descriptor).state.value).read_volatile();
            let (tag, buffer) = ((*descriptor).tag, index + 1);
            let locator = pg_sys::RelFileLocator {
                spcOid: tag.spcOid,
                dbOid: tag.dbOid,
                relNumber: tag.relNumber,
            };
            if state & (pg_sys::BM_VALID | pg_sys::BM_PERMANENT) != pg_sys::BM_VALID {
                return true;
            }
            if !pg_sys::ReadRecentBuffer(locator, tag.forkNum, tag.blockNum, buffer) {
                return false;
            }
            let lock = &raw mut (*descriptor).content_lock;
            let is_locked = pg_sys::LWLockConditionalAcquire(lock, pg_sys::LWLockMode::LW_SHARED);
            let is_valid = is_locked || !has_critical_wait;
            if is_valid {
                pg_sys::FlushOneBuffer(buffer);
            }
            if is_locked {
                pg_sys::LWLockRelease(lock);
            }
            pg_sys::ReleaseBuffer(buffer);
            is_valid
        })
    }
}

/// Omits truncations, which take effect only once they are visible.
fn read_multixacts(start_lsn: Lsn, end_lsn: Lsn) -> anyhow::Result<UnconfirmedMultixacts> {
    let (mut records, mut decoder) = (Vec::new(), WalDecoder::new(start_lsn));
    let mut read_lsn = start_lsn;
    while read_lsn < end_lsn {
        let entry = wal_reader::read_entry(read_lsn, end_lsn)?;
        read_lsn = read_lsn + entry.len() as u64;
        let mut input = entry.as_slice();
        while let Some(record) = decoder.decode_next(&mut input)? {
            if record.resource_manager == ResourceManager::MultiXact
                && !is_status_truncation(&record)
            {
                records.push((record.end_lsn, record.info, record.main_data.to_vec()));
            }
        }
    }
    Ok(UnconfirmedMultixacts { start_lsn, records })
}
