//! Notices that the postmaster is blocked, so that no client can connect.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lakeshared_log_client::spawn_without_signals;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A `GSSENCRequest`. A new backend answers it with one byte, before it takes a connection slot.
const ENCRYPTION_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xD2, 0x16, 0x30];

/// The probes end when this is dropped.
#[derive(Default)]
pub(crate) struct PostmasterProbe {
    has_timed_out: AtomicBool,
}

impl PostmasterProbe {
    pub(crate) fn start(address: String, pid: u32) -> io::Result<Arc<PostmasterProbe>> {
        let probe = Arc::<PostmasterProbe>::default();
        let weak_probe = Arc::downgrade(&probe);
        spawn_without_signals("postmaster-probe", move || {
            repeat_probes(&address, pid, &weak_probe)
        })?;
        Ok(probe)
    }

    pub(crate) fn has_timed_out(&self) -> bool {
        self.has_timed_out.load(Ordering::Relaxed)
    }
}

/// Only timeouts count, and only once a connection has succeeded: with its own `listen_addresses`,
/// a server can be unreachable at `address`.
fn repeat_probes(address: &str, pid: u32, probe: &Weak<PostmasterProbe>) {
    let mut has_connected = false;
    while let Some(probe) = probe.upgrade() {
        let fault_counts = read_page_fault_counts(pid);
        let result = connect_to_server(address).and_then(|mut stream| {
            has_connected = true;
            stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
            stream.write_all(&ENCRYPTION_REQUEST)?;
            stream.read_exact(&mut [0])
        });
        let is_timeout = result.is_err_and(|error| {
            matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::WouldBlock)
        });
        // The probe can also time out in a long queue of connections that the postmaster is serving.
        let is_blocked = is_timeout && has_connected && read_page_fault_counts(pid) == fault_counts;
        probe.has_timed_out.store(is_blocked, Ordering::Relaxed);
        // The next probe must be waiting when the postmaster resumes.
        if !is_timeout {
            std::thread::sleep(PROBE_INTERVAL);
        }
    }
}

/// Returns `minflt` and `cminflt`. They change whenever the process starts or reaps a child, but unlike
/// its CPU time not when a signal interrupts a blocked call.
fn read_page_fault_counts(pid: u32) -> Option<Vec<String>> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = text.rsplit_once(") ")?.1.split(' ');
    Some(fields.skip(7).take(2).map(str::to_owned).collect())
}

fn connect_to_server(address: &str) -> io::Result<TcpStream> {
    let address = (address.to_socket_addrs()?.next()).ok_or(ErrorKind::AddrNotAvailable)?;
    TcpStream::connect_timeout(&address, PROBE_TIMEOUT)
}
