//! Reading of log files through the file cache.

use std::ops::{Bound, RangeBounds, RangeInclusive};

use bytes::{Buf, Bytes};
use lakeshared_types::{BlockNumber, Lsn, StripeId};
use serde::de::DeserializeOwned;

use super::{
    ChangeChunk, ChangeHeader, Chunk, FileIndex, MAGIC, Outcome, OutcomeRecord, StripeSummary,
    get_block_bit,
};
use crate::{FileCache, LakeError, LogFileEntry};

/// LZ4 cannot expand its input by more than this factor.
const MAX_COMPRESSION_RATIO: u64 = 255;

/// One page's change: a serialized `BlockChange`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChange {
    pub block: BlockNumber,
    pub lsn: Lsn,
    pub payload: Bytes,
}

/// An open file. Only its index is in memory, and threads can read it concurrently.
///
/// Each read returns what lies above `after_lsn`, up to and including `max_lsn`.
pub struct LogFile {
    cache: FileCache,
    entry: LogFileEntry,
    index: FileIndex,
}

type LsnRange = (Bound<Lsn>, Bound<Lsn>);

fn build_lsn_range(after_lsn: Lsn, max_lsn: Lsn) -> LsnRange {
    (Bound::Excluded(after_lsn), Bound::Included(max_lsn))
}

impl Chunk {
    fn overlaps_range(&self, after_lsn: Lsn, max_lsn: Lsn) -> bool {
        after_lsn < self.max_lsn && self.min_lsn <= max_lsn
    }
}

impl LogFile {
    /// Downloads the file unless it is cached.
    pub fn open(cache: &FileCache, entry: &LogFileEntry) -> Result<LogFile, LakeError> {
        LogFile::parse_index(cache, entry, &cache.read_extent(&entry.file, entry.index)?)
    }

    /// Fetches only the index. The first read downloads the file.
    pub(crate) fn open_index(
        cache: &FileCache,
        entry: &LogFileEntry,
    ) -> Result<LogFile, LakeError> {
        LogFile::parse_index(cache, entry, &cache.fetch_extent(&entry.file, entry.index)?)
    }

    fn parse_index(
        cache: &FileCache,
        entry: &LogFileEntry,
        content: &[u8],
    ) -> Result<LogFile, LakeError> {
        let name = &entry.file.name;
        let content = content.strip_prefix(MAGIC).ok_or_else(|| {
            LakeError::report_corruption(name, "it is not a log file of format version 1")
        })?;
        Ok(LogFile {
            cache: cache.clone(),
            entry: entry.clone(),
            index: postcard::from_bytes(content)
                .map_err(|error| LakeError::report_corruption(name, error))?,
        })
    }

    pub fn get_entry(&self) -> &LogFileEntry {
        &self.entry
    }

    /// Returns the stripes that have a change or truncation, in order.
    pub fn list_stripes(&self) -> impl Iterator<Item = (StripeId, &StripeSummary)> {
        let stripes = self.index.stripes.iter();
        stripes.map(|(stripe, index)| (*stripe, &index.summary))
    }

    pub fn get_stripe_summary(&self, stripe: StripeId) -> Option<&StripeSummary> {
        Some(&self.index.stripes.get(&stripe)?.summary)
    }

