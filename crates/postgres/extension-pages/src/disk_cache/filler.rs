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
use lakeshared_types::{BlockNumber, Fork, ForkId, Lsn, PAGE_SIZE, Page, RelationId};

use super::index::{Region, split_into_extents};
use super::{DISK_CACHE, DiskCache, capacity};
use crate::forks::find_cached_block_count;
use crate::shared_state::get_shared_state;
use crate::written_lsn::compute_slot_index;

const THREAD_COUNT: usize = 8;
const REQUEST_SLOT_COUNT: usize = 8 * THREAD_COUNT;
/// Each thread has this many requests in flight, which hides the latency of the object store.
const MAX_CONCURRENT_EXTENT_COUNT: usize = 4;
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
        let relation = region.fork.relation;
        let join_halves = |high: u32, low: u32| u64::from(high) << u32::BITS | u64::from(low);
        let words = [
            join_halves(relation.tablespace, relation.database),
            join_halves(relation.relfilenumber, region.index),
            region.fork.fork as u64,
        ];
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
        let [(tablespace, database), (relfilenumber, index), (_, fork)] =
            words.map(|word| ((word >> u32::BITS) as u32, word as u32));
        let relation = RelationId {
            tablespace,
            database,
            relfilenumber,
        };
        let fork = relation.with_fork(Fork::ALL[fork as usize]);
        (checksum == compute_checksum(words)).then_some(Region { fork, index })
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
    pages: Vec<Page>,
}

/// `start_lsn` covers every change by earlier writers, and a log majority holds the WAL through the
/// result of `get_flush_lsn`. Only one process may call this.
pub fn start_filling(
    config: &'static ClusterConfig,
    start_lsn: Lsn,
    get_flush_lsn: fn() -> Lsn,
) -> io::Result<()> {
    let Some(cache) = DISK_CACHE.get() else {
        return Ok(());
    };
    spawn_without_signals("cache-capacity", move || capacity::adjust_capacity(cache))?;
    (0..THREAD_COUNT).try_for_each(|thread_index| {
        let run_filler = move || {
            let (client, pages) = (StorageClient::new(config), Vec::new());
            Filler {
                cache,
                client,
                start_lsn,
                get_flush_lsn,
                pages,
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
        let (cache, fork) = (self.cache, region.fork);
        let blocks = region.get_blocks(find_cached_block_count(fork).unwrap_or(0));
        let extents = Vec::from_iter(split_into_extents(blocks));
        let usable_way_count = cache.usable_way_count.lock();
        for first_page in extents.iter().map(|blocks| fork.with_block(blocks.start)) {
            (cache.files.index).admit_extent(first_page, extents.len() as u64, *usable_way_count);
        }
        drop(usable_way_count);
        for extents in extents.chunks(MAX_CONCURRENT_EXTENT_COUNT) {
            let reserve_pages = |blocks| cache.files.reserve_pages(fork, blocks);
            let reservations = Vec::from_iter(extents.iter().cloned().filter_map(reserve_pages));
            for run in reservations.chunk_by(|left, right| left.blocks.end == right.blocks.start) {
                let blocks = run[0].blocks.start..run[run.len() - 1].blocks.end;
                self.fetch_pages(fork, blocks.clone())?;
                for reservation in run {
                    let offset = (reservation.blocks.start - blocks.start) as usize;
                    reservation.store_pages(&self.pages[offset..]).ok()?;
                }
            }
        }
        Some(())
    }

    /// Replaces the content of `self.pages`.
    fn fetch_pages(&mut self, fork: ForkId, blocks: Range<BlockNumber>) -> Option<()> {
        let written_lsns = &get_shared_state().written_lsns;
        let get_written_lsn = |block| written_lsns.get_page_lsn(fork.with_block(block));
        let min_lsn = blocks
            .clone()
            .map(get_written_lsn)
            .fold(self.start_lsn, Lsn::max);
        while (self.get_flush_lsn)() < min_lsn {
            std::thread::sleep(POLL_INTERVAL);
        }
        let position = ReadPosition::between(min_lsn, (self.get_flush_lsn)());
        self.pages.resize(blocks.len(), [0; PAGE_SIZE]);
        let (first_page, mut pages) = (
            fork.with_block(blocks.start),
            Vec::from_iter(&mut self.pages),
        );
        self.client
            .read_pages(first_page, &mut pages, position, &mut || {})
            .ok()
    }
}
