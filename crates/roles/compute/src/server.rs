//! A running postmaster and its children.

use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// How long to wait for processes that outlive the postmaster.
const ORPHAN_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Server {
    postmaster: Child,
    /// Every PostgreSQL process inherits the other end as its standard input. So this end reaches
    /// end of file when the last one has exited, even if the postmaster was killed.
    exit_socket: UnixStream,
}

impl Server {
    pub(crate) fn start(mut command: Command) -> io::Result<Server> {
        let (exit_socket, input) = UnixStream::pair()?;
        exit_socket.shutdown(Shutdown::Write)?;
        exit_socket.set_read_timeout(Some(ORPHAN_TIMEOUT))?;
        Ok(Server {
            postmaster: command.stdin(OwnedFd::from(input)).spawn()?,
            exit_socket,
        })
    }

    pub(crate) fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.postmaster.try_wait()
    }

    /// Begins PostgreSQL's fast shutdown.
    pub(crate) fn request_shutdown(&mut self) -> io::Result<()> {
        self.send_signal(Signal::SIGINT)
    }

    fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.get_exit_status()?.is_none() {
            for signal in [signal, Signal::SIGCONT] {
                kill(Pid::from_raw(self.postmaster.id().cast_signed()), signal)?;
            }
        }
        Ok(())
    }

    /// Ends the postmaster immediately if it still runs, and returns whether all of its children
    /// have exited.
    pub(crate) fn stop(mut self) -> io::Result<bool> {
        self.send_signal(Signal::SIGQUIT)?;
        self.postmaster.wait()?;
        Ok(matches!(self.exit_socket.read(&mut [0]), Ok(0)))
    }
}
