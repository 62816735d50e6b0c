//! Entry points for the fuzz targets of segments and of the term history.

use std::io;
use std::path::Path;

use bytes::Bytes;
use lakeshared_consensus::TermHistory;
use lakeshared_types::Lsn;

use super::history_file::{FILE_NAME, load_history};
use super::segment::{
    FRAME_HEADER_BYTES, FramePosition, SEGMENT_MAGIC, SegmentReader, read_first_frame,
};

/// Writes `content` to `directory` with recomputed checksums, and reads it as a segment. Returns
/// the start LSN and the content of each entry.
pub fn read_segment(directory: &Path, content: &[u8]) -> io::Result<Vec<(Lsn, Bytes)>> {
    let mut content = content.to_vec();
    recompute_checksums(content.get_mut(SEGMENT_MAGIC.len()..).unwrap_or_default());
    let path = directory.join("input.segment");
    std::fs::write(&path, content)?;
    let first_frame = read_first_frame(&path)?;
    let start_lsn = first_frame.ok_or(io::ErrorKind::InvalidData)?.start_lsn;
    let mut reader = SegmentReader::open(&path, FramePosition::at_segment_start(start_lsn))?;
    let mut entries = Vec::new();
    while let Some(frame) = reader.read_frame()? {
        entries.push((frame.start_lsn, frame.entry));
    }
    Ok(entries)
}

fn recompute_checksums(mut frames: &mut [u8]) {
    while let Some(&length) = frames.get(4..).and_then(<[u8]>::first_chunk)
        && let frame_length = FRAME_HEADER_BYTES + u32::from_le_bytes(length) as usize
        && let Some(frame) = frames.split_off_mut(..frame_length)
    {
        let (checksum, content) = frame.split_at_mut(4);
        checksum.copy_from_slice(&crc32c::crc32c(content).to_le_bytes());
    }
}

/// Writes `content` to `directory`, and reads it as the term history of the log `log_id`.
pub fn read_history(directory: &Path, log_id: u64, content: &[u8]) -> io::Result<TermHistory> {
    std::fs::write(directory.join(FILE_NAME), content)?;
    load_history(directory, log_id)
}
