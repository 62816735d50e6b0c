//! Appends to a segment file in whole blocks.
//!
//! Such writes can bypass the page cache, which saves CPU time and latency in each sync. See
//! journal/log-commit-path.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use nix::fcntl::{FcntlArg, OFlag, fcntl};

use super::polled_write::PolledWriter;
use super::segment::SEGMENT_MAGIC;

const BLOCK_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 256 << 10;

pub(super) struct SegmentWriter {
    pub(super) file: File,
    /// The end of the contents.
    pub(super) offset: u64,
    /// The contents of the block that holds `offset`, which the next write repeats.
    partial_block: Vec<u8>,
    /// Contains `BUFFER_BYTES` that are aligned to a block.
    buffer: Vec<u8>,
}

impl SegmentWriter {
    /// Starts a segment without frames. Nothing is written yet.
    pub(super) fn new(file: File) -> SegmentWriter {
        // A file system that refuses direct I/O gets the same writes through the page cache.
        let _ = fcntl(&file, FcntlArg::F_SETFL(OFlag::O_DIRECT));
        SegmentWriter {
            file,
            offset: SEGMENT_MAGIC.len() as u64,
            partial_block: SEGMENT_MAGIC.to_vec(),
            buffer: vec![0; BUFFER_BYTES + BLOCK_BYTES],
        }
    }

    /// Writes `bytes` at `offset`, and zeros to the end of the block. It does not advance `offset`,
    /// so a write that failed can be repeated.
    pub(super) fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_blocks(bytes, None).map(drop)
    }

    /// Like [`SegmentWriter::write_bytes`], but returns whether `polled_writer` has already made
    /// all of `bytes` durable.
    pub(super) fn write_blocks(
        &mut self,
        mut bytes: &[u8],
        mut polled_writer: Option<&mut PolledWriter>,
    ) -> io::Result<bool> {
        let padding = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let buffer = &mut self.buffer[padding..][..BUFFER_BYTES];
        let mut prefix_length = self.partial_block.len();
        let mut file_offset = self.offset - prefix_length as u64;
        buffer[..prefix_length].copy_from_slice(&self.partial_block);
        while !bytes.is_empty() {
            let chunk;
            (chunk, bytes) = bytes.split_at(bytes.len().min(BUFFER_BYTES - prefix_length));
            let length = prefix_length + chunk.len();
            let padded_length = length.next_multiple_of(BLOCK_BYTES);
            buffer[prefix_length..length].copy_from_slice(chunk);
            buffer[length..padded_length].fill(0);
            let blocks = &buffer[..padded_length];
            // Only a first chunk that is also the last can replace the sync.
            if let Some(writer) = polled_writer.take().filter(|_| bytes.is_empty())
                && uses_direct_io(&self.file)
                && writer.try_write_durably(&self.file, blocks, file_offset)?
            {
                return Ok(true);
            }
            self.file.write_all_at(blocks, file_offset)?;
            (prefix_length, file_offset) = (0, file_offset + padded_length as u64);
        }
        Ok(false)
    }

    /// Makes later writes follow `bytes`, which have been written.
    pub(super) fn advance_past(&mut self, bytes: &[u8]) {
        self.offset += bytes.len() as u64;
        let length = self.offset as usize % BLOCK_BYTES;
        if length <= bytes.len() {
            self.partial_block.clear();
        }
        (self.partial_block).extend_from_slice(&bytes[bytes.len().saturating_sub(length)..]);
    }
}

/// A write through the page cache needs a separate sync, because a failed write can be repeated and
/// a failed sync cannot.
fn uses_direct_io(file: &File) -> bool {
    fcntl(file, FcntlArg::F_GETFL).is_ok_and(|flags| flags & OFlag::O_DIRECT.bits() != 0)
}
