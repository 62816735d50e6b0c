//! The clean shutdown, after which the launcher saves unlogged relations and statistics.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use lakeshared_config::{UploadOwner, WriterSettings};
use lakeshared_extension_pages::stored_files::{flush_through, store_file};
use lakeshared_types::Lsn;
use nix::sys::signal::{SigHandler, Signal, signal};
use pgrx::prelude::*;

use crate::lease::wait_for_lease;
use crate::shared::get_shared;

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static HAS_FINISHED: AtomicBool = AtomicBool::new(false);

/// Makes the calling worker follow the signal protocol of `BGWORKER_FLUSHES_WAL`.
pub(crate) fn install_signal_handlers() {
    extern "C" fn handle_signal(number: c_int) {
        match number {
            libc::SIGTERM => HAS_BEGUN.store(true, SeqCst),
            _ => HAS_FINISHED.store(HAS_BEGUN.load(SeqCst), SeqCst),
        }
    }
    for number in [Signal::SIGTERM, Signal::SIGUSR2] {
        // SAFETY: the handler only accesses atomics.
        unsafe { signal(number, SigHandler::Handler(handle_signal)) }.expect("the signal is valid");
    }
}

pub(crate) fn has_begun() -> bool {
    HAS_BEGUN.load(SeqCst)
}

/// Returns whether every process that can write WAL has exited.
pub(crate) fn has_finished() -> bool {
    HAS_FINISHED.load(SeqCst)
}

/// Writes out all buffers, and tells the launcher at which LSN the local files are valid.
///
/// The checkpoint is an online one, because writing out a page can insert WAL.
#[pg_guard]
pub(crate) extern "C-unwind" fn write_last_checkpoint() {
    // Fails if the streamer never starts. Otherwise the checkpoint waits for a log majority, or for
    // an unconfirmed stop.
    if get_shared().positions.first_xid.load(SeqCst) == 0 {
        wait_for_lease();
    }
    let flags =
        pg_sys::CHECKPOINT_IMMEDIATE | pg_sys::CHECKPOINT_FORCE | pg_sys::CHECKPOINT_FLUSH_ALL;
    // SAFETY: this is the checkpointer, and recovery has ended, since the streamer runs.
    unsafe {
        pg_sys::CheckPointReplicationSlots(true);
        pg_sys::CreateCheckPoint(flags as c_int);
    }
    if let Ok(owner) = std::fs::read(UploadOwner::REQUEST_FILE_NAME) {
        flush_through(store_file(UploadOwner::STORED_PATH, &owner));
        // The new name only selects the launcher's message.
        let _ = std::fs::rename(
            UploadOwner::REQUEST_FILE_NAME,
            UploadOwner::LOGGED_FILE_NAME,
        );
    }
    // SAFETY: see above.
    let end_lsn = unsafe {
        let end_lsn = pg_sys::GetXLogInsertEndRecPtr();
        pg_sys::XLogFlush(end_lsn);
        Lsn(end_lsn)
    };
    let path = WriterSettings::SHUTDOWN_LSN_FILE;
    if let Err(error) = std::fs::write(path, end_lsn.0.to_le_bytes()) {
        error!("could not write {path}: {error}");
    }
}
