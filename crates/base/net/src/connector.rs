//! A connection attempt for callers with their own event loop.

use std::io;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::handshake::ClientHandshake;
use crate::{Connection, NetError, NodeCredentials, Service};

/// Yields an attempt on each IP address of a host, with each secret.
type Attempts = Box<dyn Iterator<Item = Result<ClientHandshake, NetError>> + Send>;

/// Connects and authenticates without blocking, except to resolve the host's name.
pub struct Connector {
    handshake: ClientHandshake,
    remaining_attempts: Attempts,
}

impl Connector {
    /// `timeout` bounds each step.
    pub fn start(
        address: &str,
        service: Service,
        credentials: &NodeCredentials,
        timeout: Duration,
    ) -> Result<Connector, NetError> {
        let all_credentials = [Some(credentials.clone()), credentials.build_alternate()];
        let start_attempts = move |address| {
            all_credentials
                .clone()
                .into_iter()
                .flatten()
                .map(move |credentials| {
                    ClientHandshake::start(open_stream(address)?, service, &credentials, timeout)
                })
        };
        let mut attempts: Attempts = Box::new(address.to_socket_addrs()?.flat_map(start_attempts));
        let error = io::Error::other(format!("{address} has no IP address"));
        Ok(Connector {
            handshake: start_next_attempt(&mut attempts, error.into())?,
            remaining_attempts: attempts,
        })
    }

    /// Returns the non-blocking connection, or `None` if the caller must wait until the socket is
    /// readable. Any other result is final.
    pub fn poll_connection(&mut self) -> Result<Option<Connection>, NetError> {
        self.handshake.poll_connection().or_else(|error| {
            self.handshake = start_next_attempt(&mut self.remaining_attempts, error)?;
            Ok(None)
        })
    }
}

impl AsFd for Connector {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.handshake.stream.as_fd()
    }
}

fn start_next_attempt(
    attempts: &mut Attempts,
    mut last_error: NetError,
) -> Result<ClientHandshake, NetError> {
    for result in attempts {
        match result {
            Ok(handshake) => return Ok(handshake),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// A later failure to connect is the error of the stream's first read.
fn open_stream(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket.into()),
    }
}
