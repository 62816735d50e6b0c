//! Reading of log files through the file cache.

use std::ops::{Bound, Range, RangeBounds, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, Bytes};
use lakeshared_types::{BlockNumber, Lsn, StripeId};
use serde::de::DeserializeOwned;

use super::{
    ChangeChunk, ChangeHeader, Chunk, FileIndex, MAGIC, Outcome, OutcomeRecord, StripeSummary,
    get_block_bit,
};
use crate::{CachePriority, Extent, FileCache, FileRef, LakeError, LogFileEntry, ReadMode};

/// LZ4 cannot expand its input by more than this factor.
pub(crate) const MAX_COMPRESSION_RATIO: u64 = 255;
/// A stream reads this many chunks at a time, so a file that is not cached takes few requests.
const CHUNKS_PER_READ: usize = 128;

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
    was_cached: AtomicBool,
}

/// A compressed run of one stripe's changes, or of outcomes.
#[derive(Clone, Copy)]
pub struct LogChunk<'a> {
    file: &'a LogFile,
    chunk: &'a Chunk,
}

impl<'a> LogChunk<'a> {
    pub fn get_extent(self) -> (&'a FileRef, Extent) {
        (&self.file.entry.file, self.chunk.extent)
    }

    /// Returns the LSNs of the first and the last record.
    pub fn get_lsn_range(self) -> RangeInclusive<Lsn> {
        self.chunk.min_lsn..=self.chunk.max_lsn
    }

    pub fn get_uncompressed_size(self) -> usize {
        self.chunk.uncompressed_byte_count as usize
    }

    /// The chunk must be from [`LogFile::list_outcome_chunks`]. `content` is the verified bytes of
    /// the extent.
    pub fn decode_outcomes(self, content: &[u8]) -> Result<Vec<(Lsn, Outcome)>, LakeError> {
        let content = self.file.decompress_chunk(self.chunk, content)?;
        (self.file).decode_outcomes(content, (Bound::Unbounded, Bound::Unbounded))
    }

