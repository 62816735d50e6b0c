//! Detection of sequential reads. PostgreSQL leaves those to the kernel's read-ahead.

use std::collections::VecDeque;
use std::ops::Range;

use lakeshared_types::{BlockNumber, ForkId};

const MAX_STREAMS: usize = 8;
/// Read-ahead starts after this many consecutive blocks.
const MIN_RUN_LENGTH: u32 = 4;
pub const MAX_WINDOW_BLOCKS: u32 = 256;

struct Stream {
    fork: ForkId,
    run_start: BlockNumber,
    next_block: BlockNumber,
    /// The end of the blocks that were read or suggested.
    window_end: BlockNumber,
}

/// Tracks one run for each of the forks that were read last.
#[derive(Default)]
pub struct ReadAhead {
    streams: VecDeque<Stream>,
}

impl ReadAhead {
    /// Records a read and returns the blocks to prefetch, which can lie beyond the fork's end.
    ///
    /// The window is no longer than the run so far, so at most half of all reads are wasted.
    pub fn record_read(&mut self, fork: ForkId, blocks: Range<BlockNumber>) -> Range<BlockNumber> {
        let index = self.streams.iter().position(|stream| stream.fork == fork);
        // A run can skip blocks inside its window, because they can be in shared buffers.
        let (run_start, window_end) = index
            .and_then(|index| self.streams.remove(index))
            .filter(|stream| (stream.next_block..=stream.window_end).contains(&blocks.start))
            .map_or((blocks.start, blocks.end), |stream| {
                (stream.run_start, stream.window_end.max(blocks.end))
            });
        let run_length = blocks.end - run_start;
        let window_length = run_length.min(MAX_WINDOW_BLOCKS);
        let needs_refill =
            run_length >= MIN_RUN_LENGTH && window_end - blocks.end <= window_length / 2;
        let new_window_end = if needs_refill {
            blocks.end.saturating_add(window_length)
        } else {
            window_end
        };
        self.streams.truncate(MAX_STREAMS - 1);
        self.streams.push_front(Stream {
            fork,
            run_start,
            next_block: blocks.end,
            window_end: new_window_end,
        });
        window_end..new_window_end
    }
}

#[cfg(test)]
mod tests {
    use lakeshared_types::{Fork, RelationId};

    use super::*;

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
        let mut prefetched_blocks = Vec::new();
        for block in 0..5000 {
            let window = read_ahead.record_read(make_fork(1), block..block + 1);
            assert!(window.end <= block + 1 + MAX_WINDOW_BLOCKS);
            prefetched_blocks.extend(window);
            let random_block = block * 7919 % 100_003;
            let window = read_ahead.record_read(make_fork(2), random_block..random_block + 1);
            assert!(window.is_empty());
        }
        let expected_blocks = MIN_RUN_LENGTH..MIN_RUN_LENGTH + prefetched_blocks.len() as u32;
        assert!(expected_blocks.end > 5000);
        assert!(prefetched_blocks.into_iter().eq(expected_blocks));
    }

    #[test]
    fn run_survives_skipped_blocks_but_not_a_jump() {
        let mut read_ahead = ReadAhead::default();
        assert_eq!(read_ahead.record_read(make_fork(1), 0..16), 16..32);
        assert_eq!(read_ahead.record_read(make_fork(1), 30..31), 32..62);
        assert!(read_ahead.record_read(make_fork(1), 900..901).is_empty());
    }
}
