//! An asynchronous byte stream on a connection, whose frames add checksums and encryption.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use lakeshared_net::{Connection, NetError};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::MAX_FRAME_BYTES;

pub(crate) struct Transport {
    connection: Connection,
    /// A duplicate of the connection's socket, for readiness only.
    socket: TcpStream,
    unread_bytes: Bytes,
    /// Reset to 0 whenever data arrives.
    pub(crate) silent_tick_count: Arc<AtomicU32>,
}

impl Transport {
    pub(crate) fn new(connection: Connection) -> Result<Transport, NetError> {
        connection.set_nonblocking()?;
        let socket = connection.as_fd().try_clone_to_owned()?;
        Ok(Transport {
            socket: TcpStream::from_std(socket.into())?,
            connection,
            unread_bytes: Bytes::new(),
            silent_tick_count: Arc::default(),
        })
    }
}

/// Clears the readiness of `socket` if `operation` returns `None` because it would block.
fn try_io<T>(
    socket: &TcpStream,
    interest: Interest,
    operation: impl FnOnce() -> Result<Option<T>, NetError>,
) -> io::Result<Option<T>> {
    let run = || {
        operation()
            .transpose()
            .ok_or(io::ErrorKind::WouldBlock.into())
    };
    (socket.try_io(interest, run).ok().transpose()).map_err(io::Error::other)
}

impl AsyncRead for Transport {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let transport = self.get_mut();
        let receiver = &mut transport.connection.receiver;
        while transport.unread_bytes.is_empty() {
            let mut frame = receiver.take_buffered().map_err(io::Error::other)?;
            if frame.is_none() {
                ready!(transport.socket.poll_read_ready(context))?;
                frame = try_io(&transport.socket, Interest::READABLE, || {
                    receiver.try_receive()
                })?;
            }
            transport.unread_bytes = frame.unwrap_or_default();
        }
        transport.silent_tick_count.store(0, Ordering::Relaxed);
        let byte_count = buffer.remaining().min(transport.unread_bytes.len());
        buffer.put_slice(&transport.unread_bytes.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Transport {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.connection.sender.get_unsent_byte_count() >= MAX_FRAME_BYTES as usize {
            ready!(self.as_mut().poll_flush(context))?;
        }
        let result = (self.connection.sender).enqueue(&serde_bytes::Bytes::new(bytes));
        Poll::Ready(result.map(|()| bytes.len()).map_err(io::Error::other))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let transport = self.get_mut();
        let sender = &mut transport.connection.sender;
        while sender.get_unsent_byte_count() > 0 {
            ready!(transport.socket.poll_write_ready(context))?;
            let flush = || Ok(sender.try_flush()?.then_some(()));
            try_io(&transport.socket, Interest::WRITABLE, flush)?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
