//! A buffered connection that carries PostgreSQL's messages without decoding them.

use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::message::backend::Header;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::error::{Result, build_protocol_error};

const HEADER_BYTES: usize = 5;
/// PostgreSQL's own limits, before and after the authentication.
pub(crate) const MAX_LOGIN_MESSAGE_BYTES: usize = 10_000;
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 128 << 10;
/// No more is read for a peer that has this much unsent.
const MAX_UNSENT_BYTES: usize = 128 << 10;
/// The end of a stream is not noticed behind more unprocessed input than this.
const MAX_READ_AHEAD_BYTES: usize = 128 << 10;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Stream for T {}

/// A whole message, with its type and its length.
#[derive(Clone, Debug)]
pub(crate) struct Message(pub(crate) Bytes);

impl Message {
    /// Removes the first message from `input`, if it is complete.
    pub(crate) fn take_from(input: &mut BytesMut, max_bytes: usize) -> Result<Option<Message>> {
        let header = Header::parse(input).map_err(|_| build_protocol_error("message length"))?;
        match header.map(|header| header.len() as usize + 1) {
            Some(byte_count) if byte_count > max_bytes => {
                Err(build_protocol_error("message length"))
            }
            Some(byte_count) if byte_count <= input.len() => {
                Ok(Some(Message(input.split_to(byte_count).freeze())))
            }
            _ => Ok(None),
        }
    }

    pub(crate) fn get_type(&self) -> u8 {
        self.0[0]
    }

    pub(crate) fn get_body(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }
}

/// Returns the bytes before and after the first null byte.
pub(crate) fn split_string(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut parts = bytes.splitn(2, |&byte| byte == 0);
    (
        parts.next().unwrap_or_default(),
        parts.next().unwrap_or_default(),
    )
}

pub(crate) fn write_message(output: &mut BytesMut, message_type: u8, parts: &[&[u8]]) {
    output.put_u8(message_type);
    output.put_u32(4 + parts.iter().map(|part| part.len() as u32).sum::<u32>());
    parts.iter().for_each(|part| output.put_slice(part));
}

pub(crate) struct Channel {
    stream: Box<dyn Stream>,
    input: BytesMut,
    read_bytes: usize,
    pub(crate) output: BytesMut,
    pub(crate) max_message_bytes: usize,
}

impl Channel {
    pub(crate) fn new(stream: Box<dyn Stream>, max_message_bytes: usize) -> Channel {
        Channel {
            stream,
            input: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            output: BytesMut::new(),
            max_message_bytes,
        }
    }

    pub(crate) fn is_output_full(&self) -> bool {
        self.output.len() >= MAX_UNSENT_BYTES
    }

    pub(crate) fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Message>> {
        loop {
            if let Some(message) = Message::take_from(&mut self.input, self.max_message_bytes)? {
                // An idle connection must not keep the buffer of a large message.
                if message.0.len() > MAX_READ_BYTES {
                    self.input = BytesMut::from(&self.input[..]);
                }
                return Poll::Ready(Ok(message));
            }
            ready!(self.poll_input(context))?;
        }
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.input.reserve(self.read_bytes);
        self.read_bytes = match ready!(pin!(self.stream.read_buf(&mut self.input)).poll(context))? {
            0 => return Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
            byte_count => (2 * byte_count).clamp(MIN_READ_BYTES, MAX_READ_BYTES),
        };
        Poll::Ready(Ok(()))
    }

    /// Returns once the peer's stream has ended or failed. Its messages stay in the buffer.
    pub(crate) async fn wait_for_input_end(&mut self) {
        while self.input.len() < MAX_READ_AHEAD_BYTES {
            if poll_fn(|context| self.poll_input(context)).await.is_err() {
                return;
            }
        }
        pending().await
    }

    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                byte_count => self.output.advance(byte_count),
            }
            if self.output.is_empty() && self.output.try_reclaim(4 * MAX_UNSENT_BYTES) {
                self.output = BytesMut::new();
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Sends the output, and then the end of the stream.
    pub(crate) fn poll_finish(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }

    pub(crate) async fn flush_output(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// A TLS client reports an error if the connection closes without this.
    pub(crate) async fn finish_output(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_finish(context)).await
    }

    /// Also sends the output meanwhile.
    pub(crate) async fn receive_message(&mut self) -> Result<Message> {
        poll_fn(|context| {
            let _ = self.poll_flush(context)?;
            self.poll_message(context)
        })
        .await
    }
}
