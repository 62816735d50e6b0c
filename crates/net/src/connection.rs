//! A TCP connection that carries messages.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::NetError;
use crate::frame::{FrameDecoder, MAX_MESSAGE_BYTES, RETAINED_BUFFER_BYTES, encode_frame};
use crate::handshake::{MAX_HANDSHAKE_BYTES, Service, run_client_handshake, run_server_handshake};

/// The two halves are public so that they can move to different threads.
pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Connection {
    /// Connects and authenticates. `timeout` bounds each step.
    pub fn connect(
        address: &str,
        service: Service,
        secret: &str,
        timeout: Duration,
    ) -> Result<Connection, NetError> {
        Connection::connect_with_preamble(address, &[], service, secret, timeout)
    }

    /// Sends `preamble` before the handshake, for a server that shares its port with another
    /// protocol.
    pub fn connect_with_preamble(
        address: &str,
        preamble: &[u8],
        service: Service,
        secret: &str,
        timeout: Duration,
    ) -> Result<Connection, NetError> {
        let mut stream = Err(io::Error::other(format!("{address} has no IP address")));
        for socket_address in address.to_socket_addrs()? {
            stream = stream.or_else(|_| TcpStream::connect_timeout(&socket_address, timeout));
        }
        let mut stream = stream?;
        stream.write_all(preamble)?;
        Connection::establish(stream, |connection| {
            run_client_handshake(connection, service, secret, timeout)
        })
    }

    /// Authenticates the client of an accepted `stream`.
    pub fn accept(
        stream: TcpStream,
        service: Service,
        secret: &str,
    ) -> Result<Connection, NetError> {
        Connection::establish(stream, |connection| {
            run_server_handshake(connection, service, secret)
        })
    }

    fn establish(
        stream: TcpStream,
        run_handshake: impl FnOnce(&mut Connection) -> Result<(), NetError>,
    ) -> Result<Connection, NetError> {
        stream.set_nodelay(true)?;
        let stream = Arc::new(stream);
        let decoder = FrameDecoder::new(MAX_HANDSHAKE_BYTES);
        let mut connection = Connection {
            sender: Sender {
                stream: stream.clone(),
                buffer: Vec::new(),
                sent_bytes: 0,
            },
            receiver: Receiver {
                stream,
                decoder,
                read_timeout: None,
            },
        };
        run_handshake(&mut connection)?;
        connection.receiver.decoder.max_message_bytes = MAX_MESSAGE_BYTES;
        Ok(connection)
    }

    /// For callers with their own event loop, which use [`Sender::try_flush`] and
    /// [`Receiver::try_receive`].
    pub fn set_nonblocking(&self) -> Result<(), NetError> {
        Ok(self.sender.stream.set_nonblocking(true)?)
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sender.stream.as_fd()
    }
}

pub struct Sender {
    stream: Arc<TcpStream>,
    buffer: Vec<u8>,
    sent_bytes: usize,
}

impl Sender {
    pub fn send<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        self.enqueue(message)?;
        self.flush()
    }

    /// Buffers `message` until the next flush.
    pub fn enqueue<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        encode_frame(message, &mut self.buffer)
    }

    pub fn get_unsent_byte_count(&self) -> usize {
        self.buffer.len() - self.sent_bytes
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
        while self.sent_bytes < self.buffer.len() {
            match (&*self.stream).write(&self.buffer[self.sent_bytes..]) {
                Ok(byte_count) => self.sent_bytes += byte_count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if self.sent_bytes > self.buffer.len() / 2 {
                        self.buffer.drain(..std::mem::take(&mut self.sent_bytes));
                    }
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        self.sent_bytes = 0;
        Ok(true)
    }

    /// Closes both directions, which also wakes a thread that is blocked on the receiver.
    pub fn close(&self) {
        // The only failure is that the socket is already disconnected.
        let _ = self.stream.shutdown(Shutdown::Both);
    }
}

pub struct Receiver {
    stream: Arc<TcpStream>,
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
            match self.decoder.read_from(&*self.stream) {
                Ok(0) => return Err(NetError::Closed),
                Ok(_) => {}
                Err(error) => {
                    return match error.kind() {
                        ErrorKind::WouldBlock | ErrorKind::Interrupted => Ok(None),
                        _ => Err(error.into()),
                    };
                }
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
