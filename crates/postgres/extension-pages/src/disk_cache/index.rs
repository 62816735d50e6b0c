//! Which pages the cache's files hold. It lies in shared memory, and lookups take no lock.
//!
//! An *extent* is 256 aligned blocks of a fork. It has one bucket, and can occupy any of that
//! bucket's slots. Each page of a slot has a *tag*: absent, reserved, or a checksum of its ID and
//! content.
//!
//! **Invariant:** the tag of a page in its extent's slot is never the checksum of a version older
//! than the last write-out. A race can put a wrong checksum there, or wrong bytes into the file, and
//! either is a miss.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use lakeshared_extension_ffi::shared_memory::map_words;
use lakeshared_types::{BlockNumber, ForkId, Page, PageId};

use crate::written_lsn::compute_slot_index;

pub(super) const EXTENT_PAGE_COUNT: u32 = 256;
/// A *region* is the unit of admission. It equals a stripe of the default size, so storage nodes
/// need to cache only the stripes that the writer does not.
pub(super) const REGION_PAGE_COUNT: u32 = 4096;
const MAX_WAY_COUNT: usize = 16;
pub(super) const ABSENT_TAG: u32 = 0;
/// The filler is fetching the page. Any other change of the tag makes it discard the result.
pub(super) const RESERVED_TAG: u32 = 1;
/// A region replaces an extent only if it has this many times the reads, plus the margin. Equally
/// read regions therefore do not replace each other forever.
const REPLACEMENT_FACTOR: u64 = 2;
const REPLACEMENT_MARGIN: u64 = 32;
const HEAT_COUNT: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Region {
    pub(super) fork: ForkId,
    pub(super) index: u32,
}

impl Region {
    pub(super) fn from_page(page: PageId) -> Region {
        Region {
            fork: page.fork,
            index: page.block / REGION_PAGE_COUNT,
        }
    }

    /// Returns the region's blocks in a fork of `block_count` blocks.
    pub(super) fn get_blocks(self, block_count: BlockNumber) -> Range<BlockNumber> {
        let start = self.index * REGION_PAGE_COUNT;
        start..start.saturating_add(REGION_PAGE_COUNT).min(block_count)
    }
}

/// Splits `blocks` at the boundaries of extents.
pub(super) fn split_into_extents(
    blocks: Range<BlockNumber>,
) -> impl Iterator<Item = Range<BlockNumber>> {
    (blocks.start / EXTENT_PAGE_COUNT..blocks.end.div_ceil(EXTENT_PAGE_COUNT))
        .map(|index| index * EXTENT_PAGE_COUNT)
        .map(move |start| {
            start.max(blocks.start)..start.saturating_add(EXTENT_PAGE_COUNT).min(blocks.end)
        })
        .filter(|blocks| !blocks.is_empty())
}

pub(super) fn compute_tag(id: PageId, page: &Page) -> u32 {
    let seed = compute_slot_index(id, 1 << u32::BITS) as u32;
    (crc_fast::crc32_iscsi(page) ^ seed).max(RESERVED_TAG + 1)
}

/// The index of a page in the concatenation of all slots.
pub(super) type PagePosition = usize;

pub(super) struct CacheIndex {
    pub(super) bucket_count: usize,
    pub(super) way_count: usize,
    /// For each slot, a hash of its extent, or 0. A bucket's slots are adjacent.
    keys: &'static [AtomicU64],
    /// For each slot, the index in `heats` of its region, and above it that region's extent count.
    owners: &'static [AtomicU64],
    tags: &'static [AtomicU32],
    /// The recent reads of each region, by hash.
    heats: &'static [AtomicU32],
}

fn map_half_words(count: usize) -> io::Result<&'static [AtomicU32]> {
    let words = map_words(count.div_ceil(2), None)?;
    // SAFETY: the mapping is large enough and aligned, and nothing else refers to it.
    Ok(unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), count) })
}

impl CacheIndex {
    /// `slot_count` must be positive. Memory is allocated only as slots are used.
    pub(super) fn create(slot_count: usize) -> io::Result<CacheIndex> {
        let bucket_count = slot_count.div_ceil(MAX_WAY_COUNT);
        Ok(CacheIndex {
            bucket_count,
            way_count: slot_count / bucket_count,
            keys: map_words(slot_count, None)?,
            owners: map_words(slot_count, None)?,
            tags: map_half_words(slot_count * EXTENT_PAGE_COUNT as usize)?,
            heats: map_half_words(HEAT_COUNT)?,
        })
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
        slots.find(|&slot| self.keys[slot].load(SeqCst) == key)
    }

