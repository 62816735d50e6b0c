//! Applies `pg_reload_conf()` in the streamer, which reads `max_wal_size`.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use nix::sys::signal::{SigHandler, Signal, signal};
use pgrx::pg_sys;

static IS_RELOAD_PENDING: AtomicBool = AtomicBool::new(false);

pub(crate) fn install_signal_handler() {
    extern "C" fn handle_signal(_number: c_int) {
        IS_RELOAD_PENDING.store(true, SeqCst);
    }
    // SAFETY: the handler only accesses an atomic.
    unsafe { signal(Signal::SIGHUP, SigHandler::Handler(handle_signal)) }
        .expect("the signal is valid");
}

pub(crate) fn process_pending_reload() {
    if IS_RELOAD_PENDING.swap(false, SeqCst) {
        // SAFETY: this is the main thread, and the others read no setting that a reload changes.
        unsafe { pg_sys::ProcessConfigFile(pg_sys::GucContext::PGC_SIGHUP) };
    }
}
