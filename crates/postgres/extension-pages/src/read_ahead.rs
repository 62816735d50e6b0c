//! Detection of sequential reads. PostgreSQL leaves those to the kernel's read-ahead.

use std::collections::VecDeque;
use std::ops::Range;

use lakeshared_types::{BlockNumber, ForkId};

const MAX_STREAMS: usize = 8;
/// Read-ahead starts after this many consecutive blocks.
const MIN_RUN_LENGTH: u32 = 4;
pub const MAX_WINDOW_BLOCKS: u32 = 256;
/// A chunk of a parallel scan has at most this fraction of the table, which spreads expensive rows.
const MIN_CHUNK_COUNT: u32 = 64;
/// Near the end of the scan, chunks shrink so that this many remain for each process.
const REMAINING_CHUNKS_PER_PROCESS: u32 = 3;
const MIN_CHUNK_BLOCKS: u32 = 32;
const MAX_CHUNK_BLOCKS: u32 = 8192;
/// PostgreSQL takes chunks up to 32 blocks ahead of its reads, and a chunk can be one block.
const MAX_TRACKED_CHUNKS: usize = 64;
/// Storage nodes fetch later stripes once a scan has read this many blocks.
const MIN_SCAN_LENGTH: u32 = 128;
const MIN_WINDOW_STRIPES: u32 = 3;
const MAX_WINDOW_STRIPES: u32 = 8;

/// What to prefetch. Both ranges can lie beyond the fork's end.
pub struct Advice {
    pub blocks: Range<BlockNumber>,
    /// The indexes of the stripes whose files storage nodes should fetch.
    pub stripes: Range<u32>,
}

/// A *run* is consecutive blocks, and a *scan* is ascending runs.
struct Stream {
    fork: ForkId,
    scan_start: BlockNumber,
    scanned_block_count: u32,
    run_start: BlockNumber,
    next_block: BlockNumber,
    /// The end of the blocks that were read or suggested.
    window_end: BlockNumber,
    /// The end of the stripes that were suggested.
    stripe_window_end: u32,
}

/// The blocks that a parallel scan has given to this process. The next ones usually go to another.
struct Chunk {
    fork: ForkId,
    blocks: Range<BlockNumber>,
    /// The end of the blocks that were read or suggested.
    window_end: BlockNumber,
}

impl Chunk {
    fn advance_block_window(&mut self, next_block: BlockNumber) -> Range<BlockNumber> {
        let blocks = refill_window(&mut self.window_end, next_block, MAX_WINDOW_BLOCKS);
        blocks.start.min(self.blocks.end)..blocks.end.min(self.blocks.end)
    }
}

/// Returns the blocks that restore the window to `length` blocks after `next_block`, once half of it is used.
fn refill_window(
    window_end: &mut BlockNumber,
    next_block: BlockNumber,
    length: u32,
) -> Range<BlockNumber> {
    let start = next_block.max(*window_end);
    *window_end = match start - next_block <= length / 2 {
        true => next_block.saturating_add(length),
        false => start,
    };
    start..*window_end
}

/// Each chunk starts with a round trip that read-ahead cannot hide, so there are few of them.
pub fn choose_chunk_size(block_count: u32, remaining_count: u32, process_count: u32) -> u32 {
    let balanced_size = remaining_count / (REMAINING_CHUNKS_PER_PROCESS * process_count);
    match balanced_size
        .clamp(MIN_CHUNK_BLOCKS, MAX_CHUNK_BLOCKS)
        .min(block_count / MIN_CHUNK_COUNT)
    {
        size @ ..MIN_CHUNK_BLOCKS => size.max(1),
        size => size - size % MIN_CHUNK_BLOCKS,
    }
}

impl Stream {
    fn new(fork: ForkId, first_block: BlockNumber) -> Stream {
        Stream {
            fork,
            scan_start: first_block,
            scanned_block_count: 0,
            run_start: first_block,
            next_block: first_block,
            window_end: first_block,
            stripe_window_end: 0,
        }
    }

    /// The window is no longer than the run so far, so at most half of all reads are wasted.
    fn advance_block_window(&mut self) -> Range<BlockNumber> {
        let run_length = self.next_block - self.run_start;
        let window_length = match run_length {
            ..MIN_RUN_LENGTH => 0,
            _ => run_length.min(MAX_WINDOW_BLOCKS),
        };
        refill_window(&mut self.window_end, self.next_block, window_length)
    }

    /// The window grows with the number of stripes that the scan has passed.
    fn advance_stripe_window(&mut self, blocks_per_stripe: u32) -> Range<u32> {
        if self.scanned_block_count < MIN_SCAN_LENGTH {
            return 0..0;
        }
        let passed_count = (self.next_block - self.scan_start) / blocks_per_stripe;
        let window_length = (MIN_WINDOW_STRIPES + 2 * passed_count).min(MAX_WINDOW_STRIPES);
        let next_index = (self.next_block - 1) / blocks_per_stripe + 1;
        let start = self.stripe_window_end.max(next_index);
        self.stripe_window_end = start.max(next_index + window_length);
        start..self.stripe_window_end
    }
}

/// Tracks one scan for each of the forks that were read last.
#[derive(Default)]
pub struct ReadAhead {
    streams: VecDeque<Stream>,
    /// The newest is first.
    chunks: VecDeque<Chunk>,
}

