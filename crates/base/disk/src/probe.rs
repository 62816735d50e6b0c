//! Notices that writes to the data disk fail or hang.
//!
//! Heartbeats and lease renewals need no disk, so such a node would keep its work.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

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
    write_file: fn(&Path) -> io::Result<()>,
    state: Mutex<ProbeState>,
}

impl DiskProbe {
    pub fn start(data_directory: &Path) -> io::Result<Arc<DiskProbe>> {
        std::fs::create_dir_all(data_directory)?;
        DiskProbe::start_thread(data_directory.join("disk-probe"), write_probe_file)
    }

    /// Its files have no name, so it can run beside another probe, and beside code that lists the directory.
    pub fn start_unnamed(data_directory: &Path) -> io::Result<Arc<DiskProbe>> {
        DiskProbe::start_thread(data_directory.to_owned(), |directory| {
            ignore_exhaustion(
                tempfile::tempfile_in(directory).and_then(|mut file| file.write_all(&[0])),
            )
        })
    }

    /// Calls `write_file` with `path` as its test write.
    pub fn start_thread(
        path: PathBuf,
        write_file: fn(&Path) -> io::Result<()>,
    ) -> io::Result<Arc<DiskProbe>> {
        let probe = Arc::new(DiskProbe {
            path: Mutex::new(path),
            write_file,
            state: Mutex::default(),
        });
        let weak_probe = Arc::downgrade(&probe);
        let builder = std::thread::Builder::new().name("disk-probe".to_owned());
        builder.spawn(move || repeat_probes(&weak_probe))?;
        Ok(probe)
    }

    pub fn has_last_probe_failed(&self) -> bool {
        self.state.lock().has_last_probe_failed
    }

    /// Returns true also while a probe hangs.
    pub fn has_disk_failed(&self) -> bool {
        self.has_failed_or_exceeded(PROBE_TIMEOUT)
    }

    pub fn has_failed_or_exceeded(&self, timeout: Duration) -> bool {
        self.has_last_probe_failed()
            || (self.state.lock().start_time).is_some_and(|time| time.elapsed() > timeout)
    }

    /// It does not sync the file, because that takes long on a disk that is only busy.
    pub fn run_probe(&self) {
        let path = &*self.path.lock();
        self.state.lock().start_time = Some(Instant::now());
        let error = (self.write_file)(path).err();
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

/// Creates and removes the file `path`. Exhausted space, descriptors or memory count as success.
pub fn write_probe_file(path: &Path) -> io::Result<()> {
    ignore_exhaustion(std::fs::write(path, [0]).and_then(|()| std::fs::remove_file(path)))
}

fn ignore_exhaustion(result: io::Result<()>) -> io::Result<()> {
    let is_exhaustion = |code| EXHAUSTION_ERRORS.contains(&Errno::from_raw(code));
    match result {
        Err(error) if error.raw_os_error().is_some_and(is_exhaustion) => Ok(()),
        result => result,
    }
}

fn repeat_probes(probe: &Weak<DiskProbe>) {
    while let Some(probe) = probe.upgrade() {
        probe.run_probe();
        std::thread::sleep(PROBE_INTERVAL);
    }
}
