//! Notices a failed host on a connection that has unacknowledged data, where keepalives do not apply.
//! `TCP_USER_TIMEOUT` would also end a connection whose peer only does not read.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use nix::errno::Errno;

pub const PEER_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// With the interval, it takes as long as the keepalives of an idle connection.
const MAX_SILENCE_MILLIS: u32 = 23_000;
/// `TCP_CLOSE`, the state after a reset or the last keepalive.
const CLOSED_STATE: u8 = 7;
/// A socket option of Linux 6.15, which the `libc` crate lacks.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// That of the keepalives.
const SHORT_PROBE_INTERVAL_MILLIS: libc::c_int = 5_000;
const DEFAULT_PROBE_INTERVAL_MILLIS: libc::c_int = 120_000;

#[derive(Clone, Copy, PartialEq)]
pub enum PeerState {
    Reachable,
    /// It has acknowledged nothing for too long.
    Lost,
    /// The kernel has ended the connection, which can still have unread data.
    Closed,
}

/// Sets whether the probes of a full window back off to 5 s or to 2 minutes, if the kernel can. Once they
/// have reached that limit, it resets a closed socket with unsent data even if the peer answers.
pub fn set_frequent_probes(socket: RawFd, is_enabled: bool) -> io::Result<()> {
    let interval = match is_enabled {
        true => SHORT_PROBE_INTERVAL_MILLIS,
        false => DEFAULT_PROBE_INTERVAL_MILLIS,
    };
    // SAFETY: the pointer and the length are those of `interval`.
    let status = unsafe {
        libc::setsockopt(
            socket,
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const interval).cast(),
            size_of_val(&interval) as libc::socklen_t,
        )
    };
    match Errno::result(status) {
        Ok(_) | Err(Errno::ENOPROTOOPT) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// `socket` must be a TCP socket that has been passed to [`configure_socket`](crate::configure_socket).
pub fn read_peer_state(socket: RawFd) -> PeerState {
    // SAFETY: zero is valid for each field, and the kernel writes at most `length` bytes.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut length = size_of_val(&info) as libc::socklen_t;
        let pointer = (&raw mut info).cast();
        if libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        ) != 0
        {
            return PeerState::Closed;
        }
        info
    };
    // Probes of a full window can become rare, so silence alone proves nothing.
    let is_unanswered = info.tcpi_retransmits.max(info.tcpi_probes) >= 2;
    let silence_millis = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    match info.tcpi_state {
        CLOSED_STATE => PeerState::Closed,
        _ if is_unanswered && silence_millis >= MAX_SILENCE_MILLIS => PeerState::Lost,
        _ => PeerState::Reachable,
    }
}