impl ReadAhead {
    /// Records a read of `blocks`, which must not be empty. `is_requested` tells whether a range
    /// has a block that was prefetched and not used.
    pub fn record_read(
        &mut self,
        fork: ForkId,
        blocks: Range<BlockNumber>,
        blocks_per_stripe: u32,
        is_requested: impl FnOnce(Range<BlockNumber>) -> bool,
    ) -> Advice {
        let index = self.streams.iter().position(|stream| stream.fork == fork);
        let max_gap = blocks_per_stripe.max(MAX_WINDOW_BLOCKS) * MAX_WINDOW_STRIPES;
        let mut stream = index
            .and_then(|index| self.streams.remove(index))
            .filter(|stream| {
                (blocks.start.checked_sub(stream.next_block)).is_some_and(|gap| gap <= max_gap)
            })
            .unwrap_or_else(|| Stream::new(fork, blocks.start));
        // A run continues past blocks that were not prefetched because shared buffers had them.
        if blocks.start > stream.window_end || is_requested(stream.next_block..blocks.start) {
            (stream.run_start, stream.window_end) = (blocks.start, blocks.start);
        }
        stream.next_block = blocks.end;
        stream.scanned_block_count += blocks.end - blocks.start;
        let chunk = (self.chunks.iter_mut())
            .find(|chunk| chunk.fork == fork && chunk.blocks.contains(&(blocks.end - 1)));
        let advice = Advice {
            blocks: match chunk {
                Some(chunk) => chunk.advance_block_window(blocks.end),
                None => stream.advance_block_window(),
            },
            stripes: stream.advance_stripe_window(blocks_per_stripe),
        };
        self.streams.truncate(MAX_STREAMS - 1);
        self.streams.push_front(stream);
        advice
    }

    /// Returns the blocks to prefetch. There are none until the scan has had a buffer miss.
    pub fn record_chunk(&mut self, fork: ForkId, blocks: Range<BlockNumber>) -> Range<BlockNumber> {
        let previous_chunk = self.chunks.iter().find(|chunk| chunk.fork == fork);
        let had_miss = previous_chunk.is_some_and(|chunk| chunk.window_end > chunk.blocks.start);
        let mut chunk = Chunk {
            fork,
            window_end: blocks.start,
            blocks,
        };
        let prefetched_blocks = had_miss.then(|| chunk.advance_block_window(chunk.blocks.start));
        self.chunks.truncate(MAX_TRACKED_CHUNKS - 1);
        self.chunks.push_front(chunk);
        prefetched_blocks.unwrap_or_default()
    }

    pub fn clear_chunks(&mut self) {
        self.chunks.clear();
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

    const STRIPE_SIZE: u32 = 4096;

    fn make_fork(relfilenumber: u32) -> ForkId {
        let relation = RelationId {
            tablespace: 1663,
            database: 5,
            relfilenumber,
        };
        relation.with_fork(Fork::Main)
    }

    #[test]
    fn scan_is_prefetched_once_despite_random_reads_of_another_fork() {
        let mut read_ahead = ReadAhead::default();
        let mut read_block = |relfilenumber, block| {
            read_ahead.record_read(
                make_fork(relfilenumber),
                block..block + 1,
                STRIPE_SIZE,
                |_| false,
            )
        };
        let (mut prefetched_blocks, mut prefetched_stripes) = (Vec::new(), Vec::new());
        for block in 0..5000 {
            let advice = read_block(1, block);
            assert!(advice.blocks.end <= block + 1 + MAX_WINDOW_BLOCKS);
            prefetched_blocks.extend(advice.blocks);
            prefetched_stripes.extend(advice.stripes);
            let advice = read_block(2, block * 7919 % 100_003);
            assert!(advice.blocks.is_empty() && advice.stripes.is_empty());
        }
        let expected_blocks = prefetched_blocks[0]..=prefetched_blocks[prefetched_blocks.len() - 1];
        assert!(*expected_blocks.start() < 8 && *expected_blocks.end() > 5000);
        assert!(prefetched_blocks.into_iter().eq(expected_blocks));
        assert_eq!(prefetched_stripes, [1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn run_survives_cached_blocks_but_not_a_jump() {
        let mut read_ahead = ReadAhead::default();
        let mut read_blocks =
            |blocks| read_ahead.record_read(make_fork(1), blocks, STRIPE_SIZE, |_| false);
        assert_eq!(read_blocks(0..16).blocks, 16..32);
        assert_eq!(read_blocks(30..31).blocks, 32..62);
        assert!(read_blocks(900..901).blocks.is_empty());
    }

    #[test]
    fn parallel_scan_prefetches_each_block_of_its_own_chunks_once() {
        const READ_BLOCKS: u32 = 16;
        for block_count in [2048, 40_000, 1_000_000] {
            let (mut read_ahead, fork) = (ReadAhead::default(), make_fork(1));
            let (mut own_blocks, mut prefetched_blocks) = (Vec::new(), Vec::new());
            let (mut chunk, mut chunk_count) = (0..0, 0);
            while chunk.end < block_count {
                chunk = chunk.end
                    ..chunk.end + choose_chunk_size(block_count, block_count - chunk.end, 3);
                chunk_count += 1;
                if chunk_count % 5 < 2 {
                    own_blocks.extend(chunk.clone());
                    prefetched_blocks.extend(read_ahead.record_chunk(fork, chunk.clone()));
                    for start in chunk.clone().step_by(READ_BLOCKS as usize) {
                        let advice = read_ahead.record_read(
                            fork,
                            start..start + READ_BLOCKS,
                            STRIPE_SIZE,
                            |_| false,
                        );
                        prefetched_blocks.extend(advice.blocks);
                    }
                }
            }
            assert!(prefetched_blocks == own_blocks[READ_BLOCKS as usize..]);
            assert!((64..200).contains(&chunk_count), "{chunk_count} chunks");
            assert_eq!(chunk.len(), MIN_CHUNK_BLOCKS as usize);
        }
    }
}
