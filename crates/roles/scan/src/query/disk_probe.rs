//! Notices that writes to the data disk fail or hang.
//!
//! Heartbeats need no disk, so such a node would look alive to the clients whose queries it blocks.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lakeshared_plan::ScanError;
use nix::errno::Errno;
use parking_lot::Mutex;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
/// Queries exhaust these resources, and have their own limits and errors for them.
const EXHAUSTION_ERRORS: [Errno; 5] = [
    Errno::ENOSPC,
    Errno::EDQUOT,
    Errno::EMFILE,
    Errno::ENFILE,
    Errno::ENOMEM,
];

#[derive(Default)]
struct ProbeState {
    /// Of the running probe.
    start_time: Option<Instant>,
    has_last_probe_failed: bool,
}

pub struct DiskProbe {
    /// Locked during a probe.
    path: Mutex<PathBuf>,
    state: Mutex<ProbeState>,
}

impl DiskProbe {
    pub fn start(data_directory: &Path) -> io::Result<Arc<DiskProbe>> {
        let probe = Arc::new(DiskProbe {
            path: Mutex::new(data_directory.join("disk-probe")),
            state: Mutex::default(),
        });
        let weak_probe = Arc::downgrade(&probe);
        let builder = std::thread::Builder::new().name("scan-disk-probe".to_owned());
        builder.spawn(move || repeat_probes(&weak_probe))?;
        Ok(probe)
    }

    pub fn has_disk_failed(&self) -> bool {
        let state = self.state.lock();
        state.has_last_probe_failed
            || (state.start_time).is_some_and(|time| time.elapsed() > PROBE_TIMEOUT)
    }

    /// Returns true if a failed disk can have caused `error`. It probes again, because a query can
    /// meet the failure first.
    pub fn is_disk_error(&self, error: &ScanError) -> bool {
        matches!(
            error,
            ScanError::Overloaded(_) | ScanError::Unavailable(_) | ScanError::Internal(_)
        ) && {
            self.run_probe();
            self.has_disk_failed()
        }
    }

    pub async fn wait_for_failure(&self) {
        while !self.has_disk_failed() {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// It does not sync the file, because that takes long on a disk that is only busy.
    fn run_probe(&self) {
        let path = &*self.path.lock();
        self.state.lock().start_time = Some(Instant::now());
        let result = std::fs::write(path, [0]).and_then(|()| std::fs::remove_file(path));
        let error = result.err().filter(|error| {
            !(error.raw_os_error())
                .is_some_and(|code| EXHAUSTION_ERRORS.contains(&Errno::from_raw(code)))
        });
        let state = ProbeState {
            start_time: None,
            has_last_probe_failed: error.is_some(),
        };
        let previous_state = std::mem::replace(&mut *self.state.lock(), state);
        if let Some(error) = error
            && !previous_state.has_last_probe_failed
        {
            tracing::error!(path = %path.display(), %error, "cannot write to the data disk");
        }
    }
}

fn repeat_probes(probe: &Weak<DiskProbe>) {
    while let Some(probe) = probe.upgrade() {
        probe.run_probe();
        std::thread::sleep(PROBE_INTERVAL);
    }
}
