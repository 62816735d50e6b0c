//! Which pages the cache's files hold. It lies in shared memory, and lookups take no lock.
//!
//! An *extent* is 256 aligned blocks of a fork. It has one bucket, and can occupy any of that
//! bucket's slots. Each page of a slot has a *tag*: absent, reserved, or a checksum of its ID and
//! content.
//!
//! **Invariant:** the tag of a page in its extent's slot is never the checksum of a version older
//! than the last write-out. A race can put a wrong checksum there, or wrong bytes into the file, and
//! either is a miss.

use std::fs::File;
use std::hash::{BuildHasher, Hash};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use foldhash::HashSet;
use foldhash::quality::FixedState;
use lakeshared_types::{BlockNumber, Fork, ForkId, Page, PageId, RelationId};

use crate::memory::SharedWords;

pub(crate) const EXTENT_PAGE_COUNT: u32 = 256;
/// A *region* is the unit of admission. It equals a stripe of the default size, so storage nodes
/// need to cache only the stripes that the writer does not.
pub(crate) const REGION_PAGE_COUNT: u32 = 4096;
const MAX_WAY_COUNT: usize = 16;
pub(crate) const ABSENT_TAG: u32 = 0;
/// The filler is fetching the page. Any other change of the tag makes it discard the result.
pub(crate) const RESERVED_TAG: u32 = 1;
/// A region replaces an extent only if it has this many times the reads, plus the margin. Equally
/// read regions therefore do not replace each other forever.
const REPLACEMENT_FACTOR: u64 = 2;
const REPLACEMENT_MARGIN: u64 = 32;
const HEAT_COUNT: usize = 1 << 20;

/// A fill has requests for this many pages in flight, which hides the latency of the object store.
const FILL_PART_PAGE_COUNT: u32 = 4 * EXTENT_PAGE_COUNT;
const REGION_WORD_COUNT: usize = 3;
/// A key, an owner and a region.
const SLOT_WORD_COUNT: usize = 2 + REGION_WORD_COUNT;

