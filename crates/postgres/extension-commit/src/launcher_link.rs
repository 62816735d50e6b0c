//! The streamer's reports to the launcher, which renews the lease while they show progress.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use lakeshared_log_client::{LauncherHandler, Proposer, StreamerReport, read_boot_clock};
use lakeshared_types::Lsn;
use nix::time::ClockId;

use crate::ffi::exit_as_crash;
use crate::shared::get_shared;

/// A blocked streamer wakes periodically, so only this much CPU time counts as progress.
const CPU_TIME_UNIT: Duration = Duration::from_millis(50);

static SOCKET: OnceLock<UnixStream> = OnceLock::new();
static TICK_COUNT: AtomicU64 = AtomicU64::new(0);
static IS_COMMIT_STALLED: AtomicBool = AtomicBool::new(false);

// The declaration in pgrx refuses calls from other threads.
unsafe extern "C" {
    fn GetXLogWriteRecPtr() -> u64;
}

/// Takes the launcher's socket from the postmaster's standard input, so that no program that the
/// server runs inherits it.
pub(crate) fn take_socket() -> io::Result<()> {
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    SOCKET.get_or_init(|| socket.into());
    Ok(nix::unistd::dup2_stdin(File::open("/dev/null")?)?)
}

/// It must be called on the streamer's main thread.
pub(crate) fn connect_launcher(proposer: &mut Proposer) -> io::Result<()> {
    let socket = SOCKET.get().expect("the postmaster has taken the socket");
    let mut clock_id = 0;
    // SAFETY: the thread exists, and `clock_id` is writable.
    match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock_id) } {
        0 => proposer.connect_launcher(
            socket.try_clone()?,
            Handler {
                cpu_clock: clock_id.into(),
            },
        ),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

pub(crate) fn record_tick(is_commit_stalled: bool) {
    TICK_COUNT.fetch_add(1, Relaxed);
    IS_COMMIT_STALLED.store(is_commit_stalled, Relaxed);
}

/// Timeouts count from the expiry, so a renewal that arrives too late must not move it.
pub(crate) fn publish_lease_expiry(expiry: Duration) {
    if expiry > read_boot_clock() {
        (get_shared().positions.lease_expiry).fetch_max(expiry.as_nanos() as u64, SeqCst);
    }
}

struct Handler {
    /// Of the streamer's main thread.
    cpu_clock: ClockId,
}

impl LauncherHandler for Handler {
    /// A large record stops the ticks. Its backend then writes WAL files, or the streamer copies it.
    fn measure_progress(&mut self) -> StreamerReport {
        let cpu_time = self.cpu_clock.now().map_or(Duration::ZERO, Duration::from);
        let cpu_unit_count = cpu_time.div_duration_f64(CPU_TIME_UNIT) as u64;
        // SAFETY: the function takes no lock, and copies two atomics into `LogwrtResult`. The main
        // thread does not use that variable, because the streamer neither inserts nor writes WAL.
        let written_lsn = unsafe { GetXLogWriteRecPtr() };
        StreamerReport {
            progress_count: TICK_COUNT.load(Relaxed) + cpu_unit_count + written_lsn,
            is_commit_stalled: IS_COMMIT_STALLED.load(Relaxed),
            visible_lsn: Lsn(get_shared().get_visible_lsn()),
        }
    }

    fn handle_lease_expiry(&mut self, expiry: Duration) {
        publish_lease_expiry(expiry);
    }

    fn handle_disconnection(&mut self) {
        exit_as_crash();
    }
}
