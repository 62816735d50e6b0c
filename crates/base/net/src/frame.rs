//! Frame encoding and incremental decoding.

use std::io::{self, Read};

use crc_fast::crc32_iscsi as compute_crc32c;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::NetError;

/// Fits PostgreSQL's largest WAL record (1020 MiB) with its page headers.
pub const MAX_MESSAGE_BYTES: usize = 1100 << 20;

const HEADER_BYTES: usize = 8;
const INITIAL_BUFFER_BYTES: usize = 64 << 10;
/// An idle buffer larger than this is released.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 16 << 20;

/// Appends `message` to `output` as one frame. On error, `output` is unchanged.
pub(crate) fn encode_frame<T: Serialize>(
    message: &T,
    output: &mut Vec<u8>,
) -> Result<(), NetError> {
    let frame_start = output.len();
    let payload_start = frame_start + HEADER_BYTES;
    output.resize(payload_start, 0);
    let result = postcard::to_io(message, &mut *output)
        .map(drop)
        .map_err(NetError::from);
    let byte_count = output.len() - payload_start;
    result
        .and_then(|()| check_message_size(byte_count, MAX_MESSAGE_BYTES))
        .inspect_err(|_| output.truncate(frame_start))?;
    let checksum = compute_crc32c(&output[payload_start..]);
    output[frame_start..frame_start + 4].copy_from_slice(&(byte_count as u32).to_le_bytes());
    output[frame_start + 4..payload_start].copy_from_slice(&checksum.to_le_bytes());
    Ok(())
}

pub fn check_message_size(byte_count: usize, limit: usize) -> Result<(), NetError> {
    if byte_count > limit {
        return Err(NetError::TooLarge { byte_count, limit });
    }
    Ok(())
}

/// Holds received bytes until they form whole frames.
pub(crate) struct FrameDecoder {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    pub(crate) max_message_bytes: usize,
}

impl FrameDecoder {
    pub(crate) fn new(max_message_bytes: usize) -> FrameDecoder {
        FrameDecoder {
            buffer: Vec::new(),
            start: 0,
            end: 0,
            max_message_bytes,
        }
    }

    pub(crate) fn decode_next<T: DeserializeOwned>(&mut self) -> Result<Option<T>, NetError> {
        let Some((header, rest)) = self.buffer[self.start..self.end].split_first_chunk() else {
            return Ok(None);
        };
        let header = u64::from_le_bytes(*header);
        let (byte_count, checksum) = (header as u32 as usize, (header >> 32) as u32);
        check_message_size(byte_count, self.max_message_bytes)?;
        let Some(payload) = rest.get(..byte_count) else {
            return Ok(None);
        };
        if compute_crc32c(payload) != checksum {
            return Err(NetError::Checksum);
        }
        self.start += HEADER_BYTES + byte_count;
        let message = lakeshared_types::catch_panic(|| postcard::from_bytes(payload));
        Ok(Some(
            message.unwrap_or(Err(postcard::Error::SerdeDeCustom))?,
        ))
    }

    /// Reads once from `source`. The buffer grows with the bytes that arrive, not with the length
    /// that a header claims.
    pub(crate) fn read_from(&mut self, mut source: impl Read) -> io::Result<usize> {
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
            if self.buffer.len() > RETAINED_BUFFER_BYTES {
                self.buffer = Vec::new();
            }
        }
        if self.end == self.buffer.len() {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            let capacity = (self.end * 2)
                .max(self.buffer.len())
                .max(INITIAL_BUFFER_BYTES);
            self.buffer.resize(capacity, 0);
        }
        let byte_count = source.read(&mut self.buffer[self.end..])?;
        self.end += byte_count;
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn decode_all(mut input: &[u8], random: &mut StdRng) -> Result<Vec<String>, NetError> {
        let mut decoder = FrameDecoder::new(MAX_MESSAGE_BYTES);
        let mut messages = Vec::new();
        while !input.is_empty() {
            decoder.read_from((&mut input).take(random.random_range(1..100_000)))?;
            while let Some(message) = decoder.decode_next()? {
                messages.push(message);
            }
        }
        Ok(messages)
    }

    #[test]
    fn frames_survive_any_split_and_detect_any_flipped_bit() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let messages: Vec<String> = (0..5)
                .map(|_| "x".repeat(random.random_range(0..200_000) >> random.random_range(0..16)))
                .collect();
            let mut encoded = Vec::new();
            for message in &messages {
                encode_frame(message, &mut encoded).unwrap();
            }
            assert_eq!(decode_all(&encoded, &mut random).unwrap(), messages);

            let index = random.random_range(0..encoded.len());
            encoded[index] ^= 1 << random.random_range(0..8);
            if let Ok(decoded) = decode_all(&encoded, &mut random) {
                assert!(decoded.len() < messages.len() && messages.starts_with(&decoded));
            }
        }
    }
}
