//! A client program of the release. It ends with this process, and when its server stops responding.

use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, getpid, getppid};

use crate::server::Server;

const PROBE_INTERVAL: Duration = Duration::from_secs(15);
/// One failure can be the result of a pause of this process.
const MAX_PROBE_FAILURE_COUNT: u32 = 2;

/// The process is killed when the thread that starts it ends.
pub(crate) fn create_command(program: &str) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?.with_file_name(program));
    command.stdin(Stdio::null());
    let parent_id = getpid();
    let prepare_child = move || {
        set_pdeathsig(Signal::SIGKILL)?;
        match getppid() == parent_id {
            true => Ok(()),
            false => Err(std::io::ErrorKind::BrokenPipe.into()),
        }
    };
    // SAFETY: the closure only makes system calls.
    unsafe { command.pre_exec(prepare_child) };
    Ok(command)
}

struct ProcessState {
    child: Child,
    has_lost_server: bool,
}

pub(crate) struct Process {
    label: &'static str,
    state: Arc<Mutex<ProcessState>>,
    error_file: File,
    /// Dropping it ends the watchdog.
    _watchdog_sender: mpsc::Sender<()>,
}

fn lock_state(state: &Mutex<ProcessState>) -> MutexGuard<'_, ProcessState> {
    state.lock().expect("no holder panics")
}

/// Returns `false` if `receiver` is disconnected first.
fn wait_until_server_is_lost(server: &Server, receiver: &mpsc::Receiver<()>) -> bool {
    let (start_time, mut failure_count) = (Instant::now(), 0);
    while failure_count < MAX_PROBE_FAILURE_COUNT {
        if receiver.recv_timeout(PROBE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return false;
        }
        match server.is_responsive_since(start_time) {
            true => failure_count = 0,
            false => failure_count += 1,
        }
    }
    true
}

impl Process {
    /// The caller reads the standard output.
    pub(crate) fn spawn(server: &Server, mut command: Command) -> anyhow::Result<Process> {
        let error_file = tempfile::tempfile()?;
        command.stdout(Stdio::piped());
        let child = (command.stderr(error_file.try_clone()?).spawn())
            .with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let state = Arc::new(Mutex::new(ProcessState {
            child,
            has_lost_server: false,
        }));
        let (sender, receiver) = mpsc::channel();
        let (watched_server, watched_state) = (server.clone(), state.clone());
        std::thread::spawn(move || {
            if wait_until_server_is_lost(&watched_server, &receiver) {
                let mut state = lock_state(&watched_state);
                state.has_lost_server = state.child.kill().is_ok();
            }
        });
        Ok(Process {
            label: server.label,
            state,
            error_file,
            _watchdog_sender: sender,
        })
    }

    pub(crate) fn take_input(&mut self) -> ChildStdin {
        let input = lock_state(&self.state).child.stdin.take();
        input.expect("the input is piped")
    }

    pub(crate) fn take_output(&mut self) -> ChildStdout {
        let output = lock_state(&self.state).child.stdout.take();
        output.expect("the output is piped")
    }

    /// Fails with the program's messages unless its exit status is 0.
    pub(crate) fn wait_for_exit(&mut self) -> anyhow::Result<()> {
        let process_id = Pid::from_raw(lock_state(&self.state).child.id().try_into()?);
        // It leaves the child to `wait`, so the watchdog can take the lock and never kills a reused ID.
        if lock_state(&self.state).child.try_wait()?.is_none() {
            let _ = waitid(
                Id::Pid(process_id),
                WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT,
            );
        }
        let mut state = lock_state(&self.state);
        let status = state.child.wait()?;
        if status.success() {
            return Ok(());
        }
        ensure!(
            !state.has_lost_server,
            "{} has stopped responding",
            self.label
        );
        let mut messages = Vec::new();
        self.error_file.rewind()?;
        self.error_file.read_to_end(&mut messages)?;
        let messages = String::from_utf8_lossy(&messages);
        bail!("on {}: {} ({status})", self.label, messages.trim())
    }

    pub(crate) fn collect_output(mut self) -> anyhow::Result<String> {
        let mut output = Vec::new();
        self.take_output().read_to_end(&mut output)?;
        self.wait_for_exit()?;
        Ok(String::from_utf8(output)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let child = &mut lock_state(&self.state).child;
        let _ = child.kill().and_then(|()| child.wait());
    }
}
