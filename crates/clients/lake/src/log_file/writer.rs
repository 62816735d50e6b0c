//! Encoding of log files.

use bytes::Bytes;
use lakeshared_types::{BlockNumber, Lsn, StripeId};
use serde::Serialize;

use super::{
    ChangeChunk, ChangeHeader, Chunk, FileIndex, MAGIC, Outcome, OutcomeRecord, Truncation,
    get_block_bit,
};
use crate::Extent;

/// A page read decompresses whole chunks, so this size trades its latency against index memory.
const CHANGE_CHUNK_BYTES: usize = 8 << 10;
const OUTCOME_CHUNK_BYTES: usize = 64 << 10;

pub struct EncodedLogFile {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub content: Bytes,
    pub index: Extent,
}

/// Builds a file in memory. Its methods panic on an LSN outside the file's range or out of order.
pub struct LogFileWriter {
    start_lsn: Lsn,
    end_lsn: Lsn,
    content: Vec<u8>,
    index: FileIndex,
    last_change: Option<(StripeId, BlockNumber, Lsn)>,
    changes: ChunkBuffer,
    first_block: BlockNumber,
    block_mask: u64,
    last_outcome_lsn: Lsn,
    outcomes: ChunkBuffer,
}

#[derive(Default)]
struct ChunkBuffer {
    content: Vec<u8>,
    lsn_range: Option<(Lsn, Lsn)>,
}

impl ChunkBuffer {
    fn append_record(&mut self, lsn: Lsn, record: &impl Serialize) {
        postcard::to_io(record, &mut self.content).expect("a record is serializable");
        let (min_lsn, max_lsn) = self.lsn_range.unwrap_or((lsn, lsn));
        self.lsn_range = Some((min_lsn.min(lsn), max_lsn.max(lsn)));
    }

    /// Moves the records to `file`. Returns `None` if there are none.
    fn flush_chunk(&mut self, file: &mut Vec<u8>) -> Option<Chunk> {
        let (min_lsn, max_lsn) = self.lsn_range.take()?;
        lakeshared_types::yield_expired_slice();
        let chunk = Chunk {
            extent: Extent::append_content(file, &lz4_flex::compress(&self.content)),
            uncompressed_byte_count: self.content.len() as u32,
            min_lsn,
            max_lsn,
        };
        self.content.clear();
        Some(chunk)
    }
}

impl LogFileWriter {
    /// The file covers the LSNs above `start_lsn`, up to and including `end_lsn`.
    pub fn new(start_lsn: Lsn, end_lsn: Lsn) -> LogFileWriter {
        LogFileWriter {
            start_lsn,
            end_lsn,
            content: MAGIC.to_vec(),
            index: FileIndex::default(),
            last_change: None,
            changes: ChunkBuffer::default(),
            first_block: 0,
            block_mask: 0,
            last_outcome_lsn: start_lsn,
            outcomes: ChunkBuffer::default(),
        }
    }

    /// Adds a serialized `BlockChange`. Calls must be in (`stripe`, `block`, `lsn`) order, and
    /// equal keys keep their order. `block` counts from the start of the fork.
    pub fn add_change(&mut self, stripe: StripeId, block: BlockNumber, lsn: Lsn, payload: &[u8]) {
        let key = Some((stripe, block, lsn));
        assert!(self.last_change <= key, "change {key:?} is out of order");
        let is_new_stripe = self.last_change.is_some_and(|(last, ..)| last != stripe);
        if is_new_stripe || self.changes.content.len() >= CHANGE_CHUNK_BYTES {
            self.flush_changes();
        }
        if self.changes.content.is_empty() {
            (self.first_block, self.block_mask) = (block, 0);
        }
        self.last_change = key;
        self.block_mask |= get_block_bit(block);
        let header: ChangeHeader = (block, self.get_lsn_distance(lsn), payload.len());
        self.changes.append_record(lsn, &header);
        self.changes.content.extend_from_slice(payload);

        let summary = &mut self.index.stripes.entry(stripe).or_default().summary;
        summary.change_count += 1;
        summary.byte_count += payload.len() as u64;
        summary.last_lsn = summary.last_lsn.max(lsn);
    }

    /// Each stripe's truncations must be added in LSN order.
    pub fn add_truncation(&mut self, stripe: StripeId, truncation: Truncation) {
        self.check_lsn(truncation.lsn);
        let summary = &mut self.index.stripes.entry(stripe).or_default().summary;
        let last_lsn = summary.truncations.last().map(|last| last.lsn);
        assert!(
            last_lsn <= Some(truncation.lsn),
            "{truncation:?} of {stripe} is out of order"
        );
        summary.truncations.push(truncation);
        summary.last_lsn = summary.last_lsn.max(truncation.lsn);
    }

    /// Outcomes must be added in LSN order.
    pub fn add_outcome(&mut self, lsn: Lsn, outcome: Outcome) {
        assert!(
            self.last_outcome_lsn <= lsn,
            "the outcome at {lsn} is out of order"
        );
        self.last_outcome_lsn = lsn;
        let record: OutcomeRecord = (self.get_lsn_distance(lsn), outcome);
        self.outcomes.append_record(lsn, &record);
        if self.outcomes.content.len() >= OUTCOME_CHUNK_BYTES {
            self.flush_outcomes();
        }
    }

    pub fn finish_file(mut self) -> EncodedLogFile {
        self.flush_changes();
        self.flush_outcomes();
        let index =
            postcard::to_extend(&self.index, MAGIC.to_vec()).expect("an index is serializable");
        let index = Extent::append_content(&mut self.content, &index);
        EncodedLogFile {
            start_lsn: self.start_lsn,
            end_lsn: self.end_lsn,
            content: self.content.into(),
            index,
        }
    }

    fn check_lsn(&self, lsn: Lsn) {
        let (start_lsn, end_lsn) = (self.start_lsn, self.end_lsn);
        assert!(
            start_lsn < lsn && lsn <= end_lsn,
            "LSN {lsn} is outside the log file ({start_lsn}, {end_lsn}]"
        );
    }

    fn get_lsn_distance(&self, lsn: Lsn) -> u64 {
        self.check_lsn(lsn);
        lsn.bytes_since(self.start_lsn)
    }

    fn flush_changes(&mut self) {
        if let Some((stripe, last_block, _)) = self.last_change
            && let Some(chunk) = self.changes.flush_chunk(&mut self.content)
        {
            let chunks = &mut self.index.stripes.entry(stripe).or_default().chunks;
            chunks.push(ChangeChunk {
                chunk,
                first_block: self.first_block,
                last_block,
                block_mask: self.block_mask,
            });
        }
    }

    fn flush_outcomes(&mut self) {
        let chunk = self.outcomes.flush_chunk(&mut self.content);
        self.index.outcome_chunks.extend(chunk);
    }
}
