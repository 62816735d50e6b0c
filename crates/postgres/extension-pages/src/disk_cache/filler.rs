//! The threads that fetch whole regions from storage. They never call PostgreSQL.
//!
//! Storage decodes consecutive pages at a small fraction of the cost of single ones, and a cache that
//! only kept the pages that sessions have missed would take days to fill.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lakeshared_config::ClusterConfig;
use lakeshared_log_client::spawn_without_signals;
use lakeshared_storage_client::{ReadPosition, StorageClient};
use lakeshared_types::{BlockNumber, ForkId, Lsn};
use lakeshared_writer_cache::{Region, adjust_capacity, clear_region_list, publish_region_lists};

use super::{DISK_CACHE, DiskCache};
use crate::forks::find_cached_block_count;
use crate::shared_state::get_shared_state;
use crate::written_lsn::compute_slot_index;

const THREAD_COUNT: usize = 8;
const REQUEST_SLOT_COUNT: usize = 8 * THREAD_COUNT;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The regions that were missed last, by hash. Each is three words and their checksum, so a request
/// that two processes write at once is lost.
pub(super) struct FillRequests([[AtomicU64; 4]; REQUEST_SLOT_COUNT]);

impl FillRequests {
    pub(super) fn new() -> FillRequests {
        FillRequests(std::array::from_fn(|_| Default::default()))
    }

    pub(super) fn add_request(&self, region: Region) {
        let words = region.encode_words();
        let slot = &self.0[compute_slot_index(region, REQUEST_SLOT_COUNT)];
        for (word, value) in slot
            .iter()
            .zip(words.into_iter().chain([compute_checksum(words)]))
        {
            word.store(value, SeqCst);
        }
    }

    fn take_request(&self, slot_index: usize) -> Option<Region> {
        let [words @ .., checksum] = &self.0[slot_index];
        let (checksum, words) = (
            checksum.swap(0, SeqCst),
            words.each_ref().map(|word| word.load(SeqCst)),
        );
        (checksum == compute_checksum(words)).then(|| Region::decode_words(words))
    }
}

fn compute_checksum(words: [u64; 3]) -> u64 {
    compute_slot_index(words, usize::MAX) as u64 + 1
}

struct Filler {
    cache: &'static DiskCache,
    client: StorageClient,
    start_lsn: Lsn,
    get_flush_lsn: fn() -> Lsn,
}

/// `start_lsn` covers every change by earlier writers, and a log majority holds the WAL through the
/// result of `get_flush_lsn`. Only one process may call this.
pub fn start_filling(
    config: &'static ClusterConfig,
    start_lsn: Lsn,
    get_flush_lsn: fn() -> Lsn,
) -> io::Result<()> {
    let Some(cache) = DISK_CACHE.get() else {
        return spawn_without_signals("region-list", move || clear_region_list(config)).map(drop);
    };
    spawn_without_signals("cache-capacity", move || {
        adjust_capacity(&cache.files, || false)
    })?;
    spawn_without_signals("region-list", move || {
        publish_region_lists(config, &cache.files)
    })?;
    (0..THREAD_COUNT).try_for_each(|thread_index| {
        let run_filler = move || {
            let client = StorageClient::new(config);
            Filler {
                cache,
                client,
                start_lsn,
                get_flush_lsn,
            }
            .serve_requests(thread_index)
        };
        spawn_without_signals("cache-filler", run_filler).map(drop)
    })
}

impl Filler {
    /// A region always has the same request slot, and so the same thread.
    fn serve_requests(mut self, thread_index: usize) -> ! {
        self.client.set_low_priority(true);
        loop {
            let slot_indexes = (thread_index..REQUEST_SLOT_COUNT).step_by(THREAD_COUNT);
            for region in slot_indexes.filter_map(|index| self.cache.requests.take_request(index)) {
                // A session that needs the pages reports the failure.
                if self.fill_region(region).is_none() {
                    std::thread::sleep(RETRY_DELAY);
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn fill_region(&mut self, region: Region) -> Option<()> {
        let block_count = find_cached_block_count(region.fork).unwrap_or(0);
        for part in region.list_fill_parts() {
            for run in self.cache.files.reserve_part(region, part, block_count) {
                let position = self.wait_for_position(region.fork, run.get_blocks());
                run.store_pages(&run.fetch_pages(&mut self.client, position).ok()?)
                    .ok()?;
            }
        }
        Some(())
    }

    /// Returns once the log has the last write-out of each of `blocks`.
    fn wait_for_position(&self, fork: ForkId, blocks: Range<BlockNumber>) -> ReadPosition {
        let written_lsns = &get_shared_state().written_lsns;
        let get_written_lsn = |block| written_lsns.get_page_lsn(fork.with_block(block));
        let min_lsn = blocks.map(get_written_lsn).fold(self.start_lsn, Lsn::max);
        while (self.get_flush_lsn)() < min_lsn {
            std::thread::sleep(POLL_INTERVAL);
        }
        ReadPosition::between(min_lsn, (self.get_flush_lsn)())
    }
}
