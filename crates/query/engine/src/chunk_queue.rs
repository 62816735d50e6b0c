//! Rows that wait for a client.

use std::collections::VecDeque;

use lakeshared_scheduler::{ExecutionContext, Reservation};

use crate::Result;
use crate::chunk::Chunk;
use crate::spill::{SpillFile, SpilledChunk};

/// A result of up to this size never needs a spill file, however little memory the node has.
pub const MAX_UNSPILLED_BYTES: usize = 64 << 10;

enum QueuedChunk {
    /// With the number of bytes that are reserved for it.
    Memory(Chunk, usize),
    Spilled(SpilledChunk),
}

/// A FIFO queue whose chunks spill while the node's retained memory is scarce.
pub struct ChunkQueue<'a> {
    context: &'a ExecutionContext,
    /// Each with its size in memory.
    chunks: VecDeque<(QueuedChunk, usize)>,
    byte_count: usize,
    reservation: Reservation,
    spill_file: Option<SpillFile>,
}

impl<'a> ChunkQueue<'a> {
    pub fn new(context: &'a ExecutionContext) -> ChunkQueue<'a> {
        ChunkQueue {
            context,
            chunks: VecDeque::new(),
            byte_count: 0,
            reservation: context.create_retained_reservation(),
            spill_file: None,
        }
    }

    /// Includes the spilled chunks.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// If `chunk` cannot spill, it is queued in unreserved memory, and the result is the error.
    pub fn push_chunk(&mut self, chunk: Chunk) -> Result<()> {
        let byte_count = size_of::<Chunk>() + chunk.get_byte_size();
        self.byte_count += byte_count;
        let has_memory = !self
            .context
            .get_node_resources()
            .is_retained_memory_scarce()
            && self.reservation.try_grow(byte_count);
        let must_spill =
            !has_memory && !self.chunks.is_empty() && self.byte_count > MAX_UNSPILLED_BYTES;
        let result = must_spill.then(|| self.spill_chunk(&chunk)).transpose();
        let queued_chunk = match result {
            Ok(Some(location)) => QueuedChunk::Spilled(location),
            _ => QueuedChunk::Memory(chunk, if has_memory { byte_count } else { 0 }),
        };
        self.chunks.push_back((queued_chunk, byte_count));
        result.map(drop)
    }

    fn spill_chunk(&mut self, chunk: &Chunk) -> Result<SpilledChunk> {
        let file = match &self.spill_file {
            Some(file) => file,
            None => self.spill_file.insert(SpillFile::create(self.context)?),
        };
        file.write_chunk(chunk)
    }

    pub fn pop_chunk(&mut self) -> Result<Option<Chunk>> {
        let Some((queued_chunk, byte_count)) = self.chunks.pop_front() else {
            self.spill_file = None;
            return Ok(None);
        };
        self.byte_count -= byte_count;
        match queued_chunk {
            QueuedChunk::Memory(chunk, reserved_bytes) => {
                self.reservation.shrink(reserved_bytes);
                Ok(Some(chunk))
            }
            QueuedChunk::Spilled(location) => {
                let file = self.spill_file.as_ref().expect("a chunk has spilled");
                file.read_chunk(&location).map(Some)
            }
        }
    }
}