/// Returns the same index in every process.
pub fn compute_slot_index(key: impl Hash, slot_count: usize) -> usize {
    let hash = FixedState::default().hash_one(key);
    ((u128::from(hash) * slot_count as u128) >> 64) as usize
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Region {
    pub fork: ForkId,
    pub index: u32,
}

impl Region {
    pub fn from_page(page: PageId) -> Region {
        Region {
            fork: page.fork,
            index: page.block / REGION_PAGE_COUNT,
        }
    }

    /// Returns the region's blocks in a fork of `block_count` blocks.
    pub(crate) fn get_blocks(self, block_count: BlockNumber) -> Range<BlockNumber> {
        let start = self.index * REGION_PAGE_COUNT;
        start..start.saturating_add(REGION_PAGE_COUNT).min(block_count)
    }

    pub fn list_fill_parts(self) -> impl Iterator<Item = Range<BlockNumber>> {
        let starts = self
            .get_blocks(BlockNumber::MAX)
            .step_by(FILL_PART_PAGE_COUNT as usize);
        starts.map(|start| start..start.saturating_add(FILL_PART_PAGE_COUNT))
    }

    pub fn encode_words(self) -> [u64; REGION_WORD_COUNT] {
        let relation = self.fork.relation;
        let join_halves = |high: u32, low: u32| u64::from(high) << u32::BITS | u64::from(low);
        [
            join_halves(relation.tablespace, relation.database),
            join_halves(relation.relfilenumber, self.index),
            self.fork.fork as u64,
        ]
    }

    /// Each word must be 0, or come from some result of [`Self::encode_words`].
    pub fn decode_words(words: [u64; REGION_WORD_COUNT]) -> Region {
        let [(tablespace, database), (relfilenumber, index), (_, fork)] =
            words.map(|word| ((word >> u32::BITS) as u32, word as u32));
        let relation = RelationId {
            tablespace,
            database,
            relfilenumber,
        };
        let fork = relation.with_fork(Fork::ALL[fork as usize]);
        Region { fork, index }
    }
}

/// Splits `blocks` at the boundaries of extents.
pub fn split_into_extents(blocks: Range<BlockNumber>) -> impl Iterator<Item = Range<BlockNumber>> {
    (blocks.start / EXTENT_PAGE_COUNT..blocks.end.div_ceil(EXTENT_PAGE_COUNT))
        .map(|index| index * EXTENT_PAGE_COUNT)
        .map(move |start| {
            start.max(blocks.start)..start.saturating_add(EXTENT_PAGE_COUNT).min(blocks.end)
        })
        .filter(|blocks| !blocks.is_empty())
}

pub(crate) fn compute_tag(id: PageId, page: &Page) -> u32 {
    let seed = compute_slot_index(id, 1 << u32::BITS) as u32;
    (crc_fast::crc32_iscsi(page) ^ seed).max(RESERVED_TAG + 1)
}

/// The index of a page in the concatenation of all slots.
pub(crate) type PagePosition = usize;

pub struct CacheIndex {
    pub(crate) bucket_count: usize,
    pub(crate) way_count: usize,
    slot_count: usize,
    /// The keys, the owners, the regions, the heats and the tags.
    memory: SharedWords,
}

impl CacheIndex {
    /// `slot_count` must be positive. Memory is allocated only as slots are used. `memory_file` is
    /// empty, or holds an index with the same `slot_count`.
    pub(crate) fn map(slot_count: usize, memory_file: Option<&File>) -> io::Result<CacheIndex> {
        let bucket_count = slot_count.div_ceil(MAX_WAY_COUNT);
        let half_word_count = HEAT_COUNT + slot_count * EXTENT_PAGE_COUNT as usize;
        let word_count = slot_count * SLOT_WORD_COUNT + half_word_count / 2;
        Ok(CacheIndex {
            bucket_count,
            way_count: slot_count / bucket_count,
            slot_count,
            memory: SharedWords::map(word_count, memory_file)?,
        })
    }

    /// For each slot, a hash of its extent, or 0. A bucket's slots are adjacent.
    fn get_keys(&self) -> &[AtomicU64] {
        &self.memory.get_words()[..self.slot_count]
    }

    /// For each slot, the index of its region's heat, and above it that region's extent count.
    fn get_owners(&self) -> &[AtomicU64] {
        &self.memory.get_words()[self.slot_count..2 * self.slot_count]
    }

    /// For each slot, its encoded region.
    fn get_regions(&self) -> &[[AtomicU64; REGION_WORD_COUNT]] {
        self.memory.get_words()[2 * self.slot_count..SLOT_WORD_COUNT * self.slot_count]
            .as_chunks()
            .0
    }

    fn get_half_words(&self) -> &[AtomicU32] {
        let words = &self.memory.get_words()[SLOT_WORD_COUNT * self.slot_count..];
        // SAFETY: these words are accessed only in halves.
        unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), 2 * words.len()) }
    }

    /// The recent reads of each region, by hash.
    fn get_heats(&self) -> &[AtomicU32] {
        &self.get_half_words()[..HEAT_COUNT]
    }

    fn get_tags(&self) -> &[AtomicU32] {
        &self.get_half_words()[HEAT_COUNT..]
    }

    /// Returns the regions that have a slot. A concurrent replacement can add a wrong one.
    pub(crate) fn list_regions(&self) -> Vec<Region> {
        let slots = self.get_keys().iter().zip(self.get_regions());
        let regions = (slots.filter(|(key, _)| key.load(SeqCst) != 0)).map(|(_, words)| {
            Region::decode_words(words.each_ref().map(|word| word.load(Relaxed)))
        });
        Vec::from_iter(HashSet::from_iter(regions))
    }

    /// Returns the key and the slots of the extent of `page`. Consecutive extents have consecutive
    /// buckets, so a large table fills them evenly.
    fn locate_extent(&self, page: PageId) -> (u64, Range<usize>) {
        let index = page.block / EXTENT_PAGE_COUNT;
        let key = compute_slot_index((page.fork, index), usize::MAX) as u64 + 1;
        let bucket =
            (compute_slot_index(page.fork, self.bucket_count) + index as usize) % self.bucket_count;
        (key, bucket * self.way_count..(bucket + 1) * self.way_count)
    }

    fn find_slot(&self, page: PageId) -> Option<usize> {
        let (key, mut slots) = self.locate_extent(page);
        slots.find(|&slot| self.get_keys()[slot].load(SeqCst) == key)
    }

    /// Returns `None` unless the extent of `page` has a slot.
    pub(crate) fn find_position(&self, page: PageId) -> Option<PagePosition> {
        let offset = (page.block % EXTENT_PAGE_COUNT) as usize;
        Some(self.find_slot(page)? * EXTENT_PAGE_COUNT as usize + offset)
    }

    pub(crate) fn get_tag(&self, position: PagePosition) -> &AtomicU32 {
        &self.get_tags()[position]
    }

    pub(crate) fn replace_tag(&self, position: PagePosition, expected_tag: u32, tag: u32) -> bool {
        let word = self.get_tag(position);
        word.load(SeqCst) == expected_tag
            && word
                .compare_exchange(expected_tag, tag, SeqCst, SeqCst)
                .is_ok()
    }

    pub fn remove_pages(&self, fork: ForkId, blocks: Range<BlockNumber>) {
        for blocks in split_into_extents(blocks) {
            if let Some(position) = self.find_position(fork.with_block(blocks.start)) {
                self.clear_tags(position, blocks.len());
            }
        }
    }

    /// Makes the extents of a dropped fork the first to be replaced.
    pub fn clear_heat(&self, fork: ForkId, block_count: BlockNumber) {
        for index in 0..block_count.div_ceil(REGION_PAGE_COUNT) {
            self.get_heats()[compute_slot_index(Region { fork, index }, HEAT_COUNT)]
                .store(0, Relaxed);
        }
    }

    fn clear_tags(&self, position: PagePosition, count: usize) {
        (self.get_tags()[position..][..count].iter()).for_each(|tag| tag.store(ABSENT_TAG, SeqCst));
    }

    /// Returns the region's heat, which includes these reads.
    pub fn add_reads(&self, region: Region, count: u32) -> u32 {
        let heat = &self.get_heats()[compute_slot_index(region, HEAT_COUNT)];
        heat.fetch_add(count, Relaxed).saturating_add(count)
    }

    pub(crate) fn halve_heats(&self) {
        for heat in self
            .get_heats()
            .iter()
            .filter(|heat| heat.load(Relaxed) > 0)
        {
            heat.store(heat.load(Relaxed) / 2, Relaxed);
        }
    }

    /// Gives the extent of `page` one of the first `usable_way_count` slots of its bucket, unless it
    /// has one or all are hotter. Its region has `extent_count` extents.
    ///
    /// Only one thread at a time may call this or [`Self::clear_way`].
    pub(crate) fn admit_extent(&self, page: PageId, extent_count: u64, usable_way_count: usize) {
        let heat_index = compute_slot_index(Region::from_page(page), HEAT_COUNT);
        let owner = extent_count << u32::BITS | heat_index as u64;
        if let Some(slot) = self.find_slot(page) {
            return self.get_owners()[slot].store(owner, Relaxed);
        }
        // The heat that the region would have at its full size.
        let compute_score = |owner: u64| {
            let heat = u64::from(self.get_heats()[owner as u32 as usize].load(Relaxed));
            heat * u64::from(REGION_PAGE_COUNT / EXTENT_PAGE_COUNT) / (owner >> u32::BITS)
        };
        let compute_min_score = |slot: usize| match self.get_keys()[slot].load(SeqCst) {
            0 => 0,
            _ => {
                compute_score(self.get_owners()[slot].load(Relaxed)) * REPLACEMENT_FACTOR
                    + REPLACEMENT_MARGIN
            }
        };
        let (key, slots) = self.locate_extent(page);
        let candidates = (slots.take(usable_way_count)).map(|slot| (compute_min_score(slot), slot));
        if let Some((min_score, slot)) = candidates.min()
            && compute_score(owner) >= min_score
        {
            self.get_keys()[slot].store(0, SeqCst);
            self.clear_tags(
                slot * EXTENT_PAGE_COUNT as usize,
                EXTENT_PAGE_COUNT as usize,
            );
            self.get_owners()[slot].store(owner, Relaxed);
            let words = Region::from_page(page).encode_words();
            (self.get_regions()[slot].iter().zip(words))
                .for_each(|(word, value)| word.store(value, Relaxed));
            self.get_keys()[slot].store(key, SeqCst);
        }
    }

    pub(crate) fn clear_way(&self, way: usize) {
        (self.get_keys().iter().skip(way).step_by(self.way_count))
            .for_each(|key| key.store(0, SeqCst));
    }
}
