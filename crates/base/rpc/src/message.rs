//! Messages on an HTTP/2 stream: a little-endian `u32` length, then the postcard encoding.

use std::future::poll_fn;
use std::io;

use bytes::{Bytes, BytesMut};
use h2::{RecvStream, SendStream};
use lakeshared_net::{MAX_MESSAGE_BYTES, NetError, check_message_size};
use lakeshared_types::catch_panic;
use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = size_of::<u32>();

pub(crate) fn convert_error(error: h2::Error) -> NetError {
    io::Error::other(error).into()
}

pub(crate) fn encode_message(message: &impl Serialize) -> Result<Bytes, NetError> {
    let mut bytes = postcard::to_io(message, vec![0; HEADER_BYTES])?;
    let byte_count = bytes.len() - HEADER_BYTES;
    check_message_size(byte_count, MAX_MESSAGE_BYTES)?;
    bytes[..HEADER_BYTES].copy_from_slice(&(byte_count as u32).to_le_bytes());
    Ok(bytes.into())
}

pub(crate) fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T, NetError> {
    Ok(catch_panic(|| postcard::from_bytes(payload)).map_err(io::Error::other)??)
}

/// Waits for the receiver's window, so that `stream` buffers no more than that.
pub(crate) async fn send_bytes(
    stream: &mut SendStream<Bytes>,
    mut bytes: Bytes,
) -> Result<(), NetError> {
    stream.reserve_capacity(bytes.len());
    while !bytes.is_empty() {
        while stream.capacity() == 0 {
            let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
            capacity.ok_or(NetError::Closed)?.map_err(convert_error)?;
        }
        let frame = bytes.split_to(stream.capacity().min(bytes.len()));
        stream.send_data(frame, false).map_err(convert_error)?;
    }
    Ok(())
}

pub(crate) struct MessageReader {
    stream: RecvStream,
    buffer: BytesMut,
}

impl MessageReader {
    pub(crate) fn new(stream: RecvStream) -> MessageReader {
        let buffer = BytesMut::new();
        MessageReader { stream, buffer }
    }

    pub(crate) async fn read_payload(&mut self) -> Result<BytesMut, NetError> {
        let header = self.read_bytes(HEADER_BYTES).await?;
        let byte_count = bytes::Buf::get_u32_le(&mut &header[..]) as usize;
        check_message_size(byte_count, MAX_MESSAGE_BYTES)?;
        self.read_bytes(byte_count).await
    }

    async fn read_bytes(&mut self, byte_count: usize) -> Result<BytesMut, NetError> {
        while self.buffer.len() < byte_count {
            let frame = self.stream.data().await.ok_or(NetError::Closed)?;
            let frame = frame.map_err(convert_error)?;
            self.buffer.extend_from_slice(&frame);
            (self.stream.flow_control().release_capacity(frame.len())).map_err(convert_error)?;
        }
        Ok(self.buffer.split_to(byte_count))
    }
}
