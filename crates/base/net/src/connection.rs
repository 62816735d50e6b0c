//! A TCP connection that carries messages.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};

use crate::frame::{FrameDecoder, MAX_MESSAGE_BYTES, RETAINED_BUFFER_BYTES, encode_frame};
use crate::handshake::{
    ClientHandshake, MAX_HANDSHAKE_BYTES, negotiate_server_tls, run_server_handshake,
};
use crate::recent_terms::get_terms_version;
use crate::tls::{TlsReader, TlsSession, is_retryable};

/// A failed host closes no connection, so a server would hold its queries and threads for good.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(5))
    .with_retries(4);
use crate::{NetError, NodeCredentials, Service};

/// Encrypting in pieces keeps the ciphertext in the CPU cache, and bounds the time of the lock.
const ENCRYPTION_CHUNK_BYTES: usize = 128 << 10;

/// Disables the delay of small writes, and lets the socket notice a failed host.
pub fn configure_socket(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)
}

/// The two halves are public so that they can move to different threads.
pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
    terms_version: u64,
    pub(crate) protocol_version: u32,
}

impl Connection {
    /// Returns the highest version of the service that both ends have.
    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    /// Returns whether the writer has changed since the handshake. The peer may then have WAL that an
    /// election discarded, and must get no request for data on this connection.
    pub fn has_outdated_terms(&self) -> bool {
        self.terms_version != get_terms_version()
    }

    /// Connects and authenticates. `timeout` bounds each step.
    pub fn connect(
        address: &str,
        service: Service,
        credentials: &NodeCredentials,
        timeout: Duration,
    ) -> Result<Connection, NetError> {
        Connection::connect_with_preamble(address, &[], service, credentials, timeout)
    }

    /// Sends `preamble` before the handshake, for a server that shares its port with another
    /// protocol.
    pub fn connect_with_preamble(
        address: &str,
        preamble: &[u8],
        service: Service,
        credentials: &NodeCredentials,
        timeout: Duration,
    ) -> Result<Connection, NetError> {
        let mut stream = Err(io::Error::other(format!("{address} has no IP address")));
        for socket_address in address.to_socket_addrs()? {
            stream = stream.or_else(|_| TcpStream::connect_timeout(&socket_address, timeout));
        }
        let mut stream = stream?;
        stream.set_nodelay(true)?;
        stream.write_all(preamble)?;
        let mut handshake = ClientHandshake::start(stream, service, credentials, timeout)?;
        loop {
            match handshake.poll_connection().transpose() {
                Some(Err(NetError::WrongSecret))
                    if let Some(credentials) = credentials.build_alternate() =>
                {
                    drop(handshake);
                    return Connection::connect_with_preamble(
                        address,
                        preamble,
                        service,
                        &credentials,
                        timeout,
                    );
                }
                Some(result) => return result,
                None => {}
            }
        }
    }

    /// Authenticates the client of an accepted `stream`.
    pub fn accept(
        stream: TcpStream,
        service: Service,
        credentials: &NodeCredentials,
    ) -> Result<Connection, NetError> {
        configure_socket(&stream)?;
        let tls = negotiate_server_tls(&stream, &credentials.secret)?;
        let mut connection = Connection::new(Arc::new(stream), tls)?;
        run_server_handshake(&mut connection, service, credentials)?;
        connection.lift_size_limit();
        Ok(connection)
    }

    /// Returns a connection that receives only messages of the handshake's size.
    pub(crate) fn new(
        stream: Arc<TcpStream>,
        tls: Option<TlsSession>,
    ) -> Result<Connection, NetError> {
        let mut decoder = FrameDecoder::new(MAX_HANDSHAKE_BYTES);
        let tls_reader = tls
            .clone()
            .map(|session| TlsReader::new(session, &mut decoder));
        Ok(Connection {
            terms_version: get_terms_version(),
            protocol_version: 0,
            sender: Sender {
                stream: stream.clone(),
                tls,
                plaintext: SendQueue::default(),
                ciphertext: SendQueue::default(),
            },
            receiver: Receiver {
                stream,
                tls: tls_reader.transpose()?,
                decoder,
                read_timeout: None,
            },
        })
    }

    /// Allows messages of any valid size, once the peer is authenticated.
    pub(crate) fn lift_size_limit(&mut self) {
        self.receiver.decoder.max_message_bytes = MAX_MESSAGE_BYTES;
    }

    /// For callers with their own event loop, which use [`Sender::try_flush`] and
    /// [`Receiver::try_receive`].
    pub fn set_nonblocking(&self) -> Result<(), NetError> {
        Ok(self.sender.stream.set_nonblocking(true)?)
    }

    pub fn set_blocking(&self) -> Result<(), NetError> {
        Ok(self.sender.stream.set_nonblocking(false)?)
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sender.stream.as_fd()
    }
}