    /// Returns the changes of one page in LSN order.
    pub fn read_page_changes(
        &self,
        stripe: StripeId,
        block: BlockNumber,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> Result<Vec<StoredChange>, LakeError> {
        self.iterate_block_changes(stripe, block..=block, after_lsn, max_lsn)
            .collect()
    }

    /// Streams the changes of `blocks` in (block, LSN) order, and reads each chunk at most once.
    pub fn iterate_block_changes(
        &self,
        stripe: StripeId,
        blocks: RangeInclusive<BlockNumber>,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = Result<StoredChange, LakeError>> {
        let (first_block, last_block) = blocks.clone().into_inner();
        let block_bits = blocks.take(u64::BITS as usize).map(get_block_bit);
        let block_mask = block_bits.fold(0, |mask, bit| mask | bit);
        let lsn_range = build_lsn_range(after_lsn, max_lsn);
        let is_selected = move |block, lsn| {
            (first_block..=last_block).contains(&block) && lsn_range.contains(&lsn)
        };
        let chunks = self.get_change_chunks(stripe);
        let first_index = chunks.partition_point(|chunk| chunk.last_block < first_block);
        chunks[first_index..]
            .iter()
            .take_while(move |chunk| chunk.first_block <= last_block)
            .filter(move |chunk| chunk.block_mask & block_mask != 0)
            .filter(move |chunk| chunk.chunk.overlaps_range(after_lsn, max_lsn))
            .flat_map(move |chunk| flatten_result(self.read_changes(&chunk.chunk, is_selected)))
    }

    /// Streams the changes of one stripe in (block, LSN) order, one chunk at a time.
    pub fn iterate_stripe_changes(
        &self,
        stripe: StripeId,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = Result<StoredChange, LakeError>> {
        self.iterate_block_changes(stripe, 0..=BlockNumber::MAX, after_lsn, max_lsn)
    }

    /// Streams the outcomes in LSN order, one chunk at a time.
    pub fn iterate_outcomes(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = Result<(Lsn, Outcome), LakeError>> {
        let lsn_range = build_lsn_range(after_lsn, max_lsn);
        let chunks = self.index.outcome_chunks.iter();
        chunks
            .filter(move |chunk| chunk.overlaps_range(after_lsn, max_lsn))
            .flat_map(move |chunk| flatten_result(self.read_outcomes(chunk, lsn_range)))
    }

    fn get_change_chunks(&self, stripe: StripeId) -> &[ChangeChunk] {
        let index = self.index.stripes.get(&stripe);
        index.map_or(&[], |index| &index.chunks)
    }

    fn read_changes(
        &self,
        chunk: &Chunk,
        is_selected: impl Fn(BlockNumber, Lsn) -> bool,
    ) -> Result<Vec<StoredChange>, LakeError> {
        let mut content = self.read_chunk(chunk)?;
        let mut changes = Vec::new();
        while !content.is_empty() {
            let (block, lsn_distance, length): ChangeHeader = self.take_record(&mut content)?;
            if length > content.len() {
                return Err(self.report_corruption("a change ends after its chunk"));
            }
            let lsn = self.resolve_lsn(lsn_distance)?;
            if is_selected(block, lsn) {
                let payload = content.slice(..length);
                changes.push(StoredChange {
                    block,
                    lsn,
                    payload,
                });
            }
            content.advance(length);
        }
        Ok(changes)
    }

    fn read_outcomes(
        &self,
        chunk: &Chunk,
        lsn_range: LsnRange,
    ) -> Result<Vec<(Lsn, Outcome)>, LakeError> {
        let mut content = self.read_chunk(chunk)?;
        let mut outcomes = Vec::new();
        while !content.is_empty() {
            let (lsn_distance, outcome): OutcomeRecord = self.take_record(&mut content)?;
            let lsn = self.resolve_lsn(lsn_distance)?;
            if lsn_range.contains(&lsn) {
                outcomes.push((lsn, outcome));
            }
        }
        Ok(outcomes)
    }

    fn read_chunk(&self, chunk: &Chunk) -> Result<Bytes, LakeError> {
        let compressed = self.cache.read_extent(&self.entry.file, chunk.extent)?;
        let byte_count = chunk.uncompressed_byte_count;
        if u64::from(byte_count) > compressed.len() as u64 * MAX_COMPRESSION_RATIO {
            return Err(self.report_corruption("a chunk has an impossible length"));
        }
        lz4_flex::decompress(&compressed, byte_count as usize)
            .map(Bytes::from)
            .map_err(|error| self.report_corruption(error))
    }

    fn take_record<T: DeserializeOwned>(&self, content: &mut Bytes) -> Result<T, LakeError> {
        let (record, rest) =
            postcard::take_from_bytes(content).map_err(|error| self.report_corruption(error))?;
        content.advance(content.len() - rest.len());
        Ok(record)
    }

    fn resolve_lsn(&self, distance: u64) -> Result<Lsn, LakeError> {
        let LogFileEntry {
            start_lsn, end_lsn, ..
        } = self.entry;
        if !(1..=end_lsn.bytes_since(start_lsn)).contains(&distance) {
            return Err(self.report_corruption("an LSN is outside the file's range"));
        }
        Ok(start_lsn + distance)
    }

    pub(crate) fn report_corruption(&self, message: impl ToString) -> LakeError {
        LakeError::report_corruption(&self.entry.file.name, message)
    }
}

fn flatten_result<T, E>(result: Result<Vec<T>, E>) -> impl Iterator<Item = Result<T, E>> {
    let (items, error) = match result {
        Ok(items) => (items, None),
        Err(error) => (Vec::new(), Some(error)),
    };
    items.into_iter().map(Ok).chain(error.map(Err))
}