    /// Returns `None` unless the extent of `page` has a slot.
    pub(super) fn find_position(&self, page: PageId) -> Option<PagePosition> {
        let offset = (page.block % EXTENT_PAGE_COUNT) as usize;
        Some(self.find_slot(page)? * EXTENT_PAGE_COUNT as usize + offset)
    }

    pub(super) fn get_tag(&self, position: PagePosition) -> &AtomicU32 {
        &self.tags[position]
    }

    pub(super) fn replace_tag(&self, position: PagePosition, expected_tag: u32, tag: u32) -> bool {
        (self.tags[position].compare_exchange(expected_tag, tag, SeqCst, SeqCst)).is_ok()
    }

    pub(super) fn remove_pages(&self, fork: ForkId, blocks: Range<BlockNumber>) {
        for blocks in split_into_extents(blocks) {
            if let Some(position) = self.find_position(fork.with_block(blocks.start)) {
                self.clear_tags(position, blocks.len());
            }
        }
    }

    /// Makes the extents of a dropped fork the first to be replaced.
    pub(super) fn clear_heat(&self, fork: ForkId, block_count: BlockNumber) {
        for index in 0..block_count.div_ceil(REGION_PAGE_COUNT) {
            self.heats[compute_slot_index(Region { fork, index }, HEAT_COUNT)].store(0, Relaxed);
        }
    }

    fn clear_tags(&self, position: PagePosition, count: usize) {
        (self.tags[position..][..count].iter()).for_each(|tag| tag.store(ABSENT_TAG, SeqCst));
    }

    /// Returns the region's heat, which includes this read.
    pub(super) fn count_read(&self, region: Region) -> u32 {
        let heat = &self.heats[compute_slot_index(region, HEAT_COUNT)];
        heat.fetch_add(1, Relaxed).saturating_add(1)
    }

    pub(super) fn halve_heats(&self) {
        for heat in self.heats.iter().filter(|heat| heat.load(Relaxed) > 0) {
            heat.store(heat.load(Relaxed) / 2, Relaxed);
        }
    }

    /// Gives the extent of `page` one of the first `usable_way_count` slots of its bucket, unless it
    /// has one or all are hotter. Its region has `extent_count` extents.
    ///
    /// Only one thread at a time may call this or [`Self::clear_way`].
    pub(super) fn admit_extent(&self, page: PageId, extent_count: u64, usable_way_count: usize) {
        let heat_index = compute_slot_index(Region::from_page(page), HEAT_COUNT);
        let owner = extent_count << u32::BITS | heat_index as u64;
        if let Some(slot) = self.find_slot(page) {
            return self.owners[slot].store(owner, Relaxed);
        }
        // The heat that the region would have at its full size.
        let compute_score = |owner: u64| {
            let heat = u64::from(self.heats[owner as u32 as usize].load(Relaxed));
            heat * u64::from(REGION_PAGE_COUNT / EXTENT_PAGE_COUNT) / (owner >> u32::BITS)
        };
        let compute_min_score = |slot: usize| match self.keys[slot].load(SeqCst) {
            0 => 0,
            _ => {
                compute_score(self.owners[slot].load(Relaxed)) * REPLACEMENT_FACTOR
                    + REPLACEMENT_MARGIN
            }
        };
        let (key, slots) = self.locate_extent(page);
        let candidates = (slots.take(usable_way_count)).map(|slot| (compute_min_score(slot), slot));
        if let Some((min_score, slot)) = candidates.min()
            && compute_score(owner) >= min_score
        {
            self.keys[slot].store(0, SeqCst);
            self.clear_tags(
                slot * EXTENT_PAGE_COUNT as usize,
                EXTENT_PAGE_COUNT as usize,
            );
            self.owners[slot].store(owner, Relaxed);
            self.keys[slot].store(key, SeqCst);
        }
    }

    pub(super) fn clear_way(&self, way: usize) {
        (self.keys.iter().skip(way).step_by(self.way_count)).for_each(|key| key.store(0, SeqCst));
    }
}