/// Bytes that wait to be sent.
#[derive(Default)]
struct SendQueue {
    buffer: Vec<u8>,
    sent_bytes: usize,
}

impl SendQueue {
    fn get_pending(&self) -> &[u8] {
        &self.buffer[self.sent_bytes..]
    }

    fn consume(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count;
        if self.sent_bytes == self.buffer.len() {
            self.buffer.clear();
            self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
            self.sent_bytes = 0;
        }
    }

    /// Keeps a queue that never empties from growing.
    fn compact(&mut self) {
        if self.sent_bytes > self.buffer.len() / 2 {
            self.buffer.drain(..std::mem::take(&mut self.sent_bytes));
        }
    }

    /// Returns whether the queue is empty afterwards.
    fn write_to(&mut self, mut stream: &TcpStream) -> io::Result<bool> {
        while !self.get_pending().is_empty() {
            match stream.write(self.get_pending()) {
                Ok(byte_count) => self.consume(byte_count),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.compact();
                    return Ok(false);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }
}

pub struct Sender {
    stream: Arc<TcpStream>,
    tls: Option<TlsSession>,
    plaintext: SendQueue,
    ciphertext: SendQueue,
}

impl Sender {
    pub fn send<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        self.enqueue(message)?;
        self.flush()
    }

    /// Buffers `message` until the next flush.
    pub fn enqueue<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        encode_frame(message, &mut self.plaintext.buffer)
    }

    pub fn get_unsent_byte_count(&self) -> usize {
        self.plaintext.get_pending().len() + self.ciphertext.get_pending().len()
    }

    /// Makes [`Sender::flush`] fail when the peer accepts no data for `timeout`.
    pub fn set_write_timeout(&self, timeout: Duration) -> Result<(), NetError> {
        Ok(self.stream.set_write_timeout(Some(timeout))?)
    }

    pub fn flush(&mut self) -> Result<(), NetError> {
        self.try_flush()?.then_some(()).ok_or(NetError::Timeout)
    }

    /// Writes until the socket would block or times out, and returns whether all data was written.
    pub fn try_flush(&mut self) -> Result<bool, NetError> {
        let Some(tls) = &self.tls else {
            return Ok(self.plaintext.write_to(&self.stream)?);
        };
        while self.ciphertext.write_to(&self.stream)? {
            let pending = self.plaintext.get_pending();
            if pending.is_empty() {
                return Ok(true);
            }
            let byte_count = pending.len().min(ENCRYPTION_CHUNK_BYTES);
            tls.encrypt(&pending[..byte_count], &mut self.ciphertext.buffer)?;
            self.plaintext.consume(byte_count);
        }
        self.plaintext.compact();
        Ok(false)
    }

    /// Closes both directions, which also wakes a thread that is blocked on the receiver.
    pub fn close(&self) {
        // The only failure is that the socket is already disconnected.
        let _ = self.stream.shutdown(Shutdown::Both);
    }
}

pub struct Receiver {
    stream: Arc<TcpStream>,
    tls: Option<TlsReader>,
    decoder: FrameDecoder,
    read_timeout: Option<Duration>,
}

impl Receiver {
    /// Waits for the next message without a timeout.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        self.set_read_timeout(None)?;
        loop {
            if let Some(message) = self.try_receive()? {
                return Ok(message);
            }
        }
    }

    /// Waits for the next message, and fails with [`NetError::Timeout`] after `timeout`.
    pub fn receive_within<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<T, NetError> {
        let start_time = Instant::now();
        loop {
            match self.poll_message(timeout)? {
                Some(message) => return Ok(message),
                None if start_time.elapsed() >= timeout => return Err(NetError::Timeout),
                None => {}
            }
        }
    }

    /// Returns `None` if no byte arrives for `timeout`, or if a signal handler runs. A partly
    /// received message is kept, so the caller can check for cancellation and call again.
    pub fn poll_message<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<T>, NetError> {
        self.set_read_timeout(Some(timeout.max(Duration::from_micros(1))))?;
        self.try_receive()
    }

    /// Reads until a message is complete or the socket would block.
    pub fn try_receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>, NetError> {
        loop {
            if let Some(message) = self.take_buffered()? {
                return Ok(Some(message));
            }
            let result = match &mut self.tls {
                Some(tls) => tls.read_into(&self.stream, &mut self.decoder),
                None => self.decoder.read_from(&*self.stream),
            };
            match result {
                Ok(0) => return Err(NetError::Closed),
                Ok(_) => {}
                Err(error) if is_retryable(&error) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Returns a message that was already read from the socket, without a system call.
    pub fn take_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, NetError> {
        self.decoder.decode_next()
    }

    fn set_read_timeout(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        if self.read_timeout != timeout {
            self.stream.set_read_timeout(timeout)?;
            self.read_timeout = timeout;
        }
        Ok(())
    }
}
