//! Detection of sequential reads. PostgreSQL leaves those to the kernel's read-ahead.

use std::collections::VecDeque;
use std::ops::Range;

use lakeshared_types::{BlockNumber, ForkId};

const MAX_STREAMS: usize = 8;
/// Read-ahead starts after this many consecutive blocks.
const MIN_RUN_LENGTH: u32 = 4;
pub const MAX_WINDOW_BLOCKS: u32 = 256;
/// A run of more than this many chunks is not part of a parallel scan.
const MAX_ADJACENT_CHUNK_COUNT: u32 = 4;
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
    /// The length of the scan's earlier runs. Each process of a parallel scan reads such chunks,
    /// and the blocks after one usually go to another process.
    chunk_length: u32,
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
            chunk_length: 1,
        }
    }

    fn start_run(&mut self, first_block: BlockNumber) {
        let run_length = self.next_block - self.run_start;
        if !run_length.is_multiple_of(self.chunk_length)
            || run_length / self.chunk_length > MAX_ADJACENT_CHUNK_COUNT
        {
            self.chunk_length = run_length;
        }
        (self.run_start, self.window_end) = (first_block, first_block);
    }

    /// The window is no longer than the run so far, so at most half of all reads are wasted.
    fn advance_block_window(&mut self) -> Range<BlockNumber> {
        let run_length = self.next_block - self.run_start;
        let mut window_length = run_length.min(MAX_WINDOW_BLOCKS);
        let start = self.window_end.max(self.next_block);
        let needs_refill =
            run_length >= MIN_RUN_LENGTH && start - self.next_block <= window_length / 2;
        if run_length.div_ceil(self.chunk_length) <= MAX_ADJACENT_CHUNK_COUNT {
            let remainder = run_length % self.chunk_length;
            window_length = window_length.min((self.chunk_length - remainder) % self.chunk_length);
        }
        self.window_end = match needs_refill {
            true => self.next_block.saturating_add(window_length).max(start),
            false => start,
        };
        start..self.window_end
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
            stream.start_run(blocks.start);
        }
        stream.next_block = blocks.end;
        stream.scanned_block_count += blocks.end - blocks.start;
        let advice = Advice {
            blocks: stream.advance_block_window(),
            stripes: stream.advance_stripe_window(blocks_per_stripe),
        };
        self.streams.truncate(MAX_STREAMS - 1);
        self.streams.push_front(stream);
        advice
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
    fn parallel_scan_prefetches_its_own_chunks_only() {
        for chunk_length in [32, 128, 8192] {
            let mut read_ahead = ReadAhead::default();
            let (mut prefetched_blocks, mut used_count) = (Vec::new(), 0);
            for chunk_index in [0, 3, 5, 6, 9, 12, 13, 14, 17] {
                let first_block = chunk_index * chunk_length;
                for start in (first_block..first_block + chunk_length).step_by(32) {
                    let is_requested = |skipped: Range<BlockNumber>| {
                        prefetched_blocks
                            .iter()
                            .any(|block| skipped.contains(block))
                    };
                    let blocks = start..start + 32;
                    let advice =
                        read_ahead.record_read(make_fork(1), blocks, STRIPE_SIZE, is_requested);
                    if chunk_index > 0 {
                        assert!(advice.blocks.end <= first_block + chunk_length);
                        used_count += advice.blocks.len() as u32;
                    } else {
                        prefetched_blocks.extend(advice.blocks);
                    }
                }
            }
            assert_eq!(used_count, 8 * (chunk_length - 32));
        }
    }
}
