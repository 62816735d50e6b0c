//! Holds the large outputs of a node's fragments, in memory or in spill files.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use lakeshared_plan::ScanError;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::Reservation;
use parking_lot::Mutex;

use super::{ChunkAddress, Location};
use crate::chunk::Chunk;
use crate::chunk_queue::MAX_UNSPILLED_BYTES;
use crate::spill::{SpillFile, SpilledChunk};
use crate::{Fragment, FragmentOutput, Result};

/// The stored outputs of all queries on one node.
pub struct ChunkExchange {
    node_name: Arc<str>,
    memory_limit_bytes: usize,
    memory_bytes: AtomicUsize,
    /// It starts at a random value, so that an address from before a restart finds nothing.
    next_store_id: AtomicU64,
    stores: Mutex<HashMap<u64, Vec<StoredChunk>>>,
}

#[derive(Clone)]
enum StoredChunk {
    Memory(Chunk),
    Spilled(Arc<SpillFile>, SpilledChunk),
}

/// The stored output of one run of a fragment. Dropping it frees the chunks.
pub struct OutputStore {
    exchange: Arc<ChunkExchange>,
    context: ExecutionContext,
    /// Assigned with the first stored chunk.
    store_id: Option<u64>,
    remaining_inline_bytes: usize,
    /// False if the coordinator needs all rows inline.
    spills_inline_rows: bool,
    memory_bytes: usize,
    reservation: Reservation,
    spill_file: Option<Arc<SpillFile>>,
}

impl ChunkExchange {
    /// Chunks spill while those in memory occupy more than `memory_limit_bytes`.
    pub fn new(node_name: &str, memory_limit_bytes: usize) -> Arc<ChunkExchange> {
        Arc::new(ChunkExchange {
            node_name: node_name.into(),
            memory_limit_bytes,
            memory_bytes: AtomicUsize::new(0),
            next_store_id: AtomicU64::new(RandomState::new().hash_one(node_name)),
            stores: Mutex::default(),
        })
    }

    pub fn create_store(
        self: &Arc<ChunkExchange>,
        fragment: &Fragment,
        context: &ExecutionContext,
    ) -> OutputStore {
        OutputStore {
            exchange: self.clone(),
            context: context.clone(),
            store_id: None,
            remaining_inline_bytes: fragment.max_inline_bytes,
            spills_inline_rows: fragment.max_inline_bytes != usize::MAX,
            memory_bytes: 0,
            reservation: context.create_retained_reservation(),
            spill_file: None,
        }
    }

    /// Fails with `Unavailable` if the chunk's store no longer exists.
    pub fn read_chunk(&self, address: &ChunkAddress) -> Result<Chunk> {
        let stored_chunk = (self.stores.lock().get(&address.store_id))
            .and_then(|chunks| chunks.get(address.chunk_index).cloned());
        match stored_chunk {
            Some(StoredChunk::Memory(chunk)) => Ok(chunk),
            Some(StoredChunk::Spilled(file, location)) => file.read_chunk(&location),
            None => Err(ScanError::Unavailable(format!(
                "scan node {} no longer holds the intermediate result {}",
                self.node_name, address.store_id
            ))),
        }
    }

    /// Returns the number of fragment outputs that the node holds.
    pub fn count_stores(&self) -> usize {
        self.stores.lock().len()
    }
}

impl OutputStore {
    pub fn is_empty(&self) -> bool {
        self.store_id.is_none()
    }

    /// Returns `output` unchanged while it is within the fragment's limit for inline rows. After
    /// that, stores its rows and returns their address.
    pub fn store_output(&mut self, mut output: FragmentOutput) -> Result<FragmentOutput> {
        let part = &mut output.part;
        // A coordinator cannot spill the inline rows that it collects.
        if self.spills_inline_rows
            && self
                .context
                .get_node_resources()
                .is_retained_memory_scarce()
        {
            self.remaining_inline_bytes = self.remaining_inline_bytes.min(MAX_UNSPILLED_BYTES);
        }
        if let Some(remaining_bytes) = self.remaining_inline_bytes.checked_sub(part.byte_count) {
            self.remaining_inline_bytes = remaining_bytes;
            return Ok(output);
        }
        let stored_chunk = self.store_chunk(part.get_chunk()?, part.byte_count)?;
        let exchange = &self.exchange;
        let store_id = *(self.store_id)
            .get_or_insert_with(|| exchange.next_store_id.fetch_add(1, Ordering::Relaxed));
        let mut stores = exchange.stores.lock();
        let chunks = stores.entry(store_id).or_default();
        part.location = Location::Stored(ChunkAddress {
            node_name: exchange.node_name.clone(),
            store_id,
            chunk_index: chunks.len(),
        });
        chunks.push(stored_chunk);
        Ok(output)
    }

    fn store_chunk(&mut self, chunk: Chunk, byte_count: usize) -> Result<StoredChunk> {
        let exchange = &self.exchange;
        let total_bytes = exchange.memory_bytes.load(Ordering::Relaxed) + byte_count;
        if total_bytes <= exchange.memory_limit_bytes && self.reservation.try_grow(byte_count) {
            exchange
                .memory_bytes
                .fetch_add(byte_count, Ordering::Relaxed);
            self.memory_bytes += byte_count;
            return Ok(StoredChunk::Memory(chunk));
        }
        let file = match &self.spill_file {
            Some(file) => file,
            None => (self.spill_file).insert(Arc::new(SpillFile::create(&self.context)?)),
        };
        Ok(StoredChunk::Spilled(
            file.clone(),
            file.write_chunk(&chunk)?,
        ))
    }
}

impl Drop for OutputStore {
    fn drop(&mut self) {
        if let Some(store_id) = self.store_id {
            let chunks = self.exchange.stores.lock().remove(&store_id);
            drop(chunks);
            (self.exchange.memory_bytes).fetch_sub(self.memory_bytes, Ordering::Relaxed);
        }
    }
}
