//! A running postmaster and its children.

use std::io::{self, Write};
use std::process::{Child, Command, ExitStatus};
use std::thread::JoinHandle;

use nix::sys::prctl::set_child_subreaper;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::Pid;

use crate::server_messages::forward_messages;

/// It must be used on the main thread, which must start no other child meanwhile.
pub(crate) struct Server {
    postmaster: Child,
    /// Such as a log collector that a start script has left before its `exec`.
    inherited_children: Vec<Pid>,
    message_thread: Option<JoinHandle<()>>,
}

impl Server {
    pub(crate) fn start(
        mut command: Command,
        standard_error: impl Write + Send + 'static,
    ) -> io::Result<Server> {
        // Each backend has its own session, so only a new parent can find all of them.
        set_child_subreaper(true)?;
        Ok(Server {
            inherited_children: list_children()?,
            message_thread: forward_messages(&mut command, standard_error)?,
            postmaster: command.spawn()?,
        })
    }

    pub(crate) fn get_postmaster_pid(&self) -> u32 {
        self.postmaster.id()
    }

    pub(crate) fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.postmaster.try_wait()
    }

    /// Begins PostgreSQL's fast shutdown.
    pub(crate) fn request_shutdown(&mut self) -> io::Result<()> {
        self.send_signal(Signal::SIGINT)
    }

    pub(crate) fn request_reload(&mut self) -> io::Result<()> {
        self.send_signal(Signal::SIGHUP)
    }

    /// A starting postmaster blocks all other signals. [`Server::stop`] must follow.
    pub(crate) fn kill_postmaster(&mut self) -> io::Result<()> {
        self.postmaster.kill()
    }

    /// Makes the postmaster clean up and exit without waiting for a backend that is paused.
    pub(crate) fn kill_backends(&mut self) -> io::Result<()> {
        if self.get_exit_status()?.is_none() {
            let pid = self.postmaster.id();
            for backend in read_pids(&format!("/proc/{pid}/task/{pid}/children"))? {
                // The only failure is that the process has exited.
                let _ = kill(backend, Signal::SIGKILL);
            }
        }
        Ok(())
    }

    fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.get_exit_status()?.is_none() {
            for signal in [signal, Signal::SIGCONT] {
                kill(Pid::from_raw(self.postmaster.id().cast_signed()), signal)?;
            }
        }
        Ok(())
    }

    /// Ends the postmaster immediately if it still runs, and then every process that outlives it.
    pub(crate) fn stop(mut self) -> io::Result<()> {
        self.send_signal(Signal::SIGQUIT)?;
        self.postmaster.wait()?;
        loop {
            let mut orphans = list_children()?;
            orphans.retain(|child| !self.inherited_children.contains(child));
            if orphans.is_empty() {
                break;
            }
            for &orphan in &orphans {
                kill(orphan, Signal::SIGKILL)?;
            }
            for orphan in orphans {
                waitpid(orphan, None)?;
            }
        }
        if let Some(thread) = self.message_thread {
            thread.join().expect("a panic aborts the process");
        }
        Ok(())
    }
}

fn list_children() -> io::Result<Vec<Pid>> {
    read_pids("/proc/thread-self/children")
}

fn read_pids(path: &str) -> io::Result<Vec<Pid>> {
    let text = std::fs::read_to_string(path)?;
    let parse_pid = |word: &str| word.parse().map(Pid::from_raw).map_err(io::Error::other);
    text.split_whitespace().map(parse_pid).collect()
}
