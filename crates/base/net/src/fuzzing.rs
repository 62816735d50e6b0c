//! Entry points for the fuzz targets of frames and of the handshake.

use serde::de::DeserializeOwned;

use crate::NetError;
use crate::frame::FrameDecoder;
use crate::handshake::{ClientProof, MAX_HANDSHAKE_BYTES, ServerChallenge, ServerProof};

/// Decodes the frames of `input`, which arrives `read_size` bytes at a time, and returns their
/// number. It tries one type of handshake message after another.
pub fn count_handshake_frames(input: &[u8], read_size: usize) -> Result<usize, NetError> {
    count_frames::<ServerChallenge>(input, read_size)
        .or_else(|_| count_frames::<ClientProof>(input, read_size))
        .or_else(|_| count_frames::<ServerProof>(input, read_size))
}

fn count_frames<T: DeserializeOwned>(input: &[u8], read_size: usize) -> Result<usize, NetError> {
    let mut decoder = FrameDecoder::new(MAX_HANDSHAKE_BYTES);
    let mut frame_count = 0;
    for mut piece in input.chunks(read_size) {
        while !piece.is_empty() {
            decoder.read_from(&mut piece)?;
            while decoder.decode_next::<T>()?.is_some() {
                frame_count += 1;
            }
        }
    }
    Ok(frame_count)
}