    /// Returns the changes of `blocks` above `after_lsn`, up to and including `max_lsn`, in (block,
    /// LSN) order. `content` is the verified bytes of the extent.
    pub fn decode_changes(
        self,
        content: &[u8],
        blocks: &RangeInclusive<BlockNumber>,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> Result<Vec<StoredChange>, LakeError> {
        let (file, max_lsn) = (self.file, max_lsn.min(self.file.entry.end_lsn));
        let mut content = file.decompress_chunk(self.chunk, content)?;
        let mut changes = Vec::new();
        while !content.is_empty() {
            let (block, lsn_distance, length): ChangeHeader = file.take_record(&mut content)?;
            if length > content.len() {
                return Err(file.report_corruption("a change ends after its chunk"));
            } else if block > *blocks.end() {
                break;
            }
            let lsn = file.resolve_lsn(lsn_distance)?;
            if blocks.contains(&block) && build_lsn_range(after_lsn, max_lsn).contains(&lsn) {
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

    /// Stores the file in the cache, once. What does not fit or is evicted is then read by ranges.
    fn cache_content(&self) -> Result<(), LakeError> {
        if !self.was_cached.load(Ordering::Relaxed) {
            let ranges = [self.entry.file.get_whole_extent().get_range()];
            self.cache
                .fill_ranges(&self.entry.file, &ranges, CachePriority::Normal)?;
            self.was_cached.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Fetches only the index. The first stream of changes or outcomes downloads the file.
    pub fn open_index(cache: &FileCache, entry: &LogFileEntry) -> Result<LogFile, LakeError> {
        LogFile::parse_index(cache, entry, &cache.fetch_extent(&entry.file, entry.index)?)
    }

    /// `content` is the verified bytes of the entry's index.
    pub fn parse_index(
        cache: &FileCache,
        entry: &LogFileEntry,
        content: &[u8],
    ) -> Result<LogFile, LakeError> {
        let name = &entry.file.name;
        let content = content.strip_prefix(MAGIC).ok_or_else(|| {
            LakeError::report_corruption(name, "it is not a log file of format version 1")
        })?;
        let mut index: FileIndex = postcard::from_bytes(content)
            .map_err(|error| LakeError::report_corruption(name, error))?;
        if entry.file_end_lsn.is_some() {
            for summary in index.stripes.values_mut().map(|stripe| &mut stripe.summary) {
                summary.last_lsn = summary.last_lsn.min(entry.end_lsn);
                summary.truncations.retain(|item| item.lsn <= entry.end_lsn);
            }
        }
        Ok(LogFile {
            cache: cache.clone(),
            entry: entry.clone(),
            was_cached: AtomicBool::new(false),
            index,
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
        let chunks = self.list_block_chunks(stripe, blocks.clone(), after_lsn, max_lsn);
        self.stream_chunks(chunks, move |chunk, content| {
            chunk.decode_changes(content, &blocks, after_lsn, max_lsn)
        })
    }

    /// Returns the chunks that can have a change of `blocks`, in order.
    pub fn list_block_chunks(
        &self,
        stripe: StripeId,
        blocks: RangeInclusive<BlockNumber>,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = LogChunk<'_>> {
        let (first_block, last_block) = blocks.clone().into_inner();
        let block_bits = blocks.take(u64::BITS as usize).map(get_block_bit);
        let block_mask = block_bits.fold(0, |mask, bit| mask | bit);
        let chunks = self.get_change_chunks(stripe);
        let first_index = chunks.partition_point(|chunk| chunk.last_block < first_block);
        chunks[first_index..]
            .iter()
            .take_while(move |chunk| chunk.first_block <= last_block)
            .filter(move |chunk| chunk.block_mask & block_mask != 0)
            .filter(move |chunk| chunk.chunk.overlaps_range(after_lsn, max_lsn))
            .map(|chunk| LogChunk {
                file: self,
                chunk: &chunk.chunk,
            })
    }

    /// Returns the bytes of the file that hold the changes of `stripe`.
    pub fn get_stripe_range(&self, stripe: StripeId) -> Range<u64> {
        let chunks = self.get_change_chunks(stripe);
        (chunks.first().zip(chunks.last())).map_or(0..0, |(first, last)| {
            first.chunk.extent.offset..last.chunk.extent.get_range().end
        })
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

    /// Returns the chunks that can have an outcome in the range, in LSN order.
    pub fn list_outcome_chunks(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = LogChunk<'_>> {
        (self.index.outcome_chunks.iter())
            .filter(move |chunk| chunk.overlaps_range(after_lsn, max_lsn))
            .map(|chunk| LogChunk { file: self, chunk })
    }

    /// Streams the outcomes in LSN order, one chunk at a time.
    pub fn iterate_outcomes(
        &self,
        after_lsn: Lsn,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = Result<(Lsn, Outcome), LakeError>> {
        let lsn_range = build_lsn_range(after_lsn, max_lsn);
        let chunks = self.list_outcome_chunks(after_lsn, max_lsn);
        self.stream_chunks(chunks, move |chunk, content| {
            self.decode_outcomes(self.decompress_chunk(chunk.chunk, content)?, lsn_range)
        })
    }

    fn get_change_chunks(&self, stripe: StripeId) -> &[ChangeChunk] {
        let index = self.index.stripes.get(&stripe);
        index.map_or(&[], |index| &index.chunks)
    }

    fn stream_chunks<'a, T>(
        &'a self,
        mut chunks: impl Iterator<Item = LogChunk<'a>>,
        decode_chunk: impl Fn(LogChunk<'a>, &[u8]) -> Result<Vec<T>, LakeError>,
    ) -> impl Iterator<Item = Result<T, LakeError>> {
        let batches = std::iter::from_fn(move || {
            let batch: Vec<_> = chunks.by_ref().take(CHUNKS_PER_READ).collect();
            (!batch.is_empty()).then(|| self.fetch_chunks(batch))
        });
        batches.flat_map(flatten_result).flat_map(move |result| {
            flatten_result(result.and_then(|(chunk, content)| decode_chunk(chunk, &content)))
        })
    }

    fn fetch_chunks<'a>(
        &self,
        chunks: Vec<LogChunk<'a>>,
    ) -> Result<Vec<(LogChunk<'a>, Bytes)>, LakeError> {
        self.cache_content()?;
        let extents: Vec<_> = chunks.iter().map(|chunk| chunk.get_extent()).collect();
        let contents =
            (self.cache).fetch_extents(&extents, ReadMode::Download { concurrency: 1 })?;
        Ok(chunks.into_iter().zip(contents).collect())
    }

    fn decode_outcomes(
        &self,
        mut content: Bytes,
        lsn_range: LsnRange,
    ) -> Result<Vec<(Lsn, Outcome)>, LakeError> {
        let mut outcomes = Vec::new();
        while !content.is_empty() {
            let (lsn_distance, outcome): OutcomeRecord = self.take_record(&mut content)?;
            let lsn = self.resolve_lsn(lsn_distance)?;
            if lsn_range.contains(&lsn) && lsn <= self.entry.end_lsn {
                outcomes.push((lsn, outcome));
            }
        }
        Ok(outcomes)
    }

    fn decompress_chunk(&self, chunk: &Chunk, compressed: &[u8]) -> Result<Bytes, LakeError> {
        let byte_count = chunk.uncompressed_byte_count;
        if u64::from(byte_count) > compressed.len() as u64 * MAX_COMPRESSION_RATIO {
            return Err(self.report_corruption("a chunk has an impossible length"));
        }
        lz4_flex::decompress(compressed, byte_count as usize)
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
        let end_lsn = self.entry.file_end_lsn.unwrap_or(end_lsn);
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
